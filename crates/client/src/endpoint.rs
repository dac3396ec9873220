//! One node as the client sees it: two lazy connections, and the calls that the router asks for.

mod backends;
mod certificates;
mod probes;
mod read_calls;

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, stream};
use jonquil_api::{
    Base64, GetTransactionParameters, NodeStatus, SendTransactionsParameters, SubmissionResult,
    TransactionResult, TransactionStatus, locks, methods,
};
use jonquil_types::{Height, Timestamp, Transaction};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::backends::is_unhealthy_answer;
use self::backends::{BackendSearch, RefusedRead};
pub(crate) use self::certificates::{CertificateStreams, HeaderStore};
pub(crate) use self::probes::SharedProbe;
pub(crate) use self::read_calls::ReadResult;
use crate::client::Context;
use crate::confirmations::receive_confirmations;
use crate::connection::{Connection, Purpose, timeout_across_pause};
use crate::connector::{Confirmations, Connector};
use crate::method_pauses::MethodPauses;
use crate::routing::{EndpointIndex, Event, Fault, LINGER_FACTOR, Reply};
use crate::verification::HeaderMap;
use crate::{ClientError, EndpointAddress, TransactionLookup, VerificationError};

/// Lookups of the confirmations that one response had no room for. The value is below a node's queue of disk reads.
const CONCURRENT_LOOKUP_COUNT: usize = 64;
/// A retry hint covers one call, but all concurrent lookups wait for it.
const MIN_LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct EndpointState {
    pub connector: Connector,
    backend_search: BackendSearch,
    /// The next search repeats it on a trial connection.
    refused_read: locks::Mutex<Option<RefusedRead>>,
    /// The time of the last fault or unhealthy answer.
    failed_at: locks::Mutex<Option<Instant>>,
    /// When the router was last told that the node works off a backlog of reads.
    drained_at: locks::Mutex<Option<Instant>>,
    /// Held by the task of `Endpoint::watch_confirmation`.
    watch_lock: Arc<Mutex<()>>,
    pauses: MethodPauses,
    pub linking_lock: Mutex<()>,
}

/// A handle, which keeps the connections of its client open.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub context: Arc<Context>,
    pub index: EndpointIndex,
}

fn is_omitted_confirmation(result: &SubmissionResult) -> bool {
    matches!(result, SubmissionResult::Error(error) if error.is_full_response())
}

impl EndpointState {
    pub fn new(address: EndpointAddress) -> Self {
        Self {
            connector: Connector::new(address),
            backend_search: BackendSearch::new(),
            refused_read: locks::Mutex::default(),
            failed_at: locks::Mutex::default(),
            drained_at: locks::Mutex::default(),
            watch_lock: Arc::default(),
            pauses: MethodPauses::default(),
            linking_lock: Mutex::default(),
        }
    }
}

impl Endpoint {
    pub fn get_state(&self) -> &EndpointState {
        &self.context.endpoints[self.index]
    }

    pub fn get_name(&self) -> String {
        self.get_state().connector.get_name().to_owned()
    }

    pub fn report_fault(&self, fault: Fault) {
        self.record_failure();
        self.context.handle_event(Event::Failed { endpoint: self.index, fault });
    }

    /// Reports that the node has shown the certificate of `height`.
    pub fn report_height(&self, height: Height) {
        self.context.handle_event(Event::Certified { endpoint: self.index, height });
    }

    /// Suspends the node for an answer that failed verification.
    pub fn reject_answer(&self, error: VerificationError) -> ClientError {
        self.report_fault(Fault::InvalidAnswer);
        ClientError::Verification { endpoint: self.get_name(), error }
    }

    /// Drops `connection`, unless a newer connection has replaced it.
    pub fn close_connection(&self, connection: &Weak<Connection>) {
        if self.get_state().connector.replace_connection(connection, None) == Some(Purpose::Interactive) {
            self.report_fault(Fault::Disconnected);
        }
    }

