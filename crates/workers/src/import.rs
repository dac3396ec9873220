//! One pass of the backfill on a stopped node, whose only peer is another data directory.

use std::sync::Arc;

use jonquil_engine::{BackfillJob, BackfillReport, PAGE_PART_BYTES, PageVerdict, SyncResponse};
use jonquil_storage::{
    BlockLog, BlockReader, ChangeProofStore, Disk, HeaderArchive, StorageResult, bind_chain,
    rewrite_small_files,
};
use jonquil_types::{Genesis, Height};

use crate::headers::HeaderReader;
use crate::page::{PageKind, PageServer};
use crate::{BackfillWorker, StorageConfig, WorkerError};

#[derive(Debug, PartialEq, Eq)]
pub struct ImportReport {
    /// The heights that were missing, and now have their block and their receipts.
    pub imported_count: u64,
    /// The heights that still lack either.
    pub missing_count: u64,
}

/// Durably copies to `disk` the blocks and receipts that it lacks below its highest block, and that `source` has.
/// `trusted_height` is that of `BackfillWorker::set_trusted_height`.
pub fn import_blocks(
    disk: Arc<dyn Disk>,
    source: Arc<dyn Disk>,
    genesis: &Genesis,
    config: &StorageConfig,
    trusted_height: Height,
) -> Result<ImportReport, WorkerError> {
    bind_chain(&*disk, genesis.compute_chain_id())?;
    rewrite_small_files(&*disk)?;
    let change_proofs = ChangeProofStore::open_store(disk.clone(), genesis)?;
    let mut log = BlockLog::open_log(disk, config.segment_bytes)?;
    // After a start at a lower height, the gap that caused it lies above the commit that was written last.
    log.set_last_height(log.get_reader().find_stored_height(Height(u64::MAX)));
    let archive = HeaderArchive::new(source.clone());
    let source = BlockLog::open_log(source, config.segment_bytes)?.get_reader().clone();
    let mut headers = HeaderReader::new(source.clone(), archive);
    let mut pages = PageServer::new(source.clone());
    let mut worker = BackfillWorker::new(&log, change_proofs, config, 0);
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
    let missing_count =
        copy_pages(&mut worker, &mut pages, &mut headers, &source, PageKind::Blocks, report)?.missing_count;
    Ok(ImportReport {
        imported_count: first_report.missing_count.saturating_sub(missing_count),
        missing_count,
    })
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
                .is_some_and(|height| unproven.follow_ancestors(&headers.read_ancestors(height)))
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
