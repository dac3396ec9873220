//! What executing a block produces, and the records of the block log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{MerkleTree, hash_leaf, hash_leaves};
use crate::{Block, BlockEvents, CertifiedBlock, ChangeProof, Hash, TransactionId, hash_value};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionResult {
    pub state_root: Hash,
    /// Root of [`Receipts::build_tree`].
    pub receipts_root: Hash,
    /// Root of [`BlockEvents::build_tree`].
    pub events_root: Hash,
}

/// The application-encoded receipts of a block in transaction order, in one buffer, and its events.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipts {
    bytes: Vec<u8>,
    end_offsets: Vec<u32>,
    pub events: BlockEvents,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionOutput {
    pub result: ExecutionResult,
    pub receipts: Receipts,
}

/// One write to the block log.
#[derive(Clone, Debug)]
pub enum BlockRecord {
    /// An undecided block, stored before the precommit for it leaves the process.
    Body(Arc<Block>),
    /// A decided block. `output` is `None` for history that precedes a restored snapshot.
    Commit { certified: CertifiedBlock, output: Option<Arc<ExecutionOutput>> },
    /// A verified change of the validator set. It precedes every commit of a later epoch.
    ChangeProof(Arc<ChangeProof>),
}

impl ExecutionResult {
    /// Returns the `result_hash` that precommits sign.
    pub fn compute_hash(&self) -> Hash {
        hash_value("result", self)
    }
}

/// Returns the leaf that proves both the inclusion of a transaction and its receipt.
pub fn hash_receipt(transaction_id: TransactionId, receipt: &[u8]) -> Hash {
    hash_leaf([&transaction_id.0, receipt])
}

impl Receipts {
    /// Receipt `i` ends at `end_offsets[i]` of `bytes`. There are no events.
    pub fn from_encoded(bytes: Vec<u8>, end_offsets: Vec<u32>) -> Self {
        Self { bytes, end_offsets, events: BlockEvents::default() }
    }

    pub fn push_receipt(&mut self, receipt: &impl BorshSerialize) {
        receipt.serialize(&mut self.bytes).expect("writing to a Vec cannot fail");
        self.end_offsets
            .push(u32::try_from(self.bytes.len()).expect("receipts of one block are below 4 GiB"));
    }

    pub fn get_receipt(&self, index: usize) -> Option<&[u8]> {
        let end = *self.end_offsets.get(index)?;
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        self.bytes.get(start as usize..end as usize)
    }

    /// Returns the summed sizes of the receipts and the events.
    pub fn get_size(&self) -> usize {
        self.bytes.len() + self.events.iter_topics().map(|(_, events)| events.len()).sum::<usize>()
    }

    pub fn iter_receipts(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.end_offsets.len()).map_while(|index| self.get_receipt(index))
    }

    /// Whether these are the receipts and events of `block` that `result` commits to, with no other bytes.
    pub fn matches_result(&self, block: &Block, result: &ExecutionResult) -> bool {
        self.end_offsets.len() == block.get_transactions().len()
            && self.end_offsets.is_sorted()
            && self.end_offsets.last().map_or(0, |end| *end as usize) == self.bytes.len()
            // The tree does not distinguish an empty first topic from an absent one.
            && self.events.iter_topics().all(|(_, events)| !events.is_empty())
            && self.events.compute_root() == Some(result.events_root)
            && self.build_tree(block).get_root() == result.receipts_root
    }

    pub fn build_tree(&self, block: &Block) -> MerkleTree {
        // A loop of its own overlaps the cache misses of the IDs.
        let ids =
            Vec::from_iter(block.get_transactions().iter().map(|transaction| Hash(transaction.get_id().0)));
        MerkleTree::new(hash_leaves(ids.into_iter().zip(self.iter_receipts())))
    }
}
