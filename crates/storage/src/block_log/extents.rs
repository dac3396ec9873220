//! Reads any byte range of encoded commits, without decoding them or holding them in memory.

use std::ops::Range;

use jonquil_types::{CertifiedHeader, EncodedCommit, Height, encode_value};

use super::BlockReader;
use super::record::RecordPrefix;
use super::segment::LOG_FORMAT;
use crate::error::{StorageError, StorageResult};
use crate::frame::{FrameReader, HEADER_BYTES};

/// Locates the concatenated encodings of `(CertifiedBlock, ExecutionOutput)` for a list of commits, or those
/// of `CertifiedBlock` alone.
#[derive(Default)]
pub struct CommitExtents(Vec<[Extent; 4]>);

enum Extent {
    Memory(Vec<u8>),
    File { path: String, offset: u64, byte_count: usize },
}

impl Extent {
    /// Verifies the checksum of the record at `offset`, and returns the location of its value.
    fn from_record(log: &FrameReader, offset: u64) -> StorageResult<Self> {
        let payload_bytes = log.verify_payload(offset)?;
        let (_, prefix_bytes) = RecordPrefix::read_unchecked(log, offset)?;
        let byte_count = payload_bytes.saturating_sub(prefix_bytes) as usize;
        Ok(Self::File {
            path: log.get_path().to_owned(),
            offset: offset + HEADER_BYTES + prefix_bytes,
            byte_count,
        })
    }

    fn get_size(&self) -> usize {
        match self {
            Self::Memory(bytes) => bytes.len(),
            Self::File { byte_count, .. } => *byte_count,
        }
    }
}

impl CommitExtents {
    pub(super) fn find_path(&self) -> Option<&str> {
        self.0.iter().flatten().find_map(|extent| match extent {
            Extent::File { path, .. } => Some(path.as_str()),
            Extent::Memory(_) => None,
        })
    }

    pub fn get_size(&self) -> usize {
        self.0.iter().flatten().map(Extent::get_size).sum()
    }

    pub fn get_commit_count(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn append_commits(&mut self, other: Self) {
        self.0.extend(other.0);
    }
}

/// The offsets of the values of two records.
struct OpenCommit {
    log: FrameReader,
    block_offset: u64,
    receipts_offset: u64,
}

impl EncodedCommit for OpenCommit {
    fn read_block_bytes(&self, range: Range<u32>) -> Option<Vec<u8>> {
        self.log.read_range(self.block_offset + u64::from(range.start), range.len() as u64).ok()
    }

    fn read_receipt_bytes(&self, range: Range<u32>) -> Option<Vec<u8>> {
        self.log.read_range(self.receipts_offset + u64::from(range.start), range.len() as u64).ok()
    }
}

impl BlockReader {
    /// Verifies only the header, so the caller must verify the bytes that it reads. Returns `None` without receipts.
    pub fn open_encoded_commit(
        &self,
        height: Height,
    ) -> StorageResult<Option<(CertifiedHeader, Box<dyn EncodedCommit>)>> {
        self.without_read_ahead().read_newest_copy(height, |log, commit| {
            let Some(receipts_offset) = commit.receipts_offset else { return Ok(None) };
            // All records of a segment have prefixes of one size.
            let value_start = HEADER_BYTES + RecordPrefix::read_unchecked(log, HEADER_BYTES)?.1;
            let log = FrameReader::open_frames(&*self.disk, log.get_path(), LOG_FORMAT)?;
            log.disable_read_ahead();
            let (block_offset, receipts_offset) =
                (commit.body_offset + value_start, receipts_offset + value_start);
            let source: Box<dyn EncodedCommit> = Box::new(OpenCommit { log, block_offset, receipts_offset });
            Ok(commit.into_certified_header().map(|certified| (certified, source)))
        })
    }

    /// Verifies the checksums of the commit at `height`. Returns `None` if its block or receipts are not stored.
    pub fn locate_commit(&self, height: Height) -> StorageResult<Option<CommitExtents>> {
        let output = self.read_newest_copy(height, |log, commit| {
            let Some((result, offset)) = commit.result.zip(commit.receipts_offset) else { return Ok(None) };
            Ok(Some([Extent::Memory(encode_value(&result)), Extent::from_record(log, offset)?]))
        })?;
        let Some([result, receipts]) = output else { return Ok(None) };
        Ok(self
            .locate_block_records(height)?
            .map(|[body, certificate]| CommitExtents(vec![[body, certificate, result, receipts]])))
    }

    /// Like `locate_commit`, but without the result and the receipts, which need not be stored.
    pub fn locate_block(&self, height: Height) -> StorageResult<Option<CommitExtents>> {
        let [result, receipts] = [Vec::new(), Vec::new()].map(Extent::Memory);
        Ok(self
            .locate_block_records(height)?
            .map(|[body, certificate]| CommitExtents(vec![[body, certificate, result, receipts]])))
    }

    fn locate_block_records(&self, height: Height) -> StorageResult<Option<[Extent; 2]>> {
        // A commit that is appended during the read must stay in `block_heights`.
        let had_block = self.has_block(height);
        let result = self.read_newest_copy(height, |log, commit| {
            let body = Extent::from_record(log, commit.body_offset)?;
            Ok(Some([body, Extent::Memory(encode_value(&commit.certificate))]))
        });
        if had_block && result.as_ref().map_or_else(StorageError::is_file_fault, Option::is_none) {
            self.catalog.write().block_heights.remove(height..height + 1);
        } else if !had_block && matches!(result, Ok(Some(_))) {
            self.catalog.write().block_heights.insert(height..height + 1);
        }
        result
    }

    /// Reads the part of `range` that lies inside `extents`.
    pub fn read_extents(&self, extents: &CommitExtents, range: Range<usize>) -> StorageResult<Vec<u8>> {
        let mut bytes = Vec::with_capacity(range.end.min(extents.get_size()).saturating_sub(range.start));
        let mut position = 0;
        for extent in extents.0.iter().flatten() {
            let [start, end] =
                [range.start, range.end].map(|bound| bound.saturating_sub(position).min(extent.get_size()));
            position += extent.get_size();
            match extent {
                _ if start >= end => {}
                Extent::Memory(value) => bytes.extend_from_slice(&value[start..end]),
                Extent::File { path, offset, .. } => {
                    let log = FrameReader::open_frames(&*self.disk, path, LOG_FORMAT)?;
                    bytes.extend(log.read_range(offset + start as u64, (end - start) as u64)?);
                }
            }
        }
        Ok(bytes)
    }
}
