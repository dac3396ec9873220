//! The digest of each bundle that this node has verified in the archive. Whatever the archive returns is checked against it.
//!
//! A lost or damaged file costs no data: the node imports its bundles again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use jonquil_types::{Hash, Height};
use parking_lot::RwLock;
use rangemap::RangeSet;

use crate::block_log::{find_excluded_height, find_included_height};
use crate::disk::Disk;
use crate::error::{StorageResult, discard_damage};
use crate::frame::{FileFormat, FrameReader, FrameWriter, HEADER_BYTES, prepare_directory};

const DIRECTORY: &str = "archived";
const EXTENSION: &str = ".bundles";
/// A file has two frames: the heights of its bundles, which is all that a start reads, and then the digests.
const FORMAT: FileFormat = FileFormat { magic: *b"JQAB", version: 1 };
/// Has the name of this node's marker object. It exists once every archive has had that object.
const MARKER_PATH: &str = "archived/marker.id";
const MARKER_FORMAT: FileFormat = FileFormat { magic: *b"JQAI", version: 1 };
/// Has a sequence number that the marker object of every archive has reached.
const SEQUENCE_PATH: &str = "archived/marker.sequence";
const SEQUENCE_FORMAT: FileFormat = FileFormat { magic: *b"JQAS", version: 1 };
/// Has whether every bundle must be checked.
const CHECK_PATH: &str = "archived/check.required";
const CHECK_FORMAT: FileFormat = FileFormat { magic: *b"JQAC", version: 1 };
/// Has the lowest height that a bundle has ever lost.
const LOSS_PATH: &str = "archived/lost.height";
const LOSS_FORMAT: FileFormat = FileFormat { magic: *b"JQAL", version: 1 };
/// Has whether the first backfill of a node that started with an empty disk is unfinished.
const FILL_PATH: &str = "archived/fill.pending";
const FILL_FORMAT: FileFormat = FileFormat { magic: *b"JQAF", version: 1 };
const FILE_BUNDLE_COUNT: u64 = 1024;

type HeightList = Vec<Range<Height>>;

/// Only one thread may insert.
pub struct BundleCatalog {
    disk: Arc<dyn Disk>,
    heights: RwLock<RangeSet<Height>>,
    /// By file. It is locked during each access to a file, and before `heights`.
    file_heights: parking_lot::Mutex<BTreeMap<u64, HeightList>>,
    marker_id: u64,
    has_written_markers: parking_lot::Mutex<bool>,
    marker_sequence: RwLock<u64>,
    is_full_check_required: RwLock<bool>,
    lowest_lost_height: RwLock<Option<Height>>,
    is_first_fill_pending: RwLock<bool>,
}

fn format_path(file_index: u64) -> String {
    format!("{DIRECTORY}/{file_index:07}{EXTENSION}")
}

impl BundleCatalog {
    pub fn open_catalog(disk: Arc<dyn Disk>) -> StorageResult<Self> {
        let mut file_heights = BTreeMap::<u64, HeightList>::new();
        for index in prepare_directory(&*disk, DIRECTORY)?
            .iter()
            .filter_map(|name| name.strip_suffix(EXTENSION)?.parse().ok())
        {
            file_heights.insert(
                index,
                discard_damage(FrameReader::read_file(&*disk, &format_path(index), FORMAT))?
                    .unwrap_or_default(),
            );
        }
        let heights = RwLock::new(file_heights.values().flatten().cloned().collect());
        let stored_id = discard_damage(FrameReader::read_file(&*disk, MARKER_PATH, MARKER_FORMAT))?;
        let sequence = discard_damage(FrameReader::read_file(&*disk, SEQUENCE_PATH, SEQUENCE_FORMAT))?;
        let is_required = discard_damage(FrameReader::read_file(&*disk, CHECK_PATH, CHECK_FORMAT))?;
        let lowest_lost_height = discard_damage(FrameReader::read_file(&*disk, LOSS_PATH, LOSS_FORMAT))?;
        let is_fill_pending = discard_damage(FrameReader::read_file(&*disk, FILL_PATH, FILL_FORMAT))?;
        Ok(Self {
            is_first_fill_pending: is_fill_pending.unwrap_or(false).into(),
            lowest_lost_height: lowest_lost_height.into(),
            is_full_check_required: is_required.unwrap_or(false).into(),
            marker_sequence: sequence.unwrap_or(0).into(),
            marker_id: stored_id.unwrap_or_else(|| disk.generate_secret()),
            has_written_markers: stored_id.is_some().into(),
            disk,
            heights,
            file_heights: file_heights.into(),
        })
    }

    /// Returns the name of the object that identifies the archives of this node. A restart changes it until
    /// [`Self::record_written_markers`] has succeeded.
    pub fn get_marker_name(&self) -> String {
        format!("{:016x}.marker", self.marker_id)
    }

    pub fn has_written_markers(&self) -> bool {
        *self.has_written_markers.lock()
    }

    /// Durably records that every archive has the marker object.
    pub fn record_written_markers(&self) -> StorageResult<()> {
        let mut has_written_markers = self.has_written_markers.lock();
        if !*has_written_markers {
            FrameWriter::replace_file(&*self.disk, MARKER_PATH, MARKER_FORMAT, &self.marker_id)?;
            *has_written_markers = true;
        }
        Ok(())
    }

