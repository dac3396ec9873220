//! The two files of a block log segment.
//!
//! `<sequence>.log` holds the records of one run of consecutive heights and refers to no other
//! segment. `<sequence>-<first height>-<last height>.index` seals it: one fixed-size frame per height
//! with the offset of the commit record. The heights are in the name so that a listing suffices.
//! Consecutive sequences form groups, each but the first of which has a directory of its own.

use std::collections::VecDeque;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{
    BlockId, Certificate, CertifiedBlock, CertifiedHeader, ExecutionOutput, ExecutionResult, Header, Height,
};

use super::record::{RecordKind, SegmentTag};
use crate::disk::Disk;
use crate::error::{IoContext, StorageResult};
use crate::frame::{FileFormat, FrameReader, FrameWriter, HEADER_BYTES, remove_file};

pub(super) const DIRECTORY: &str = "blocks";
/// Version 2 has the layout of version 1, whose readers would execute every block under the first rules.
/// Version 3 adds the tag of each record. Version 4 has that layout, but readers of version 3 would take a block of rules
/// version 5 for damage.
pub(super) const LOG_FORMAT: FileFormat = FileFormat { magic: *b"JQBL", version: 4 };
/// Segments from this sequence on are backfilled: their records are in descending order of height.
pub(super) const FIRST_BACKFILL_SEQUENCE: u64 = 9_000_000_000;
/// An empty log without an index. A release that knows no groups opens it, and refuses its version before it writes.
pub(super) const VERSION_MARKER_NAME: &str = "18446744073709551615.log";
const GROUP_SEGMENT_COUNT: u64 = 1000;
const INDEX_FORMAT: FileFormat = FileFormat { magic: *b"JQBI", version: 1 };
const INDEX_ENTRY_BYTES: u64 = HEADER_BYTES + size_of::<u64>() as u64;
/// The index entry of a height whose records a scan has not found intact. No record has this offset.
const LOST_COMMIT_OFFSET: u64 = 0;

/// The small record that decides a height. The block and the receipts precede it in its segment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredCommit {
    pub header: Header,
    pub certificate: Certificate,
    /// `None` for history that precedes a restored snapshot.
    pub result: Option<ExecutionResult>,
    pub(super) body_offset: u64,
    pub(super) receipts_offset: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SegmentRange {
    pub sequence: u64,
    pub first_height: Height,
    pub last_height: Height,
}

/// The segments of one directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GroupId(pub u64);

/// A body without a commit record.
#[derive(Clone, Copy)]
pub(super) struct UndecidedBody {
    pub height: Height,
    pub block_id: BlockId,
    pub offset: u64,
}

/// What is known about a segment without an index file.
#[derive(Clone, Default)]
pub(super) struct UnsealedSegment {
    pub sequence: u64,
    pub first_height: Height,
    /// The offsets are in ascending order of height.
    pub commit_offsets: VecDeque<u64>,
    /// The bodies are oldest first.
    pub undecided_bodies: Vec<UndecidedBody>,
    /// The tag of the records that this process appends.
    pub tag: SegmentTag,
    /// Whether a scan ended at an invalid frame header, because it had no tag to search for.
    pub has_unscanned_bytes: bool,
}

/// Beyond it the oldest body is forgotten; it then comes from a peer, or is written again on commit.
const MAX_UNDECIDED_BODIES: usize = 256;

impl StoredCommit {
    pub fn into_certified_header(self) -> Option<CertifiedHeader> {
        Some(CertifiedHeader { result: self.result?, header: self.header, certificate: self.certificate })
    }
}

impl GroupId {
    pub fn for_sequence(sequence: u64) -> Self {
        Self(sequence / GROUP_SEGMENT_COUNT)
    }

    pub fn parse_directory_name(name: &str) -> Option<Self> {
        name.parse().ok().map(Self).filter(|id| id.format_directory() == format!("{DIRECTORY}/{name}"))
    }

    pub fn get_first_sequence(self) -> u64 {
        self.0.saturating_mul(GROUP_SEGMENT_COUNT)
    }

    pub fn is_backfilled(self) -> bool {
        is_backfilled(self.get_first_sequence())
    }

    pub fn has_directory(self) -> bool {
        ![0, FIRST_BACKFILL_SEQUENCE].contains(&self.get_first_sequence())
    }

