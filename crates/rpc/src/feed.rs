//! The confirmation path: from a commit to the notifications of each connection.

use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use foldhash::HashMap;
use jonquil_api::ConnectionOptions;
use jonquil_types::{BlockTimeline, Timestamp};

use crate::CommittedBlock;
use crate::connection::Connection;
use crate::limits::{MAX_QUEUED_BLOCKS, MAX_TIMELINES};
use crate::receipts::BlockReceipts;
use crate::service::Service;
use crate::tracker::Tracker;

/// In block time.
const EXPIRY_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A connection with split confirmations gets a part as soon as this many of its transactions are found.
const PART_TRANSACTION_COUNT: usize = 256;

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
        if time >= next_sweep_time {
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
    service.index.insert_block(block.summary.height, block.summary.time, &block.ids, accounts);
    send_confirmations(&service.tracker, &block);
    service.dispatched_height.send_replace(block.summary.height);
}

fn send_confirmations(tracker: &Tracker, block: &BlockReceipts) {
    let (mut receivers, mut subscribers) = (HashMap::default(), Vec::new());
    for (chunk_index, ids) in block.ids.chunks(PART_TRANSACTION_COUNT).enumerate() {
        tracker.remove_committed(ids, &mut subscribers);
        for (offset, subscriber) in subscribers.drain(..) {
            let receiver = receivers.entry(subscriber.as_ptr()).or_insert_with(|| Receiver::new(subscriber));
            receiver.indexes.push(chunk_index * PART_TRANSACTION_COUNT + offset);
            if receiver.options.splits_confirmations && receiver.indexes.len() == PART_TRANSACTION_COUNT {
                receiver.send_part(block);
            }
        }
    }
    receivers.values_mut().for_each(|receiver| receiver.send_part(block));
}

/// One connection that has transactions in the block that is being dispatched.
struct Receiver {
    connection: Weak<Connection>,
    options: ConnectionOptions,
    /// The indexes in the block of the transactions whose confirmations are not yet sent.
    indexes: Vec<usize>,
    has_header: bool,
}

impl Receiver {
    fn new(connection: Weak<Connection>) -> Self {
        let options = connection.upgrade().map(|connection| connection.get_options()).unwrap_or_default();
        Self { connection, options, indexes: Vec::new(), has_header: false }
    }

    fn send_part(&mut self, block: &BlockReceipts) {
        if let Some(connection) = self.connection.upgrade().filter(|_| !self.indexes.is_empty()) {
            let mut batch = block.build_confirmations(&self.indexes, self.options.has_outcomes);
            batch.certified_header.take_if(|_| std::mem::replace(&mut self.has_header, true));
            connection.send_confirmations(&batch);
        }
        self.indexes.clear();
    }
}
