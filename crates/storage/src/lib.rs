//! The files of a node: vote log, block log, checkpoints, accumulator tiles, change proofs and evidence, over
//! a swappable [`Disk`].
//!
//! Every file is append-only, carries a format version and consists of checksummed frames. A failed
//! write or fsync is an error after which the caller must stop; opening the files again recovers.
//! `docs/storage.md` describes the formats.

mod accumulator;
mod block_log;
mod bundle_catalog;
mod chain_marker;
mod change_proofs;
mod checkpoint;
mod directory_lock;
mod disk;
mod error;
mod evidence;
mod export_nonce;
mod frame;
mod header_archive;
mod recovery;
#[cfg(feature = "simulation")]
mod simulated_disk;
mod vote_log;
mod vote_marker;

pub use accumulator::{AccumulatorReader, AccumulatorStore};
pub use block_log::{
    BackfillWriter, BlockLog, BlockReader, CommitExtents, DEFAULT_SEGMENT_BYTES, StoredCommit,
    measure_recent_block_bytes, measure_unsealed_bytes, remove_segments, remove_segments_below,
};
pub use bundle_catalog::BundleCatalog;
pub use chain_marker::bind_chain;
pub use change_proofs::ChangeProofStore;
pub use checkpoint::{Checkpoint, CheckpointMetadata, CheckpointStore, CheckpointWriter};
pub use directory_lock::DirectoryLock;
pub use disk::{Disk, DiskFile, FileIdentity, FileSystemDisk};
pub use error::{StorageError, StorageResult, discard_damage, skip_file_fault};
pub use evidence::{EvidenceStore, MAX_EVIDENCE_PER_VALIDATOR};
pub use export_nonce::{create_export_nonce, read_export_nonce};
pub use header_archive::HeaderArchive;
pub use recovery::rewrite_small_files;
#[cfg(feature = "simulation")]
pub use simulated_disk::{ReadFault, SimulatedDisk};
pub use vote_log::{VOTE_LOG_PATH, VoteLog, VoteLogContent};
pub use vote_marker::VOTE_MARKER_DIRECTORY;
