//! Reports a block time that is far from the system clock. One of the two is then wrong.

use std::time::Duration;

use jonquil_engine::compute_stall_timeout;
use jonquil_types::{NodePhase, Timestamp};

/// Added to the stall timeout. It covers the skew that validators accept in a proposal.
const OFFSET_MARGIN: Duration = Duration::from_secs(8);

#[derive(Clone, Copy)]
pub(super) struct CommitTimes {
    pub(super) block_time: Timestamp,
    /// By the system clock.
    pub(super) committed_at: Timestamp,
}

impl CommitTimes {
    /// Returns `block_time` less `committed_at`. A block that arrived late also has a negative offset, so that counts
    /// as 0 unless the node is caught up and its commits continue. Slow disks account for `disk_delay` of it.
    pub(super) fn compute_offset_seconds(
        self,
        phase: NodePhase,
        block_interval: Duration,
        disk_delay: Duration,
        now: Timestamp,
    ) -> f64 {
        let offset_seconds = (self.block_time.0 as f64 - self.committed_at.0 as f64) / 1e6;
        let is_following = matches!(phase, NodePhase::Active | NodePhase::Stalled)
            && now - self.committed_at < compute_stall_timeout(block_interval);
        let min_offset_seconds =
            if is_following { (offset_seconds + disk_delay.as_secs_f64()).min(0.0) } else { 0.0 };
        offset_seconds.max(min_offset_seconds)
    }
}

#[derive(Default)]
pub(super) struct ClockOffsetCheck {
    fault: Option<String>,
}

impl ClockOffsetCheck {
    /// `offset_seconds` is from `CommitTimes::compute_offset_seconds`.
    pub(super) fn record_offset(&mut self, offset_seconds: f64, phase: NodePhase, block_interval: Duration) {
        // A node that catches up commits old blocks.
        if !phase.is_caught_up() {
            return;
        }
        let max_offset = compute_stall_timeout(block_interval) + OFFSET_MARGIN;
        let fault = (offset_seconds.abs() > max_offset.as_secs_f64()).then(|| {
            let direction = if offset_seconds > 0.0 { "ahead of" } else { "behind" };
            format!("the block time is {:.0} s {direction} the system clock", offset_seconds.abs())
        });
        match (&self.fault, &fault) {
            (None, Some(description)) => tracing::warn!("{description}"),
            (Some(_), None) => tracing::info!("the block time agrees with the system clock again"),
            _ => {}
        }
        self.fault = fault;
    }

    pub(super) fn get_fault(&self) -> Option<String> {
        self.fault.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn negative_offset_counts_only_while_the_node_follows_new_blocks() {
        let to_time = |seconds: u64| Timestamp(seconds * 1_000_000);
        for (block_seconds, now_seconds, phase, expected) in [
            (40, 101, NodePhase::Active, -60.0),
            (40, 101, NodePhase::Stalled, -60.0),
            (40, 103, NodePhase::Stalled, 0.0),
            (40, 101, NodePhase::Syncing, 0.0),
            (160, 103, NodePhase::Halted, 60.0),
        ] {
            let times = CommitTimes { block_time: to_time(block_seconds), committed_at: to_time(100) };
            let offset = times.compute_offset_seconds(
                phase,
                Duration::from_millis(135),
                Duration::ZERO,
                to_time(now_seconds),
            );
            assert_eq!(offset, expected, "{phase:?} at {now_seconds} s");
        }
    }

    #[test]
    fn slow_disks_account_for_a_negative_offset() {
        let (committed_at, disk_delay) = (Timestamp(100_000_000), Duration::from_secs(20));
        for (block_seconds, expected) in [(85, 0.0), (60, -20.0), (115, 15.0)] {
            let times = CommitTimes { block_time: Timestamp(block_seconds * 1_000_000), committed_at };
            let offset =
                times.compute_offset_seconds(NodePhase::Active, Duration::ZERO, disk_delay, committed_at);
            assert_eq!(offset, expected, "block time of {block_seconds} s");
        }
    }

    #[test]
    fn large_offset_is_a_fault_unless_the_node_catches_up() {
        let mut check = ClockOffsetCheck::default();
        for (offset_seconds, phase, expected) in [
            (-3600.0, NodePhase::Syncing, None),
            (3600.0, NodePhase::Active, Some("the block time is 3600 s ahead of the system clock")),
            (-11.0, NodePhase::Active, Some("the block time is 11 s behind the system clock")),
            (-9.0, NodePhase::Active, None),
        ] {
            check.record_offset(offset_seconds, phase, Duration::from_millis(135));
            assert_eq!(check.get_fault().as_deref(), expected);
        }
    }
}
