//! The hashes below the peaks of the [`BlockAccumulator`], in one file per tile. No file is ever deleted.
//!
//! Only the peaks in the state are trusted. A file, like the answer of a peer, counts only as far as it hashes to a known
//! node, so a damaged, stale or missing file and a restored snapshot all leave the same thing: a tile that lacks hashes.

mod reader;
mod tile;

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_types::{
    BlockAccumulator, Decision, Hash, Height, Subtree, TILE_LEVEL_COUNT, TileHashes, TileId,
};
use parking_lot::Mutex;

pub use self::reader::AccumulatorReader;
use self::tile::Tile;
use crate::disk::Disk;
use crate::error::StorageResult;

/// About 3 MB. Only a replay or a very long checkpoint interval reaches it.
const MAX_UNWRITTEN_TILES: usize = 64;

/// Clones share the store.
#[derive(Clone)]
pub struct AccumulatorStore {
    disk: Arc<dyn Disk>,
    memory: Arc<Mutex<Memory>>,
    /// Held during writes, so that no user of `memory` waits for an fsync.
    write_lock: Arc<Mutex<()>>,
}

#[derive(Default)]
struct Memory {
    accumulator: BlockAccumulator,
    /// The tiles that still grow, and those that were completed since the last write. All are verified.
    tiles: BTreeMap<TileId, Arc<Tile>>,
}

impl Memory {
    /// `subtree` adjoins the last node of its tile.
    fn push_node(tiles: &mut BTreeMap<TileId, Arc<Tile>>, subtree: Subtree, hash: Hash) {
        let id = TileId::for_leaf(subtree.level / TILE_LEVEL_COUNT, subtree.first_leaf);
        let tile = tiles.entry(id).or_insert_with(|| Arc::new(Tile { id, nodes: Vec::new() }));
        Arc::make_mut(tile).nodes.push((subtree, hash));
    }
}

impl AccumulatorStore {
    /// The store starts with the empty accumulator of the genesis state.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, memory: Arc::default(), write_lock: Arc::default() }
    }

    /// Continues from the accumulator of a state that was loaded or restored.
    pub fn set_accumulator(&self, accumulator: BlockAccumulator) -> StorageResult<()> {
        let mut tiles = BTreeMap::new();
        accumulator.peaks.iter().for_each(|(subtree, hash)| Memory::push_node(&mut tiles, *subtree, *hash));
        for (id, tile) in &mut tiles {
            Arc::make_mut(tile).expand_nodes(&*self.read_unverified(*id)?);
        }
        *self.memory.lock() = Memory { accumulator, tiles };
        Ok(())
    }

    /// Performs no I/O.
    pub fn append_decision(&self, decision: Decision) {
        let Memory { accumulator, tiles } = &mut *self.memory.lock();
        accumulator.append_decision(decision, |subtree, hash| {
            if subtree.level.is_multiple_of(TILE_LEVEL_COUNT) {
                Memory::push_node(tiles, subtree, hash);
            }
        });
    }

    pub fn get_first_height(&self) -> Height {
        self.memory.lock().accumulator.first_height
    }

    /// Whether `write_tiles` is due to free memory.
    pub fn is_memory_full(&self) -> bool {
        self.memory.lock().tiles.len() > MAX_UNWRITTEN_TILES
    }

    /// Makes every appended decision durable.
    pub fn write_tiles(&self) -> StorageResult<()> {
        let _guard = self.write_lock.lock();
        let AccumulatorReader { accumulator, verified_tiles, .. } = self.create_reader();
        for (id, tile) in verified_tiles {
            tile.write_file(&*self.disk)?;
            if id.get_subtree().get_leaves().end <= accumulator.get_leaf_count() {
                self.memory.lock().tiles.remove(&id);
            }
        }
        Ok(())
    }

    pub fn create_reader(&self) -> AccumulatorReader {
        let Memory { accumulator, tiles } = &*self.memory.lock();
        AccumulatorReader {
            disk: self.disk.clone(),
            accumulator: accumulator.clone(),
            verified_tiles: tiles.clone(),
        }
    }

    fn read_unverified(&self, id: TileId) -> StorageResult<Arc<Tile>> {
        let tile = self.memory.lock().tiles.get(&id).cloned();
        tile.map_or_else(|| Tile::read_file(&*self.disk, id).map(Arc::new), Ok)
    }

    /// Returns what this store has of a tile, for the `insert_hashes` of another. `id` is untrusted. An unreadable
    /// file is an error, because it may be intact.
    pub fn read_hashes(&self, id: TileId) -> StorageResult<TileHashes> {
        let tile = self.memory.lock().tiles.get(&id).cloned();
        match tile {
            Some(tile) => Ok(tile.to_hashes()),
            None if id.is_valid() => Ok(Tile::try_read_file(&*self.disk, id)?.to_hashes()),
            None => Ok(Vec::new()),
        }
    }

    /// Durably stores those of the untrusted `hashes` that the tile lacks and can verify. Returns whether there were any.
    pub fn insert_hashes(&self, id: TileId, hashes: TileHashes) -> StorageResult<bool> {
        let _guard = self.write_lock.lock();
        let Some(mut tile) = self.create_reader().read_tile(id) else { return Ok(false) };
        let has_gained_hashes = Arc::make_mut(&mut tile).expand_nodes(&Tile::from_hashes(id, hashes));
        if has_gained_hashes {
            tile.write_file(&*self.disk)?;
            if let Some(growing) = self.memory.lock().tiles.get_mut(&id) {
                Arc::make_mut(growing).expand_nodes(&tile);
            }
        }
        Ok(has_gained_hashes)
    }

    /// Computes the missing hashes of a tile from the tiles below it, and from the untrusted results of `read_decision`.
    /// Returns whether it gained any.
    pub fn rebuild_tile(
        &self,
        id: TileId,
        read_decision: impl Fn(Height) -> Option<Decision>,
    ) -> StorageResult<bool> {
        let Some(tile) = self.create_reader().read_tile(id) else { return Ok(false) };
        let first_height = self.get_first_height();
        let read_leaf = |index| Some(read_decision(first_height + index)?.compute_leaf());
        let expand_node = |(subtree, hash): &(Subtree, Hash)| {
            let hashes = (subtree.level > id.get_base_level())
                .then(|| self.derive_hashes(id.tier, *subtree, &read_leaf));
            hashes.flatten().unwrap_or_else(|| vec![(subtree.level, *hash)])
        };
        self.insert_hashes(id, tile.nodes.iter().flat_map(expand_node).collect())
    }

    /// Returns the hashes that a tile of `tier` has within `subtree`.
    fn derive_hashes(
        &self,
        tier: u8,
        subtree: Subtree,
        read_leaf: &dyn Fn(u64) -> Option<Hash>,
    ) -> Option<TileHashes> {
        let derive_hash = |first_leaf| {
            let Some(lower_tier) = tier.checked_sub(1) else { return read_leaf(first_leaf) };
            let child = TileId::for_leaf(lower_tier, first_leaf);
            let root = child.get_subtree();
            self.read_unverified(child).ok()?.compute_hash(root).or_else(|| {
                Tile::from_hashes(child, self.derive_hashes(lower_tier, root, read_leaf)?).compute_hash(root)
            })
        };
        let level = tier * TILE_LEVEL_COUNT;
        subtree
            .get_leaves()
            .step_by(1 << level)
            .map(|first_leaf| Some((level, derive_hash(first_leaf)?)))
            .collect()
    }
}
