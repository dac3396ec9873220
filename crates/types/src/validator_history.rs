//! Maps each height to its validator set, and advances by change proofs.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::limits::{MAX_HEIGHT_WINDOW, MAX_PROOFS_PER_PAGE};
use crate::{
    Certificate, CertificateError, CertifiedBlock, CertifiedHeader, ChangeError, ChangeProof, Committee,
    Decision, Epoch, Genesis, Hash, Header, Height, PublicKey, RulesVersion, SignedVote, hash_value,
};

/// The committees from a trusted one on. The latest applies to all later heights until a proof ends it.
#[derive(Clone, Debug)]
pub struct ValidatorHistory {
    /// Consecutive epochs; never empty.
    committees: Vec<Arc<Committee>>,
    /// Each ends the committee with the same index.
    proofs: Vec<Arc<ChangeProof>>,
}

impl ValidatorHistory {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self::from_committee(genesis.to_committee())
    }

    /// Starts at a trusted checkpoint. Heights below its `first_height` cannot be verified.
    pub fn from_committee(trusted: Committee) -> Self {
        Self { committees: vec![Arc::new(trusted)], proofs: Vec::new() }
    }

    pub fn get_committees(&self) -> &[Arc<Committee>] {
        &self.committees
    }

    pub fn get_proofs(&self) -> &[Arc<ChangeProof>] {
        &self.proofs
    }

    pub fn get_latest(&self) -> &Arc<Committee> {
        &self.committees[self.proofs.len()]
    }

    pub fn get_epoch(&self) -> Epoch {
        self.get_latest().epoch
    }

    /// Returns the last height of the previous epoch, which is therefore decided.
    pub fn get_decided_height(&self) -> Height {
        self.get_latest().first_height - 1
    }

    /// Returns the proof that ends the newest retired epoch: one whose quorum the removed keys can form together with
    /// `f` current validators. Up to its height, a certificate alone proves nothing.
    pub fn find_retired_proof(&self) -> Option<&Arc<ChangeProof>> {
        self.find_proof_retired_by(self.get_latest())
    }

    /// [`Self::find_retired_proof`] with the current validators of `latest`, which may follow this history.
    pub fn find_proof_retired_by(&self, latest: &Committee) -> Option<&Arc<ChangeProof>> {
        let latest = &latest.validators;
        let current_keys = BTreeSet::from_iter(latest.as_slice().iter().map(|it| it.public_key));
        let is_retired = |Committee { validators, .. }: &Committee| {
            let removed = validators.as_slice().iter().filter(|it| !current_keys.contains(&it.public_key));
            removed.count() + latest.get_fault_tolerance() >= validators.get_quorum()
        };
        let mut epochs = self.committees.iter().zip(&self.proofs);
        epochs.rfind(|(committee, _)| is_retired(committee)).map(|(_, proof)| proof)
    }

    /// Returns the decision of the proof that ends an epoch at `height`, if any.
    pub fn find_last_decision(&self, height: Height) -> Option<Decision> {
        let index = self.proofs.binary_search_by_key(&height, |proof| proof.header.height).ok()?;
        self.proofs[index].certificate.get_decision()
    }

    /// Returns the height of [`Self::find_retired_proof`], or 0.
    pub fn find_retired_height(&self) -> Height {
        self.find_retired_proof().map_or(Height(0), |proof| proof.header.height)
    }

    /// Returns `None` if `height` precedes the trusted committee.
    pub fn get_committee(&self, height: Height) -> Option<&Arc<Committee>> {
        let count =
            self.committees.partition_point(|committee| committee.first_height <= height.max(Height(1)));
        self.committees[..count].last()
    }

    /// Returns the committees whose epoch ended below `height`, but close enough that they may have voted there.
    pub fn iter_ended_committees(&self, height: Height) -> impl Iterator<Item = &Arc<Committee>> {
        let is_close = move |last_height| last_height < height && height <= last_height + MAX_HEIGHT_WINDOW;
        let epochs = self.committees.iter().zip(&self.proofs);
        epochs.filter(move |(_, proof)| is_close(proof.header.height)).map(|(committee, _)| committee)
    }

    /// Returns the committee as a member of which the signer made `signed`. Just above the end of an epoch, that
    /// need not be the committee of the height.
    pub fn find_signing_committee(&self, signed: &SignedVote) -> Option<&Arc<Committee>> {
        let height = signed.vote.height;
        let mut committees = self.get_committee(height).into_iter().chain(self.iter_ended_committees(height));
        committees
            .find(|committee| signed.build_signature_check(committee).is_some_and(|check| check.is_valid()))
    }

    /// Returns the epoch and the key that made `signed`.
    pub fn find_vote_signer(&self, signed: &SignedVote) -> Option<(Epoch, PublicKey)> {
        let committee = self.find_signing_committee(signed)?;
        Some((committee.epoch, committee.validators.get_validator(signed.signer)?.public_key))
    }

    pub fn find_committee(&self, epoch: Epoch) -> Option<&Arc<Committee>> {
        self.committees.get(epoch.0.checked_sub(self.committees[0].epoch.0)? as usize)
    }

    /// Returns the proofs that end `first_epoch` and later epochs.
    pub fn get_proofs_from(&self, first_epoch: Epoch) -> &[Arc<ChangeProof>] {
        &self.proofs[self.proofs.partition_point(|proof| proof.change.epoch < first_epoch)..]
    }

    /// Returns the first `MAX_PROOFS_PER_PAGE` of [`Self::get_proofs_from`].
    pub fn list_proofs(&self, first_epoch: Epoch) -> Vec<ChangeProof> {
        let proofs = self.get_proofs_from(first_epoch).iter().take(MAX_PROOFS_PER_PAGE);
        proofs.map(|proof| ChangeProof::clone(proof)).collect()
    }

    fn require_committee(&self, height: Height) -> Result<&Arc<Committee>, CertificateError> {
        self.get_committee(height).ok_or(CertificateError::BeforeCheckpoint(height))
    }

    pub fn verify_certificate(&self, certificate: &Certificate) -> Result<(), CertificateError> {
        certificate.verify_quorum(self.require_committee(certificate.vote.height)?)
    }

    pub fn verify_header(&self, certified: &CertifiedHeader) -> Result<(), CertificateError> {
        certified.verify_commit(self.require_committee(certified.header.height)?)?;
        self.check_epoch_end(&certified.header, certified.result.compute_hash())
    }

    /// Checks a block of an ended epoch against the last block of that epoch. Retired keys can then certify
    /// neither another last block nor a later time.
    pub fn check_epoch_end(&self, header: &Header, result_hash: Hash) -> Result<(), CertificateError> {
        let index = self.proofs.partition_point(|proof| proof.header.height < header.height);
        let is_consistent = self.proofs.get(index).is_none_or(|last| {
            if header.height < last.header.height {
                header.time <= last.header.time
            } else {
                *header == last.header
                    && last.certificate.get_decision().is_some_and(|it| it.result_hash == result_hash)
            }
        });
        if is_consistent { Ok(()) } else { Err(CertificateError::ContradictsProof(header.height)) }
    }

    /// Verifies `proof` and begins the next epoch. Returns `false` if its epoch is known to have ended.
    pub fn add_proof(&mut self, proof: &ChangeProof) -> Result<bool, ChangeError> {
        let (epoch, latest) = (proof.change.epoch, self.get_latest());
        if epoch < latest.epoch {
            return self.check_known_proof(proof).map(|()| false);
        }
        proof.change.build_next_set(latest)?;
        proof.check_subject()?;
        proof.certificate.verify_quorum(latest)?;
        self.add_verified_proof(proof)
    }

    fn check_known_proof(&self, proof: &ChangeProof) -> Result<(), ChangeError> {
        let epoch = proof.change.epoch;
        let Some(index) = self.proofs.iter().position(|known| known.change.epoch == epoch) else {
            return Ok(());
        };
        proof.check_subject()?;
        if self.proofs[index].header == proof.header {
            return Ok(());
        }
        proof.certificate.verify_quorum(&self.committees[index])?;
        Err(ChangeError::ConflictingProofs(epoch))
    }

    /// Like [`Self::add_proof`], for a proof whose certificate is already verified.
    pub fn add_verified_proof(&mut self, proof: &ChangeProof) -> Result<bool, ChangeError> {
        let latest = self.get_latest();
        if proof.change.epoch < latest.epoch {
            return Ok(false);
        }
        if proof.change.is_version_2() {
            // A proof does not state the rules version of its block, which may be the first with governance keys.
            proof.change.verify_approvals(&proof.approvals, latest, RulesVersion::V5)?;
        }
        let mut next = proof.change.build_next_committee(latest, proof.header.height)?;
        next.proofs_hash = (latest.epoch == Epoch(0) || latest.proofs_hash.is_some())
            .then(|| hash_value("change proofs", &(latest.proofs_hash, proof.certificate.get_decision())));
        if next.first_height <= latest.first_height {
            return Err(CertificateError::WrongSubject.into());
        }
        self.committees.push(Arc::new(next));
        self.proofs.push(Arc::new(proof.clone()));
        Ok(true)
    }

    /// Adds the change of a block whose certificate is already verified. Returns whether it had a new one.
    pub fn add_block(&mut self, certified: &CertifiedBlock) -> Result<bool, ChangeError> {
        ChangeProof::from_block(certified).map_or(Ok(false), |proof| self.add_verified_proof(&proof))
    }
}
