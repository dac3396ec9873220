//! Checks that each location is an archive that this node has used, and that no two locations are one copy.
//!
//! The node keeps a marker object with a random name in each archive. An empty mount point or another bucket lacks it. Its
//! content is a nonce that differs by archive, so two addresses of one archive return the same. It also has a sequence
//! number that rises with each uploaded bundle, which reveals an old copy. The node records that number only once each
//! archive has listed the bundle after the write, so a marker that an unmount has diverted identifies nothing.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use jonquil_types::{Hash, Height};
use rangemap::RangeSet;

use crate::bundle::list_bundles;
use crate::location::{build_unreachable_error, is_refused};
use crate::verification::read_listed_manifest;
use crate::{Archive, BundleId, Location, is_unreachable};

const MARKER_DIRECTORY: &str = "markers";
const SEQUENCE_SEPARATOR: &str = " sequence=";
/// The increment is random, so that the node never records the number of a failed attempt.
const MAX_SEQUENCE_INCREMENT: u64 = 1 << 24;

fn parse_sequence(content: &[u8]) -> Option<u64> {
    str::from_utf8(content).ok()?.split_once(SEQUENCE_SEPARATOR)?.1.trim_end().parse().ok()
}

impl Archive {
    pub(crate) fn format_marker_path(&self) -> String {
        format!("{MARKER_DIRECTORY}/{}", self.catalog.get_marker_name())
    }

    fn write_marker(&self, location: &dyn Location, sequence: u64) -> io::Result<Bytes> {
        let content = Bytes::from(format!("{:032x}{SEQUENCE_SEPARATOR}{sequence}\n", rand::random::<u128>()));
        let path = self.format_marker_path();
        location.write_object(&path, content.clone())?;
        location.sync_object(&path).map(|()| content)
    }

    /// Returns the content of the marker, or `None` if its sequence number is not the recorded one. One that an operator has
    /// written has no sequence number.
    pub(crate) fn read_marker(&self, location: &dyn Location) -> io::Result<Option<Bytes>> {
        let recorded_sequence = self.catalog.get_marker_sequence();
        let content = location.read_object(&self.format_marker_path(), None)?;
        Ok(parse_sequence(&content).is_none_or(|sequence| sequence == recorded_sequence).then_some(content))
    }

    /// Returns whether `location` has a marker that this node wrote, and is no outdated copy. An operator's marker
    /// declares the archive incomplete.
    pub(crate) fn has_own_marker(&self, location: &dyn Location) -> io::Result<bool> {
        match self.read_marker(location) {
            Ok(Some(content)) => Ok(parse_sequence(&content).is_some()),
            Ok(None) => self.is_current(location),
            Err(error) if is_unreachable(&error) || is_refused(&error) => Err(error),
            Err(_) => Ok(false),
        }
    }

    /// Call it before replacing a marker that may be an operator's. Requires a check of every bundle, unless a location
    /// returns an own marker.
    fn record_operator_marker(&self) -> io::Result<()> {
        let has_own_marker = self.locations.iter().any(|it| self.has_own_marker(&**it).unwrap_or(false));
        if !has_own_marker && self.catalog.get_lowest_height().is_some() {
            self.catalog.set_full_check_required(true).map_err(io::Error::other)?;
        }
        Ok(())
    }

    fn has_highest_bundle(&self, location: &dyn Location) -> io::Result<bool> {
        let id = BundleId::for_height(self.catalog.find_included_height(Height(u64::MAX)));
        let Some(digest) = self.catalog.read_digest(id.0).map_err(io::Error::other)? else {
            return Ok(false);
        };
        // An unmount may have diverted the manifest alone.
        match read_listed_manifest(location, id, digest) {
            Ok(manifest) => manifest.is_listed(location, id, digest),
            Err(error) if is_unreachable(&error) => Err(error),
            Err(error) if is_refused(&error) => Err(build_unreachable_error(error.to_string())),
            Err(_) => Ok(false),
        }
    }

    /// Returns whether `location`, whose marker has another sequence number, has all that this node has archived.
    pub(crate) fn is_current(&self, location: &dyn Location) -> io::Result<bool> {
        match self.catalog.get_lowest_height() {
            Some(_) => self.has_highest_bundle(location),
            // A marker gets its first number after the objects of the first bundle.
            None => Ok(!location.list_names("blocks")?.is_empty()),
        }
    }

    /// Returns whether `location`, whose marker cannot be read, is still an archive of this node, or its first one.
    fn accepts_location(&self, location: &dyn Location) -> io::Result<bool> {
        if self.catalog.get_lowest_height().is_none() {
            return Ok(location.list_names(MARKER_DIRECTORY)?.contains(&self.catalog.get_marker_name())
                || !self.catalog.has_written_markers());
        }
        // This adopts an archive from before the markers, and one whose marker or marker name is lost. An old copy
        // lists the marker too, so that alone proves nothing.
        self.has_highest_bundle(location)
    }

