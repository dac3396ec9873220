//! Checkpoints: opaque state chunks with the certified header that proves them. The genesis state
//! file is the same container without a header.
//!
//! Frames: the chunks; the metadata with the chunk offsets; the offset of that frame. A file gets its
//! name only when it is complete and durable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{CertifiedHeader, Height};
use parking_lot::RwLock;

use crate::disk::Disk;
use crate::error::{IoContext, StorageError, StorageResult};
use crate::frame::{FileFormat, FrameReader, FrameWriter, HEADER_BYTES, remove_file};
use crate::recovery::relink_files;

const DIRECTORY: &str = "checkpoints";
const EXTENSION: &str = ".checkpoint";
const FORMAT: FileFormat = FileFormat { magic: *b"JQCP", version: 1 };
const TRAILER_BYTES: u64 = HEADER_BYTES + size_of::<u64>() as u64;
const KEPT_CHECKPOINT_COUNT: usize = 2;
/// Limits the dirty data that an fsync of a log can queue behind.
const MAX_UNSYNCED_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointMetadata {
    /// `None` in the genesis state file.
    pub certified: Option<CertifiedHeader>,
    /// First height of the blocks from which a node rebuilds the replay set.
    pub history_start: Height,
}

pub struct CheckpointWriter {
    disk: Arc<dyn Disk>,
    writer: FrameWriter,
    chunk_offsets: Vec<u64>,
}

/// An open checkpoint file. It stays readable after the file is removed.
pub struct Checkpoint {
    reader: FrameReader,
    metadata: CheckpointMetadata,
    chunk_offsets: Vec<u64>,
}

/// The checkpoints of a data directory. Clones share the store.
#[derive(Clone)]
pub struct CheckpointStore {
    disk: Arc<dyn Disk>,
    heights: Arc<RwLock<BTreeSet<Height>>>,
    /// The stored checkpoints that `skip_checkpoint` has removed from `heights`, and whether each is served.
    skipped_heights: Arc<RwLock<BTreeMap<Height, bool>>>,
}

impl CheckpointMetadata {
    pub const GENESIS: Self = Self { certified: None, history_start: Height(1) };

    pub fn get_height(&self) -> Height {
        self.certified.as_ref().map_or(Height(0), |certified| certified.header.height)
    }

    /// Returns the first height that a start from this checkpoint needs: also a window of blocks for the election.
    /// Version 0.1.0 stored a `history_start` above that after a long halt.
    pub fn get_required_height(&self) -> Height {
        self.history_start.min(self.get_height() - MAX_HEIGHT_WINDOW + 1)
    }
}

impl CheckpointWriter {
    pub fn create_file(disk: Arc<dyn Disk>, path: &str) -> StorageResult<Self> {
        let writer = FrameWriter::create_temporary(&*disk, path, FORMAT)?;
        Ok(Self { disk, writer, chunk_offsets: Vec::new() })
    }

    /// Returns whether it fsynced, which is where a paced caller pauses.
    pub fn append_chunk(&mut self, chunk: &[u8]) -> StorageResult<bool> {
        self.chunk_offsets.push(self.writer.append_payload(chunk)?);
        let needs_sync = self.writer.get_unsynced_bytes() >= MAX_UNSYNCED_BYTES;
        if needs_sync {
            self.writer.sync_data()?;
            // The next chunk then reuses these pages. In a virtual machine, each untouched page faults in the host.
            self.writer.evict_cached_pages();
        }
        Ok(needs_sync)
    }

    /// Completes the file and gives it its name, durably.
    pub fn finish_file(mut self, metadata: &CheckpointMetadata) -> StorageResult<()> {
        let table_offset = self.writer.append_value(&(metadata, &self.chunk_offsets))?;
        self.writer.append_value(&table_offset)?;
        self.writer.publish_file(&*self.disk)
    }

    /// Removes the incomplete file.
    pub fn abort_file(self) -> StorageResult<()> {
        remove_file(&*self.disk, self.writer.get_path())
    }
}

impl Checkpoint {
    /// Reads the metadata. Damage in a chunk shows only when that chunk is read.
    pub fn open_file(disk: &dyn Disk, path: &str) -> StorageResult<Self> {
        let reader = FrameReader::open_file(disk, path, FORMAT)?;
        let table_offset = reader.read_value(reader.get_size().saturating_sub(TRAILER_BYTES))?;
        let (metadata, chunk_offsets) = reader.read_value(table_offset)?;
        Ok(Self { reader, metadata, chunk_offsets })
    }

