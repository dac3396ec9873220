//! One call of a read to one node. Every such call passes the window of its connection and the budget of the client.

use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use jonquil_api::{ErrorKind, Provable};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use super::backends::RefusedRead;
use super::{Endpoint, is_unhealthy_answer};
use crate::ClientError;
use crate::connection::{Connection, Purpose};
use crate::read_window::ReadPermit;
use crate::retry_budget::ReadAccount;
use crate::routing::{DRAINING_DURATION, Event, Fault, LINGER_FACTOR};

/// Connections to one endpoint on which one read is tried.
const MAX_READ_CONNECTION_COUNT: usize = 3;

/// The result of a read.
pub(crate) trait ReadResult: DeserializeOwned + Provable + Clone + Send + 'static {}

impl<R: DeserializeOwned + Provable + Clone + Send + 'static> ReadResult for R {}

/// A node answers a call that the client has abandoned too, so a task then holds its permit until `max_wait` has passed.
struct OpenCall<R: ReadResult> {
    answer: Option<BoxFuture<'static, Result<R, ClientError>>>,
    max_wait: std::time::Duration,
}

impl<R: ReadResult> Drop for OpenCall<R> {
    fn drop(&mut self) {
        if let Some(answer) = self.answer.take()
            && let Ok(runtime) = Handle::try_current()
        {
            let max_wait = self.max_wait;
            runtime.spawn(async move { timeout(max_wait, answer).await });
        }
    }
}

impl Endpoint {
    /// Makes a call that changes nothing on the node, as a read of its own.
    pub async fn call_method<R: ReadResult>(
        &self,
        purpose: Purpose,
        method: &'static str,
        parameters: impl Serialize + Send + Sync,
    ) -> Result<R, ClientError> {
        self.call_for_read(&self.context.retry_budget.start_read(), purpose, method, parameters).await
    }

    /// Repeats the call if a new connection may reach another backend of a load balancer.
    pub async fn call_for_read<R: ReadResult>(
        &self,
        account: &ReadAccount<'_>,
        purpose: Purpose,
        method: &'static str,
        parameters: impl Serialize + Send + Sync,
    ) -> Result<R, ClientError> {
        let (state, mut last_error) = (self.get_state(), None);
        for _ in 0..MAX_READ_CONNECTION_COUNT {
            let (connection, permit) = match self.admit_call(account, purpose, method).await {
                Ok(Some(admitted)) => admitted,
                Ok(None) => continue,
                Err(error) => return Err(last_error.unwrap_or(error)),
            };
            let error = match self.send_call(account, &connection, permit, method, &parameters).await {
                Ok(mut result) => return self.attach_header(&connection, &mut result).await.map(|()| result),
                Err(error) => error,
            };
            let rpc_error = error.get_rpc_error().inspect(|_| account.record_refusal());
            if let Some(delay) = rpc_error.and_then(|it| it.retry_after) {
                state.pauses.pause_method(method, &error, delay);
            }
            let can_repeat = match rpc_error {
                Some(error) if is_unhealthy_answer(error) => {
                    if error.kind == ErrorKind::NodeBehind {
                        let parameters = serde_json::to_value(&parameters).unwrap_or_default();
                        *state.refused_read.lock() = Some(RefusedRead { purpose, method, parameters });
                    }
                    self.search_backends().await || !state.connector.is_open(&connection)
                }
                Some(_) => false,
                // A call that has timed out has used up its time.
                None => error != connection.build_timeout_error(),
            };
            if !can_repeat {
                return Err(error);
            }
            last_error = Some(error);
        }
        Err(last_error.unwrap_or_else(|| self.build_overflow_error()))
    }

    /// Whether the node is working off a backlog of this client's reads. A hedge would only lengthen that.
    pub fn is_draining(&self) -> bool {
        self.get_state().drained_at.lock().is_some_and(|time| time.elapsed() < DRAINING_DURATION)
    }

    /// Call it after a valid answer.
    pub fn report_answer(&self, purpose: Purpose) {
        let connection = self.get_state().connector.get_open_connection(purpose);
        if purpose == Purpose::Bulk || !connection.is_some_and(|it| it.window.has_backlog()) {
            return;
        }
        let mut drained_at = self.get_state().drained_at.lock();
        if drained_at.is_none_or(|time| time.elapsed() >= DRAINING_DURATION / 4) {
            *drained_at = Some(Instant::now());
            drop(drained_at);
            self.context.handle_event(Event::Draining(self.index));
        }
    }

    fn build_overflow_error(&self) -> ClientError {
        ClientError::QueueFull { endpoint: self.get_name() }
    }

    /// Returns `None` if the connection has been closed during the wait for its window.
    async fn admit_call(
        &self,
        account: &ReadAccount<'_>,
        purpose: Purpose,
        method: &str,
    ) -> Result<Option<(Arc<Connection>, ReadPermit)>, ClientError> {
        let state = self.get_state();
        state.pauses.check_method(method)?;
        let connection = self.get_connection(purpose).await?;
        let permit = connection.window.acquire_permit(connection.get_call_timeout()).await;
        if !state.connector.is_open(&connection) {
            return Ok(None);
        }
        state.pauses.check_method(method)?;
        match permit {
            Some(permit) if account.try_charge_call() => Ok(Some((connection, permit))),
            Some(_) => Err(self.build_overflow_error()),
            None => {
                account.backlogged_endpoints.lock().push(self.index);
                Err(self.build_overflow_error())
            }
        }
    }

    /// A late call stays open while its connection receives data, and its answer counts.
    async fn send_call<R: ReadResult>(
        &self,
        account: &ReadAccount<'_>,
        connection: &Arc<Connection>,
        permit: ReadPermit,
        method: &'static str,
        parameters: &(impl Serialize + Sync),
    ) -> Result<R, ClientError> {
        let (sent_at, byte_count) = (Instant::now(), connection.get_received_bytes());
        let (follows_backlog, owner) = (permit.follows_backlog(), connection.clone());
        let parameters =
            serde_json::value::to_raw_value(parameters).expect("parameters have only string keys");
        let answer = async move {
            let _permit = permit;
            owner.call_without_timeout(method, parameters).await
        };
        let max_wait = self.context.config.request_timeout.saturating_mul(LINGER_FACTOR - 1);
        let mut call = OpenCall { answer: Some(answer.boxed()), max_wait };
        let answer = call.answer.as_mut().expect("the call is open");
        let mut result = connection.wait_for_answer(&mut *answer).await;
        if result.is_none() && !connection.is_bulk() && connection.get_received_bytes() > byte_count {
            if follows_backlog {
                account.backlogged_endpoints.lock().push(self.index);
            } else {
                self.report_fault(Fault::Unresponsive);
            }
            account.late_signal.notify_one();
            result = timeout(max_wait, answer).await.ok();
        }
        call.answer = None;
        result
            .unwrap_or_else(|| Err(connection.build_timeout_error()))
            .inspect_err(|error| self.handle_call_error(error, connection, sent_at, byte_count))
    }
}
