//! The second stage of the execution of undecided blocks: from write sets to slots, hashes and results.

use std::sync::Arc;

use jonquil_types::{Block, BlockId};

use crate::block_tree::BlockTree;
use crate::execution::{Overlay, ParentMismatch};
use crate::state::State;
use crate::write_set::WriteSet;

/// The overlays of the descendants of one committed state, which every call must pass.
#[derive(Default)]
pub struct OverlayTree(BlockTree<Overlay>);

impl OverlayTree {
    pub fn find_overlay(&self, block_id: BlockId) -> Option<&Arc<Overlay>> {
        self.0.find_value(block_id)
    }

    /// Returns the overlay of `block`, whose parent is that of `committed` or has an overlay. `writes` are those of `block`.
    pub fn compute_roots(
        &mut self,
        block: &Block,
        writes: &WriteSet,
        committed: &State,
    ) -> Result<Arc<Overlay>, ParentMismatch> {
        if let Some(overlay) = self.find_overlay(block.get_id()) {
            return Ok(overlay.clone());
        }
        let overlay =
            Arc::new(Overlay::new(block, writes, committed, &self.0.list_ancestors(block, committed)?));
        self.0.insert_value(block, overlay.clone());
        Ok(overlay)
    }

    /// Drops the overlays of `block_id` and of its descendants.
    pub fn discard_block(&mut self, block_id: BlockId) {
        self.0.discard_block(block_id);
    }

    /// Keeps only the overlays of the descendants of `block`, which has become the committed state.
    pub fn release_block(&mut self, block: &Block) {
        self.0.retain_descendants(block);
    }
}
