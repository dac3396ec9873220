//! The kinds of stream, and the verification of their notifications.

use jonquil_api::methods::{self, SubscriptionMethods};
use jonquil_api::{BlockDetail, EventBatch, Notification};
use jonquil_exchange::{LevelChange, MarketEvents, MarketId, Trade, verify_market_events};
use jonquil_types::{Address, Height};
use serde::Serialize;
use serde_json::{Value, json};

use crate::{AccountEntry, Client, ClientError, Stream, VerificationError, Verified, Verifier};

const UNEXPECTED_NOTIFICATION: VerificationError =
    VerificationError::WrongSubject("a notification of another stream");

/// A trade in which the account is the taker or the maker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AccountFill {
    pub market: MarketId,
    #[serde(flatten)]
    pub trade: Trade,
}

type VerifyNotification<T> =
    Box<dyn Fn(&Verifier, &Notification) -> Result<Verified<T>, VerificationError> + Send + Sync>;

pub(crate) struct Topic<T> {
    pub methods: SubscriptionMethods,
    /// All but `fromHeight`.
    pub parameters: Value,
    /// Whether the node leaves out the heights without data, for which no proof exists.
    pub is_sparse: bool,
    pub verify_notification: VerifyNotification<T>,
}

impl Verifier {
    /// Returns all events of each market in `batch`.
    pub fn verify_events(
        &self,
        batch: &EventBatch,
    ) -> Result<Verified<Vec<(MarketId, MarketEvents)>>, VerificationError> {
        let header = self.resolve_header(batch.height, &batch.certified_header)?;
        if !batch.markets.is_sorted_by(|left, right| left.market < right.market) {
            return Err(VerificationError::WrongSubject("markets that are repeated or out of order"));
        }
        let mut value = Vec::new();
        for item in &batch.markets {
            let (bytes, proof) = (item.events.decode_bytes()?, item.proof.decode_value()?);
            value.push((
                item.market,
                verify_market_events(header.result.events_root, item.market, &bytes, &proof)?,
            ));
        }
        Ok(Verified { header, value })
    }
}

/// Accepts a block as an update without data.
fn verify_progress<T: Default>(
    verifier: &Verifier,
    notification: &Notification,
) -> Result<Verified<T>, VerificationError> {
    let Notification::Block(block) = notification else { return Err(UNEXPECTED_NOTIFICATION) };
    Ok(Verified {
        header: verifier.resolve_header(block.height, &block.certified_header)?,
        value: T::default(),
    })
}

fn build_market_topic<T: 'static>(
    methods: SubscriptionMethods,
    market: MarketId,
    select_events: fn(MarketEvents) -> T,
) -> Topic<T> {
    let verify_notification: VerifyNotification<T> = Box::new(move |verifier, notification| {
        let Notification::Events(batch) = notification else { return Err(UNEXPECTED_NOTIFICATION) };
        let Verified { header, value } = verifier.verify_events(batch)?;
        let (_, events) = value.into_iter().find(|item| item.0 == market).ok_or(UNEXPECTED_NOTIFICATION)?;
        Ok(Verified { header, value: select_events(events) })
    });
    Topic {
        methods,
        parameters: json!({"market": market, "proofOnly": true}),
        is_sparse: false,
        verify_notification,
    }
}

fn build_account_topic<T>(
    methods: SubscriptionMethods,
    address: Address,
    verify_notification: VerifyNotification<T>,
) -> Topic<T> {
    Topic {
        methods,
        parameters: json!({"address": address, "proofOnly": true}),
        is_sparse: true,
        verify_notification,
    }
}

/// `from_height` is the first height of a stream. `None` starts after the block that is the latest during
/// the call, so the stream has every transaction that is submitted later.
impl Client {
    async fn open_stream<T>(
        &self,
        topic: Topic<T>,
        from_height: Option<Height>,
    ) -> Result<Stream<T>, ClientError> {
        let next_height = match from_height {
            Some(height) => height.max(Height(1)),
            None => self.get_block(None, BlockDetail::Header).await?.header.get_height() + 1,
        };
        Ok(Stream::new(self.clone(), topic, next_height))
    }

    /// Yields the header of every height.
    pub async fn subscribe_blocks(&self, from_height: Option<Height>) -> Result<Stream<()>, ClientError> {
        let verify_notification = Box::new(verify_progress);
        let topic =
            Topic { methods: methods::BLOCKS, parameters: json!({}), is_sparse: false, verify_notification };
        self.open_stream(topic, from_height).await
    }

    /// Yields the new entries of the account's history. A faulty node can omit some.
    pub async fn subscribe_confirmations(
        &self,
        address: Address,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<AccountEntry>>, ClientError> {
        let verify_notification: VerifyNotification<_> = Box::new(move |verifier, notification| {
            let Notification::Account(batch) = notification else {
                return verify_progress(verifier, notification);
            };
            let value = verifier.verify_account_batch(address, batch)?;
            Ok(Verified { header: value[0].confirmation.header.clone(), value })
        });
        self.open_stream(build_account_topic(methods::ACCOUNT, address, verify_notification), from_height)
            .await
    }

    /// Yields the account's trades in all markets. A faulty node can omit all of one market and height.
    pub async fn subscribe_account_fills(
        &self,
        address: Address,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<AccountFill>>, ClientError> {
        let verify_notification: VerifyNotification<_> = Box::new(move |verifier, notification| {
            let Notification::Events(batch) = notification else {
                return verify_progress(verifier, notification);
            };
            let Verified { header, value } = verifier.verify_events(batch)?;
            let fills = value.into_iter().flat_map(|(market, events)| {
                events.trades.into_iter().map(move |trade| AccountFill { market, trade })
            });
            let value =
                fills.filter(|fill| [fill.trade.taker, fill.trade.maker].contains(&address)).collect();
            Ok(Verified { header, value })
        });
        self.open_stream(build_account_topic(methods::FILLS, address, verify_notification), from_height).await
    }

    /// Yields all trades of the market for every height, with a proof that none is missing.
    pub async fn subscribe_market_fills(
        &self,
        market: MarketId,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<Trade>>, ClientError> {
        self.open_stream(build_market_topic(methods::FILLS, market, |events| events.trades), from_height)
            .await
    }

    /// Yields all changed price levels of the market for every height, with a proof that none is missing.
    pub async fn subscribe_book_changes(
        &self,
        market: MarketId,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<LevelChange>>, ClientError> {
        self.open_stream(
            build_market_topic(methods::BOOK, market, |events| events.level_changes),
            from_height,
        )
        .await
    }
}
