//! The content of one vote log frame.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockId, Certificate, Decision, Epoch, Height, SignedProposal, SignedVote};

/// What a validator keeps of its newest precommit for a block at one height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    /// The prevote quorum that justified the precommit.
    pub certificate: Certificate,
    /// The same block is never precommitted with another result.
    pub decision: Decision,
    /// The block's parent, unless that was committed. The lock ends if another block commits in its place.
    pub undecided_parent_id: Option<BlockId>,
}

/// All that a validator must remember to never contradict itself. Each frame of the vote log replaces
/// the whole value.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningState {
    /// This height is durably committed. Nothing at or below it is signed or remembered.
    pub committed_height: Height,
    /// The newest prevote and the newest precommit of each height, in ascending order of position.
    pub votes: Vec<SignedVote>,
    /// The proposals of the newest round of each height.
    pub proposals: Vec<SignedProposal>,
    /// There is at most one lock per height, in ascending order.
    pub locks: Vec<Lock>,
    /// A rollback is known and its bounds are not: they need answers from a quorum of other validators.
    pub is_rolled_back: bool,
    /// After a rollback, no vote is signed at or below this height.
    pub vote_bound: Height,
    /// After a rollback, no proposal is signed at or below this height.
    pub proposal_bound: Height,
    /// The epoch whose validators answered the handshake that set the bounds.
    pub bound_epoch: Epoch,
}

impl Lock {
    pub fn get_height(&self) -> Height {
        self.certificate.vote.height
    }
}

/// Replaces the vote of the same height and kind in `votes`, which ascend by position.
pub fn replace_vote(votes: &mut Vec<SignedVote>, signed: SignedVote) {
    let get_step = |signed: &SignedVote| (signed.vote.height, signed.vote.ballot.get_kind());
    votes.retain(|old| get_step(old) != get_step(&signed));
    votes.insert(votes.partition_point(|old| old.vote.get_position() < signed.vote.get_position()), signed);
}

impl SigningState {
    pub fn iter_votes(&self, height: Height) -> impl DoubleEndedIterator<Item = &SignedVote> {
        self.votes.iter().filter(move |signed| signed.vote.height == height)
    }

    pub fn get_lock(&self, height: Height) -> Option<&Lock> {
        self.locks.iter().find(|lock| lock.get_height() == height)
    }

    pub fn set_lock(&mut self, lock: Lock) {
        self.locks.retain(|old| old.get_height() != lock.get_height());
        self.locks.insert(self.locks.partition_point(|old| old.get_height() < lock.get_height()), lock);
    }

    /// Forgets the heights up to that of the committed `block_id`, and the locks that descend from another block.
    pub fn record_commit(&mut self, height: Height, block_id: BlockId) {
        self.committed_height = self.committed_height.max(height);
        self.votes.retain(|signed| signed.vote.height > height);
        self.proposals.retain(|signed| signed.proposal.height > height);
        let mut lost_id = None;
        self.locks.retain(|lock| {
            let is_lost = lock.undecided_parent_id.is_some_and(|parent_id| {
                lock.get_height() == height + 1 && parent_id != block_id || lost_id == Some(parent_id)
            });
            lost_id = is_lost.then_some(lock.decision.block_id);
            lock.get_height() > height && !is_lost
        });
    }
}
