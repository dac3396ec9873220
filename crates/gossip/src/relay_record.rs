//! Decides when an origin suspends a relay.
//!
//! A pull does not show whether a batch was dropped or is late. A relay that waited for the processor
//! misses one short run of batches, so only misses that continue lead to a suspension.

use std::time::Duration;

use jonquil_types::MonotonicTime;

/// A suspension needs this many missed batches, the first and the last sent `MIN_MISS_SPAN` apart.
const MIN_MISS_COUNT: u64 = 3;
/// Just below three turns of a relay in a full group at the default tick.
const MIN_MISS_SPAN: Duration = Duration::from_millis(900);
/// A suspension doubles when it repeats within `MAX_SUSPENSION` of the end of the previous one.
const MIN_SUSPENSION: Duration = Duration::from_secs(10);
const MAX_SUSPENSION: Duration = Duration::from_secs(320);

/// One batch that was sent to a relay.
#[derive(Clone, Copy)]
pub struct Turn {
    /// Counts the batches of this origin and relay.
    index: u64,
    sent_at: MonotonicTime,
}

/// The relay has missed at least half of its turns from `first_turn` to its latest miss.
#[derive(Clone, Copy)]
struct MissSeries {
    first_turn: Turn,
    miss_count: u64,
}

#[derive(Clone, Copy, Default)]
pub struct RelayRecord {
    turn_count: u64,
    series: Option<MissSeries>,
    suspended_until: MonotonicTime,
    suspension_duration: Duration,
}

impl RelayRecord {
    pub fn is_suspended(&self, now: MonotonicTime) -> bool {
        now < self.suspended_until
    }

    pub fn assign_turn(&mut self, now: MonotonicTime) -> Turn {
        self.turn_count += 1;
        Turn { index: self.turn_count, sent_at: now }
    }

    /// Call it at most once for each `turn`. Returns whether a suspension starts.
    pub fn record_miss(&mut self, turn: Turn, now: MonotonicTime) -> bool {
        if self.is_suspended(now) {
            return false;
        }
        self.series.take_if(|series| turn.index >= series.first_turn.index + 2 * (series.miss_count + 1));
        let series = self.series.get_or_insert(MissSeries { first_turn: turn, miss_count: 0 });
        series.miss_count += 1;
        if series.miss_count < MIN_MISS_COUNT || turn.sent_at < series.first_turn.sent_at + MIN_MISS_SPAN {
            return false;
        }
        let is_repeated = now - self.suspended_until < MAX_SUSPENSION;
        let doubled = if is_repeated { self.suspension_duration * 2 } else { Duration::ZERO };
        self.suspension_duration = doubled.clamp(MIN_SUSPENSION, MAX_SUSPENSION);
        self.suspended_until = now + self.suspension_duration;
        self.series = None;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives a relay one turn per 80 ms for 8 s, and returns the time in ms of its first suspension.
    fn find_suspension_ms(is_missed: impl Fn(u64) -> bool) -> Option<u64> {
        let mut record = RelayRecord::default();
        (0..8000).step_by(80).find(|&time_ms| {
            let now = MonotonicTime(time_ms * 1000);
            let turn = record.assign_turn(now);
            is_missed(time_ms) && record.record_miss(turn, now)
        })
    }

    #[test]
    fn a_relay_that_stalls_repeatedly_is_not_suspended() {
        assert_eq!(find_suspension_ms(|time_ms| time_ms % 1000 < 300), None);
        assert_eq!(find_suspension_ms(|time_ms| time_ms % 2400 < 800), None);
    }

    #[test]
    fn a_relay_that_misses_half_of_its_turns_is_suspended() {
        assert_eq!(find_suspension_ms(|_| true), Some(960));
        assert_eq!(find_suspension_ms(|time_ms| time_ms % 160 == 0), Some(960));
        assert_eq!(find_suspension_ms(|time_ms| time_ms >= 4000), Some(4960));
    }
}
