//! What one block did to one market. The event topic of a market is its number.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use jonquil_types::{Address, BlockEvents, EventProof, EventTopic, Hash, Height, encode_value};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::ledger::Ledger;
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{Level, LevelId, convert_price_rank};
use crate::tables::BalanceKey;
use crate::{
    DecodeError, Link, MarketId, OrderEnd, Position, QUOTE_ASSET, Side, Trade, get_order_ends_topic,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MarketEvents {
    /// The trades are in matching order.
    pub trades: Vec<Trade>,
    /// The net changes of the block: bids, then asks, each from the best price.
    pub level_changes: Vec<LevelChange>,
    /// Each taker and maker of `trades`, and then each owner of an [`OrderEnd`] in the market: once, in order of
    /// appearance, with the link of its [`AccountList::Fills`].
    #[serde(skip)]
    pub traders: Vec<(Address, Link)>,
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
    #[error("the events of topic {0} do not match the certified events root")]
    InvalidTopicProof(EventTopic),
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

    /// Returns `None` unless `address` has a trade.
    pub fn find_link(&self, address: Address) -> Option<Link> {
        self.traders.iter().find(|(trader, _)| *trader == address).map(|(_, link)| *link)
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

/// Returns the encoded events of each market that has any, by ascending market.
pub fn iter_market_topics(events: &BlockEvents) -> impl Iterator<Item = (MarketId, &[u8])> {
    events.iter_topics().map_while(|(topic, bytes)| Some((topic.try_into().ok()?, bytes)))
}

/// Allocates each list once, because that of a sweep has megabytes.
fn group_by_market<T: Copy>(items: &[(MarketId, T)]) -> BTreeMap<MarketId, Vec<T>> {
    let mut positions = Vec::from_iter(items.iter().map(|(market, _)| *market).zip(0u32..));
    positions.sort_unstable();
    let groups = positions.chunk_by(|left, right| left.0 == right.0);
    groups
        .map(|group| (group[0].0, group.iter().map(|(_, index)| items[*index as usize].1).collect()))
        .collect()
}

impl Ledger<'_, '_> {
    pub fn build_events(
        &mut self,
        height: Height,
        write_charges: impl FnOnce(&mut BlockEvents),
    ) -> BlockEvents {
        let mut markets: BTreeMap<MarketId, MarketEvents> = BTreeMap::new();
        for (market, trades) in group_by_market(&self.trades) {
            markets.insert(market, MarketEvents { trades, ..MarketEvents::default() });
        }
        let ends = group_by_market(&self.order_ends);
        ends.keys().for_each(|&market| _ = markets.entry(market).or_default());
        self.link_traders(height, &mut markets, &ends);
        for &(level_id @ LevelId { market, side, price }, initial) in &self.initial_levels {
            let Level { quantity, order_count, .. } = self.get_level(level_id).unwrap_or_default();
            if (quantity, order_count) != (initial.quantity, initial.order_count) {
                let change = LevelChange { side, price, quantity, order_count };
                markets.entry(market).or_default().level_changes.push(change);
            }
        }
        let mut block_events = BlockEvents::default();
        for (market, mut events) in markets {
            events.level_changes.sort_unstable_by_key(|change| {
                (change.side as u8, convert_price_rank(change.side, change.price))
            });
            block_events.push_topic(market.into(), encode_value(&events));
        }
        write_charges(&mut block_events);
        ends.iter().for_each(|(&market, ends)| {
            block_events.push_topic(get_order_ends_topic(market), encode_value(ends))
        });
        block_events
    }

    fn link_traders(
        &mut self,
        height: Height,
        markets: &mut BTreeMap<MarketId, MarketEvents>,
        ends: &BTreeMap<MarketId, Vec<OrderEnd>>,
    ) {
        let mut superseded = HashSet::default();
        for (&market, MarketEvents { trades, traders, .. }) in &mut *markets {
            let position = Position { height, index: market.into() };
            let mut addresses = Vec::new();
            for trades in trades.chunk_by(|left, right| left.taker == right.taker) {
                addresses.extend([trades[0].taker].into_iter().chain(trades.iter().map(|trade| trade.maker)));
            }
            // The owner of a filled order has a trade.
            let unfilled = ends.get(&market).into_iter().flatten().filter(|end| end.remaining_quantity > 0);
            addresses.extend(unfilled.map(|end| end.owner));
            addresses.dedup();
            for batch in addresses.chunks(PREFETCH_BATCH_LENGTH) {
                let keys = Vec::from_iter(batch.iter().map(|address| BalanceKey(*address, QUOTE_ASSET)));
                self.tables.balances.prefetch_keys(self.overlay, &keys);
                for &address in batch {
                    let previous = self
                        .update_heads(address, true, |heads, _| std::mem::replace(&mut heads.fills, position))
                        .expect("may_create is set");
                    if previous != position {
                        superseded.extend((previous.height == height).then_some((previous.index, address)));
                        traders.push((address, Link { previous, is_last: true }));
                    }
                }
            }
        }
        for (&market, events) in markets {
            for (address, link) in &mut events.traders {
                link.is_last = !superseded.contains(&(market.into(), *address));
            }
        }
    }
}
