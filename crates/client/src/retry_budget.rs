//! Decides whether a transaction that one node refused for lack of capacity goes to another node.
//!
//! That helps when a few nodes are overloaded or lying, and multiplies the load when all are overloaded.
//! The client therefore retries only while its retries mostly succeed.

use std::sync::atomic::{AtomicU32, Ordering};

const MAX_BALANCE: u32 = 4096;
/// Refused retries that one successful retry pays for.
const SUCCESS_CREDIT: u32 = 2;
/// With no balance, one retry in this many still happens, so that the balance can recover.
const PROBE_INTERVAL: u32 = 32;

pub(crate) struct RetryBudget {
    balance: AtomicU32,
    request_count: AtomicU32,
}

impl RetryBudget {
    pub(crate) fn new() -> Self {
        Self { balance: MAX_BALANCE.into(), request_count: 0.into() }
    }

    pub(crate) fn allows_retry(&self) -> bool {
        self.balance.load(Ordering::Relaxed) > 0
            || self.request_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(PROBE_INTERVAL)
    }

    /// A concurrent update may be lost, which changes the balance by little.
    pub(crate) fn record_retry(&self, is_confirmed: bool) {
        let balance = self.balance.load(Ordering::Relaxed);
        let balance = if is_confirmed { balance + SUCCESS_CREDIT } else { balance.saturating_sub(1) };
        self.balance.store(balance.min(MAX_BALANCE), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_stop_while_most_fail_and_resume_when_they_succeed() {
        let budget = RetryBudget::new();
        let count_retries = |success_interval: usize| {
            let retries = (0..100_000).filter(|_| budget.allows_retry()).enumerate();
            retries.map(|(index, _)| budget.record_retry(index % success_interval == 0)).count()
        };
        assert_eq!(count_retries(2), 100_000);
        assert!(count_retries(5) < 20_000);
        assert!(count_retries(5) < 6_000);
        assert!(count_retries(1) > 99_900);
    }
}
