//! Verifies untrusted snapshot chunks and rebuilds a state from them.

use std::collections::BTreeMap;

use jonquil_types::{Hash, Height};
use rayon::prelude::*;

use crate::pages::RecordArray;
use crate::record::Record;
use crate::snapshot::{SnapshotChunk, SnapshotError};
use crate::state::State;
use crate::tree::{CHUNK_LEVEL, CHUNK_SLOTS, LEAF_SLOTS, Layout, Node, hash_leaves};

/// Fewer chunks are not worth the start of threads.
const MIN_PARALLEL_CHUNK_COUNT: usize = 16;

/// Collects the chunks of one state root, in any order. It stores only verified chunks.
pub struct SnapshotRestorer {
    height: Height,
    root: Hash,
    result_hash: Hash,
    /// Known from the first verified chunk on.
    layout: Option<Layout>,
    chunks: BTreeMap<u32, VerifiedChunk>,
}

struct VerifiedChunk {
    records: RecordArray,
    leaves: Vec<Node>,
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
        let subtree_top =
            self.layout.compute_ancestors(0..CHUNK_LEVEL, leaves.clone(), |_, _| None)?.pop()?;
        let is_valid =
            remaining.is_empty() && self.layout.verify_nodes(root, CHUNK_LEVEL, subtree_top, &self.siblings);
        is_valid.then_some(VerifiedChunk { records, leaves })
    }
}

impl SnapshotRestorer {
    /// `root` and `result_hash` must be those certified at `height`. At height 0 they are the genesis root and zero.
    pub fn new(height: Height, root: Hash, result_hash: Hash) -> Self {
        Self { height, root, result_hash, layout: None, chunks: BTreeMap::new() }
    }

    /// Verifies and stores `chunk`. An invalid or repeated chunk changes nothing.
    pub fn insert_chunk(&mut self, chunk: &SnapshotChunk) -> Result<(), SnapshotError> {
        let verified =
            chunk.decode_verified(self.root).ok_or(SnapshotError::InvalidChunk { index: chunk.index })?;
        self.layout = Some(chunk.layout);
        self.chunks.insert(chunk.index, verified);
        Ok(())
    }

    /// Inserts all `chunks` and finishes the restore, on every core. Takes the chunks in order.
    pub fn restore_chunks<E: From<SnapshotError> + Send>(
        mut self,
        chunks: impl Iterator<Item = Result<SnapshotChunk, E>> + Send,
    ) -> Result<State, E> {
        let build_pool =
            || rayon::ThreadPoolBuilder::new().thread_name(|_| "state-load".to_owned()).build().ok();
        let Some(pool) = (chunks.size_hint().0 >= MIN_PARALLEL_CHUNK_COUNT).then(build_pool).flatten() else {
            for chunk in chunks {
                self.insert_chunk(&chunk?)?;
            }
            return Ok(self.finish_restore()?);
        };
        let root = self.root;
        let verify_chunk = |chunk: Result<SnapshotChunk, E>| {
            let chunk = chunk?;
            let verified =
                chunk.decode_verified(root).ok_or(SnapshotError::InvalidChunk { index: chunk.index })?;
            Ok((chunk.layout, chunk.index, verified))
        };
        pool.install(|| {
            for (layout, index, verified) in
                chunks.par_bridge().map(verify_chunk).collect::<Result<Vec<_>, E>>()?
            {
                self.layout = Some(layout);
                self.chunks.insert(index, verified);
            }
            Ok(self.finish_restore()?)
        })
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

    /// Builds the tree and the key index.
    pub fn finish_restore(mut self) -> Result<State, SnapshotError> {
        let layout = self.layout.ok_or(SnapshotError::MissingChunk { index: 0 })?;
        let (mut records, mut leaves) = (RecordArray::default(), Vec::new());
        for index in 0..layout.get_width(CHUNK_LEVEL) {
            let chunk = self.chunks.remove(&index).ok_or(SnapshotError::MissingChunk { index })?;
            records.append_array(chunk.records);
            leaves.extend(chunk.leaves);
        }
        let mut state =
            State::from_records(self.height, layout, records, leaves).ok_or(SnapshotError::MalformedState)?;
        state.result_hash = self.result_hash;
        Ok(state)
    }
}
