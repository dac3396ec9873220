//! Proves a long range at one height, part by part, while later blocks are applied.
//!
//! Until a prover is dropped, `State::apply_overlay` saves the first old value of each leaf and node that it overwrites.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use jonquil_types::Hash;
use parking_lot::Mutex;

use crate::delta::Delta;
use crate::pages::RecordArray;
use crate::proof::{KeyRange, MAX_RANGE_ENTRIES, RangeProof, traverse_range};
use crate::record::{Record, SENTINEL, Slot};
use crate::snapshot::SnapshotError;
use crate::state::State;
use crate::tree::{FamilyBatch, LEAF_SLOTS, Layout, Tree};

pub struct RangeProver {
    undo_log: Arc<Mutex<UndoLog>>,
    /// The unproven rest of the range, and the slot of the greatest key that is at most its start.
    rest: Option<(KeyRange, Slot)>,
}

/// What the overwritten leaves and nodes were at the height of the prover.
struct UndoLog {
    layout: Layout,
    leaves: HashMap<u32, Vec<u8>>,
    /// The key is the level and the index.
    nodes: HashMap<(usize, u32), Hash>,
}

/// The live provers of one state.
#[derive(Default)]
pub(crate) struct ProverRegistry(Mutex<Vec<Weak<Mutex<UndoLog>>>>);

/// A cloned state diverges from the original, so it must not write to the original's undo logs.
impl Clone for ProverRegistry {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl ProverRegistry {
    /// Call it before `delta` is written.
    pub fn save_nodes(&mut self, delta: &Delta, records: &RecordArray, tree: &Tree) {
        for undo_log in self.0.get_mut().iter().filter_map(Weak::upgrade) {
            let UndoLog { layout, leaves, nodes } = &mut *undo_log.lock();
            for (level, batches) in delta.families.iter().enumerate().take(layout.get_top_level()) {
                let width = layout.get_width(level);
                for index in batches.iter().flat_map(FamilyBatch::iter_node_indexes).filter(|it| *it < width)
                {
                    nodes.entry((level, index)).or_insert_with(|| tree.get_node(level, index));
                }
            }
            for &index in delta.leaf_batches.iter().flat_map(|batch| &batch.indexes) {
                let slots = layout.get_slots(index, LEAF_SLOTS);
                if !slots.is_empty() {
                    leaves.entry(index).or_insert_with(|| records.get_encoded_run(slots).to_vec());
                }
            }
        }
    }
}

impl UndoLog {
    fn get_leaf<'a>(&'a self, state: &'a State, index: u32) -> &'a [u8] {
        let get_current_leaf = || state.records.get_encoded_run(self.layout.get_slots(index, LEAF_SLOTS));
        self.leaves.get(&index).map_or_else(get_current_leaf, Vec::as_slice)
    }

    fn get_record<'a>(&'a self, state: &'a State, slot: Slot) -> Option<Record<'a>> {
        let Some(leaf) = self.leaves.get(&(slot / LEAF_SLOTS)) else {
            return Some(state.records.get_record(slot));
        };
        let mut bytes = leaf.as_slice();
        std::iter::from_fn(|| Record::decode_next(&mut bytes)).nth((slot % LEAF_SLOTS) as usize)
    }
}

impl State {
    /// Pins the current height. Each live prover adds work to `apply_overlay`, so the caller bounds their number.
    pub fn begin_range_proof(&self, range: KeyRange) -> RangeProver {
        let undo_log = UndoLog { layout: self.layout, leaves: HashMap::default(), nodes: HashMap::default() };
        let (undo_log, mut provers) = (Arc::new(Mutex::new(undo_log)), self.provers.0.lock());
        provers.retain(|prover| prover.strong_count() > 0);
        provers.push(Arc::downgrade(&undo_log));
        let first_slot = self.find_slot(&range.start).unwrap_or_else(|| self.find_predecessor(&range.start));
        RangeProver { undo_log, rest: Some((range, first_slot)) }
    }
}

impl RangeProver {
    /// Proves the next `MAX_RANGE_ENTRIES` entries, or returns `None` after the last ones. Each later part starts just
    /// above the last key of its predecessor. `state` is the instance that began this prover, at any later height.
    pub fn prove_next_part(&mut self, state: &State) -> Result<Option<RangeProof>, SnapshotError> {
        let Some((range, first_slot)) = self.rest.take() else { return Ok(None) };
        if !state.provers.0.lock().iter().any(|prover| prover.as_ptr() == Arc::as_ptr(&self.undo_log)) {
            return Err(SnapshotError::ForeignState);
        }
        let (undo_log, mut slots) = (self.undo_log.lock(), Vec::new());
        let get_record = |slot| {
            slots.push(slot);
            undo_log.get_record(state, slot)
        };
        let is_complete = traverse_range(&range, MAX_RANGE_ENTRIES, first_slot, get_record, |_| ());
        if let (Some(false), &[.., last_slot, next_slot]) = (is_complete, slots.as_slice()) {
            let get_key =
                |slot| undo_log.get_record(state, slot).unwrap_or(Record::new_keyless(SENTINEL)).key;
            let start = [get_key(last_slot), &[0]].concat();
            let floor_slot = if get_key(next_slot) == start { next_slot } else { last_slot };
            self.rest = Some((KeyRange { start, end: range.end }, floor_slot));
        }
        let get_node = |level, index| {
            undo_log.nodes.get(&(level, index)).copied().unwrap_or_else(|| state.tree.get_node(level, index))
        };
        let get_leaf = |index| undo_log.get_leaf(state, index);
        Ok(Some(RangeProof::from_slots(undo_log.layout, slots, get_leaf, get_node)))
    }
}
