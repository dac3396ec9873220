//! The view of the state that an application executes against.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use hashbrown::HashMap;

use crate::record::{InlineKey, SENTINEL, Slot, append_bytes, is_within_limits, to_inline_key};
use crate::state::State;

/// Buffers the writes of one block. Reads see those writes, and the committed state behind them.
pub struct OverlayBuilder<'a> {
    pub(crate) state: &'a State,
    /// Changes to committed entries.
    pub(crate) changes: HashMap<Slot, Change>,
    /// Entries that have no slot yet, including keys that were deleted and then written again.
    pub(crate) insertions: BTreeMap<InlineKey, Range<usize>>,
    /// The bytes of the written values; `changes` and `insertions` hold ranges of it.
    values: Vec<u8>,
}

pub(crate) enum Change {
    Updated(Range<usize>),
    /// Every committed entry between this one and `skip_to` is deleted too.
    Deleted {
        skip_to: Cell<Slot>,
    },
}

impl<'a> OverlayBuilder<'a> {
    pub fn new(state: &'a State) -> Self {
        Self { state, changes: HashMap::new(), insertions: BTreeMap::new(), values: Vec::new() }
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        let committed = self.state.find_slot(key).and_then(|slot| self.get_slot_value(slot));
        committed.or_else(|| self.insertions.get(key).map(|range| self.get_written_value(range)))
    }

    /// A hint that `keys` are about to be read or written; it has no effect on any result. A lookup
    /// in a large state is a chain of cache misses, and a batch of a few hundred keys overlaps them.
    pub fn prefetch_keys(&self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) {
        self.state.index.prefetch_keys(&self.state.records, keys.into_iter());
    }

    /// # Panics
    /// If `key` is empty or longer than [`MAX_KEY_BYTES`](crate::MAX_KEY_BYTES), or `value` is longer
    /// than [`MAX_VALUE_BYTES`](crate::MAX_VALUE_BYTES). The application's schema must rule that out.
    pub fn put_value(&mut self, key: &[u8], value: &[u8]) {
        assert!(
            is_within_limits(key, value),
            "a {}-byte key or a {}-byte value is outside the size limits",
            key.len(),
            value.len()
        );
        let range = append_bytes(&mut self.values, |values| values.extend_from_slice(value));
        if let Some(slot) = self.find_live_slot(key) {
            self.changes.insert(slot, Change::Updated(range));
        } else {
            self.insertions.insert(to_inline_key(key), range);
        }
    }

    /// Does nothing if `key` is absent.
    pub fn delete_value(&mut self, key: &[u8]) {
        if let Some(slot) = self.find_live_slot(key) {
            let skip_to = Cell::new(self.state.records.get_record(slot).next);
            self.changes.insert(slot, Change::Deleted { skip_to });
        } else {
            self.insertions.remove(key);
        }
    }

    /// Returns the entries whose keys are at least `start`, in ascending order. A run of deleted
    /// entries is skipped in amortized logarithmic time, so a sweep may seek again after each deletion.
    pub fn iter_from<'b>(&'b self, start: &[u8]) -> impl Iterator<Item = (&'b [u8], &'b [u8])> + use<'a, 'b> {
        let records = &self.state.records;
        let mut slot = records.get_record(self.state.find_predecessor(start)).next;
        let mut insertions =
            self.insertions.range::<[u8], _>((Bound::Included(start), Bound::Unbounded)).peekable();
        std::iter::from_fn(move || {
            slot = self.skip_deleted(slot);
            let committed = (slot != SENTINEL).then(|| records.get_record(slot));
            let insertion =
                insertions.next_if(|(key, _)| committed.is_none_or(|record| key.as_slice() < record.key));
            if let Some((key, range)) = insertion {
                return Some((key.as_slice(), self.get_written_value(range)));
            }
            let record = committed?;
            Some((record.key, self.get_slot_value(std::mem::replace(&mut slot, record.next))?))
        })
    }

    pub(crate) fn get_written_value(&self, range: &Range<usize>) -> &[u8] {
        &self.values[range.clone()]
    }

    /// Returns the current value of the committed entry in `slot`, unless it is deleted.
    pub(crate) fn get_slot_value(&self, slot: Slot) -> Option<&[u8]> {
        match self.changes.get(&slot) {
            None => Some(self.state.records.get_record(slot).value),
            Some(Change::Updated(range)) => Some(self.get_written_value(range)),
            Some(Change::Deleted { .. }) => None,
        }
    }

    pub(crate) fn is_deleted(&self, slot: Slot) -> bool {
        self.get_skip_link(slot).is_some()
    }

    fn find_live_slot(&self, key: &[u8]) -> Option<Slot> {
        self.state.find_slot(key).filter(|&slot| !self.is_deleted(slot))
    }

    fn get_skip_link(&self, slot: Slot) -> Option<&Cell<Slot>> {
        match self.changes.get(&slot)? {
            Change::Deleted { skip_to } => Some(skip_to),
            Change::Updated(_) => None,
        }
    }

    /// Returns the first slot in key order, from `first` on, that is not deleted; compresses the path.
    fn skip_deleted(&self, first: Slot) -> Slot {
        let mut live_slot = first;
        while let Some(link) = self.get_skip_link(live_slot) {
            live_slot = link.get();
        }
        let mut slot = first;
        while let Some(link) = self.get_skip_link(slot) {
            slot = link.replace(live_slot);
        }
        live_slot
    }
}
