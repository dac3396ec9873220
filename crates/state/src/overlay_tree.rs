//! Executes chains of undecided blocks.
//!
//! Execution reads one flat state, which keeps its lookups fast. A block whose parent is undecided therefore runs
//! on a private copy of the state, to which the overlays of its ancestors are applied. Only a proposer's fee check
//! also reads it.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_types::merkle::MerkleTree;
use jonquil_types::{Block, BlockId, Certificate, ExecutionOutput};

use crate::execution::{Application, CommittedOutput, Overlay, ParentMismatch, execute_block};
use crate::parallel::run_with_helpers;
use crate::state::{ApplyError, State};
use crate::{BlockDebits, FeeVerdict};

/// The overlays of the descendants of one committed state, which every call must pass.
#[derive(Default)]
pub struct OverlayTree {
    /// Each follows its parent.
    overlays: Vec<Arc<Overlay>>,
    /// Exists from the first block whose parent is undecided.
    speculative: Option<SpeculativeState>,
}

struct SpeculativeState {
    state: State,
    /// What `state` has beyond the committed state, in ascending order of height.
    applied: VecDeque<Arc<Overlay>>,
}

impl SpeculativeState {
    fn new(committed: &State) -> Self {
        let state = run_with_helpers(committed.layout.slot_count as usize, usize::MAX, || committed.clone());
        Self { state, applied: VecDeque::new() }
    }

    /// Makes the state that of the last of `branch`, which starts at a child of `committed`.
    fn move_to(&mut self, branch: &[Arc<Overlay>], committed: &State) {
        let is_prefix = self.applied.len() <= branch.len()
            && self.applied.iter().zip(branch).all(|(left, right)| Arc::ptr_eq(left, right));
        if !is_prefix {
            self.state.revert_deltas(self.applied.iter().map(|overlay| &overlay.delta), committed);
            self.applied.clear();
        }
        for overlay in &branch[self.applied.len()..] {
            self.state.write_overlay(overlay);
            self.applied.push_back(overlay.clone());
        }
    }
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
    ) -> Result<Arc<Overlay>, ParentMismatch> {
        if let Some(overlay) = self.find_overlay(block.get_id()) {
            return Ok(overlay.clone());
        }
        let branch = self.list_branch(block.get_header().parent_id);
        let state = if branch.is_empty() {
            committed
        } else {
            let speculative = self.speculative.get_or_insert_with(|| SpeculativeState::new(committed));
            speculative.move_to(&branch, committed);
            &speculative.state
        };
        let overlay = Arc::new(execute_block::<A>(state, block)?.0);
        self.overlays.push(overlay.clone());
        Ok(overlay)
    }

    /// The parent of `block` is that of `committed`, or has an overlay.
    pub fn execute_block<A: Application>(
        &mut self,
        block: &Block,
        committed: &State,
    ) -> Result<Arc<ExecutionOutput>, ParentMismatch> {
        Ok(self.find_or_execute::<A>(block, committed)?.committed_output.output.clone())
    }

    /// As [`Application::find_unpaid`], but executes only those of `ancestors` that have no overlay, and keeps theirs. Returns
    /// `None` unless the speculative state exists, and `ancestors` continue `committed`.
    pub fn find_unpaid<A: Application>(
        &mut self,
        ancestors: &[(&Block, &BlockDebits)],
        draft: &Block,
        committed: &State,
    ) -> Option<Vec<FeeVerdict>> {
        self.speculative.as_ref()?;
        for (ancestor, _) in ancestors {
            self.find_or_execute::<A>(ancestor, committed).ok()?;
        }
        let branch = self.list_branch(ancestors.last()?.0.get_id());
        let speculative = self.speculative.as_mut()?;
        speculative.move_to(&branch, committed);
        Some(A::find_unpaid(&speculative.state, &[], draft))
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
        if let Some((speculative, branch)) = self.speculative.as_mut().zip(branch) {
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
        let overlay = self.find_or_execute::<A>(block, committed)?;
        if let Some(speculative) = &mut self.speculative {
            if speculative.applied.front().is_none_or(|first| !Arc::ptr_eq(first, &overlay)) {
                speculative.move_to(std::slice::from_ref(&overlay), committed);
            }
            speculative.applied.pop_front();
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
