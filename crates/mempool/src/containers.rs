//! Containers that grow in small steps, so that no insertion moves a million entries.

use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use foldhash::quality::FixedState;
use jonquil_types::probing::{Cell, Table};
use prefetch_index::prefetch_index;

pub const SHARD_COUNT: usize = 256;
const PAGE_LENGTH: usize = 4096;
/// Insertions between the prefetch of a vacant slot and its use.
const PREFETCH_DISTANCE: Slot = 4;
/// An arena grows while it has fewer vacant slots than one in this many, which bounds the mean search for one.
const MAX_SLOTS_PER_VACANCY: usize = 8;
const CACHE_LINE_BYTES: usize = 64;
const MIN_CELL_COUNT: usize = 8;

/// Position of a value in an [`Arena`].
pub type Slot = u32;

/// A table inside the shard uses the low 32 bits of `hash`.
pub fn get_shard_index(hash: u64) -> usize {
    (hash >> 40) as usize % SHARD_COUNT
}

/// Values at stable slots. Indexing a vacant slot is a bug and panics.
///
/// Slots are assigned in cyclic order, so values that are inserted together are adjacent in memory.
pub struct Arena<T> {
    pages: Vec<Vec<ArenaCell<T>>>,
    /// One bit per slot.
    vacancy_words: Vec<u64>,
    /// The index in `vacancy_words` at which the search for a vacant slot continues.
    next_word_index: usize,
    vacant_count: usize,
    slot_count: usize,
}

#[repr(C)]
struct ArenaCell<T> {
    /// The base address for a prefetch by byte offset.
    start: [u8; 0],
    value: Option<T>,
}

impl<T> Arena<T> {
    pub fn new() -> Self {
        Self {
            pages: Vec::new(),
            vacancy_words: Vec::new(),
            next_word_index: 0,
            vacant_count: 0,
            slot_count: 0,
        }
    }

    pub fn get_count(&self) -> usize {
        self.slot_count - self.vacant_count
    }

    /// Returns the number of occupied and vacant slots.
    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    /// Returns `None` if `slot` is vacant.
    #[inline]
    pub fn find_value(&self, slot: Slot) -> Option<&T> {
        self.pages[slot as usize / PAGE_LENGTH][slot as usize % PAGE_LENGTH].value.as_ref()
    }

    #[inline]
    pub fn insert_value(&mut self, value: T) -> Slot {
        let slot = if self.vacant_count * MAX_SLOTS_PER_VACANCY > self.slot_count {
            self.take_vacant_slot()
        } else {
            self.append_slot()
        };
        *self.get_cell(slot) = Some(value);
        slot
    }

    fn take_vacant_slot(&mut self) -> Slot {
        while self.vacancy_words[self.next_word_index] == 0 {
            self.next_word_index = (self.next_word_index + 1) % self.vacancy_words.len();
        }
        let word = &mut self.vacancy_words[self.next_word_index];
        let slot = self.next_word_index as Slot * u64::BITS + word.trailing_zeros();
        *word &= *word - 1;
        self.vacant_count -= 1;
        self.prefetch_value((slot + PREFETCH_DISTANCE).min(self.slot_count as Slot - 1));
        slot
    }

    fn append_slot(&mut self) -> Slot {
        if self.slot_count.is_multiple_of(PAGE_LENGTH) {
            self.pages.push(Vec::new());
        }
        self.pages[self.slot_count / PAGE_LENGTH].push(ArenaCell { start: [], value: None });
        self.slot_count += 1;
        self.vacancy_words.resize(self.slot_count.div_ceil(u64::BITS as usize), 0);
        (self.slot_count - 1) as Slot
    }

    #[inline]
    pub fn remove_value(&mut self, slot: Slot) -> T {
        self.vacancy_words[(slot / u64::BITS) as usize] |= 1 << (slot % u64::BITS);
        self.vacant_count += 1;
        self.get_cell(slot).take().expect("slot is occupied")
    }

    #[inline]
    pub fn prefetch_value(&self, slot: Slot) {
        let start = self.pages[slot as usize / PAGE_LENGTH][slot as usize % PAGE_LENGTH].start.as_slice();
        let size = size_of::<ArenaCell<T>>();
        (0..size.div_ceil(CACHE_LINE_BYTES))
            .for_each(|index| prefetch_index(start, index * CACHE_LINE_BYTES));
        prefetch_index(start, size - 1);
    }

    #[inline]
    fn get_cell(&mut self, slot: Slot) -> &mut Option<T> {
        &mut self.pages[slot as usize / PAGE_LENGTH][slot as usize % PAGE_LENGTH].value
    }
}

impl<T> Index<Slot> for Arena<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: Slot) -> &T {
        self.find_value(slot).expect("slot is occupied")
    }
}

impl<T> IndexMut<Slot> for Arena<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.get_cell(slot).as_mut().expect("slot is occupied")
    }
}

/// A multiset whose items keep the low 32 bits of their hash.
pub struct ShardedTable<T> {
    shards: Vec<Table<T>>,
    hasher: FixedState,
}

/// The shard of an item, and its index there. It is valid until the next insertion or removal.
pub type CellIndex = (usize, usize);

impl<T: Cell> ShardedTable<T> {
    pub fn new(seed: u64) -> Self {
        Self { shards: vec![Table::new(0); SHARD_COUNT], hasher: FixedState::with_seed(seed) }
    }

