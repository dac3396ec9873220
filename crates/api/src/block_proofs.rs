//! Parameters and result of `getBlockProof`.

use jonquil_state::BlockProof;
use jonquil_types::Height;
use serde::{Deserialize, Serialize};

use crate::Encoded;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct GetBlockProofParameters {
    /// At most [`MAX_PROVEN_HEIGHTS`](jonquil_state::MAX_PROVEN_HEIGHTS), in any order.
    pub heights: Vec<Height>,
    /// The lowest acceptable height of the anchor.
    #[serde(default)]
    pub min_height: Height,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockProofResult {
    /// The height of the anchor.
    pub height: Height,
    pub proof: Encoded<BlockProof>,
}
