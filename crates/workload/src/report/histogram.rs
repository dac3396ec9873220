//! A sparse latency histogram that merges exactly and counts infinite samples.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKETS_PER_DECADE: u64 = 900;

/// Durations rounded up to three significant digits, so a percentile is at most 1% too high.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    buckets: Buckets,
    max_us: u64,
    infinite_count: u64,
}

/// Sample count by bucket index. Its text form has one word per bucket, in ascending order: `COUNT`, or
/// `SKIPPED:COUNT` after empty buckets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
struct Buckets(BTreeMap<u16, u64>);

/// Percentiles in milliseconds. `None` is an infinite latency, or there is no sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
    pub count: u64,
}

/// Returns the index of the lowest bound that is at least `micros`.
fn find_bucket(micros: u64) -> u16 {
    let exponent = micros.max(1).ilog10().saturating_sub(2);
    (u64::from(exponent) * BUCKETS_PER_DECADE + micros.div_ceil(10u64.pow(exponent))) as u16
}

fn get_upper_bound(index: u16) -> u64 {
    let exponent = u64::from(index).saturating_sub(100) / BUCKETS_PER_DECADE;
    (u64::from(index) - exponent * BUCKETS_PER_DECADE).saturating_mul(10u64.saturating_pow(exponent as u32))
}

impl From<Buckets> for String {
    fn from(buckets: Buckets) -> Self {
        let mut next_index = 0;
        let format_bucket = |(index, count): (u16, u64)| match index
            - std::mem::replace(&mut next_index, index.saturating_add(1))
        {
            0 => count.to_string(),
            skipped_count => format!("{skipped_count}:{count}"),
        };
        buckets.0.into_iter().map(format_bucket).collect::<Vec<_>>().join(" ")
    }
}

impl TryFrom<String> for Buckets {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let mut next_index = 0_u16;
        let mut parse_bucket = |word: &str| {
            let (skipped_count, count) = word.split_once(':').unwrap_or(("0", word));
            let index = next_index.checked_add(skipped_count.parse().ok()?)?;
            next_index = index.checked_add(1)?;
            Some((index, count.parse().ok()?))
        };
        let parse_word =
            |word| parse_bucket(word).ok_or_else(|| format!("invalid histogram bucket {word:?}"));
        text.split_whitespace().map(parse_word).collect::<Result<_, _>>().map(Self)
    }
}

impl Histogram {
    pub fn record_duration(&mut self, duration: Duration) {
        self.record_durations(duration, 1);
    }

    pub fn record_durations(&mut self, duration: Duration, count: u64) {
        let micros = duration.as_micros().min(u128::from(u64::MAX / 2)) as u64;
        *self.buckets.0.entry(find_bucket(micros)).or_default() += count;
        self.max_us = self.max_us.max(micros);
    }

    pub fn record_infinite(&mut self, count: u64) {
        self.infinite_count += count;
    }

    pub fn remove_infinite(&mut self, count: u64) {
        self.infinite_count = self.infinite_count.saturating_sub(count);
    }

    pub fn count_finite(&self) -> u64 {
        self.buckets.0.values().sum()
    }

    pub fn add_histogram(&mut self, other: &Self) {
        for (index, count) in &other.buckets.0 {
            *self.buckets.0.entry(*index).or_default() += count;
        }
        self.max_us = self.max_us.max(other.max_us);
        self.infinite_count += other.infinite_count;
    }

    /// Uses the nearest-rank definition.
    pub fn compute_percentiles(&self) -> Percentiles {
        let count = self.count_finite() + self.infinite_count;
        let find_percentile = |per_mille: u64| {
            let rank = (count * per_mille).div_ceil(1000);
            let mut cumulative_count = 0;
            let (index, _) = self.buckets.0.iter().find(|(_, bucket_count)| {
                cumulative_count += **bucket_count;
                cumulative_count >= rank
            })?;
            Some(self.max_us.min(get_upper_bound(*index)) as f64 / 1000.0)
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