    pub fn create_directory(self, disk: &dyn Disk) -> StorageResult<()> {
        write_version_marker(disk)?;
        disk.create_directory(&self.format_directory()).add_context("create", &self.format_directory())
    }

    pub fn format_directory(self) -> String {
        if self.has_directory() { format!("{DIRECTORY}/{:07}", self.0) } else { DIRECTORY.to_owned() }
    }
}

pub(super) fn write_version_marker(disk: &dyn Disk) -> StorageResult<()> {
    FrameWriter::create_temporary(disk, &format!("{DIRECTORY}/{VERSION_MARKER_NAME}"), LOG_FORMAT)?
        .publish_file(disk)
}

pub(super) fn format_log_path(sequence: u64) -> String {
    format!("{}/{sequence:010}.log", GroupId::for_sequence(sequence).format_directory())
}

pub(super) fn parse_log_name(name: &str) -> Option<u64> {
    name.strip_suffix(".log").filter(|_| name != VERSION_MARKER_NAME)?.parse().ok()
}

pub(super) fn open_log(disk: &dyn Disk, sequence: u64) -> StorageResult<FrameReader> {
    FrameReader::open_frames(disk, &format_log_path(sequence), LOG_FORMAT)
}

pub(super) fn is_backfilled(sequence: u64) -> bool {
    sequence >= FIRST_BACKFILL_SEQUENCE
}

/// Writes the receipts and the commit of the body at `body_offset`, and returns the offset of the commit.
pub(super) fn append_commit_records(
    writer: &mut FrameWriter,
    tag: SegmentTag,
    certified: &CertifiedBlock,
    output: Option<&ExecutionOutput>,
    body_offset: u64,
) -> StorageResult<u64> {
    let append_receipts =
        |output: &ExecutionOutput| tag.append_record(writer, RecordKind::Receipts, &output.receipts);
    let commit = StoredCommit {
        header: certified.block.get_header().clone(),
        certificate: certified.certificate.clone(),
        result: output.map(|output| output.result),
        body_offset,
        receipts_offset: output.map(append_receipts).transpose()?,
    };
    tag.append_record(writer, RecordKind::Commit, &commit)
}

impl SegmentRange {
    pub fn parse_index_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_suffix(".index")?.splitn(3, '-').map(|field| field.parse().ok());
        Some(Self {
            sequence: fields.next()??,
            first_height: Height(fields.next()??),
            last_height: Height(fields.next()??),
        })
    }

    pub fn format_index_path(&self) -> String {
        let directory = GroupId::for_sequence(self.sequence).format_directory();
        format!("{directory}/{:010}-{}-{}.index", self.sequence, self.first_height, self.last_height)
    }

    /// Returns `None` for the name of an index file that has no heights.
    pub fn to_heights(self) -> Option<Range<Height>> {
        Some(self.first_height..self.last_height + 1).filter(|heights| !heights.is_empty())
    }

    pub fn iter_heights(self) -> impl Iterator<Item = Height> + Clone {
        (self.first_height.0..=self.last_height.0).map(Height)
    }

    pub fn contains_height(&self, height: Height) -> bool {
        (self.first_height..=self.last_height).contains(&height)
    }

    pub fn read_commit_offset(&self, disk: &dyn Disk, height: Height) -> StorageResult<u64> {
        let index = FrameReader::open_file(disk, &self.format_index_path(), INDEX_FORMAT)?;
        let entry_offset = (height.0 - self.first_height.0).saturating_mul(INDEX_ENTRY_BYTES);
        index.read_value(entry_offset.saturating_add(HEADER_BYTES))
    }

    /// Atomically and durably writes the commit offsets from the first height on.
    pub fn write_index(&self, disk: &dyn Disk, offsets: impl Iterator<Item = u64>) -> StorageResult<()> {
        let mut index = FrameWriter::create_temporary(disk, &self.format_index_path(), INDEX_FORMAT)?;
        for offset in offsets {
            index.append_value(&offset)?;
        }
        index.publish_file(disk)
    }

    pub fn remove_files(&self, disk: &dyn Disk) -> StorageResult<()> {
        remove_file(disk, &format_log_path(self.sequence))?;
        self.remove_index(disk)
    }

    pub fn remove_index(&self, disk: &dyn Disk) -> StorageResult<()> {
        remove_file(disk, &self.format_index_path())
    }
}

