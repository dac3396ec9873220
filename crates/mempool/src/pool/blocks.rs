//! The pool's part in a block: the check of its nonces and client sessions before a vote, and their removal after the commit.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use jonquil_types::limits::MAX_BLOCK_COST;
use jonquil_types::{
    Block, BlockId, NonceKey, RulesVersion, SessionStatus, Timestamp, Transaction, TransactionId,
};

use super::replay::convert_expiry_to_floor;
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
    #[error("the floor of the client session of transaction {0} is not below its valid_from")]
    Superseded(TransactionId),
    #[error("the floor of the client session of transaction {0} is below its after")]
    PredecessorMissing(TransactionId),
    #[error("transaction {0} has version 2, which needs rules version 5")]
    UnsupportedVersion(TransactionId),
    #[error("the summed cost {0} of the transactions exceeds the limit of {MAX_BLOCK_COST}")]
    ExcessiveCost(u32),
}

/// What the descendants of an undecided block need to know about it.
#[derive(Debug)]
pub struct CheckedBlock {
    pub(super) id: BlockId,
    /// Each nonce key with its greatest replay expiry, under [`Mempool::hash_nonce`], so that one hash serves all ancestors.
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
    fn find_expiry(&self, hash: u64, key: NonceKey) -> Option<Timestamp> {
        let (index, bits) = self.locate_hash(hash);
        if self.filter[index] & bits != bits {
            return None;
        }
        self.nonces.find(hash, |item| item.0 == key).map(|item| item.1)
    }
}

/// Returns the greatest replay expiry of `key` in `blocks`.
pub(super) fn find_branch_expiry(blocks: &[&CheckedBlock], hash: u64, key: NonceKey) -> Option<Timestamp> {
    blocks.iter().filter_map(|block| block.find_expiry(hash, key)).max()
}

impl Mempool {
    pub(super) fn hash_nonce(&self, key: NonceKey) -> u64 {
        FixedState::with_seed(self.seed).hash_one(key)
    }

    /// Checks a child of the last committed block.
    pub fn check_block(&self, block: &Block) -> Result<(), BlockValidityError> {
        self.check_descendant(block, &[]).map(drop)
    }

    /// Checks the validity windows, nonces, client sessions and cost of a block that `ancestors` connect to the last committed one.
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
                if transaction.is_in_session() && block.get_rules_version() < RulesVersion::V5 {
                    return Err(BlockValidityError::UnsupportedVersion(transaction.get_id()));
                }
                self.check_nonce(transaction, time, &mut checked, ancestors)?;
            }
        }
        if cost > MAX_BLOCK_COST && block.get_rules_version() >= RulesVersion::V2 {
            return Err(BlockValidityError::ExcessiveCost(cost));
        }
        checked.work += u64::from(cost);
        Ok(checked)
    }

    /// Checks the next `transaction` of a block with `time`, and adds it to `prefix`.
    fn check_nonce(
        &self,
        transaction: &Transaction,
        time: Timestamp,
        prefix: &mut CheckedBlock,
        ancestors: &[&CheckedBlock],
    ) -> Result<(), BlockValidityError> {
        let (key, expiry) = (transaction.get_nonce_key(), transaction.get_replay_expiry());
        let hash = self.hash_nonce(key);
        let (index, bits) = prefix.locate_hash(hash);
        prefix.filter[index] |= bits;
        let earlier_expiry =
            match prefix.nonces.entry(hash, |item| item.0 == key, |item| self.hash_nonce(item.0)) {
                Entry::Occupied(_) if !transaction.is_in_session() => {
                    return Err(BlockValidityError::DuplicateNonce(transaction.get_id()));
                }
                Entry::Occupied(entry) => Some(std::mem::replace(&mut entry.into_mut().1, expiry)),
                Entry::Vacant(entry) => {
                    entry.insert((key, expiry));
                    self.replay_set.find_expiry(key).max(find_branch_expiry(ancestors, hash, key))
                }
            };
        // An expired record and a missing one must give the same verdict.
        let earlier_expiry = earlier_expiry.unwrap_or(time).max(time);
        if !transaction.is_in_session() {
            let is_unused = earlier_expiry == time;
            return if is_unused {
                Ok(())
            } else {
                Err(BlockValidityError::ReplayedNonce(transaction.get_id()))
            };
        }
        match transaction.compare_with_floor(convert_expiry_to_floor(earlier_expiry)) {
            SessionStatus::Ready => Ok(()),
            SessionStatus::Blocked => Err(BlockValidityError::PredecessorMissing(transaction.get_id())),
            SessionStatus::Superseded => Err(BlockValidityError::Superseded(transaction.get_id())),
        }
    }

    /// Records the nonces of `block`, and removes the pending transactions that they exclude or that have expired.
    /// Call it in ascending height. Heights may jump when the replay set is rebuilt.
    pub fn commit_block(&mut self, block: &Block) {
        self.record_nonces(block);
        self.remove_nonces(block.get_transactions());
        self.remove_expired(MAX_EXPIRY_COUNT);
    }

    /// Records nonces, each with its replay expiry, that were committed by `time`, and removes the pending transactions
    /// that they exclude or that have expired.
    pub fn restore_nonces(&mut self, nonces: &[(NonceKey, Timestamp)], time: Timestamp) {
        self.replay_set.advance_time(time);
        for chunk in nonces.chunks(PREFETCH_COUNT) {
            chunk.iter().for_each(|(key, _)| self.replay_set.prefetch_nonce(*key));
            chunk.iter().for_each(|(key, expiry)| self.replay_set.insert_nonce(*key, *expiry));
        }
        if self.get_transaction_count() > 0 {
            nonces.iter().for_each(|(key, expiry)| self.remove_excluded(*key, *expiry, None));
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
                self.replay_set.insert_transaction(transaction);
            }
        }
        let time = block.get_header().time;
        self.committed_height = block.get_height();
        self.conflicts.remove_obsolete(|item| {
            item.get_window().expires_at <= time || self.replay_set.is_replayed(item)
        });
    }

    /// Removes the pending transactions that the committed `transactions` exclude.
    fn remove_nonces(&mut self, transactions: &[Transaction]) {
        self.visit_with_prefetched_holders(transactions, |mempool, item| {
            mempool.remove_excluded(item.get_nonce_key(), item.get_replay_expiry(), Some(item.get_id()))
        });
    }

    /// Calls `visit` for each of `transactions`, after prefetching its entry.
    pub(super) fn visit_with_prefetched_holders(
        &mut self,
        transactions: &[Transaction],
        mut visit: impl FnMut(&mut Self, &Transaction),
    ) {
        for chunk in transactions.chunks(PREFETCH_COUNT) {
            let has_queued = self.queues.queued_count > 0;
            // One pass per level of indirection, so that the cache misses of each level overlap.
            chunk.iter().for_each(Transaction::prefetch_envelope);
            chunk.iter().for_each(|item| self.prefetch_indexes(item));
            for transaction in chunk {
                if let Some(slot) = self.find_entry_slots(self.get_prefix(&transaction.get_id())).next() {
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
            chunk.iter().for_each(|transaction| visit(self, transaction));
        }
    }
}
