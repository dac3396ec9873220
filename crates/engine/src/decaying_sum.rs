//! A sum whose terms decay exponentially, from which a recent rate follows.

use std::time::Duration;

use jonquil_types::MonotonicTime;

#[derive(Clone, Copy, Default)]
pub(crate) struct DecayingSum<const TIME_CONSTANT_MS: u64> {
    value: f64,
    updated_at: MonotonicTime,
}

impl<const TIME_CONSTANT_MS: u64> DecayingSum<TIME_CONSTANT_MS> {
    const TIME_CONSTANT: Duration = Duration::from_millis(TIME_CONSTANT_MS);

    fn get_value(&self, now: MonotonicTime) -> f64 {
        self.value * (-(now - self.updated_at).div_duration_f64(Self::TIME_CONSTANT)).exp()
    }

    pub(crate) fn add_amount(&mut self, amount: u64, now: MonotonicTime) {
        *self = Self { value: self.get_value(now) + amount as f64, updated_at: now };
    }

    /// Returns the recent amount per second.
    pub(crate) fn get_rate(&self, now: MonotonicTime) -> f64 {
        self.get_value(now) / Self::TIME_CONSTANT.as_secs_f64()
    }
}
