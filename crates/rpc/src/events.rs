//! What it takes to prove the events of one block. It needs no transaction.

use std::borrow::Cow;
use std::convert::Infallible;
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
use jonquil_types::{Address, EventProof, EventTopic, EventTree, ExecutionOutput, Height};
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

    pub fn read_topic(&self, topic: EventTopic) -> Result<(Cow<'_, [u8]>, EventProof), Infallible> {
        Ok((self.output.receipts.events.get_events(topic).into(), self.get_tree().build_proof(topic)))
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

    pub fn build_event_batch(&self, markets: &[MarketId], order_ends: bool, proof_only: bool) -> EventBatch {
        let read_topic = |topic| self.read_topic(topic);
        let Ok(batch) = build_event_batch(
            self.height,
            &self.certified_header,
            markets,
            order_ends,
            proof_only,
            read_topic,
        );
        batch
    }
}

pub fn encode_topic(topic: EventTopic, events: &[u8], proof: &EventProof) -> ProvenTopic {
    ProvenTopic { topic, events: Base64::from_bytes(events), proof: Encoded::from_value(proof) }
}

/// `read_topic` returns the events of a topic and their proof.
pub fn build_event_batch<'a, E>(
    height: Height,
    certified_header: &OptionalHeader,
    markets: &[MarketId],
    has_order_ends: bool,
    proof_only: bool,
    mut read_topic: impl FnMut(EventTopic) -> Result<(Cow<'a, [u8]>, EventProof), E>,
) -> Result<EventBatch, E> {
    let prove_market = |&market: &MarketId| {
        let ((events, proof), ends_topic) = (read_topic(market.into())?, get_order_ends_topic(market));
        let order_ends = has_order_ends.then(|| read_topic(ends_topic)).transpose()?;
        Ok(ProvenEvents {
            market,
            events: Base64::from_bytes(&events),
            proof: Encoded::from_value(&proof),
            value: if proof_only { None } else { MarketEvents::from_bytes(&events).ok() },
            order_ends: order_ends.map(|(ends, proof)| ProvenOrderEnds {
                ends: encode_topic(ends_topic, &ends, &proof),
                value: if proof_only { None } else { OrderEnd::decode_list(&ends).ok() },
            }),
        })
    };
    let markets = markets.iter().map(prove_market).collect::<Result<_, E>>()?;
    Ok(EventBatch { height, certified_header: certified_header.clone(), markets })
}
