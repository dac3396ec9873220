//! The stages of single blocks, for the block timeline of the HTML report.

use std::collections::BTreeMap;

use jonquil_types::{Height, Round, ValidatorIndex};
use serde::{Deserialize, Serialize};

/// Blocks that the report lists on each side of the one that ends the longest gap.
const NEIGHBOR_COUNT: usize = 6;

/// One block, on the node whose commit time is the median.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockFigures {
    pub height: Height,
    pub round: Round,
    pub proposer: ValidatorIndex,
    /// `None` if no node reported the parent.
    pub commit_gap_ms: Option<f64>,
    /// The times are keyed by stage. A block that the node fetched after its commit lacks most stages.
    pub since_proposal_ms: BTreeMap<String, f64>,
}

pub(super) fn select_around_longest_gap(blocks: &[BlockFigures]) -> Vec<BlockFigures> {
    let get_gap = |index: &usize| blocks[*index].commit_gap_ms.unwrap_or(0.0);
    let longest_index = (0..blocks.len()).max_by(|left, right| get_gap(left).total_cmp(&get_gap(right)));
    let first_index = longest_index.unwrap_or(0).saturating_sub(NEIGHBOR_COUNT);
    blocks.iter().skip(first_index).take(2 * NEIGHBOR_COUNT + 1).cloned().collect()
}
