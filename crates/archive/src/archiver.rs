//! Uploads bundles, deletes the local blocks that every archive has, adopts the bundles of other nodes, and audits.
//!
//! Every step can be repeated. The data objects are read back before the manifest is written, and the manifest before the
//! catalog records it. A deletion reads every copy again.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use jonquil_storage::BlockReader;
use jonquil_types::{CertifiedHeader, Hash, Height, encode_value, hash_parts};
use rangemap::RangeSet;

use crate::bundle::{
    DATA_EXTENSION, FULL_OBJECT_BYTES, MANIFEST_EXTENSION, Manifest, ManifestEntry, list_bundles,
};
use crate::damage::Damage;
use crate::inventory::{Inventory, list_bundle_ids};
use crate::links::verify_links;
use crate::location::{build_damage_error, is_refused, is_unreadable};
use crate::verification::{read_listed_manifest, verify_data_objects};
use crate::{Archive, BundleId, HistoryReader, Location, is_unreachable};

/// One audit in this many reads the objects. The others only list them.
const FULL_AUDIT_INTERVAL: u64 = 64;

/// Returns `None` unless each header, its result and its certificate can be those of this node's chain. Otherwise returns
/// the heights that later blocks must still prove.
type HeaderCheck = Box<dyn Fn(&[&CertifiedHeader]) -> Option<Vec<Height>> + Send>;

pub struct Archiver {
    pub(crate) archive: Arc<Archive>,
    pub(crate) blocks: BlockReader,
    pub(crate) inventory: Inventory,
    check_headers: HeaderCheck,
    /// The bundles that the present import has yet to try, each with the index of its location. The next one is last.
    import_queue: Vec<(BundleId, usize)>,
    /// The next audit is of the highest archived height up to this one.
    audit_height: Height,
    audit_count: u64,
    /// What remains of [`Self::list_absent_bundles`], or `None` if a listing is due. The next one is last.
    absent_bundles: Option<Vec<BundleId>>,
}

fn iter_heights(heights: Range<Height>) -> impl Iterator<Item = Height> {
    (heights.start.0..heights.end.0).map(Height)
}

impl Archiver {
    /// The audit starts at a height that depends on `seed`, so that a node that restarts often still covers all.
    pub fn new(archive: Arc<Archive>, blocks: BlockReader, check_headers: HeaderCheck, seed: u64) -> Self {
        let audit_height = Height(seed % (archive.catalog.find_included_height(Height(u64::MAX)).0 + 1));
        Self {
            archive,
            blocks,
            inventory: Inventory::default(),
            check_headers,
            import_queue: Vec::new(),
            audit_height,
            audit_count: 0,
            absent_bundles: None,
        }
    }

    /// Each write repeats this check of the archives' identities.
    pub fn bind_locations(&self) -> io::Result<()> {
        self.archive.bind_locations()
    }

    /// Durably marks the first fill as pending if neither the block log nor the catalog has a block. Call it at a start,
    /// before the node can commit or restore.
    pub fn begin_first_fill(&self) -> io::Result<()> {
        if self.blocks.get_last_height().is_some() || self.archive.catalog.get_lowest_height().is_some() {
            return Ok(());
        }
        self.archive.catalog.set_first_fill_pending(true).map_err(io::Error::other)
    }

    /// Durably ends a pending first fill if `is_backfill_finished` returns true.
    pub fn end_first_fill(&self, is_backfill_finished: impl FnOnce() -> bool) -> io::Result<()> {
        if !self.archive.catalog.is_first_fill_pending() || !is_backfill_finished() {
            return Ok(());
        }
        self.archive.catalog.set_first_fill_pending(false).map_err(io::Error::other)
    }

    /// Returns whether the backfill must wait for its uploads. A fault of the archives must not keep a node unready
    /// that has only restored or repaired blocks since its first fill.
    pub fn must_await_uploads(&self, has_upload_failed: bool) -> bool {
        let catalog = &self.archive.catalog;
        catalog.get_lowest_height().is_none()
            || (!has_upload_failed || catalog.is_first_fill_pending())
                && !self.archive.has_unreadable_heights()
    }

