//! All locations of a node as one store. A read takes the first intact copy, and a write makes and verifies every copy.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use jonquil_storage::BundleCatalog;
use jonquil_types::{CertifiedBlock, CertifiedHeader, ExecutionOutput, Hash, Height, hash_parts};
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::bundle::{DATA_EXTENSION, FULL_OBJECT_BYTES, MANIFEST_EXTENSION, Manifest, ManifestEntry};
use crate::damage::{Damage, DamageQueue, IndexDamage};
use crate::location::{build_damage_error, build_unreachable_error, is_refused, is_unreadable};
use crate::read_ahead::ReadAheadCache;
use crate::verification::{read_listed_manifest, verify_data_objects};
use crate::{BundleId, Location, is_unreachable};

/// One has 1.2 MB with 100 validators. The oldest is evicted.
const MAX_CACHED_MANIFESTS: usize = 8;
/// For this long after a failed read, a location is tried after the others.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);

/// [`Location::read_object`] of one location.
type ObjectReader<'a> = &'a dyn Fn(&str, Option<Range<u64>>) -> io::Result<Bytes>;

pub struct Archive {
    pub(crate) locations: Vec<Box<dyn Location>>,
    /// When each location was last unreachable for a read.
    failure_times: Mutex<Vec<Option<Instant>>>,
    pub(crate) catalog: BundleCatalog,
    manifests: Mutex<VecDeque<(Hash, Arc<Manifest>)>>,
    pub(crate) read_ahead_cache: Mutex<ReadAheadCache>,
    /// The copies that were verified once, and then found missing or damaged.
    pub(crate) lost_copy_count: AtomicU64,
    pub(crate) damage_queue: DamageQueue,
    /// The heights of the bundles whose last repair has failed with a read error.
    pub(crate) unreadable_heights: Mutex<RangeSet<Height>>,
    /// The steps of the archiver that have failed.
    failure_count: AtomicU64,
    /// Held while the markers are compared.
    pub(crate) marker_lock: Mutex<()>,
}

fn format_part_path(file_digest: Hash, part_index: u64) -> String {
    format!("index/{file_digest}/{part_index}")
}

impl Archive {
    pub fn new(locations: Vec<Box<dyn Location>>, catalog: BundleCatalog) -> Self {
        Self {
            failure_times: vec![None; locations.len()].into(),
            locations,
            catalog,
            manifests: Mutex::default(),
            read_ahead_cache: Mutex::default(),
            lost_copy_count: AtomicU64::new(0),
            damage_queue: DamageQueue::default(),
            unreadable_heights: Mutex::default(),
            failure_count: AtomicU64::new(0),
            marker_lock: Mutex::default(),
        }
    }

    pub fn count_lost_copies(&self) -> u64 {
        self.lost_copy_count.load(Relaxed)
    }

    pub fn count_failures(&self) -> u64 {
        self.failure_count.load(Relaxed)
    }

    pub fn record_failure(&self) {
        self.failure_count.fetch_add(1, Relaxed);
    }

    /// Returns the highest archived height up to `height`, or 0 if there is none.
    pub fn find_archived_height(&self, height: Height) -> Height {
        self.catalog.find_included_height(height)
    }

    /// Returns the lowest archived height that this node has ever found lost.
    pub fn get_lowest_lost_height(&self) -> Option<Height> {
        self.catalog.get_lowest_lost_height()
    }

    /// Returns whether the repair of a bundle has failed with a read error, and has not succeeded since.
    pub fn has_unreadable_heights(&self) -> bool {
        !self.unreadable_heights.lock().is_empty()
    }

    /// Returns the archived heights, except those whose repair needs a peer's copy.
    pub fn get_readable_heights(&self) -> RangeSet<Height> {
        let mut heights = self.catalog.get_heights();
        self.unreadable_heights.lock().iter().for_each(|range| heights.remove(range.clone()));
        heights
    }

