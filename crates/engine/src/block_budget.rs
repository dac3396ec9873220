//! Limits the size of own proposals to what this validator has recently verified and executed in time.
//!
//! Without it a backlog yields a block that takes longer, which yields a larger backlog, until rounds fail.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_types::limits::MAX_BLOCK_TRANSACTIONS;
use jonquil_types::{MonotonicTime, Round};

/// The limit never falls below this. Smaller blocks are not sampled: fixed delays dominate their time.
const MIN_TRANSACTION_LIMIT: usize = 1024;
const INITIAL_TRANSACTION_LIMIT: usize = 16_384;
const SAMPLE_COUNT: usize = 12;

pub(crate) struct BlockBudget {
    work_limit: Duration,
    /// For each recent block, the transactions that fit in `work_limit` at that block's speed.
    capacities: VecDeque<usize>,
}

/// The time during which a block had a verification or execution job outstanding. It excludes the round
/// trips of repair, which a smaller block would not shorten.
#[derive(Default)]
pub(crate) struct WorkTimer {
    outstanding_job_count: usize,
    updated_at: MonotonicTime,
    work_time: Duration,
}

impl WorkTimer {
    fn advance_to(&mut self, now: MonotonicTime) {
        if self.outstanding_job_count > 0 {
            self.work_time += now - self.updated_at;
        }
        self.updated_at = now;
    }

    pub(crate) fn begin_job(&mut self, now: MonotonicTime) {
        self.advance_to(now);
        self.outstanding_job_count += 1;
    }

    /// Returns the work time so far. A job of an earlier, discarded candidate may end here too.
    pub(crate) fn end_job(&mut self, now: MonotonicTime) -> Duration {
        self.advance_to(now);
        self.outstanding_job_count = self.outstanding_job_count.saturating_sub(1);
        self.work_time
    }
}

impl BlockBudget {
    pub(crate) fn new(work_limit: Duration) -> Self {
        Self { work_limit, capacities: VecDeque::from([INITIAL_TRANSACTION_LIMIT]) }
    }

    pub(crate) fn record_block(&mut self, transaction_count: usize, work_time: Duration) {
        if transaction_count >= MIN_TRANSACTION_LIMIT {
            self.capacities.truncate(SAMPLE_COUNT - 1);
            self.capacities.push_front(
                (transaction_count as f64 * self.work_limit.div_duration_f64(work_time)) as usize,
            );
        }
    }

    /// Uses the median, so that the slow blocks of lying proposers do not shrink the honest ones. A
    /// second failed round suggests that the estimate is too high, and each further one halves it.
    pub(crate) fn get_transaction_limit(&self, round: Round) -> usize {
        let mut capacities = Vec::from(self.capacities.clone());
        capacities.sort_unstable();
        let capacity = capacities[capacities.len() / 2].min(MAX_BLOCK_TRANSACTIONS);
        capacity.unbounded_shr((round - 1).0).max(MIN_TRANSACTION_LIMIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_time_excludes_waiting_and_counts_overlapping_jobs_once() {
        let to_time = |milliseconds| MonotonicTime(0) + Duration::from_millis(milliseconds);
        let mut timer = WorkTimer::default();
        timer.begin_job(to_time(100));
        timer.begin_job(to_time(102));
        timer.end_job(to_time(103));
        timer.end_job(to_time(105));
        timer.begin_job(to_time(330));
        assert_eq!(timer.end_job(to_time(350)), Duration::from_millis(25));
    }

    #[test]
    fn limit_follows_the_majority_of_recent_blocks() {
        let mut budget = BlockBudget::new(Duration::from_secs(1));
        for index in 0..SAMPLE_COUNT {
            budget.record_block(4_000, Duration::from_millis(if index % 3 == 0 { 8_000 } else { 250 }));
            budget.record_block(10, Duration::from_secs(1));
        }
        let limits = [0, 1, 2, 3, u32::MAX].map(|round| budget.get_transaction_limit(Round(round)));
        assert_eq!(limits, [16_000, 16_000, 8_000, 4_000, MIN_TRANSACTION_LIMIT]);
        (0..SAMPLE_COUNT).for_each(|_| budget.record_block(4_000, Duration::from_secs(2)));
        assert_eq!(budget.get_transaction_limit(Round(0)), 2_000);
        (0..SAMPLE_COUNT).for_each(|_| budget.record_block(2_000, Duration::ZERO));
        assert_eq!(budget.get_transaction_limit(Round(0)), MAX_BLOCK_TRANSACTIONS);
    }
}
