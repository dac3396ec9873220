//! A subscription that outlives its node. Its only state is the next height, from which any node resumes.

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::{Notification, PROGRESS_INTERVAL, RetryHint};
use jonquil_types::{Height, Timestamp};
use jsonrpsee::core::client::{Subscription, SubscriptionCloseReason};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout_at};

use crate::connection::{Connection, MAX_QUEUED_NOTIFICATIONS};
use crate::topics::Topic;
use crate::{Client, ClientError, VerificationError, Verified};

/// The pause after every endpoint has failed, unless a node asks for a longer one, up to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The timeout doubles this often while no endpoint delivers, so that a slow link gets a large update.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// A node whose updates fall this many timeouts behind the block times is suspended. By default that is 8 s,
/// which exceeds what the clock tolerance of the proposers can cause.
const MAX_DELAY_TIMEOUT_COUNT: u32 = 4;
/// While a much newer block is known, a node must send updates this many times faster than the block times advance.
const MIN_CATCH_UP_SPEED: u32 = 2;

/// Verified updates in ascending order of height, at most one per height. Dropping it unsubscribes.
pub struct Stream<T> {
    client: Client,
    topic: Topic<T>,
    next_height: Height,
    source: Option<Source>,
    /// `None` while the last attempt succeeded.
    outage: Option<Outage>,
}

struct Source {
    endpoint_index: usize,
    subscription: Subscription<Notification>,
    /// Not reset when the caller cancels a call.
    deadline: Option<Instant>,
    /// Notifications received since the transport dropped one, because its queue was full.
    count_since_overflow: usize,
    /// Of the previous update.
    block_time: Option<Timestamp>,
    /// By how much the waits for updates have exceeded the advance of their block times.
    delay: Duration,
    _connection: Arc<Connection>,
}

struct Outage {
    started_at: Instant,
    /// Rounds in which every endpoint failed.
    round_count: u32,
    /// The endpoints that have failed in this round.
    tried: Vec<usize>,
    is_permanent: bool,
    error: ClientError,
}

impl Source {
    /// Returns the new `delay`. It needs no synchronized clock, and a slow caller does not raise it.
    fn record_update(
        &mut self,
        wait_duration: Duration,
        block_time: Timestamp,
        is_lagging: bool,
    ) -> Duration {
        let advance =
            self.block_time.replace(block_time).map_or(wait_duration, |previous| block_time - previous);
        let allowed_wait = if is_lagging { advance / MIN_CATCH_UP_SPEED } else { advance };
        self.delay = (self.delay + wait_duration).saturating_sub(allowed_wait);
        self.delay
    }

    /// Whether the notification just received is known to follow its predecessor. After an overflow the
    /// transport may queue later ones, but only behind the full queue.
    fn check_continuity(&mut self) -> bool {
        let has_overflowed =
            matches!(self.subscription.close_reason(), Some(SubscriptionCloseReason::Lagged));
        self.count_since_overflow += usize::from(has_overflowed);
        self.count_since_overflow < MAX_QUEUED_NOTIFICATIONS / 2
    }
}

impl<T> Stream<T> {
    pub(crate) fn new(client: Client, topic: Topic<T>, next_height: Height) -> Self {
        Self { client, topic, next_height, source: None, outage: None }
    }

    /// Returns the `from_height` with which a later stream continues this one.
    pub fn get_next_height(&self) -> Height {
        self.next_height
    }

    /// Waits for the next update, whose value may be empty. It fails once no endpoint can serve the next
    /// height, or none has for `stream_timeout`. Neither an error nor a cancelled call loses an update.
    pub async fn receive_update(&mut self) -> Result<Verified<T>, ClientError> {
        loop {
            let index = match &self.source {
                Some(source) => source.endpoint_index,
                None => self.select_endpoint().await?,
            };
            match self.receive_from(index).await {
                Ok(Some(update)) => {
                    (self.next_height, self.outage) = (update.get_height() + 1, None);
                    self.client.raise_highest_height(update.get_height());
                    return Ok(update);
                }
                Ok(None) => {}
                Err(error) => self.record_failure(index, error)?,
            }
        }
    }

    fn record_failure(&mut self, index: usize, error: ClientError) -> Result<(), ClientError> {
        self.source = None;
        if error.is_fork() {
            return Err(error);
        }
        tracing::debug!(%error, next_height = %self.next_height, "a stream changes its endpoint");
        let outage = self.outage.get_or_insert_with(|| Outage {
            started_at: Instant::now(),
            round_count: 0,
            tried: Vec::new(),
            is_permanent: true,
            error: error.clone(),
        });
        outage.is_permanent &=
            error.get_rpc_error().is_some_and(|error| error.kind.get_retry_hint() != RetryHint::Later);
        outage.error = error.select_informative((!outage.tried.is_empty()).then(|| outage.error.clone()));
        outage.tried.push(index);
        Ok(())
    }

