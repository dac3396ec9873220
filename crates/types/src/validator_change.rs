//! A change of the validator set or of the parameters, its approval by the operators, and the proof that it was committed.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_CHANGED_VALIDATORS, MAX_EPOCH};
use crate::{
    Certificate, CertificateError, CertifiedBlock, ChainId, Committee, Epoch, Hash, Header, Height,
    ParameterChange, PublicKey, Signature, SignatureCheck, SignatureDomain, SigningKey, Validator,
    ValidatorIndex, ValidatorRecord, ValidatorSet, ValidatorSetError, build_signed_bytes, check_label,
    check_peer_address, encode_value, hash_value, verify_signatures,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddedValidator {
    pub name: String,
    pub public_key: PublicKey,
    pub region: String,
    /// `host:port`, at which the other validators dial it.
    pub peer_address: String,
}

/// A key rotation removes one key and adds another. A key in both lists gets a new name, region or address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorChange {
    /// The epoch that this change ends.
    pub epoch: Epoch,
    /// `Committee::epoch_id` of that epoch, which ties the change to one set of one chain.
    pub epoch_id: ChainId,
    pub removed: Vec<PublicKey>,
    /// These follow the remaining validators in the next set.
    pub added: Vec<AddedValidator>,
    /// A change has either keys or parameters. They are encoded only after two empty lists, so the encoding of a
    /// change with keys does not mention them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parameters: Option<ParameterChange>,
}

/// A change with the signatures that are claimed to authorize it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedChange {
    pub change: ValidatorChange,
    /// The approvals are in strictly ascending order of signer.
    pub approvals: Vec<(ValidatorIndex, Signature)>,
}

/// Proves to anyone who knows the set of `change.epoch` that this epoch ended at the height of `header`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeProof {
    pub change: ValidatorChange,
    /// The hash of the rest of the block's metadata.
    pub remainder_hash: Hash,
    pub header: Header,
    pub certificate: Certificate,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("the change is for epoch {found}, but the chain is in epoch {expected}")]
    WrongEpoch { expected: Epoch, found: Epoch },
    #[error("the change is for another chain: its epoch_id is {found}, expected {expected}")]
    WrongChain { expected: ChainId, found: ChainId },
    #[error("the chain has reached its limit of {MAX_EPOCH} validator set changes")]
    EpochLimit,
    #[error("expected 1 to {MAX_CHANGED_VALIDATORS} added and removed keys in total, found {0}")]
    InvalidKeyCount(usize),
    #[error("invalid parameter change: {0}")]
    InvalidParameters(String),
    #[error("the removed key {0} is listed twice or is not a validator")]
    UnknownKey(PublicKey),
    #[error("added validator {0}: {1}")]
    InvalidField(PublicKey, String),
    #[error("the next validator set is invalid: {0}")]
    InvalidSet(#[from] ValidatorSetError),
    #[error("the change has {signer_count} approvals, but needs {quorum}: more than 2/3 of the validators")]
    NoQuorum { signer_count: usize, quorum: usize },
    #[error("an approval is repeated, out of order, or not a validator's signature of this change")]
    InvalidApproval,
    #[error("invalid change proof: {0}")]
    InvalidProof(#[from] CertificateError),
    #[error("two different changes are certified for epoch {0}: a third or more of its keys are faulty")]
    ConflictingProofs(Epoch),
}

/// Returns `Header::metadata_hash` of a block that has `change`.
pub(crate) fn hash_change_metadata(change: &ValidatorChange, remainder_hash: Hash) -> Hash {
    hash_value("change metadata", &(change, remainder_hash))
}

impl From<ValidatorRecord> for AddedValidator {
    fn from(ValidatorRecord { name, public_key, region, peer_address, .. }: ValidatorRecord) -> Self {
        Self { name, public_key, region, peer_address }
    }
}

impl AddedValidator {
    fn to_validator(&self) -> Result<Validator, ChangeError> {
        let Self { name, public_key, region, peer_address } = self;
        check_label("name", name)
            .and(check_label("region", region))
            .and(check_peer_address(peer_address))
            .map_err(|error| ChangeError::InvalidField(*public_key, error.to_string()))?;
        Ok(Validator { name: name.clone(), public_key: *public_key, region: region.clone() })
    }
}

impl BorshSerialize for ValidatorChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.epoch, self.epoch_id, &self.removed, &self.added), writer)?;
        if self.count_keys() == 0 { BorshSerialize::serialize(&self.parameters, writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for ValidatorChange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, epoch_id, removed, added) = BorshDeserialize::deserialize_reader(reader)?;
        let mut change = Self { epoch, epoch_id, removed, added, parameters: None };
        if change.count_keys() == 0 {
            change.parameters = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(change)
    }
}

impl ValidatorChange {
    pub fn new(committee: &Committee, removed: Vec<PublicKey>, added: Vec<AddedValidator>) -> Self {
        Self { epoch: committee.epoch, epoch_id: committee.epoch_id, removed, added, parameters: None }
    }

