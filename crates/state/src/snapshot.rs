//! Reads the state of one height, chunk by chunk, while later blocks are applied.
//!
//! A snapshot copies only the top of the tree. Until it is dropped, `State::apply_overlay` saves the first
//! old record of each slot that it overwrites, so the snapshot grows with the number of distinct
//! slots written, up to one copy of the records.

use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Hash, Height};
use parking_lot::Mutex;

use crate::leaves::LeafBatch;
use crate::pages::{PREFETCH_BATCH_LENGTH, RecordArray};
use crate::parallel::map_parts;
use crate::record::{MAX_RECORD_BYTES, Slot, get_record_length};
use crate::state::State;
use crate::tree::{CHUNK_LEVEL, CHUNK_SLOTS, Layout, Tree};

/// Upper bound on the encoding of a [`SnapshotChunk`]. A chunk of balances has about 1 MB.
pub const MAX_CHUNK_BYTES: usize = CHUNK_SLOTS as usize * MAX_RECORD_BYTES + 4096;

/// The records of one subtree, with the siblings that prove it. Equal states have equal chunks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotChunk {
    pub(crate) index: u32,
    pub(crate) layout: Layout,
    pub(crate) siblings: Vec<Hash>,
    pub(crate) records: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("chunk {index} does not exist: the snapshot has {chunk_count} chunks")]
    IndexOutOfRange { index: u32, chunk_count: u32 },
    #[error("the snapshot was taken from another state instance")]
    ForeignState,
    #[error("chunk {index} does not match the state root")]
    InvalidChunk { index: u32 },
    #[error("chunk {index} is missing")]
    MissingChunk { index: u32 },
    #[error("the chunks match the state root, but their key list or free list is malformed")]
    MalformedState,
}

/// A handle on the state of one height. Clones share one undo log, which the last drop frees.
#[derive(Clone)]
pub struct Snapshot(Arc<SnapshotContent>);

struct SnapshotContent {
    height: Height,
    layout: Layout,
    upper_tree: Tree,
    /// One per chunk, so that no buffer grows by more than a chunk.
    undo_logs: Vec<Mutex<UndoLog>>,
}

/// The records that the overwritten slots had at the height of the snapshot.
#[derive(Default)]
struct UndoLog {
    /// One bit per slot of the chunk; empty until the first record is saved.
    saved_bits: Vec<u64>,
    /// The offset in the chunk of each record in `bytes`, in the same order.
    slot_offsets: Vec<u16>,
    bytes: Vec<u8>,
}

impl UndoLog {
    /// Does nothing if `slot` is already saved.
    fn save_record(&mut self, records: &RecordArray, slot: Slot) {
        let offset = (slot % CHUNK_SLOTS) as u16;
        self.saved_bits.resize((CHUNK_SLOTS / u64::BITS) as usize, 0);
        let (word, bit) = (&mut self.saved_bits[usize::from(offset / 64)], 1 << (offset % 64));
        if *word & bit == 0 {
            *word |= bit;
            self.slot_offsets.push(offset);
            self.bytes.extend_from_slice(records.get_encoded(slot));
        }
    }
}

/// The live snapshots of one state.
#[derive(Default)]
pub(crate) struct SnapshotRegistry(Mutex<Vec<Weak<SnapshotContent>>>);

/// A cloned state diverges from the original, so it must not write to the original's undo logs.
impl Clone for SnapshotRegistry {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl SnapshotRegistry {
    /// Saves, for each live snapshot, the records that `batches` are about to overwrite.
    pub fn save_records(&mut self, records: &RecordArray, batches: &[LeafBatch]) {
        for snapshot in self.0.get_mut().iter().filter_map(Weak::upgrade) {
            map_parts(
                batches,
                1,
                |_, _| false,
                |batch| snapshot.save_records(records, &batch[0].changed_slots),
            );
        }
    }
}

impl SnapshotContent {
    /// `slots` ascend.
    fn save_records(&self, records: &RecordArray, slots: &[Slot]) {
        let slots = &slots[..slots.partition_point(|&slot| slot < self.layout.slot_count)];
        for chunk_slots in slots.chunk_by(|left, right| left / CHUNK_SLOTS == right / CHUNK_SLOTS) {
            let mut undo_log = self.undo_logs[(chunk_slots[0] / CHUNK_SLOTS) as usize].lock();
            for batch in chunk_slots.chunks(PREFETCH_BATCH_LENGTH) {
                records.prefetch_records(batch.iter().copied());
                batch.iter().for_each(|&slot| undo_log.save_record(records, slot));
            }
        }
    }
}

impl State {
    /// Pins the current height. Each live snapshot adds work to `apply_overlay`, so the caller bounds their number.
    pub fn begin_snapshot(&self) -> Snapshot {
        let content = Arc::new(SnapshotContent {
            height: self.get_height(),
            layout: self.layout,
            upper_tree: self.tree.clone_upper_levels(),
            undo_logs: (0..self.layout.get_width(CHUNK_LEVEL)).map(|_| Mutex::default()).collect(),
        });
        let mut snapshots = self.snapshots.0.lock();
        snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        snapshots.push(Arc::downgrade(&content));
        Snapshot(content)
    }
}

impl Snapshot {
    pub fn get_height(&self) -> Height {
        self.0.height
    }

    pub fn get_root(&self) -> Hash {
        self.0.upper_tree.compute_root(self.0.layout)
    }

    pub fn get_chunk_count(&self) -> u32 {
        self.0.layout.get_width(CHUNK_LEVEL)
    }

    /// Copies chunk `index`, without hashing. `state` is the instance that began this snapshot, at
    /// any later height; a caller that shares it takes the read lock once per chunk.
    pub fn read_chunk(&self, state: &State, index: u32) -> Result<SnapshotChunk, SnapshotError> {
        if !state.snapshots.0.lock().iter().any(|snapshot| snapshot.as_ptr() == Arc::as_ptr(&self.0)) {
            return Err(SnapshotError::ForeignState);
        }
        let SnapshotContent { layout, upper_tree, undo_logs, .. } = &*self.0;
        let out_of_range = SnapshotError::IndexOutOfRange { index, chunk_count: self.get_chunk_count() };
        let undo_log = undo_logs.get(index as usize).ok_or(out_of_range)?.lock();
        let slots = layout.get_slots(index, CHUNK_SLOTS);
        let mut records: Vec<&[u8]> = slots.map(|slot| state.records.get_encoded(slot)).collect();
        let mut saved_bytes = undo_log.bytes.as_slice();
        for &offset in &undo_log.slot_offsets {
            (records[usize::from(offset)], saved_bytes) =
                saved_bytes.split_at(get_record_length(saved_bytes));
        }
        let records = records.concat();
        let siblings = upper_tree.collect_siblings(*layout, CHUNK_LEVEL, &[index]);
        Ok(SnapshotChunk { index, layout: *layout, siblings, records })
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Snapshot").field("height", &self.0.height).finish_non_exhaustive()
    }
}
