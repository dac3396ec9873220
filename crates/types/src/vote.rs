//! Prevotes and precommits.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlockId, ChainId, Committee, Hash, Height, Round, Signature, SignatureCheck, SignatureDomain, SigningKey,
    ValidatorIndex, build_signed_bytes, encode_value,
};

/// What a precommit endorses: the order of a block and the outcome of executing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub block_id: BlockId,
    pub result_hash: Hash,
}

/// The content of a vote; `None` is a vote for nil.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Ballot {
    Prevote(Option<BlockId>),
    Precommit(Option<Decision>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum VoteKind {
    Prevote,
    Precommit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub height: Height,
    pub round: Round,
    pub ballot: Ballot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedVote {
    pub vote: Vote,
    pub signer: ValidatorIndex,
    pub signature: Signature,
}

/// Two different votes by one validator for one height, round and kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub first: SignedVote,
    pub second: SignedVote,
}

impl SignedVote {
    /// Whether the two votes form an [`Evidence`].
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.signer == other.signer
            && self.vote.get_position() == other.vote.get_position()
            && self.vote != other.vote
    }
}

impl Ballot {
    pub fn get_kind(&self) -> VoteKind {
        match self {
            Self::Prevote(_) => VoteKind::Prevote,
            Self::Precommit(_) => VoteKind::Precommit,
        }
    }

    pub fn get_block_id(&self) -> Option<BlockId> {
        match self {
            Self::Prevote(block_id) => *block_id,
            Self::Precommit(decision) => decision.map(|decision| decision.block_id),
        }
    }
}

impl Vote {
    /// An honest validator signs at most one vote per position, in ascending order.
    pub fn get_position(&self) -> (Height, Round, VoteKind) {
        (self.height, self.round, self.ballot.get_kind())
    }

    pub fn sign_as(self, signer: ValidatorIndex, key: &SigningKey, epoch_id: ChainId) -> SignedVote {
        let signature = key.sign_message(SignatureDomain::Vote, epoch_id, &encode_value(&self));
        SignedVote { vote: self, signer, signature }
    }
}

impl SignedVote {
    /// Returns `None` if the signer is not in `committee`.
    pub fn build_signature_check(&self, committee: &Committee) -> Option<SignatureCheck> {
        Some(SignatureCheck {
            public_key: committee.validators.get_validator(self.signer)?.public_key,
            signature: self.signature,
            signed_bytes: build_signed_bytes(
                SignatureDomain::Vote,
                committee.epoch_id,
                &encode_value(&self.vote),
            ),
        })
    }
}
