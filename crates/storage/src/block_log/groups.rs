//! The directories of the block log, and the catalog file that lets a start skip the old ones.
//!
//! The file has the heights of each closed group whose segments have all passed a probe. Such a group is listed at the
//! first read of one of its heights, or by the probe that follows a start. The file is only a cache: without it, a start
//! lists every group.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use jonquil_types::Height;

use super::BlockReader;
use super::catalog::{SealedSegments, subtract_heights};
use super::scan::scan_log;
use super::segment::{
    DIRECTORY, FIRST_BACKFILL_SEQUENCE, GroupId, LOG_FORMAT, SegmentRange, VERSION_MARKER_NAME,
    format_log_path, is_backfilled, open_log, parse_log_name, write_version_marker,
};
use crate::disk::Disk;
use crate::error::{IoContext, StorageResult, skip_file_fault};
use crate::frame::{FileFormat, FrameReader, FrameWriter, prepare_directory, remove_file};

const CATALOG_PATH: &str = "blocks/catalog";
const CATALOG_FORMAT: FileFormat = FileFormat { magic: *b"JQSC", version: 1 };

type Summaries = BTreeMap<u64, Vec<Range<Height>>>;

/// The result of a start's listing.
pub(super) struct LogListing {
    pub sealed: SealedSegments,
    /// The logs without an index, in ascending order.
    pub unsealed_sequences: BTreeSet<u64>,
    /// For a live segment and for a backfilled one.
    pub next_sequences: [u64; 2],
}

struct GroupListing {
    sealed: Vec<SegmentRange>,
    unsealed_sequences: BTreeSet<u64>,
    next_sequence: u64,
}

fn parse_sequence(name: &str) -> Option<u64> {
    parse_log_name(name).or_else(|| Some(SegmentRange::parse_index_name(name)?.sequence))
}

/// Pairs the files of group `id` among `names`, and deletes the indexes that seal nothing.
fn pair_files(disk: &dyn Disk, id: GroupId, names: &[String]) -> StorageResult<GroupListing> {
    let names = names.iter().filter(|name| parse_sequence(name).map(GroupId::for_sequence) == Some(id));
    let last_sequence = names.clone().filter_map(|name| parse_sequence(name)).max();
    let mut sequences: BTreeSet<u64> = names.clone().filter_map(|name| parse_log_name(name)).collect();
    let (mut sealed, orphans): (Vec<_>, Vec<_>) = names
        .filter_map(|name| SegmentRange::parse_index_name(name))
        .partition(|range| sequences.contains(&range.sequence));
    orphans.iter().try_for_each(|range| range.remove_files(disk))?;
    // Files that were copied over an older copy. Retention would delete the log by the shorter index.
    sealed.sort_by_key(|range| {
        (range.sequence, Reverse(range.last_height.0.saturating_sub(range.first_height.0)))
    });
    let segments = sealed.chunk_by(|left, right| left.sequence == right.sequence);
    segments.flat_map(|ranges| &ranges[1..]).try_for_each(|range| range.remove_index(disk))?;
    sealed.dedup_by_key(|range| range.sequence);
    for range in &sealed {
        sequences.remove(&range.sequence);
    }
    let next_sequence = last_sequence.map_or(id.get_first_sequence(), |sequence| sequence.saturating_add(1));
    Ok(GroupListing { sealed, unsealed_sequences: sequences, next_sequence })
}

fn list_group(disk: &dyn Disk, id: GroupId) -> StorageResult<GroupListing> {
    pair_files(disk, id, &prepare_directory(disk, &id.format_directory())?)
}

