//! What a proposer's fee check needs to know about an undecided block.

use hashbrown::{HashMap, HashSet};
use jonquil_types::{Address, Block, PublicKey};

pub struct BlockDebits {
    /// The most that the block can take from the balance with which each address pays fees.
    pub amounts: HashMap<Address, u128>,
    /// Each account with a key whose right to spend from it the block may change.
    pub changed_grants: HashSet<(Address, PublicKey)>,
}

impl BlockDebits {
    /// Returns no debits, with capacity for those of `block`.
    pub fn for_block(block: &Block) -> Self {
        Self {
            amounts: HashMap::with_capacity(block.get_transactions().len()),
            changed_grants: HashSet::new(),
        }
    }

    pub fn get_amount(&self, address: &Address) -> u128 {
        self.amounts.get(address).copied().unwrap_or(0)
    }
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