    pub fn get_marker_sequence(&self) -> u64 {
        *self.marker_sequence.read()
    }

    /// Durably records that the marker object of every archive has `sequence`.
    pub fn set_marker_sequence(&self, sequence: u64) -> StorageResult<()> {
        FrameWriter::replace_file(&*self.disk, SEQUENCE_PATH, SEQUENCE_FORMAT, &sequence)?;
        *self.marker_sequence.write() = sequence;
        Ok(())
    }

    /// Whether the archives may lack any of the recorded bundles.
    pub fn is_full_check_required(&self) -> bool {
        *self.is_full_check_required.read()
    }

    /// Durably sets the result of [`Self::is_full_check_required`].
    pub fn set_full_check_required(&self, is_required: bool) -> StorageResult<()> {
        if self.is_full_check_required() != is_required {
            FrameWriter::replace_file(&*self.disk, CHECK_PATH, CHECK_FORMAT, &is_required)?;
            *self.is_full_check_required.write() = is_required;
        }
        Ok(())
    }

    /// Whether the node has started with an empty disk, and its backfill has been pending ever since.
    pub fn is_first_fill_pending(&self) -> bool {
        *self.is_first_fill_pending.read()
    }

    /// Durably sets the result of [`Self::is_first_fill_pending`].
    pub fn set_first_fill_pending(&self, is_pending: bool) -> StorageResult<()> {
        if self.is_first_fill_pending() != is_pending {
            FrameWriter::replace_file(&*self.disk, FILL_PATH, FILL_FORMAT, &is_pending)?;
            *self.is_first_fill_pending.write() = is_pending;
        }
        Ok(())
    }

    pub fn get_heights(&self) -> RangeSet<Height> {
        self.heights.read().clone()
    }

    pub fn get_lowest_height(&self) -> Option<Height> {
        self.heights.read().first().map(|heights| heights.start)
    }

    /// Returns the lowest height that [`Self::insert_bundle`] has ever removed, also if it is archived again.
    pub fn get_lowest_lost_height(&self) -> Option<Height> {
        *self.lowest_lost_height.read()
    }

    /// Returns the highest archived height up to `height`, or 0 if there is none.
    pub fn find_included_height(&self, height: Height) -> Height {
        find_included_height(&self.heights.read(), height)
    }

    /// Returns the highest height up to `height` that is not archived, or 0 if there is none.
    pub fn find_excluded_height(&self, height: Height) -> Height {
        find_excluded_height(&self.heights.read(), height)
    }

    /// Forgets the heights of a file that is lost or damaged.
    fn read_digests(
        &self,
        file_index: u64,
        file_heights: &mut BTreeMap<u64, HeightList>,
    ) -> StorageResult<BTreeMap<u64, Hash>> {
        let read_file =
            |file: FrameReader| file.read_value(2 * HEADER_BYTES + file.verify_payload(HEADER_BYTES)?);
        let digests = discard_damage(
            FrameReader::open_file(&*self.disk, &format_path(file_index), FORMAT).and_then(read_file),
        )?;
        Ok(digests.unwrap_or_else(|| {
            file_heights
                .remove(&file_index)
                .into_iter()
                .flatten()
                .for_each(|heights| self.heights.write().remove(heights));
            BTreeMap::new()
        }))
    }

    pub fn read_digest(&self, bundle_index: u64) -> StorageResult<Option<Hash>> {
        Ok(self
            .read_digests(bundle_index / FILE_BUNDLE_COUNT, &mut self.file_heights.lock())?
            .remove(&bundle_index))
    }

    /// Durably sets the digest of a bundle, and which of the heights in its `span` it has.
    pub fn insert_bundle(
        &self,
        (bundle_index, span): (u64, Range<Height>),
        digest: Hash,
        mut heights: RangeSet<Height>,
    ) -> StorageResult<()> {
        let (file_index, mut file_heights) = (bundle_index / FILE_BUNDLE_COUNT, self.file_heights.lock());
        let mut digests = self.read_digests(file_index, &mut file_heights)?;
        digests.insert(bundle_index, digest);
        let lost_heights = Vec::from_iter(heights.gaps(&span));
        let removed_heights = &*self.heights.read() & &RangeSet::from_iter(lost_heights.iter().cloned());
        if let Some(&Range { start: height, .. }) = removed_heights.first()
            && self.get_lowest_lost_height().is_none_or(|lowest_height| height < lowest_height)
        {
            // First, so that no crash forgets where the archived heights began.
            FrameWriter::replace_file(&*self.disk, LOSS_PATH, LOSS_FORMAT, &height)?;
            *self.lowest_lost_height.write() = Some(height);
        }
        heights.extend(file_heights.get(&file_index).into_iter().flatten().cloned());
        lost_heights.iter().for_each(|lost| heights.remove(lost.clone()));
        let (heights, mut writer) = (
            Vec::from_iter(heights),
            FrameWriter::create_temporary(&*self.disk, &format_path(file_index), FORMAT)?,
        );
        writer.append_value(&heights)?;
        writer.append_value(&digests)?;
        writer.publish_file(&*self.disk)?;
        lost_heights.into_iter().for_each(|lost| self.heights.write().remove(lost));
        self.heights.write().extend(heights.iter().cloned());
        file_heights.insert(file_index, heights);
        Ok(())
    }
}
