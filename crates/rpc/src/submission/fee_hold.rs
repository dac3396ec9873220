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
use tokio::time::timeout;

use super::Submissions;

/// Limit on the summed sizes of the held transactions. Further ones get `RateLimited`.
const MAX_HELD_BYTES: usize = 8 << 20;
/// A transaction counts as at least this size, which also bounds the repeated submissions per block.
const MIN_CHARGED_BYTES: usize = 2048;
const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The capacity that the holds of all calls share.
pub struct HoldCapacity(Semaphore);

/// The hold of one call.
pub struct FeeHold<'a> {
    submissions: &'a Submissions,
    started_at: Timestamp,
    start_height: Height,
    /// The height that this node had before the latest submission.
    submission_height: Height,
    permit: Option<SemaphorePermit<'a>>,
}

impl Default for HoldCapacity {
    fn default() -> Self {
        Self(Semaphore::new(MAX_HELD_BYTES))
    }
}

impl<'a> FeeHold<'a> {
    /// Call it before the first submission.
    pub fn new(submissions: &'a Submissions) -> Self {
        let (started_at, start_height) =
            (Timestamp::read_system_clock(), submissions.tip.get_dispatched_height());
        Self { submissions, started_at, start_height, submission_height: start_height, permit: None }
    }

    /// Whether the latest submission met every block that was confirmed before the call. A block that was built
    /// after the start of the call proves that. The count of blocks serves a node whose clock is ahead.
    pub fn is_complete(&self) -> bool {
        let is_later_block = || {
            let receipts = self.submissions.blocks.get_cached_block(self.submission_height);
            receipts.is_some_and(|receipts| receipts.block.get_header().time >= self.started_at)
        };
        let history = self.submissions.backend.get_validator_history();
        let block_interval = history.get_latest().get_block_interval(self.submissions.genesis_interval);
        self.submission_height > self.start_height + compute_max_active_lag(block_interval)
            || (self.submission_height > self.start_height && is_later_block())
    }

    /// Holds transactions of `sizes` bytes until the next block. An error answers all of them, and allows a retry.
    pub async fn wait_for_block(&mut self, sizes: &[usize]) -> Result<(), RpcError> {
        let build_error = |kind: ErrorKind, reason| {
            kind.with_message(format!("{}, and {reason}", AdmissionError::InsufficientFee))
        };
        if self.permit.is_none() {
            let byte_count: usize = sizes.iter().map(|size| MIN_CHARGED_BYTES.max(*size)).sum();
            let permit =
                self.submissions.hold_capacity.0.try_acquire_many(byte_count.min(MAX_HELD_BYTES) as u32);
            self.permit = Some(permit.map_err(|_| {
                build_error(ErrorKind::RateLimited, "too many transactions wait for a payment")
            })?);
        }
        let (mut heights, previous_height) =
            (self.submissions.tip.watch_dispatched_height(), self.submission_height);
        while timeout(PHASE_POLL_INTERVAL, heights.wait_for(|height| *height > previous_height))
            .await
            .is_err()
        {
            if self.submissions.backend.get_phase() != NodePhase::Active {
                return Err(build_error(ErrorKind::NodeBehind, "this node may lack the latest blocks"));
            }
        }
        self.submission_height = *heights.borrow();
        Ok(())
    }
}
