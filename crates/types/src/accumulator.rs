//! The block accumulator: a Merkle mountain range with one leaf for the decision of each height.
//!
//! Its root is that of the [`merkle`] tree over the leaves, so [`merkle::verify_proof`] checks its proofs.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Decision, Hash, Height, merkle};

/// The levels of the tree in one tile, which therefore has up to 1,024 hashes.
pub const TILE_LEVEL_COUNT: u8 = 10;
/// Enough for 2^60 leaves.
pub const TILE_TIER_COUNT: u8 = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockAccumulator {
    /// The height of leaf 0.
    pub first_height: Height,
    /// The largest complete subtrees, from the left. Their levels are the set bits of the leaf count.
    pub peaks: Vec<(Subtree, Hash)>,
}

/// The complete subtree over the `2^level` leaves from `first_leaf`, which is a multiple of that count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subtree {
    pub first_leaf: u64,
    pub level: u8,
}

/// Names the unit in which nodes store and exchange the tree. A tile of tier 0 holds leaves, and one of a higher tier
/// holds the roots of the tiles of the tier below.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TileId {
    pub tier: u8,
    pub index: u64,
}

/// The unverified content of a tile: the level and the hash of adjacent subtrees, from its first leaf.
pub type TileHashes = Vec<(u8, Hash)>;

impl Decision {
    pub fn compute_leaf(&self) -> Hash {
        merkle::hash_leaf([&self.block_id.0, &self.result_hash.0])
    }
}

impl Subtree {
    pub fn get_leaves(self) -> Range<u64> {
        self.first_leaf..self.first_leaf + (1 << self.level)
    }
}

/// Appends a subtree that adjoins the last of `peaks`, and replaces each pair of siblings with its parent. Calls
/// `visit_node` for that subtree and for each new parent.
pub fn push_subtree(
    peaks: &mut Vec<(Subtree, Hash)>,
    (mut subtree, mut hash): (Subtree, Hash),
    mut visit_node: impl FnMut(Subtree, Hash),
) {
    visit_node(subtree, hash);
    while let Some((left, left_hash)) =
        peaks.pop_if(|(left, _)| left.level == subtree.level && (left.first_leaf >> left.level) & 1 == 0)
    {
        (subtree, hash) =
            (Subtree { level: left.level + 1, ..left }, merkle::hash_children(&left_hash, &hash));
        visit_node(subtree, hash);
    }
    peaks.push((subtree, hash));
}

impl BlockAccumulator {
    pub fn get_leaf_count(&self) -> u64 {
        self.peaks.last().map_or(0, |(subtree, _)| subtree.get_leaves().end)
    }

    /// Returns `None` if `height` has no leaf.
    pub fn find_leaf_index(&self, height: Height) -> Option<u64> {
        height.0.checked_sub(self.first_height.0).filter(|index| *index < self.get_leaf_count())
    }

    /// Calls `visit_node` for the new leaf and for each subtree that it completes.
    pub fn append_decision(&mut self, decision: Decision, visit_node: impl FnMut(Subtree, Hash)) {
        let subtree = Subtree { first_leaf: self.get_leaf_count(), level: 0 };
        push_subtree(&mut self.peaks, (subtree, decision.compute_leaf()), visit_node);
    }

    pub fn compute_root(&self) -> Hash {
        let hashes = self.peaks.iter().rev().map(|(_, hash)| *hash);
        let top = hashes.reduce(|right, left| merkle::hash_children(&left, &right));
        merkle::hash_root(self.get_leaf_count() as usize, top.unwrap_or_default())
    }
}

impl TileId {
    /// Returns the tile of `tier` that spans the leaf at `leaf_index`.
    pub fn for_leaf(tier: u8, leaf_index: u64) -> Self {
        Self { tier, index: leaf_index >> ((tier + 1) * TILE_LEVEL_COUNT) }
    }

    /// The other methods require a valid ID.
    pub fn is_valid(self) -> bool {
        self.tier < TILE_TIER_COUNT
            && self.index >> ((TILE_TIER_COUNT - 1 - self.tier) * TILE_LEVEL_COUNT) == 0
    }

    /// Returns the level of the hashes that it holds.
    pub fn get_base_level(self) -> u8 {
        self.tier * TILE_LEVEL_COUNT
    }

    pub fn get_subtree(self) -> Subtree {
        let level = self.get_base_level() + TILE_LEVEL_COUNT;
        Subtree { first_leaf: self.index << level, level }
    }
}
