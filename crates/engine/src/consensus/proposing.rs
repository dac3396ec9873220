//! Decides when this validator proposes, and asks the block builder for its block.

use std::sync::Arc;
use std::time::Duration;

use jonquil_consensus::{MAX_ROUTED_REGION_COUNT, Schedule, Step};
use jonquil_mempool::FeeJob;
use jonquil_propagation::{BlockKey, EncodedAnnouncement};

use jonquil_types::{
    Block, BlockId, BlockPosition, Height, MonotonicTime, Proposal, Round, SignedProposal, Vote,
};

use super::{Consensus, HeightState, Parts};
use crate::Action;
use crate::chain::MIN_BLOCK_TIME_STEP;
use crate::context::Context;
use crate::ingress::{BlockRequest, BlockTemplate, Command};
use crate::pipeline::BlockPipeline;

/// A validator verifies gossip eagerly from this many heights before its turn.
const EAGER_HEIGHT_COUNT: u64 = 3;
/// An idle chain doubles a shorter block interval up to this, because each height costs six fsyncs.
const IDLE_BLOCK_INTERVAL: Duration = Duration::from_millis(80);

/// A proposal that this validator is elected for and has not signed.
struct ProposalSlot {
    height: Height,
    round: Round,
    parent_id: BlockId,
    parent_arrived_at: MonotonicTime,
    /// The number of failed rounds at this height.
    round_offset: Round,
    /// The undecided ancestors in ascending order.
    branch: Vec<Arc<Block>>,
}

impl ProposalSlot {
    fn get_parent<'a>(&'a self, pipeline: &'a BlockPipeline) -> Option<&'a Block> {
        self.branch.last().map(Arc::as_ref).or(pipeline.get_chain().get_tip())
    }
}

/// The own block for one height, round and parent.
pub(super) struct ProposalDraft {
    slot: (Height, Round, BlockId),
    /// It is `None` while the block is being built or its fees are being checked.
    block: Option<Arc<Block>>,
}

/// Whether neither the pool nor any block of the last window has a transaction.
fn is_chain_idle(slot: &ProposalSlot, Parts { pipeline, context, .. }: &Parts) -> bool {
    let mut blocks = pipeline.get_chain().iter_recent_blocks().chain(&slot.branch);
    context.reported.is_pool_idle && blocks.all(|block| block.get_transactions().is_empty())
}

/// Returns the start of the height's slot, but at most one interval after the parent's arrival, from which the propose
/// timeout counts. If the chain is idle, the result is later.
fn compute_due_time(slot: &ProposalSlot, parts: &Parts) -> MonotonicTime {
    let context = &*parts.context;
    if context.block_interval < IDLE_BLOCK_INTERVAL && is_chain_idle(slot, parts) {
        return slot.parent_arrived_at + IDLE_BLOCK_INTERVAL.min(2 * context.block_interval);
    }
    let latest = slot.parent_arrived_at + context.block_interval;
    context.find_slot(slot.height).map_or(latest, |(_, start)| start.min(latest))
}

/// Includes the last window of committed blocks, which the execution worker may have executed but not yet applied.
fn list_fee_ancestors(branch: &[Arc<Block>], pipeline: &BlockPipeline) -> Vec<Arc<Block>> {
    pipeline.get_chain().iter_recent_blocks().chain(branch).cloned().collect()
}

impl Consensus {
    /// Signs the proposal that is due, if any, and returns whether it did.
    pub(crate) fn try_propose(&mut self, parts: &mut Parts) -> bool {
        self.current.proposal_due_at = None;
        let Some(slot) = self.find_current_slot(parts).or_else(|| self.find_early_slot(parts)) else {
            return false;
        };
        let valid_vote = self.find_valid_vote(&slot, parts.pipeline);
        let valid_block =
            valid_vote.and_then(|vote| parts.pipeline.get_block(BlockKey::from_vote(&vote)?)).cloned();
        let mut due_at = compute_due_time(&slot, parts);
        if valid_vote.is_some() && valid_block.is_none() {
            // Its prevoters may all have crashed before they stored it, so the fetch may never end.
            let timeout = parts.context.config.consensus.get_timeout(Step::Propose, slot.round_offset);
            due_at = due_at.max(self.current.propose_deadline - timeout / 2);
        }
        // Once the builder has been asked, a change of the due time must not hold back its block.
        if due_at > parts.context.now.monotonic && (valid_vote.is_some() || self.find_draft(&slot).is_none())
        {
            self.current.proposal_due_at = Some(due_at);
            return false;
        }
        let valid_round = valid_block.as_ref().and(valid_vote).map(|vote| vote.round);
        let Some(block) = valid_block.or_else(|| self.poll_draft(&slot, due_at, parts)) else {
            return false;
        };
        let encoded = parts.pipeline.encode_announcement(block.clone());
        let proposal = Proposal {
            height: slot.height,
            round: slot.round,
            parent_id: slot.parent_id,
            block_id: block.get_id(),
            valid_round,
            announcement: encoded.get_commitment(),
        };
        self.signer.sign_proposal(proposal, encoded, block);
        true
    }

