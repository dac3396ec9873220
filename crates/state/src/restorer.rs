//! Verifies untrusted snapshot chunks and rebuilds a state from them.

use std::collections::BTreeMap;

use jonquil_types::{Hash, Height};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::pages::RecordArray;
use crate::parallel::run_with_helpers;
use crate::record::Record;
use crate::snapshot::{SnapshotChunk, SnapshotError};
use crate::state::State;
use crate::tree::{CHUNK_LEVEL, CHUNK_SLOTS, LEAF_SLOTS, Layout, Node, Tree, hash_leaves};

/// Collects the chunks of one state root, in any order. It stores only verified chunks.
pub struct SnapshotRestorer {
    height: Height,
    root: Hash,
    result_hash: Hash,
    /// Known from the first verified chunk on.
    layout: Option<Layout>,
    chunks: BTreeMap<u32, RecordArray>,
    /// Has the nodes of the verified chunks.
    tree: Tree,
}

struct VerifiedChunk {
    records: RecordArray,
    /// Its leaves and all their ancestors, by level.
    nodes: Vec<Vec<Node>>,
}

impl SnapshotChunk {
    pub fn get_index(&self) -> u32 {
        self.index
    }

    /// Checks that this is chunk `get_index()` of the state with `root`, and returns the chunk count.
    pub fn verify_proof(&self, root: Hash) -> Result<u32, SnapshotError> {
        self.decode_verified(root).ok_or(SnapshotError::InvalidChunk { index: self.index })?;
        Ok(self.layout.get_width(CHUNK_LEVEL))
    }

    fn decode_verified(&self, root: Hash) -> Option<VerifiedChunk> {
        let slots = self.layout.get_slots(self.index, CHUNK_SLOTS);
        let mut records = RecordArray::default();
        let mut remaining = self.records.as_slice();
        for _ in slots.clone() {
            let encoded = remaining;
            Record::decode_next(&mut remaining)?;
            records.push_encoded(&encoded[..encoded.len() - remaining.len()]);
        }
        let leaves = hash_leaves(&records, slots.start / LEAF_SLOTS);
        let (mut siblings, levels) = (self.siblings.iter().copied(), 0..self.layout.get_top_level());
        let take_sibling = |level, _| if level < CHUNK_LEVEL { None } else { siblings.next() };
        let nodes = self.layout.compute_ancestors(levels, leaves, take_sibling)?;
        let is_valid = remaining.is_empty()
            && siblings.next().is_none()
            && self.layout.compute_root(nodes.last()?.last()?.1) == root;
        is_valid.then_some(VerifiedChunk { records, nodes })
    }
}

impl SnapshotRestorer {
    /// `root` and `result_hash` must be those certified at `height`. At height 0 they are the genesis root and zero.
    pub fn new(height: Height, root: Hash, result_hash: Hash) -> Self {
        Self { height, root, result_hash, layout: None, chunks: BTreeMap::new(), tree: Tree::default() }
    }

    /// Verifies and stores `chunk`. An invalid or repeated chunk changes nothing.
    pub fn insert_chunk(&mut self, chunk: &SnapshotChunk) -> Result<(), SnapshotError> {
        let verified =
            chunk.decode_verified(self.root).ok_or(SnapshotError::InvalidChunk { index: chunk.index })?;
        self.store_chunk(chunk, verified);
        Ok(())
    }

    fn store_chunk(&mut self, chunk: &SnapshotChunk, verified: VerifiedChunk) {
        self.layout = Some(chunk.layout);
        self.tree.write_nodes(&verified.nodes);
        self.chunks.insert(chunk.index, verified.records);
    }

    /// Inserts all `chunks` and finishes the restore, on every core. Takes the chunks in order.
    pub fn restore_chunks<E: From<SnapshotError> + Send>(
        self,
        mut chunks: impl Iterator<Item = Result<SnapshotChunk, E>> + Send,
    ) -> Result<State, E> {
        let (root, restorer) = (self.root, Mutex::new(self));
        let insert_chunk = |chunk: Result<SnapshotChunk, E>| {
            let chunk = chunk?;
            let verified =
                chunk.decode_verified(root).ok_or(SnapshotError::InvalidChunk { index: chunk.index })?;
            restorer.lock().store_chunk(&chunk, verified);
            Ok::<_, E>(())
        };
        run_with_helpers(chunks.size_hint().0 * CHUNK_SLOTS as usize, usize::MAX, || {
            match rayon::current_thread_index() {
                Some(_) => chunks.par_bridge().try_for_each(insert_chunk),
                None => chunks.try_for_each(insert_chunk),
            }
        })?;
        Ok(restorer.into_inner().finish_restore()?)
    }

    /// Returns `None` until a chunk has been verified. Every state has chunk 0.
    pub fn get_chunk_count(&self) -> Option<u32> {
        self.layout.map(|layout| layout.get_width(CHUNK_LEVEL))
    }

    pub fn has_chunk(&self, index: u32) -> bool {
        self.chunks.contains_key(&index)
    }

    pub fn is_complete(&self) -> bool {
        self.get_chunk_count() == Some(self.chunks.len() as u32)
    }

    /// Builds the key index, on every core.
    pub fn finish_restore(mut self) -> Result<State, SnapshotError> {
        let layout = self.layout.ok_or(SnapshotError::MissingChunk { index: 0 })?;
        let mut records = RecordArray::with_capacity(layout.slot_count);
        for index in 0..layout.get_width(CHUNK_LEVEL) {
            records.append_array(self.chunks.remove(&index).ok_or(SnapshotError::MissingChunk { index })?);
        }
        let build_state = || State::from_records(self.height, layout, records, self.tree);
        let mut state = run_with_helpers(layout.slot_count as usize, usize::MAX, build_state)
            .ok_or(SnapshotError::MalformedState)?;
        state.result_hash = self.result_hash;
        Ok(state)
    }
}
