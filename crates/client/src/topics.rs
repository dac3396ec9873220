//! The kinds of stream, and the verification of their notifications.

use std::time::Duration;

use jonquil_api::methods::{self, SubscriptionMethods};
use jonquil_api::{EventBatch, Notification, PROGRESS_INTERVAL, ProvenTopic};
use jonquil_exchange::{
    AccountList, EventError, FEE_INCOME_TOPIC, FeeIncome, LevelChange, ListHeadsQuery, MarketEvents,
    MarketId, Position, Trade, verify_market_events,
};
use jonquil_types::{Address, EventTopic, Height};
use serde::Serialize;
use serde_json::{Value, json};

use crate::history::ListEntry;
use crate::links::{check_block_entries, check_idle};
use crate::{
    AccountEntry, Client, ClientError, Stream, VerificationError, Verified, VerifiedHeader, Verifier,
};

const UNEXPECTED_NOTIFICATION: VerificationError =
    VerificationError::WrongSubject("a notification of another stream");

/// A trade in which the account is the taker or the maker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AccountFill {
    pub market: MarketId,
    #[serde(flatten)]
    pub trade: Trade,
}

/// Takes the next height of the stream.
type VerifyNotification<T> =
    Box<dyn Fn(&Verifier, &Notification, Height) -> Result<Verified<T>, VerificationError> + Send + Sync>;

type VerifyAccountNotification<T> =
    fn(&Verifier, Address, Height, &Notification) -> Result<Verified<T>, VerificationError>;

pub(crate) struct Topic<T> {
    pub methods: SubscriptionMethods,
    /// All but `fromHeight`.
    pub parameters: Value,
    /// Whether the node leaves out the heights without data, as the links of the account then prove.
    pub is_sparse: bool,
    /// For how long the stream waits before it has the router check that its node shows new blocks.
    pub probe_delay: Duration,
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

/// Returns the events of `topic` in the block of `header`.
pub(crate) fn verify_topic(
    header: &VerifiedHeader,
    topic: EventTopic,
    proven: &ProvenTopic,
) -> Result<Vec<u8>, VerificationError> {
    let (bytes, proof) = (proven.events.decode_bytes()?, proven.proof.decode_value()?);
    let is_valid = proof.verify_events(header.result.events_root, topic, &bytes);
    Ok(is_valid.then_some(bytes).ok_or(EventError::InvalidTopicProof(topic))?)
}

fn verify_fees(
    verifier: &Verifier,
    notification: &Notification,
    _: Height,
) -> Result<Verified<Vec<FeeIncome>>, VerificationError> {
    let Notification::Fees(fees) = notification else { return Err(UNEXPECTED_NOTIFICATION) };
    let header = verifier.resolve_header(fees.height, &fees.certified_header)?;
    let bytes = verify_topic(&header, FEE_INCOME_TOPIC, &fees.income)?;
    Ok(Verified { header, value: FeeIncome::decode_list(&bytes).map_err(EventError::from)? })
}

fn verify_block(
    verifier: &Verifier,
    notification: &Notification,
    _: Height,
) -> Result<Verified<()>, VerificationError> {
    let Notification::Block(block) = notification else { return Err(UNEXPECTED_NOTIFICATION) };
    Ok(Verified { header: verifier.resolve_header(block.height, &block.certified_header)?, value: () })
}

impl Verifier {
    /// Checks a notification of `subscribeAccount`, and that it omits no entry from `next_height` on.
    pub fn verify_account_notification(
        &self,
        address: Address,
        next_height: Height,
        notification: &Notification,
    ) -> Result<Verified<Vec<AccountEntry>>, VerificationError> {
        let Notification::Account(batch) = notification else {
            return self.verify_idle(address, AccountList::History, next_height, notification);
        };
        let value = self.verify_account_batch(address, batch)?;
        check_block_entries(next_height, value.iter().map(AccountEntry::get_linked_position))?;
        Ok(Verified { header: value[0].confirmation.header.clone(), value })
    }

    /// As [`Self::verify_account_notification`], for `subscribeFills` with an address.
    pub fn verify_fills_notification(
        &self,
        address: Address,
        next_height: Height,
        notification: &Notification,
    ) -> Result<Verified<Vec<AccountFill>>, VerificationError> {
        let Notification::Events(batch) = notification else {
            return self.verify_idle(address, AccountList::Fills, next_height, notification);
        };
        let Verified { header, value } = self.verify_events(batch)?;
        let find_entry = |(market, events): &(MarketId, MarketEvents)| {
            Some((Position { height: batch.height, index: (*market).into() }, events.find_link(address)?))
        };
        check_block_entries(next_height, value.iter().filter_map(find_entry))?;
        let fills = value.into_iter().flat_map(|(market, events)| {
            events.trades.into_iter().map(move |trade| AccountFill { market, trade })
        });
        let value = fills.filter(|fill| [fill.trade.taker, fill.trade.maker].contains(&address)).collect();
        Ok(Verified { header, value })
    }

