//! What a node can deny. It reports that a transaction is absent only if it has every block that could include it,
//! and presents its state as the latest only while it does not know that to be long outdated.

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{Height, NodePhase, Timestamp};

use crate::service::{Service, report_disk_error};

/// A loaded node is `Syncing` for moments, and keeps serving reads meanwhile.
const MAX_SYNCING_BLOCK_AGE: Duration = Duration::from_secs(5);

/// The first block from which lookups have no gap.
#[derive(Clone, Copy, Default)]
pub struct HistoryStart {
    height: Height,
    time: Timestamp,
}

impl HistoryStart {
    /// Fails if an earlier block may include a transaction whose validity window starts at `valid_from`.
    pub fn check_window(self, valid_from: Timestamp) -> Result<(), RpcError> {
        if self.time <= valid_from {
            return Ok(());
        }
        let message = format!(
            "this node lacks the blocks below height {}, which may include the transaction",
            self.height
        );
        Err(ErrorKind::HistoryPruned.with_message(message))
    }
}

impl Service {
    /// Returns the height from which neither the block log nor the index has a gap.
    pub fn get_earliest_height(&self) -> Height {
        self.backend.get_earliest_height().max(self.index.get_first_block_height())
    }

    /// Call it after the lookup that it qualifies, with the `earliest_height` from before that lookup. In
    /// between, retention may delete blocks and a backfill may add some.
    pub async fn read_history_start(
        self: &Arc<Self>,
        earliest_height: Height,
    ) -> Result<HistoryStart, RpcError> {
        let height = earliest_height.max(self.get_earliest_height());
        if height <= Height(1) {
            return Ok(HistoryStart::default());
        }
        let cached = *self.history_start.lock();
        if cached.height == height {
            return Ok(cached);
        }
        let read_time = move |service: &Self| {
            let stored = service.backend.read_block(height).map_err(report_disk_error)?;
            Ok(stored.ok_or_else(|| service.explain_missing_block(height))?.block.get_header().time)
        };
        let start = HistoryStart { height, time: self.read_disk(read_time).await? };
        *self.history_start.lock() = start;
        Ok(start)
    }

    /// Fails if this node has proof of later blocks, and its own newest one is old. A stalled node has no such proof.
    pub fn check_recency(&self) -> Result<(), RpcError> {
        let mut age = Duration::ZERO;
        if self.backend.get_phase() == NodePhase::Syncing {
            let now = Timestamp::read_system_clock();
            self.backend.visit_state(&mut |_, certified| age = now - certified.header.time);
        }
        if age <= MAX_SYNCING_BLOCK_AGE {
            return Ok(());
        }
        let message = format!("this node is catching up, and its newest block is {} s old", age.as_secs());
        Err(ErrorKind::NodeBehind.with_message(message))
    }
}
