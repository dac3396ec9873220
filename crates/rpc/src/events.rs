//! What it takes to prove the market events of one block. It needs no transaction.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use jonquil_api::{Base64, BlockResult, Encoded, EventBatch, OptionalHeader, ProvenEvents};
use jonquil_exchange::{MarketEvents, MarketId};
use jonquil_types::{Address, EventTree, ExecutionOutput, Height};
use smallvec::SmallVec;

/// The tree and the table are built on first use.
pub struct EventProver {
    height: Height,
    certified_header: OptionalHeader,
    output: Arc<ExecutionOutput>,
    tree: OnceLock<EventTree>,
    traded_markets: OnceLock<HashMap<Address, SmallVec<[MarketId; 4]>>>,
}

impl EventProver {
    pub fn new(summary: &BlockResult, output: Arc<ExecutionOutput>) -> Self {
        let (height, certified_header) = (summary.height, summary.certified_header.clone());
        Self { height, certified_header, output, tree: OnceLock::new(), traded_markets: OnceLock::new() }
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
