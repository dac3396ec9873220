//! What it takes to prove the events of one block. It needs no transaction.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use jonquil_api::{
    Base64, BlockFees, BlockResult, Encoded, EventBatch, OptionalHeader, ProvenEvents, ProvenOrderEnds,
    ProvenTopic,
};
use jonquil_exchange::{
    FEE_INCOME_TOPIC, FeeIncome, Link, MarketEvents, MarketId, OrderEnd, get_order_ends_topic,
    iter_market_topics,
};
use jonquil_types::{Address, EventTopic, EventTree, ExecutionOutput, Height};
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
    iter_market_topics(&output.receipts.events).flat_map(|(market, bytes)| {
        let traders = MarketEvents::from_bytes(bytes).unwrap_or_default().traders;
        traders.into_iter().map(move |(address, link)| (market, address, link))
    })
}

impl EventProver {
    pub fn new(summary: &BlockResult, output: Arc<ExecutionOutput>) -> Self {
        let (height, certified_header) = (summary.height, summary.certified_header.clone());
        Self { height, certified_header, output, tree: OnceLock::new(), fills: OnceLock::new() }
    }

    /// Returns the markets in which `address` has a trade or an ended order, in ascending order.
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

    pub fn get_event_size(&self, market: MarketId, order_ends: bool) -> usize {
        let events = &self.output.receipts.events;
        events.get_events(market.into()).len()
            + if order_ends { events.get_events(get_order_ends_topic(market)).len() } else { 0 }
    }

    fn get_tree(&self) -> &EventTree {
        self.tree.get_or_init(|| self.output.receipts.events.build_tree())
    }

    pub fn prove_topic(&self, topic: EventTopic) -> ProvenTopic {
        ProvenTopic::new(&self.output.receipts.events, self.get_tree(), topic)
    }

    pub fn build_block_fees(&self, proof_only: bool) -> BlockFees {
        let bytes = self.output.receipts.events.get_events(FEE_INCOME_TOPIC);
        BlockFees {
            height: self.height,
            certified_header: self.certified_header.clone(),
            income: self.prove_topic(FEE_INCOME_TOPIC),
            value: if proof_only { None } else { FeeIncome::decode_list(bytes).ok() },
        }
    }

    fn prove_order_ends(&self, market: MarketId, proof_only: bool) -> ProvenOrderEnds {
        let topic = get_order_ends_topic(market);
        let bytes = self.output.receipts.events.get_events(topic);
        let value = if proof_only { None } else { OrderEnd::decode_list(bytes).ok() };
        ProvenOrderEnds { ends: self.prove_topic(topic), value }
    }

    pub fn build_event_batch(&self, markets: &[MarketId], order_ends: bool, proof_only: bool) -> EventBatch {
        let events = &self.output.receipts.events;
        let prove_market = |&market: &MarketId| {
            let bytes = events.get_events(market.into());
            ProvenEvents {
                market,
                events: Base64::from_bytes(bytes),
                proof: Encoded::from_value(&self.get_tree().build_proof(market.into())),
                value: if proof_only { None } else { MarketEvents::from_bytes(bytes).ok() },
                order_ends: order_ends.then(|| self.prove_order_ends(market, proof_only)),
            }
        };
        EventBatch {
            height: self.height,
            certified_header: self.certified_header.clone(),
            markets: markets.iter().map(prove_market).collect(),
        }
    }
}
