//! The subscriptions that resume from a height.
//!
//! Each is a task with a cursor that pulls one height after another, from the cache or the block log.
//! Replay and live delivery are the same loop, so no height can fall between them, and a commit
//! costs the dispatch thread one wake-up per subscriber.

use std::sync::{Arc, Weak};
use std::time::Duration;

use jonquil_api::{GetOrderBookParameters, Notification, PROGRESS_INTERVAL, RpcError};
use jonquil_exchange::MAX_QUERY_LIMIT;
use jonquil_types::Height;
use jsonrpsee::server::SubscriptionSink;
use serde_json::value::RawValue;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};

use crate::activity::ActivitySearch;
use crate::connection::{Connection, encode_notification};
use crate::limits::{MAX_STREAM_BACKLOG_BYTES, MAX_STREAM_LAG_GROWTH, STREAM_BLOCKED_TIMEOUT};
use crate::reads::wait_for_block_log;
use crate::service::Service;
use crate::topics::{EventFilter, StreamRequest, Topic};

/// The queue of a connection does not signal that it has shrunk, so a blocked stream polls it.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Stream {
    service: Arc<Service>,
    connection: Weak<Connection>,
    topic: Topic,
    next_height: Height,
    snapshot: Option<Box<RawValue>>,
    search: Option<Box<ActivitySearch>>,
    /// The least number of blocks by which the stream has been behind the node.
    min_lag: u64,
    _permit: OwnedSemaphorePermit,
}

impl Stream {
    pub async fn new(
        service: Arc<Service>,
        connection: Arc<Connection>,
        StreamRequest { topic, from_height, needs_snapshot }: StreamRequest,
    ) -> Result<Self, RpcError> {
        let permit = connection.get_quota().add_subscription()?;
        let latest_height =
            service.wait_for_height(from_height.map_or(Height(0), |height| height - 1)).await?;
        let (mut next_height, mut snapshot) = (from_height.unwrap_or(latest_height + 1), None);
        if needs_snapshot && let Topic::Events { filter: EventFilter::Market(market), proof_only } = topic {
            let (depth, min_height, known_heights) = (MAX_QUERY_LIMIT, latest_height, Vec::new());
            let parameters = GetOrderBookParameters { market, depth, proof_only, min_height, known_heights };
            let book = service.clone().get_order_book(parameters).await?;
            next_height = book.height + 1;
            snapshot = Some(encode_notification(&Notification::Snapshot(book)));
        }
        let connection = Arc::downgrade(&connection);
        Ok(Self {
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

    pub async fn run_until_closed(mut self, sink: SubscriptionSink) {
        let mut sender = sink.clone();
        let result = tokio::select! {
            biased;
            () = sink.closed() => return,
            result = self.send_heights(&mut sender) => result,
        };
        if let Err(error) = result {
            let _ = sender.try_send(encode_notification(&Notification::Error(error)));
        }
    }

    /// Returns `Ok` once the connection is closing.
    async fn send_heights(&mut self, sink: &mut SubscriptionSink) -> Result<(), RpcError> {
        if let Some(snapshot) = self.snapshot.take()
            && !self.send_message(sink, &snapshot).await
        {
            return Ok(());
        }
        let mut dispatched_height = self.service.dispatched_height.subscribe();
        let mut last_sent_at = Instant::now();
        loop {
            let _ = dispatched_height.wait_for(|height| *height >= self.next_height).await;
            let (message, next_height) =
                match self.service.get_notification(self.topic, self.next_height).await? {
                    Some(message) => (Some(message), self.next_height + 1),
                    None => self.pass_idle_height(last_sent_at.elapsed() >= PROGRESS_INTERVAL).await?,
                };
            if let Some(message) = message {
                if !self.send_message(sink, &message).await {
                    return Ok(());
                }
                last_sent_at = Instant::now();
            }
            self.next_height = next_height;
        }
    }

    /// The account has no entry at `next_height`. Returns the proof, if one is due, that it has no later one
    /// either, and the height at which to continue.
    async fn pass_idle_height(
        &mut self,
        is_progress_due: bool,
    ) -> Result<(Option<Arc<RawValue>>, Height), RpcError> {
        let (service, height) = (&self.service, self.next_height);
        let is_replay = service.recent_blocks.get_block(height).is_none();
        let Some((address, list)) = self.topic.get_account_list().filter(|_| is_replay || is_progress_due)
        else {
            return Ok((None, height + 1));
        };
        let (heads, result) = service.prove_heads(address, height, &[], self.topic.is_proof_only()).await?;
        let head = heads.get_head(list);
        if head.height < height {
            let next_height = result.height + 1;
            return Ok((Some(encode_notification(&Notification::Idle(result)).into()), next_height));
        }
        if !is_replay {
            return Ok((None, height + 1));
        }
        let search = self.search.get_or_insert_with(|| Box::new(ActivitySearch::new(address, list)));
        // Boxed, so that its state does not enlarge the task of every subscriber.
        Ok((None, Box::pin(search.skip_idle_heights(service, height + 1, head)).await?))
    }

    /// Waits for room in the queue of the connection. Returns false if the connection is closing.
    async fn send_message(&mut self, sink: &mut SubscriptionSink, message: &RawValue) -> bool {
        let (started_at, mut poll_interval) = (Instant::now(), MIN_POLL_INTERVAL);
        // Before the wait, during which this stream may hold the only copy of `message`.
        self.connection.upgrade().inspect(|it| self.service.charge_output(it, message.get().len()));
        while let Some(connection) = self.connection.upgrade() {
            let lag = self.service.dispatched_height.borrow().0.saturating_sub(self.next_height.0);
            self.min_lag = self.min_lag.min(lag);
            if connection.queue_notification(sink, message, MAX_STREAM_BACKLOG_BYTES) {
                return true;
            }
            if started_at.elapsed() > STREAM_BLOCKED_TIMEOUT || lag - self.min_lag > MAX_STREAM_LAG_GROWTH {
                connection.disconnect_subscriber(sink, &format!("resume from height {}", self.next_height));
                break;
            }
            sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(poll_interval * 2);
        }
        false
    }
}

impl Service {
    /// Returns `None` if the block at `height` has nothing for `topic`.
    async fn get_notification(
        self: &Arc<Self>,
        topic: Topic,
        height: Height,
    ) -> Result<Option<Arc<RawValue>>, RpcError> {
        if let Some(message) = self.notifications.get_notification(topic, height) {
            return Ok(Some(message));
        }
        let notification = match self.get_cached_block(height) {
            Some(block) => topic.build_notification(&block),
            None => {
                let read = move |service: &Self| topic.read_notification(service, height);
                // Boxed, so that its state does not enlarge the task of every subscriber.
                Box::pin(wait_for_block_log(|| self.read_replay(read))).await?
            }
        };
        Ok(notification
            .map(|notification| self.notifications.insert_notification(topic, height, &notification)))
    }
}
