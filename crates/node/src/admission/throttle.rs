//! Limits the rate at which this node admits client transactions, during an overload only.
//!
//! Every validator verifies and executes every transaction, so all of them see the same total rate and about
//! the same backlog. Each scales its own rate by the ratio of the target to that total, without any message.
//! Rates are in transactions per second, and times in seconds.

use std::time::{Duration, Instant};

use super::capacity::{Capacity, CapacityEstimator};
use super::queues::Traffic;

const SAMPLING_INTERVAL: Duration = Duration::from_millis(100);
/// The limit is lifted when nothing has been refused for this long.
const RELEASE_DELAY: Duration = Duration::from_secs(1);
const MIN_RATE: f64 = 100.0;
/// The limit is at least this share of the busiest origin's rate, so that the busiest nodes slow down first.
const FAIR_RATE_SHARE: f64 = 0.25;
/// Weight of one sample in an average.
const SAMPLE_GAIN: f64 = 0.4;
/// The bucket holds the tokens of this long, and at least `MIN_BUCKET_TOKENS`.
const BUCKET_TIME: f64 = 0.4;
const MIN_BUCKET_TOKENS: f64 = 64.0;
const INITIAL_FILL: f64 = 0.3;
/// Below this fill the node is refusing `High` transactions, so it takes rate from the nodes that are not.
const LOW_FILL: f64 = 0.25;
const LOW_FILL_GAIN: f64 = 0.6;

pub struct Throttle {
    pub estimator: CapacityEstimator,
    sampled_at: Instant,
    /// This node's part of the total rate.
    own_share: f64,
    origin_rates: Vec<f64>,
    bucket: Option<Bucket>,
}

/// A token bucket in which a transaction of lower precedence needs a higher fill. The fill settles where
/// the demand of the transactions that pass equals the rate.
struct Bucket {
    rate: f64,
    /// From 0 to 1.
    fill: f64,
    filled_at: Instant,
    refused_at: Instant,
}

impl Bucket {
    fn get_token_limit(&self) -> f64 {
        MIN_BUCKET_TOKENS.max(self.rate * BUCKET_TIME)
    }
}

impl Throttle {
    pub fn new(estimator: CapacityEstimator, validator_count: usize, now: Instant) -> Self {
        let origin_rates = vec![0.0; validator_count];
        Self { estimator, sampled_at: now, own_share: 0.0, origin_rates, bucket: None }
    }

    pub fn get_rate_limit(&self) -> Option<f64> {
        self.bucket.as_ref().map(|bucket| bucket.rate)
    }

    /// Call it before `take_token`. `backlog` counts the transactions that wait for verification.
    pub fn update_limit(&mut self, backlog: usize, take_traffic: impl FnOnce() -> Traffic, now: Instant) {
        let capacity = self.estimator.estimate_capacity(backlog, now);
        let elapsed = now - self.sampled_at;
        if elapsed >= SAMPLING_INTERVAL {
            self.sampled_at = now;
            self.record_sample(&take_traffic(), elapsed.as_secs_f64(), capacity);
        }
        match &mut self.bucket {
            Some(bucket) if capacity.is_overloaded || now - bucket.refused_at < RELEASE_DELAY => {
                let token_count = bucket.rate * (now - bucket.filled_at).as_secs_f64();
                bucket.fill = (bucket.fill + token_count / bucket.get_token_limit()).min(1.0);
                bucket.filled_at = now;
            }
            _ => {
                self.bucket = capacity.is_overloaded.then(|| {
                    let rate = self.compute_min_rate().max(capacity.target_rate * self.own_share);
                    Bucket { rate, fill: INITIAL_FILL, filled_at: now, refused_at: now }
                });
            }
        }
    }

    fn compute_min_rate(&self) -> f64 {
        self.origin_rates.iter().map(|rate| rate * FAIR_RATE_SHARE).fold(MIN_RATE, f64::max)
    }

    fn record_sample(&mut self, traffic: &Traffic, elapsed: f64, capacity: Capacity) {
        self.origin_rates.resize(traffic.origins.len(), 0.0);
        for (rate, flow) in self.origin_rates.iter_mut().zip(&traffic.origins) {
            // Arrivals overstate a sustainable rate while a backlog grows, and service while it drains.
            let count = flow.arrived_count.min(flow.served_count);
            *rate += (count as f64 / elapsed - *rate) * SAMPLE_GAIN;
        }
        let total_rate = traffic.arrived_count.max(1) as f64 / elapsed;
        let own_rate = traffic.submitted_count as f64 / elapsed;
        self.own_share += (own_rate / total_rate - self.own_share) * SAMPLE_GAIN;
        let min_rate = self.compute_min_rate();
        if let Some(bucket) = &mut self.bucket {
            // The square root damps the loop, because the rates of other origins arrive one sample late.
            let factor = (capacity.target_rate / total_rate).clamp(0.4, 2.0).sqrt();
            let factor = factor * (1.0 + LOW_FILL_GAIN * (LOW_FILL - bucket.fill).max(0.0));
            // A limit that is not used must not stay far above the demand.
            bucket.rate = (bucket.rate.min(2.0 * own_rate) * factor).max(min_rate);
        }
    }

    /// Returns whether to admit a transaction that needs the bucket filled to `required_fill`, below 1.
    pub fn take_token(&mut self, required_fill: impl FnOnce() -> f64) -> bool {
        let Some(bucket) = &mut self.bucket else { return true };
        if bucket.fill <= required_fill() {
            bucket.refused_at = bucket.filled_at;
            return false;
        }
        bucket.fill -= 1.0 / bucket.get_token_limit();
        true
    }
}
