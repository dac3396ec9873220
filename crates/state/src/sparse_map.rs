//! Lookups by index in the changes of undecided blocks. Those have left the processor's caches when a descendant reads
//! them, so both kinds avoid dependent cache misses; see `journal/one-state-pipeline.md`.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;

use hashbrown::DefaultHashBuilder;
use jonquil_types::probing::{Cell, Table};

use crate::record::Slot;

/// A part of a list that ascends by index. It is not empty.
pub(crate) trait IndexedBatch {
    fn get_indexes(&self) -> &[u32];
}

/// Returns for each of the ascending `indexes` the batch and the offset that has it, in the last of `lists` that does.
/// It merges, and takes no branch that depends on a comparison.
pub(crate) fn join_indexes<'a, B: IndexedBatch>(
    indexes: &[u32],
    lists: impl Iterator<Item = &'a [B]>,
) -> Vec<(Option<&'a B>, usize)> {
    let mut found = vec![(None, 0); indexes.len()];
    let Some(&first_index) = indexes.first() else { return found };
    for batches in lists {
        let first_batch = batches.partition_point(|it| it.get_indexes()[0] <= first_index).saturating_sub(1);
        let mut position = 0;
        for batch in &batches[first_batch..] {
            let (Some(next_index), stored) = (indexes.get(position), batch.get_indexes()) else { break };
            let mut offset = stored.partition_point(|index| index < next_index);
            while let (Some(&index), Some(&stored_index)) = (indexes.get(position), stored.get(offset)) {
                found[position] =
                    select_unpredictable(index == stored_index, (Some(batch), offset), found[position]);
                position += usize::from(index <= stored_index);
                offset += usize::from(stored_index <= index);
            }
        }
    }
    found
}

/// A map of fixed capacity whose lookups can be prefetched.
pub(crate) struct SlotMap<V> {
    /// Keeps clients from choosing slots that collide.
    seed: u64,
    table: Table<Bucket<V>>,
}

/// The hash is a bijection of the slot.
#[derive(Clone, Copy)]
struct Bucket<V>(u32, Option<V>);

impl<V: Copy> Cell for Bucket<V> {
    const EMPTY: Self = Self(0, None);

    #[inline]
    fn is_empty(&self) -> bool {
        self.1.is_none()
    }

    #[inline]
    fn get_hash(&self) -> u32 {
        self.0
    }
}

impl<V: Copy> SlotMap<V> {
    pub fn with_capacity(slot_count: usize) -> Self {
        Self { seed: DefaultHashBuilder::default().hash_one(0), table: Table::new(2 * slot_count) }
    }

    #[inline]
    fn hash_slot(&self, slot: Slot) -> u32 {
        let product = (slot ^ (self.seed >> 32) as u32).wrapping_mul(self.seed as u32 | 1);
        (product ^ product >> 16).wrapping_mul(0x9e37_79b9)
    }

    #[inline]
    pub fn prefetch_slot(&self, slot: Slot) {
        self.table.prefetch_cells(self.hash_slot(slot));
    }

    #[inline]
    pub fn find_value(&self, slot: Slot) -> Option<V> {
        self.table.find_items(self.hash_slot(slot)).next()?.1.1
    }

    /// Returns the value of `slot`, which becomes `value` only if it had none.
    #[inline]
    pub fn find_or_insert(&mut self, slot: Slot, value: V) -> V {
        self.find_value(slot).unwrap_or_else(|| {
            self.table.insert_item(Bucket(self.hash_slot(slot), Some(value)));
            value
        })
    }
}
