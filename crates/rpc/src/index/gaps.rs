//! The heights that the index has passed without their blocks or receipts, and which the block log may supply later.

use std::ops::Range;

use jonquil_types::Height;
use rangemap::RangeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    /// The heights whose transactions may be missing.
    pub blocks: RangeSet<Height>,
    /// The heights whose traders may be missing, which include `blocks`.
    pub outputs: RangeSet<Height>,
}

fn get_last_height(heights: &RangeSet<Height>) -> Height {
    heights.last().map_or(Height(0), |range| range.end - 1)
}

/// Returns the highest of `heights` that is stored. `find_height` returns the highest stored height up to its argument.
pub fn find_stored_height(
    heights: &RangeSet<Height>,
    find_height: impl Fn(Height) -> Height,
) -> Option<Height> {
    heights
        .iter()
        .rev()
        .find_map(|range| Some(find_height(range.end - 1)).filter(|height| range.contains(height)))
}

impl Gaps {
    /// Returns the highest height whose transactions may be missing, or 0.
    pub fn get_block_height(&self) -> Height {
        get_last_height(&self.blocks)
    }

    /// Returns the highest height whose traders may be missing, or 0.
    pub fn get_output_height(&self) -> Height {
        get_last_height(&self.outputs)
    }

    pub fn add_missing_blocks(&mut self, heights: Range<Height>) {
        if !heights.is_empty() {
            self.blocks.insert(heights.clone());
            self.outputs.insert(heights);
        }
    }

    pub fn add_missing_output(&mut self, height: Height) {
        self.outputs.insert(height..height + 1);
    }

    pub fn remove_heights(&mut self, heights: Range<Height>) {
        self.blocks.remove(heights.clone());
        self.outputs.remove(heights);
    }
}
