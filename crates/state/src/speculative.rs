//! The private copy of the state on which undecided blocks execute, and the application that runs one block ahead.
//!
//! A child's application needs its parent's writes, but not its roots. So it can read this state and those writes on
//! another thread, while the roots of the parent are computed. See `journal/execution-pipeline.md`.

use std::collections::VecDeque;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use jonquil_types::{Block, BlockId, Receipts};

use crate::builder::BlockWrites;
use crate::execution::{BlockExecutor, Overlay, run_application};
use crate::parallel::run_with_helpers;
use crate::state::State;

type ChildOutput = (BlockId, (BlockWrites, Receipts));

pub(crate) struct SpeculativeState {
    /// Shared only with `running_child`.
    state: Arc<State>,
    /// What `state` has beyond the committed state, in ascending order of height.
    applied: VecDeque<Arc<Overlay>>,
    running_child: Option<JoinHandle<ChildOutput>>,
    /// A block ID determines the ancestors, so this stays valid on every branch.
    finished_child: Option<ChildOutput>,
}

impl SpeculativeState {
    pub fn new(committed: &State) -> Self {
        Self {
            state: Arc::new(run_with_helpers(committed.layout.slot_count as usize, usize::MAX, || {
                committed.clone()
            })),
            applied: VecDeque::new(),
            running_child: None,
            finished_child: None,
        }
    }

    pub fn has_running_child(&self) -> bool {
        self.running_child.is_some()
    }

    /// Makes the state that of the last of `branch`, which starts at a child of `committed`. It first waits for a
    /// running child.
    pub fn move_to(&mut self, branch: &[Arc<Overlay>], committed: &State) {
        if let Some(child) = self.running_child.take() {
            self.finished_child = Some(child.join().unwrap_or_else(|panic| resume_unwind(panic)));
        }
        let state = Arc::get_mut(&mut self.state).expect("no child is running");
        let is_prefix = self.applied.len() <= branch.len()
            && self.applied.iter().zip(branch).all(|(left, right)| Arc::ptr_eq(left, right));
        if !is_prefix {
            state.revert_deltas(self.applied.iter().map(|overlay| &overlay.delta), committed);
            self.applied.clear();
        }
        for overlay in &branch[self.applied.len()..] {
            state.write_overlay(overlay);
            self.applied.push_back(overlay.clone());
        }
    }

    /// Precedes the write of `overlay` to `committed`.
    pub fn prepare_commit(&mut self, overlay: &Arc<Overlay>, committed: &State) {
        if self.applied.front().is_none_or(|first| !Arc::ptr_eq(first, overlay)) {
            self.move_to(std::slice::from_ref(overlay), committed);
        }
        self.applied.pop_front();
    }

    /// Follows [`Self::move_to`] the parent of `block`. It starts the child that `find_child` returns.
    pub fn execute_block(
        &mut self,
        executor: BlockExecutor,
        block: &Block,
        find_child: impl FnOnce() -> Option<Arc<Block>>,
    ) -> Overlay {
        let (mut writes, receipts) = match self.finished_child.take() {
            Some((block_id, output)) if block_id == block.get_id() => output,
            _ => run_application(executor, &self.state, None, block),
        };
        writes.finish_block(&self.state, block);
        let writes = Arc::new(writes);
        if let Some(child) = find_child().filter(|child| child.get_header().parent_id == block.get_id()) {
            let (state, writes) = (self.state.clone(), writes.clone());
            let run_child =
                move || (child.get_id(), run_application(executor, &state, Some(&writes), &child));
            // Without a thread, the child executes in its turn.
            self.running_child = thread::Builder::new().name("execution-next".into()).spawn(run_child).ok();
        }
        Overlay::new(&self.state, block, &writes, receipts)
    }

    pub fn get_state(&self) -> &State {
        &self.state
    }
}
