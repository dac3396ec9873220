//! The graceful part of a shutdown: connections take no further request, and answer those in progress.

use std::time::Duration;

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// How long a call may go on waiting for the outcome of its transaction.
const WAIT_TIMEOUT: Duration = Duration::from_millis(4500);
/// The time for its response. A client that does not read delays the exit by at most the sum of both.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct Drain {
    pub(super) signal: CancellationToken,
    pub(super) connections: TaskTracker,
}

impl Drain {
    /// Cancels `wait_end` after `WAIT_TIMEOUT`.
    pub async fn drain_connections(&self, wait_end: &CancellationToken) {
        self.signal.cancel();
        _ = tokio::time::timeout(WAIT_TIMEOUT, self.connections.wait()).await;
        wait_end.cancel();
        _ = tokio::time::timeout(RESPONSE_TIMEOUT, self.connections.wait()).await;
    }
}
