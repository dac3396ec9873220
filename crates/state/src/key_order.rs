//! How a block's writes change the order of its parent's keys.
//!
//! Most keys are never iterated over in the block that inserts or deletes them. So a write only logs its entry,
//! and an iteration first sorts in the logged entries that can have its prefix. Nothing here refers to a slot, because
//! the commit of an ancestor may relink and reuse slots between two iterations.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::mem::replace;
use std::ops::Bound;

use crate::accumulator::ACCUMULATOR_KEY;
use crate::entry_cache::{EntryCache, EntryIndex, Origin};
use crate::index::{KeyHash, hash_key};
use crate::parent_view::{KeyCursor, ParentView};
use crate::record::OrderedKey;
use crate::slot_table::SlotTable;

/// Stepping over a shorter run of deleted keys costs less than the second seek that skips it.
const MIN_GAP_KEY_COUNT: usize = 8;
/// The log has one list for each hash value of this many leading key bytes, and one for each first byte.
const GROUP_PREFIX_BYTES: usize = 12;
const MIN_GROUP_COUNT: usize = 256;
const MAX_GROUP_COUNT: usize = 1 << 14;

/// The index of an element of the log plus 1; 0 ends a list.
type ElementNumber = u32;

pub(crate) struct KeyOrder {
    /// The present entries that the parent lacks, or that are in `hidden_entries`.
    insertions: BTreeMap<OrderedKey, EntryIndex>,
    /// The parent's keys that were deleted at any sort, even if they have been written again: each `EntryIndex` plus 1.
    hidden_entries: SlotTable,
    /// The first and the last key of runs in which all of the parent's keys are hidden, or deleted by an ancestor.
    gaps: BTreeMap<Vec<u8>, Vec<u8>>,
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
            hidden_entries: SlotTable::with_capacity(0),
            gaps: BTreeMap::new(),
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

    fn sort_in_changes(&mut self, cache: &EntryCache, prefix: &[u8]) {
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
                self.sort_in_entry(cache, index);
                number = previous[kind];
            }
        }
    }

    fn sort_in_entry(&mut self, cache: &EntryCache, index: EntryIndex) {
        let entry = cache.get_entry(index);
        let is_hidden =
            || self.hidden_entries.find_slot(entry.hash.fingerprint, |it| it == index + 1).is_some();
        match (entry.origin != Origin::Absent && !is_hidden(), entry.is_present()) {
            (true, false) => {
                self.hidden_entries.reserve_slots(1);
                self.hidden_entries.insert_slot(entry.hash.fingerprint, index + 1);
            }
            (true, true) => {}
            (false, false) => _ = self.insertions.remove(&OrderedKey::new(cache.get_key(entry))),
            (false, true) => _ = self.insertions.insert(OrderedKey::new(cache.get_key(entry)), index),
        }
    }

    /// Returns the entries with `prefix` from `start` on.
    pub fn iter_entries<'a, 'state>(
        &'a mut self,
        parent: &'a ParentView<'state>,
        cache: &'a EntryCache,
        prefix: &'a [u8],
        start: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a, 'state> {
        self.sort_in_changes(cache, prefix);
        let Self { insertions, hidden_entries, gaps, .. } = self;
        let cursor = parent.seek_key(prefix, start);
        let mut parent_entries =
            ParentEntries { parent, cache, hidden_entries, gaps, prefix, cursor }.peekable();
        let insertions = insertions.range(OrderedKey::new(start)..).map(|(_, &index)| cache.get_entry(index));
        let insertions = insertions.map(|entry| (cache.get_key(entry), cache.get_bytes(entry.value)));
        let mut insertions = insertions.take_while(move |(key, _)| key.starts_with(prefix)).peekable();
        std::iter::from_fn(move || {
            let parent_key = parent_entries.peek().map(|(key, _)| *key);
            insertions.next_if(|(key, _)| parent_key.is_none_or(|it| *key < it)).or_else(|| {
                let (key, value) = parent_entries.next()?;
                Some((key, cache.find_entry(key).and_then(|it| cache.get_value(parent, it)).unwrap_or(value)))
            })
        })
    }
}

/// The parent's entries with `prefix` that are not hidden.
struct ParentEntries<'a, 'state> {
    parent: &'a ParentView<'state>,
    cache: &'a EntryCache,
    hidden_entries: &'a SlotTable,
    gaps: &'a mut BTreeMap<Vec<u8>, Vec<u8>>,
    prefix: &'a [u8],
    cursor: KeyCursor<'a>,
}

impl<'a> ParentEntries<'a, '_> {
    fn is_hidden(&self, key: &[u8], hash: KeyHash) -> bool {
        let is_match = |number| self.cache.get_key(self.cache.get_entry(number - 1)) == key;
        self.hidden_entries.find_slot(hash.fingerprint, is_match).is_some()
    }

    fn find_value(&self, key: &[u8], committed_value: Option<&'a [u8]>) -> Option<&'a [u8]> {
        let hash = hash_key(key);
        // Write sets lack the accumulator, so its committed entries belong to no particular ancestor.
        if key.starts_with(ACCUMULATOR_KEY) || self.is_hidden(key, hash) {
            return None;
        }
        self.parent.find_change(key, hash, 0).map_or(committed_value, |change| change.value)
    }

    /// Removes the gap that contains `key`, and moves the cursor past it.
    fn skip_gap(&mut self, key: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        let mut gaps = self.gaps.range::<[u8], _>((Bound::Unbounded, Bound::Included(key)));
        let (first, last) = gaps.next_back().filter(|(_, last)| key <= last.as_slice())?;
        self.cursor = self.parent.seek_key(self.prefix, &[last, &[0][..]].concat());
        self.gaps.remove_entry(&first.clone())
    }
}

impl<'a> Iterator for ParentEntries<'a, '_> {
    type Item = (&'a [u8], &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        let (mut run, mut run_length) = (None::<(Cow<[u8]>, Cow<[u8]>)>, 0);
        let entry = loop {
            let Some((key, value)) = self.cursor.next().filter(|(key, _)| key.starts_with(self.prefix))
            else {
                break None;
            };
            if let Some(value) = self.find_value(key, value) {
                break Some((key, value));
            }
            let (first, last, length) = match self.skip_gap(key) {
                Some((first, last)) => (first.into(), last.into(), MIN_GAP_KEY_COUNT),
                None => (key.into(), key.into(), 1),
            };
            run = Some((run.map(|(run_first, _)| run_first).into_iter().fold(first, Ord::min), last));
            run_length += length;
        };
        if let Some((first, last)) = run.filter(|_| run_length >= MIN_GAP_KEY_COUNT) {
            self.gaps.insert(first.into_owned(), last.into_owned());
        }
        entry
    }
}
