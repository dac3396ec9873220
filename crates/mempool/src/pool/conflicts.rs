//! Gossiped transactions whose nonce another pending transaction has. They are never selected.
//!
//! A client that sends two versions of a nonce to two regions leaves each region with its own. Without the
//! other version, each such block would need a repair across regions.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hashbrown::HashTable;
use jonquil_types::{Transaction, TransactionId, ValidatorIndex, VerifiedTransaction};

use crate::StoreWriter;

/// The store holds the pool's `max_bytes` divided by this, by default two full blocks.
const CAPACITY_DIVISOR: usize = 12;
/// A transaction counts as at least this size, which bounds the removals of one commit.
const MIN_CHARGED_BYTES: usize = 256;

#[derive(Default)]
struct OriginQueue {
    /// Each with its prefix, oldest first.
    transactions: VecDeque<(u32, VerifiedTransaction)>,
    byte_count: usize,
}

pub struct ConflictStore {
    /// Each of `origins` has an equal share of these bytes. Beyond it, its oldest transaction is dropped.
    capacity: usize,
    origins: BTreeMap<ValidatorIndex, OriginQueue>,
    by_prefix: HashTable<(u32, VerifiedTransaction)>,
    hasher: FixedState,
}

fn get_charged_size(transaction: &Transaction) -> usize {
    transaction.get_size().max(MIN_CHARGED_BYTES)
}

impl ConflictStore {
    pub fn new(pool_bytes: usize, seed: u64) -> Self {
        Self {
            capacity: pool_bytes / CAPACITY_DIVISOR,
            origins: BTreeMap::new(),
            by_prefix: HashTable::new(),
            hasher: FixedState::with_seed(seed),
        }
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = TransactionId> {
        self.by_prefix.iter().map(|entry| entry.1.get_id())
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
        store: &mut StoreWriter,
    ) {
        store.insert_verified(&transaction);
        let max_bytes =
            self.capacity / (self.origins.len() + usize::from(!self.origins.contains_key(&origin)));
        let (queue, hasher) = (self.origins.entry(origin).or_default(), &self.hasher);
        queue.byte_count += get_charged_size(&transaction);
        queue.transactions.push_back((prefix, transaction.clone()));
        self.by_prefix
            .insert_unique(hasher.hash_one(prefix), (prefix, transaction), |entry| hasher.hash_one(entry.0));
        queue.remove_oldest(&mut self.by_prefix, hasher, max_bytes, |_| false, store);
    }

    /// Removes each origin's oldest transactions while `is_obsolete` holds for them.
    pub fn remove_obsolete(&mut self, is_obsolete: impl Fn(&Transaction) -> bool, store: &mut StoreWriter) {
        let max_bytes = self.capacity / self.origins.len().max(1);
        self.origins.retain(|_, queue| {
            queue.remove_oldest(&mut self.by_prefix, &self.hasher, max_bytes, &is_obsolete, store);
            !queue.transactions.is_empty()
        });
    }
}

impl OriginQueue {
    /// Also enforces `max_bytes`.
    fn remove_oldest(
        &mut self,
        by_prefix: &mut HashTable<(u32, VerifiedTransaction)>,
        hasher: &FixedState,
        max_bytes: usize,
        is_obsolete: impl Fn(&Transaction) -> bool,
        store: &mut StoreWriter,
    ) {
        while let Some(oldest) =
            self.transactions.pop_front_if(|entry| self.byte_count > max_bytes || is_obsolete(&entry.1))
        {
            self.byte_count -= get_charged_size(&oldest.1);
            let entry = by_prefix.find_entry(hasher.hash_one(oldest.0), |entry| *entry == oldest);
            entry.expect("each queued transaction is indexed").remove();
            store.remove_verified(oldest.1);
        }
    }
}
