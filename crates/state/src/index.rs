//! Finds slots by key. The index is derived from the records and is not authenticated.
//!
//! Ordered search works like a skip list: a B-tree holds a sample of the keys, and the records'
//! links lead from a sampled key to the target. The hasher's random key decides only speed; it keeps
//! clients from choosing keys that collide or are never sampled.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;

use crate::pages::{PagedArray, RecordArray, iter_with_lookahead};
use crate::record::{OrderedKey, SENTINEL, Slot};
use crate::slot_table::SlotTable;

/// Shards resize one at a time, about 12,000 entries each in a state of 3 million.
const SHARD_COUNT: usize = 256;
/// One key in this many is in the B-tree.
const SAMPLE_INTERVAL: u8 = 8;
/// A batch of searches steps over at most this many samples before it descends the B-tree again.
const MAX_SAMPLE_STEPS: usize = 16;
/// `from_records` inserts this many keys together, so that their cache misses overlap.
const INSERTION_BATCH_LENGTH: usize = 4096;

/// One per process: an overlay carries key hashes, and applies to any state with its parent root.
static KEY_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

#[derive(Clone)]
pub(crate) struct KeyIndex {
    pub tables: KeyTables,
    pub samples: KeySamples,
    pub previous_slots: PagedArray<Slot>,
}

/// One table for each shard.
#[derive(Clone)]
pub(crate) struct KeyTables(Vec<SlotTable>);

#[derive(Clone, Default)]
pub(crate) struct KeySamples(BTreeMap<OrderedKey, Slot>);

/// Independent parts of the hash of a key.
#[derive(Clone, Copy)]
pub(crate) struct KeyHash {
    fingerprint: u32,
    shard: u8,
    is_sampled: bool,
}

/// Two slots that are adjacent in the key list.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Link {
    pub previous: Slot,
    pub next: Slot,
}

/// A traversal of the key list from one sample, for the keys that follow that sample.
struct Search {
    link: Link,
    key_indexes: Range<usize>,
}

pub(crate) fn hash_key(key: &[u8]) -> KeyHash {
    let mut hasher = KEY_HASHER.build_hasher();
    hasher.write(key);
    let [shard, sample, _, _, fingerprint @ ..] = hasher.finish().to_le_bytes();
    let is_sampled = sample.is_multiple_of(SAMPLE_INTERVAL);
    KeyHash { fingerprint: u32::from_le_bytes(fingerprint), shard, is_sampled }
}

impl KeyIndex {
    /// Indexes `records`. Returns `None` unless their links lead from the sentinel back to it through
    /// strictly ascending keys.
    pub fn from_records(records: &RecordArray) -> Option<Self> {
        let shard_capacity = records.get_slot_count() as usize / SHARD_COUNT;
        let mut index = Self {
            tables: KeyTables((0..SHARD_COUNT).map(|_| SlotTable::with_capacity(shard_capacity)).collect()),
            samples: KeySamples::default(),
            previous_slots: PagedArray::default(),
        };
        let (mut samples, mut hashes) = (Vec::new(), Vec::new());
        let (mut slot, mut record) = (SENTINEL, records.get_record(SENTINEL));
        while record.next != SENTINEL {
            let next_record =
                (record.next < records.get_slot_count()).then(|| records.get_record(record.next))?;
            if next_record.key <= record.key {
                return None;
            }
            *index.previous_slots.get_element_mut(record.next) = slot;
            (slot, record) = (record.next, next_record);
            let hash = hash_key(record.key);
            hashes.push((hash, slot));
            if hashes.len() == INSERTION_BATCH_LENGTH || record.next == SENTINEL {
                index.tables.update_keys(&hashes, SlotTable::insert_slot);
                hashes.clear();
            }
            if hash.is_sampled {
                samples.push((OrderedKey::new(record.key), slot));
            }
        }
        // Bulk loading fills the B-tree's nodes; ascending insertion would leave them half empty.
        index.samples = KeySamples(samples.into_iter().collect());
        Some(index)
    }

    fn get_table(&self, hash: KeyHash) -> &SlotTable {
        &self.tables.0[usize::from(hash.shard)]
    }

    pub fn get_entry_count(&self) -> usize {
        self.tables.0.iter().map(SlotTable::get_element_count).sum()
    }

    /// `hash` is the hash of `key`.
    pub fn find_slot(&self, records: &RecordArray, key: &[u8], hash: KeyHash) -> Option<Slot> {
        self.get_table(hash).find_slot(hash.fingerprint, |slot| records.get_record(slot).key == key)
    }

    pub fn prefetch_bucket(&self, hash: KeyHash) {
        self.get_table(hash).prefetch_bucket(hash.fingerprint);
    }

