//! The genesis file: the trust root of nodes and clients.

use std::path::Path;
use std::time::Duration;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_HEIGHT_WINDOW;
use crate::{BlockId, ChainId, Epoch, Hash, Height, ValidatorSet, hash_value};

pub(crate) const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(10);
/// About twice the time from a proposal to its commit across the longest links.
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// The block interval for which the lags, queue lengths and periods that count blocks are stated.
const BLOCK_COUNT_INTERVAL: Duration = Duration::from_millis(135);
/// Bounds the memory of the queues, because blocks need not shrink with the interval.
const MAX_BLOCK_COUNT_FACTOR: u32 = 4;

/// Returns the number of blocks that last as long as `block_count` blocks of 135 ms, from 1 to 4 times `block_count`.
pub fn scale_block_count(block_count: u64, block_interval: Duration) -> u64 {
    let interval = block_interval.clamp(BLOCK_COUNT_INTERVAL / MAX_BLOCK_COUNT_FACTOR, BLOCK_COUNT_INTERVAL);
    (block_count * BLOCK_COUNT_INTERVAL.as_micros() as u64).div_ceil(interval.as_micros() as u64)
}

/// Returns how many heights above the committed one may be in flight. It decides validity.
pub fn compute_height_window(block_interval: Duration) -> u64 {
    (WINDOW_DURATION.as_micros().div_ceil(block_interval.as_micros().max(1)) as u64)
        .clamp(2, MAX_HEIGHT_WINDOW)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub chain_name: String,
    /// Target time between proposals, until a parameter change sets another.
    #[serde(with = "humantime_serde")]
    pub block_interval: Duration,
    /// Root of the state at height 0, which holds the balances and the application's parameters.
    pub state_root: Hash,
    pub validators: ValidatorSet,
}

/// The validators of one epoch. Its JSON form is a trusted checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Committee {
    pub chain_id: ChainId,
    pub epoch: Epoch,
    /// Replaces the chain ID in the validators' signatures, and equals it in epoch 0. Otherwise votes that
    /// are too few for this set could pass as a quorum of an earlier one.
    pub epoch_id: ChainId,
    pub first_height: Height,
    pub validators: ValidatorSet,
    /// `None` while the interval is that of the genesis. `epoch_id` covers it.
    #[borsh(skip)]
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub block_interval: Option<Duration>,
    /// Covers the last block and result of each earlier epoch, which `epoch_id` does not. It is `None` in epoch 0, and
    /// from a checkpoint that lacks it on.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proofs_hash: Option<Hash>,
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
        let genesis: Self = crate::read_json_file(path).map_err(|error| build_error(error.to_string()))?;
        genesis.check_parameters().map_err(build_error)?;
        Ok(genesis)
    }

    pub fn check_parameters(&self) -> Result<(), String> {
        if self.block_interval > MAX_BLOCK_INTERVAL {
            return Err(format!("block_interval {:?} exceeds {MAX_BLOCK_INTERVAL:?}", self.block_interval));
        }
        // Equal-looking Unicode names can differ in bytes, and so give two operators different chain IDs.
        if !self.chain_name.is_ascii() {
            return Err(format!("chain_name {:?} has a character outside ASCII", self.chain_name));
        }
        let validators = self.validators.as_slice().iter();
        let mut labels = validators
            .flat_map(|it| [("name", &it.name), ("region", &it.region)])
            .chain([("chain_name", &self.chain_name)]);
        labels
            .try_for_each(|(field, value)| crate::check_label(field, value))
            .map_err(|error| error.to_string())
    }

    /// Returns the height window of epoch 0.
    pub fn get_height_window(&self) -> u64 {
        compute_height_window(self.block_interval)
    }

    pub fn compute_chain_id(&self) -> ChainId {
        let fields = (&self.chain_name, self.block_interval.as_micros(), self.state_root, &self.validators);
        ChainId(hash_value("genesis", &fields).0)
    }

    pub fn to_committee(&self) -> Committee {
        let (chain_id, validators) = (self.compute_chain_id(), self.validators.clone());
        Committee {
            chain_id,
            epoch: Epoch(0),
            epoch_id: chain_id,
            first_height: Height(1),
            validators,
            block_interval: None,
            proofs_hash: None,
        }
    }
}

impl Committee {
    /// Whether this committee, which follows from change proofs, is the `trusted` one.
    pub fn matches_checkpoint(&self, trusted: &Self) -> bool {
        Self { proofs_hash: trusted.proofs_hash.and(self.proofs_hash), ..self.clone() } == *trusted
    }

    pub fn get_block_interval(&self, genesis_interval: Duration) -> Duration {
        self.block_interval.unwrap_or(genesis_interval)
    }
}

impl ChainId {
    /// Returns the `parent_id` of the block at height 1.
    pub fn to_genesis_block_id(self) -> BlockId {
        BlockId(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chain_name_with_two_unicode_forms_is_refused_in_both() {
        let genesis = crate::testing::build_genesis(0, 1, Duration::ZERO, Hash::default());
        assert_eq!(genesis.check_parameters(), Ok(()));
        for chain_name in ["caf\u{e9}", "cafe\u{301}"].map(String::from) {
            let error = Genesis { chain_name, ..genesis.clone() }.check_parameters().unwrap_err();
            assert!(error.contains("outside ASCII"), "{error}");
        }
    }
}