    /// Replaces `connection` with `successor`, unless it is already closed. Its calls in progress continue.
    pub fn swap_connection(
        &self,
        connection: &Arc<Connection>,
        successor: Arc<Connection>,
        confirmations: Confirmations,
    ) {
        let purpose =
            self.get_state().connector.replace_connection(&Arc::downgrade(connection), Some(&successor));
        connection.mark_replaced();
        self.start_receiver(&successor, confirmations);
        if purpose == Some(Purpose::Interactive) {
            self.context.handle_event(Event::BackendReplaced(self.index));
            self.report_fault(Fault::Disconnected);
        }
    }

    fn start_receiver(&self, connection: &Arc<Connection>, confirmations: Confirmations) {
        let (context, connection) = (Arc::downgrade(&self.context), Arc::downgrade(connection));
        tokio::spawn(receive_confirmations(context, self.index, connection, confirmations));
    }

    pub async fn get_connection(&self, purpose: Purpose) -> Result<Arc<Connection>, ClientError> {
        let start_receiver =
            |connection: &Arc<Connection>, confirmations| self.start_receiver(connection, confirmations);
        let result = self.get_state().connector.get_connection(purpose, self, start_receiver).await;
        result.inspect_err(|_| self.report_fault(Fault::Unresponsive))
    }

    async fn call_on_connection<R: DeserializeOwned>(
        &self,
        connection: &Arc<Connection>,
        method: &str,
        parameters: impl Serialize + Send,
    ) -> Result<R, ClientError> {
        let (sent_at, byte_count) = (Instant::now(), connection.get_received_bytes());
        let result = connection.call_method(method, parameters).await;
        result.inspect_err(|error| self.handle_call_error(error, connection, sent_at, byte_count))
    }

    /// `byte_count` is what `connection` had received at `sent_at`.
    fn handle_call_error(
        &self,
        error: &ClientError,
        connection: &Arc<Connection>,
        sent_at: Instant,
        byte_count: u64,
    ) {
        if error.get_rpc_error().is_some_and(is_unhealthy_answer) {
            self.start_backend_search();
        }
        let ClientError::NoResponse { .. } = error else { return };
        let request_timeout = self.context.config.request_timeout;
        // A node that still sends is overloaded, and a new connection would cost it more than the call.
        let is_overloaded =
            sent_at.elapsed() >= request_timeout && connection.get_received_bytes() > byte_count;
        if !is_overloaded && self.get_state().connector.is_open(connection) {
            self.close_connection(&Arc::downgrade(connection));
            let connection = connection.clone();
            tokio::spawn(sleep(request_timeout.saturating_mul(LINGER_FACTOR)).map(|()| drop(connection)));
        } else if is_overloaded {
            self.report_fault(Fault::Unresponsive);
        }
    }

    /// Leaves no new connection open, because most of the nodes that are asked become no standby.
    pub async fn fetch_region(&self) -> Result<String, ClientError> {
        let (connection, _subscription) = self.get_state().connector.borrow_connection(self).await?;
        Ok(connection.call_method::<NodeStatus>(methods::GET_STATUS, [(); 0]).await?.region)
    }

