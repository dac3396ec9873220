//! Bounds the size of the state, and the open orders of one account.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::{KeyRange, State, VerifiedRange};
use jonquil_types::{Address, PublicKey};
use serde::{Deserialize, Serialize};

use crate::cancel_log::CancelLog;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{
    CANCEL_LOG_KEY, ORDER_COUNT_TAG, ORDER_TAG, RESERVE_ACCOUNT_COUNT_KEY, STATE_LIMITS_KEY,
    build_balance_prefix, decode_value,
};
use crate::{AssetId, DecodeError, FailureReason, QUOTE_ASSET, Query, RangeRequest};

/// Existing accounts can receive new assets until the state exceeds its limit by that limit divided by this.
pub const BALANCE_RESERVE_DIVISOR: u64 = 4;
/// Accounts are permanent, so no new one takes the last part of the limit: that limit divided by this.
pub const ORDER_RESERVE_DIVISOR: u64 = 8;
/// Accounts beyond that with which a chain without a fee or deposit still gives new signers a history.
pub const SIGNER_RESERVE_ACCOUNTS: u64 = 1 << 16;

/// Parameters of the chain. A state without their entry has the default values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StateLimits {
    /// At this [`count_state_entries`], no order or trade key is created.
    pub max_state_entries: u64,
    /// Limit on the open orders of one account.
    pub max_account_orders: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateLimitsQuery;

impl StateLimits {
    /// These values are part of the rules: changing one changes the results of existing chains.
    pub const DEFAULT: Self = Self { max_state_entries: 30_000_000, max_account_orders: 250_000 };
    /// Rules version 1 has no limits.
    pub(crate) const UNLIMITED: Self = Self { max_state_entries: u64::MAX, max_account_orders: u32::MAX };
}

impl Query for StateLimitsQuery {
    type Answer = StateLimits;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        vec![RangeRequest { range: KeyRange::for_key(STATE_LIMITS_KEY), limit: 1 }]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<StateLimits, DecodeError> {
        ranges[0].entries.first().map_or(Ok(StateLimits::DEFAULT), |(_, value)| decode_value(value))
    }
}

/// Returns the entries that count toward `max_state_entries`: all but the pages of the cancel log, which a cancel
/// must always be able to write.
pub fn count_state_entries(state: &State) -> Result<u64, DecodeError> {
    let cancel_log = state.get_value(CANCEL_LOG_KEY).map_or(Ok(CancelLog::EMPTY), decode_value)?;
    Ok(state.get_entry_count() as u64 - cancel_log.count_pages())
}

impl Ledger<'_, '_> {
    fn count_entries(&self) -> u64 {
        self.overlay.get_entry_count() as u64 - self.cancel_log.count_pages()
    }

    pub(crate) fn is_state_full(&self) -> bool {
        self.count_entries() >= self.limits.max_state_entries
    }

    pub(crate) fn is_account_limit_reached(&self) -> bool {
        let limit = self.limits.max_state_entries;
        self.count_entries() >= limit - if self.has_version_5() { limit / ORDER_RESERVE_DIVISOR } else { 0 }
    }

    /// Whether rules version 5 give `address` a history. Only where nothing is charged does a signer get an account
    /// from its own transaction.
    pub(crate) fn can_have_history(&mut self, address: Address, has_fee: bool) -> bool {
        let has_room = !self.was_state_full || self.count_reserve_accounts() < SIGNER_RESERVE_ACCOUNTS;
        (!has_fee && self.deposit == 0 && has_room) || self.has_account(address)
    }

    /// As [`Self::can_have_history`], but it counts the account that the caller then creates.
    pub(crate) fn reserve_history(&mut self, address: Address, has_fee: bool) -> bool {
        let can_have_history = self.can_have_history(address, has_fee);
        if can_have_history && !self.has_account(address) {
            let count = self.was_state_full.then(|| self.count_reserve_accounts() + 1);
            self.overlay.update_value(RESERVE_ACCOUNT_COUNT_KEY, |_| count.map(u64::to_le_bytes));
        }
        can_have_history
    }

    fn count_reserve_accounts(&self) -> u64 {
        self.get_entry(RESERVE_ACCOUNT_COUNT_KEY).unwrap_or(0)
    }

    pub(crate) fn has_account(&mut self, address: Address) -> bool {
        self.has_balance(address, QUOTE_ASSET) || {
            let prefix = build_balance_prefix(address);
            self.overlay.iter_prefix(&prefix, &prefix).next().is_some()
        }
    }

    /// Whether `address` has an account, or the current transaction may create one.
    pub(crate) fn can_have_account(&mut self, address: Address) -> bool {
        !self.was_state_full || self.has_account(address)
    }

    pub(crate) fn is_within_reserve(&self) -> bool {
        let limit = self.limits.max_state_entries;
        self.count_entries().saturating_sub(limit) <= limit / BALANCE_RESERVE_DIVISOR
    }

    /// Whether `address` has a balance of `asset`, or the current transaction may create one.
    pub(crate) fn can_have_balance(&mut self, address: Address, asset: AssetId) -> bool {
        (self.is_within_reserve() && self.can_have_account(address)) || self.has_balance(address, asset)
    }

    /// Returns the number of open orders of the current transaction's account.
    pub(crate) fn count_account_orders(&self) -> u32 {
        self.read_order_count(self.account).count.saturating_add_signed(self.order_count_change)
    }

    /// Returns the limit that forbids one more open order of the current transaction's account.
    pub(crate) fn find_exceeded_limit(&self) -> Option<FailureReason> {
        if self.count_account_orders() >= self.limits.max_account_orders {
            return Some(FailureReason::TooManyOrders);
        }
        self.is_state_full().then_some(FailureReason::StateFull)
    }

    /// The changes of the current account are summed until its transaction ends, so a requote writes no count.
    pub(crate) fn change_order_count(&mut self, owner: Address, change: i32) {
        if self.is_version_1() {
            return;
        }
        if owner == self.account {
            self.order_count_change += change;
        } else {
            self.write_order_count_change(owner, change);
        }
    }

    pub(crate) fn flush_order_count(&mut self) {
        let change = std::mem::take(&mut self.order_count_change);
        if change != 0 {
            self.write_order_count_change(self.account, change);
        }
    }

    /// Counts the orders that blocks of rules version 1 left open. Afterwards a state without a count has no
    /// order, so the orders are read once in a chain's life.
    pub(crate) fn initialize_order_counts(&mut self) {
        if self.overlay.iter_prefix(&[ORDER_COUNT_TAG], &[ORDER_COUNT_TAG]).next().is_some() {
            return;
        }
        let mut counts: Vec<(Address, i32)> = Vec::new();
        for (key, _) in self.overlay.iter_prefix(&[ORDER_TAG], &[ORDER_TAG]) {
            let owner = PublicKey(*key[1..].first_chunk().expect(SCHEMA_INVARIANT));
            match counts.last_mut() {
                Some((last_owner, count)) if *last_owner == owner => *count += 1,
                _ => counts.push((owner, 1)),
            }
        }
        counts.into_iter().for_each(|(owner, count)| self.write_order_count_change(owner, count));
    }
}
