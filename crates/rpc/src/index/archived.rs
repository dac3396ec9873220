//! The runs that have moved to the archive. The manifest keeps their root digests, so they still prove absence.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use jonquil_types::{Hash, Height};

use super::table::ByteSource;

/// Every method but the first may block. `digest` identifies the content of a run.
pub trait RunArchive: Send + Sync {
    /// Returns the lowest height of the block log. The fully merged runs below it move to the archive.
    fn get_first_local_height(&self) -> Height;
    /// Returns once every copy has been read back.
    fn store_run(&self, digest: Hash, file: &mut dyn Read) -> io::Result<()>;
    /// Returns a copy of `range` that `is_intact` accepts.
    fn read_run(
        &self,
        digest: Hash,
        range: Range<u64>,
        is_intact: &dyn Fn(&[u8]) -> bool,
    ) -> io::Result<Vec<u8>>;
}

pub struct ArchivedRun(pub Arc<dyn RunArchive>, pub Hash);

impl ByteSource for ArchivedRun {
    fn read_range(&self, range: Range<u64>, is_intact: &dyn Fn(&[u8]) -> bool) -> io::Result<Vec<u8>> {
        self.0.read_run(self.1, range, is_intact)
    }
}
