//! Named threads whose failure stops the node.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Error, Result, anyhow};
use jonquil_network::ThreadHeartbeat;
use tokio::sync::mpsc;

use crate::watchdog::Watchdog;

/// The discriminant is the nice value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ThreadPriority {
    Normal = 0,
    /// A background thread gets a third of the CPU share of a normal one when both are runnable.
    Background = 5,
    /// An idle thread gets a tenth, which keeps it from starving while it holds a lock.
    Idle = 10,
}

pub(crate) struct ThreadSet {
    handles: Vec<JoinHandle<()>>,
    watchdog: Arc<Watchdog>,
    background_watchdog: Arc<Watchdog>,
    failure_sender: mpsc::Sender<Error>,
    /// Holds the first failure; later ones are its consequences and are dropped.
    failures: mpsc::Receiver<Error>,
}

impl ThreadSet {
    pub(crate) fn new(watchdog: Arc<Watchdog>, background_watchdog: Arc<Watchdog>) -> Self {
        let (failure_sender, failures) = mpsc::channel(1);
        Self { handles: Vec::new(), watchdog, background_watchdog, failure_sender, failures }
    }

    /// The health checks fail while `run` records no beat.
    pub(crate) fn spawn_watched_thread(
        &mut self,
        name: &'static str,
        priority: ThreadPriority,
        run: impl FnOnce(&ThreadHeartbeat) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let heartbeat = self.watchdog.watch_thread(name);
        self.spawn_thread(name, priority, move || run(&heartbeat))
    }

    /// As [`Self::spawn_watched_thread`], for a thread that no vote needs. Only `/readyz` fails, and later.
    pub(crate) fn spawn_background_thread(
        &mut self,
        name: &'static str,
        priority: ThreadPriority,
        run: impl FnOnce(&ThreadHeartbeat) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let heartbeat = self.background_watchdog.watch_thread(name);
        self.spawn_thread(name, priority, move || {
            // One read from a slow archive can take minutes.
            let archive_heartbeat = heartbeat.clone();
            jonquil_archive::set_progress_handler(move || archive_heartbeat.record_beat());
            run(&heartbeat)
        })
    }

    pub(crate) fn spawn_thread(
        &mut self,
        name: &'static str,
        priority: ThreadPriority,
        run: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let failure_sender = self.failure_sender.clone();
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            set_thread_priority(priority);
            if let Err(error) = catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| Err(anyhow!("panic")))
            {
                let _ = failure_sender.try_send(error.context(format!("the {name} thread failed")));
            }
        });
        self.handles.push(handle.with_context(|| format!("cannot start the {name} thread"))?);
        Ok(())
    }

    pub(crate) async fn wait_for_failure(&mut self) -> Error {
        self.failures.recv().await.expect("this set holds a sender")
    }

    /// Returns the first failure that `wait_for_failure` has not.
    pub(crate) fn join_threads(&mut self) -> Result<()> {
        self.handles.drain(..).for_each(|handle| handle.join().expect("the thread catches its panics"));
        self.failures.try_recv().map_or(Ok(()), Err)
    }
}

pub(crate) fn set_thread_priority(priority: ThreadPriority) {
    // Only on Linux does the nice value belong to the thread and not to the process.
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(priority as i32)
    {
        tracing::warn!("cannot lower the priority of a thread: {error}");
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use jonquil_archive::{Location, LocationRuntime, ObjectLocation};

    use super::*;

    #[test]
    fn archive_read_records_beats_of_a_background_thread() {
        let directory = tempfile::tempdir().unwrap();
        let location =
            ObjectLocation::new(".", directory.path(), Default::default(), LocationRuntime::new().unwrap())
                .unwrap();
        location.write_object("object", vec![0; 100].into()).unwrap();
        let mut threads = ThreadSet::new(Arc::default(), Arc::default());
        let read_object = move |heartbeat: &ThreadHeartbeat| {
            heartbeat.record_beat();
            thread::sleep(Duration::from_millis(50));
            let started_at = Instant::now();
            location.read_object("object", None)?;
            anyhow::ensure!(heartbeat.get_age() <= started_at.elapsed(), "the read has recorded no beat");
            Ok(())
        };
        threads.spawn_background_thread("reader", ThreadPriority::Normal, read_object).unwrap();
        threads.join_threads().unwrap();
    }
}
