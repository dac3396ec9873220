//! The greatest [`Transaction::get_replay_expiry`] among the committed transactions of each nonce key. It marks a
//! version 1 nonce as used, and determines the floor of a client session.
//!
//! Every lookup compares the stored expiry with the time in question, so its result does not depend
//! on whether an expired record has been collected.

use std::borrow::Borrow;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::probing::{Cell, Table};
use jonquil_types::{Height, NonceKey, SessionStatus, Timestamp, Transaction};

use crate::PREFETCH_COUNT;
use crate::containers::SHARD_COUNT;

/// Room for the next insertion, whatever the number of records.
const SPARE_CELL_COUNT: usize = 8;
/// A shard is split while the mean one has more records, so the collection of one takes about 0.1 ms at any size of the set.
const MAX_MEAN_RECORD_COUNT: usize = 4096;

/// All 96 bits of a `NonceKey`.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ShortKey {
    head: [u8; 8],
    /// The other 32 bits, XORed with a keyed hash of `head`: a table hash from which no bit is lost.
    hash: u32,
}

#[derive(Clone, Copy)]
struct Record {
    key: ShortKey,
    /// Microseconds from `Shard::base_time` to `expires_at`.
    expiry_offset: u32,
}

#[derive(Clone)]
struct Shard {
    records: Table<Record>,
    base_time: Timestamp,
}

pub struct ReplaySet {
    /// They are addressed by linear hashing.
    shards: Vec<Shard>,
    /// Includes the expired records that are not collected yet.
    record_count: usize,
    hasher: FixedState,
    committed_time: Timestamp,
    /// The last block that `Mempool` has applied.
    pub(crate) applied_height: Height,
    next_shard_index: usize,
}

impl Cell for Record {
    const EMPTY: Self = Self { key: ShortKey { head: [0; 8], hash: 0 }, expiry_offset: 0 };

    #[inline]
    fn is_empty(&self) -> bool {
        self.expiry_offset == 0
    }

    #[inline]
    fn get_hash(&self) -> u32 {
        self.key.hash
    }
}

impl Shard {
    fn get_offset(&self, time: Timestamp) -> u64 {
        time.0.saturating_sub(self.base_time.0)
    }

    #[inline]
    fn find_record(&self, key: ShortKey) -> Option<(usize, Record)> {
        self.records.find_items(key.hash).find(|(_, record)| record.key == key)
    }

    /// Drops the records that expired by `time`, and resizes the table to fit what is left.
    fn collect_expired(&mut self, time: Timestamp, shard_index: usize, spare_cell_count: usize) {
        let elapsed = u32::try_from(self.get_offset(time)).unwrap_or(u32::MAX);
        let live_records = self.records.iter_items().filter(|record| record.expiry_offset > elapsed);
        // Different loads, so that the shards do not all fill within one block.
        let cell_count =
            live_records.clone().count() * (4 * SHARD_COUNT + shard_index % SHARD_COUNT) / (2 * SHARD_COUNT);
        let mut records = Table::new(cell_count + spare_cell_count);
        for record in live_records {
            records.insert_item(Record { expiry_offset: record.expiry_offset - elapsed, ..record });
        }
        *self = Self { records, base_time: time };
    }
}

/// The low 32 bits of `hash` are left to the table of the shard.
#[inline]
fn find_shard_index(hash: u64, shard_count: usize) -> usize {
    let mask = shard_count.next_power_of_two() - 1;
    let index = (hash >> 32) as usize & mask;
    if index < shard_count { index } else { index & (mask >> 1) }
}

/// Returns the floor that a session's record with `expiry` stands for, or `None` if it would be negative.
pub fn convert_expiry_to_floor(expiry: Timestamp) -> Option<Timestamp> {
    expiry.0.checked_sub(MAX_VALIDITY_WINDOW.as_micros() as u64).map(Timestamp)
}