    /// Returns what `read` makes of an object that should exist, or `None` if the copy is lost. After an error it is lost only
    /// if `location` returns this node's current marker, and `read` fails again in that volume. A refused read
    /// stays an error.
    pub(crate) fn check_copy<T>(
        &self,
        location: &dyn Location,
        path: &str,
        read: impl Fn(&dyn Location) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let mut result = read(location);
        if let Err(error) = &result
            && !is_unreachable(error)
        {
            let pinned_location = location.pin_volume()?;
            let location = pinned_location.as_deref().unwrap_or(location);
            let marker = self.read_marker(location).map_err(|marker_error| {
                build_unreachable_error(format!("{error}; the marker is unreadable too: {marker_error}"))
            })?;
            if marker.is_none() && !self.is_current(location)? {
                return Err(build_unreachable_error(format!("{error}; the archive is an outdated copy")));
            }
            result = read(location);
        }
        let reason = match &result {
            Ok(Some(_)) => return result,
            Err(error) if is_unreachable(error) || is_refused(error) && !is_unreadable(error) => {
                return result;
            }
            Err(error) => error.to_string(),
            Ok(None) => "its content has changed".to_owned(),
        };
        tracing::warn!("{path} is missing or damaged in the archive {location}: {reason}");
        self.lost_copy_count.fetch_add(1, Relaxed);
        result.or_else(|error| if is_unreadable(&error) { Err(error) } else { Ok(None) })
    }

    /// Returns the first copy that `read` accepts. Each location first gets a short timeout, unless it is the only one left,
    /// and one that has recently failed is last. `report_loss` takes the index of each location whose copy is lost or refused, and
    /// that of the location with the returned one.
    fn find_copy<T>(
        &self,
        path: &str,
        read: impl Fn(ObjectReader) -> io::Result<Option<T>>,
        report_loss: impl Fn(usize, Option<usize>),
    ) -> io::Result<T> {
        let (mut last_error, mut lost_indexes, mut found) = (None, Vec::new(), None);
        let mut attempts = VecDeque::from_iter((0..self.locations.len()).map(|index| (index, true)));
        let failure_times = self.failure_times.lock().clone();
        attempts
            .make_contiguous()
            .sort_by_key(|it| failure_times[it.0].filter(|time| time.elapsed() < DEMOTION_DURATION));
        while let Some((index, is_first_attempt)) = attempts.pop_front() {
            let (location, has_short_timeout) =
                (&*self.locations[index], is_first_attempt && !attempts.is_empty());
            let read_copy = |location: &dyn Location| {
                read(&|path, range| match has_short_timeout {
                    true => location.read_with_short_timeout(path, range),
                    false => location.read_object(path, range),
                })
            };
            match self.check_copy(location, path, read_copy) {
                Ok(Some(value)) => {
                    found = Some((index, value));
                    break;
                }
                Ok(None) => lost_indexes.push(index),
                Err(error) if is_refused(&error) => {
                    lost_indexes.push(index);
                    last_error = Some(error);
                }
                Err(error) => {
                    self.failure_times.lock()[index] = Some(Instant::now());
                    match has_short_timeout {
                        true => attempts.push_back((index, false)),
                        false => last_error = Some(error),
                    }
                }
            }
        }
        lost_indexes.into_iter().for_each(|index| report_loss(index, found.as_ref().map(|it| it.0)));
        found.map(|(_, value)| value).ok_or_else(|| {
            last_error
                .unwrap_or_else(|| build_damage_error(format!("no archive has an intact copy of {path}")))
        })
    }

