//! Allowances, from which a sponsor pays the fees and deposits of another account.
//!
//! A transaction names its sponsor, so that its payload alone bounds whose balance it can spend. See
//! `journal/sponsors.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::{KeyRange, VerifiedRange};
use jonquil_types::Address;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::execution::require_condition;
use crate::ledger::Ledger;
use crate::query::decode_entries;
use crate::schema::{build_allowance_key, decode_value};
use crate::{ALLOWANCE_DEPOSIT_COUNT, DecodeError, FailureReason, QUOTE_ASSET, Query, RangeRequest, Receipt};

/// What a sponsor pays for one account, in asset 0.
#[serde_as]
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Allowance {
    /// Limit on `fees + deposits`.
    #[serde_as(as = "DisplayFromStr")]
    pub limit: u64,
    /// Paid since the last grant, with the deposits that no entry of the account can refund.
    #[serde_as(as = "DisplayFromStr")]
    pub fees: u64,
    /// Paid for entries of the account, less their refunds.
    #[serde_as(as = "DisplayFromStr")]
    pub deposits: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AllowanceQuery {
    pub address: Address,
    pub sponsor: Address,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllowanceLookup {
    pub allowance: Option<Allowance>,
}

impl Allowance {
    pub fn get_available_amount(&self) -> u64 {
        self.limit.saturating_sub(self.fees).saturating_sub(self.deposits)
    }

    pub(crate) fn apply_refund(self, amount: u64) -> Self {
        Self { deposits: self.deposits.saturating_sub(amount), ..self }
    }
}

impl Query for AllowanceQuery {
    type Answer = AllowanceLookup;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        vec![RangeRequest {
            range: KeyRange::for_key(&build_allowance_key(self.address, self.sponsor)),
            limit: 1,
        }]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<AllowanceLookup, DecodeError> {
        Ok(AllowanceLookup { allowance: decode_entries(&ranges[0], |_, value| decode_value(value))?.pop() })
    }
}

impl Ledger<'_, '_> {
    pub(crate) fn find_allowance(&self, account: Address, sponsor: Address) -> Option<Allowance> {
        self.get_entry(&build_allowance_key(account, sponsor))
    }

    /// Does nothing without a sponsor or an allowance.
    pub(crate) fn update_allowance(
        &mut self,
        account: Address,
        sponsor: Option<Address>,
        update: impl FnOnce(Allowance) -> Allowance,
    ) {
        if let Some(sponsor) = sponsor
            && let Some(allowance) = self.find_allowance(account, sponsor)
        {
            self.put_entry(&build_allowance_key(account, sponsor), &update(allowance));
        }
    }

    /// Follows the payment of a deposit that no entry of the current account refunds, so that no other refund offsets it.
    pub(crate) fn count_deposit_as_fee(&mut self, amount: u64) {
        self.update_allowance(self.account, self.sponsor, |it| Allowance {
            fees: it.fees + amount,
            ..it.apply_refund(amount)
        });
    }

    /// Returns what `sponsor` can pay for the current account after `refund`, if that has an allowance.
    pub(crate) fn find_sponsor_funds(&self, sponsor: Address, refund: u64) -> Option<u128> {
        let available =
            self.find_allowance(self.account, sponsor)?.apply_refund(refund).get_available_amount();
        Some((self.get_balance(sponsor, QUOTE_ASSET).free + u128::from(refund)).min(available.into()))
    }

    /// It creates `account`, so that every sponsored transaction is in a history.
    pub(crate) fn grant_allowance(&mut self, account: Address, limit: u64) -> Result<Receipt, FailureReason> {
        let (key, old) =
            (build_allowance_key(account, self.account), self.find_allowance(account, self.account));
        require_condition(limit > 0, FailureReason::ZeroAmount)?;
        require_condition(account != self.account, FailureReason::SelfAllowance)?;
        if old.is_none() {
            require_condition(
                !self.is_state_full() && self.can_have_balance(account, QUOTE_ASSET),
                FailureReason::StateFull,
            )?;
            let is_new_account = !self.has_balance(account, QUOTE_ASSET);
            let deposit = self.compute_deposit(ALLOWANCE_DEPOSIT_COUNT);
            self.pay_deposit(u128::from(deposit) + u128::from(self.compute_deposit(is_new_account.into())))?;
            self.record_entry_deposit(&key, deposit);
            if is_new_account {
                self.put_empty_balance(account, QUOTE_ASSET);
                self.count_deposit_as_fee(self.deposit);
            }
        }
        self.put_entry(&key, &Allowance { limit, fees: 0, ..old.unwrap_or_default() });
        Ok(Receipt::EMPTY_SUCCESS)
    }

    pub(crate) fn revoke_allowance(&mut self, account: Address) -> Result<Receipt, FailureReason> {
        self.find_allowance(account, self.account).ok_or(FailureReason::AllowanceNotFound)?;
        self.delete_and_refund_entry(&build_allowance_key(account, self.account));
        Ok(Receipt::EMPTY_SUCCESS)
    }
}
