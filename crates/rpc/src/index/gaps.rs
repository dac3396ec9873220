//! The heights that the index has passed without their blocks or receipts, and which a backfill may supply later.

use std::ops::Range;

use jonquil_types::Height;

/// One range that covers them all. It shrinks from the top, as a backfill proceeds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    /// No height up to this one is missing.
    pub complete_height: Height,
    /// The highest height whose transactions may be missing, or 0.
    pub block_height: Height,
    /// The highest height whose traders may be missing, or 0. It is at least `block_height`.
    pub output_height: Height,
}

impl Gaps {
    pub fn add_missing_blocks(&mut self, heights: Range<Height>) {
        if !heights.is_empty() {
            self.add_missing_output(heights.start);
            self.add_missing_output(heights.end - 1);
            self.block_height = self.block_height.max(heights.end - 1);
        }
    }

    pub fn add_missing_output(&mut self, height: Height) {
        let is_first = self.output_height == Height(0);
        self.complete_height = if is_first { height - 1 } else { self.complete_height.min(height - 1) };
        self.output_height = self.output_height.max(height);
    }

    /// Forgets the gaps above `height`.
    pub fn remove_above(&mut self, height: Height) {
        self.output_height = self.output_height.min(height);
        self.block_height = self.block_height.min(height);
        if self.output_height <= self.complete_height {
            *self = Self::default();
        }
    }
}