/// Moves the segments among the top-level `names` to the directories of their groups, which earlier releases did not have.
/// Returns every group.
fn move_into_groups(disk: &dyn Disk, names: &[String]) -> StorageResult<BTreeSet<GroupId>> {
    let mut segments = BTreeMap::<GroupId, BTreeMap<u64, Vec<&String>>>::new();
    for (sequence, name) in names.iter().filter_map(|name| Some((parse_sequence(name)?, name))) {
        segments.entry(GroupId::for_sequence(sequence)).or_default().entry(sequence).or_default().push(name);
    }
    segments.retain(|id, _| id.has_directory());
    let mut ids = BTreeSet::from_iter(names.iter().filter_map(|name| GroupId::parse_directory_name(name)));
    if !ids.is_empty() && !names.iter().any(|name| name == VERSION_MARKER_NAME) {
        write_version_marker(disk)?;
    }
    ids.extend(segments.keys().copied().chain([0, FIRST_BACKFILL_SEQUENCE].map(GroupId::for_sequence)));
    let sync_directory = |directory: &str| disk.sync_directory(directory).add_context("sync", directory);
    let move_file =
        |name: &str, to: &str| disk.rename_file(&format!("{DIRECTORY}/{name}"), to).add_context("create", to);
    for (id, segments) in segments {
        remove_file(disk, CATALOG_PATH)?;
        id.create_directory(disk)?;
        let (directory, mut colliding_logs) = (id.format_directory(), Vec::new());
        let existing_names = BTreeSet::from_iter(prepare_directory(disk, &directory)?);
        for names in segments.into_values() {
            let log_name = names.iter().copied().find(|name| parse_log_name(name).is_some());
            if log_name.is_some_and(|name| !existing_names.contains(name)) {
                names.iter().try_for_each(|name| move_file(name, &format!("{directory}/{name}")))?;
                continue;
            }
            // These indexes may not be those of the log in the group. A scan rebuilds them.
            let mut index_names = names.iter().filter(|name| Some(**name) != log_name);
            index_names.try_for_each(|name| remove_file(disk, &format!("{DIRECTORY}/{name}")))?;
            colliding_logs.extend(log_name);
        }
        [&directory, DIRECTORY].into_iter().try_for_each(sync_directory)?;
        // Either log of a sequence may have the only copy of a block, so the top-level one goes to a new group.
        if !colliding_logs.is_empty() {
            let new_id =
                GroupId(ids.iter().rfind(|it| it.is_backfilled() == id.is_backfilled()).unwrap_or(&id).0 + 1);
            ids.insert(new_id);
            new_id.create_directory(disk)?;
            for (sequence, name) in (new_id.get_first_sequence()..).zip(colliding_logs) {
                move_file(name, &format_log_path(sequence))?;
            }
            [&new_id.format_directory(), DIRECTORY].into_iter().try_for_each(sync_directory)?;
        }
    }
    Ok(ids)
}

/// Lists the groups that the catalog file lacks, and those of the newest sealed segments.
pub(super) fn list_log(disk: &dyn Disk) -> StorageResult<LogListing> {
    let names = prepare_directory(disk, DIRECTORY)?;
    let ids = move_into_groups(disk, &names)?;
    let mut summaries: Summaries =
        skip_file_fault(FrameReader::read_file(disk, CATALOG_PATH, CATALOG_FORMAT))?.unwrap_or_default();
    let mut log = LogListing {
        sealed: SealedSegments::default(),
        unsealed_sequences: BTreeSet::new(),
        next_sequences: [0; 2],
    };
    let mut has_newer_segment = [false; 2];
    for id in ids.into_iter().rev() {
        let kind = usize::from(id.is_backfilled());
        if has_newer_segment[kind]
            && let Some(heights) = summaries.remove(&id.0)
        {
            log.sealed.insert_summary(id, heights.into_iter().collect());
            continue;
        }
        let group = if id.has_directory() { list_group(disk, id) } else { pair_files(disk, id, &names) }?;
        has_newer_segment[kind] |= !group.sealed.is_empty();
        log.next_sequences[kind] = log.next_sequences[kind].max(group.next_sequence);
        log.unsealed_sequences.extend(group.unsealed_sequences);
        log.sealed.set_segments(id, group.sealed);
    }
    // Someone has deleted directories, and a writer may create them again with other heights.
    if !summaries.is_empty() {
        FrameWriter::replace_file(disk, CATALOG_PATH, CATALOG_FORMAT, &log.sealed.list_summaries())?;
    }
    Ok(log)
}

impl SealedSegments {
    fn list_summaries(&self) -> Summaries {
        let groups = self.groups.iter().filter(|(_, group)| group.is_summarized);
        groups.map(|(id, group)| (id.0, group.heights.iter().cloned().collect())).collect()
    }
}

impl BlockReader {
    /// Lists the group unless its segments are known. They may differ from its summary if someone has changed the files.
    pub(super) fn load_group(&self, id: GroupId) -> StorageResult<()> {
        let needs_listing = || self.catalog.read().sealed.needs_listing(id);
        let Some(_guard) = needs_listing().then(|| self.group_lock.lock()).filter(|_| needs_listing()) else {
            return Ok(());
        };
        let (disk, mut group) = (&*self.disk, list_group(&*self.disk, id)?);
        for sequence in group.unsealed_sequences {
            if let Some(segment) =
                skip_file_fault(open_log(disk, sequence).and_then(|log| scan_log(sequence, &log)))?
            {
                group.sealed.extend(segment.seal_files(disk)?);
            }
        }
        let catalog = &mut *self.catalog.write();
        let old_heights = catalog.sealed.heights.clone();
        catalog.sealed.set_segments(id, group.sealed);
        subtract_heights(&old_heights, &catalog.sealed.heights)
            .into_iter()
            .for_each(|it| catalog.remove_heights(it));
        for heights in subtract_heights(&catalog.sealed.heights, &old_heights) {
            catalog.available_heights.insert(heights.clone());
            catalog.block_heights.insert(heights);
        }
        Ok(())
    }

