//! Admits proposals to the propagator, and drops them with all that they hold when their round ends.

use jonquil_consensus::Input;
use jonquil_propagation::{Context, PropagationAction, PropagationMessage, Propagator};
use jonquil_types::{
    BlockId, Certificate, Height, MonotonicTime, Proposal, Round, SignedProposal, SignedVote, ValidatorIndex,
};

use super::{Engine, Task};
use crate::{Action, Message, Misbehavior, TransactionSource};

/// An honest proposer signs at most two for one round; further ones are ignored.
const MAX_PROPOSALS_PER_ROUND: usize = 3;
/// Messages are kept for heights up to this far above the highest certificate.
const MAX_FUTURE_HEIGHTS: u64 = 4;

impl Engine {
    pub(super) fn call_propagator(&mut self, call: impl FnOnce(&mut Propagator, &mut Context<'_>)) {
        if !self.is_participating() {
            return;
        }
        let mut actions = Vec::new();
        let reachable = self.peers.get_reachable();
        let mut context =
            Context { now: self.now, mempool: &mut self.mempool, reachable, actions: &mut actions };
        call(&mut self.propagator, &mut context);
        self.tasks.extend(actions.into_iter().map(Task::Propagation));
    }

    /// Keeps `message` until `height` begins, unless sync will cover that height or it is implausible.
    pub(super) fn defer_message(&mut self, from: ValidatorIndex, height: Height, message: Message) {
        let certified_height = self.get_certified_height();
        if (certified_height..=certified_height + MAX_FUTURE_HEIGHTS).contains(&height) {
            self.future_messages.push_message(from, height, message);
        }
    }

    pub(super) fn handle_propagation_message(&mut self, from: ValidatorIndex, message: PropagationMessage) {
        let height = message.get_height();
        if !self
            .is_in_epoch(message.get_proposal().map_or(height, |signed| signed.proposal.height.min(height)))
        {
            return;
        }
        if let Some(signed) = message.get_proposal() {
            self.record_proposal(signed);
        }
        let due_height = self.committee.first_height.max(height - 1);
        if due_height > self.chain.get_next_height() {
            return self.defer_message(from, due_height, Message::Propagation(message));
        }
        if let Some(signed) = message.get_proposal().filter(|signed| self.register_proposal(signed)) {
            self.call_propagator(|propagator, context| propagator.admit_proposal(signed, context));
        }
        self.call_propagator(|propagator, context| propagator.handle_message(from, message, context));
    }

    /// Accepts a proposal of the elected proposer for this round, the next round or the next height.
    /// Returns whether it is accepted and new.
    pub(super) fn register_proposal(&mut self, signed: &SignedProposal) -> bool {
        let Proposal { height, round, parent_id, block_id, .. } = signed.proposal;
        let Some(schedule) = self.chain.get_schedule(height) else { return false };
        let is_early = height > self.chain.get_next_height();
        let current_round = self.current.machine.get_round();
        let is_current =
            parent_id == self.chain.get_tip_id() && (current_round..=current_round + 1).contains(&round);
        let rivals =
            self.proposals.iter().filter(|old| (old.proposal.height, old.proposal.round) == (height, round));
        let is_admissible = (if is_early { round == Round(0) } else { is_current })
            && signed.signer == schedule.get_proposer(round)
            && rivals.clone().all(|old| old.proposal != signed.proposal)
            && rivals.count() < MAX_PROPOSALS_PER_ROUND;
        if !is_admissible || self.is_state_stale() {
            return false;
        }
        let is_conflicting = |old: &SignedProposal| {
            (old.proposal.height, old.proposal.round, old.proposal.parent_id) == (height, round, parent_id)
        };
        if self.proposals.iter().any(is_conflicting) {
            self.complaints.add_complaint(signed.signer, height);
            self.quarantine_peer(signed.signer, Misbehavior::ConflictingProposals);
        }
        self.proposals.push(*signed);
        let arrival_time = self.now.wall;
        self.track_candidate(height, block_id).timeline.first_shard_at.get_or_insert(arrival_time);
        if !is_early {
            self.report_proposal(signed.proposal);
        }
        true
    }

    fn report_proposal(&mut self, Proposal { round, block_id, valid_round, .. }: Proposal) {
        self.push_input(Input::Proposal { round, block_id, valid_round });
    }

    /// At the start of a height, keeps the early proposals whose parent won and voids the others.
    pub(super) fn adopt_early_proposals(&mut self) {
        let (height, parent_id) = (self.chain.get_next_height(), self.chain.get_tip_id());
        self.retain_proposals(|proposal| proposal.height == height && proposal.parent_id == parent_id);
        for signed in self.proposals.clone() {
            self.report_proposal(signed.proposal);
            self.report_status(signed.proposal.block_id);
            self.advance_candidate(signed.proposal.block_id);
        }
    }

    pub(super) fn discard_failed_proposals(&mut self) {
        let position = (self.chain.get_next_height(), self.current.machine.get_round());
        self.retain_proposals(|proposal| (proposal.height, proposal.round) >= position);
    }

    /// Drops the other proposals, and the reconstruction and overlay of each block that is no longer needed.
    pub(super) fn retain_proposals(&mut self, keep_proposal: impl Fn(&Proposal) -> bool) {
        self.proposals.retain(|signed| keep_proposal(&signed.proposal));
        let machine = &self.current.machine;
        self.propagator.retain_proposals(keep_proposal, |block_id| machine.needs_block(block_id));
        let next_height = self.chain.get_next_height();
        let is_needed = |&(height, block_id): &(Height, BlockId)| {
            height == next_height && machine.needs_block(block_id)
                || self
                    .proposals
                    .iter()
                    .any(|it| (it.proposal.height, it.proposal.block_id) == (height, block_id))
        };
        let unneeded: Vec<_> = self.candidates.keys().copied().filter(|key| !is_needed(key)).collect();
        unneeded.into_iter().for_each(|key| self.discard_candidate(key));
    }

    pub(super) fn find_proposal(&self, round: Round) -> Option<Proposal> {
        let position = (self.chain.get_next_height(), round);
        self.proposals.iter().map(|signed| signed.proposal).find(|it| (it.height, it.round) == position)
    }

    /// Whether the proposer of the current round has signed several proposals for it.
    pub(super) fn has_split_proposal(&self) -> bool {
        let position = (self.chain.get_next_height(), self.current.machine.get_round());
        let mut rivals =
            self.proposals.iter().filter(|it| (it.proposal.height, it.proposal.round) == position);
        rivals.nth(1).is_some()
    }

    /// Returns when the block of an admitted proposal last came closer to a verdict.
    pub(super) fn get_last_progress(&self, block_id: BlockId) -> MonotonicTime {
        let candidate = self.candidates.get(&(self.chain.get_next_height(), block_id));
        let own_progress =
            candidate.map(|it| if it.block.is_some() { self.now.monotonic } else { it.arrived_at });
        own_progress.max(self.propagator.get_last_progress(block_id)).unwrap_or_default()
    }

    /// A vote for a block shows that its signer holds the block.
    pub(super) fn record_holder(&mut self, SignedVote { vote, signer, .. }: SignedVote) {
        let current_round = self.current.machine.get_round();
        if let Some(block_id) = vote.ballot.get_block_id()
            && signer != self.own_index
            && (current_round..=current_round + 1).contains(&vote.round)
        {
            self.call_propagator(|it, context| {
                it.add_holder(vote.height, vote.round, block_id, signer, context)
            });
        }
    }

    /// Fetches the block of `certificate` whatever happened to its proposal.
    pub(super) fn require_certified_block(&mut self, certificate: &Certificate) {
        let (height, time) = (certificate.vote.height, self.now.wall);
        let Some(block_id) = certificate.vote.ballot.get_block_id() else { return };
        let candidate = self.track_candidate(height, block_id);
        if certificate.get_decision().is_none() {
            candidate.timeline.prevote_quorum_at = Some(time);
        }
        if candidate.block.is_some() {
            return self.advance_candidate(block_id);
        }
        if self
            .tasks
            .iter()
            .any(|task| matches!(task, Task::InsertBlock(block) if block.get_id() == block_id))
        {
            return;
        }
        let holders = certificate.iter_signers().filter(|signer| *signer != self.own_index).collect();
        self.call_propagator(|propagator, context| {
            propagator.require_block(height, block_id, holders, context)
        });
    }

    pub(super) fn handle_propagation_action(&mut self, action: PropagationAction) {
        match action {
            PropagationAction::Send { to, message } => self.send_message(to, Message::Propagation(message)),
            PropagationAction::VerifyTransactions { block_id, transactions } => {
                self.update_work_timer(block_id, |timer, now| timer.begin_job(now));
                let source = TransactionSource::Repair { block_id };
                self.actions.push(Action::VerifyTransactions { source, transactions });
            }
            PropagationAction::AnnouncementDecoded { block_id } => {
                for (_, candidate) in self.candidates.iter_mut().filter(|(key, _)| key.1 == block_id) {
                    candidate.timeline.decoded_at.get_or_insert(self.now.wall);
                }
            }
            PropagationAction::BlockReady(block) => self.attach_block(block),
            PropagationAction::BlockInvalid { height, block_id } => self.reject_candidate(height, block_id),
        }
    }
}
