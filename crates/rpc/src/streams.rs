//! The subscriptions that resume from a height.
//!
//! Each is a future with a cursor that pulls one height after another, from the cache or the block log.
//! Replay and live delivery are the same loop, so no height can fall between them, and a commit
//! costs the dispatch thread one wake-up per subscriber that it concerns.

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::{
    ErrorKind, GetOrderBookParameters, Notification, PROGRESS_INTERVAL, RpcError, StateResult,
};
use jonquil_exchange::{ListHeads, MAX_QUERY_LIMIT};
use jonquil_types::{Height, scale_block_count};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};

use crate::blocks::ActivitySearch;
use crate::connection::{Connection, Subscription};
use crate::limits::{MAX_STREAM_LAG_GROWTH, STREAM_BLOCKED_TIMEOUT};
use crate::memory::{Charge, Json};
use crate::notifications::Step;
use crate::outbox::Priority;
use crate::service::Service;
use crate::stream_lag::LagMonitor;
use crate::topics::{EventFilter, StreamRequest, Topic};

pub struct Stream {
    service: Arc<Service>,
    connection: Arc<Connection>,
    topic: Topic,
    next_height: Height,
    /// It is charged to the connection while the rest of its batch runs.
    snapshot: Option<(Json, Charge)>,
    search: Option<Box<ActivitySearch>>,
    /// The least number of blocks by which the stream has been behind the node.
    min_lag: u64,
    lag_monitor: LagMonitor,
    idle_interval: Duration,
    _permit: OwnedSemaphorePermit,
}

impl Stream {
    pub async fn new(
        service: Arc<Service>,
        connection: Arc<Connection>,
        StreamRequest { topic, from_height, needs_snapshot, idle_interval }: StreamRequest,
    ) -> Result<Self, RpcError> {
        let permit = connection.get_quota().add_subscription()?;
        let latest_height =
            service.tip.wait_for_height(from_height.map_or(Height(0), |height| height - 1)).await?;
        if let Topic::Events { filter: EventFilter::Market(market), .. } = topic {
            service.state.check_market(market)?;
        }
        let (mut next_height, mut snapshot) = (from_height.unwrap_or(latest_height + 1), None);
        if needs_snapshot && let Topic::Events { filter: EventFilter::Market(market), proof_only, .. } = topic
        {
            let (depth, min_height, known_heights) = (MAX_QUERY_LIMIT, latest_height, Vec::new());
            let parameters = GetOrderBookParameters { market, depth, proof_only, min_height, known_heights };
            let book = service.state.get_order_book(parameters).await?;
            next_height = book.height + 1;
            let (json, mut charge) =
                (connection.encode_json(&Notification::Snapshot(book))?, connection.memory.create_charge());
            charge.add_json(&json);
            snapshot = Some((json, charge));
        }
        Ok(Self {
            lag_monitor: service.stream_lags.create_monitor(),
            idle_interval,
            service,
            connection,
            topic,
            next_height,
            snapshot,
            search: None,
            min_lag: u64::MAX,
            _permit: permit,
        })
    }

    pub async fn send_notifications(mut self, subscription: Subscription) {
        let tip = self.service.tip.clone();
        let result = tokio::select! {
            biased;
            result = self.send_heights(subscription) => result,
            error = tip.wait_for_removal() => Err(error),
        };
        if let Err(error) = result {
            self.connection.end_subscription(subscription, error);
        }
    }

    /// Returns `Ok` once the connection is closing.
    async fn send_heights(&mut self, subscription: Subscription) -> Result<(), RpcError> {
        if let Some(snapshot) = self.snapshot.take().map(|(json, _)| json)
            && !self.send_message(subscription, snapshot).await
        {
            return Ok(());
        }
        let mut dispatched_height = self.service.tip.watch_dispatched_height();
        let mut idle_proof_due_at = Instant::now() + PROGRESS_INTERVAL;
        loop {
            let (service, last_height) = (&self.service, *dispatched_height.borrow());
            self.lag_monitor
                .record_position(self.next_height, last_height, || service.get_block_interval())?;
            if self.topic.get_account_list().is_some() && self.next_height > last_height {
                self.next_height = service
                    .idle_streams
                    .skip_idle_blocks(self.topic, self.next_height, idle_proof_due_at)
                    .await;
            }
            let _ = dispatched_height.wait_for(|height| *height >= self.next_height).await;
            let last_height = *dispatched_height.borrow();
            let (message, next_height) =
                match service.notifications.get_step(self.topic, self.next_height, last_height).await {
                    Ok(Step::Advance(message, next_height)) => (message, next_height),
                    Ok(Step::Idle) => self.pass_idle_height(Instant::now() >= idle_proof_due_at).await?,
                    Err(error) => Box::pin(self.pass_pruned_heights(error)).await?,
                };
            if let Some(message) = message {
                if !self.send_message(subscription, message).await {
                    return Ok(());
                }
                idle_proof_due_at = Instant::now() + self.idle_interval;
            }
            self.next_height = next_height;
        }
    }

