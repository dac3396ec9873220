//! The checkpoints that a serving worker holds open, so that a slow peer can finish one after its deletion.

use std::collections::BTreeMap;

use jonquil_storage::{Checkpoint, CheckpointStore, StorageResult};
use jonquil_types::{Height, Timestamp};

use crate::retention::LEASE_DURATION;

/// One more than the store keeps. Beyond it the lowest deleted one that no peer reads is closed.
const MAX_IDLE_CHECKPOINTS: usize = 3;
/// Bounds the disk space of the deleted checkpoints that peers read. Each peer reads one, and the earlier ones stay, so
/// that no peer can end the restore of another.
const MAX_LEASED_CHECKPOINTS: usize = 3;

#[derive(Default)]
pub(crate) struct OpenCheckpoints {
    checkpoints: BTreeMap<Height, Checkpoint>,
    /// By peer: the checkpoint of its last chunk, and the block time of that read.
    leases: BTreeMap<u64, (Height, Timestamp)>,
    /// The lease of this checkpoint does not expire.
    last_chunk_height: Height,
}

impl OpenCheckpoints {
    pub(crate) fn renew_lease(&mut self, peer_id: u64, height: Height, now: Timestamp) {
        self.leases.retain(|_, (_, read_at)| now - *read_at < LEASE_DURATION);
        self.leases.insert(peer_id, (height, now));
        self.last_chunk_height = height;
    }

    /// Returns `None` if the checkpoint is neither open nor in `store`.
    pub(crate) fn open_checkpoint(
        &mut self,
        height: Height,
        store: &CheckpointStore,
    ) -> StorageResult<Option<&Checkpoint>> {
        let stored_heights = store.list_heights();
        if !self.checkpoints.contains_key(&height) && stored_heights.contains(&height) {
            let checkpoint = store.open_checkpoint(height)?;
            let time =
                checkpoint.get_metadata().certified.as_ref().map(|it| it.header.time).unwrap_or_default();
            self.checkpoints.insert(height, checkpoint);
            self.close_deleted_checkpoints(&stored_heights, time);
        }
        Ok(self.checkpoints.get(&height))
    }

    fn close_deleted_checkpoints(&mut self, stored_heights: &[Height], now: Timestamp) {
        let is_leased = |height: &Height| {
            *height == self.last_chunk_height
                || self
                    .leases
                    .values()
                    .any(|(leased, read_at)| leased == height && now - *read_at < LEASE_DURATION)
        };
        let deleted_heights = self.checkpoints.keys().copied().filter(|it| !stored_heights.contains(it));
        let (leased_heights, idle_heights): (Vec<_>, Vec<_>) = deleted_heights.partition(is_leased);
        let surplus_count = self.checkpoints.len().saturating_sub(MAX_IDLE_CHECKPOINTS);
        for height in
            idle_heights.iter().take(surplus_count).chain(leased_heights.iter().skip(MAX_LEASED_CHECKPOINTS))
        {
            self.checkpoints.remove(height);
        }
    }
}