    async fn select_endpoint(&mut self) -> Result<usize, ClientError> {
        loop {
            let tried = self.outage.as_ref().map_or(&[][..], |outage| &outage.tried);
            if let Some(index) = self.client.select_endpoint(tried) {
                return Ok(index);
            }
            let stream_timeout = self.client.context.config.stream_timeout;
            let is_final =
                |outage: &mut Outage| outage.is_permanent || outage.started_at.elapsed() >= stream_timeout;
            if let Some(outage) = self.outage.take_if(is_final) {
                return Err(outage.error);
            }
            let outage = self.outage.as_mut().expect("a client has at least one endpoint");
            outage.tried.clear();
            (outage.round_count, outage.is_permanent) = (outage.round_count + 1, true);
            let retry_after = outage.error.get_rpc_error().and_then(|error| error.retry_after);
            sleep(retry_after.unwrap_or_default().clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
        }
    }

    /// Returns how long a node may send nothing.
    fn get_timeout(&self) -> Duration {
        let doubling_count =
            self.outage.as_ref().map_or(0, |outage| outage.round_count).min(MAX_TIMEOUT_DOUBLINGS);
        let timeout = self.client.context.config.resend_timeout * (2 << doubling_count);
        if self.topic.is_sparse { timeout + PROGRESS_INTERVAL } else { timeout }
    }

    async fn open_source(&self, endpoint_index: usize) -> Result<Source, ClientError> {
        let mut parameters = self.topic.parameters.clone();
        parameters["fromHeight"] = json!(self.next_height);
        let endpoint = &self.client.endpoints[endpoint_index];
        let connection = endpoint.get_connection().await?;
        let result = connection.open_subscription(self.topic.methods, parameters).await;
        if let Err(ClientError::NoResponse { .. }) = result {
            endpoint.close_connection(&Arc::downgrade(&connection));
        }
        let subscription = result?;
        Ok(Source {
            endpoint_index,
            subscription,
            deadline: None,
            count_since_overflow: 0,
            block_time: None,
            delay: Duration::ZERO,
            _connection: connection,
        })
    }

    /// Returns `None` if the stream must subscribe again through no fault of the node.
    async fn receive_from(&mut self, index: usize) -> Result<Option<Verified<T>>, ClientError> {
        let (endpoint, timeout) = (self.client.endpoints[index].clone(), self.get_timeout());
        let source = match &mut self.source {
            Some(source) => source,
            None => self.source.insert(self.open_source(index).await?),
        };
        let deadline = *source.deadline.get_or_insert_with(|| Instant::now() + timeout);
        let received = timeout_at(deadline, source.subscription.next()).await;
        // From the deadline, so that it includes the waits of cancelled calls.
        let wait_duration = timeout.saturating_sub(deadline.saturating_duration_since(Instant::now()));
        source.deadline = None;
        if !source.check_continuity() {
            self.source = None;
            return Ok(None);
        }
        let build_error = |reason| ClientError::NoResponse { endpoint: endpoint.name.clone(), reason };
        let notification = match received {
            Ok(Some(Ok(Notification::Error(error)))) => {
                return Err(ClientError::Rpc { endpoint: endpoint.name.clone(), error });
            }
            Ok(Some(Ok(notification))) => notification,
            Ok(Some(Err(error))) => return Err(build_error(error.to_string())),
            Ok(None) => return Err(build_error("the subscription has ended".into())),
            Err(_) => return Err(build_error(format!("no notification within {timeout:?}"))),
        };
        let epoch = self.client.get_verifier().get_epoch();
        match self.verify_notification(&notification) {
            Ok(update) => {
                let (block_time, max_delay) = (update.header.header.time, timeout * MAX_DELAY_TIMEOUT_COUNT);
                let is_lagging = self.client.is_lagging(&update.header);
                let is_slow =
                    |it: &mut Source| it.record_update(wait_duration, block_time, is_lagging) > max_delay;
                if self.source.take_if(is_slow).is_some() {
                    endpoint.record_overdue(Instant::now());
                }
                Ok(Some(update))
            }
            Err(error) => {
                // The next call subscribes again, so a cancellation during the fetch loses no update.
                self.source = None;
                endpoint.follow_changes(epoch, error).await.map(|()| None)
            }
        }
    }

    fn verify_notification(&self, notification: &Notification) -> Result<Verified<T>, VerificationError> {
        let update =
            (self.topic.verify_notification)(self.client.get_verifier(), notification, self.next_height)?;
        let (expected, found) = (self.next_height, update.get_height());
        if found == expected || self.topic.is_sparse && found > expected {
            Ok(update)
        } else {
            Err(VerificationError::WrongHeight { expected, found })
        }
    }
}
