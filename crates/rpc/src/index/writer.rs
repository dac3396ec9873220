//! The thread that writes the index to the disk, compacts it, and rebuilds what it lacks from the block log.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashMapExt};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{ChainId, Height};

use super::store::Store;
use super::tree::{StoreResult, catch_panic};
use super::{AccountTable, Memory, RUN_BLOCK_COUNT, RUN_ENTRY_COUNT, Run, TransactionIndex};
use crate::{Backend, BackendError};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// All validators compact at the same height, so a compaction must use only the time that blocks leave.
#[cfg(target_os = "linux")]
const NICE_VALUE: i32 = 15;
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
    chain_id: ChainId,
    start_height: Height,
    stored_height: Height,
    next_retry_at: Instant,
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
        let index = Arc::new(Self {
            has_accounts,
            memory: memory.into(),
            store: None.into(),
            is_damaged: false.into(),
        });
        let directory = directory.to_owned();
        let writer = Writer {
            index: index.clone(),
            backend,
            directory,
            chain_id,
            start_height,
            stored_height: Height(0),
            next_retry_at: Instant::now(),
        };
        let (stop_signal, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("rpc-index".into()).spawn(move || {
            // Only on Linux does the nice value belong to the thread. At the normal one the index still works.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(NICE_VALUE);
            writer.run_loop(&receiver)
        })?;
        Ok((index, IndexWriter { stop_signal, thread }))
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
    fn run_step(&mut self) -> StoreResult<bool> {
        let index = self.index.clone();
        if index.is_damaged.load(Ordering::Relaxed) {
            self.close_store();
            Store::clear_directory(&self.directory, None)?;
            index.is_damaged.store(false, Ordering::Relaxed);
        }
        if index.store.read().is_none() {
            self.open_store()?;
        }
        self.retry_unreadable_block();
        let has_progressed =
            self.index_recent_block() || self.index_stored_block() || self.index_backfilled_block();
        index.store.read().iter().try_for_each(|store| self.write_run(store))?;
        Ok(has_progressed)
    }

    /// Withdraws the claim to every height, because its entries may be in the store.
    fn close_store(&self) {
        let mut guard = self.index.store.write();
        let Some(store) = guard.take() else { return };
        let mut memory = self.index.memory.write();
        let next_height = memory.live_heights.end;
        memory.clear_live_heights(next_height);
        memory.indexed_height = Height(0);
        drop((memory, guard));
        let _ = catch_panic(|| {
            drop(store);
            Ok(())
        });
    }

    fn open_store(&mut self) -> StoreResult<()> {
        let name = format!("{}{}", self.chain_id, if self.index.has_accounts { "-accounts" } else { "" });
        let store = Store::open_directory(&self.directory, &name)?;
        let (last_height, mut gaps) = store.read_progress()?;
        // An index that is ahead of a rolled-back log is not trusted past that log.
        self.stored_height = self.start_height.min(last_height);
        gaps.remove_above(self.stored_height);
        *self.index.store.write() = Some(store);
        let mut memory = self.index.memory.write();
        memory.gaps = gaps;
        memory.advance_height(self.stored_height);
        Ok(())
    }

    /// Writes the memory entries if there are enough, or if the last write failed.
    fn write_run(&mut self, store: &Store) -> StoreResult<()> {
        let (run, progress) = {
            let memory = &mut *self.index.memory.write();
            if let Some(run) = &memory.frozen {
                (run.clone(), self.stored_height)
            } else if memory.active.locations.len() >= RUN_ENTRY_COUNT
                || memory.indexed_height >= self.stored_height + RUN_BLOCK_COUNT
            {
                // Reserved now, so that the map is not rehashed on the confirmation path.
                let locations = HashMap::with_capacity(memory.active.locations.len().min(RUN_ENTRY_COUNT));
                let next_run = Run { locations, accounts: Vec::new() };
                let run = Arc::new(std::mem::replace(&mut memory.active, next_run));
                (memory.frozen.insert(run).clone(), memory.indexed_height)
            } else {
                return Ok(());
            }
        };
        let retained_height = self.backend.get_lowest_height().min(progress + 1);
        let gaps = {
            let gaps = &mut self.index.memory.write().gaps;
            gaps.add_missing_blocks(Height(1)..retained_height);
            *gaps
        };
        // The next start must find the unreadable blocks again.
        let complete_height = self.index.get_unreadable_height().map_or(progress, |height| height - 1);
        store.write_run(&run, progress.min(complete_height), gaps, retained_height)?;
        self.stored_height = progress;
        self.index.memory.write().frozen = None;
        drop(run);
        store.compact_tables()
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

    /// Indexes the highest block of the gaps, if the block log now has it with its receipts.
    fn index_backfilled_block(&self) -> bool {
        let height = self.index.memory.read().gaps.output_height;
        let is_missing = || matches!(self.backend.read_certified_header(height), Ok(None));
        let is_passed = height > Height(0) && !is_missing() && self.pass_block(height);
        if is_passed {
            self.index.memory.write().gaps.remove_above(height - 1);
        }
        is_passed
    }

    /// Indexes a block or records it as unreadable. Returns whether the block log has it.
    fn pass_block(&self, height: Height) -> bool {
        self.index_block(height).unwrap_or_else(|error| {
            tracing::warn!(%error, %height, "cannot index a block; continuing with the next");
            self.index.memory.write().unreadable_heights.insert(height);
            true
        })
    }

    /// Returns whether the block log has a block at `height`.
    fn index_block(&self, height: Height) -> Result<bool, BackendError> {
        let Some(stored) = self.backend.read_block(height)? else { return Ok(false) };
        let ids = stored.block.get_transactions().iter().map(|item| item.get_id());
        let accounts = if self.index.has_accounts {
            AccountTable::new(&stored.block).list_keys(stored.output.as_deref())
        } else {
            Vec::new()
        };
        let mut memory = self.index.memory.write();
        memory.insert_ids(height, ids, accounts);
        if height + 1 == memory.live_heights.start {
            let time = stored.block.get_header().time;
            memory.live_heights.start = height;
            memory.live_times.get_or_insert((time, time)).0 = time;
            memory.advance_height(Height(0));
        }
        if stored.output.is_none() {
            memory.gaps.add_missing_output(height);
        }
        Ok(true)
    }

    /// The error may have been transient, or retention may have deleted the block since.
    fn retry_unreadable_block(&mut self) {
        let is_due = |_: &Height| Instant::now() >= self.next_retry_at;
        let Some(height) = self.index.get_unreadable_height().filter(is_due) else { return };
        if self.index_block(height).is_ok() {
            self.index.memory.write().unreadable_heights.remove(&height);
        } else {
            self.next_retry_at = Instant::now() + ERROR_RETRY_INTERVAL;
        }
    }
}
