//! Replaces the connections of an endpoint whose node is stalled or behind, because the endpoint may be a load
//! balancer with a better backend.
//!
//! A *search* opens trial connections, and keeps one only if it reaches a backend that proves a later block, another
//! process whose phase is better, or one that answers a read which the present backend withholds. In a stall of the whole chain no connection is therefore replaced, and the searches
//! back off. A phase is a claim, but it only selects a connection, whose answers are verified like any others.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use jonquil_api::{BlockDetail, ErrorKind, NodeStatus, RpcError, methods};
use jonquil_types::{Backoff, Height, NodePhase, Timestamp, Transaction};
use serde::de::IgnoredAny;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::connection::{Connection, Purpose};
use crate::endpoint::Endpoint;
use crate::{ClientError, VerificationError};

/// The pause after a search that replaced nothing. Up to half of it is added at random, which spreads the clients.
const SEARCH_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), MAX_SEARCH_PAUSE);
const MAX_SEARCH_PAUSE: Duration = Duration::from_secs(16);
/// An endpoint is no target of a failover for this long after a failure.
const MAX_FAILURE_AGE: Duration = Duration::from_secs(3);
/// Trial connections per search if no failover is possible. A balancer without health checks may select the same
/// backend again.
const MAX_TRIAL_COUNT: usize = 3;
/// A backend is better if it is ahead by the blocks of more than this time, whatever the other one claims.
const MAX_LAG: Duration = Duration::from_secs(1);

/// The lock is held during a search.
pub(crate) struct BackendSearch(Arc<Mutex<SearchSchedule>>);

struct SearchSchedule {
    backoff: Backoff,
    next_search_at: Instant,
    /// That of the connector at the last search. The pause does not apply to a newer connection.
    closed_count: u64,
    /// When a search last ended with a connection to an active or better node.
    succeeded_at: Option<Instant>,
}

/// A read that a node has refused as behind.
pub(super) struct RefusedRead {
    pub purpose: Purpose,
    pub method: &'static str,
    pub parameters: serde_json::Value,
}

/// In ascending order of success.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum SearchResult {
    #[default]
    Failed,
    /// No backend is better, but the present one is active by now, as just after its start.
    Recovered,
    Replaced,
}

impl BackendSearch {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(SearchSchedule {
            backoff: SEARCH_BACKOFF,
            next_search_at: Instant::now(),
            closed_count: 0,
            succeeded_at: None,
        })))
    }
}

/// Whether a node says with `error` that it is stalled or behind.
pub(crate) fn is_unhealthy_answer(error: &RpcError) -> bool {
    matches!(error.kind, ErrorKind::ChainStalled | ErrorKind::NodeBehind)
}

struct BackendStatus {
    claims: NodeStatus,
    /// The height of its latest block. It is `None` if the backend refuses that block, or if it fails verification.
    verified_height: Option<Height>,
}

/// `current` is the later answer, so one honest process is never ahead of its verified height. Otherwise `started_at`
/// tells two processes apart. The call for a candidate's change proofs may have failed, so its claim can count.
fn is_better(candidate: &BackendStatus, current: &BackendStatus, block_interval: Duration) -> bool {
    let max_lag = MAX_LAG.div_duration_f64(block_interval).ceil() as u64;
    let height = candidate.verified_height.unwrap_or(candidate.claims.engine.height);
    let is_ahead = height.0.saturating_sub(current.verified_height.unwrap_or_default().0) > max_lag;
    let is_only_active = candidate.claims.engine.phase == NodePhase::Active
        && current.claims.engine.phase != NodePhase::Active;
    if candidate.claims.started_at == current.claims.started_at {
        is_ahead && current.verified_height.is_some()
    } else {
        is_ahead || is_only_active
    }
}

impl Endpoint {
    pub(super) fn record_failure(&self) {
        *self.get_state().failed_at.lock() = Some(Instant::now());
    }

    /// Whether another endpoint has not failed recently. Otherwise a failed call can only continue on a new connection:
    /// the connections to several load balancers may all reach the same backend.
    pub fn can_fail_over(&self) -> bool {
        self.context.endpoints.iter().enumerate().any(|(index, state)| {
            index != self.index && state.failed_at.lock().is_none_or(|time| time.elapsed() > MAX_FAILURE_AGE)
        })
    }

