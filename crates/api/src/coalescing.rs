//! Bounds the rate of socket writes on one connection, because a packet costs far more CPU than a byte.
//!
//! Writes go into a bounded buffer that a task copies to the socket. After an idle period the task
//! makes [`MAX_BURST_WRITES`] socket writes without delay, and then one per [`FLUSH_INTERVAL`]. The
//! write of a full buffer does not count, so the rate limit does not bound the throughput.
//!
//! A caller that awaits its replies writes nothing during a delay, which then only slows it down. So each delay
//! that ends in silence exempts the next writes from the limit, twice as many as the previous one did.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use jonquil_types::TokenBucket;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, Join};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};

use crate::locks::Mutex;

/// Mean time between two socket writes under load, and so the longest delay that coalescing adds.
pub const FLUSH_INTERVAL: Duration = Duration::from_millis(4);
/// Socket writes that are not delayed after an idle period.
pub const MAX_BURST_WRITES: u32 = 4;
/// Socket writes of a caller that awaits its replies, between two delays.
pub const MAX_EXEMPT_WRITES: u32 = 1024;
/// Buffered bytes, not counting the socket write in progress. Further writes wait.
pub const MAX_BUFFERED_BYTES: usize = 128 << 10;
/// Bytes that the socket has not accepted this long after the writer was dropped are discarded.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// A TCP stream whose writes are coalesced.
pub type CoalescingStream = Join<OwnedReadHalf, CoalescingWriter>;

/// Wraps `stream`, which should have `TCP_NODELAY` set. See [`CoalescingWriter::new`].
pub fn wrap_stream(stream: TcpStream) -> CoalescingStream {
    let (reader, writer) = stream.into_split();
    tokio::io::join(reader, CoalescingWriter::new(writer))
}

#[derive(Default)]
struct SharedState {
    /// The times of the first and the last write in the buffer.
    write_times: Mutex<Option<(Instant, Instant)>>,
    flush_signal: Notify,
}

/// Ends the present delay of a [`CoalescingWriter`].
pub struct FlushHandle(Arc<SharedState>);

struct RateLimiter {
    bucket: TokenBucket<Instant>,
    exempt_write_count: u32,
    /// The `exempt_write_count` after the next delay that ends in silence.
    next_exemption: u32,
}

/// `flush` does not wait for the socket, since WebSocket libraries flush after each message.
/// `shutdown` does. A socket error is returned by the next write or by `shutdown`.
pub struct CoalescingWriter {
    buffer: DuplexStream,
    state: Arc<SharedState>,
    /// `None` once its result has been returned.
    task: Option<JoinHandle<io::Result<()>>>,
    _drop_signal: oneshot::Sender<()>,
}

impl CoalescingWriter {
    /// Spawns the task on the current Tokio runtime.
    pub fn new(socket: impl AsyncWrite + Send + Unpin + 'static) -> Self {
        let (buffer, source) = tokio::io::duplex(MAX_BUFFERED_BYTES);
        let (drop_signal, dropped) = oneshot::channel();
        let state = Arc::<SharedState>::default();
        let task_state = state.clone();
        let task = tokio::spawn(async move {
            let linger = async {
                let _ = dropped.await;
                sleep(LINGER_TIMEOUT).await;
            };
            tokio::select! {
                result = copy_to_socket(source, socket, &task_state) => result,
                () = linger => Err(io::ErrorKind::TimedOut.into()),
            }
        });
        Self { buffer, state, task: Some(task), _drop_signal: drop_signal }
    }

    pub fn get_flush_handle(&self) -> FlushHandle {
        FlushHandle(self.state.clone())
    }

    fn poll_task(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(task) = &mut self.task else { return Poll::Ready(Ok(())) };
        let result = ready!(Pin::new(task).poll(context));
        self.task = None;
        Poll::Ready(result?)
    }
}

impl FlushHandle {
    pub fn flush_buffer(&self) {
        self.0.flush_signal.notify_waiters();
    }
}

impl AsyncWrite for CoalescingWriter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let now = Instant::now();
        self.state.write_times.lock().get_or_insert((now, now)).1 = now;
        let result = ready!(Pin::new(&mut self.buffer).poll_write(context, bytes));
        if result.is_err() {
            // The task has closed the buffer, and holds the error of the socket.
            ready!(self.poll_task(context))?;
        }
        Poll::Ready(result)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.buffer).poll_shutdown(context))?;
        self.poll_task(context)
    }
}

impl RateLimiter {
    /// Returns the time until which the next socket write must wait, if any.
    fn record_write(&mut self, now: Instant) -> Option<Instant> {
        if self.exempt_write_count > 0 {
            self.exempt_write_count -= 1;
            return None;
        }
        // Requested flushes can exceed the rate, and must not lengthen a later delay.
        let credit = (FLUSH_INTERVAL * MAX_BURST_WRITES).saturating_sub(self.bucket.get_debt(now));
        self.bucket.add_cost(FLUSH_INTERVAL.min(credit), now);
        let delay = self.bucket.get_debt(now).saturating_sub(FLUSH_INTERVAL * (MAX_BURST_WRITES - 1));
        (!delay.is_zero()).then(|| now + delay)
    }

    /// Takes the times of the first and the last write that waited for `deadline`.
    fn record_delay(&mut self, (first, last): (Instant, Instant), deadline: Instant) {
        if deadline - last > last - first {
            self.exempt_write_count = self.next_exemption;
            self.next_exemption = MAX_EXEMPT_WRITES.min(2 * self.next_exemption);
        } else {
            self.next_exemption = MAX_BURST_WRITES.max(self.next_exemption / 2);
        }
    }
}

/// Runs until `source` ends. While it sleeps, writes to `source` wake no task.
async fn copy_to_socket(
    mut source: DuplexStream,
    mut socket: impl AsyncWrite + Unpin,
    SharedState { write_times, flush_signal }: &SharedState,
) -> io::Result<()> {
    let bucket = TokenBucket::new(Instant::now());
    let mut limiter = RateLimiter { bucket, exempt_write_count: 0, next_exemption: MAX_BURST_WRITES };
    // The end of `source` is its only error.
    while let Ok(first_byte) = source.read_u8().await {
        *write_times.lock() = None;
        let flush_request = flush_signal.notified();
        if write_chunk(first_byte, &mut source, &mut socket).await? < MAX_BUFFERED_BYTES
            && let Some(deadline) = limiter.record_write(Instant::now())
            && timeout_at(deadline, flush_request).await.is_err()
        {
            write_times.lock().inspect(|times| limiter.record_delay(*times, deadline));
        }
    }
    socket.shutdown().await
}

/// Writes `first_byte` and what `source` has ready, and returns the length. The chunk is allocated per
/// write, because most of a server's thousands of connections are idle at any time.
async fn write_chunk(
    first_byte: u8,
    source: &mut DuplexStream,
    socket: &mut (impl AsyncWrite + Unpin),
) -> io::Result<usize> {
    let mut chunk = Vec::with_capacity(MAX_BUFFERED_BYTES);
    chunk.push(first_byte);
    tokio::select! {
        biased;
        result = tokio::task::unconstrained(source.read_buf(&mut chunk)) => result.map(drop)?,
        () = std::future::ready(()) => {}
    }
    socket.write_all(&chunk).await?;
    socket.flush().await?;
    Ok(chunk.len())
}
