//! Containers that grow in small steps, so that no insertion moves a million entries.

use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use foldhash::quality::FixedState;
use hashbrown::HashTable;
use jonquil_types::probing::{Cell, Table};
use prefetch_index::prefetch_index;

pub const SHARD_COUNT: usize = 256;
const PAGE_LENGTH: usize = 4096;
/// Insertions between the prefetch of a vacant slot and its use.
const PREFETCH_DISTANCE: usize = 4;
const MIN_CELL_COUNT: usize = 8;

/// Position of a value in an [`Arena`].
pub type Slot = u32;

/// A table inside the shard uses the low 32 bits of `hash`.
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

    /// Returns the number of occupied and vacant slots.
    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    /// Returns `None` if `slot` is vacant.
    pub fn find_value(&self, slot: Slot) -> Option<&T> {
        self.pages[slot as usize / PAGE_LENGTH][slot as usize % PAGE_LENGTH].as_ref()
    }

    pub fn insert_value(&mut self, value: T) -> Slot {
        if let Some(slot) = self.vacant_slots.pop() {
            *self.get_cell(slot) = Some(value);
            self.vacant_slots.iter().nth_back(PREFETCH_DISTANCE).inspect(|slot| self.prefetch_value(**slot));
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

    pub fn prefetch_value(&self, slot: Slot) {
        let (page, index) = (&self.pages[slot as usize / PAGE_LENGTH], slot as usize % PAGE_LENGTH);
        // The value may extend into the cache line in which the next one starts.
        prefetch_index(page, index);
        prefetch_index(page, index + 1);
    }

    fn get_cell(&mut self, slot: Slot) -> &mut Option<T> {
        &mut self.pages[slot as usize / PAGE_LENGTH][slot as usize % PAGE_LENGTH]
    }
}

impl<T> Index<Slot> for Arena<T> {
    type Output = T;

    fn index(&self, slot: Slot) -> &T {
        self.find_value(slot).expect("slot is occupied")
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
    shards: Vec<Table<IndexCell>>,
    hasher: FixedState,
}

#[derive(Clone, Copy)]
struct IndexCell {
    fingerprint: u32,
    slot: Slot,
}

impl Cell for IndexCell {
    const EMPTY: Self = Self { fingerprint: 0, slot: Slot::MAX };

    fn is_empty(&self) -> bool {
        self.slot == Slot::MAX
    }

    fn get_hash(&self) -> u32 {
        self.fingerprint
    }
}

impl SlotIndex {
    pub fn new(seed: u64) -> Self {
        Self { shards: vec![Table::new(0); SHARD_COUNT], hasher: FixedState::with_seed(seed) }
    }

    fn locate_key(&self, key: impl Hash) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        (get_shard_index(hash), hash as u32)
    }

    pub fn prefetch_key(&self, key: impl Hash) {
        let (shard_index, fingerprint) = self.locate_key(key);
        self.shards[shard_index].prefetch_cells(fingerprint);
    }

    pub fn find_slots<K: Hash>(&self, key: K) -> impl Iterator<Item = Slot> {
        let (shard_index, fingerprint) = self.locate_key(key);
        self.shards[shard_index].find_items(fingerprint).map(|(_, cell)| cell.slot)
    }

    pub fn insert_slot(&mut self, key: impl Hash, slot: Slot) {
        let (shard_index, fingerprint) = self.locate_key(key);
        let shard = &mut self.shards[shard_index];
        if shard.is_full() {
            // Different sizes, so that the shards do not all grow within one block.
            let cell_count = shard.get_cell_count() * (2 * SHARD_COUNT + shard_index) / SHARD_COUNT;
            shard.resize_cells(cell_count.max(MIN_CELL_COUNT));
        }
        shard.insert_item(IndexCell { fingerprint, slot });
    }

    pub fn remove_slot(&mut self, key: impl Hash, slot: Slot) {
        let (shard_index, fingerprint) = self.locate_key(key);
        let shard = &mut self.shards[shard_index];
        let found = shard.find_items(fingerprint).find(|(_, cell)| cell.slot == slot);
        shard.remove_item(found.expect("slot is indexed under key").0);
    }
}

/// A keyed hash that stands for a key of a [`SumTable`]. Keys whose hashes collide share one sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SumKey(u64);

/// One sum per key. A sum of zero takes no space.
pub struct SumTable {
    shards: Vec<HashTable<(SumKey, u128)>>,
    hasher: FixedState,
}

impl SumTable {
    pub fn new(seed: u64) -> Self {
        Self { shards: vec![HashTable::new(); SHARD_COUNT], hasher: FixedState::with_seed(seed) }
    }

    pub fn hash_key(&self, key: impl Hash) -> SumKey {
        SumKey(self.hasher.hash_one(key))
    }

    pub fn get_sum(&self, key: SumKey) -> u128 {
        self.shards[get_shard_index(key.0)].find(key.0, |item| item.0 == key).map_or(0, |item| item.1)
    }

    /// `amount` must not be zero.
    pub fn add_amount(&mut self, key: SumKey, amount: u64) {
        let entry = self.shards[get_shard_index(key.0)].entry(key.0, |item| item.0 == key, |item| item.0.0);
        entry.or_insert((key, 0)).get_mut().1 += u128::from(amount);
    }

    /// Reverts one call of [`Self::add_amount`].
    pub fn subtract_amount(&mut self, key: SumKey, amount: u64) {
        let entry = self.shards[get_shard_index(key.0)].find_entry(key.0, |item| item.0 == key);
        let mut entry = entry.expect("amount was added under key");
        entry.get_mut().1 -= u128::from(amount);
        if entry.get().1 == 0 {
            entry.remove();
        }
    }
}
