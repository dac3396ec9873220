//! How a block's writes change the order of the committed keys.
//!
//! Most keys are never iterated over in the block that inserts or deletes them. So a write only logs its entry,
//! and an iteration first sorts in the logged entries that can have its prefix.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::mem::replace;

use hashbrown::HashMap;

use crate::entry_cache::{EntryCache, EntryIndex, Status};
use crate::record::{OrderedKey, SENTINEL, Slot};
use crate::state::State;

/// The log has one list for each hash value of this many leading key bytes, and one for each first byte.
const GROUP_PREFIX_BYTES: usize = 12;
const MIN_GROUP_COUNT: usize = 256;
const MAX_GROUP_COUNT: usize = 1 << 14;

/// The index of an element of the log plus 1; 0 ends a list.
type ElementNumber = u32;

pub(crate) struct KeyOrder {
    /// The entries that iteration does not find in the key list: new keys, and keys with a skip link that
    /// were written again.
    insertions: BTreeMap<OrderedKey, EntryIndex>,
    /// Maps a slot whose key was deleted to a later slot. Iteration skips all slots in between.
    skip_links: HashMap<Slot, Cell<Slot>>,
    /// An entry that has become present or absent, and the previous elements of its group and of its first byte.
    log: Vec<(EntryIndex, [ElementNumber; 2])>,
    /// The last unsorted element of each group, and of each first byte.
    last_elements: [Vec<ElementNumber>; 2],
}

impl KeyOrder {
    pub fn with_capacity(change_count: usize) -> Self {
        let group_count = change_count.clamp(MIN_GROUP_COUNT, MAX_GROUP_COUNT);
        Self {
            insertions: BTreeMap::new(),
            skip_links: HashMap::new(),
            log: Vec::with_capacity(change_count),
            last_elements: [vec![0; group_count], vec![0; 1 << u8::BITS]],
        }
    }

    /// Colliding prefixes cost at most the sorting of all changes, so the hash needs no key.
    #[inline]
    fn compute_group(&self, key: &[u8]) -> Option<usize> {
        let words = key.first_chunk::<GROUP_PREFIX_BYTES>()?.as_chunks().0.iter();
        let hash = words.fold(0u64, |hash, word| {
            (hash.rotate_left(32) ^ u64::from(u32::from_be_bytes(*word))).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        });
        Some((((hash >> 32) * self.last_elements[0].len() as u64) >> 32) as usize)
    }

    #[inline]
    pub fn log_presence_change(&mut self, key: &[u8], index: EntryIndex) {
        let (group, number) = (self.compute_group(key).unwrap_or(0), self.log.len() as u32 + 1);
        let [by_group, by_byte] = &mut self.last_elements;
        let previous =
            [replace(&mut by_group[group], number), replace(&mut by_byte[usize::from(key[0])], number)];
        self.log.push((index, previous));
    }

    /// Prepares [`Self::iter_entries`] for the keys with `prefix`.
    pub fn sort_in_changes(&mut self, state: &State, cache: &EntryCache, prefix: &[u8]) {
        let (kind, lists) = match (self.compute_group(prefix), prefix.first()) {
            (Some(group), _) => (0, group..=group),
            (None, Some(&byte)) => (1, byte.into()..=byte.into()),
            (None, None) => (1, 0..=u8::MAX.into()),
        };
        for list in lists {
            let mut number = std::mem::take(&mut self.last_elements[kind][list]);
            while let Some((index, previous)) =
                number.checked_sub(1).map(|element| self.log[element as usize])
            {
                self.sort_in_entry(state, cache, index);
                number = previous[kind];
            }
        }
    }

    fn sort_in_entry(&mut self, state: &State, cache: &EntryCache, index: EntryIndex) {
        let entry = cache.get_entry(index);
        let listed_slot = entry.slot.filter(|slot| !self.skip_links.contains_key(slot));
        match (listed_slot, entry.status) {
            (Some(slot), Status::Absent) => {
                self.skip_links.insert(slot, Cell::new(state.records.get_record(slot).next));
            }
            (Some(_), _) => {}
            (None, Status::Absent) => _ = self.insertions.remove(&OrderedKey::new(cache.get_key(entry))),
            (None, _) => _ = self.insertions.insert(OrderedKey::new(cache.get_key(entry)), index),
        }
    }

    /// Returns the entries from `start` on. Those past the last prefix of `sort_in_changes` may be stale.
    pub fn iter_entries<'a>(
        &'a self,
        state: &'a State,
        cache: &'a EntryCache,
        start: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let mut slot = state.records.get_record(state.find_predecessor(start)).next;
        let insertions = self.insertions.range(OrderedKey::new(start)..);
        let mut insertions = insertions.map(|(_, &index)| cache.get_entry(index)).peekable();
        std::iter::from_fn(move || {
            slot = self.skip_deleted(slot);
            let committed = (slot != SENTINEL).then(|| state.records.get_record(slot));
            let insertion =
                insertions.next_if(|entry| committed.is_none_or(|record| cache.get_key(entry) < record.key));
            if let Some(entry) = insertion {
                return Some((cache.get_key(entry), cache.get_bytes(entry.value)));
            }
            let record = committed?;
            slot = record.next;
            Some((
                record.key,
                cache
                    .find_entry(record.key)
                    .and_then(|entry| cache.get_value(state, entry))
                    .unwrap_or(record.value),
            ))
        })
    }

    /// Returns the first slot in key order, from `first` on, that has no skip link; compresses the path.
    fn skip_deleted(&self, first: Slot) -> Slot {
        let mut live_slot = first;
        while let Some(link) = self.skip_links.get(&live_slot) {
            live_slot = link.get();
        }
        let mut slot = first;
        while let Some(link) = self.skip_links.get(&slot) {
            slot = link.get();
            link.set(live_slot);
        }
        live_slot
    }
}
