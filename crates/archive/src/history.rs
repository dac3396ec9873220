//! The block log and the archive as one history, for clients.

use std::io;
use std::sync::Arc;

use jonquil_storage::{BlockReader, StorageResult};
use jonquil_types::{CertifiedBlock, CertifiedHeader, ExecutionOutput, Height};

use crate::Archive;

/// Each method is that of [`BlockReader`], with the archived heights counted as stored and available.
#[derive(Clone)]
pub struct HistoryReader {
    pub blocks: BlockReader,
    pub archive: Option<Arc<Archive>>,
}

impl HistoryReader {
    fn find_archived_height(&self, height: Height) -> Height {
        self.archive.as_ref().map_or(Height(0), |archive| archive.find_archived_height(height))
    }

    fn find_unarchived_height(&self, height: Height) -> Height {
        self.archive.as_ref().map_or(height, |archive| archive.catalog.find_excluded_height(height))
    }

    /// Returns the highest height up to `height` that both the archive and `find_local_gap` lack.
    fn find_gap(&self, mut height: Height, find_local_gap: impl Fn(Height) -> Height) -> Height {
        loop {
            let local_gap_height = find_local_gap(height);
            height = self.find_unarchived_height(local_gap_height);
            if height == local_gap_height {
                return height;
            }
        }
    }

    pub fn get_earliest_height(&self) -> Option<Height> {
        Some(
            self.find_gap(self.blocks.get_earliest_height()? - 1, |height| {
                self.blocks.find_missing_block_height(height)
            }) + 1,
        )
    }

    pub fn get_lowest_height(&self) -> Option<Height> {
        let archived_height = self.archive.as_ref().and_then(|archive| archive.catalog.get_lowest_height());
        self.blocks.get_lowest_height().into_iter().chain(archived_height).min()
    }

    pub fn find_missing_height(&self, height: Height) -> Height {
        self.find_gap(height, |height| self.blocks.find_missing_height(height))
    }

    pub fn find_stored_height(&self, height: Height) -> Height {
        self.blocks.find_stored_height(height).max(self.find_archived_height(height))
    }

    pub fn find_available_height(&self, height: Height) -> Height {
        self.blocks.find_available_height(height).max(self.find_archived_height(height))
    }

    /// Counts the heights that only the block log has.
    pub fn count_unarchived_heights(&self) -> u64 {
        let (Some(archive), Some(last_height)) = (&self.archive, self.blocks.get_last_height()) else {
            return 0;
        };
        let count_available = |gap: std::ops::Range<Height>| {
            gap.end.0 - gap.start.0 - self.blocks.count_missing_heights(gap.start, gap.end - 1)
        };
        archive.catalog.get_heights().gaps(&(Height(1)..last_height + 1)).map(count_available).sum()
    }

    /// Returns whether a read of the receipts of `height` needs the archive.
    pub fn needs_archive(&self, height: Height) -> bool {
        self.find_unarchived_height(height) != height && !self.blocks.is_available(height)
    }

    /// Returns `local` if it has a value or if `height` is not archived.
    fn read_either<T>(
        &self,
        height: Height,
        local: StorageResult<Option<T>>,
        read_archived: impl FnOnce(&Archive) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        match self
            .archive
            .as_deref()
            .filter(|_| !matches!(local, Ok(Some(_))) && self.find_unarchived_height(height) != height)
        {
            Some(archive) => read_archived(archive),
            None => local.map_err(io::Error::other),
        }
    }

    pub fn read_certified_header(&self, height: Height) -> io::Result<Option<CertifiedHeader>> {
        self.read_either(height, self.blocks.read_certified_header(height), |archive| {
            archive.read_certified_header(height)
        })
    }

    pub fn read_output(&self, height: Height) -> io::Result<Option<ExecutionOutput>> {
        self.read_either(height, self.blocks.read_output(height), |archive| {
            Ok(archive.read_commit(height)?.map(|commit| commit.1))
        })
    }

    /// Returns the block with its output, if that is stored.
    pub fn read_commit(
        &self,
        height: Height,
    ) -> io::Result<Option<(CertifiedBlock, Option<ExecutionOutput>)>> {
        let local = match self.blocks.read_block(height) {
            Ok(Some(certified)) => return Ok(Some((certified, self.read_output(height)?))),
            result => result.map(|_| None),
        };
        self.read_either(height, local, |archive| {
            Ok(archive.read_commit(height)?.map(|(certified, output)| (certified, Some(output))))
        })
    }
}
