//! Parameters and results of the methods for validators and their changes.

use jonquil_types::{ChangeProof, Epoch, Height, PublicKey, SignedChange};
use serde::{Deserialize, Serialize};

use crate::Encoded;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct GetValidatorChangesParameters {
    #[serde(default)]
    pub from_epoch: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendValidatorChangeParameters {
    pub change: Encoded<SignedChange>,
}

/// The result of both methods.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValidatorChangesResult {
    /// The latest epoch that the node knows.
    pub epoch: Epoch,
    /// One page of the proofs that end the requested epoch and later ones.
    pub proofs: Vec<Encoded<ChangeProof>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum ValidatorState {
    /// A block of the last seconds has its precommit.
    Voting,
    /// No such block has, but it is connected and ready to vote. It is distant or slow, or the chain has stalled.
    Reachable,
    /// It is connected, but signs nothing because of its halt height, its vote log or its disk, or it refuses the
    /// proposals that commit.
    Halted,
    /// It is disconnected, silent or far behind.
    Down,
    /// No such block has its precommit. A follower cannot tell why.
    Absent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ValidatorActivity {
    pub name: String,
    pub public_key: PublicKey,
    pub state: ValidatorState,
    /// The recent certificates that have its precommit.
    pub vote_count: u32,
    /// The newest height with its precommit that the node has seen since its start, in this epoch.
    pub last_vote_height: Option<Height>,
    /// The recent blocks that it has proposed.
    pub proposal_count: u32,
    /// Whether the election passes over it, for absence, a failed round or complaints.
    pub is_suspended: bool,
    /// The end of a suspension for a failed round.
    pub suspended_until: Option<Height>,
}

/// The result of `getValidatorActivity`: the view of one node, which is not certified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ActivityReport {
    pub epoch: Epoch,
    /// The recent blocks that the counts cover.
    pub block_count: u32,
    /// The certificates in those blocks.
    pub certificate_count: u32,
    /// How many more validators must fail to stall the chain. A follower cannot tell.
    pub failures_to_stall: Option<usize>,
    /// The list is indexed by validator.
    pub validators: Vec<ValidatorActivity>,
}

impl ValidatorState {
    /// Returns whether the validator can be part of a quorum, if that is known.
    pub fn is_up(self) -> Option<bool> {
        (self != Self::Absent).then_some(matches!(self, Self::Voting | Self::Reachable))
    }
}

impl std::fmt::Display for ValidatorState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
