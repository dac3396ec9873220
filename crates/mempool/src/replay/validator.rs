//! The check of a block's windows, nonces, client sessions and cost before a vote.
//!
//! The validator keeps the records of each committed block until the pool's thread has added them to the replay set,
//! and treats them as it does an undecided ancestor. No verdict therefore depends on how far that thread has come.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_types::limits::MAX_BLOCK_COST;
use jonquil_types::{
    Block, BlockId, Height, NonceKey, RulesVersion, SessionStatus, Timestamp, Transaction, TransactionId,
};

use super::{BlockRecords, ReplaySet, convert_expiry_to_floor};
use crate::payload_rules::compute_base_work;
use crate::single_writer::Reader;
use crate::{PREFETCH_COUNT, PayloadRules};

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

/// What the descendants of a block, the replay set and the pool need to know about it.
#[derive(Clone, Debug)]
pub struct CheckedBlock {
    pub(crate) id: BlockId,
    pub(crate) height: Height,
    pub(crate) time: Timestamp,
    pub(crate) body_bytes: u32,
    pub(crate) records: Arc<BlockRecords>,
    work: u64,
}

impl CheckedBlock {
    fn new(block: &Block, records: BlockRecords, work: u64) -> Self {
        let (id, header) = (block.get_id(), block.get_header());
        Self {
            id,
            height: header.height,
            time: header.time,
            body_bytes: header.body_bytes,
            records: Arc::new(records),
            work,
        }
    }

    /// Takes a decided block that this node has not checked.
    pub(crate) fn from_decided(block: &Block, seed: u64) -> Self {
        let mut records = BlockRecords::new(block.get_transactions().len(), seed);
        for chunk in block.get_transactions().chunks(PREFETCH_COUNT) {
            chunk.iter().for_each(Transaction::prefetch_envelope);
            chunk.iter().for_each(|transaction| _ = records.add_transaction(transaction));
        }
        Self::new(block, records, 0)
    }

    /// Returns the sum of [`PayloadRules::compute_work`] over the transactions, or 0 for a block without a check.
    pub fn get_work(&self) -> u64 {
        self.work
    }
}

/// Returns the greatest replay expiry of `key` in `blocks`.
pub fn find_branch_expiry(blocks: &[&CheckedBlock], key: NonceKey) -> Option<Timestamp> {
    let hash = blocks.first()?.records.hash_key(key);
    blocks.iter().filter_map(|block| block.records.find_expiry(hash, key)).max()
}

pub struct ReplayValidator {
    rules: PayloadRules,
    seed: u64,
    replay_set: Reader<ReplaySet>,
    /// The committed blocks that `replay_set` may still lack, in ascending order.
    unapplied: VecDeque<CheckedBlock>,
    /// `unapplied` has nothing of the blocks up to this height, which a snapshot has replaced.
    restored_height: Height,
}

impl ReplayValidator {
    pub(crate) fn new(rules: PayloadRules, seed: u64, replay_set: Reader<ReplaySet>) -> Self {
        Self { rules, seed, replay_set, unapplied: VecDeque::new(), restored_height: Height(0) }
    }

    /// Takes the blocks in ascending order, each with the result of its check if it had one. The caller passes the
    /// result to [`Mempool::apply_commit`](crate::Mempool::apply_commit).
    pub fn commit_block(&mut self, block: &Block, checked: Option<CheckedBlock>) -> CheckedBlock {
        let checked = checked.unwrap_or_else(|| CheckedBlock::from_decided(block, self.seed));
        let applied_height = self.replay_set.lock_value().applied_height;
        self.unapplied.retain(|block| block.height > applied_height);
        self.unapplied.push_back(checked.clone());
        checked
    }

    /// Counts the committed blocks that the pool has not applied.
    pub fn count_unapplied(&self) -> usize {
        let applied_height = self.replay_set.lock_value().applied_height;
        self.unapplied.iter().filter(|block| block.height > applied_height).count()
    }

