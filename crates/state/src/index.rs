//! Finds slots by key. The index is derived from the records and is not authenticated.
//!
//! Ordered search works like a skip list: a B-tree holds a sample of the keys, and the records'
//! links lead from a sampled key to the target. The hasher's random key decides only speed; it keeps
//! clients from choosing keys that collide or are never sampled.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hasher, RandomState};
use std::ops::Bound;

use hashbrown::HashTable;

use crate::pages::{PagedArray, RecordArray, prefetch_bytes};
use crate::record::{InlineKey, SENTINEL, Slot, to_inline_key};

/// Shards resize one at a time, about 12,000 entries each in a state of 3 million.
const SHARD_COUNT: usize = 256;
/// One key in this many is in the B-tree.
const SAMPLE_INTERVAL: u8 = 8;

#[derive(Clone)]
pub(crate) struct KeyIndex {
    hasher: RandomState,
    /// Elements are `(fingerprint, slot)`, so that resizing reads no record.
    shards: Vec<HashTable<(u32, Slot)>>,
    samples: BTreeMap<InlineKey, Slot>,
    previous_slots: PagedArray<Slot>,
}

/// Independent parts of the hash of a key.
struct KeyHash {
    shard: usize,
    fingerprint: u32,
    is_sampled: bool,
}

/// The table takes its bucket from the low bits and its tag from the high bits.
fn widen_fingerprint(fingerprint: u32) -> u64 {
    u64::from(fingerprint) << 32 | u64::from(fingerprint)
}

impl KeyIndex {
    /// Indexes `records`. Returns `None` unless their links lead from the sentinel back to it through
    /// strictly ascending keys.
    pub fn from_records(records: &RecordArray) -> Option<Self> {
        let shard_capacity = records.get_slot_count() as usize / SHARD_COUNT;
        let mut index = Self {
            hasher: RandomState::new(),
            shards: (0..SHARD_COUNT).map(|_| HashTable::with_capacity(shard_capacity)).collect(),
            samples: BTreeMap::new(),
            previous_slots: PagedArray::default(),
        };
        let mut samples = Vec::new();
        let (mut slot, mut record) = (SENTINEL, records.get_record(SENTINEL));
        while record.next != SENTINEL {
            let next_record =
                (record.next < records.get_slot_count()).then(|| records.get_record(record.next))?;
            if next_record.key <= record.key {
                return None;
            }
            index.set_previous(record.next, slot);
            (slot, record) = (record.next, next_record);
            if index.insert_fingerprint(record.key, slot).is_sampled {
                samples.push((to_inline_key(record.key), slot));
            }
        }
        // Bulk loading fills the B-tree's nodes; ascending insertion would leave them half empty.
        index.samples = samples.into_iter().collect();
        Some(index)
    }

    fn hash_key(&self, key: &[u8]) -> KeyHash {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        let [shard, sample, _, _, fingerprint @ ..] = hasher.finish().to_le_bytes();
        KeyHash {
            shard: usize::from(shard) % SHARD_COUNT,
            fingerprint: u32::from_le_bytes(fingerprint),
            is_sampled: sample.is_multiple_of(SAMPLE_INTERVAL),
        }
    }

    fn insert_fingerprint(&mut self, key: &[u8], slot: Slot) -> KeyHash {
        let hash @ KeyHash { shard, fingerprint, .. } = self.hash_key(key);
        self.shards[shard].insert_unique(widen_fingerprint(fingerprint), (fingerprint, slot), |element| {
            widen_fingerprint(element.0)
        });
        hash
    }

    pub fn get_entry_count(&self) -> usize {
        self.shards.iter().map(HashTable::len).sum()
    }

    pub fn find_slot(&self, records: &RecordArray, key: &[u8]) -> Option<Slot> {
        let KeyHash { shard, fingerprint, .. } = self.hash_key(key);
        let has_key =
            |element: &(u32, Slot)| element.0 == fingerprint && records.get_record(element.1).key == key;
        self.shards[shard].find(widen_fingerprint(fingerprint), has_key).map(|element| element.1)
    }

    /// Loads what `find_slot` reads for `keys` into the processor's caches. Each pass is a short loop
    /// of independent loads, so that their cache misses overlap.
    pub fn prefetch_keys(&self, records: &RecordArray, keys: impl Iterator<Item = impl AsRef<[u8]>>) {
        let hashes: Vec<KeyHash> = keys.map(|key| self.hash_key(key.as_ref())).collect();
        let find_candidate = |&KeyHash { shard, fingerprint, .. }: &KeyHash| {
            self.shards[shard].find(widen_fingerprint(fingerprint), |element| element.0 == fingerprint)
        };
        let slots: Vec<Slot> = hashes.iter().filter_map(find_candidate).map(|element| element.1).collect();
        prefetch_bytes(slots.into_iter().map(|slot| records.get_encoded(slot)));
    }

    /// Returns the slot of the greatest key below `key`, or the sentinel.
    pub fn find_predecessor(&self, records: &RecordArray, key: &[u8]) -> Slot {
        let sample = self.samples.range::<[u8], _>((Bound::Unbounded, Bound::Excluded(key))).next_back();
        let mut slot = sample.map_or(SENTINEL, |(_, slot)| *slot);
        let mut next = records.get_record(slot).next;
        while next != SENTINEL {
            let record = records.get_record(next);
            if record.key >= key {
                break;
            }
            (slot, next) = (next, record.next);
        }
        slot
    }

    pub fn get_previous(&self, slot: Slot) -> Slot {
        self.previous_slots.get_element(slot)
    }

    pub fn set_previous(&mut self, slot: Slot, previous: Slot) {
        self.previous_slots.set_element(slot, previous);
    }

    pub fn insert_key(&mut self, key: &[u8], slot: Slot) {
        if self.insert_fingerprint(key, slot).is_sampled {
            self.samples.insert(to_inline_key(key), slot);
        }
    }

    pub fn remove_key(&mut self, key: &[u8], slot: Slot) {
        let KeyHash { shard, fingerprint, is_sampled } = self.hash_key(key);
        let entry =
            self.shards[shard].find_entry(widen_fingerprint(fingerprint), |element| element.1 == slot);
        entry.expect("every stored key is indexed").remove();
        if is_sampled {
            self.samples.remove(key);
        }
    }
}
