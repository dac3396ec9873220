//! The parameters that a change sets instead of validators.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::genesis::MAX_BLOCK_INTERVAL;
use crate::limits::{MAX_PARAMETER_BYTES, MAX_PARAMETER_EPOCH};
use crate::{ChangeError, Epoch};

/// It applies from the first height of the next epoch, so no height in flight straddles it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ParameterChange {
    /// `None` keeps the interval.
    pub block_interval_us: Option<u64>,
    /// Only the application interprets these bytes, after the transactions of the block that has the change.
    #[serde(with = "hex")]
    pub settings: Vec<u8>,
}

impl ParameterChange {
    pub fn get_block_interval(&self) -> Option<Duration> {
        self.block_interval_us.map(Duration::from_micros)
    }

    pub(crate) fn check_limits(&self, epoch: Epoch) -> Result<(), ChangeError> {
        let (interval, byte_count) = (self.get_block_interval().unwrap_or_default(), self.settings.len());
        Err(ChangeError::InvalidParameters(if interval > MAX_BLOCK_INTERVAL {
            format!("the block interval {interval:?} exceeds {MAX_BLOCK_INTERVAL:?}")
        } else if byte_count > MAX_PARAMETER_BYTES {
            format!("its settings have {byte_count} bytes, above the limit of {MAX_PARAMETER_BYTES}")
        } else if epoch.0 >= MAX_PARAMETER_EPOCH {
            format!("the epochs from {MAX_PARAMETER_EPOCH} on are reserved for validator set changes")
        } else {
            return Ok(());
        }))
    }
}
