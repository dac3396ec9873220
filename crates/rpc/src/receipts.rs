//! What it takes to prove the receipts of one block.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use jonquil_api::{
    AccountBatch, Base64, BlockResult, ConfirmationBatch, ConfirmedTransaction, DecodedTransaction, Encoded,
    ReceiptsCommitment, TransactionOutcome,
};
use jonquil_exchange::{Charges, Link, LinkedReceipt, Receipt, get_charges_topic};
use jonquil_types::merkle::MerkleTree;
use jonquil_types::{Address, Block, CertifiedHeader, ExecutionOutput, TransactionId};

use crate::events::EventProver;
use crate::index::AccountTable;
use crate::{CommittedBlock, ExecutedBlock};

/// The memory of a cached transaction beside its encoding and its receipt: IDs, tree nodes and tables.
const TRANSACTION_OVERHEAD_BYTES: usize = 200;

/// A block with its certified header encoded once. The account table is built on first use.
pub struct BlockReceipts {
    pub summary: BlockResult,
    pub ids: Vec<TransactionId>,
    pub block: Arc<Block>,
    pub output: Arc<ExecutionOutput>,
    tree: Arc<MerkleTree>,
    accounts: OnceLock<AccountTable>,
    pub events: Arc<EventProver>,
}

/// Returns the `getBlock` result for `certified`.
pub fn build_summary(certified: &CertifiedHeader) -> BlockResult {
    BlockResult {
        certified_header: Some(Encoded::from_value(certified)),
        ..BlockResult::from_header(certified)
    }
}

/// Returns the receipts at `indexes` with their proof, and with nothing that states its root.
fn build_batch(
    block: &Block,
    output: &ExecutionOutput,
    tree: &MerkleTree,
    indexes: &[usize],
    has_outcomes: bool,
) -> ConfirmationBatch {
    let build_item = |&index: &usize| {
        let receipt = output.receipts.get_receipt(index).unwrap_or_default();
        ConfirmedTransaction {
            index: index as u32,
            id: block.get_transactions()[index].get_id(),
            receipt: Base64::from_bytes(receipt),
            outcome: if has_outcomes { Receipt::from_bytes(receipt).ok().map(Box::new) } else { None },
        }
    };
    ConfirmationBatch {
        height: block.get_height(),
        certified_header: None,
        unproven: None,
        transactions: indexes.iter().map(build_item).collect(),
        proof: Encoded::from_value(&tree.build_proof(indexes).unwrap_or_default()),
    }
}

impl ExecutedBlock {
    pub(crate) fn build_unproven_receipts(&self, indexes: &[usize], has_outcomes: bool) -> ConfirmationBatch {
        ConfirmationBatch {
            unproven: Some(ReceiptsCommitment::new(self.block.get_header(), &self.output.result)),
            ..build_batch(&self.block, &self.output, &self.receipt_tree, indexes, has_outcomes)
        }
    }
}

impl CommittedBlock {
    pub(crate) fn build_certified_header(&self) -> CertifiedHeader {
        let (header, certificate) = (self.block.get_header().clone(), self.certificate.clone());
        CertifiedHeader { header, result: self.output.result, certificate }
    }
}

impl BlockReceipts {
    pub fn new(committed: CommittedBlock) -> Self {
        let summary = build_summary(&committed.build_certified_header());
        let CommittedBlock { block, output, receipt_tree, .. } = committed;
        let ids = block.get_transactions().iter().map(|transaction| transaction.get_id()).collect();
        let events = Arc::new(EventProver::new(&summary, output.clone()));
        Self { summary, ids, block, output, tree: receipt_tree, accounts: OnceLock::new(), events }
    }

    pub fn estimate_size(&self) -> usize {
        self.block.get_header().body_bytes as usize
            + self.ids.len() * TRANSACTION_OVERHEAD_BYTES
            + self.output.receipts.get_size()
    }

    /// Returns the bytes of the transaction at `index` and of its receipt.
    pub fn get_entry_size(&self, index: usize) -> usize {
        self.block.get_transactions()[index].get_size() + self.get_receipt(index).len()
    }

    pub fn get_receipt(&self, index: usize) -> &[u8] {
        self.output.receipts.get_receipt(index).unwrap_or_default()
    }

    fn decode_receipt(&self, index: usize) -> Option<Receipt> {
        Receipt::from_bytes(self.get_receipt(index)).ok()
    }

    pub fn list_outcomes(&self) -> Option<Vec<TransactionOutcome>> {
        let decode_outcome =
            |(index, &id)| Some(TransactionOutcome { id, outcome: self.decode_receipt(index)? });
        self.ids.iter().enumerate().map(decode_outcome).collect()
    }

    /// Proves the transactions at `indexes`, which must be non-empty, ascending and in range.
    pub fn build_confirmations(&self, indexes: &[usize], has_outcomes: bool) -> ConfirmationBatch {
        ConfirmationBatch {
            certified_header: self.summary.certified_header.clone(),
            ..build_batch(&self.block, &self.output, &self.tree, indexes, has_outcomes)
        }
    }

    pub fn get_accounts(&self) -> &AccountTable {
        self.accounts.get_or_init(|| AccountTable::new(&self.block))
    }

    /// Returns the indexes of the transactions in the history of `address`, in ascending order.
    pub fn list_history_entries(&self, address: Address) -> Vec<(usize, Link)> {
        let find_entry = |index: usize| {
            let receipt = LinkedReceipt::from_bytes(self.get_receipt(index)).ok()?;
            Some((index, receipt.find_link(&self.block.get_transactions()[index], address)?))
        };
        self.get_accounts().iter_indexes(address).filter_map(find_entry).collect()
    }

    /// As [`Self::build_confirmations`], with the transactions and with the charges of `address`.
    pub fn build_account_batch(&self, address: Address, indexes: &[usize], proof_only: bool) -> AccountBatch {
        let transactions = self.block.get_transactions();
        let is_payer = |index: usize| {
            let receipt = LinkedReceipt::from_bytes(self.get_receipt(index));
            receipt.is_ok_and(|receipt| receipt.get_payer(&transactions[index]) == address)
        };
        let paid_indexes = indexes.iter().filter(|&&index| is_payer(index));
        let topics = BTreeSet::from_iter(paid_indexes.map(|&index| get_charges_topic(index as u32)));
        let decode_entry = |&index: &usize| {
            let page = self.output.receipts.events.get_events(get_charges_topic(index as u32));
            Some(DecodedTransaction::new(
                &transactions[index],
                self.decode_receipt(index)?,
                if is_payer(index) {
                    Charges::from_page(page, index as u32).ok()?
                } else {
                    Some(Charges::default())
                },
                self.summary.time,
            ))
        };
        AccountBatch {
            confirmations: self.build_confirmations(indexes, !proof_only),
            transactions: indexes
                .iter()
                .map(|&index| Base64::from_bytes(transactions[index].as_bytes()))
                .collect(),
            charges: topics.into_iter().map(|topic| self.events.prove_topic(topic)).collect(),
            value: if proof_only { None } else { indexes.iter().map(decode_entry).collect() },
        }
    }
}
