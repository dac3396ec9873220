//! The metadata of a block, and the version of its execution rules.
//!
//! Clients decode and hash the metadata of a full block, so its layout is fixed: certificate, reputation,
//! validator change. Any other field is encoded as a reputation entry with a reserved validator index,
//! after the real entries. The rules version is the last entry, and a later field takes the next lower
//! index. A build that does not know a field keeps it in `reputation`, and still computes the right hash.

use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::validator_change::hash_change_metadata;
use crate::{Certificate, Hash, Height, ParameterChange, SignedChange, ValidatorIndex, hash_value};

/// The reserved index of the entry that holds the rules version.
const RULES_VERSION_INDEX: ValidatorIndex = ValidatorIndex(u16::MAX);

/// Selects the rules under which a block is executed. It never decreases along a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RulesVersion(pub u16);

/// The record of one validator in the proposer election. A validator without an entry has a clean record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReputationEntry {
    pub validator: ValidatorIndex,
    /// Consecutive included certificates that lack its precommit.
    pub absence_count: u16,
    /// Failed rounds as proposer, less the successful ones long after its suspension.
    pub failure_count: u8,
    /// A failed round suspends it as proposer up to this height.
    pub suspended_until: Height,
    /// Rises with each proposer that found its blocks late or incomplete, and falls with each other one.
    pub complaint_count: u8,
}

/// Input to execution, to the proposer election and to the next validator set, certified through
/// `Header::metadata_hash`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockMetadata {
    pub rules_version: RulesVersion,
    /// Commit certificate of the block one height window below, with late precommits; `None` in the first
    /// window of an epoch.
    pub certificate: Option<Certificate>,
    /// The entries are in ascending order of validator.
    pub reputation: Vec<ReputationEntry>,
    /// Makes this block the last of its epoch.
    pub validator_change: Option<Arc<SignedChange>>,
}

impl RulesVersion {
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    /// The version of every new block, and the highest that this build can execute.
    pub const LATEST: Self = Self::V5;

    /// Version 1 has no entry.
    fn to_entry(self) -> Option<ReputationEntry> {
        let entry =
            ReputationEntry { validator: RULES_VERSION_INDEX, absence_count: self.0, ..Default::default() };
        (self > Self::V1).then_some(entry)
    }
}

impl Default for RulesVersion {
    fn default() -> Self {
        Self::LATEST
    }
}

impl fmt::Display for RulesVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl BlockMetadata {
    pub fn compute_hash(&self) -> Hash {
        let remainder_hash = self.compute_remainder_hash();
        let signed = self.validator_change.as_ref();
        signed.map_or(remainder_hash, |signed| hash_change_metadata(&signed.change, remainder_hash))
    }

    /// Returns the height and the result hash of the included certificate.
    pub fn get_included_result(&self) -> Option<(Height, Hash)> {
        let certificate = self.certificate.as_ref()?;
        Some((certificate.vote.height, certificate.get_decision()?.result_hash))
    }

    pub fn get_parameter_change(&self) -> Option<&ParameterChange> {
        self.validator_change.as_ref()?.change.parameters.as_ref()
    }

    /// Covers all that a change proof omits.
    pub(crate) fn compute_remainder_hash(&self) -> Hash {
        let entries = self.list_encoded_entries();
        match &self.validator_change {
            None => hash_value("metadata", &(&self.certificate, entries)),
            Some(signed) => hash_value("remainder", &(&self.certificate, entries, &signed.approvals)),
        }
    }

    fn list_encoded_entries(&self) -> Vec<ReputationEntry> {
        self.reputation.iter().copied().chain(self.rules_version.to_entry()).collect()
    }
}

impl BorshSerialize for BlockMetadata {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.certificate, self.list_encoded_entries(), &self.validator_change).serialize(writer)
    }
}

impl BorshDeserialize for BlockMetadata {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (certificate, mut reputation, validator_change): (_, Vec<ReputationEntry>, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let version_entry =
            reputation.pop_if(|entry| RulesVersion(entry.absence_count).to_entry() == Some(*entry));
        let rules_version = version_entry.map_or(RulesVersion::V1, |entry| RulesVersion(entry.absence_count));
        Ok(Self { rules_version, certificate, reputation, validator_change })
    }
}
