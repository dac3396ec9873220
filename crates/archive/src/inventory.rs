//! Decides whether the node counts as a holder of the blocks that it has deleted. The audit alone would take days to
//! notice that an archive is incomplete.
//!
//! A bundle is held if a location passes [`probe_bundle`]. A listing of its directory replaces the probe only if that
//! location has this node's own marker, a sample of the bundles passes, and no loss has been found since the last probe
//! of all bundles.

use std::collections::BTreeSet;
use std::{io, thread};

use jonquil_types::Height;
use rangemap::RangeSet;

use crate::bundle::list_bundles;
use crate::location::is_unreadable;
use crate::verification::{probe_bundle, read_listed_manifest, verify_data_objects};
use crate::{Archive, Archiver, BundleId, Location, is_unreachable};

/// A sample has up to this many evenly spaced bundles, and the lowest and the highest one.
const SAMPLE_BUNDLE_COUNT: usize = 32;
const CONCURRENT_PROBE_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Inventory {
    /// The counts of failures and of lost copies before the last listing, unless that must be repeated.
    listed_counts: Option<(u64, u64)>,
    /// The bundles that await their probe, and their repair if that fails. The next one is last.
    pub unchecked_bundles: Vec<BundleId>,
    /// Whether the listing began the check that the catalog requires after a loss.
    is_full_check: bool,
    /// The locations that have failed in the last listing. A probe tries them last.
    failed_location_indexes: Vec<usize>,
}

impl Archiver {
    /// Whether the archives hold each bundle with a height that only they have.
    pub fn is_catalog_confirmed(&self) -> bool {
        self.inventory.listed_counts.is_some()
            && self.inventory.unchecked_bundles.is_empty()
            && !self.archive.catalog.is_full_check_required()
    }

    /// Checks the next bundles, which may remove their heights from the catalog. Without any, it lists the bundles after a
    /// start, a failure or a lost copy. Returns whether an unchecked bundle is left.
    pub fn advance_inventory(&mut self) -> io::Result<bool> {
        self.check_next_bundles().inspect_err(|_| {
            // The volume may return, and its bundles must not all be read then.
            if !self.inventory.is_full_check {
                self.inventory = Inventory::default();
            }
        })?;
        let counts = (self.archive.count_failures(), self.archive.count_lost_copies());
        let is_full_check = self.archive.catalog.is_full_check_required();
        if self.inventory.unchecked_bundles.is_empty()
            && (self.inventory.listed_counts != Some(counts) || is_full_check)
        {
            self.inventory = Inventory::default();
            self.inventory.unchecked_bundles = self.list_unchecked_bundles(is_full_check)?;
            (self.inventory.listed_counts, self.inventory.is_full_check) = (Some(counts), is_full_check);
            self.finish_full_check()?;
        }
        Ok(!self.inventory.unchecked_bundles.is_empty())
    }

    /// Returns the heights without a local copy whose bundle a location lists, although the catalog has never
    /// had it, as after a start from an old disk. Fails unless every location is listed and identified.
    pub fn list_unrecorded_heights(&self) -> io::Result<RangeSet<Height>> {
        let held_heights = &self.blocks.get_available_heights() | &self.archive.catalog.get_heights();
        let heights = RangeSet::from_iter(held_heights.gaps(&(Height(1)..Height(u64::MAX))));
        let mut ids = BTreeSet::new();
        for location in &self.archive.locations {
            self.archive.collect_bundles(&**location, &heights, &mut ids)?;
        }
        self.archive.bind_locations()?;
        ids.retain(|id| !matches!(self.archive.catalog.read_digest(id.0), Ok(Some(_))));
        Ok(&heights & &ids.into_iter().map(BundleId::get_heights).collect())
    }

    /// Returns whether a location lists a bundle below the lowest stored or archived height that the catalog has never had,
    /// as after a stop during the first import. Fails only if no location is listed and identified.
    pub fn has_older_unrecorded_bundle(&self) -> io::Result<bool> {
        let lowest_heights = [self.blocks.get_lowest_height(), self.archive.catalog.get_lowest_height()];
        let Some(lowest_height @ Height(2..)) = lowest_heights.into_iter().flatten().min() else {
            return Ok(false);
        };
        let (heights, mut ids) = (RangeSet::from_iter([Height(1)..lowest_height]), BTreeSet::new());
        let list_location = |location| self.archive.collect_bundles(location, &heights, &mut ids);
        let results = self.archive.locations.iter().map(|location| &**location).map(list_location);
        results.reduce(Result::or).transpose()?;
        Ok(ids.into_iter().any(|id| !matches!(self.archive.catalog.read_digest(id.0), Ok(Some(_)))))
    }

    fn check_next_bundles(&mut self) -> io::Result<()> {
        let first_index = self.inventory.unchecked_bundles.len().saturating_sub(CONCURRENT_PROBE_COUNT);
        for id in self.probe_bundles(&self.inventory.unchecked_bundles[first_index..]) {
            match self.repair_bundle(id) {
                // Its heights no longer count as readable, so the backfill fetches them.
                Err(error) if is_unreadable(&error) => {
                    self.archive.catalog.set_full_check_required(true).map_err(io::Error::other)?
                }
                result => result?,
            }
        }
        self.inventory.unchecked_bundles.truncate(first_index);
        self.finish_full_check()
    }

    fn finish_full_check(&mut self) -> io::Result<()> {
        if self.inventory.is_full_check && self.inventory.unchecked_bundles.is_empty() {
            self.archive.catalog.set_full_check_required(false).map_err(io::Error::other)?;
            self.inventory.is_full_check = false;
        }
        Ok(())
    }

