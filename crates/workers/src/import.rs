//! One pass of the backfill on a stopped node, whose only peer is another data directory.

use std::sync::Arc;

use jonquil_engine::{BackfillJob, BackfillReport, PAGE_PART_BYTES, PageVerdict, SyncResponse};
use jonquil_storage::{
    AccumulatorStore, BlockLog, BlockReader, BundleCatalog, ChangeProofStore, CheckpointStore, Disk,
    HeaderArchive, StorageResult, bind_chain, rewrite_small_files, skip_file_fault,
};
use jonquil_types::{Genesis, Height};
use rangemap::RangeSet;

use crate::backfill::read_decision;
use crate::headers::HeaderReader;
use crate::kept_heights::subtract_heights;
use crate::page::{PageKind, PageServer};
use crate::state_file::load_state;
use crate::tile_scan::TileScan;
use crate::{BackfillWorker, StorageConfig, WorkerError};

#[derive(Debug, PartialEq, Eq)]
pub struct ImportReport {
    /// The heights that were missing, and now have their block and their receipts.
    pub imported_count: u64,
    /// The heights that still lack either.
    pub missing_count: u64,
}

/// Durably copies to `disk` the blocks and receipts that it lacks below its highest block, and that `source` has.
/// `trusted_height` is that of `BackfillWorker::set_trusted_height`. Without `extends_history`, older blocks are copied
/// too, but no height below the lowest stored, archived or lost one counts as missing. `find_lost_heights` takes the heights
/// that only the archive has and those of `source`, and returns the ones that the archive cannot supply.
pub fn import_blocks(
    disk: Arc<dyn Disk>,
    source: Arc<dyn Disk>,
    genesis: &Genesis,
    config: &StorageConfig,
    trusted_height: Height,
    extends_history: bool,
    find_lost_heights: impl FnOnce(&RangeSet<Height>, &RangeSet<Height>) -> RangeSet<Height>,
) -> Result<ImportReport, WorkerError> {
    bind_chain(&*disk, genesis.compute_chain_id())?;
    rewrite_small_files(&*disk)?;
    let change_proofs = ChangeProofStore::open_store(disk.clone(), genesis)?;
    let checkpoints = CheckpointStore::open_store(disk.clone())?;
    let accumulator = load_accumulator(&disk, &checkpoints)?;
    let catalog =
        (!config.archives.is_empty()).then(|| BundleCatalog::open_catalog(disk.clone())).transpose()?;
    let mut log = BlockLog::open_log(disk, config.segment_bytes)?;
    // After a start at a lower height, the gap that caused it lies above the commit that was written last.
    log.set_last_height(log.get_reader().find_stored_height(Height(u64::MAX)));
    log.get_reader().get_last_height().filter(|height| *height > Height(0)).ok_or(WorkerError::NoBlock)?;
    let (archive, source_tiles) = (HeaderArchive::new(source.clone()), AccumulatorStore::new(source.clone()));
    let source = BlockLog::open_log(source, config.segment_bytes)?.get_reader().clone();
    copy_tiles(&accumulator, &source_tiles, [log.get_reader(), &source])?;
    let mut headers = HeaderReader::new(source.clone(), archive);
    let mut pages = PageServer::new(source.clone());
    let mut worker = BackfillWorker::new(&log, change_proofs, accumulator, checkpoints, config, 0);
    if let Some(catalog) = catalog {
        let remote_heights =
            subtract_heights(&catalog.get_heights(), &log.get_reader().get_available_heights());
        let lost_heights = find_lost_heights(&remote_heights, &source.get_available_heights());
        if let Some(height) = catalog.get_lowest_lost_height() {
            worker.get_import_progress().set_lost_start_height(height);
        }
        worker.attach_archive(move || subtract_heights(&catalog.get_heights(), &lost_heights));
        worker.ignore_upload_backlog();
    }
    worker.set_trusted_height(trusted_height);
    worker.handle_job(BackfillJob::Scan)?;
    // No scrub has found the damage yet.
    let reader = log.get_reader();
    let mut height = reader.find_available_height(reader.get_last_height().unwrap_or_default());
    while height > Height(0) {
        reader.verify_commit(height);
        height = reader.find_available_height(height - 1);
    }

    let first_report = worker.handle_job(BackfillJob::Seek(Height(u64::MAX)))?;
    copy_pages(&mut worker, &mut pages, &mut headers, &source, PageKind::Commits, first_report)?;
    let report = worker.handle_job(BackfillJob::SeekBlocks)?;
    copy_pages(&mut worker, &mut pages, &mut headers, &source, PageKind::Blocks, report)?;
    // Those blocks may name results that the first pass could not prove.
    let report = worker.handle_job(BackfillJob::Seek(Height(u64::MAX)))?;
    let mut report = copy_pages(&mut worker, &mut pages, &mut headers, &source, PageKind::Commits, report)?;
    let [old_count, new_count] = [first_report, report].map(|it| it.missing_count + it.optional_count);
    if !extends_history {
        worker.limit_to_stored_range();
        report = worker.handle_job(BackfillJob::Seek(Height(0)))?;
    }
    Ok(ImportReport {
        imported_count: old_count.saturating_sub(new_count),
        missing_count: report.missing_count,
    })
}

