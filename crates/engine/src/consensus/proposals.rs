//! Admits proposals to the pipeline, and drops them with all that they hold when their round ends.

use jonquil_consensus::Input;
use jonquil_propagation::{BlockKey, PropagationMessage};
use jonquil_types::{Height, Proposal, Round, SignedProposal, ValidatorIndex};

use super::{Consensus, Parts};
use crate::context::Context;
use crate::{Message, Misbehavior};

/// An honest proposer signs at most two for one round; further ones are ignored.
const MAX_PROPOSALS_PER_ROUND: usize = 3;
/// Messages are kept for heights up to this far above the highest certificate.
const MAX_FUTURE_HEIGHTS: u64 = 4;

impl Consensus {
    /// Keeps `message` until `height` begins, unless sync will cover that height or it is implausible.
    pub(super) fn defer_message(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        message: Message,
        context: &Context,
    ) {
        let certified_height = context.get_certified_height();
        if (certified_height..=certified_height + MAX_FUTURE_HEIGHTS).contains(&height) {
            self.future_messages.push_message(from, height, message);
        }
    }

    pub(crate) fn handle_propagation_message(
        &mut self,
        from: ValidatorIndex,
        message: PropagationMessage,
        parts: &mut Parts,
    ) {
        let (height, proposal) = (message.get_height(), message.get_proposal());
        if !parts.context.is_in_epoch(proposal.map_or(height, |signed| signed.proposal.height.min(height))) {
            return;
        }
        if let Some(signed) = proposal {
            self.record_proposal(signed, parts);
        }
        let due_height = parts.context.get_committee().first_height.max(height - 1);
        if due_height > parts.pipeline.get_next_height() {
            return self.defer_message(from, due_height, Message::Propagation(message), parts.context);
        }
        if let Some(signed) = proposal.filter(|signed| self.register_proposal(signed, parts)) {
            parts.pipeline.admit_proposal(signed, parts.mempool, parts.context);
        }
        parts.pipeline.handle_propagation_message(from, message, parts.mempool, parts.context);
    }

    /// Accepts a proposal of the elected proposer for this round, the next round or the next height.
    /// Returns whether it is accepted and new.
    pub(super) fn register_proposal(&mut self, signed: &SignedProposal, parts: &mut Parts) -> bool {
        let (Proposal { height, round, parent_id, .. }, chain) =
            (signed.proposal, parts.pipeline.get_chain());
        let Some(schedule) = chain.get_schedule(height) else { return false };
        let is_early = height > chain.get_next_height();
        let is_current =
            parent_id == chain.get_tip_id() && (self.get_round()..=self.get_round() + 1).contains(&round);
        let proposals = self.proposals.iter().map(|old| &old.proposal);
        let mut same_round = proposals.filter(|old| (old.height, old.round) == (height, round));
        let is_admissible = (if is_early { round == Round(0) } else { is_current })
            && signed.signer == schedule.get_proposer(round)
            && same_round.clone().all(|old| *old != signed.proposal)
            && same_round.clone().count() < MAX_PROPOSALS_PER_ROUND;
        if !is_admissible || parts.pipeline.is_state_stale() {
            return false;
        }
        if same_round.any(|old| old.parent_id == parent_id) {
            self.complaints.add_complaint(signed.signer, height);
            parts.context.quarantine_peer(signed.signer, Misbehavior::ConflictingProposals);
        }
        self.proposals.push(*signed);
        if !is_early {
            self.report_proposal(signed.proposal);
        }
        true
    }

    fn report_proposal(&mut self, Proposal { round, block_id, valid_round, .. }: Proposal) {
        self.current.inputs.push_back(Input::Proposal { round, block_id, valid_round });
    }

    /// At the start of a height, keeps the early proposals whose parent won and voids the others.
    pub(super) fn adopt_early_proposals(&mut self, parts: &mut Parts) {
        let (height, parent_id) = (self.current.height, parts.pipeline.get_chain().get_tip_id());
        self.retain_proposals(|proposal| proposal.height == height && proposal.parent_id == parent_id, parts);
        for signed in self.proposals.clone() {
            self.report_proposal(signed.proposal);
            parts.pipeline.advance_candidate(BlockKey::from_proposal(&signed), parts.mempool, parts.context);
        }
    }

    /// Drops the other proposals, and each block that is no longer needed.
    pub(super) fn retain_proposals(&mut self, keep_proposal: impl Fn(&Proposal) -> bool, parts: &mut Parts) {
        self.proposals.retain(|signed| keep_proposal(&signed.proposal));
        for key in parts.pipeline.retain_blocks(keep_proposal, |key| self.needs_block(key), parts.context) {
            if key.height == self.current.height {
                self.current.machine.forget_block(key.block_id);
            }
        }
    }

    /// Returns the blocks that are proposed in the current round.
    pub(super) fn iter_round_proposals(&self) -> impl Iterator<Item = BlockKey> {
        let position = (self.current.height, self.get_round());
        let proposals =
            self.proposals.iter().filter(move |it| (it.proposal.height, it.proposal.round) == position);
        proposals.map(BlockKey::from_proposal)
    }

    /// Whether the proposer of the current round has signed several proposals for it.
    pub(super) fn has_split_proposal(&self) -> bool {
        self.iter_round_proposals().nth(1).is_some()
    }
}
