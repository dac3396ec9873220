//! The own block that is built, and waits for the check of its fees before it is signed.

use std::sync::Arc;

use jonquil_types::{Block, BlockId, Height, Round};

#[derive(Clone, Debug, Default)]
pub enum ProposalDraft {
    #[default]
    Missing,
    /// The block is in a [`FeeJob::Proposal`](super::FeeJob::Proposal).
    Checking(Arc<Block>),
    Checked(Arc<Block>),
}

impl ProposalDraft {
    /// Returns `Missing` if the draft is for another slot.
    pub fn get_for_slot(&self, height: Height, round: Round, parent_id: BlockId) -> Self {
        let (Self::Checking(block) | Self::Checked(block)) = self else { return Self::Missing };
        let header = block.get_header();
        let is_match = (header.height, header.round, header.parent_id) == (height, round, parent_id);
        if is_match { self.clone() } else { Self::Missing }
    }

    /// Ignores the result for a draft that a later one has replaced.
    pub fn finish_check(&mut self, draft_id: BlockId, block: Arc<Block>) {
        if matches!(self, Self::Checking(draft) if draft.get_id() == draft_id) {
            *self = Self::Checked(block);
        }
    }
}
