//! Measures how much work this validator verifies and executes per second. That limits its own blocks, and
//! the work that all origins together admit. Work is in the units of `PayloadRules::compute_work`.
//!
//! Without a limit a backlog yields a block that takes longer, which yields a larger backlog, until rounds fail.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use jonquil_types::{MonotonicTime, Round};

use crate::EngineConfig;
use crate::decaying_sum::DecayingSum;

/// The work of a typical order or payment.
pub(crate) const TYPICAL_WORK: u64 = 6;
/// The limit of a block never falls below this.
const MIN_WORK_LIMIT: u64 = 1024 * TYPICAL_WORK;
/// Consecutive blocks form one sample until they have this much work.
const MIN_SAMPLE_WORK: u64 = 1024 * TYPICAL_WORK;
/// Fixed delays dominate the time of a smaller block, so it is not sampled.
const MIN_SAMPLED_BLOCK_WORK: u64 = 256 * TYPICAL_WORK;
const SAMPLE_COUNT: usize = 12;
/// The capacity is measured in wall time, so a contended machine underrates what the chain can commit.
const ADMISSION_PER_CAPACITY: f64 = 2.0;
const MIN_INITIAL_CAPACITY: f64 = 100_000.0 * TYPICAL_WORK as f64;
/// The rate that may be admitted before any commit justifies it, like TCP's initial window.
const INITIAL_WORK_RATE_PER_CORE: f64 = 45_000.0 * TYPICAL_WORK as f64;
/// What votes, ticks and the kernel take at any rate.
const FIXED_CORE_COUNT: f64 = 0.9;
/// The core counts for which that holds. Beyond them, single threads limit a node.
const CORE_COUNTS: RangeInclusive<f64> = 2.0..=20.0;
/// Each further core counts as `FURTHER_CORE_WEIGHTS`, without and with a vectorized verifier. The latter starts at the rate
/// that slow start would reach on such a host.
const FULL_RATE_CORE_COUNT: usize = 4;
const FURTHER_CORE_WEIGHTS: [f64; 2] = [0.5, 1.5];
/// Admission may exceed the rate of the recent blocks by this factor, as in TCP's slow start.
const GROWTH_FACTOR: f64 = 1.5;

pub(crate) struct BlockBudget {
    time_limit: Duration,
    /// The work per second of each recent sample, newest first.
    capacities: VecDeque<f64>,
    /// Their median, so that the slow blocks of Byzantine proposers do not shrink the honest ones.
    capacity: f64,
    sample_work: u64,
    sample_time: Duration,
    initial_rate: f64,
    /// It spans several windows. Otherwise the blocks that follow a gap would widen the window, and cause the next gap.
    executed_work: DecayingSum<1500>,
    /// The time since the last block during which any block had a verification or execution job. It excludes
    /// the round trips of repair, which a smaller block would not shorten.
    busy_time: Duration,
    job_count: usize,
    updated_at: MonotonicTime,
}

fn compute_initial_rate(config: &EngineConfig) -> f64 {
    let further_count = config.core_count.saturating_sub(FULL_RATE_CORE_COUNT);
    let core_count = (config.core_count - further_count) as f64
        + further_count as f64 * FURTHER_CORE_WEIGHTS[usize::from(config.has_vectorized_verifier)];
    INITIAL_WORK_RATE_PER_CORE
        * (core_count.clamp(*CORE_COUNTS.start(), *CORE_COUNTS.end()) - FIXED_CORE_COUNT)
}

impl BlockBudget {
    pub(crate) fn new(time_limit: Duration, config: &EngineConfig) -> Self {
        let initial_rate = compute_initial_rate(config);
        let capacity = MIN_INITIAL_CAPACITY.max(initial_rate / ADMISSION_PER_CAPACITY);
        Self {
            time_limit,
            initial_rate,
            capacities: VecDeque::from([capacity; 2]),
            capacity,
            sample_work: 0,
            sample_time: Duration::ZERO,
            executed_work: DecayingSum::default(),
            busy_time: Duration::ZERO,
            job_count: 0,
            updated_at: MonotonicTime(0),
        }
    }

    pub(crate) fn set_time_limit(&mut self, time_limit: Duration) {
        self.time_limit = time_limit;
    }

    fn advance_to(&mut self, now: MonotonicTime) {
        if self.job_count > 0 {
            self.busy_time += now - self.updated_at;
        }
        self.updated_at = now;
    }

    pub(crate) fn begin_job(&mut self, now: MonotonicTime) {
        self.advance_to(now);
        self.job_count += 1;
    }

