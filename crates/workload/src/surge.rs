//! A period of overload inside a run of the built-in workload.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// An account that sends at most this many transactions per second is within its fair share.
pub const FAIR_SHARE_RATE: u8 = 50;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SurgeKind {
    /// The usual mix at the rates of the surge.
    #[default]
    Uniform,
    /// As `Uniform`. In addition all makers cancel at once, and two orders sweep a deep book.
    Crash,
    /// One further client sends transfers at the rate of the surge. The usual mix keeps its own rate.
    Flood,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Surge {
    pub kind: SurgeKind,
    /// Transactions per second, evenly spaced.
    pub rate: u32,
    pub start_s: u64,
    pub duration_s: u64,
    /// Reads per second. `None` keeps the rate of the rest of the run.
    pub read_rate: Option<u32>,
    /// Whether both rates fall linearly to those of the rest of the run.
    #[serde(default)]
    pub is_decaying: bool,
}

impl Surge {
    /// Returns the rate in `second`, which is part of the surge. `initial_rate` is at least `base_rate`.
    pub(crate) fn compute_rate(&self, base_rate: u32, initial_rate: u32, second: u64) -> u32 {
        let elapsed_s = if self.is_decaying { second - self.start_s } else { 0 };
        initial_rate - (u64::from(initial_rate - base_rate) * elapsed_s / self.duration_s) as u32
    }

    pub fn get_seconds(&self) -> Range<u64> {
        self.start_s..self.start_s.saturating_add(self.duration_s)
    }
}

/// Counts each account's transactions in the current and the previous second.
pub(crate) struct FairShareTracker(Vec<AccountRate>);

#[derive(Clone, Copy, Default)]
struct AccountRate {
    second: u32,
    count: u8,
    previous_count: u8,
}

impl FairShareTracker {
    pub fn new(account_count: u32) -> Self {
        Self(vec![AccountRate::default(); account_count as usize])
    }

    /// Returns whether `account` is within its fair share. `at_us` must not decrease.
    pub fn record_transaction(&mut self, account: u32, at_us: u64) -> bool {
        let (rate, second) = (&mut self.0[account as usize], (at_us / 1_000_000) as u32);
        if rate.second != second {
            let previous_count = if rate.second + 1 == second { rate.count } else { 0 };
            *rate = AccountRate { second, count: 0, previous_count };
        }
        rate.count = rate.count.saturating_add(1);
        rate.count.max(rate.previous_count) <= FAIR_SHARE_RATE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn account_above_its_share_is_excluded_until_the_end_of_the_next_second() {
        let mut tracker = FairShareTracker::new(2);
        let fair_count = (0..300).filter(|at_us| tracker.record_transaction(0, *at_us)).count();
        assert_eq!(fair_count, usize::from(FAIR_SHARE_RATE));
        assert!(tracker.record_transaction(1, 300));
        assert!(!tracker.record_transaction(0, 1_999_999));
        assert!(tracker.record_transaction(0, 2_000_000));
    }
}
