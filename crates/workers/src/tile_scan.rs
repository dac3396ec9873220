//! Finds the tiles of the block accumulator that lack hashes. It visits all tiles from the newest, again and again.

use std::collections::BTreeSet;

use jonquil_storage::AccumulatorReader;
use jonquil_types::{TILE_TIER_COUNT, TileId};

/// The tiles of tier 0 that one step reads: 270 kB.
const STEP_TILE_COUNT: usize = 8;
/// The steps between two scans: 10 s at the interval of `BackfillJob::Scrub`.
const PAUSE_STEP_COUNT: u32 = 40;

pub(crate) struct TileScan {
    /// The leaves below this index are next.
    end_leaf: u64,
    /// The tiles that are not reported again before the next scan.
    skipped_tiles: BTreeSet<TileId>,
    idle_step_count: u32,
}

impl Default for TileScan {
    fn default() -> Self {
        Self { end_leaf: u64::MAX, skipped_tiles: BTreeSet::new(), idle_step_count: 0 }
    }
}

impl TileScan {
    pub(crate) fn is_finished(&self) -> bool {
        self.end_leaf == 0
    }

    pub(crate) fn skip_tile(&mut self, id: TileId) {
        self.skipped_tiles.retain(|skipped| skipped.tier != id.tier);
        self.skipped_tiles.insert(id);
    }

    /// Returns a tile that lacks hashes, until it is repaired or skipped. A tile precedes those that it verifies.
    pub(crate) fn run_step(&mut self, reader: &mut AccumulatorReader) -> Option<TileId> {
        self.idle_step_count += u32::from(self.is_finished());
        if self.idle_step_count > PAUSE_STEP_COUNT {
            *self = Self::default();
        }
        self.end_leaf = self.end_leaf.min(reader.get_accumulator().get_leaf_count());
        for _ in 0..STEP_TILE_COUNT {
            let leaf_index = self.end_leaf.checked_sub(1)?;
            let mut ids = (0..TILE_TIER_COUNT).rev().map(|tier| TileId::for_leaf(tier, leaf_index));
            if let Some(id) = ids.find(|id| !self.skipped_tiles.contains(id) && reader.needs_repair(*id)) {
                return Some(id);
            }
            self.end_leaf = TileId::for_leaf(0, leaf_index).get_subtree().first_leaf;
        }
        None
    }
}