    /// Times one of the `accepted` transactions at a time, and starts a search if its confirmation is late. A backend
    /// whose blocks are delayed claims to be active, and the router compares only different endpoints.
    pub(super) fn watch_confirmation<'a>(&self, mut accepted: impl Iterator<Item = &'a Transaction>) {
        let Ok(guard) = self.get_state().watch_lock.clone().try_lock_owned() else { return };
        let now = Timestamp::read_system_clock();
        let Some(sample) = accepted.find(|it| !it.is_skip() && it.get_window().valid_from <= now) else {
            return;
        };
        let (context, index, id) = (Arc::downgrade(&self.context), self.index, sample.get_id());
        let delay = MAX_LAG + self.context.get_block_interval() * 2;
        tokio::spawn(async move {
            let _guard = guard;
            loop {
                tokio::time::sleep(delay).await;
                let Some(context) = context.upgrade().filter(|it| it.driver.is_unresolved(id)) else {
                    return;
                };
                context.get_endpoint(index).start_backend_search();
            }
        });
    }

    /// Starts a search, unless one is running or the last one has failed too recently.
    pub fn start_backend_search(&self) {
        self.record_failure();
        let Ok(mut schedule) = self.get_state().backend_search.0.clone().try_lock_owned() else { return };
        let closed_count = self.get_state().connector.get_closed_count();
        let is_same_connection = std::mem::replace(&mut schedule.closed_count, closed_count) == closed_count;
        if is_same_connection && Instant::now() < schedule.next_search_at {
            return;
        }
        if schedule.next_search_at.elapsed() > MAX_SEARCH_PAUSE {
            schedule.backoff.reset_delay();
        }
        let config = &self.context.config;
        let max_duration = config.connect_timeout.saturating_add(config.request_timeout);
        let search = timeout(max_duration, self.clone().replace_connections());
        tokio::spawn(async move {
            let result = search.await.unwrap_or_default();
            if result != SearchResult::Failed {
                schedule.succeeded_at = Some(Instant::now());
            }
            if result != SearchResult::Replaced {
                let pause = schedule.backoff.record_failure().mul_f64(1.0 + rand::random::<f64>() / 2.0);
                schedule.next_search_at = Instant::now() + pause;
            }
        });
    }

    /// As [`Self::start_backend_search`]. A call that cannot fail over also waits for the end of the search.
    /// Returns whether that has made it worth repeating a call.
    pub async fn search_backends(&self) -> bool {
        let requested_at = Instant::now();
        self.start_backend_search();
        !self.can_fail_over()
            && self.get_state().backend_search.0.lock().await.succeeded_at >= Some(requested_at)
    }

    /// The future is boxed, because a new connection can start a search.
    fn replace_connections(self) -> BoxFuture<'static, SearchResult> {
        async move {
            let (interactive, bulk) = tokio::join!(
                self.replace_connection(Purpose::Interactive),
                self.replace_connection(Purpose::Bulk)
            );
            interactive.unwrap_or_default().max(bulk.unwrap_or_default())
        }
        .boxed()
    }

    /// Fetches change proofs only on `connection`, because a call of the endpoint could wait for the end of this search.
    async fn fetch_backend_status(&self, connection: &Connection) -> Result<BackendStatus, ClientError> {
        let (min_height, detail) = (Height(0), BlockDetail::Header);
        let (claims, block) = tokio::join!(
            connection.call_method(methods::GET_STATUS, [(); 0]),
            self.fetch_backend_block(connection)
        );
        let verify_block = |block| self.context.chain.verifier.verify_block(None, min_height, detail, block);
        let block = block.ok();
        let mut result = block.clone().map(verify_block);
        if let Some(Err(VerificationError::Certificate(_))) = result {
            _ = self.fetch_backend_changes(connection).await;
            result = block.map(verify_block);
        }
        let verified_height = result.and_then(Result::ok).map(|block| block.header.get_height());
        Ok(BackendStatus { claims: claims?, verified_height })
    }

    /// Whether `current` proves the height that the last refused read requires, and only `candidate` answers that read.
    async fn is_read_withheld(
        &self,
        purpose: Purpose,
        current: &Connection,
        status: &BackendStatus,
        candidate: &Connection,
    ) -> bool {
        let Some(read) = self.get_state().refused_read.lock().take_if(|it| it.purpose == purpose) else {
            return false;
        };
        let is_answered = async |connection: &Connection| {
            connection.call_method::<IgnoredAny>(read.method, &read.parameters).await.is_ok()
        };
        let min_height = Height(read.parameters["minHeight"].as_u64().unwrap_or_default());
        status.verified_height >= Some(min_height)
            && is_answered(candidate).await
            && !is_answered(current).await
    }

    async fn replace_connection(&self, purpose: Purpose) -> Result<SearchResult, ClientError> {
        let connector = &self.get_state().connector;
        let Some(current) = connector.get_open_connection(purpose) else { return Ok(SearchResult::Failed) };
        // They stay open until the search ends, so that a balancer that counts connections selects another backend.
        let (mut rejected_trials, mut is_active) = (Vec::new(), false);
        for _ in 0..if self.can_fail_over() { 1 } else { MAX_TRIAL_COUNT } {
            let (candidate, confirmations) = connector.open_connection(purpose, self).await?;
            let candidate_status = self.fetch_backend_status(&candidate).await?;
            let current_status = self.fetch_backend_status(&current).await?;
            if is_better(&candidate_status, &current_status, self.context.get_block_interval())
                || self.is_read_withheld(purpose, &current, &current_status, &candidate).await
            {
                tracing::info!(endpoint = self.get_name(), "changing to a better backend");
                self.swap_connection(&current, candidate, confirmations);
                return Ok(SearchResult::Replaced);
            }
            is_active = current_status.claims.engine.phase == NodePhase::Active;
            rejected_trials.push((candidate, confirmations));
        }
        Ok(if is_active { SearchResult::Recovered } else { SearchResult::Failed })
    }
}
