//! Parameters and results of the methods for validator set changes.

use jonquil_types::{ChangeProof, Epoch, SignedChange};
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
