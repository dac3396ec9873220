//! The pool's part in a block: the check of its nonces before a vote, and their removal after the commit.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use jonquil_types::limits::MAX_BLOCK_COST;
use jonquil_types::{Block, BlockId, NonceKey, RulesVersion, Timestamp, Transaction, TransactionId};

use super::containers::Slot;
use super::{Mempool, PREFETCH_COUNT, compute_base_work};

/// One commit expires at most this many transactions.
const MAX_EXPIRY_COUNT: usize = 4096;
/// About 1% of the failing lookups pass a filter of this density.
const NONCES_PER_FILTER_WORD: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockValidityError {
    #[error("the block time is outside the validity window of transaction {0}")]
    OutsideWindow(TransactionId),
    #[error("transaction {0} has the nonce of a committed transaction")]
    ReplayedNonce(TransactionId),
    #[error("transaction {0} has the nonce of an earlier transaction in the block")]
    DuplicateNonce(TransactionId),
    #[error("the summed cost {0} of the transactions exceeds the limit of {MAX_BLOCK_COST}")]
    ExcessiveCost(u32),
}

/// What the descendants of an undecided block need to know about it.
#[derive(Debug)]
pub struct CheckedBlock {
    pub(super) id: BlockId,
    /// Each nonce with its `expires_at`, under [`Mempool::hash_nonce`], so that one hash serves all ancestors.
    nonces: HashTable<(NonceKey, Timestamp)>,
    /// A Bloom filter of `nonces`. Nearly every lookup fails, and in the table one in ten of those would read an entry.
    filter: Vec<u64>,
    work: u64,
}

impl CheckedBlock {
    /// Returns the sum of [`Mempool::compute_work`] over the transactions.
    pub fn get_work(&self) -> u64 {
        self.work
    }

    /// Returns the index of a word of `filter`, and the three bits of `hash` in it.
    fn locate_hash(&self, hash: u64) -> (usize, u64) {
        let index = ((hash >> 32) * self.filter.len() as u64) >> 32;
        (index as usize, 1 << (hash % 64) | 1 << ((hash >> 6) % 64) | 1 << ((hash >> 12) % 64))
    }

    #[inline]
    pub(super) fn find_expiry(&self, hash: u64, key: NonceKey) -> Option<Timestamp> {
        let (index, bits) = self.locate_hash(hash);
        if self.filter[index] & bits != bits {
            return None;
        }
        self.nonces.find(hash, |item| item.0 == key).map(|item| item.1)
    }
}

impl Mempool {
    pub(super) fn hash_nonce(&self, key: NonceKey) -> u64 {
        FixedState::with_seed(self.seed).hash_one(u128::from_le_bytes(key.0))
    }

    /// Checks a child of the last committed block.
    pub fn check_block(&self, block: &Block) -> Result<(), BlockValidityError> {
        self.check_descendant(block, &[]).map(drop)
    }

    /// Checks the validity windows, nonces and cost of a block that `ancestors` connect to the last committed one.
    /// The result depends only on `block` and on its ancestors of the last 120 s, whether they are committed or not.
    pub fn check_descendant(
        &self,
        block: &Block,
        ancestors: &[&CheckedBlock],
    ) -> Result<CheckedBlock, BlockValidityError> {
        let (time, transactions) = (block.get_header().time, block.get_transactions());
        let mut checked = CheckedBlock {
            id: block.get_id(),
            nonces: HashTable::with_capacity(transactions.len()),
            filter: vec![0; transactions.len() / NONCES_PER_FILTER_WORD + 1],
            work: 0,
        };
        let is_used = |key: NonceKey| {
            let hash = self.hash_nonce(key);
            self.replay_set.is_nonce_used(key, time)
                || ancestors.iter().any(|ancestor| ancestor.find_expiry(hash, key) > Some(time))
        };
        let mut cost = 0;
        for chunk in transactions.chunks(PREFETCH_COUNT) {
            chunk.iter().for_each(Transaction::prefetch_header);
            self.prefetch_nonces(chunk);
            for transaction in chunk {
                cost += self.compute_cost(transaction);
                checked.work += compute_base_work(transaction);
                if !transaction.get_window().contains_time(time) {
                    return Err(BlockValidityError::OutsideWindow(transaction.get_id()));
                }
                let (key, expires_at) = (transaction.get_nonce_key(), transaction.get_window().expires_at);
                let hash = self.hash_nonce(key);
                if checked.find_expiry(hash, key).is_some() {
                    return Err(BlockValidityError::DuplicateNonce(transaction.get_id()));
                }
                let (index, bits) = checked.locate_hash(hash);
                checked.filter[index] |= bits;
                checked.nonces.insert_unique(hash, (key, expires_at), |item| self.hash_nonce(item.0));
            }
            if let Some(item) = chunk.iter().find(|item| is_used(item.get_nonce_key())) {
                return Err(BlockValidityError::ReplayedNonce(item.get_id()));
            }
        }
        if cost > MAX_BLOCK_COST && block.get_rules_version() >= RulesVersion::V2 {
            return Err(BlockValidityError::ExcessiveCost(cost));
        }
        checked.work += u64::from(cost);
        Ok(checked)
    }

