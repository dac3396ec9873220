//! The progress check, which runs from every reachable state.
//!
//! All validators restart, so they keep only the certificates of their commits and locks. The faulty validator
//! shows them the highest commit certificate and then signs nothing. The network becomes synchronous, and every
//! proposer is honest. Each quorum then needs all honest validators.

use super::{BlockId, BlockSpec, State, StreamingModel, Vote, VoteKind};
use crate::HONEST_COUNT;

impl StreamingModel {
    pub(super) fn can_commit_all_heights(&self, state: &State) -> bool {
        let tips = state.validators.iter().map(|validator| validator.tip);
        let mut tip = tips.max_by_key(|tip| self.tree.get_height(*tip)).flatten();
        // Nobody votes at a height that counts as proven, so an honest validator must hold its certificate.
        let shown_height = self.tree.get_height(self.find_highest_certified_block(state));
        if (self.tree.get_height(tip) + 1..=self.get_proven_height(state))
            .any(|height| height != shown_height)
        {
            return false;
        }
        let (mut model, mut state) =
            (self.clone(), State { quorum_rounds: Default::default(), ..state.clone() });
        while model.tree.get_height(tip) < self.get_last_height() {
            model.sync_validators(&mut state, tip);
            tip = model.run_unused_round(&mut state, tip);
            if tip.is_none() {
                return false;
            }
        }
        true
    }

    /// Commits the blocks up to `tip` at each validator that lacks them.
    fn sync_validators(&self, state: &mut State, tip: Option<BlockId>) {
        let Some(block) = tip else { return };
        let parent = self.tree.get_header(block).parent;
        self.sync_validators(state, parent);
        for validator in state.validators.iter_mut().filter(|validator| validator.tip == parent) {
            self.commit_block(validator, block);
        }
    }

    /// Returns the child of `parent` that the first round above all votes certifies. The lower rounds time out.
    fn run_unused_round(&mut self, state: &mut State, parent: Option<BlockId>) -> Option<BlockId> {
        let round = self.parameters.round_count;
        let (height, epoch) = (self.tree.get_height(parent) + 1, self.tree.get_child_epoch(parent));
        let records = state.validators.each_ref().map(|validator| *validator.get_record(height));
        let block = match records.iter().filter_map(|record| record.lock).max() {
            Some(lock) => {
                state.quorum_rounds[usize::from(lock.block)] |= 1 << lock.round;
                lock.block
            }
            None => {
                let round_offset = round - self.tree.get_child_round(parent);
                self.tree.add_block(BlockSpec { parent, round_offset, has_change: false })
            }
        };
        for kind in [VoteKind::Prevote, VoteKind::Precommit] {
            let vote = Vote { epoch, round, kind, block, result: 0 };
            if !state.validators.iter().all(|validator| self.can_vote(state, validator, vote)) {
                return None;
            }
            (0..HONEST_COUNT).for_each(|index| self.cast_vote(state, index, vote));
        }
        Some(block)
    }
}
