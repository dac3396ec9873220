//! The part of a history that a caller asks for, and the height at a time.

use jonquil_types::{Header, Height, Timestamp};
use serde::{Deserialize, Serialize};

use crate::BlockResult;

/// Bounds on the blocks of a history. Each is inclusive, and all of them apply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryRange {
    pub from_height: Option<Height>,
    pub to_height: Option<Height>,
    pub from_time: Option<Timestamp>,
    pub to_time: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct GetHeightAtTimeParameters {
    pub time: Timestamp,
    #[serde(default)]
    pub min_height: Height,
}

/// The result of `getHeightAtTime`. Block times increase, so two adjacent headers prove it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HeightAtTimeResult {
    /// The last block whose time is at most the requested one, or 0.
    pub height: Height,
    /// `None` at height 0.
    pub block: Option<BlockResult>,
    /// `None` if `block` is the latest, so that a later call can return a greater height.
    pub next_block: Option<BlockResult>,
}

impl HistoryRange {
    /// Returns a first and a last height that enclose the range. `find_height` returns the height at a time, and whether
    /// a later block exists. If none does, a block that commits afterwards can be between them and outside the range.
    pub async fn resolve_heights<E, F: Future<Output = Result<(Height, bool), E>>>(
        self,
        find_height: impl Fn(Timestamp) -> F,
    ) -> Result<(Option<Height>, Option<Height>), E> {
        let Self { mut from_height, mut to_height, from_time, to_time } = self;
        if let Some(earlier_micros) = from_time.and_then(|time| time.0.checked_sub(1)) {
            from_height = from_height.max(Some(find_height(Timestamp(earlier_micros)).await?.0 + 1));
        }
        if let Some(time) = to_time {
            let (height, is_final) = find_height(time).await?;
            to_height = is_final.then_some(height).into_iter().chain(to_height).min();
        }
        Ok((from_height, to_height))
    }

    pub fn starts_after(&self, block: &Header) -> bool {
        Some(block.height) < self.from_height || Some(block.time) < self.from_time
    }

    pub fn ends_before(&self, block: &Header) -> bool {
        self.to_height.is_some_and(|height| height < block.height)
            || self.to_time.is_some_and(|time| time < block.time)
    }

    /// Whether no block after `block` is in the range.
    pub fn is_complete_at(&self, block: &Header) -> bool {
        self.to_height.is_some_and(|height| height <= block.height)
            || self.to_time.is_some_and(|time| time <= block.time)
    }
}
