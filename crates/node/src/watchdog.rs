//! Finds a stuck thread of a node.
//!
//! Each records a heartbeat before every job, and periodically while it has none. A backlog therefore does not count
//! as stuck, but a single job that does not end does, and so does a thread that is never scheduled.

use std::iter;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError};
use jonquil_network::ThreadHeartbeat;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Watchdog {
    heartbeats: Mutex<Vec<ThreadHeartbeat>>,
}

impl Watchdog {
    pub(crate) fn add_heartbeats(&self, heartbeats: &[ThreadHeartbeat]) {
        self.heartbeats.lock().extend_from_slice(heartbeats);
    }

    pub(crate) fn watch_thread(&self, thread_name: &'static str) -> ThreadHeartbeat {
        let heartbeat = ThreadHeartbeat::new(thread_name);
        self.heartbeats.lock().push(heartbeat.clone());
        heartbeat
    }

    /// Returns the name of the thread with the oldest heartbeat, and the age of that. Threads that wait for a stuck
    /// one stop later, so this names the cause.
    pub(crate) fn find_oldest_heartbeat(&self) -> Option<(&'static str, Duration)> {
        let heartbeats = self.heartbeats.lock();
        heartbeats.iter().map(|it| (it.get_thread_name(), it.get_age())).max_by_key(|(_, age)| *age)
    }
}

/// Yields the jobs of `queue` until it closes, and keeps `heartbeat` current while it waits.
pub(crate) fn receive_jobs<T>(queue: &Receiver<T>, heartbeat: &ThreadHeartbeat) -> impl Iterator<Item = T> {
    iter::from_fn(|| {
        loop {
            heartbeat.record_beat();
            match queue.recv_timeout(ThreadHeartbeat::INTERVAL) {
                Err(RecvTimeoutError::Timeout) => {}
                result => return result.ok(),
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn thread_with_a_backlog_records_a_beat_for_each_job() {
        let (watchdog, (sender, queue)) = (Watchdog::default(), crossbeam_channel::unbounded());
        let (busy, stuck) = (watchdog.watch_thread("busy"), watchdog.watch_thread("stuck"));
        (0..3).for_each(|job| sender.send(job).unwrap());
        let mut jobs = receive_jobs(&queue, &busy);
        for job in 0..3 {
            stuck.record_beat();
            std::thread::sleep(Duration::from_millis(50));
            let requested_at = Instant::now();
            assert_eq!(jobs.next(), Some(job));
            assert!(busy.get_age() <= requested_at.elapsed());
            assert_eq!(watchdog.find_oldest_heartbeat().unwrap().0, "stuck");
        }
    }
}
