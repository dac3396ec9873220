//! Selects the multiples of the checkpoint interval that get a checkpoint, by the work that a start would replay.
//!
//! The selection depends only on the chain, so all nodes have checkpoints of the same heights.

use std::num::NonZeroU64;

use jonquil_types::{Block, Receipts};

/// An empty block takes as long to replay as transactions and receipts of this size.
const BLOCK_OVERHEAD_BYTES: u64 = 8 << 10;
/// About 1.5 times the size of an entry in a checkpoint, so that checkpoints write less than the block log.
const REPLAY_BYTES_PER_ENTRY: u64 = 75;
/// Bounds the replay after the checkpoint of a large state: about 600,000 transactions.
const MAX_REPLAY_BYTES: u64 = 200_000_000;
/// Each multiple of this many intervals has a checkpoint, after which nodes that counted from different heights agree.
const MAX_INTERVAL_COUNT: u64 = 64;

/// The size of the blocks since the last selected height.
#[derive(Clone, Default)]
pub(crate) struct ReplayWork {
    byte_count: u64,
}

/// Returns the most intervals between two checkpoints of a state of `entry_count` entries, for blocks of `block_bytes`.
pub(crate) fn count_checkpoint_intervals(interval: NonZeroU64, block_bytes: u64, entry_count: u64) -> u64 {
    let interval_bytes = interval.get().saturating_mul(BLOCK_OVERHEAD_BYTES + block_bytes);
    compute_replay_limit(entry_count).div_ceil(interval_bytes).clamp(1, MAX_INTERVAL_COUNT)
}

fn compute_replay_limit(entry_count: u64) -> u64 {
    MAX_REPLAY_BYTES.min(entry_count * REPLAY_BYTES_PER_ENTRY)
}

impl ReplayWork {
    /// Call it for each committed block, also in a replay. `entry_count` is that of the state after the block.
    pub(crate) fn record_block(
        &mut self,
        block: &Block,
        receipts: &Receipts,
        interval: NonZeroU64,
        entry_count: u64,
    ) {
        if block.get_metadata().validator_change.is_some() {
            // Selects the first multiple of the new epoch, because a follower that trusts that epoch restores no earlier
            // state. This block is never selected, so a node that starts from a checkpoint cannot miss the rule.
            self.byte_count = MAX_REPLAY_BYTES;
            return;
        }
        let header = block.get_header();
        let byte_count = u64::from(header.body_bytes) + receipts.get_size() as u64;
        self.record_bytes(header.height.0, byte_count, interval, entry_count);
    }

    fn record_bytes(&mut self, height: u64, byte_count: u64, interval: NonZeroU64, entry_count: u64) {
        self.byte_count += BLOCK_OVERHEAD_BYTES + byte_count;
        let is_enough = self.byte_count >= compute_replay_limit(entry_count);
        if height % interval == 0 && (is_enough || (height / interval).is_multiple_of(MAX_INTERVAL_COUNT)) {
            self.byte_count = 0;
        }
    }

    /// Whether the last recorded height is selected.
    pub(crate) fn is_checkpoint_due(&self) -> bool {
        self.byte_count == 0
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use jonquil_types::testing::{approve_change, build_genesis};
    use jonquil_types::{BlockMetadata, BlockPosition, Height, ValidatorChange};

    use super::*;

    fn list_selected_heights(first_height: u64, block_bytes: u64, entry_count: u64) -> Vec<u64> {
        let (mut work, interval) = (ReplayWork::default(), NonZeroU64::new(128).unwrap());
        let is_selected = |height: &u64| {
            work.record_bytes(*height, block_bytes, interval, entry_count);
            work.is_checkpoint_due()
        };
        (first_height..=40_000).filter(is_selected).collect()
    }

    #[test]
    fn distance_follows_the_load_and_the_size_of_the_state() {
        for (block_bytes, entry_count, distance) in
            [(0, 1000, 128), (0, 2_400_000, 8192), (500_000, 2_400_000, 384), (500_000, 28_000_000, 512)]
        {
            assert_eq!(list_selected_heights(1, block_bytes, entry_count)[..2], [distance, 2 * distance]);
            assert_eq!(
                128 * count_checkpoint_intervals(NonZeroU64::new(128).unwrap(), block_bytes, entry_count),
                distance
            );
        }
    }

    #[test]
    fn first_multiple_of_each_epoch_is_selected() {
        let committee = build_genesis(0, 1, Duration::from_millis(200), Default::default()).to_committee();
        let change = ValidatorChange::new(&committee, Vec::new(), Vec::new());
        let change = Arc::new(approve_change(0, &committee, change));
        let (mut work, interval) = (ReplayWork::default(), NonZeroU64::new(128).unwrap());
        let is_selected = |height: &u64| {
            let validator_change = [200, 512, 767, 8192].contains(height).then(|| change.clone());
            let position = BlockPosition { height: Height(*height), ..Default::default() };
            let block =
                Block::new(position, BlockMetadata { validator_change, ..Default::default() }, Vec::new());
            work.record_block(&block, &Receipts::default(), interval, 2_400_000);
            work.is_checkpoint_due()
        };
        assert_eq!(Vec::from_iter((1..=17_000).filter(is_selected)), [256, 640, 768, 8320, 16_384]);
    }

    #[test]
    fn nodes_that_start_from_different_checkpoints_converge() {
        let [mut left, mut right] = [1, 129].map(|height| list_selected_heights(height, 500_000, 2_400_000));
        assert_ne!(left[0], right[0]);
        [&mut left, &mut right].into_iter().for_each(|heights| heights.retain(|height| *height >= 8192));
        assert_eq!(left, right);
    }
}
