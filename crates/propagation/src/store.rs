//! The admitted proposals, and the blocks that they or certificates name.

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{Block, Height, Proposal, Round, SignedProposal};

use crate::BlockKey;
use crate::proposal::ProposalState;
use crate::pull::{PullKey, PullTarget};
use crate::reconstruction::Reconstruction;
use crate::serving::HeldBlock;

/// The engine admits at most six proposals per height. Admitting one more drops the proposal of the lowest round.
const MAX_PROPOSALS: usize = 6 * MAX_HEIGHT_WINDOW as usize;
/// Committed heights that are still served. A peer that is further behind uses block sync.
const SERVED_COMMIT_COUNT: u64 = MAX_HEIGHT_WINDOW;

pub(crate) enum BlockState {
    Reconstructing(Box<Reconstruction>),
    Held(HeldBlock),
    Invalid,
}

#[derive(Default)]
pub(crate) struct Store {
    pub proposals: Vec<ProposalState>,
    pub blocks: BTreeMap<BlockKey, BlockState>,
    pub committed_height: Height,
}

impl Store {
    pub fn find_proposal(&mut self, signed: &SignedProposal) -> Option<&mut ProposalState> {
        self.proposals.iter_mut().find(|state| state.signed.proposal == signed.proposal)
    }

    pub fn find_round_proposal(&self, key: BlockKey, round: Round) -> Option<SignedProposal> {
        let mut proposals = self.proposals.iter().map(|state| &state.signed);
        proposals
            .find(|signed| signed.proposal.round == round && BlockKey::from_proposal(signed) == key)
            .copied()
    }

    pub fn insert_proposal(&mut self, signed: SignedProposal) {
        if self.proposals.len() >= MAX_PROPOSALS
            && let Some(lowest) =
                self.proposals.iter().map(|state| state.signed).min_by_key(|signed| signed.proposal.round)
        {
            self.proposals.retain(|state| state.signed != lowest);
            let key = BlockKey::from_proposal(&lowest);
            let is_uncertified = self.get_reconstruction(key).is_some_and(|item| !item.schedule.is_required);
            if is_uncertified && !is_named_by(&self.proposals, key) {
                self.blocks.remove(&key);
            }
        }
        self.proposals.push(ProposalState::new(signed));
    }

    pub fn get_reconstruction(&mut self, key: BlockKey) -> Option<&mut Reconstruction> {
        match self.blocks.get_mut(&key)? {
            BlockState::Reconstructing(reconstruction) => Some(reconstruction),
            BlockState::Held(_) | BlockState::Invalid => None,
        }
    }

    pub fn iter_reconstructions(&self) -> impl Iterator<Item = (BlockKey, &Reconstruction)> {
        self.blocks.iter().filter_map(|(key, state)| match state {
            BlockState::Reconstructing(reconstruction) => Some((*key, &**reconstruction)),
            BlockState::Held(_) | BlockState::Invalid => None,
        })
    }

    pub fn get_held_block(&mut self, key: BlockKey) -> Option<&mut HeldBlock> {
        match self.blocks.get_mut(&key)? {
            BlockState::Held(held) => Some(held),
            BlockState::Reconstructing(_) | BlockState::Invalid => None,
        }
    }

    /// Replaces any reconstruction of `block`.
    pub fn hold_block(&mut self, block: Arc<Block>) {
        let key = BlockKey::from_block(&block);
        if self.get_held_block(key).is_none() {
            self.blocks.insert(key, BlockState::Held(HeldBlock::new(block)));
        }
    }

    /// Returns `None` if the pull has nothing left to fetch.
    pub fn find_pull_target(&self, key: PullKey) -> Option<PullTarget> {
        let (needs_payload, newest_proposer) = match self.blocks.get(&key.block) {
            Some(BlockState::Reconstructing(item)) => (item.needs_announcement(), item.schedule.proposer),
            Some(BlockState::Held(_) | BlockState::Invalid) => (false, None),
            None if key.round.is_some() => (true, None),
            None => return None,
        };
        let proposal = key.round.map(|round| self.find_round_proposal(key.block, round));
        let proposer = proposal.map_or(newest_proposer, |signed| signed.map(|signed| signed.signer));
        let needs_proposal = proposal == Some(None);
        (key.block.height > self.committed_height && (needs_proposal || needs_payload))
            .then_some(PullTarget { proposer, needs_proposal, needs_payload })
    }

    pub fn retain_proposals(
        &mut self,
        keep_proposal: impl Fn(&Proposal) -> bool,
        keep_block: impl Fn(BlockKey) -> bool,
    ) {
        self.proposals.retain(|state| keep_proposal(&state.signed.proposal));
        self.blocks.retain(|key, state| {
            is_committed(state) || is_named_by(&self.proposals, *key) || keep_block(*key)
        });
    }

    pub fn commit_block(&mut self, block: Arc<Block>) {
        let committed_key = BlockKey::from_block(&block);
        self.hold_block(block);
        if let Some(held) = self.get_held_block(committed_key) {
            held.is_committed = true;
        }
        self.committed_height = self.committed_height.max(committed_key.height);
        let height = self.committed_height;
        self.proposals.retain(|state| state.signed.proposal.height > height);
        self.blocks.retain(|key, state| {
            key.height > height || (is_committed(state) && key.height + SERVED_COMMIT_COUNT > height)
        });
    }
}

fn is_named_by(proposals: &[ProposalState], key: BlockKey) -> bool {
    proposals.iter().any(|state| BlockKey::from_proposal(&state.signed) == key)
}

fn is_committed(state: &BlockState) -> bool {
    matches!(state, BlockState::Held(held) if held.is_committed)
}
