//! A subscription that outlives its node. Its only state is the next height, from which any node resumes.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use jonquil_api::limits::MAX_RESPONSE_BYTES;
use jonquil_api::{Notification, PROGRESS_INTERVAL, RetryHint, format_truncated};
use jonquil_types::{Backoff, Height, Timestamp};
use serde_json::json;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::connection::{Connection, MIN_TRANSFER_BYTES, Purpose, TRANSFER_INTERVAL};
use crate::endpoint::is_unhealthy_answer;
use crate::notification_queue::{NotificationQueue, SubscriptionEnd};
use crate::routing::{EndpointIndex, Fault};
use crate::topics::Topic;
use crate::{BlockDetail, Client, ClientError, VerificationError, Verified, VerifiedHeader};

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
    /// The block of the last update, or before the first one the latest block at the subscription.
    last_header: Option<Arc<VerifiedHeader>>,
    /// Blocks before this time are history that the caller has requested.
    live_from: Timestamp,
    source: Option<Source>,
    /// `None` while the last attempt succeeded.
    outage: Option<Outage>,
}

struct Source {
    endpoint_index: usize,
    subscription: NotificationQueue,
    /// It is not reset when the caller cancels a call.
    wait: Option<Wait>,
    /// Block time of the previous update.
    block_time: Option<Timestamp>,
    /// By how much the waits for updates have exceeded the advance of their block times.
    delay: Duration,
    connection: Arc<Connection>,
    activations: watch::Receiver<EndpointIndex>,
}

/// The wait for one notification.
struct Wait {
    started_at: Instant,
    deadline: Instant,
    /// What the connection had received when `deadline` was set.
    byte_count: u64,
    /// Whether `deadline` has been extended for a large message.
    is_transferring: bool,
}

/// Why a source delivered no notification.
enum Interruption {
    /// The route has another active endpoint.
    Failover,
    Timeout,
    End(SubscriptionEnd),
}

struct Outage {
    /// `None` from a timeout of `receive_update` until the next call, which continues the round.
    started_at: Option<Instant>,
    /// Rounds in which every endpoint failed.
    round_count: u32,
    /// The endpoints that have failed in this round.
    tried: Vec<usize>,
    is_permanent: bool,
    error: ClientError,
}

impl Source {
    /// After `probe_delay`, the router probes the endpoints for lack of a notification. While the connection receives
    /// at the rate of a large transfer, `timeout` is extended up to `max_duration`.
    async fn wait_for_notification(
        &mut self,
        client: &Client,
        probe_delay: Duration,
        timeout: Duration,
        max_duration: Duration,
    ) -> Result<serde_json::Result<Notification>, Interruption> {
        let Self { subscription, connection, activations, endpoint_index, wait, .. } = self;
        let wait = wait.get_or_insert_with(|| Wait {
            started_at: Instant::now(),
            deadline: Instant::now() + timeout,
            byte_count: connection.get_received_bytes(),
            is_transferring: false,
        });
        loop {
            let wait_for_failover = async {
                while activations.changed().await.is_ok() && *activations.borrow() == *endpoint_index {}
                activations.mark_changed();
            };
            let wait_for_deadline = async {
                sleep_until(wait.started_at + probe_delay).await;
                let _guard = (!wait.is_transferring).then(|| client.context.start_wait(client.route.id));
                sleep_until(wait.deadline).await;
            };
            let interruption = tokio::select! {
                biased;
                received = subscription.receive_notification() => return received.map_err(Interruption::End),
                () = wait_for_failover, if !wait.is_transferring => Interruption::Failover,
                () = wait_for_deadline => Interruption::Timeout,
            };
            // A large notification delays the probes too, and would take as long from the next node.
            let byte_count = connection.get_received_bytes();
            if byte_count < wait.byte_count + MIN_TRANSFER_BYTES || wait.started_at.elapsed() >= max_duration
            {
                return Err(interruption);
            }
            (wait.deadline, wait.byte_count) = (Instant::now() + TRANSFER_INTERVAL, byte_count);
            wait.is_transferring = true;
        }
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
}

impl<T> Stream<T> {
    /// Starts at `from_height`, or else after the latest block.
    pub(crate) async fn new(
        client: Client,
        topic: Topic<T>,
        from_height: Option<Height>,
    ) -> Result<Self, ClientError> {
        let (next_height, last_header, live_from) = match from_height {
            Some(height) => (height.max(Height(1)), None, Timestamp::read_system_clock()),
            None => {
                let header = client.get_block(None, BlockDetail::Header).await?.header;
                (header.get_height() + 1, Some(header), Timestamp(0))
            }
        };
        Ok(Self { client, topic, next_height, last_header, live_from, source: None, outage: None })
    }

