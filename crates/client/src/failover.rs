//! Takes one read from endpoint to endpoint.
//!
//! A further call starts when one fails or is late, or when the route leaves a node that has stopped answering. It needs a token of the client's
//! [`RetryBudget`](crate::retry_budget::RetryBudget), and starts only before the deadline of the read.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use jonquil_api::{ErrorKind, methods};
use jonquil_types::{CertificateError, Height};
use serde::Serialize;
use tokio::time::{Instant, timeout};

use crate::connection::Purpose;
use crate::endpoint::ReadResult;
use crate::retry_budget::ReadAccount;
use crate::routing::{EndpointIndex, Fault};
use crate::{Client, ClientError, VerificationError};

/// The deadline of a read, in timeouts of one call.
const DEADLINE_FACTOR: u32 = 8;
/// An answer is prompt within the timeout of a call divided by this, which is half the latency of a full window.
const PROMPT_ANSWER_DIVISOR: u32 = 4;

/// What the calls of one read share.
struct Read<'a, B, V> {
    method: &'static str,
    /// Both take the minimum height of the call.
    build_parameters: B,
    verify: V,
    /// Whether `build_parameters` passes that height on, and the call is repeated on a new connection.
    has_min_height: bool,
    account: ReadAccount<'a>,
}

/// The endpoints that one read has been sent to.
struct ReadAttempts<'a> {
    client: &'a Client,
    account: &'a ReadAccount<'a>,
    started_at: Instant,
    /// The deadline counts from here: the start, or the last answer that a node lacks the history.
    progressed_at: Instant,
    tried: Vec<EndpointIndex>,
    /// Refusals and valid answers, which further nodes would probably repeat.
    answer_count: usize,
    /// Nodes that were behind, silent or faulty.
    fault_count: usize,
    error: Option<ClientError>,
    /// The calls that a repetition may remedy.
    failed_calls: Vec<FailedCall>,
}

/// A call that has got no response, or a false one.
struct FailedCall {
    index: EndpointIndex,
    is_answer_false: bool,
    /// That of the connector at the start of the call. Concurrent reads must not close each other's new connections.
    closed_count: u64,
}

/// Whether the node is to blame for `error`. It does not know the checkpoint, and may lack old links.
fn is_false_answer(error: &VerificationError) -> bool {
    !matches!(
        error,
        VerificationError::Unlinked(_)
            | VerificationError::Certificate(CertificateError::BeforeCheckpoint(_))
    )
}

impl ReadAttempts<'_> {
    fn can_call(&self) -> bool {
        let call_timeout = self.client.purpose.get_call_timeout(self.client.context.config.request_timeout);
        self.progressed_at.elapsed() <= call_timeout.saturating_mul(DEADLINE_FACTOR)
            && self.account.can_call()
    }

    /// Faulty nodes end a read only after `request_timeout`, by when the router has probed all endpoints, and only if
    /// no other is known to have the required height.
    fn select_endpoint(&mut self) -> Option<EndpointIndex> {
        let (client, config) = (self.client, &self.client.context.config);
        let max_count = client.max_read_attempt_count.max(1);
        if self.answer_count >= max_count || !self.can_call() {
            return None;
        }
        let is_late = self.answer_count + self.fault_count >= max_count
            && self.started_at.elapsed() >= config.request_timeout;
        let required_height = is_late.then(|| client.get_min_height());
        let index = client.context.driver.query_router(|router| {
            let Some(height) = required_height else {
                return router.select_endpoint(client.route.id, &self.tried);
            };
            let is_excluded =
                |index: &_| self.tried.contains(index) || !router.can_serve_height(*index, height);
            router.select_endpoint(
                client.route.id,
                &Vec::from_iter(client.route.order.iter().copied().filter(is_excluded)),
            )
        });
        client
            .first_endpoint
            .filter(|_| self.tried.is_empty())
            .or(index)
            .inspect(|index| self.tried.push(*index))
    }

    fn record_error(&mut self, index: EndpointIndex, closed_count: u64, error: ClientError) {
        let is_answer_false =
            matches!(&error, ClientError::Verification { error, .. } if is_false_answer(error));
        if is_answer_false || matches!(error, ClientError::NoResponse { .. }) {
            self.failed_calls.push(FailedCall { index, is_answer_false, closed_count });
        }
        match error.get_rpc_error().map(|error| error.kind) {
            // The only node with an old block may be anywhere in the list.
            Some(ErrorKind::HistoryPruned) => {
                self.account.record_absence();
                self.progressed_at = Instant::now();
            }
            _ if error.is_connection_failure() => {}
            None if matches!(error, ClientError::QueueFull { .. }) => self.answer_count += 1,
            None | Some(ErrorKind::NodeBehind | ErrorKind::ChainStalled | ErrorKind::InternalError) => {
                self.fault_count += 1
            }
            Some(_) => self.answer_count += 1,
        }
        self.error = Some(error.select_informative(self.error.take()));
    }
}

