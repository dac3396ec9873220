//! The metadata of a block, and the version of its execution rules.
//!
//! From rules version 5, the encoding begins with a tag and the version, which determines the other
//! fields. Stored blocks of versions 2 to 4 have the version in a last reputation entry, and those of version 1 have none.

use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::validator_change::hash_change_metadata;
use crate::{Certificate, Hash, Height, ParameterChange, SignedChange, ValidatorIndex, hash_value};

/// The encoding of an earlier version begins with the tag of an `Option`, which is 0 or 1.
const VERSION_FIELD_TAG: u8 = 2;
/// Replaces it if a `RegionRoute` other than the default follows the reputation.
const REGION_ROUTE_TAG: u8 = 3;
/// The reserved index of the entry that holds a rules version from 2 to 4.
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

/// The order in which the proposer's turn visits the regions, and the vote on another. Regions are indexes into
/// `ValidatorSet::group_by_region`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegionRoute {
    /// Empty for the initial route of an epoch.
    pub regions: Vec<u16>,
    /// The proposed replacement. It is empty while `support` is 0.
    pub candidate: Vec<u16>,
    /// Rises with each proposer that finds `candidate` faster, and falls with each other one.
    pub support: u16,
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
    /// The default before rules version 5.
    pub region_route: RegionRoute,
    /// Makes this block the last of its epoch.
    pub validator_change: Option<Arc<SignedChange>>,
}

impl RulesVersion {
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    /// The version of every new block, and the highest that this build can execute.
    pub const LATEST: Self = Self::V7;

    fn to_entry(self) -> Option<ReputationEntry> {
        let entry =
            ReputationEntry { validator: RULES_VERSION_INDEX, absence_count: self.0, ..Default::default() };
        (Self::V2..=Self::V4).contains(&self).then_some(entry)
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
        match &self.validator_change {
            None => hash_value("metadata", &LeadingFields(self)),
            Some(signed) => hash_value("remainder", &(LeadingFields(self), &signed.approvals)),
        }
    }
}

/// Encodes all fields before the validator change.
struct LeadingFields<'a>(&'a BlockMetadata);

impl BorshSerialize for LeadingFields<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let BlockMetadata { rules_version, certificate, reputation, region_route, .. } = self.0;
        if *rules_version >= RulesVersion::V5 && *region_route != RegionRoute::default() {
            return (REGION_ROUTE_TAG, rules_version.0, certificate, reputation, region_route)
                .serialize(writer);
        }
        if *rules_version >= RulesVersion::V5 {
            return (VERSION_FIELD_TAG, rules_version.0, certificate, reputation).serialize(writer);
        }
        let entries = Vec::from_iter(reputation.iter().copied().chain(rules_version.to_entry()));
        (certificate, entries).serialize(writer)
    }
}

impl BorshSerialize for BlockMetadata {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (LeadingFields(self), &self.validator_change).serialize(writer)
    }
}

impl BorshDeserialize for BlockMetadata {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let tag = u8::deserialize_reader(reader)?;
        if tag != VERSION_FIELD_TAG && tag != REGION_ROUTE_TAG {
            return decode_before_version_5(&mut io::Read::chain(&[tag][..], reader));
        }
        let (version, certificate, reputation) = BorshDeserialize::deserialize_reader(reader)?;
        let region_route =
            (tag == REGION_ROUTE_TAG).then(|| RegionRoute::deserialize_reader(reader)).transpose()?;
        if region_route == Some(RegionRoute::default()) {
            return Err(io::Error::other(format!("metadata with tag {tag} has an empty region route")));
        }
        let (region_route, validator_change) =
            (region_route.unwrap_or_default(), BorshDeserialize::deserialize_reader(reader)?);
        if RulesVersion(version) < RulesVersion::V5 {
            return Err(io::Error::other(format!(
                "metadata of rules version {version} has no version field"
            )));
        }
        Ok(Self {
            rules_version: RulesVersion(version),
            certificate,
            reputation,
            region_route,
            validator_change,
        })
    }
}

fn decode_before_version_5(reader: &mut impl io::Read) -> io::Result<BlockMetadata> {
    let (certificate, mut reputation, validator_change): (
        _,
        Vec<ReputationEntry>,
        Option<Arc<SignedChange>>,
    ) = BorshDeserialize::deserialize_reader(reader)?;
    if validator_change.as_ref().is_some_and(|signed| signed.change.is_version_2()) {
        return Err(io::Error::other("a change of version 2 requires rules version 5"));
    }
    let version_entry =
        reputation.pop_if(|entry| RulesVersion(entry.absence_count).to_entry() == Some(*entry));
    let rules_version = version_entry.map_or(RulesVersion::V1, |entry| RulesVersion(entry.absence_count));
    Ok(BlockMetadata { rules_version, certificate, reputation, validator_change, ..BlockMetadata::default() })
}