    /// Returns the block that the stream has reached if it [is outdated](Client::is_outdated), unless it is part of
    /// the history that `from_height` has requested.
    pub fn get_outdated_header(&self) -> Option<&VerifiedHeader> {
        self.get_live_header().filter(|header| self.client.is_outdated(header))
    }

    /// Returns the time of the local clock after which the last update is outdated, for a caller that queues it.
    pub fn get_outdated_time(&self) -> Option<Timestamp> {
        self.get_live_header().map(|header| self.client.context.get_outdated_time(header.header.time))
    }

    fn get_live_header(&self) -> Option<&VerifiedHeader> {
        self.last_header.as_deref().filter(|it| it.header.time >= self.live_from)
    }

    /// Returns the `from_height` with which a later stream continues this one.
    pub fn get_next_height(&self) -> Height {
        self.next_height
    }

    /// Waits for the next update, whose value may be empty. It fails once no endpoint can serve the next
    /// height, or none has for `stream_timeout`. Neither an error nor a cancelled call loses an update.
    pub async fn receive_update(&mut self) -> Result<Verified<T>, ClientError> {
        loop {
            let max_duration = self.get_outage_timeout();
            let started_at =
                self.outage.as_mut().map(|outage| *outage.started_at.get_or_insert_with(Instant::now));
            let remaining_time =
                started_at.map_or(Duration::MAX, |time| max_duration.saturating_sub(time.elapsed()));
            let result = timeout(remaining_time, self.try_next_source()).await;
            match result {
                Ok(Ok(None)) => {}
                Ok(Ok(Some(update))) => return Ok(update),
                Ok(Err(error)) => return Err(error),
                Err(_) => {
                    let outage = self.outage.as_mut().expect("only an outage has a deadline");
                    outage.started_at = None;
                    return Err(outage.error.clone());
                }
            }
        }
    }

    /// Returns `None` if the source has failed or ended, and the stream can continue with another.
    async fn try_next_source(&mut self) -> Result<Option<Verified<T>>, ClientError> {
        let index = match &self.source {
            Some(source) => source.endpoint_index,
            None => self.select_endpoint().await?,
        };
        let update = match self.receive_from(index).await {
            Ok(update) => update,
            Err(error) => {
                if error.get_rpc_error().is_none_or(is_unhealthy_answer) {
                    self.client.context.get_endpoint(index).start_backend_search();
                }
                return self.record_failure(index, error).map(|()| None);
            }
        };
        Ok(update.inspect(|update| {
            (self.next_height, self.outage) = (update.get_height() + 1, None);
            self.last_header = Some(update.header.clone());
            self.client.raise_highest_height(update.get_height());
        }))
    }

    fn record_failure(&mut self, index: usize, error: ClientError) -> Result<(), ClientError> {
        self.source = None;
        if error.is_fork() {
            return Err(error);
        }
        tracing::debug!(%error, next_height = %self.next_height, "a stream changes its endpoint");
        let outage = self.outage.get_or_insert_with(|| Outage {
            started_at: Some(Instant::now()),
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
            let is_final = |outage: &mut Outage| {
                outage.is_permanent || outage.started_at.is_some_and(|time| time.elapsed() >= stream_timeout)
            };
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

    fn get_round_count(&self) -> u32 {
        self.outage.as_ref().map_or(0, |outage| outage.round_count)
    }

    /// Returns `stream_timeout`, but at least the time that one more endpoint may take.
    fn get_outage_timeout(&self) -> Duration {
        let config = &self.client.context.config;
        let setup_time = config.connect_timeout.saturating_add(config.request_timeout);
        config.stream_timeout.max(setup_time.saturating_add(self.get_timeout(0)))
    }

    /// Returns how long a node may send nothing, after `round_count` rounds in which every endpoint failed.
    fn get_timeout(&self, round_count: u32) -> Duration {
        let min_timeout =
            self.client.context.config.scale_resend_timeout(self.client.get_block_interval()) * 2;
        let timeout = Backoff::new(min_timeout, min_timeout * MAX_TIMEOUT_FACTOR).compute_delay(round_count);
        if self.topic.is_sparse { timeout + PROGRESS_INTERVAL } else { timeout }
    }

    /// Returns how long a node may send data without a notification. The data may be padding, so this is the lag for
    /// which a node is left. It doubles each time that every endpoint has failed, until the largest update arrives.
    fn get_transfer_timeout(&self, timeout: Duration) -> Duration {
        let max_duration = TRANSFER_INTERVAL * (u64::from(MAX_RESPONSE_BYTES) / MIN_TRANSFER_BYTES) as u32;
        if self.client.route.order.len() == 1 {
            return max_duration;
        }
        let factor = MAX_DELAY_TIMEOUT_COUNT
            << self.get_round_count().saturating_sub(MAX_TIMEOUT_FACTOR.ilog2()).min(16);
        timeout.saturating_mul(factor).min(max_duration)
    }

    /// Returns `None` if a failover came first.
    async fn open_source(&self, endpoint_index: usize) -> Result<Option<Source>, ClientError> {
        let mut parameters = self.topic.parameters.clone();
        parameters["fromHeight"] = json!(self.next_height);
        let (context, route) = (&self.client.context, &self.client.route);
        if self.topic.is_sparse && context.config.idle_interval != PROGRESS_INTERVAL {
            parameters["idleIntervalMs"] = json!(context.config.idle_interval.as_millis() as u64);
        }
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
            wait: None,
            block_time: None,
            delay: Duration::ZERO,
            connection,
            activations,
        }))
    }

