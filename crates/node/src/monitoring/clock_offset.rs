//! Reports a block time that is far from the system clock. One of the two is then wrong.

use std::time::Duration;

use jonquil_engine::compute_stall_timeout;
use jonquil_types::NodePhase;

/// Added to the stall timeout. It covers the skew that validators accept in a proposal.
const OFFSET_MARGIN: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct ClockOffsetCheck {
    fault: Option<String>,
}

impl ClockOffsetCheck {
    /// `offset_seconds` is the time of the newest block, less the system clock at its commit.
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
