//! Measures the delay that an endpoint adds to a transaction: the wait for its answer, plus the time by which its
//! certificates trail the first copy from its region.
//!
//! Only a watched endpoint is measured, because only it shows every height without being asked.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_api::WATCH_DURATION;
use jonquil_types::{Height, MonotonicTime};

use super::TICK_INTERVAL;

/// Each sample has a weight of one in this many in its moving average.
const AVERAGED_SAMPLE_COUNT: u32 = 16;
/// A wait in progress counts like a lasting delay that is this many times shorter.
const STALL_DIVISOR: u32 = 5;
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
    /// It has one sample per height.
    mean_certificate_lag: Duration,
    /// For how long submissions are unanswered, beyond the round trip and without the pauses of the client.
    answer_delay: Duration,
    /// It has one sample per tick.
    mean_answer_delay: Duration,
}

fn add_sample(mean: &mut Duration, sample: Duration) {
    *mean = (*mean * (AVERAGED_SAMPLE_COUNT - 1) + sample) / AVERAGED_SAMPLE_COUNT;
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
            *self =
                Self { requested_at: self.requested_at, answer_delay: self.answer_delay, ..Self::default() };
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
        let lag = self.get_certificate_lag(run_time);
        add_sample(&mut self.mean_certificate_lag, lag);
        self.missing_heights.retain(|(missing, _)| *missing > height);
    }

    /// Call it once per tick.
    pub fn record_answer_delay(&mut self, delay: Duration) {
        self.answer_delay = delay.min(self.answer_delay + TICK_INTERVAL);
        add_sample(&mut self.mean_answer_delay, self.answer_delay);
    }

    pub fn get_answer_delay(&self) -> Duration {
        self.answer_delay
    }

    fn get_certificate_lag(&self, run_time: Duration) -> Duration {
        self.missing_heights.front().map_or(Duration::ZERO, |(_, time)| run_time.saturating_sub(*time))
    }

    /// Returns `None` unless the endpoint is watched.
    pub fn estimate_delay(&self, run_time: Duration, now: MonotonicTime) -> Option<Duration> {
        self.is_watched(now).then(|| {
            let stall = self.get_certificate_lag(run_time).max(self.answer_delay);
            (self.mean_certificate_lag + self.mean_answer_delay).max(stall / STALL_DIVISOR)
        })
    }
}