    /// Returns `None` if the stream must subscribe again through no fault of the node.
    async fn receive_from(&mut self, index: usize) -> Result<Option<Verified<T>>, ClientError> {
        let (endpoint, timeout) =
            (self.client.context.get_endpoint(index), self.get_timeout(self.get_round_count()));
        let transfer_timeout = self.get_transfer_timeout(timeout);
        self.source.take_if(|source| source.connection.is_replaced());
        let source = match &mut self.source {
            Some(source) => source,
            None => match self.open_source(index).await? {
                Some(source) => self.source.insert(source),
                None => return Ok(None),
            },
        };
        // The first notification of a subscription does not wait for `idle_interval`.
        let idle_time = match self.topic.is_sparse && source.block_time.is_some() {
            true => self.client.context.config.idle_interval.saturating_sub(PROGRESS_INTERVAL),
            false => Duration::ZERO,
        };
        let max_delay = timeout * MAX_DELAY_TIMEOUT_COUNT;
        let [timeout, transfer_timeout] = [timeout, transfer_timeout].map(|duration| duration + idle_time);
        // Probes would cost more than the proofs that a long interval saves.
        let probe_delay = if idle_time.is_zero() { self.topic.probe_delay } else { timeout };
        let received =
            source.wait_for_notification(&self.client, probe_delay, timeout, transfer_timeout).await;
        // It includes the waits of cancelled calls.
        let wait_duration = source.wait.take().map_or(timeout, |wait| wait.started_at.elapsed().min(timeout));
        let build_error = |reason| ClientError::NoResponse { endpoint: endpoint.get_name(), reason };
        let notification = match received {
            Ok(Ok(Notification::Error(error))) => {
                return Err(ClientError::Rpc { endpoint: endpoint.get_name(), error });
            }
            Ok(Ok(notification)) => notification,
            Ok(Err(error)) => return Err(build_error(format_truncated(error))),
            Err(Interruption::Failover | Interruption::End(SubscriptionEnd::Overflow)) => {
                self.source = None;
                return Ok(None);
            }
            Err(Interruption::End(SubscriptionEnd::Disconnection)) => {
                return Err(build_error("the subscription has ended".into()));
            }
            Err(Interruption::Timeout) => {
                return Err(build_error(format!("no notification within {timeout:?}")));
            }
        };
        let epoch = self.client.get_verifier().get_epoch();
        let mut result = self.verify_notification(&notification);
        if let Err(VerificationError::Unlinked(_)) = result {
            // After a cancellation, the next call subscribes again.
            let source = self.source.take();
            result = Ok(endpoint.verify_answer(|_| self.verify_notification(&notification)).await?);
            if !self.topic.is_sparse {
                endpoint.prefetch_results(self.next_height).boxed().await;
            }
            self.source = source;
        }
        match result {
            Ok(update) => {
                let block_time = update.header.header.time;
                let is_lagging = self.client.is_lagging(&update.header);
                let is_slow =
                    |it: &mut Source| it.record_update(wait_duration, block_time, is_lagging) > max_delay;
                if self.source.take_if(is_slow).is_some() {
                    endpoint.report_fault(Fault::Unresponsive);
                }
                // A replay has old blocks too, but the stream does not wait for them.
                if wait_duration >= self.client.get_block_interval() / MIN_CATCH_UP_SPEED
                    && self.client.is_outdated(&update.header)
                {
                    endpoint.start_backend_search();
                }
                endpoint.report_height(update.get_height());
                Ok(Some(update))
            }
            Err(error) => {
                // The next call subscribes again, so a cancellation during the fetch loses no update.
                self.source = None;
                endpoint.follow_changes(epoch, Instant::now(), error).await.map(|()| None)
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
