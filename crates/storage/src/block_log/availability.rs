//! Which heights the log can supply with their block and their receipts, or at least with their block.
//!
//! A stored commit counts as available until a read of it fails, so every reader contributes to finding damage.

use jonquil_types::Height;
use rangemap::RangeSet;

use super::BlockReader;

/// An eviction also drops what the kernel has read ahead.
const EVICTION_INTERVAL_HEIGHTS: u64 = 8;
/// Small commits are evicted after about this many bytes, or the same pages would be read again and again.
const EVICTION_INTERVAL_BYTES: usize = 256 << 10;

pub(crate) fn find_included_height(heights: &RangeSet<Height>, limit: Height) -> Height {
    let ranges = heights.iter().take_while(|range| range.start <= limit);
    ranges.last().map_or(Height(0), |range| limit.min(range.end - 1))
}

pub(crate) fn find_excluded_height(heights: &RangeSet<Height>, limit: Height) -> Height {
    heights.get(&limit).map_or(limit, |range| range.start - 1)
}

impl BlockReader {
    /// Whether the block at `height` is stored, with or without its receipts, and not known to be damaged.
    pub fn has_block(&self, height: Height) -> bool {
        self.catalog.read().block_heights.contains(&height)
    }

    /// Returns the highest height up to `height` for which `has_block` is true, or 0 if there is none.
    pub fn find_block_height(&self, height: Height) -> Height {
        find_included_height(&self.catalog.read().block_heights, height)
    }

    /// Returns the highest height up to `height` for which `has_block` is false, or 0 if there is none.
    pub fn find_missing_block_height(&self, height: Height) -> Height {
        find_excluded_height(&self.catalog.read().block_heights, height)
    }

    pub fn is_available(&self, height: Height) -> bool {
        self.catalog.read().available_heights.contains(&height)
    }

    pub fn get_available_heights(&self) -> RangeSet<Height> {
        self.catalog.read().available_heights.clone()
    }

    /// Returns the highest available height up to `height`, or 0 if there is none.
    pub fn find_available_height(&self, height: Height) -> Height {
        find_included_height(&self.catalog.read().available_heights, height)
    }

    /// Returns the highest height up to `height` that is not available, or 0 if there is none.
    pub fn find_missing_height(&self, height: Height) -> Height {
        find_excluded_height(&self.catalog.read().available_heights, height)
    }

    /// Counts the heights from `first_height` to `last_height` that are not available.
    pub fn count_missing_heights(&self, first_height: Height, last_height: Height) -> u64 {
        let heights = first_height..first_height.max(last_height + 1);
        self.catalog.read().available_heights.gaps(&heights).map(|gap| gap.end.0 - gap.start.0).sum()
    }

    /// Verifies the checksums of the commit at `height`, and updates its availability. Returns its size if it
    /// is intact. An error that does not concern the file, such as a lack of file descriptors, changes nothing.
    pub fn verify_commit(&self, height: Height) -> Option<usize> {
        // The block may be intact although its receipts are not.
        let extents = self.locate_commit(height).inspect_err(|_| _ = self.locate_block(height)).ok()??;
        // A scrub would otherwise fill the page cache with the whole log.
        let interval = (EVICTION_INTERVAL_BYTES / extents.get_size()).next_power_of_two() as u64;
        if height.0.is_multiple_of(interval.max(EVICTION_INTERVAL_HEIGHTS))
            && let Some(Ok(file)) = extents.find_path().map(|path| self.disk.open_file(path))
        {
            file.evict_cached_pages();
        }
        if !self.is_available(height) {
            self.catalog.write().available_heights.insert(height..height + 1);
        }
        Some(extents.get_size())
    }

    /// Returns the highest height up to `height` that is stored but unreadable at present, or 0 if there is none.
    pub fn find_unreadable_height(&self, height: Height) -> Height {
        find_included_height(&self.catalog.read().unreadable_heights, height)
    }

    pub(super) fn set_unreadable(&self, height: Height, is_unreadable: bool) {
        if is_unreadable {
            self.catalog.write().unreadable_heights.insert(height..height + 1);
            return;
        }
        let was_unreadable = self.catalog.read().unreadable_heights.contains(&height);
        if was_unreadable {
            self.catalog.write().unreadable_heights.remove(height..height + 1);
        }
    }

    /// Returns whether `height` was available.
    pub(super) fn mark_missing(&self, height: Height) -> bool {
        let mut catalog = self.catalog.write();
        let was_available = catalog.available_heights.contains(&height);
        catalog.available_heights.remove(height..height + 1);
        catalog.is_active_damaged |=
            catalog.active.get_range().is_some_and(|range| range.contains_height(height));
        was_available
    }
}
