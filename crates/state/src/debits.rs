//! What a proposer's fee check needs to know about an undecided block.

use hashbrown::{HashMap, HashSet};
use jonquil_types::{Address, Block, PublicKey};

pub struct BlockDebits {
    /// The most that the block can take from the balance with which each address pays fees.
    pub amounts: HashMap<Address, u128>,
    /// The most state entries for which the block can also take a deposit from that balance.
    pub deposit_counts: HashMap<Address, u64>,
    /// Each account with a key whose right to spend from it the block may change.
    pub changed_grants: HashSet<(Address, PublicKey)>,
}

impl BlockDebits {
    /// Returns no debits, with capacity for those of `block`.
    pub fn for_block(block: &Block) -> Self {
        Self {
            amounts: HashMap::with_capacity(block.get_transactions().len()),
            deposit_counts: HashMap::new(),
            changed_grants: HashSet::new(),
        }
    }

    pub fn get_amount(&self, address: &Address) -> u128 {
        self.amounts.get(address).copied().unwrap_or(0)
    }
}

/// The entries that the fee checks of one height have scanned.
#[derive(Default)]
pub struct ScanCounts {
    pub total: u32,
    pub by_payer: HashMap<Address, u32>,
}
