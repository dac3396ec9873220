//! Tells late batches from lost ones, over all origins. While many are only late, processors or links are
//! overloaded, and pulls, reports and backups would add to the load that delays them.

use std::time::Duration;

use jonquil_types::{MonotonicTime, TokenBucket};

/// Late batches count as congestion above one per this interval.
const LATE_BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// A batch counts once per this many bytes, because a whole group pulls it over the origin's link.
const COUNTED_BYTES: usize = 2 << 10;
const MAX_BATCH_COUNT: usize = 16;
/// Congestion begins at the first debt. The second bounds how long it outlasts its cause.
const BURST_DURATION: Duration = Duration::from_secs(1);
const MAX_DEBT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Congestion(TokenBucket);

impl Congestion {
    /// A batch has arrived both from its relay and in the reply to a pull.
    pub fn record_late_batch(&mut self, byte_count: usize, now: MonotonicTime) {
        if self.0.get_debt(now) < MAX_DEBT {
            self.0.add_cost(
                LATE_BATCH_INTERVAL * byte_count.div_ceil(COUNTED_BYTES).min(MAX_BATCH_COUNT) as u32,
                now,
            );
        }
    }

    pub fn is_congested(&self, now: MonotonicTime) -> bool {
        self.0.get_debt(now) > BURST_DURATION
    }
}
