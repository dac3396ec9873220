//! Lookup by height and deletion of old segments, from any thread.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::BorshDeserialize;
use jonquil_types::{
    BlockMetadata, BlockNonces, Certificate, CertifiedBlock, CertifiedHeader, ExecutionOutput, Header,
    Height, Timestamp,
};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::record::{RecordPrefix, read_record};
use super::reindex::FailedIndex;
use super::segment::{SegmentRange, StoredCommit, UnsealedSegment, format_log_path, is_backfilled, open_log};
use crate::disk::Disk;
use crate::error::{StorageError, StorageResult};
use crate::frame::FrameReader;

#[derive(Default)]
pub(super) struct Catalog {
    /// The backfilled segments, then the live ones in ascending order of sequence. Ranges overlap where heights were written again.
    pub sealed: Vec<SegmentRange>,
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
}

impl Catalog {
    pub fn new(sealed: Vec<SegmentRange>, active: UnsealedSegment) -> Self {
        let ranges = sealed.iter().copied().chain(active.get_range());
        let available_heights: RangeSet<_> = ranges.filter_map(SegmentRange::to_heights).collect();
        let catalog = Self {
            sealed,
            active,
            block_heights: available_heights.clone(),
            available_heights,
            ..Self::default()
        };
        Self {
            last_height: catalog.find_last_range().map_or(Height(0), |range| range.last_height),
            ..catalog
        }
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
        self.sealed.insert(0, range);
        self.block_heights.extend(range.to_heights());
        self.available_heights.extend(range.to_heights().filter(|_| has_outputs));
    }

    pub fn has_segment(&self, sequence: u64) -> bool {
        self.iter_ranges().any(|range| range.sequence == sequence)
    }

    /// Yields the newest segment first.
    pub fn iter_ranges(&self) -> impl Iterator<Item = SegmentRange> {
        self.active.get_range().into_iter().chain(self.sealed.iter().rev().copied())
    }

    /// Returns the newest live segment. A backfilled one ends above it only after a start at a lower height.
    fn find_last_range(&self) -> Option<SegmentRange> {
        let backfilled = self.sealed.iter().take_while(|range| is_backfilled(range.sequence)).copied();
        backfilled.chain(self.iter_ranges().next()).max_by_key(|range| range.last_height)
    }
}

impl BlockReader {
    /// Returns the height of the commit that was written last, or that of a later `BlockLog::set_last_height`.
    pub fn get_last_height(&self) -> Option<Height> {
        Some(self.catalog.read().last_height).filter(|height| *height > Height(0))
    }

    /// Returns the lowest height from which every block up to the last height is stored.
    pub fn get_earliest_height(&self) -> Option<Height> {
        let catalog = self.catalog.read();
        let (last_height, mut ranges) = (catalog.last_height, Vec::from_iter(catalog.iter_ranges()));
        drop(catalog);
        ranges.sort_by_key(|range| Reverse(range.last_height));
        let earliest_height = ranges.iter().fold(last_height + 1, |earliest, range| {
            if range.contains_height(earliest - 1) { range.first_height } else { earliest }
        });
        Some(earliest_height).filter(|height| *height <= last_height)
    }

    /// Returns the lowest stored height, which may precede a gap.
    pub fn get_lowest_height(&self) -> Option<Height> {
        self.catalog.read().iter_ranges().map(|range| range.first_height).min()
    }

    /// Returns the highest stored height up to `height`, with or without receipts, or 0 if there is none.
    pub fn find_stored_height(&self, height: Height) -> Height {
        let catalog = self.catalog.read();
        let ranges = catalog.iter_ranges().filter(|range| range.first_height <= height);
        ranges.map(|range| range.last_height.min(height)).max().unwrap_or_default()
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

    /// Deletes the sealed segments that lie wholly below `height`.
    pub fn remove_blocks_below(&self, height: Height) -> StorageResult<()> {
        let mut catalog = self.catalog.write();
        let removed: Vec<_> = catalog.sealed.extract_if(.., |range| range.last_height < height).collect();
        for heights in removed.iter().filter_map(|range| range.to_heights()) {
            catalog.available_heights.remove(heights.clone());
            catalog.block_heights.remove(heights.clone());
            catalog.unreadable_heights.remove(heights);
        }
        drop(catalog);
        removed.iter().try_for_each(|range| range.remove_files(&*self.disk))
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
        for (range, known_offset) in self.locate_copies(height) {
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
    pub(super) fn locate_copies(&self, height: Height) -> Vec<(SegmentRange, Option<u64>)> {
        let catalog = self.catalog.read();
        let active = &catalog.active;
        let get_offset = || active.get_commit_offset(height);
        let ranges = catalog.iter_ranges().filter(|range| range.contains_height(height));
        ranges.map(|range| (range, (range.sequence == active.sequence).then(get_offset))).collect()
    }

    pub(super) fn open_commit(
        &self,
        range: SegmentRange,
        known_offset: Option<u64>,
        height: Height,
    ) -> StorageResult<(FrameReader, StoredCommit)> {
        let log = open_log(&*self.disk, range.sequence)?;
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