    /// The caller holds `group_lock`.
    fn write_catalog_file(&self) -> StorageResult<()> {
        let summaries = self.catalog.read().sealed.list_summaries();
        FrameWriter::replace_file(&*self.disk, CATALOG_PATH, CATALOG_FORMAT, &summaries).map(drop)
    }

    /// Finds the segments that lack receipts or a file, or are truncated or unreadable. It also finds the damage that an
    /// earlier process knew of. It does not trust the catalog file, because readiness claims that no file is lost.
    pub fn probe_segments(&self) -> StorageResult<()> {
        let catalog = self.catalog.read();
        let ids = Vec::from_iter(catalog.sealed.groups.iter().filter(|it| !it.1.is_probed).map(|it| *it.0));
        drop(catalog);
        self.probe_groups(ids)?;
        self.verify_marked_segments()
    }

    /// Probes the newest closed group that this process has not probed, if there is one.
    pub fn probe_next_group(&self) -> StorageResult<()> {
        let catalog = self.catalog.read();
        let next = catalog
            .sealed
            .groups
            .iter()
            .rfind(|(id, group)| !group.is_probed && catalog.sealed.is_closed(**id));
        let id = next.map(|(id, _)| *id);
        drop(catalog);
        self.probe_groups(id)
    }

    /// Adds each closed group of `ids` to the catalog file if it passes a probe, and otherwise removes it.
    fn probe_groups(&self, ids: impl IntoIterator<Item = GroupId>) -> StorageResult<()> {
        let mut has_closed_group = false;
        for id in ids {
            has_closed_group |= self.probe_group(id)?;
        }
        let _guard = self.group_lock.lock();
        if has_closed_group { self.write_catalog_file() } else { Ok(()) }
    }

    /// Reads the last commit record of each segment. Returns whether the group is closed.
    fn probe_group(&self, id: GroupId) -> StorageResult<bool> {
        self.load_group(id)?;
        let is_closed = self.catalog.read().sealed.is_closed(id);
        let (segments, mut is_intact) = (self.catalog.read().sealed.get_segments(id).to_vec(), true);
        for range in segments {
            let height = if is_backfilled(range.sequence) { range.first_height } else { range.last_height };
            if skip_file_fault(self.open_commit(range, None, height))?
                .is_none_or(|(_, commit)| commit.result.is_none())
            {
                // Another segment may have a copy.
                range.iter_heights().for_each(|height| is_intact &= self.verify_commit(height).is_some());
            }
        }
        let _guard = self.group_lock.lock();
        if is_closed && let Some(group) = self.catalog.write().sealed.groups.get_mut(&id) {
            (group.is_probed, group.is_summarized) = (true, is_intact);
        }
        Ok(is_closed)
    }

    /// Deletes the sealed segments that lie wholly below `height`.
    pub fn remove_blocks_below(&self, height: Height) -> StorageResult<()> {
        self.remove_listed_segments(&self.list_segments_within(Height(0)..height)?)
    }

    /// Returns the sequences of the sealed segments that lie wholly within `heights`.
    pub fn list_segments_within(&self, heights: Range<Height>) -> StorageResult<BTreeSet<u64>> {
        let (ids, mut sequences) = (self.catalog.read().sealed.find_groups(heights.clone()), BTreeSet::new());
        for id in ids {
            self.load_group(id)?;
            let catalog = self.catalog.read();
            let segments = catalog.sealed.get_segments(id).iter();
            let segments = segments
                .filter(|range| heights.start <= range.first_height && range.last_height < heights.end);
            sequences.extend(segments.map(|range| range.sequence));
        }
        Ok(sequences)
    }

    /// Takes a result of `list_segments_within`, and so spares what the backfill has stored since.
    pub fn remove_listed_segments(&self, sequences: &BTreeSet<u64>) -> StorageResult<()> {
        let ids = BTreeSet::from_iter(sequences.iter().copied().map(GroupId::for_sequence));
        ids.into_iter().try_for_each(|id| self.remove_group_blocks(id, sequences))
    }

    /// Deletes the segments with `height`, if only the backfill has stored it. Returns whether it did.
    pub fn remove_backfilled_copies(&self, height: Height) -> StorageResult<bool> {
        let sequences =
            BTreeSet::from_iter(self.locate_copies(height)?.iter().map(|(range, _)| range.sequence));
        if sequences.is_empty() || !sequences.iter().copied().all(is_backfilled) {
            return Ok(false);
        }
        self.remove_listed_segments(&sequences).map(|()| true)
    }

