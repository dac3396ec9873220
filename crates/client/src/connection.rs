//! One WebSocket connection to one node.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use jonquil_api::coalescing::{CoalescingWriter, FlushHandle};
use jonquil_api::limits::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
use jonquil_api::methods::{self, SubscriptionMethods};
use jonquil_api::{ConnectionOptions, ErrorData, ErrorKind, RpcError, format_truncated};
use jsonrpsee::client_transport::ws::{WsHandshakeError, WsTransportClientBuilder};
use jsonrpsee::core::client::{self as json_rpc, ClientT, SubscriptionClientT, TransportSenderT};
use jsonrpsee::core::traits::ToRpcParams;
use jsonrpsee::types::ErrorObjectOwned;
use jsonrpsee::types::error::TOO_MANY_SUBSCRIPTIONS_CODE;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::io::InspectReader;

use crate::endpoint::{HeaderStore, SharedProbe};
use crate::message_receiver::MessageReceiver;
use crate::notification_queue::NotificationQueue;
use crate::read_window::ReadWindow;
use crate::{ClientConfig, ClientError, EndpointAddress};

/// Further calls wait for the socket.
const MAX_QUEUED_CALLS: usize = 4096;
/// A longer backlog ends the subscription. That of confirmations ends the connection, and a stream resumes.
pub(crate) const MAX_QUEUED_NOTIFICATIONS: usize = 256;
/// The transport needs one timeout for all calls. Each kind of call has a shorter one of its own.
const TRANSPORT_TIMEOUT: Duration = Duration::from_secs(86_400);
/// A node may take this many times `request_timeout` to build the answer to a bulk read.
const BULK_TIMEOUT_FACTOR: u32 = 8;
/// A large message is arriving while the connection receives `MIN_TRANSFER_BYTES` in each such interval.
pub(crate) const TRANSFER_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const MIN_TRANSFER_BYTES: u64 = 512 << 10;

/// This much of the response to a handshake is kept, which covers a node's refusal with its body.
const MAX_REFUSAL_BYTES: usize = 1024;

/// Large answers have a connection of their own, so that they delay no submission, confirmation or probe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Interactive,
    Bulk,
}

pub(crate) type ConnectError = Box<dyn std::error::Error + Send + Sync>;

/// The peer accepted the TCP connection, but no node answered the handshake: a load balancer reached no backend.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct GatewayError(ConnectError);

pub(crate) struct Connection {
    client: json_rpc::Client,
    endpoint_name: String,
    purpose: Purpose,
    request_timeout: Duration,
    /// The `sequence` of the next `sendTransactions` call.
    pub next_sequence: AtomicU64,
    received_bytes: Arc<AtomicU64>,
    is_replaced: AtomicBool,
    pub headers: Arc<HeaderStore>,
    pub probe: SharedProbe,
    pub window: Arc<ReadWindow>,
}

impl Purpose {
    pub fn get_call_timeout(self, request_timeout: Duration) -> Duration {
        request_timeout.saturating_mul(if self == Self::Bulk { BULK_TIMEOUT_FACTOR } else { 1 })
    }
}

/// A timeout in two parts. After a pause of this process, the second lets it read the answers that its sockets hold.
pub(crate) async fn timeout_across_pause<F: Future + Unpin>(
    duration: Duration,
    mut future: F,
) -> Option<F::Output> {
    match timeout(duration - duration / 4, &mut future).await {
        Ok(output) => Some(output),
        Err(_) => timeout(duration / 4, future).await.ok(),
    }
}

struct NamedParameters<T>(T);

impl<T: Serialize> ToRpcParams for NamedParameters<T> {
    fn to_rpc_params(self) -> Result<Option<Box<RawValue>>, serde_json::Error> {
        serde_json::value::to_raw_value(&self.0).map(Some)
    }
}

/// Sends a submission at once, because it has already waited for `coalescing_interval`.
struct FlushingSender<S> {
    sender: S,
    flush_handle: FlushHandle,
}

impl<S: TransportSenderT + Send> TransportSenderT for FlushingSender<S> {
    type Error = S::Error;

