//! Decides whose share of the mempool and of verification a relayed batch uses.
//!
//! A relay can name any origin. Relays rotate, so honest ones carry similar volumes; what one carries far
//! beyond the others is charged to the relay itself. Nothing is dropped.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

/// Two rotations of the relays of a full group at the default tick.
const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// Covers an origin's largest burst through one relay.
const BASE_ALLOWANCE_BYTES: usize = 2 << 20;
/// Covers a relay that also takes the turns of a third of its group.
const MEDIAN_MULTIPLIER: usize = 10;

#[derive(Default)]
pub struct Attribution {
    window_ends_at: MonotonicTime,
    /// By relay, in the current window.
    relayed_bytes: BTreeMap<ValidatorIndex, usize>,
}

impl Attribution {
    /// Returns `origin`, or `sender` if it is over its allowance among the `member_count` of its group.
    pub fn attribute_batch(
        &mut self,
        sender: ValidatorIndex,
        origin: ValidatorIndex,
        byte_count: usize,
        member_count: usize,
        now: MonotonicTime,
    ) -> ValidatorIndex {
        if sender == origin {
            return origin;
        }
        if now >= self.window_ends_at {
            self.window_ends_at = now + WINDOW_DURATION;
            self.relayed_bytes.clear();
        }
        let sender_bytes = self.relayed_bytes.entry(sender).or_default();
        *sender_bytes += byte_count;
        let Some(excess_bytes) = sender_bytes.checked_sub(BASE_ALLOWANCE_BYTES) else { return origin };
        // Compares with the median of the other members, this validator excluded.
        let is_comparable =
            |(relay, bytes): &(&_, &usize)| **relay != sender && **bytes * MEDIAN_MULTIPLIER >= excess_bytes;
        let comparable_count = self.relayed_bytes.iter().filter(is_comparable).count();
        if 2 * comparable_count >= member_count.saturating_sub(2) { origin } else { sender }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_excess_of_flooding_relays_is_charged_to_them() {
        const ORIGIN: ValidatorIndex = ValidatorIndex(99);
        let (mut attribution, mut forged_bytes) = (Attribution::default(), 0);
        // In one second, 16 honest relays carry 1.5 MB each, and 8 liars 100 MB each.
        for now in (0..100).map(|step| MonotonicTime(step * 10_000)) {
            for relay in (0..16).map(ValidatorIndex) {
                assert_eq!(attribution.attribute_batch(relay, ORIGIN, 15_000, 25, now), ORIGIN);
            }
            for relay in (16..24).map(ValidatorIndex) {
                if attribution.attribute_batch(relay, ORIGIN, 1_000_000, 25, now) == ORIGIN {
                    forged_bytes += 1_000_000;
                }
            }
        }
        assert!(forged_bytes <= 8 * BASE_ALLOWANCE_BYTES, "{forged_bytes} bytes");
    }
}