    /// Returns one reply for each of `transactions`.
    pub async fn send_transactions(
        &self,
        connection: &Arc<Connection>,
        sequence: u64,
        transactions: &[Transaction],
    ) -> Result<Vec<Reply>, ClientError> {
        let encoded = transactions.iter().map(|item| Base64::from_bytes(item.as_bytes())).collect();
        let parameters = SendTransactionsParameters { transactions: encoded, sequence: Some(sequence) };
        let (sent_at, byte_count) = (Instant::now(), connection.get_received_bytes());
        let handle_error = |error: &_| self.handle_call_error(error, connection, sent_at, byte_count);
        let mut answer = pin!(connection.call_without_timeout(methods::SEND_TRANSACTIONS, parameters));
        let request_timeout = self.context.config.request_timeout;
        let mut results: Vec<SubmissionResult> = match timeout_across_pause(request_timeout, &mut answer)
            .await
        {
            Some(result) => result.inspect_err(handle_error)?,
            None => {
                let error = connection.build_timeout_error();
                handle_error(&error);
                timeout(request_timeout.saturating_mul(LINGER_FACTOR), answer).await.unwrap_or(Err(error))?
            }
        };
        if results.len() != transactions.len() {
            return Err(self.reject_answer(VerificationError::WrongSubject("another number of results")));
        }
        let is_unhealthy =
            |result: &_| matches!(result, SubmissionResult::Error(error) if is_unhealthy_answer(error));
        if results.iter().any(is_unhealthy) && (self.search_backends().await || connection.is_replaced()) {
            // The router resends after this error, whereas it would report the refusal.
            let reason = "the node was stalled or behind, and has recovered or been replaced".into();
            return Err(ClientError::NoResponse { endpoint: self.get_name(), reason });
        }
        if results.iter().any(is_omitted_confirmation) {
            _ = timeout(
                request_timeout,
                self.fetch_omitted_confirmations(transactions, &mut results).boxed(),
            )
            .await;
        }
        let (mut replies, mut headers) = (Vec::with_capacity(results.len()), HeaderMap::new());
        for (transaction, result) in transactions.iter().zip(results) {
            replies.push(self.verify_reply(transaction, result, &mut headers).await?);
        }
        let accepted = transactions.iter().zip(&replies).filter(|it| matches!(it.1, Reply::Pending { .. }));
        self.watch_confirmation(accepted.map(|(transaction, _)| transaction));
        Ok(replies)
    }

    /// Replaces the errors of `results` that stand for a confirmation. The router would take them for an overload.
    async fn fetch_omitted_confirmations(
        &self,
        transactions: &[Transaction],
        results: &mut [SubmissionResult],
    ) {
        let mut lookups = Vec::new();
        for (transaction, result) in
            transactions.iter().zip(results).filter(|it| is_omitted_confirmation(it.1))
        {
            let parameters = GetTransactionParameters {
                id: transaction.get_id(),
                valid_from: Timestamp(0),
                min_height: Height(0),
                known_heights: Vec::new(),
            };
            lookups.push(async move {
                let look_up = || {
                    self.call_method::<TransactionResult>(
                        Purpose::Interactive,
                        methods::GET_TRANSACTION,
                        &parameters,
                    )
                };
                let mut answer = look_up().await;
                // So many calls can exceed the request rate of this address.
                while let Some(delay) =
                    answer.as_ref().err().and_then(|error| error.get_rpc_error()?.retry_after)
                {
                    sleep(delay.max(MIN_LOOKUP_RETRY_DELAY)).await;
                    answer = look_up().await;
                }
                if let Some(confirmed) = answer.ok().filter(|it| it.status == TransactionStatus::Confirmed) {
                    *result = SubmissionResult::Result(confirmed);
                }
            });
        }
        stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUP_COUNT).collect().await
    }

    async fn verify_reply(
        &self,
        transaction: &Transaction,
        result: SubmissionResult,
        headers: &mut HeaderMap,
    ) -> Result<Reply, ClientError> {
        let result = match result {
            SubmissionResult::Error(error) => {
                return Ok(Reply::Failed(ClientError::Rpc { endpoint: self.get_name(), error }));
            }
            SubmissionResult::Result(result) => result,
        };
        let lookup =
            self.verify_answer(|verifier| verifier.verify_list_item(transaction.get_id(), &result, headers));
        // The failure of a call for change proofs must not pass for a refusal of the transaction.
        let convert_error = |error| match error {
            ClientError::Verification { .. } => error,
            _ => ClientError::NoResponse { endpoint: self.get_name(), reason: error.to_string() },
        };
        Ok(match lookup.await.map_err(convert_error)? {
            TransactionLookup::Confirmed(confirmation) => {
                headers.insert(confirmation.get_height(), confirmation.header.clone());
                self.context.raise_highest_height(confirmation.get_height());
                Reply::Confirmed(confirmation.get_height(), confirmation)
            }
            _ => Reply::Pending { was_pending: result.was_pending },
        })
    }
}
