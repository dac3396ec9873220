//! The dense Merkle tree over the slots.
//!
//! A leaf (level 0) is SHA-256 of the records of `LEAF_SLOTS` consecutive slots. A parent is SHA-256
//! of `ARITY` children, with zeros for those past the end. The root covers the slot count, which
//! fixes the level and the index of every hash, so leaves and parents need no domain tag.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Hash, hash_messages, hash_value};
use prefetch_index::prefetch_index;

use crate::pages::{LOOKAHEAD_DISTANCE, PAGE_SLOTS, PagedArray, RecordArray, iter_with_lookahead};
use crate::parallel::map_parts;
use crate::record::Slot;
use crate::sparse_map::IndexedBatch;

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
pub(crate) struct Children([[u8; 32]; ARITY as usize]);

#[derive(Clone, Default)]
pub(crate) struct Tree {
    /// The nodes of each level, by the index of their parent.
    levels: Vec<PagedArray<Children>>,
}

/// Changed families of one level, in ascending order. A family is the children of one parent.
pub(crate) struct FamilyBatch {
    pub parents: Vec<u32>,
    pub families: Vec<Children>,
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

/// Returns by level the families of the ascending `leaves` and of their ancestors, and the top node. `leaves` is not
/// empty, and includes all that are new in `layout`. `list_families(level, parents)` returns the old families.
pub(crate) fn compute_changed_families<'a>(
    layout: Layout,
    leaves: Vec<Node>,
    list_families: impl Fn(usize, &[u32]) -> Vec<Option<&'a Children>> + Sync,
) -> (Vec<Vec<FamilyBatch>>, Hash) {
    let (mut levels, mut nodes, mut top) = (Vec::new(), leaves, Hash::default());
    // The family of the top node is stored too: it has no parent yet, but may get one.
    for level in 0..=layout.get_top_level() {
        let compute_batch = |nodes: &[Node]| compute_parents(nodes, |parents| list_families(level, parents));
        let (batches, parents): (_, Vec<_>) =
            map_parts(&nodes, NODE_BATCH_LENGTH, are_siblings, compute_batch).into_iter().unzip();
        levels.push(batches);
        (top, nodes) = (nodes[0].1, parents.concat());
    }
    (levels, top)
}

fn are_siblings(left: &Node, right: &Node) -> bool {
    left.0 / ARITY == right.0 / ARITY
}

/// Returns the families in which `nodes` replace the old nodes, and their parents.
fn compute_parents<'a>(
    nodes: &[Node],
    list_families: impl Fn(&[u32]) -> Vec<Option<&'a Children>>,
) -> (FamilyBatch, Vec<Node>) {
    let parents = Vec::from_iter(nodes.chunk_by(are_siblings).map(|siblings| siblings[0].0 / ARITY));
    let old_families = list_families(&parents);
    old_families.iter().take(LOOKAHEAD_DISTANCE).flatten().for_each(|family| family.prefetch_lines());
    let (mut families, mut hashes) = (Vec::with_capacity(parents.len()), Vec::with_capacity(parents.len()));
    for (siblings, (old_family, later_family)) in
        nodes.chunk_by(are_siblings).zip(iter_with_lookahead(&old_families))
    {
        later_family.inspect(|family| family.prefetch_lines());
        families.push(old_family.copied().unwrap_or_default());
        let family: &mut Children = families.last_mut().expect("a family was pushed");
        siblings.iter().for_each(|(index, hash)| family.0[(index % ARITY) as usize] = hash.0);
        if families.len() % HASH_BATCH_LENGTH == 0 || families.len() == parents.len() {
            hashes.extend(hash_messages(families[hashes.len()..].iter().map(|it| it.0.as_flattened())));
        }
    }
    let parent_nodes = parents.iter().copied().zip(hashes).collect();
    (FamilyBatch { parents, families }, parent_nodes)
}

impl Children {
    #[inline]
    fn prefetch_lines(&self) {
        prefetch_index(&self.0[..], 0);
        prefetch_index(&self.0[..], 2);
    }
}

impl IndexedBatch for FamilyBatch {
    #[inline]
    fn get_indexes(&self) -> &[u32] {
        &self.parents
    }
}

impl FamilyBatch {
    /// Returns the index of each node of the families.
    pub fn iter_node_indexes(&self) -> impl Iterator<Item = u32> {
        self.parents.iter().flat_map(|parent| parent * ARITY..(parent + 1) * ARITY)
    }
}

impl Tree {
    /// Builds the tree from all of its leaves.
    pub fn from_leaves(layout: Layout, leaves: Vec<Node>) -> Self {
        let mut tree = Self::default();
        tree.write_families(
            &compute_changed_families(layout, leaves, |_, parents| vec![None; parents.len()]).0,
        );
        tree
    }

    #[inline]
    pub fn get_children(&self, level: usize, parent: u32) -> Option<&Children> {
        self.levels.get(level)?.get_element(parent)
    }

    pub fn get_node(&self, level: usize, index: u32) -> Hash {
        let children = self.get_children(level, index / ARITY).expect("the node is in range");
        Hash(children.0[(index % ARITY) as usize])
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

    pub fn write_families(&mut self, levels: &[Vec<FamilyBatch>]) {
        self.levels.resize_with(self.levels.len().max(levels.len()), PagedArray::default);
        for (level, batches) in self.levels.iter_mut().zip(levels) {
            for FamilyBatch { parents, families } in batches {
                for ((parent, later_parent), family) in iter_with_lookahead(parents).zip(families) {
                    level.get_element(*later_parent).inspect(|family| family.prefetch_lines());
                    *level.get_element_mut(*parent) = *family;
                }
            }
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
        layout.collect_siblings(level, indexes, |level, index| self.get_node(level, index))
    }
}
