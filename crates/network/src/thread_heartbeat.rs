//! Lets one thread see that another has stopped running its loop.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The time at which a thread last ran its loop. Clones share it.
#[derive(Clone)]
pub struct ThreadHeartbeat {
    thread_name: &'static str,
    recorded_at: Arc<Mutex<Option<Instant>>>,
}

impl ThreadHeartbeat {
    /// A thread without work wakes this often to record a beat.
    pub const INTERVAL: Duration = Duration::from_millis(250);

    pub fn new(thread_name: &'static str) -> Self {
        Self { thread_name, recorded_at: Arc::default() }
    }

    pub fn get_thread_name(&self) -> &'static str {
        self.thread_name
    }

    /// Returns the time since the last beat, or zero before the first.
    pub fn get_age(&self) -> Duration {
        let recorded_at = *self.recorded_at.lock();
        recorded_at.map(|time| time.elapsed()).unwrap_or_default()
    }

    pub fn record_beat(&self) {
        *self.recorded_at.lock() = Some(Instant::now());
    }

    /// Records beats for the thread that polls the future.
    pub async fn record_beats(self) -> Infallible {
        loop {
            self.record_beat();
            tokio::time::sleep(Self::INTERVAL).await;
        }
    }
}
