//! The genesis file: the trust root of nodes and clients.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{BlockId, ChainId, Hash, ValidatorSet, hash_value};

const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub chain_name: String,
    /// Target time between proposals.
    #[serde(with = "humantime_serde")]
    pub block_interval: Duration,
    /// Root of the state at height 0, which holds the balances and the application's parameters.
    pub state_root: Hash,
    pub validators: ValidatorSet,
}

/// What signature verification needs: the chain ID and the validator keys.
#[derive(Clone, Debug)]
pub struct Committee {
    pub chain_id: ChainId,
    pub validators: ValidatorSet,
}

#[derive(Debug, thiserror::Error)]
#[error("genesis file {path}: {reason}")]
pub struct GenesisError {
    path: String,
    reason: String,
}

impl Genesis {
    pub fn read_file(path: &Path) -> Result<Self, GenesisError> {
        let build_error = |reason: String| GenesisError { path: path.display().to_string(), reason };
        let text = std::fs::read_to_string(path).map_err(|error| build_error(error.to_string()))?;
        let genesis: Self = serde_json::from_str(crate::strip_byte_order_mark(&text))
            .map_err(|error| build_error(error.to_string()))?;
        genesis.check_parameters().map_err(build_error)?;
        Ok(genesis)
    }

    pub fn check_parameters(&self) -> Result<(), String> {
        if self.block_interval > MAX_BLOCK_INTERVAL {
            return Err(format!("block_interval {:?} exceeds {MAX_BLOCK_INTERVAL:?}", self.block_interval));
        }
        Ok(())
    }

    pub fn compute_chain_id(&self) -> ChainId {
        let fields = (&self.chain_name, self.block_interval.as_micros(), self.state_root, &self.validators);
        ChainId(hash_value("genesis", &fields).0)
    }

    pub fn to_committee(&self) -> Committee {
        Committee { chain_id: self.compute_chain_id(), validators: self.validators.clone() }
    }
}

impl ChainId {
    /// Returns the `parent_id` of the block at height 1.
    pub fn to_genesis_block_id(self) -> BlockId {
        BlockId(self.0)
    }
}
