//! Gossiped transactions whose signatures are not verified yet. They serve only reconstruction, and take no
//! account's nonce, quota or balance. The caller bounds their bytes.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use jonquil_types::{Transaction, TransactionId};

use super::{MAX_PREFIX_CANDIDATES, Mempool};

pub(super) struct UnverifiedStore {
    hasher: FixedState,
    /// Each transaction with its prefix.
    entries: HashTable<(u32, Transaction)>,
}

impl UnverifiedStore {
    pub(super) fn new(seed: u64) -> Self {
        Self { hasher: FixedState::with_seed(seed), entries: HashTable::new() }
    }

    fn iter_candidates(&self, prefix: u32) -> impl Iterator<Item = &Transaction> {
        let entries = self.entries.iter_hash(self.hasher.hash_one(prefix));
        entries.filter(move |entry| entry.0 == prefix).map(|entry| &entry.1)
    }
}

impl Mempool {
    /// Makes `transaction` available to reconstruction, unless its prefix has too many candidates.
    pub fn hold_unverified(&mut self, transaction: &Transaction) {
        let (id, prefix) = (transaction.get_id(), self.get_prefix(&transaction.get_id()));
        let is_new = self.get_unverified(&id).is_none();
        if is_new && self.unverified.iter_candidates(prefix).count() < MAX_PREFIX_CANDIDATES {
            let UnverifiedStore { hasher, entries } = &mut self.unverified;
            entries.insert_unique(hasher.hash_one(prefix), (prefix, transaction.clone()), |entry| {
                hasher.hash_one(entry.0)
            });
        }
    }

    pub fn release_unverified(&mut self, id: &TransactionId) {
        let hash = self.unverified.hasher.hash_one(self.get_prefix(id));
        if let Ok(entry) = self.unverified.entries.find_entry(hash, |entry| entry.1.get_id() == *id) {
            entry.remove();
        }
    }

    pub fn get_unverified(&self, id: &TransactionId) -> Option<&Transaction> {
        self.unverified.iter_candidates(self.get_prefix(id)).find(|transaction| transaction.get_id() == *id)
    }

    /// Returns the held transactions whose ID agrees with `prefix` as in [`Self::visit_candidates`].
    pub fn iter_unverified_candidates(&self, prefix: u32) -> impl Iterator<Item = &Transaction> {
        self.unverified.iter_candidates(self.mask_prefix(prefix))
    }
}
