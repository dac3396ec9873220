//! Parameters and notifications of the subscriptions that resume from a height.
//!
//! `from_height` is the first height to send. By default it follows the latest block.

use std::ops::RangeInclusive;
use std::time::Duration;

use jonquil_exchange::{FeeIncome, ListHeads, MarketEvents, MarketId, OrderBook, OrderEnd};
use jonquil_types::{Address, BlockEvents, EventProof, EventTopic, EventTree, Height};
use serde::{Deserialize, Serialize};

use crate::{AccountBatch, Base64, BlockResult, Encoded, OptionalHeader, RpcError, StateResult};

/// A stream of one account reports a height without data once it has been silent for this long, or after its first
/// notification for its `idle_interval_ms`.
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
pub const IDLE_INTERVALS: RangeInclusive<Duration> = PROGRESS_INTERVAL..=Duration::from_secs(3600);
/// A connection gets every certificate for this long after `watchCertificates`.
pub const WATCH_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct SubscribeBlocksParameters {
    pub from_height: Option<Height>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct SubscribeAccountParameters {
    pub address: Address,
    pub from_height: Option<Height>,
    #[serde(default)]
    pub proof_only: bool,
    pub idle_interval_ms: Option<u64>,
}

/// Takes exactly one of `market` and `address`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct SubscribeFillsParameters {
    pub market: Option<MarketId>,
    pub address: Option<Address>,
    /// Adds the ends of orders to the events of each market.
    #[serde(default)]
    pub order_ends: bool,
    pub from_height: Option<Height>,
    #[serde(default)]
    pub proof_only: bool,
    pub idle_interval_ms: Option<u64>,
}

/// Without `from_height`, the first notification is a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct SubscribeBookParameters {
    pub market: MarketId,
    pub from_height: Option<Height>,
    #[serde(default)]
    pub proof_only: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct SubscribeFeesParameters {
    pub from_height: Option<Height>,
    #[serde(default)]
    pub proof_only: bool,
}

/// A stream sends at most one for each height, in ascending order.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Notification {
    Block(BlockResult),
    /// On a stream of one account: its newest entry at this height precedes the next height of the stream.
    Idle(StateResult<ListHeads>),
    Account(AccountBatch),
    Events(EventBatch),
    Fees(BlockFees),
    Snapshot(StateResult<OrderBook>),
    /// The last notification of the subscription.
    Error(RpcError),
}

/// The events of some markets in one block.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct EventBatch {
    pub height: Height,
    pub certified_header: OptionalHeader,
    /// The events are in ascending order of market.
    pub markets: Vec<ProvenEvents>,
}

/// All events of one market in one block; possibly none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvenEvents {
    pub market: MarketId,
    pub events: Base64,
    pub proof: Encoded<EventProof>,
    /// `events` decoded, for callers that trust the node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<MarketEvents>,
    #[serde(rename = "orderEnds", skip_serializing_if = "Option::is_none")]
    pub order_ends: Option<ProvenOrderEnds>,
}

/// The orders of all accounts that one block has ended in one market; possibly none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvenOrderEnds {
    pub ends: ProvenTopic,
    /// `ends` decoded, for callers that trust the node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Vec<OrderEnd>>,
}

/// What one block has paid to the fee account; possibly nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BlockFees {
    pub height: Height,
    pub certified_header: OptionalHeader,
    pub income: ProvenTopic,
    /// `income` decoded, for callers that trust the node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Vec<FeeIncome>>,
}

/// All events of one topic in one block; possibly none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvenTopic {
    pub topic: EventTopic,
    pub events: Base64,
    pub proof: Encoded<EventProof>,
}

impl ProvenTopic {
    /// `tree` is that of `events`.
    pub fn new(events: &BlockEvents, tree: &EventTree, topic: EventTopic) -> Self {
        let proof = Encoded::from_value(&tree.build_proof(topic));
        Self { topic, events: Base64::from_bytes(events.get_events(topic)), proof }
    }
}
