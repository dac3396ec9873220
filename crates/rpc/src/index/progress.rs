//! The record of which blocks the stored index covers.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{BlockId, Height};

use super::gaps::Gaps;

/// It holds only together with the run that was frozen at the same time, and with the runs before that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Every height up to this block is indexed, except those of `gaps`. The ID ties the index to one history.
    pub last_block: Option<(Height, BlockId)>,
    pub gaps: Gaps,
}

type EncodedProgress = (Option<(Height, BlockId)>, [Vec<Range<Height>>; 2]);

impl Progress {
    pub fn get_last_height(&self) -> Height {
        self.last_block.map_or(Height(0), |(height, _)| height)
    }

    /// Returns the height below which runs may be deleted, because the index does not claim them.
    pub fn get_retained_height(&self) -> Height {
        self.gaps.blocks.get(&Height(1)).map_or(Height(1), |range| range.end)
    }
}

impl BorshSerialize for Progress {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let gaps = [&self.gaps.blocks, &self.gaps.outputs].map(|heights| heights.iter().cloned().collect());
        EncodedProgress::serialize(&(self.last_block, gaps), writer)
    }
}

impl BorshDeserialize for Progress {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (last_block, gaps) = EncodedProgress::deserialize_reader(reader)?;
        let [blocks, outputs] = gaps.map(FromIterator::from_iter);
        Ok(Self { last_block, gaps: Gaps { blocks, outputs } })
    }
}