    async fn send(&mut self, call: String) -> Result<(), S::Error> {
        // No parameter of a read is free text, so only a submission has this name.
        let is_submission = call.contains(methods::SEND_TRANSACTIONS);
        self.sender.send(call).await?;
        if is_submission {
            self.flush_handle.flush_buffer();
        }
        Ok(())
    }

    async fn close(&mut self) -> Result<(), S::Error> {
        self.sender.close().await
    }
}

impl Connection {
    /// Performs the TLS and WebSocket handshakes for `address` on `stream`, and subscribes to confirmations.
    pub async fn connect_to(
        stream: TcpStream,
        address: &EndpointAddress,
        purpose: Purpose,
        config: &ClientConfig,
    ) -> Result<(Arc<Self>, NotificationQueue), ConnectError> {
        let (reader, writer) = address.secure_stream(stream).await?;
        let received_bytes = Arc::new(AtomicU64::new(0));
        // The transport reports only the status code of a refusal.
        let first_bytes = Arc::new(OnceLock::new());
        let (counter, recorder) = (received_bytes.clone(), first_bytes.clone());
        let count_bytes = move |bytes: &[u8]| {
            counter.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            recorder.get_or_init(|| bytes[..bytes.len().min(MAX_REFUSAL_BYTES)].to_vec());
        };
        let writer = CoalescingWriter::new(writer);
        let flush_handle = writer.get_flush_handle();
        let stream = InspectReader::new(tokio::io::join(reader, writer), count_bytes);
        let (request_timeout, mut url) = (config.request_timeout, address.url.clone());
        let call_timeout = purpose.get_call_timeout(request_timeout);
        url.query_pairs_mut()
            .extend_pairs(ConnectionOptions::DEDUPLICATION_QUERY)
            .append_pair(ConnectionOptions::READ_TIMEOUT, &call_timeout.as_millis().to_string());
        // With a stream of our own, the transport follows no redirect that an untrusted node sends.
        let (sender, receiver) = WsTransportClientBuilder::default()
            .max_request_size(MAX_REQUEST_BYTES)
            .max_response_size(MAX_RESPONSE_BYTES)
            .max_frame_size(MAX_RESPONSE_BYTES)
            .set_headers(address.headers.clone())
            .build_with_stream(url, stream)
            .await
            .map_err(|error| match error {
                WsHandshakeError::Rejected { status_code: 429 } => {
                    parse_refusal(first_bytes.get().map_or(&[], Vec::as_slice)).into()
                }
                WsHandshakeError::Rejected { status_code: ..500 } => ConnectError::from(error),
                error => GatewayError(error.into()).into(),
            })?;
        let headers = Arc::new(HeaderStore::default());
        let client = json_rpc::Client::builder()
            .request_timeout(TRANSPORT_TIMEOUT)
            .max_concurrent_requests(MAX_QUEUED_CALLS)
            .max_buffer_capacity_per_subscription(MAX_QUEUED_NOTIFICATIONS)
            .build_with_tokio(
                FlushingSender { sender, flush_handle },
                MessageReceiver { receiver, headers: headers.clone(), results: Default::default() },
            );
        let names = methods::CONFIRMATIONS;
        let subscription = client.subscribe(names.subscribe, [(); 0], names.unsubscribe).await;
        let subscription = subscription.map_err(|error| GatewayError(error.into()))?;
        let connection = Self {
            client,
            purpose,
            request_timeout,
            endpoint_name: address.name.clone(),
            next_sequence: 0.into(),
            received_bytes,
            is_replaced: false.into(),
            headers,
            probe: SharedProbe::default(),
            // By default that exceeds the time for which a node waits for `minHeight`, which is no sign of a queue.
            window: ReadWindow::new(call_timeout / 2),
        };
        Ok((Arc::new(connection), NotificationQueue::new(subscription)))
    }

