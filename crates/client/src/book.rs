//! A local order book: a verified snapshot, then the verified changes of every later height.

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_exchange::{LevelChange, MAX_QUERY_LIMIT, MarketId, OrderBook, PriceLevel, Side};
use jonquil_types::{Height, Timestamp};
use serde::Serialize;

use crate::{Client, ClientError, Stream, Verified, VerifiedHeader};

/// Once fewer levels of a side with unknown deeper ones are left, a new snapshot is read.
const MIN_KNOWN_LEVEL_COUNT: usize = MAX_QUERY_LIMIT as usize / 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum BookUpdate {
    /// Replaces all earlier state. It is the first update, and recurs only in a book of over 1,000 levels.
    Snapshot(OrderBook),
    /// The changes are of the height after the previous update, and only of prices that the last snapshot covers.
    Changes(Vec<LevelChange>),
}

pub struct BookStream {
    client: Client,
    market: MarketId,
    changes: Stream<Vec<LevelChange>>,
    /// A snapshot that `receive_update` has not returned yet.
    pending_snapshot: Option<Verified<OrderBook>>,
    /// The block of the local book.
    header: Arc<VerifiedHeader>,
    bids: BookSide,
    asks: BookSide,
}

/// Levels by rank, which is lower for a better price.
struct BookSide {
    side: Side,
    levels: BTreeMap<u64, PriceLevel>,
    /// The rank at which the snapshot was cut off. Nothing is known beyond it.
    last_known_rank: Option<u64>,
}

impl BookSide {
    fn new(side: Side, levels: &[PriceLevel], has_more: bool) -> Self {
        let mut result = Self { side, levels: BTreeMap::new(), last_known_rank: None };
        result.levels = levels.iter().map(|level| (result.get_rank(level.price), *level)).collect();
        result.last_known_rank = result.levels.keys().next_back().copied().filter(|_| has_more);
        result
    }

    fn get_rank(&self, price: u64) -> u64 {
        if self.side == Side::Buy { !price } else { price }
    }

    /// Returns false for a price beyond the known levels, which is ignored because its neighbors are unknown.
    fn apply_change(&mut self, &LevelChange { price, quantity, order_count, .. }: &LevelChange) -> bool {
        let rank = self.get_rank(price);
        if quantity == 0 {
            return self.levels.remove(&rank).is_some();
        }
        let is_known = self.last_known_rank.is_none_or(|last| rank <= last);
        if is_known {
            self.levels.insert(rank, PriceLevel { price, quantity, order_count });
        }
        is_known
    }

    fn needs_snapshot(&self) -> bool {
        self.last_known_rank.is_some() && self.levels.len() < MIN_KNOWN_LEVEL_COUNT
    }

    fn list_levels(&self, depth: usize) -> (Vec<PriceLevel>, bool) {
        let has_more = self.last_known_rank.is_some() || self.levels.len() > depth;
        (self.levels.values().take(depth).copied().collect(), has_more)
    }
}

impl Client {
    pub async fn subscribe_book(&self, market: MarketId) -> Result<BookStream, ClientError> {
        let snapshot = self.get_order_book(market, MAX_QUERY_LIMIT).await?;
        let book = &snapshot.value;
        Ok(BookStream {
            client: self.clone(),
            market,
            changes: self.subscribe_book_changes(market, Some(snapshot.get_height() + 1)).await?,
            bids: BookSide::new(Side::Buy, &book.bids, book.has_more_bids),
            asks: BookSide::new(Side::Sell, &book.asks, book.has_more_asks),
            header: snapshot.header.clone(),
            pending_snapshot: Some(snapshot),
        })
    }
}

impl BookStream {
    /// Applies the next update and returns it. See [`Stream::receive_update`].
    pub async fn receive_update(&mut self) -> Result<Verified<BookUpdate>, ClientError> {
        loop {
            if self.needs_snapshot() {
                *self = self.client.with_min_height(self.get_height()).subscribe_book(self.market).await?;
            }
            if let Some(Verified { header, value }) = self.pending_snapshot.take() {
                return Ok(Verified { header, value: BookUpdate::Snapshot(value) });
            }
            let Verified { header, value: mut changes } = self.changes.receive_update().await?;
            self.header = header.clone();
            changes.retain(|change| {
                if change.side == Side::Buy { &mut self.bids } else { &mut self.asks }.apply_change(change)
            });
            // After a sweep of the known levels, these changes would show an empty side.
            if !self.needs_snapshot() {
                return Ok(Verified { header, value: BookUpdate::Changes(changes) });
            }
        }
    }

    fn needs_snapshot(&self) -> bool {
        self.bids.needs_snapshot() || self.asks.needs_snapshot()
    }

    /// Returns the block that [`Self::get_book`] shows if it [is outdated](Client::is_outdated).
    pub fn get_outdated_header(&self) -> Option<&VerifiedHeader> {
        Some(&*self.header).filter(|header| self.client.is_outdated(header))
    }

    /// Returns the time of the local clock after which the result of [`Self::get_book`] is outdated.
    pub fn get_outdated_time(&self) -> Timestamp {
        self.client.context.get_outdated_time(self.header.header.time)
    }

    /// Returns the height that [`Self::get_book`] shows.
    pub fn get_height(&self) -> Height {
        self.changes.get_next_height() - 1
    }

    /// Returns up to `depth` of the best levels of each side, with no level missing between them. After each
    /// update, at least 500 levels of a side are known, or all.
    pub fn get_book(&self, depth: u32) -> OrderBook {
        let (bids, has_more_bids) = self.bids.list_levels(depth as usize);
        let (asks, has_more_asks) = self.asks.list_levels(depth as usize);
        OrderBook { market: self.market, bids, asks, has_more_bids, has_more_asks }
    }
}
