//! The transaction index: from an ID to a position in the block log, and optionally from an account to heights.
//!
//! New entries are in memory at once, and a low-priority thread writes them to the disk in large
//! sorted runs. Whatever a crash, a lost directory or an overflow leaves out is read from the block
//! log again. An entry is only a hint: the caller checks it against the block.

mod accounts;
mod gaps;
mod store;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashMapExt};
use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{ChainId, Height, TransactionId};
use parking_lot::RwLock;

pub use self::accounts::{AccountKey, AccountTable};
use self::gaps::Gaps;
use self::store::Store;
use crate::{Backend, BackendError};

/// A run is written when it has this many entries, or covers this many blocks. Both bound the work
/// of a restart.
const RUN_ENTRY_COUNT: usize = 200_000;
const RUN_BLOCK_COUNT: u64 = 2000;
/// Past this, while the disk is slow, new blocks are left out and later read from the block log.
const MAX_MEMORY_ENTRIES: usize = 4 * RUN_ENTRY_COUNT;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The first 128 bits of an ID. To hide another's transaction would take a second preimage.
type Key = u128;

#[derive(Default)]
struct Run {
    locations: HashMap<Key, Location>,
    /// The keys of each block are in ascending order.
    accounts: Vec<(Height, Vec<AccountKey>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub height: Height,
    pub index: u32,
}

pub struct TransactionIndex {
    has_accounts: bool,
    memory: RwLock<Memory>,
    /// `None` until the writer has opened it.
    store: RwLock<Option<Arc<Store>>>,
}

struct Memory {
    active: Run,
    /// The run that is being written.
    frozen: Option<Arc<Run>>,
    gaps: Gaps,
    /// Every block of the log up to this height is indexed, except those of `gaps` and `unreadable_heights`.
    indexed_height: Height,
    /// At most one element per stored block. A damaged block must not hide all later ones.
    unreadable_heights: BTreeSet<Height>,
    /// The latest consecutive heights given to `insert_block`. Lower ones come from the block log.
    live_heights: std::ops::Range<Height>,
}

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

fn get_key(id: &TransactionId) -> Key {
    Key::from_be_bytes(id.0.as_chunks().0[0])
}

impl Memory {
    fn insert_ids(
        &mut self,
        height: Height,
        ids: impl Iterator<Item = TransactionId>,
        accounts: Vec<AccountKey>,
    ) {
        let Run { locations, accounts: blocks } = &mut self.active;
        locations.extend(ids.zip(0..).map(|(id, index)| (get_key(&id), Location { height, index })));
        if !accounts.is_empty() {
            blocks.push((height, accounts));
        }
    }

    fn advance_height(&mut self, height: Height) {
        self.indexed_height = self.indexed_height.max(height);
        if self.live_heights.contains(&(self.indexed_height + 1)) {
            self.indexed_height = self.live_heights.end - 1;
        }
    }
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
        std::fs::create_dir_all(directory)?;
        let live_heights = start_height + 1..start_height + 1;
        let memory = Memory {
            active: Run::default(),
            gaps: Gaps::default(),
            frozen: None,
            indexed_height: Height(0),
            unreadable_heights: BTreeSet::new(),
            live_heights,
        };
        let index = Arc::new(Self { has_accounts, memory: RwLock::new(memory), store: RwLock::new(None) });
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
        let thread =
            std::thread::Builder::new().name("rpc-index".into()).spawn(move || writer.run_loop(&receiver))?;
        Ok((index, IndexWriter { stop_signal, thread }))
    }

    pub fn has_accounts(&self) -> bool {
        self.has_accounts
    }

    /// Makes the transactions and the accounts of the block at `height` findable. Never touches the disk.
    pub fn insert_block(&self, height: Height, ids: &[TransactionId], accounts: Vec<AccountKey>) {
        let mut memory = self.memory.write();
        if memory.active.locations.len() >= MAX_MEMORY_ENTRIES {
            memory.live_heights = height + 1..height + 1;
            return;
        }
        memory.insert_ids(height, ids.iter().copied(), accounts);
        let start = if memory.live_heights.end == height { memory.live_heights.start } else { height };
        memory.live_heights = start..height + 1;
        memory.advance_height(Height(0));
    }

