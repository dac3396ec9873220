//! Connects the archive of `storage.archives` to a node, and runs the archiver on a thread of its own.

use std::cell::Cell;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use jonquil_archive::{Archive, Archiver, BundleId, HistoryReader, LocationRuntime, ObjectLocation};
use jonquil_exchange::Exchange;
use jonquil_rpc::index::RunArchive;
use jonquil_storage::{BlockReader, BundleCatalog, Disk};
use jonquil_types::metrics::BackfillMetrics;
use jonquil_types::{CertifiedBlock, CertifiedHeader, EngineStatus, ExecutionOutput, Hash, Height};
use jonquil_workers::{BlockArchive, ImportProgress, Workers};
use parking_lot::{Mutex, RwLock};

use crate::Home;
use crate::published_status::PublishedStatus;
use crate::threads::{ThreadPriority, ThreadSet};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// One bundle is audited in this time, which covers a year of 80 ms blocks in 18 days.
const AUDIT_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between two searches for bundles to import is a tenth of the uptime, up to this.
const MAX_IMPORT_INTERVAL: Duration = Duration::from_secs(60);
const IDENTITY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Dropping it ends the archiver's thread, also during a request.
pub struct ArchiveService {
    pub archive: Arc<Archive>,
    runtimes: Vec<Arc<LocationRuntime>>,
    stop_channel: (Sender<()>, Receiver<()>),
}

/// Where the transaction index moves the runs of the blocks that only the archive has.
pub(crate) struct IndexArchive(pub(crate) Arc<Archive>, pub(crate) BlockReader);

/// From where peers get the blocks that the block log no longer has.
pub(crate) struct PeerArchive(pub(crate) Arc<Archive>);

impl ArchiveService {
    /// Returns `None` without archives. Performs no request, so that an unreachable archive cannot delay a start.
    pub fn open_archive<Key>(home: &Home<Key>, disk: Arc<dyn Disk>) -> Result<Option<Self>> {
        let (addresses, chain_id) = (&home.config.storage.archives, home.genesis.compute_chain_id());
        if addresses.is_empty() {
            return Ok(None);
        }
        let runtimes = addresses.iter().map(|_| LocationRuntime::new()).collect::<io::Result<Vec<_>>>()?;
        let open_location = |(address, runtime): (&String, &Arc<LocationRuntime>)| {
            Ok(Box::new(ObjectLocation::new(address, &home.directory, chain_id, runtime.clone())?) as _)
        };
        let locations = addresses
            .iter()
            .zip(&runtimes)
            .map(open_location)
            .collect::<io::Result<_>>()
            .context("storage.archives")?;
        let archive = Arc::new(Archive::new(locations, BundleCatalog::open_catalog(disk)?));
        Ok(Some(Self { archive, runtimes, stop_channel: bounded(0) }))
    }

    pub(crate) fn create_reader(service: Option<&Self>, workers: &Workers<Exchange>) -> HistoryReader {
        HistoryReader { blocks: workers.block_reader.clone(), archive: service.map(|it| it.archive.clone()) }
    }

