//! A token bucket whose tokens are units of time (the generic cell rate algorithm).

use std::time::Duration;

use jonquil_types::MonotonicTime;

#[derive(Clone, Copy, Default)]
pub struct RateLimiter {
    /// When the bucket will be full again.
    refilled_at: MonotonicTime,
}

impl RateLimiter {
    /// Returns the earliest time at which the outstanding cost is at most `burst`.
    pub fn get_ready_time(&self, burst: Duration) -> MonotonicTime {
        self.refilled_at - burst
    }

    pub fn add_cost(&mut self, cost: Duration, now: MonotonicTime) {
        self.refilled_at = self.refilled_at.max(now) + cost;
    }

    /// Charges `byte_count` unless a burst of one second at `bytes_per_second` is already used up.
    pub fn try_charge_bytes(
        &mut self,
        byte_count: usize,
        bytes_per_second: usize,
        now: MonotonicTime,
    ) -> bool {
        let is_allowed = self.get_ready_time(Duration::from_secs(1)) <= now;
        if is_allowed {
            self.add_cost(
                Duration::from_micros((byte_count as u64 * 1_000_000).div_ceil(bytes_per_second as u64)),
                now,
            );
        }
        is_allowed
    }
}
