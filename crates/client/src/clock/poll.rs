//! Asks the endpoints whether the system clock is ahead, or the chain has stalled.

use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use futures_util::future::select_ok;
use jonquil_types::{Height, Timestamp};
use tokio::time::{Instant, sleep};

use crate::{BlockDetail, Client, ClientError, SigningError, VerifiedHeader};

/// The active endpoint is asked alone for this long, so that a usual start needs one connection.
const FIRST_ENDPOINT_DELAY: Duration = Duration::from_millis(250);
const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// How much the age of the latest header may vary, beside the block interval.
const HEADER_AGE_TOLERANCE: Duration = Duration::from_millis(500);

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
            result = self.wait_for_progress() => result,
        };
        result.map_err(build_error)?.ok_or_else(|| match read_error.get() {
            Some(error) => build_error(error),
            None => build_error("the chain has stalled or halted, or no endpoint is up to date"),
        })
    }

    /// Asks all endpoints until a header is recent by the system clock, or their highest height advances.
    async fn wait_for_progress(&self) -> Result<Option<Timestamp>, ClientError> {
        let (clock, interval) = (&self.context.registration.clock, self.get_block_interval());
        let (mut previous_round, mut first_round_end) = (None::<(Instant, Arc<VerifiedHeader>)>, None);
        sleep(FIRST_ENDPOINT_DELAY).await;
        loop {
            let started_at = Instant::now();
            let is_new = |header: &VerifiedHeader| {
                previous_round.as_ref().is_some_and(|(_, tip)| header.get_height() > tip.get_height())
            };
            self.fetch_newest_header(|header| is_new(header) || clock.read_verified_time().is_some()).await?;
            let newest = self.get_verifier().get_highest_header();
            // A greater step is that of a node that catches up, or that the previous round did not reach.
            if let Some((header, (asked_at, tip))) = newest.as_ref().zip(previous_round.as_ref())
                && is_new(header)
                && header.header.time - tip.header.time
                    <= asked_at.elapsed() + interval + HEADER_AGE_TOLERANCE
            {
                clock.record_progress();
            }
            previous_round = newest.map(|header| (started_at, header));
            let timeout = self.context.config.request_timeout.saturating_add(2 * interval);
            let time = clock.read_verified_time();
            if time.is_some() || first_round_end.get_or_insert_with(Instant::now).elapsed() >= timeout {
                return Ok(time);
            }
            sleep(ROUND_INTERVAL).await;
        }
    }
}
