//! Writes old heights that the log lacks, in descending order, into segments of their own.
//!
//! It shares only the catalog with the live writer. Such a segment becomes readable when it is sealed, and
//! ranks below every live segment. A start seals what a crash left of it.

use jonquil_types::{CertifiedBlock, ExecutionOutput};

use super::BlockReader;
use super::record::RecordKind;
use super::segment::{UnsealedSegment, append_commit_records};
use crate::error::StorageResult;
use crate::frame::FrameWriter;

/// Small blocks become readable after this many.
const MAX_SEGMENT_BLOCKS: usize = 8192;
/// A large fsync would delay those of the vote log and of the live segment.
const MAX_UNSYNCED_BYTES: u64 = 1 << 20;

/// A log has at most one at a time. After an error it must be dropped.
pub struct BackfillWriter {
    pub(super) reader: BlockReader,
    pub(super) segment_bytes: u64,
    pub(super) next_sequence: u64,
    pub(super) open_segment: Option<(FrameWriter, UnsealedSegment)>,
    /// Whether the commits of `open_segment` have receipts.
    pub(super) has_outputs: bool,
}

impl BackfillWriter {
    /// A commit that is not the parent of the previous one starts a new segment.
    pub fn append_commit(
        &mut self,
        certified: &CertifiedBlock,
        output: &ExecutionOutput,
    ) -> StorageResult<()> {
        self.append_records(certified, Some(output))
    }

    /// Like `append_commit`, for a block whose receipts no peer has.
    pub fn append_block(&mut self, certified: &CertifiedBlock) -> StorageResult<()> {
        self.append_records(certified, None)
    }

    fn append_records(
        &mut self,
        certified: &CertifiedBlock,
        output: Option<&ExecutionOutput>,
    ) -> StorageResult<()> {
        let height = certified.block.get_height();
        if self.has_outputs != output.is_some()
            || self.open_segment.as_ref().is_some_and(|(_, segment)| !segment.accepts_height(height))
        {
            self.seal_segment()?;
        }
        self.has_outputs = output.is_some();
        let opened = self.open_segment.take().map_or_else(|| self.create_segment(), Ok)?;
        let (writer, segment) = self.open_segment.insert(opened);
        let body_offset = segment.tag.append_record(writer, RecordKind::Body, &certified.block)?;
        segment
            .add_commit(height, append_commit_records(writer, segment.tag, certified, output, body_offset)?);
        if writer.get_size() >= self.segment_bytes || segment.commit_offsets.len() == MAX_SEGMENT_BLOCKS {
            self.seal_segment()
        } else if writer.get_unsynced_bytes() >= MAX_UNSYNCED_BYTES {
            writer.sync_data()
        } else {
            Ok(())
        }
    }

    /// Makes every appended commit durable, and then readable.
    pub fn seal_segment(&mut self) -> StorageResult<()> {
        let Some((mut writer, segment)) = self.open_segment.take() else { return Ok(()) };
        writer.publish_file(&*self.reader.disk)?;
        if let Some(range) = segment.seal_files(&*self.reader.disk)? {
            self.reader.catalog.write().add_backfilled_segment(range, self.has_outputs);
        }
        Ok(())
    }

    fn create_segment(&mut self) -> StorageResult<(FrameWriter, UnsealedSegment)> {
        let sequence = self.next_sequence;
        self.next_sequence = sequence.saturating_add(1);
        UnsealedSegment::create_log(&*self.reader.disk, sequence)
    }
}
