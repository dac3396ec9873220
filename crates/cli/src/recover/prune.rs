//! Frees space without writing, so that it works on a full disk.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jonquil_node::{ArchiveService, load_keyless_home};
use jonquil_storage::{
    CheckpointStore, FileSystemDisk, discard_damage, measure_unsealed_bytes, remove_segments_below,
};
use jonquil_types::Height;
use jonquil_workers::{count_backlog_blocks, estimate_growth};
use serde_json::json;

use crate::output::print_output;

/// Room for the files whose size does not follow the load.
const RESERVED_BYTES: u64 = 32_000_000;
/// The number of those files, with their temporary copies.
const RESERVED_INODES: u64 = 64;
/// Its log, its index and a temporary file.
const INODES_PER_SEGMENT: u64 = 3;

fn check_free_space(free_bytes: u64, required_bytes: u64, remedy: &str) -> Result<()> {
    ensure!(
        free_bytes >= required_bytes,
        "only {} MB are free, and the node needs {} MB to reach its next checkpoint at its recent load; {remedy}",
        free_bytes / 1_000_000,
        required_bytes.div_ceil(1_000_000),
    );
    Ok(())
}

pub fn prune_blocks(home: &Path, kept_block_count: u64, is_json: bool) -> Result<()> {
    // Fails unless `home` is a home, before anything is created in it.
    let home = load_keyless_home(home)?;
    let disk = Arc::new(FileSystemDisk::open_exclusive(home.get_data_directory())?);
    let checkpoints = CheckpointStore::open_store(disk.clone())?;
    let (history_start, newest_height) = checkpoints
        .find_history_start()?
        .zip(checkpoints.list_heights().first().copied())
        .context("there is no checkpoint, so a start needs every block")?;
    let first_kept_height = history_start.min(newest_height + 1 - kept_block_count);
    let service = ArchiveService::open_archive(&home, disk.clone())?;
    let (segment_count, lacks_archived_copy) = match &service {
        Some(service) => {
            let report = service.archive.prune_segments(&*disk, first_kept_height)?;
            if report.unarchived_segment_count > 0 {
                eprintln!(
                    "warning: keeping {} segments with heights that are not archived",
                    report.unarchived_segment_count
                );
            }
            if let Some(error) = &report.error {
                eprintln!("warning: deleting no further segment: {error}");
            }
            (report.deleted_segment_count, report.unarchived_segment_count > 0 || report.error.is_some())
        }
        None => (remove_segments_below(&*disk, first_kept_height)?, false),
    };
    let remedy = if lacks_archived_copy {
        "add space, because storage.archives lacks older blocks"
    } else if first_kept_height < history_start {
        "lower --keep-blocks, or add space"
    } else {
        "add space, because a start reads all remaining blocks"
    };
    let text = format!("deleted {segment_count} segments below height {first_kept_height}");
    let mut checkpoint_bytes = 0;
    for height in checkpoints.list_heights() {
        let checkpoint = discard_damage(checkpoints.open_checkpoint(height))?;
        checkpoint_bytes = checkpoint_bytes.max(checkpoint.map_or(0, |it| it.get_size()));
    }
    let volume = rustix::fs::statvfs(home.get_data_directory())?;
    let free_bytes = volume.f_bavail.saturating_mul(volume.f_frsize);
    let (config, follower) = (&home.config.storage, home.config.follower.as_ref());
    let growth = estimate_growth(disk.clone(), &home.genesis, config, checkpoint_bytes, follower.is_some())?;
    let backlog_count = service.as_ref().filter(|_| growth.has_peers).map_or(0, |service| {
        let archived = service.archive.get_readable_heights();
        let first_height = match follower {
            Some(follower) if !follower.archive => archived.first().map_or(first_kept_height, |it| it.start),
            _ => Height(1),
        };
        count_backlog_blocks(&archived, first_height..first_kept_height, config.retained_blocks)
    });
    let required_bytes = (measure_unsealed_bytes(&*disk)? + checkpoint_bytes + RESERVED_BYTES)
        .saturating_add(growth.block_bytes.saturating_mul(growth.block_count.saturating_add(backlog_count)));
    check_free_space(free_bytes, required_bytes, remedy).context(text.clone())?;
    let new_segment_count =
        growth.block_bytes.saturating_mul(growth.block_count) / config.segment_bytes.max(1);
    let required_inodes = RESERVED_INODES + INODES_PER_SEGMENT * new_segment_count.min(growth.block_count);
    // A file system without a limit reports 0 inodes.
    ensure!(
        volume.f_files == 0 || volume.f_favail >= required_inodes,
        "{text}: only {} inodes are free, and the node needs {required_inodes} to reach its next checkpoint; delete other \
         files of the volume, or enlarge it",
        volume.f_favail,
    );
    if growth.has_peers && (service.is_some() || follower.is_none_or(|follower| follower.archive)) {
        let first_retained_height =
            config.retained_blocks.map_or(Height(0), |count| newest_height - count) + 1;
        let backfill_bytes =
            growth.block_bytes.saturating_mul(first_kept_height.0.saturating_sub(first_retained_height.0));
        let remedy = format!(
            "set storage.retained_blocks to at most {kept_block_count}, or the node fetches the deleted blocks again"
        );
        check_free_space(free_bytes, required_bytes.saturating_add(backfill_bytes), &remedy)
            .context(text.clone())?;
    }
    print_output(
        is_json,
        &json!({"deletedSegmentCount": segment_count, "firstKeptHeight": first_kept_height}),
        text,
    )
}
