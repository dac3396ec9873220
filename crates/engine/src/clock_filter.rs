//! Keeps a brief step of the system clock out of the block time.
//!
//! Block time never decreases, so a forward step that a quorum follows cannot be undone. A backward step only
//! pauses it. The filter therefore returns the earlier of the system clock and the time that the monotonic
//! clock predicts, until the step has lasted or the chain shows that a quorum has followed it.

use std::time::Duration;

use jonquil_types::{MonotonicTime, Now, Timestamp};

/// A smaller step is followed at once. It is well inside the tolerance for the time of a proposal.
const MIN_STEP: Duration = Duration::from_secs(1);
/// A step that lasts this long is a correction. Until then, a true one leaves the block time behind.
const STEP_CONFIRMATION_DELAY: Duration = Duration::from_secs(30);

pub(crate) struct ClockFilter {
    /// The latest reading in which the system clock was trusted.
    trusted: Now,
    step: Option<Step>,
}

#[derive(Clone, Copy)]
struct Step {
    started_at: MonotonicTime,
    is_forward: bool,
}

impl ClockFilter {
    /// Trusts `now`, because a start cannot distinguish a wrong clock from a long halt.
    pub(crate) fn new(now: Now) -> Self {
        Self { trusted: now, step: None }
    }

    /// Returns the time that the protocol uses. `block_time` is that of the newest committed block.
    pub(crate) fn filter_reading(&mut self, now: Now, block_time: Timestamp) -> Now {
        let predicted = self.trusted.wall + (now.monotonic - self.trusted.monotonic);
        let is_forward = now.wall > predicted;
        let earlier_step = self.step.take().filter(|step| step.is_forward == is_forward);
        let step = earlier_step.unwrap_or(Step { started_at: now.monotonic, is_forward });
        if now.wall.get_distance(predicted) < MIN_STEP
            || now.monotonic - step.started_at >= STEP_CONFIRMATION_DELAY
            || block_time.get_distance(now.wall) < block_time.get_distance(predicted)
        {
            self.trusted = now;
            return now;
        }
        self.step = Some(step);
        Now { wall: now.wall.min(predicted), ..now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3600;

    /// Each reading has the monotonic time, then the errors of the system clock, of the block time and of the
    /// expected result, all in seconds.
    #[track_caller]
    fn assert_readings(initial_error: i64, readings: &[(u64, i64, i64, i64)]) {
        let read_clocks = |seconds: u64, error| Now {
            monotonic: MonotonicTime(seconds * 1_000_000),
            wall: Timestamp((1_800_000_000 + seconds).saturating_add_signed(error) * 1_000_000),
        };
        let mut filter = ClockFilter::new(read_clocks(0, initial_error));
        for &(seconds, clock_error, block_error, expected_error) in readings {
            let block_time = read_clocks(seconds, block_error).wall;
            let filtered = filter.filter_reading(read_clocks(seconds, clock_error), block_time);
            assert_eq!(filtered, read_clocks(seconds, expected_error), "at {seconds} s");
        }
    }

    #[test]
    fn brief_forward_steps_are_ignored_and_do_not_accumulate() {
        assert_readings(
            0,
            &[(1, HOUR, 0, 0), (29, HOUR, 0, 0), (30, 0, 0, 0), (31, HOUR, 0, 0), (59, HOUR, 0, 0)],
        );
        assert_readings(0, &[(1, -HOUR, 0, -HOUR), (29, HOUR, -28, 0), (35, HOUR, 0, 0)]);
    }

    #[test]
    fn lasting_step_is_followed() {
        assert_readings(-HOUR, &[(1, 0, -HOUR, -HOUR), (30, 0, -HOUR, -HOUR), (31, 0, -HOUR, 0)]);
    }

    #[test]
    fn correction_needs_no_delay_if_it_is_backward_or_toward_the_chain() {
        assert_readings(HOUR, &[(1, 0, HOUR, 0)]);
        assert_readings(-HOUR, &[(1, 0, -5, 0)]);
        assert_readings(0, &[(1, -20, 0, -20), (20, 0, -19, 0)]);
    }
}
