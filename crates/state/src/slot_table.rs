//! A multimap from 32-bit fingerprints to slots.

use jonquil_types::probing::{Cell, Table};

use crate::record::{SENTINEL, Slot};

/// Has the fingerprint, so that resizing reads no record.
#[derive(Clone, Copy)]
struct Bucket {
    fingerprint: u32,
    slot: Slot,
}

#[derive(Clone)]
pub(crate) struct SlotTable(Table<Bucket>);

impl Cell for Bucket {
    const EMPTY: Self = Self { fingerprint: 0, slot: SENTINEL };
    const PREFETCH_COUNT: usize = 3;

    #[inline]
    fn is_empty(&self) -> bool {
        self.slot == SENTINEL
    }

    #[inline]
    fn get_hash(&self) -> u32 {
        self.fingerprint
    }
}

impl SlotTable {
    pub fn with_capacity(element_count: usize) -> Self {
        Self(Table::new(2 * element_count))
    }

    pub fn get_element_count(&self) -> usize {
        self.0.get_item_count()
    }

    #[inline]
    pub fn prefetch_bucket(&self, fingerprint: u32) {
        self.0.prefetch_cells(fingerprint);
    }

    #[inline]
    pub fn find_slot(&self, fingerprint: u32, is_match: impl Fn(Slot) -> bool) -> Option<Slot> {
        self.0.find_items(fingerprint).map(|(_, bucket)| bucket.slot).find(|slot| is_match(*slot))
    }

    /// As `find_slot` if a slot is known to match. It calls `is_match` only if several have `fingerprint`.
    #[inline]
    pub fn get_slot(&self, fingerprint: u32, is_match: impl Fn(Slot) -> bool) -> Slot {
        let slots = self.0.find_items(fingerprint).map(|(_, bucket)| bucket.slot);
        slots
            .reduce(|slot, other| if is_match(slot) { slot } else { other })
            .expect("a present key is indexed")
    }

    #[inline]
    pub fn insert_slot(&mut self, fingerprint: u32, slot: Slot) {
        if self.0.is_full() {
            self.0.resize_cells(2 * (self.get_element_count() + 1));
        }
        self.0.insert_item(Bucket { fingerprint, slot });
    }

    /// Makes room for `count` insertions. It grows faster than they do, which suits a table that lives for one block.
    #[inline]
    pub fn reserve_slots(&mut self, count: usize) {
        let element_count = self.get_element_count();
        if 2 * (element_count + count) > self.0.get_cell_count() {
            self.0.resize_cells(6 * element_count + 2 * count + 64);
        }
    }

    pub fn remove_slot(&mut self, fingerprint: u32, slot: Slot) {
        let found = self.0.find_items(fingerprint).find(|(_, bucket)| bucket.slot == slot);
        self.0.remove_item(found.expect("every stored key is indexed").0);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..Default::default()
        })]

        /// There are only 8 fingerprints, so that probe sequences collide and wrap around the end of the table.
        #[test]
        fn table_matches_set(slots in prop::collection::vec(1..40u32, 0..200)) {
            let get_fingerprint = |slot: Slot| !((slot % 8) << 29);
            let (mut table, mut expected) = (SlotTable::with_capacity(0), std::collections::BTreeSet::new());
            for slot in slots {
                if expected.insert(slot) {
                    table.insert_slot(get_fingerprint(slot), slot);
                } else {
                    expected.remove(&slot);
                    table.remove_slot(get_fingerprint(slot), slot);
                }
                prop_assert_eq!(table.get_element_count(), expected.len());
                for slot in 1..40 {
                    let found = table.find_slot(get_fingerprint(slot), |stored| stored == slot);
                    prop_assert_eq!(found, expected.get(&slot).copied());
                }
            }
        }
    }
}
