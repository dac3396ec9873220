//! Proves the result of a fetched commit whose certificate retired keys can forge. A block ID does not cover it.

use std::collections::BTreeMap;

use jonquil_storage::BlockReader;
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{BlockMetadata, Hash, Height, ValidatorHistory};

use crate::BlockArchive;

/// The results that the stored blocks above the backfill's target name in their included certificates.
#[derive(Default)]
pub(crate) struct IncludedResults(BTreeMap<Height, Hash>);

impl IncludedResults {
    /// Reads the blocks that can name the results of `height` and below. The archiver may have deleted them.
    pub(crate) fn from_blocks_above(
        height: Height,
        blocks: &BlockReader,
        mut archive: Option<&dyn BlockArchive>,
    ) -> Self {
        let read_result = |offset| {
            let height = height + offset;
            if let Ok(Some((metadata, _))) = blocks.read_metadata(height) {
                return metadata.get_included_result();
            }
            let commits =
                archive.filter(|it| it.find_archived_height(height) == height)?.read_commits(height, 1, 0);
            // An archive that fails gets one request.
            archive.take_if(|_| commits.is_err());
            commits.ok()?.first()?.0.block.get_metadata().get_included_result()
        };
        Self((1..=MAX_HEIGHT_WINDOW).filter_map(read_result).collect())
    }

    /// Takes the metadata of the stored block at `height`, below which the backfill continues.
    pub(crate) fn record_block(&mut self, height: Height, metadata: &BlockMetadata) {
        self.0.split_off(&height);
        self.0.extend(metadata.get_included_result());
    }

    /// Returns `None` in the last window of an epoch, except for its last block, and just below a gap.
    pub(crate) fn find_result_hash(&self, height: Height, history: &ValidatorHistory) -> Option<Hash> {
        self.0.get(&height).copied().or_else(|| Some(history.find_last_decision(height)?.result_hash))
    }
}
