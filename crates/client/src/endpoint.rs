//! One node as the client sees it: a lazy connection, a health record and a queue of submissions.
//!
//! A suspended endpoint is used only when no other is left. It becomes available again when a
//! background `getStatus` probe succeeds, so that no user request pays for finding out.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use jonquil_api::limits::{MAX_SUBMISSION_BYTES, MAX_SUBMISSION_COUNT};
use jonquil_api::{
    Base64, ErrorKind, NodeStatus, SendTransactionsParameters, SubmissionResult, TransactionStatus, methods,
};
use jonquil_dial::HostDialer;
use jonquil_types::{NodePhase, Transaction};
use jsonrpsee::client_transport::ws::Url;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::backoff::Backoff;
use crate::client::Context;
use crate::connection::{Connection, receive_confirmations};
use crate::drop_record::DropRecord;
use crate::send_window::SendWindow;
use crate::{ClientError, TransactionLookup, VerificationError};

/// A submission past this fails with `QueueFull`, and goes to the next endpoint.
const MAX_QUEUED_SUBMISSIONS: usize = 65_536;
/// The suspension doubles with each consecutive failure, between these bounds.
const MIN_SUSPENSION: Duration = Duration::from_millis(500);
const MAX_SUSPENSION: Duration = Duration::from_secs(30);
/// A suspended node is probed at least this often, so that a restarted one is soon used again.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) type Reply = Result<Acknowledgement, ClientError>;

pub(crate) struct Acknowledgement {
    pub lookup: TransactionLookup,
    /// The node claims that it already held the transaction.
    pub was_pending: bool,
}

pub(crate) struct Endpoint {
    pub name: String,
    pub context: Arc<Context>,
    /// Notified when the endpoint becomes suspended: its pending submissions then move on.
    pub suspension_signal: Notify,
    url: Url,
    dialer: HostDialer,
    connection: Mutex<Option<Arc<Connection>>>,
    /// Held while connecting. Callers that waited for a failed attempt share its error.
    last_connect_failure: tokio::sync::Mutex<Option<(Instant, ClientError)>>,
    health: Mutex<Health>,
    backoff: Backoff,
    queue: OnceLock<mpsc::Sender<QueuedSubmission>>,
}

#[derive(Default)]
struct Health {
    /// `Some` while suspended.
    next_probe_at: Option<Instant>,
    /// Suspensions since the last timely confirmation.
    failure_count: u32,
    last_confirmation_at: Option<Instant>,
    /// It has accepted a submission since its last failure, not counting overdue confirmations.
    is_accepting: bool,
    drops: DropRecord,
}

struct QueuedSubmission {
    transaction: Transaction,
    queued_at: Instant,
    reply: oneshot::Sender<Reply>,
}

fn parse_url(text: &str) -> Result<Url, String> {
    let address = match text.split_once("://") {
        None => text,
        Some((scheme, address)) if ["ws", "http"].contains(&&*scheme.to_ascii_lowercase()) => address,
        Some((scheme, _)) => return Err(format!("expected the scheme ws or http, found {scheme}")),
    };
    Url::parse(&format!("ws://{address}")).map_err(|error| error.to_string())
}

impl Endpoint {
    pub fn new(text: &str, context: Arc<Context>) -> Result<Arc<Self>, ClientError> {
        let name = text.trim().to_owned();
        let url = parse_url(&name)
            .map_err(|reason| ClientError::InvalidEndpoint { endpoint: name.clone(), reason })?;
        let port = url.port_or_known_default().unwrap_or_default();
        Ok(Arc::new(Self {
            dialer: HostDialer::new(format!("{}:{port}", url.host_str().unwrap_or_default())),
            name,
            context,
            suspension_signal: Notify::new(),
            url,
            connection: Mutex::default(),
            last_connect_failure: Default::default(),
            health: Mutex::default(),
            backoff: Backoff::default(),
            queue: OnceLock::new(),
        }))
    }

    /// Returns false while the endpoint is suspended or avoided, and starts a probe when one is due.
    pub fn check_availability(self: &Arc<Self>) -> bool {
        let mut health = self.health.lock();
        let now = Instant::now();
        if health.drops.is_avoided(now) {
            return false;
        }
        let Some(next_probe_at) = &mut health.next_probe_at else { return true };
        if now >= *next_probe_at {
            *next_probe_at = now + MAX_PROBE_INTERVAL;
            tokio::spawn(self.clone().probe_status());
        }
        false
    }

    /// Whether late confirmations are the only possible reason for a suspension. A slow chain or a pause of
    /// this process makes them late on healthy nodes too.
    pub fn is_accepting(&self) -> bool {
        let health = self.health.lock();
        health.is_accepting && !health.drops.is_avoided(Instant::now())
    }

