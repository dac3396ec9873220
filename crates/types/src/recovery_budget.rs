//! The budget for what a validator sends or requests because something is late or missing.
//!
//! Lag triggers such traffic, and the traffic adds lag. Its rate therefore depends neither on the lag nor on the number of
//! validators. `journal/bounded-validator-recovery.md` lists what draws on it.

use std::time::Duration;

use crate::{MonotonicTime, TokenBucket};

const BURST_DURATION: Duration = Duration::from_millis(500);
/// What cannot be refused, such as a heartbeat, blocks the other senders for at most this long after it has ended.
const MAX_DEBT: Duration = Duration::from_secs(1);
const PACKET_BYTES: usize = 1400;

/// The unit is a packet, of a sent frame or of its expected reply. Consensus and gossip each own a share, so that
/// neither can starve the other. Together they are about a quarter of the packets of a healthy validator.
#[derive(Clone, Copy, Debug)]
pub struct RecoveryBudget {
    packets_per_second: u32,
    bucket: TokenBucket,
    spent_packet_count: u64,
}

/// Returns the packets of a frame of `byte_count` bytes.
pub fn count_packets(byte_count: usize) -> usize {
    byte_count.div_ceil(PACKET_BYTES)
}

impl RecoveryBudget {
    fn new(packets_per_second: u32) -> Self {
        Self { packets_per_second, bucket: TokenBucket::default(), spent_packet_count: 0 }
    }

    pub fn for_consensus() -> Self {
        Self::new(600)
    }

    pub fn for_gossip() -> Self {
        Self::new(300)
    }

    /// A caller that finds any packet available may spend more, which delays the later callers.
    pub fn count_available_packets(&self, now: MonotonicTime) -> usize {
        (BURST_DURATION.saturating_sub(self.bucket.get_debt(now)) * self.packets_per_second).as_secs()
            as usize
    }

    pub fn has_capacity(&self, now: MonotonicTime) -> bool {
        self.count_available_packets(now) > 0
    }

    pub fn spend_packets(&mut self, packet_count: usize, now: MonotonicTime) {
        self.spent_packet_count += packet_count as u64;
        let cost = Duration::from_secs(packet_count as u64) / self.packets_per_second;
        self.bucket.add_cost(cost.min(MAX_DEBT.saturating_sub(self.bucket.get_debt(now))), now);
    }

    pub fn get_spent_packet_count(&self) -> u64 {
        self.spent_packet_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_that_overdraw_keep_to_the_rate() {
        let mut budget = RecoveryBudget::for_consensus();
        for now in (0..=10_000).map(|milliseconds| MonotonicTime(milliseconds * 1000)) {
            if budget.has_capacity(now) {
                budget.spend_packets(270, now);
            }
        }
        assert_eq!(budget.get_spent_packet_count(), 24 * 270);
    }

    #[test]
    fn capacity_returns_within_a_second_after_any_debt() {
        let mut budget = RecoveryBudget::for_consensus();
        budget.spend_packets(100_000, MonotonicTime(0));
        assert_eq!(
            [400_000, 600_000].map(|micros| budget.has_capacity(MonotonicTime(micros))),
            [false, true]
        );
    }
}
