//! The known hashes of one tile, and its file.

use jonquil_types::{Hash, Subtree, TileHashes, TileId, push_subtree};

use crate::disk::Disk;
use crate::error::{IoContext, StorageResult, discard_damage, skip_file_fault};
use crate::frame::{FileFormat, FrameReader, FrameWriter};

const DIRECTORY: &str = "accumulator";
const FORMAT: FileFormat = FileFormat { magic: *b"JQAT", version: 1 };
/// A subdirectory has this many files of each tier.
const DIRECTORY_TILE_COUNT: u64 = 16_384;

#[derive(Clone)]
pub(super) struct Tile {
    pub id: TileId,
    /// Adjacent subtrees from the first leaf of the tile. One above the base level replaces hashes that are missing.
    pub nodes: Vec<(Subtree, Hash)>,
}

fn format_directory(id: TileId) -> String {
    format!("{DIRECTORY}/{}", id.index / DIRECTORY_TILE_COUNT)
}

fn format_path(id: TileId) -> String {
    format!("{}/{}-{}.tile", format_directory(id), id.tier, id.index)
}

impl Tile {
    /// Ignores the untrusted `hashes` from the first that is not a subtree of the tile.
    pub fn from_hashes(id: TileId, hashes: TileHashes) -> Self {
        let root = id.get_subtree();
        let locate_hash = |first_leaf: &mut u64, (level, hash): (u8, Hash)| {
            let subtree = Subtree { first_leaf: *first_leaf, level };
            let is_valid = (id.get_base_level()..=root.level).contains(&level)
                && first_leaf.is_multiple_of(1 << level)
                && root.get_leaves().contains(first_leaf);
            *first_leaf = is_valid.then(|| subtree.get_leaves().end)?;
            Some((subtree, hash))
        };
        Self { id, nodes: hashes.into_iter().scan(root.first_leaf, locate_hash).collect() }
    }

    pub fn to_hashes(&self) -> TileHashes {
        self.nodes.iter().map(|(subtree, hash)| (subtree.level, *hash)).collect()
    }

    /// The result is unverified. It is empty if the file is missing, damaged or unreadable.
    pub fn read_file(disk: &dyn Disk, id: TileId) -> StorageResult<Self> {
        Ok(skip_file_fault(Self::try_read_file(disk, id))?.unwrap_or(Self { id, nodes: Vec::new() }))
    }

    /// Like `read_file`, but an unreadable file is an error.
    pub fn try_read_file(disk: &dyn Disk, id: TileId) -> StorageResult<Self> {
        let hashes = discard_damage(FrameReader::read_file(disk, &format_path(id), FORMAT))?;
        Ok(Self::from_hashes(id, hashes.unwrap_or_default()))
    }

    pub fn write_file(&self, disk: &dyn Disk) -> StorageResult<()> {
        for directory in [DIRECTORY, &format_directory(self.id)] {
            disk.create_directory(directory).add_context("create", directory)?;
        }
        FrameWriter::replace_file(disk, &format_path(self.id), FORMAT, &self.to_hashes()).map(drop)
    }

    pub fn lacks_hashes(&self) -> bool {
        self.nodes.iter().any(|(subtree, _)| subtree.level > self.id.get_base_level())
    }

    /// Returns the nodes that span exactly the leaves of `subtree`.
    fn find_nodes(&self, subtree: Subtree) -> Option<&[(Subtree, Hash)]> {
        let leaves = subtree.get_leaves();
        let first = self.nodes.binary_search_by_key(&leaves.start, |(node, _)| node.first_leaf).ok()?;
        let last = self.nodes.binary_search_by_key(&leaves.end, |(node, _)| node.get_leaves().end).ok()?;
        Some(&self.nodes[first..=last])
    }

    pub fn compute_hash(&self, subtree: Subtree) -> Option<Hash> {
        let mut peaks = Vec::new();
        self.find_nodes(subtree)?.iter().for_each(|node| push_subtree(&mut peaks, *node, |_, _| ()));
        Some(peaks[0].1)
    }

    /// Replaces each node with the lower ones of the untrusted `candidate` that hash to it. Returns whether it gained any.
    pub fn expand_nodes(&mut self, candidate: &Self) -> bool {
        let old_nodes = std::mem::take(&mut self.nodes);
        for node @ (subtree, hash) in &old_nodes {
            let lower_nodes =
                candidate.find_nodes(*subtree).filter(|_| candidate.compute_hash(*subtree) == Some(*hash));
            self.nodes.extend_from_slice(lower_nodes.unwrap_or(std::slice::from_ref(node)));
        }
        self.nodes.len() > old_nodes.len()
    }
}
