//! Finds the pending transactions that have expired.
//!
//! Nearly all of them commit long before that, so they are only appended to an unordered bucket. A bucket is
//! sorted when the committed time reaches it.

use std::collections::{BTreeMap, BTreeSet};

use jonquil_types::Timestamp;

use crate::containers::Slot;

/// A bucket spans about a second.
const BUCKET_BITS: u32 = 20;
/// The position of a slot that is in `ExpiryIndex::sorted`.
const SORTED_POSITION: u32 = u32::MAX;

#[derive(Default)]
pub struct ExpiryIndex {
    /// No bucket is empty.
    buckets: BTreeMap<u64, Vec<(Timestamp, Slot)>>,
    /// The index of each entry in its bucket, indexed by slot.
    positions: Vec<u32>,
    sorted: BTreeSet<(Timestamp, Slot)>,
}

impl ExpiryIndex {
    pub fn insert_slot(&mut self, expires_at: Timestamp, slot: Slot) {
        let bucket = self.buckets.entry(expires_at.0 >> BUCKET_BITS).or_default();
        self.positions.resize(self.positions.len().max(slot as usize + 1), 0);
        self.positions[slot as usize] = bucket.len() as u32;
        bucket.push((expires_at, slot));
    }

    pub fn remove_slot(&mut self, expires_at: Timestamp, slot: Slot) {
        let (key, position) = (expires_at.0 >> BUCKET_BITS, self.positions[slot as usize]);
        if position == SORTED_POSITION {
            self.sorted.remove(&(expires_at, slot));
            return;
        }
        let bucket = self.buckets.get_mut(&key).expect("slot is in the bucket of expires_at");
        bucket.swap_remove(position as usize);
        if let Some((_, moved_slot)) = bucket.get(position as usize) {
            self.positions[*moved_slot as usize] = position;
        } else if bucket.is_empty() {
            self.buckets.remove(&key);
        }
    }

    /// Sorts at most `max_count` slots of the buckets that `time` has reached.
    pub fn sort_slots(&mut self, time: Timestamp, max_count: usize) {
        for _ in 0..max_count {
            let first = self.buckets.first_key_value().filter(|(key, _)| **key <= time.0 >> BUCKET_BITS);
            let Some(&(expires_at, slot)) = first.and_then(|(_, bucket)| bucket.last()) else { return };
            self.remove_slot(expires_at, slot);
            self.positions[slot as usize] = SORTED_POSITION;
            self.sorted.insert((expires_at, slot));
        }
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        self.buckets.values().flatten().chain(&self.sorted).map(|(_, slot)| *slot)
    }

    /// Whether `sort_slots` or `find_expired` has work at `time`.
    pub fn may_have_expired(&self, time: Timestamp) -> bool {
        self.buckets.keys().next().is_some_and(|key| *key <= time.0 >> BUCKET_BITS)
            || self.find_expired(time).is_some()
    }

    /// Returns a slot that has expired at `time`. It may miss those that `sort_slots` has not reached.
    pub fn find_expired(&self, time: Timestamp) -> Option<Slot> {
        let unsorted = self.buckets.values().next().and_then(|bucket| bucket.last());
        self.sorted.first().into_iter().chain(unsorted).find(|item| item.0 <= time).map(|item| item.1)
    }
}
