//! The timeout of a request, which its progress extends.

use std::cell::{Cell, OnceCell};
use std::time::Duration;

use tokio::time::Instant;

/// For uploads, whose progress is not observable. TCP ends one to a bucket
/// earlier, once no byte has been acknowledged for 30 s.
const MIN_BYTES_PER_SECOND: u64 = 16_000;

thread_local! {
    static PROGRESS_HANDLER: OnceCell<Box<dyn Fn()>> = const { OnceCell::new() };
}

/// `handler` runs whenever a request of the calling thread makes progress, such as for each received chunk.
pub fn set_progress_handler(handler: impl Fn() + 'static) {
    PROGRESS_HANDLER.with(|cell| _ = cell.set(Box::new(handler)));
}

pub(crate) struct Deadline {
    pub timeout: Duration,
    expires_at: Cell<Instant>,
}

impl Deadline {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, expires_at: Cell::new(Instant::now() + timeout) }
    }

    /// Restarts the timeout, and adds the time for a transfer of `pending_bytes`.
    pub fn record_progress(&self, pending_bytes: u64) {
        let transfer_time = Duration::from_secs(pending_bytes / MIN_BYTES_PER_SECOND);
        self.expires_at.set(Instant::now() + self.timeout + transfer_time);
        PROGRESS_HANDLER.with(|cell| cell.get().map(|handler| handler()));
    }

    pub fn has_expired(&self) -> bool {
        self.expires_at.get() <= Instant::now()
    }

    pub async fn wait_for_expiry(&self) {
        while !self.has_expired() {
            tokio::time::sleep_until(self.expires_at.get()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn upload_of_a_full_object_outlasts_the_timeout() {
        let (started_at, deadline) = (Instant::now(), Deadline::new(Duration::from_secs(30)));
        deadline.record_progress(16_000_000);
        deadline.wait_for_expiry().await;
        assert_eq!(started_at.elapsed().as_secs(), 1030);
    }
}
