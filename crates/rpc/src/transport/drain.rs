//! The graceful part of a shutdown: connections take no further request, and answer those in progress.

use std::time::Duration;

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// A client that does not read, or a call that waits for a stalled chain, delays the exit by at most this.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Drain {
    pub(super) signal: CancellationToken,
    pub(super) connections: TaskTracker,
}

impl Drain {
    pub async fn drain_connections(&self) {
        self.signal.cancel();
        _ = tokio::time::timeout(DRAIN_TIMEOUT, self.connections.wait()).await;
    }
}
