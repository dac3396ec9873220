//! The rules of an honest validator. Each names the function of the implementation that it models.

use super::{
    BlockId, HeightRecord, Lock, MAX_HEIGHT_COUNT, SectionWeakening, State, StreamingModel, Validator, Vote,
    VoteKind, Weakening,
};
use crate::HONEST_QUORUM;

impl StreamingModel {
    /// Models `Signer::can_vote`, and the rule of the vote's height.
    pub(super) fn can_vote(&self, state: &State, validator: &Validator, vote: Vote) -> bool {
        let header = self.tree.get_header(vote.block);
        let (record, committed_height) =
            (validator.get_record(header.height), self.tree.get_height(validator.tip));
        let window = committed_height + 1..=committed_height + self.parameters.height_window;
        if !window.contains(&header.height) {
            return false;
        }
        if !self.has_position(vote) {
            return !record.has_section_prevote;
        }
        if record.position >= Some(vote.get_position()) {
            return false;
        }
        if vote.is_for_section {
            return true;
        }
        if vote.kind == VoteKind::Prevote && self.is_section_round(validator, vote) {
            return false;
        }
        let has_other_result =
            |lock: Lock| lock.block == vote.block && lock.result.is_some_and(|result| result != vote.result);
        let is_precommit = vote.kind == VoteKind::Precommit;
        if is_precommit
            && (!state.has_quorum(vote.block, vote.round) || record.lock.is_some_and(has_other_result))
        {
            return false;
        }
        if header.height > committed_height + 1 {
            return self.can_vote_early(state, validator, vote);
        }
        header.parent == validator.tip && (is_precommit || self.can_prevote(state, record.lock, vote))
    }

    /// Models `RoundMachine::judge_proposal`. The quorum that releases a lock may be for an orphaned block.
    fn can_prevote(&self, state: &State, lock: Option<Lock>, vote: Vote) -> bool {
        let (header, valid_round) =
            (self.tree.get_header(vote.block), state.find_valid_round(vote.block, vote.round));
        let is_released = |lock: Lock| {
            self.tree.iter_blocks().any(|(other, other_header)| {
                (other_header.height, other_header.epoch) == (header.height, header.epoch)
                    && other != lock.block
                    && state.find_valid_round(other, vote.round) > Some(lock.round)
            })
        };
        let overrides_lock = |lock: Lock| {
            valid_round > Some(lock.round)
                || valid_round == Some(lock.round) && self.does_equal_round_override_lock(vote.epoch)
        };
        (header.round == vote.round && header.section.is_none() || valid_round.is_some())
            && lock.is_none_or(|lock| lock.block == vote.block || overrides_lock(lock) || is_released(lock))
    }

    /// Models `Consensus::advance_later_heights`.
    fn can_vote_early(&self, state: &State, validator: &Validator, vote: Vote) -> bool {
        let header = self.tree.get_header(vote.block);
        vote.round == self.tree.get_child_round(header.parent)
            && (vote.kind == VoteKind::Precommit || header.section.is_none())
            && validator.get_record(header.height).lock.is_none_or(|lock| lock.block == vote.block)
            && self.supports_branch(state, validator, header.parent)
            && (vote.kind == VoteKind::Prevote || self.can_precommit_early(validator, vote))
    }

    /// Models `Consensus::list_branch`, but also accepts a prevote or a quorum of an earlier round.
    fn supports_branch(&self, state: &State, validator: &Validator, last_block: Option<BlockId>) -> bool {
        last_block == validator.tip
            || last_block.is_some_and(|block| {
                let header = self.tree.get_header(block);
                let is_prevoted = validator.get_record(header.height).prevoted_block == Some(block);
                (is_prevoted || state.quorum_rounds[usize::from(block)] != 0)
                    && (!header.has_change || self.has_weakening(Weakening::VoteAboveUndecidedChange))
                    && self.supports_branch(state, validator, header.parent)
            })
    }

    /// Models `Consensus::find_early_precommit`.
    fn can_precommit_early(&self, validator: &Validator, vote: Vote) -> bool {
        let header = self.tree.get_header(vote.block);
        let parent_record = validator.get_record(header.height - 1);
        let parent_lock = parent_record.lock.filter(|lock| Some(lock.block) == header.parent);
        let has_parent_vote = match self.parameters.weakening {
            Some(Weakening::ParentIsOnlyPrevoted) => parent_record.prevoted_block == header.parent,
            Some(Weakening::ParentIsOnlyCertified) => true,
            Some(Weakening::ParentIsPrecommittedInAnyRound) => parent_lock.is_some(),
            Some(Weakening::AdoptedLockCountsAsPrecommit) => {
                parent_lock.is_some_and(|lock| lock.round == vote.round)
            }
            _ => parent_lock.is_some_and(|lock| lock.round == vote.round && !lock.is_adopted),
        };
        has_parent_vote && (!header.has_change || self.has_weakening(Weakening::ChangeIsPrecommittedEarly))
    }

