//! A sparse latency histogram that merges exactly and counts infinite samples.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Durations rounded up to three significant digits, so a percentile is at most 1% too high.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Sample count by upper bound in microseconds.
    buckets: BTreeMap<u64, u64>,
    max_us: u64,
    infinite_count: u64,
}

/// Percentiles in milliseconds. `None` is an infinite latency, or there is no sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
    pub count: u64,
}

impl Histogram {
    pub fn record_duration(&mut self, duration: Duration) {
        let micros = duration.as_micros().min(u128::from(u64::MAX / 2)) as u64;
        let bucket_width = 10u64.pow(micros.max(1).ilog10().saturating_sub(2));
        *self.buckets.entry(micros.next_multiple_of(bucket_width)).or_default() += 1;
        self.max_us = self.max_us.max(micros);
    }

    pub fn record_infinite(&mut self, count: u64) {
        self.infinite_count += count;
    }

    pub fn add_histogram(&mut self, other: &Self) {
        for (bound, count) in &other.buckets {
            *self.buckets.entry(*bound).or_default() += count;
        }
        self.max_us = self.max_us.max(other.max_us);
        self.infinite_count += other.infinite_count;
    }

    /// Uses the nearest-rank definition.
    pub fn compute_percentiles(&self) -> Percentiles {
        let count = self.buckets.values().sum::<u64>() + self.infinite_count;
        let find_percentile = |per_mille: u64| {
            let rank = (count * per_mille).div_ceil(1000);
            let mut cumulative_count = 0;
            let (bound, _) = self.buckets.iter().find(|(_, bucket_count)| {
                cumulative_count += **bucket_count;
                cumulative_count >= rank
            })?;
            Some(self.max_us.min(*bound) as f64 / 1000.0)
        };
        let [p50, p99, p999, max] = [500, 990, 999, 1000].map(find_percentile);
        Percentiles { p50, p99, p999, max, count }
    }
}

/// Four columns of width 9.
impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        [self.p50, self.p99, self.p999, self.max].into_iter().try_for_each(|value| match value {
            Some(milliseconds) => write!(formatter, "{milliseconds:9.1}"),
            None => write!(formatter, "{:>9}", if self.count == 0 { "-" } else { "inf" }),
        })
    }
}