    /// Returns the subject of the highest prevote quorum at the next height, unless its block descends from a lost one.
    fn find_valid_vote(&self, slot: &ProposalSlot, pipeline: &BlockPipeline) -> Option<Vote> {
        let vote = self.current.machine.get_valid_certificate()?.vote;
        let block = pipeline.get_block(BlockKey::from_vote(&vote)?);
        let is_orphaned = vote.round < self.current.machine.get_first_round()
            || block.is_some_and(|it| it.get_header().parent_id != slot.parent_id);
        (slot.branch.is_empty() && !is_orphaned).then_some(vote)
    }

    pub(crate) fn is_upcoming_proposer(&self, pipeline: &BlockPipeline, context: &Context) -> bool {
        let last_height = self
            .proposals
            .iter()
            .map(|signed| signed.proposal.height)
            .fold(self.current.height - 1, Height::max);
        // The heights above a failed round may be proposed again.
        let round_offset = self.get_round_offset();
        let parent_height = if round_offset > Round(0) { self.current.height } else { last_height };
        let next_slots = (parent_height.0 + 1..=last_height.max(parent_height).0 + EAGER_HEIGHT_COUNT)
            .map(|height| (Height(height), Round(0)));
        // Without a proposal at the next height, its round is likely to fail.
        let retry_offset = round_offset + u32::from(last_height < self.current.height);
        let current_slots = [round_offset, retry_offset].map(|offset| (self.current.height, offset));
        next_slots.chain(current_slots).any(|(height, round_offset)| {
            let schedule = pipeline.get_chain().predict_schedule(height, self.get_round());
            schedule.is_some_and(|it| it.get_proposer(round_offset) == context.get_own_index())
        })
    }

    fn is_open_slot(&self, slot: &ProposalSlot, parts: &Parts) -> bool {
        let chain = parts.pipeline.get_chain();
        let is_elected =
            |schedule: &Schedule| schedule.get_proposer(slot.round_offset) == parts.context.get_own_index();
        // The prediction is cached, and `register_proposal` admits the proposal by it.
        chain.predict_schedule(slot.height, slot.round).is_some_and(is_elected)
            && self.signer.can_propose(slot.height, slot.round, slot.parent_id)
            && chain.get_child_schedule(slot.get_parent(parts.pipeline)).is_some_and(|it| is_elected(&it))
            && !parts.context.config.is_above_halt_height(slot.height)
    }

    fn find_current_slot(&self, parts: &Parts) -> Option<ProposalSlot> {
        let HeightState { height, ref machine, parent_arrived_at, .. } = self.current;
        let (round, round_offset, parent_id) =
            (machine.get_round(), machine.get_round_offset(), parts.pipeline.get_chain().get_tip_id());
        let slot =
            ProposalSlot { height, round, parent_id, parent_arrived_at, round_offset, branch: Vec::new() };
        let is_open = machine.is_started()
            && machine.get_step() == Step::Propose
            && machine.get_valid_round() < Some(round)
            && machine.get_commit_certificate().is_none()
            && self.is_open_slot(&slot, parts);
        is_open.then_some(slot)
    }

    fn find_early_slot(&self, parts: &Parts) -> Option<ProposalSlot> {
        let branch = self.list_branch(parts);
        let parent = branch.last()?;
        let slot = ProposalSlot {
            height: parent.get_height() + 1,
            round: parent.get_child_round(),
            parent_id: parent.get_id(),
            parent_arrived_at: parts.pipeline.get_arrival_time(BlockKey::from_block(parent))?,
            round_offset: Round(0),
            branch,
        };
        self.is_open_slot(&slot, parts).then_some(slot)
    }

    fn find_draft(&self, slot: &ProposalSlot) -> Option<&ProposalDraft> {
        self.draft.as_ref().filter(|draft| draft.slot == (slot.height, slot.round, slot.parent_id))
    }

