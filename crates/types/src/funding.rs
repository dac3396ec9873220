//! What the committed state says about the fee of a transaction. It guides admission, never block validity.

use crate::{Address, Hash};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Funding {
    pub payer: Address,
    /// The balance from which `payer` pays fees.
    pub balance: u128,
    /// The amount that the transaction takes from `balance` after its fee, if enough is left.
    pub transfer_amount: u64,
    /// Identifies the existing entry whose removal is prepaid, if the transaction removes one.
    pub removal: Option<Hash>,
    /// If `payer` is a sponsor: what identifies its allowance, and the amount that remains of it.
    pub allowance: Option<(Address, u64)>,
}