impl ReplaySet {
    pub fn new(seed: u64) -> Self {
        Self {
            shards: vec![Shard { records: Table::new(0), base_time: Timestamp(0) }; SHARD_COUNT],
            record_count: 0,
            hasher: FixedState::with_seed(seed),
            committed_time: Timestamp(0),
            applied_height: Height(0),
            next_shard_index: 0,
        }
    }

    pub fn get_committed_time(&self) -> Timestamp {
        self.committed_time
    }

    #[inline]
    fn locate_key(&self, key: NonceKey) -> (usize, ShortKey) {
        let (head, tail) = (key.0.as_chunks().0[0], u32::from_le_bytes(key.0.as_chunks().0[2]));
        let hash = self.hasher.hash_one(u64::from_le_bytes(head));
        (find_shard_index(hash, self.shards.len()), ShortKey { head, hash: hash as u32 ^ tail })
    }

    #[inline]
    pub fn prefetch_nonce(&self, key: NonceKey) {
        let (shard_index, key) = self.locate_key(key);
        self.shards[shard_index].records.prefetch_cells(key.hash);
    }

    pub(crate) fn prefetch_transactions(&self, transactions: &[impl Borrow<Transaction>]) {
        transactions.iter().for_each(|item| item.borrow().prefetch_envelope());
        transactions.iter().for_each(|item| self.prefetch_nonce(item.borrow().get_nonce_key()));
    }

    /// Returns the floor of the client session `key` at the start of a child of the last committed block with `time`.
    pub fn get_session_floor(&self, key: NonceKey, time: Timestamp) -> Option<Timestamp> {
        convert_expiry_to_floor(self.find_expiry(key).unwrap_or(self.committed_time).max(time))
    }

    /// Whether a committed transaction excludes `transaction`: in version 1 one with its nonce, and in version 2 one of
    /// its client session with at least its `valid_from`. That may be `transaction` itself.
    pub fn is_replayed(&self, transaction: &Transaction) -> bool {
        self.find_expiry(transaction.get_nonce_key()).is_some_and(|expiry| {
            !transaction.is_in_session()
                || transaction.compare_with_floor(convert_expiry_to_floor(expiry))
                    == SessionStatus::Superseded
        })
    }

    /// Returns the expiry of the record of `key`, if that is after the committed time.
    pub fn find_expiry(&self, key: NonceKey) -> Option<Timestamp> {
        let (shard_index, key) = self.locate_key(key);
        let shard = &self.shards[shard_index];
        let expires_at = Timestamp(shard.base_time.0 + u64::from(shard.find_record(key)?.1.expiry_offset));
        (expires_at > self.committed_time).then_some(expires_at)
    }

    /// Advances the committed time, and collects one shard so that memory returns after a burst.
    pub fn advance_time(&mut self, block_time: Timestamp) {
        self.committed_time = self.committed_time.max(block_time);
        self.collect_shard(self.next_shard_index, 0);
        self.next_shard_index = (self.next_shard_index + 1) % self.shards.len();
    }

    fn collect_shard(&mut self, index: usize, spare_cell_count: usize) {
        let shard = &mut self.shards[index];
        self.record_count -= shard.records.get_item_count();
        shard.collect_expired(self.committed_time, index, spare_cell_count);
        self.record_count += shard.records.get_item_count();
    }

    /// Appends a shard, and moves to it the records that now belong there.
    fn split_shard(&mut self) {
        let new_index = self.shards.len();
        let old_index = new_index - (1 << new_index.ilog2());
        let old = &mut self.shards[old_index];
        let mut halves = [(); 2].map(|()| Table::new(old.records.get_cell_count()));
        for record in old.records.iter_items() {
            let hash = self.hasher.hash_one(u64::from_le_bytes(record.key.head));
            halves[usize::from(find_shard_index(hash, new_index + 1) == new_index)].insert_item(record);
        }
        let [kept, moved] = halves.map(|records| Shard { records, base_time: old.base_time });
        *old = kept;
        self.shards.push(moved);
        [old_index, new_index].into_iter().for_each(|index| self.collect_shard(index, 0));
    }

