//! Takes one read from endpoint to endpoint.

use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use jonquil_api::{ErrorKind, methods};
use jonquil_types::{CertificateError, Height};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::Purpose;
use crate::routing::EndpointIndex;
use crate::{Client, ClientError, VerificationError};

/// The endpoints that one read has been sent to.
struct ReadAttempts<'a> {
    client: &'a Client,
    started_at: Instant,
    tried: Vec<EndpointIndex>,
    /// Refusals and valid answers, which further nodes would probably repeat.
    answer_count: usize,
    /// Nodes that were behind, silent or faulty.
    fault_count: usize,
    error: Option<ClientError>,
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
    /// Faulty nodes end a read only after `request_timeout`, by when the router has probed all endpoints, and only if
    /// no other is known to have the required height.
    fn select_endpoint(&mut self) -> Option<EndpointIndex> {
        let (client, config) = (self.client, &self.client.context.config);
        let max_count = client.max_read_attempt_count.max(1);
        if self.answer_count >= max_count {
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

    fn record_error(&mut self, error: ClientError) {
        match error.get_rpc_error().map(|error| error.kind) {
            // The only node with an old block may be anywhere in the list.
            Some(ErrorKind::HistoryPruned) => {}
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
    pub(crate) async fn try_endpoints<R: Clone + DeserializeOwned, T>(
        &self,
        method: &str,
        parameters: impl Serialize + Send + Sync,
        verify: impl Fn(R) -> Result<Option<T>, VerificationError>,
    ) -> Result<T, ClientError> {
        self.ask_each_endpoint(method, &|_| &parameters, &|_, result| verify(result), &mut Vec::new()).await
    }

    /// [`Self::try_endpoints`] for a read with a minimum height, which `build_parameters` takes. Each call requires
    /// what the client has verified by its start, which after a failover may be more than at the start of the read.
    /// Before it fails, it repeats each call without a valid response once, if that endpoint is responsive.
    pub(crate) async fn try_current_endpoints<P: Serialize + Send + Sync, R: Clone + DeserializeOwned, T>(
        &self,
        method: &str,
        build_parameters: impl Fn(Height) -> P,
        verify: impl Fn(Height, R) -> Result<Option<T>, VerificationError>,
    ) -> Result<T, ClientError> {
        let mut failed_calls = Vec::new();
        let error = match self.ask_each_endpoint(method, &build_parameters, &verify, &mut failed_calls).await
        {
            Err(error) if !error.is_fork() => error,
            result => return result,
        };
        let repeat_call = |call| self.repeat_call(call, method, &build_parameters, &verify);
        let mut calls = FuturesUnordered::from_iter(failed_calls.into_iter().map(repeat_call));
        while let Some(result) = calls.next().await {
            match result {
                Ok(Some(value)) => return Ok(value),
                Err(fork) if fork.is_fork() => return Err(fork),
                _ => {}
            }
        }
        Err(error)
    }

    /// A new connection can reach another backend of a load balancer. A receipt can have megabytes, which a slow link
    /// does not carry within `request_timeout`, so a lookup is repeated as a bulk call.
    async fn repeat_call<P: Serialize + Send + Sync, R: Clone + DeserializeOwned, T>(
        &self,
        FailedCall { index, is_answer_false, closed_count }: FailedCall,
        method: &str,
        build_parameters: &impl Fn(Height) -> P,
        verify: &impl Fn(Height, R) -> Result<Option<T>, VerificationError>,
    ) -> Result<Option<T>, ClientError> {
        let endpoint = self.context.get_endpoint(index);
        let request_timeout = self.context.config.request_timeout;
        let connector = &endpoint.get_state().connector;
        if is_answer_false
            && connector.get_closed_count() == closed_count
            && let Some(connection) = connector.get_open_connection(self.purpose)
        {
            endpoint.close_connection(&Arc::downgrade(&connection));
        }
        let is_lookup = method == methods::GET_TRANSACTION && !is_answer_false;
        match (endpoint.is_paused(method), is_lookup) {
            // The node is still sending, so it is overloaded, or the link is slow.
            (true, false) => return Ok(None),
            (true, true) => sleep(request_timeout).await,
            // A silent node must not cost a second timeout.
            (false, _) => {
                endpoint.get_connection(Purpose::Interactive).await?;
                let Ok(tip) = timeout(request_timeout / 2, endpoint.fetch_tip(Vec::new())).await else {
                    return Ok(None);
                };
                tip?;
            }
        }
        let client = self.with_purpose(if is_lookup { Purpose::Bulk } else { self.purpose });
        client.ask_endpoint(index, method, build_parameters, verify).await
    }

    /// Adds the calls that a repetition may remedy to `failed_calls`.
    async fn ask_each_endpoint<P: Serialize + Send + Sync, R: Clone + DeserializeOwned, T>(
        &self,
        method: &str,
        build_parameters: &impl Fn(Height) -> P,
        verify: &impl Fn(Height, R) -> Result<Option<T>, VerificationError>,
        failed_calls: &mut Vec<FailedCall>,
    ) -> Result<T, ClientError> {
        let (_guard, mut activations) =
            (self.context.start_wait(self.route.id), self.route.watch_activations());
        let mut attempts = ReadAttempts {
            client: self,
            started_at: Instant::now(),
            tried: Vec::new(),
            answer_count: 0,
            fault_count: 0,
            error: None,
        };
        let start_call = |index: EndpointIndex| {
            let closed_count = self.context.endpoints[index].connector.get_closed_count();
            let call = self.ask_endpoint(index, method, build_parameters, verify);
            call.map(move |result| ((index, closed_count), result))
        };
        let mut calls = FuturesUnordered::new();
        loop {
            let is_active_tried = attempts.tried.contains(&activations.borrow_and_update());
            if calls.is_empty() || !is_active_tried {
                calls.extend(attempts.select_endpoint().map(start_call));
            }
            tokio::select! {
                biased;
                result = calls.next() => match result {
                    None => return Err(attempts.error.unwrap_or(ClientError::NoEndpoints)),
                    Some((_, Ok(Some(value)))) => return Ok(value),
                    Some((_, Ok(None))) => attempts.answer_count += 1,
                    Some((_, Err(error))) if error.is_fork() => return Err(error),
                    Some(((index, closed_count), Err(error))) => {
                        let is_answer_false = matches!(&error, ClientError::Verification { error, .. } if is_false_answer(error));
                        if is_answer_false || matches!(error, ClientError::NoResponse { .. }) {
                            failed_calls.push(FailedCall { index, is_answer_false, closed_count });
                        }
                        attempts.record_error(error);
                    }
                },
                _ = activations.changed() => {}
            }
        }
    }

    async fn ask_endpoint<P: Serialize + Send + Sync, R: Clone + DeserializeOwned, T>(
        &self,
        index: EndpointIndex,
        method: &str,
        build_parameters: &impl Fn(Height) -> P,
        verify: &impl Fn(Height, R) -> Result<T, VerificationError>,
    ) -> Result<T, ClientError> {
        let endpoint = self.context.get_endpoint(index);
        let ask = async || {
            let min_height = self.get_min_height();
            let result = endpoint.call_method(self.purpose, method, build_parameters(min_height)).await?;
            Ok::<(_, R), ClientError>((min_height, result))
        };
        let epoch = self.get_verifier().get_epoch();
        let (min_height, result) = ask().await?;
        match verify(min_height, result) {
            Ok(value) => return Ok(value),
            Err(error) => endpoint.follow_changes(epoch, Instant::now(), error).await?,
        }
        // Only this rare path copies the answer, each of whose blocks may need links.
        let (min_height, result) = ask().await?;
        endpoint.verify_answer(|_| verify(min_height, result.clone())).await
    }
}
