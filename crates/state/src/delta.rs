//! Turns the writes of a block into new leaves and tree nodes, without changing the state.
//!
//! Slot allocation is part of the protocol. Deleted slots are pushed on the free list in descending
//! order. Then each new key, in ascending order, pops a slot, or appends one if the list is empty.
//! Only the net effect of a block counts: a key that it deletes and writes again keeps its slot.

use hashbrown::HashMap;
use jonquil_types::Hash;
use prefetch_index::prefetch_index;

use crate::entry_cache::{Entry, EntryCache, Status};
use crate::index::{KeyHash, Link};
use crate::leaves::{LeafBatch, Patch, PatchList};
use crate::parallel::{map_parts, run_both, sort_items};
use crate::record::{SENTINEL, Slot, build_sort_prefix};
use crate::state::State;
use crate::tree::{Layout, Node};

/// New or deleted keys whose neighbors are found together; the records that one pass reads fit in the second-level cache.
const SEARCH_BATCH_LENGTH: usize = 1024;

/// Everything that `State::apply_overlay` copies.
pub(crate) struct Delta {
    pub layout: Layout,
    pub root: Hash,
    /// The changed nodes of each level.
    pub nodes: Vec<Vec<Node>>,
    pub deleted_keys: Vec<(KeyHash, Slot)>,
    pub inserted_keys: Vec<(KeyHash, Slot)>,
    /// The new links of the key list. For one `next`, the last is final.
    pub links: Vec<Link>,
    /// The batches are in ascending order.
    pub leaf_batches: Vec<LeafBatch>,
}

/// A delta whose links are being resolved.
struct Draft<'a> {
    state: &'a State,
    cache: &'a EntryCache,
    delta: Delta,
    patches: PatchList,
}

/// A new key, with the link of the committed key list that it splits.
type Insertion<'a> = (&'a Entry, Link);

/// For each deleted slot, the link between the remaining entries before and after it.
struct DeletionLinks {
    indexes: HashMap<Slot, u32>,
    links: Vec<Link>,
}

/// Returns the new keys in ascending order.
fn locate_insertions<'a>(state: &State, cache: &'a EntryCache) -> Vec<Insertion<'a>> {
    let entries = cache.get_entries().iter().enumerate();
    let entries = entries.filter(|(_, entry)| entry.slot.is_none() && entry.status == Status::Written);
    let keys = entries.map(|(index, entry)| (cache.get_key(entry), index));
    let mut items: Vec<_> = keys.map(|(key, index)| (build_sort_prefix::<3>(key), key, index)).collect();
    sort_items(&mut items);
    let locate_batch = |items: &[(_, &[u8], usize)]| {
        let keys: Vec<&[u8]> = items.iter().map(|(_, key, _)| *key).collect();
        keys.iter().for_each(|key| prefetch_index(key, 0));
        let entries = items.iter().map(|(.., index)| &cache.get_entries()[*index]);
        Vec::from_iter(entries.zip(state.index.find_links(&state.records, &keys)))
    };
    map_parts(&items, SEARCH_BATCH_LENGTH, |_, _| false, locate_batch).concat()
}

impl DeletionLinks {
    fn get_link(&self, slot: Slot) -> Option<Link> {
        self.indexes.get(&slot).map(|&index| self.links[index as usize])
    }
}

