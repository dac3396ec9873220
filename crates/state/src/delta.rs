//! Turns the writes of a block into new leaves and tree nodes, without changing the state.
//!
//! Slot allocation is part of the protocol. Deleted slots are pushed on the free list in descending
//! order. Then each new key, in ascending order, pops a slot, or appends one if the list is empty.
//! Only the net effect of a block counts: a key that it deletes and writes again keeps its slot.

use std::ops::Range;
use std::sync::OnceLock;

use hashbrown::HashMap;
use jonquil_types::Hash;
use prefetch_index::prefetch_index;

use crate::entry_cache::{EntryCache, Origin};
use crate::index::{KeyHash, Link};
use crate::leaves::{LeafBatch, Patch, PatchList};
use crate::pages::{LOOKAHEAD_DISTANCE, iter_with_lookahead, prefetch_bytes};
use crate::parallel::{map_parts, run_both, sort_items};
use crate::record::{SENTINEL, Slot, build_sort_prefix};
use crate::slot_view::{DeltaIndex, SlotView};
use crate::tree::{FamilyBatch, Layout, compute_changed_families};

/// New or deleted keys whose neighbors are found together; the records that one pass reads fit in the second-level cache.
const SEARCH_BATCH_LENGTH: usize = 1024;

/// Everything that `State::apply_overlay` copies, and that the delta of a descendant reads until then.
pub(crate) struct Delta {
    pub layout: Layout,
    pub root: Hash,
    /// The changed families of each level.
    pub families: Vec<Vec<FamilyBatch>>,
    pub deleted_keys: Vec<(KeyHash, Slot)>,
    /// For each of `deleted_keys`, the link between the remaining entries before and after it.
    pub deletion_links: Vec<Link>,
    /// In ascending order of key.
    pub inserted_keys: Vec<(KeyHash, Slot)>,
    /// The range of each of `inserted_keys` in `key_bytes`.
    pub key_spans: Vec<Range<u32>>,
    key_bytes: Vec<u8>,
    pub insertion_runs: Vec<InsertionRun>,
    /// The new links of the key list. For one `next`, the last is final.
    pub links: Vec<Link>,
    /// The batches are in ascending order.
    pub leaf_batches: Vec<LeafBatch>,
    /// The first child builds it, so a replay needs none.
    pub index: OnceLock<DeltaIndex>,
}

/// A link between entries that remain, and the range of `Delta::inserted_keys` that splits it.
#[derive(Clone, Copy)]
pub(crate) struct InsertionRun {
    pub link: Link,
    pub start: u32,
    pub end: u32,
}

/// A key that a block writes or deletes.
#[derive(Clone, Copy)]
pub(crate) struct Change<'a> {
    pub key: &'a [u8],
    pub hash: KeyHash,
    pub origin: Origin,
    /// `None` deletes the key, which the parent has.
    pub value: Option<&'a [u8]>,
}

/// A delta whose links are being resolved.
struct Draft<'a> {
    parent: &'a SlotView<'a>,
    delta: Delta,
    patches: PatchList<'a>,
}

/// The index of a new key, with the link of the parent's key list that it splits.
type Insertion = (usize, Link);

/// For each deleted slot, the link between the remaining entries before and after it.
struct DeletionLinks {
    indexes: HashMap<Slot, u32>,
    links: Vec<Link>,
}

pub(crate) fn iter_changes(cache: &EntryCache) -> impl Iterator<Item = Change<'_>> + Clone {
    cache.get_entries().iter().filter(|entry| entry.is_changed()).map(|entry| Change {
        key: cache.get_key(entry),
        hash: entry.hash,
        origin: entry.origin,
        value: entry.is_present().then(|| cache.get_bytes(entry.value)),
    })
}

/// Returns the new keys in ascending order.
fn locate_insertions(parent: &SlotView, changes: &[Change]) -> Vec<Insertion> {
    let keys = changes.iter().map(|change| change.key).enumerate();
    let mut items: Vec<_> = keys.map(|(index, key)| (build_sort_prefix::<3>(key), key, index)).collect();
    sort_items(&mut items);
    let locate_batch = |items: &[(_, &[u8], usize)]| {
        let keys: Vec<&[u8]> = items.iter().map(|(_, key, _)| *key).collect();
        keys.iter().for_each(|key| prefetch_index(key, 0));
        Vec::from_iter(items.iter().map(|(.., index)| *index).zip(parent.find_links(&keys)))
    };
    map_parts(&items, SEARCH_BATCH_LENGTH, |_, _| false, locate_batch).concat()
}

impl DeletionLinks {
    fn get_link(&self, slot: Slot) -> Option<Link> {
        self.indexes.get(&slot).map(|&index| self.links[index as usize])
    }
}

impl<'a> Draft<'a> {
    fn push_link(&mut self, link: Link) {
        self.patches.push_patch(link.previous, Patch::Next(link.next));
        self.delta.links.push(link);
    }

    fn push_change(&mut self, slot: Slot, change: &Change<'a>) {
        match change.value {
            Some(value) => self.patches.push_patch(slot, Patch::Value(value)),
            None => self.delta.deleted_keys.push((change.hash, slot)),
        }
    }

