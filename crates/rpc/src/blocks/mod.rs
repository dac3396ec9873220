//! Committed blocks: their caches, their index, and the threads that read them from the block log.

mod activity;
mod cache;
mod coverage;
mod lookup;
mod outlined;
mod permits;
mod times;

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::{BlockDetail, BlockResult, Encoded, ErrorKind, RpcError};
use jonquil_types::Height;
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, Semaphore};
use tokio::time::Instant;

pub use self::activity::ActivitySearch;
use self::activity::SearchProgress;
use self::cache::BlockCache;
use self::coverage::HistoryStart;
pub use self::lookup::Inclusion;
use self::permits::ReadPermits;
pub use self::permits::begin_archive_read;
use crate::events::EventProver;
use crate::index::{IndexedBlock, TransactionIndex};
use crate::limits::{
    FOLLOWER_CACHE_DURATION, HEIGHT_WAIT_TIMEOUT, MAX_FOLLOWER_REPLAY_READS, MAX_QUEUED_DISK_READS,
    MAX_RUNNING_ARCHIVE_READS, MAX_RUNNING_DISK_READS, MAX_RUNNING_RECEIPT_ENCODINGS,
};
use crate::outbox::Priority;
use crate::read_pool::ReadPool;
use crate::receipts::{BlockReceipts, build_summary};
use crate::shares::{SharedLimit, get_client_shares};
use crate::{Backend, BackendError, CommittedBlock};

/// A commit reaches the block log a few milliseconds after it reaches the state.
const BLOCK_LOG_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The blocks of history pages that are read at once. The threads mostly wait for the disk.
const PAGE_READ_THREADS: usize = 16;

pub struct BlockStore {
    backend: Arc<dyn Backend>,
    index: Arc<TransactionIndex>,
    history_start: Mutex<HistoryStart>,
    /// Filled by the feed. Reads of old blocks use a cache of their own, so they evict nothing here.
    recent_blocks: BlockCache<BlockReceipts>,
    loaded_blocks: BlockCache<BlockReceipts>,
    loaded_events: BlockCache<EventProver>,
    /// The queues are indexed by [`Priority`], so that no scan of old blocks delays the lookups of a submission.
    disk_queues: [DiskQueue; 2],
    running_encodings: Arc<Semaphore>,
    running_archive_reads: Arc<Semaphore>,
    running_replays: Arc<Semaphore>,
    window_lock: Arc<tokio::sync::Mutex<()>>,
    search_progress: SearchProgress,
    page_pool: ReadPool,
}

struct DiskQueue {
    queued_reads: SharedLimit,
    running_reads: Arc<Semaphore>,
}

pub fn report_disk_error(error: BackendError) -> RpcError {
    tracing::warn!(%error, "a read for an RPC call failed");
    ErrorKind::InternalError.with_message("the node cannot read its storage")
}

/// Repeats `read` for a short time while the block log lacks a committed height.
pub async fn wait_for_block_log<T, F: Future<Output = Result<T, RpcError>>>(
    read: impl Fn() -> F,
) -> Result<T, RpcError> {
    let deadline = Instant::now() + HEIGHT_WAIT_TIMEOUT;
    loop {
        match read().await {
            Err(error) if error.kind == ErrorKind::NodeBehind && Instant::now() < deadline => {}
            result => return result,
        }
        tokio::time::sleep(BLOCK_LOG_POLL_INTERVAL).await;
    }
}

impl BlockStore {
    pub fn new(backend: Arc<dyn Backend>, index: Arc<TransactionIndex>, is_validator: bool) -> Self {
        Self {
            backend,
            index,
            history_start: Mutex::default(),
            recent_blocks: BlockCache::new(if is_validator {
                Duration::ZERO
            } else {
                FOLLOWER_CACHE_DURATION
            }),
            loaded_blocks: BlockCache::new(Duration::ZERO),
            loaded_events: BlockCache::new(Duration::ZERO),
            disk_queues: std::array::from_fn(|_| DiskQueue {
                queued_reads: SharedLimit::new(MAX_QUEUED_DISK_READS),
                running_reads: Arc::new(Semaphore::new(MAX_RUNNING_DISK_READS)),
            }),
            running_encodings: Arc::new(Semaphore::new(MAX_RUNNING_RECEIPT_ENCODINGS)),
            running_archive_reads: Arc::new(Semaphore::new(MAX_RUNNING_ARCHIVE_READS)),
            running_replays: Arc::new(Semaphore::new(if is_validator {
                1
            } else {
                MAX_FOLLOWER_REPLAY_READS
            })),
            window_lock: Arc::default(),
            search_progress: SearchProgress::default(),
            page_pool: ReadPool::new("rpc-history", PAGE_READ_THREADS),
        }
    }

