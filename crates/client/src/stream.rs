//! A subscription that outlives its node. Its only state is the next height, from which any node resumes.

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::{Notification, PROGRESS_INTERVAL, RetryHint};
use jonquil_types::{Backoff, Height, Timestamp};
use jsonrpsee::core::client::{Subscription, SubscriptionCloseReason};
use serde_json::json;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::connection::{Connection, MAX_QUEUED_NOTIFICATIONS, MIN_TRANSFER_BYTES, Purpose};
use crate::routing::{EndpointIndex, Fault};
use crate::topics::Topic;
use crate::{Client, ClientError, VerificationError, Verified};

/// The pause after every endpoint has failed, unless a node asks for a longer one, up to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The timeout doubles up to this factor while no endpoint delivers, so that a slow link gets a large update.
const MAX_TIMEOUT_FACTOR: u32 = 8;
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
    /// The deadline is not reset when the caller cancels a call.
    deadline: Option<Instant>,
    /// Notifications received since the transport dropped one, because its queue was full.
    count_since_overflow: usize,
    /// Block time of the previous update.
    block_time: Option<Timestamp>,
    /// By how much the waits for updates have exceeded the advance of their block times.
    delay: Duration,
    connection: Arc<Connection>,
    activations: watch::Receiver<EndpointIndex>,
}

/// Why a source delivered no notification.
enum Interruption {
    /// The route has another active endpoint.
    Failover,
    Timeout,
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
    /// From `expected_at` on, the router probes the endpoints for lack of a notification.
    async fn wait_for_notification(
        &mut self,
        client: &Client,
        expected_at: Instant,
        deadline: Instant,
    ) -> Result<Option<serde_json::Result<Notification>>, Interruption> {
        let Self { subscription, connection, activations, endpoint_index, .. } = self;
        let wait_for_failover = async {
            while activations.changed().await.is_ok() && *activations.borrow() == *endpoint_index {}
            activations.mark_changed();
        };
        let wait_for_deadline = async {
            sleep_until(expected_at).await;
            let _guard = client.context.start_wait(client.route.id);
            sleep_until(deadline).await;
        };
        let byte_count = connection.get_received_bytes();
        let interruption = tokio::select! {
            biased;
            notification = subscription.next() => return Ok(notification),
            () = wait_for_failover => Interruption::Failover,
            () = wait_for_deadline => Interruption::Timeout,
        };
        // A large notification delays the probes too, and would take as long from the next node.
        if connection.get_received_bytes() < byte_count + MIN_TRANSFER_BYTES {
            return Err(interruption);
        }
        connection.wait_for_transfer(subscription.next()).await.ok_or(interruption)
    }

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
            let (driver, route) = (&self.client.context.driver, self.client.route.id);
            if let Some(index) = driver.query_router(|router| router.select_endpoint(route, tried)) {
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
        let round_count = self.outage.as_ref().map_or(0, |outage| outage.round_count);
        let min_timeout =
            self.client.context.config.scale_resend_timeout(self.client.get_block_interval()) * 2;
        let timeout = Backoff::new(min_timeout, min_timeout * MAX_TIMEOUT_FACTOR).compute_delay(round_count);
        if self.topic.is_sparse { timeout + PROGRESS_INTERVAL } else { timeout }
    }

    /// Returns `None` if a failover came first.
    async fn open_source(&self, endpoint_index: usize) -> Result<Option<Source>, ClientError> {
        let mut parameters = self.topic.parameters.clone();
        parameters["fromHeight"] = json!(self.next_height);
        let (context, route) = (&self.client.context, &self.client.route);
        let (_guard, mut activations) = (context.start_wait(route.id), route.watch_activations());
        let subscribe = async {
            let endpoint = context.get_endpoint(endpoint_index);
            let connection = endpoint.get_connection(Purpose::Interactive).await?;
            let result = connection.open_subscription(self.topic.methods, parameters).await;
            if let Err(ClientError::NoResponse { .. }) = result {
                endpoint.close_connection(&Arc::downgrade(&connection));
            }
            Ok::<_, ClientError>((result?, connection))
        };
        let (subscription, connection) = tokio::select! {
            biased;
            result = subscribe => result?,
            _ = activations.changed() => return Ok(None),
        };
        Ok(Some(Source {
            endpoint_index,
            subscription,
            deadline: None,
            count_since_overflow: 0,
            block_time: None,
            delay: Duration::ZERO,
            connection,
            activations,
        }))
    }

    /// Returns `None` if the stream must subscribe again through no fault of the node.
    async fn receive_from(&mut self, index: usize) -> Result<Option<Verified<T>>, ClientError> {
        let (endpoint, timeout) = (self.client.context.get_endpoint(index), self.get_timeout());
        let source = match &mut self.source {
            Some(source) => source,
            None => match self.open_source(index).await? {
                Some(source) => self.source.insert(source),
                None => return Ok(None),
            },
        };
        let deadline = *source.deadline.get_or_insert_with(|| Instant::now() + timeout);
        let expected_at = deadline - timeout + self.topic.probe_delay;
        let received = source.wait_for_notification(&self.client, expected_at, deadline).await;
        // The wait is computed from the deadline, so that it includes the waits of cancelled calls.
        let wait_duration = timeout.saturating_sub(deadline.saturating_duration_since(Instant::now()));
        source.deadline = None;
        if !source.check_continuity() || matches!(received, Err(Interruption::Failover)) {
            self.source = None;
            return Ok(None);
        }
        let build_error = |reason| ClientError::NoResponse { endpoint: endpoint.get_name(), reason };
        let notification = match received {
            Ok(Some(Ok(Notification::Error(error)))) => {
                return Err(ClientError::Rpc { endpoint: endpoint.get_name(), error });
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
                    endpoint.report_fault(Fault::Unresponsive);
                }
                endpoint.report_height(update.get_height());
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
