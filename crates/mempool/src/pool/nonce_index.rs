//! Finds the entries of a nonce key: one in version 1, and those of a client session by `valid_from` in version 2.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use jonquil_types::{NonceKey, Timestamp};

use super::containers::{Arena, Slot, SlotIndex};
use super::queues::Entry;

/// A key is in at most one of the two maps.
pub struct NonceIndex {
    /// Most keys never have a second entry, and need no allocation.
    singles: SlotIndex,
    /// A session is here from its second entry until it has none.
    sessions: HashMap<NonceKey, BTreeMap<Timestamp, Slot>, FixedState>,
}

impl NonceIndex {
    pub fn new(seed: u64) -> Self {
        Self { singles: SlotIndex::new(seed), sessions: HashMap::with_hasher(FixedState::with_seed(seed)) }
    }

    pub fn prefetch_key(&self, key: NonceKey) {
        self.singles.prefetch_key(key);
    }

    /// Whether `slot`, which must be an entry of `key`, is its first or second. It reads no entry.
    pub fn is_first_or_second(&self, key: NonceKey, slot: Slot) -> bool {
        self.sessions.get(&key).is_none_or(|slots| slots.values().take(2).any(|other| *other == slot))
    }

    fn find_single(&self, key: NonceKey, entries: &Arena<Entry>) -> Option<Slot> {
        self.singles.find_slots(key).find(|slot| entries[*slot].transaction.get_nonce_key() == key)
    }

    pub fn find_exact(&self, key: NonceKey, valid_from: Timestamp, entries: &Arena<Entry>) -> Option<Slot> {
        match self.find_single(key, entries) {
            Some(slot) => (entries[slot].valid_from == valid_from).then_some(slot),
            None => self.sessions.get(&key)?.get(&valid_from).copied(),
        }
    }

    /// Returns the first entry of `key` whose `valid_from` is above `floor`.
    pub fn find_next(&self, key: NonceKey, floor: Option<Timestamp>, entries: &Arena<Entry>) -> Option<Slot> {
        if let Some(slot) = self.find_single(key, entries) {
            return (Some(entries[slot].valid_from) > floor).then_some(slot);
        }
        let slots = self.sessions.get(&key)?;
        let next = match floor {
            Some(floor) => slots.range((Excluded(floor), Unbounded)).next(),
            None => slots.first_key_value(),
        };
        next.map(|(_, slot)| *slot)
    }

    /// The index must have no entry with the same nonce, or with the same session and `valid_from`.
    pub fn insert_slot(&mut self, slot: Slot, entries: &Arena<Entry>) {
        let Entry { ref transaction, valid_from, .. } = entries[slot];
        let key = transaction.get_nonce_key();
        if let Some(slots) = self.sessions.get_mut(&key) {
            slots.insert(valid_from, slot);
        } else if let Some(other_slot) = self.find_single(key, entries) {
            self.singles.remove_slot(key, other_slot);
            let slots = self.sessions.entry(key).or_default();
            slots.extend([(entries[other_slot].valid_from, other_slot), (valid_from, slot)]);
        } else {
            self.singles.insert_slot(key, slot);
        }
    }

    pub fn remove_slot(&mut self, slot: Slot, entry: &Entry) {
        let key = entry.transaction.get_nonce_key();
        let Some(slots) = self.sessions.get_mut(&key) else { return self.singles.remove_slot(key, slot) };
        slots.remove(&entry.valid_from);
        if slots.is_empty() {
            self.sessions.remove(&key);
        }
    }
}
