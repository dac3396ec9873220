//! Checks that each location is an archive that this node has used, and that no two locations are one copy.
//!
//! The node keeps a marker object with a random name in each archive. An empty mount point or another bucket lacks it. Its
//! content is a nonce that differs by archive, so two addresses of one archive return the same.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use jonquil_types::Height;

use crate::location::build_unreachable_error;
use crate::{Archive, BundleId, Location, is_unreachable};

const MARKER_DIRECTORY: &str = "markers";

impl Archive {
    pub(crate) fn format_marker_path(&self) -> String {
        format!("{MARKER_DIRECTORY}/{}", self.catalog.get_marker_name())
    }

    fn write_marker(&self, location: &dyn Location) -> io::Result<Bytes> {
        let (path, nonce) =
            (self.format_marker_path(), Bytes::from(format!("{:032x}\n", rand::random::<u128>())));
        location.write_object(&path, nonce.clone())?;
        location.sync_object(&path).map(|()| nonce)
    }

    /// Returns whether `location`, whose marker cannot be read, is still an archive of this node, or its first one.
    fn accepts_location(&self, location: &dyn Location) -> io::Result<bool> {
        if location.list_names(MARKER_DIRECTORY)?.contains(&self.catalog.get_marker_name()) {
            return Ok(true);
        }
        let Some(lowest_height) = self.catalog.get_lowest_height() else {
            return Ok(!self.catalog.has_written_markers() || !location.list_names("blocks")?.is_empty());
        };
        // This adopts an archive from before the markers, and one whose marker or marker name is lost.
        for id in
            [lowest_height, self.catalog.find_included_height(Height(u64::MAX))].map(BundleId::for_height)
        {
            if let Some(digest) = self.catalog.read_digest(id.0).map_err(io::Error::other)?
                && id.list_manifests(location)?.contains(&digest)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the nonce of `location`.
    fn verify_identity(&self, location: &dyn Location) -> io::Result<Bytes> {
        let path = self.format_marker_path();
        match location.read_object(&path, None) {
            Err(error) if !is_unreachable(&error) => {
                if self.accepts_location(location)? {
                    return self.write_marker(location);
                }
                self.lost_copy_count.fetch_add(1, Relaxed);
                Err(build_unreachable_error(format!(
                    "the archive {location} lacks this node's marker and bundles; mount its volume or restore its \
                     objects, or confirm a new, empty archive by creating the object CHAIN_ID/{path} in it"
                )))
            }
            result => result,
        }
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
                    nonces[index] = self.write_marker(location)?;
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
