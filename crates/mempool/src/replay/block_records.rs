//! What a block does to each of its nonce keys. The check of its descendants, the replay set and the pool read these
//! records, so that only the block's own check reads its transactions.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use jonquil_types::{NonceKey, Timestamp, Transaction, TransactionId};

/// About 1% of the failing lookups pass a filter of this density.
const NONCES_PER_FILTER_WORD: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct NonceRecord {
    pub key: NonceKey,
    pub transaction_count: u32,
    /// The greatest replay expiry of the transactions.
    pub expiry: Timestamp,
    /// The block excludes the transactions of `key` up to this `valid_from`, which in version 1 are all.
    pub floor: Timestamp,
    /// The wrapping sum of [`BlockRecords::hash_id`] over the transactions.
    pub id_sum: u64,
}

/// Returns the first 64 bits of `id`. The low 32 are its prefix.
pub fn get_id_head(id: &TransactionId) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

#[derive(Debug)]
pub struct BlockRecords {
    /// In the order of the first transaction of each key.
    records: Vec<NonceRecord>,
    /// Indexes in `records`.
    indexes: HashTable<u32>,
    /// A Bloom filter of the keys. Most lookups fail, and in the table one in ten of those would read a record.
    filter: Vec<u64>,
    /// It is the same for all blocks of a pool, so that one hash serves all ancestors.
    hasher: FixedState,
}

impl BlockRecords {
    pub fn new(transaction_count: usize, seed: u64) -> Self {
        Self {
            records: Vec::with_capacity(transaction_count),
            indexes: HashTable::with_capacity(transaction_count),
            filter: vec![0; transaction_count / NONCES_PER_FILTER_WORD + 1],
            hasher: FixedState::with_seed(seed),
        }
    }

    pub fn as_slice(&self) -> &[NonceRecord] {
        &self.records
    }

    pub fn hash_key(&self, key: NonceKey) -> u64 {
        self.hasher.hash_one(key)
    }

    pub fn hash_id(&self, id_head: u64) -> u64 {
        self.hasher.hash_one(id_head)
    }

    /// Returns the index of a word of `filter`, and the three bits of `hash` in it.
    fn locate_hash(&self, hash: u64) -> (usize, u64) {
        let index = ((hash >> 32) * self.filter.len() as u64) >> 32;
        (index as usize, 1 << (hash % 64) | 1 << ((hash >> 6) % 64) | 1 << ((hash >> 12) % 64))
    }

    /// `hash` is the result of [`Self::hash_key`].
    #[inline]
    pub fn find_expiry(&self, hash: u64, key: NonceKey) -> Option<Timestamp> {
        let (index, bits) = self.locate_hash(hash);
        if self.filter[index] & bits != bits {
            return None;
        }
        let index = self.indexes.find(hash, |index| self.records[*index as usize].key == key)?;
        Some(self.records[*index as usize].expiry)
    }

    /// Adds the next transaction of the block, and returns the expiry that its key had in the block before.
    #[inline]
    pub fn add_transaction(&mut self, transaction: &Transaction) -> Option<Timestamp> {
        let (key, expiry) = (transaction.get_nonce_key(), transaction.get_replay_expiry());
        let floor = if transaction.is_in_session() {
            transaction.get_window().valid_from
        } else {
            Timestamp(u64::MAX)
        };
        let (hash, id_sum) = (self.hash_key(key), self.hash_id(get_id_head(&transaction.get_id())));
        let (word_index, bits) = self.locate_hash(hash);
        let Self { records, indexes, filter, hasher } = self;
        let get_key = |index: &u32| records[*index as usize].key;
        match indexes.entry(hash, |index| get_key(index) == key, |index| hasher.hash_one(get_key(index))) {
            Entry::Occupied(entry) => {
                let record = &mut records[*entry.get() as usize];
                record.transaction_count += 1;
                record.floor = record.floor.max(floor);
                record.id_sum = record.id_sum.wrapping_add(id_sum);
                let expiry = record.expiry.max(expiry);
                Some(std::mem::replace(&mut record.expiry, expiry))
            }
            Entry::Vacant(entry) => {
                entry.insert(records.len() as u32);
                records.push(NonceRecord { key, transaction_count: 1, expiry, floor, id_sum });
                filter[word_index] |= bits;
                None
            }
        }
    }
}
