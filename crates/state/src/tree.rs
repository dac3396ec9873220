//! The dense Merkle tree over the slots.
//!
//! A leaf (level 0) is SHA-256 of the records of `LEAF_SLOTS` consecutive slots. A parent is SHA-256
//! of `ARITY` children, with zeros for those past the end. The root covers the slot count, which
//! fixes the level and the index of every hash, so leaves and parents need no domain tag.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Hash, hash_parts, hash_value};

use crate::pages::{PAGE_SLOTS, PagedArray, RecordArray};
use crate::record::Slot;

const ARITY: u32 = 4;
pub(crate) const LEAF_SLOTS: u32 = 4;
/// A snapshot chunk is the subtree of one node at this level.
pub(crate) const CHUNK_LEVEL: usize = 6;
pub(crate) const CHUNK_SLOTS: u32 = LEAF_SLOTS * ARITY.pow(CHUNK_LEVEL as u32);
const _: () = assert!(PAGE_SLOTS.is_multiple_of(LEAF_SLOTS as usize));
const _: () = assert!((CHUNK_SLOTS as usize).is_multiple_of(PAGE_SLOTS));

/// A node's index in its level, and its hash.
pub(crate) type Node = (u32, Hash);

/// The state of the slot allocator. The root covers it, so a restored state allocates identically.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Layout {
    pub slot_count: u32,
    pub first_free_slot: Slot,
}

#[derive(Clone, Default)]
pub(crate) struct Tree {
    levels: Vec<PagedArray<Hash>>,
}

impl Layout {
    pub fn get_width(self, level: usize) -> u32 {
        u64::from(self.slot_count).div_ceil(u64::from(LEAF_SLOTS) * u64::from(ARITY).pow(level as u32)) as u32
    }

    /// Returns the lowest level with a single node that is not below `CHUNK_LEVEL`.
    pub fn get_top_level(self) -> usize {
        (CHUNK_LEVEL..).find(|&level| self.get_width(level) <= 1).expect("widths decrease to 1")
    }

    /// Returns the slots of the `index`th run of `run_length` slots; empty if it is past the end.
    pub fn get_slots(self, index: u32, run_length: u32) -> Range<Slot> {
        let start = index.saturating_mul(run_length).min(self.slot_count);
        start..start.saturating_add(run_length).min(self.slot_count)
    }

    pub fn compute_root(self, top: Hash) -> Hash {
        hash_value("state", &(self, top))
    }

    /// Returns the index and the children of each parent of `nodes`, which are at `level` in ascending
    /// order. The prover and the verifier share it, so that they visit siblings in the same order.
    fn gather_children(
        self,
        level: usize,
        nodes: &[Node],
        mut get_sibling: impl FnMut(usize, u32) -> Option<Hash>,
    ) -> Option<Vec<(u32, [[u8; 32]; ARITY as usize])>> {
        let width = self.get_width(level);
        let mut families = Vec::with_capacity(nodes.len());
        for mut known in nodes.chunk_by(|left, right| left.0 / ARITY == right.0 / ARITY) {
            let parent = known[0].0 / ARITY;
            let mut children = [[0; 32]; ARITY as usize];
            for (child, index) in children.iter_mut().zip(parent * ARITY..width) {
                *child = match known.split_first() {
                    Some((node, rest)) if node.0 == index => {
                        known = rest;
                        node.1.0
                    }
                    _ => get_sibling(level, index)?.0,
                };
            }
            families.push((parent, children));
        }
        Some(families)
    }

    /// Returns `nodes`, which are at `levels.start`, and their ancestors up to `levels.end`, level by
    /// level. Returns `None` unless `nodes` are non-empty, strictly ascending and in range, and
    /// `get_sibling(level, index)` supplies every other child.
    pub fn compute_ancestors(
        self,
        levels: Range<usize>,
        nodes: Vec<Node>,
        mut get_sibling: impl FnMut(usize, u32) -> Option<Hash>,
    ) -> Option<Vec<Vec<Node>>> {
        if !nodes.is_sorted_by(|left, right| left.0 < right.0)
            || nodes.last()?.0 >= self.get_width(levels.start)
        {
            return None;
        }
        let mut ancestors = vec![nodes];
        for level in levels {
            // Gathering in a pass of its own lets the processor overlap the cache misses.
            let families = self.gather_children(level, ancestors.last()?, &mut get_sibling)?;
            let parents =
                families.iter().map(|(index, children)| (*index, hash_parts(&[children.as_flattened()])));
            ancestors.push(parents.collect());
        }
        Some(ancestors)
    }

    /// Whether `siblings` prove `nodes`, which are at `level`, under `root`.
    pub fn verify_nodes(self, root: Hash, level: usize, nodes: Vec<Node>, siblings: &[Hash]) -> bool {
        let mut siblings = siblings.iter().copied();
        let ancestors = self.compute_ancestors(level..self.get_top_level(), nodes, |_, _| siblings.next());
        let top = ancestors.and_then(|mut ancestors| ancestors.pop()?.pop());
        top.is_some_and(|(_, top)| self.compute_root(top) == root) && siblings.next().is_none()
    }
}

/// Returns every leaf of `records`, numbered from `first_index`.
pub(crate) fn hash_leaves(records: &RecordArray, first_index: u32) -> Vec<Node> {
    let slot_count = records.get_slot_count();
    let runs =
        (0..slot_count).step_by(LEAF_SLOTS as usize).map(|start| start..slot_count.min(start + LEAF_SLOTS));
    (first_index..).zip(runs.map(|slots| hash_parts(&[records.get_encoded_run(slots)]))).collect()
}

impl Tree {
    /// Builds the tree from all of its leaves.
    pub fn from_leaves(layout: Layout, leaves: Vec<Node>) -> Self {
        let levels = layout.compute_ancestors(0..layout.get_top_level(), leaves, |_, _| None);
        let mut tree = Self::default();
        tree.write_nodes(&levels.expect("the caller supplies every leaf"));
        tree
    }

    pub fn get_node(&self, level: usize, index: u32) -> Hash {
        self.levels[level].get_element(index)
    }

    pub fn compute_root(&self, layout: Layout) -> Hash {
        layout.compute_root(self.get_node(layout.get_top_level(), 0))
    }

    pub fn write_nodes(&mut self, levels: &[Vec<Node>]) {
        self.levels.resize_with(self.levels.len().max(levels.len()), PagedArray::default);
        for (level, nodes) in self.levels.iter_mut().zip(levels) {
            nodes.iter().for_each(|&(index, hash)| level.set_element(index, hash));
        }
    }

    /// Copies the nodes at `CHUNK_LEVEL` and above; the lower levels of the copy are empty.
    pub fn clone_upper_levels(&self) -> Self {
        let mut levels = vec![PagedArray::default(); CHUNK_LEVEL];
        levels.extend_from_slice(&self.levels[CHUNK_LEVEL..]);
        Self { levels }
    }

    /// Returns the siblings that `Layout::verify_nodes` needs for the ascending `indexes` at `level`.
    pub fn collect_siblings(&self, layout: Layout, level: usize, indexes: &[u32]) -> Vec<Hash> {
        let mut siblings = Vec::new();
        let mut nodes: Vec<Node> = indexes.iter().map(|&index| (index, Hash::default())).collect();
        for level in level..layout.get_top_level() {
            let record_sibling = |level, index| {
                siblings.push(self.get_node(level, index));
                Some(Hash::default())
            };
            let families = layout.gather_children(level, &nodes, record_sibling).into_iter().flatten();
            nodes = families.map(|(index, _)| (index, Hash::default())).collect();
        }
        siblings
    }
}
