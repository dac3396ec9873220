//! Admits proposals to the pipeline, and drops them with all that they hold when their round ends.

use std::ops::RangeInclusive;

use jonquil_consensus::Input;
use jonquil_propagation::{BlockKey, PropagationMessage};
use jonquil_types::{Height, Proposal, Round, SignedProposal, ValidatorIndex};

use super::misbehavior::is_conflicting_pair;
use super::{Consensus, Parts};
use crate::Message;
use crate::future_messages::MAX_DEFERRED_WINDOWS;
use crate::ingress::Command;

/// An honest proposer signs at most two for one round; further ones are ignored.
const MAX_PROPOSALS_PER_ROUND: usize = 3;
/// Rounds with admitted proposals at one later height. A proposal for a higher round displaces the lowest.
const MAX_EARLY_ROUND_COUNT: u32 = 2;

impl Consensus {
    /// Returns whether `height` is above the window. The message is then kept until the window reaches it, unless
    /// sync will cover that height or it is implausible.
    pub(super) fn defer_message(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        build_message: impl FnOnce() -> Message,
        Parts { context, pipeline, .. }: &Parts,
    ) -> bool {
        let due_height = context.get_committee().first_height.max(height - (context.height_window - 1));
        let is_deferred = due_height > pipeline.get_next_height();
        if is_deferred
            && height.0.abs_diff(context.get_certified_height().0)
                <= MAX_DEFERRED_WINDOWS * context.height_window
        {
            self.future_messages.push_message(from, due_height, build_message());
        }
        is_deferred
    }

    /// Returns the rounds in which an honest validator may now propose or vote for a block at `height`. A later
    /// height inherits the round in which the block of the next height was built.
    pub(super) fn get_plausible_rounds(&self, height: Height) -> RangeInclusive<Round> {
        let machine = &self.current.machine;
        (if height > self.current.height { machine.get_first_round() } else { machine.get_round() })
            ..=machine.get_round() + 1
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
        if self.defer_message(from, height, || Message::Propagation(message.clone()), parts) {
            return;
        }
        if let Some(signed) = proposal {
            if self.register_proposal(signed, parts) {
                parts.pipeline.admit_proposal(signed, parts.context);
            } else if height > self.current.height && !self.proposals.contains(signed) {
                // The others may have committed more, and failed a round there. Each commit can reveal its proposers.
                let is_retry = signed.proposal.round > self.current.machine.get_first_round();
                let due_height = if is_retry { self.current.height + 1 } else { height };
                return self.future_messages.push_message(from, due_height, Message::Propagation(message));
            }
        }
        parts.pipeline.handle_propagation_message(from, message, parts.context);
    }

    /// Accepts a proposal of the elected proposer for a plausible round. Returns whether it is accepted and new.
    pub(super) fn register_proposal(&mut self, signed: &SignedProposal, parts: &mut Parts) -> bool {
        let (Proposal { height, round, parent_id, .. }, chain) =
            (signed.proposal, parts.pipeline.get_chain());
        let is_early = height > chain.get_next_height();
        let first_round = if is_early { round } else { self.current.machine.get_first_round() };
        let mut same_height =
            self.proposals.iter().map(|old| &old.proposal).filter(|old| old.height == height);
        let same_round = same_height.clone().filter(|old| old.round == round);
        let is_admissible = self.get_plausible_rounds(height).contains(&round)
            && if is_early {
                same_height.all(|old| old.round < round + MAX_EARLY_ROUND_COUNT)
            } else {
                parent_id == chain.get_tip_id()
            }
            && same_round.clone().all(|old| *old != signed.proposal)
            && same_round.clone().count() < MAX_PROPOSALS_PER_ROUND - usize::from(is_early)
            && chain
                .predict_schedule(height, round)
                .is_some_and(|it| it.get_proposer(round - first_round.0) == signed.signer);
        if !is_admissible || parts.pipeline.is_state_stale() {
            return false;
        }
        if let Some(old) = self.proposals.iter().find(|old| is_conflicting_pair(old, signed)) {
            self.handle_proposal_evidence([*old, *signed], parts.context);
        }
        self.proposals.push(*signed);
        if is_early {
            self.retain_proposals(
                |old| old.height != height || old.round + MAX_EARLY_ROUND_COUNT > round,
                parts,
            );
        } else {
            self.report_proposal(signed.proposal);
        }
        true
    }

    fn report_proposal(&mut self, Proposal { round, block_id, valid_round, .. }: Proposal) {
        self.current.inputs.push_back(Input::Proposal { round, block_id, valid_round });
    }

    /// At the start of a height, reports its early proposals whose parent won, and voids the others. It also voids
    /// the later proposals of validators that the new tip does not elect, so each round has proposals of one signer.
    pub(super) fn adopt_early_proposals(&mut self, parts: &mut Parts) {
        let (height, parent_id) = (self.current.height, parts.pipeline.get_chain().get_tip_id());
        let first_round = parts.pipeline.get_chain().get_first_round(parts.pipeline.get_chain().get_tip());
        let is_elected = |signed: &SignedProposal| {
            let schedule =
                parts.pipeline.get_chain().predict_schedule(signed.proposal.height, signed.proposal.round);
            schedule.is_some_and(|it| it.get_proposer(Round(0)) == signed.signer)
        };
        let unelected =
            Vec::from_iter(self.proposals.iter().filter(|it| !is_elected(it)).map(|it| it.proposal));
        self.retain_proposals(
            |it| {
                (it.height > height
                    || (it.height, it.round, it.parent_id) == (height, first_round, parent_id))
                    && !unelected.contains(it)
            },
            parts,
        );
        for signed in self.proposals.clone().into_iter().filter(|signed| signed.proposal.height == height) {
            self.report_proposal(signed.proposal);
        }
    }

    /// Drops the other proposals, and each block that is no longer needed.
    pub(super) fn retain_proposals(&mut self, keep_proposal: impl Fn(&Proposal) -> bool, parts: &mut Parts) {
        for signed in self.proposals.iter().filter(|it| it.proposal.height == self.current.height) {
            // The record suspends this proposer too, but in a small set for only a few seconds.
            let has_failed = (self.current.machine.get_first_round()..self.current.machine.get_round())
                .contains(&signed.proposal.round);
            let (proposer, height) = (signed.signer, self.current.height);
            if has_failed && parts.pipeline.get_block(BlockKey::from_proposal(signed)).is_none() {
                parts.context.push_command(Command::AddComplaint { proposer, height });
            } else if has_failed && self.is_proposal_rejected(signed.proposal.round, parts.context) {
                parts.context.push_command(Command::RecordRejectedProposal { proposer, height });
            }
        }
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