    pub fn get_metadata(&self) -> &CheckpointMetadata {
        &self.metadata
    }

    pub fn get_size(&self) -> u64 {
        self.reader.get_size()
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunk_offsets.len()
    }

    /// Returns `None` if `chunk_index` is out of range.
    pub fn read_chunk(&self, chunk_index: usize) -> StorageResult<Option<Vec<u8>>> {
        self.chunk_offsets.get(chunk_index).map(|&offset| self.reader.read_payload(offset)).transpose()
    }

    /// Builds the error for a caller that finds the content invalid despite its checksums.
    pub fn build_damage_error(&self, reason: String) -> StorageError {
        self.reader.build_damage_error(reason)
    }

    pub fn iter_chunks(&self) -> impl Iterator<Item = StorageResult<Vec<u8>>> {
        self.chunk_offsets.iter().map(|&offset| self.reader.read_payload(offset))
    }
}

fn format_path(height: Height) -> String {
    format!("{DIRECTORY}/{:020}{EXTENSION}", height.0)
}

impl CheckpointStore {
    /// The listed checkpoints are durable on return.
    pub fn open_store(disk: Arc<dyn Disk>) -> StorageResult<Self> {
        let parse_height = |name: &String| name.strip_suffix(EXTENSION)?.parse().ok().map(Height);
        let heights = relink_files(&*disk, DIRECTORY, EXTENSION)?.iter().filter_map(parse_height).collect();
        Ok(Self { disk, heights: Arc::new(RwLock::new(heights)), skipped_heights: Arc::default() })
    }

    /// Hides a checkpoint that this start cannot use, so that it displaces no usable one. A later start may be able
    /// to use it, so its file stays until a checkpoint of at least its height is complete.
    pub fn skip_checkpoint(&self, height: Height, is_served: bool) {
        self.heights.write().remove(&height);
        self.skipped_heights.write().insert(height, is_served);
    }

    /// Like `list_heights`, with the skipped checkpoints that are served to peers.
    pub fn list_served_heights(&self) -> Vec<Height> {
        let mut heights = self.heights.read().clone();
        heights.extend(self.skipped_heights.read().iter().filter(|entry| *entry.1).map(|entry| *entry.0));
        heights.into_iter().rev().collect()
    }

    /// Returns the heights of the complete checkpoints that are not skipped, newest first.
    pub fn list_heights(&self) -> Vec<Height> {
        self.heights.read().iter().rev().copied().collect()
    }

    pub fn open_checkpoint(&self, height: Height) -> StorageResult<Checkpoint> {
        Checkpoint::open_file(&*self.disk, &format_path(height))
    }

    /// Returns the lowest height that a start from any intact checkpoint reads.
    pub fn find_history_start(&self) -> StorageResult<Option<Height>> {
        let mut heights = Vec::new();
        for height in self.list_heights() {
            let checkpoint = crate::discard_damage(self.open_checkpoint(height))?;
            heights.extend(checkpoint.map(|checkpoint| checkpoint.get_metadata().get_required_height()));
        }
        Ok(heights.into_iter().min())
    }

    /// Starts the checkpoint of `height`, which `finish_checkpoint` completes.
    pub fn create_checkpoint(&self, height: Height) -> StorageResult<CheckpointWriter> {
        CheckpointWriter::create_file(self.disk.clone(), &format_path(height))
    }

    /// Makes the checkpoint durable, then removes the skipped ones below it and all but the two newest others.
    pub fn finish_checkpoint(
        &self,
        writer: CheckpointWriter,
        metadata: &CheckpointMetadata,
    ) -> StorageResult<()> {
        writer.finish_file(metadata)?;
        let height = metadata.get_height();
        self.heights.write().insert(height);
        let mut obsolete_heights = Vec::from_iter(
            self.skipped_heights.write().extract_if(..=height, |_, _| true).map(|entry| entry.0),
        );
        obsolete_heights.retain(|skipped_height| *skipped_height != height);
        obsolete_heights.extend(self.list_heights().into_iter().skip(KEPT_CHECKPOINT_COUNT));
        obsolete_heights.into_iter().try_for_each(|height| self.remove_checkpoint(height))
    }

    pub fn remove_checkpoint(&self, height: Height) -> StorageResult<()> {
        self.heights.write().remove(&height);
        remove_file(&*self.disk, &format_path(height))?;
        self.disk.sync_directory(DIRECTORY).add_context("sync", DIRECTORY)
    }
}