    /// Records a transaction of the block that was last passed to `advance_time`.
    pub fn insert_transaction(&mut self, transaction: &Transaction) {
        self.insert_nonce(transaction.get_nonce_key(), transaction.get_replay_expiry());
    }

    /// Calls [`Self::insert_nonce`] for each of `items`, and overlaps the cache misses.
    pub fn insert_nonces<T>(&mut self, items: &[T], get_nonce: impl Fn(&T) -> (NonceKey, Timestamp)) {
        for chunk in items.chunks(PREFETCH_COUNT) {
            chunk.iter().for_each(|item| self.prefetch_nonce(get_nonce(item).0));
            chunk.iter().map(&get_nonce).for_each(|(key, expiry)| self.insert_nonce(key, expiry));
        }
    }

    /// Records a nonce of the block that was last passed to `advance_time`.
    pub fn insert_nonce(&mut self, key: NonceKey, expires_at: Timestamp) {
        // Only an invalid block has such a transaction. No lookup would find its record.
        if expires_at <= self.committed_time {
            return;
        }
        if self.record_count > MAX_MEAN_RECORD_COUNT * self.shards.len() {
            self.split_shard();
        }
        let (shard_index, key) = self.locate_key(key);
        let shard = &self.shards[shard_index];
        if shard.records.is_full() || shard.get_offset(expires_at) > u32::MAX.into() {
            self.collect_shard(shard_index, SPARE_CELL_COUNT);
        }
        let shard = &mut self.shards[shard_index];
        // In a valid block `expires_at` is at most 120 s ahead, and the offset has a range of 71 minutes.
        let expiry_offset = u32::try_from(shard.get_offset(expires_at)).unwrap_or(u32::MAX);
        match shard.find_record(key) {
            Some((_, earlier)) if earlier.expiry_offset >= expiry_offset => {}
            Some((index, _)) => shard.records.replace_item(index, Record { key, expiry_offset }),
            None => {
                shard.records.insert_item(Record { key, expiry_offset });
                self.record_count += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_types::hash_value;

    use super::*;

    #[test]
    fn shards_stay_small_and_lose_no_nonce_as_the_set_grows() {
        let (mut set, count) = (ReplaySet::new(1), 3 * (SHARD_COUNT * MAX_MEAN_RECORD_COUNT) as u64);
        let build_key = |index: u64| NonceKey(*index.to_le_bytes().repeat(2).first_chunk().unwrap());
        (0..count).for_each(|index| set.insert_nonce(build_key(index), Timestamp(index + 1)));
        assert!((0..count + 1000).all(
            |index| set.find_expiry(build_key(index)) == (index < count).then_some(Timestamp(index + 1))
        ));
        let max_count = set.shards.iter().map(|shard| shard.records.get_item_count()).max().unwrap();
        assert!(max_count < 2 * MAX_MEAN_RECORD_COUNT, "a shard has {max_count} records");
    }

    #[test]
    fn memory_follows_the_live_nonces() {
        let mut set = ReplaySet::new(1);
        let get_capacity =
            |set: &ReplaySet| set.shards.iter().map(|shard| shard.records.get_cell_count()).sum::<usize>();
        let build_key = |index: u64| NonceKey(*hash_value("nonce", &index).0.first_chunk().unwrap());
        for second in 0..600 {
            let time = Timestamp(second * 1_000_000);
            set.advance_time(time);
            for index in second * 1000..(second + 1) * 1000 {
                set.insert_nonce(build_key(index), time + Duration::from_secs(120));
            }
        }
        let time = set.get_committed_time();
        assert!((0..600_000).all(|index| set.find_expiry(build_key(index)).is_some() == (index >= 480_000)));
        assert!(get_capacity(&set) <= 120_000 * 5 / 2, "capacity {}", get_capacity(&set));
        (0..SHARD_COUNT).for_each(|_| set.advance_time(time + Duration::from_secs(120)));
        assert_eq!(get_capacity(&set), 0);
    }
}