    /// Returns those of `ids` whose probe fails in every location.
    fn probe_bundles(&self, ids: &[BundleId]) -> Vec<BundleId> {
        let (archive, mut indexes) = (&*self.archive, Vec::from_iter(0..self.archive.locations.len()));
        indexes.sort_by_key(|index| self.inventory.failed_location_indexes.contains(index));
        let is_held = |id: BundleId| {
            let Ok(Some(digest)) = archive.catalog.read_digest(id.0) else { return false };
            indexes.iter().any(|index| probe_bundle(&*archive.locations[*index], id, digest).is_ok())
        };
        let probe_batch = |batch: &[BundleId]| {
            thread::scope(|scope| {
                let start_probe = |&id| (id, thread::Builder::new().spawn_scoped(scope, move || is_held(id)));
                let probes = Vec::from_iter(batch.iter().map(start_probe)).into_iter();
                Vec::from_iter(probes.filter_map(|(id, probe)| {
                    // At a thread limit, this thread probes.
                    let is_held =
                        probe.map_or_else(|_| is_held(id), |it| it.join().expect("a probe does not panic"));
                    (!is_held).then_some(id)
                }))
            })
        };
        ids.chunks(CONCURRENT_PROBE_COUNT).flat_map(probe_batch).collect()
    }

    /// Returns the bundles that fail in a sample, and those outside it for which no listing replaces the probe.
    fn list_unchecked_bundles(&mut self, is_full_check: bool) -> io::Result<Vec<BundleId>> {
        let mut heights = self.archive.get_readable_heights();
        self.blocks.get_available_heights().into_iter().for_each(|local| heights.remove(local));
        let (all_ids, mut last_error) = (list_bundle_ids(&heights), None);
        for (index, location) in self.archive.locations.iter().enumerate() {
            if heights.is_empty() {
                break;
            }
            let result = self.archive.has_own_marker(&**location).and_then(|has_own_marker| {
                if has_own_marker && !is_full_check {
                    list_bundles(&**location, &heights)
                } else {
                    Ok(Vec::new())
                }
            });
            match result {
                Ok(ids) => ids.into_iter().for_each(|id| heights.remove(id.get_heights())),
                Err(error) => {
                    self.inventory.failed_location_indexes.push(index);
                    last_error = Some(error);
                }
            }
        }
        if self.inventory.failed_location_indexes.len() == self.archive.locations.len() {
            return last_error.map_or(Ok(Vec::new()), Err);
        }
        let (sample, mut ids) = (select_sample(&all_ids), list_bundle_ids(&heights));
        ids.retain(|id| sample.binary_search(id).is_err());
        ids.extend(self.probe_bundles(&sample));
        Ok(ids)
    }
}

impl Archive {
    /// Returns those of the archived `heights` whose bundle one location has lost or cannot read, and none returns. A
    /// bundle that overlaps `source_heights` is read completely, and any other is probed. The second result is an error
    /// if no location has decided some bundle.
    pub fn find_lost_heights(
        &self,
        heights: &RangeSet<Height>,
        source_heights: &RangeSet<Height>,
    ) -> (RangeSet<Height>, io::Result<()>) {
        let mut locations = Vec::from_iter(self.locations.iter().map(|location| &**location));
        let (mut lost_heights, mut is_undecided, mut last_error) = (RangeSet::new(), false, None);
        for id in list_bundle_ids(heights) {
            let read_bundle =
                |location: &dyn Location, digest| match source_heights.overlaps(&id.get_heights()) {
                    true => verify_data_objects(
                        location,
                        id,
                        &read_listed_manifest(location, id, digest)?,
                        |_| Ok(()),
                    ),
                    false => probe_bundle(location, id, digest),
                };
            let digest = self.catalog.read_digest(id.0).ok().flatten();
            let (mut is_held, mut is_lost) = (false, digest.is_none());
            // An unreachable location costs one timeout.
            locations.retain(|location| {
                let Some(digest) = digest.filter(|_| !is_held) else { return true };
                match self.check_copy(*location, &id.format_directory(), |location| {
                    read_bundle(location, digest).map(Some)
                }) {
                    Ok(Some(())) => is_held = true,
                    Err(error) if !is_unreadable(&error) => return !is_unreachable(last_error.insert(error)),
                    _ => is_lost = true,
                }
                true
            });
            lost_heights.extend((is_lost && !is_held).then(|| id.get_heights()));
            is_undecided |= !is_lost && !is_held;
        }
        (&lost_heights & heights, last_error.filter(|_| is_undecided).map_or(Ok(()), Err))
    }
}

/// `ids` and the result are ascending. The two ends reveal an interrupted copy and a deletion by age.
fn select_sample(ids: &[BundleId]) -> Vec<BundleId> {
    let stride = ids.len().div_ceil(SAMPLE_BUNDLE_COUNT).max(1);
    let spaced_ids = ids.iter().skip(rand::random_range(0..stride)).step_by(stride);
    let mut sample = Vec::from_iter(ids.first().into_iter().chain(spaced_ids).chain(ids.last()).copied());
    sample.dedup();
    sample
}

pub(crate) fn list_bundle_ids(heights: &RangeSet<Height>) -> Vec<BundleId> {
    let ranges =
        heights.iter().map(|it| BundleId::for_height(it.start).0..=BundleId::for_height(it.end - 1).0);
    let mut ids = Vec::from_iter(ranges.flatten().map(BundleId));
    ids.dedup();
    ids
}