    async fn probe_status(self: Arc<Self>) {
        let status = self.call_method::<NodeStatus>(methods::GET_STATUS, [(); 0]).await;
        if status.is_ok_and(|status| status.engine.phase == NodePhase::Active) {
            self.health.lock().next_probe_at = None;
        }
    }

    fn record_failure(&self) {
        self.health.lock().is_accepting = false;
        self.suspend_use();
    }

    fn suspend_use(&self) {
        let mut health = self.health.lock();
        if health.next_probe_at.is_none() {
            let suspension = MIN_SUSPENSION.saturating_mul(2u32.saturating_pow(health.failure_count));
            health.next_probe_at = Some(Instant::now() + suspension.min(MAX_SUSPENSION));
            health.failure_count = health.failure_count.saturating_add(1);
            drop(health);
            self.suspension_signal.notify_waiters();
        }
    }

    /// Records that a transaction that was sent only to this node was confirmed in time.
    pub fn record_confirmation(&self) {
        let mut health = self.health.lock();
        (health.failure_count, health.last_confirmation_at) = (0, Some(Instant::now()));
        health.drops.record_confirmation();
    }

    /// Records that a transaction needed another node, while later ones were confirmed without a resend.
    pub fn record_drop(&self) {
        self.health.lock().drops.record_drop(Instant::now());
    }

    /// Suspends a node that has confirmed nothing since `sent_at`: it is silent or drops submissions.
    pub fn record_overdue(&self, sent_at: Instant) {
        if self.health.lock().last_confirmation_at.is_none_or(|time| time < sent_at) {
            self.suspend_use();
        }
    }

    /// Suspends the node for an answer that failed verification.
    pub fn reject_answer(&self, error: VerificationError) -> ClientError {
        self.record_failure();
        ClientError::Verification { endpoint: self.name.clone(), error }
    }

    /// Drops `connection` and suspends the node, unless a newer connection has replaced it.
    pub fn close_connection(&self, connection: &Weak<Connection>) {
        let closed = self.connection.lock().take_if(|current| Arc::as_ptr(current) == connection.as_ptr());
        if closed.is_some() {
            self.record_failure();
        }
    }

    pub async fn get_connection(self: &Arc<Self>) -> Result<Arc<Connection>, ClientError> {
        if let Some(connection) = self.connection.lock().clone() {
            return Ok(connection);
        }
        let requested_at = Instant::now();
        let mut last_failure = self.last_connect_failure.lock().await;
        if let Some(connection) = self.connection.lock().clone() {
            return Ok(connection);
        }
        if let Some((_, error)) = last_failure.as_ref().filter(|(failed_at, _)| *failed_at > requested_at) {
            return Err(error.clone());
        }
        let config = &self.context.config;
        let handshake = |stream| async {
            timeout(config.connect_timeout, Connection::connect_to(stream, &self.url, &self.name, config))
                .await
                .unwrap_or_else(|_| Err(format!("no handshake within {:?}", config.connect_timeout).into()))
        };
        match self.dialer.dial_host(config.connect_timeout, handshake).await {
            Ok((connection, subscription)) => {
                *self.connection.lock() = Some(connection.clone());
                tokio::spawn(receive_confirmations(
                    Arc::downgrade(self),
                    Arc::downgrade(&connection),
                    subscription,
                ));
                Ok(connection)
            }
            Err(reason) => {
                let error =
                    ClientError::Unreachable { endpoint: self.name.clone(), reason: reason.to_string() };
                *last_failure = Some((Instant::now(), error.clone()));
                self.record_failure();
                Err(error)
            }
        }
    }

    pub async fn call_method<R: DeserializeOwned>(
        self: &Arc<Self>,
        method: &str,
        parameters: impl Serialize + Send,
    ) -> Result<R, ClientError> {
        self.backoff.check_method(method)?;
        let connection = self.get_connection().await?;
        let (sent_at, byte_count) = (Instant::now(), connection.get_received_bytes());
        connection.call_method(method, parameters).await.inspect_err(|error| {
            let request_timeout = self.context.config.request_timeout;
            if let Some(delay) = error.get_rpc_error().and_then(|error| error.retry_after) {
                self.backoff.pause_method(method, error, delay);
            } else if let ClientError::NoResponse { .. } = error {
                // A node that still sends is overloaded, and a new connection would cost it more than the call.
                if sent_at.elapsed() >= request_timeout && connection.get_received_bytes() > byte_count {
                    self.backoff.pause_method(method, error, request_timeout);
                    self.record_failure();
                } else {
                    self.close_connection(&Arc::downgrade(&connection));
                }
            }
        })
    }

