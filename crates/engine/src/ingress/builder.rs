//! Builds this validator's blocks: a branch and a due time in, a block out.
//!
//! The builder waits briefly for the gossip that was in time, and selects from the pool. The fee check is a filter behind
//! it, whose report goes straight to the engine. Selection reads no state, and its ancestors only exclude transactions.

use std::sync::Arc;
use std::time::Duration;

use jonquil_mempool::{CheckedBlock, FeeJob, Mempool, SelectionRequest};
use jonquil_types::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS};
use jonquil_types::{Block, BlockMetadata, BlockPosition, MonotonicTime};

use super::{IngressContext, Report};
use crate::Action;

/// The batches for a proposal are still arriving until none has for this long.
const MAX_BATCH_GAP: Duration = Duration::from_millis(2);

/// The longest time for which a due proposal waits for that.
const MAX_BATCH_WAIT: Duration = Duration::from_millis(12);

/// The longest time for which a due proposal waits for the signature checks of the batches that were in time.
const MAX_VERIFICATION_WAIT: Duration = Duration::from_millis(20);

/// What a due proposal may wait for.
#[derive(Clone, Copy)]
pub(super) struct GossipProgress {
    /// The arrival of the newest batch that was cut for a proposal of this validator.
    pub(super) direct_batch_at: MonotonicTime,
    /// The arrival of the oldest gossip that is in a signature job or due for one.
    pub(super) unverified_since: Option<MonotonicTime>,
}

/// A block without its transactions. `position.time` is the earliest time that it may have.
#[derive(Clone, Debug)]
pub(crate) struct BlockTemplate {
    pub(crate) position: BlockPosition,
    pub(crate) metadata: BlockMetadata,
}

#[derive(Clone, Debug)]
pub(crate) struct BlockRequest {
    pub(crate) template: BlockTemplate,
    pub(crate) due_at: MonotonicTime,
    pub(crate) max_work: u64,
    /// The undecided ancestors, whose nonces the block must not use.
    pub(crate) checked_ancestors: Vec<CheckedBlock>,
    /// As in `FeeJob::Proposal`.
    pub(crate) fee_ancestors: Vec<Arc<Block>>,
    /// Whether the parent changes the parameters, which may set a fee that the pool does not know yet.
    pub(crate) may_have_new_fee: bool,
}

#[derive(Default)]
pub(super) struct BlockBuilder {
    request: Option<Box<BlockRequest>>,
    /// Until when `request` waits, unless more gossip arrives.
    deadline: Option<MonotonicTime>,
}

/// Returns `due_at`, or a later time while gossip from before it is still arriving or unverified.
fn compute_start_time(due_at: MonotonicTime, gossip: GossipProgress, min_age: Duration) -> MonotonicTime {
    let cutoff = (gossip.direct_batch_at + MAX_BATCH_GAP.max(min_age)).clamp(due_at, due_at + MAX_BATCH_WAIT);
    if gossip.unverified_since.is_some_and(|time| time + min_age <= cutoff) {
        return due_at + MAX_VERIFICATION_WAIT;
    }
    cutoff
}

impl BlockBuilder {
    pub(super) fn set_request(&mut self, request: Box<BlockRequest>) {
        self.request = Some(request);
    }

    pub(super) fn get_deadline(&self) -> Option<MonotonicTime> {
        self.deadline
    }

    /// Runs after each event.
    pub(super) fn build_due_block(
        &mut self,
        gossip: GossipProgress,
        mempool: &mut Mempool,
        context: &mut IngressContext,
    ) {
        let is_upcoming = context.view.is_upcoming_proposer;
        if let Some(job) = mempool.poll_candidates(is_upcoming, context.config.min_fee_precheck_count) {
            context.push_action(Action::CheckFees(job));
        }
        self.request.take_if(|it| it.template.position.height <= mempool.get_committed_height());
        let start_time = self
            .request
            .as_ref()
            .map(|it| compute_start_time(it.due_at, gossip, context.config.mempool.min_age));
        self.deadline = start_time.filter(|time| *time > context.now.monotonic);
        let Some(request) = self.request.take_if(|_| self.deadline.is_none()) else { return };
        let BlockTemplate { mut position, metadata } = request.template;
        position.time = position.time.max(context.now.wall);
        let selection = SelectionRequest {
            block_time: position.time,
            max_count: MAX_BLOCK_TRANSACTIONS,
            max_work: request.max_work,
            max_bytes: MAX_BLOCK_BYTES,
            ancestors: &Vec::from_iter(&request.checked_ancestors),
        };
        let draft =
            Arc::new(Block::new(position, metadata, mempool.select_transactions(selection, context.now)));
        if (mempool.has_fee() || request.may_have_new_fee) && !draft.get_transactions().is_empty() {
            context
                .push_action(Action::CheckFees(FeeJob::Proposal { ancestors: request.fee_ancestors, draft }));
        } else {
            context.send_report(Report::BlockBuilt(draft));
        }
    }
}
