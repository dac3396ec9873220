//! The replicated state: one ordered, authenticated map in memory.
//!
//! [`execute_block`] runs an [`Application`] against a shared reference to the committed [`State`]
//! and returns an [`Overlay`] with the new root. Only [`State::apply_overlay`], given a matching commit
//! certificate, makes its writes visible to reads, range proofs and snapshots.
//!
//! Chains of undecided blocks take the same two steps apart, so that two threads can overlap them: a
//! [`WriteSetTree`] runs the application, and an [`OverlayTree`] computes the roots. Both read the one state through
//! sparse maps of the undecided ancestors.
//!
//! Entries occupy the slots of a dense array and link to the slot of the next key. The root depends
//! on the slots, and so on the history of blocks, not only on the entries.

mod accumulator;
mod block_proof;
mod block_tree;
mod builder;
mod debits;
mod delta;
mod draft_verdicts;
mod entry_cache;
mod execution;
mod index;
mod key_order;
mod leaves;
mod overlay_tree;
mod pages;
mod parallel;
mod parent_view;
mod proof;
mod range_prover;
mod record;
mod restorer;
mod samples;
mod slot_table;
mod slot_view;
mod snapshot;
mod sparse_map;
mod state;
mod tree;
mod typed_table;
mod write_set;
mod write_set_tree;

pub use accumulator::ACCUMULATOR_KEY;
pub use block_proof::{BlockProof, MAX_PROVEN_HEIGHTS, ProvenLeaves};
pub use builder::OverlayBuilder;
pub use debits::{BlockDebits, DebitRates, FeeBounds};
pub use draft_verdicts::DraftVerdicts;
pub use execution::{Application, CommittedOutput, FeeVerdict, Overlay, ParentMismatch, execute_block};
pub use overlay_tree::OverlayTree;
pub use parallel::{run_with_helpers, start_helper_threads};
pub use parent_view::StateGuard;
pub use proof::{KeyRange, MAX_RANGE_ENTRIES, ProofError, RangeProof, VerifiedRange, verify_range_proof};
pub use range_prover::RangeProver;
pub use record::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
pub use restorer::SnapshotRestorer;
pub use snapshot::{MAX_CHUNK_BYTES, Snapshot, SnapshotChunk, SnapshotError};
pub use state::{ApplyError, EntryError, State};
pub use typed_table::{TypedKey, TypedTable};
pub use write_set::WriteSet;
pub use write_set_tree::WriteSetTree;
