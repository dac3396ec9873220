//! The state of a block's parent by slot: the committed records and tree below the deltas of the undecided ancestors.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use jonquil_types::{Hash, Height};
use prefetch_index::prefetch_index;

use crate::delta::{Delta, InsertionRun};
use crate::execution::Overlay;
use crate::index::{KeyHash, Link};
use crate::leaves::find_leaf;
use crate::pages::{PREFETCH_BATCH_LENGTH, iter_with_lookahead, prefetch_bytes};
use crate::parallel::run_both;
use crate::record::{Record, SENTINEL, Slot, get_record_length};
use crate::slot_table::SlotTable;
use crate::sparse_map::{SlotMap, join_indexes};
use crate::state::State;
use crate::tree::{Children, FamilyBatch, LEAF_SLOTS, Layout};

/// The maps into the changes of one delta to the key list.
pub(crate) struct DeltaIndex {
    /// By each old slot that is deleted or gets another successor: what replaces its link. The run may be empty.
    changed_links: SlotMap<InsertionRun>,
    previous_slots: SlotMap<Slot>,
    /// Holds each index of `inserted_keys` plus 1, because the table reserves 0.
    insertion_numbers: SlotTable,
}

pub(crate) struct SlotView<'a> {
    state: &'a State,
    /// The parent is first.
    ancestors: Vec<Ancestor<'a>>,
    pub height: Height,
    pub layout: Layout,
    pub root: Hash,
    pub result_hash: Hash,
}

#[derive(Clone, Copy)]
struct Ancestor<'a> {
    delta: &'a Delta,
    index: &'a DeltaIndex,
}

fn index_changed_links(delta: &Delta) -> SlotMap<InsertionRun> {
    let mut links = SlotMap::with_capacity(delta.insertion_runs.len() + 2 * delta.deleted_keys.len());
    for run in &delta.insertion_runs {
        links.find_or_insert(run.link.previous, *run);
    }
    for (&(_, slot), &link) in delta.deleted_keys.iter().zip(&delta.deletion_links) {
        let run = links.find_or_insert(link.previous, InsertionRun { link, start: 0, end: 0 });
        links.find_or_insert(slot, run);
    }
    links
}

impl DeltaIndex {
    fn new(delta: &Delta) -> Self {
        let index_keys = || {
            let mut numbers = SlotTable::with_capacity(delta.inserted_keys.len());
            for ((hash, _), number) in delta.inserted_keys.iter().zip(1..) {
                numbers.insert_slot(hash.fingerprint, number);
            }
            let mut previous_slots = SlotMap::with_capacity(delta.links.len());
            delta
                .links
                .iter()
                .rev()
                .for_each(|link| _ = previous_slots.find_or_insert(link.next, link.previous));
            (numbers, previous_slots)
        };
        let (changed_links, (insertion_numbers, previous_slots)) =
            run_both(|| index_changed_links(delta), index_keys);
        Self { changed_links, previous_slots, insertion_numbers }
    }
}

fn decode_record(leaf: &[u8], slot: Slot) -> Record<'_> {
    Record::decode_trusted((0..slot % LEAF_SLOTS).fold(leaf, |bytes, _| &bytes[get_record_length(bytes)..]))
}

