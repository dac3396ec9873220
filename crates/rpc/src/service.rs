//! The state behind all methods, and the waits and lookups that several of them share.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{BlockTimeline, Height, NodePhase, Timestamp, TransactionId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::cache::BlockCache;
use crate::coverage::HistoryStart;
use crate::events::EventProver;
use crate::fee_hold::HoldCapacity;
use crate::index::{Location, TransactionIndex};
use crate::limits::{
    HEIGHT_WAIT_TIMEOUT, MAX_BLOCK_LOADS_PER_CALL, MAX_HEIGHT_WAITERS, MAX_QUEUED_DISK_READS,
    MAX_RUNNING_DISK_READS,
};
use crate::memory::MemoryPool;
use crate::overload::ReadShedder;
use crate::quota::QuotaTable;
use crate::receipts::BlockReceipts;
use crate::topics::NotificationCache;
use crate::tracker::Tracker;
use crate::{Backend, BackendError, CommittedBlock, RpcConfig};

pub struct Service {
    pub config: RpcConfig,
    pub backend: Arc<dyn Backend>,
    pub started_at: Timestamp,
    pub index: Arc<TransactionIndex>,
    pub market_count: OnceLock<u16>,
    pub tracker: Tracker,
    pub hold_capacity: HoldCapacity,
    pub history_start: Mutex<HistoryStart>,
    /// Filled by the feed. Reads of old blocks use a cache of their own, so they evict nothing here.
    pub recent_blocks: BlockCache<BlockReceipts>,
    loaded_blocks: BlockCache<BlockReceipts>,
    loaded_events: BlockCache<EventProver>,
    pub notifications: NotificationCache,
    pub quotas: QuotaTable,
    pub shedder: ReadShedder,
    pub timelines: Mutex<VecDeque<BlockTimeline>>,
    /// The highest height whose confirmations have been sent. The state may be ahead of it.
    pub dispatched_height: watch::Sender<Height>,
    pub memory: Arc<MemoryPool>,
    height_waiters: Semaphore,
    queued_disk_reads: Semaphore,
    running_disk_reads: Arc<Semaphore>,
    replay_lock: tokio::sync::Mutex<()>,
}

/// A committed transaction: its block and its index in it.
pub type Inclusion = (Arc<BlockReceipts>, usize);

pub fn report_disk_error(error: BackendError) -> RpcError {
    tracing::warn!(%error, "a read for an RPC call failed");
    ErrorKind::InternalError.with_message("the node cannot read its storage")
}

/// Returns the height of the committed state, or 0 if it has no certified header.
pub fn read_state_height(backend: &dyn Backend) -> Height {
    let mut height = Height(0);
    backend.visit_state(&mut |_, certified| height = certified.header.height);
    height
}

fn match_location(block: Arc<BlockReceipts>, location: Location, id: &TransactionId) -> Option<Inclusion> {
    let index = location.index as usize;
    (block.ids.get(index) == Some(id)).then_some((block, index))
}

impl Service {
    pub fn new(
        config: RpcConfig,
        backend: Arc<dyn Backend>,
        index: Arc<TransactionIndex>,
        height: Height,
    ) -> Self {
        Self {
            quotas: QuotaTable::new(&config.limits, config.validator_index.is_some()),
            memory: MemoryPool::new(config.limits.max_buffered_bytes.get()),
            shedder: ReadShedder::default(),
            config,
            backend,
            started_at: Timestamp::read_system_clock(),
            index,
            market_count: OnceLock::new(),
            tracker: Tracker::default(),
            hold_capacity: HoldCapacity::default(),
            history_start: Mutex::default(),
            recent_blocks: BlockCache::new(),
            loaded_blocks: BlockCache::new(),
            loaded_events: BlockCache::new(),
            notifications: NotificationCache::default(),
            timelines: Mutex::default(),
            dispatched_height: watch::Sender::new(height),
            height_waiters: Semaphore::new(MAX_HEIGHT_WAITERS),
            queued_disk_reads: Semaphore::new(MAX_QUEUED_DISK_READS),
            running_disk_reads: Arc::new(Semaphore::new(MAX_RUNNING_DISK_READS)),
            replay_lock: tokio::sync::Mutex::default(),
        }
    }

