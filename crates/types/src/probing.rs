//! A hash table with linear probing. Unlike `hashbrown`, it can prefetch the one cache line that a lookup
//! reads, which lets a batch of lookups overlap their cache misses.

use std::iter;

use prefetch_index::prefetch_index;

pub trait Cell: Copy {
    const EMPTY: Self;
    /// A prefetch covers the home cell and this many cells after it, which span at most one cache line.
    const PREFETCH_COUNT: usize = 64 / size_of::<Self>();

    fn is_empty(&self) -> bool;

    /// Must be keyed and uniform.
    fn get_hash(&self) -> u32;
}

/// A multiset. At least a quarter of the cells are empty, so every probe ends.
#[derive(Clone)]
pub struct Table<T> {
    cells: Vec<T>,
    item_count: usize,
}

impl<T: Cell> Table<T> {
    pub fn new(cell_count: usize) -> Self {
        Self { cells: vec![T::EMPTY; cell_count], item_count: 0 }
    }

    pub fn get_cell_count(&self) -> usize {
        self.cells.len()
    }

    pub fn get_item_count(&self) -> usize {
        self.item_count
    }

    /// Moves the items to `cell_count` cells, which they must not fill.
    pub fn resize_cells(&mut self, cell_count: usize) {
        std::mem::replace(self, Self::new(cell_count)).iter_items().for_each(|item| self.insert_item(item));
    }

    pub fn is_full(&self) -> bool {
        (self.item_count + 1) * 4 > self.cells.len() * 3
    }

    /// Ascends with `hash`, so that copying a table writes sequentially.
    fn get_home_index(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.cells.len() as u64) >> u32::BITS) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.cells.len() { 0 } else { index + 1 }
    }

    #[inline]
    pub fn prefetch_cells(&self, hash: u32) {
        let index = self.get_home_index(hash);
        prefetch_index(&self.cells, index);
        prefetch_index(&self.cells, index + T::PREFETCH_COUNT);
    }

    pub fn iter_items(&self) -> impl Iterator<Item = T> + Clone {
        self.cells.iter().copied().filter(|cell| !cell.is_empty())
    }

    /// Returns the items that have `hash`, each with its index.
    #[inline]
    pub fn find_items(&self, hash: u32) -> impl Iterator<Item = (usize, T)> {
        let mut next_index = self.get_home_index(hash);
        iter::from_fn(move || {
            loop {
                let (index, item) =
                    (next_index, *self.cells.get(next_index).filter(|cell| !cell.is_empty())?);
                next_index = self.get_next_index(index);
                if item.get_hash() == hash {
                    return Some((index, item));
                }
            }
        })
    }

    /// The table must not be full.
    #[inline]
    pub fn insert_item(&mut self, item: T) {
        debug_assert!(!self.is_full());
        let mut index = self.get_home_index(item.get_hash());
        while !self.cells[index].is_empty() {
            index = self.get_next_index(index);
        }
        self.cells[index] = item;
        self.item_count += 1;
    }

    /// `item` must have the hash of the item at `index`.
    #[inline]
    pub fn replace_item(&mut self, index: usize, item: T) {
        self.cells[index] = item;
    }

    /// Moves later items of the probe sequence back, so that no tombstone is needed.
    pub fn remove_item(&mut self, mut vacant_index: usize) {
        let mut index = self.get_next_index(vacant_index);
        while !self.cells[index].is_empty() {
            let home_index = self.get_home_index(self.cells[index].get_hash());
            // The wrapping differences have the same order as the cyclic distances to `index`.
            if index.wrapping_sub(home_index) >= index.wrapping_sub(vacant_index) {
                self.cells[vacant_index] = self.cells[index];
                vacant_index = index;
            }
            index = self.get_next_index(index);
        }
        self.cells[vacant_index] = T::EMPTY;
        self.item_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    impl Cell for (u32, u32) {
        const EMPTY: Self = (0, u32::MAX);

        fn is_empty(&self) -> bool {
            *self == Self::EMPTY
        }

        fn get_hash(&self) -> u32 {
            self.0
        }
    }

    #[test]
    fn random_operations_agree_with_a_list() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut expected) = (Table::new(23), Vec::new());
        for value in 0..20_000 {
            // Few hashes, mostly near the end, so that probe sequences overlap and wrap.
            let hash = u32::MAX - (rng.random_range(0..4_u32).pow(3) << 27);
            let found: Vec<_> = table.find_items(hash).collect();
            assert_eq!(found.len(), expected.iter().filter(|item: &&(u32, u32)| item.0 == hash).count());
            if !table.is_full() && rng.random_ratio(3, 5) {
                table.insert_item((hash, value));
                expected.push((hash, value));
            } else if let Some((index, item)) = found.get(rng.random_range(0..3)) {
                table.remove_item(*index);
                expected.remove(expected.iter().position(|other| other == item).unwrap());
            }
        }
    }
}