impl Ancestor<'_> {
    /// Turns the result of `KeyIndex::find_links` for `keys` in the state before this ancestor into that in the state
    /// after it, in one pass per dependent memory access.
    fn advance_links(self, keys: &[&[u8]], links: &mut [(Link, bool)]) {
        let (Delta { inserted_keys, key_spans, .. }, changed_links) = (self.delta, &self.index.changed_links);
        let mut runs = Vec::with_capacity(keys.len());
        for (index, ((link, _), (later_link, _))) in iter_with_lookahead(links).enumerate() {
            changed_links.prefetch_slot(later_link.previous);
            if let Some(run) = changed_links.find_value(link.previous) {
                prefetch_index(key_spans, run.end.saturating_sub(1) as usize);
                prefetch_index(inserted_keys, run.end.saturating_sub(1) as usize);
                runs.push((index, run));
            }
        }
        for (&(index, InsertionRun { link, start, end }), (_, later_run)) in iter_with_lookahead(&runs) {
            if let Some(span) = key_spans[..later_run.end as usize].last() {
                prefetch_bytes(self.delta.get_inserted_key(span));
            }
            let (slots, spans) =
                (&inserted_keys[start as usize..end as usize], &key_spans[start as usize..end as usize]);
            let compare_key = |span: &_| self.delta.get_inserted_key(span).cmp(keys[index]);
            // Sequences and order IDs ascend, so most keys follow the whole run.
            let position = match spans.last().map(compare_key) {
                None | Some(Ordering::Less) => Err(spans.len()),
                _ => spans.binary_search_by(compare_key),
            };
            let (Ok(offset) | Err(offset), (old_link, was_present)) = (position, links[index]);
            let previous = slots[..offset].last().map_or(link.previous, |(_, slot)| *slot);
            links[index] = match slots.get(offset) {
                Some(&(_, next)) => (Link { previous, next }, position.is_ok()),
                None => (Link { previous, next: link.next }, was_present && link.next == old_link.next),
            };
        }
    }
}

impl<'a> SlotView<'a> {
    /// `ancestors` lead from the parent down to a child of `state`.
    pub fn new(state: &'a State, ancestors: &'a [Arc<Overlay>]) -> Self {
        let (height, layout, root, result_hash) = match ancestors.first() {
            Some(parent) => {
                (parent.height, parent.delta.layout, parent.delta.root, parent.decision.result_hash)
            }
            None => (state.get_height(), state.layout, state.get_root(), state.result_hash),
        };
        let deltas = ancestors.iter().map(|overlay| &overlay.delta);
        let ancestors =
            deltas.map(|delta| Ancestor { delta, index: delta.index.get_or_init(|| DeltaIndex::new(delta)) });
        Self { state, ancestors: ancestors.collect(), height, layout, root, result_hash }
    }

    /// Passes the leaf at each of the ascending `indexes` to `visit_leaf`, with its offset in them. A leaf past the end
    /// has no bytes. `prefetch_offsets` first gets the offsets of each prefetched group.
    pub fn visit_leaves(
        &self,
        indexes: &[u32],
        mut prefetch_offsets: impl FnMut(Range<usize>),
        mut visit_leaf: impl FnMut(usize, &'a [u8]),
    ) {
        let records = &self.state.records;
        let found = join_indexes(indexes, self.ancestors.iter().rev().map(|it| &it.delta.leaf_batches[..]));
        let mut leaves = [&[][..]; PREFETCH_BATCH_LENGTH];
        for start in (0..indexes.len()).step_by(PREFETCH_BATCH_LENGTH) {
            let offsets = start..indexes.len().min(start + PREFETCH_BATCH_LENGTH);
            indexes[offsets.clone()].iter().for_each(|index| records.prefetch_header(index * LEAF_SLOTS));
            prefetch_offsets(offsets.clone());
            for (leaf, offset) in leaves.iter_mut().zip(offsets.clone()) {
                let first_slot = indexes[offset] * LEAF_SLOTS;
                *leaf = match found[offset] {
                    (Some(batch), leaf_offset) => batch.get_leaf(leaf_offset),
                    (None, _) => records.get_encoded_run(first_slot..first_slot + LEAF_SLOTS),
                };
                prefetch_bytes(leaf);
            }
            offsets.zip(leaves).for_each(|(offset, leaf)| visit_leaf(offset, leaf));
        }
    }

    pub fn get_record(&self, slot: Slot) -> Record<'a> {
        let find_leaf = |ancestor: &Ancestor<'a>| find_leaf(&ancestor.delta.leaf_batches, slot / LEAF_SLOTS);
        let changed_leaf = self.ancestors.iter().find_map(find_leaf);
        changed_leaf.map_or_else(|| self.state.records.get_record(slot), |leaf| decode_record(leaf, slot))
    }

