//! Deletes old segments, each only after its headers are durable in the [`HeaderArchive`].

use jonquil_storage::{BlockReader, HeaderArchive, StorageResult, skip_file_fault};
use jonquil_types::Height;

/// The headers of this many deleted blocks are kept. They take about 2.3 GB, and span 9 days at 50 ms a block.
const RETAINED_HEADER_COUNT: u64 = 1 << 24;

pub(crate) struct Retention {
    blocks: BlockReader,
    headers: HeaderArchive,
    /// No stored height below it remains to be archived.
    next_height: Height,
    first_kept_height: Height,
}

impl Retention {
    pub(crate) fn new(blocks: BlockReader, headers: HeaderArchive) -> Self {
        Self { blocks, headers, next_height: Height(0), first_kept_height: Height(0) }
    }

    /// The following calls of `run_step` delete the segments that lie wholly below `height`.
    pub(crate) fn set_first_kept_height(&mut self, height: Height) -> StorageResult<()> {
        let first_header_height = height - RETAINED_HEADER_COUNT;
        (self.first_kept_height, self.next_height) = (height, self.next_height.max(first_header_height));
        self.headers.remove_headers_below(first_header_height)?;
        self.remove_archived_blocks()
    }

    /// Writes at most one file of headers, and returns whether more remain.
    pub(crate) fn run_step(&mut self) -> StorageResult<bool> {
        if self.next_height < self.first_kept_height {
            let first_height = self.next_height.max(self.blocks.get_lowest_height().unwrap_or_default());
            let end_height = HeaderArchive::get_file_end(first_height).min(self.first_kept_height);
            let read_commit = |height| skip_file_fault(self.blocks.read_commit(Height(height)));
            let commits = (first_height.0..end_height.0).map(read_commit).collect::<Result<Vec<_>, _>>()?;
            self.headers.insert_commits(commits.into_iter().flatten().flatten().collect())?;
            self.next_height = end_height;
            self.remove_archived_blocks()?;
        }
        Ok(self.next_height < self.first_kept_height)
    }

    fn remove_archived_blocks(&self) -> StorageResult<()> {
        self.blocks.remove_blocks_below(self.next_height.min(self.first_kept_height))
    }
}