    pub(crate) fn end_job(&mut self, now: MonotonicTime) {
        self.advance_to(now);
        self.job_count = self.job_count.saturating_sub(1);
    }

    /// Attributes the busy time to a block that has just been executed.
    pub(crate) fn record_block(&mut self, work: u64) {
        self.executed_work.add_amount(work, self.updated_at);
        let busy_time = std::mem::take(&mut self.busy_time);
        if work >= MIN_SAMPLED_BLOCK_WORK {
            self.sample_work += work;
            self.sample_time += busy_time;
        }
        if self.sample_work >= MIN_SAMPLE_WORK {
            let (work, time) = (std::mem::take(&mut self.sample_work), std::mem::take(&mut self.sample_time));
            self.capacities.truncate(SAMPLE_COUNT - 1);
            self.capacities.push_front(work as f64 / time.as_secs_f64());
            let mut capacities = Vec::from(self.capacities.clone());
            capacities.sort_unstable_by(f64::total_cmp);
            self.capacity = capacities[capacities.len() / 2];
        }
    }

    /// Each failed round halves the limit: its backlog would fill the block, whose announcement then fails the next round.
    pub(crate) fn get_work_limit(&self, failed_round_count: Round) -> u64 {
        let limit = (self.capacity * self.time_limit.as_secs_f64()) as u32;
        u64::from(limit.unbounded_shr(failed_round_count.0)).max(MIN_WORK_LIMIT)
    }

    fn get_justified_rate(&self, now: MonotonicTime) -> f64 {
        self.executed_work.get_rate(now) * GROWTH_FACTOR
    }

    /// Returns the work per second that may be admitted, whatever the speed of this machine.
    pub(crate) fn get_max_work_rate(&self, now: MonotonicTime) -> f64 {
        self.initial_rate.max(self.get_justified_rate(now))
    }

    /// Returns the work per second that all origins together should admit at most.
    pub(crate) fn get_admission_rate(&self, now: MonotonicTime) -> f64 {
        let min_rate = MIN_WORK_LIMIT as f64 / self.time_limit.as_secs_f64();
        self.initial_rate
            .min(min_rate.max(ADMISSION_PER_CAPACITY * self.capacity))
            .max(self.get_justified_rate(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_block(budget: &mut BlockBudget, work: u64, busy_ms: u64) {
        let start = budget.updated_at + Duration::from_millis(200);
        budget.begin_job(start);
        budget.begin_job(start + Duration::from_millis(busy_ms / 4));
        budget.end_job(start + Duration::from_millis(busy_ms / 2));
        budget.end_job(start + Duration::from_millis(busy_ms));
        budget.record_block(work);
    }

    #[test]
    fn initial_admission_rate_follows_the_cores() {
        let compute_rate = |(core_count, has_vectorized_verifier)| {
            let config = EngineConfig { core_count, has_vectorized_verifier, ..EngineConfig::default() };
            let rate = BlockBudget::new(Duration::from_secs(1), &config).get_admission_rate(MonotonicTime(0));
            rate.round() as u64 / TYPICAL_WORK
        };
        let hosts = [(1, true), (4, false), (7, false), (7, true), (64, true)];
        assert_eq!(hosts.map(compute_rate), [49_500, 139_500, 207_000, 342_000, 859_500]);
    }

    #[test]
    fn limit_follows_the_busy_time_of_most_recent_blocks() {
        let mut budget = BlockBudget::new(Duration::from_secs(1), &EngineConfig::default());
        for index in 0..SAMPLE_COUNT {
            run_block(&mut budget, 40_000, if index % 3 == 0 { 8_000 } else { 250 });
            run_block(&mut budget, 10, 1000);
        }
        let limits = [0, 1, 2, 3, u32::MAX].map(|round| budget.get_work_limit(Round(round)));
        assert_eq!(limits, [160_000, 80_000, 40_000, 20_000, MIN_WORK_LIMIT]);
        (0..SAMPLE_COUNT).for_each(|_| run_block(&mut budget, 40_000, 2000));
        let get_idle_rate =
            |budget: &BlockBudget| budget.get_admission_rate(budget.updated_at + Duration::from_secs(10));
        assert_eq!((budget.get_work_limit(Round(0)), get_idle_rate(&budget)), (20_000, 40_000.0));
        assert_eq!((budget.get_admission_rate(budget.updated_at) / 1000.0).round(), 52.0);
        (0..SAMPLE_COUNT).for_each(|_| run_block(&mut budget, 10_000, 0));
        assert_eq!(budget.get_admission_rate(budget.updated_at), budget.initial_rate);
    }
}
