//! The workers that perform the engine's actions on the disk and the state, and [`boot_workers`], which builds them.
//!
//! Workers are synchronous and use no thread, clock or randomness: the node runs each on its own thread,
//! and a simulator runs the same code on a simulated disk. Any error from a worker stops the node.

mod application;
mod archived_pages;
mod backfill;
mod boot;
mod checkpoint;
mod config;
mod error;
mod execution;
mod fee_precheck;
mod fees;
mod growth;
mod headers;
mod import;
mod included_results;
mod kept_heights;
mod logs;
mod open_checkpoints;
mod page;
mod prover;
mod replay_work;
mod retention;
mod scrubber;
mod serving;
mod shared_state;
mod state_file;
mod tile_scan;

pub use application::{ApplicationWorker, PreparedJob};
pub use archived_pages::{ArchivedPageServer, BlockArchive};
pub use backfill::BackfillWorker;
pub use boot::{BootParameters, Workers, boot_workers};
pub use checkpoint::{CheckpointJob, CheckpointWorker};
pub use config::StorageConfig;
pub use error::WorkerError;
pub use execution::{CommittedBlock, ExecutionOutcome, ExecutionWorker};
pub use fees::FeeWorker;
pub use growth::{GrowthEstimate, estimate_growth};
pub use import::{ImportReport, import_blocks};
pub use kept_heights::{ImportProgress, count_backlog_blocks};
pub use logs::{BlockLogWorker, VoteLogWorker};
pub use prover::BlockProver;
pub use serving::ServingWorker;
pub use shared_state::{CommittedGuard, CommittedState, SharedState};
pub use state_file::{read_genesis_state, write_genesis_state};
