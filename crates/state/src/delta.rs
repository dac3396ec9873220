//! Turns the writes of a block into new records and tree nodes, without changing the state.
//!
//! Slot allocation is part of the protocol. Deleted slots are pushed on the free list in descending
//! order. Then each inserted key, in ascending order, pops a slot, or appends one if the list is empty.

use std::ops::Range;

use hashbrown::HashMap;
use jonquil_types::{Hash, hash_parts};

use crate::builder::{Change, OverlayBuilder};
use crate::record::{Record, SENTINEL, Slot, append_bytes};
use crate::state::State;
use crate::tree::{LEAF_SLOTS, Layout, Node};

/// Everything that `State::apply` copies.
pub(crate) struct Delta {
    pub layout: Layout,
    pub root: Hash,
    /// The changed nodes of each level.
    pub nodes: Vec<Vec<Node>>,
    pub deleted_slots: Vec<Slot>,
    pub inserted_slots: Vec<Slot>,
    /// The changed links of the key list, as `(slot, next)`.
    pub links: Vec<(Slot, Slot)>,
    /// The changed records in ascending order of slot, as ranges of `leaf_bytes`.
    records: Vec<(Slot, Range<usize>)>,
    leaf_bytes: Vec<u8>,
}

/// The records that a block changes, while their links are being resolved.
struct Draft<'a> {
    state: &'a State,
    layout: Layout,
    records: HashMap<Slot, Record<'a>>,
    relinked_slots: Vec<Slot>,
}

impl<'a> Draft<'a> {
    fn get_record(&self, slot: Slot) -> Record<'a> {
        self.records.get(&slot).copied().unwrap_or_else(|| self.state.records.get_record(slot))
    }

    /// Links `slot` to `next` and returns its former successor.
    fn replace_link(&mut self, slot: Slot, next: Slot) -> Slot {
        self.relinked_slots.push(slot);
        let record = self.records.entry(slot).or_insert_with(|| self.state.records.get_record(slot));
        std::mem::replace(&mut record.next, next)
    }

    /// Unlinks and frees `deleted_slots`. Returns, for each, the nearest entry before it that remains.
    fn delete_entries(&mut self, builder: &OverlayBuilder, deleted_slots: &[Slot]) -> HashMap<Slot, Slot> {
        let mut live_predecessors = HashMap::with_capacity(deleted_slots.len());
        for &slot in deleted_slots.iter().rev() {
            self.records.insert(slot, Record::new_keyless(self.layout.first_free_slot));
            self.layout.first_free_slot = slot;
            let previous = self.state.index.get_previous(slot);
            if builder.is_deleted(previous) {
                continue;
            }
            let mut next = slot;
            while builder.is_deleted(next) {
                live_predecessors.insert(next, previous);
                next = self.state.records.get_record(next).next;
            }
            self.replace_link(previous, next);
        }
        live_predecessors
    }

    fn allocate_slot(&mut self) -> Slot {
        let Layout { slot_count, first_free_slot } = self.layout;
        if first_free_slot == SENTINEL {
            self.layout.slot_count = slot_count.checked_add(1).expect("memory holds fewer than 2^32 slots");
            return slot_count;
        }
        self.layout.first_free_slot = self.get_record(first_free_slot).next;
        first_free_slot
    }

    /// Links the insertions of `builder` into the key list and returns their slots.
    fn insert_entries(
        &mut self,
        builder: &'a OverlayBuilder,
        live_predecessors: &HashMap<Slot, Slot>,
    ) -> Vec<Slot> {
        let mut inserted_slots: Vec<Slot> = Vec::with_capacity(builder.insertions.len());
        for (key, range) in &builder.insertions {
            // A key that follows the previous insertion directly needs no search.
            let adjacent_slot = inserted_slots.last().copied().filter(|&last| {
                let next = self.get_record(last).next;
                next == SENTINEL || key.as_slice() < self.state.records.get_record(next).key
            });
            let predecessor = adjacent_slot.unwrap_or_else(|| {
                let committed = self.state.find_predecessor(key);
                live_predecessors.get(&committed).copied().unwrap_or(committed)
            });
            let slot = self.allocate_slot();
            let next = self.replace_link(predecessor, slot);
            self.records.insert(slot, Record { key, value: builder.get_written_value(range), next });
            self.relinked_slots.push(slot);
            inserted_slots.push(slot);
        }
        inserted_slots
    }
}

