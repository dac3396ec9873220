//! Speculative execution: a block and the committed state in, an overlay out.

use std::fmt;
use std::sync::Arc;

use jonquil_types::merkle::MerkleTree;
use jonquil_types::{
    Block, BlockId, Decision, ExecutionOutput, ExecutionResult, Funding, Hash, Height, PayloadProfile,
    Priority, Receipts, VerifiedTransaction,
};

use crate::accumulator::AccumulatorWrites;
use crate::builder::OverlayBuilder;
use crate::debits::{BlockDebits, DebitRates};
use crate::delta::{Delta, iter_changes};
use crate::parallel::{run_both, set_work_size};
use crate::parent_view::ParentView;
use crate::slot_view::SlotView;
use crate::state::State;
use crate::write_set::WriteSet;

/// What the check of a draft decides for one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeeVerdict {
    /// It pays its fee, needs none, or a successor's fee covers it.
    Paid,
    /// It leaves the draft, and the pool may drop it.
    Unpaid,
    /// It leaves the draft, and stays in the pool for a later one.
    Deferred,
}

/// The replicated state machine. All of its state, parameters included, is in the map.
pub trait Application {
    /// Returns the priority of a transaction with `payload`, which is untrusted.
    fn classify_payload(payload: &[u8]) -> Priority;

    /// Whether a transaction with the untrusted `payload` only withdraws earlier ones. An overload admits it first.
    fn is_removal(_payload: &[u8]) -> bool {
        false
    }

    /// Whether an origin may admit a transaction with the untrusted `payload` long before its `valid_from`.
    fn can_be_post_dated(_payload: &[u8]) -> bool {
        true
    }

    /// Whether `receipt` is that of a transaction that could not pay its fee.
    fn is_unpaid_receipt(_receipt: &[u8]) -> bool {
        false
    }

    /// Returns what a transaction with the untrusted `payload` counts toward
    /// [`MAX_BLOCK_COST`](jonquil_types::limits::MAX_BLOCK_COST): at least 1, and far below that limit.
    fn compute_cost(_payload: &[u8]) -> u32 {
        1
    }

    /// Returns the results of the three functions above. Only a transaction with a high priority is a removal.
    fn profile_payload(payload: &[u8]) -> PayloadProfile {
        let priority = Self::classify_payload(payload);
        let is_removal = priority == Priority::High && Self::is_removal(payload);
        PayloadProfile { cost: Self::compute_cost(payload), priority, is_removal }
    }

    /// Executes `block` deterministically and returns one receipt per transaction, in order, and the events.
    fn execute_block(block: &Block, overlay: &mut OverlayBuilder<'_>) -> Receipts;

    /// Returns the fee of each transaction. Only a parameter change alters it.
    fn get_fee(_state: &State) -> u64 {
        0
    }

    /// Returns the funding of each transaction by itself.
    fn read_funding(_state: &State, _transactions: &[VerifiedTransaction]) -> Vec<Funding> {
        Vec::new()
    }

    fn read_debit_rates(_state: &State) -> DebitRates {
        DebitRates::default()
    }

    /// Does the part of [`Self::find_unpaid`] for one ancestor that needs no state, so that it can run early.
    fn sum_debits(block: &Block, _rates: &DebitRates) -> BlockDebits {
        BlockDebits::for_block(block)
    }

    /// Adds to the bounds the most that the transactions can debit, and what their payers have in the state.
    fn add_fee_bounds(
        _state: &State,
        _transactions: &[jonquil_types::Transaction],
        _rates: &DebitRates,
        bounds: &mut crate::FeeBounds,
    ) {
        bounds.mark_uncertain();
    }

    /// Returns for each transaction of the block whether it would pay its fee, if the ancestors and then the block were
    /// executed on the state. Their heights must continue that of the state, and the overlay has their writes. The paid
    /// transactions form a valid block.
    fn find_unpaid(
        _state: &State,
        _ancestors: &[(&Block, &BlockDebits)],
        _block: &Block,
        _overlay: &mut OverlayBuilder<'_>,
    ) -> Vec<FeeVerdict> {
        Vec::new()
    }

    /// Marks each transaction of a key whose right to spend the ancestors or the block may change. Without those and
    /// the unpaid ones, the removal of further unpaid transactions changes no balance.
    fn find_changed_grants(_ancestors: &[(&Block, &BlockDebits)], block: &Block) -> Vec<bool> {
        vec![false; block.get_transactions().len()]
    }

    /// Like [`Self::find_unpaid`], but also marks each transaction whose fee may depend on the outcome of others. The
    /// rest pay, whichever transactions are removed.
    fn find_uncertain(_state: &State, _ancestors: &[(&Block, &BlockDebits)], block: &Block) -> Vec<bool> {
        vec![true; block.get_transactions().len()]
    }
}

/// The effect of one undecided block. Its entries cannot be read: it is either dropped, or passed
/// to [`State::apply_overlay`] with a commit certificate.
pub struct Overlay {
    pub(crate) height: Height,
    pub(crate) parent_id: BlockId,
    pub(crate) parent_root: Hash,
    pub(crate) decision: Decision,
    pub(crate) delta: Delta,
    pub(crate) committed_output: CommittedOutput,
}

/// The output of a block that [`State::apply_overlay`] has committed.
#[derive(Clone, Debug)]
pub struct CommittedOutput {
    pub output: Arc<ExecutionOutput>,
    /// The tree whose root is `output.result.receipts_root`.
    pub receipt_tree: Arc<MerkleTree>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the block at height {height} with parent {parent_id} does not extend the state at height {state_height}"
)]
pub struct ParentMismatch {
    pub height: Height,
    pub parent_id: BlockId,
    pub state_height: Height,
}