impl Client {
    /// Asks one node after another until `verify` accepts an answer. `Ok(None)` from `verify` means that the answer is
    /// valid, but that another node may have a better one. A failover starts the next call without ending the last.
    pub(crate) async fn try_endpoints<R: ReadResult, T>(
        &self,
        method: &'static str,
        parameters: impl Serialize + Send + Sync,
        verify: impl Fn(R) -> Result<Option<T>, VerificationError>,
    ) -> Result<T, ClientError> {
        let (build_parameters, verify) = (|_| &parameters, |_, result| verify(result));
        let account = self.context.retry_budget.start_read();
        self.run_read(&Read { method, build_parameters, verify, has_min_height: false, account }).await
    }

    /// [`Self::try_endpoints`] for a read with a minimum height, which `build_parameters` takes. Each call requires
    /// what the client has verified by its start, which after a failover may be more than at the start of the read.
    /// Before it fails, it repeats each call without a valid response once, if that endpoint is responsive.
    pub(crate) async fn try_current_endpoints<P: Serialize + Send + Sync, R: ReadResult, T>(
        &self,
        method: &'static str,
        build_parameters: impl Fn(Height) -> P,
        verify: impl Fn(Height, R) -> Result<Option<T>, VerificationError>,
    ) -> Result<T, ClientError> {
        let account = self.context.retry_budget.start_read();
        self.run_read(&Read { method, build_parameters, verify, has_min_height: true, account }).await
    }

    async fn run_read<P: Serialize + Send + Sync, R: ReadResult, T>(
        &self,
        read: &Read<'_, impl Fn(Height) -> P, impl Fn(Height, R) -> Result<Option<T>, VerificationError>>,
    ) -> Result<T, ClientError> {
        let mut attempts = ReadAttempts {
            client: self,
            account: &read.account,
            started_at: Instant::now(),
            progressed_at: Instant::now(),
            tried: Vec::new(),
            answer_count: 0,
            fault_count: 0,
            error: None,
            failed_calls: Vec::new(),
        };
        let mut value = self.ask_each_endpoint(read, &mut attempts).await?;
        if value.is_none() && read.has_min_height && attempts.can_call() {
            let repeat_call = |call| self.repeat_call(read, call);
            let mut calls = FuturesUnordered::from_iter(attempts.failed_calls.drain(..).map(repeat_call));
            while value.is_none()
                && let Some(result) = calls.next().await
            {
                value = result.or_else(|error| if error.is_fork() { Err(error) } else { Ok(None) })?;
            }
        }
        value
            .inspect(|_| read.account.record_success())
            .ok_or(attempts.error.unwrap_or(ClientError::NoEndpoints))
    }

    /// A new connection can reach another backend of a load balancer. A receipt can have megabytes, which a slow link
    /// does not carry in the time of an interactive call, so a lookup is repeated as a bulk call.
    async fn repeat_call<P: Serialize + Send + Sync, R: ReadResult, T>(
        &self,
        read: &Read<'_, impl Fn(Height) -> P, impl Fn(Height, R) -> Result<Option<T>, VerificationError>>,
        FailedCall { index, is_answer_false, closed_count }: FailedCall,
    ) -> Result<Option<T>, ClientError> {
        let endpoint = self.context.get_endpoint(index);
        let connector = &endpoint.get_state().connector;
        if is_answer_false
            && connector.get_closed_count() == closed_count
            && let Some(connection) = connector.get_open_connection(self.purpose)
        {
            endpoint.close_connection(&Arc::downgrade(&connection));
        }
        let is_lookup = read.method == methods::GET_TRANSACTION && !is_answer_false;
        if connector.get_closed_count() != closed_count {
            // A silent node must not cost a second timeout.
            endpoint.get_connection(Purpose::Interactive).await?;
            let Ok(tip) = timeout(self.context.config.request_timeout / 2, endpoint.fetch_tip()).await else {
                return Ok(None);
            };
            tip?;
        } else if !is_lookup {
            // The node is still sending, so it is overloaded, or the link is slow.
            return Ok(None);
        }
        self.with_purpose(if is_lookup { Purpose::Bulk } else { self.purpose })
            .ask_endpoint(read, index)
            .await
    }

