//! What a stream sends for one block.

use std::time::Duration;

use jonquil_api::{
    ErrorKind, IDLE_INTERVALS, Notification, PROGRESS_INTERVAL, RpcError, SubscribeAccountParameters,
    SubscribeBlocksParameters, SubscribeBookParameters, SubscribeFeesParameters, SubscribeFillsParameters,
};
use jonquil_exchange::{AccountList, MarketId};
use jonquil_types::{Address, Height};

use crate::blocks::BlockStore;
use crate::events::EventProver;
use crate::receipts::BlockReceipts;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Blocks,
    Account { address: Address, proof_only: bool },
    Events { filter: EventFilter, order_ends: bool, proof_only: bool },
    Fees { proof_only: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EventFilter {
    /// One proof covers the fills and the book changes of a market, so both streams share it.
    Market(MarketId),
    /// The markets in which the account has a fill.
    Trader(Address),
}

pub struct StreamRequest {
    pub topic: Topic,
    pub from_height: Option<Height>,
    pub needs_snapshot: bool,
    pub idle_interval: Duration,
}

impl StreamRequest {
    fn new(topic: Topic, from_height: Option<Height>) -> Result<Self, RpcError> {
        if from_height == Some(Height(0)) {
            return Err(ErrorKind::InvalidParams.with_message("fromHeight must be at least 1"));
        }
        Ok(Self { topic, from_height, needs_snapshot: false, idle_interval: PROGRESS_INTERVAL })
    }

    fn with_idle_interval(self, interval_ms: Option<u64>) -> Result<Self, RpcError> {
        let Some(idle_interval) = interval_ms.map(Duration::from_millis) else { return Ok(self) };
        if !IDLE_INTERVALS.contains(&idle_interval) {
            let [min_ms, max_ms] = [IDLE_INTERVALS.start(), IDLE_INTERVALS.end()].map(Duration::as_millis);
            let message = format!("idleIntervalMs must be from {min_ms} to {max_ms}");
            return Err(ErrorKind::InvalidParams.with_message(message));
        }
        Ok(Self { idle_interval, ..self })
    }

    pub fn for_blocks(parameters: SubscribeBlocksParameters) -> Result<Self, RpcError> {
        Self::new(Topic::Blocks, parameters.from_height)
    }

    pub fn for_account(parameters: SubscribeAccountParameters) -> Result<Self, RpcError> {
        let SubscribeAccountParameters { address, from_height, proof_only, idle_interval_ms } = parameters;
        Self::new(Topic::Account { address, proof_only }, from_height)?.with_idle_interval(idle_interval_ms)
    }

    pub fn for_fills(parameters: SubscribeFillsParameters) -> Result<Self, RpcError> {
        let SubscribeFillsParameters {
            market,
            address,
            order_ends,
            from_height,
            proof_only,
            idle_interval_ms,
        } = parameters;
        let filter = match (market, address) {
            (Some(market), None) => EventFilter::Market(market),
            (None, Some(address)) => EventFilter::Trader(address),
            _ => {
                return Err(
                    ErrorKind::InvalidParams.with_message("expected exactly one of market and address")
                );
            }
        };
        Self::new(Topic::Events { filter, order_ends, proof_only }, from_height)?
            .with_idle_interval(idle_interval_ms)
    }

    pub fn for_fees(parameters: SubscribeFeesParameters) -> Result<Self, RpcError> {
        Self::new(Topic::Fees { proof_only: parameters.proof_only }, parameters.from_height)
    }

    pub fn for_book(parameters: SubscribeBookParameters) -> Result<Self, RpcError> {
        let SubscribeBookParameters { market, from_height, proof_only } = parameters;
        let request = Self::new(
            Topic::Events { filter: EventFilter::Market(market), order_ends: false, proof_only },
            from_height,
        )?;
        Ok(Self { needs_snapshot: from_height.is_none(), ..request })
    }
}

impl Topic {
    /// Returns `None` for a topic that has a notification at every height.
    pub fn get_account_list(self) -> Option<(Address, AccountList)> {
        match self {
            Self::Account { address, .. } => Some((address, AccountList::History)),
            Self::Events { filter: EventFilter::Trader(address), .. } => Some((address, AccountList::Fills)),
            Self::Blocks | Self::Events { .. } | Self::Fees { .. } => None,
        }
    }

    pub fn is_proof_only(self) -> bool {
        matches!(
            self,
            Self::Account { proof_only: true, .. }
                | Self::Events { proof_only: true, .. }
                | Self::Fees { proof_only: true }
        )
    }

    pub fn may_have_entry(self, block: &BlockReceipts) -> bool {
        match self.get_account_list() {
            Some((address, AccountList::History)) => {
                block.get_accounts().iter_indexes(address).next().is_some()
            }
            Some((address, AccountList::Fills)) => !block.events.list_fill_entries(address).is_empty(),
            None => true,
        }
    }

    /// Returns the bytes of `block` that its notification has to encode.
    pub fn estimate_size(self, block: &BlockReceipts) -> usize {
        match self {
            Self::Blocks | Self::Fees { .. } => 0,
            Self::Account { address, .. } => {
                block.get_accounts().iter_indexes(address).map(|index| block.get_entry_size(index)).sum()
            }
            Self::Events { filter, order_ends, .. } => filter
                .list_markets(&block.events)
                .into_iter()
                .map(|it| block.events.get_event_size(it, order_ends))
                .sum(),
        }
    }

    /// Returns `None` if `block` has nothing for the account of the topic.
    pub fn build_notification(self, block: &BlockReceipts) -> Option<Notification> {
        match self {
            Self::Blocks => Some(Notification::Block(block.summary.clone())),
            Self::Account { address, proof_only } => {
                let indexes: Vec<_> =
                    block.list_history_entries(address).iter().map(|entry| entry.0).collect();
                (!indexes.is_empty())
                    .then(|| Notification::Account(block.build_account_batch(address, &indexes, proof_only)))
            }
            Self::Events { filter, order_ends, proof_only } => {
                filter.build_notification(&block.events, order_ends, proof_only)
            }
            Self::Fees { proof_only } => Some(Notification::Fees(block.events.build_block_fees(proof_only))),
        }
    }

    /// As [`Self::build_notification`], reading only what the topic needs. Blocks the thread.
    pub fn read_notification(
        self,
        blocks: &BlockStore,
        height: Height,
    ) -> Result<Option<Notification>, RpcError> {
        if let Some(block) = blocks.get_cached_block(height) {
            return Ok(self.build_notification(&block));
        }
        Ok(match self {
            Self::Blocks => Some(Notification::Block(blocks.read_summary(height)?)),
            Self::Fees { proof_only } => {
                Some(Notification::Fees(blocks.load_events(height)?.build_block_fees(proof_only)))
            }
            Self::Account { address, proof_only } => {
                match blocks.read_account_batch(address, height, proof_only) {
                    Some(batch) => Some(Notification::Account(batch)),
                    None => self.build_notification(&*blocks.load_block(height)?),
                }
            }
            Self::Events { filter, order_ends, proof_only } => {
                filter.build_notification(&*blocks.load_events(height)?, order_ends, proof_only)
            }
        })
    }
}

impl EventFilter {
    fn list_markets(self, events: &EventProver) -> Vec<MarketId> {
        match self {
            Self::Market(market) => vec![market],
            Self::Trader(address) => events.list_fill_entries(address).iter().map(|entry| entry.0).collect(),
        }
    }

    fn build_notification(
        self,
        events: &EventProver,
        order_ends: bool,
        proof_only: bool,
    ) -> Option<Notification> {
        let markets = self.list_markets(events);
        (!markets.is_empty())
            .then(|| Notification::Events(events.build_event_batch(&markets, order_ends, proof_only)))
    }
}
