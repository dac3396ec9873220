//! A latency histogram that merges exactly and counts infinite samples. `peers/commonware` also compiles this file.

use std::fmt;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hdrhistogram::serialization::{Deserializer, Serializer, V2Serializer};
use serde::{Deserialize, Serialize};

/// A percentile is at most 1/128 too high.
const SIGNIFICANT_DIGITS: u8 = 2;
/// Longer durations, of over 12 days, are recorded as this one.
const MAX_DURATION_US: u64 = 1 << 40;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    buckets: Buckets,
    /// Exact, unlike the highest bucket.
    max_us: u64,
    infinite_count: u64,
}

/// Sample counts by microseconds. A run keeps 28 of these per second, so the counters have only 32 bits. The text
/// form is the V2 encoding of HdrHistogram in base64.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
struct Buckets(hdrhistogram::Histogram<u32>);

/// Percentiles in milliseconds. `None` is an infinite latency, or there is no sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
    pub count: u64,
}

impl Default for Buckets {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS).expect("SIGNIFICANT_DIGITS is at most 5"))
    }
}

impl From<Buckets> for String {
    fn from(buckets: Buckets) -> Self {
        let mut bytes = Vec::new();
        V2Serializer::new().serialize(&buckets.0, &mut bytes).expect("32-bit counts are encodable");
        BASE64_STANDARD.encode(bytes)
    }
}

impl TryFrom<String> for Buckets {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let decode_buckets = || -> anyhow::Result<Self> {
            let decoded = Deserializer::new().deserialize(&mut BASE64_STANDARD.decode(&text)?.as_slice())?;
            // A decoded histogram has a fixed range, and the precision that the text states.
            let mut buckets = Self::default();
            buckets.0.add::<hdrhistogram::Histogram<u32>>(decoded)?;
            Ok(buckets)
        };
        decode_buckets().map_err(|error| format!("buckets is not an HdrHistogram V2 encoding: {error}"))
    }
}

impl Histogram {
    pub fn record_duration(&mut self, duration: Duration) {
        self.record_durations(duration, 1);
    }

    pub fn record_durations(&mut self, duration: Duration, count: u64) {
        let micros = duration.as_micros().min(MAX_DURATION_US.into()) as u64;
        let count = count.try_into().unwrap_or(u32::MAX);
        self.buckets.0.record_n(micros, count).expect("the histogram resizes itself");
        self.max_us = self.max_us.max(micros);
    }

    pub fn record_infinite(&mut self, count: u64) {
        self.infinite_count += count;
    }

    pub fn remove_infinite(&mut self, count: u64) {
        self.infinite_count = self.infinite_count.saturating_sub(count);
    }

    pub fn count_finite(&self) -> u64 {
        self.buckets.0.len()
    }

    pub fn add_histogram(&mut self, other: &Self) {
        self.buckets.0.add(&other.buckets.0).expect("the histogram resizes itself");
        self.max_us = self.max_us.max(other.max_us);
        self.infinite_count += other.infinite_count;
    }

    /// Uses the nearest-rank definition.
    pub fn compute_percentiles(&self) -> Percentiles {
        let count = self.count_finite() + self.infinite_count;
        let find_percentile = |per_mille: u64| {
            let rank = (count * per_mille).div_ceil(1000);
            (1..=self.count_finite()).contains(&rank).then(|| {
                // The library rounds the rank up, so half a sample less excludes a floating-point error.
                let quantile = (rank as f64 - 0.5) / self.count_finite() as f64;
                self.max_us.min(self.buckets.0.value_at_quantile(quantile)) as f64 / 1000.0
            })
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