    /// Returns the content of the marker of `location`.
    fn verify_identity(&self, location: &dyn Location) -> io::Result<Bytes> {
        let (is_accepted, finding) = match self.read_marker(location) {
            Ok(Some(content)) => return Ok(content),
            Ok(None) => (self.is_current(location)?, "is an outdated copy, without the newest bundle"),
            Err(error) if is_unreachable(&error) => return Err(error),
            Err(error) => match self.accepts_location(location)? {
                // The marker may be intact, and one of an operator needs no bundle.
                false if is_refused(&error) => return Err(build_unreachable_error(error.to_string())),
                true if is_refused(&error) => {
                    self.record_operator_marker()?;
                    return self.write_marker(location, self.catalog.get_marker_sequence());
                }
                is_accepted => (is_accepted, "lacks this node's marker and its newest bundle"),
            },
        };
        if is_accepted {
            return self.write_marker(location, self.catalog.get_marker_sequence());
        }
        self.lost_copy_count.fetch_add(1, Relaxed);
        Err(build_unreachable_error(format!(
            "the archive {location} {finding}; mount its volume or restore its objects, or confirm an incomplete \
             archive by writing the empty object CHAIN_ID/{} to it",
            self.format_marker_path()
        )))
    }

    /// Runs `search`, which returns whether it may have missed an object, as it would in an empty mount point. It is then
    /// repeated in the volume that has passed an identity check.
    pub(crate) fn search_location(
        &self,
        location: &dyn Location,
        mut search: impl FnMut(&dyn Location) -> io::Result<bool>,
    ) -> io::Result<()> {
        if search(location)? {
            let pinned_location = location.pin_volume()?;
            let location = pinned_location.as_deref().unwrap_or(location);
            let guard = self.marker_lock.lock();
            self.verify_identity(location)?;
            drop(guard);
            search(location)?;
        }
        Ok(())
    }

    /// Adds the bundles of `location` that overlap `heights` to `ids`. After an error, some may be absent.
    pub(crate) fn collect_bundles(
        &self,
        location: &dyn Location,
        heights: &RangeSet<Height>,
        ids: &mut BTreeSet<BundleId>,
    ) -> io::Result<()> {
        self.search_location(location, |location| {
            ids.extend(list_bundles(location, heights)?);
            Ok(true)
        })
    }

    /// Makes every earlier copy of an archive outdated. Each location must have the manifest `digest` of bundle `id`.
    pub(crate) fn advance_markers(&self, id: BundleId, digest: Hash) -> io::Result<()> {
        let _guard = self.marker_lock.lock();
        // The writes below replace the operator's markers.
        let find_own_marker = |is_found, location| io::Result::Ok(is_found || self.has_own_marker(location)?);
        if !self.locations.iter().map(|location| &**location).try_fold(false, find_own_marker)? {
            self.catalog.set_full_check_required(true).map_err(io::Error::other)?;
        }
        let sequence = self.catalog.get_marker_sequence() + rand::random_range(1..=MAX_SEQUENCE_INCREMENT);
        for location in self.locations.iter().map(|location| &**location) {
            self.write_marker(location, sequence)?;
            if !id.list_manifests(location)?.contains(&digest) {
                return Err(build_unreachable_error(format!(
                    "the archive {location} no longer has {}; its volume may have been unmounted",
                    id.format_directory()
                )));
            }
        }
        self.catalog.set_marker_sequence(sequence).map_err(io::Error::other)
    }

    /// Fails unless the locations are distinct archives of this node. Writes the markers at the first use.
    pub(crate) fn verify_locations(&self) -> io::Result<()> {
        let _guard = self.marker_lock.lock();
        let locations = || self.locations.iter().map(|location| &**location);
        let mut nonces: Vec<_> = locations().map(|it| self.verify_identity(it)).collect::<io::Result<_>>()?;
        for (index, location) in locations().enumerate() {
            for (other_index, other) in locations().enumerate().take(index) {
                // A copy of an archive has the same nonce too, but does not change with the original.
                if nonces[index] == nonces[other_index] {
                    self.record_operator_marker()?;
                    nonces[index] = self.write_marker(location, self.catalog.get_marker_sequence())?;
                    if self.verify_identity(other)? == nonces[index] {
                        return Err(build_unreachable_error(format!(
                            "storage.archives[{other_index}] ({other}) and storage.archives[{index}] ({location}) are the \
                             same archive; remove one"
                        )));
                    }
                }
            }
        }
        Ok(())
    }

    /// As [`Self::verify_locations`], and records on the node's disk that the first use is over.
    pub(crate) fn bind_locations(&self) -> io::Result<()> {
        self.verify_locations()?;
        self.catalog.record_written_markers().map_err(io::Error::other)
    }
}