/// Executes `block` on `state`, which must be the state of its parent, and computes the new roots. It is the serial
/// form of [`WriteSetTree::execute_block`](crate::WriteSetTree::execute_block) and
/// [`OverlayTree::compute_roots`](crate::OverlayTree::compute_roots), and the oracle of their tests.
pub fn execute_block<A: Application>(
    state: &State,
    block: &Block,
) -> Result<(Overlay, Arc<ExecutionOutput>), ParentMismatch> {
    state.check_parent(block.get_height(), block.get_header().parent_id)?;
    let overlay =
        Overlay::new(block, &WriteSet::from_block::<A>(block, ParentView::from_state(state)), state, &[]);
    let output = overlay.committed_output.output.clone();
    Ok((overlay, output))
}

impl Overlay {
    /// `ancestors` lead from the parent of `block` down to a child of `committed`.
    pub(crate) fn new(block: &Block, writes: &WriteSet, committed: &State, ancestors: &[Arc<Self>]) -> Self {
        let (cache, receipts) = (&writes.cache, &writes.receipts);
        set_work_size(cache.get_entries().len());
        let build_delta = || {
            let parent = SlotView::new(committed, ancestors);
            let accumulator_writes = AccumulatorWrites::new(block, &parent);
            let changes = iter_changes(cache).chain(accumulator_writes.iter_changes());
            (parent.root, Delta::from_changes(&parent, changes, cache.get_entries().len()))
        };
        let build_trees = || {
            let hash_events = || (receipts.events.build_tree().get_root(), receipts.clone());
            run_both(|| Arc::new(receipts.build_tree(block)), hash_events)
        };
        let ((parent_root, delta), (receipt_tree, (events_root, receipts))) =
            run_both(build_delta, build_trees);
        let result =
            ExecutionResult { state_root: delta.root, receipts_root: receipt_tree.get_root(), events_root };
        Self {
            height: block.get_height(),
            parent_id: block.get_header().parent_id,
            parent_root,
            decision: Decision { block_id: block.get_id(), result_hash: result.compute_hash() },
            delta,
            committed_output: CommittedOutput {
                output: Arc::new(ExecutionOutput { result, receipts }),
                receipt_tree,
            },
        }
    }

    /// Returns the output, which only a certificate confirms, and the tree of its receipts.
    pub fn get_unproven_output(&self) -> (Arc<ExecutionOutput>, Arc<MerkleTree>) {
        (self.committed_output.output.clone(), self.committed_output.receipt_tree.clone())
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    pub fn get_block_id(&self) -> BlockId {
        self.decision.block_id
    }

    /// Returns what a precommit for this overlay's block signs.
    pub fn get_decision(&self) -> Decision {
        self.decision
    }
}

impl fmt::Debug for Overlay {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Overlay");
        fields.field("height", &self.height).field("decision", &self.decision).finish_non_exhaustive()
    }
}