    /// Uploads the lowest bundle that the block log completes. Returns whether there was one.
    pub fn upload_next_bundle(&self) -> io::Result<bool> {
        let (archived_heights, synced_height) =
            (self.archive.catalog.get_heights(), self.blocks.get_synced_height());
        let first_height = self.blocks.get_lowest_height().unwrap_or(Height(1));
        let local_heights = first_height..first_height.max(synced_height + 1);
        let is_available = |gap: Range<Height>| self.blocks.find_missing_height(gap.end - 1) < gap.start;
        let is_complete = |id: &BundleId| {
            id.get_heights().end <= local_heights.end
                && archived_heights.gaps(&id.get_heights()).all(is_available)
        };
        let iter_ids = |gap: Range<Height>| {
            (BundleId::for_height(gap.start).0..=BundleId::for_height(gap.end - 1).0).map(BundleId)
        };
        let id = archived_heights.gaps(&local_heights).flat_map(iter_ids).find(is_complete);
        id.map_or(Ok(false), |id| self.upload_bundle(id, false).map(|()| true))
    }

    /// Stores each height of the bundle that the block log or the archive has with its receipts. An archived height without any
    /// intact copy is an error, unless `omits_lost_heights`. An import finds it again if its objects are restored.
    fn upload_bundle(&self, id: BundleId, omits_lost_heights: bool) -> io::Result<()> {
        let (mut manifest, mut object, mut archived_heights) =
            (Manifest::default(), Vec::new(), self.archive.catalog.get_heights());
        let was_archived = archived_heights.overlaps(&id.get_heights());
        let is_lost = |error: &io::Error| omits_lost_heights && error.kind() == io::ErrorKind::InvalidData;
        if was_archived && omits_lost_heights && self.archive.read_manifest(id).as_ref().is_err_and(is_lost) {
            archived_heights.clear();
        }
        let store_object = |bytes: Vec<u8>, extension| {
            let digest = hash_parts(&[&bytes]);
            self.archive.store_object(&id.format_path(digest, extension), bytes.into()).map(|()| digest)
        };
        for height in iter_heights(id.get_heights()) {
            let commit = match self.blocks.read_encoded_commit(height) {
                Ok(None) | Err(_) if archived_heights.contains(&height) => {
                    match self.read_archived_commit(height) {
                        Err(error) if is_lost(&error) => None,
                        result => result?,
                    }
                }
                // Its deletion loses no intact copy, and the backfill fetches every height that the catalog lacks.
                Err(jonquil_storage::StorageError::Damaged { .. }) => None,
                result => result.map_err(io::Error::other)?,
            };
            let Some((certified, bytes)) = commit else { continue };
            let (object_index, start) = (manifest.object_digests.len() as u32, object.len() as u64);
            object.extend(bytes);
            manifest.entries.push(ManifestEntry {
                certified,
                object_index,
                range: start..object.len() as u64,
            });
            if object.len() >= FULL_OBJECT_BYTES {
                manifest.object_digests.push(store_object(std::mem::take(&mut object), DATA_EXTENSION)?);
            }
        }
        if !object.is_empty() {
            manifest.object_digests.push(store_object(object, DATA_EXTENSION)?);
        }
        if manifest.entries.is_empty() {
            // The digest stays, so that the import reads the data before it records this bundle again.
            let digest = self.archive.catalog.read_digest(id.0).map_err(io::Error::other)?;
            return digest
                .filter(|_| was_archived)
                .map_or(Ok(()), |digest| self.record_bundle(id, digest, &manifest));
        }
        let digest = store_object(manifest.to_bytes(), MANIFEST_EXTENSION)?;
        if self.archive.catalog.read_digest(id.0).map_err(io::Error::other)? != Some(digest) {
            self.archive.advance_markers(id, digest)?;
        }
        self.record_bundle(id, digest, &manifest)
    }