    /// Makes a new `block` queryable. Returns the evicted blocks, so that the caller chooses when they are freed.
    pub fn insert_block(&self, block: &Arc<BlockReceipts>) -> Vec<Arc<BlockReceipts>> {
        let BlockResult { height, time, .. } = block.summary;
        let evicted = self.recent_blocks.insert_block(height, block.estimate_size(), block.clone());
        let accounts =
            self.index.has_accounts().then(|| block.get_accounts().list_entries(Some(&block.output)));
        let (accounts, outline) = (accounts.unwrap_or_default(), block.encode_outline());
        self.index.insert_block(IndexedBlock { height, time, ids: &block.ids, accounts, outline });
        evicted
    }

    /// Call it if the heights up to `last_height` get no `insert_block`.
    pub fn skip_heights(&self, last_height: Height) {
        self.index.skip_heights(last_height);
    }

    pub fn is_recent(&self, height: Height) -> bool {
        self.recent_blocks.get_block(height).is_some()
    }

    /// Whether a read of `height` needs no archive.
    pub fn is_local(&self, height: Height) -> bool {
        height >= self.backend.get_earliest_local_height()
    }

    /// Returns the height from which every block is stored and indexed with its receipts.
    pub fn get_earliest_output_height(&self) -> Height {
        self.backend.get_earliest_output_height().max(self.index.get_first_height())
    }

