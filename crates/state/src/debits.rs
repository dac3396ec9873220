//! What a proposer's fee check needs to know about an undecided block.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use jonquil_types::{Address, Block, PublicKey};

/// Stands for a sum beyond 64 bits. It exceeds the sum of any block, and those of a branch still fit 128 bits.
const SATURATED_AMOUNT: u128 = 1 << 120;

pub struct BlockDebits {
    /// By the hash of the address, which keeps the table in the cache. A collision only raises an upper bound.
    amounts: HashMap<u64, u64>,
    /// Each account with a key whose right to spend from it the block may change.
    pub changed_grants: HashSet<(Address, PublicKey)>,
}

impl BlockDebits {
    /// Returns no debits, with capacity for those of `block`.
    pub fn for_block(block: &Block) -> Self {
        Self::for_transaction_count(block.get_transactions().len())
    }

    pub fn for_transaction_count(count: usize) -> Self {
        Self { amounts: HashMap::with_capacity(count / 2), changed_grants: HashSet::new() }
    }

    /// Returns at least what the block can take from the balance with which `address` pays fees.
    #[inline]
    pub fn get_amount(&self, address: &Address) -> u128 {
        match self.amounts.get(&hash_address(address)).copied().unwrap_or(0) {
            u64::MAX => SATURATED_AMOUNT,
            amount => amount.into(),
        }
    }

    #[inline]
    pub fn add_amount(&mut self, address: &Address, amount: u128) {
        let sum = self.amounts.entry(hash_address(address)).or_default();
        *sum = sum.saturating_add(amount.try_into().unwrap_or(u64::MAX));
    }
}

/// Tells whether a growing set of transactions can all pay, in any order and after any of the added blocks: no payer's
/// summed debits may exceed the balance that was read for it.
#[derive(Default)]
pub struct FeeBounds {
    /// The summed debits and the lowest limit, by the hash of the address. A collision only makes the result uncertain.
    accounts: HashMap<u64, (u64, u64)>,
    changed_grants: HashSet<(Address, PublicKey)>,
    used_grants: HashSet<(Address, PublicKey)>,
    is_uncertain: bool,
}

impl FeeBounds {
    pub fn is_uncertain(&self) -> bool {
        self.is_uncertain
    }

    pub fn mark_uncertain(&mut self) {
        self.is_uncertain = true;
    }

    /// Keeps the capacity.
    pub fn clear_bounds(&mut self) {
        self.accounts.clear();
        *self = Self { accounts: std::mem::take(&mut self.accounts), ..Self::default() };
    }

    #[inline]
    fn update_account(&mut self, hash: u64, added_debit: u64, new_limit: u64) {
        let (debit, limit) = self.accounts.entry(hash).or_insert((0, u64::MAX));
        (*debit, *limit) = (debit.saturating_add(added_debit), new_limit.min(*limit));
        self.is_uncertain |= *debit > *limit;
    }

    pub fn add_debits(&mut self, debits: &BlockDebits) {
        debits.amounts.iter().for_each(|(hash, amount)| self.update_account(*hash, *amount, u64::MAX));
        self.is_uncertain |= debits.changed_grants.iter().any(|grant| self.used_grants.contains(grant));
        self.changed_grants.extend(&debits.changed_grants);
    }

    /// Requires that the debits of `address` stay within `amount`.
    #[inline]
    pub fn add_limit(&mut self, address: &Address, amount: u128) {
        // A saturated sum exceeds every limit.
        self.update_account(hash_address(address), 0, amount.min((u64::MAX - 1).into()) as u64);
    }

    /// Requires that the right of `key` to spend from `account` does not change.
    pub fn add_used_grant(&mut self, account: Address, key: PublicKey) {
        self.is_uncertain |= self.changed_grants.contains(&(account, key));
        self.used_grants.insert((account, key));
    }
}

#[inline]
fn hash_address(address: &Address) -> u64 {
    let halves = address.0.as_chunks().0;
    FixedState::default().hash_one((u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1])))
}

/// The parameters on which the debits of a block depend.
#[derive(Default, PartialEq, Eq)]
pub struct DebitRates {
    pub fee: u64,
    pub step_fee: u64,
    pub deposit: u64,
    /// By market. The default is 1.
    pub price_scales: HashMap<u16, u64>,
}
