//! Executes chains of undecided blocks.
//!
//! Execution reads one flat state, which keeps its lookups fast. A block whose parent is undecided therefore runs
//! on a private copy of the state, to which the overlays of its ancestors are applied. Nothing else can read it.

use std::sync::Arc;

use jonquil_types::merkle::MerkleTree;
use jonquil_types::{Block, BlockId, Certificate, ExecutionOutput};

use crate::execution::{Application, CommittedOutput, Overlay, ParentMismatch, execute_block};
use crate::speculative::SpeculativeState;
use crate::state::{ApplyError, State};

/// The overlays of the descendants of one committed state, which every call must pass.
#[derive(Default)]
pub struct OverlayTree {
    /// Each follows its parent.
    overlays: Vec<Arc<Overlay>>,
    /// Exists from the first block whose parent is undecided.
    speculative: Option<SpeculativeState>,
}

impl OverlayTree {
    fn find_overlay(&self, block_id: BlockId) -> Option<&Arc<Overlay>> {
        self.overlays.iter().find(|overlay| overlay.get_block_id() == block_id)
    }

    /// Returns the overlays of `block_id` and of its ancestors, in ascending order of height.
    fn list_branch(&self, block_id: BlockId) -> Vec<Arc<Overlay>> {
        let last = self.find_overlay(block_id);
        let mut branch: Vec<_> =
            std::iter::successors(last, |child| self.find_overlay(child.parent_id)).cloned().collect();
        branch.reverse();
        branch
    }

    fn find_or_execute<A: Application>(
        &mut self,
        block: &Block,
        committed: &State,
        find_child: impl FnOnce() -> Option<Arc<Block>>,
    ) -> Result<Arc<Overlay>, ParentMismatch> {
        if let Some(overlay) = self.find_overlay(block.get_id()) {
            return Ok(overlay.clone());
        }
        let branch = self.list_branch(block.get_header().parent_id);
        let overlay = Arc::new(if branch.is_empty() && self.speculative.is_none() {
            execute_block::<A>(committed, block)?.0
        } else {
            let speculative = self.speculative.get_or_insert_with(|| SpeculativeState::new(committed));
            speculative.move_to(&branch, committed);
            speculative.get_state().check_parent(block.get_height(), block.get_header().parent_id)?;
            speculative.execute_block(A::execute_block, block, find_child)
        });
        self.overlays.push(overlay.clone());
        Ok(overlay)
    }

    /// The parent of `block` is that of `committed`, or has an overlay. `find_child` may return a block that is
    /// executed next, whose application then runs beside the roots of this one. That affects no result.
    pub fn execute_block<A: Application>(
        &mut self,
        block: &Block,
        committed: &State,
        find_child: impl FnOnce() -> Option<Arc<Block>>,
    ) -> Result<Arc<ExecutionOutput>, ParentMismatch> {
        Ok(self.find_or_execute::<A>(block, committed, find_child)?.committed_output.output.clone())
    }

    /// Returns the output of an executed block, which may never be committed, and the tree of its receipts.
    pub fn get_unproven_receipts(
        &self,
        block_id: BlockId,
    ) -> Option<(Arc<ExecutionOutput>, Arc<MerkleTree>)> {
        let CommittedOutput { output, receipt_tree } = self.find_overlay(block_id)?.committed_output.clone();
        Some((output, receipt_tree))
    }

    /// Applies the newest overlay to the speculative state before a child waits for that. It affects no result.
    pub fn prepare_next_block(&mut self, committed: &State) {
        let branch = self.overlays.last().map(|newest| self.list_branch(newest.get_block_id()));
        if let Some((speculative, branch)) = self.speculative.as_mut().zip(branch)
            && !speculative.has_running_child()
        {
            speculative.move_to(&branch, committed);
        }
    }

    /// Drops the overlays of `block_id` and of its descendants.
    pub fn discard_block(&mut self, block_id: BlockId) {
        let mut discarded_ids = vec![block_id];
        self.overlays.retain(|overlay| {
            let is_discarded =
                overlay.get_block_id() == block_id || discarded_ids.contains(&overlay.parent_id);
            discarded_ids.extend(is_discarded.then_some(overlay.get_block_id()));
            !is_discarded
        });
    }

    /// Does the part of a commit that needs no exclusive access to `committed`, of which `block` is a child.
    /// Only the overlays of its descendants remain.
    pub fn prepare_commit<A: Application>(
        &mut self,
        block: &Block,
        committed: &State,
    ) -> Result<PreparedCommit, ParentMismatch> {
        committed.check_parent(block.get_height(), block.get_header().parent_id)?;
        let overlay = self.find_or_execute::<A>(block, committed, || None)?;
        if let Some(speculative) = &mut self.speculative {
            speculative.prepare_commit(&overlay, committed);
        }
        let mut kept_ids = vec![block.get_id()];
        self.overlays.retain(|other| {
            let is_kept = kept_ids.contains(&other.parent_id);
            kept_ids.extend(is_kept.then_some(other.get_block_id()));
            is_kept
        });
        Ok(PreparedCommit(overlay))
    }
}

/// The tree is usable again once this has been applied.
#[must_use]
pub struct PreparedCommit(Arc<Overlay>);

impl PreparedCommit {
    /// Has the effect of [`State::apply_overlay`].
    pub fn apply_to(
        self,
        committed: &mut State,
        certificate: &Certificate,
    ) -> Result<CommittedOutput, ApplyError> {
        committed.apply_overlay(self.0, certificate)
    }
}