    pub fn from_parameters(committee: &Committee, parameters: ParameterChange) -> Self {
        Self { parameters: Some(parameters), ..Self::new(committee, Vec::new(), Vec::new()) }
    }

    fn count_keys(&self) -> usize {
        self.removed.len() + self.added.len()
    }

    pub fn compute_hash(&self) -> Hash {
        hash_value("validator change", self)
    }

    pub fn sign_approval(&self, key: &SigningKey) -> Signature {
        key.sign_message(SignatureDomain::ValidatorChange, self.epoch_id, &encode_value(self))
    }

    pub fn build_approval_check(&self, public_key: PublicKey, signature: Signature) -> SignatureCheck {
        let message = encode_value(self);
        let signed_bytes = build_signed_bytes(SignatureDomain::ValidatorChange, self.epoch_id, &message);
        SignatureCheck { public_key, signature, signed_bytes }
    }

    /// Returns the set that follows `committee`, if this change applies to it.
    pub fn build_next_set(&self, committee: &Committee) -> Result<ValidatorSet, ChangeError> {
        if self.epoch != committee.epoch {
            return Err(ChangeError::WrongEpoch { expected: committee.epoch, found: self.epoch });
        }
        if self.epoch_id != committee.epoch_id {
            return Err(ChangeError::WrongChain { expected: committee.epoch_id, found: self.epoch_id });
        }
        if self.epoch.0 >= MAX_EPOCH {
            return Err(ChangeError::EpochLimit);
        }
        match (&self.parameters, self.count_keys()) {
            (None, 1..=MAX_CHANGED_VALIDATORS) => {}
            (None, key_count) => return Err(ChangeError::InvalidKeyCount(key_count)),
            (Some(parameters), 0) => parameters.check_limits(self.epoch)?,
            (Some(_), _) => {
                return Err(ChangeError::InvalidParameters("it also adds or removes keys".into()));
            }
        }
        let mut validators = committee.validators.as_slice().to_vec();
        for public_key in &self.removed {
            let index = validators.iter().position(|validator| validator.public_key == *public_key);
            validators.remove(index.ok_or(ChangeError::UnknownKey(*public_key))?);
        }
        for added in &self.added {
            validators.push(added.to_validator()?);
        }
        Ok(validators.try_into()?)
    }

    /// Returns the committee that follows `committee` if the block at `height` commits this change. It has no
    /// `proofs_hash`.
    pub fn build_next_committee(
        &self,
        committee: &Committee,
        height: Height,
    ) -> Result<Committee, ChangeError> {
        let block_interval = self.parameters.as_ref().and_then(ParameterChange::get_block_interval);
        Ok(Committee {
            chain_id: committee.chain_id,
            epoch: self.epoch + 1,
            epoch_id: ChainId(hash_value("epoch", &(self, height)).0),
            first_height: height + 1,
            validators: self.build_next_set(committee)?,
            block_interval: block_interval.or(committee.block_interval),
            proofs_hash: None,
        })
    }
}

impl SignedChange {
    /// Checks that the change applies to `committee`, and that more than 2/3 of it signed the change.
    pub fn verify_approvals(&self, committee: &Committee) -> Result<(), ChangeError> {
        self.change.build_next_set(committee)?;
        let (signer_count, quorum) = (self.approvals.len(), committee.validators.get_quorum());
        if signer_count < quorum {
            return Err(ChangeError::NoQuorum { signer_count, quorum });
        }
        let build_check = |(signer, signature): &(ValidatorIndex, Signature)| {
            let public_key = committee.validators.get_validator(*signer)?.public_key;
            Some(self.change.build_approval_check(public_key, *signature))
        };
        let is_valid = self.approvals.is_sorted_by(|left, right| left.0 < right.0)
            && (self.approvals.iter().map(build_check).collect::<Option<Vec<_>>>())
                .is_some_and(|checks| !verify_signatures(&checks).contains(&false));
        if is_valid { Ok(()) } else { Err(ChangeError::InvalidApproval) }
    }
}

impl ChangeProof {
    /// Returns `None` unless the block has a change.
    pub fn from_block(CertifiedBlock { block, certificate }: &CertifiedBlock) -> Option<Self> {
        let metadata = block.get_metadata();
        Some(Self {
            change: metadata.validator_change.as_ref()?.change.clone(),
            remainder_hash: metadata.compute_remainder_hash(),
            header: block.get_header().clone(),
            certificate: certificate.clone(),
        })
    }

    /// Checks that the certificate commits a block with this change; verifies no signature.
    pub fn check_subject(&self) -> Result<(), CertificateError> {
        let has_change = self.header.metadata_hash == hash_change_metadata(&self.change, self.remainder_hash);
        if has_change && self.certificate.commits_header(&self.header) {
            Ok(())
        } else {
            Err(CertificateError::WrongSubject)
        }
    }
}
