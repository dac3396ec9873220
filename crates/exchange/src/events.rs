//! What one block did to one market. The event topic of a market is its number.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Address, BlockEvents, EventProof, Hash, encode_value};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{LEVEL_TAG, Level, LevelId, convert_price_rank, decode_value};
use crate::{DecodeError, MarketId, OrderId, Side};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MarketEvents {
    /// In matching order.
    pub trades: Vec<Trade>,
    /// The net changes of the block: bids, then asks, each from the best price.
    pub level_changes: Vec<LevelChange>,
}

/// A fill with both of its accounts, at the price of the resting order.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Trade {
    /// The index of the taker's transaction in the block.
    pub transaction_index: u32,
    pub taker: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub taker_order_id: OrderId,
    pub maker: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub maker_order_id: OrderId,
    pub maker_side: Side,
    #[serde_as(as = "DisplayFromStr")]
    pub price: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub quantity: u64,
    /// 0 if this trade closed the resting order.
    #[serde_as(as = "DisplayFromStr")]
    pub maker_remaining_quantity: u64,
}

/// A price level after the block. A `quantity` of 0 removes the level.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LevelChange {
    pub side: Side,
    #[serde_as(as = "DisplayFromStr")]
    pub price: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub quantity: u128,
    pub order_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EventError {
    #[error("the events of market {0} do not match the certified events root")]
    InvalidProof(MarketId),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl MarketEvents {
    /// Decodes the result of [`BlockEvents::get_events`], which is empty for a market without events.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        borsh::from_slice(bytes).map_err(|_| DecodeError("market events"))
    }
}

/// Returns all events of `market` in the block with `events_root`. `bytes` and `proof` are untrusted.
pub fn verify_market_events(
    events_root: Hash,
    market: MarketId,
    bytes: &[u8],
    proof: &EventProof,
) -> Result<MarketEvents, EventError> {
    if !proof.verify_events(events_root, market.into(), bytes) {
        return Err(EventError::InvalidProof(market));
    }
    Ok(MarketEvents::from_bytes(bytes)?)
}

fn decode_level_totals(bytes: Option<&[u8]>) -> (u128, u32) {
    let level: Level = bytes.map(|bytes| decode_value(bytes).expect(SCHEMA_INVARIANT)).unwrap_or_default();
    (level.quantity, level.order_count)
}

impl Ledger<'_, '_> {
    /// The level changes come from the net writes of the block, so that matching does not record them.
    pub fn build_events(&self) -> BlockEvents {
        let mut markets: BTreeMap<MarketId, (Vec<&Trade>, Vec<LevelChange>)> = BTreeMap::new();
        for (market, trade) in &self.trades {
            markets.entry(*market).or_default().0.push(trade);
        }
        for write in self.overlay.iter_writes(LEVEL_TAG) {
            let (quantity, order_count) = decode_level_totals(write.new_value);
            if (quantity, order_count) != decode_level_totals(write.old_value) {
                let LevelId { market, side, price } = LevelId::decode_key(write.key).expect(SCHEMA_INVARIANT);
                markets.entry(market).or_default().1.push(LevelChange { side, price, quantity, order_count });
            }
        }
        let mut events = BlockEvents::default();
        for (market, (trades, mut changes)) in markets {
            changes.sort_unstable_by_key(|change| {
                (change.side as u8, convert_price_rank(change.side, change.price))
            });
            events.push_topic(market.into(), encode_value(&(trades, changes)));
        }
        events
    }
}
