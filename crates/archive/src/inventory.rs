//! Compares the catalog with the listings of the archives. The audit alone would take days to notice that an archive is
//! empty or an old copy, and until then the node would count as a holder of the blocks that it has deleted.

use std::io;

use jonquil_types::Height;
use rangemap::RangeSet;

use crate::bundle::list_bundles;
use crate::{Archiver, BundleId};

#[derive(Default)]
pub(crate) struct Inventory {
    /// The counts of failures and of lost copies before the last listing, if that has found every bundle.
    confirmed_counts: Option<(u64, u64)>,
    /// The bundles that no location has listed, and that await their repair. The next one is last.
    absent_bundles: Vec<BundleId>,
}

impl Archiver {
    /// Whether the last listing has found each bundle with a height that only the archive has.
    pub fn is_catalog_confirmed(&self) -> bool {
        self.inventory.confirmed_counts.is_some()
    }

    /// Repairs the next bundle that no location lists, which may remove its heights from the catalog. Without one, it lists
    /// the bundles after a start, a failure or a lost copy. Returns whether such a bundle is left.
    pub fn advance_inventory(&mut self) -> io::Result<bool> {
        let counts = (self.archive.count_failures(), self.archive.count_lost_copies());
        if let Some(id) = self.inventory.absent_bundles.pop() {
            // The volume may return, and its bundles must not all be read then.
            self.repair_bundle(id).inspect_err(|_| self.inventory.absent_bundles.clear())?;
        } else if self.inventory.confirmed_counts != Some(counts) {
            self.inventory.confirmed_counts = None;
            self.inventory.absent_bundles = self.list_absent_bundles()?;
            self.inventory.confirmed_counts = self.inventory.absent_bundles.is_empty().then_some(counts);
        }
        Ok(!self.inventory.absent_bundles.is_empty())
    }

    /// Returns whether a reachable location lists a bundle above the last block, as after a start from an old disk.
    pub fn has_later_bundle(&self) -> io::Result<bool> {
        let heights = RangeSet::from_iter([self.blocks.get_synced_height() + 1..Height(u64::MAX)]);
        let results = self.archive.locations.iter().map(|it| Ok(!list_bundles(&**it, &heights)?.is_empty()));
        let merge_results = |left: io::Result<bool>, right: io::Result<bool>| {
            if matches!(left, Ok(true)) || right.is_err() { left } else { right }
        };
        results.reduce(merge_results).unwrap_or(Ok(false))
    }

    fn list_absent_bundles(&self) -> io::Result<Vec<BundleId>> {
        let (mut heights, mut result) = (self.archive.catalog.get_heights(), Ok(()));
        self.blocks.get_available_heights().into_iter().for_each(|local| heights.remove(local));
        for location in &self.archive.locations {
            if heights.is_empty() {
                break;
            }
            match list_bundles(&**location, &heights) {
                Ok(ids) => ids.into_iter().for_each(|id| heights.remove(id.get_heights())),
                Err(error) => result = Err(error),
            }
        }
        if heights.is_empty() { Ok(Vec::new()) } else { result.map(|()| list_bundle_ids(&heights)) }
    }
}

fn list_bundle_ids(heights: &RangeSet<Height>) -> Vec<BundleId> {
    let ranges =
        heights.iter().map(|it| BundleId::for_height(it.start).0..=BundleId::for_height(it.end - 1).0);
    let mut ids = Vec::from_iter(ranges.flatten().map(BundleId));
    ids.dedup();
    ids
}
