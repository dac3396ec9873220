//! The signed statement that a block is the proposal of a round.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlockId, ChainId, Committee, Hash, Height, Round, Signature, SignatureCheck, SignatureDomain, SigningKey,
    ValidatorIndex, build_signed_bytes, encode_value,
};

/// Binds the encoded announcement and its erasure-coded shards to the proposer's signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct AnnouncementCommitment {
    pub payload_hash: Hash,
    pub payload_bytes: u32,
    pub shards_root: Hash,
}

/// An honest proposer signs at most one proposal per `(height, round, parent_id)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub height: Height,
    pub round: Round,
    pub parent_id: BlockId,
    pub block_id: BlockId,
    /// For a re-proposal, the earlier round in which the block had a prevote quorum.
    pub valid_round: Option<Round>,
    pub announcement: AnnouncementCommitment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedProposal {
    pub proposal: Proposal,
    pub signer: ValidatorIndex,
    pub signature: Signature,
}

impl Proposal {
    pub fn sign_as(self, signer: ValidatorIndex, key: &SigningKey, epoch_id: ChainId) -> SignedProposal {
        let signature = key.sign_message(SignatureDomain::Proposal, epoch_id, &encode_value(&self));
        SignedProposal { proposal: self, signer, signature }
    }
}

impl SignedProposal {
    /// Returns `None` if the signer is not in `committee`.
    pub fn build_signature_check(&self, committee: &Committee) -> Option<SignatureCheck> {
        let message = encode_value(&self.proposal);
        Some(SignatureCheck {
            public_key: committee.validators.get_validator(self.signer)?.public_key,
            signature: self.signature,
            signed_bytes: build_signed_bytes(SignatureDomain::Proposal, committee.epoch_id, &message),
        })
    }
}
