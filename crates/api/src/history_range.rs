//! The part of a history that a caller asks for, and the height at a time.

use jonquil_types::{Height, Timestamp};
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
    /// Returns the first and the last height. `find_height` returns the height at a time, or `None` if no later
    /// block exists yet.
    pub async fn resolve_heights<E, F: Future<Output = Result<Option<Height>, E>>>(
        self,
        find_height: impl Fn(Timestamp) -> F,
    ) -> Result<(Option<Height>, Option<Height>), E> {
        let Self { mut from_height, mut to_height, from_time, to_time } = self;
        if let Some(earlier_micros) = from_time.and_then(|time| time.0.checked_sub(1)) {
            from_height = from_height.max(Some(
                find_height(Timestamp(earlier_micros)).await?.map_or(Height(u64::MAX), |it| it + 1),
            ));
        }
        if let Some(time) = to_time {
            to_height = find_height(time).await?.into_iter().chain(to_height).min();
        }
        Ok((from_height, to_height))
    }
}