    /// Reads an object of bundle `id`, and queues its repair if a copy is lost.
    pub(crate) fn read_bundle_object<T>(
        &self,
        id: BundleId,
        path: &str,
        range: Option<Range<u64>>,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> io::Result<T> {
        let read = |read_object: ObjectReader| read_object(path, range.clone()).map(&decode);
        self.find_copy(path, read, |_, _| self.damage_queue.insert_damage(Damage::Bundle(id)))
    }

    /// Returns once every location has returned exactly `bytes` for `path`, and has made them durable. An intact object is never written again.
    pub(crate) fn store_object(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.store_copies(self.locations.iter().map(|location| &**location), path, bytes)
    }

    pub(crate) fn store_copies<'a>(
        &self,
        locations: impl IntoIterator<Item = &'a dyn Location>,
        path: &str,
        bytes: Bytes,
    ) -> io::Result<()> {
        self.bind_locations()?;
        for location in locations {
            let is_stored = || match location.read_object(path, None) {
                Err(error) if is_unreachable(&error) => Err(error),
                result => Ok(result.is_ok_and(|stored| stored == bytes)),
            };
            if !is_stored()? {
                location.write_object(path, bytes.clone())?;
                if !is_stored()? {
                    return Err(build_damage_error(format!(
                        "the archive {location} does not return {path} as it was written"
                    )));
                }
            }
            location.sync_object(path)?;
        }
        // A volume may have been unmounted during the write.
        self.verify_locations()
    }

    /// Returns `None` if this node has not recorded the bundle.
    pub(crate) fn read_manifest(&self, id: BundleId) -> io::Result<Option<(Hash, Arc<Manifest>)>> {
        let Some(digest) = self.catalog.read_digest(id.0).map_err(io::Error::other)? else { return Ok(None) };
        if let Some(cached) = self.manifests.lock().iter().find(|cached| cached.0 == digest) {
            return Ok(Some(cached.clone()));
        }
        let path = id.format_path(digest, MANIFEST_EXTENSION);
        let check_digest = |bytes: Bytes| (hash_parts(&[&bytes]) == digest).then_some(bytes);
        let bytes = self.read_bundle_object(id, &path, None, check_digest)?;
        let (entry, mut manifests) =
            ((digest, Arc::new(Manifest::from_bytes(id, &bytes)?)), self.manifests.lock());
        manifests.retain(|cached| cached.0 != digest);
        manifests.truncate(MAX_CACHED_MANIFESTS - 1);
        manifests.push_front(entry.clone());
        Ok(Some(entry))
    }

    pub fn read_certified_header(&self, height: Height) -> io::Result<Option<CertifiedHeader>> {
        let manifest = self.read_manifest(BundleId::for_height(height))?;
        Ok(manifest.and_then(|(_, manifest)| Some(manifest.find_entry(height)?.certified.clone())))
    }

    pub fn read_commit(&self, height: Height) -> io::Result<Option<(CertifiedBlock, ExecutionOutput)>> {
        let id = BundleId::for_height(height);
        let Some((_, manifest)) = self.read_manifest(id)? else { return Ok(None) };
        let Some(entry) = manifest.find_entry(height) else { return Ok(None) };
        let (object_digest, decode) =
            (manifest.object_digests[entry.object_index as usize], |bytes: Bytes| {
                entry.decode_commit(&bytes)
            });
        let cached_bytes = self.read_ahead_cache.lock().take_bytes(object_digest, &entry.range);
        if let Some(commit) = cached_bytes.and_then(decode) {
            return Ok(Some(commit));
        }
        let (path, started_at) = (id.format_path(object_digest, DATA_EXTENSION), Instant::now());
        let commit = self.read_bundle_object(id, &path, Some(entry.range.clone()), decode)?;
        self.read_ahead_cache.lock().latency = started_at.elapsed();
        Ok(Some(commit))
    }

