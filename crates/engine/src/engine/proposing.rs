//! Decides when this validator proposes, and builds its block.

use std::sync::Arc;

use jonquil_consensus::Step;
use jonquil_mempool::SelectionRequest;
use jonquil_propagation::{EncodedAnnouncement, PropagationAction};
use jonquil_types::limits::MAX_BLOCK_BYTES;
use jonquil_types::{Block, BlockId, BlockPosition, Height, MonotonicTime, Proposal, Round, SignedProposal};

use super::{Engine, Task};
use crate::chain::MIN_BLOCK_TIME_STEP;

/// A proposal that this validator is elected for and has not signed.
struct ProposalSlot {
    height: Height,
    round: Round,
    parent_id: BlockId,
    parent_arrived_at: MonotonicTime,
    /// The parent of an early proposal.
    undecided_parent: Option<Arc<Block>>,
}

impl Engine {
    /// Signs the proposal that is due, if any, and returns whether it did.
    pub(super) fn try_propose(&mut self) -> bool {
        self.current.proposal_due_at = None;
        let Some(slot) = self.find_current_slot().or_else(|| self.find_early_slot()) else { return false };
        let valid_certificate =
            self.current.machine.get_valid_certificate().filter(|_| slot.undecided_parent.is_none());
        let valid_vote = valid_certificate.map(|certificate| certificate.vote);
        let valid_block =
            valid_vote.and_then(|vote| self.get_candidate_block(vote.ballot.get_block_id()?)).cloned();
        let mut due_at = self.compute_due_time(&slot);
        if valid_vote.is_some() && valid_block.is_none() {
            // Its prevoters may all have crashed before they stored it, so the fetch may never end.
            let timeout = self.config.consensus.get_timeout(Step::Propose, slot.round);
            due_at = due_at.max(self.current.propose_deadline - timeout / 2);
        }
        if due_at > self.now.monotonic {
            self.current.proposal_due_at = Some(due_at);
            return false;
        }
        let valid_round = valid_block.as_ref().and(valid_vote).map(|vote| vote.round);
        let Some(block) = valid_block.or_else(|| self.build_block(&slot).map(Arc::new)) else { return false };
        let encoded = self.propagator.encode_announcement(block.clone(), &self.mempool);
        let proposal = Proposal {
            height: slot.height,
            round: slot.round,
            parent_id: slot.parent_id,
            block_id: block.get_id(),
            valid_round,
            announcement: encoded.get_commitment(),
        };
        self.signer.sign_proposal(proposal, encoded, block, self.block_log.last_commit);
        true
    }

    fn is_open_slot(&self, height: Height, round: Round, parent_id: BlockId) -> bool {
        self.chain.get_schedule(height).is_some_and(|schedule| schedule.get_proposer(round) == self.own_index)
            && self.signer.can_propose(height, round, parent_id)
            && !self.config.is_above_halt_height(height)
    }

    fn find_current_slot(&self) -> Option<ProposalSlot> {
        let machine = &self.current.machine;
        let (height, round, parent_id) =
            (self.chain.get_next_height(), machine.get_round(), self.chain.get_tip_id());
        let is_open = machine.is_started()
            && machine.get_step() == Step::Propose
            && machine.get_valid_round() < Some(round)
            && self.get_certified_height() < height
            && self.is_open_slot(height, round, parent_id);
        let parent_arrived_at = self.current.parent_arrived_at;
        is_open.then_some(ProposalSlot {
            height,
            round,
            parent_id,
            parent_arrived_at,
            undecided_parent: None,
        })
    }

    fn find_early_slot(&self) -> Option<ProposalSlot> {
        let parent_id = self.current.precommitted_block_id.filter(|_| self.config.consensus.pipelining)?;
        let (height, round) = (self.chain.get_next_height() + 1, Round(0));
        if !self.is_open_slot(height, round, parent_id) {
            return None;
        }
        let parent = self.candidates.get(&(height - 1, parent_id))?;
        // After a change, the next set elects the proposer.
        let undecided_parent =
            Some(parent.block.clone().filter(|block| block.get_metadata().validator_change.is_none())?);
        Some(ProposalSlot {
            height,
            round,
            parent_id,
            parent_arrived_at: parent.arrived_at,
            undecided_parent,
        })
    }

    /// One interval after the parent's time, and no later than one interval after the parent's
    /// arrival, so that a false block time cannot delay the proposal.
    fn compute_due_time(&self, slot: &ProposalSlot) -> MonotonicTime {
        let latest = slot.parent_arrived_at + self.block_interval;
        let Some(parent) = slot.undecided_parent.as_deref().or(self.chain.get_tip()) else { return latest };
        latest.min(self.now.monotonic + (parent.get_header().time + self.block_interval - self.now.wall))
    }

    fn build_block(&mut self, slot: &ProposalSlot) -> Option<Block> {
        let uncommitted_parent = slot.undecided_parent.as_deref();
        let parent = uncommitted_parent.or(self.chain.get_tip());
        let has_complaint = |validator| {
            self.complaints.has_complaint(validator, slot.height) || self.is_quarantined(validator)
        };
        let mut metadata = self.chain.build_metadata(parent, slot.round, has_complaint)?;
        metadata.validator_change = self.pending_change.as_ref().map(|pending| pending.signed.clone());
        let earliest_time = parent.map(|parent| parent.get_header().time + MIN_BLOCK_TIME_STEP);
        let time = self.now.wall.max(earliest_time.unwrap_or_default());
        let request = SelectionRequest {
            block_time: time,
            max_count: self.block_budget.get_transaction_limit(slot.round),
            max_bytes: MAX_BLOCK_BYTES,
            uncommitted_parent,
        };
        let transactions = self.mempool.select_transactions(request, self.now);
        let ProposalSlot { height, round, parent_id, .. } = *slot;
        Some(Block::new(
            BlockPosition { height, round, proposer: self.own_index, parent_id, time },
            metadata,
            transactions,
        ))
    }

    /// Announces a proposal that is now durable, unless its round ended during the fsync.
    pub(super) fn send_own_proposal(
        &mut self,
        signed: SignedProposal,
        encoded: EncodedAnnouncement,
        block: Arc<Block>,
    ) {
        if !self.register_proposal(&signed) {
            return;
        }
        if signed.proposal.valid_round.is_some() {
            self.send_valid_certificate(self.peers.list_connected());
        }
        self.call_propagator(|propagator, context| propagator.send_proposal(signed, encoded, context));
        // Behind the shards: validation must not delay them.
        self.tasks.push_back(Task::Propagation(PropagationAction::BlockReady(block)));
    }
}
