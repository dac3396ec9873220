//! Voting above the next height, on blocks whose parents are undecided. `docs/protocol.md` states the rules.
//!
//! There a validator votes only for a block, and only in the round that its height inherits from the parent. The
//! round machine of such a height only counts votes. Once the parent commits, it resumes from the signed votes.

use std::sync::Arc;

use jonquil_consensus::{BlockStatus, Input};
use jonquil_propagation::BlockKey;
use jonquil_types::{Ballot, Block, BlockId, Certificate, Decision, Round, SignedProposal, SignedVote, Vote};

use super::{Consensus, HeightState, Parts};
use crate::pipeline::BlockPipeline;

/// Returns the block of `key` if it is valid and has the parent `parent_id`.
fn find_valid_child(pipeline: &BlockPipeline, key: BlockKey, parent_id: BlockId) -> Option<&Arc<Block>> {
    pipeline.get_valid_block(key).filter(|block| block.get_header().parent_id == parent_id)
}

impl Consensus {
    /// Returns the undecided blocks, from a child of the tip upward, on which this validator may build or vote.
    pub(super) fn list_branch(&self, Parts { pipeline, .. }: &Parts) -> Vec<Arc<Block>> {
        let mut branch: Vec<Arc<Block>> = Vec::new();
        // A vote above the bound of a rollback would tell an operator too early that this validator counts again.
        let is_bounded = self.current.height <= self.signer.get_state().vote_bound;
        if is_bounded || !self.current.machine.is_started() {
            return branch;
        }
        for state in self.iter_heights().take(self.later.len()) {
            let parent_id = branch.last().map_or(pipeline.get_chain().get_tip_id(), |parent| parent.get_id());
            let mut blocks =
                self.iter_supported_keys(state).filter_map(|key| find_valid_child(pipeline, key, parent_id));
            // After a change, the next set elects the proposer and votes.
            match blocks.next().filter(|block| block.get_metadata().validator_change.is_none()) {
                Some(block) => branch.push(block.clone()),
                None => break,
            }
        }
        branch
    }

    /// Returns the decided block, then the blocks with a prevote quorum or an own vote in the present round.
    fn iter_supported_keys(&self, state: &HeightState) -> impl Iterator<Item = BlockKey> {
        let quorum = state.machine.get_valid_certificate().map(|certificate| certificate.vote);
        let own_votes = self.signer.get_state().iter_votes(state.height).map(|signed| signed.vote);
        let votes =
            quorum.into_iter().chain(own_votes).filter(|vote| vote.round == state.machine.get_round());
        let decision = state.machine.get_commit_certificate().map(|certificate| certificate.vote);
        decision.into_iter().chain(votes).filter_map(|vote| BlockKey::from_vote(&vote))
    }

    /// Signs one vote above the next height or moves one height to its round, and returns whether it did.
    pub(super) fn advance_later_heights(&mut self, parts: &mut Parts) -> bool {
        for (index, parent) in self.list_branch(parts).iter().enumerate() {
            let (state, round) =
                (&self.later[index], parts.pipeline.get_chain().get_first_round(Some(parent)));
            if state.machine.get_round() != round {
                self.apply_later_input(state.height, Input::ExpectRound(round), parts);
                return true;
            }
            let prevote = self.find_early_prevote(state, parent, parts.pipeline).map(|vote| (vote, None));
            if let Some((vote, quorum)) =
                prevote.or_else(|| self.find_early_precommit(state, parent, parts.pipeline))
                && self.cast_vote(vote, quorum, parts)
            {
                return true;
            }
        }
        false
    }

    /// A lock forbids every other block here. Only the round machine can release it for a later quorum.
    fn can_vote_early(&self, vote: &Vote) -> bool {
        let lock = self.signer.get_state().get_lock(vote.height);
        self.signer.can_vote(vote)
            && lock.is_none_or(|lock| Some(lock.decision.block_id) == vote.ballot.get_block_id())
    }

    fn find_early_prevote(
        &self,
        state: &HeightState,
        parent: &Block,
        pipeline: &BlockPipeline,
    ) -> Option<Vote> {
        let (height, round) = (state.height, state.machine.get_round());
        // The signatures of a decided block may be unchecked.
        if state.machine.get_commit_certificate().is_some() {
            return None;
        }
        let find_proposed_key = || {
            let position = (height, round, parent.get_id(), None);
            let signed = self.proposals.iter().find(|SignedProposal { proposal: it, .. }| {
                (it.height, it.round, it.parent_id, it.valid_round) == position
            })?;
            let key = state.get_key(signed.proposal.block_id);
            // The signer was admitted by a prediction, but the header is checked against the parent.
            pipeline.get_block(key).filter(|block| block.get_header().proposer == signed.signer)?;
            matches!(pipeline.get_status(key)?, BlockStatus::Valid { fresh_round, .. } if fresh_round == Some(round)).then_some(key)
        };
        let key = find_quorum(state, round).map(|(key, _)| key).or_else(find_proposed_key)?;
        let vote = Vote { height, round, ballot: Ballot::Prevote(Some(key.block_id)) };
        (self.can_vote_early(&vote) && find_valid_child(pipeline, key, parent.get_id()).is_some())
            .then_some(vote)
    }

    /// The precommit needs an own precommit for the parent in the same round. A certificate then shows that more
    /// than `f` honest validators are locked on each undecided ancestor, so no other can commit.
    fn find_early_precommit(
        &self,
        state: &HeightState,
        parent: &Block,
        pipeline: &BlockPipeline,
    ) -> Option<(Vote, Option<Certificate>)> {
        let (height, round) = (state.height, state.machine.get_round());
        // A lock does not suffice, because `recover vote-log` adopts the locks of other validators.
        self.signer.get_state().iter_votes(parent.get_height()).find(|SignedVote { vote, .. }| {
            matches!(vote.ballot, Ballot::Precommit(Some(it)) if it.block_id == parent.get_id())
                && vote.round == round
        })?;
        let (key, quorum) = find_quorum(state, round)?;
        // The certificate of a change must prove that all heights below it are committed.
        find_valid_child(pipeline, key, parent.get_id())
            .filter(|block| block.get_metadata().validator_change.is_none())?;
        let BlockStatus::Valid { result_hash, .. } = pipeline.get_status(key)? else { return None };
        let decision = Decision { block_id: key.block_id, result_hash: result_hash? };
        let vote = Vote { height, round, ballot: Ballot::Precommit(Some(decision)) };
        self.can_vote_early(&vote).then(|| (vote, Some(quorum.clone())))
    }
}

fn find_quorum(state: &HeightState, round: Round) -> Option<(BlockKey, &Certificate)> {
    let certificate =
        state.machine.get_valid_certificate().filter(|certificate| certificate.vote.round == round)?;
    Some((BlockKey::from_vote(&certificate.vote)?, certificate))
}
