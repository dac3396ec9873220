//! Replaces a damaged index of a sealed segment, whose log may hold the only copies of its blocks.

use jonquil_types::Height;

use super::BlockReader;
use super::scan::scan_log;
use super::segment::{SegmentRange, open_log};
use crate::error::{StorageResult, skip_file_fault};

impl BlockReader {
    /// Like `SegmentRange::read_commit_offset`, but records a failure for `rebuild_indexes`.
    pub(super) fn read_commit_offset(&self, range: SegmentRange, height: Height) -> StorageResult<u64> {
        range.read_commit_offset(&*self.disk, height).inspect_err(|error| {
            if error.is_file_fault() || error.is_missing_file() {
                self.catalog.write().failed_indexes.entry(range.sequence).or_insert(false);
            }
        })
    }

    /// Rebuilds each index of which a read has failed, at most once per start, and returns whether there was one.
    /// Only one thread may call it.
    pub fn rebuild_indexes(&self) -> StorageResult<bool> {
        let mut catalog = self.catalog.write();
        let mut ranges = catalog.sealed.clone();
        ranges.retain(|range| {
            catalog
                .failed_indexes
                .get_mut(&range.sequence)
                .is_some_and(|is_rebuilt| !std::mem::replace(is_rebuilt, true))
        });
        drop(catalog);
        ranges.iter().try_for_each(|range| self.rebuild_index(*range))?;
        Ok(!ranges.is_empty())
    }

    fn rebuild_index(&self, range: SegmentRange) -> StorageResult<()> {
        let scan = open_log(&*self.disk, range.sequence).and_then(|log| scan_log(range.sequence, &log));
        let Some(segment) = skip_file_fault(scan)? else { return Ok(()) };
        let heights = (range.first_height.0..=range.last_height.0).map(Height);
        // An intact entry also locates a block with damaged receipts, which a scan omits.
        let find_offset = |height| {
            range
                .read_commit_offset(&*self.disk, height)
                .unwrap_or_else(|_| segment.get_commit_offset(height))
        };
        range.write_index(&*self.disk, heights.clone().map(find_offset))?;
        tracing::warn!(sequence = range.sequence, "rebuilt the index of a block log segment");
        heights
            .filter(|height| !self.is_available(*height))
            .for_each(|height| _ = self.verify_commit(height));
        Ok(())
    }
}
