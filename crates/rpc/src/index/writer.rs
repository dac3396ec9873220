//! The thread that writes the index to the disk, starts its merges, and rebuilds what it lacks from the block log.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashMapExt};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{BlockId, BlockOutline, ChainId, Height, encode_value};

use super::directory::{ACCOUNTS_SUFFIX, remove_indexes};
use super::gaps::find_stored_height;
use super::progress::Progress;
use super::store::Store;
use super::{AccountTable, IndexedBlock, Memory, RUN_BLOCK_COUNT, RUN_ENTRY_COUNT, Run, TransactionIndex};
use crate::{Backend, BackendError};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(5);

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
    next_retry_at: Instant,
    /// The unreadable blocks below this height have been retried since `next_retry_at`.
    retry_height: Height,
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
            next_retry_at: Instant::now(),
            retry_height: Height(0),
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
        let (mut delay, mut next_attempt_at) = (Duration::ZERO, Instant::now());
        while stop_signal.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
            delay = match self.run_step() {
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
    fn run_step(&mut self) -> io::Result<bool> {
        let index = self.index.clone();
        if index.is_damaged.load(Ordering::Relaxed) {
            self.close_store();
            remove_indexes(&self.directory, &self.name, None)?;
            index.is_damaged.store(false, Ordering::Relaxed);
        }
        if self.store.is_none() {
            self.open_store()?;
        }
        let has_retried = self.retry_unreadable_block();
        let has_progressed =
            self.index_recent_block() || self.index_stored_block() || self.index_backfilled_block();
        self.update_store()?;
        Ok(has_progressed || has_retried)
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
        let mut store = Store::open_directory(&self.directory, &self.name)?;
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

    /// Writes the memory entries if there are enough or if the last write failed, and continues the merges.
    fn update_store(&mut self) -> io::Result<()> {
        let frozen = self.index.memory.read().frozen.clone();
        let (frozen, is_follower) = (frozen.or_else(|| self.freeze_runs()), self.backend.is_forwarding());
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

    /// Extends the live heights downward until they span a validity window. A follower needs only that much to
    /// accept submissions, and the rest of a rebuild may take hours.
    fn index_recent_block(&self) -> bool {
        let memory = self.index.memory.read();
        let height = memory.live_heights.start - 1;
        let is_needed = memory.check_complete(height).is_err()
            && !memory.unreadable_heights.contains(&height)
            && memory
                .live_times
                .is_none_or(|(first_time, last_time)| last_time - first_time < MAX_VALIDITY_WINDOW);
        drop(memory);
        is_needed && height >= self.backend.get_earliest_height() && self.pass_block(height)
    }

    /// Indexes the first block that is missing below the live heights, if the block log has it.
    fn index_stored_block(&self) -> bool {
        let (height, live_start) = {
            let memory = self.index.memory.read();
            (memory.indexed_height + 1, memory.live_heights.start)
        };
        if height >= live_start {
            return false;
        }
        let earliest_height = self.backend.get_earliest_height();
        if height < earliest_height {
            let (mut memory, first_height) = (self.index.memory.write(), earliest_height.min(live_start));
            memory.gaps.add_missing_blocks(height..first_height);
            memory.advance_height(first_height - 1);
            return true;
        }
        let is_passed = self.pass_block(height);
        if is_passed {
            self.index.memory.write().advance_height(height);
        }
        is_passed
    }

    /// Indexes the highest block of the gaps that the block log has. Lower blocks do not wait for a missing one.
    fn index_backfilled_block(&self) -> bool {
        let gaps = self.index.memory.read().gaps.clone();
        let block_height = find_stored_height(&gaps.blocks, |height| self.backend.find_block_height(height));
        let output_height =
            find_stored_height(&gaps.outputs, |height| self.backend.find_output_height(height));
        block_height.max(output_height).is_some_and(|height| self.pass_block(height))
    }

    /// Indexes a block or records it as unreadable. Returns whether the block log has it.
    fn pass_block(&self, height: Height) -> bool {
        self.index_block(height).unwrap_or_else(|error| {
            tracing::warn!(%error, %height, "cannot index a block; continuing with the next");
            let mut memory = self.index.memory.write();
            memory.unreadable_heights.insert(height);
            memory.gaps.remove_heights(height..height + 1);
            true
        })
    }

    /// Returns whether the block log has a block at `height`.
    fn index_block(&self, height: Height) -> Result<bool, BackendError> {
        let Some(stored) = self.backend.read_block(height)? else { return Ok(false) };
        let ids = Vec::from_iter(stored.block.get_transactions().iter().map(|item| item.get_id()));
        let receipts = stored.output.as_ref().map(|output| &output.receipts);
        let outline =
            receipts.filter(|receipts| BlockOutline::is_useful(&stored.block, receipts)).map(|receipts| {
                encode_value(&BlockOutline::new(&stored.block, receipts, &receipts.build_tree(&stored.block)))
            });
        let accounts = if self.index.has_accounts {
            AccountTable::new(&stored.block).list_keys(stored.output.as_deref())
        } else {
            Vec::new()
        };
        let time = stored.block.get_header().time;
        let block = IndexedBlock { height, time, ids: &ids, accounts, outline };
        let mut memory = self.index.memory.write();
        if height + 1 != memory.live_heights.start {
            memory.rebuilt.insert_block(block);
        } else {
            // A backfill that directly precedes the live heights extends them too.
            let is_recent = memory
                .live_times
                .is_none_or(|(first_time, last_time)| last_time - first_time < MAX_VALIDITY_WINDOW);
            if is_recent { &mut memory.active } else { &mut memory.rebuilt }.insert_block(block);
            memory.live_heights.start = height;
            memory.live_times.get_or_insert((time, time)).0 = time;
            memory.advance_height(Height(0));
        }
        memory.gaps.remove_heights(height..height + 1);
        if stored.output.is_none() {
            memory.gaps.add_missing_output(height);
        }
        Ok(true)
    }

    /// Retries each unreadable block in turn, because it may have been replaced or deleted. Returns whether it tried one.
    fn retry_unreadable_block(&mut self) -> bool {
        if Instant::now() < self.next_retry_at {
            return false;
        }
        let next_height =
            self.index.memory.read().unreadable_heights.range(self.retry_height..).next().copied();
        let Some(height) = next_height else {
            (self.retry_height, self.next_retry_at) = (Height(0), Instant::now() + ERROR_RETRY_INTERVAL);
            return false;
        };
        self.retry_height = height + 1;
        if let Ok(is_stored) = self.index_block(height) {
            let mut memory = self.index.memory.write();
            memory.unreadable_heights.remove(&height);
            if !is_stored {
                memory.gaps.add_missing_blocks(height..height + 1);
            }
        }
        true
    }
}
