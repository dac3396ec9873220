//! Derives the silence after which a proposer counts as failed from the gaps between the messages of live proposers.
//!
//! The gaps include jitter, loss and the scheduling delays of both hosts, so the timeout is short only while all of those
//! are. A Byzantine validator can only lengthen it, and the propose timeout still applies.

use std::time::Duration;

use jonquil_types::MonotonicTime;

const MIN_TIMEOUT: Duration = Duration::from_millis(150);
/// The timeout is this multiple of the longest recent gap.
const TIMEOUT_FACTOR: u32 = 2;
/// Applies at a start, when nothing is measured.
const INITIAL_GAP: Duration = Duration::from_millis(150);
const GAP_HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub(super) struct MessageGaps {
    /// The gap that is longest after the decay, and the time of its end.
    longest: Option<(Duration, MonotonicTime)>,
}

impl MessageGaps {
    fn get_longest_gap(&self, now: MonotonicTime) -> Duration {
        let (gap, ended_at) = self.longest.unwrap_or((INITIAL_GAP, now));
        gap.mul_f64((-(now - ended_at).div_duration_f64(GAP_HALF_LIFE)).exp2())
    }

    pub(super) fn record_gap(&mut self, gap: Duration, now: MonotonicTime) {
        if gap * TIMEOUT_FACTOR > MIN_TIMEOUT || self.longest.is_none() {
            self.longest = Some((self.get_longest_gap(now).max(gap), now));
        }
    }

    pub(super) fn get_timeout(&self, now: MonotonicTime) -> Duration {
        (self.get_longest_gap(now) * TIMEOUT_FACTOR).max(MIN_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_rises_with_one_gap_and_decays_to_its_minimum() {
        let (mut gaps, get_time) =
            (MessageGaps::default(), |seconds: u64| MonotonicTime(seconds * 1_000_000));
        for (seconds, gap_ms, expected_ms) in
            [(100, 40, 300), (120, 40, 150), (121, 400, 800), (131, 90, 400), (200, 1, 150)]
        {
            gaps.record_gap(Duration::from_millis(gap_ms), get_time(seconds));
            assert_eq!(gaps.get_timeout(get_time(seconds)).as_millis(), expected_ms, "at {seconds} s");
        }
    }
}
