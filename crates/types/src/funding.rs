//! What the committed state says about the fee of a transaction. It guides admission, never block validity.

use crate::{Address, Hash, Transaction};

/// Limit on the consecutive skips and unpaid removals of a client session that the fee of one successor covers.
pub const MAX_DEPENDENT_COUNT: usize = 16;
/// Limit on their summed sizes.
pub const MAX_DEPENDENT_BYTES: usize = 4096;

/// Whether the fee of one successor covers `dependents`. It takes at most `MAX_DEPENDENT_COUNT + 1` of them.
pub fn is_within_dependent_limits<'a>(dependents: impl IntoIterator<Item = &'a Transaction>) -> bool {
    let mut dependents = dependents.into_iter();
    let byte_count: usize = dependents.by_ref().take(MAX_DEPENDENT_COUNT).map(Transaction::get_size).sum();
    byte_count <= MAX_DEPENDENT_BYTES && dependents.next().is_none()
}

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