impl Delta {
    pub fn from_builder(builder: &OverlayBuilder) -> Self {
        let state = builder.state;
        let records = HashMap::with_capacity(builder.changes.len() + 2 * builder.insertions.len());
        let mut draft = Draft { state, layout: state.layout, records, relinked_slots: Vec::new() };
        let mut deleted_slots = Vec::new();
        for (&slot, change) in &builder.changes {
            if let Change::Updated(range) = change {
                let value = builder.get_written_value(range);
                draft.records.insert(slot, Record { value, ..state.records.get_record(slot) });
            } else {
                deleted_slots.push(slot);
            }
        }
        deleted_slots.sort_unstable();
        let live_predecessors = draft.delete_entries(builder, &deleted_slots);
        let inserted_slots = draft.insert_entries(builder, &live_predecessors);
        let mut delta = Self {
            layout: draft.layout,
            root: state.get_root(),
            nodes: Vec::new(),
            deleted_slots,
            inserted_slots,
            links: draft.relinked_slots.iter().map(|&slot| (slot, draft.get_record(slot).next)).collect(),
            records: Vec::with_capacity(draft.records.len()),
            leaf_bytes: Vec::new(),
        };
        if !draft.records.is_empty() {
            let leaves = delta.encode_leaves(&draft);
            delta.hash_nodes(state, leaves);
        }
        delta
    }

    pub fn iter_records(&self) -> impl Iterator<Item = (Slot, &[u8])> {
        self.records.iter().map(|(slot, range)| (*slot, &self.leaf_bytes[range.clone()]))
    }

    /// Encodes each changed leaf into `leaf_bytes`, and returns its index and its range there.
    fn encode_leaves(&mut self, draft: &Draft) -> Vec<(u32, Range<usize>)> {
        let mut changed: Vec<(Slot, &Record)> =
            draft.records.iter().map(|(slot, record)| (*slot, record)).collect();
        changed.sort_unstable_by_key(|(slot, _)| *slot);
        let mut leaves = Vec::with_capacity(changed.len());
        for leaf_changes in changed.chunk_by(|left, right| left.0 / LEAF_SLOTS == right.0 / LEAF_SLOTS) {
            let (leaf_index, start) = (leaf_changes[0].0 / LEAF_SLOTS, self.leaf_bytes.len());
            for slot in self.layout.get_slots(leaf_index, LEAF_SLOTS) {
                if let Some((_, record)) = leaf_changes.iter().find(|change| change.0 == slot) {
                    self.records
                        .push((slot, append_bytes(&mut self.leaf_bytes, |bytes| record.encode_into(bytes))));
                } else {
                    self.leaf_bytes.extend_from_slice(draft.state.records.get_encoded(slot));
                }
            }
            leaves.push((leaf_index, start..self.leaf_bytes.len()));
        }
        leaves
    }

    fn hash_nodes(&mut self, state: &State, leaves: Vec<(u32, Range<usize>)>) {
        let leaves = leaves.into_iter().map(|(index, range)| (index, hash_parts(&[&self.leaf_bytes[range]])));
        let top_level = self.layout.get_top_level();
        let get_sibling = |level, index| Some(state.tree.get_node(level, index));
        let nodes = self.layout.compute_ancestors(0..top_level, leaves.collect(), get_sibling);
        self.nodes = nodes.expect("the changed leaves are ascending and in range");
        self.root = self.layout.compute_root(self.nodes[top_level][0].1);
    }
}
