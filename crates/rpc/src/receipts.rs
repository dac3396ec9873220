//! What it takes to prove the receipts of one block.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use jonquil_api::{
    AccountBatch, Base64, BlockResult, ConfirmationBatch, ConfirmedTransaction, DecodedTransaction, Encoded,
    LookupResult, ReceiptsCommitment, TransactionContent, TransactionOutcome, TransactionResult,
};
use jonquil_exchange::{Charges, Link, LinkedReceipt, Receipt, get_charges_topic};
use jonquil_types::merkle::MerkleTree;
use jonquil_types::{
    Address, Block, BlockOutline, CertifiedHeader, EventProof, EventTopic, ExecutionOutput, Hash, Height,
    Transaction, TransactionId, encode_value,
};

use crate::events::{EventProver, encode_topic};
use crate::index::AccountTable;
use crate::{CommittedBlock, ExecutedBlock};

/// The memory of a cached transaction beside its encoding and its receipt: IDs, tree nodes and tables.
const TRANSACTION_OVERHEAD_BYTES: usize = 200;

/// An index in a block, with its transaction and its receipt.
type BlockEntry<'a> = (usize, &'a Transaction, &'a [u8]);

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

/// Returns the proof of `indexes`, without their receipts and with nothing that states its root.
fn build_proof_batch(block: &Block, tree: &MerkleTree, indexes: &[usize]) -> ConfirmationBatch {
    let proof = tree.build_proof(indexes).unwrap_or_default();
    encode_entries(block.get_height(), std::iter::empty(), &proof, false)
}

pub fn build_confirmed_item(
    (index, transaction, receipt): BlockEntry,
    has_outcomes: bool,
) -> ConfirmedTransaction {
    ConfirmedTransaction {
        index: index as u32,
        id: transaction.get_id(),
        receipt: Base64::from_bytes(receipt),
        outcome: if has_outcomes { Receipt::from_bytes(receipt).ok().map(Box::new) } else { None },
    }
}

pub fn iter_entries<'a>(
    block: &'a Block,
    output: &'a ExecutionOutput,
    indexes: &'a [usize],
) -> impl Iterator<Item = BlockEntry<'a>> {
    indexes.iter().map(|&index| {
        (index, &block.get_transactions()[index], output.receipts.get_receipt(index).unwrap_or_default())
    })
}

fn encode_entries<'a>(
    height: Height,
    entries: impl Iterator<Item = BlockEntry<'a>>,
    proof: &Vec<Hash>,
    has_outcomes: bool,
) -> ConfirmationBatch {
    ConfirmationBatch {
        height,
        certified_header: None,
        unproven: None,
        transactions: entries.map(|entry| build_confirmed_item(entry, has_outcomes)).collect(),
        proof: Encoded::from_value(proof),
    }
}

/// Returns the confirmations of `entries`, with their transactions and with the charges of `address`. `read_topic` returns
/// the events of a topic and their proof.
pub fn build_account_batch<'a, E>(
    summary: &BlockResult,
    address: Address,
    entries: &[BlockEntry],
    proof: &Vec<Hash>,
    proof_only: bool,
    mut read_topic: impl FnMut(EventTopic) -> Result<(Cow<'a, [u8]>, EventProof), E>,
) -> Result<AccountBatch, E> {
    let find_charges_topic = |(index, transaction, receipt): &BlockEntry| {
        let role = LinkedReceipt::from_bytes(receipt).ok()?.find_charge_role(transaction, address)?;
        Some((get_charges_topic(*index as u32), role))
    };
    let topics = BTreeSet::from_iter(entries.iter().filter_map(find_charges_topic).map(|(topic, _)| topic));
    let pages = topics
        .into_iter()
        .map(|topic| Ok((topic, read_topic(topic)?)))
        .collect::<Result<BTreeMap<_, _>, E>>()?;
    let decode_entry = |entry @ (index, transaction, receipt): &BlockEntry| {
        let charges = match find_charges_topic(entry) {
            Some((topic, role)) => role.decode_charges(&pages[&topic].0, *index as u32).ok()?,
            None => Some(Charges::default()),
        };
        Some(DecodedTransaction::new(
            transaction,
            LinkedReceipt::from_bytes(receipt).ok()?,
            charges,
            summary.time,
        ))
    };
    Ok(AccountBatch {
        confirmations: ConfirmationBatch {
            certified_header: summary.certified_header.clone(),
            ..encode_entries(summary.height, entries.iter().copied(), proof, !proof_only)
        },
        transactions: entries.iter().map(|entry| Base64::from_bytes(entry.1.as_bytes())).collect(),
        charges: pages.iter().map(|(topic, (events, proof))| encode_topic(*topic, events, proof)).collect(),
        value: if proof_only { None } else { entries.iter().map(decode_entry).collect() },
    })
}

