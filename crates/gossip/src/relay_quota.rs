//! Limits what a relay uploads for the origins to a multiple of what the chain accepts.
//!
//! Each upload is a debt of its origin. Commits repay the debts in equal shares, so origins that publish useless
//! batches, or each batch to every relay, use up only their own shares.

use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

/// A relay uploads each accepted byte about once, and more often while other members are avoided.
const REFUND_FACTOR: u64 = 4;
/// Repaid without any accepted transaction, for the empty batches and the overhead of small ones.
const BASE_BYTES_PER_SECOND: u64 = 128 << 10;
const BASE_BYTES_PER_SECOND_AND_ORIGIN: u64 = 8 << 10;
/// An origin may owe what all origins have left of this and of the surplus. It covers a burst before its first commit.
const SHARED_DEBT_BYTES: u64 = 32 << 20;
/// Commits repay an honest debt within this time. For an older one that has outlasted a commit, the recent refunds
/// are the shared limit.
const REPAYMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// An origin may always owe this much.
const RESERVED_DEBT_BYTES: u64 = 256 << 10;
/// The time constant of the surplus and the recent refunds. With a decay per commit, a flood that slows the chain would
/// raise its own limit.
const DECAY_TIME: Duration = Duration::from_millis(640);

pub(crate) struct RelayQuota {
    /// The debts are in bytes, and indexed by origin.
    debts: Vec<u64>,
    /// When each origin last owed nothing.
    indebted_since: Vec<MonotonicTime>,
    total_debt: u64,
    recent_refunds: u64,
    /// The part of the recent refunds for accepted bytes that no debt needed. With it, the limit follows a large load.
    surplus: u64,
    refunded_at: Option<MonotonicTime>,
}

impl RelayQuota {
    pub(crate) fn new(validator_count: usize) -> Self {
        Self {
            debts: vec![0; validator_count],
            indebted_since: vec![MonotonicTime(0); validator_count],
            total_debt: 0,
            recent_refunds: 0,
            surplus: 0,
            refunded_at: None,
        }
    }

    /// Returns whether the relay may upload `byte_count` for `origin`.
    pub(crate) fn try_charge(&mut self, origin: ValidatorIndex, byte_count: u64, now: MonotonicTime) -> bool {
        let (debt, since) = (&mut self.debts[origin.to_usize()], &mut self.indebted_since[origin.to_usize()]);
        if *debt == 0 {
            *since = now;
        }
        let shared_bytes = match self.refunded_at > Some(*since) && now - *since > REPAYMENT_TIMEOUT {
            true => SHARED_DEBT_BYTES.min(self.recent_refunds),
            false => SHARED_DEBT_BYTES,
        };
        let limit = (shared_bytes + self.surplus).saturating_sub(self.total_debt).max(RESERVED_DEBT_BYTES);
        let is_allowed = *debt < limit;
        if is_allowed {
            *debt += byte_count;
            self.total_debt += byte_count;
        }
        is_allowed
    }

    pub(crate) fn refund_bytes(&mut self, accepted_byte_count: u64, now: MonotonicTime) {
        let base_rate = BASE_BYTES_PER_SECOND + BASE_BYTES_PER_SECOND_AND_ORIGIN * self.debts.len() as u64;
        let elapsed = now - self.refunded_at.replace(now).unwrap_or(now);
        let earned_bytes = accepted_byte_count * REFUND_FACTOR;
        let mut remaining_bytes = earned_bytes + base_rate * elapsed.as_millis() as u64 / 1000;
        let mut debts: Vec<_> = self.debts.iter_mut().filter(|debt| **debt > 0).collect();
        debts.sort_unstable();
        for (debtor_count, debt) in (1..=debts.len() as u64).rev().zip(debts) {
            let share = (remaining_bytes / debtor_count).min(*debt);
            *debt -= share;
            self.total_debt -= share;
            remaining_bytes -= share;
        }
        let decay_bytes = |bytes: u64| (bytes as f64 * (-elapsed.div_duration_f64(DECAY_TIME)).exp()) as u64;
        self.recent_refunds = decay_bytes(self.recent_refunds) + earned_bytes;
        self.surplus = decay_bytes(self.surplus) + remaining_bytes.min(earned_bytes);
    }
}