    /// The account has no entry at `next_height`. Returns the proof, if one is due, that it has no later one
    /// either, and the height at which to continue.
    async fn pass_idle_height(&mut self, is_progress_due: bool) -> Result<(Option<Json>, Height), RpcError> {
        let (service, height) = (&self.service, self.next_height);
        let is_replay = !service.blocks.is_recent(height);
        let Some((address, list)) = self.topic.get_account_list().filter(|_| is_replay || is_progress_due)
        else {
            return Ok((None, height + 1));
        };
        let (heads, result) = service.state.prove_heads(address, &[], self.topic.is_proof_only())?;
        let head = heads.get_head(list);
        if head.height < height {
            return self.encode_idle_proof(result);
        }
        if !is_replay {
            return Ok((None, height + 1));
        }
        let search = self.search.get_or_insert_with(|| Box::new(ActivitySearch::new(address, list)));
        // Boxed, so that its state does not enlarge the task of every subscriber.
        Ok((None, Box::pin(search.skip_idle_heights(&service.blocks, height + 1, head)).await?))
    }

    /// The block at `next_height` gave `error`. If it is pruned, the links of an account may still prove that it has
    /// no entry there. Returns what [`Self::pass_idle_height`] does, or else `error`.
    async fn pass_pruned_heights(&self, error: RpcError) -> Result<(Option<Json>, Height), RpcError> {
        let Some((address, list)) =
            self.topic.get_account_list().filter(|_| error.kind == ErrorKind::HistoryPruned)
        else {
            return Err(error);
        };
        let (heads, result) = self.service.state.prove_heads(address, &[], self.topic.is_proof_only())?;
        let (head, height) = (heads.get_head(list), self.next_height);
        if head.height < height {
            return self.encode_idle_proof(result);
        }
        let first_height = self.service.blocks.find_first_entry((address, list), height, head).await;
        Ok((None, first_height.filter(|first_height| *first_height > height).ok_or(error)?))
    }

    /// Also returns the first height that `result` does not cover.
    fn encode_idle_proof(&self, result: StateResult<ListHeads>) -> Result<(Option<Json>, Height), RpcError> {
        let next_height = result.height + 1;
        Ok((Some(self.connection.encode_json(&Notification::Idle(result))?), next_height))
    }

    /// Waits for room in the queue of the connection. Returns false if the connection is closing.
    async fn send_message(&mut self, subscription: Subscription, json: Json) -> bool {
        // The node sets the pace of a windowed value, so only `TRANSFER_TIMEOUT` applies to a client with one unsent.
        let is_paced_by_node = self.connection.memory.count_windowed_values() > 0;
        // Built before the wait, during which this stream may hold the only reference to `json`.
        let message = self.connection.build_notification(subscription, json);
        let mut dispatched_height = self.service.tip.watch_dispatched_height();
        self.min_lag = self.min_lag.min(dispatched_height.borrow().0.saturating_sub(self.next_height.0));
        let max_height = self.next_height
            + self.min_lag
            + scale_block_count(MAX_STREAM_LAG_GROWTH, self.service.get_block_interval());
        let has_capacity = tokio::select! {
            biased;
            () = self.connection.outbox.wait_for_capacity() => true,
            _ = dispatched_height.wait_for(|height| *height > max_height), if !is_paced_by_node => false,
            () = sleep(STREAM_BLOCKED_TIMEOUT), if !is_paced_by_node => false,
        };
        if is_paced_by_node {
            self.min_lag = u64::MAX;
            self.lag_monitor.restart_period();
        }
        if has_capacity {
            self.connection.outbox.push_message(Priority::Normal, message);
        } else {
            let detail = format!("resume from height {}", self.next_height);
            self.connection.disconnect_subscriber(subscription, &detail);
        }
        !self.connection.outbox.is_closed()
    }
}
