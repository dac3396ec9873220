//! Decoded entries of one kind, for the length of one block.
//!
//! A table decodes an entry at its first use and encodes it once, in [`TypedTable::write_values`]. Until then the
//! overlay learns only whether the entry is present, which keeps its entry count and its key order current. So a
//! key that the table has used must be read and written through it. See `journal/typed-ledger.md`.

use std::hash::{BuildHasher, Hasher};

use hashbrown::DefaultHashBuilder;
use prefetch_index::prefetch_index;

use crate::builder::OverlayBuilder;
use crate::entry_cache::{Access, EntryIndex};
use crate::slot_table::SlotTable;

/// A commit waits for the encoding of at most this many rows.
const ROWS_PER_YIELD: usize = 1024;

/// The key of one kind of entry, with the encodings of that kind. Decoding sees only what encoding has written.
pub trait TypedKey: Copy + Eq {
    type Value: Clone;

    /// Passes all fields to `hasher`, as integers.
    fn hash_fields(&self, hasher: &mut impl Hasher);

    fn encode_key(&self) -> impl AsRef<[u8]> + use<Self>;

    fn decode_value(&self, bytes: &[u8]) -> Self::Value;

    /// Appends the encoding of `value` to `bytes`.
    fn encode_value(value: &Self::Value, bytes: &mut Vec<u8>);
}

/// Every call must pass the same overlay.
pub struct TypedTable<K: TypedKey> {
    /// Nothing iterates over `row_numbers`, so the random seed affects no result.
    hasher: DefaultHashBuilder,
    /// Holds each index of `rows` plus 1, because the table reserves 0.
    row_numbers: SlotTable,
    rows: Vec<Row<K>>,
    /// The value that each write since the savepoint replaced, oldest first. `None` without a savepoint.
    undo_log: Option<Vec<(usize, Option<K::Value>)>>,
}

/// The key and the flag are at the two ends, so that their prefetches cover a row of up to two cache lines.
#[repr(C)]
struct Row<K: TypedKey> {
    key: K,
    entry_index: EntryIndex,
    value: Option<K::Value>,
    is_written: bool,
}

fn prefetch_field<T>(field: &T) {
    prefetch_index(std::slice::from_ref(field), 0);
}

impl<K: TypedKey> TypedTable<K> {
    pub fn with_capacity(row_count: usize) -> Self {
        Self {
            hasher: DefaultHashBuilder::default(),
            row_numbers: SlotTable::with_capacity(row_count),
            rows: Vec::with_capacity(row_count),
            undo_log: None,
        }
    }

    /// Allocates for `row_count` further keys.
    pub fn reserve_rows(&mut self, row_count: usize) {
        self.rows.reserve(row_count);
    }

    #[inline(always)]
    fn compute_fingerprint(&self, key: &K) -> u32 {
        let mut hasher = self.hasher.build_hasher();
        key.hash_fields(&mut hasher);
        (hasher.finish() >> 32) as u32
    }

    #[inline(always)]
    fn find_row(&self, key: &K, fingerprint: u32) -> Option<usize> {
        let number =
            self.row_numbers.find_slot(fingerprint, |number| self.rows[number as usize - 1].key == *key);
        Some(number? as usize - 1)
    }

    fn push_row(&mut self, key: K, fingerprint: u32, entry_index: EntryIndex) -> usize {
        self.rows.push(Row { key, value: None, entry_index, is_written: false });
        self.row_numbers.reserve_slots(1);
        self.row_numbers.insert_slot(fingerprint, self.rows.len() as u32);
        self.rows.len() - 1
    }

    #[inline(always)]
    fn load_row(&mut self, overlay: &mut OverlayBuilder, key: &K) -> usize {
        let fingerprint = self.compute_fingerprint(key);
        self.find_row(key, fingerprint).unwrap_or_else(|| self.read_row(overlay, key, fingerprint))
    }

    #[cold]
    fn read_row(&mut self, overlay: &mut OverlayBuilder, key: &K, fingerprint: u32) -> usize {
        let entry_index = overlay.cache.load_entry(&overlay.parent, key.encode_key().as_ref(), Access::Typed);
        let index = self.push_row(*key, fingerprint, entry_index);
        self.rows[index].value = overlay.get_entry_value(entry_index).map(|bytes| key.decode_value(bytes));
        index
    }

    /// Returns the result of `read` for the value of `key`, or `None` if that is absent.
    #[inline(always)]
    pub fn read_value<R>(
        &self,
        overlay: &OverlayBuilder,
        key: &K,
        read: impl FnOnce(&K::Value) -> R,
    ) -> Option<R> {
        match self.find_row(key, self.compute_fingerprint(key)) {
            Some(index) => self.rows[index].value.as_ref().map(read),
            None => Self::read_uncached(overlay, key).as_ref().map(read),
        }
    }

    #[cold]
    fn read_uncached(overlay: &OverlayBuilder, key: &K) -> Option<K::Value> {
        overlay.get_value(key.encode_key().as_ref()).map(|bytes| key.decode_value(bytes))
    }

    /// Whether `key` has had an update, even one that was undone.
    #[inline]
    pub fn is_written(&self, key: &K) -> bool {
        self.find_row(key, self.compute_fingerprint(key)).is_some_and(|index| self.rows[index].is_written)
    }

