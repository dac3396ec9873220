//! Takes each executed and each committed block from the node, and passes it to the parts of the server on a thread of its own.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crossbeam_channel::{Sender, bounded};
use jonquil_types::{BlockTimeline, CertifiedBlock, Height, scale_block_count};
use tokio::runtime::Handle;

use crate::dispatch::{Dispatcher, ProgressTime, QueuedBlock, UnqueuedHeights};
use crate::limits::{MAX_EARLY_RECEIPT_BYTES, MAX_QUEUED_BLOCKS, MAX_QUEUED_EXECUTIONS};
use crate::service::Service;
use crate::{CommittedBlock, ExecutedBlock};

const DISPATCH_THREAD_NAME: &str = "rpc-dispatch";

/// Where the node reports what it commits. No method waits for a client or for the disk.
#[derive(Clone)]
pub struct Feed {
    blocks: Sender<QueuedBlock>,
    unqueued: Arc<UnqueuedHeights>,
    progress_time: ProgressTime,
    runtime: Handle,
    service: Weak<Service>,
}

impl Feed {
    /// Starts the dispatch thread, which ends with the last clone of the feed.
    pub(crate) fn start_dispatch(service: &Arc<Service>) -> std::io::Result<Self> {
        let (blocks, receiver) =
            bounded(scale_block_count(MAX_QUEUED_BLOCKS, service.get_block_interval()) as usize);
        let (unqueued, service) = (Arc::default(), Arc::downgrade(service));
        let dispatcher = Dispatcher::new(service.clone(), Arc::clone(&unqueued));
        let progress_time = dispatcher.progress_time.clone();
        let feed = Self { blocks, unqueued, progress_time, runtime: Handle::current(), service };
        std::thread::Builder::new()
            .name(DISPATCH_THREAD_NAME.into())
            .spawn(move || dispatcher.dispatch_queue(&receiver))?;
        Ok(feed)
    }

    /// Sends the receipts of `executed` ahead, so that only a certificate has to follow.
    pub fn publish_execution(&self, executed: ExecutedBlock) {
        if self.blocks.len() < MAX_QUEUED_EXECUTIONS
            && executed.output.receipts.get_size() <= MAX_EARLY_RECEIPT_BYTES
        {
            _ = self.blocks.try_send(QueuedBlock::Executed(executed));
        }
    }

    /// Sends the certificate of an executed block, whose result it must certify, without waiting for
    /// [`Self::publish_block`]. That call must follow.
    pub fn publish_decision(&self, CertifiedBlock { block, certificate }: &CertifiedBlock) {
        let Some(service) = self.service.upgrade() else { return };
        let key = (block.get_height(), block.get_id());
        if let Some(delivery) = service.submissions.certificates.record_decision(key, certificate) {
            self.runtime.spawn(async move { delivery.send_notifications() });
        }
    }

    /// Call it in ascending order of height, after the block is applied to the state. The block must also reach the
    /// block log, from which it is read if the queue is full.
    pub fn publish_block(&self, committed: CommittedBlock) {
        let height = committed.block.get_height();
        if self.blocks.try_send(QueuedBlock::Committed(committed)).is_err() {
            self.report_unqueued_height(height);
        }
    }

    /// Call it after the state has jumped to the snapshot of `height`.
    pub fn publish_restore(&self, height: Height) {
        self.unqueued.restored_height.store(height.0, Ordering::SeqCst);
        self.report_unqueued_height(height);
    }

    fn report_unqueued_height(&self, height: Height) {
        self.unqueued.last_height.store(height.0, Ordering::SeqCst);
        // If the queue is full, the dispatcher reads `last_height` once it has drained it.
        _ = self.blocks.try_send(QueuedBlock::Unqueued);
    }

    /// Returns the name of the dispatch thread, and how long it has had work without finishing a block.
    pub fn get_dispatch_heartbeat(&self) -> (&'static str, Duration) {
        (DISPATCH_THREAD_NAME, self.progress_time.lock().map_or(Duration::ZERO, |time| time.elapsed()))
    }

    /// Returns the result of `getStatus`, or `None` once the server has stopped.
    pub fn get_status(&self) -> Option<jonquil_api::NodeStatus> {
        Some(self.service.upgrade()?.get_status())
    }

    /// Returns the result of `getValidatorActivity`, or `None` once the server has stopped.
    pub fn get_validator_activity(&self) -> Option<jonquil_api::ActivityReport> {
        Some(self.service.upgrade()?.get_validator_activity())
    }

    /// Whether the transaction index makes this node refuse new transactions.
    pub fn lacks_recent_index(&self) -> bool {
        self.service.upgrade().is_some_and(|service| service.submissions.lacks_recent_index())
    }

    /// Returns the height that a rebuild of the transaction index has reached, or `None` if it has passed every block.
    pub fn get_index_rebuild_height(&self) -> Option<Height> {
        self.service.upgrade()?.blocks.get_index_rebuild_height()
    }

    /// Returns the highest backfilled or archived height that the transaction index has passed and still lacks.
    pub fn find_unindexed_height(&self) -> Option<Height> {
        self.service.upgrade()?.blocks.find_unindexed_height()
    }

    /// Returns the block interval of the latest epoch, or `None` once the server has stopped.
    pub fn get_block_interval(&self) -> Option<Duration> {
        Some(self.service.upgrade()?.get_block_interval())
    }

    pub fn publish_timeline(&self, timeline: BlockTimeline) {
        let Some(service) = self.service.upgrade() else { return };
        service.telemetry.record_timeline(timeline);
    }
}
