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

    pub fn find_unindexed_height(&self) -> Option<Height> {
        // In this order, because a failed read moves a height from the gaps to the unreadable ones.
        let backfilled_height = self.index.find_backfilled_height(&*self.backend);
        backfilled_height.max(self.index.find_available_unreadable_height(&*self.backend))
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
    ///
    /// It may return a later block that still precedes `valid_from`, so that a recent window needs no archive.
    pub async fn read_history_start(
        self: &Arc<Self>,
        earliest_height: Result<Height, RpcError>,
        valid_from: Timestamp,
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
        let local_height = self.backend.get_earliest_local_height();
        if local_height > height {
            let local_start = match cached.height == local_height {
                true => Ok(cached),
                false => self.load_history_start(local_height, priority).await,
            };
            if local_start.as_ref().is_ok_and(|start| start.time < valid_from) {
                return local_start;
            }
        }
        Ok(HistoryStart { follows_damage, ..self.load_history_start(height, priority).await? })
    }

    async fn load_history_start(
        self: &Arc<Self>,
        height: Height,
        priority: Priority,
    ) -> Result<HistoryStart, RpcError> {
        let read_time = move |blocks: &Self| {
            let stored = blocks.backend.read_block(height).map_err(report_disk_error)?;
            Ok(stored.ok_or_else(|| blocks.explain_missing_block(height))?.block.get_header().time)
        };
        let time = self.read_with_priority(priority, read_time).await?;
        let start = HistoryStart { height, time, follows_damage: false };
        *self.history_start.lock() = start;
        Ok(start)
    }
}
