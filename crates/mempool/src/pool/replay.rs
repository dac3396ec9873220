//! The nonces of committed transactions whose validity windows are still open.
//!
//! Every lookup compares the stored `expires_at` with the time in question, so its result does not depend
//! on whether an expired record has been collected.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hashbrown::HashTable;
use jonquil_types::{NonceKey, Timestamp};

use super::containers::{SHARD_COUNT, get_shard_index};

/// The first 96 bits of a `NonceKey`. The truncation is part of block validity.
type ShortKey = [u8; 12];

#[derive(Clone, Copy)]
struct Record {
    key: ShortKey,
    /// Microseconds from `Shard::base_time` to `expires_at`.
    expiry_offset: u32,
}

#[derive(Clone, Default)]
struct Shard {
    records: HashTable<Record>,
    base_time: Timestamp,
}

pub struct ReplaySet {
    shards: Vec<Shard>,
    hasher: FixedState,
    committed_time: Timestamp,
    next_shard_index: usize,
}

fn truncate_key(key: NonceKey) -> ShortKey {
    *key.0.first_chunk().expect("NonceKey is longer than ShortKey")
}

impl Shard {
    fn get_offset(&self, time: Timestamp) -> u64 {
        time.0.saturating_sub(self.base_time.0)
    }

    /// Drops the records that expired by `time`. A new table has no tombstones and fits what is left.
    fn collect_expired(&mut self, time: Timestamp, hasher: &FixedState) {
        let elapsed = u32::try_from(self.get_offset(time)).unwrap_or(u32::MAX);
        let live_records = self.records.iter().filter(|record| record.expiry_offset > elapsed);
        let live_count = live_records.clone().count();
        let mut records = HashTable::with_capacity(live_count + live_count / 4);
        let hash_record = |record: &Record| hasher.hash_one(record.key);
        for record in live_records {
            let record = Record { expiry_offset: record.expiry_offset - elapsed, ..*record };
            records.insert_unique(hash_record(&record), record, hash_record);
        }
        *self = Self { records, base_time: time };
    }
}

impl ReplaySet {
    pub fn new(seed: u64) -> Self {
        Self {
            shards: vec![Shard::default(); SHARD_COUNT],
            hasher: FixedState::with_seed(seed),
            committed_time: Timestamp(0),
            next_shard_index: 0,
        }
    }

    pub fn get_committed_time(&self) -> Timestamp {
        self.committed_time
    }

    /// Returns whether a committed transaction with `key` expires after `time` and the committed time.
    pub fn is_nonce_used(&self, key: NonceKey, time: Timestamp) -> bool {
        let key = truncate_key(key);
        let hash = self.hasher.hash_one(key);
        let shard = &self.shards[get_shard_index(hash)];
        let offset = shard.get_offset(time.max(self.committed_time));
        let record = shard.records.find(hash, |record| record.key == key);
        record.is_some_and(|record| u64::from(record.expiry_offset) > offset)
    }

    /// Advances the committed time, and collects one shard so that memory returns after a burst.
    pub fn advance_time(&mut self, block_time: Timestamp) {
        self.committed_time = self.committed_time.max(block_time);
        self.shards[self.next_shard_index].collect_expired(self.committed_time, &self.hasher);
        self.next_shard_index = (self.next_shard_index + 1) % SHARD_COUNT;
    }

    /// Records a nonce of the block that was last passed to `advance_time`.
    pub fn insert_nonce(&mut self, key: NonceKey, expires_at: Timestamp) {
        let key = truncate_key(key);
        let hash = self.hasher.hash_one(key);
        let shard = &mut self.shards[get_shard_index(hash)];
        if shard.records.len() == shard.records.capacity() || shard.get_offset(expires_at) > u32::MAX.into() {
            shard.collect_expired(self.committed_time, &self.hasher);
        }
        // In a valid block `expires_at` is at most 120 s ahead, and the offset has a range of 71 minutes.
        let expiry_offset = u32::try_from(shard.get_offset(expires_at)).unwrap_or(u32::MAX);
        let entry =
            shard.records.entry(hash, |record| record.key == key, |record| self.hasher.hash_one(record.key));
        let record = entry.or_insert(Record { key, expiry_offset }).into_mut();
        record.expiry_offset = record.expiry_offset.max(expiry_offset);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_types::hash_value;

    use super::*;

    #[test]
    fn memory_follows_the_live_nonces() {
        let mut set = ReplaySet::new(1);
        let get_capacity =
            |set: &ReplaySet| set.shards.iter().map(|shard| shard.records.capacity()).sum::<usize>();
        let build_key = |index: u64| NonceKey(*hash_value("nonce", &index).0.first_chunk().unwrap());
        for second in 0..600 {
            let time = Timestamp(second * 1_000_000);
            set.advance_time(time);
            for index in second * 1000..(second + 1) * 1000 {
                set.insert_nonce(build_key(index), time + Duration::from_secs(120));
            }
        }
        let time = set.get_committed_time();
        assert!((0..600_000).all(|index| set.is_nonce_used(build_key(index), time) == (index >= 480_000)));
        assert!(get_capacity(&set) <= 120_000 * 5 / 2, "capacity {}", get_capacity(&set));
        (0..SHARD_COUNT).for_each(|_| set.advance_time(time + Duration::from_secs(120)));
        assert_eq!(get_capacity(&set), 0);
    }
}
