//! The view of the state that an application executes against.

use crate::entry_cache::{Access, EntryCache, EntryIndex, Span};
use crate::key_order::KeyOrder;
use crate::parent_view::ParentView;
use crate::record::is_within_limits;
use crate::state::State;

/// Buffers the writes of one block. Reads see those writes, and the state of the block's parent behind them.
pub struct OverlayBuilder<'a> {
    pub(crate) parent: ParentView<'a>,
    pub(crate) cache: EntryCache,
    key_order: KeyOrder,
    /// The value that each write since the savepoint replaced, oldest first. `None` without a savepoint.
    undo_log: Option<Vec<(EntryIndex, Option<Span>)>>,
    entry_count: usize,
}

impl<'a> OverlayBuilder<'a> {
    pub fn new(state: &'a State) -> Self {
        Self::with_capacity(state, 0)
    }

    /// Allocates for `key_count` distinct keys.
    pub fn with_capacity(state: &'a State, key_count: usize) -> Self {
        Self::from_parent(ParentView::from_state(state), key_count)
    }

    pub(crate) fn from_parent(parent: ParentView<'a>, key_count: usize) -> Self {
        Self::with_cache(parent, key_count, EntryCache::with_capacity(key_count, false))
    }

    fn with_cache(parent: ParentView<'a>, key_count: usize, cache: EntryCache) -> Self {
        let (key_order, entry_count) = (KeyOrder::with_capacity(key_count), parent.get_entry_count());
        Self { parent, cache, key_order, undo_log: None, entry_count }
    }

    /// Returns a builder for exactly one block.
    pub(crate) fn for_block(parent: ParentView<'a>, key_count: usize) -> Self {
        Self::with_cache(parent, key_count, EntryCache::with_capacity(key_count, true))
    }

    /// Allocates for `key_count` further keys.
    pub fn reserve_keys(&mut self, key_count: usize) {
        self.cache.reserve_entries(key_count);
    }

    /// Returns the number of entries, with the writes so far.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        match self.cache.find_entry(key) {
            Some(entry) => self.cache.get_value(&self.parent, entry),
            None => self.parent.get_value(key),
        }
    }

    /// A hint that `keys` are about to be read or written; it has no effect on any result. A lookup
    /// in a large state is a chain of cache misses, and a batch of a few hundred keys overlaps them.
    pub fn prefetch_keys(&mut self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) {
        self.cache.load_entries(
            &mut self.parent,
            &Vec::from_iter(keys.into_iter().filter(|key| is_within_limits(key.as_ref(), &[]))),
            Access::Bytes,
        );
    }

    /// # Panics
    /// If `key` is empty or longer than [`MAX_KEY_BYTES`](crate::MAX_KEY_BYTES), or `value` is longer
    /// than [`MAX_VALUE_BYTES`](crate::MAX_VALUE_BYTES). The application's schema must rule that out.
    pub fn put_value(&mut self, key: &[u8], value: &[u8]) {
        self.update_value(key, |_| Some(value));
    }

    /// Like [`Self::put_value`] for a `key` that the caller knows to be absent; it does not read the parent's state.
    ///
    /// # Panics
    /// As `put_value` does. If `key` is present, this call or [`execute_block`](crate::execute_block) may panic.
    pub fn insert_value(&mut self, key: &[u8], value: &[u8]) {
        let index = self.cache.load_absent_entry(key, Access::Bytes);
        self.write_entry(key, index, value);
    }

    /// Does nothing if `key` is absent.
    pub fn delete_value(&mut self, key: &[u8]) {
        if is_within_limits(key, &[]) {
            self.update_value(key, |_| None::<&[u8]>);
        }
    }

    /// Replaces the value of `key` with the result of `update`, in one lookup. `None` means absent.
    ///
    /// # Panics
    /// As [`Self::put_value`] does.
    pub fn update_value<V: AsRef<[u8]>>(
        &mut self,
        key: &[u8],
        update: impl FnOnce(Option<&[u8]>) -> Option<V>,
    ) {
        let index = self.cache.load_entry(&self.parent, key, Access::Bytes);
        match &update(self.get_entry_value(index)) {
            Some(value) => self.write_entry(key, index, value.as_ref()),
            None => self.delete_entry(key, index),
        }
    }

    #[inline]
    pub(crate) fn get_entry_value(&self, index: EntryIndex) -> Option<&[u8]> {
        self.cache.get_value(&self.parent, self.cache.get_entry(index))
    }

    /// Records that the entry of a typed table has become present or absent.
    #[inline]
    pub(crate) fn set_presence(&mut self, key: &[u8], index: EntryIndex, is_present: bool) {
        self.cache.set_presence(index, is_present);
        self.entry_count = if is_present { self.entry_count + 1 } else { self.entry_count - 1 };
        self.key_order.log_presence_change(key, index);
    }

    /// Starts to record writes, so that they can be undone. It replaces any earlier savepoint.
    pub fn begin_savepoint(&mut self) {
        self.undo_log = Some(Vec::new());
    }

    /// Keeps the writes since the savepoint.
    pub fn release_savepoint(&mut self) {
        self.undo_log = None;
    }

    /// Undoes the writes since the savepoint, and releases it. Only the net effect of a block decides its
    /// root, so writing the old values back leaves no trace.
    pub fn roll_back_to_savepoint(&mut self) {
        let (mut key, mut value) = (Vec::new(), Vec::new());
        for (index, old_value) in self.undo_log.take().into_iter().flatten().rev() {
            self.cache.get_key(self.cache.get_entry(index)).clone_into(&mut key);
            match old_value {
                Some(span) => {
                    self.cache.get_bytes(span).clone_into(&mut value);
                    self.write_entry(&key, index, &value);
                }
                None => self.delete_entry(&key, index),
            }
        }
    }

    fn save_value(&mut self, index: EntryIndex) {
        if let Some(undo_log) = &mut self.undo_log {
            undo_log.push((index, self.cache.detach_value(&self.parent, index)));
        }
    }

    fn write_entry(&mut self, key: &[u8], index: EntryIndex, value: &[u8]) {
        assert!(is_within_limits(key, value), "a {}-byte value is outside the size limits", value.len());
        self.save_value(index);
        if !self.cache.replace_value(index, Some(value)) {
            self.entry_count += 1;
            self.key_order.log_presence_change(key, index);
        }
    }

    fn delete_entry(&mut self, key: &[u8], index: EntryIndex) {
        self.save_value(index);
        if self.cache.replace_value(index, None) {
            self.entry_count -= 1;
            self.key_order.log_presence_change(key, index);
        }
    }

    /// Returns the entries with `prefix` whose keys are at least `start`, in ascending order; `start` must have
    /// that prefix. A run of deleted entries is skipped in amortized logarithmic time, so a sweep may seek
    /// again after each deletion. A prefix below 12 bytes first sorts all new keys with its first byte.
    pub fn iter_prefix<'b>(
        &'b mut self,
        prefix: &'b [u8],
        start: &[u8],
    ) -> impl Iterator<Item = (&'b [u8], &'b [u8])> + use<'a, 'b> {
        assert!(start.starts_with(prefix), "the start {start:02x?} lacks the prefix {prefix:02x?}");
        self.key_order.iter_entries(&self.parent, &self.cache, prefix, start)
    }
}
