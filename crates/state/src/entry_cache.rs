//! The keys that one block has touched, with their current values.
//!
//! A key is looked up in the parent's state once per block. Its origin and its index hash stay in its entry, for
//! the descendants, for the delta and for `State::apply_overlay`.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;

use hashbrown::DefaultHashBuilder;
use prefetch_index::prefetch_index;

use crate::index::{KeyHash, hash_key};
use crate::parent_view::{AncestorChange, ParentView};
use crate::record::{Slot, is_within_limits};
use crate::slot_table::SlotTable;
use crate::state::State;

/// The position of an entry in the order of first use.
pub(crate) type EntryIndex = u32;

/// A typical key with its value; it sizes the byte buffer.
const EXPECTED_ENTRY_BYTES: usize = 64;

/// Every call must pass the same parent.
pub(crate) struct EntryCache {
    /// Seeded anew for each block. Nothing iterates over `table`, so the seed affects no result.
    hasher: DefaultHashBuilder,
    /// Holds each `EntryIndex` plus 1, because the table reserves 0.
    table: SlotTable,
    entries: Vec<Entry>,
    /// The keys and the values that the spans of `entries` refer to.
    bytes: Vec<u8>,
    /// Whether `table` omits the new entries of typed tables, which find them by their own rows. Only a cache that
    /// no reader uses after those tables may.
    omits_typed_entries: bool,
    /// A buffer of `read_entries`.
    ancestor_reads: Vec<(EntryIndex, usize)>,
}

pub(crate) struct Entry {
    pub key: Span,
    pub value: Span,
    pub hash: KeyHash,
    pub origin: Origin,
    pub status: Status,
}

/// Where the parent's state has a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Absent,
    Slot(Slot),
    /// In the slot that an ancestor allocates, which may not be known yet. It holds the low bits of that block's height.
    InsertedAt(u32),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Status {
    Absent,
    /// Has its committed value, which only the state holds.
    Unchanged,
    /// Has a copy of the value that an undecided ancestor has written.
    Inherited,
    Written,
}

impl Entry {
    #[inline]
    pub fn is_present(&self) -> bool {
        self.status != Status::Absent
    }

    /// Whether the block has written the key, or deleted it from the parent's state.
    #[inline]
    pub fn is_changed(&self) -> bool {
        self.status == Status::Written || !self.is_present() && self.origin != Origin::Absent
    }

    #[inline]
    fn get_slot(&self) -> Option<Slot> {
        if let Origin::Slot(slot) = self.origin { Some(slot) } else { None }
    }
}

/// How the application reads and writes an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Bytes,
    Typed,
}

/// A key or a value in the byte buffer of the cache.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed)]
pub(crate) struct Span {
    start: u32,
    length: u8,
}

impl Span {
    /// Appends `content`, a key or a value within the size limits, to `bytes`.
    fn append_bytes(bytes: &mut Vec<u8>, content: &[u8]) -> Self {
        Self::append_with(bytes, |bytes| bytes.extend_from_slice(content))
    }

    #[inline]
    fn append_with(bytes: &mut Vec<u8>, append_content: impl FnOnce(&mut Vec<u8>)) -> Self {
        let start = u32::try_from(bytes.len()).expect("one block touches less than 4 GiB of entries");
        append_content(bytes);
        let length = (bytes.len() - start as usize).try_into().expect("a value has at most MAX_VALUE_BYTES");
        Self { start, length }
    }

    #[inline]
    fn to_range(self) -> Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.length)
    }
}

impl EntryCache {
    pub fn with_capacity(entry_count: usize, omits_typed_entries: bool) -> Self {
        Self {
            hasher: DefaultHashBuilder::default(),
            table: SlotTable::with_capacity(if omits_typed_entries { 0 } else { entry_count }),
            entries: Vec::with_capacity(entry_count),
            bytes: Vec::with_capacity(entry_count * EXPECTED_ENTRY_BYTES),
            omits_typed_entries,
            ancestor_reads: Vec::new(),
        }
    }

    pub fn reserve_entries(&mut self, count: usize) {
        self.entries.reserve(count);
        self.bytes.reserve(count * EXPECTED_ENTRY_BYTES);
    }

    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    #[inline]
    pub fn get_entry(&self, index: EntryIndex) -> &Entry {
        &self.entries[index as usize]
    }

    #[inline]
    pub fn get_bytes(&self, span: Span) -> &[u8] {
        &self.bytes[span.to_range()]
    }

    pub fn prefetch_bytes(&self, span: Span) {
        prefetch_index(&self.bytes, span.to_range().start);
        prefetch_index(&self.bytes, span.to_range().end);
    }

