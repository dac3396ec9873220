//! Keys that can trade for an account, and do nothing else for it.
//!
//! Each grant of an account has a new ID, which the key's transactions sign. So a transaction that was signed
//! before a revocation stays invalid after the same key is granted again.

use jonquil_state::{KeyRange, VerifiedRange};
use jonquil_types::{Address, PublicKey};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::execution::require_condition;
use crate::ledger::Ledger;
use crate::query::decode_entries;
use crate::schema::{
    GrantCounters, build_grant_counters_key, build_grant_key, build_grant_prefix, decode_value,
    get_key_suffix,
};
use crate::{
    DecodeError, Delegation, FailureReason, GrantId, Query, RangeRequest, Receipt, TRADE_KEY_DEPOSIT_COUNT,
};

pub const MAX_TRADE_KEYS: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeKeysQuery {
    pub address: Address,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeKeys {
    pub address: Address,
    /// The list is sorted by ascending key.
    pub keys: Vec<TradeKey>,
}

#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TradeKey {
    pub key: PublicKey,
    #[serde_as(as = "DisplayFromStr")]
    pub grant_id: GrantId,
}

impl TradeKeys {
    /// Returns what the transactions of `key` must carry, if it is one of the keys.
    pub fn find_delegation(&self, key: PublicKey) -> Option<Delegation> {
        let trade_key = self.keys.iter().find(|trade_key| trade_key.key == key)?;
        Some(Delegation { account: self.address, grant_id: trade_key.grant_id })
    }
}

impl Query for TradeKeysQuery {
    type Answer = TradeKeys;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        let range = KeyRange::for_prefix(&build_grant_prefix(self.address));
        vec![RangeRequest { range, limit: MAX_TRADE_KEYS as usize }]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<TradeKeys, DecodeError> {
        let keys = decode_entries(&ranges[0], |key, value| {
            Ok(TradeKey { key: PublicKey(get_key_suffix(key)?), grant_id: decode_value(value)? })
        })?;
        Ok(TradeKeys { address: self.address, keys })
    }
}

impl Ledger<'_, '_> {
    pub fn get_grant_id(&self, account: Address, key: PublicKey) -> Option<GrantId> {
        self.get_entry(&build_grant_key(account, key))
    }

    fn get_grant_counters(&self, account: Address) -> GrantCounters {
        self.get_entry(&build_grant_counters_key(account)).unwrap_or_default()
    }

    pub fn grant_key(&mut self, account: Address, key: PublicKey) -> Result<Receipt, FailureReason> {
        let GrantCounters { key_count, last_grant_id } = self.get_grant_counters(account);
        require_condition(self.get_grant_id(account, key).is_none(), FailureReason::DuplicateKey)?;
        require_condition(key_count < MAX_TRADE_KEYS, FailureReason::TooManyKeys)?;
        require_condition(!self.is_state_full(), FailureReason::StateFull)?;
        // The first grant creates the counters, which are permanent.
        let counter_deposit = self.compute_deposit((last_grant_id == 0).into());
        let key_deposit = self.compute_deposit(TRADE_KEY_DEPOSIT_COUNT);
        self.pay_deposit(u128::from(counter_deposit) + u128::from(key_deposit))?;
        self.count_deposit_as_fee(counter_deposit);
        self.record_entry_deposit(&build_grant_key(account, key), key_deposit);
        let grant_id = last_grant_id + 1;
        let counters = GrantCounters { key_count: key_count + 1, last_grant_id: grant_id };
        self.put_entry(&build_grant_counters_key(account), &counters);
        self.put_entry(&build_grant_key(account, key), &grant_id);
        Ok(Receipt::KeyGranted { grant_id })
    }

    pub fn revoke_key(&mut self, account: Address, key: PublicKey) -> Result<Receipt, FailureReason> {
        let grant_id = self.get_grant_id(account, key).ok_or(FailureReason::KeyNotFound)?;
        self.delete_head_page(account, grant_id);
        let mut counters = self.get_grant_counters(account);
        counters.key_count -= 1;
        self.put_entry(&build_grant_counters_key(account), &counters);
        self.delete_and_refund_entry(&build_grant_key(account, key));
        Ok(Receipt::EMPTY_SUCCESS)
    }
}