    /// Whether its endpoint has changed to a connection with a better backend.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(Ordering::Acquire)
    }

    pub fn mark_replaced(&self) {
        self.is_replaced.store(true, Ordering::Release);
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }

    pub async fn call_method<R: DeserializeOwned>(
        &self,
        method: &str,
        parameters: impl Serialize + Send,
    ) -> Result<R, ClientError> {
        let answer = pin!(self.call_without_timeout(method, parameters));
        self.wait_for_answer(answer).await.unwrap_or_else(|| Err(self.build_timeout_error()))
    }

    pub fn is_bulk(&self) -> bool {
        self.purpose == Purpose::Bulk
    }

    pub fn get_call_timeout(&self) -> Duration {
        self.purpose.get_call_timeout(self.request_timeout)
    }

    /// Returns `None` after the timeout of a call.
    pub async fn wait_for_answer<F: Future + Unpin>(&self, mut answer: F) -> Option<F::Output> {
        match timeout_across_pause(self.get_call_timeout(), &mut answer).await {
            None if self.is_bulk() => self.wait_for_transfer(answer).await,
            result => result,
        }
    }

    pub async fn call_without_timeout<R: DeserializeOwned>(
        &self,
        method: &str,
        parameters: impl Serialize + Send,
    ) -> Result<R, ClientError> {
        self.client
            .request(method, NamedParameters(parameters))
            .await
            .map_err(|error| self.convert_error(error))
    }

    pub fn build_timeout_error(&self) -> ClientError {
        self.convert_error(json_rpc::Error::RequestTimeout)
    }

    /// Awaits `message` for as long as the connection receives at the rate of a large transfer.
    async fn wait_for_transfer<T>(&self, message: impl Future<Output = T>) -> Option<T> {
        let (mut message, limit) = (pin!(message), self.get_received_bytes() + u64::from(MAX_RESPONSE_BYTES));
        loop {
            let expected_bytes = self.get_received_bytes() + MIN_TRANSFER_BYTES;
            match timeout(TRANSFER_INTERVAL, &mut message).await {
                Err(_) if (expected_bytes..limit).contains(&self.get_received_bytes()) => {}
                result => return result.ok(),
            }
        }
    }

    /// A task makes the call, because only the answer allows an unsubscribe, and the caller may not wait for it.
    pub async fn open_subscription(
        self: &Arc<Self>,
        SubscriptionMethods { subscribe, unsubscribe, .. }: SubscriptionMethods,
        parameters: serde_json::Value,
    ) -> Result<NotificationQueue, ClientError> {
        let connection = self.clone();
        let task = tokio::spawn(async move {
            let answer = connection.client.subscribe(subscribe, NamedParameters(parameters), unsubscribe);
            let result = timeout(connection.request_timeout, answer)
                .await
                .unwrap_or(Err(json_rpc::Error::RequestTimeout));
            result.map(NotificationQueue::new).map_err(|error| connection.convert_error(error))
        });
        task.await.unwrap_or_else(|_| Err(self.build_timeout_error()))
    }

    fn convert_error(&self, error: json_rpc::Error) -> ClientError {
        let endpoint = self.endpoint_name.clone();
        match error {
            json_rpc::Error::Call(object) => {
                ClientError::Rpc { endpoint, error: convert_error_object(&object) }
            }
            error => ClientError::NoResponse { endpoint, reason: format_truncated(error) },
        }
    }
}

/// `response` is the start of one with HTTP status 429. That of a proxy has no JSON-RPC body.
fn parse_refusal(response: &[u8]) -> RpcError {
    #[derive(Deserialize)]
    struct Body {
        error: RpcError,
    }
    let text = String::from_utf8_lossy(response);
    let body = text.split_once("\r\n\r\n").and_then(|(_, body)| serde_json::from_str::<Body>(body).ok());
    let error = body.map(|body| body.error).filter(|error| error.kind == ErrorKind::RateLimited);
    error.unwrap_or_else(|| ErrorKind::RateLimited.with_message("the response has no JSON-RPC body"))
}

fn convert_error_object(object: &ErrorObjectOwned) -> RpcError {
    match object.data().and_then(|data| serde_json::from_str::<ErrorData>(data.get()).ok()) {
        Some(data) => RpcError::from_data(object.code(), data, object.message()),
        None if object.code() == TOO_MANY_SUBSCRIPTIONS_CODE => {
            ErrorKind::RateLimited.with_message(format_truncated(object.message()))
        }
        None => ErrorKind::InternalError.with_message(format_truncated(object.message())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subscription_limit_is_a_rate_limit() {
        let object = ErrorObjectOwned::owned(-32006, "too many subscriptions", None::<()>);
        assert_eq!(convert_error_object(&object).kind, ErrorKind::RateLimited);
    }
}
