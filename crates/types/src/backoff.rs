//! Exponential backoff.

use std::time::Duration;

/// A delay that starts at `min_delay` and doubles with each failure, up to `max_delay`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    failure_count: u32,
}

impl Backoff {
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, failure_count: 0 }
    }

    /// Returns the delay that follows `failure_count` earlier failures, for a caller that counts them itself.
    pub fn compute_delay(&self, failure_count: u32) -> Duration {
        self.min_delay.saturating_mul(2u32.saturating_pow(failure_count)).min(self.max_delay)
    }

    /// Returns the delay that the next call of [`Self::record_failure`] returns.
    pub fn get_delay(&self) -> Duration {
        self.compute_delay(self.failure_count)
    }

    /// Returns the delay for this failure, and doubles that of the next.
    pub fn record_failure(&mut self) -> Duration {
        let delay = self.get_delay();
        self.failure_count = self.failure_count.saturating_add(1);
        delay
    }

    pub fn reset_delay(&mut self) {
        self.failure_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_maximum_until_it_is_reset() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
        assert_eq!([(); 5].map(|()| backoff.record_failure().as_secs()), [1, 2, 4, 5, 5]);
        assert_eq!(backoff.compute_delay(u32::MAX), Duration::from_secs(5));
        backoff.reset_delay();
        assert_eq!(backoff.get_delay(), Duration::from_secs(1));
    }
}
