//! The rules of `journal/sections.md` that concern votes and locks. The numbers are those of that page.
//!
//! A proof may exist at any time, so `Section::Empty` is one more value that anyone may prevote. The faulty
//! validator may supply any section, except during the progress check.

use super::{BlockId, Section, State, StreamingModel, Validator, Vote, VoteKind};

pub const NO_LONG_EMPTY_RUN: &str = "the chain has a limited number of consecutive empty blocks";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SectionWeakening {
    /// A validator prevotes one section per height, whatever the round, beside its other votes.
    PrevoteHasNoPosition,
    /// With `PrevoteHasNoPosition`, a prevote for a block replaces that for the section in the vote log.
    PrevoteIsErased,
    /// A section certificate counts under a parent of any round.
    CertificateCountsUnderAnyParent,
    /// A prevote certificate of the round of a lock overrides that lock, as it does without sections.
    EqualRoundOverridesLock,
    /// Validators change to sections at any time, so a first round can also have prevotes for blocks.
    SectionsStartWithinEpoch,
    /// Only the derived block is durable before a precommit.
    LockOmitsSection,
    /// A block is derived on any number of empty ones.
    EmptyRunIsUnlimited,
}

#[derive(Clone, Copy, Debug)]
pub struct SectionRules {
    /// Earlier epochs have the rules without sections.
    pub first_epoch: u8,
    /// `W` in the specification.
    pub max_empty_run: usize,
    pub weakenings: &'static [SectionWeakening],
}

impl StreamingModel {
    pub(super) fn has_sections(&self, epoch: u8) -> bool {
        self.parameters.sections.is_some_and(|rules| epoch >= rules.first_epoch)
    }

    pub(super) fn has_section_weakening(&self, weakening: SectionWeakening) -> bool {
        self.parameters.sections.is_some_and(|rules| rules.weakenings.contains(&weakening))
    }

    pub(super) fn has_position(&self, vote: Vote) -> bool {
        !(vote.is_for_section && self.has_section_weakening(SectionWeakening::PrevoteHasNoPosition))
    }

    /// Rule 5: a section prevote has the epoch and the round that a child of the committed tip inherits.
    pub(super) fn build_section_prevote(&self, validator: &Validator, block: BlockId) -> Vote {
        let (epoch, round) =
            (self.tree.get_child_epoch(validator.tip), self.tree.get_child_round(validator.tip));
        let vote = Vote { is_for_section: true, ..Vote::new(epoch, round, VoteKind::Prevote, block) };
        if self.has_position(vote) { vote } else { Vote { round: 0, ..vote } }
    }

    /// Returns a prevote for each section of each height, whatever the parents of its blocks are.
    pub(super) fn iter_section_prevotes(&self, validator: &Validator) -> impl Iterator<Item = Vote> {
        let has_sections = self.has_sections(self.tree.get_child_epoch(validator.tip));
        let is_first =
            move |block: &BlockId| has_sections && self.iter_derived_blocks(*block).next() == Some(*block);
        let blocks = self.tree.iter_blocks().map(|(block, _)| block).filter(is_first);
        blocks.map(|block| self.build_section_prevote(validator, block))
    }

    /// Returns the blocks that have the height and the section of `block`.
    fn iter_derived_blocks(&self, block: BlockId) -> impl Iterator<Item = BlockId> {
        let header = self.tree.get_header(block);
        let blocks = self.tree.iter_blocks().filter(move |(_, other)| {
            other.section.is_some() && (other.height, other.section) == (header.height, header.section)
        });
        blocks.map(|(block, _)| block)
    }

    /// Rule 5: whether the position of `vote` is reserved for sections, so that no block gets a prevote there.
    pub(super) fn is_section_round(&self, validator: &Validator, vote: Vote) -> bool {
        let is_early = self.tree.get_header(vote.block).height > self.tree.get_height(validator.tip) + 1;
        self.has_sections(vote.epoch)
            && !self.has_section_weakening(SectionWeakening::SectionsStartWithinEpoch)
            && (is_early || vote.round == self.tree.get_child_round(validator.tip))
    }

    fn count_trailing_empty_blocks(&self, last_block: Option<BlockId>) -> usize {
        let is_empty = |block: &BlockId| self.tree.get_header(*block).section == Some(Section::Empty);
        self.tree.iter_branch(last_block).take_while(is_empty).count()
    }

    /// Rule 8: whether the first round above `parent` can yield a block.
    pub(super) fn can_derive_child(&self, parent: Option<BlockId>) -> bool {
        self.has_sections(self.tree.get_child_epoch(parent))
            && (self.has_section_weakening(SectionWeakening::EmptyRunIsUnlimited)
                || self
                    .parameters
                    .sections
                    .is_some_and(|rules| self.count_trailing_empty_blocks(parent) < rules.max_empty_run))
    }

    /// Rule 8: the certificate of `prevote` is the first-round prevote certificate of each block that it yields.
    pub(super) fn record_section_certificate(&self, state: &mut State, prevote: Vote) {
        let ignores_round = !self.has_position(prevote)
            || self.has_section_weakening(SectionWeakening::CertificateCountsUnderAnyParent);
        let ignores_epoch = self.has_weakening(super::Weakening::VoteAboveUndecidedChange);
        for block in self.iter_derived_blocks(prevote.block) {
            let header = self.tree.get_header(block);
            if (header.epoch == prevote.epoch || ignores_epoch)
                && (header.round == prevote.round || ignores_round)
                && self.can_derive_child(header.parent)
            {
                state.quorum_rounds[usize::from(block)] |= 1 << header.round;
            }
        }
    }

    /// Rule 10. A block ID depends on execution, so one section certificate may stand for two blocks.
    pub(super) fn does_equal_round_override_lock(&self, epoch: u8) -> bool {
        !self.has_sections(epoch) || self.has_section_weakening(SectionWeakening::EqualRoundOverridesLock)
    }

    pub(super) fn has_nondeterministic_derivation(&self) -> bool {
        self.tree.iter_blocks().any(|(block, header)| {
            self.iter_derived_blocks(block)
                .any(|other| other != block && self.tree.get_header(other).parent == header.parent)
        })
    }

    pub(super) fn has_long_empty_run(&self, state: &State) -> bool {
        let run_length = self.count_trailing_empty_blocks(self.find_highest_certified_block(state));
        self.parameters.sections.is_some_and(|rules| run_length > rules.max_empty_run)
    }
}
