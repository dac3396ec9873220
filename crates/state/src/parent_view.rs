//! The state of a block's parent by key: the committed state below the write sets of the undecided ancestors.
//!
//! The commit of an ancestor changes only keys that its write set hides. So the view stays the same if commits
//! interrupt the block, and a key that no write set has keeps its slot.

use std::hint::select_unpredictable;

use crate::entry_cache::{Entry, Origin};
use crate::index::{KeyHash, hash_key};
use crate::record::{SENTINEL, Slot};
use crate::state::State;
use crate::write_set::{IndexedWrites, SortedKey};

/// A read lock on the committed state.
pub trait StateGuard {
    fn get_state(&self) -> &State;

    /// Releases the lock for the length of a commit, if one is waiting. That may only commit an ancestor of the block.
    fn yield_to_commit(&mut self);
}

impl StateGuard for &State {
    fn get_state(&self) -> &State {
        self
    }

    fn yield_to_commit(&mut self) {}
}

pub(crate) enum StateSource<'a> {
    Constant(&'a State),
    Guarded(&'a mut dyn StateGuard),
}

pub(crate) struct ParentView<'a> {
    pub source: StateSource<'a>,
    /// The parent is first.
    pub ancestors: Vec<IndexedWrites<'a>>,
}

/// The newest change to a key among the undecided ancestors.
pub(crate) struct AncestorChange<'a> {
    /// `None` if the key was deleted.
    pub value: Option<&'a [u8]>,
    /// That of the key in a descendant.
    pub origin: Origin,
}

/// Merges the committed keys with those that the ancestors have inserted. It does not skip deleted keys.
pub(crate) struct KeyCursor<'a> {
    state: &'a State,
    slot: Slot,
    /// Each is non-empty, and has its first key.
    lists: Vec<(&'a [u8], IndexedWrites<'a>, &'a [SortedKey])>,
}

impl<'a> AncestorChange<'a> {
    #[inline]
    fn new(ancestor: IndexedWrites<'a>, entry: &Entry) -> Self {
        let value = entry.is_present().then(|| ancestor.writes.cache.get_bytes(entry.value));
        let origin = match (value, entry.origin) {
            (None, _) => Origin::Absent,
            (_, Origin::Absent) => Origin::InsertedAt(ancestor.writes.height),
            (_, origin) => origin,
        };
        Self { value, origin }
    }
}

impl<'a> ParentView<'a> {
    pub fn from_state(state: &'a State) -> Self {
        Self { source: StateSource::Constant(state), ancestors: Vec::new() }
    }

    #[inline]
    pub fn get_state(&self) -> &State {
        match &self.source {
            StateSource::Constant(state) => state,
            StateSource::Guarded(guard) => guard.get_state(),
        }
    }

    #[inline]
    pub fn yield_to_commit(&mut self) {
        if let StateSource::Guarded(guard) = &mut self.source {
            guard.yield_to_commit();
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.ancestors.first().map_or_else(|| self.get_state().get_entry_count(), |it| it.writes.entry_count)
    }

    #[inline]
    pub fn prefetch_filters(&self, hash: KeyHash) {
        self.ancestors.iter().for_each(|ancestor| ancestor.prefetch_filter(hash));
    }

    /// Returns the index of the newest ancestor that may have changed a key with `hash`, or the number of ancestors.
    #[inline]
    pub fn find_first_candidate(&self, hash: KeyHash) -> usize {
        // Without an early exit it has no branch to mispredict.
        let ancestors = self.ancestors.iter().enumerate().rev();
        ancestors.fold(self.ancestors.len(), |found, (index, it)| {
            select_unpredictable(it.may_contain(hash), index, found)
        })
    }

    /// Searches the ancestors from `first_index` on. `hash` is the hash of `key`.
    #[inline]
    pub fn find_change(&self, key: &[u8], hash: KeyHash, first_index: usize) -> Option<AncestorChange<'a>> {
        let mut candidates = self.ancestors[first_index..].iter().filter(|it| it.may_contain(hash));
        candidates.find_map(|ancestor| Some(AncestorChange::new(*ancestor, ancestor.find_entry(key, hash)?)))
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        let (hash, State { index, records, .. }) = (hash_key(key), self.get_state());
        index.prefetch_bucket(hash);
        match self.find_change(key, hash, 0) {
            Some(change) => change.value,
            None => Some(records.get_record(index.find_slot(records, key, hash)?).value),
        }
    }

    /// Returns a cursor at `start`, which has `prefix`. It may omit keys without that prefix.
    pub fn seek_key(&self, prefix: &[u8], start: &[u8]) -> KeyCursor<'_> {
        let state = self.get_state();
        let mut lists = Vec::new();
        for &ancestor in &self.ancestors {
            for first_byte in start.first().copied().unwrap_or(0)..=prefix.first().copied().unwrap_or(u8::MAX)
            {
                let keys = ancestor.list_insertions(first_byte, start);
                let first_key = keys.first().map(|(_, index)| ancestor.get_key(*index));
                lists
                    .extend(first_key.filter(|key| key.starts_with(prefix)).map(|key| (key, ancestor, keys)));
            }
        }
        KeyCursor { state, slot: state.records.get_record(state.find_predecessor(start)).next, lists }
    }
}

impl<'a> Iterator for KeyCursor<'a> {
    /// A key, and its committed value.
    type Item = (&'a [u8], Option<&'a [u8]>);

    fn next(&mut self) -> Option<Self::Item> {
        let record = (self.slot != SENTINEL).then(|| self.state.records.get_record(self.slot));
        let key = self.lists.iter().map(|list| list.0).chain(record.map(|record| record.key)).min()?;
        self.lists.retain_mut(|(first_key, ancestor, keys)| {
            if *first_key == key {
                *keys = &keys[1..];
                *first_key = keys.first().map_or(key, |(_, index)| ancestor.get_key(*index));
            }
            !keys.is_empty()
        });
        let record = record.filter(|record| record.key == key).inspect(|record| self.slot = record.next);
        Some((key, record.map(|record| record.value)))
    }
}
