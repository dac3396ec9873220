//! What it takes to prove the market events of one block. It needs no transaction.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use jonquil_api::{Base64, BlockResult, Encoded, EventBatch, OptionalHeader, ProvenEvents};
use jonquil_exchange::{Link, MarketEvents, MarketId};
use jonquil_types::{Address, EventTree, ExecutionOutput, Height};
use smallvec::SmallVec;

type FillTable = HashMap<Address, SmallVec<[(MarketId, Link); 1]>>;

/// The tree and the table are built on first use.
pub struct EventProver {
    height: Height,
    certified_header: OptionalHeader,
    output: Arc<ExecutionOutput>,
    tree: OnceLock<EventTree>,
    fills: OnceLock<FillTable>,
}

/// Returns the accounts that traded in each market, by ascending market.
pub fn iter_traders(output: &ExecutionOutput) -> impl Iterator<Item = (MarketId, Address, Link)> {
    output.receipts.events.iter_topics().flat_map(|(topic, bytes)| {
        let traders = MarketEvents::from_bytes(bytes).unwrap_or_default().traders;
        traders.into_iter().map(move |(address, link)| (topic as MarketId, address, link))
    })
}

impl EventProver {
    pub fn new(summary: &BlockResult, output: Arc<ExecutionOutput>) -> Self {
        let (height, certified_header) = (summary.height, summary.certified_header.clone());
        Self { height, certified_header, output, tree: OnceLock::new(), fills: OnceLock::new() }
    }

    /// Returns the markets in which `address` is the taker or the maker of a trade, in ascending order.
    pub fn list_fill_entries(&self, address: Address) -> &[(MarketId, Link)] {
        let build_table = || {
            let mut table = FillTable::default();
            for (market, trader, link) in iter_traders(&self.output) {
                table.entry(trader).or_default().push((market, link));
            }
            table
        };
        self.fills.get_or_init(build_table).get(&address).map_or(&[], SmallVec::as_slice)
    }

    pub fn get_event_size(&self, market: MarketId) -> usize {
        self.output.receipts.events.get_events(market.into()).len()
    }

    pub fn build_event_batch(&self, markets: &[MarketId], proof_only: bool) -> EventBatch {
        let events = &self.output.receipts.events;
        let tree = self.tree.get_or_init(|| events.build_tree());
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
            height: self.height,
            certified_header: self.certified_header.clone(),
            markets: markets.iter().map(prove_market).collect(),
        }
    }
}