    fn read_archived_commit(&self, height: Height) -> io::Result<Option<(CertifiedHeader, Vec<u8>)>> {
        let bytes = self
            .archive
            .read_commit(height)?
            .map(|(certified, output)| encode_value(&(certified.block, output.receipts)));
        Ok(self.archive.read_certified_header(height)?.zip(bytes))
    }

    fn record_bundle(&self, id: BundleId, digest: Hash, manifest: &Manifest) -> io::Result<()> {
        let (archived_heights, heights) = (self.archive.catalog.get_heights(), manifest.get_heights());
        for lost in &archived_heights & &heights.gaps(&id.get_heights()).collect() {
            tracing::warn!(
                "no archive has this node's copy of the heights {} to {}",
                lost.start,
                lost.end - 1
            );
            self.archive.catalog.set_full_check_required(true).map_err(io::Error::other)?;
        }
        self.archive
            .catalog
            .insert_bundle((id.0, id.get_heights()), digest, heights)
            .map_err(io::Error::other)
    }

    /// Deletes the lowest segment of the block log, if its bundles end below `first_kept_height`, once every location has
    /// returned all of them intact. Returns whether it did.
    pub fn delete_next_segment(&self, first_kept_height: Height) -> io::Result<bool> {
        let Some(heights) = self.blocks.find_lowest_segment().map_err(io::Error::other)? else {
            return Ok(false);
        };
        let [first_id, last_id] = [heights.start, heights.end - 1].map(BundleId::for_height);
        let end_height = last_id.get_heights().end;
        if end_height > first_kept_height {
            return Ok(false);
        }
        let sequences = self
            .blocks
            .list_segments_within(first_id.get_heights().start..end_height)
            .map_err(io::Error::other)?;
        for id in (first_id.0..=last_id.0).map(BundleId) {
            if self.archive.catalog.get_heights().overlaps(&id.get_heights())
                && let Err(error) = self.repair_copies(id)
                && is_unreachable(&error)
            {
                return Err(error);
            }
            // This compares each copy with the block log. The digests of an imported manifest prove nothing.
            self.upload_bundle(id, true)?;
        }
        self.blocks.remove_listed_segments(&sequences).map_err(io::Error::other)?;
        Ok(true)
    }

    /// Repairs the oldest damage that a read has found. Returns whether there was any.
    pub fn repair_next_damage(&self) -> io::Result<bool> {
        let queue = &self.archive.damage_queue;
        let Some(damage) = queue.get_first() else { return Ok(false) };
        let result = match &damage {
            Damage::Bundle(id) => self.repair_bundle(*id),
            Damage::IndexPart(damage) => self.archive.repair_index_part(damage),
        };
        // The reads of the repair must not queue it again, so it is removed only now.
        queue.remove_damage(&damage);
        let is_bundle = matches!(damage, Damage::Bundle(_));
        if result.as_ref().is_err_and(|error| is_unreachable(error) || is_bundle && is_unreadable(error)) {
            queue.insert_damage(damage);
        }
        result.map(|()| true)
    }

    /// Reads every copy of the bundle, and replaces each lost one from another location, from the block log or from the
    /// objects of another node. A height without any intact copy then no longer counts as archived. One with a read
    /// error still does, but the backfill fetches it until a repair succeeds.
    pub(crate) fn repair_bundle(&self, id: BundleId) -> io::Result<()> {
        let result = self.replace_lost_copies(id);
        match &result {
            Ok(()) => self.archive.unreadable_heights.lock().remove(id.get_heights()),
            Err(error) if is_unreadable(error) => {
                self.archive.unreadable_heights.lock().insert(id.get_heights());
                self.archive.damage_queue.insert_damage(Damage::Bundle(id));
            }
            Err(_) => {}
        }
        result
    }

    fn replace_lost_copies(&self, id: BundleId) -> io::Result<()> {
        if !self.archive.catalog.get_heights().overlaps(&id.get_heights()) {
            return Ok(());
        }
        match self.repair_copies(id) {
            Err(error) if !is_unreachable(&error) => self.upload_bundle(id, true)?,
            result => return result,
        }
        self.archive.locations.iter().try_for_each(|location| self.import_bundle(id, &**location))
    }