    /// Returns the family of each of the ascending `parents` at `level`, unless that is past the end.
    pub fn list_families(&self, level: usize, parents: &[u32]) -> Vec<Option<&'a Children>> {
        let lists = self.ancestors.iter().rev().filter_map(|it| Some(&it.delta.families.get(level)?[..]));
        let read_family = |(found, parent): ((Option<&'a FamilyBatch>, usize), &u32)| match found {
            (Some(batch), offset) => Some(&batch.families[offset]),
            (None, _) => self.state.tree.get_children(level, *parent),
        };
        join_indexes(parents, lists).into_iter().zip(parents).map(read_family).collect()
    }

    /// Returns the slots before and after each of the ascending `slots` in the key list.
    pub fn list_neighbors(&self, slots: &[Slot]) -> Vec<Link> {
        let (index, mut links) = (&self.state.index, Vec::with_capacity(slots.len()));
        let groups = Vec::from_iter(slots.chunk_by(|left, right| left / LEAF_SLOTS == right / LEAF_SLOTS));
        let prefetch_groups = |offsets: Range<usize>| {
            for &slot in groups[offsets].iter().copied().flatten() {
                index.prefetch_previous(slot);
                self.ancestors.iter().for_each(|it| it.index.previous_slots.prefetch_slot(slot));
            }
        };
        let read_links = |offset: usize, leaf| {
            for &slot in groups[offset] {
                let previous = self.ancestors.iter().find_map(|it| it.index.previous_slots.find_value(slot));
                let previous = previous.unwrap_or_else(|| index.get_previous(slot));
                links.push(Link { previous, next: decode_record(leaf, slot).next });
            }
        };
        self.visit_leaves(
            &Vec::from_iter(groups.iter().map(|it| it[0] / LEAF_SLOTS)),
            prefetch_groups,
            read_links,
        );
        links
    }

    /// As `KeyIndex::find_links`. It searches the committed key list, and then follows the changes of each ancestor.
    fn search_keys(&self, keys: &[&[u8]]) -> Vec<(Link, bool)> {
        let mut links = self.state.index.find_links(&self.state.records, keys);
        self.ancestors.iter().rev().for_each(|ancestor| ancestor.advance_links(keys, &mut links));
        links
    }

    /// Returns the link that each of the ascending, absent `keys` would split.
    pub fn find_links(&self, keys: &[&[u8]]) -> impl Iterator<Item = Link> {
        self.search_keys(keys).into_iter().zip(keys).map(|((link, is_present), key)| {
            assert!(!is_present, "the inserted key {key:02x?} is already present");
            link
        })
    }

    /// Returns the records whose keys are at least `start`, in ascending order.
    pub fn iter_records(&self, start: &[u8]) -> impl Iterator<Item = (Slot, Record<'a>)> {
        let read_slot = |slot| (slot != SENTINEL).then(|| (slot, self.get_record(slot)));
        std::iter::successors(read_slot(self.search_keys(&[start])[0].0.next), move |(_, it)| {
            read_slot(it.next)
        })
    }

    /// Returns the undecided ancestor with the low bits `height`.
    #[inline]
    fn find_ancestor(&self, height: u32) -> Option<&Ancestor<'a>> {
        self.ancestors.get((self.height.0 as u32).wrapping_sub(height) as usize)
    }

    pub fn prefetch_inserted_slot(&self, height: u32, hash: KeyHash) {
        match self.find_ancestor(height) {
            Some(ancestor) => ancestor.index.insertion_numbers.prefetch_bucket(hash.fingerprint),
            None => self.state.index.prefetch_bucket(hash),
        }
    }

    /// Returns the slot of a `key` with `Origin::InsertedAt(height)`.
    pub fn get_inserted_slot(&self, height: u32, key: &[u8], hash: KeyHash) -> Slot {
        match self.find_ancestor(height) {
            Some(Ancestor { delta, index }) => {
                let is_match = |number| delta.get_inserted_key(&delta.key_spans[number as usize - 1]) == key;
                delta.inserted_keys[index.insertion_numbers.get_slot(hash.fingerprint, is_match) as usize - 1]
                    .1
            }
            None => self.state.index.get_slot(&self.state.records, key, hash),
        }
    }
}
