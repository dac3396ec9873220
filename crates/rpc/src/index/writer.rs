//! The thread that writes the index to the disk, starts its merges, and rebuilds what it lacks from the block log.

use std::io;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashMapExt};
use jonquil_types::{BlockId, ChainId, Height};

use super::directory::{ACCOUNTS_SUFFIX, remove_indexes};
use super::progress::Progress;
use super::rebuild::Rebuilder;
use super::store::Store;
use super::{Memory, RUN_BLOCK_COUNT, RUN_ENTRY_COUNT, Run, TransactionIndex};
use crate::Backend;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Stops the writer thread. Entries that are only in memory are rebuilt at the next start.
pub struct IndexWriter {
    stop_signal: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

struct Writer {
    index: Arc<TransactionIndex>,
    backend: Arc<dyn Backend>,
    directory: PathBuf,
    name: String,
    store: Option<Store>,
    start_height: Height,
    /// The indexed height when the last run was frozen.
    stored_height: Height,
    /// Belongs to the last run that was frozen, however often its write is repeated.
    progress: Progress,
}

impl TransactionIndex {
    /// Starts the writer thread, which opens `directory` and indexes the block log up to
    /// `start_height`, the committed height of the node.
    pub fn start_writer(
        directory: &Path,
        chain_id: ChainId,
        has_accounts: bool,
        start_height: Height,
        backend: Arc<dyn Backend>,
    ) -> std::io::Result<(Arc<Self>, IndexWriter)> {
        let memory = Memory { live_heights: start_height + 1..start_height + 1, ..Memory::default() };
        let index = Arc::new(Self { has_accounts, memory: memory.into(), is_damaged: false.into() });
        let directory = directory.to_owned();
        let writer = Writer {
            index: index.clone(),
            backend,
            directory,
            name: format!("{chain_id}{}", if has_accounts { ACCOUNTS_SUFFIX } else { "" }),
            store: None,
            start_height,
            stored_height: Height(0),
            progress: Progress::default(),
        };
        let (stop_signal, receiver) = mpsc::channel();
        let thread =
            std::thread::Builder::new().name("rpc-index".into()).spawn(move || writer.run_loop(&receiver))?;
        Ok((index, IndexWriter { stop_signal, thread }))
    }

    /// Makes lookups use the present runs of `store`.
    fn publish_runs(&self, store: &Store, is_follower: bool) -> io::Result<()> {
        let old_keys = self.memory.read().recent_keys.clone();
        let recent_keys = old_keys.follow_store(store, is_follower)?;
        let mut memory = self.memory.write();
        memory.recent_keys = recent_keys;
        let old_runs = std::mem::replace(&mut memory.stored_runs, store.runs.clone());
        // The files are deleted after the lock is released.
        drop((memory, old_runs));
        Ok(())
    }
}

impl IndexWriter {
    /// Blocks until the thread has ended and released the directory.
    pub fn stop_thread(self) {
        drop(self.stop_signal);
        let _ = self.thread.join();
    }
}

impl Writer {
    fn run_loop(mut self, stop_signal: &mpsc::Receiver<()>) {
        crate::process::lower_thread_priority();
        let mut rebuilder = Rebuilder::new(self.index.clone(), self.backend.clone());
        let (mut delay, mut next_attempt_at) = (Duration::ZERO, Instant::now());
        while stop_signal.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
            delay = match self.run_step(&mut rebuilder) {
                Ok(true) => Duration::ZERO,
                Ok(false) => POLL_INTERVAL,
                Err(error) => {
                    self.index.report_error(&error);
                    // Only an error that follows another causes a delay.
                    let delay = next_attempt_at.saturating_duration_since(Instant::now());
                    next_attempt_at = Instant::now() + delay + ERROR_RETRY_INTERVAL;
                    delay
                }
            };
        }
        self.close_store();
    }

