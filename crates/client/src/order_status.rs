//! Whether an order is open, and why it has ended.

use std::sync::Arc;

use jonquil_api::{EventBatch, GetOrderParameters, HistoryRange, Notification, methods};
use jonquil_exchange::{
    AccountList, EventError, Link, MarketId, OpenOrder, OrderEnd, OrderId, OrderQuery, Position,
    get_order_ends_topic,
};
use jonquil_types::{Address, Height};
use serde::Serialize;

use crate::history::ListEntry;
use crate::links::check_block_entries;
use crate::topics::{build_account_topic, verify_topic};
use crate::{
    Client, ClientError, HistoryPage, Stream, VerificationError, Verified, VerifiedHeader, Verifier,
};

/// The end of one order of the account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AccountOrderEnd {
    pub height: Height,
    pub market: MarketId,
    #[serde(flatten)]
    pub end: OrderEnd,
}

/// What one block has done to the orders of the account in one market.
struct MarketEntry {
    header: Arc<VerifiedHeader>,
    market: MarketId,
    link: Link,
    ends: Vec<AccountOrderEnd>,
}

impl ListEntry for MarketEntry {
    const LIST: AccountList = AccountList::Fills;
    const METHOD: &str = methods::GET_ORDER_HISTORY;
    type Batch = EventBatch;

    fn verify_batch(
        verifier: &Verifier,
        address: Address,
        batch: &EventBatch,
    ) -> Result<Vec<Self>, VerificationError> {
        let Verified { header, value } = verifier.verify_events(batch)?;
        let (height, mut entries) = (header.get_height(), Vec::new());
        for ((market, events), item) in value.into_iter().zip(&batch.markets) {
            let link = events
                .find_link(address)
                .ok_or(VerificationError::WrongSubject("a market without the account"))?;
            let proven = item.order_ends.as_ref().ok_or(VerificationError::MissingMember("orderEnds"))?;
            let bytes = verify_topic(&header, get_order_ends_topic(market), &proven.ends)?;
            let ends = OrderEnd::decode_list(&bytes).map_err(EventError::from)?.into_iter();
            let ends =
                ends.filter(|end| end.owner == address).map(|end| AccountOrderEnd { height, market, end });
            entries.push(Self { header: header.clone(), market, link, ends: ends.collect() });
        }
        Ok(entries)
    }

    fn get_header(&self) -> &Arc<VerifiedHeader> {
        &self.header
    }

    fn get_linked_position(&self) -> (Position, Link) {
        (Position { height: self.header.get_height(), index: self.market.into() }, self.link)
    }
}

impl Verifier {
    /// As [`Self::verify_fills_notification`], for a subscription with `orderEnds`.
    pub fn verify_order_ends_notification(
        &self,
        address: Address,
        next_height: Height,
        notification: &Notification,
    ) -> Result<Verified<Vec<AccountOrderEnd>>, VerificationError> {
        let Notification::Events(batch) = notification else {
            return self.verify_idle(address, AccountList::Fills, next_height, notification);
        };
        let entries = MarketEntry::verify_batch(self, address, batch)?;
        check_block_entries(next_height, entries.iter().map(MarketEntry::get_linked_position))?;
        Ok(Verified {
            header: entries[0].header.clone(),
            value: entries.into_iter().flat_map(|entry| entry.ends).collect(),
        })
    }
}

impl Client {
    /// Returns `None`, also with a proof, unless the order is open.
    pub async fn get_order(
        &self,
        address: Address,
        order_id: OrderId,
    ) -> Result<Verified<Option<OpenOrder>>, ClientError> {
        let build_parameters = |min_height, known_heights| GetOrderParameters {
            address,
            order_id,
            proof_only: true,
            min_height,
            known_heights,
        };
        let Verified { header, value } =
            self.read_state(methods::GET_ORDER, OrderQuery { address, order_id }, build_parameters).await?;
        Ok(Verified { header, value: value.order })
    }

    /// Pages as [`Self::get_account_history`] does. `limit` counts each block and market in which the account has a fill
    /// or an ended order, so a page can have more ends, or none.
    pub async fn get_order_history(
        &self,
        address: Address,
        cursor: Option<Position>,
        limit: u32,
    ) -> Result<Verified<HistoryPage<AccountOrderEnd>>, ClientError> {
        self.get_order_history_in_range(address, HistoryRange::default(), cursor, limit).await
    }

    /// As [`Self::get_order_history`], for the entries of `range`. Pass the same range for every page.
    pub async fn get_order_history_in_range(
        &self,
        address: Address,
        range: HistoryRange,
        cursor: Option<Position>,
        limit: u32,
    ) -> Result<Verified<HistoryPage<AccountOrderEnd>>, ClientError> {
        let Verified { header, value } = self.read_page::<MarketEntry>(address, range, cursor, limit).await?;
        let entries = value.entries.into_iter().flat_map(|entry| entry.ends.into_iter().rev()).collect();
        Ok(Verified { header, value: HistoryPage { entries, next_cursor: value.next_cursor } })
    }

    /// Yields the end of each order of the account, with a proof that none is missing. Blocks before rules version 5
    /// state none.
    pub async fn subscribe_order_ends(
        &self,
        address: Address,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<AccountOrderEnd>>, ClientError> {
        let mut topic =
            build_account_topic(methods::FILLS, address, Verifier::verify_order_ends_notification);
        topic.parameters["orderEnds"] = true.into();
        self.open_stream(topic, from_height).await
    }
}