    /// Queues `transaction` behind all that were queued before.
    pub fn enqueue_transaction(self: &Arc<Self>, transaction: Transaction) -> oneshot::Receiver<Reply> {
        let queue = self.queue.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_SUBMISSIONS);
            tokio::spawn(send_queued(Arc::downgrade(self), receiver));
            sender
        });
        let (reply, receiver) = oneshot::channel();
        if let Err(error) = queue.try_send(QueuedSubmission { transaction, queued_at: Instant::now(), reply })
        {
            let _ =
                error.into_inner().reply.send(Err(ClientError::QueueFull { endpoint: self.name.clone() }));
        }
        receiver
    }

    async fn send_batch(
        self: Arc<Self>,
        connection: Arc<Connection>,
        sequence: u64,
        batch: Vec<QueuedSubmission>,
    ) {
        let transactions = batch.iter().map(|item| Base64::from_bytes(item.transaction.as_bytes())).collect();
        let parameters = SendTransactionsParameters { transactions, sequence: Some(sequence) };
        let results: Vec<SubmissionResult> =
            match connection.call_method(methods::SEND_TRANSACTIONS, parameters).await {
                Ok(results) => results,
                Err(error) => {
                    if let ClientError::NoResponse { .. } = error {
                        self.close_connection(&Arc::downgrade(&connection));
                    }
                    return fail_batch(batch, || error.clone());
                }
            };
        // A stalled node, too, answers `confirmed` to a resend.
        let is_pending = |result: &SubmissionResult| matches!(result, SubmissionResult::Result(result) if result.status == TransactionStatus::Pending);
        if results.iter().any(is_pending) {
            self.health.lock().is_accepting = true;
        }
        // A submission without a result sees its reply dropped, which counts as no response.
        for (item, result) in batch.into_iter().zip(results) {
            let _ = item.reply.send(match result {
                SubmissionResult::Error(error) => {
                    if matches!(error.kind, ErrorKind::ChainStalled | ErrorKind::NodeBehind) {
                        self.record_failure();
                    }
                    Err(ClientError::Rpc { endpoint: self.name.clone(), error })
                }
                SubmissionResult::Result(result) => {
                    let id = item.transaction.get_id();
                    let lookup =
                        self.verify_answer(|verifier| verifier.verify_transaction(id, &result)).await;
                    lookup.map(|lookup| Acknowledgement { lookup, was_pending: result.was_pending })
                }
            });
        }
    }
}

fn fail_batch(batch: impl IntoIterator<Item = QueuedSubmission>, build_error: impl Fn() -> ClientError) {
    for item in batch {
        let _ = item.reply.send(Err(build_error()));
    }
}

/// Removes from `queue` what fits in one call behind `first`.
fn collect_batch(
    first: QueuedSubmission,
    queue: &mut mpsc::Receiver<QueuedSubmission>,
) -> Vec<QueuedSubmission> {
    let mut byte_count = first.transaction.get_size();
    let mut batch = vec![first];
    while batch.len() < MAX_SUBMISSION_COUNT
        && byte_count < MAX_SUBMISSION_BYTES
        && let Ok(item) = queue.try_recv()
    {
        byte_count += item.transaction.get_size();
        batch.push(item);
    }
    batch
}

/// Sends the queued submissions in batches, without waiting for the replies.
async fn send_queued(endpoint: Weak<Endpoint>, mut queue: mpsc::Receiver<QueuedSubmission>) {
    let mut window = SendWindow::default();
    while let Some(first) = queue.recv().await {
        let Some(endpoint) = endpoint.upgrade() else { return };
        window.wait_until_open().await;
        let connection = endpoint.get_connection().await;
        let mut batch = collect_batch(first, &mut queue);
        let stale = batch.extract_if(.., |item| window.is_stale(&item.transaction, item.queued_at));
        fail_batch(stale, || ClientError::QueueFull { endpoint: endpoint.name.clone() });
        let interval = endpoint.context.config.coalescing_interval;
        match connection {
            Ok(_) if batch.is_empty() => {}
            Ok(connection) => {
                let transaction_count = batch.len();
                let sequence = connection.next_sequence.fetch_add(1, Ordering::Relaxed);
                window.add_call(
                    tokio::spawn(endpoint.send_batch(connection, sequence, batch)),
                    transaction_count,
                );
            }
            Err(error) => fail_batch(batch, || error.clone()),
        }
        if queue.len() < MAX_SUBMISSION_COUNT / 8 && !interval.is_zero() {
            sleep(interval).await;
        }
    }
}
