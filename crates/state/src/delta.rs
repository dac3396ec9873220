//! Turns the writes of a block into new leaves and tree nodes, without changing the state.
//!
//! Slot allocation is part of the protocol. Deleted slots are pushed on the free list in descending
//! order. Then each new key, in ascending order, pops a slot, or appends one if the list is empty.
//! Only the net effect of a block counts: a key that it deletes and writes again keeps its slot.

use std::ops::Range;

use hashbrown::HashMap;
use jonquil_types::{Hash, hash_messages};
use prefetch_index::prefetch_index;

use crate::builder::OverlayBuilder;
use crate::entry_cache::{Entry, EntryIndex, Span, Status};
use crate::index::{KeyHash, Link};
use crate::pages::{PREFETCH_BATCH_LENGTH, iter_with_lookahead};
use crate::record::{Record, SENTINEL, Slot};
use crate::state::State;
use crate::tree::{LEAF_SLOTS, Layout, Node};

/// A typical leaf; it sizes the byte buffer.
const EXPECTED_LEAF_BYTES: usize = 256;

/// Everything that `State::apply` copies.
pub(crate) struct Delta {
    pub layout: Layout,
    pub root: Hash,
    /// The changed nodes of each level.
    pub nodes: Vec<Vec<Node>>,
    pub deleted_keys: Vec<(KeyHash, Slot)>,
    pub inserted_keys: Vec<(KeyHash, Slot)>,
    /// The new links of the key list. For one `next`, the last is final.
    pub links: Vec<Link>,
    /// In ascending order.
    pub changed_slots: Vec<Slot>,
    /// The slots of each changed leaf in ascending order, and the range of its records in `leaf_bytes`.
    pub leaves: Vec<(Range<Slot>, Range<usize>)>,
    pub leaf_bytes: Vec<u8>,
}

/// A change to one record. The patches of a slot apply in the order of their creation.
#[derive(Clone, Copy)]
enum Patch {
    Entry { key: Span, value: Span },
    Value(Span),
    Next(Slot),
    Free { next_free_slot: Slot },
}

/// A delta whose links are being resolved.
struct Draft<'a> {
    builder: &'a OverlayBuilder<'a>,
    delta: Delta,
    patches: Vec<Patch>,
    /// `slot << 32 | index in patches`, which sorts faster than a tuple.
    patch_keys: Vec<u64>,
}

fn get_patch_slot(patch_key: u64) -> Slot {
    (patch_key >> 32) as Slot
}

fn get_patch_index(patch_key: u64) -> usize {
    patch_key as u32 as usize
}

impl<'a> Draft<'a> {
    fn push_patch(&mut self, slot: Slot, patch: Patch) {
        self.patch_keys.push(u64::from(slot) << 32 | self.patches.len() as u64);
        self.patches.push(patch);
    }

    fn push_link(&mut self, link: Link) {
        self.push_patch(link.previous, Patch::Next(link.next));
        self.delta.links.push(link);
    }

    /// Patches the committed entries that were written, and lists those that were deleted.
    fn collect_changes(&mut self) {
        for entry in self.builder.cache.get_entries() {
            match (entry.slot, entry.status) {
                (Some(slot), Status::Written) => self.push_patch(slot, Patch::Value(entry.value)),
                (Some(slot), Status::Absent) => self.delta.deleted_keys.push((entry.hash, slot)),
                _ => {}
            }
        }
        self.delta.deleted_keys.sort_unstable_by_key(|(_, slot)| *slot);
    }

    /// Returns, for each deleted slot, the link between the remaining entries before and after it.
    fn unlink_deletions(&mut self) -> HashMap<Slot, Link> {
        let State { index, records, .. } = self.builder.state;
        let slots: Vec<Slot> = self.delta.deleted_keys.iter().map(|(_, slot)| *slot).collect();
        slots.iter().for_each(|&slot| index.prefetch_previous(slot));
        records.prefetch_runs(slots.iter().map(|&slot| slot..slot + 1));
        let get_neighbors =
            |slot| Link { previous: index.get_previous(slot), next: records.get_record(slot).next };
        let mut links: HashMap<Slot, Link> = slots.iter().map(|&slot| (slot, get_neighbors(slot))).collect();
        let mut run = Vec::new();
        for slot in slots {
            let previous = index.get_previous(slot);
            if links.contains_key(&previous) {
                continue;
            }
            let mut next = slot;
            while let Some(neighbors) = links.get(&next) {
                run.push(std::mem::replace(&mut next, neighbors.next));
            }
            let link = Link { previous, next };
            links.extend(run.drain(..).map(|slot| (slot, link)));
            self.push_link(link);
        }
        links
    }