    pub(crate) fn verify_idle<T>(
        &self,
        address: Address,
        list: AccountList,
        next_height: Height,
        notification: &Notification,
    ) -> Result<Verified<Vec<T>>, VerificationError> {
        let Notification::Idle(result) = notification else { return Err(UNEXPECTED_NOTIFICATION) };
        let Verified { header, value } =
            self.verify_state(&ListHeadsQuery { address }, next_height, result)?;
        check_idle(next_height, value.get_head(list))?;
        Ok(Verified { header, value: Vec::new() })
    }
}

fn build_market_topic<T: 'static>(
    methods: SubscriptionMethods,
    market: MarketId,
    select_events: fn(MarketEvents) -> T,
) -> Topic<T> {
    let verify_notification: VerifyNotification<T> = Box::new(move |verifier, notification, _| {
        let Notification::Events(batch) = notification else { return Err(UNEXPECTED_NOTIFICATION) };
        let Verified { header, value } = verifier.verify_events(batch)?;
        let (_, events) = value.into_iter().find(|item| item.0 == market).ok_or(UNEXPECTED_NOTIFICATION)?;
        Ok(Verified { header, value: select_events(events) })
    });
    Topic {
        methods,
        parameters: json!({"market": market, "proofOnly": true}),
        is_sparse: false,
        probe_delay: Duration::ZERO,
        verify_notification,
    }
}

pub(crate) fn build_account_topic<T: 'static>(
    methods: SubscriptionMethods,
    address: Address,
    verify: VerifyAccountNotification<T>,
) -> Topic<T> {
    Topic {
        methods,
        parameters: json!({"address": address, "proofOnly": true}),
        is_sparse: true,
        probe_delay: Duration::ZERO,
        verify_notification: Box::new(move |verifier, notification, next_height| {
            verify(verifier, address, next_height, notification)
        }),
    }
}

/// `from_height` is the first height of a stream. `None` starts after the block that is the latest during
/// the call, so the stream has every transaction that is submitted later.
impl Client {
    pub(crate) async fn open_stream<T>(
        &self,
        topic: Topic<T>,
        from_height: Option<Height>,
    ) -> Result<Stream<T>, ClientError> {
        Stream::new(self.clone(), topic, from_height).await
    }

    /// Yields the header of every height.
    pub async fn subscribe_blocks(&self, from_height: Option<Height>) -> Result<Stream<()>, ClientError> {
        let verify_notification = Box::new(verify_block);
        let topic = Topic {
            methods: methods::BLOCKS,
            parameters: json!({}),
            is_sparse: false,
            probe_delay: Duration::ZERO,
            verify_notification,
        };
        self.open_stream(topic, from_height).await
    }

    /// Yields what the fee account has received at every height. Blocks before rules version 5 state no income.
    pub async fn subscribe_fees(
        &self,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<FeeIncome>>, ClientError> {
        let topic = Topic {
            methods: methods::FEES,
            parameters: json!({"proofOnly": true}),
            is_sparse: false,
            probe_delay: Duration::ZERO,
            verify_notification: Box::new(verify_fees),
        };
        self.open_stream(topic, from_height).await
    }

    /// Yields the new entries of the account's history, with a proof that none is missing.
    pub async fn subscribe_confirmations(
        &self,
        address: Address,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<AccountEntry>>, ClientError> {
        let topic = build_account_topic(methods::ACCOUNT, address, Verifier::verify_account_notification);
        // A node serves thousands of idle wallets, which must not all probe it at every block.
        self.open_stream(Topic { probe_delay: PROGRESS_INTERVAL, ..topic }, from_height).await
    }

    /// Yields the account's trades in all markets, with a proof that none is missing.
    pub async fn subscribe_account_fills(
        &self,
        address: Address,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<AccountFill>>, ClientError> {
        let topic = build_account_topic(methods::FILLS, address, Verifier::verify_fills_notification);
        self.open_stream(topic, from_height).await
    }

    /// Yields all trades of the market for every height, with a proof that none is missing.
    pub async fn subscribe_market_fills(
        &self,
        market: MarketId,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<Trade>>, ClientError> {
        self.check_market(market).await?;
        self.open_stream(build_market_topic(methods::FILLS, market, |events| events.trades), from_height)
            .await
    }

    /// Yields all changed price levels of the market for every height, with a proof that none is missing.
    pub async fn subscribe_book_changes(
        &self,
        market: MarketId,
        from_height: Option<Height>,
    ) -> Result<Stream<Vec<LevelChange>>, ClientError> {
        self.check_market(market).await?;
        self.open_stream(
            build_market_topic(methods::BOOK, market, |events| events.level_changes),
            from_height,
        )
        .await
    }
}