    /// Continues after the snapshot of `height`, whose nonces the caller passes only to the pool.
    pub fn skip_to_snapshot(&mut self, height: Height) {
        self.unapplied.clear();
        self.restored_height = height;
    }

    /// It is false from [`Self::skip_to_snapshot`] until the pool has applied the snapshot's block.
    pub fn is_ready(&self) -> bool {
        self.restored_height <= self.replay_set.lock_value().applied_height
    }

    /// Checks a child of the last committed block.
    pub fn check_block(&self, block: &Block) -> Result<(), BlockValidityError> {
        self.check_descendant(block, &[]).map(drop)
    }

    /// Checks a block that `ancestors` connect to the last committed one. The result depends only on `block` and on its
    /// ancestors of the last 120 s, whether they are committed or not.
    ///
    /// # Panics
    /// Unless [`Self::is_ready`].
    pub fn check_descendant(
        &self,
        block: &Block,
        ancestors: &[&CheckedBlock],
    ) -> Result<CheckedBlock, BlockValidityError> {
        assert!(self.is_ready(), "the replay set lacks the snapshot of height {}", self.restored_height);
        let replay_set = &*self.replay_set.lock_value();
        let unapplied = self.unapplied.iter().filter(|block| block.height > replay_set.applied_height);
        let ancestors = Vec::from_iter(unapplied.chain(ancestors.iter().copied()));
        let (time, transactions) = (block.get_header().time, block.get_transactions());
        let (mut records, mut cost, mut work) = (BlockRecords::new(transactions.len(), self.seed), 0, 0);
        for chunk in transactions.chunks(PREFETCH_COUNT) {
            replay_set.prefetch_transactions(chunk);
            for transaction in chunk {
                cost += self.rules.compute_cost(transaction);
                work += compute_base_work(transaction);
                if !transaction.get_window().contains_time(time) {
                    return Err(BlockValidityError::OutsideWindow(transaction.get_id()));
                }
                if transaction.is_in_session() && block.get_rules_version() < RulesVersion::V5 {
                    return Err(BlockValidityError::UnsupportedVersion(transaction.get_id()));
                }
                check_nonce(transaction, time, &mut records, &ancestors, replay_set)?;
            }
        }
        if cost > MAX_BLOCK_COST && block.get_rules_version() >= RulesVersion::V2 {
            return Err(BlockValidityError::ExcessiveCost(cost));
        }
        Ok(CheckedBlock::new(block, records, work + u64::from(cost)))
    }
}

/// Checks the next `transaction` of a block with `time`, and adds it to `prefix`.
fn check_nonce(
    transaction: &Transaction,
    time: Timestamp,
    prefix: &mut BlockRecords,
    ancestors: &[&CheckedBlock],
    replay_set: &ReplaySet,
) -> Result<(), BlockValidityError> {
    let key = transaction.get_nonce_key();
    let earlier_expiry = match prefix.add_transaction(transaction) {
        Some(_) if !transaction.is_in_session() => {
            return Err(BlockValidityError::DuplicateNonce(transaction.get_id()));
        }
        None => replay_set.find_expiry(key).max(find_branch_expiry(ancestors, key)),
        expiry => expiry,
    };
    // An expired record and a missing one must give the same verdict.
    let earlier_expiry = earlier_expiry.unwrap_or(time).max(time);
    if !transaction.is_in_session() {
        let is_unused = earlier_expiry == time;
        return if is_unused { Ok(()) } else { Err(BlockValidityError::ReplayedNonce(transaction.get_id())) };
    }
    match transaction.compare_with_floor(convert_expiry_to_floor(earlier_expiry)) {
        SessionStatus::Ready => Ok(()),
        SessionStatus::Blocked => Err(BlockValidityError::PredecessorMissing(transaction.get_id())),
        SessionStatus::Superseded => Err(BlockValidityError::Superseded(transaction.get_id())),
    }
}
