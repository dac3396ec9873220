//! What a node can deny. It reports that a transaction is absent only if it has every block that could include it.

use std::sync::Arc;

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{Height, Timestamp};

use super::{BlockStore, report_disk_error};
use crate::index::build_unreadable_error;
use crate::outbox::Priority;

/// The first block from which lookups have no gap.
#[derive(Clone, Copy, Default)]
pub struct HistoryStart {
    height: Height,
    time: Timestamp,
    /// Whether the block below is stored, but cannot be read.
    follows_damage: bool,
}

impl HistoryStart {
    /// Fails if an earlier block may include a transaction whose validity window starts at `valid_from`.
    pub fn check_window(self, valid_from: Timestamp) -> Result<(), RpcError> {
        if self.follows_damage && self.time >= valid_from {
            return Err(build_unreadable_error(self.height - 1));
        } else if self.time <= valid_from {
            return Ok(());
        }
        let message = format!(
            "this node lacks the blocks below height {}, which may include the transaction",
            self.height
        );
        Err(ErrorKind::HistoryPruned.with_message(message))
    }
}

impl BlockStore {
    pub fn get_index_rebuild_height(&self) -> Option<Height> {
        self.index.get_rebuild_height()
    }

    /// Returns the height from which neither the block log nor the index has a gap.
    pub fn get_earliest_height(&self) -> Height {
        self.backend.get_earliest_height().max(self.index.get_first_block_height())
    }

    /// Returns the `earliest_height` of a lookup up to `height` that starts now. An incomplete index has none, because
    /// it may still find a gap, and fill that before the lookup is qualified.
    pub fn begin_lookup(&self, height: Height) -> Result<Height, RpcError> {
        Ok(self.index.get_first_readable_height(height)?.max(self.get_earliest_height()))
    }

    /// Call it after the lookup that it qualifies, with the result of [`Self::begin_lookup`]. In
    /// between, retention may delete blocks and a backfill may add some.
    pub async fn read_history_start(
        self: &Arc<Self>,
        earliest_height: Result<Height, RpcError>,
        priority: Priority,
    ) -> Result<HistoryStart, RpcError> {
        let height = earliest_height?.max(self.get_earliest_height());
        if height <= Height(1) {
            return Ok(HistoryStart::default());
        }
        let (cached, follows_damage) = (*self.history_start.lock(), self.index.is_unreadable(height - 1));
        if cached.height == height {
            return Ok(HistoryStart { follows_damage, ..cached });
        }
        let read_time = move |blocks: &Self| {
            let stored = blocks.backend.read_block(height).map_err(report_disk_error)?;
            Ok(stored.ok_or_else(|| blocks.explain_missing_block(height))?.block.get_header().time)
        };
        let start = HistoryStart {
            height,
            time: self.read_with_priority(priority, read_time).await?,
            follows_damage,
        };
        *self.history_start.lock() = start;
        Ok(start)
    }
}