    /// Models `Signer::sign_vote`, and sends the vote.
    pub(super) fn cast_vote(&self, state: &mut State, index: usize, vote: Vote) {
        let (header, validator) = (self.tree.get_header(vote.block), &mut state.validators[index]);
        if !self.has_position(vote) {
            validator.get_record_mut(header.height).has_section_prevote = true;
            return self.count_vote(state, index, vote);
        }
        let leaves_round =
            validator.get_record(header.height).position.is_some_and(|(_, round, _)| round < vote.round);
        if leaves_round && self.has_weakening(Weakening::RoundChangeForgetsDescendants) {
            validator.records[usize::from(header.height)..].fill(HeightRecord::default());
        }
        let omits_result =
            header.parent != validator.tip && self.has_weakening(Weakening::EarlyLockOmitsResult);
        let (record, position) = (validator.get_record_mut(header.height), Some(vote.get_position()));
        record.position = position;
        match vote.kind {
            VoteKind::Prevote if vote.is_for_section => record.prevoted_block = None,
            VoteKind::Prevote => {
                record.prevoted_block = Some(vote.block);
                record.has_section_prevote &= !self.has_section_weakening(SectionWeakening::PrevoteIsErased);
            }
            VoteKind::Precommit => {
                let result = (!omits_result).then_some(vote.result);
                let has_section = !self.has_section_weakening(SectionWeakening::LockOmitsSection);
                record.lock = Some(Lock {
                    round: vote.round,
                    block: vote.block,
                    result,
                    is_adopted: false,
                    has_section,
                });
            }
        }
        // Nothing reads the prevote of the last height, so omitting it merges equivalent states.
        record.prevoted_block.take_if(|_| header.height == self.get_last_height());
        let sent_position = &mut validator.sent_positions[usize::from(header.height - 1)];
        state.has_second_vote |= position <= *sent_position;
        *sent_position = position.max(*sent_position);
        self.count_vote(state, index, vote);
    }

    /// Models `Signer::record_commit`.
    pub(super) fn commit_block(&self, validator: &mut Validator, block: BlockId) {
        let header = self.tree.get_header(block);
        let old_record = std::mem::take(validator.get_record_mut(header.height));
        (validator.tip, validator.sent_positions[usize::from(header.height - 1)]) = (Some(block), None);
        let forgets_votes = header.has_change && !self.has_weakening(Weakening::OldEpochVotesAreKept)
            || old_record.prevoted_block.is_some_and(|prevoted| prevoted != block)
                && self.has_weakening(Weakening::RoundsRestartAtZero);
        if forgets_votes {
            validator.records = Default::default();
        } else if !self.has_weakening(Weakening::OrphanedLockIsKept) {
            self.release_orphaned_locks(validator);
        }
    }

    /// Models `SigningState::record_commit`, which also runs for the tip at each start.
    pub(super) fn release_orphaned_locks(&self, validator: &mut Validator) {
        let Some(tip) = validator.tip else { return };
        for record in &mut validator.records {
            record.lock.take_if(|lock| self.tree.iter_branch(Some(lock.block)).all(|block| block != tip));
        }
    }

    /// Models `Context::get_proven_height`, for a validator that is shown the highest certificate.
    pub(super) fn get_proven_height(&self, state: &State) -> u8 {
        let Some(block) = self.find_highest_certified_block(state) else { return 0 };
        match self.tree.get_header(block) {
            header if header.has_change => header.height,
            header if self.has_weakening(Weakening::CertificateDecidesParent) => header.height - 1,
            header => header.height.saturating_sub(self.parameters.height_window),
        }
    }

    /// Models `Peers::record_vote`: whether a peer that received all votes of `validator`, and then `vote`,
    /// returns `vote` in its handshake answer. A validator that sees it abstains, as the recovery model shows.
    pub(super) fn is_in_answer(&self, validator: &Validator, vote: Vote) -> bool {
        let height_count =
            if self.has_weakening(Weakening::AnswerHoldsOneVote) { 1 } else { self.parameters.height_window };
        let displacing_height = self.tree.get_header(vote.block).height + height_count;
        validator.sent_positions.iter().skip(usize::from(displacing_height - 1)).all(Option::is_none)
    }

    /// Returns the records with which `validator` restarts.
    pub(super) fn read_vote_log(&self, validator: &Validator) -> [HeightRecord; MAX_HEIGHT_COUNT] {
        let mut records = validator.records;
        if self.has_weakening(Weakening::LogHoldsOneHeight) {
            let highest_index = records.iter().rposition(|record| record.position.is_some()).unwrap_or(0);
            records[..highest_index].fill(HeightRecord::default());
        }
        records
    }

    /// Adds `vote` to the pending votes, and replaces those that form a quorum with their certificate.
    fn count_vote(&self, state: &mut State, index: usize, vote: Vote) {
        let (block, pending_votes) = (usize::from(vote.block), &mut state.validators[index].pending_votes);
        if let Err(insertion_index) = pending_votes.binary_search(&vote) {
            pending_votes.insert(insertion_index, vote);
        }
        let is_quorum =
            state.validators.iter().filter(|it| it.pending_votes.contains(&vote)).count() >= HONEST_QUORUM;
        let has_certificate = match vote.kind {
            VoteKind::Prevote if vote.is_for_section => {
                if is_quorum {
                    self.record_section_certificate(state, vote);
                }
                is_quorum
            }
            VoteKind::Prevote => {
                state.quorum_rounds[block] |= u8::from(is_quorum) << vote.round;
                state.has_quorum(vote.block, vote.round)
            }
            VoteKind::Precommit => {
                state.certified_results[block] |= u8::from(is_quorum) << vote.result;
                state.certified_results[block] & (1 << vote.result) != 0
            }
        };
        if has_certificate {
            state.validators.iter_mut().for_each(|it| it.pending_votes.retain(|other| *other != vote));
        }
    }
}
