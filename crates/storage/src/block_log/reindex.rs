//! Replaces a damaged index of a sealed segment, whose log may hold the only copies of its blocks.

use std::io;

use jonquil_types::Height;

use super::BlockReader;
use super::scan::scan_log;
use super::segment::{SegmentRange, open_log};
use crate::error::{StorageError, StorageResult, skip_file_fault};

fn iter_heights(range: SegmentRange) -> impl Iterator<Item = Height> {
    (range.first_height.0..=range.last_height.0).map(Height)
}

fn is_damaged_or_missing(error: &StorageError) -> bool {
    matches!(error, StorageError::Damaged { .. }) || error.is_missing_file()
}

impl BlockReader {
    /// Like `SegmentRange::read_commit_offset`, but first rebuilds a damaged index. If that fails, the height is
    /// unreadable and not damaged, because its records may be intact.
    pub(super) fn read_commit_offset(&self, range: SegmentRange, height: Height) -> StorageResult<u64> {
        let read_entry = || range.read_commit_offset(&*self.disk, height);
        // Retention may have removed the segment since the lookup.
        let is_index_fault = |error: &StorageError| {
            (error.is_file_fault() || error.is_missing_file())
                && self.catalog.read().has_segment(range.sequence)
        };
        match read_entry() {
            Err(error) if is_index_fault(&error) => {}
            result => return result,
        }
        let mut failed_indexes = self.failed_indexes.lock();
        // Another thread may have rebuilt it.
        let mut result = read_entry();
        if result.as_ref().is_err_and(is_damaged_or_missing) && !failed_indexes.contains_key(&range.sequence)
        {
            result = self.rebuild_index(range).and_then(|()| read_entry());
        }
        result.map_err(|error| {
            if !self.catalog.read().has_segment(range.sequence) {
                return error;
            }
            failed_indexes.entry(range.sequence).or_insert(false);
            let (path, cause) = (range.format_index_path(), io::Error::other(error));
            StorageError::Unreadable { operation: "read", path, cause }
        })
    }

    /// Rebuilds each index that is unreadable, or that a read could not rebuild, at most once per start. Returns
    /// whether there was one.
    pub fn rebuild_indexes(&self) -> StorageResult<bool> {
        let mut failed_indexes = self.failed_indexes.lock();
        let mut ranges = self.catalog.read().sealed.clone();
        ranges.retain(|range| {
            failed_indexes
                .get_mut(&range.sequence)
                .is_some_and(|is_rebuilt| !std::mem::replace(is_rebuilt, true))
        });
        ranges.iter().try_for_each(|range| skip_file_fault(self.rebuild_index(*range)).map(drop))?;
        drop(failed_indexes);
        let heights = ranges.iter().copied().flat_map(iter_heights);
        heights
            .filter(|height| !self.is_available(*height))
            .for_each(|height| _ = self.verify_commit(height));
        Ok(!ranges.is_empty())
    }

    /// The caller holds the lock of `failed_indexes`.
    fn rebuild_index(&self, range: SegmentRange) -> StorageResult<()> {
        let segment = scan_log(range.sequence, &open_log(&*self.disk, range.sequence)?)?;
        // An intact entry also locates a block with damaged receipts, which a scan omits.
        let find_offset = |height| {
            range
                .read_commit_offset(&*self.disk, height)
                .unwrap_or_else(|_| segment.get_commit_offset(height))
        };
        range.write_index(&*self.disk, iter_heights(range).map(find_offset))?;
        tracing::warn!(sequence = range.sequence, "rebuilt the index of a block log segment");
        Ok(())
    }
}
