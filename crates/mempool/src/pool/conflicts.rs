//! Gossiped transactions whose nonce another pending transaction has. They are never selected.
//!
//! A client that sends two versions of a nonce to two regions leaves each region with its own. Without the
//! other version, each such block would need a repair across regions.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hashbrown::HashTable;
use jonquil_types::{Transaction, ValidatorIndex, VerifiedTransaction};

/// Summed transaction sizes per origin. Beyond it the origin's oldest is dropped.
const MAX_ORIGIN_BYTES: usize = 128 << 10;

#[derive(Default)]
struct OriginQueue {
    /// Each with its prefix, oldest first.
    transactions: VecDeque<(u32, VerifiedTransaction)>,
    byte_count: usize,
}

pub struct ConflictStore {
    origins: BTreeMap<ValidatorIndex, OriginQueue>,
    by_prefix: HashTable<(u32, VerifiedTransaction)>,
    hasher: FixedState,
}

impl ConflictStore {
    pub fn new(seed: u64) -> Self {
        Self { origins: BTreeMap::new(), by_prefix: HashTable::new(), hasher: FixedState::with_seed(seed) }
    }

    pub fn is_empty(&self) -> bool {
        self.by_prefix.is_empty()
    }

    pub fn find_transactions(&self, prefix: u32) -> impl Iterator<Item = &VerifiedTransaction> {
        let entries = self.by_prefix.iter_hash(self.hasher.hash_one(prefix));
        entries.filter(move |entry| entry.0 == prefix).map(|entry| &entry.1)
    }

    /// The store must not have `transaction`.
    pub fn insert_transaction(
        &mut self,
        transaction: VerifiedTransaction,
        prefix: u32,
        origin: ValidatorIndex,
    ) {
        let (queue, hasher) = (self.origins.entry(origin).or_default(), &self.hasher);
        queue.byte_count += transaction.get_size();
        queue.transactions.push_back((prefix, transaction.clone()));
        self.by_prefix
            .insert_unique(hasher.hash_one(prefix), (prefix, transaction), |entry| hasher.hash_one(entry.0));
        queue.remove_oldest(&mut self.by_prefix, hasher, |_| false);
    }

    /// Removes each origin's oldest transactions while `is_obsolete` holds for them.
    pub fn remove_obsolete(&mut self, is_obsolete: impl Fn(&Transaction) -> bool) {
        self.origins.retain(|_, queue| {
            queue.remove_oldest(&mut self.by_prefix, &self.hasher, &is_obsolete);
            !queue.transactions.is_empty()
        });
    }
}

impl OriginQueue {
    /// Also enforces `MAX_ORIGIN_BYTES`.
    fn remove_oldest(
        &mut self,
        by_prefix: &mut HashTable<(u32, VerifiedTransaction)>,
        hasher: &FixedState,
        is_obsolete: impl Fn(&Transaction) -> bool,
    ) {
        while let Some(oldest) = self
            .transactions
            .pop_front_if(|entry| self.byte_count > MAX_ORIGIN_BYTES || is_obsolete(&entry.1))
        {
            self.byte_count -= oldest.1.get_size();
            let entry = by_prefix.find_entry(hasher.hash_one(oldest.0), |entry| *entry == oldest);
            entry.expect("each queued transaction is indexed").remove();
        }
    }
}
