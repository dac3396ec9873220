//! Lookup by height, from any thread.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use jonquil_types::{
    BlockMetadata, BlockNonces, Certificate, CertifiedBlock, CertifiedHeader, ExecutionOutput, Header,
    Height, Timestamp,
};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::availability::find_included_height;
use super::catalog::SealedSegments;
use super::record::{RecordPrefix, read_record};
use super::reindex::FailedIndex;
use super::segment::{GroupId, SegmentRange, StoredCommit, UnsealedSegment, format_log_path, open_log};
use crate::disk::Disk;
use crate::error::{StorageError, StorageResult};
use crate::frame::FrameReader;

#[derive(Default)]
pub(super) struct Catalog {
    pub sealed: SealedSegments,
    pub active: UnsealedSegment,
    /// The end of this node's chain, or 0. A start may leave stored commits above it.
    pub last_height: Height,
    pub synced_height: Height,
    /// The stored heights, except those that are known to be damaged or without receipts.
    pub available_heights: RangeSet<Height>,
    /// The stored heights, except those whose block is known to be damaged.
    pub block_heights: RangeSet<Height>,
    /// The heights whose last read found no intact copy, and one that was unreadable.
    pub unreadable_heights: RangeSet<Height>,
    /// Whether a read has failed at a height of the active segment.
    pub is_active_damaged: bool,
}

/// A handle to the block log. A commit is visible as soon as it is written, before its fsync: its
/// certificate already proves it. Every read returns `None` for a height that is not stored, and an
/// error, never the data, for one that is damaged or unreadable.
#[derive(Clone)]
pub struct BlockReader {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) catalog: Arc<RwLock<Catalog>>,
    /// The indexes that stayed unreadable, by sequence. It is locked during a rebuild, and before `catalog`.
    pub(super) failed_indexes: Arc<Mutex<BTreeMap<u64, FailedIndex>>>,
    /// The segments whose damage marker this process has written. It is locked before `catalog`.
    pub(super) marked_sequences: Arc<Mutex<BTreeSet<u64>>>,
    /// Held while a group is listed or the catalog file is written. It is locked directly before `catalog`.
    pub(super) group_lock: Arc<Mutex<()>>,
    pub(super) reads_ahead: bool,
}

impl Catalog {
    /// `active` has no commit yet.
    pub fn new(sealed: SealedSegments, active: UnsealedSegment) -> Self {
        let available_heights = sealed.heights.clone();
        let catalog = Self {
            sealed,
            active,
            block_heights: available_heights.clone(),
            available_heights,
            ..Self::default()
        };
        Self { last_height: catalog.find_last_height(), ..catalog }
    }

    pub fn add_commit(&mut self, height: Height, offset: u64, has_output: bool) {
        self.active.add_commit(height, offset);
        self.last_height = height;
        self.block_heights.insert(height..height + 1);
        if has_output {
            self.available_heights.insert(height..height + 1);
        }
    }

    pub fn add_backfilled_segment(&mut self, range: SegmentRange, has_outputs: bool) {
        self.sealed.insert_segment(range);
        self.block_heights.extend(range.to_heights());
        self.available_heights.extend(range.to_heights().filter(|_| has_outputs));
    }

    pub fn remove_heights(&mut self, heights: Range<Height>) {
        self.available_heights.remove(heights.clone());
        self.block_heights.remove(heights.clone());
        self.unreadable_heights.remove(heights);
    }

    /// Finds no segment of a group that was never listed.
    pub fn find_segment(&self, sequence: u64) -> Option<SegmentRange> {
        self.active
            .get_range()
            .filter(|range| range.sequence == sequence)
            .or_else(|| self.sealed.find_segment(sequence))
    }

    pub fn has_segment(&self, sequence: u64) -> bool {
        self.find_segment(sequence).is_some()
    }

    /// Returns the end of the newest live segment. A backfilled one ends above it only after a start at a lower height.
    fn find_last_height(&self) -> Height {
        let (backfilled, live): (Vec<_>, Vec<_>) =
            self.sealed.groups.iter().partition(|(id, _)| id.is_backfilled());
        let find_newest =
            |id: GroupId| self.sealed.get_segments(id).iter().max_by_key(|range| range.sequence);
        let live_height =
            live.iter().rev().find_map(|(id, _)| find_newest(**id)).map(|range| range.last_height);
        let backfilled_heights =
            backfilled.iter().filter_map(|(_, group)| Some(group.heights.last()?.end - 1));
        backfilled_heights.chain(live_height).max().unwrap_or_default()
    }
}

impl BlockReader {
    /// Returns a handle that reads no more from the disk than it is asked for.
    pub fn without_read_ahead(&self) -> Self {
        Self { reads_ahead: false, ..self.clone() }
    }

