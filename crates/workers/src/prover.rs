//! Builds block proofs from the committed state and the stored tiles, for peers and for RPC.

use jonquil_state::BlockProof;
use jonquil_storage::AccumulatorStore;
use jonquil_types::{CertifiedHeader, Height};

use crate::SharedState;

#[derive(Clone)]
pub struct BlockProver {
    pub(crate) committed: SharedState,
    pub(crate) accumulator: AccumulatorStore,
}

impl BlockProver {
    /// Proves those of the ascending `heights` that have a leaf in the committed state. Returns `None` at height 0, and if
    /// a tile lacks a required hash. Reads the disk.
    pub fn prove_heights(&self, heights: impl IntoIterator<Item = Height>) -> Option<BlockProof> {
        let committed = self.committed.read_committed();
        let proof =
            BlockProof::from_state(&committed.state, CertifiedHeader::clone(committed.certified.as_ref()?));
        drop(committed);
        let (leaves, siblings) =
            self.accumulator.create_reader().prove_heights(heights, proof.anchor.header.height)?;
        Some(BlockProof { leaves, siblings, ..proof })
    }
}