impl ExecutedBlock {
    /// The result lists no transaction.
    pub(crate) fn build_unproven_batch(&self, indexes: &[usize]) -> ConfirmationBatch {
        ConfirmationBatch {
            unproven: Some(ReceiptsCommitment::new(self.block.get_header(), &self.output.result)),
            ..build_proof_batch(&self.block, &self.receipt_tree, indexes)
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

    fn decode_entry(&self, index: usize) -> Option<(&Transaction, LinkedReceipt, Option<Charges>)> {
        let page = self.output.receipts.events.get_events(get_charges_topic(index as u32));
        let receipt = LinkedReceipt::from_bytes(self.get_receipt(index)).ok()?;
        Some((&self.block.get_transactions()[index], receipt, Charges::from_page(page, index as u32).ok()?))
    }

    pub fn list_outcomes(&self) -> Option<Vec<TransactionOutcome>> {
        let decode_outcome = |(index, &id)| {
            let (transaction, linked, charges) = self.decode_entry(index)?;
            let content = TransactionContent::new(transaction, &linked, charges);
            Some(TransactionOutcome { id, outcome: linked.receipt, content })
        };
        self.ids.iter().enumerate().map(decode_outcome).collect()
    }

    /// Adds the transaction at `index` and its charges to `result`, which confirms it.
    pub fn build_lookup_result(
        &self,
        result: TransactionResult,
        index: usize,
        has_outcomes: bool,
    ) -> LookupResult {
        let entry = has_outcomes.then(|| self.decode_entry(index)).flatten();
        LookupResult {
            result,
            transaction: Some(Base64::from_bytes(self.block.get_transactions()[index].as_bytes())),
            charges: Some(self.events.prove_topic(get_charges_topic(index as u32))),
            value: entry.map(|(transaction, receipt, charges)| {
                Box::new(DecodedTransaction::new(transaction, receipt, charges, self.summary.time))
            }),
        }
    }

    /// Proves the transactions at `indexes`, which must be non-empty, ascending and in range.
    pub fn build_confirmations(&self, indexes: &[usize], has_outcomes: bool) -> ConfirmationBatch {
        let entries = iter_entries(&self.block, &self.output, indexes);
        let transactions = entries.map(|entry| build_confirmed_item(entry, has_outcomes)).collect();
        ConfirmationBatch { transactions, ..self.build_certified_batch(indexes) }
    }

    /// As [`Self::build_confirmations`], but the result lists no transaction.
    pub fn build_certified_batch(&self, indexes: &[usize]) -> ConfirmationBatch {
        ConfirmationBatch {
            certified_header: self.summary.certified_header.clone(),
            ..build_proof_batch(&self.block, &self.tree, indexes)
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
        let entries = Vec::from_iter(iter_entries(&self.block, &self.output, indexes));
        let (proof, read_topic) =
            (self.tree.build_proof(indexes).unwrap_or_default(), |topic| self.events.read_topic(topic));
        let Ok(batch) = build_account_batch(&self.summary, address, &entries, &proof, proof_only, read_topic);
        batch
    }

    pub fn encode_outline(&self) -> Option<Vec<u8>> {
        let (block, receipts) = (&self.block, &self.output.receipts);
        BlockOutline::is_useful(block, receipts)
            .then(|| encode_value(&BlockOutline::new(block, receipts, &self.tree)))
    }
}
