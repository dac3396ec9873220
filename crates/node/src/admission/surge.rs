//! The standing limit on the rate of all validators together. It is known before a surge, and is compared
//! with arrivals, so it needs no backlog to form. Rates are in transactions per second, and times in seconds.

use std::collections::VecDeque;

/// The limit is at least this multiple of the proven rate.
const GROWTH_FACTOR: f64 = 1.5;
/// It is also at least the rate of verification, less a part for the frames and repair of a larger network.
/// Four validators held nearly all of that rate, and this many held half of it.
const HALF_RATE_VALIDATOR_COUNT: f64 = 100.0;
/// That part is deducted gradually, once the load exceeds this share of the rate of verification. A load
/// that starts from idle has then proven its rate.
const MIN_LOAD_SHARE: f64 = 0.1;
const LOAD_AVERAGING_TIME: f64 = 3.0;
/// The throttles start at this part of the limit, and lower in a network of `HALF_RATE_VALIDATOR_COUNT`.
const START_SHARE: f64 = 0.9;
const START_SHARE_REDUCTION: f64 = 0.2;
/// A surge is an excess over the limit of this many transactions, and of this much time at the limit. A
/// threefold burst of 100 ms has less.
const MIN_EXCESS_COUNT: f64 = 4096.0;
const MIN_EXCESS_TIME: f64 = 0.2;
const AVERAGING_TIME: f64 = 1.5;
const PROVEN_DECAY_TIME: f64 = 20.0;
/// Transactions that a pause has held back are expected for about this long after it.
const LATE_DECAY_TIME: f64 = 2.0;
/// In samples: how late the gossip of other validators arrives, and how long a surge takes to detect.
const GOSSIP_DELAY_SAMPLES: usize = 2;
const ONSET_SAMPLES: usize = 10;

#[derive(Clone, Copy, Default)]
struct MeanRates {
    own: f64,
    total: f64,
}

#[derive(Default)]
pub struct SurgeDetector {
    limit: f64,
    start_rate: f64,
    /// From 0 after an idle time to 1.
    load_weight: f64,
    excess_count: f64,
    /// Transactions that are missing from the usual rate. They are no excess when they arrive.
    late_count: f64,
    /// The mean rate within the limit, while the chain kept up.
    healthy_rate: f64,
    /// The recent peak of `healthy_rate`.
    proven_rate: f64,
    /// After each recent sample, newest first.
    mean_rates: VecDeque<MeanRates>,
}

pub struct Sample {
    pub elapsed: f64,
    pub own_count: f64,
    pub gossip_count: f64,
    pub verification_rate: f64,
    pub validator_count: usize,
    pub is_chain_healthy: bool,
}

/// Returns the weight of a sample of `elapsed` in an exponential average over `averaging_time`.
pub fn compute_gain(elapsed: f64, averaging_time: f64) -> f64 {
    1.0 - (-elapsed / averaging_time).exp()
}

impl SurgeDetector {
    pub fn record_sample(&mut self, sample: &Sample) {
        let (elapsed, count) = (sample.elapsed, sample.own_count + sample.gossip_count);
        let (gain, mut mean) = (compute_gain(elapsed, AVERAGING_TIME), self.get_mean_rates(0));
        let is_loaded = mean.total > sample.verification_rate * MIN_LOAD_SHARE;
        self.load_weight +=
            (f64::from(is_loaded) - self.load_weight) * compute_gain(elapsed, LOAD_AVERAGING_TIME);
        let size = (sample.validator_count as f64 / HALF_RATE_VALIDATOR_COUNT).min(1.0);
        let assumed_rate = sample.verification_rate / (1.0 + size * self.load_weight);
        self.limit = assumed_rate.max(self.proven_rate * GROWTH_FACTOR);
        self.start_rate = self.limit * (START_SHARE - START_SHARE_REDUCTION * size);
        self.late_count *= 1.0 - compute_gain(elapsed, LATE_DECAY_TIME);
        if count < mean.total * elapsed / 2.0 {
            self.late_count += mean.total * elapsed - count;
        }
        let waiting_count = self.excess_count + count;
        let allowed_count = waiting_count.min(self.limit * elapsed);
        let late_count = self.late_count.min(waiting_count - allowed_count);
        self.late_count -= late_count;
        // The bound lets the excess end soon after the surge.
        self.excess_count = (waiting_count - allowed_count - late_count).min(2.0 * self.get_excess_limit());
        if sample.is_chain_healthy {
            self.healthy_rate += ((allowed_count + late_count) / elapsed - self.healthy_rate) * gain;
            let retention = 1.0 - compute_gain(elapsed, PROVEN_DECAY_TIME);
            self.proven_rate = self.healthy_rate.max(self.proven_rate * retention);
        }
        mean.own += (sample.own_count / elapsed - mean.own) * gain;
        mean.total += (count / elapsed - mean.total) * gain;
        self.mean_rates.truncate(ONSET_SAMPLES);
        self.mean_rates.push_front(mean);
    }

    fn get_mean_rates(&self, age: usize) -> MeanRates {
        self.mean_rates.get(age).copied().unwrap_or_default()
    }

    fn get_excess_limit(&self) -> f64 {
        MIN_EXCESS_COUNT.max(self.limit * MIN_EXCESS_TIME)
    }

    pub fn is_surging(&self) -> bool {
        self.excess_count > self.get_excess_limit()
    }

    /// Returns the rate at which the throttles of all validators together start.
    pub fn get_start_rate(&self) -> f64 {
        self.start_rate
    }

    /// Returns this node's part of the total rate.
    pub fn get_own_share(&self) -> f64 {
        (self.get_mean_rates(GOSSIP_DELAY_SAMPLES).own / self.get_mean_rates(0).total.max(1.0)).min(1.0)
    }

    /// Returns this node's rate before a surge that is detected now, scaled to a total that is proven and
    /// at most `max_total_rate`.
    pub fn get_usual_rate(&self, max_total_rate: f64) -> f64 {
        let MeanRates { own, total } = self.get_mean_rates(ONSET_SAMPLES);
        own * (self.proven_rate.min(max_total_rate) / total.max(1.0)).min(1.0)
    }
}