    fn repair_copies(&self, id: BundleId) -> io::Result<()> {
        let Some((digest, manifest)) = self.archive.read_manifest(id)? else {
            return Err(build_damage_error(format!("this node has no record of {}", id.format_directory())));
        };
        for (digest, path) in manifest.list_paths(id, digest) {
            let check_digest = |bytes: Bytes| (hash_parts(&[&bytes]) == digest).then_some(bytes);
            let copies = self.archive.locations.iter().map(|location| {
                let read = |location: &dyn Location| location.read_object(&path, None).map(check_digest);
                match self.archive.check_copy(&**location, &path, read) {
                    Err(error) if is_refused(&error) => Ok(None),
                    result => result,
                }
            });
            let copies = copies.collect::<io::Result<Vec<_>>>()?;
            if copies.contains(&None) {
                let intact = copies.into_iter().flatten().next();
                self.archive.store_object(
                    &path,
                    intact.ok_or_else(|| build_damage_error(format!("no archive has {path}")))?,
                )?;
            }
        }
        Ok(())
    }

    /// Checks that every location still has the next bundle, and repairs it otherwise. The bundles that a listing lacks
    /// go first, and the result tells whether one of them is left.
    pub fn audit_next_bundle(&mut self) -> io::Result<bool> {
        match self.absent_bundles.as_mut().and_then(Vec::pop) {
            Some(id) if self.is_listed_everywhere(id).unwrap_or(false) => {}
            Some(id) => self.repair_bundle(id).inspect_err(|error| {
                self.absent_bundles.take_if(|_| is_unreachable(error));
            })?,
            None => self.advance_sweep()?,
        }
        Ok(self.absent_bundles.as_ref().is_some_and(|ids| !ids.is_empty()))
    }

    /// Lists the locations only after a success, so that an unreachable one costs no further timeout.
    fn advance_sweep(&mut self) -> io::Result<()> {
        let find_height =
            |limit| Some(self.archive.catalog.find_included_height(limit)).filter(|it| *it > Height(0));
        let Some(height) = find_height(self.audit_height).or_else(|| find_height(Height(u64::MAX))) else {
            return Ok(());
        };
        let id = BundleId::for_height(height);
        (self.audit_height, self.audit_count) = (id.get_heights().start - 1, self.audit_count + 1);
        let is_listed = self.is_listed_everywhere(id).unwrap_or(false);
        if !is_listed || self.audit_count.is_multiple_of(FULL_AUDIT_INTERVAL) {
            self.repair_bundle(id)?;
        }
        if !is_listed || self.absent_bundles.is_none() {
            self.absent_bundles =
                Some(self.list_absent_bundles()?.into_iter().filter(|it| *it != id).collect());
        }
        Ok(())
    }

    /// Returns the archived bundles whose directory a location lacks, in ascending order. The bundle above each is
    /// included, because a stop may have interrupted its repair.
    fn list_absent_bundles(&self) -> io::Result<Vec<BundleId>> {
        let (heights, mut absent_heights) = (self.archive.catalog.get_heights(), RangeSet::new());
        let archived_ids = list_bundle_ids(&heights);
        for location in &self.archive.locations {
            let listed_ids = list_bundles(&**location, &heights)?;
            for id in archived_ids.iter().filter(|id| listed_ids.binary_search(id).is_err()) {
                absent_heights.insert(id.get_heights().start..BundleId(id.0 + 1).get_heights().end);
            }
        }
        Ok(list_bundle_ids(&(&absent_heights & &heights)))
    }

    fn is_listed_everywhere(&self, id: BundleId) -> io::Result<bool> {
        let Some((digest, manifest)) = self.archive.read_manifest(id)? else { return Ok(false) };
        self.archive.locations.iter().try_fold(true, |is_listed, location| {
            Ok(manifest.is_listed(&**location, id, digest)? && is_listed)
        })
    }