    /// Runs `read`, which may block, off the runtime and within the limits on disk reads.
    pub async fn read_disk<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        self.read_with_priority(Priority::Normal, read).await
    }

    pub async fn read_with_priority<T: Send + 'static>(
        self: &Arc<Self>,
        priority: Priority,
        read: impl FnOnce(&Self) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        let queue = &self.disk_queues[priority as usize];
        let _queued = (queue
            .queued_reads
            .try_acquire(1, |shares| &shares.queued_disk_reads[priority as usize]))
        .ok_or_else(|| ErrorKind::RateLimited.with_message("too many history reads are in progress"))?;
        let shares = get_client_shares();
        let _competing = match &shares {
            Some(shares) => shares.competing_disk_reads[priority as usize].acquire().await.ok(),
            None => None,
        };
        self.run_read(&queue.running_reads, None, read).await
    }

    /// Runs `encode` off the runtime. It waits for no disk read, and delays none.
    pub async fn run_encoding<T: Send + 'static>(
        self: &Arc<Self>,
        encode: impl FnOnce(&Self) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        self.run_read(&self.running_encodings, None, encode).await
    }

    async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        permits: &Arc<Semaphore>,
        guard: Option<OwnedMutexGuard<()>>,
        read: impl FnOnce(&Self) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        #[cfg(feature = "simulation")]
        if crate::simulation::IS_SIMULATOR_THREAD.get() {
            return read(self);
        }
        let permits = ReadPermits {
            _running: permits.clone().acquire_owned().await.ok(),
            _guard: guard,
            archive_permits: Some(self.running_archive_reads.clone()),
        };
        let blocks = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            // It stays low, so the blocking pool of this runtime suits only background work.
            crate::process::lower_thread_priority();
            permits.run_read(|| read(&blocks))
        });
        task.await.map_err(|error| report_disk_error(error.into()))?
    }

    /// As [`Self::read_disk`], for streams. They have permits of their own, and so delay no call. A full queue
    /// does not refuse them, because that would end a stream.
    pub async fn read_replay<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        self.run_read(&self.running_replays, None, read).await
    }

    /// As [`Self::read_replay`], for the windows of large values. They take turns among themselves, so that any number
    /// of them delays a call by one read.
    pub async fn read_window<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        let guard = self.window_lock.clone().lock_owned().await;
        self.run_read(&self.disk_queues[Priority::Normal as usize].running_reads, Some(guard), read).await
    }

    /// Returns the error for a committed height that the block log cannot answer for.
    fn explain_missing_block(&self, height: Height) -> RpcError {
        let earliest_height = self.backend.get_earliest_height();
        if height < earliest_height {
            let message = format!("height {height} is below the earliest stored height {earliest_height}");
            ErrorKind::HistoryPruned.with_message(message)
        } else {
            ErrorKind::NodeBehind.with_message(format!("this node has not stored height {height} yet"))
        }
    }

    /// Reads the block at `height` from the block log. Blocks the thread.
    pub fn read_committed_block(&self, height: Height) -> Result<CommittedBlock, RpcError> {
        let stored = self.backend.read_block(height).map_err(report_disk_error)?;
        let stored = stored.ok_or_else(|| self.explain_missing_block(height))?;
        let output = stored.output.ok_or_else(|| {
            let message =
                format!("height {height} precedes the snapshot of this node, which lacks its receipts");
            ErrorKind::HistoryPruned.with_message(message)
        })?;
        let receipt_tree = Arc::new(output.receipts.build_tree(&stored.block));
        Ok(CommittedBlock { block: stored.block, certificate: stored.certificate, output, receipt_tree })
    }

    /// Omits a pruned block, so that no answer depends on what was read before the deletion.
    pub fn get_cached_block(&self, height: Height) -> Option<Arc<BlockReceipts>> {
        let block = self.recent_blocks.get_block(height).or_else(|| self.loaded_blocks.get_block(height));
        block.filter(|_| !self.backend.is_pruned(height))
    }

    /// Reads the block at `height` into the cache, unless it is there. Blocks the thread.
    pub fn load_block(&self, height: Height) -> Result<Arc<BlockReceipts>, RpcError> {
        if let Some(block) = self.get_cached_block(height) {
            return Ok(block);
        }
        let block = Arc::new(BlockReceipts::new(self.read_committed_block(height)?));
        self.loaded_blocks.insert_block(height, block.estimate_size(), block.clone());
        Ok(block)
    }

    /// As [`Self::load_block`], without reading or hashing the transactions.
    pub fn load_events(&self, height: Height) -> Result<Arc<EventProver>, RpcError> {
        if let Some(events) = self.loaded_events.get_block(height).filter(|_| !self.backend.is_pruned(height))
        {
            return Ok(events);
        }
        let Some(output) = self.backend.read_output(height).map_err(report_disk_error)? else {
            return self.load_block(height).map(|block| block.events.clone());
        };
        let byte_count = output.receipts.get_size();
        let events = Arc::new(EventProver::new(&self.read_summary(height)?, output));
        self.loaded_events.insert_block(height, byte_count, events.clone());
        Ok(events)
    }

    pub fn read_summary(&self, height: Height) -> Result<BlockResult, RpcError> {
        let mut certified = self.backend.read_certified_header(height).map_err(report_disk_error)?;
        if certified.is_none() {
            // The block log has no output for the height of a restored snapshot.
            self.backend.visit_state(&mut |_, latest| {
                certified = (latest.header.height == height).then(|| latest.clone());
            });
        }
        match certified {
            Some(certified) => Ok(build_summary(&certified)),
            None => self.load_block(height).map(|block| block.summary.clone()),
        }
    }

    /// Blocks the thread.
    pub fn read_block_result(
        &self,
        height: Height,
        detail: BlockDetail,
        has_outcomes: bool,
    ) -> Result<BlockResult, RpcError> {
        match detail {
            BlockDetail::Header => self.read_summary(height),
            BlockDetail::TransactionIds => {
                let block = self.load_block(height)?;
                Ok(BlockResult { transaction_ids: Some(block.ids.clone()), ..block.summary.clone() })
            }
            BlockDetail::Full => {
                let block = self.load_block(height)?;
                let contents = Encoded::from_contents(&block.block, &block.output.receipts);
                let outcomes = if has_outcomes { block.list_outcomes() } else { None };
                Ok(BlockResult { contents: Some(contents), outcomes, ..block.summary.clone() })
            }
        }
    }
}