    /// Returns the slot that `find_slot` reads first for a key with `hash`.
    pub fn find_candidate(&self, hash: KeyHash) -> Option<Slot> {
        self.get_table(hash).find_slot(hash.fingerprint, |_| true)
    }

    fn find_sample(&self, key: &OrderedKey) -> Slot {
        self.samples.0.range(..key).next_back().map_or(SENTINEL, |(_, slot)| *slot)
    }

    /// Returns the slot of the greatest key below `key`, or the sentinel.
    pub fn find_predecessor(&self, records: &RecordArray, key: &[u8]) -> Slot {
        let mut slot = self.find_sample(&OrderedKey::new(key));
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

    /// Groups the ascending `keys` by the sample that precedes them.
    fn start_searches(&self, records: &RecordArray, keys: &[&[u8]]) -> Vec<Search> {
        let mut searches: Vec<Search> = Vec::new();
        let (mut sample_slot, mut later_samples) = (SENTINEL, self.samples.0.range(..).peekable());
        for (index, key) in keys.iter().map(|key| OrderedKey::new(key)).enumerate() {
            let earlier_samples = std::iter::from_fn(|| later_samples.next_if(|(sample, _)| **sample < key));
            match earlier_samples.zip(1..).take(MAX_SAMPLE_STEPS).last() {
                Some((_, MAX_SAMPLE_STEPS)) => {
                    sample_slot = self.find_sample(&key);
                    later_samples = self.samples.0.range(key..).peekable();
                }
                Some(((_, &slot), _)) => sample_slot = slot,
                None => {}
            }
            match searches.last_mut() {
                Some(search) if search.link.previous == sample_slot => search.key_indexes.end += 1,
                _ => {
                    // The first step reads the sample's own record, together with those of the other searches.
                    let next =
                        if sample_slot == SENTINEL { records.get_record(SENTINEL).next } else { sample_slot };
                    let link = Link { previous: sample_slot, next };
                    searches.push(Search { link, key_indexes: index..index + 1 });
                }
            }
        }
        searches
    }

    /// Returns the link that each of the ascending, absent `keys` would split. All searches advance one
    /// record per pass, so that their cache misses overlap.
    pub fn find_links(&self, records: &RecordArray, keys: &[&[u8]]) -> Vec<Link> {
        let mut links = vec![Link { previous: SENTINEL, next: SENTINEL }; keys.len()];
        let mut searches = self.start_searches(records, keys);
        while !searches.is_empty() {
            records.prefetch_runs(searches.iter().map(|search| search.link.next..search.link.next + 1));
            searches.retain_mut(|Search { link, key_indexes }| {
                let record = records.get_record(link.next);
                while let Some(index) = key_indexes.clone().next() {
                    let ordering =
                        if link.next == SENTINEL { Ordering::Greater } else { record.key.cmp(keys[index]) };
                    assert!(ordering.is_ne(), "the inserted key {:02x?} is already present", record.key);
                    if ordering.is_lt() {
                        *link = Link { previous: link.next, next: record.next };
                        return true;
                    }
                    links[index] = *link;
                    key_indexes.start += 1;
                }
                false
            });
        }
        links
    }

    pub fn get_previous(&self, slot: Slot) -> Slot {
        *self.previous_slots.get_element(slot).expect("every entry has a previous slot")
    }

    pub fn prefetch_previous(&self, slot: Slot) {
        self.previous_slots.prefetch_element(slot);
    }
}

impl KeyTables {
    pub fn update_keys(
        &mut self,
        keys: &[(KeyHash, Slot)],
        update_table: impl Fn(&mut SlotTable, u32, Slot),
    ) {
        for (&(hash, slot), (later_hash, _)) in iter_with_lookahead(keys) {
            self.0[usize::from(later_hash.shard)].prefetch_bucket(later_hash.fingerprint);
            update_table(&mut self.0[usize::from(hash.shard)], hash.fingerprint, slot);
        }
    }
}

impl KeySamples {
    /// Adds the sampled ones of `keys`, which `records` already hold.
    pub fn insert_keys(&mut self, records: &RecordArray, keys: &[(KeyHash, Slot)]) {
        for &(_, slot) in keys.iter().filter(|(hash, _)| hash.is_sampled) {
            self.0.insert(OrderedKey::new(records.get_record(slot).key), slot);
        }
    }

    /// Removes the sampled ones of `keys`, which `records` still hold.
    pub fn remove_keys(&mut self, records: &RecordArray, keys: &[(KeyHash, Slot)]) {
        let sampled_slots = keys.iter().filter(|(hash, _)| hash.is_sampled).map(|(_, slot)| *slot);
        records.prefetch_runs(sampled_slots.clone().map(|slot| slot..slot + 1));
        for slot in sampled_slots {
            self.0.remove(&OrderedKey::new(records.get_record(slot).key));
        }
    }
}
