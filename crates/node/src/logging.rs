//! The log of the process. One thread writes standard error, so a reader that stops blocks no other thread.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// The storage engine of the transaction index logs each of its steps at `info`.
const DEFAULT_LOG_FILTER: &str = "info";
/// No filter may hide why the process ends.
const EXIT_LOG_DIRECTIVE: &str = "jonquil_node::process=info";
/// Further lines are dropped and counted.
const MAX_QUEUED_LINES: usize = 8192;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static WORKER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);
static OVERFLOW_COUNTER: OnceLock<ErrorCounter> = OnceLock::new();
static FAILED_WRITE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Dropping it writes the queued lines, for at most 1 s, and ends the log.
#[must_use]
pub struct LogGuard(());

impl Drop for LogGuard {
    fn drop(&mut self) {
        close_log();
    }
}

/// Standard error. Each write is one line, which is counted if the pipe is closed or the disk is full.
struct CountingStderr;

impl Write for CountingStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if io::stderr().write_all(line).is_err() {
            FAILED_WRITE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends `tracing` output to standard error, as text or as JSON Lines, filtered by `RUST_LOG` (default
/// `info`). Does nothing if the process already has a subscriber.
pub fn initialize_logging(is_json: bool) -> LogGuard {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let filter = filter.add_directive(EXIT_LOG_DIRECTIVE.parse().expect("a valid directive"));
    let (writer, guard) = NonBlockingBuilder::default()
        .lossy(true)
        .buffered_lines_limit(MAX_QUEUED_LINES)
        .thread_name("log")
        .finish(CountingStderr);
    let overflow_counter = writer.error_counter();
    // The subscriber would write its internal errors directly to standard error.
    let builder =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer).log_internal_errors(false);
    let result = match is_json {
        true => builder.json().flatten_event(true).try_init(),
        false => builder.with_ansi(io::stderr().is_terminal()).try_init(),
    };
    if result.is_ok() {
        OVERFLOW_COUNTER.get_or_init(|| overflow_counter);
        *WORKER_GUARD.lock() = Some(guard);
    }
    LogGuard(())
}

pub(crate) fn count_dropped_lines() -> u64 {
    let overflow_count = OVERFLOW_COUNTER.get().map_or(0, ErrorCounter::dropped_lines);
    overflow_count as u64 + FAILED_WRITE_COUNT.load(Ordering::Relaxed)
}

/// Waits up to `FLUSH_TIMEOUT` until the queued lines are written. Later lines are dropped.
pub(crate) fn close_log() {
    let (sender, receiver) = mpsc::channel();
    // With a full queue, the guard prints to standard output, which may be the same blocked pipe. The lock makes a
    // concurrent caller wait for the flush too. If no thread can start, `sender` gives the log thread the whole timeout.
    let flush_sender = sender.clone();
    _ = thread::Builder::new().name("log-flush".into()).spawn(move || {
        *WORKER_GUARD.lock() = None;
        flush_sender.send(())
    });
    _ = receiver.recv_timeout(FLUSH_TIMEOUT);
}
