//! The keys that one block has touched, with their current values.
//!
//! A key is looked up in the state once per block. Its slot and its index hash stay in its entry, for
//! the delta and for `State::apply`.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;

use hashbrown::{DefaultHashBuilder, HashTable};

use crate::index::{KeyHash, hash_key};
use crate::record::{MAX_KEY_BYTES, Slot};
use crate::state::State;

/// The position of an entry in the order of first use.
pub(crate) type EntryIndex = u32;

/// A typical key with its value; it sizes the byte buffer.
const EXPECTED_ENTRY_BYTES: usize = 64;

pub(crate) struct EntryCache<'a> {
    state: &'a State,
    /// Seeded anew for each block. Nothing iterates over `table`, so the seed affects no result.
    hasher: DefaultHashBuilder,
    table: HashTable<EntryIndex>,
    entries: Vec<Entry>,
    /// The keys and the values that the spans of `entries` refer to.
    bytes: Vec<u8>,
}

pub(crate) struct Entry {
    key: Span,
    value: Span,
    pub hash: KeyHash,
    /// `None` if the committed state does not have the key.
    pub slot: Option<Slot>,
    pub status: Status,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Status {
    Absent,
    /// Has its committed value.
    Unchanged,
    Written,
}

#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    length: u8,
}

impl Span {
    /// Appends `content`, a key or a value within the size limits, to `bytes`.
    fn append_bytes(bytes: &mut Vec<u8>, content: &[u8]) -> Self {
        let start = u32::try_from(bytes.len()).expect("one block touches less than 4 GiB of entries");
        bytes.extend_from_slice(content);
        Self { start, length: content.len() as u8 }
    }

    fn to_range(self) -> Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.length)
    }
}

fn compute_table_hash(hasher: &DefaultHashBuilder, key: &[u8]) -> u64 {
    let mut hasher = hasher.build_hasher();
    hasher.write(key);
    hasher.finish()
}

impl<'a> EntryCache<'a> {
    pub fn with_capacity(state: &'a State, entry_count: usize) -> Self {
        Self {
            state,
            hasher: DefaultHashBuilder::default(),
            table: HashTable::with_capacity(entry_count),
            entries: Vec::with_capacity(entry_count),
            bytes: Vec::with_capacity(entry_count * EXPECTED_ENTRY_BYTES),
        }
    }

    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn get_entry(&self, index: EntryIndex) -> &Entry {
        &self.entries[index as usize]
    }

    pub fn get_key(&self, entry: &Entry) -> &[u8] {
        &self.bytes[entry.key.to_range()]
    }

    /// The result is meaningless if `entry` is absent.
    pub fn get_value(&self, entry: &Entry) -> &[u8] {
        &self.bytes[entry.value.to_range()]
    }

    pub fn get_present_value(&self, entry: &Entry) -> Option<&[u8]> {
        (entry.status != Status::Absent).then(|| self.get_value(entry))
    }

    pub fn find_entry(&self, key: &[u8]) -> Option<&Entry> {
        self.find_index(key, compute_table_hash(&self.hasher, key)).map(|index| self.get_entry(index))
    }

    fn find_index(&self, key: &[u8], table_hash: u64) -> Option<EntryIndex> {
        self.table.find(table_hash, |&index| self.get_key(self.get_entry(index)) == key).copied()
    }

    /// Returns the entry of `key`. A new entry is absent until `read_committed_value` is called for it.
    fn find_or_insert_entry(&mut self, key: &[u8]) -> EntryIndex {
        let table_hash = compute_table_hash(&self.hasher, key);
        self.find_index(key, table_hash).unwrap_or_else(|| {
            let Self { state, hasher, table, entries, bytes } = self;
            let (index, hash) = (entries.len() as EntryIndex, hash_key(key));
            state.index.prefetch_bucket(hash);
            let key = Span::append_bytes(bytes, key);
            entries.push(Entry { key, value: Span::default(), hash, slot: None, status: Status::Absent });
            table.insert_unique(table_hash, index, |&index| {
                compute_table_hash(hasher, &bytes[entries[index as usize].key.to_range()])
            });
            index
        })
    }

    fn read_committed_value(&mut self, index: usize) {
        let (State { index: key_index, records, .. }, entry) = (self.state, &mut self.entries[index]);
        entry.slot = key_index.find_slot(records, &self.bytes[entry.key.to_range()], entry.hash);
        if let Some(slot) = entry.slot {
            entry.value = Span::append_bytes(&mut self.bytes, records.get_record(slot).value);
            entry.status = Status::Unchanged;
        }
    }

    /// Returns the entry of `key`, which has at most `MAX_KEY_BYTES`, and reads it on first use.
    pub fn load_entry(&mut self, key: &[u8]) -> EntryIndex {
        let entry_count = self.entries.len();
        let index = self.find_or_insert_entry(key);
        if index as usize == entry_count {
            self.read_committed_value(entry_count);
        }
        index
    }

    /// Loads `keys` in one pass per dependent memory access, so that the cache misses of a pass overlap.
    pub fn load_entries(&mut self, keys: impl Iterator<Item = impl AsRef<[u8]>>) {
        let first_index = self.entries.len();
        for key in keys.filter(|key| key.as_ref().len() <= MAX_KEY_BYTES) {
            self.find_or_insert_entry(key.as_ref());
        }
        for entry in &mut self.entries[first_index..] {
            entry.slot = self.state.index.find_candidate(entry.hash);
        }
        let candidates = self.entries[first_index..].iter().filter_map(|entry| entry.slot);
        self.state.records.prefetch_runs(candidates.map(|slot| slot..slot + 1));
        for index in first_index..self.entries.len() {
            if self.entries[index].slot.is_some() {
                self.read_committed_value(index);
            }
        }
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