    /// Returns the block for `slot`, or `None` until the builder and the fee worker have answered.
    fn poll_draft(
        &mut self,
        slot: &ProposalSlot,
        due_at: MonotonicTime,
        parts: &mut Parts,
    ) -> Option<Arc<Block>> {
        if let Some(draft) = self.find_draft(slot) {
            return draft.block.clone();
        }
        let Parts { context, pipeline, .. } = parts;
        let parent_key = BlockKey { height: slot.height - 1, block_id: slot.parent_id };
        let request = BlockRequest {
            template: self.build_template(slot, pipeline, context)?,
            due_at,
            max_work: pipeline.get_budget().get_work_limit(slot.round_offset),
            checked_ancestors: pipeline.list_checked_blocks(parent_key).into_iter().cloned().collect(),
            fee_ancestors: list_fee_ancestors(&slot.branch, pipeline),
            may_have_new_fee: (pipeline.get_chain().get_tip())
                .is_some_and(|tip| tip.get_metadata().get_parameter_change().is_some()),
        };
        context.push_command(Command::BuildBlock(Box::new(request)));
        self.draft = Some(ProposalDraft { slot: (slot.height, slot.round, slot.parent_id), block: None });
        None
    }

    /// Ignores `block` if a request for another slot has replaced its own.
    pub(crate) fn finish_draft(&mut self, block: Arc<Block>) {
        let header = block.get_header();
        if let Some(draft) =
            self.draft.as_mut().filter(|it| it.slot == (header.height, header.round, header.parent_id))
        {
            draft.block = Some(block);
        }
    }

    /// Lets the fee worker of an upcoming proposer read each ancestor before a draft waits for that.
    pub(crate) fn prepare_fee_check(&mut self, parts: &mut Parts) {
        let branch = self.list_branch(parts);
        if let Some(parent) = branch.iter().rfind(|block| !block.get_transactions().is_empty())
            && self.prepared_parent_id.replace(parent.get_id()) != Some(parent.get_id())
        {
            let job = FeeJob::Preparation(list_fee_ancestors(&branch, parts.pipeline));
            parts.context.push_action(Action::CheckFees(job));
        }
    }

    /// Returns whether this validator complains about each validator, by index.
    fn mark_accused(&self, height: Height, context: &Context) -> Vec<bool> {
        let validators = &context.get_committee().validators;
        let is_faulty = |validator| {
            context.reported.has_complaint(validator, height) || context.is_quarantined(validator)
        };
        let faulty: Vec<_> = validators.iter_indexes().map(is_faulty).collect();
        let faulty_or_slow: Vec<_> = faulty
            .iter()
            .zip(self.speeds.mark_slow())
            .map(|(is_faulty, is_slow)| is_faulty | is_slow)
            .collect();
        // The election skips at most `f`, so a slow validator could otherwise return its turns to a faulty one.
        let accused_count = faulty_or_slow.iter().filter(|is_accused| **is_accused).count();
        if accused_count > validators.get_fault_tolerance() { faulty } else { faulty_or_slow }
    }

    fn build_template(
        &self,
        slot: &ProposalSlot,
        pipeline: &BlockPipeline,
        context: &Context,
    ) -> Option<BlockTemplate> {
        let parent = slot.get_parent(pipeline);
        let is_accused = self.mark_accused(slot.height, context);
        let mut metadata = pipeline.get_chain().build_metadata(
            parent,
            slot.round,
            &context.peers.mark_available(),
            |validator| is_accused[validator.to_usize()],
            |rotation, parent_route| {
                let regions = context.get_committee().validators.group_by_region();
                let delays = (regions.len() <= MAX_ROUTED_REGION_COUNT)
                    .then(|| context.link_delays.build_delay_matrix(&regions))?;
                rotation.choose_route(parent_route, &delays, context.block_interval)
            },
        )?;
        metadata.validator_change = self.pending_change.get_due_change(context);
        let time = parent.map(|parent| parent.get_header().time + MIN_BLOCK_TIME_STEP).unwrap_or_default();
        let ProposalSlot { height, round, parent_id, .. } = *slot;
        let position = BlockPosition { height, round, proposer: context.get_own_index(), parent_id, time };
        Some(BlockTemplate { position, metadata })
    }

    /// Announces a proposal that is now durable, unless its round ended during the fsync.
    pub(super) fn send_own_proposal(
        &mut self,
        signed: SignedProposal,
        encoded: EncodedAnnouncement,
        block: Arc<Block>,
        parts: &mut Parts,
    ) {
        if !self.register_proposal(&signed, parts) {
            return;
        }
        if signed.proposal.valid_round.is_some() {
            self.send_valid_certificate(parts.context.peers.list_connected(), parts.context);
        }
        let round_offset =
            if signed.proposal.height == self.current.height { self.get_round_offset() } else { Round(0) };
        parts.pipeline.send_proposal((signed, encoded, block), round_offset, parts.context);
    }
}