/// Returns the accumulator of the newest readable checkpoint, or else that of the genesis.
fn load_accumulator(disk: &Arc<dyn Disk>, checkpoints: &CheckpointStore) -> StorageResult<AccumulatorStore> {
    let store = AccumulatorStore::new(disk.clone());
    for height in checkpoints.list_heights() {
        let Some(checkpoint) = skip_file_fault(checkpoints.open_checkpoint(height))? else { continue };
        if let Some(certified) = &checkpoint.get_metadata().certified
            && let Some(state) = skip_file_fault(load_state(&checkpoint, certified.result.state_root))?
        {
            store.set_accumulator(state.read_accumulator())?;
            if store.get_first_height() < height {
                store.append_decision(certified.compute_decision());
            }
            break;
        }
    }
    Ok(store)
}

/// Completes the tiles of `accumulator` from those of `source`, and from the certificates in `logs`.
fn copy_tiles(
    accumulator: &AccumulatorStore,
    source: &AccumulatorStore,
    logs: [&BlockReader; 2],
) -> StorageResult<()> {
    let mut scan = TileScan::default();
    while !scan.is_finished() {
        if let Some(id) = scan.run_step(&mut accumulator.create_reader()) {
            accumulator.insert_hashes(id, skip_file_fault(source.read_hashes(id))?.unwrap_or_default())?;
            accumulator.rebuild_tile(id, |height| logs.iter().find_map(|log| read_decision(log, height)))?;
            scan.record_attempt(id, true, true);
        }
    }
    Ok(())
}

/// Continues from `report` until the worker has no target, and returns its last report.
fn copy_pages(
    worker: &mut BackfillWorker,
    pages: &mut PageServer,
    headers: &mut HeaderReader,
    source: &BlockReader,
    kind: PageKind,
    mut report: BackfillReport,
) -> Result<BackfillReport, WorkerError> {
    while report.target_height > Height(0) {
        let job = build_job(pages, kind, report.target_height)?;
        // A read that failed in an index has denied a height whose block may be intact.
        if source.rebuild_indexes()? {
            continue;
        }
        report = worker.handle_job(job)?;
        while let Some(PageVerdict::Unproven(mut unproven)) = report.verdict {
            while (unproven.get_needed_height())
                .is_some_and(|height| unproven.follow_ancestors(&headers.read_ancestors(height, None)))
            {
            }
            // No peer can be asked, and the source may have the only copy.
            report =
                worker.handle_job(BackfillJob::ResumePage { is_confirmed: !unproven.is_block_refuted() })?;
        }
        if let Some(PageVerdict::Unconfirmed { next_height }) = report.verdict {
            report = worker.handle_job(BackfillJob::Seek(next_height))?;
        }
        if report.verdict == Some(PageVerdict::Invalid) {
            return Err(WorkerError::InvalidImport { height: report.target_height });
        }
    }
    Ok(report)
}

fn build_job(pages: &mut PageServer, kind: PageKind, height: Height) -> StorageResult<BackfillJob> {
    let mut parts = Vec::new();
    loop {
        match pages.read_part(kind, height, (parts.len() * PAGE_PART_BYTES) as u32)? {
            SyncResponse::Page(part) => {
                parts.push(part.bytes);
                if parts.len() * PAGE_PART_BYTES >= part.page_bytes as usize {
                    return Ok(BackfillJob::StorePage(parts));
                }
            }
            SyncResponse::PageUnavailable { next_height, .. } => return Ok(BackfillJob::Seek(next_height)),
            response => unreachable!("{response:?} answers no page request"),
        }
    }
}
