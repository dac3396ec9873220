//! The block log: bodies, commit certificates and receipts, in append-only segments.
//!
//! A segment is never appended to after a restart, so a torn tail needs no repair. A commit that does
//! not follow the previous one starts a new segment; where segments overlap, the newest copy wins.
//! Either all commits of a segment have receipts or none has, so one read tells which it lacks.

mod availability;
mod backfill;
mod catalog;
mod damage_markers;
mod extents;
mod groups;
mod reader;
mod record;
mod reindex;
mod scan;
mod segment;
mod usage;

use std::sync::Arc;

use jonquil_types::{Block, BlockId, BlockRecord, CertifiedBlock, ExecutionOutput, Height};
use parking_lot::RwLock;

pub(crate) use self::availability::{find_excluded_height, find_included_height};
pub use self::backfill::BackfillWriter;
pub use self::extents::CommitExtents;
use self::groups::{LogListing, list_log};
pub use self::groups::{measure_unsealed_bytes, remove_segments, remove_segments_below};
pub use self::reader::BlockReader;
use self::reader::Catalog;
use self::record::{RecordKind, SegmentTag, read_record, read_retagged_payload};
pub use self::segment::StoredCommit;
use self::segment::{UndecidedBody, UnsealedSegment, append_commit_records, format_log_path, open_log};
pub use self::usage::measure_recent_block_bytes;
use crate::disk::Disk;
use crate::error::{StorageError, StorageResult, discard_damage};
use crate::frame::FrameWriter;

/// This is also about the most that a start scans.
pub const DEFAULT_SEGMENT_BYTES: u64 = 128 << 20;
/// The written pages leave the page cache in steps of this size, so that later writes reuse them. In a virtual
/// machine, each untouched page faults in the host, which costs more than the write.
const MAX_CACHED_BYTES: u64 = 8 << 20;

/// The writing end. After an error it must be dropped.
pub struct BlockLog {
    reader: BlockReader,
    writer: FrameWriter,
    segment_bytes: u64,
    /// Whether the commits of the active segment have receipts; `None` before the first.
    has_outputs: Option<bool>,
    next_backfill_sequence: u64,
    /// Synced since the last eviction.
    cached_bytes: u64,
}

impl BlockLog {
    /// Opens or creates the log. All that is readable afterwards is durable.
    pub fn open_log(disk: Arc<dyn Disk>, segment_bytes: u64) -> StorageResult<Self> {
        let LogListing {
            mut sealed,
            unsealed_sequences,
            next_sequences: [next_sequence, next_backfill_sequence],
        } = list_log(&*disk)?;
        let unsealed: Vec<_> = unsealed_sequences
            .into_iter()
            .map(|sequence| recover_segment(&*disk, sequence))
            .collect::<Result<_, _>>()?;
        let (writer, active) = start_segment(&*disk, next_sequence, &unsealed)?;
        for segment in &unsealed {
            segment.seal_files(&*disk)?.into_iter().for_each(|range| sealed.insert_segment(range));
        }
        let catalog = Arc::new(RwLock::new(Catalog::new(sealed, active)));
        let reader = BlockReader {
            disk,
            catalog,
            failed_indexes: Arc::default(),
            marked_sequences: Arc::default(),
            group_lock: Arc::default(),
            reads_ahead: true,
        };
        for height in unsealed.iter().flat_map(UnsealedSegment::iter_lost_heights) {
            reader.verify_commit(height);
        }
        Ok(Self { reader, writer, segment_bytes, has_outputs: None, next_backfill_sequence, cached_bytes: 0 })
    }

    /// Call it at most once, because two writers would use the same file names.
    pub fn create_backfill_writer(&self) -> BackfillWriter {
        BackfillWriter {
            reader: self.reader.clone(),
            segment_bytes: self.segment_bytes,
            next_sequence: self.next_backfill_sequence,
            open_segment: None,
            has_outputs: true,
        }
    }

    pub fn get_reader(&self) -> &BlockReader {
        &self.reader
    }

    /// Writes `record`, which is durable after the next `sync_records`. A stored body is not written again.
    pub fn append_record(&mut self, record: &BlockRecord) -> StorageResult<()> {
        match record {
            BlockRecord::Body(block) => self.append_body(block).map(drop),
            BlockRecord::Commit { certified, output } => self.append_commit(certified, output.as_deref()),
            // Retention would delete it here, so `ChangeProofStore` holds it.
            BlockRecord::ChangeProof(_) => Ok(()),
        }
    }

    pub fn sync_records(&mut self) -> StorageResult<()> {
        self.cached_bytes += self.writer.get_unsynced_bytes();
        self.writer.sync_data()?;
        if self.cached_bytes >= MAX_CACHED_BYTES {
            self.writer.evict_cached_pages();
            self.cached_bytes = 0;
        }
        let last_height = self.reader.get_last_height().unwrap_or_default();
        self.reader.catalog.write().synced_height = last_height;
        Ok(())
    }

