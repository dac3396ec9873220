//! What the committed state says about the fee of a transaction. It guides admission, never block validity.

use crate::{Address, Hash};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Funding {
    pub payer: Address,
    /// The balance from which `payer` pays fees.
    pub balance: u128,
    /// The amount that the transaction takes from its account's balance after its fee, if enough is left.
    pub transfer_amount: u64,
    /// Identifies the existing entry whose removal is prepaid, if the transaction removes one.
    pub removal: Option<Hash>,
    /// Present if `payer` is a sponsor.
    pub allowance: Option<AllowanceFunding>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AllowanceFunding {
    /// Identifies the allowance.
    pub address: Address,
    pub available_amount: u64,
    /// Pays the fee once the sponsor cannot.
    pub account: Address,
    pub account_balance: u128,
}