    /// Fails only for a fork. `attempts` has the other errors.
    async fn ask_each_endpoint<P: Serialize + Send + Sync, R: ReadResult, T>(
        &self,
        read: &Read<'_, impl Fn(Height) -> P, impl Fn(Height, R) -> Result<Option<T>, VerificationError>>,
        attempts: &mut ReadAttempts<'_>,
    ) -> Result<Option<T>, ClientError> {
        let (_guard, mut activations) =
            (self.context.start_wait(self.route.id), self.route.watch_activations());
        let start_call = |index: EndpointIndex| {
            let closed_count = self.context.endpoints[index].connector.get_closed_count();
            self.ask_endpoint(read, index).map(move |result| (index, closed_count, result))
        };
        let (mut calls, mut needs_call) = (FuturesUnordered::new(), true);
        loop {
            let is_active_tried = attempts.tried.contains(&activations.borrow_and_update());
            let is_draining = |index: &EndpointIndex| self.context.get_endpoint(*index).is_draining();
            if std::mem::take(&mut needs_call)
                || !is_active_tried && !attempts.tried.last().is_some_and(is_draining)
            {
                calls.extend(attempts.select_endpoint().map(start_call));
            }
            tokio::select! {
                biased;
                result = calls.next() => {
                    match result {
                        None => return Ok(None),
                        Some((.., Ok(Some(value)))) => return Ok(Some(value)),
                        Some((.., Ok(None))) => {
                            read.account.record_absence();
                            attempts.answer_count += 1;
                        }
                        Some((.., Err(error))) if error.is_fork() => return Err(error),
                        Some((index, closed_count, Err(error))) => attempts.record_error(index, closed_count, error),
                    }
                    needs_call = true;
                }
                () = read.account.late_signal.notified() => needs_call = true,
                _ = activations.changed() => {}
            }
        }
    }

    /// A backlog excuses a timeout only while the client or its link may be the bottleneck. A valid answer from `index` to
    /// the same read, with a short `latency`, shows that they are not.
    fn suspend_slower_endpoints(&self, account: &ReadAccount<'_>, index: EndpointIndex, latency: Duration) {
        if latency
            > self.purpose.get_call_timeout(self.context.config.request_timeout) / PROMPT_ANSWER_DIVISOR
        {
            return;
        }
        let backlogged_endpoints = std::mem::take(&mut *account.backlogged_endpoints.lock());
        for slower in backlogged_endpoints.into_iter().filter(|other| *other != index) {
            self.context.get_endpoint(slower).report_fault(Fault::Unresponsive);
        }
    }

    async fn ask_endpoint<P: Serialize + Send + Sync, R: ReadResult, T>(
        &self,
        read: &Read<'_, impl Fn(Height) -> P, impl Fn(Height, R) -> Result<T, VerificationError>>,
        index: EndpointIndex,
    ) -> Result<T, ClientError> {
        let endpoint = self.context.get_endpoint(index);
        let ask = async || {
            let min_height = self.get_min_height();
            let parameters = (read.build_parameters)(min_height);
            let result = endpoint.call_for_read(&read.account, self.purpose, read.method, parameters).await;
            // A node is not at fault for lacking a height that may not exist.
            if let Err(ClientError::Rpc { error, .. }) = &result
                && error.kind == ErrorKind::NodeBehind
                && read.has_min_height
                && min_height <= self.get_verifier().get_highest_height()
            {
                endpoint.report_fault(Fault::Stalled);
            }
            Ok::<(_, R), ClientError>((min_height, result?))
        };
        let epoch = self.get_verifier().get_epoch();
        let started_at = Instant::now();
        let (min_height, result) = ask().await?;
        match (read.verify)(min_height, result) {
            Ok(value) => {
                endpoint.report_answer(self.purpose);
                self.suspend_slower_endpoints(&read.account, index, started_at.elapsed());
                return Ok(value);
            }
            Err(error) => endpoint.follow_changes(epoch, Instant::now(), error).await?,
        }
        // Only this rare path copies the answer, each of whose blocks may need links.
        read.account.record_absence();
        let (min_height, result) = ask().await?;
        endpoint.verify_answer(|_| (read.verify)(min_height, result.clone())).await
    }
}