    /// `is_nonmember` returns whether the node has a validator's key that the newest known set lacks. `status` is
    /// where the engine will publish its status.
    pub(crate) fn spawn_archiver(
        &self,
        threads: &mut ThreadSet,
        workers: &Workers<Exchange>,
        is_nonmember: impl Fn() -> bool + Send + Sync + 'static,
        status: Arc<RwLock<PublishedStatus>>,
    ) -> Result<()> {
        let blocks = workers.block_reader.clone();
        // A node without a block has yet to restore.
        let is_former_validator = move || is_nonmember() && blocks.get_last_height().is_some();
        let check_headers = Box::new(workers.backfill.create_header_check());
        let archiver =
            Archiver::new(self.archive.clone(), workers.block_reader.clone(), check_headers, rand::random());
        if let Err(error) = archiver.begin_first_fill() {
            tracing::warn!("cannot write data/archived/fill.pending: {error}");
        }
        let (deletion_height, stop_signal) = (workers.deletion_height.clone(), self.stop_channel.1.clone());
        workers.backfill.attach_archived_blocks(PeerArchive(self.archive.clone()));
        let archive = self.archive.clone();
        let import_progress = workers.backfill.attach_archive(move || archive.get_readable_heights());
        import_progress.set_catalog_unconfirmed(true);
        import_progress.set_may_resume_import(true);
        if let Some(height) = self.archive.get_lowest_lost_height() {
            import_progress.set_lost_start_height(height);
        }
        import_progress.set_upload_wait(Some(get_bundle_heights));
        import_progress.attach_removal_check(is_former_validator);
        let archive = self.archive.clone();
        threads.spawn_thread("archiver", ThreadPriority::Idle, move || {
            run_archiver(archiver, &archive, &import_progress, &deletion_height, &status, &stop_signal);
            Ok(())
        })
    }
}

impl Drop for ArchiveService {
    fn drop(&mut self) {
        self.runtimes.iter().for_each(|runtime| runtime.cancel_requests());
    }
}

fn get_bundle_heights(height: Height) -> Range<Height> {
    BundleId::for_height(height).get_heights()
}

/// A node without a block has no missing height, although it has yet to restore.
fn is_backfill_finished(status: &EngineStatus) -> bool {
    status.phase.is_caught_up()
        && status.height > Height(0)
        && BackfillMetrics::from_counters(&status.counters).is_some_and(|it| it.backfill_pending == 0)
}

/// The tasks take turns, and each has its own delay, so that a failing one holds up no other.
fn run_archiver(
    mut archiver: Archiver,
    archive: &Archive,
    import_progress: &ImportProgress,
    deletion_height: &Mutex<Height>,
    status: &RwLock<PublishedStatus>,
    stop_signal: &Receiver<()>,
) {
    type Task<'a> = &'a dyn Fn(&mut Archiver) -> io::Result<Duration>;
    let started_at = Instant::now();
    let select_delay = |has_more_work, delay| if has_more_work { Duration::ZERO } else { delay };
    // The number of the running search is set only while that search has had no error.
    let (is_import_idle, search_number) = (Cell::new(true), Cell::new(None));
    let tasks: [(&str, Task); 9] = [
        // First, because the inventory probes every bundle of an archive that has no marker yet.
        ("identify the archives", &|it| it.bind_locations().map(|()| IDENTITY_CHECK_INTERVAL)),
        ("find the archived blocks", &|it| {
            let (step_started_at, result) = (Instant::now(), it.advance_inventory());
            // Each failure of another task repeats the listing, which may have thousands of requests.
            Ok(select_delay(result?, POLL_INTERVAL + step_started_at.elapsed()))
        }),
        ("upload blocks", &|it| {
            let result = it.upload_next_bundle();
            let awaits_uploads = it.must_await_uploads(result.is_err());
            import_progress.set_upload_wait(awaits_uploads.then_some(get_bundle_heights));
            Ok(select_delay(result?, POLL_INTERVAL))
        }),
        ("delete archived blocks", &|it| {
            let first_kept_height = *deletion_height.lock();
            Ok(select_delay(it.delete_next_segment(first_kept_height)?, POLL_INTERVAL))
        }),
        ("list the archive", &|it| {
            if is_import_idle.replace(false) {
                let number = import_progress.start_search();
                // The import from the other archives proceeds, but a search counts only if it covers all.
                let import = it.start_import();
                // A failure repeats in the listing below, which reports it.
                if import_progress.may_resume_import()
                    && matches!(it.has_older_unrecorded_bundle(), Ok(false))
                {
                    import_progress.set_may_resume_import(false);
                }
                import_progress.set_unrecorded_heights(it.list_unrecorded_heights()?);
                import?;
                search_number.set(Some(number));
            }
            Ok((started_at.elapsed() / 10).clamp(POLL_INTERVAL, MAX_IMPORT_INTERVAL))
        }),
        ("import blocks", &|it| {
            let has_more_work = it.import_next_bundle().inspect_err(|_| search_number.set(None))?;
            if !has_more_work {
                is_import_idle.set(true);
                if let Some(number) = search_number.take() {
                    import_progress.finish_search(number);
                }
            }
            Ok(select_delay(has_more_work, POLL_INTERVAL))
        }),
        ("repair the archive", &|it| Ok(select_delay(it.repair_next_damage()?, POLL_INTERVAL))),
        ("audit the archive", &|it| Ok(select_delay(it.audit_next_bundle()?, AUDIT_INTERVAL))),
        ("write data/archived/fill.pending", &|it| {
            it.end_first_fill(|| is_backfill_finished(&status.read().get_status(Height(u64::MAX))))
                .map(|()| POLL_INTERVAL)
        }),
    ];
    let mut due_times = tasks.map(|_| started_at);
    loop {
        let ((description, task), due_at) =
            tasks.iter().zip(&mut due_times).min_by_key(|it| *it.1).expect("there are tasks");
        if stop_signal.recv_deadline(*due_at) != Err(RecvTimeoutError::Timeout) {
            return;
        }
        let result = task(&mut archiver).inspect_err(|error| {
            archive.record_failure();
            tracing::warn!("cannot {description}: {error}");
        });
        import_progress.set_catalog_unconfirmed(!archiver.is_catalog_confirmed());
        *due_at = Instant::now() + result.unwrap_or(ERROR_RETRY_INTERVAL);
    }
}

