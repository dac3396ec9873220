//! A multimap from 32-bit fingerprints to slots, with linear probing.
//!
//! Unlike `hashbrown`, it keeps a lookup within one cache line in most cases, and can prefetch that line.

use prefetch_index::prefetch_index;

use crate::record::{SENTINEL, Slot};

/// The table has twice as many buckets as elements after a resize, and resizes at this load.
const MAX_LOAD_PERCENT: usize = 75;

#[derive(Clone)]
pub(crate) struct SlotTable {
    /// `(fingerprint, slot)`, so that resizing reads no record. `SENTINEL` marks an empty bucket.
    buckets: Vec<(u32, Slot)>,
    element_count: usize,
}

impl SlotTable {
    pub fn with_capacity(element_count: usize) -> Self {
        Self { buckets: vec![(0, SENTINEL); 2 * element_count], element_count: 0 }
    }

    pub fn get_element_count(&self) -> usize {
        self.element_count
    }

    fn get_home_index(&self, fingerprint: u32) -> usize {
        ((u64::from(fingerprint) * self.buckets.len() as u64) >> 32) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.buckets.len() { 0 } else { index + 1 }
    }

    /// Returns the first bucket in the probe sequence that is empty or whose slot satisfies `is_match`.
    fn find_index(&self, fingerprint: u32, is_match: impl Fn(Slot) -> bool) -> usize {
        let mut index = self.get_home_index(fingerprint);
        while let Some(&(stored, slot)) = self.buckets.get(index)
            && slot != SENTINEL
            && !(stored == fingerprint && is_match(slot))
        {
            index = self.get_next_index(index);
        }
        index
    }

    pub fn prefetch_bucket(&self, fingerprint: u32) {
        let index = self.get_home_index(fingerprint);
        prefetch_index(&self.buckets, index);
        prefetch_index(&self.buckets, index + 3);
    }

    pub fn find_slot(&self, fingerprint: u32, is_match: impl Fn(Slot) -> bool) -> Option<Slot> {
        let &(_, slot) = self.buckets.get(self.find_index(fingerprint, is_match))?;
        (slot != SENTINEL).then_some(slot)
    }

    pub fn insert_slot(&mut self, fingerprint: u32, slot: Slot) {
        if (self.element_count + 1) * 100 > self.buckets.len() * MAX_LOAD_PERCENT {
            let old_table = std::mem::replace(self, Self::with_capacity(self.element_count + 1));
            for (fingerprint, slot) in old_table.buckets.into_iter().filter(|bucket| bucket.1 != SENTINEL) {
                self.insert_slot(fingerprint, slot);
            }
        }
        let index = self.find_index(fingerprint, |_| false);
        self.buckets[index] = (fingerprint, slot);
        self.element_count += 1;
    }

    /// Moves later elements of the probe sequence back, so that deletions leave no tombstones.
    pub fn remove_slot(&mut self, fingerprint: u32, slot: Slot) {
        let mut empty_index = self.find_index(fingerprint, |stored| stored == slot);
        assert_eq!(self.buckets[empty_index].1, slot, "every stored key is indexed");
        let mut index = self.get_next_index(empty_index);
        while self.buckets[index].1 != SENTINEL {
            let home_index = self.get_home_index(self.buckets[index].0);
            // The wrapping differences have the same order as the cyclic distances to `index`.
            if index.wrapping_sub(home_index) >= index.wrapping_sub(empty_index) {
                self.buckets[empty_index] = self.buckets[index];
                empty_index = index;
            }
            index = self.get_next_index(index);
        }
        self.buckets[empty_index].1 = SENTINEL;
        self.element_count -= 1;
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

        /// Only 8 fingerprints, so that probe sequences collide and wrap around the end of the table.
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
