//! The end of each order with its reason, and the read of one open order.
//!
//! Released clients reject further bytes in the events of a market, so its ends have their own topic. Their owners are
//! among the market's traders, whose links show that a stream omits none. See `journal/order-ends.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::{KeyRange, VerifiedRange};
use jonquil_types::{Address, EventTopic};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::ledger::Ledger;
use crate::query::{decode_entries, decode_open_order};
use crate::schema::{QueueEntry, build_order_key};
use crate::{DecodeError, MarketId, OpenOrder, OrderId, Query, RangeRequest};

const FIRST_ORDER_ENDS_TOPIC: EventTopic = 3 << MarketId::BITS;

/// Each order that was placed successfully gets one. A replacement that keeps the ID continues its order.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OrderEnd {
    pub owner: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub order_id: OrderId,
    /// The unfilled quantity.
    #[serde_as(as = "DisplayFromStr")]
    pub remaining_quantity: u64,
    pub reason: OrderEndReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderEndReason {
    Filled,
    /// By a transaction of its account.
    Cancelled,
    /// By an order with another ID.
    Replaced,
    /// A later order of its account has reached it.
    SelfTrade,
    /// By the dead man's switch.
    Deadline,
    MarketClosed,
    /// The remainder of an immediate-or-cancel or a truncated order.
    Dropped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderQuery {
    pub address: Address,
    pub order_id: OrderId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderLookup {
    /// `None` unless the order is open.
    pub order: Option<OpenOrder>,
}

pub fn get_order_ends_topic(market: MarketId) -> EventTopic {
    FIRST_ORDER_ENDS_TOPIC + EventTopic::from(market)
}

impl OrderEnd {
    /// Decodes the events of [`get_order_ends_topic`], which are in execution order, and empty before rules version 5.
    pub fn decode_list(bytes: &[u8]) -> Result<Vec<Self>, DecodeError> {
        if bytes.is_empty() {
            return Ok(Vec::new());
        }
        borsh::from_slice(bytes).map_err(|_| DecodeError("order ends"))
    }
}

impl Query for OrderQuery {
    type Answer = OrderLookup;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        vec![RangeRequest {
            range: KeyRange::for_key(&build_order_key(self.address, self.order_id)),
            limit: 1,
        }]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<OrderLookup, DecodeError> {
        Ok(OrderLookup { order: decode_entries(&ranges[0], decode_open_order)?.pop() })
    }
}

impl Ledger<'_, '_> {
    pub(crate) fn record_order_end(
        &mut self,
        market: MarketId,
        QueueEntry { owner, order_id }: QueueEntry,
        remaining_quantity: u64,
        reason: OrderEndReason,
    ) {
        if self.has_complete_events {
            self.order_ends.push((market, OrderEnd { owner, order_id, remaining_quantity, reason }));
        }
    }
}
