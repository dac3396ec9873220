//! The dense Merkle tree over the slots.
//!
//! A leaf (level 0) is SHA-256 of the records of `LEAF_SLOTS` consecutive slots. A parent is SHA-256
//! of `ARITY` children, with zeros for those past the end. The root covers the slot count, which
//! fixes the level and the index of every hash, so leaves and parents need no domain tag.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Hash, hash_messages, hash_value};
use prefetch_index::prefetch_index;

use crate::pages::{PAGE_SLOTS, PagedArray, RecordArray, iter_with_lookahead};
use crate::parallel::map_parts;
use crate::record::Slot;

const ARITY: u32 = 4;
pub(crate) const LEAF_SLOTS: u32 = 4;
/// A snapshot chunk is the subtree of one node at this level.
pub(crate) const CHUNK_LEVEL: usize = 6;
pub(crate) const CHUNK_SLOTS: u32 = LEAF_SLOTS * ARITY.pow(CHUNK_LEVEL as u32);
const _: () = assert!(PAGE_SLOTS.is_multiple_of(LEAF_SLOTS as usize));
const _: () = assert!((CHUNK_SLOTS as usize).is_multiple_of(PAGE_SLOTS));

/// Parents that are gathered and then hashed together; they fit in the first-level cache.
const HASH_BATCH_LENGTH: usize = 64;
/// Changed nodes of one level whose parents one thread computes together.
const NODE_BATCH_LENGTH: usize = 1024;

/// A node's index in its level, and its hash.
pub(crate) type Node = (u32, Hash);

/// The state of the slot allocator. The root covers it, so a restored state allocates identically.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Layout {
    pub slot_count: u32,
    pub first_free_slot: Slot,
}

/// The children of one parent, which are its hash input. They fill two cache lines.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Children([[u8; 32]; ARITY as usize]);

#[derive(Clone, Default)]
pub(crate) struct Tree {
    /// The nodes of each level, by the index of their parent.
    levels: Vec<PagedArray<Children>>,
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
    ) -> Option<Vec<(u32, Children)>> {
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
            families.push((parent, Children(children)));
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
            let families = self.gather_children(level, ancestors.last()?, &mut get_sibling)?;
            ancestors.push(hash_parents(&families).collect());
        }
        Some(ancestors)
    }

    /// As `Tree::collect_siblings`, with the nodes of `get_node(level, index)`.
    pub fn collect_siblings(
        self,
        level: usize,
        indexes: &[u32],
        get_node: impl Fn(usize, u32) -> Hash,
    ) -> Vec<Hash> {
        let mut siblings = Vec::new();
        let mut nodes: Vec<Node> = indexes.iter().map(|&index| (index, Hash::default())).collect();
        for level in level..self.get_top_level() {
            let record_sibling = |level, index| {
                siblings.push(get_node(level, index));
                Some(Hash::default())
            };
            let families = self.gather_children(level, &nodes, record_sibling).into_iter().flatten();
            nodes = families.map(|(index, _)| (index, Hash::default())).collect();
        }
        siblings
    }

    /// Whether `siblings` prove `nodes`, which are at `level`, under `root`.
    pub fn verify_nodes(self, root: Hash, level: usize, nodes: Vec<Node>, siblings: &[Hash]) -> bool {
        let mut siblings = siblings.iter().copied();
        let ancestors = self.compute_ancestors(level..self.get_top_level(), nodes, |_, _| siblings.next());
        let top = ancestors.and_then(|mut ancestors| ancestors.pop()?.pop());
        top.is_some_and(|(_, top)| self.compute_root(top) == root) && siblings.next().is_none()
    }
}

fn hash_parents(families: &[(u32, Children)]) -> impl Iterator<Item = Node> {
    let hashes = hash_messages(families.iter().map(|(_, children)| children.0.as_flattened()));
    families.iter().map(|(index, _)| *index).zip(hashes)
}

/// Returns every leaf of `records`, numbered from `first_index`.
pub(crate) fn hash_leaves(records: &RecordArray, first_index: u32) -> Vec<Node> {
    let slot_count = records.get_slot_count();
    let runs =
        (0..slot_count).step_by(LEAF_SLOTS as usize).map(|start| start..slot_count.min(start + LEAF_SLOTS));
    (first_index..).zip(hash_messages(runs.map(|slots| records.get_encoded_run(slots)))).collect()
}

