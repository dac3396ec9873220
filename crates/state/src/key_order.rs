//! How a block's writes change the order of the committed keys.
//!
//! Most keys are never iterated over in the block that inserts or deletes them. So a write only logs its entry,
//! and an iteration first sorts in the logged entries that can have its prefix.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashMap;

use crate::entry_cache::{EntryCache, EntryIndex, Status};
use crate::record::{OrderedKey, SENTINEL, Slot};
use crate::state::State;

/// The log has one list for each hash value of this many leading key bytes.
const GROUP_PREFIX_BYTES: usize = 4;
const GROUP_COUNT: usize = 1 << 10;

pub(crate) struct KeyOrder {
    /// The entries that iteration does not find in the key list: new keys, and keys with a skip link that
    /// were written again.
    insertions: BTreeMap<OrderedKey, EntryIndex>,
    /// Maps a slot whose key was deleted to a later slot. Iteration skips all slots in between.
    /// Atomic only so that the helper threads can share the finished builder.
    skip_links: HashMap<Slot, AtomicU32>,
    /// An entry that has become present or absent, and the index of the previous element of its group.
    log: Vec<(EntryIndex, Option<u32>)>,
    /// The last unsorted element of each group in `log`.
    last_elements: Vec<Option<u32>>,
}

fn compute_group(key: &[u8]) -> usize {
    let prefix = u32::from_le_bytes(key.first_chunk::<GROUP_PREFIX_BYTES>().copied().unwrap_or_default());
    (prefix.wrapping_mul(0x9e37_79b1) >> (u32::BITS - GROUP_COUNT.ilog2())) as usize
}

impl KeyOrder {
    pub fn with_capacity(change_count: usize) -> Self {
        Self {
            insertions: BTreeMap::new(),
            skip_links: HashMap::new(),
            log: Vec::with_capacity(change_count),
            last_elements: vec![None; GROUP_COUNT],
        }
    }

    pub fn log_presence_change(&mut self, key: &[u8], index: EntryIndex) {
        let previous = self.last_elements[compute_group(key)].replace(self.log.len() as u32);
        self.log.push((index, previous));
    }

    /// Prepares [`Self::iter_entries`] for the keys with `prefix`.
    pub fn sort_in_changes(&mut self, state: &State, cache: &EntryCache, prefix: &[u8]) {
        let group = compute_group(prefix);
        for group in if prefix.len() < GROUP_PREFIX_BYTES { 0..GROUP_COUNT } else { group..group + 1 } {
            let mut element = self.last_elements[group].take();
            while let Some((index, previous)) = element.map(|element| self.log[element as usize]) {
                self.sort_in_entry(state, cache, index);
                element = previous;
            }
        }
    }

    fn sort_in_entry(&mut self, state: &State, cache: &EntryCache, index: EntryIndex) {
        let entry = cache.get_entry(index);
        let listed_slot = entry.slot.filter(|slot| !self.skip_links.contains_key(slot));
        match (listed_slot, entry.status) {
            (Some(slot), Status::Absent) => {
                self.skip_links.insert(slot, AtomicU32::new(state.records.get_record(slot).next));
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
        cache: &'a EntryCache<'a>,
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
                return Some((cache.get_key(entry), cache.get_value(entry)));
            }
            let record = committed?;
            slot = record.next;
            Some((
                record.key,
                cache.find_entry(record.key).map_or(record.value, |entry| cache.get_value(entry)),
            ))
        })
    }

    /// Returns the first slot in key order, from `first` on, that has no skip link; compresses the path.
    fn skip_deleted(&self, first: Slot) -> Slot {
        let mut live_slot = first;
        while let Some(link) = self.skip_links.get(&live_slot) {
            live_slot = link.load(Relaxed);
        }
        let mut slot = first;
        while let Some(link) = self.skip_links.get(&slot) {
            slot = link.load(Relaxed);
            link.store(live_slot, Relaxed);
        }
        live_slot
    }
}