    /// Returns the heights of the shortest sealed segment that begins at the lowest height.
    pub fn find_lowest_segment(&self) -> StorageResult<Option<Range<Height>>> {
        let copies = self.locate_copies(self.get_lowest_height().unwrap_or_default())?.into_iter();
        let sealed = copies.filter(|(_, active_offset)| active_offset.is_none());
        Ok(sealed.filter_map(|(range, _)| range.to_heights()).min_by_key(|heights| heights.end))
    }

    fn remove_group_blocks(&self, id: GroupId, sequences: &BTreeSet<u64>) -> StorageResult<()> {
        let (guard, mut catalog) = (self.group_lock.lock(), self.catalog.write());
        let (removed, kept): (Vec<SegmentRange>, Vec<_>) =
            catalog.sealed.get_segments(id).iter().partition(|range| sequences.contains(&range.sequence));
        let Some(group) = catalog.sealed.groups.get_mut(&id).filter(|_| !removed.is_empty()) else {
            return Ok(());
        };
        let was_summarized = std::mem::take(&mut group.is_summarized);
        let is_obsolete = kept.is_empty() && catalog.sealed.is_closed(id);
        catalog.sealed.set_segments(id, kept);
        if is_obsolete {
            catalog.sealed.groups.remove(&id);
        }
        removed
            .iter()
            .filter_map(|range| range.to_heights())
            .for_each(|heights| catalog.remove_heights(heights));
        drop(catalog);
        if was_summarized {
            self.write_catalog_file()?;
        }
        drop(guard);
        removed.iter().try_for_each(|range| range.remove_files(&*self.disk))?;
        if is_obsolete {
            self.disk.remove_empty_directory(&id.format_directory());
        }
        Ok(())
    }
}

/// Returns each directory of a log that is not open, with the names in it. It needs no free space.
pub(super) fn list_directories(disk: &dyn Disk) -> StorageResult<Vec<(String, Vec<String>)>> {
    let names = prepare_directory(disk, DIRECTORY)?;
    let ids = Vec::from_iter(names.iter().filter_map(|name| GroupId::parse_directory_name(name)));
    let groups = ids
        .into_iter()
        .map(|id| Ok((id.format_directory(), prepare_directory(disk, &id.format_directory())?)));
    [Ok((DIRECTORY.to_owned(), names))].into_iter().chain(groups).collect()
}

/// Deletes the sealed segments that lie wholly below `height` from a log that is not open, and returns
/// their number. Unlike `BlockLog::open_log`, it needs no free space.
pub fn remove_segments_below(disk: &dyn Disk, height: Height) -> StorageResult<usize> {
    remove_segments(disk, |heights| heights.end <= height)
}

/// Like [`remove_segments_below`], for the segments whose heights `is_removed` accepts.
pub fn remove_segments(disk: &dyn Disk, is_removed: impl Fn(Range<Height>) -> bool) -> StorageResult<usize> {
    let mut removed_sequences = BTreeSet::new();
    for (directory, names) in list_directories(disk)? {
        let ranges = names.iter().filter_map(|name| SegmentRange::parse_index_name(name));
        let mut sequences = BTreeSet::from_iter(ranges.clone().map(|range| range.sequence));
        // Files that were copied over an older copy leave a second, shorter index.
        ranges
            .filter(|range| !is_removed(range.first_height..range.last_height + 1))
            .for_each(|range| _ = sequences.remove(&range.sequence));
        if !sequences.is_empty() {
            remove_file(disk, CATALOG_PATH)?;
            disk.sync_directory(DIRECTORY).add_context("sync", DIRECTORY)?;
        }
        // In this order a log goes before its index, without which the next start would copy it.
        for name in
            names.iter().rev().filter(|name| parse_sequence(name).is_some_and(|it| sequences.contains(&it)))
        {
            remove_file(disk, &format!("{directory}/{name}"))?;
        }
        removed_sequences.extend(sequences);
    }
    Ok(removed_sequences.len())
}

/// Returns the size of the largest segment without an index, which `BlockLog::open_log` copies.
pub fn measure_unsealed_bytes(disk: &dyn Disk) -> StorageResult<u64> {
    let mut byte_count = 0;
    for (directory, names) in list_directories(disk)? {
        let sealed = BTreeSet::from_iter(
            names.iter().filter_map(|name| Some(SegmentRange::parse_index_name(name)?.sequence)),
        );
        for name in names.iter().filter(|name| parse_log_name(name).is_some_and(|it| !sealed.contains(&it))) {
            byte_count = byte_count
                .max(FrameReader::open_frames(disk, &format!("{directory}/{name}"), LOG_FORMAT)?.get_size());
        }
    }
    Ok(byte_count)
}
