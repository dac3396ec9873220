//! Asks the endpoints whether the system clock is ahead, or the chain has stalled.

use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use futures_util::future::{select_all, select_ok};
use jonquil_api::{GetTransactionParameters, TransactionResult, TransactionStatus, methods};
use jonquil_types::{Height, Timestamp, TransactionId, compute_height_window};
use tokio::time::sleep;

use super::PassedBarrier;
use crate::connection::Purpose;
use crate::endpoint::Endpoint;
use crate::{BlockDetail, Client, ClientError, SigningError};

/// The active endpoint is asked alone for this long, so that a usual start needs one connection.
const FIRST_ENDPOINT_DELAY: Duration = Duration::from_millis(250);
const ROUND_INTERVAL: Duration = Duration::from_millis(200);

type PollResult = Result<(), SigningError>;
/// The first thread that reads it runs the poll, and the others wait for that.
pub(super) type SharedPoll = LazyLock<PollResult, Box<dyn FnOnce() -> PollResult + Send>>;

/// The wait that the next signing needs. See [`TransactionSigner::find_clock_poll`](crate::TransactionSigner::find_clock_poll).
pub struct ClockPoll(pub(super) Arc<SharedPoll>);

fn build_error(cause: impl ToString) -> SigningError {
    SigningError::UnverifiedClock(cause.to_string())
}

fn poll_clients(clients: Result<Vec<Client>, ClientError>) -> PollResult {
    let clients = clients.map_err(build_error)?;
    if clients.is_empty() {
        return Err(build_error("the client was closed"));
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(build_error)?;
    let result = runtime.block_on(select_ok(clients.iter().map(|client| Box::pin(client.fetch_time()))));
    // A name lookup may still be running.
    runtime.shutdown_background();
    result.map(drop)
}

impl ClockPoll {
    pub(super) fn new(clients: Result<Vec<Client>, ClientError>) -> Self {
        // The calling thread may belong to a runtime, which cannot run another.
        let run_thread = || {
            let thread =
                std::thread::Builder::new().name("jonquil-clock".into()).spawn(|| poll_clients(clients));
            thread.map_err(build_error)?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        Self(Arc::new(LazyLock::new(Box::new(run_thread))))
    }

    /// Blocks the calling thread as long as [`Client::fetch_time`] takes.
    pub fn wait_for_result(self) -> Result<(), SigningError> {
        LazyLock::force(&self.0).clone()
    }
}

impl Client {
    /// Returns the time with which this process signs: the system clock, but at most about 2 s after the chain's time.
    ///
    /// It sends no request if verified headers bear that out. Signing does the same, but blocks its thread meanwhile.
    /// In a stall or an outage it fails, about `request_timeout` after every endpoint has answered or failed.
    pub async fn fetch_time(&self) -> Result<Timestamp, SigningError> {
        let clock = &self.context.registration.clock;
        if let Some(time) = clock.read_verified_time() {
            return Ok(time);
        }
        let (client, read_error) = (self.with_read_tracking().with_min_height(Height(0)), OnceLock::new());
        let ask_active_endpoint = async {
            _ = client.get_block(None, BlockDetail::Header).await.map_err(|error| read_error.set(error));
            clock.read_verified_time()
        };
        let result = tokio::select! {
            Some(time) = ask_active_endpoint => Ok(Some(time)),
            result = self.poll_endpoints() => result,
        };
        result.map_err(build_error)?.ok_or_else(|| match read_error.get() {
            Some(error) => build_error(error),
            None => build_error(
                "the chain has stalled, halted or is slow, or no reachable endpoint is up to date",
            ),
        })
    }

    /// Asks all endpoints until a header is recent by the system clock, or proves that this clock is fast.
    async fn poll_endpoints(&self) -> Result<Option<Timestamp>, ClientError> {
        let (clock, initial_height) = (&self.context.registration.clock, OnceLock::new());
        sleep(FIRST_ENDPOINT_DELAY).await;
        let wait_for_timeout = async {
            let newest = self.fetch_newest_header(|_| clock.read_verified_time().is_some()).await?;
            _ = initial_height.set(newest.map(|header| header.get_height()).unwrap_or_default());
            if clock.read_verified_time().is_none() {
                let interval = self.get_block_interval();
                let block_count = compute_height_window(interval) as u32 + 2;
                sleep(self.context.config.request_timeout.saturating_add(block_count * interval)).await;
            }
            Ok(clock.read_verified_time())
        };
        let endpoints = self.route.order.iter().map(|index| self.context.get_endpoint(*index));
        let polls = endpoints.map(|endpoint| Box::pin(self.poll_endpoint(endpoint, &initial_height)));
        tokio::select! {
            result = wait_for_timeout => result,
            (result, ..) = select_all(polls) => result.map(Some),
        }
    }

    /// Ends only with a verified time or a fork. A barrier is the claim of one node, so it counts only once every endpoint
    /// has answered or failed, and from `initial_height` on, which is the highest of their first answers.
    async fn poll_endpoint(
        &self,
        endpoint: Endpoint,
        initial_height: &OnceLock<Height>,
    ) -> Result<Timestamp, ClientError> {
        let (clock, mut barrier) = (&self.context.registration.clock, None::<PassedBarrier>);
        loop {
            if let Some(time) = clock.read_verified_time() {
                return Ok(time);
            }
            let tip = match endpoint.fetch_tip().await {
                Err(error) if error.is_fork() => return Err(error),
                result => result.ok(),
            };
            let now = clock.read_clocks().monotonic;
            barrier.take_if(|it| it.is_expired(now) || it.block_interval != self.get_block_interval());
            match (barrier, tip) {
                (Some(barrier), Some(tip)) => {
                    let height = initial_height.get().map(|height| barrier.height.max(*height));
                    let barrier = height.map(|height| PassedBarrier { height, ..barrier });
                    if barrier.is_some_and(|it| it.proves_fast_clock(tip.get_height(), tip.header.time, now))
                    {
                        clock.record_fast_clock();
                    }
                }
                (None, Some(_)) if clock.read_verified_time().is_none() => {
                    barrier = self.pass_barrier(&endpoint).await;
                }
                _ => {}
            }
            if clock.read_verified_time().is_none() {
                sleep(ROUND_INTERVAL).await;
            }
        }
    }

    /// A node answers `unknown` only after a read barrier, so this looks up an ID that no transaction has.
    async fn pass_barrier(&self, endpoint: &Endpoint) -> Option<PassedBarrier> {
        let started_at = self.context.registration.clock.read_clocks();
        let parameters = GetTransactionParameters {
            id: TransactionId([0; 32]),
            valid_from: started_at.wall,
            min_height: Height(0),
            known_heights: Vec::new(),
        };
        let block_interval = self.get_block_interval();
        let call = endpoint.call_method(Purpose::Interactive, methods::GET_TRANSACTION, parameters);
        let result: TransactionResult = call.await.ok()?;
        let height = result.height.max(self.get_verifier().get_highest_header()?.get_height());
        (result.status == TransactionStatus::Unknown).then_some(PassedBarrier {
            started_at,
            height,
            block_interval,
        })
    }
}
