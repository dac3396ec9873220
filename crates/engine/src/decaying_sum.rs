//! A sum whose terms decay exponentially, from which a recent rate follows.

use std::time::Duration;

use jonquil_types::MonotonicTime;

/// A few blocks, so that a rate follows the load within that time.
const TIME_CONSTANT: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Default)]
pub(crate) struct DecayingSum {
    value: f64,
    updated_at: MonotonicTime,
}

impl DecayingSum {
    fn get_value(&self, now: MonotonicTime) -> f64 {
        self.value * (-(now - self.updated_at).div_duration_f64(TIME_CONSTANT)).exp()
    }

    pub(crate) fn add_amount(&mut self, amount: u64, now: MonotonicTime) {
        *self = Self { value: self.get_value(now) + amount as f64, updated_at: now };
    }

    /// Returns the recent amount per second.
    pub(crate) fn get_rate(&self, now: MonotonicTime) -> f64 {
        Self::convert_to_rate(self.get_value(now))
    }

    /// Returns what adding `amount` now would add to the rate.
    pub(crate) fn convert_to_rate(amount: f64) -> f64 {
        amount / TIME_CONSTANT.as_secs_f64()
    }
}
