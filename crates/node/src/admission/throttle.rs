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
/// The lowest limits of all validators add up to this.
const MIN_TOTAL_RATE: f64 = 2000.0;
/// The limit is at least this share of the busiest origin's rate, so that the busiest nodes slow down first.
const FAIR_RATE_SHARE: f64 = 0.25;
/// That floor is at most this multiple of an equal share of the target rate.
const MAX_FAIR_RATE_MULTIPLE: f64 = 2.0;
/// Weight of one sample in an average.
const SAMPLE_GAIN: f64 = 0.4;
/// The bucket holds the tokens of this long, and at least `MIN_BUCKET_TOKENS`.
const BUCKET_TIME: f64 = 0.4;
const MIN_BUCKET_TOKENS: f64 = 64.0;
const INITIAL_FILL: f64 = 0.3;
/// Below this fill the node is refusing `High` transactions, so it takes rate from the nodes that are not.
const LOW_FILL: f64 = 0.25;
const LOW_FILL_GAIN: f64 = 0.6;
/// The part of the sustainable rate that is reserved for the transactions that need less than `LOW_FILL`.
const RESERVED_SHARE: f64 = 0.35;

pub struct Throttle {
    pub estimator: CapacityEstimator,
    sampled_at: Instant,
    /// This node's part of the total rate.
    own_share: f64,
    origin_rates: Vec<f64>,
    limit: Option<Limit>,
}

struct Limit {
    bucket: Bucket,
    /// Admits the `High` transactions of light accounts that `bucket` refuses. The rate of `bucket` falls far
    /// below their demand while the backlog of the onset drains.
    reserve: Bucket,
    /// `Throttle::own_share` before the limit changed it, which shows where the clients are.
    ingress_share: f64,
    refused_at: Instant,
}

/// A token bucket in which a transaction of lower precedence needs a higher fill. The fill settles where
/// the demand of the transactions that pass equals the rate.
struct Bucket {
    rate: f64,
    /// From 0 to 1.
    fill: f64,
    filled_at: Instant,
}

impl Bucket {
    fn get_token_limit(&self) -> f64 {
        MIN_BUCKET_TOKENS.max(self.rate * BUCKET_TIME)
    }

    fn add_tokens(&mut self, now: Instant) {
        let token_count = self.rate * (now - self.filled_at).as_secs_f64();
        self.fill = (self.fill + token_count / self.get_token_limit()).min(1.0);
        self.filled_at = now;
    }

    fn take_token(&mut self, required_fill: f64) -> bool {
        let has_token = self.fill > required_fill;
        if has_token {
            self.fill -= 1.0 / self.get_token_limit();
        }
        has_token
    }
}

impl Throttle {
    pub fn new(estimator: CapacityEstimator, validator_count: usize, now: Instant) -> Self {
        let origin_rates = vec![0.0; validator_count];
        Self { estimator, sampled_at: now, own_share: 0.0, origin_rates, limit: None }
    }

    pub fn get_rate_limit(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.bucket.rate)
    }

    /// Call it before `take_token`. `backlog` counts the transactions that wait for verification.
    pub fn update_limit(&mut self, backlog: usize, take_traffic: impl FnOnce() -> Traffic, now: Instant) {
        let capacity = self.estimator.estimate_capacity(backlog, now);
        let elapsed = now - self.sampled_at;
        if elapsed >= SAMPLING_INTERVAL {
            self.sampled_at = now;
            self.record_sample(&take_traffic(), elapsed.as_secs_f64(), capacity);
        }
        let reserved_rate = capacity.sustainable_rate * RESERVED_SHARE;
        match &mut self.limit {
            Some(limit) if capacity.is_overloaded || now - limit.refused_at < RELEASE_DELAY => {
                limit.reserve.rate = reserved_rate * limit.ingress_share;
                limit.reserve.add_tokens(now);
                limit.bucket.add_tokens(now);
            }
            _ => {
                self.limit = capacity.is_overloaded.then(|| {
                    let rate = self.compute_min_rate(capacity).max(capacity.target_rate * self.own_share);
                    Limit {
                        bucket: Bucket { rate, fill: INITIAL_FILL, filled_at: now },
                        reserve: Bucket { rate: reserved_rate * self.own_share, fill: 1.0, filled_at: now },
                        ingress_share: self.own_share,
                        refused_at: now,
                    }
                });
            }
        }
    }

    fn compute_min_rate(&self, capacity: Capacity) -> f64 {
        let validator_count = self.origin_rates.len() as f64;
        let fair_rate = self.origin_rates.iter().map(|rate| rate * FAIR_RATE_SHARE).fold(0.0, f64::max);
        // Without this bound, the floors of many quiet nodes add up to several times the capacity.
        let max_rate = capacity.target_rate * MAX_FAIR_RATE_MULTIPLE / validator_count;
        fair_rate.min(max_rate).max(MIN_TOTAL_RATE / validator_count)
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
        let min_rate = self.compute_min_rate(capacity);
        if let Some(Limit { bucket, .. }) = &mut self.limit {
            // The square root damps the loop, because the rates of other origins arrive one sample late.
            let factor = (capacity.target_rate / total_rate).clamp(0.4, 2.0).sqrt();
            let factor = factor * (1.0 + LOW_FILL_GAIN * (LOW_FILL - bucket.fill).max(0.0));
            // A limit that is not used must not stay far above the demand.
            bucket.rate = (bucket.rate.min(2.0 * own_rate) * factor).max(min_rate);
        }
    }

    /// Returns whether to admit a transaction that needs the bucket filled to `required_fill`, below 1.
    pub fn take_token(&mut self, required_fill: impl FnOnce() -> f64) -> bool {
        let Some(limit) = &mut self.limit else { return true };
        let required_fill = required_fill();
        if limit.bucket.take_token(required_fill) {
            return true;
        }
        limit.refused_at = limit.bucket.filled_at;
        limit.reserve.take_token(required_fill / LOW_FILL)
    }
}
