//! Finds the tiles of the block accumulator that lack hashes.
//!
//! The first *pass* verifies every tile, and each later one the tiles that are still missing. Between passes a scrub
//! verifies all tiles again and again. Each visits the newest first, and a tile before those that it verifies.

use std::collections::BTreeSet;

use jonquil_storage::AccumulatorReader;
use jonquil_types::{TILE_LEVEL_COUNT, TILE_TIER_COUNT, TileId};

/// The tiles that one step of a pass reads: 2 MB.
const PASS_STEP_TILE_COUNT: usize = 64;
/// The tiles that one step of the scrub reads: 270 kB.
const SCRUB_STEP_TILE_COUNT: usize = 8;
/// The steps between two scrubs: 10 s at the interval of `BackfillJob::Scrub`.
const PAUSE_STEP_COUNT: u32 = 40;
const ROOT_ID: TileId = TileId { tier: TILE_TIER_COUNT - 1, index: 0 };

pub(crate) struct TileScan {
    /// The rest of the current pass. The next tile is last.
    pass_stack: Vec<Visit>,
    scrub_stack: Vec<TileId>,
    idle_step_count: u32,
    missing_tiles: BTreeSet<TileId>,
}

#[derive(Clone, Copy)]
struct Visit {
    id: TileId,
    /// False if the tile has gained no hash since a pass visited its children.
    visits_children: bool,
    is_skipped: bool,
}

impl Visit {
    fn new(id: TileId, visits_children: bool) -> Self {
        Self { id, visits_children, is_skipped: false }
    }
}

impl Default for TileScan {
    fn default() -> Self {
        Self {
            pass_stack: vec![Visit::new(ROOT_ID, true)],
            scrub_stack: Vec::new(),
            idle_step_count: 0,
            missing_tiles: BTreeSet::new(),
        }
    }
}

/// Returns the tiles of the tier below `id` that have a leaf of `reader`, the oldest first.
fn iter_children(id: TileId, reader: &AccumulatorReader) -> impl Iterator<Item = TileId> + use<> {
    let (leaves, leaf_count) = (id.get_subtree().get_leaves(), reader.get_accumulator().get_leaf_count());
    id.tier.checked_sub(1).into_iter().flat_map(move |tier| {
        let first_leaves =
            (leaves.start..leaves.end.min(leaf_count)).step_by(1 << (id.tier * TILE_LEVEL_COUNT));
        first_leaves.map(move |first_leaf| TileId::for_leaf(tier, first_leaf))
    })
}

impl TileScan {
    /// Whether no pass is in progress.
    pub(crate) fn is_finished(&self) -> bool {
        self.pass_stack.is_empty()
    }

    /// Counts no tile below a missing hash, because nothing can verify that yet.
    pub(crate) fn get_missing_count(&self) -> u64 {
        self.missing_tiles.len() as u64
    }

    /// Does nothing during a pass.
    pub(crate) fn start_pass(&mut self) {
        if self.is_finished() {
            self.pass_stack.extend(self.missing_tiles.iter().map(|id| Visit::new(*id, false)));
        }
    }

    /// Call it after each attempt to repair the tile that `run_step` has returned. With `is_last`, the pass moves on.
    pub(crate) fn record_attempt(&mut self, id: TileId, has_gained_hashes: bool, is_last: bool) {
        if let Some(visit) = self.pass_stack.last_mut().filter(|visit| visit.id == id) {
            visit.visits_children |= has_gained_hashes;
            visit.is_skipped |= is_last;
        }
    }

    /// Returns a tile that lacks hashes, until it is repaired or skipped. `None` does not imply `is_finished`.
    pub(crate) fn run_step(&mut self, reader: &mut AccumulatorReader) -> Option<TileId> {
        if self.is_finished() {
            self.continue_scrub(reader);
        }
        for _ in 0..PASS_STEP_TILE_COUNT {
            let Visit { id, visits_children, is_skipped } = *self.pass_stack.last()?;
            if !reader.needs_repair(id) {
                self.missing_tiles.remove(&id);
            } else if !is_skipped {
                self.missing_tiles.insert(id);
                return Some(id);
            }
            self.pass_stack.pop();
            if visits_children {
                self.pass_stack.extend(iter_children(id, reader).map(|child| Visit::new(child, true)));
            }
        }
        None
    }

    /// Starts a pass for each tile that has become incomplete.
    fn continue_scrub(&mut self, reader: &mut AccumulatorReader) {
        self.idle_step_count += u32::from(self.scrub_stack.is_empty());
        if self.idle_step_count > PAUSE_STEP_COUNT {
            (self.scrub_stack, self.idle_step_count) = (vec![ROOT_ID], 0);
        }
        for _ in 0..SCRUB_STEP_TILE_COUNT {
            let Some(id) = self.scrub_stack.pop() else { return };
            self.scrub_stack.extend(iter_children(id, reader));
            if !self.missing_tiles.contains(&id) && reader.needs_repair(id) {
                self.pass_stack.push(Visit::new(id, true));
            }
        }
    }
}