    /// Lets `update` change the value of `key`. `None` means absent.
    #[inline(always)]
    pub fn update_value<R>(
        &mut self,
        overlay: &mut OverlayBuilder,
        key: &K,
        update: impl FnOnce(&mut Option<K::Value>) -> R,
    ) -> R {
        let index = self.load_row(overlay, key);
        self.update_row(overlay, index, update)
    }

    /// Starts to load what a lookup of `key` reads first.
    #[inline]
    pub fn prefetch_bucket(&self, key: &K) {
        self.row_numbers.prefetch_bucket(self.compute_fingerprint(key));
    }

    /// Writes a `key` that the caller knows to be absent, without a read of the parent's state. If `key` is present,
    /// [`execute_block`](crate::execute_block) may panic.
    pub fn insert_value(&mut self, overlay: &mut OverlayBuilder, key: &K, value: K::Value) {
        let fingerprint = self.compute_fingerprint(key);
        let index = self.find_row(key, fingerprint).unwrap_or_else(|| {
            self.push_row(
                *key,
                fingerprint,
                overlay.cache.load_absent_entry(key.encode_key().as_ref(), Access::Typed),
            )
        });
        self.update_row(overlay, index, |stored| *stored = Some(value));
    }

    #[inline(always)]
    fn update_row<R>(
        &mut self,
        overlay: &mut OverlayBuilder,
        index: usize,
        update: impl FnOnce(&mut Option<K::Value>) -> R,
    ) -> R {
        let row = &mut self.rows[index];
        if let Some(undo_log) = &mut self.undo_log {
            undo_log.push((index, row.value.clone()));
        }
        let was_present = row.value.is_some();
        let result = update(&mut row.value);
        row.is_written = true;
        if row.value.is_some() != was_present {
            overlay.set_presence(row.key.encode_key().as_ref(), row.entry_index, !was_present);
        }
        result
    }

    /// Loads `keys` in one pass per dependent memory access, so that their cache misses overlap. It affects no result.
    pub fn prefetch_keys(&mut self, overlay: &mut OverlayBuilder, keys: &[K]) {
        let fingerprints = Vec::from_iter(keys.iter().map(|key| self.compute_fingerprint(key)));
        fingerprints.iter().for_each(|&fingerprint| self.row_numbers.prefetch_bucket(fingerprint));
        for number in fingerprints.iter().filter_map(|&it| self.row_numbers.find_slot(it, |_| true)) {
            let Row { key, value, is_written, .. } = &self.rows[number as usize - 1];
            prefetch_field(key);
            prefetch_field(value);
            prefetch_field(is_written);
        }
        let first_index = self.rows.len();
        for (key, fingerprint) in keys.iter().zip(fingerprints) {
            if self.find_row(key, fingerprint).is_none() {
                self.push_row(*key, fingerprint, EntryIndex::MAX);
            }
        }
        let new_rows = &mut self.rows[first_index..];
        let encoded_keys = Vec::from_iter(new_rows.iter().map(|row| row.key.encode_key()));
        for (row, entry_index) in new_rows.iter_mut().zip(overlay.cache.load_entries(
            &mut overlay.parent,
            &encoded_keys,
            Access::Typed,
        )) {
            row.entry_index = entry_index;
            row.value = overlay.get_entry_value(entry_index).map(|bytes| row.key.decode_value(bytes));
        }
    }

    /// As [`OverlayBuilder::iter_prefix`], for a `prefix` that only keys of this table have.
    pub fn iter_prefix<'a>(
        &'a self,
        overlay: &'a mut OverlayBuilder,
        (prefix, start): (&'a [u8], &[u8]),
        decode_key: fn(&[u8]) -> K,
    ) -> impl Iterator<Item = (K, K::Value)> {
        overlay.iter_prefix(prefix, start).map(move |(key, bytes)| {
            let key = decode_key(key);
            let index = self.find_row(&key, self.compute_fingerprint(&key));
            (
                key,
                index
                    .and_then(|index| self.rows[index].value.clone())
                    .unwrap_or_else(|| key.decode_value(bytes)),
            )
        })
    }

    /// As [`OverlayBuilder::begin_savepoint`], which does not cover the writes of a table.
    pub fn begin_savepoint(&mut self) {
        self.undo_log = Some(Vec::new());
    }

    /// Ends the savepoint, and undoes the writes since it if `is_aborted`.
    pub fn end_savepoint(&mut self, overlay: &mut OverlayBuilder, is_aborted: bool) {
        for (index, old_value) in self.undo_log.take().filter(|_| is_aborted).into_iter().flatten().rev() {
            self.update_row(overlay, index, |value| *value = old_value);
        }
    }

    /// Encodes the written values into `overlay`.
    ///
    /// # Panics
    /// If a value is longer than [`MAX_VALUE_BYTES`](crate::MAX_VALUE_BYTES).
    pub fn write_values(&self, overlay: &mut OverlayBuilder) {
        for rows in self.rows.chunks(ROWS_PER_YIELD) {
            overlay.parent.yield_to_commit();
            for row in rows.iter().filter(|row| row.is_written) {
                if let Some(value) = &row.value {
                    overlay.cache.encode_value(row.entry_index, |bytes| K::encode_value(value, bytes));
                }
            }
        }
    }
}
