//! Conversion between a [`State`] and the checkpoint container, which also holds the genesis state.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;

use jonquil_state::{SnapshotChunk, SnapshotRestorer, State};
use jonquil_storage::{Checkpoint, CheckpointMetadata, CheckpointWriter, FileSystemDisk, StorageError};
use jonquil_types::{Hash, encode_value};

use crate::WorkerError;

/// Rebuilds the state of `checkpoint`, verifying every chunk against `root`.
pub(crate) fn load_state(checkpoint: &Checkpoint, root: Hash) -> Result<State, StorageError> {
    let metadata = checkpoint.get_metadata();
    let result_hash = metadata.certified.as_ref().map_or(Hash::default(), |it| it.result.compute_hash());
    let decode_chunk =
        |bytes: Result<Vec<u8>, StorageError>| Ok(borsh::from_slice::<SnapshotChunk>(&bytes?)?);
    let restorer = SnapshotRestorer::new(metadata.get_height(), root, result_hash);
    restorer.restore_chunks(checkpoint.iter_chunks().map(decode_chunk)).map_err(
        |error: Box<dyn Error + Send + Sync>| {
            error.downcast().map_or_else(
                |cause| {
                    checkpoint
                        .build_damage_error(format!("its content is not the state with root {root}: {cause}"))
                },
                |error| *error,
            )
        },
    )
}

/// Runs `access` on the directory and the name of `path`, and adds `path` to its error.
fn access_genesis_file<T>(
    path: &Path,
    access: impl FnOnce(FileSystemDisk, &str) -> Result<T, WorkerError>,
) -> Result<T, WorkerError> {
    let result = match (path.parent(), path.file_name().and_then(|name| name.to_str())) {
        (Some(directory), Some(name)) => {
            access(FileSystemDisk::new(directory), name).map_err(|error| error.to_string())
        }
        _ => Err("the path does not end in a UTF-8 file name".to_owned()),
    };
    result.map_err(|reason| WorkerError::GenesisStateFile { path: path.display().to_string(), reason })
}

/// Atomically writes `state`, which is at height 0, to `path` in an existing directory.
pub fn write_genesis_state(path: &Path, state: &State) -> Result<(), WorkerError> {
    access_genesis_file(path, |disk, name| {
        let mut writer = CheckpointWriter::create_file(Arc::new(disk), name)?;
        let snapshot = state.begin_snapshot();
        for index in 0..snapshot.get_chunk_count() {
            writer.append_chunk(&encode_value(&snapshot.read_chunk(state, index)?))?;
        }
        Ok(writer.finish_file(&CheckpointMetadata::GENESIS)?)
    })
}

/// Reads the genesis state file at `path` and verifies it against `Genesis::state_root`.
pub fn read_genesis_state(path: &Path, state_root: Hash) -> Result<State, WorkerError> {
    access_genesis_file(path, |disk, name| Ok(load_state(&Checkpoint::open_file(&disk, name)?, state_root)?))
}
