//! Stops the admission of a validator whose commits trail the chain. Its clients would get their confirmations late,
//! and their transactions would take the cores that it needs to catch up.
//!
//! A block is decided only once a quorum has executed it, so slow execution never stops a quorum's admission.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime};

/// It exceeds a repair across the longest link. A longer block interval replaces it.
const MAX_LAG: Duration = Duration::from_millis(300);
/// Admission resumes below the limit divided by this, so that clients do not move back and forth.
const RESUMPTION_DIVISOR: u32 = 3;
/// A further height is recorded later. The node is syncing by then, and refuses for that.
const MAX_HEIGHT_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct LagTracker {
    /// Uncommitted heights in ascending order, each with the time at which all heights up to it were known to be decided.
    decisions: VecDeque<(Height, MonotonicTime)>,
    is_lagging: bool,
}

impl LagTracker {
    /// `extra_lag` is the delay that the whole chain has, for example from slow disks.
    pub(super) fn update_heights(
        &mut self,
        (committed_height, decided_height): (Height, Height),
        block_interval: Duration,
        extra_lag: Duration,
        now: MonotonicTime,
    ) {
        if self.decisions.len() < MAX_HEIGHT_COUNT
            && self.decisions.back().is_none_or(|last| last.0 < decided_height)
        {
            self.decisions.push_back((decided_height, now));
        }
        while self.decisions.pop_front_if(|first| first.0 <= committed_height).is_some() {}
        let lag = self.decisions.front().map_or(Duration::ZERO, |first| now - first.1);
        let max_lag = MAX_LAG.max(block_interval) / if self.is_lagging { RESUMPTION_DIVISOR } else { 1 };
        self.is_lagging = lag > max_lag + extra_lag;
    }

    pub(super) fn is_lagging(&self) -> bool {
        self.is_lagging
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_is_the_age_of_the_oldest_uncommitted_decision_and_ends_below_a_third_of_its_limit() {
        let mut tracker = LagTracker::default();
        let is_lagging = |(committed, decided, time_ms): (u64, u64, u64)| {
            let heights = (Height(committed), Height(decided));
            tracker.update_heights(
                heights,
                Duration::from_millis(40),
                Duration::ZERO,
                MonotonicTime(time_ms * 1000),
            );
            tracker.is_lagging()
        };
        let steps =
            [(0, 0, 0), (0, 1, 1000), (0, 5, 1200), (0, 9, 1301), (1, 9, 1350), (5, 9, 1400), (5, 9, 1600)];
        assert_eq!(steps.map(is_lagging), [false, false, false, true, true, false, false]);
    }
}
