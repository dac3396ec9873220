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
use jonquil_types::{BlockId, BlockOutline, ChainId, Height, Timestamp, TransactionId, encode_value};

use super::directory::{ACCOUNTS_SUFFIX, remove_indexes};
use super::gaps::find_stored_height;
use super::progress::Progress;
use super::store::Store;
use super::{
    AccountKey, AccountTable, IndexedBlock, Memory, RUN_BLOCK_COUNT, RUN_ENTRY_COUNT, Run, TransactionIndex,
};
use crate::{Backend, BackendError};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A rebuild reads this many blocks at once, on as many threads as it has cores and at most `MAX_READ_THREADS`.
const BATCH_BLOCK_COUNT: u64 = 32;
const MAX_READ_THREADS: usize = 8;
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

/// What the index takes from a stored block.
struct ReadBlock {
    time: Timestamp,
    ids: Vec<TransactionId>,
    accounts: Vec<AccountKey>,
    outline: Option<Vec<u8>>,
    has_output: bool,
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
        is_needed && height >= self.backend.get_earliest_height() && self.pass_blocks(&[height]) > 0
    }

    /// Indexes the first blocks that are missing below the live heights, if the block log has them.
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
        let passed_count = self.pass_blocks(&Vec::from_iter(
            (height.0..live_start.min(height + BATCH_BLOCK_COUNT).0).map(Height),
        ));
        self.index.memory.write().advance_height(height - 1 + passed_count);
        passed_count > 0
    }

    /// Indexes the highest blocks of the gaps that the block log has. Lower blocks do not wait for a missing one.
    fn index_backfilled_block(&self) -> bool {
        let gaps = self.index.memory.read().gaps.clone();
        let block_height = find_stored_height(&gaps.blocks, |height| self.backend.find_block_height(height));
        let output_height =
            find_stored_height(&gaps.outputs, |height| self.backend.find_output_height(height));
        let Some(height) = block_height.max(output_height) else { return false };
        let is_due = |height: &Height| {
            gaps.outputs.contains(height) && self.backend.find_output_height(*height) == *height
        };
        let lower_heights = (1..BATCH_BLOCK_COUNT).map(|distance| height - distance).take_while(is_due);
        self.pass_blocks(&Vec::from_iter([height].into_iter().chain(lower_heights))) > 0
    }

    /// Indexes each block or records it as unreadable, up to the first that is not stored or whose archive is
    /// unreachable. Returns their number.
    fn pass_blocks(&self, heights: &[Height]) -> u64 {
        let pass_block = |(&height, result): (&Height, Result<Option<ReadBlock>, BackendError>)| match result
        {
            Ok(block) => block.map(|block| self.insert_block(height, block)),
            Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::NotConnected) => {
                None
            }
            Err(error) => {
                tracing::warn!(%error, %height, "cannot index a block; continuing with the next");
                let mut memory = self.index.memory.write();
                memory.unreadable_heights.insert(height);
                memory.gaps.remove_heights(height..height + 1);
                Some(())
            }
        };
        heights.iter().zip(self.read_blocks(heights)).map_while(pass_block).count() as u64
    }

    fn read_blocks(&self, heights: &[Height]) -> Vec<Result<Option<ReadBlock>, BackendError>> {
        let read_chunk =
            |chunk: &[Height]| Vec::from_iter(chunk.iter().map(|height| self.read_block(*height)));
        if heights.len() == 1 {
            return read_chunk(heights);
        }
        let thread_count =
            std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_READ_THREADS));
        std::thread::scope(|scope| {
            let spawn_reader = |chunk| {
                (
                    chunk,
                    std::thread::Builder::new()
                        .name("rpc-index".into())
                        .spawn_scoped(scope, move || read_chunk(chunk)),
                )
            };
            let readers =
                Vec::from_iter(heights.chunks(heights.len().div_ceil(thread_count)).map(spawn_reader));
            let results = readers.into_iter().flat_map(|(chunk, thread)| match thread {
                Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                Err(_) => read_chunk(chunk),
            });
            results.collect()
        })
    }

    fn read_block(&self, height: Height) -> Result<Option<ReadBlock>, BackendError> {
        let Some(stored) = self.backend.read_block(height)? else { return Ok(None) };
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
        Ok(Some(ReadBlock {
            time: stored.block.get_header().time,
            ids,
            accounts,
            outline,
            has_output: stored.output.is_some(),
        }))
    }

    fn insert_block(
        &self,
        height: Height,
        ReadBlock { time, ids, accounts, outline, has_output }: ReadBlock,
    ) {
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
        if !has_output {
            memory.gaps.add_missing_output(height);
        }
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
        if let Ok(block) = self.read_block(height) {
            let is_stored = block.map(|block| self.insert_block(height, block)).is_some();
            let mut memory = self.index.memory.write();
            memory.unreadable_heights.remove(&height);
            if !is_stored {
                memory.gaps.add_missing_blocks(height..height + 1);
            }
        }
        true
    }
}