    /// Lists the bundles with heights that neither the block log nor the catalog has, unless an import is in progress.
    pub fn start_import(&mut self) -> io::Result<()> {
        // The blocks of a start are durable, although no height counts as synced before the first write.
        let synced_height = Some(self.blocks.get_synced_height()).filter(|height| *height > Height(0));
        let mut height = synced_height.or_else(|| self.blocks.get_last_height()).unwrap_or_default();
        let mut missing_heights = RangeSet::new();
        while let last_height @ Height(1..) = self.blocks.find_missing_height(height) {
            height = self.blocks.find_available_height(last_height - 1);
            missing_heights.insert(height + 1..last_height + 1);
        }
        self.archive.catalog.get_heights().into_iter().for_each(|heights| missing_heights.remove(heights));
        if missing_heights.is_empty() || !self.import_queue.is_empty() {
            return Ok(());
        }
        let mut result = Ok(());
        for (index, location) in self.archive.locations.iter().enumerate() {
            let mut ids = BTreeSet::new();
            result = self.archive.collect_bundles(&**location, &missing_heights, &mut ids).and(result);
            self.import_queue.extend(ids.into_iter().map(|id| (id, index)));
        }
        self.import_queue.sort_unstable();
        result
    }

    /// Records the next bundle of the import, if one of its manifests is of this chain and adds heights. Nothing is
    /// executed: each read verifies the data against the certified headers. Returns whether the import had a bundle left.
    pub fn import_next_bundle(&mut self) -> io::Result<bool> {
        let Some((id, location_index)) = self.import_queue.pop() else { return Ok(false) };
        let heights = self.archive.catalog.get_heights();
        let result = self.import_bundle(id, &*self.archive.locations[location_index]);
        if self.archive.catalog.get_heights() != heights {
            self.inventory.unchecked_bundles.push(id);
        }
        result.map(|()| true)
    }

    fn import_bundle(&self, id: BundleId, location: &dyn Location) -> io::Result<()> {
        self.archive.search_location(location, |location| self.import_manifests(id, location))
    }

    /// Returns whether the bundle may be incomplete because `location` lacks an object.
    fn import_manifests(&self, id: BundleId, location: &dyn Location) -> io::Result<bool> {
        let history = HistoryReader { blocks: self.blocks.clone(), archive: Some(self.archive.clone()) };
        let mut result = Ok(());
        let digests = id.list_manifests(location)?;
        let mut lacks_object = digests.is_empty();
        for digest in digests {
            let known_heights =
                &self.archive.catalog.get_heights() & &RangeSet::from_iter([id.get_heights()]);
            if known_heights.get(&id.get_heights().start) == Some(&id.get_heights()) {
                return Ok(false);
            }
            let verify_manifest = |manifest: Manifest| {
                let heights = manifest.get_heights();
                let adds_heights = heights != known_heights && &heights & &known_heights == known_heights;
                let headers = Vec::from_iter(manifest.entries.iter().map(|entry| &entry.certified));
                let is_accepted = match adds_heights.then(|| (self.check_headers)(&headers)).flatten() {
                    Some(unproven_heights) => {
                        verify_links(&history, location, id, &manifest, &unproven_heights)?
                    }
                    None => false,
                };
                // A manifest whose data is lost must neither replace a readable one nor undo a repair.
                if is_accepted && self.archive.catalog.read_digest(id.0).map_err(io::Error::other)?.is_some()
                {
                    verify_data_objects(location, id, &manifest, |_| Ok(()))?;
                }
                Ok(is_accepted.then_some(manifest))
            };
            match read_listed_manifest(location, id, digest).and_then(verify_manifest) {
                Ok(manifest) => {
                    manifest.iter().try_for_each(|manifest| self.record_bundle(id, digest, manifest))?
                }
                Err(error) if is_unreachable(&error) => return Err(error),
                // The search must not count as complete.
                Err(error) if is_refused(&error) => result = Err(error),
                Err(error) => {
                    lacks_object |= error.kind() == io::ErrorKind::NotFound;
                    tracing::warn!("skipping a manifest of the archive {location}: {error}")
                }
            }
        }
        result.map(|()| lacks_object)
    }
}