    /// Returns the height of the commit that was written last, or that of a later `BlockLog::set_last_height`.
    pub fn get_last_height(&self) -> Option<Height> {
        Some(self.catalog.read().last_height).filter(|height| *height > Height(0))
    }

    /// Returns the lowest height from which every block up to the last height is stored.
    pub fn get_earliest_height(&self) -> Option<Height> {
        self.find_earliest_height(Height(0))
    }

    /// Like `get_earliest_height`, up to `min_last_height` if that is above the last height.
    pub fn find_earliest_height(&self, min_last_height: Height) -> Option<Height> {
        let catalog = self.catalog.read();
        let last_height = catalog.last_height.max(min_last_height);
        let active_heights = catalog.active.get_range().and_then(SegmentRange::to_heights);
        let find_run = |height| {
            active_heights.as_ref().filter(|it| it.contains(&height)).or(catalog.sealed.heights.get(&height))
        };
        let mut earliest_height = last_height + 1;
        while let Some(heights) = find_run(earliest_height - 1).filter(|it| it.start < earliest_height) {
            earliest_height = heights.start;
        }
        Some(earliest_height).filter(|height| *height <= last_height)
    }

    /// Returns the lowest stored height, which may precede a gap.
    pub fn get_lowest_height(&self) -> Option<Height> {
        let catalog = self.catalog.read();
        let sealed_height = catalog.sealed.heights.first().map(|heights| heights.start);
        sealed_height.into_iter().chain(catalog.active.get_range().map(|range| range.first_height)).min()
    }

    /// Returns the heights of the sealed segments that the backfill has written.
    pub fn get_backfilled_heights(&self) -> RangeSet<Height> {
        let catalog = self.catalog.read();
        let groups = catalog.sealed.groups.iter().filter(|(id, _)| id.is_backfilled());
        groups.flat_map(|(_, group)| group.heights.iter().cloned()).collect()
    }

    /// Returns the highest stored height up to `height`, with or without receipts, or 0 if there is none.
    pub fn find_stored_height(&self, height: Height) -> Height {
        let catalog = self.catalog.read();
        let active = catalog.active.get_range().filter(|range| range.first_height <= height);
        find_included_height(&catalog.sealed.heights, height)
            .max(active.map_or(Height(0), |range| range.last_height.min(height)))
    }

    /// Returns the last height at the latest `BlockLog::sync_records`, or 0 before the first.
    pub fn get_synced_height(&self) -> Height {
        self.catalog.read().synced_height
    }

    /// Reads the header, the certificate and the result, without the block's body.
    pub fn read_commit(&self, height: Height) -> StorageResult<Option<StoredCommit>> {
        self.read_newest_copy(height, |_, commit| Ok(Some(commit)))
    }

    /// Does not read the block's body. Returns `None` for history that precedes a restored snapshot.
    pub fn read_certified_header(&self, height: Height) -> StorageResult<Option<CertifiedHeader>> {
        self.read_newest_copy(height, |_, commit| Ok(commit.into_certified_header()))
    }

    pub fn read_block(&self, height: Height) -> StorageResult<Option<CertifiedBlock>> {
        self.read_newest_copy(height, |log, commit| {
            let block = read_record(log, commit.body_offset)?;
            Ok(Some(CertifiedBlock { block, certificate: commit.certificate }))
        })
    }

    /// Returns `prefix` and the encoding of what `read_block` returns. Only the checksum of the record is verified.
    pub fn read_encoded_block(&self, height: Height, prefix: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        self.read_newest_copy(height, |log, commit| {
            log.decode_payload(commit.body_offset, |mut payload| {
                RecordPrefix::deserialize(&mut payload)?;
                Ok(Some([prefix, payload, &borsh::to_vec(&commit.certificate)?].concat()))
            })
        })
    }

    /// Like `read_block`, but decodes no transaction.
    pub fn read_metadata(&self, height: Height) -> StorageResult<Option<(BlockMetadata, StoredCommit)>> {
        self.read_newest_copy(height, |log, commit| {
            let (_, _, metadata) = log.decode_payload(commit.body_offset, |mut payload| {
                <(RecordPrefix, Header, BlockMetadata)>::deserialize(&mut payload)
            })?;
            Ok(Some((metadata, commit)))
        })
    }

    /// Like `read_block`, but keeps of the transactions only the nonces that expire after `time`.
    pub fn read_nonces(
        &self,
        height: Height,
        time: Timestamp,
    ) -> StorageResult<Option<(BlockNonces, Certificate)>> {
        self.read_newest_copy(height, |log, commit| {
            let nonces = log.decode_payload(commit.body_offset, |mut payload| {
                RecordPrefix::deserialize(&mut payload)?;
                BlockNonces::decode_block(payload, time)
            })?;
            Ok(Some((nonces, commit.certificate)))
        })
    }

