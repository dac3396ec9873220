//! Takes each commit from the node, and passes it to the parts of the server on a thread of its own.

use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use jonquil_types::{BlockTimeline, Timestamp, scale_block_count};

use crate::CommittedBlock;
use crate::limits::MAX_QUEUED_BLOCKS;
use crate::receipts::BlockReceipts;
use crate::service::Service;

/// In block time.
const EXPIRY_SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// Where the node reports what it commits. No method waits for a client or for the disk.
#[derive(Clone)]
pub struct Feed {
    blocks: mpsc::SyncSender<CommittedBlock>,
    service: Weak<Service>,
}

impl Feed {
    /// Starts the dispatch thread, which ends with the last clone of the feed.
    pub(crate) fn start_dispatch(service: &Arc<Service>) -> std::io::Result<Self> {
        let (blocks, receiver) =
            mpsc::sync_channel(scale_block_count(MAX_QUEUED_BLOCKS, service.block_interval) as usize);
        let feed = Self { blocks, service: Arc::downgrade(service) };
        let service = feed.service.clone();
        std::thread::Builder::new()
            .name("rpc-dispatch".into())
            .spawn(move || dispatch_blocks(&service, &receiver))?;
        Ok(feed)
    }

    /// Call it in ascending order of height, after the block is applied to the state.
    pub fn publish_block(&self, block: CommittedBlock) {
        if let Err(mpsc::TrySendError::Full(dropped)) = self.blocks.try_send(block) {
            tracing::debug!(height = %dropped.block.get_height(), "the dispatch queue is full; no notification is sent");
        }
    }

    /// Returns the result of `getStatus`, or `None` once the server has stopped.
    pub fn get_status(&self) -> Option<jonquil_api::NodeStatus> {
        Some(self.service.upgrade()?.get_status())
    }

    pub fn publish_timeline(&self, timeline: BlockTimeline) {
        let Some(service) = self.service.upgrade() else { return };
        service.telemetry.record_timeline(timeline);
    }
}

fn dispatch_blocks(service: &Weak<Service>, receiver: &mpsc::Receiver<CommittedBlock>) {
    let mut next_sweep_time = Timestamp(0);
    for committed in receiver {
        let Some(service) = service.upgrade() else { return };
        let block = committed.block.clone();
        dispatch_block(&service, Arc::new(BlockReceipts::new(committed)));
        let time = block.get_header().time;
        if time >= next_sweep_time {
            service.submissions.expire_transactions(time);
            next_sweep_time = time + EXPIRY_SWEEP_INTERVAL;
        }
    }
}

/// The block is queryable before any client hears of it.
fn dispatch_block(service: &Service, block: Arc<BlockReceipts>) {
    // Freed after the notifications are sent.
    let _evicted = service.blocks.insert_block(&block);
    service.submissions.send_confirmations(&block);
    service.tip.set_dispatched_height(block.summary.height);
    service.submissions.commit_signals.wake_waiters(&block.ids);
}
