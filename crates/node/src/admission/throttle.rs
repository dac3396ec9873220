//! Limits the rate at which this node admits client transactions, during an overload only.
//!
//! Each node starts at its share of the standing limit, and then scales its own rate by the commit gaps. All
//! nodes see the same gaps, whatever their speed and however late gossip is, so they need no message.
//! Rates are in transactions per second, and times in seconds.

use std::time::{Duration, Instant};

use super::capacity::{Capacity, CapacityEstimator};
use super::queues::Traffic;
use super::surge::{Sample, SurgeDetector, compute_gain};

const SAMPLING_INTERVAL: Duration = Duration::from_millis(40);
/// The limit is lifted when nothing has been refused for this long.
const RELEASE_DELAY: Duration = Duration::from_secs(1);
const DEMAND_AVERAGING_TIME: f64 = 0.3;
/// A node starts at least at this multiple of its usual rate, and is not limited while its demand is lower.
const USUAL_RATE_MARGIN: f64 = 1.1;
/// Until then the backlog and the slow blocks are those of the onset, and say nothing about the rate.
const ONSET_DURATION: Duration = Duration::from_millis(1500);
/// The lowest limits of all validators add up to this.
const MIN_TOTAL_RATE: f64 = 2000.0;
/// Relative changes of the rate per second. They balance when about one block in eight is slow.
const INCREASE_RATE: f64 = 0.12;
const DECREASE_RATE: f64 = 0.8;
/// Of `Limit::floor`, during a backlog.
const FLOOR_DECREASE_RATE: f64 = 0.2;
/// The part of an increase that is equal for all nodes, so that one without earlier traffic gains a share.
const EQUAL_INCREASE_SHARE: f64 = 0.25;
/// A backlog of more work than this lowers the rate.
const MAX_BACKLOG_TIME: f64 = 0.15;
/// The rate is also reduced, only while the backlog lasts, so as to drain it in this time.
const DRAIN_TIME: f64 = 0.8;
const MAX_DRAIN_REDUCTION: f64 = 0.5;
/// The bucket holds the tokens of this long, and at least `MIN_BUCKET_TOKENS`.
const BUCKET_TIME: f64 = 0.4;
const MIN_BUCKET_TOKENS: f64 = 32.0;
/// Bounds the debt, and so the time for which only the reserve admits.
const MIN_FILL: f64 = -1.5;
/// The part of the starting rate that is reserved for the transactions that need less than `RESERVED_FILL`.
const RESERVED_SHARE: f64 = 0.35;
const RESERVED_FILL: f64 = 1.0 / 3.0;

pub struct Throttle {
    pub estimator: CapacityEstimator,
    detector: SurgeDetector,
    sampled_at: Instant,
    /// Since `sampled_at`.
    offered_count: usize,
    admitted_count: usize,
    demand: f64,
    min_rate: f64,
    /// Is charged even without a limit, so that a node repays what it admitted before a surge was detected.
    bucket: Bucket,
    limit: Option<Limit>,
}

struct Limit {
    /// Before the reduction for a backlog.
    rate: f64,
    /// Slow blocks do not take `rate` below this, because faulty proposers also cause them.
    floor: f64,
    /// As of the start.
    usual_rate: f64,
    slow_gap: f64,
    /// Admits the `High` transactions of light accounts while the other bucket is in debt.
    reserve: Bucket,
    started_at: Instant,
    refused_at: Instant,
}

/// A token bucket in which a transaction of lower precedence needs a higher fill. The fill settles where
/// the demand of the transactions that pass equals the rate.
struct Bucket {
    rate: f64,
    /// From `MIN_FILL` to 1.
    fill: f64,
    filled_at: Instant,
}

impl Bucket {
    fn new(rate: f64, now: Instant) -> Self {
        Self { rate, fill: 1.0, filled_at: now }
    }

    fn get_token_limit(&self) -> f64 {
        MIN_BUCKET_TOKENS.max(self.rate * BUCKET_TIME)
    }

    fn add_tokens(&mut self, now: Instant) {
        let token_count = self.rate * (now - self.filled_at).as_secs_f64();
        self.fill = (self.fill + token_count / self.get_token_limit()).min(1.0);
        self.filled_at = now;
    }

    fn remove_token(&mut self) {
        self.fill = MIN_FILL.max(self.fill - 1.0 / self.get_token_limit());
    }
}

impl Limit {
    fn adjust_rate(&mut self, capacity: &Capacity, equal_rate: f64, elapsed: f64) {
        let decreased_rate = self.rate * (-DECREASE_RATE * elapsed).exp();
        if capacity.backlog_time > MAX_BACKLOG_TIME {
            self.floor *= (-FLOOR_DECREASE_RATE * elapsed).exp();
        }
        self.rate = if capacity.backlog_time > MAX_BACKLOG_TIME || capacity.commit_gap > self.slow_gap {
            decreased_rate.max(self.floor)
        } else {
            let base_rate = self.rate + (equal_rate - self.rate) * EQUAL_INCREASE_SHARE;
            self.rate + base_rate * INCREASE_RATE * elapsed
        };
    }
}

