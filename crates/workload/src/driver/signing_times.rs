//! Assigns each transaction its signing time and its predecessor, so that any thread can sign it in any order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use hashbrown::HashMap;
use jonquil_exchange::CLOCK_SKEW_ALLOWANCE;

use crate::LoadOptions;
use crate::trace::TraceRecord;

/// A transaction that is sent this late still names no expired predecessor, as the client library requires.
const SEND_LAG_ALLOWANCE: Duration = Duration::from_secs(1);
/// Presigning knows no outcomes, so it assumes that a transaction has one after this time.
const ASSUMED_RESOLUTION_TIME: Duration = Duration::from_secs(1);

/// Gives the transactions of each account strictly increasing signing times, also where their send times are equal,
/// because a cancel voids only orders with a smaller `valid_from`.
#[derive(Default)]
pub(super) struct SigningClock {
    at_us: u64,
    /// The last signing time of each account, unless it is below `at_us`.
    last_times_us: BTreeMap<u32, u64>,
}

impl SigningClock {
    /// `at_us` must not decrease between calls.
    pub fn assign_time(&mut self, account: u32, at_us: u64) -> u64 {
        if std::mem::replace(&mut self.at_us, at_us) != at_us {
            self.last_times_us.retain(|_, time_us| *time_us >= at_us);
        }
        *self.last_times_us.entry(account).and_modify(|time_us| *time_us += 1).or_insert(at_us)
    }
}

/// The number of each account's scheduled transactions for which the client library has no final outcome.
#[derive(Clone)]
pub(super) struct UnresolvedCounts(Arc<[AtomicU32]>);

/// The signing time of the last transaction of each client session.
pub(super) struct SessionTails {
    pub unresolved_counts: UnresolvedCounts,
    /// The time from the signing of a transaction until it can no longer be a predecessor.
    lifetime_us: u64,
    /// The key is the account, the region and the endpoint.
    last_times_us: HashMap<[u32; 3], u64>,
    next_pruning_us: u64,
}

impl UnresolvedCounts {
    pub fn record_outcome(&self, account: u32) {
        self.0[account as usize].fetch_sub(1, Ordering::Relaxed);
    }
}

impl SessionTails {
    pub fn new(account_count: u32, options: &LoadOptions) -> Self {
        let lifetime = if options.presign {
            ASSUMED_RESOLUTION_TIME
        } else {
            options.validity_window.saturating_sub(CLOCK_SKEW_ALLOWANCE + SEND_LAG_ALLOWANCE)
        };
        Self {
            unresolved_counts: UnresolvedCounts((0..account_count).map(|_| AtomicU32::new(0)).collect()),
            lifetime_us: lifetime.as_micros() as u64,
            last_times_us: HashMap::new(),
            next_pruning_us: 0,
        }
    }

    /// Returns the signing time of the predecessor of `record`. Like the library, this names no resolved transaction,
    /// because each refused one would then cost a skip.
    pub fn append_record(&mut self, record: &TraceRecord) -> Option<u64> {
        let TraceRecord { at_us, account, region, endpoint, .. } = *record;
        let is_open = |time_us: &u64| time_us + self.lifetime_us > at_us;
        if at_us >= self.next_pruning_us {
            self.last_times_us.retain(|_, time_us| is_open(time_us));
            self.next_pruning_us = at_us + self.lifetime_us;
        }
        let unresolved_count = self.unresolved_counts.0[account as usize].fetch_add(1, Ordering::Relaxed);
        self.last_times_us
            .insert([account, region, endpoint], at_us)
            .filter(|time_us| unresolved_count > 0 && is_open(time_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::TraceOperation;

    #[test]
    fn signing_times_increase_strictly_for_each_account() {
        let mut clock = SigningClock::default();
        let records = [(0, 0), (1, 0), (0, 0), (0, 0), (0, 1), (1, 1), (0, 9)];
        assert_eq!(records.map(|(account, at_us)| clock.assign_time(account, at_us)), [0, 0, 1, 2, 3, 1, 9]);
    }

    fn append_record(tails: &mut SessionTails, (account, endpoint, at_us): (u32, u32, u64)) -> Option<u64> {
        let operation = TraceOperation::Cancel { market: 0, order_id: 0 };
        tails.append_record(&TraceRecord {
            at_us,
            region: 0,
            endpoint,
            account,
            size: None,
            batch: None,
            race: None,
            operation,
        })
    }

    #[test]
    fn the_predecessor_is_the_last_unexpired_transaction_of_the_account_at_that_endpoint() {
        let mut tails = SessionTails::new(2, &LoadOptions::default());
        let records = [(0, 0, 1), (1, 0, 2), (0, 1, 3), (0, 0, 4), (0, 1, 24_000_002), (0, 0, 24_000_004)];
        assert_eq!(
            records.map(|record| append_record(&mut tails, record)),
            [None, None, None, Some(1), Some(3), None]
        );
    }

    #[test]
    fn no_predecessor_is_named_once_all_transactions_of_the_account_are_resolved() {
        let mut tails = SessionTails::new(1, &LoadOptions::default());
        let predecessors = [(1, 0), (2, 0), (3, 1), (4, 2)].map(|(at_us, outcome_count)| {
            (0..outcome_count).for_each(|_| tails.unresolved_counts.record_outcome(0));
            append_record(&mut tails, (0, 0, at_us))
        });
        assert_eq!(predecessors, [None, Some(1), Some(2), None]);
    }
}
