//! The progress check, which runs from every reachable state.
//!
//! All validators restart, so they keep only the certificates of their commits and locks. The faulty validator
//! shows them the highest commit certificate and then signs nothing. The network becomes synchronous, and every
//! proposer is honest. Each quorum then needs all honest validators. A section survives only with a lock, and
//! every new one is late. Above a block of the unused round, an epoch with sections must fail no further round.

use super::{BlockId, BlockSpec, Section, State, StreamingModel, Vote, VoteKind};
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
            let is_first_round_unused = model.tree.get_child_round(tip) >= self.parameters.round_count;
            tip = if is_first_round_unused && model.can_derive_child(tip) {
                model.run_section_round(&mut state, tip)
            } else {
                model.run_unused_round(&mut state, tip)
            };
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
        let (height, epoch) = (self.tree.get_height(parent) + 1, self.tree.get_child_epoch(parent));
        let first_block_round = self.tree.get_child_round(parent) + u8::from(self.has_sections(epoch));
        let round = self.parameters.round_count.max(first_block_round);
        let records = state.validators.each_ref().map(|validator| *validator.get_record(height));
        let block = match records.iter().filter_map(|record| record.lock).max() {
            Some(lock) => {
                // A section certificate names no block, so a voter must repeat the derivation.
                let header = self.tree.get_header(lock.block);
                let needs_section =
                    lock.round == header.round && matches!(header.section, Some(Section::Signed(_)));
                if lock.has_section || !needs_section {
                    state.quorum_rounds[usize::from(lock.block)] |= 1 << lock.round;
                }
                lock.block
            }
            None => {
                let round_offset = round - self.tree.get_child_round(parent);
                self.tree.add_block(BlockSpec { parent, round_offset, has_change: false, section: None })
            }
        };
        self.certify_block(state, Vote::new(epoch, round, VoteKind::Prevote, block), block)
    }

    /// Returns the empty child of `parent`, if its first round certifies it.
    fn run_section_round(&mut self, state: &mut State, parent: Option<BlockId>) -> Option<BlockId> {
        let section = Some(Section::Empty);
        let block = self.tree.add_block(BlockSpec { parent, round_offset: 0, has_change: false, section });
        let prevote = self.build_section_prevote(&state.validators[0], block);
        self.certify_block(state, prevote, block)
    }

    /// Returns `block` if all honest validators can sign `prevote`, and then precommit `block`.
    fn certify_block(&self, state: &mut State, prevote: Vote, block: BlockId) -> Option<BlockId> {
        let round = prevote.round.max(self.tree.get_header(block).round);
        for vote in [prevote, Vote::new(prevote.epoch, round, VoteKind::Precommit, block)] {
            if !state.validators.iter().all(|validator| self.can_vote(state, validator, vote)) {
                return None;
            }
            (0..HONEST_COUNT).for_each(|index| self.cast_vote(state, index, vote));
        }
        Some(block)
    }
}