    /// Records the nonces of `block`, and removes the pending transactions that have them or have expired.
    /// Call it in ascending height. Heights may jump when the replay set is rebuilt.
    pub fn commit_block(&mut self, block: &Block) {
        self.record_nonces(block);
        self.remove_nonces(block.get_transactions());
        self.remove_expired(MAX_EXPIRY_COUNT);
    }

    /// Records nonces, each with its `expires_at`, that were committed by `time`, and removes the pending transactions
    /// that have them or have expired.
    pub fn restore_nonces(&mut self, nonces: &[(NonceKey, Timestamp)], time: Timestamp) {
        self.replay_set.advance_time(time);
        for chunk in nonces.chunks(PREFETCH_COUNT) {
            chunk.iter().for_each(|(key, _)| self.replay_set.prefetch_nonce(*key));
            chunk.iter().for_each(|(key, expires_at)| self.replay_set.insert_nonce(*key, *expires_at));
        }
        if self.get_transaction_count() > 0 {
            for (key, _) in nonces {
                self.find_by_nonce(*key).inspect(|slot| self.remove_slot(*slot));
            }
            self.remove_expired(self.get_transaction_count());
        }
    }

    /// Like [`Self::commit_block`], but leaves the removal, which no vote waits for, to
    /// [`Self::remove_committed`]. Until then the transactions still count as pending.
    pub fn begin_commit(&mut self, block: Arc<Block>) {
        self.record_nonces(&block);
        self.removal = Some((block, 0));
    }

    pub fn has_unfinished_commit(&self) -> bool {
        self.removal.is_some()
    }

    /// Continues the work of [`Self::begin_commit`] for at most `max_count` transactions of its block.
    pub fn remove_committed(&mut self, max_count: usize) {
        let Some((block, start)) = self.removal.take() else { return };
        let remaining = &block.get_transactions()[start..];
        self.remove_nonces(&remaining[..max_count.min(remaining.len())]);
        if max_count < remaining.len() {
            self.removal = Some((block, start + max_count));
        } else {
            self.remove_passed();
            self.remove_expired(MAX_EXPIRY_COUNT);
        }
    }

    fn record_nonces(&mut self, block: &Block) {
        self.remove_committed(usize::MAX);
        self.forget_decided(block);
        self.replay_set.advance_time(block.get_header().time);
        for chunk in block.get_transactions().chunks(PREFETCH_COUNT) {
            self.prefetch_nonces(chunk);
            for transaction in chunk {
                self.accepted_byte_count += transaction.get_size() as u64;
                self.replay_set
                    .insert_nonce(transaction.get_nonce_key(), transaction.get_window().expires_at);
            }
        }
        let time = block.get_header().time;
        self.committed_height = block.get_height();
        self.chained.advance_time(time);
        self.conflicts.remove_obsolete(|item| {
            item.get_window().expires_at <= time || self.replay_set.is_nonce_used(item.get_nonce_key(), time)
        });
    }

    /// Removes the pending transactions that have the nonce of one of `transactions`.
    fn remove_nonces(&mut self, transactions: &[Transaction]) {
        self.visit_nonce_holders(transactions, Self::remove_slot);
    }

    /// Calls `visit` for each entry that has the nonce of one of `transactions`.
    pub(super) fn visit_nonce_holders(
        &mut self,
        transactions: &[Transaction],
        mut visit: impl FnMut(&mut Self, Slot),
    ) {
        for chunk in transactions.chunks(PREFETCH_COUNT) {
            let has_queued = self.queues.queued_count > 0;
            // One pass per level of indirection, so that the cache misses of each level overlap.
            chunk.iter().for_each(Transaction::prefetch_envelope);
            chunk.iter().for_each(|item| self.prefetch_indexes(item));
            for transaction in chunk {
                if let Some(slot) = self.nonce_index.find_slots(transaction.get_nonce_key()).next() {
                    self.queues.entries.prefetch_value(slot);
                    if has_queued {
                        self.expiry_index.prefetch_slot(slot);
                    }
                }
            }
            if has_queued {
                chunk.iter().for_each(|item| self.queues.prefetch_account_index(item.get_signer()));
                chunk.iter().for_each(|item| self.queues.prefetch_account(item.get_signer()));
            }
            for transaction in chunk {
                if let Some(slot) = self.find_by_nonce(transaction.get_nonce_key()) {
                    visit(self, slot);
                }
            }
        }
    }
}
