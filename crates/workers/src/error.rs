//! The failures that stop a node.

use jonquil_engine::HaltReason;
use jonquil_state::{ApplyError, ParentMismatch, SnapshotError};
use jonquil_storage::StorageError;
use jonquil_types::{Hash, Height, RulesVersion};

#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    ParentMismatch(#[from] ParentMismatch),
    #[error(transparent)]
    Apply(#[from] ApplyError),
    #[error(transparent)]
    Halt(#[from] HaltReason),
    #[error(
        "block {height} has execution rules version {version}, but this build supports versions up to {}: \
         upgrade the node",
        RulesVersion::LATEST
    )]
    UnsupportedRules { height: Height, version: RulesVersion },
    #[error("the block or the receipts at height {height} of the source do not belong to this node's chain")]
    InvalidImport { height: Height },
    #[error("the node has no block, below which an import could copy; start it until it has caught up")]
    NoBlock,
    #[error("snapshot: {0}")]
    Snapshot(#[from] SnapshotError),
    #[error("a snapshot restore was finished without having begun")]
    NoRestore,
    #[error("genesis state file {path}: {reason}")]
    GenesisStateFile { path: String, reason: String },
    #[error("the genesis state has root {actual}, but state_root in the genesis file is {expected}")]
    GenesisRootMismatch { actual: Hash, expected: Hash },
}