    /// Returns the height and ID of each stored body above the last commit, oldest first.
    pub fn list_undecided_blocks(&self) -> Vec<(Height, BlockId)> {
        let catalog = self.reader.catalog.read();
        catalog.active.undecided_bodies.iter().map(|body| (body.height, body.block_id)).collect()
    }

    pub fn read_undecided_block(&self, block_id: BlockId) -> StorageResult<Option<Arc<Block>>> {
        let active = self.reader.catalog.read().active.clone();
        let read_body =
            |body: UndecidedBody| read_record(&open_log(&*self.reader.disk, active.sequence)?, body.offset);
        active.find_body(block_id).map(read_body).transpose()
    }

    /// Makes `height` the last height. The commits above it stay stored and readable, because they may be the only
    /// copies.
    pub fn set_last_height(&mut self, height: Height) {
        self.reader.catalog.write().last_height = height;
    }

    fn get_active_tag(&self) -> SegmentTag {
        self.reader.catalog.read().active.tag
    }

    fn append_body(&mut self, block: &Block) -> StorageResult<u64> {
        let stored_body = self.reader.catalog.read().active.find_body(block.get_id());
        let offset = match stored_body {
            Some(body) => body.offset,
            None => self.get_active_tag().append_record(&mut self.writer, RecordKind::Body, block)?,
        };
        let body = UndecidedBody { height: block.get_height(), block_id: block.get_id(), offset };
        self.reader.catalog.write().active.add_body(body);
        Ok(offset)
    }

    fn append_commit(
        &mut self,
        certified: &CertifiedBlock,
        output: Option<&ExecutionOutput>,
    ) -> StorageResult<()> {
        let height = certified.block.get_height();
        let is_other_kind = self.has_outputs.is_some_and(|has_outputs| has_outputs != output.is_some());
        if is_other_kind || !self.reader.catalog.read().active.accepts_height(height) {
            self.rotate_segment()?;
        }
        self.has_outputs = Some(output.is_some());
        let body_offset = self.append_body(&certified.block)?;
        let tag = self.get_active_tag();
        let offset = append_commit_records(&mut self.writer, tag, certified, output, body_offset)?;
        self.reader.catalog.write().add_commit(height, offset, output.is_some());
        // Later commits avoid a file that has failed.
        let is_damaged = self.reader.catalog.read().is_active_damaged;
        // Right after a commit there is normally no undecided body to copy.
        if !is_damaged && self.writer.get_size() < self.segment_bytes {
            return Ok(());
        }
        match self.rotate_segment() {
            // That body must stay in the active segment, so the next commit repeats the rotation.
            Err(StorageError::Unreadable { .. }) => Ok(()),
            result => result,
        }
    }

    fn rotate_segment(&mut self) -> StorageResult<()> {
        self.writer.sync_data()?;
        let disk = &*self.reader.disk;
        let previous = self.reader.catalog.read().active.clone();
        let (writer, active) =
            start_segment(disk, previous.sequence.saturating_add(1), std::slice::from_ref(&previous))?;
        let range = previous.seal_files(disk)?;
        (self.writer, self.has_outputs) = (writer, None);
        let mut catalog = self.reader.catalog.write();
        range.into_iter().for_each(|range| catalog.sealed.insert_segment(range));
        (catalog.active, catalog.is_active_damaged) = (active, false);
        Ok(())
    }
}

/// Makes a segment that has no index durable, and scans it.
fn recover_segment(disk: &dyn Disk, sequence: u64) -> StorageResult<UnsealedSegment> {
    open_log(disk, sequence)?.copy_file(disk, &format_log_path(sequence))?;
    scan::scan_log(sequence, &open_log(disk, sequence)?)
}

/// Durably creates a segment with copies of the undecided bodies of `predecessors`, which can then be
/// sealed: a start never looks for bodies in a sealed segment.
fn start_segment(
    disk: &dyn Disk,
    sequence: u64,
    predecessors: &[UnsealedSegment],
) -> StorageResult<(FrameWriter, UnsealedSegment)> {
    let (mut writer, mut segment) = UnsealedSegment::create_log(disk, sequence)?;
    for predecessor in predecessors {
        for body in &predecessor.undecided_bodies {
            if segment.find_body(body.block_id).is_some() {
                continue;
            }
            let payload = open_log(disk, predecessor.sequence)
                .and_then(|log| read_retagged_payload(&log, body.offset, segment.tag));
            if let Some(payload) = discard_damage(payload)? {
                segment.add_body(UndecidedBody { offset: writer.append_payload(&payload)?, ..*body });
            }
        }
    }
    writer.publish_file(disk)?;
    Ok((writer, segment))
}
