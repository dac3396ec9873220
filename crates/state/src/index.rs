//! Finds slots by key. The index is derived from the records and is not authenticated.
//!
//! Ordered search works like a skip list: a sample of the keys is sorted, and the records'
//! links lead from a sampled key to the target. The hasher's random key decides only speed; it keeps
//! clients from choosing keys that collide or are never sampled.

mod loading;

use std::cmp::Ordering;
use std::hash::{BuildHasher, Hasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;

use crate::pages::{PagedArray, RecordArray, iter_with_lookahead};
use crate::record::{SENTINEL, Slot};
use crate::samples::{KeySamples, SampleInterval, SearchKey};
use crate::slot_table::SlotTable;

/// Shards resize one at a time, about 12,000 entries each in a state of 3 million.
const SHARD_COUNT: usize = 256;
/// One key in this many is sampled.
const SAMPLE_INTERVAL: u8 = 8;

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

/// Independent parts of the hash of a key.
#[derive(Clone, Copy)]
pub(crate) struct KeyHash {
    pub fingerprint: u32,
    pub shard: u8,
    pub is_sampled: bool,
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

    /// As `find_slot` for a `key` that is known to be present, which rarely needs a record.
    pub fn get_slot(&self, records: &RecordArray, key: &[u8], hash: KeyHash) -> Slot {
        self.get_table(hash).get_slot(hash.fingerprint, |slot| records.get_record(slot).key == key)
    }

    /// Returns the slot of the greatest key below `key`, or the sentinel.
    pub fn find_predecessor(&self, records: &RecordArray, key: &[u8]) -> Slot {
        let mut slot = self.samples.find_interval(records, &SearchKey::new(key)).start_slot;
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
        let mut interval: Option<SampleInterval> = None;
        for (index, key) in keys.iter().map(|key| SearchKey::new(key)).enumerate() {
            interval.take_if(|interval| !interval.contains_key(records, &key));
            let sample_slot =
                interval.get_or_insert_with(|| self.samples.find_interval(records, &key)).start_slot;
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

    /// Returns for each of the ascending `keys` the link from its predecessor, and whether that leads to the key itself.
    /// All searches advance one record per pass, so that their cache misses overlap.
    pub fn find_links(&self, records: &RecordArray, keys: &[&[u8]]) -> Vec<(Link, bool)> {
        let mut links = vec![(Link { previous: SENTINEL, next: SENTINEL }, false); keys.len()];
        let mut searches = self.start_searches(records, keys);
        while !searches.is_empty() {
            records.prefetch_records(searches.iter().map(|search| search.link.next));
            searches.retain_mut(|Search { link, key_indexes }| {
                let record = records.get_record(link.next);
                while let Some(index) = key_indexes.clone().next() {
                    let ordering =
                        if link.next == SENTINEL { Ordering::Greater } else { record.key.cmp(keys[index]) };
                    if ordering.is_lt() {
                        *link = Link { previous: link.next, next: record.next };
                        return true;
                    }
                    links[index] = (*link, ordering.is_eq());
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
