//! Rebuilds the index of a segment from its records, also from those that follow a torn or damaged one.

use std::collections::BTreeSet;
use std::io;

use borsh::BorshDeserialize;
use jonquil_types::{Certificate, Header, Height};

use super::BlockReader;
use super::record::{RecordKind, RecordPrefix, SegmentTag};
use super::segment::{StoredCommit, UndecidedBody, UnsealedSegment, is_backfilled, open_log};
use crate::error::{StorageError, StorageResult, skip_file_fault};
use crate::frame::{FrameReader, HEADER_BYTES};

struct Scan {
    segment: UnsealedSegment,
    /// The offsets of the intact bodies and receipts.
    intact_offsets: BTreeSet<u64>,
    highest_certificate: Option<Certificate>,
    has_damage: bool,
    /// `None` in a segment of version 1 or 2, and if the beginning of the file is lost.
    tag: Option<SegmentTag>,
}

/// Indexes each commit whose three records are intact. The other heights between them get `LOST_COMMIT_OFFSET`.
pub(super) fn scan_log(sequence: u64, log: &FrameReader) -> StorageResult<UnsealedSegment> {
    Ok(scan_records(sequence, log)?.segment)
}

impl BlockReader {
    /// Returns the highest certificate in the segments that hold `height`. Unlike an index, a scan also finds that of a
    /// commit whose body or receipts are damaged.
    pub fn scan_highest_certificate(&self, height: Height) -> StorageResult<Option<Certificate>> {
        let mut certificates = Vec::new();
        for (range, _) in self.locate_copies(height)? {
            let scan =
                open_log(&*self.disk, range.sequence).and_then(|log| scan_records(range.sequence, &log));
            certificates.extend(skip_file_fault(scan)?.and_then(|scan| scan.highest_certificate));
        }
        Ok(certificates.into_iter().max_by_key(|certificate| certificate.vote.height))
    }
}

fn scan_records(sequence: u64, log: &FrameReader) -> StorageResult<Scan> {
    // No user chooses the first bytes of the first record, so its tag counts even if its frame is invalid.
    let tag = match RecordPrefix::read_unchecked(log, HEADER_BYTES) {
        Err(StorageError::Damaged { .. }) => None,
        result => result?.0.tag,
    };
    let mut scan = Scan {
        segment: UnsealedSegment::new(sequence),
        intact_offsets: BTreeSet::new(),
        highest_certificate: None,
        has_damage: false,
        tag,
    };
    let mut offset = HEADER_BYTES;
    while offset < log.get_size() {
        match log.read_payload(offset) {
            Ok(payload) => {
                scan.has_damage |= scan.add_record(offset, &payload).is_err();
                offset += HEADER_BYTES + payload.len() as u64;
            }
            Err(StorageError::Damaged { .. }) => {
                (scan.has_damage, offset) = (true, scan.find_next_record(log, offset)?);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(scan)
}

impl Scan {
    /// Returns the offset of the first record after the invalid one at `offset`, or at least the file size.
    fn find_next_record(&mut self, log: &FrameReader, offset: u64) -> StorageResult<u64> {
        match (log.find_frame_end(offset)?, self.tag) {
            (Some(end_offset), _) => Ok(end_offset),
            (None, Some(tag)) => log.find_frame_with_prefix(offset + 1, &tag.to_bytes()),
            (None, None) => {
                self.segment.has_unscanned_bytes = offset + HEADER_BYTES < log.get_size();
                Ok(log.get_size())
            }
        }
    }

    fn add_record(&mut self, offset: u64, mut payload: &[u8]) -> io::Result<()> {
        let prefix = RecordPrefix::deserialize(&mut payload)?;
        self.tag = prefix.tag;
        match prefix.kind {
            RecordKind::Commit => return self.add_commit(offset, &StoredCommit::try_from_slice(payload)?),
            RecordKind::Body if !is_backfilled(self.segment.sequence) => {
                let header = Header::deserialize(&mut payload)?;
                let block_id = header.compute_id();
                self.segment.add_body(UndecidedBody { height: header.height, block_id, offset });
            }
            RecordKind::Body | RecordKind::Receipts => {}
        }
        self.intact_offsets.insert(offset);
        Ok(())
    }

    fn add_commit(&mut self, offset: u64, commit: &StoredCommit) -> io::Result<()> {
        let height = commit.header.height;
        if self.highest_certificate.as_ref().is_none_or(|certificate| certificate.vote.height < height) {
            self.highest_certificate = Some(commit.certificate.clone());
        }
        let is_complete = commit
            .receipts_offset
            .into_iter()
            .chain([commit.body_offset])
            .all(|record_offset| self.intact_offsets.contains(&record_offset));
        // Each height had a frame, which bounds the size of the index.
        let lost_count = self.segment.count_skipped_heights(height);
        if !is_complete || lost_count.is_none_or(|count| count > offset / HEADER_BYTES) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.segment.add_commit_offset(height, offset);
        // A validator may be locked on the body of a commit that a power loss has torn.
        let keeps_lower_bodies = self.has_damage;
        self.segment
            .undecided_bodies
            .retain(|body| body.height > height || keeps_lower_bodies && body.height < height);
        Ok(())
    }
}
