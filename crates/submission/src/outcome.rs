//! What a node answers to a submitted transaction.

use jonquil_types::NodePhase;

#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Inserted {
    New,
    AlreadyPending,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub enum AdmissionError {
    #[error("expires_at is not after the time of the last committed block")]
    Expired,
    #[error("valid_from is further in the future than max_valid_from_lead allows")]
    NotYetValid,
    #[error(
        "a committed transaction of this account has the same nonce, or the same session and at least this \
         valid_from"
    )]
    NonceUsed,
    #[error(
        "a different pending transaction of this account has the same nonce, or the same session and valid_from"
    )]
    NonceConflict,
    #[error("the mempool is full")]
    MempoolFull,
    #[error("the account's pending transactions exceed its share of the mempool")]
    AccountLimit,
    #[error(
        "the free balance of the payer in asset 0, less its pending transactions, is below the fee \
         (a trade key without a current grant is its own payer)"
    )]
    InsufficientFee,
    #[error("this node has neither accepted nor committed the predecessor of the transaction")]
    PredecessorMissing,
    /// Only a follower reports it.
    #[error("an upstream refuses the nonce, but this node has seen no other transaction with it")]
    NonceUnverified,
    #[error("a skip is accepted only directly before an accepted transaction whose after is its valid_from")]
    SkipWithoutSuccessor,
    #[error(
        "valid_from is in the future, but an order or a schedule-cancel cannot be post-dated; check the signer's clock"
    )]
    PostDatedOrder,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub enum Refusal {
    #[error("the signature is invalid for this signer and chain")]
    InvalidSignature,
    #[error("the network is overloaded")]
    Overloaded,
    #[error("no quorum is reachable, or no block has committed recently")]
    ChainStalled,
    #[error("this node is catching up with the chain")]
    NodeBehind,
    #[error(transparent)]
    Refused(#[from] AdmissionError),
    #[error("the node has halted at its engine.halt_height")]
    ChainHalted,
}

impl Refusal {
    /// Returns the refusal of every submission in `phase`, or `None` if the node admits them.
    pub fn from_phase(phase: NodePhase) -> Option<Self> {
        match phase {
            NodePhase::Active => None,
            NodePhase::Stalled => Some(Self::ChainStalled),
            NodePhase::Halted => Some(Self::ChainHalted),
            NodePhase::Recovering | NodePhase::Syncing => Some(Self::NodeBehind),
        }
    }
}
