//! Rebuilds the index of a segment from its records, also from those that follow a torn or damaged one.

use std::collections::BTreeSet;
use std::io;

use borsh::BorshDeserialize;
use jonquil_types::Header;

use super::segment::{RecordKind, StoredCommit, UndecidedBody, UnsealedSegment, is_backfilled};
use crate::error::{StorageError, StorageResult};
use crate::frame::{FrameReader, HEADER_BYTES};

struct Scan {
    segment: UnsealedSegment,
    /// The offsets of the intact bodies and receipts.
    intact_offsets: BTreeSet<u64>,
    has_damage: bool,
}

/// Indexes each commit whose three records are intact. The other heights between them get `LOST_COMMIT_OFFSET`.
pub(super) fn scan_log(sequence: u64, log: &FrameReader) -> StorageResult<UnsealedSegment> {
    let mut scan =
        Scan { segment: UnsealedSegment::new(sequence), intact_offsets: BTreeSet::new(), has_damage: false };
    let mut offset = HEADER_BYTES;
    while offset < log.get_size() {
        match log.read_payload(offset) {
            Ok(payload) => {
                scan.has_damage |= scan.add_record(offset, &payload).is_err();
                offset += HEADER_BYTES + payload.len() as u64;
            }
            Err(StorageError::Damaged { .. }) => {
                (scan.has_damage, offset) = (true, log.find_next_frame(offset)?);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(scan.segment)
}

impl Scan {
    fn add_record(&mut self, offset: u64, mut payload: &[u8]) -> io::Result<()> {
        match RecordKind::deserialize(&mut payload)? {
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