    fn allocate_slot(&mut self) -> Slot {
        let layout = &mut self.delta.layout;
        if let Some(&(_, slot)) = self.delta.deleted_keys.get(self.delta.inserted_keys.len()) {
            slot
        } else if layout.first_free_slot != SENTINEL {
            let next_free_slot = self.builder.state.records.get_record(layout.first_free_slot).next;
            std::mem::replace(&mut layout.first_free_slot, next_free_slot)
        } else {
            let slot_count = layout.slot_count.checked_add(1).expect("memory holds fewer than 2^32 slots");
            std::mem::replace(&mut layout.slot_count, slot_count)
        }
    }

    /// Gives each new key a slot and links it into the key list.
    fn link_insertions(&mut self, deletion_links: &HashMap<Slot, Link>) {
        let OverlayBuilder { state, cache, insertions, .. } = self.builder;
        let indexes: Vec<EntryIndex> = insertions.values().copied().collect();
        let entries = iter_with_lookahead(&indexes).map(|(&index, &later_index)| {
            prefetch_index(cache.get_entries(), later_index as usize);
            cache.get_entry(index)
        });
        let entries: Vec<&Entry> = entries.filter(|entry| entry.slot.is_none()).collect();
        let keys: Vec<&[u8]> = entries.iter().map(|entry| cache.get_key(entry)).collect();
        entries.iter().for_each(|entry| cache.prefetch_bytes(entry.key));
        let mut links = state.index.find_links(&state.records, &keys);
        for link in &mut links {
            *link = *deletion_links.get(&link.previous).or(deletion_links.get(&link.next)).unwrap_or(link);
        }
        let mut entries = entries.into_iter();
        for equal_links in links.chunk_by(Link::eq) {
            let Link { mut previous, next } = equal_links[0];
            for entry in entries.by_ref().take(equal_links.len()) {
                let slot = self.allocate_slot();
                self.delta.inserted_keys.push((entry.hash, slot));
                self.push_patch(slot, Patch::Entry { key: entry.key, value: entry.value });
                self.push_link(Link { previous, next: slot });
                previous = slot;
            }
            self.push_link(Link { previous, next });
        }
    }

    /// Pushes the deleted slots that no new key has taken on the free list.
    fn free_slots(&mut self) {
        for index in (self.delta.inserted_keys.len()..self.delta.deleted_keys.len()).rev() {
            let (_, slot) = self.delta.deleted_keys[index];
            let next_free_slot = std::mem::replace(&mut self.delta.layout.first_free_slot, slot);
            self.push_patch(slot, Patch::Free { next_free_slot });
        }
    }

