//! Remembers across a restart which segments have a height without an intact copy. Until the scrub found it again,
//! the node would count as complete, and an operator could erase the only other copy.

use jonquil_types::Height;

use super::BlockReader;
use super::segment::GroupId;
use crate::error::{IoContext, StorageResult};
use crate::frame::remove_file;

/// Holds an empty file per such segment, whose name is its sequence.
const DIRECTORY: &str = "damaged-segments";

impl BlockReader {
    /// Durably marks the segments that hold `height`, which must already be unavailable. A failure is only logged,
    /// because it must not fail a read, and the next damaged height repeats the attempt.
    pub(super) fn mark_damaged_segments(&self, height: Height) {
        let mut marked_sequences = self.marked_sequences.lock();
        for (range, _) in self.locate_copies(height).unwrap_or_default() {
            if marked_sequences.contains(&range.sequence) {
                continue;
            }
            let path = format!("{DIRECTORY}/{}", range.sequence);
            let create_marker = || {
                self.disk.create_directory(DIRECTORY)?;
                self.disk.create_file(&path)?.sync_data()?;
                self.disk.sync_directory(DIRECTORY)
            };
            match create_marker().add_context("create", &path) {
                Ok(()) => _ = marked_sequences.insert(range.sequence),
                Err(error) => tracing::warn!("{error}"),
            }
        }
    }

    /// Verifies every height of the marked segments, and removes the marker of each that lacks none.
    pub(super) fn verify_marked_segments(&self) -> StorageResult<()> {
        let names = match self.disk.list_files(DIRECTORY).add_context("list", DIRECTORY) {
            Err(error) if error.is_missing_file() => return Ok(()),
            names => names?,
        };
        for sequence in names.iter().filter_map(|name| name.parse().ok()) {
            self.load_group(GroupId::for_sequence(sequence))?;
            let range = self.catalog.read().find_segment(sequence);
            let heights = range.into_iter().flat_map(|range| range.iter_heights());
            heights.clone().for_each(|height| _ = self.verify_commit(height));
            let mut marked_sequences = self.marked_sequences.lock();
            if heights.into_iter().all(|height| self.is_available(height)) {
                marked_sequences.remove(&sequence);
                remove_file(&*self.disk, &format!("{DIRECTORY}/{sequence}"))?;
            }
        }
        Ok(())
    }
}