    #[inline]
    pub fn hash_key(&self, key: impl Hash) -> u64 {
        self.hasher.hash_one(key)
    }

    #[inline]
    pub fn prefetch_cells(&self, hash: u64) {
        self.shards[get_shard_index(hash)].prefetch_cells(hash as u32);
    }

    #[inline]
    pub fn find_items(&self, hash: u64) -> impl Iterator<Item = (CellIndex, T)> {
        let shard_index = get_shard_index(hash);
        self.shards[shard_index]
            .find_items(hash as u32)
            .map(move |(index, item)| ((shard_index, index), item))
    }

    #[inline]
    pub fn insert_item(&mut self, hash: u64, item: T) {
        let shard_index = get_shard_index(hash);
        let shard = &mut self.shards[shard_index];
        // At half of the cells a probe is short, and rarely leaves the prefetched cache lines.
        if 2 * shard.get_item_count() >= shard.get_cell_count() {
            // Different sizes, so that the shards do not all grow within one block.
            let cell_count = shard.get_cell_count() * (3 * SHARD_COUNT + shard_index) / (2 * SHARD_COUNT);
            shard.resize_cells(cell_count.max(MIN_CELL_COUNT));
        }
        shard.insert_item(item);
    }

    #[inline]
    pub fn replace_item(&mut self, (shard_index, index): CellIndex, item: T) {
        self.shards[shard_index].replace_item(index, item);
    }

    #[inline]
    pub fn remove_item(&mut self, (shard_index, index): CellIndex) {
        self.shards[shard_index].remove_item(index);
    }
}

/// Multimap from a key to slots, in 8 bytes per entry.
///
/// It stores a keyed 32-bit fingerprint in place of the key, so a resize reads no transaction. A lookup
/// may therefore return slots of other keys: the caller compares the real key.
pub struct SlotIndex(ShardedTable<IndexCell>);

#[derive(Clone, Copy)]
struct IndexCell {
    fingerprint: u32,
    slot: Slot,
}

impl Cell for IndexCell {
    const EMPTY: Self = Self { fingerprint: 0, slot: Slot::MAX };

    #[inline]
    fn is_empty(&self) -> bool {
        self.slot == Slot::MAX
    }

    #[inline]
    fn get_hash(&self) -> u32 {
        self.fingerprint
    }
}

impl SlotIndex {
    pub fn new(seed: u64) -> Self {
        Self(ShardedTable::new(seed))
    }

    #[inline]
    pub fn prefetch_key(&self, key: impl Hash) {
        self.0.prefetch_cells(self.0.hash_key(key));
    }

    #[inline]
    pub fn find_slots<K: Hash>(&self, key: K) -> impl Iterator<Item = Slot> {
        self.0.find_items(self.0.hash_key(key)).map(|(_, cell)| cell.slot)
    }

    pub fn insert_slot(&mut self, key: impl Hash, slot: Slot) {
        let hash = self.0.hash_key(key);
        self.0.insert_item(hash, IndexCell { fingerprint: hash as u32, slot });
    }

    pub fn remove_slot(&mut self, key: impl Hash, slot: Slot) {
        let found = self.0.find_items(self.0.hash_key(key)).find(|(_, cell)| cell.slot == slot);
        self.0.remove_item(found.expect("slot is indexed under key").0);
    }
}

/// A keyed hash that stands for a key of a [`SumTable`]. Keys whose hashes collide share one sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SumKey(u64);

/// One sum per key. A sum of zero takes no space.
pub struct SumTable(ShardedTable<SumCell>);

#[derive(Clone, Copy)]
struct SumCell {
    key: SumKey,
    sum: u128,
}

impl Cell for SumCell {
    const EMPTY: Self = Self { key: SumKey(0), sum: 0 };

    #[inline]
    fn is_empty(&self) -> bool {
        self.sum == 0
    }

    #[inline]
    fn get_hash(&self) -> u32 {
        self.key.0 as u32
    }
}

impl SumTable {
    pub fn new(seed: u64) -> Self {
        Self(ShardedTable::new(seed))
    }

    pub fn hash_key(&self, key: impl Hash) -> SumKey {
        SumKey(self.0.hash_key(key))
    }

    pub fn prefetch_key(&self, key: SumKey) {
        self.0.prefetch_cells(key.0);
    }

    fn find_cell(&self, key: SumKey) -> Option<(CellIndex, SumCell)> {
        self.0.find_items(key.0).find(|(_, cell)| cell.key == key)
    }

    pub fn count_keys(&self) -> usize {
        self.0.shards.iter().map(Table::get_item_count).sum()
    }

    pub fn get_sum(&self, key: SumKey) -> u128 {
        self.find_cell(key).map_or(0, |(_, cell)| cell.sum)
    }

    /// `amount` must not be zero.
    pub fn add_amount(&mut self, key: SumKey, amount: u64) {
        match self.find_cell(key) {
            Some((index, cell)) => {
                self.0.replace_item(index, SumCell { key, sum: cell.sum + u128::from(amount) })
            }
            None => self.0.insert_item(key.0, SumCell { key, sum: amount.into() }),
        }
    }

    /// Reverts one call of [`Self::add_amount`].
    pub fn subtract_amount(&mut self, key: SumKey, amount: u64) {
        let (index, cell) = self.find_cell(key).expect("amount was added under key");
        match cell.sum - u128::from(amount) {
            0 => self.0.remove_item(index),
            sum => self.0.replace_item(index, SumCell { key, sum }),
        }
    }
}
