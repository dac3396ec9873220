//! The content of one vote log frame.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlockId, Certificate, Committee, Decision, Epoch, Height, PublicKey, Round, SignedProposal, SignedVote,
    ValidatorHistory,
};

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

/// The fields of the same names in [`SigningState`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RollbackBounds {
    pub vote_bound: Height,
    pub proposal_bound: Height,
    pub bound_epoch: Epoch,
}

/// The positions at which a key may have proposed before its vote log was rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProposalRoundBound {
    pub last_height: Height,
    pub epoch: Epoch,
    /// Applies up to `epoch`. Rounds restart in each epoch, and a later one had reached only round 0.
    pub last_round: Round,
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
    /// The key that signed this state. `None` in a log of version 1 or 2, until the first signature is added.
    pub public_key: Option<PublicKey>,
    /// Set while a copy of the log is the only cause of `is_rolled_back` and of higher bounds than these.
    pub bounds_before_copy: Option<RollbackBounds>,
    pub proposal_round_bound: Option<ProposalRoundBound>,
}

impl ProposalRoundBound {
    pub fn covers_position(&self, epoch: Epoch, height: Height, round: Round) -> bool {
        height <= self.last_height && round <= if epoch > self.epoch { Round(0) } else { self.last_round }
    }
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

    /// Removes the locks that an epoch formed above its last height, on a branch that lost against the change.
    pub fn remove_ended_locks(&mut self, history: &ValidatorHistory) {
        self.locks.retain(|lock| {
            let mut committees = history.iter_ended_committees(lock.get_height());
            !committees.any(|committee| lock.certificate.verify_quorum(committee).is_ok())
        });
    }

    /// Returns the key that signed the newest vote or proposal, if `history` has its epoch.
    pub fn find_signer(&self, history: &ValidatorHistory) -> Option<PublicKey> {
        let build_check = |committee: &Committee| match self.votes.last() {
            Some(signed) => signed.build_signature_check(committee),
            None => self.proposals.last()?.build_signature_check(committee),
        };
        let mut checks = history.get_committees().iter().rev().filter_map(|committee| build_check(committee));
        checks.find(|check| check.is_valid()).map(|check| check.public_key)
    }

    /// Treats the state of a copied log as rolled back, until `adopt_copy` reverts that.
    pub fn record_copy(&mut self) {
        let Self { vote_bound, proposal_bound, bound_epoch, .. } = *self;
        self.bounds_before_copy = Some(RollbackBounds { vote_bound, proposal_bound, bound_epoch });
        self.is_rolled_back = true;
    }

    /// Reverts what only the last copy has caused. That copy must hold every signature of the key.
    pub fn adopt_copy(&mut self) {
        if let Some(RollbackBounds { vote_bound, proposal_bound, bound_epoch }) =
            self.bounds_before_copy.take()
        {
            (self.vote_bound, self.proposal_bound, self.bound_epoch) =
                (vote_bound, proposal_bound, bound_epoch);
            self.is_rolled_back = false;
        }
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
