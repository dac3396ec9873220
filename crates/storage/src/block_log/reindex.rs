//! Replaces a damaged index of a sealed segment, whose log may hold the only copies of its blocks.

use std::io;

use jonquil_types::Height;

use super::BlockReader;
use super::scan::scan_log;
use super::segment::{SegmentRange, open_log};
use crate::error::{StorageError, StorageResult, skip_file_fault};

#[derive(Default)]
pub(super) struct FailedIndex {
    failed_read_count: u64,
    /// Whether `rebuild_indexes` has written a new file.
    is_replaced: bool,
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
        // A scan can fail for good, so the reads between two attempts double.
        let is_due =
            failed_indexes.get(&range.sequence).is_none_or(|it| it.failed_read_count.is_power_of_two());
        if is_due && result.as_ref().is_err_and(is_damaged_or_missing) {
            result = self.rebuild_index(range).and_then(|()| read_entry());
        }
        if result.is_ok() && failed_indexes.get(&range.sequence).is_some_and(|index| !index.is_replaced) {
            failed_indexes.remove(&range.sequence);
        }
        result.map_err(|error| {
            if !self.catalog.read().has_segment(range.sequence) {
                return error;
            }
            failed_indexes.entry(range.sequence).or_default().failed_read_count += 1;
            let (path, cause) = (range.format_index_path(), io::Error::other(error));
            StorageError::Unreadable { operation: "read", path, cause }
        })
    }

    /// Rebuilds each index that is unreadable, or that a read could not rebuild, unless it has already replaced that
    /// index. Returns whether it replaced one.
    pub fn rebuild_indexes(&self) -> StorageResult<bool> {
        let (mut failed_indexes, mut replaced) = (self.failed_indexes.lock(), Vec::new());
        let sealed = Vec::from_iter(
            failed_indexes.keys().filter_map(|it| self.catalog.read().sealed.find_segment(*it)),
        );
        for range in sealed {
            if let Some(index) = failed_indexes.get_mut(&range.sequence).filter(|index| !index.is_replaced) {
                index.is_replaced = skip_file_fault(self.rebuild_index(range))?.is_some();
                replaced.extend(index.is_replaced.then_some(range));
            }
        }
        drop(failed_indexes);
        let heights = replaced.iter().flat_map(|range| range.iter_heights());
        heights
            .filter(|height| !self.is_available(*height))
            .for_each(|height| _ = self.verify_commit(height));
        Ok(!replaced.is_empty())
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
        range.write_index(&*self.disk, range.iter_heights().map(find_offset))?;
        tracing::warn!(sequence = range.sequence, "rebuilt the index of a block log segment");
        Ok(())
    }
}
