//! Reads hashes and proofs from the tiles. Each file is verified against its parent, and so against the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_types::{BlockAccumulator, Hash, Height, Subtree, TILE_LEVEL_COUNT, TileId, merkle};

use super::tile::Tile;
use crate::disk::Disk;

/// The accumulator as of one moment. It caches every tile that it reads, so it serves one request or job.
pub struct AccumulatorReader {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) accumulator: BlockAccumulator,
    pub(super) verified_tiles: BTreeMap<TileId, Arc<Tile>>,
}

impl AccumulatorReader {
    pub fn get_accumulator(&self) -> &BlockAccumulator {
        &self.accumulator
    }

    /// Returns `None` if nothing can verify the tile: it is empty, or its parent lacks its root.
    pub(super) fn read_tile(&mut self, id: TileId) -> Option<Arc<Tile>> {
        if !self.verified_tiles.contains_key(&id) {
            let root = id.is_valid().then(|| id.get_subtree())?;
            let mut tile = Tile { id, nodes: vec![(root, self.read_subtree(root)?)] };
            match Tile::read_file(&*self.disk, id) {
                Ok(stored) => drop(tile.expand_nodes(&stored)),
                Err(error) => tracing::warn!("cannot read a tile of the block accumulator: {error}"),
            }
            self.verified_tiles.insert(id, Arc::new(tile));
        }
        self.verified_tiles.get(&id).cloned()
    }

    /// Whether the tile lacks hashes that its known ones could verify.
    pub fn needs_repair(&mut self, id: TileId) -> bool {
        self.read_tile(id).is_some_and(|tile| tile.lacks_hashes())
    }

    fn read_subtree(&mut self, subtree: Subtree) -> Option<Hash> {
        (subtree.get_leaves().end <= self.accumulator.get_leaf_count()).then_some(())?;
        self.read_tile(TileId::for_leaf(subtree.level / TILE_LEVEL_COUNT, subtree.first_leaf))?
            .compute_hash(subtree)
    }

    pub fn read_leaf(&mut self, height: Height) -> Option<Hash> {
        self.read_subtree(Subtree { first_leaf: self.accumulator.find_leaf_index(height)?, level: 0 })
    }

    /// Returns the node at the position of `subtree` in the tree over the first `leaf_count` leaves.
    fn read_node(&mut self, subtree: Subtree, leaf_count: u64) -> Option<Hash> {
        if subtree.get_leaves().end <= leaf_count {
            return self.read_subtree(subtree);
        }
        let left = Subtree { level: subtree.level - 1, ..subtree };
        let (left_hash, right) =
            (self.read_node(left, leaf_count)?, Subtree { first_leaf: left.get_leaves().end, ..left });
        if right.first_leaf >= leaf_count {
            return Some(left_hash);
        }
        Some(merkle::hash_children(&left_hash, &self.read_node(right, leaf_count)?))
    }

    /// Returns the leaves that the state at `state_height` has for the ascending `heights`, and the siblings that prove
    /// them. Returns `None` if a hash is missing.
    #[expect(
        clippy::type_complexity,
        reason = "the two fields of a block proof, whose crate is not a dependency"
    )]
    pub fn prove_heights(
        &mut self,
        heights: impl IntoIterator<Item = Height>,
        state_height: Height,
    ) -> Option<(Vec<(Height, Hash)>, Vec<Hash>)> {
        let first_height = self.accumulator.first_height;
        let heights = heights.into_iter().filter(|height| (first_height..state_height).contains(height));
        let leaves: Vec<_> =
            heights.map(|height| Some((height, self.read_leaf(height)?))).collect::<Option<_>>()?;
        if leaves.is_empty() {
            return Some(Default::default());
        }
        let indexes = Vec::from_iter(leaves.iter().map(|(height, _)| (height.0 - first_height.0) as usize));
        let leaf_count = state_height.0 - first_height.0;
        let read_node = |level: usize, index: usize| {
            self.read_node(Subtree { first_leaf: (index as u64) << level, level: level as u8 }, leaf_count)
        };
        Some((leaves, merkle::collect_siblings(leaf_count as usize, &indexes, read_node)?))
    }
}
