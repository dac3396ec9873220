//! The checkpoints that the serving workers hold open, so that a slow peer can finish one after its deletion.
//!
//! A worker has no clock, so each request counts as made at the block time of the next checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_storage::{Checkpoint, CheckpointStore, StorageResult};
use jonquil_types::{Height, Timestamp};
use parking_lot::Mutex;

use crate::retention::LEASE_DURATION;

/// One more than the store keeps. Beyond it the lowest deleted one that no peer reads is closed.
const MAX_IDLE_CHECKPOINTS: usize = 3;
/// Bounds the disk space of the deleted checkpoints that peers read. Each peer reads one, and the earlier ones stay, so
/// that no peer can end the restore of another.
const MAX_LEASED_CHECKPOINTS: usize = 3;

/// The checkpoints of one worker. A time is `None` until the next checkpoint.
#[derive(Default)]
pub(crate) struct OpenCheckpoints {
    checkpoints: BTreeMap<Height, Checkpoint>,
    /// By peer: the checkpoint of its last chunk, and the time of its last request for that or its history.
    leases: BTreeMap<u64, (Height, Option<Timestamp>)>,
    /// This checkpoint stays without a lease, until no peer uses any.
    last_chunk_height: Height,
    used_at: Option<Timestamp>,
}

/// The `OpenCheckpoints` of all workers. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct OpenCheckpointRegistry(Arc<Mutex<Vec<Arc<Mutex<OpenCheckpoints>>>>>);

impl OpenCheckpointRegistry {
    pub(crate) fn add_worker(&self) -> Arc<Mutex<OpenCheckpoints>> {
        let checkpoints = Arc::<Mutex<OpenCheckpoints>>::default();
        self.0.lock().push(checkpoints.clone());
        checkpoints
    }

    /// Call it after each checkpoint, with the time of its block.
    pub(crate) fn expire_leases(&self, now: Timestamp, store: &CheckpointStore) {
        self.0
            .lock()
            .iter()
            .for_each(|worker| worker.lock().expire_leases(now, &store.list_served_heights()));
    }
}

impl OpenCheckpoints {
    pub(crate) fn record_chunk_read(&mut self, peer_id: u64, height: Height) {
        self.leases.insert(peer_id, (height, None));
        self.last_chunk_height = height;
    }

    /// A restore fetches the whole history between its first two chunks.
    pub(crate) fn record_block_read(&mut self, peer_id: u64, height: Height) {
        if let Some((_, read_at)) = self.leases.get_mut(&peer_id).filter(|lease| height <= lease.0) {
            *read_at = None;
        }
    }

    /// Returns `None` if the checkpoint is neither open nor in `store`.
    pub(crate) fn open_checkpoint(
        &mut self,
        height: Height,
        store: &CheckpointStore,
    ) -> StorageResult<Option<&Checkpoint>> {
        let stored_heights = store.list_served_heights();
        self.used_at = None;
        if !self.checkpoints.contains_key(&height) && stored_heights.contains(&height) {
            self.checkpoints.insert(height, store.open_checkpoint(height)?);
            self.close_deleted_checkpoints(&stored_heights, MAX_IDLE_CHECKPOINTS);
        }
        Ok(self.checkpoints.get(&height))
    }

    fn expire_leases(&mut self, now: Timestamp, stored_heights: &[Height]) {
        let is_recent = |time: &mut Option<Timestamp>| now - *time.get_or_insert(now) < LEASE_DURATION;
        self.leases.retain(|_, (_, read_at)| is_recent(read_at));
        if is_recent(&mut self.used_at) {
            self.close_deleted_checkpoints(stored_heights, MAX_IDLE_CHECKPOINTS);
        } else {
            self.last_chunk_height = Height(0);
            self.close_deleted_checkpoints(stored_heights, 0);
        }
    }

    fn close_deleted_checkpoints(&mut self, stored_heights: &[Height], max_count: usize) {
        let is_leased = |height: &Height| {
            *height == self.last_chunk_height || self.leases.values().any(|(leased, _)| leased == height)
        };
        let deleted_heights = self.checkpoints.keys().copied().filter(|it| !stored_heights.contains(it));
        let (leased_heights, idle_heights): (Vec<_>, Vec<_>) = deleted_heights.partition(is_leased);
        let idle_surplus = idle_heights.iter().take(self.checkpoints.len().saturating_sub(max_count));
        for height in idle_surplus.chain(leased_heights.iter().skip(MAX_LEASED_CHECKPOINTS)) {
            self.checkpoints.remove(height);
        }
    }
}