    /// Returns `None` for history that precedes a restored snapshot.
    pub fn read_output(&self, height: Height) -> StorageResult<Option<ExecutionOutput>> {
        self.read_newest_copy(height, |log, commit| {
            let Some((result, offset)) = commit.result.zip(commit.receipts_offset) else { return Ok(None) };
            Ok(Some(ExecutionOutput { result, receipts: read_record(log, offset)? }))
        })
    }

    /// Returns the header with the encodings of the block and of its receipts, or `None` without receipts.
    pub fn read_encoded_commit(&self, height: Height) -> StorageResult<Option<(CertifiedHeader, Vec<u8>)>> {
        let read_value = |log: &FrameReader, offset| {
            log.decode_payload(offset, |mut payload| {
                RecordPrefix::deserialize(&mut payload).map(|_| payload.to_vec())
            })
        };
        let output = self.read_newest_copy(height, |log, commit| {
            let receipts = commit.receipts_offset.map(|offset| read_value(log, offset)).transpose()?;
            Ok(commit.into_certified_header().zip(receipts))
        })?;
        let Some((certified, receipts)) = output else { return Ok(None) };
        let block =
            self.read_newest_copy(height, |log, commit| read_value(log, commit.body_offset).map(Some))?;
        Ok(block.map(|block| (certified, [block, receipts].concat())))
    }

    /// `read` returns `None` only for a copy without receipts. If no copy yields a value, `height` is missing.
    pub(super) fn read_newest_copy<T>(
        &self,
        height: Height,
        read: impl Fn(&FrameReader, StoredCommit) -> StorageResult<Option<T>>,
    ) -> StorageResult<Option<T>> {
        // A commit that is appended during the read must stay available.
        let was_available = self.is_available(height);
        let result = self.try_each_copy(height, read);
        self.set_unreadable(height, matches!(result, Err(StorageError::Unreadable { .. })));
        if was_available
            && result.as_ref().map_or_else(StorageError::is_file_fault, Option::is_none)
            && self.mark_missing(height)
            && let Err(error) = &result
        {
            tracing::warn!(%height, "the backfill will replace a stored block: {error}");
            self.mark_damaged_segments(height);
        }
        result
    }

    fn try_each_copy<T>(
        &self,
        height: Height,
        read: impl Fn(&FrameReader, StoredCommit) -> StorageResult<Option<T>>,
    ) -> StorageResult<Option<T>> {
        let mut result = Ok(None);
        for (range, known_offset) in self.locate_copies(height)? {
            match self.open_commit(range, known_offset, height).and_then(|(log, commit)| read(&log, commit)) {
                Ok(Some(value)) => return Ok(Some(value)),
                Ok(None) => {}
                // That copy may still be intact.
                Err(_) if matches!(result, Err(StorageError::Unreadable { .. })) => {}
                // Retention removed the segment after the lookup.
                Err(error) if error.is_missing_file() && !self.catalog.read().has_segment(range.sequence) => {
                }
                Err(error) if error.is_missing_file() => {
                    let (path, reason) = (format_log_path(range.sequence), error.to_string());
                    result = Err(StorageError::Damaged { path, reason });
                }
                Err(error) if error.is_file_fault() => result = Err(error),
                Err(error) => return Err(error),
            }
        }
        result
    }

    /// Returns the segments that hold `height`, with the commit offset for the active one.
    pub(super) fn locate_copies(&self, height: Height) -> StorageResult<Vec<(SegmentRange, Option<u64>)>> {
        let ids = self.catalog.read().sealed.find_groups(height..height + 1);
        ids.into_iter().try_for_each(|id| self.load_group(id))?;
        let catalog = self.catalog.read();
        let active = catalog.active.get_range().filter(|range| range.contains_height(height));
        let active = active.map(|range| (range, Some(catalog.active.get_commit_offset(height))));
        Ok(active
            .into_iter()
            .chain(catalog.sealed.find_copies(height).into_iter().map(|range| (range, None)))
            .collect())
    }

    pub(super) fn open_commit(
        &self,
        range: SegmentRange,
        known_offset: Option<u64>,
        height: Height,
    ) -> StorageResult<(FrameReader, StoredCommit)> {
        let log = open_log(&*self.disk, range.sequence)?;
        if !self.reads_ahead {
            log.disable_read_ahead();
        }
        let offset = known_offset.map_or_else(|| self.read_commit_offset(range, height), Ok)?;
        let commit: StoredCommit = read_record(&log, offset)?;
        if commit.header.height != height {
            return Err(
                log.build_damage_error(format!("the commit at offset {offset} is not of height {height}"))
            );
        }
        Ok((log, commit))
    }
}