impl Throttle {
    pub fn new(estimator: CapacityEstimator, now: Instant) -> Self {
        Self {
            estimator,
            detector: SurgeDetector::default(),
            sampled_at: now,
            offered_count: 0,
            admitted_count: 0,
            demand: 0.0,
            min_rate: MIN_TOTAL_RATE,
            bucket: Bucket::new(MIN_TOTAL_RATE, now),
            limit: None,
        }
    }

    pub fn get_rate_limit(&self) -> Option<f64> {
        self.limit.as_ref().map(|_| self.bucket.rate)
    }

    /// Call it before `take_token`. `backlog` counts the transactions that wait for verification.
    pub fn update_limit(&mut self, backlog: usize, take_traffic: impl FnOnce() -> Traffic, now: Instant) {
        let capacity = self.estimator.estimate_capacity(backlog, now);
        self.bucket.add_tokens(now);
        if now - self.sampled_at >= SAMPLING_INTERVAL {
            self.record_sample(&take_traffic(), &capacity, now);
        }
        let is_overloaded = capacity.is_backlogged || self.detector.is_surging();
        self.limit.take_if(|limit| {
            let is_usual = self.demand < limit.usual_rate && capacity.backlog_time <= MAX_BACKLOG_TIME;
            !is_overloaded && (is_usual || now - limit.refused_at >= RELEASE_DELAY)
        });
        let rate = match &mut self.limit {
            Some(limit) => {
                limit.reserve.add_tokens(now);
                limit.rate * (1.0 - MAX_DRAIN_REDUCTION.min(capacity.backlog_time / DRAIN_TIME))
            }
            None => {
                let limit = self.build_limit(&capacity, now);
                let rate = limit.rate;
                self.limit = is_overloaded.then_some(limit);
                rate
            }
        };
        self.bucket.rate = rate.max(self.min_rate);
    }

    fn get_start_rate(&self, capacity: &Capacity) -> f64 {
        capacity.sustainable_rate.min(self.detector.get_start_rate())
    }

    fn build_limit(&self, capacity: &Capacity, now: Instant) -> Limit {
        let usual_rate = self.detector.get_usual_rate(capacity.sustainable_rate) * USUAL_RATE_MARGIN;
        let own_rate = self.get_start_rate(capacity) * self.detector.get_own_share();
        let rate = own_rate.max(usual_rate).max(self.min_rate);
        Limit {
            rate,
            floor: (usual_rate / USUAL_RATE_MARGIN).max(rate / 2.0),
            usual_rate,
            slow_gap: capacity.slow_gap,
            reserve: Bucket::new(rate * RESERVED_SHARE, now),
            started_at: now,
            refused_at: now,
        }
    }

    fn record_sample(&mut self, traffic: &Traffic, capacity: &Capacity, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.sampled_at, now)).as_secs_f64();
        let offered_rate = std::mem::take(&mut self.offered_count) as f64 / elapsed;
        self.demand += (offered_rate - self.demand) * compute_gain(elapsed, DEMAND_AVERAGING_TIME);
        self.min_rate = MIN_TOTAL_RATE / traffic.validator_count as f64;
        self.detector.record_sample(&Sample {
            elapsed,
            own_count: std::mem::take(&mut self.admitted_count) as f64,
            gossip_count: traffic.gossip_count as f64,
            verification_rate: capacity.verification_rate,
            validator_count: traffic.validator_count,
            is_chain_healthy: capacity.commit_gap <= capacity.slow_gap
                && capacity.backlog_time <= MAX_BACKLOG_TIME,
        });
        let equal_rate = self.get_start_rate(capacity) / traffic.validator_count as f64;
        if let Some(limit) = self.limit.as_mut().filter(|limit| now - limit.started_at >= ONSET_DURATION) {
            limit.adjust_rate(capacity, equal_rate, elapsed);
        }
    }

    /// Returns whether to admit a transaction that needs the bucket filled to `required_fill`, below 1.
    pub fn take_token(&mut self, required_fill: impl FnOnce() -> f64) -> bool {
        self.offered_count += 1;
        if let Some(limit) = &mut self.limit
            && let required_fill = required_fill()
            && self.bucket.fill <= required_fill
        {
            limit.refused_at = self.bucket.filled_at;
            if limit.reserve.fill <= required_fill / RESERVED_FILL {
                return false;
            }
            limit.reserve.remove_token();
        }
        self.admitted_count += 1;
        self.bucket.remove_token();
        true
    }
}
