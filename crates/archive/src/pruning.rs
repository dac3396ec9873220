//! Deletes the archived segments of a stopped node, without writing to its disk.

use std::cell::{Cell, OnceCell};
use std::io;

use jonquil_storage::{Disk, StorageResult, remove_segments};
use jonquil_types::Height;

use crate::Archive;

#[derive(Debug)]
pub struct PruningReport {
    pub deleted_segment_count: usize,
    /// The old segments that stay, because they have a height that is not archived.
    pub unarchived_segment_count: usize,
    /// The failure of an archive, after which nothing was deleted.
    pub error: Option<io::Error>,
}

impl Archive {
    /// Deletes each segment below `first_kept_height` whose heights every location returns intact.
    pub fn prune_segments(&self, disk: &dyn Disk, first_kept_height: Height) -> StorageResult<PruningReport> {
        let (unarchived_segment_count, error) = (Cell::new(0), OnceCell::new());
        let deleted_segment_count = remove_segments(disk, |heights| {
            if heights.end > first_kept_height || error.get().is_some() {
                return false;
            }
            if self.catalog.find_excluded_height(heights.end - 1) >= heights.start {
                unarchived_segment_count.update(|count| count + 1);
                return false;
            }
            self.verify_copies(heights).map_err(|cause| error.set(cause)).is_ok()
        })?;
        Ok(PruningReport {
            deleted_segment_count,
            unarchived_segment_count: unarchived_segment_count.get(),
            error: error.into_inner(),
        })
    }
}
