//! Returns blocks to a node from a data directory that is none of its peers.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jonquil_node::{ArchiveService, load_keyless_home, load_trusted_checkpoint};
use jonquil_storage::{ChangeProofStore, FileSystemDisk};
use jonquil_types::Height;
use jonquil_workers::{ImportReport, import_blocks};
use jonquil_workload::check::OverlayDisk;
use serde_json::json;

use crate::output::print_output;

pub fn run_import(home: &Path, source: &Path, is_json: bool) -> Result<()> {
    let home = load_keyless_home(home)?;
    let block_directory = source.join("blocks");
    ensure!(
        block_directory.is_dir(),
        "--from must be a data directory, but {} is missing",
        block_directory.display()
    );
    let disk = Arc::new(FileSystemDisk::open_exclusive(home.get_data_directory())?);
    let history = ChangeProofStore::open_store(disk.clone(), &home.genesis)?.get_history();
    let trusted_height = match &home.config.follower {
        Some(config) => load_trusted_checkpoint(&home, config, &history)?.first_height,
        None => Height(0),
    };
    let extends_history = home.config.follower.as_ref().is_none_or(|config| config.archive);
    let source = Arc::new(OverlayDisk::open_directory(source)?);
    let mut archive_result = Ok(());
    let find_lost_heights = |heights: &_, source_heights: &_| {
        let service = ArchiveService::open_archive(&home, disk.clone());
        let service = service.map_err(|error| archive_result = Err(error)).ok().flatten();
        service.map_or_else(Default::default, |service| {
            let (lost_heights, result) = service.archive.find_lost_heights(heights, source_heights);
            archive_result = result.map_err(Into::into);
            lost_heights
        })
    };
    let ImportReport { imported_count, missing_count } = import_blocks(
        disk.clone(),
        source,
        &home.genesis,
        &home.config.storage,
        trusted_height,
        extends_history,
        find_lost_heights,
    )?;
    let text = format!(
        "imported {imported_count} heights; {missing_count} still lack their block or their receipts"
    );
    print_output(is_json, &json!({"importedCount": imported_count, "missingCount": missing_count}), text)?;
    ensure!(missing_count == 0, "{missing_count} heights are still missing; import them from another copy");
    archive_result
        .context("cannot tell whether storage.archives has the archived heights; repair it and repeat")
}