impl Draft<'_> {
    fn push_link(&mut self, link: Link) {
        self.patches.push_patch(link.previous, Patch::Next(link.next));
        self.delta.links.push(link);
    }

    /// Patches the committed entries that were written, and lists those that were deleted.
    fn collect_changes(&mut self) {
        for entry in self.cache.get_entries() {
            match (entry.slot, entry.status) {
                (Some(slot), Status::Written) => self.patches.push_patch(slot, Patch::Value(entry.value)),
                (Some(slot), Status::Absent) => self.delta.deleted_keys.push((entry.hash, slot)),
                _ => {}
            }
        }
        self.delta.deleted_keys.sort_unstable_by_key(|(_, slot)| *slot);
    }

    fn unlink_deletions(&mut self) -> DeletionLinks {
        let (State { index, records, .. }, deleted_keys) = (self.state, &self.delta.deleted_keys);
        let indexes: HashMap<Slot, u32> = deleted_keys.iter().map(|(_, slot)| *slot).zip(0..).collect();
        let read_neighbors = |keys: &[(KeyHash, Slot)]| {
            keys.iter().for_each(|&(_, slot)| index.prefetch_previous(slot));
            records.prefetch_records(keys.iter().map(|&(_, slot)| slot));
            let read_link =
                |slot| Link { previous: index.get_previous(slot), next: records.get_record(slot).next };
            let links = keys.iter().map(|&(_, slot)| read_link(slot));
            let classify_link =
                |link: Link| (link, !indexes.contains_key(&link.previous), indexes.get(&link.next).copied());
            Vec::from_iter(links.map(classify_link))
        };
        // Each is the committed link, whether it starts a run of deletions, and the next deletion of its run.
        let neighbors = map_parts(deleted_keys, SEARCH_BATCH_LENGTH, |_, _| false, read_neighbors).concat();
        let (mut links, mut run) = (Vec::from_iter(neighbors.iter().map(|(link, ..)| *link)), Vec::new());
        for first in (0..neighbors.len()).filter(|&index| neighbors[index].1) {
            run.extend(std::iter::successors(Some(first), |&index| {
                neighbors[index].2.map(|next| next as usize)
            }));
            let link = Link { previous: links[first].previous, next: links[run[run.len() - 1]].next };
            run.drain(..).for_each(|index| links[index] = link);
            self.push_link(link);
        }
        DeletionLinks { indexes, links }
    }

    fn allocate_slot(&mut self) -> Slot {
        let layout = &mut self.delta.layout;
        if let Some(&(_, slot)) = self.delta.deleted_keys.get(self.delta.inserted_keys.len()) {
            slot
        } else if layout.first_free_slot != SENTINEL {
            let next_free_slot = self.state.records.get_record(layout.first_free_slot).next;
            std::mem::replace(&mut layout.first_free_slot, next_free_slot)
        } else {
            let slot_count = layout.slot_count.checked_add(1).expect("memory holds fewer than 2^32 slots");
            std::mem::replace(&mut layout.slot_count, slot_count)
        }
    }

    /// Gives each new key a slot and links it into the key list.
    fn link_insertions(&mut self, mut insertions: Vec<Insertion>, deletion_links: &DeletionLinks) {
        for (_, link) in &mut insertions {
            *link = deletion_links
                .get_link(link.previous)
                .or_else(|| deletion_links.get_link(link.next))
                .unwrap_or(*link);
        }
        for run in insertions.chunk_by(|left, right| left.1 == right.1) {
            let Link { mut previous, next } = run[0].1;
            for (entry, _) in run {
                let slot = self.allocate_slot();
                self.delta.inserted_keys.push((entry.hash, slot));
                self.patches.push_patch(slot, Patch::Entry { key: entry.key, value: entry.value });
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
            self.patches.push_patch(slot, Patch::Free { next_free_slot });
        }
    }
}

impl Delta {
    pub fn from_writes(state: &State, cache: &EntryCache) -> Self {
        let entry_count = cache.get_entries().len();
        let delta = Self {
            layout: state.layout,
            root: state.get_root(),
            nodes: Vec::new(),
            deleted_keys: Vec::with_capacity(entry_count / 2),
            inserted_keys: Vec::with_capacity(entry_count / 2),
            links: Vec::with_capacity(entry_count),
            leaf_batches: Vec::new(),
        };
        let patches = PatchList::with_capacity(2 * entry_count);
        let mut draft = Draft { state, cache, delta, patches };
        let unlink_deletions = || {
            draft.collect_changes();
            draft.unlink_deletions()
        };
        let (deletion_links, insertions) = run_both(unlink_deletions, || locate_insertions(state, cache));
        draft.link_insertions(insertions, &deletion_links);
        draft.free_slots();
        let Draft { mut delta, patches, .. } = draft;
        let (leaf_batches, leaves) = patches.build_leaves(state, cache, delta.layout);
        if !leaves.is_empty() {
            delta.nodes = state.tree.compute_changed_nodes(delta.layout, leaves);
            delta.root = delta.layout.compute_root(delta.nodes[delta.layout.get_top_level()][0].1);
        }
        Self { leaf_batches, ..delta }
    }
}