impl BlockArchive for PeerArchive {
    fn find_archived_height(&self, height: Height) -> Height {
        self.0.find_archived_height(height)
    }

    fn read_header(&self, height: Height) -> io::Result<Option<CertifiedHeader>> {
        self.0.read_certified_header(height)
    }

    fn read_block(&self, height: Height) -> io::Result<Option<CertifiedBlock>> {
        // The read of a single block may avoid the damage.
        _ = self.0.read_ahead(height);
        Ok(self.0.read_commit(height)?.map(|(certified, _)| certified))
    }

    fn read_commits(
        &self,
        height: Height,
        max_count: u64,
        max_bytes: usize,
    ) -> io::Result<Vec<(CertifiedBlock, ExecutionOutput)>> {
        self.0.read_descending_commits(height, max_count, max_bytes)
    }
}

impl RunArchive for IndexArchive {
    fn get_first_local_height(&self) -> Height {
        self.1.get_lowest_height().unwrap_or_default()
    }

    fn store_run(&self, digest: Hash, file: &mut dyn Read) -> io::Result<()> {
        self.0.store_index_run(digest, file)
    }

    fn read_run(
        &self,
        digest: Hash,
        range: Range<u64>,
        is_intact: &dyn Fn(&[u8]) -> bool,
    ) -> io::Result<Vec<u8>> {
        jonquil_rpc::begin_archive_read();
        self.0.read_index_run(digest, range, is_intact)
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::NodePhase::{Active, Syncing};

    use super::*;

    #[test]
    fn backfill_is_finished_only_on_a_current_node_with_a_block() {
        for (phase, height, backfill_pending, expected) in
            [(Active, 9, 0, true), (Active, 9, 1, false), (Active, 0, 0, false), (Syncing, 9, 0, false)]
        {
            let mut status = EngineStatus { phase, height: Height(height), ..Default::default() };
            assert!(!is_backfill_finished(&status), "the status has no counters");
            BackfillMetrics { backfill_pending, ..Default::default() }.add_counters(&mut status.counters);
            assert_eq!(is_backfill_finished(&status), expected, "{phase:?}, {height}, {backfill_pending}");
        }
    }
}
