//! The first stage of the execution of undecided blocks: the application.

use std::sync::{Arc, OnceLock};

use jonquil_types::{Block, BlockId, Height};
use parking_lot::Mutex;

use crate::block_tree::BlockTree;
use crate::builder::OverlayBuilder;
use crate::debits::BlockDebits;
use crate::execution::{Application, FeeVerdict, ParentMismatch};
use crate::parent_view::{ParentView, StateGuard, StateSource};
use crate::state::State;
use crate::write_set::WriteSet;

/// Empty while a thread executes the block. Another thread that needs it waits for that one.
type WriteSetCell = OnceLock<Arc<WriteSet>>;

/// The write sets of the descendants of one committed state. Clones share them, and no block executes under the lock.
#[derive(Clone, Default)]
pub struct WriteSetTree(Arc<Mutex<Content>>);

#[derive(Default)]
struct Content {
    cells: BlockTree<WriteSetCell>,
    /// The commits up to this height may still be on their way to the state.
    decided_height: Height,
}

impl WriteSetTree {
    /// Returns the write set of `block`, whose parent is that of `committed` or has a write set.
    pub fn execute_block<A: Application>(
        &self,
        block: &Block,
        committed: &mut dyn StateGuard,
    ) -> Result<Arc<WriteSet>, ParentMismatch> {
        self.find_or_execute::<A>(block, committed, false)
    }

    fn find_or_execute<A: Application>(
        &self,
        block: &Block,
        committed: &mut dyn StateGuard,
        is_decided: bool,
    ) -> Result<Arc<WriteSet>, ParentMismatch> {
        let mut content = self.0.lock();
        let ancestors = content.cells.list_ancestors(block, committed.get_state())?;
        let cell = match content.cells.find_value(block.get_id()) {
            Some(cell) => cell.clone(),
            // An earlier commit could otherwise replace the state of its parent while it executes.
            None if !is_decided && block.get_height() <= content.decided_height => {
                let (height, parent_id) = (block.get_height(), block.get_header().parent_id);
                return Err(ParentMismatch { height, parent_id, state_height: content.decided_height });
            }
            None => {
                let cell = Arc::<WriteSetCell>::default();
                content.cells.insert_value(block, cell.clone());
                cell
            }
        };
        drop(content);
        let run_application = || {
            let ancestors = ancestors.iter().map(|cell| cell.wait().load_index()).collect();
            WriteSet::from_block::<A>(
                block,
                ParentView { source: StateSource::Guarded(committed), ancestors },
            )
            .into()
        };
        Ok(cell.get_or_init(run_application).clone())
    }

    /// As [`Application::find_unpaid`]. It executes those of `ancestors` that have no write set, and keeps theirs. Returns
    /// `None` if one of them has lost against a decided block, or is discarded meanwhile.
    pub fn find_unpaid<A: Application>(
        &self,
        ancestors: &[(&Block, &BlockDebits)],
        draft: &Block,
        mut committed: &State,
    ) -> Option<Vec<FeeVerdict>> {
        let writes = ancestors.iter().map(|(block, _)| self.execute_block::<A>(block, &mut committed).ok());
        let writes: Vec<_> = Option::from_iter(writes)?;
        let indexes = writes.iter().rev().map(|writes| writes.load_index()).collect();
        let parent = ParentView { source: StateSource::Constant(committed), ancestors: indexes };
        let mut overlay = OverlayBuilder::from_parent(parent, draft.get_transactions().len());
        Some(A::find_unpaid(committed, ancestors, draft, &mut overlay))
    }

    pub fn has_block(&self, block_id: BlockId) -> bool {
        self.0.lock().cells.find_value(block_id).is_some()
    }

    /// Drops the write sets of `block_id` and of its descendants, unless that block is decided.
    pub fn discard_block(&self, block_id: BlockId) {
        let Content { cells, decided_height } = &mut *self.0.lock();
        if cells.find_height(block_id).is_some_and(|height| height > *decided_height) {
            cells.discard_block(block_id);
        }
    }

    /// As [`Self::execute_block`] for a child of the last decided block, whose commit follows. It drops the write sets
    /// that conflict with `block`.
    pub fn decide_block<A: Application>(
        &self,
        block: &Block,
        committed: &mut dyn StateGuard,
    ) -> Result<Arc<WriteSet>, ParentMismatch> {
        let writes = self.find_or_execute::<A>(block, committed, true)?;
        let Content { cells, decided_height } = &mut *self.0.lock();
        *decided_height = block.get_height();
        cells.retain_nodes(block.get_id(), |height, is_in_subtree| {
            is_in_subtree || height < block.get_height()
        });
        Ok(writes)
    }

    /// Keeps only the write sets of the descendants of `block`, which has become the committed state.
    pub fn release_block(&self, block: &Block) {
        self.0.lock().cells.retain_descendants(block);
    }

    /// Drops all write sets, because another state replaces the committed one.
    pub fn clear_blocks(&self) {
        *self.0.lock() = Content::default();
    }
}