    /// Patches the parent's entries that were written, and lists those that were deleted.
    fn collect_changes(&mut self, changes: impl Iterator<Item = Change<'a>>) {
        let mut unresolved = Vec::new();
        for change in changes {
            match change.origin {
                Origin::Absent => {}
                Origin::Slot(slot) => self.push_change(slot, &change),
                Origin::InsertedAt(height) => unresolved.push((height, change)),
            }
        }
        for ((height, change), (later_height, later_change)) in iter_with_lookahead(&unresolved) {
            self.parent.prefetch_inserted_slot(*later_height, later_change.hash);
            self.push_change(self.parent.get_inserted_slot(*height, change.key, change.hash), change);
        }
        self.delta.deleted_keys.sort_unstable_by_key(|(_, slot)| *slot);
    }

    fn unlink_deletions(&mut self) -> DeletionLinks {
        let (parent, deleted_keys) = (self.parent, &self.delta.deleted_keys);
        let indexes: HashMap<Slot, u32> = deleted_keys.iter().map(|(_, slot)| *slot).zip(0..).collect();
        let read_neighbors = |keys: &[(KeyHash, Slot)]| {
            let links = parent.list_neighbors(&Vec::from_iter(keys.iter().map(|&(_, slot)| slot)));
            let classify_link =
                |link: Link| (link, !indexes.contains_key(&link.previous), indexes.get(&link.next).copied());
            Vec::from_iter(links.into_iter().map(classify_link))
        };
        // Each is the parent's link, whether it starts a run of deletions, and the next deletion of its run.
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
            let next_free_slot = self.parent.get_record(layout.first_free_slot).next;
            std::mem::replace(&mut layout.first_free_slot, next_free_slot)
        } else {
            let slot_count = layout.slot_count.checked_add(1).expect("memory holds fewer than 2^32 slots");
            std::mem::replace(&mut layout.slot_count, slot_count)
        }
    }

    /// Gives each new key a slot and links it into the key list.
    fn link_insertions(
        &mut self,
        changes: &[Change<'a>],
        mut insertions: Vec<Insertion>,
        deletion_links: &DeletionLinks,
    ) {
        for (_, link) in &mut insertions {
            *link = deletion_links
                .get_link(link.previous)
                .or_else(|| deletion_links.get_link(link.next))
                .unwrap_or(*link);
        }
        let mut later_insertions = iter_with_lookahead(&insertions).skip(LOOKAHEAD_DISTANCE);
        self.delta.key_bytes.reserve(changes.iter().map(|change| change.key.len()).sum());
        for run in insertions.chunk_by(|left, right| left.1 == right.1) {
            let (link @ Link { mut previous, next }, start) =
                (run[0].1, self.delta.inserted_keys.len() as u32);
            self.delta.insertion_runs.push(InsertionRun { link, start, end: start + run.len() as u32 });
            for change in run.iter().map(|(index, _)| &changes[*index]) {
                if let Some(((index, _), (later_index, _))) = later_insertions.next() {
                    prefetch_index(changes, *later_index);
                    prefetch_bytes(changes[*index].key);
                }
                let key_start = self.delta.key_bytes.len() as u32;
                self.delta.key_bytes.extend_from_slice(change.key);
                self.delta.key_spans.push(key_start..self.delta.key_bytes.len() as u32);
                let slot = self.allocate_slot();
                self.delta.inserted_keys.push((change.hash, slot));
                self.patches.push_patch(slot, Patch::Key(change.key));
                self.push_change(slot, change);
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
    #[inline]
    pub fn get_inserted_key(&self, span: &Range<u32>) -> &[u8] {
        &self.key_bytes[span.start as usize..span.end as usize]
    }

    /// `changes` have distinct keys, and about `change_count` items.
    pub fn from_changes<'a>(
        parent: &'a SlotView<'a>,
        changes: impl Iterator<Item = Change<'a>> + Clone + Send,
        change_count: usize,
    ) -> Self {
        let delta = Self {
            layout: parent.layout,
            root: parent.root,
            families: Vec::new(),
            deleted_keys: Vec::with_capacity(change_count / 2),
            deletion_links: Vec::new(),
            inserted_keys: Vec::with_capacity(change_count / 2),
            key_spans: Vec::with_capacity(change_count / 2),
            key_bytes: Vec::new(),
            insertion_runs: Vec::with_capacity(change_count / 2),
            links: Vec::with_capacity(change_count),
            leaf_batches: Vec::new(),
            index: OnceLock::new(),
        };
        let mut new_keys = Vec::with_capacity(change_count / 2);
        let mut draft = Draft { parent, delta, patches: PatchList::with_capacity(2 * change_count) };
        let old_changes = changes.clone();
        let unlink_deletions = || {
            draft.collect_changes(old_changes);
            draft.unlink_deletions()
        };
        let locate_new_keys = || {
            new_keys.extend(changes.filter(|change| change.origin == Origin::Absent));
            locate_insertions(parent, &new_keys)
        };
        let (deletion_links, insertions) = run_both(unlink_deletions, locate_new_keys);
        draft.link_insertions(&new_keys, insertions, &deletion_links);
        draft.free_slots();
        let Draft { mut delta, patches, .. } = draft;
        let (leaf_batches, leaves) = patches.build_leaves(parent);
        if !leaves.is_empty() {
            let list_families = |level, indexes: &[u32]| parent.list_families(level, indexes);
            let (families, top) = compute_changed_families(delta.layout, leaves, list_families);
            (delta.families, delta.root) = (families, delta.layout.compute_root(top));
        }
        Self { leaf_batches, deletion_links: deletion_links.links, ..delta }
    }
}
