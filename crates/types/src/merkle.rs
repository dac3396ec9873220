//! Binary Merkle tree over a list, with proofs for any subset of its leaves.
//!
//! A node without a sibling moves up unchanged. The root covers the leaf count, so a proof binds
//! each leaf to its index.

use crate::{Hash, hash_messages, hash_parts};

const LEAF_TAG: u8 = 0;

#[derive(Clone, Debug)]
pub struct MerkleTree {
    /// `levels[0]` holds the leaves; the last level has at most one node.
    levels: Vec<Vec<Hash>>,
}

pub fn hash_leaf(parts: [&[u8]; 2]) -> Hash {
    hash_parts(&[&[LEAF_TAG], parts[0], parts[1]])
}

/// Returns [`hash_leaf`] of each element of `leaves`.
pub(crate) fn hash_leaves<'a>(leaves: impl Iterator<Item = (Hash, &'a [u8])>) -> Vec<Hash> {
    let mut bytes = Vec::new();
    let append_leaf = |(prefix, suffix): (Hash, &[u8])| {
        let start = bytes.len();
        bytes.push(LEAF_TAG);
        bytes.extend_from_slice(&prefix.0);
        bytes.extend_from_slice(suffix);
        start..bytes.len()
    };
    let ranges: Vec<_> = leaves.map(append_leaf).collect();
    hash_messages(ranges.into_iter().map(|range| &bytes[range]))
}

fn encode_children(left: &Hash, right: &Hash) -> [u8; 65] {
    let mut bytes = [1; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    bytes
}

pub fn hash_children(left: &Hash, right: &Hash) -> Hash {
    hash_parts(&[&encode_children(left, right)])
}

pub(crate) fn hash_root(leaf_count: usize, top: Hash) -> Hash {
    hash_parts(&[&[2], &(leaf_count as u64).to_le_bytes(), &top.0])
}

impl MerkleTree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, remainder) = level.as_chunks::<2>();
            let messages: Vec<_> = pairs.iter().map(|[left, right]| encode_children(left, right)).collect();
            let mut parents = hash_messages(messages.iter().map(|message| message.as_slice()));
            parents.extend_from_slice(remainder);
            levels.push(parents);
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Hash {
        hash_root(self.levels[0].len(), self.get_top())
    }

    pub(crate) fn get_top(&self) -> Hash {
        self.get_level(usize::MAX).first().copied().unwrap_or_default()
    }

    /// The top node moves up unchanged to every higher level.
    pub(crate) fn get_level(&self, level: usize) -> &[Hash] {
        &self.levels[level.min(self.levels.len() - 1)]
    }

    /// Returns the sibling hashes that prove the leaves at `indexes`, or `None` unless `indexes` is
    /// non-empty, strictly ascending and in range.
    pub fn build_proof(&self, indexes: &[usize]) -> Option<Vec<Hash>> {
        collect_siblings(self.levels[0].len(), indexes, |level, index| Some(self.levels[level][index]))
    }
}

/// Like [`MerkleTree::build_proof`], for a tree that is stored elsewhere. `get_node` takes a level and an index in it.
pub fn collect_siblings(
    leaf_count: usize,
    indexes: &[usize],
    mut get_node: impl FnMut(usize, usize) -> Option<Hash>,
) -> Option<Vec<Hash>> {
    let mut proof = Vec::new();
    let leaves = indexes.iter().map(|&index| (index, ())).collect();
    fold_leaves(
        leaf_count,
        leaves,
        |level, index| get_node(level, index).map(|it| proof.push(it)),
        |_, _| (),
    )?;
    Some(proof)
}

/// Whether `proof` shows `leaves`, as `(index, leaf)` in ascending order, in a list of `leaf_count`.
pub fn verify_proof(root: Hash, leaf_count: usize, leaves: Vec<(usize, Hash)>, proof: &[Hash]) -> bool {
    let mut siblings = proof.iter().copied();
    let top = fold_leaves(leaf_count, leaves, |_, _| siblings.next(), hash_children);
    top.is_some_and(|top| hash_root(leaf_count, top) == root) && siblings.next().is_none()
}

/// Combines `nodes` level by level. The prover and the verifier share it, so that they visit the
/// missing siblings in the same order.
fn fold_leaves<T: Copy>(
    leaf_count: usize,
    mut nodes: Vec<(usize, T)>,
    mut get_sibling: impl FnMut(usize, usize) -> Option<T>,
    combine: impl Fn(&T, &T) -> T,
) -> Option<T> {
    if !nodes.is_sorted_by(|left, right| left.0 < right.0) || nodes.last()?.0 >= leaf_count {
        return None;
    }
    let (mut level, mut width) = (0, leaf_count);
    while width > 1 {
        let mut parents = Vec::with_capacity(nodes.len());
        for siblings in nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
            let (index, node) = siblings[0];
            let parent = match siblings.get(1) {
                Some((_, right)) => combine(&node, right),
                None if index % 2 == 1 => combine(&get_sibling(level, index - 1)?, &node),
                None if index + 1 < width => combine(&node, &get_sibling(level, index + 1)?),
                None => node,
            };
            parents.push((index / 2, parent));
        }
        (nodes, level, width) = (parents, level + 1, width.div_ceil(2));
    }
    Some(nodes[0].1)
}
