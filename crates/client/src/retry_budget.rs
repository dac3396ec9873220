//! The one budget of the calls that failed or late reads cause: retries, hedges and probes.
//!
//! A timeout or a failover makes a node answer a read a second time. Without a bound, those answers delay further reads,
//! and an overload outlasts its cause. See `journal/client-recovery.md`.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use jonquil_api::locks::Mutex;
use jonquil_types::{MonotonicTime, TokenBucket};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::read_window::MAX_WINDOW_SIZE;
use crate::routing::EndpointIndex;

/// Time alone adds one token per interval, so that a client without successes still tries its endpoints.
const TOKEN_INTERVAL: Duration = Duration::from_millis(100);
const SUCCESSES_PER_TOKEN: u32 = 10;
/// The reads that two failed endpoints can have in flight.
const MAX_TOKEN_COUNT: u32 = 2 * MAX_WINDOW_SIZE as u32;

pub(crate) struct RetryBudget {
    started_at: Instant,
    /// Each success advances the clock of `bucket`.
    success_count: AtomicU64,
    bucket: Mutex<TokenBucket>,
}

/// What the calls of one read share.
pub(crate) struct ReadAccount<'a> {
    budget: &'a RetryBudget,
    /// Whether the next call is a retry or a hedge.
    needs_token: AtomicBool,
    refusal_count: AtomicU32,
    token_count: AtomicU32,
    /// A call has exceeded `request_timeout`, and stays open.
    pub late_signal: Notify,
    /// Where the read has timed out behind other reads, in the window's queue or in flight.
    pub backlogged_endpoints: Mutex<Vec<EndpointIndex>>,
}

impl RetryBudget {
    pub fn new() -> Self {
        let bucket = Mutex::new(TokenBucket::new(MonotonicTime(0)));
        Self { started_at: Instant::now(), success_count: 0.into(), bucket }
    }

    pub fn start_read(&self) -> ReadAccount<'_> {
        let (needs_token, refusal_count, token_count, late_signal, backlogged_endpoints) = Default::default();
        ReadAccount {
            budget: self,
            needs_token,
            refusal_count,
            token_count,
            late_signal,
            backlogged_endpoints,
        }
    }

    fn read_time(&self) -> MonotonicTime {
        let credit_us = (TOKEN_INTERVAL / SUCCESSES_PER_TOKEN).as_micros() as u64;
        MonotonicTime(self.success_count.load(Relaxed) * credit_us) + self.started_at.elapsed()
    }

    fn has_token(&self, bucket: &TokenBucket) -> bool {
        bucket.get_debt(self.read_time()) <= TOKEN_INTERVAL * (MAX_TOKEN_COUNT - 1)
    }

    fn try_take_token(&self) -> bool {
        let mut bucket = self.bucket.lock();
        let has_token = self.has_token(&bucket);
        if has_token {
            bucket.add_cost(TOKEN_INTERVAL, self.read_time());
        }
        has_token
    }
}

impl ReadAccount<'_> {
    pub fn can_call(&self) -> bool {
        !self.needs_token.load(Relaxed) || self.budget.has_token(&self.budget.bucket.lock())
    }

    /// Call it directly before each call, and send none if it returns false. The first that is sent is free,
    /// so an endpoint can cost no more tokens than its window admits calls.
    pub fn try_charge_call(&self) -> bool {
        if !self.needs_token.swap(true, Relaxed) {
            return true;
        }
        let has_token = self.budget.try_take_token();
        self.token_count.fetch_add(has_token.into(), Relaxed);
        has_token
    }

    /// The node lacks the data, or the client lacked a proof of its epoch. No lag causes that, so the next call is free.
    pub fn record_absence(&self) {
        self.needs_token.store(false, Relaxed);
    }

    pub fn record_refusal(&self) {
        self.refusal_count.fetch_add(1, Relaxed);
    }

    /// Also refunds the calls that have followed a refusal. They have duplicated no answer, and an endpoint that refuses
    /// everything could otherwise use up the budget.
    pub fn record_success(&self) {
        let refund_count = self.refusal_count.load(Relaxed).min(self.token_count.load(Relaxed));
        self.budget.success_count.fetch_add((1 + refund_count * SUCCESSES_PER_TOKEN).into(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many retries one failing read gets.
    fn count_retries(budget: &RetryBudget) -> usize {
        let account = budget.start_read();
        std::iter::repeat_with(|| account.try_charge_call()).take_while(|is_sent| *is_sent).count() - 1
    }

    #[tokio::test(start_paused = true)]
    async fn retries_are_a_reserve_and_a_tenth_of_the_successes() {
        let budget = RetryBudget::new();
        assert_eq!([count_retries(&budget), count_retries(&budget)], [2048, 0]);
        (0..1000).for_each(|_| budget.start_read().record_success());
        assert_eq!(count_retries(&budget), 100);
        tokio::time::advance(Duration::from_secs(3)).await;
        assert_eq!(count_retries(&budget), 30);
        (0..1_000_000).for_each(|_| budget.start_read().record_success());
        assert_eq!(count_retries(&budget), 2048);
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_before_a_success_cost_nothing() {
        let budget = RetryBudget::new();
        for _ in 0..10_000 {
            let account = budget.start_read();
            for _ in 0..3 {
                assert!(account.try_charge_call());
                account.record_refusal();
            }
            assert!(account.try_charge_call());
            account.record_success();
        }
        assert_eq!(count_retries(&budget), 2048);
    }
}
