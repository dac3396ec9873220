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
        Self {
            amounts: HashMap::with_capacity(block.get_transactions().len() / 2),
            changed_grants: HashSet::new(),
        }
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
