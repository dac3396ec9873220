//! Applies patches to copies of the committed leaves, and hashes them.

use std::ops::Range;

use jonquil_types::hash_messages;
use prefetch_index::prefetch_index;

use crate::entry_cache::{EntryCache, Span};
use crate::pages::PREFETCH_BATCH_LENGTH;
use crate::parallel::{map_parts, sort_items};
use crate::record::{Record, SENTINEL, Slot};
use crate::state::State;
use crate::tree::{LEAF_SLOTS, Layout, Node};

/// A typical leaf; it sizes the byte buffer.
const EXPECTED_LEAF_BYTES: usize = 256;
/// The leaves of this many patches are still in the second-level cache when they are hashed.
const BATCH_PATCH_COUNT: usize = 1024;

/// A change to one record. The patches of a slot apply in the order of their creation.
#[derive(Clone, Copy)]
pub(crate) enum Patch {
    Entry { key: Span, value: Span },
    Value(Span),
    Next(Slot),
    Free { next_free_slot: Slot },
}

pub(crate) struct PatchList {
    patches: Vec<Patch>,
    /// `slot << 32 | index in patches`, which sorts faster than a tuple.
    patch_keys: Vec<u64>,
}

/// Changed leaves in ascending order.
pub(crate) struct LeafBatch {
    pub changed_slots: Vec<Slot>,
    /// The slots of each leaf, and the range of its records in `bytes`.
    pub leaves: Vec<(Range<Slot>, Range<usize>)>,
    pub bytes: Vec<u8>,
}

struct LeafEncoder<'a> {
    state: &'a State,
    cache: &'a EntryCache,
    patches: &'a [Patch],
    layout: Layout,
}

fn get_patch_slot(patch_key: u64) -> Slot {
    (patch_key >> 32) as Slot
}

fn get_patch_index(patch_key: u64) -> usize {
    patch_key as u32 as usize
}

fn is_same_leaf(left_key: &u64, right_key: &u64) -> bool {
    get_patch_slot(*left_key) / LEAF_SLOTS == get_patch_slot(*right_key) / LEAF_SLOTS
}

impl PatchList {
    pub fn with_capacity(patch_count: usize) -> Self {
        Self { patches: Vec::with_capacity(patch_count), patch_keys: Vec::with_capacity(patch_count) }
    }

    pub fn push_patch(&mut self, slot: Slot, patch: Patch) {
        self.patch_keys.push(u64::from(slot) << 32 | self.patches.len() as u64);
        self.patches.push(patch);
    }

    /// Returns the changed leaves of a state with `layout`, and their nodes.
    pub fn build_leaves(
        mut self,
        state: &State,
        cache: &EntryCache,
        layout: Layout,
    ) -> (Vec<LeafBatch>, Vec<Node>) {
        sort_items(&mut self.patch_keys);
        let encoder = LeafEncoder { state, cache, patches: &self.patches, layout };
        let build_batch = |patch_keys: &[u64]| {
            let batch = encoder.encode_batch(patch_keys);
            let nodes = batch.compute_nodes();
            (batch, nodes)
        };
        let (batches, nodes): (_, Vec<_>) =
            map_parts(&self.patch_keys, BATCH_PATCH_COUNT, is_same_leaf, build_batch).into_iter().unzip();
        (batches, nodes.concat())
    }
}

impl LeafBatch {
    fn compute_nodes(&self) -> Vec<Node> {
        let hashes = hash_messages(self.leaves.iter().map(|(_, range)| &self.bytes[range.clone()]));
        self.leaves.iter().map(|(slots, _)| slots.start / LEAF_SLOTS).zip(hashes).collect()
    }
}

impl<'a> LeafEncoder<'a> {
    fn patch_record(&self, record: Record<'a>, patch_key: u64) -> Record<'a> {
        let cache = self.cache;
        match self.patches[get_patch_index(patch_key)] {
            Patch::Entry { key, value } => {
                Record { key: cache.get_bytes(key), value: cache.get_bytes(value), ..record }
            }
            Patch::Value(value) => Record { value: cache.get_bytes(value), ..record },
            Patch::Next(next) => Record { next, ..record },
            Patch::Free { next_free_slot } => Record::new_keyless(next_free_slot),
        }
    }

    /// Appends the leaf with `slots` to `batch`. `patch_keys` are those of that leaf.
    fn encode_leaf(&self, batch: &mut LeafBatch, slots: Range<Slot>, patch_keys: &[u64]) {
        let records = &self.state.records;
        let (start, mut next_slot) = (batch.bytes.len(), slots.start);
        for slot_keys in patch_keys.chunk_by(|&left, &right| get_patch_slot(left) == get_patch_slot(right)) {
            let slot = get_patch_slot(slot_keys[0]);
            let is_committed = slot < records.get_slot_count();
            let record = if is_committed { records.get_record(slot) } else { Record::new_keyless(SENTINEL) };
            let record = slot_keys.iter().fold(record, |record, &key| self.patch_record(record, key));
            batch.bytes.extend_from_slice(records.get_encoded_run(next_slot..slot));
            record.encode_into(&mut batch.bytes);
            batch.changed_slots.push(slot);
            next_slot = slot + 1;
        }
        batch.bytes.extend_from_slice(records.get_encoded_run(next_slot..slots.end));
        batch.leaves.push((slots, start..batch.bytes.len()));
    }

    fn prefetch_leaves(&self, leaves: &[(Range<Slot>, &[u64])]) {
        let Self { state, cache, .. } = self;
        let patch_indexes = leaves.iter().flat_map(|(_, keys)| keys.iter().copied().map(get_patch_index));
        patch_indexes.clone().for_each(|index| prefetch_index(self.patches, index));
        state.records.prefetch_runs(leaves.iter().map(|(slots, _)| slots.clone()));
        patch_indexes.for_each(|index| match self.patches[index] {
            Patch::Entry { key, value } => {
                [key, value].into_iter().for_each(|span| cache.prefetch_bytes(span))
            }
            Patch::Value(value) => cache.prefetch_bytes(value),
            Patch::Next(_) | Patch::Free { .. } => {}
        });
    }

    fn encode_batch(&self, patch_keys: &[u64]) -> LeafBatch {
        let leaves: Vec<(Range<Slot>, &[u64])> = patch_keys
            .chunk_by(is_same_leaf)
            .map(|keys| (self.layout.get_slots(get_patch_slot(keys[0]) / LEAF_SLOTS, LEAF_SLOTS), keys))
            .collect();
        let mut batch = LeafBatch {
            changed_slots: Vec::with_capacity(patch_keys.len()),
            leaves: Vec::with_capacity(leaves.len()),
            bytes: Vec::with_capacity(leaves.len() * EXPECTED_LEAF_BYTES),
        };
        for group in leaves.chunks(PREFETCH_BATCH_LENGTH) {
            self.prefetch_leaves(group);
            group.iter().for_each(|(slots, keys)| self.encode_leaf(&mut batch, slots.clone(), keys));
        }
        batch
    }
}
