//! What it takes to prove the receipts of one block, and a cache of that.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_api::{Base64, BlockResult, ConfirmationBatch, ConfirmedTransaction, Encoded};
use jonquil_types::merkle::MerkleTree;
use jonquil_types::{CertifiedHeader, ExecutionOutput, Height, TransactionId};
use parking_lot::Mutex;

use crate::CommittedBlock;
use crate::limits::{MAX_CACHED_BLOCKS, MAX_CACHED_RECEIPTS};

/// A block without the transaction bodies, and with its certified header encoded once.
pub struct BlockReceipts {
    pub summary: BlockResult,
    pub ids: Vec<TransactionId>,
    output: Arc<ExecutionOutput>,
    tree: Arc<MerkleTree>,
}

#[derive(Default)]
pub struct ReceiptCache(Mutex<VecDeque<Arc<BlockReceipts>>>);

/// Returns the `getBlock` result for `certified`.
pub fn build_summary(certified: &CertifiedHeader) -> BlockResult {
    BlockResult {
        certified_header: Some(Encoded::from_value(certified)),
        ..BlockResult::from_header(certified)
    }
}

impl BlockReceipts {
    pub fn new(CommittedBlock { block, certificate, output, receipt_tree }: CommittedBlock) -> Self {
        let certified =
            CertifiedHeader { header: block.get_header().clone(), result: output.result, certificate };
        let ids = block.get_transactions().iter().map(|transaction| transaction.get_id()).collect();
        Self { summary: build_summary(&certified), ids, output, tree: receipt_tree }
    }

    pub fn get_receipt(&self, index: usize) -> &[u8] {
        self.output.receipts.get_receipt(index).unwrap_or_default()
    }

    /// Proves the transactions at `indexes`, which must be non-empty, ascending and in range.
    pub fn build_confirmations(&self, indexes: &[usize]) -> ConfirmationBatch {
        let build_item = |&index: &usize| ConfirmedTransaction {
            index: index as u32,
            id: self.ids[index],
            receipt: Base64::from_bytes(self.get_receipt(index)),
        };
        ConfirmationBatch {
            height: self.summary.height,
            certified_header: self.summary.certified_header.clone(),
            transactions: indexes.iter().map(build_item).collect(),
            proof: Encoded::from_value(&self.tree.build_proof(indexes).unwrap_or_default()),
        }
    }
}

impl ReceiptCache {
    pub fn get_block(&self, height: Height) -> Option<Arc<BlockReceipts>> {
        self.0.lock().iter().rev().find(|block| block.summary.height == height).cloned()
    }

    pub fn insert_block(&self, block: Arc<BlockReceipts>) {
        let mut blocks = self.0.lock();
        let mut receipt_count = block.ids.len() + blocks.iter().map(|block| block.ids.len()).sum::<usize>();
        while (receipt_count > MAX_CACHED_RECEIPTS || blocks.len() >= MAX_CACHED_BLOCKS)
            && let Some(evicted) = blocks.pop_front()
        {
            receipt_count -= evicted.ids.len();
        }
        blocks.push_back(block);
    }
}
