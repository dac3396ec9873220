//! Containers that grow in small steps, so that no insertion moves a million entries.

use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use foldhash::quality::FixedState;
use hashbrown::HashTable;

pub const SHARD_COUNT: usize = 256;
const PAGE_LENGTH: usize = 4096;

/// Position of a value in an [`Arena`].
pub type Slot = u32;

/// Uses the bits of `hash` that `HashTable` uses for neither the bucket nor the tag.
pub fn get_shard_index(hash: u64) -> usize {
    (hash >> 40) as usize % SHARD_COUNT
}

/// Values at stable slots. Indexing a vacant slot is a bug and panics.
pub struct Arena<T> {
    pages: Vec<Vec<Option<T>>>,
    vacant_slots: Vec<Slot>,
    slot_count: usize,
}

impl<T> Arena<T> {
    pub fn new() -> Self {
        Self { pages: Vec::new(), vacant_slots: Vec::new(), slot_count: 0 }
    }

    pub fn get_count(&self) -> usize {
        self.slot_count - self.vacant_slots.len()
    }

    pub fn insert_value(&mut self, value: T) -> Slot {
        if let Some(slot) = self.vacant_slots.pop() {
            *self.get_cell(slot) = Some(value);
            return slot;
        }
        if self.slot_count.is_multiple_of(PAGE_LENGTH) {
            self.pages.push(Vec::new());
        }
        self.pages[self.slot_count / PAGE_LENGTH].push(Some(value));
        self.slot_count += 1;
        (self.slot_count - 1) as Slot
    }

    pub fn remove_value(&mut self, slot: Slot) -> T {
        self.vacant_slots.push(slot);
        self.get_cell(slot).take().expect("slot is occupied")
    }

    fn get_cell(&mut self, slot: Slot) -> &mut Option<T> {
        &mut self.pages[slot as usize / PAGE_LENGTH][slot as usize % PAGE_LENGTH]
    }
}

impl<T> Index<Slot> for Arena<T> {
    type Output = T;

    fn index(&self, slot: Slot) -> &T {
        self.pages[slot as usize / PAGE_LENGTH][slot as usize % PAGE_LENGTH]
            .as_ref()
            .expect("slot is occupied")
    }
}

impl<T> IndexMut<Slot> for Arena<T> {
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.get_cell(slot).as_mut().expect("slot is occupied")
    }
}

/// Multimap from a key to slots, in 8 bytes per entry.
///
/// It stores a keyed 32-bit fingerprint in place of the key, so a resize reads no transaction. A lookup
/// may therefore return slots of other keys: the caller compares the real key.
pub struct SlotIndex {
    shards: Vec<HashTable<(u32, Slot)>>,
    hasher: FixedState,
}

fn expand_fingerprint(fingerprint: u32) -> u64 {
    u64::from(fingerprint).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl SlotIndex {
    pub fn new(seed: u64) -> Self {
        Self { shards: vec![HashTable::new(); SHARD_COUNT], hasher: FixedState::with_seed(seed) }
    }

    fn locate_key(&self, key: impl Hash) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        (get_shard_index(hash), hash as u32)
    }

    pub fn find_slots<K: Hash>(&self, key: K) -> impl Iterator<Item = Slot> {
        let (shard_index, fingerprint) = self.locate_key(key);
        let items = self.shards[shard_index].iter_hash(expand_fingerprint(fingerprint));
        items.filter(move |item| item.0 == fingerprint).map(|item| item.1)
    }

    pub fn insert_slot(&mut self, key: impl Hash, slot: Slot) {
        let (shard_index, fingerprint) = self.locate_key(key);
        let hash = expand_fingerprint(fingerprint);
        self.shards[shard_index].insert_unique(hash, (fingerprint, slot), |item| expand_fingerprint(item.0));
    }

    pub fn remove_slot(&mut self, key: impl Hash, slot: Slot) {
        let (shard_index, fingerprint) = self.locate_key(key);
        let entry =
            self.shards[shard_index].find_entry(expand_fingerprint(fingerprint), |item| item.1 == slot);
        entry.expect("slot is indexed under key").remove();
    }
}