    /// Returns whether more work may be ready.
    fn run_step(&mut self, rebuilder: &mut Rebuilder) -> io::Result<bool> {
        let index = self.index.clone();
        if index.is_damaged.load(Ordering::Relaxed) {
            self.close_store();
            remove_indexes(&self.directory, &self.name, None)?;
            index.is_damaged.store(false, Ordering::Relaxed);
        }
        if self.store.is_none() {
            self.open_store()?;
        }
        let frozen = index.memory.read().frozen.clone();
        let Some(runs) = frozen.or_else(|| self.freeze_runs()) else {
            self.update_store(None)?;
            return Ok(rebuilder.run_step());
        };
        // A rebuild reads its next blocks during the write.
        std::thread::scope(|scope| {
            let rebuild = std::thread::Builder::new()
                .name("rpc-index".into())
                .spawn_scoped(scope, || rebuilder.run_step());
            self.update_store(Some(runs))?;
            Ok(rebuild.map_or(true, |thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))))
        })
    }

    /// Withdraws the claim to every height, because its entries may be in the store.
    fn close_store(&mut self) {
        let Some(_store) = self.store.take() else { return };
        let mut memory = self.index.memory.write();
        let next_height = memory.live_heights.end;
        memory.clear_live_heights(next_height);
        memory.indexed_height = Height(0);
        (memory.stored_runs, memory.recent_keys) = Default::default();
    }

    fn open_store(&mut self) -> io::Result<()> {
        let mut store = Store::open_directory(&self.directory, &self.name, self.backend.get_run_archive())?;
        self.progress = store.progress.clone();
        if let Some((height, id)) = self.progress.last_block
            && self.read_block_id(height) != Some(id)
        {
            tracing::info!(%height, "the block log lacks the last block of the transaction index; rebuilding it");
            self.progress = Progress::default();
            // Entries may stay, because a lookup checks each against its block. The merged runs would double the size.
            let unmerged_runs = store.runs.iter().filter(|run| run.descriptor.level == 0).cloned().collect();
            store.write_manifest(unmerged_runs, Progress::default())?;
        }
        self.stored_height = self.start_height.min(self.progress.get_last_height());
        let mut gaps = self.progress.gaps.clone();
        gaps.remove_heights(self.stored_height + 1..Height(u64::MAX));
        self.index.publish_runs(&store, self.backend.is_forwarding())?;
        self.store = Some(store);
        let mut memory = self.index.memory.write();
        memory.gaps = gaps;
        memory.advance_height(self.stored_height);
        Ok(())
    }

    fn read_block_id(&self, height: Height) -> Option<BlockId> {
        Some(self.backend.read_block(height).ok()??.block.get_id())
    }

    /// Writes the `frozen` runs, and continues the merges.
    fn update_store(&mut self, frozen: Option<Arc<[Run; 2]>>) -> io::Result<()> {
        let is_follower = self.backend.is_forwarding();
        let Some(store) = &mut self.store else { return Ok(()) };
        if let Some(runs) = frozen {
            store.write_runs(&*runs, &self.progress)?;
            self.index.publish_runs(store, is_follower)?;
            self.index.memory.write().frozen = None;
        }
        if store.poll_merges()? { self.index.publish_runs(store, is_follower) } else { Ok(()) }
    }

    /// Freezes the memory entries if there are enough, and sets the progress that they complete.
    fn freeze_runs(&mut self) -> Option<Arc<[Run; 2]>> {
        let lowest_height = self.backend.get_lowest_height();
        let mut guard = self.index.memory.write();
        let memory = &mut *guard;
        if memory.active.locations.len() + memory.rebuilt.locations.len() < RUN_ENTRY_COUNT
            && memory.indexed_height < self.stored_height + RUN_BLOCK_COUNT
        {
            return None;
        }
        // Reserved now, so that the map is not rehashed on the confirmation path.
        let locations = HashMap::with_capacity(memory.active.locations.len().min(2 * RUN_ENTRY_COUNT));
        let active = std::mem::replace(&mut memory.active, Run { locations, ..Run::default() });
        let runs = Arc::new([active, std::mem::take(&mut memory.rebuilt)]);
        (memory.frozen, memory.frozen_height) = (Some(runs.clone()), memory.live_heights.end - 1);
        self.stored_height = memory.indexed_height;
        memory.gaps.add_missing_blocks(Height(1)..lowest_height.min(self.stored_height + 1));
        let gaps = memory.gaps.clone();
        // The next start must find the unreadable blocks again.
        let readable_height =
            memory.unreadable_heights.first().map_or(self.stored_height, |height| *height - 1);
        drop(guard);
        let last_height = self.backend.find_block_height(self.stored_height.min(readable_height));
        self.progress =
            Progress { last_block: self.read_block_id(last_height).map(|id| (last_height, id)), gaps };
        Some(runs)
    }
}
