//! The transactions that arrived well before their `valid_from`. They never enter an account's queue, so they
//! hold back nothing, and a mass maturity costs no work until a block has room for it.

use std::collections::BTreeMap;

use jonquil_types::{Address, Timestamp};

use super::containers::{Slot, SumTable};
use super::queues::{Entry, SortKey};

pub struct PostDatedSet {
    /// Each value is a copy of `expires_at`, so that passing over an expired entry does not read it.
    slots: BTreeMap<(SortKey, Slot), Timestamp>,
    signer_weights: SumTable,
}

impl PostDatedSet {
    pub fn new(seed: u64) -> Self {
        Self { slots: BTreeMap::new(), signer_weights: SumTable::new(seed) }
    }

    pub fn get_signer_weight(&self, signer: Address) -> usize {
        self.signer_weights.get_sum(self.signer_weights.hash_key(signer)) as usize
    }

    pub fn insert_slot(&mut self, slot: Slot, entry: &Entry, weight: usize) {
        self.slots.insert((entry.get_sort_key(), slot), entry.transaction.get_window().expires_at);
        let key = self.signer_weights.hash_key(entry.transaction.get_signer());
        self.signer_weights.add_amount(key, weight as u64);
    }

    pub fn remove_slot(&mut self, slot: Slot, entry: &Entry, weight: usize) {
        self.slots.remove(&(entry.get_sort_key(), slot));
        let key = self.signer_weights.hash_key(entry.transaction.get_signer());
        self.signer_weights.subtract_amount(key, weight as u64);
    }

    /// Returns the slots whose validity window contains `time`, in ascending order of `valid_from`.
    pub fn iter_matured(&self, time: Timestamp) -> impl Iterator<Item = Slot> {
        let started = self.slots.iter().take_while(move |(((valid_from, _), _), _)| *valid_from <= time);
        started.filter(move |(_, expires_at)| time < **expires_at).map(|((_, slot), _)| *slot)
    }
}
