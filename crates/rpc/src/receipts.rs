//! What it takes to prove the receipts and the events of one block, and a cache of that.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use jonquil_api::{
    AccountBatch, Base64, BlockResult, ConfirmationBatch, ConfirmedTransaction, DecodedTransaction, Encoded,
    EventBatch, ProvenEvents, involves_account,
};
use jonquil_exchange::{MarketEvents, MarketId, Receipt};
use jonquil_types::merkle::MerkleTree;
use jonquil_types::{Address, Block, CertifiedHeader, EventTree, ExecutionOutput, Height, TransactionId};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::CommittedBlock;
use crate::index::AccountTable;
use crate::limits::{MAX_CACHED_BLOCKS, MAX_CACHED_BYTES};

/// The memory of a cached transaction beside its encoding and its receipt: IDs, tree nodes and tables.
const TRANSACTION_OVERHEAD_BYTES: usize = 200;

/// A block with its certified header encoded once. What only streams and history need is built on first use.
pub struct BlockReceipts {
    pub summary: BlockResult,
    pub ids: Vec<TransactionId>,
    pub block: Arc<Block>,
    pub output: Arc<ExecutionOutput>,
    tree: Arc<MerkleTree>,
    accounts: OnceLock<AccountTable>,
    event_tree: OnceLock<EventTree>,
    traded_markets: OnceLock<HashMap<Address, SmallVec<[MarketId; 4]>>>,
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
        Self {
            summary: build_summary(&certified),
            ids,
            block,
            output,
            tree: receipt_tree,
            accounts: OnceLock::new(),
            event_tree: OnceLock::new(),
            traded_markets: OnceLock::new(),
        }
    }

    fn estimate_size(&self) -> usize {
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

    pub fn get_accounts(&self) -> &AccountTable {
        self.accounts.get_or_init(|| AccountTable::new(&self.block))
    }

    /// Returns the indexes of the transactions in the history of `address`, in ascending order.
    pub fn list_account_indexes(&self, address: Address) -> Vec<usize> {
        let is_involved = |&index: &usize| {
            involves_account(&self.block.get_transactions()[index], self.get_receipt(index), address)
        };
        self.get_accounts().iter_indexes(address).filter(is_involved).collect()
    }

    /// As [`Self::build_confirmations`], with the transactions.
    pub fn build_account_batch(&self, indexes: &[usize], proof_only: bool) -> AccountBatch {
        let transactions = self.block.get_transactions();
        let decode_entry = |&index: &usize| {
            Some(DecodedTransaction::new(
                &transactions[index],
                Receipt::from_bytes(self.get_receipt(index)).ok()?,
            ))
        };
        AccountBatch {
            confirmations: self.build_confirmations(indexes),
            transactions: indexes
                .iter()
                .map(|&index| Base64::from_bytes(transactions[index].as_bytes()))
                .collect(),
            value: if proof_only { None } else { indexes.iter().map(decode_entry).collect() },
        }
    }

    /// Returns the markets in which `address` is the taker or the maker of a trade, in ascending order.
    pub fn get_traded_markets(&self, address: Address) -> Option<&[MarketId]> {
        let build_table = || {
            let mut table: HashMap<_, SmallVec<_>> = HashMap::default();
            for (topic, bytes) in self.output.receipts.events.iter_topics() {
                let trades = MarketEvents::from_bytes(bytes).unwrap_or_default().trades;
                for trader in trades.iter().flat_map(|trade| [trade.taker, trade.maker]) {
                    let markets = table.entry(trader).or_default();
                    if markets.last() != Some(&(topic as MarketId)) {
                        markets.push(topic as MarketId);
                    }
                }
            }
            table
        };
        self.traded_markets.get_or_init(build_table).get(&address).map(SmallVec::as_slice)
    }

    pub fn build_event_batch(&self, markets: &[MarketId], proof_only: bool) -> EventBatch {
        let events = &self.output.receipts.events;
        let tree = self.event_tree.get_or_init(|| events.build_tree());
        let prove_market = |&market: &MarketId| {
            let bytes = events.get_events(market.into());
            ProvenEvents {
                market,
                events: Base64::from_bytes(bytes),
                proof: Encoded::from_value(&tree.build_proof(market.into())),
                value: if proof_only { None } else { MarketEvents::from_bytes(bytes).ok() },
            }
        };
        EventBatch {
            height: self.summary.height,
            certified_header: self.summary.certified_header.clone(),
            markets: markets.iter().map(prove_market).collect(),
        }
    }
}

impl ReceiptCache {
    pub fn get_block(&self, height: Height) -> Option<Arc<BlockReceipts>> {
        self.0.lock().iter().rev().find(|block| block.summary.height == height).cloned()
    }

    /// Returns the evicted blocks, so that the caller chooses when their memory is freed.
    pub fn insert_block(&self, block: Arc<BlockReceipts>) -> Vec<Arc<BlockReceipts>> {
        let (mut blocks, mut evicted) = (self.0.lock(), Vec::new());
        let mut byte_count = blocks.iter().chain([&block]).map(|block| block.estimate_size()).sum::<usize>();
        while (byte_count > MAX_CACHED_BYTES || blocks.len() >= MAX_CACHED_BLOCKS)
            && let Some(oldest) = blocks.pop_front()
        {
            byte_count -= oldest.estimate_size();
            evicted.push(oldest);
        }
        blocks.push_back(block);
        evicted
    }
}
