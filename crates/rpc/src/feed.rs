//! Takes each executed and each committed block from the node, and passes it to the parts of the server on a thread of its own.

use std::sync::{Arc, Weak};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, TrySendError, bounded};
use jonquil_types::{BlockTimeline, CertifiedBlock, Timestamp, scale_block_count};
use tokio::runtime::Handle;

use crate::limits::{MAX_EARLY_RECEIPT_BYTES, MAX_QUEUED_BLOCKS, MAX_QUEUED_EXECUTIONS};
use crate::receipts::BlockReceipts;
use crate::service::Service;
use crate::submission::ExecutionNumber;
use crate::{CommittedBlock, ExecutedBlock};

/// The interval is in block time.
const EXPIRY_SWEEP_INTERVAL: Duration = Duration::from_secs(1);

enum QueuedBlock {
    Executed(ExecutedBlock),
    Committed(CommittedBlock),
}

/// Where the node reports what it commits. No method waits for a client or for the disk.
#[derive(Clone)]
pub struct Feed {
    blocks: Sender<QueuedBlock>,
    runtime: Handle,
    service: Weak<Service>,
}

impl Feed {
    /// Starts the dispatch thread, which ends with the last clone of the feed.
    pub(crate) fn start_dispatch(service: &Arc<Service>) -> std::io::Result<Self> {
        let (blocks, receiver) =
            bounded(scale_block_count(MAX_QUEUED_BLOCKS, service.get_block_interval()) as usize);
        let feed = Self { blocks, runtime: Handle::current(), service: Arc::downgrade(service) };
        let service = feed.service.clone();
        std::thread::Builder::new()
            .name("rpc-dispatch".into())
            .spawn(move || dispatch_blocks(&service, &receiver))?;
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

    /// Call it in ascending order of height, after the block is applied to the state.
    pub fn publish_block(&self, committed: CommittedBlock) {
        let height = committed.block.get_height();
        if let Err(TrySendError::Full(_)) = self.blocks.try_send(QueuedBlock::Committed(committed)) {
            tracing::debug!(%height, "the dispatch queue is full; no notification is sent");
        }
    }

    /// Returns the result of `getStatus`, or `None` once the server has stopped.
    pub fn get_status(&self) -> Option<jonquil_api::NodeStatus> {
        Some(self.service.upgrade()?.get_status())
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

fn dispatch_blocks(service: &Weak<Service>, receiver: &Receiver<QueuedBlock>) {
    let (mut next_sweep_time, mut execution_number) = (Timestamp(0), ExecutionNumber::MIN);
    for queued in receiver {
        let Some(service) = service.upgrade() else { return };
        match queued {
            QueuedBlock::Executed(executed) => {
                service.submissions.send_unproven_receipts(&executed, execution_number);
                execution_number = execution_number.saturating_add(1);
            }
            QueuedBlock::Committed(committed) => {
                let time = committed.block.get_header().time;
                dispatch_block(&service, committed);
                if time >= next_sweep_time {
                    service.submissions.expire_transactions(time);
                    next_sweep_time = time + EXPIRY_SWEEP_INTERVAL;
                }
            }
        }
    }
}

/// The block is queryable before its receipts are sent.
fn dispatch_block(service: &Service, committed: CommittedBlock) {
    let (certified, block) = (committed.build_certified_header(), Arc::new(BlockReceipts::new(committed)));
    // Freed after the notifications are sent.
    let _evicted = service.blocks.insert_block(&block);
    service.submissions.send_confirmations(&block, certified);
    service.tip.set_dispatched_height(block.summary.height);
    service.idle_streams.wake_streams(&block);
    service.submissions.commit_signals.wake_waiters(&block.ids);
}
