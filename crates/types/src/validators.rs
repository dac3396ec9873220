//! The validator set and its thresholds. Each validator has one vote.

use std::collections::BTreeSet;
use std::io;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_VALIDATOR_COUNT;
use crate::{PublicKey, ValidatorIndex};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    pub name: String,
    /// The voting key.
    pub public_key: PublicKey,
    /// Hint for relay groups and the proposer rotation. A false label costs only time.
    pub region: String,
    /// Approves changes instead of the voting key. [`ValidatorSet`] encodes it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub governance_key: Option<PublicKey>,
}

/// All of its voting keys and governance keys are distinct, so one signature never counts for two validators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Validator>")]
pub struct ValidatorSet(Vec<Validator>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValidatorSetError {
    #[error("expected 1 to {MAX_VALIDATOR_COUNT} validators, found {0}")]
    InvalidCount(usize),
    #[error("validator key {0} is listed twice")]
    DuplicateKey(PublicKey),
    #[error("validator key {0} has small order")]
    SmallOrderKey(PublicKey),
}

impl TryFrom<Vec<Validator>> for ValidatorSet {
    type Error = ValidatorSetError;

    fn try_from(validators: Vec<Validator>) -> Result<Self, ValidatorSetError> {
        if !(1..=MAX_VALIDATOR_COUNT).contains(&validators.len()) {
            return Err(ValidatorSetError::InvalidCount(validators.len()));
        }
        let mut public_keys = BTreeSet::new();
        for public_key in validators.iter().flat_map(|it| [Some(it.public_key), it.governance_key]).flatten()
        {
            if public_key.is_small_order() {
                return Err(ValidatorSetError::SmallOrderKey(public_key));
            }
            if !public_keys.insert(public_key) {
                return Err(ValidatorSetError::DuplicateKey(public_key));
            }
        }
        Ok(Self(validators))
    }
}

impl Validator {
    /// Returns the only key that approves changes for this validator.
    pub fn get_approval_key(&self) -> PublicKey {
        self.governance_key.unwrap_or(self.public_key)
    }
}

/// The list of governance keys follows only if there is one, so a genesis without any keeps its chain ID.
impl BorshSerialize for ValidatorSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.0, writer)?;
        if self.has_governance_keys() {
            BorshSerialize::serialize(&Vec::from_iter(self.0.iter().map(|it| it.governance_key)), writer)?;
        }
        Ok(())
    }
}

impl ValidatorSet {
    pub fn has_governance_keys(&self) -> bool {
        self.0.iter().any(|validator| validator.governance_key.is_some())
    }

    pub fn as_slice(&self) -> &[Validator] {
        &self.0
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// The smallest number of validators that is more than two thirds.
    pub fn get_quorum(&self) -> usize {
        self.0.len() * 2 / 3 + 1
    }

    /// `f`: the largest number of validators that is less than one third.
    pub fn get_fault_tolerance(&self) -> usize {
        (self.0.len() - 1) / 3
    }

    pub fn get_validator(&self, index: ValidatorIndex) -> Option<&Validator> {
        self.0.get(index.to_usize())
    }

    pub fn find_index(&self, public_key: PublicKey) -> Option<ValidatorIndex> {
        self.iter_indexes().find(|index| self.0[index.to_usize()].public_key == public_key)
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.0.len() as u16).map(ValidatorIndex)
    }

    /// Returns the members of each region, with regions in order of first appearance.
    pub fn group_by_region(&self) -> Vec<Vec<ValidatorIndex>> {
        let mut regions: Vec<Vec<ValidatorIndex>> = Vec::new();
        for (index, validator) in self.iter_indexes().zip(&self.0) {
            match regions.iter_mut().find(|members| self.0[members[0].to_usize()].region == validator.region)
            {
                Some(members) => members.push(index),
                None => regions.push(vec![index]),
            }
        }
        regions
    }
}
