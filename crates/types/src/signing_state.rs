//! The content of one vote log frame.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Decision, Epoch, Height, SignedProposal, SignedVote};

/// All that a validator must remember to never contradict itself. Each frame of the vote log holds
/// the whole value, so the last intact frame is the state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningState {
    /// The newest prevote and the newest precommit, oldest first.
    pub votes: Vec<SignedVote>,
    /// The proposals of the newest round at each of the two newest heights.
    pub proposals: Vec<SignedProposal>,
    /// The prevote certificate of the newest precommit for a block.
    pub lock: Option<Certificate>,
    /// What that precommit signed. The same block is never precommitted with another result.
    pub locked_decision: Option<Decision>,
    /// A rollback is known and its bounds are not: they need answers from a quorum of other validators.
    pub is_rolled_back: bool,
    /// After a rollback, no vote is signed at or below this height.
    pub vote_bound: Height,
    /// After a rollback, no proposal is signed at or below this height.
    pub proposal_bound: Height,
    /// The epoch whose validators answered the handshake that set the bounds.
    pub bound_epoch: Epoch,
}
