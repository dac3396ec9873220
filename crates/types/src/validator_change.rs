//! A change of the validator set or of the parameters, its approval by the operators, and the proof that it was committed.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_CHANGED_VALIDATORS, MAX_EPOCH};
use crate::{
    Certificate, CertificateError, CertifiedBlock, ChainId, Committee, Epoch, Hash, Header, Height,
    ParameterChange, PublicKey, RulesVersion, Signature, SignatureCheck, SignatureDomain, SigningKey,
    Validator, ValidatorIndex, ValidatorRecord, ValidatorSet, ValidatorSetError, build_signed_bytes,
    check_label, check_peer_address, encode_value, hash_value, verify_signatures,
};

/// Begins a change of version 2. Version 1 begins with the epoch, which is below `MAX_EPOCH`.
const VERSION_2_MARKER: Epoch = Epoch(u32::MAX);

/// Gives a validator of the next set a governance key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GovernanceAssignment {
    /// The validator's voting key.
    pub public_key: PublicKey,
    pub governance_key: PublicKey,
}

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
    /// A change has either keys or parameters. Version 1 encodes the parameters only after two empty lists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parameters: Option<ParameterChange>,
    /// `None` in version 1, which only a set without governance keys accepts. The proof of a version 2 change has its
    /// approvals, so voting keys cannot forge it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub governance_keys: Option<Vec<GovernanceAssignment>>,
}

/// A change with the signatures that are claimed to authorize it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedChange {
    pub change: ValidatorChange,
    /// The approvals are in strictly ascending order of signer.
    pub approvals: Vec<(ValidatorIndex, Signature)>,
}

/// Proves to anyone who knows the set of `change.epoch` that this epoch ended at the height of `header`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangeProof {
    pub change: ValidatorChange,
    /// The hash of the rest of the block's metadata.
    pub remainder_hash: Hash,
    pub header: Header,
    pub certificate: Certificate,
    /// As in [`SignedChange`]. For a change of version 1 it is empty and not encoded.
    pub approvals: Vec<(ValidatorIndex, Signature)>,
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
    #[error(
        "an approval is repeated, out of order, or not a signature of this change by a validator's approval key"
    )]
    InvalidApproval,
    #[error(
        "the change replaces or reassigns the approval key {approval_key} of validator {name:?}, so that key must approve it"
    )]
    MissingConsent { name: String, approval_key: PublicKey },
    #[error("governance_keys lists {0} twice, or it is not a validator of the next set")]
    InvalidAssignment(PublicKey),
    #[error(
        "the validator set has governance keys, so a change needs the field governance_keys; propose it with a current release"
    )]
    OutdatedVersion,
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
        Ok(Validator {
            name: name.clone(),
            public_key: *public_key,
            region: region.clone(),
            governance_key: None,
        })
    }
}

impl BorshSerialize for ValidatorChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = (self.epoch, self.epoch_id, &self.removed, &self.added);
        match &self.governance_keys {
            Some(keys) => {
                BorshSerialize::serialize(&(VERSION_2_MARKER, fields, &self.parameters, keys), writer)
            }
            None if self.count_keys() == 0 => BorshSerialize::serialize(&(fields, &self.parameters), writer),
            None => BorshSerialize::serialize(&fields, writer),
        }
    }
}

impl BorshDeserialize for ValidatorChange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let epoch = Epoch::deserialize_reader(reader)?;
        if epoch == VERSION_2_MARKER {
            let (epoch, epoch_id, removed, added, parameters, keys) =
                BorshDeserialize::deserialize_reader(reader)?;
            return Ok(Self { epoch, epoch_id, removed, added, parameters, governance_keys: Some(keys) });
        }
        let (epoch_id, removed, added) = BorshDeserialize::deserialize_reader(reader)?;
        let mut change = Self { epoch, epoch_id, removed, added, parameters: None, governance_keys: None };
        if change.count_keys() == 0 {
            change.parameters = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(change)
    }
}