    /// Returns the height up to which a failed lookup means that the block log lacks the transaction.
    pub fn get_indexed_height(&self) -> Height {
        self.memory.read().indexed_height
    }

    /// Returns the first block that could not be indexed. While there is one, a failed lookup proves nothing.
    fn get_unreadable_height(&self) -> Option<Height> {
        self.memory.read().unreadable_heights.first().copied()
    }

    /// Returns the height from which the index has every transaction and every account.
    pub fn get_first_height(&self) -> Height {
        self.memory.read().gaps.output_height + 1
    }

    /// Returns the height from which the index has every transaction.
    pub fn get_first_block_height(&self) -> Height {
        self.memory.read().gaps.block_height + 1
    }

    /// Fails unless a lookup that starts now covers every stored block up to `height`.
    pub fn check_complete(&self, height: Height) -> Result<(), RpcError> {
        let indexed_height = self.get_indexed_height();
        if indexed_height < height {
            let message =
                format!("the transaction index is being rebuilt, and is at height {indexed_height}");
            return Err(ErrorKind::NodeBehind.with_message(message));
        }
        self.get_unreadable_height().map_or(Ok(()), |height| {
            let message = format!("this node cannot read height {height}, which may have the transaction");
            Err(ErrorKind::InternalError.with_message(message))
        })
    }

    pub fn find_in_memory(&self, id: &TransactionId) -> Option<Location> {
        let (memory, key) = (self.memory.read(), get_key(id));
        memory.active.locations.get(&key).or_else(|| memory.frozen.as_ref()?.locations.get(&key)).copied()
    }

    /// May block. Memory is searched first, because a run leaves it only once it is on the disk.
    pub fn find_location(&self, id: &TransactionId) -> Result<Option<Location>, BackendError> {
        let location = self.find_in_memory(id);
        let store = self.store.read().clone();
        match store {
            Some(store) if location.is_none() => Ok(store.read_location(get_key(id))?),
            _ => Ok(location),
        }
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
        let mut delay = Duration::ZERO;
        while stop_signal.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
            delay = match self.run_step() {
                Ok(true) => Duration::ZERO,
                Ok(false) => POLL_INTERVAL,
                Err(error) => {
                    tracing::warn!(%error, "cannot update the transaction index; retrying");
                    ERROR_RETRY_INTERVAL
                }
            };
        }
        self.index.store.write().take();
    }

    /// Returns whether more work may be ready.
    fn run_step(&mut self) -> Result<bool, BackendError> {
        let store = self.index.store.read().clone();
        let store = store.map_or_else(|| self.open_store(), Ok)?;
        self.write_run(&store)?;
        self.retry_unreadable_block();
        Ok(self.index_stored_block() || self.index_backfilled_block())
    }

    fn open_store(&mut self) -> Result<Arc<Store>, BackendError> {
        let name = format!("{}{}", self.chain_id, if self.index.has_accounts { "-accounts" } else { "" });
        let open = || {
            let store = Store::open_directory(&self.directory, &name)?;
            store.read_progress().map(|progress| (Arc::new(store), progress))
        };
        let (store, (last_height, mut gaps)) = match open() {
            Err(error) if !matches!(error, fjall::Error::Locked) => {
                tracing::warn!(%error, directory = ?self.directory, "the transaction index is damaged; rebuilding it");
                std::fs::remove_dir_all(&self.directory)?;
                open()?
            }
            result => result?,
        };
        // An index that is ahead of a rolled-back log is not trusted past that log.
        self.stored_height = self.start_height.min(last_height);
        gaps.remove_above(self.stored_height);
        *self.index.store.write() = Some(store.clone());
        let mut memory = self.index.memory.write();
        memory.gaps = gaps;
        memory.advance_height(self.stored_height);
        Ok(store)
    }

    /// Writes the memory entries if there are enough, or if the last write failed.
    fn write_run(&mut self, store: &Store) -> Result<(), BackendError> {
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
        Ok(())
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
