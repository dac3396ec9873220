//! Holds a transaction that was refused for its fee, because this node may not have committed a payment that
//! another node has already confirmed to the client. The transaction is submitted again after each block.
//!
//! The hold is here and not in the engine, so that it delays no other client of a follower's feed.

use std::time::Duration;

use jonquil_api::{ErrorKind, RpcError};
use jonquil_engine::compute_max_active_lag;
use jonquil_mempool::AdmissionError;
use jonquil_types::{Height, NodePhase, Timestamp};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout, timeout_at};

use super::Submissions;
use super::signer_order::OrderedCall;
use crate::SubmissionSource;
use crate::tip::StateTip;

/// Limit on the summed sizes of the held transactions. Further ones get `RateLimited`.
const MAX_HELD_BYTES: usize = 8 << 20;
/// A transaction counts as at least this size, which also bounds the repeated submissions per block.
const MIN_CHARGED_BYTES: usize = 2048;
/// A node whose clock is behind takes old blocks for new ones, so a hold also lasts as long as an active node may lag.
const MIN_HOLD_DURATION: Duration = Duration::from_millis(500);
/// A node that gets only blocks from before the call for this long is behind, or its clock is ahead. The value is
/// below the request timeout of the client library.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(1250);
const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The capacity that the holds of all calls share.
pub struct HoldCapacity(Semaphore);

/// The hold of one call.
pub struct FeeHold<'a> {
    submissions: &'a Submissions,
    started_at: Instant,
    deadline: Option<Instant>,
    start_time: Timestamp,
    start_height: Height,
    /// When the latest submission began, and the tip that this node had before it.
    submitted_at: Instant,
    submission_tip: StateTip,
    permit: Option<SemaphorePermit<'a>>,
}

pub fn build_hold_error(kind: ErrorKind, reason: &str) -> RpcError {
    kind.with_message(format!("{}, and {reason}", AdmissionError::InsufficientFee))
}

fn build_lag_error() -> RpcError {
    build_hold_error(ErrorKind::NodeBehind, "this node may lack the latest blocks")
}

impl Default for HoldCapacity {
    fn default() -> Self {
        Self(Semaphore::new(MAX_HELD_BYTES))
    }
}

impl<'a> FeeHold<'a> {
    /// Call it before the first submission.
    pub fn new(submissions: &'a Submissions, deadline: Option<Instant>) -> Self {
        let (started_at, start_height) = (Instant::now(), submissions.tip.get_dispatched_height());
        Self {
            submissions,
            started_at,
            deadline,
            start_time: Timestamp::read_system_clock(),
            start_height,
            submitted_at: started_at,
            submission_tip: StateTip { height: start_height, time: Timestamp(0) },
            permit: None,
        }
    }

    /// Whether the latest submission met every block that was confirmed before the call.
    pub fn is_complete(&self) -> bool {
        self.has_later_block() && self.submitted_at - self.started_at >= MIN_HOLD_DURATION
    }

    /// Returns the source of the next submission. It is `Client` if the hold may end with that.
    pub fn get_source(&self) -> SubmissionSource {
        let is_short = self.deadline.is_some_and(|deadline| deadline < self.started_at + MAX_HOLD_DURATION);
        if is_short || self.submitted_at - self.started_at >= MIN_HOLD_DURATION {
            SubmissionSource::Client
        } else {
            SubmissionSource::HoldingClient
        }
    }

    /// Whether the latest submission met a block that was built after the start of the call, by the local clock.
    fn has_later_block(&self) -> bool {
        self.submission_tip.height > self.start_height && self.submission_tip.time >= self.start_time
    }

    fn has_timed_out(&self) -> bool {
        let history = self.submissions.backend.get_validator_history();
        let block_interval = history.get_latest().get_block_interval(self.submissions.genesis_interval);
        self.submitted_at - self.started_at >= MAX_HOLD_DURATION
            && self.submission_tip.height > self.start_height + compute_max_active_lag(block_interval)
    }

    /// Waits until the held transactions of `call` may be submitted. `sizes` has the bytes of those that the latest
    /// submission could not pay for. An error answers all of them, and allows a retry.
    pub async fn wait_for_retry(&mut self, sizes: &[usize], call: &OrderedCall<'_>) -> Result<(), RpcError> {
        let deadline = self.deadline;
        let wait = async {
            if !sizes.is_empty() {
                self.wait_for_block(sizes).await?;
            }
            call.wait_for_turn().await;
            (self.submitted_at, self.submission_tip) =
                (Instant::now(), self.submissions.tip.read_state_tip());
            Ok(())
        };
        match deadline {
            Some(deadline) => timeout_at(deadline, wait).await.unwrap_or_else(|_| Err(build_lag_error())),
            None => wait.await,
        }
    }

    /// Returns at the next block, or once only time was missing for `is_complete`.
    async fn wait_for_block(&mut self, sizes: &[usize]) -> Result<(), RpcError> {
        if self.permit.is_none() {
            let byte_count: usize = sizes.iter().map(|size| MIN_CHARGED_BYTES.max(*size)).sum();
            let permit =
                self.submissions.hold_capacity.0.try_acquire_many(byte_count.min(MAX_HELD_BYTES) as u32);
            self.permit = Some(permit.map_err(|_| {
                build_hold_error(ErrorKind::RateLimited, "too many transactions wait for a payment")
            })?);
        }
        if self.has_timed_out() {
            return Err(build_lag_error());
        }
        let (mut heights, previous_height) =
            (self.submissions.tip.watch_dispatched_height(), self.submission_tip.height);
        while timeout(PHASE_POLL_INTERVAL, heights.wait_for(|height| *height > previous_height))
            .await
            .is_err()
        {
            if self.submissions.backend.get_phase() != NodePhase::Active {
                return Err(build_lag_error());
            } else if self.has_later_block() && self.started_at.elapsed() >= MIN_HOLD_DURATION {
                break;
            }
        }
        Ok(())
    }
}
