//! What a stream sends for one block, encoded once for all of its subscribers.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use jonquil_api::{
    ErrorKind, Notification, RpcError, SubscribeAccountParameters, SubscribeBlocksParameters,
    SubscribeBookParameters, SubscribeFillsParameters,
};
use jonquil_exchange::MarketId;
use jonquil_types::{Address, Height};
use parking_lot::Mutex;
use serde_json::value::RawValue;

use crate::connection::encode_notification;
use crate::limits::{MAX_SHARED_NOTIFICATION_BYTES, MAX_SHARED_NOTIFICATION_HEIGHTS};
use crate::receipts::BlockReceipts;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Blocks,
    Account {
        address: Address,
        proof_only: bool,
    },
    AccountFills {
        address: Address,
        proof_only: bool,
    },
    /// One proof covers the fills and the book changes of a market, so both streams share it.
    Market {
        market: MarketId,
        proof_only: bool,
    },
}

pub struct StreamRequest {
    pub topic: Topic,
    pub from_height: Option<Height>,
    pub needs_snapshot: bool,
}

/// The notifications of the highest heights that have been requested.
#[derive(Default)]
pub struct NotificationCache(Mutex<CachedNotifications>);

#[derive(Default)]
struct CachedNotifications {
    heights: BTreeMap<Height, HashMap<Topic, Arc<RawValue>>>,
    byte_count: usize,
}

impl StreamRequest {
    fn new(topic: Topic, from_height: Option<Height>) -> Result<Self, RpcError> {
        if from_height == Some(Height(0)) {
            return Err(ErrorKind::InvalidParams.with_message("fromHeight must be at least 1"));
        }
        Ok(Self { topic, from_height, needs_snapshot: false })
    }

    pub fn for_blocks(parameters: SubscribeBlocksParameters) -> Result<Self, RpcError> {
        Self::new(Topic::Blocks, parameters.from_height)
    }

    pub fn for_account(parameters: SubscribeAccountParameters) -> Result<Self, RpcError> {
        let SubscribeAccountParameters { address, from_height, proof_only } = parameters;
        Self::new(Topic::Account { address, proof_only }, from_height)
    }

    pub fn for_fills(parameters: SubscribeFillsParameters) -> Result<Self, RpcError> {
        let SubscribeFillsParameters { market, address, from_height, proof_only } = parameters;
        match (market, address) {
            (Some(market), None) => Self::new(Topic::Market { market, proof_only }, from_height),
            (None, Some(address)) => Self::new(Topic::AccountFills { address, proof_only }, from_height),
            _ => Err(ErrorKind::InvalidParams.with_message("expected exactly one of market and address")),
        }
    }

    pub fn for_book(parameters: SubscribeBookParameters) -> Result<Self, RpcError> {
        let SubscribeBookParameters { market, from_height, proof_only } = parameters;
        let request = Self::new(Topic::Market { market, proof_only }, from_height)?;
        Ok(Self { needs_snapshot: from_height.is_none(), ..request })
    }
}

impl Topic {
    /// Returns `None` if `block` has nothing for the account of the topic.
    pub fn build_notification(self, block: &BlockReceipts) -> Option<Notification> {
        match self {
            Self::Blocks => Some(Notification::Block(block.summary.clone())),
            Self::Account { address, proof_only } => {
                let indexes = block.list_account_indexes(address);
                (!indexes.is_empty())
                    .then(|| Notification::Account(block.build_account_batch(&indexes, proof_only)))
            }
            Self::AccountFills { address, proof_only } => Some(Notification::Events(
                block.build_event_batch(block.get_traded_markets(address)?, proof_only),
            )),
            Self::Market { market, proof_only } => {
                Some(Notification::Events(block.build_event_batch(&[market], proof_only)))
            }
        }
    }
}

impl NotificationCache {
    pub fn get_notification(&self, topic: Topic, height: Height) -> Option<Arc<RawValue>> {
        self.0.lock().heights.get(&height)?.get(&topic).cloned()
    }

    pub fn insert_notification(
        &self,
        topic: Topic,
        height: Height,
        notification: &Notification,
    ) -> Arc<RawValue> {
        let message: Arc<RawValue> = encode_notification(notification).into();
        let CachedNotifications { heights, byte_count } = &mut *self.0.lock();
        if heights.entry(height).or_default().insert(topic, message.clone()).is_none() {
            *byte_count += message.get().len();
        }
        while (*byte_count > MAX_SHARED_NOTIFICATION_BYTES || heights.len() > MAX_SHARED_NOTIFICATION_HEIGHTS)
            && let Some((_, evicted)) = heights.pop_first()
        {
            *byte_count -= evicted.values().map(|message| message.get().len()).sum::<usize>();
        }
        message
    }
}
