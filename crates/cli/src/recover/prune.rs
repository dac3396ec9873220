//! Frees space without writing, so that it works on a full disk.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use jonquil_node::{DATA_DIRECTORY_NAME, load_config};
use jonquil_storage::{CheckpointStore, FileSystemDisk, remove_segments_below};
use serde_json::json;

use crate::output::print_output;

pub fn prune_blocks(home: &Path, kept_block_count: u64, is_json: bool) -> Result<()> {
    // Fails unless `home` is a home, before anything is created in it.
    load_config(home)?;
    let disk = Arc::new(FileSystemDisk::open_exclusive(home.join(DATA_DIRECTORY_NAME))?);
    let checkpoints = CheckpointStore::open_store(disk.clone())?;
    let (history_start, newest_height) = checkpoints
        .find_history_start()?
        .zip(checkpoints.list_heights().first().copied())
        .context("there is no checkpoint, so a start needs every block")?;
    let first_kept_height = history_start.min(newest_height + 1 - kept_block_count);
    let segment_count = remove_segments_below(&*disk, first_kept_height)?;
    let text = format!("deleted {segment_count} segments below height {first_kept_height}");
    print_output(
        is_json,
        &json!({"deletedSegmentCount": segment_count, "firstKeptHeight": first_kept_height}),
        text,
    )
}
