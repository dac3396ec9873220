//! Tells how recent a state is by the monotonic clock, so that neither a lag nor a wrong wall clock alone makes an audit
//! remove a payable transaction.

use std::collections::VecDeque;

use jonquil_types::{Height, MonotonicTime};

/// A further height is not recorded, which only makes its state appear older.
const MAX_HEIGHT_COUNT: usize = 1024;

/// Heights in ascending order, each with the time at which this node learned of it, or at which it was proposed.
#[derive(Default)]
pub struct HeightTimes(VecDeque<(Height, MonotonicTime)>);

impl HeightTimes {
    pub fn record_height(&mut self, height: Height, now: MonotonicTime) {
        if self.0.len() < MAX_HEIGHT_COUNT && self.0.back().is_none_or(|last| last.0 < height) {
            self.0.push_back((height, now));
        }
    }

    pub fn get_last_time(&self) -> Option<MonotonicTime> {
        self.0.back().map(|last| last.1)
    }

    /// Returns the last time at which this node learned of a height and knew of none above `state_height`, or `now`
    /// if no height is recorded. `state_height` must not decrease between calls.
    pub fn find_state_time(&mut self, state_height: Height, now: MonotonicTime) -> Option<MonotonicTime> {
        while self.0.get(1).is_some_and(|next| next.0 <= state_height) {
            self.0.pop_front();
        }
        self.0.front().map_or(Some(now), |(height, time)| (*height <= state_height).then_some(*time))
    }
}
