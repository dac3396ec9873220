//! Assigns each height a slot: a multiple of the block interval on the median clock, at which its proposal is due.
//!
//! Consecutive heights have consecutive slots, so an origin can predict the proposals that are still several link delays
//! away. A block that is late, as after a change of region, moves no later slot unless most recent blocks are late too.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, Now, Timestamp};

use crate::link_delays::find_median;

/// The median of this many blocks sets the slots, so that two false block times or late proposals move none.
const SAMPLE_COUNT: usize = 5;
/// A block that appears early by the interval divided by this still counts for its slot. That covers the errors of
/// the clock offsets.
const TOLERANCE_DIVISOR: u64 = 8;

pub(crate) struct SlotGrid {
    interval_micros: u64,
    /// For each recent height, the index of the slot in which its block was proposed, less that height.
    slot_offsets: BTreeMap<Height, i64>,
}

impl SlotGrid {
    pub(crate) fn new(block_interval: Duration) -> Self {
        Self { interval_micros: (block_interval.as_micros() as u64).max(1), slot_offsets: BTreeMap::new() }
    }

    /// `proposed_at` is on the median clock. The block replaces those at and above `height`.
    pub(crate) fn record_block(&mut self, height: Height, proposed_at: Timestamp) {
        let time = proposed_at.0.saturating_add(self.interval_micros / TOLERANCE_DIVISOR);
        self.slot_offsets.split_off(&height);
        self.slot_offsets.insert(height, (time / self.interval_micros).wrapping_sub(height.0) as i64);
        if self.slot_offsets.len() > SAMPLE_COUNT {
            self.slot_offsets.pop_first();
        }
    }

    /// Returns the index and the start of the slot of `height`, or `None` before the first block. `now` is a reading of
    /// the median clock.
    pub(crate) fn find_slot(&self, height: Height, now: Now) -> Option<(u64, MonotonicTime)> {
        let index = height.0.saturating_add_signed(find_median(self.slot_offsets.values().copied())?);
        let start = Timestamp(index.saturating_mul(self.interval_micros));
        Some((index, now.monotonic + (start - now.wall) - (now.wall - start)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the due time of the block after those of `times_ms`, at an interval of 40 ms.
    fn find_next_due_ms(times_ms: &[u64]) -> Option<u64> {
        let mut grid = SlotGrid::new(Duration::from_millis(40));
        (1..).zip(times_ms).for_each(|(height, ms)| grid.record_block(Height(height), Timestamp(ms * 1000)));
        grid.find_slot(Height(times_ms.len() as u64 + 1), Now::default()).map(|(_, start)| start.0 / 1000)
    }

    #[test]
    fn slots_move_only_with_most_recent_blocks() {
        assert_eq!(find_next_due_ms(&[]), None);
        assert_eq!(find_next_due_ms(&[398, 438, 478, 545, 565]), Some(600));
        assert_eq!(find_next_due_ms(&[400, 440, 480, 575, 610]), Some(600));
        assert_eq!(find_next_due_ms(&[400, 440, 480, 481, 482]), Some(600));
        assert_eq!(find_next_due_ms(&[400, 440, 1000, 1015, 1045]), Some(1080));
    }
}
