//! Measures by how much an endpoint trails the other nodes of its region.
//!
//! Only a watched endpoint is measured, because only it shows every height without being asked.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_api::WATCH_DURATION;
use jonquil_types::{Height, MonotonicTime};

/// A certificate may arrive this long after the first copy from the region. The excess adds up, and an earlier
/// arrival reduces the sum, so one limit covers a long stall and a lasting small lag.
const LAG_ALLOWANCE: Duration = Duration::from_millis(30);
const MAX_EXCESS: Duration = Duration::from_millis(100);
/// Further missing heights are not timed.
const MAX_MISSING_COUNT: usize = 16;

/// The `run_time` of its methods excludes the pauses of the client, which would look like a lag of the endpoints whose
/// sockets are read last.
#[derive(Clone, Default)]
pub(super) struct LagMeter {
    requested_at: Option<MonotonicTime>,
    watched_until: MonotonicTime,
    /// The heights that only other nodes have shown, with the `run_time` of that.
    missing_heights: VecDeque<(Height, Duration)>,
    excess: Duration,
}

impl LagMeter {
    /// Returns whether to request or renew the watch.
    pub fn start_request(&mut self, now: MonotonicTime) -> bool {
        let is_due = self.requested_at.is_none_or(|time| now - time >= WATCH_DURATION * 2 / 3);
        if is_due {
            self.requested_at = Some(now);
        }
        is_due
    }

    pub fn record_watch(&mut self, now: MonotonicTime) {
        if !self.is_watched(now) {
            *self = Self { requested_at: self.requested_at, ..Self::default() };
        }
        self.watched_until = self.requested_at.map_or(now, |time| time + WATCH_DURATION);
    }

    pub fn is_watched(&self, now: MonotonicTime) -> bool {
        now < self.watched_until
    }

    pub fn record_missing_height(&mut self, height: Height, run_time: Duration) {
        if self.missing_heights.len() < MAX_MISSING_COUNT
            && self.missing_heights.back().is_none_or(|(last, _)| *last < height)
        {
            self.missing_heights.push_back((height, run_time));
        }
    }

    pub fn record_own_height(&mut self, height: Height, run_time: Duration) {
        self.excess = self.compute_excess(run_time).min(MAX_EXCESS);
        self.missing_heights.retain(|(missing, _)| *missing > height);
    }

    fn compute_excess(&self, run_time: Duration) -> Duration {
        let lag =
            self.missing_heights.front().map_or(Duration::ZERO, |(_, time)| run_time.saturating_sub(*time));
        (self.excess + lag).saturating_sub(LAG_ALLOWANCE)
    }

    pub fn is_lagging(&self, run_time: Duration, now: MonotonicTime) -> bool {
        self.is_watched(now) && self.compute_excess(run_time).max(self.excess) >= MAX_EXCESS
    }

    pub fn is_current(&self, run_time: Duration, now: MonotonicTime) -> bool {
        self.is_watched(now) && self.compute_excess(run_time) < LAG_ALLOWANCE
    }
}
