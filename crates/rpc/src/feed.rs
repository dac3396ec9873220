//! The confirmation path: from a commit to one notification for each connection.

use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use jonquil_types::{BlockTimeline, Timestamp};

use crate::CommittedBlock;
use crate::limits::{MAX_QUEUED_BLOCKS, MAX_TIMELINES};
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
        let (blocks, receiver) = mpsc::sync_channel(MAX_QUEUED_BLOCKS);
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
        let mut timelines = service.timelines.lock();
        if timelines.len() == MAX_TIMELINES {
            timelines.pop_front();
        }
        timelines.push_back(timeline);
    }
}

fn dispatch_blocks(service: &Weak<Service>, receiver: &mpsc::Receiver<CommittedBlock>) {
    let mut next_sweep_time = Timestamp(0);
    for committed in receiver {
        let Some(service) = service.upgrade() else { return };
        let block = committed.block.clone();
        dispatch_block(&service, Arc::new(BlockReceipts::new(committed)));
        let time = block.get_header().time;
        // After a gap in the feed, a pending transaction may be in a block that is not yet indexed.
        if time >= next_sweep_time && service.index.get_indexed_height() >= block.get_height() {
            service.tracker.expire_transactions(time);
            next_sweep_time = time + EXPIRY_SWEEP_INTERVAL;
        }
    }
}

/// The block is queryable before any client hears of it.
fn dispatch_block(service: &Service, block: Arc<BlockReceipts>) {
    if block.summary.height > *service.dispatched_height.borrow() + 1 {
        service.tracker.forget_acceptances();
    }
    // Freed after the notifications are sent.
    let _evicted =
        service.recent_blocks.insert_block(block.summary.height, block.estimate_size(), block.clone());
    let accounts = if service.index.has_accounts() {
        block.get_accounts().list_keys(Some(&block.output))
    } else {
        Vec::new()
    };
    service.index.insert_block(block.summary.height, &block.ids, accounts);
    for (connection, indexes) in service.tracker.remove_committed(&block.ids) {
        if let Some(connection) = connection.upgrade() {
            connection.send_confirmations(&block.build_confirmations(&indexes, connection.has_outcomes()));
        }
    }
    service.dispatched_height.send_replace(block.summary.height);
}
