//! The check of a block's nonces and client sessions before a vote.

use std::sync::Arc;

use jonquil_types::limits::MAX_BLOCK_COST;
use jonquil_types::{
    Block, BlockId, Height, NonceKey, RulesVersion, SessionStatus, Timestamp, Transaction, TransactionId,
};

use super::block_records::BlockRecords;
use super::replay::convert_expiry_to_floor;
use super::{Mempool, PREFETCH_COUNT, compute_base_work};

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
#[derive(Clone, Debug)]
pub struct CheckedBlock {
    pub(super) id: BlockId,
    pub(super) height: Height,
    pub(super) time: Timestamp,
    pub(super) records: Arc<BlockRecords>,
    work: u64,
}

impl CheckedBlock {
    /// Returns the sum of [`Mempool::compute_work`] over the transactions.
    pub fn get_work(&self) -> u64 {
        self.work
    }
}

/// Returns the greatest replay expiry of `key` in `blocks`.
pub(super) fn find_branch_expiry(blocks: &[&CheckedBlock], key: NonceKey) -> Option<Timestamp> {
    let hash = blocks.first()?.records.hash_key(key);
    blocks.iter().filter_map(|block| block.records.find_expiry(hash, key)).max()
}

impl Mempool {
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
        let (mut records, mut cost, mut work) = (BlockRecords::new(transactions.len(), self.seed), 0, 0);
        for chunk in transactions.chunks(PREFETCH_COUNT) {
            self.prefetch_nonces(chunk);
            for transaction in chunk {
                cost += self.compute_cost(transaction);
                work += compute_base_work(transaction);
                if !transaction.get_window().contains_time(time) {
                    return Err(BlockValidityError::OutsideWindow(transaction.get_id()));
                }
                if transaction.is_in_session() && block.get_rules_version() < RulesVersion::V5 {
                    return Err(BlockValidityError::UnsupportedVersion(transaction.get_id()));
                }
                self.check_nonce(transaction, time, &mut records, ancestors)?;
            }
        }
        if cost > MAX_BLOCK_COST && block.get_rules_version() >= RulesVersion::V2 {
            return Err(BlockValidityError::ExcessiveCost(cost));
        }
        let (records, work) = (Arc::new(records), work + u64::from(cost));
        Ok(CheckedBlock { id: block.get_id(), height: block.get_height(), time, records, work })
    }

    /// Checks the next `transaction` of a block with `time`, and adds it to `prefix`.
    fn check_nonce(
        &self,
        transaction: &Transaction,
        time: Timestamp,
        prefix: &mut BlockRecords,
        ancestors: &[&CheckedBlock],
    ) -> Result<(), BlockValidityError> {
        let key = transaction.get_nonce_key();
        let earlier_expiry = match prefix.add_transaction(transaction) {
            Some(_) if !transaction.is_in_session() => {
                return Err(BlockValidityError::DuplicateNonce(transaction.get_id()));
            }
            None => self.replay_set.find_expiry(key).max(find_branch_expiry(ancestors, key)),
            expiry => expiry,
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
}