    fn patch_record(&self, record: Record<'a>, patch_key: u64) -> Record<'a> {
        let cache = &self.builder.cache;
        match self.patches[get_patch_index(patch_key)] {
            Patch::Entry { key, value } => {
                Record { key: cache.get_bytes(key), value: cache.get_bytes(value), ..record }
            }
            Patch::Value(value) => Record { value: cache.get_bytes(value), ..record },
            Patch::Next(next) => Record { next, ..record },
            Patch::Free { next_free_slot } => Record::new_keyless(next_free_slot),
        }
    }

    /// Appends the records of the leaf with `slots` to `leaf_bytes`. `patch_keys` are those of that leaf.
    fn encode_leaf(&mut self, slots: Range<Slot>, patch_keys: &[u64]) {
        let records = &self.builder.state.records;
        let (start, mut next_slot) = (self.delta.leaf_bytes.len(), slots.start);
        for slot_keys in patch_keys.chunk_by(|&left, &right| get_patch_slot(left) == get_patch_slot(right)) {
            let slot = get_patch_slot(slot_keys[0]);
            let is_committed = slot < records.get_slot_count();
            let record = if is_committed { records.get_record(slot) } else { Record::new_keyless(SENTINEL) };
            let record = slot_keys.iter().fold(record, |record, &key| self.patch_record(record, key));
            self.delta.leaf_bytes.extend_from_slice(records.get_encoded_run(next_slot..slot));
            record.encode_into(&mut self.delta.leaf_bytes);
            self.delta.changed_slots.push(slot);
            next_slot = slot + 1;
        }
        self.delta.leaf_bytes.extend_from_slice(records.get_encoded_run(next_slot..slots.end));
        self.delta.leaves.push((slots, start..self.delta.leaf_bytes.len()));
    }

    fn prefetch_leaves(&self, leaves: &[(Range<Slot>, &[u64])]) {
        let OverlayBuilder { state, cache, .. } = self.builder;
        let patch_indexes = leaves.iter().flat_map(|(_, keys)| keys.iter().copied().map(get_patch_index));
        patch_indexes.clone().for_each(|index| prefetch_index(&self.patches, index));
        state.records.prefetch_runs(leaves.iter().map(|(slots, _)| slots.clone()));
        patch_indexes.for_each(|index| match self.patches[index] {
            Patch::Entry { key, value } => {
                [key, value].into_iter().for_each(|span| cache.prefetch_bytes(span))
            }
            Patch::Value(value) => cache.prefetch_bytes(value),
            Patch::Next(_) | Patch::Free { .. } => {}
        });
    }

    fn encode_leaves(&mut self) {
        let mut patch_keys = std::mem::take(&mut self.patch_keys);
        patch_keys.sort_unstable();
        let get_leaf_index = |patch_key| get_patch_slot(patch_key) / LEAF_SLOTS;
        let leaves: Vec<(Range<Slot>, &[u64])> = patch_keys
            .chunk_by(|&left, &right| get_leaf_index(left) == get_leaf_index(right))
            .map(|keys| (self.delta.layout.get_slots(get_leaf_index(keys[0]), LEAF_SLOTS), keys))
            .collect();
        self.delta.changed_slots.reserve(patch_keys.len());
        self.delta.leaves.reserve(leaves.len());
        self.delta.leaf_bytes.reserve(leaves.len() * EXPECTED_LEAF_BYTES);
        for batch in leaves.chunks(PREFETCH_BATCH_LENGTH) {
            self.prefetch_leaves(batch);
            batch.iter().for_each(|(slots, keys)| self.encode_leaf(slots.clone(), keys));
        }
    }
}

impl Delta {
    pub fn from_builder(builder: &OverlayBuilder) -> Self {
        let state = builder.state;
        let insertion_count = builder.insertions.len();
        let delta = Self {
            layout: state.layout,
            root: state.get_root(),
            nodes: Vec::new(),
            deleted_keys: Vec::with_capacity(insertion_count),
            inserted_keys: Vec::with_capacity(insertion_count),
            links: Vec::with_capacity(3 * insertion_count),
            changed_slots: Vec::new(),
            leaves: Vec::new(),
            leaf_bytes: Vec::new(),
        };
        let patch_count = builder.cache.get_entries().len() + 2 * insertion_count;
        let (patches, patch_keys) = (Vec::with_capacity(patch_count), Vec::with_capacity(patch_count));
        let mut draft = Draft { builder, delta, patches, patch_keys };
        draft.collect_changes();
        let deletion_links = draft.unlink_deletions();
        draft.link_insertions(&deletion_links);
        draft.free_slots();
        draft.encode_leaves();
        let mut delta = draft.delta;
        if !delta.leaves.is_empty() {
            delta.hash_nodes(state);
        }
        delta
    }

    fn hash_nodes(&mut self, state: &State) {
        let hashes = hash_messages(self.leaves.iter().map(|(_, range)| &self.leaf_bytes[range.clone()]));
        let leaves = self.leaves.iter().map(|(slots, _)| slots.start / LEAF_SLOTS).zip(hashes);
        self.nodes = state.tree.compute_changed_nodes(self.layout, leaves.collect());
        self.root = self.layout.compute_root(self.nodes[self.layout.get_top_level()][0].1);
    }
}
