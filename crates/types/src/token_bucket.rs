//! A token bucket whose tokens are units of time (the generic cell rate algorithm).

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::MonotonicTime;

/// The caller sets the rate through the cost of each event, and the burst through the debt that it allows.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket<Time = MonotonicTime> {
    /// When the bucket is full again.
    refilled_at: Time,
}

impl<Time: Copy + Ord + Add<Duration, Output = Time> + Sub<Output = Duration>> TokenBucket<Time> {
    /// Returns a full bucket.
    pub fn new(now: Time) -> Self {
        Self { refilled_at: now }
    }

    /// Returns the time until the bucket is full again.
    pub fn get_debt(&self, now: Time) -> Duration {
        self.refilled_at.max(now) - now
    }

    pub fn add_cost(&mut self, cost: Duration, now: Time) {
        self.refilled_at = self.refilled_at.max(now) + cost;
    }

    /// Adds the time that `byte_count` takes at `bytes_per_second`, rounded up to a microsecond.
    pub fn add_bytes(&mut self, byte_count: usize, bytes_per_second: u64, now: Time) {
        self.add_cost(Duration::from_micros((byte_count as u64 * 1_000_000).div_ceil(bytes_per_second)), now);
    }
}
