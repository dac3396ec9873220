//! Applies patches to copies of the parent's leaves, and hashes them.

use std::ops::Range;

use jonquil_types::hash_messages;
use prefetch_index::prefetch_index;

use crate::pages::{PAGE_SLOTS, PREFETCH_BATCH_LENGTH, prefetch_bytes};
use crate::parallel::{map_parts, sort_items};
use crate::record::{Record, SENTINEL, Slot, get_record_length};
use crate::slot_view::SlotView;
use crate::sparse_map::IndexedBatch;
use crate::tree::{LEAF_SLOTS, Node};

/// A typical leaf; it sizes the byte buffer.
const EXPECTED_LEAF_BYTES: usize = 256;
/// The leaves of this many patches are still in the second-level cache when they are hashed.
const BATCH_PATCH_COUNT: usize = 1024;

/// A change to one record. The patches of a slot apply in the order of their creation.
#[derive(Clone, Copy)]
pub(crate) enum Patch<'a> {
    Key(&'a [u8]),
    Value(&'a [u8]),
    Next(Slot),
    Free { next_free_slot: Slot },
}

pub(crate) struct PatchList<'a> {
    patches: Vec<Patch<'a>>,
    /// `slot << 32 | index in patches`, which sorts faster than a tuple.
    patch_keys: Vec<u64>,
}

/// Changed leaves in ascending order.
pub(crate) struct LeafBatch {
    pub changed_slots: Vec<Slot>,
    pub indexes: Vec<u32>,
    /// Leaf `i` is `bytes[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<u32>,
    bytes: Vec<u8>,
}

struct LeafEncoder<'a> {
    parent: &'a SlotView<'a>,
    patches: &'a [Patch<'a>],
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

fn is_same_page(left_key: &u64, right_key: &u64) -> bool {
    get_patch_slot(*left_key) as usize / PAGE_SLOTS == get_patch_slot(*right_key) as usize / PAGE_SLOTS
}

impl<'a> PatchList<'a> {
    pub fn with_capacity(patch_count: usize) -> Self {
        Self { patches: Vec::with_capacity(patch_count), patch_keys: Vec::with_capacity(patch_count) }
    }

    pub fn push_patch(&mut self, slot: Slot, patch: Patch<'a>) {
        self.patch_keys.push(u64::from(slot) << 32 | self.patches.len() as u64);
        self.patches.push(patch);
    }

    /// Returns the changed leaves, and their nodes.
    pub fn build_leaves(mut self, parent: &SlotView) -> (Vec<LeafBatch>, Vec<Node>) {
        sort_items(&mut self.patch_keys);
        let encoder = LeafEncoder { parent, patches: &self.patches };
        let build_batch = |patch_keys: &[u64]| {
            let batch = encoder.encode_batch(patch_keys);
            let nodes = batch.compute_nodes();
            (batch, nodes)
        };
        let (batches, nodes): (_, Vec<_>) =
            map_parts(&self.patch_keys, BATCH_PATCH_COUNT, is_same_page, build_batch).into_iter().unzip();
        (batches, nodes.concat())
    }
}

pub(crate) fn find_leaf(batches: &[LeafBatch], index: u32) -> Option<&[u8]> {
    let batch = batches[..batches.partition_point(|batch| batch.indexes[0] <= index)].last()?;
    Some(batch.get_leaf(batch.indexes.binary_search(&index).ok()?))
}

impl IndexedBatch for LeafBatch {
    #[inline]
    fn get_indexes(&self) -> &[u32] {
        &self.indexes
    }
}

impl LeafBatch {
    #[inline]
    pub fn get_leaf(&self, offset: usize) -> &[u8] {
        &self.bytes[self.offsets[offset] as usize..self.offsets[offset + 1] as usize]
    }

    fn compute_nodes(&self) -> Vec<Node> {
        let hashes = hash_messages((0..self.indexes.len()).map(|offset| self.get_leaf(offset)));
        self.indexes.iter().copied().zip(hashes).collect()
    }
}

impl<'a> LeafEncoder<'a> {
    fn patch_record(&self, record: Record<'a>, patch_key: u64) -> Record<'a> {
        match self.patches[get_patch_index(patch_key)] {
            Patch::Key(key) => Record { key, ..record },
            Patch::Value(value) => Record { value, ..record },
            Patch::Next(next) => Record { next, ..record },
            Patch::Free { next_free_slot } => Record::new_keyless(next_free_slot),
        }
    }

    /// Appends a leaf to `batch`. `patch_keys` are those of that leaf, and `old_leaf` is its old encoding.
    fn encode_leaf(&self, batch: &mut LeafBatch, patch_keys: &[u64], mut old_leaf: &'a [u8]) {
        let mut next_slot = get_patch_slot(patch_keys[0]) / LEAF_SLOTS * LEAF_SLOTS;
        for slot_keys in patch_keys.chunk_by(|&left, &right| get_patch_slot(left) == get_patch_slot(right)) {
            let slot = get_patch_slot(slot_keys[0]);
            let length =
                (next_slot..slot).fold(0, |length, _| length + get_record_length(&old_leaf[length..]));
            batch.bytes.extend_from_slice(&old_leaf[..length]);
            old_leaf = &old_leaf[length..];
            // An appended slot has no old record.
            let record = Record::decode_next(&mut old_leaf).unwrap_or(Record::new_keyless(SENTINEL));
            slot_keys
                .iter()
                .fold(record, |record, &key| self.patch_record(record, key))
                .encode_into(&mut batch.bytes);
            batch.changed_slots.push(slot);
            next_slot = slot + 1;
        }
        batch.bytes.extend_from_slice(old_leaf);
        batch.offsets.push(batch.bytes.len() as u32);
    }

    fn encode_batch(&self, patch_keys: &[u64]) -> LeafBatch {
        let leaves = Vec::from_iter(patch_keys.chunk_by(is_same_leaf));
        let indexes = Vec::from_iter(leaves.iter().map(|keys| get_patch_slot(keys[0]) / LEAF_SLOTS));
        let mut batch = LeafBatch {
            changed_slots: Vec::with_capacity(patch_keys.len()),
            indexes: Vec::new(),
            offsets: Vec::with_capacity(leaves.len() + 1),
            bytes: Vec::with_capacity(leaves.len() * EXPECTED_LEAF_BYTES),
        };
        batch.offsets.push(0);
        let iter_patch_indexes = |offsets: Range<usize>| {
            leaves
                .iter()
                .take(offsets.end)
                .skip(offsets.start)
                .copied()
                .flatten()
                .copied()
                .map(get_patch_index)
        };
        let prefetch_patches = |offsets: Range<usize>| {
            let next_offsets = offsets.end..offsets.end + PREFETCH_BATCH_LENGTH;
            iter_patch_indexes(next_offsets).for_each(|index| prefetch_index(self.patches, index));
            for index in iter_patch_indexes(offsets) {
                if let Patch::Key(bytes) | Patch::Value(bytes) = self.patches[index] {
                    prefetch_bytes(bytes);
                }
            }
        };
        self.parent.visit_leaves(&indexes, prefetch_patches, |offset, old_leaf| {
            self.encode_leaf(&mut batch, leaves[offset], old_leaf);
        });
        LeafBatch { indexes, ..batch }
    }
}