impl Tree {
    /// Builds the tree from all of its leaves.
    pub fn from_leaves(layout: Layout, leaves: Vec<Node>) -> Self {
        let mut tree = Self::default();
        tree.write_nodes(&tree.compute_changed_nodes(layout, leaves));
        tree
    }

    fn get_children(&self, level: usize, parent: u32) -> Option<&Children> {
        self.levels.get(level)?.get_element(parent)
    }

    pub fn get_node(&self, level: usize, index: u32) -> Hash {
        let children = self.get_children(level, index / ARITY).expect("the node is in range");
        Hash(children.0[(index % ARITY) as usize])
    }

    /// Returns the ascending `leaves`, which include all that are new in `layout`, and their ancestors,
    /// level by level.
    pub fn compute_changed_nodes(&self, layout: Layout, leaves: Vec<Node>) -> Vec<Vec<Node>> {
        let mut levels = vec![leaves];
        for level in 0..layout.get_top_level() {
            let are_siblings = |left: &Node, right: &Node| left.0 / ARITY == right.0 / ARITY;
            let compute_parents = |nodes: &[Node]| self.compute_parents(level, nodes);
            levels.push(map_parts(&levels[level], NODE_BATCH_LENGTH, are_siblings, compute_parents).concat());
        }
        levels
    }

    /// Returns the parents of `nodes`, which replace the stored nodes at `level`.
    fn compute_parents(&self, level: usize, nodes: &[Node]) -> Vec<Node> {
        let mut parents = Vec::with_capacity(nodes.len());
        let mut families: Vec<(u32, Children)> = Vec::with_capacity(nodes.len().min(HASH_BATCH_LENGTH));
        for (&(index, hash), later_node) in iter_with_lookahead(nodes) {
            if let Some(children) = self.get_children(level, later_node.0 / ARITY) {
                prefetch_index(&children.0[..], 0);
                prefetch_index(&children.0[..], 2);
            }
            let parent = index / ARITY;
            if families.last().is_none_or(|family| family.0 != parent) {
                if families.len() == HASH_BATCH_LENGTH {
                    parents.extend(hash_parents(&families));
                    families.clear();
                }
                families.push((parent, self.get_children(level, parent).copied().unwrap_or_default()));
            }
            let (_, children) = families.last_mut().expect("the parent's family was pushed");
            children.0[(index % ARITY) as usize] = hash.0;
        }
        parents.extend(hash_parents(&families));
        parents
    }

    pub fn compute_root(&self, layout: Layout) -> Hash {
        layout.compute_root(self.get_node(layout.get_top_level(), 0))
    }

    pub fn write_nodes(&mut self, levels: &[Vec<Node>]) {
        self.levels.resize_with(self.levels.len().max(levels.len()), PagedArray::default);
        for (level, nodes) in self.levels.iter_mut().zip(levels) {
            for (&(index, hash), &(later_index, _)) in iter_with_lookahead(nodes) {
                if let Some(children) = level.get_element(later_index / ARITY) {
                    prefetch_index(&children.0[..], (later_index % ARITY) as usize);
                }
                level.get_element_mut(index / ARITY).0[(index % ARITY) as usize] = hash.0;
            }
        }
    }

    /// Gives the nodes at the indexes of `levels` their hashes in `source`, and zeros past its end.
    pub fn copy_nodes(&mut self, levels: &[Vec<Node>], source: &Self) {
        let read_node = |level, index: u32| {
            let children = source.get_children(level, index / ARITY).copied().unwrap_or_default();
            (index, Hash(children.0[(index % ARITY) as usize]))
        };
        let read_level =
            |(level, nodes): (usize, &Vec<Node>)| nodes.iter().map(|node| read_node(level, node.0)).collect();
        self.write_nodes(&Vec::from_iter(levels.iter().enumerate().map(read_level)));
    }

    /// Copies the nodes at `CHUNK_LEVEL` and above; the lower levels of the copy are empty.
    pub fn clone_upper_levels(&self) -> Self {
        let mut levels = vec![PagedArray::default(); CHUNK_LEVEL];
        levels.extend_from_slice(&self.levels[CHUNK_LEVEL..]);
        Self { levels }
    }

    /// Returns the siblings that `Layout::verify_nodes` needs for the ascending `indexes` at `level`.
    pub fn collect_siblings(&self, layout: Layout, level: usize, indexes: &[u32]) -> Vec<Hash> {
        layout.collect_siblings(level, indexes, |level, index| self.get_node(level, index))
    }
}