    #[inline]
    pub fn get_key(&self, entry: &Entry) -> &[u8] {
        self.get_bytes(entry.key)
    }

    #[inline]
    pub fn get_value<'a>(&'a self, parent: &'a ParentView, entry: &Entry) -> Option<&'a [u8]> {
        match entry.status {
            Status::Absent => None,
            Status::Unchanged => Some(parent.get_state().records.get_record(entry.get_slot()?).value),
            Status::Inherited | Status::Written => Some(self.get_bytes(entry.value)),
        }
    }

    fn compute_fingerprint(&self, key: &[u8]) -> u32 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        (hasher.finish() >> 32) as u32
    }

    pub fn find_entry(&self, key: &[u8]) -> Option<&Entry> {
        self.find_index(key, self.compute_fingerprint(key)).map(|index| self.get_entry(index))
    }

    fn find_index(&self, key: &[u8], fingerprint: u32) -> Option<EntryIndex> {
        Some(self.table.find_slot(fingerprint, |number| self.get_key(self.get_entry(number - 1)) == key)? - 1)
    }

    /// Returns the entry of `key`. A new entry is absent until `read_entries` is called for it.
    fn find_or_insert_entry(&mut self, key: &[u8], fingerprint: u32, access: Access) -> EntryIndex {
        self.find_index(key, fingerprint).unwrap_or_else(|| {
            assert!(is_within_limits(key, &[]), "a {}-byte key is outside the size limits", key.len());
            let (index, hash) = (self.entries.len() as EntryIndex, hash_key(key));
            let key = Span::append_bytes(&mut self.bytes, key);
            self.entries.push(Entry {
                key,
                value: Span::default(),
                hash,
                origin: Origin::Absent,
                status: Status::Absent,
            });
            if access == Access::Bytes || !self.omits_typed_entries {
                self.table.reserve_slots(1);
                self.table.insert_slot(fingerprint, index + 1);
            }
            index
        })
    }

    /// Reads the new entries from `first_index` on from `parent`, in one pass per dependent memory access.
    fn read_entries(&mut self, parent: &ParentView, first_index: usize) {
        let State { index, records, .. } = parent.get_state();
        let Self { entries, bytes, ancestor_reads, .. } = self;
        let entries = &mut entries[first_index..];
        ancestor_reads.clear();
        for (entry, offset) in entries.iter_mut().zip(0..) {
            let ancestor_index = parent.find_first_candidate(entry.hash);
            if let Some(ancestor) = parent.ancestors.get(ancestor_index) {
                ancestor.prefetch_bucket(entry.hash);
                ancestor_reads.push((offset, ancestor_index));
                entry.status = Status::Inherited;
            } else {
                index.prefetch_bucket(entry.hash);
            }
        }
        let find_candidate = |entries: &[Entry], &(offset, ancestor_index): &(EntryIndex, usize)| {
            let ancestor = parent.ancestors[ancestor_index];
            Some((ancestor, ancestor.find_candidate(entries[offset as usize].hash)?))
        };
        for entry in entries.iter_mut().filter(|entry| !entry.is_present()) {
            entry.origin = index.find_candidate(entry.hash).map_or(Origin::Absent, Origin::Slot);
        }
        for (_, candidate) in ancestor_reads.iter().filter_map(|read| find_candidate(entries, read)) {
            prefetch_index(std::slice::from_ref(candidate), 0);
        }
        records.prefetch_records(entries.iter().filter_map(Entry::get_slot));
        for (ancestor, candidate) in ancestor_reads.iter().filter_map(|read| find_candidate(entries, read)) {
            ancestor.writes.cache.prefetch_bytes(candidate.key);
            ancestor.writes.cache.prefetch_bytes(candidate.value);
        }
        let read_committed = |entry: &mut Entry, bytes: &[u8]| {
            (entry.origin, entry.status) =
                match index.find_slot(records, &bytes[entry.key.to_range()], entry.hash) {
                    Some(slot) => (Origin::Slot(slot), Status::Unchanged),
                    None => (Origin::Absent, Status::Absent),
                };
        };
        entries.iter_mut().filter(|it| it.get_slot().is_some()).for_each(|it| read_committed(it, bytes));
        for &(offset, ancestor_index) in &*ancestor_reads {
            let entry = &mut entries[offset as usize];
            match parent.find_change(&bytes[entry.key.to_range()], entry.hash, ancestor_index) {
                Some(AncestorChange { value: Some(value), origin }) => {
                    (entry.origin, entry.value) = (origin, Span::append_bytes(bytes, value));
                }
                Some(_) => entry.status = Status::Absent,
                None => read_committed(entry, bytes),
            }
        }
    }

    /// Like `load_entry`, but assumes on first use that the parent's state does not have `key`.
    pub fn load_absent_entry(&mut self, key: &[u8], access: Access) -> EntryIndex {
        self.find_or_insert_entry(key, self.compute_fingerprint(key), access)
    }

    /// Returns the entry of `key`, and reads it on first use.
    pub fn load_entry(&mut self, parent: &ParentView, key: &[u8], access: Access) -> EntryIndex {
        let entry_count = self.entries.len();
        let index = self.find_or_insert_entry(key, self.compute_fingerprint(key), access);
        if index as usize == entry_count {
            parent.get_state().index.prefetch_bucket(self.get_entry(index).hash);
            self.read_entries(parent, entry_count);
        }
        index
    }

    /// Prefetches the entries that the cache already has; a large block's entries exceed the processor's caches.
    fn prefetch_entries(&self, fingerprints: &[u32]) {
        fingerprints.iter().for_each(|&fingerprint| self.table.prefetch_bucket(fingerprint));
        let mut indexes = Vec::with_capacity(fingerprints.len());
        for number in
            fingerprints.iter().filter_map(|&fingerprint| self.table.find_slot(fingerprint, |_| true))
        {
            prefetch_index(&self.entries, number as usize - 1);
            indexes.push(number - 1);
        }
        for entry in indexes.into_iter().map(|index| self.get_entry(index)) {
            self.prefetch_bytes(entry.key);
            self.prefetch_bytes(entry.value);
        }
    }

    /// Loads `keys` in one pass per dependent memory access, so that the cache misses of a pass overlap.
    pub fn load_entries<K: AsRef<[u8]>>(
        &mut self,
        parent: &mut ParentView,
        keys: &[K],
        access: Access,
    ) -> Vec<EntryIndex> {
        parent.yield_to_commit();
        let fingerprints = Vec::from_iter(keys.iter().map(|key| self.compute_fingerprint(key.as_ref())));
        self.prefetch_entries(&fingerprints);
        let first_index = self.entries.len();
        let pairs = fingerprints.into_iter().zip(keys);
        let insert_key = |(fingerprint, key): (u32, &K)| {
            let index = self.find_or_insert_entry(key.as_ref(), fingerprint, access);
            // The hashing of the next keys hides these cache misses.
            if index as usize >= first_index {
                parent.prefetch_filters(self.get_entry(index).hash);
            }
            index
        };
        let indexes = pairs.map(insert_key).collect();
        self.read_entries(parent, first_index);
        indexes
    }

    /// Returns the present value of an entry, which the `replace_value` that must follow will not overwrite.
    pub fn detach_value(&mut self, parent: &ParentView, index: EntryIndex) -> Option<Span> {
        let entry = &mut self.entries[index as usize];
        if let (Status::Unchanged, Origin::Slot(slot)) = (entry.status, entry.origin) {
            return Some(Span::append_bytes(
                &mut self.bytes,
                parent.get_state().records.get_record(slot).value,
            ));
        }
        entry.is_present().then(|| std::mem::take(&mut entry.value))
    }

    /// A present entry then has no valid value until [`Self::encode_value`].
    #[inline]
    pub fn set_presence(&mut self, index: EntryIndex, is_present: bool) {
        self.entries[index as usize].status = if is_present { Status::Written } else { Status::Absent };
    }

    /// Sets the value of a present entry to the bytes that `append_value` appends.
    #[inline]
    pub fn encode_value(&mut self, index: EntryIndex, append_value: impl FnOnce(&mut Vec<u8>)) {
        let entry = &mut self.entries[index as usize];
        (entry.value, entry.status) = (Span::append_with(&mut self.bytes, append_value), Status::Written);
    }

    /// Sets the value of an entry, or marks it absent. Returns whether it was present.
    pub fn replace_value(&mut self, index: EntryIndex, value: Option<&[u8]>) -> bool {
        let entry = &mut self.entries[index as usize];
        match value {
            Some(value) if value.len() <= entry.value.length.into() => {
                entry.value.length = value.len() as u8;
                self.bytes[entry.value.to_range()].copy_from_slice(value);
            }
            Some(value) => entry.value = Span::append_bytes(&mut self.bytes, value),
            None => {}
        }
        let status = if value.is_some() { Status::Written } else { Status::Absent };
        std::mem::replace(&mut entry.status, status) != Status::Absent
    }
}
