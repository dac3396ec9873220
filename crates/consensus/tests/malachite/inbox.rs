//! Everything that was delivered, tallied independently of both machines. A difference is accepted only
//! if its precondition holds here.

use std::collections::{BTreeMap, BTreeSet};

use jonquil_types::VoteKind;

use crate::schedule::{Block, Proposal, Vote, compute_quorum};

#[derive(Default)]
pub struct Inbox {
    pub validator_count: u16,
    pub proposals: Vec<Proposal>,
    /// The first vote of each signer at each position.
    pub votes: BTreeMap<(u32, VoteKind, u16), Option<Block>>,
    pub certificates: Vec<Vote>,
    /// The held blocks, and whether each is executed.
    pub blocks: BTreeMap<Block, bool>,
}

impl Inbox {
    pub fn get_quorum(&self) -> usize {
        compute_quorum(self.validator_count)
    }

    pub fn get_skip_threshold(&self) -> usize {
        usize::from(self.validator_count - 1) / 3 + 1
    }

    pub fn has_quorum(&self, vote: Vote) -> bool {
        let votes = self.votes.range((vote.round, vote.kind, 0)..=(vote.round, vote.kind, u16::MAX));
        self.certificates.contains(&vote)
            || votes.filter(|(_, block)| **block == vote.block).count() >= self.get_quorum()
    }

    pub fn has_prevote_quorum(&self, round: u32, block: Option<Block>) -> bool {
        self.has_quorum(Vote { round, kind: VoteKind::Prevote, block })
    }

    /// Counts the validators with a vote whose position satisfies `predicate`.
    pub fn count_signers(&self, predicate: impl Fn((u32, VoteKind)) -> bool) -> usize {
        let keys = self.votes.keys().filter(|(round, kind, _)| predicate((*round, *kind)));
        keys.map(|(_, _, signer)| signer).collect::<BTreeSet<_>>().len()
    }

    pub fn has_proposal(&self, round: u32, block: Block) -> bool {
        self.proposals.iter().any(|proposal| (proposal.round, proposal.block) == (round, block))
    }

    pub fn list_proposals(&self, round: u32) -> Vec<Proposal> {
        self.proposals.iter().copied().filter(|proposal| proposal.round == round).collect()
    }

    pub fn has_later_rival_quorum(&self, (locked_round, locked): (u32, Block)) -> bool {
        self.iter_valid_blocks().any(|(round, block)| round > locked_round && block != locked)
    }

    /// Yields each round that has a prevote quorum for a block, at least once.
    pub fn iter_valid_blocks(&self) -> impl Iterator<Item = (u32, Block)> {
        let voted = self.votes.iter().map(|((round, ..), block)| (*round, *block));
        let candidates = voted.chain(self.certificates.iter().map(|vote| (vote.round, vote.block)));
        let certified = candidates.filter(|(round, block)| self.has_prevote_quorum(*round, *block));
        certified.filter_map(|(round, block)| Some((round, block?)))
    }
}
