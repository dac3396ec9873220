//! Finds the validators whose machines are much slower than the others. Such a validator would delay the stream
//! as a proposer and its whole group as a relay, so proposers complain about it, and the election skips it.
//!
//! Each validator reports only its own time. A Byzantine one can therefore give up its own turns, but not another's.

use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

use crate::Message;
use crate::context::Context;

/// The own time is a moving average of about this many blocks.
const AVERAGED_BLOCK_COUNT: u32 = 24;
/// A shorter time counts as this, because differences below it delay nothing much.
const MIN_TIME_MICROS: u32 = 10_000;
/// A validator reports again once its time has changed by this factor.
const REPORT_FACTOR: f64 = 1.25;
/// Bounds the reports to 50 frames a second in a set of any size.
const REPORT_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(20);
/// A validator is slow above this multiple of the time of rank `n - f`, which no false reports can push below the
/// median of the honest ones.
const SLOW_FACTOR: f64 = 1.6;
/// At most one validator in this many is slow, which leaves the election room to skip faulty ones.
const SLOW_SHARE_DIVISOR: usize = 5;

pub(crate) struct Speeds {
    own_time: Duration,
    reported_at: MonotonicTime,
    /// The last report of each validator, including this one.
    reported_micros: Vec<u32>,
}

impl Speeds {
    pub(crate) fn new(validator_count: usize) -> Self {
        Self {
            own_time: Duration::ZERO,
            reported_at: MonotonicTime(0),
            reported_micros: vec![MIN_TIME_MICROS; validator_count],
        }
    }

    pub(crate) fn record_report(&mut self, validator: ValidatorIndex, micros: u32) {
        self.reported_micros[validator.to_usize()] = micros.max(MIN_TIME_MICROS);
    }

    /// `time` runs from a complete block to its result, so it depends on no peer.
    pub(crate) fn record_own_time(&mut self, time: Duration, context: &mut Context) {
        self.own_time = (self.own_time * (AVERAGED_BLOCK_COUNT - 1) + time) / AVERAGED_BLOCK_COUNT;
        let micros = u32::try_from(self.own_time.as_micros()).unwrap_or(u32::MAX).max(MIN_TIME_MICROS);
        let is_allowed = context.now.monotonic - self.reported_at
            >= REPORT_INTERVAL_PER_VALIDATOR * self.reported_micros.len() as u32;
        if let Some(reported) = self.reported_micros.get_mut(context.get_own_index().to_usize())
            && is_allowed
            && f64::from(micros.max(*reported)) > f64::from(micros.min(*reported)) * REPORT_FACTOR
        {
            (*reported, self.reported_at) = (micros, context.now.monotonic);
            context.send_message(context.peers.list_connected(), Message::ProcessingTime { micros });
        }
    }

    pub(crate) fn send_report(&self, to: Vec<ValidatorIndex>, context: &mut Context) {
        if let Some(&micros) = self.reported_micros.get(context.get_own_index().to_usize()) {
            context.send_message(to, Message::ProcessingTime { micros });
        }
    }

    /// Returns whether each validator, by index, is slow.
    pub(crate) fn mark_slow(&self) -> Vec<bool> {
        let (mut times, count) = (self.reported_micros.clone(), self.reported_micros.len());
        times.sort_unstable();
        let limit = ((f64::from(times[count - 1 - (count - 1) / 3]) * SLOW_FACTOR) as u32)
            .max(times[count - 1 - count / SLOW_SHARE_DIVISOR]);
        self.reported_micros.iter().map(|micros| *micros > limit).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_slow(get_micros: impl Fn(u32) -> u32) -> Vec<usize> {
        let mut speeds = Speeds::new(100);
        (0..100).for_each(|index| speeds.record_report(ValidatorIndex(index), get_micros(index.into())));
        speeds.mark_slow().into_iter().enumerate().filter(|entry| entry.1).map(|entry| entry.0).collect()
    }

    #[test]
    fn only_the_slowest_outliers_are_slow() {
        assert_eq!(list_slow(|index| if index == 7 { 40_000 } else { 20_000 + index }), [7]);
        assert_eq!(
            list_slow(|index| if index < 67 { 20_000 } else { index * 1000 }),
            Vec::from_iter(80..100)
        );
        // If 33 of the 60 low reports are false, the other 40 validators are the honest majority.
        assert!(list_slow(|index| if index < 60 { 20_000 } else { index * 1000 }).is_empty());
        assert!(list_slow(|index| 500_000 + index * 1000).is_empty());
        assert!(list_slow(|index| index * 100).is_empty());
    }

    #[test]
    fn false_reports_of_a_third_make_no_other_validator_slow() {
        for (micros, (first_micros, step_micros)) in
            [0, u32::MAX].into_iter().flat_map(|micros| [(micros, (23_300, 100)), (micros, (20_000, 500))])
        {
            let slow_indexes =
                list_slow(
                    |index| if index < 33 { micros } else { first_micros + (index - 33) * step_micros },
                );
            assert!(slow_indexes.iter().all(|index| *index < 33));
        }
    }
}