impl BorshSerialize for ChangeProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(
            &(&self.change, self.remainder_hash, &self.header, &self.certificate),
            writer,
        )?;
        if self.change.is_version_2() { BorshSerialize::serialize(&self.approvals, writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for ChangeProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (change, remainder_hash, header, certificate): (ValidatorChange, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let approvals = if change.is_version_2() { Vec::deserialize_reader(reader)? } else { Vec::new() };
        Ok(Self { change, remainder_hash, header, certificate, approvals })
    }
}

impl ValidatorChange {
    /// Selects version 1 where `committee` accepts it, because clients of every release can follow that.
    pub fn new(committee: &Committee, removed: Vec<PublicKey>, added: Vec<AddedValidator>) -> Self {
        let governance_keys = committee.validators.has_governance_keys().then(Vec::new);
        Self {
            epoch: committee.epoch,
            epoch_id: committee.epoch_id,
            removed,
            added,
            parameters: None,
            governance_keys,
        }
    }

    /// `public_key` is the voting key of a validator of the next set.
    pub fn assign_governance_key(&mut self, public_key: PublicKey, governance_key: PublicKey) {
        self.governance_keys
            .get_or_insert_default()
            .push(GovernanceAssignment { public_key, governance_key });
    }

    pub fn get_assignments(&self) -> &[GovernanceAssignment] {
        self.governance_keys.as_deref().unwrap_or_default()
    }

    pub fn is_version_2(&self) -> bool {
        self.governance_keys.is_some()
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
        if committee.validators.has_governance_keys() && !self.is_version_2() {
            return Err(ChangeError::OutdatedVersion);
        }
        let assignments = self.get_assignments();
        match (&self.parameters, self.count_keys()) {
            (None, 0) if !assignments.is_empty() => {}
            (None, 1..=MAX_CHANGED_VALIDATORS) => {}
            (None, key_count) => return Err(ChangeError::InvalidKeyCount(key_count)),
            (Some(parameters), 0) if assignments.is_empty() => parameters.check_limits(self.epoch)?,
            (Some(_), _) => {
                return Err(ChangeError::InvalidParameters("it also changes keys".into()));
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
        let mut assigned_keys = BTreeSet::new();
        for &GovernanceAssignment { public_key, governance_key } in assignments {
            let validator = validators.iter_mut().find(|validator| validator.public_key == public_key);
            let validator = validator.filter(|_| assigned_keys.insert(public_key));
            validator.ok_or(ChangeError::InvalidAssignment(public_key))?.governance_key =
                Some(governance_key);
        }
        Ok(validators.try_into()?)
    }

    /// Returns the validators whose approval key this change replaces. It is valid only with the approval of each.
    ///
    /// A change that adds a validator may pose as a rotation under any name, so it needs each governance key that it drops.
    /// A governance key also stays with its name: it must approve if either passes to a validator without the other.
    pub fn list_required_approvers(&self, committee: &Committee) -> Result<Vec<ValidatorIndex>, ChangeError> {
        self.list_versioned_approvers(committee, RulesVersion::LATEST)
    }

    fn list_versioned_approvers(
        &self,
        committee: &Committee,
        rules_version: RulesVersion,
    ) -> Result<Vec<ValidatorIndex>, ChangeError> {
        let (current, next) = (&committee.validators, self.build_next_set(committee)?);
        let added = &next.as_slice()[next.get_count() - self.added.len()..];
        let separates_name_and_key = |old: &Validator| {
            let has_key = |new: &Validator| new.governance_key == old.governance_key;
            rules_version >= RulesVersion::V6
                && old.governance_key.is_some()
                && (next.as_slice().iter().any(|new| has_key(new) && new.name != old.name)
                    || added.iter().any(|new| !has_key(new) && new.name == old.name))
        };
        let is_replaced = |old: &Validator| match next.find_index(old.public_key) {
            Some(index) => next.as_slice()[index.to_usize()].governance_key != old.governance_key,
            None => {
                old.governance_key.is_some()
                    && !self.added.is_empty()
                    && next.as_slice().iter().all(|new| new.governance_key != old.governance_key)
            }
        };
        let validators = current.iter_indexes().zip(current.as_slice());
        let approvers = validators.filter(|(_, old)| is_replaced(old) || separates_name_and_key(old));
        Ok(approvers.map(|(index, _)| index).collect())
    }

    /// Checks that the change applies to `committee`, and that more than 2/3 of it and every required approver signed it.
    pub(crate) fn verify_approvals(
        &self,
        approvals: &[(ValidatorIndex, Signature)],
        committee: &Committee,
        rules_version: RulesVersion,
    ) -> Result<(), ChangeError> {
        let (required_approvers, validators) =
            (self.list_versioned_approvers(committee, rules_version)?, &committee.validators);
        let (signer_count, quorum) = (approvals.len(), validators.get_quorum());
        if signer_count < quorum {
            return Err(ChangeError::NoQuorum { signer_count, quorum });
        }
        let build_check = |(signer, signature): &(ValidatorIndex, Signature)| {
            Some(self.build_approval_check(validators.get_validator(*signer)?.get_approval_key(), *signature))
        };
        let is_valid = approvals.is_sorted_by(|left, right| left.0 < right.0)
            && (approvals.iter().map(build_check).collect::<Option<Vec<_>>>())
                .is_some_and(|checks| !verify_signatures(&checks).contains(&false));
        if !is_valid {
            return Err(ChangeError::InvalidApproval);
        }
        let is_missing = |index: &ValidatorIndex| approvals.binary_search_by_key(index, |it| it.0).is_err();
        required_approvers.into_iter().find(is_missing).map_or(Ok(()), |index| {
            let validator = &validators.as_slice()[index.to_usize()];
            Err(ChangeError::MissingConsent {
                name: validator.name.clone(),
                approval_key: validator.get_approval_key(),
            })
        })
    }

    /// Returns the `epoch_id` of the epoch that begins if the block at `height` commits this change.
    pub fn compute_next_epoch_id(&self, height: Height) -> ChainId {
        ChainId(hash_value("epoch", &(self, height)).0)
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
            epoch_id: self.compute_next_epoch_id(height),
            first_height: height + 1,
            validators: self.build_next_set(committee)?,
            block_interval: block_interval.or(committee.block_interval),
            proofs_hash: None,
        })
    }
}

impl SignedChange {
    /// Checks that the change applies to `committee`, and that more than 2/3 of it and every required approver signed it.
    pub fn verify_approvals(&self, committee: &Committee) -> Result<(), ChangeError> {
        self.verify_versioned_approvals(committee, RulesVersion::LATEST)
    }

    /// [`Self::verify_approvals`] for the change of a block with `rules_version`.
    pub fn verify_versioned_approvals(
        &self,
        committee: &Committee,
        rules_version: RulesVersion,
    ) -> Result<(), ChangeError> {
        self.change.verify_approvals(&self.approvals, committee, rules_version)
    }
}

impl ChangeProof {
    /// Returns `None` unless the block has a change.
    pub fn from_block(CertifiedBlock { block, certificate }: &CertifiedBlock) -> Option<Self> {
        let metadata = block.get_metadata();
        let SignedChange { change, approvals } = &**metadata.validator_change.as_ref()?;
        Some(Self {
            change: change.clone(),
            approvals: if change.is_version_2() { approvals.clone() } else { Vec::new() },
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