    /// Waits briefly until the node may answer for `min_height`, and returns the height that it has.
    pub async fn wait_for_height(&self, min_height: Height) -> Result<Height, RpcError> {
        if self.backend.get_phase() == NodePhase::Recovering {
            let is_nonmember =
                self.config.validator_index.is_some() && self.backend.get_validator_index().is_none();
            return Err(ErrorKind::NodeBehind.with_message(if is_nonmember {
                "the key of this node is not in the validator set"
            } else {
                "this node is recovering after a start"
            }));
        }
        let min_height = min_height.max(Height(1));
        let is_behind = *self.dispatched_height.borrow() < min_height;
        if is_behind && let Ok(_permit) = self.height_waiters.try_acquire() {
            let mut receiver = self.dispatched_height.subscribe();
            let _ =
                tokio::time::timeout(HEIGHT_WAIT_TIMEOUT, receiver.wait_for(|height| *height >= min_height))
                    .await;
        }
        let mut height = *self.dispatched_height.borrow();
        if height < min_height {
            // A restored snapshot or a full dispatch queue moves the state without the feed.
            height = read_state_height(&*self.backend);
        }
        if height < min_height {
            let message = format!("this node is at height {height}, and height {min_height} is required");
            return Err(ErrorKind::NodeBehind.with_message(message));
        }
        Ok(height)
    }

    /// Runs `read`, which may block, off the runtime and within the limits on disk reads.
    pub async fn read_disk<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        let _queued = (self.queued_disk_reads.try_acquire())
            .map_err(|_| ErrorKind::RateLimited.with_message("too many history reads are in progress"))?;
        let running = self.running_disk_reads.clone().acquire_owned().await;
        let service = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _running = running;
            // It stays low, so the blocking pool of this runtime suits only background work.
            crate::process::lower_thread_priority();
            read(&service)
        });
        task.await.map_err(|error| report_disk_error(error.into()))?
    }

    /// As [`Self::read_disk`], for streams. They read one at a time, and so leave room for calls.
    pub async fn read_replay<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        let _guard = self.replay_lock.lock().await;
        self.read_disk(read).await
    }

    /// Returns the error for a committed height that the block log cannot answer for.
    pub fn explain_missing_block(&self, height: Height) -> RpcError {
        let earliest_height = self.backend.get_earliest_height();
        if height < earliest_height {
            let message = format!("height {height} is below the earliest stored height {earliest_height}");
            ErrorKind::HistoryPruned.with_message(message)
        } else {
            ErrorKind::NodeBehind.with_message(format!("this node has not stored height {height} yet"))
        }
    }

    /// Reads the block at `height` from the block log. Blocks the thread.
    fn read_committed_block(&self, height: Height) -> Result<CommittedBlock, RpcError> {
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

    pub fn get_cached_block(&self, height: Height) -> Option<Arc<BlockReceipts>> {
        self.recent_blocks.get_block(height).or_else(|| self.loaded_blocks.get_block(height))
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
        if let Some(events) = self.loaded_events.get_block(height) {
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

    /// Looks for each of `ids` in the stored blocks. `None` means that none up to `height` has it.
    pub async fn find_inclusions(
        self: &Arc<Self>,
        ids: Vec<TransactionId>,
        height: Height,
    ) -> Vec<Result<Option<Inclusion>, RpcError>> {
        let find_in_memory = |id| {
            let location = self.index.find_in_memory(id)?;
            Some(Ok(Some(match_location(self.get_cached_block(location.height)?, location, id)?)))
        };
        if let Some(inclusions) = ids.iter().map(find_in_memory).collect() {
            return inclusions;
        }
        let id_count = ids.len();
        let read = move |service: &Self| {
            let mut load_count = 0;
            Ok(ids.iter().map(|id| service.find_inclusion(id, height, &mut load_count)).collect())
        };
        self.read_disk(read).await.unwrap_or_else(|error| vec![Err(error); id_count])
    }

    fn find_inclusion(
        &self,
        id: &TransactionId,
        height: Height,
        load_count: &mut usize,
    ) -> Result<Option<Inclusion>, RpcError> {
        let (location, completeness) = self.index.find_location(id, height);
        let Some(location) = location else { return completeness.map(|()| None) };
        let block = match self.get_cached_block(location.height) {
            Some(block) => block,
            None if *load_count >= MAX_BLOCK_LOADS_PER_CALL => {
                let message = format!("the call refers to more than {MAX_BLOCK_LOADS_PER_CALL} old blocks");
                return Err(ErrorKind::RateLimited.with_message(message));
            }
            None => {
                *load_count += 1;
                self.load_block(location.height)?
            }
        };
        match_location(block, location, id).map_or(completeness.map(|()| None), |found| Ok(Some(found)))
    }
}