    /// Returns the commits of consecutive heights from `height` down, as far as one request yields them. Only the first may
    /// exceed `max_count` or `max_bytes`.
    pub fn read_descending_commits(
        &self,
        height: Height,
        max_count: u64,
        max_bytes: usize,
    ) -> io::Result<Vec<(CertifiedBlock, ExecutionOutput)>> {
        let id = BundleId::for_height(height);
        let Some((_, manifest)) = self.read_manifest(id)? else { return Ok(Vec::new()) };
        let Some(first) = manifest.find_entry(height) else { return Ok(Vec::new()) };
        let (mut entries, mut range) = (vec![first], first.range.clone());
        while (entries.len() as u64) < max_count
            && let Some(entry) = manifest.find_entry(height - entries.len() as u64)
            && (entry.object_index, entry.range.end) == (first.object_index, range.start)
            && range.end.saturating_sub(entry.range.start) <= max_bytes as u64
        {
            range.start = entry.range.start;
            entries.push(entry);
        }
        let decode = |bytes: Bytes| {
            let decode_entry = |entry: &&ManifestEntry| {
                let [start, end] = [entry.range.start, entry.range.end].map(|it| it.checked_sub(range.start));
                entry.decode_commit(bytes.get(start? as usize..end? as usize)?)
            };
            entries.iter().map(decode_entry).collect()
        };
        let path = id.format_path(manifest.object_digests[first.object_index as usize], DATA_EXTENSION);
        self.read_bundle_object(id, &path, Some(range.clone()), decode)
    }

    /// Fails unless every location returns the blocks and the receipts of `heights` intact, and has made them durable.
    pub fn verify_copies(&self, heights: Range<Height>) -> io::Result<()> {
        let missing_height = self.catalog.find_excluded_height(heights.end - 1);
        let build_error = |height| build_damage_error(format!("height {height} is not archived"));
        if missing_height >= heights.start {
            return Err(build_error(missing_height));
        }
        for id in
            (BundleId::for_height(heights.start).0..=BundleId::for_height(heights.end - 1).0).map(BundleId)
        {
            let (digest, manifest) =
                self.read_manifest(id)?.ok_or_else(|| build_error(id.get_heights().start))?;
            for location in self.locations.iter().map(|location| &**location) {
                verify_data_objects(location, id, &read_listed_manifest(location, id, digest)?, |_| Ok(()))?;
                manifest
                    .list_paths(id, digest)
                    .iter()
                    .try_for_each(|(_, path)| location.sync_object(path))?;
            }
        }
        self.verify_locations()
    }

    /// Stores a run of the transaction index, whose content `digest` identifies.
    pub fn store_index_run(&self, digest: Hash, file: &mut dyn Read) -> io::Result<()> {
        for part_index in 0.. {
            let mut part = Vec::new();
            if file.take(FULL_OBJECT_BYTES as u64).read_to_end(&mut part)? == 0 {
                break;
            }
            self.store_object(&format_part_path(digest, part_index), part.into())?;
        }
        Ok(())
    }

    /// Returns the first copy of `range` of that run that `is_intact` accepts.
    pub fn read_index_run(
        &self,
        digest: Hash,
        range: Range<u64>,
        is_intact: &dyn Fn(&[u8]) -> bool,
    ) -> io::Result<Vec<u8>> {
        let part_bytes = FULL_OBJECT_BYTES as u64;
        let parts =
            Vec::from_iter((range.start / part_bytes..range.end.div_ceil(part_bytes)).map(|part_index| {
                let [start, end] = [range.start, range.end]
                    .map(|it| it.saturating_sub(part_index * part_bytes).min(part_bytes));
                (format_part_path(digest, part_index), start..end)
            }));
        let read_parts = |read_object: ObjectReader| {
            let mut bytes = Vec::new();
            for (path, range) in &parts {
                bytes.extend_from_slice(&read_object(path, Some(range.clone()))?);
            }
            Ok(Some(bytes).filter(|bytes| is_intact(bytes)))
        };
        let report_loss = |damaged_location_index, intact_index: Option<usize>| {
            let Some(intact_location_index) = intact_index else { return };
            for (path, range) in parts.iter().cloned() {
                let damage = IndexDamage { path, range, intact_location_index, damaged_location_index };
                self.damage_queue.insert_damage(Damage::IndexPart(damage));
            }
        };
        self.find_copy(&format_part_path(digest, range.start / part_bytes), read_parts, report_loss)
    }
}
