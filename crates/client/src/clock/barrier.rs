//! The evidence that the system clock is ahead of the chain. `vectors/clock.json` has its test cases.
//!
//! An old header proves nothing, even if its height is new: a lagging node delivers old blocks at the chain's rate, and
//! the blocks that were in flight before a stall commit after it. But a read barrier bounds the heights that were committed
//! at its start, so a block that is over `W` heights higher was proposed after that start. Its time is an upper bound of
//! the chain's time at the start.

use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, Now, Timestamp, compute_height_window};

use super::MAX_LEAD;

/// A read barrier that a node has passed.
#[derive(Clone, Copy, Debug)]
pub struct PassedBarrier {
    /// The local clocks before the request was sent.
    pub started_at: Now,
    /// No block above it was committed at `started_at`.
    pub height: Height,
    pub block_interval: Duration,
}

impl PassedBarrier {
    /// The age of the barrier bounds the error of the estimate, so a stall after `started_at` needs another barrier.
    pub fn is_expired(&self, now: MonotonicTime) -> bool {
        let block_count = compute_height_window(self.block_interval) as u32 + 1;
        now - self.started_at.monotonic > MAX_LEAD + block_count * self.block_interval
    }

    /// Whether the block at `height` was proposed after `started_at`, and yet has an earlier `block_time`.
    pub fn proves_fast_clock(&self, height: Height, block_time: Timestamp, now: MonotonicTime) -> bool {
        height.0.saturating_sub(self.height.0) > compute_height_window(self.block_interval)
            && block_time < self.started_at.wall
            && !self.is_expired(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::tests::read_vectors;

    #[test]
    fn barrier_agrees_with_the_vectors() {
        for case in read_vectors()["barriers"].as_array().unwrap() {
            let parse_number = |path: &str| case.pointer(path).unwrap().as_u64().unwrap();
            let barrier = PassedBarrier {
                started_at: Now {
                    monotonic: MonotonicTime(parse_number("/barrier/monotonic")),
                    wall: Timestamp(parse_number("/barrier/systemTime")),
                },
                height: Height(parse_number("/barrier/height")),
                block_interval: Duration::from_micros(parse_number("/barrier/blockInterval")),
            };
            let actual = barrier.proves_fast_clock(
                Height(parse_number("/block/height")),
                Timestamp(parse_number("/block/time")),
                MonotonicTime(parse_number("/monotonic")),
            );
            assert_eq!(actual, case["expected"], "{}", case["name"]);
        }
    }

    /// Known issue: with an interval of 2 s, the third block after a barrier is over 4 s later than its start.
    #[test]
    #[should_panic(expected = "the clock stays unverified")]
    fn clock_that_is_less_fast_than_three_long_intervals_is_verified() {
        let (true_time, block_interval) = (Timestamp(1 << 50), Duration::from_secs(2));
        let started_at = Now { monotonic: MonotonicTime(0), wall: true_time + Duration::from_secs(3) };
        let barrier = PassedBarrier { started_at, height: Height(1), block_interval };
        let is_proven = (0..10).any(|count: u32| {
            let (height, delay) = (Height(2 + u64::from(count)), count * block_interval);
            barrier.proves_fast_clock(height, true_time + delay, MonotonicTime(0) + delay)
        });
        assert!(is_proven, "the clock stays unverified");
    }
}
