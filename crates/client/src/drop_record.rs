//! Recognizes a node that acknowledges submissions and discards some or all of them. Such a node passes
//! every probe, and each new trial costs a resend timeout, so it is avoided for long.

use std::time::Duration;

use tokio::time::Instant;

/// A drop outweighs this many timely confirmations, so a node that drops more than 1% is avoided.
const DROP_WEIGHT: u32 = 100;
const AVOIDANCE_SCORE: u32 = 3 * DROP_WEIGHT;
/// The avoidance doubles each time, between these bounds.
const MIN_AVOIDANCE: Duration = Duration::from_secs(60);
const MAX_AVOIDANCE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct DropRecord {
    score: u32,
    avoidance: Duration,
    avoided_until: Option<Instant>,
}

impl DropRecord {
    pub fn is_avoided(&self, now: Instant) -> bool {
        self.avoided_until.is_some_and(|time| now < time)
    }

    pub fn record_confirmation(&mut self) {
        self.score = self.score.saturating_sub(1);
    }

    pub fn record_drop(&mut self, now: Instant) {
        if self.is_avoided(now) {
            return;
        }
        self.score += DROP_WEIGHT;
        if self.score >= AVOIDANCE_SCORE {
            self.avoidance = (self.avoidance * 2).clamp(MIN_AVOIDANCE, MAX_AVOIDANCE);
            (self.score, self.avoided_until) = (0, Some(now + self.avoidance));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_drops_cause_a_doubling_avoidance_and_rare_ones_none() {
        let (mut record, mut now) = (DropRecord::default(), Instant::now());
        for _ in 0..100 {
            record.record_drop(now);
            (0..DROP_WEIGHT).for_each(|_| record.record_confirmation());
        }
        assert!(!record.is_avoided(now));
        for expected_seconds in [60, 120, 240] {
            (0..100).for_each(|_| record.record_drop(now));
            now += Duration::from_secs(expected_seconds);
            assert!(record.is_avoided(now - Duration::from_secs(1)) && !record.is_avoided(now));
        }
    }
}
