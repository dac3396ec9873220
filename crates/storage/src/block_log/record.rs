//! The payload of a segment's frames: a prefix, then a `Block`, `Receipts` or `StoredCommit`.
//!
//! A block holds bytes that users chose, which can include frames that are valid at their offset. So each record
//! begins with the random tag of its segment, and a scan that has lost the frame boundaries searches for that tag.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::StorageResult;
use crate::frame::{FrameReader, FrameWriter, HEADER_BYTES};

/// The first byte of a record with a tag. A record of version 1 or 2 begins with its `RecordKind`, which is lower.
const TAG_INDICATOR: u8 = 3;
const MAX_PREFIX_BYTES: u64 = size_of::<TagBytes>() as u64 + 1;

type TagBytes = [u8; 1 + size_of::<u64>()];

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum RecordKind {
    Body,
    Receipts,
    Commit,
}

/// No message contains it, so no user or peer knows it.
#[derive(Clone, Copy, Default)]
pub(super) struct SegmentTag(pub u64);

pub(super) struct RecordPrefix {
    pub tag: Option<SegmentTag>,
    pub kind: RecordKind,
}

impl SegmentTag {
    /// Returns the first bytes of each record of the segment.
    pub fn to_bytes(self) -> TagBytes {
        let mut bytes = [TAG_INDICATOR; _];
        bytes[1..].copy_from_slice(&self.0.to_le_bytes());
        bytes
    }

    /// Appends one record and returns its offset.
    pub fn append_record(
        self,
        writer: &mut FrameWriter,
        kind: RecordKind,
        value: &impl BorshSerialize,
    ) -> StorageResult<u64> {
        writer.append_value(&(self.to_bytes(), kind, value))
    }
}

impl RecordPrefix {
    /// Returns the prefix of the record at `offset` and its size. Verifies no checksum.
    pub fn read_unchecked(log: &FrameReader, offset: u64) -> StorageResult<(Self, u64)> {
        let bytes = log.read_range(offset + HEADER_BYTES, MAX_PREFIX_BYTES)?;
        let mut remainder = bytes.as_slice();
        let prefix =
            Self::deserialize(&mut remainder).map_err(|error| log.build_decode_error(offset, error))?;
        Ok((prefix, MAX_PREFIX_BYTES - remainder.len() as u64))
    }
}

impl BorshDeserialize for RecordPrefix {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            TAG_INDICATOR => {
                let (tag, kind) = BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self { tag: Some(SegmentTag(tag)), kind })
            }
            byte => Ok(Self { tag: None, kind: RecordKind::try_from_slice(&[byte])? }),
        }
    }
}

pub(super) fn read_record<T: BorshDeserialize>(log: &FrameReader, offset: u64) -> StorageResult<T> {
    log.read_value::<(RecordPrefix, T)>(offset).map(|(_, value)| value)
}

/// Returns the payload of the record at `offset` as a segment with `tag` stores it.
pub(super) fn read_retagged_payload(
    log: &FrameReader,
    offset: u64,
    tag: SegmentTag,
) -> StorageResult<Vec<u8>> {
    log.decode_payload(offset, |mut payload| {
        let kind = RecordPrefix::deserialize(&mut payload)?.kind;
        Ok([&borsh::to_vec(&(tag.to_bytes(), kind))?, payload].concat())
    })
}
