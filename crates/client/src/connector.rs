//! Opens the connections to one node when they are first needed.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use jonquil_api::locks::Mutex;
use jonquil_api::{RpcError, format_truncated};
use jonquil_dial::HostDialer;
use jonquil_types::Backoff;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{ConnectError, Connection, GatewayError, Purpose};
use crate::endpoint::Endpoint;
use crate::notification_queue::NotificationQueue;
use crate::{ClientError, EndpointAddress};

/// The pause before a handshake is repeated.
const HANDSHAKE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_millis(800));
/// The first handshake runs alone for this long. The delay then doubles, so that a slow node gets few more.
const SLOW_HANDSHAKE_DELAY: Duration = Duration::from_millis(250);

pub(crate) type Confirmations = NotificationQueue;

pub(crate) struct Connector {
    address: EndpointAddress,
    dialer: HostDialer,
    /// The slots are indexed by `Purpose`.
    slots: [Slot; 2],
    /// Connections that were closed or replaced.
    closed_count: AtomicU64,
}

#[derive(Default)]
struct Slot {
    connection: Mutex<Option<Arc<Connection>>>,
    /// Held while connecting. Callers that waited for a failed attempt share its error.
    last_failure: tokio::sync::Mutex<Option<(Instant, ClientError)>>,
}

impl Connector {
    pub fn new(address: EndpointAddress) -> Self {
        let dialer = HostDialer::new(address.authority.clone());
        Self { address, dialer, slots: Default::default(), closed_count: 0.into() }
    }

    pub fn get_name(&self) -> &str {
        &self.address.name
    }

    pub fn get_closed_count(&self) -> u64 {
        self.closed_count.load(Ordering::Relaxed)
    }

    pub fn get_open_connection(&self, purpose: Purpose) -> Option<Arc<Connection>> {
        self.slots[purpose as usize].connection.lock().clone()
    }

    pub fn is_open(&self, connection: &Arc<Connection>) -> bool {
        self.slots
            .iter()
            .any(|slot| slot.connection.lock().as_ref().is_some_and(|it| Arc::ptr_eq(it, connection)))
    }

    /// Puts `successor` in the slot of `connection`. Returns the purpose of that, or `None` if it was already closed.
    pub fn replace_connection(
        &self,
        connection: &Weak<Connection>,
        successor: Option<&Arc<Connection>>,
    ) -> Option<Purpose> {
        [Purpose::Interactive, Purpose::Bulk].into_iter().find(|&purpose| {
            let mut current = self.slots[purpose as usize].connection.lock();
            let is_match =
                current.as_ref().is_some_and(|current| Arc::as_ptr(current) == connection.as_ptr());
            if is_match {
                *current = successor.cloned();
                self.closed_count.fetch_add(1, Ordering::Relaxed);
            }
            is_match
        })
    }

    /// Calls `start_receiver` if the connection is new.
    pub async fn get_connection(
        &self,
        purpose: Purpose,
        endpoint: &Endpoint,
        start_receiver: impl FnOnce(&Arc<Connection>, Confirmations),
    ) -> Result<Arc<Connection>, ClientError> {
        let slot = &self.slots[purpose as usize];
        if let Some(connection) = slot.connection.lock().clone() {
            return Ok(connection);
        }
        let requested_at = Instant::now();
        let mut last_failure = slot.last_failure.lock().await;
        if let Some(connection) = slot.connection.lock().clone() {
            return Ok(connection);
        }
        if let Some((_, error)) = last_failure.as_ref().filter(|(failed_at, _)| *failed_at > requested_at) {
            return Err(error.clone());
        }
        // Boxed, so that this rare path does not enlarge the future of every read.
        let result = Box::pin(self.open_connection(purpose, endpoint)).await;
        let (connection, confirmations) =
            result.inspect_err(|error| *last_failure = Some((Instant::now(), error.clone())))?;
        *slot.connection.lock() = Some(connection.clone());
        start_receiver(&connection, confirmations);
        Ok(connection)
    }

    /// Returns the interactive connection if it is open, or else one that closes when the caller drops it.
    pub async fn borrow_connection(
        &self,
        endpoint: &Endpoint,
    ) -> Result<(Arc<Connection>, Option<Confirmations>), ClientError> {
        if let Some(connection) = self.get_open_connection(Purpose::Interactive) {
            return Ok((connection, None));
        }
        let (connection, confirmations) = self.open_connection(Purpose::Interactive, endpoint).await?;
        Ok((connection, Some(confirmations)))
    }

    /// Returns a connection that is in no slot.
    pub async fn open_connection(
        &self,
        purpose: Purpose,
        endpoint: &Endpoint,
    ) -> Result<(Arc<Connection>, Confirmations), ClientError> {
        self.dial_with_retries(purpose, endpoint).await.map_err(|reason| {
            match reason.downcast::<RpcError>() {
                Ok(error) => {
                    ClientError::ConnectionRefused { endpoint: self.address.name.clone(), error: *error }
                }
                Err(reason) => ClientError::Unreachable {
                    endpoint: self.address.name.clone(),
                    reason: format_truncated(reason),
                },
            }
        })
    }

    /// A load balancer that has yet to notice a stopped backend fails a handshake, or holds it while it retries that
    /// backend. So further attempts start within `connect_timeout`: after a failure, and beside a slow one. A client
    /// that can fail over does so instead.
    async fn dial_with_retries(
        &self,
        purpose: Purpose,
        endpoint: &Endpoint,
    ) -> Result<(Arc<Connection>, Confirmations), ConnectError> {
        let connect_timeout = endpoint.context.config.connect_timeout;
        let (started_at, mut backoff) = (Instant::now(), HANDSHAKE_BACKOFF);
        let can_retry_after =
            |delay| !endpoint.can_fail_over() && started_at.elapsed().saturating_add(delay) < connect_timeout;
        let mut attempts = FuturesUnordered::from_iter([self.dial_node(purpose, endpoint)]);
        let mut delay = SLOW_HANDSHAKE_DELAY;
        loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => {
                    delay = backoff.record_failure();
                    match result {
                        Err(error) if error.is::<GatewayError>() && (!attempts.is_empty() || can_retry_after(delay)) => {}
                        result => return result,
                    }
                }
                () = sleep(delay), if attempts.is_empty() || can_retry_after(delay) => {
                    attempts.push(self.dial_node(purpose, endpoint));
                    delay = SLOW_HANDSHAKE_DELAY.max(started_at.elapsed());
                }
            }
        }
    }

    async fn dial_node(
        &self,
        purpose: Purpose,
        endpoint: &Endpoint,
    ) -> Result<(Arc<Connection>, Confirmations), ConnectError> {
        let connect_timeout = endpoint.context.config.connect_timeout;
        let handshake = |stream| async {
            timeout(
                connect_timeout,
                Connection::connect_to(stream, &self.address, purpose, &endpoint.context.config),
            )
            .await
            .unwrap_or_else(|_| Err(format!("no handshake within {:?}", connect_timeout).into()))
        };
        self.dialer.dial_host(connect_timeout, handshake).await
    }
}
