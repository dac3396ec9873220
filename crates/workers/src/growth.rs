//! The disk space that a stopped node needs until its next checkpoint, before which retention deletes nothing.

use std::sync::Arc;

use jonquil_storage::{ChangeProofStore, Disk, StorageResult, measure_recent_block_bytes};
use jonquil_types::{Genesis, Height};

use crate::StorageConfig;
use crate::checkpoint::CheckpointSchedule;
use crate::execution::MAX_DEFERRED_INTERVALS;
use crate::replay_work::count_checkpoint_intervals;

/// The recent load is the highest mean of these numbers of blocks, so that neither a burst nor a pause hides it.
const SAMPLE_BLOCK_COUNTS: [u64; 2] = [32, 256];
/// Half of the usual size of an entry in a checkpoint, so that the number of entries is overestimated.
const MIN_ENTRY_BYTES: u64 = 25;
/// For the index, and for the blocks of the time in which the checkpoint is written.
const MARGIN_PERCENT: u64 = 50;

#[derive(Debug)]
pub struct GrowthEstimate {
    /// What the node stores for one block at its recent load.
    pub block_bytes: u64,
    /// The most blocks until the next checkpoint.
    pub block_count: u64,
    /// Whether the node has other nodes from which it fetches blocks.
    pub has_peers: bool,
}

/// `checkpoint_bytes` is the size of a checkpoint of the node.
pub fn estimate_growth(
    disk: Arc<dyn Disk>,
    genesis: &Genesis,
    config: &StorageConfig,
    checkpoint_bytes: u64,
    is_follower: bool,
) -> StorageResult<GrowthEstimate> {
    let mut block_bytes = 0;
    for block_count in SAMPLE_BLOCK_COUNTS {
        block_bytes = block_bytes.max(measure_recent_block_bytes(&*disk, block_count)?);
    }
    let change_proofs = ChangeProofStore::open_store(disk, genesis)?;
    let has_peers = is_follower || change_proofs.get_history().get_latest().validators.as_slice().len() > 1;
    let schedule = CheckpointSchedule {
        config: config.clone(),
        genesis_interval: genesis.block_interval,
        change_proofs,
    };
    let interval = schedule.get_interval_after(Height(u64::MAX - 1));
    let interval_count = match config.checkpoint_interval {
        Some(_) => 1,
        None => count_checkpoint_intervals(interval, block_bytes, checkpoint_bytes / MIN_ENTRY_BYTES),
    };
    // A node defers its checkpoints while it catches up, and then waits for the next one of the schedule.
    let deferred_count = if has_peers { MAX_DEFERRED_INTERVALS - 1 } else { 0 };
    Ok(GrowthEstimate {
        block_bytes: block_bytes + block_bytes * MARGIN_PERCENT / 100,
        block_count: interval.get().saturating_mul(interval_count + deferred_count),
        has_peers,
    })
}