impl UnsealedSegment {
    pub fn new(sequence: u64) -> Self {
        Self { sequence, ..Self::default() }
    }

    /// Creates the log of a segment with a new tag. Its name is not yet durable.
    pub fn create_log(disk: &dyn Disk, sequence: u64) -> StorageResult<(FrameWriter, Self)> {
        let id = GroupId::for_sequence(sequence);
        if id.has_directory() && sequence == id.get_first_sequence() {
            id.create_directory(disk)?;
        }
        let writer = FrameWriter::create_file(disk, &format_log_path(sequence), LOG_FORMAT)?;
        Ok((writer, Self { tag: SegmentTag(disk.generate_secret()), ..Self::new(sequence) }))
    }

    /// Returns `None` before the first commit.
    pub fn get_range(&self) -> Option<SegmentRange> {
        let last_height = self.first_height + self.commit_offsets.len().checked_sub(1)? as u64;
        Some(SegmentRange { sequence: self.sequence, first_height: self.first_height, last_height })
    }

    pub fn accepts_height(&self, height: Height) -> bool {
        self.count_skipped_heights(height) == Some(0)
    }

    /// Counts the heights between the previous commit and `height`. Returns `None` if `height` is out of order.
    pub fn count_skipped_heights(&self, height: Height) -> Option<u64> {
        let Some(range) = self.get_range() else { return Some(0) };
        let distance = match is_backfilled(self.sequence) {
            true => range.first_height.0.checked_sub(height.0),
            false => height.0.checked_sub(range.last_height.0),
        };
        distance?.checked_sub(1)
    }

    /// Returns `LOST_COMMIT_OFFSET` if the segment has no commit at `height`.
    pub fn get_commit_offset(&self, height: Height) -> u64 {
        let index = height.0.checked_sub(self.first_height.0);
        index.and_then(|index| self.commit_offsets.get(index as usize)).copied().unwrap_or(LOST_COMMIT_OFFSET)
    }

    pub fn iter_lost_heights(&self) -> impl Iterator<Item = Height> {
        let entries = self.commit_offsets.iter().enumerate();
        entries
            .filter(|(_, offset)| **offset == LOST_COMMIT_OFFSET)
            .map(|(index, _)| self.first_height + index as u64)
    }

    pub fn find_body(&self, block_id: BlockId) -> Option<UndecidedBody> {
        self.undecided_bodies.iter().find(|body| body.block_id == block_id).copied()
    }

    pub fn add_body(&mut self, body: UndecidedBody) {
        self.undecided_bodies.retain(|other| other.block_id != body.block_id);
        if self.undecided_bodies.len() == MAX_UNDECIDED_BODIES {
            self.undecided_bodies.remove(0);
        }
        self.undecided_bodies.push(body);
    }

    pub fn add_commit(&mut self, height: Height, offset: u64) {
        self.add_commit_offset(height, offset);
        self.undecided_bodies.retain(|body| body.height > height);
    }

    /// The heights between the previous commit and `height` are recorded as lost.
    pub fn add_commit_offset(&mut self, height: Height, offset: u64) {
        let lost_count = self.count_skipped_heights(height).unwrap_or(0) as usize;
        let offsets = std::iter::repeat_n(LOST_COMMIT_OFFSET, lost_count).chain([offset]);
        if self.commit_offsets.is_empty() || height < self.first_height {
            self.first_height = height;
            offsets.for_each(|offset| self.commit_offsets.push_front(offset));
        } else {
            self.commit_offsets.extend(offsets);
        }
    }

    /// Writes the index of the fsynced log, or removes a log without commits and returns `None`.
    pub fn seal_files(&self, disk: &dyn Disk) -> StorageResult<Option<SegmentRange>> {
        let Some(range) = self.get_range() else {
            let path = format_log_path(self.sequence);
            match self.has_unscanned_bytes {
                true => disk.rename_file(&path, &format!("{path}.damaged")).add_context("rename", &path)?,
                false => remove_file(disk, &path)?,
            }
            return Ok(None);
        };
        range.write_index(disk, self.commit_offsets.iter().copied())?;
        Ok(Some(range))
    }
}
