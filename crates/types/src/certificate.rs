//! Quorum certificates, and the certified header that clients verify.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Ballot, Committee, Decision, ExecutionResult, Header, Height, Signature, SignatureCheck, SignedVote,
    ValidatorIndex, Vote, verify_signatures,
};

/// Signatures of a quorum on one vote: a prevote certificate or a commit certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub vote: Vote,
    /// The signatures are in strictly ascending order of signer.
    pub signatures: Vec<(ValidatorIndex, Signature)>,
}

/// Proves the header and the execution result of one height to anyone who knows its validator set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedHeader {
    pub header: Header,
    pub result: ExecutionResult,
    pub certificate: Certificate,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("certificate has {signer_count} signers, but the quorum is {quorum}")]
    NoQuorum { signer_count: usize, quorum: usize },
    #[error("certificate signers are repeated or not in ascending order")]
    UnorderedSigners,
    #[error("certificate signer {0} is not a validator")]
    UnknownSigner(ValidatorIndex),
    #[error("certificate has an invalid signature")]
    InvalidSignature,
    #[error("certificate does not commit this block and execution result")]
    WrongSubject,
    #[error("height {0} precedes the trusted checkpoint")]
    BeforeCheckpoint(Height),
    #[error("the block at height {0} contradicts the last block of its validator set")]
    ContradictsProof(Height),
}

impl Certificate {
    /// Returns the decision if this is a commit certificate.
    pub fn get_decision(&self) -> Option<Decision> {
        match self.vote.ballot {
            Ballot::Precommit(decision) => decision,
            Ballot::Prevote(_) => None,
        }
    }

    /// Whether this certificate, if valid, commits the block with `header`.
    pub fn commits_header(&self, header: &Header) -> bool {
        self.vote.height == header.height
            && self.get_decision().is_some_and(|decision| decision.block_id == header.compute_id())
    }

    pub fn iter_signers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.signatures.iter().map(|(signer, _)| *signer)
    }

    pub fn iter_votes(&self) -> impl Iterator<Item = SignedVote> {
        self.signatures.iter().map(|&(signer, signature)| SignedVote { vote: self.vote, signer, signature })
    }

    /// Checks that the signers are a quorum of distinct validators; verifies no signature.
    pub fn check_signers(&self, committee: &Committee) -> Result<(), CertificateError> {
        let (signer_count, quorum) = (self.signatures.len(), committee.validators.get_quorum());
        if signer_count < quorum {
            return Err(CertificateError::NoQuorum { signer_count, quorum });
        }
        if !self.iter_signers().is_sorted_by(|left, right| left < right) {
            return Err(CertificateError::UnorderedSigners);
        }
        match self.iter_signers().find(|signer| committee.validators.get_validator(*signer).is_none()) {
            Some(signer) => Err(CertificateError::UnknownSigner(signer)),
            None => Ok(()),
        }
    }

    pub fn verify_quorum(&self, committee: &Committee) -> Result<(), CertificateError> {
        self.check_signers(committee)?;
        let checks: Vec<SignatureCheck> =
            self.iter_votes().filter_map(|vote| vote.build_signature_check(committee)).collect();
        if verify_signatures(&checks).contains(&false) {
            Err(CertificateError::InvalidSignature)
        } else {
            Ok(())
        }
    }
}

impl CertifiedHeader {
    /// Returns the decision that `certificate` is claimed to have.
    pub fn compute_decision(&self) -> Decision {
        Decision { block_id: self.header.compute_id(), result_hash: self.result.compute_hash() }
    }

    /// Checks that the certificate is about this header and result; verifies no signature.
    pub fn check_subject(&self) -> Result<(), CertificateError> {
        let result_hash = self.certificate.get_decision().map(|decision| decision.result_hash);
        if self.certificate.commits_header(&self.header) && result_hash == Some(self.result.compute_hash()) {
            Ok(())
        } else {
            Err(CertificateError::WrongSubject)
        }
    }

    pub fn verify_commit(&self, committee: &Committee) -> Result<(), CertificateError> {
        self.check_subject()?;
        self.certificate.verify_quorum(committee)
    }
}
