//! The thread that passes each committed height, in order, to the index, the confirmations, the streams and the waiting
//! calls. It reads a block that found the queue full from the block log, and reports heights that it cannot read.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use jonquil_api::ErrorKind;
use jonquil_types::{Height, Timestamp};
use parking_lot::Mutex;

use crate::receipts::BlockReceipts;
use crate::service::Service;
use crate::submission::ExecutionNumber;
use crate::{CommittedBlock, ExecutedBlock};

/// The interval is in block time.
const EXPIRY_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A commit reaches the block log a few milliseconds after it reaches the state.
const BLOCK_LOG_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub enum QueuedBlock {
    Executed(ExecutedBlock),
    Committed(CommittedBlock),
    /// Wakes the dispatcher after a change of [`UnqueuedHeights`].
    Unqueued,
}

/// The heights that the state has reached without an entry in the queue.
#[derive(Default)]
pub struct UnqueuedHeights {
    pub last_height: AtomicU64,
    /// The height of the latest restored snapshot. The blocks before it have no receipts.
    pub restored_height: AtomicU64,
}

/// When the dispatcher last started a job or finished a block. It is `None` while the queue is empty.
pub type ProgressTime = Arc<Mutex<Option<Instant>>>;

pub struct Dispatcher {
    pub progress_time: ProgressTime,
    service: Weak<Service>,
    unqueued: Arc<UnqueuedHeights>,
    next_sweep_time: Timestamp,
    execution_number: ExecutionNumber,
}

impl Dispatcher {
    pub fn new(service: Weak<Service>, unqueued: Arc<UnqueuedHeights>) -> Self {
        Self {
            progress_time: Arc::default(),
            service,
            unqueued,
            next_sweep_time: Timestamp(0),
            execution_number: ExecutionNumber::MIN,
        }
    }

    /// Returns when the queue closes or the server has stopped.
    pub fn dispatch_queue(mut self, receiver: &Receiver<QueuedBlock>) {
        for queued in receiver {
            *self.progress_time.lock() = Some(Instant::now());
            if let QueuedBlock::Committed(committed) = &queued {
                self.dispatch_stored_blocks(committed.block.get_height() - 1);
            }
            let Some(service) = self.service.upgrade() else { return };
            match queued {
                QueuedBlock::Executed(executed) => {
                    service.submissions.send_unproven_receipts(&executed, self.execution_number);
                    self.execution_number = self.execution_number.saturating_add(1);
                }
                QueuedBlock::Committed(committed) => self.dispatch_block(&service, committed, true),
                QueuedBlock::Unqueued => {}
            }
            drop(service);
            if receiver.is_empty() {
                self.dispatch_stored_blocks(Height(self.unqueued.last_height.load(Ordering::SeqCst)));
                *self.progress_time.lock() = None;
            }
        }
    }

    /// Advances the dispatched height to at least `last_height`, unless the server stops.
    fn dispatch_stored_blocks(&mut self, last_height: Height) {
        while let Some(service) = self.service.upgrade() {
            let height = service.tip.get_dispatched_height() + 1;
            if height > last_height {
                return;
            }
            let restored_height = Height(self.unqueued.restored_height.load(Ordering::SeqCst));
            if height <= restored_height {
                skip_heights(&service, restored_height);
                continue;
            }
            match service.blocks.read_committed_block(height) {
                // The certificates for watchers are the largest cost, and would keep the dispatch from catching up.
                Ok(committed) => self.dispatch_block(&service, committed, height == last_height),
                Err(error) if error.kind == ErrorKind::NodeBehind => {
                    drop(service);
                    std::thread::sleep(BLOCK_LOG_POLL_INTERVAL);
                    continue;
                }
                Err(_) => skip_heights(&service, height),
            }
            *self.progress_time.lock() = Some(Instant::now());
        }
    }

    /// The block is queryable before its receipts are sent.
    pub fn dispatch_block(&mut self, service: &Service, committed: CommittedBlock, serves_watchers: bool) {
        if committed.block.get_height() <= service.tip.get_dispatched_height() {
            return;
        }
        let (certified, block) =
            (committed.build_certified_header(), Arc::new(BlockReceipts::new(committed)));
        // Freed after the notifications are sent.
        let _evicted = service.blocks.insert_block(&block);
        service.submissions.send_confirmations(&block, certified, serves_watchers);
        service.tip.set_dispatched_height(block.summary.height);
        service.idle_streams.wake_streams(&block);
        service.submissions.commit_signals.wake_waiters(&block.ids);
        service.record_validator_activity(&block.block);
        if block.summary.time >= self.next_sweep_time {
            service.submissions.expire_transactions(block.summary.time);
            service.notifications.evict_expired();
            self.next_sweep_time = block.summary.time + EXPIRY_SWEEP_INTERVAL;
        }
    }
}

/// Passes the heights up to `last_height` without their blocks. Each consumer then reads the block log or fails.
fn skip_heights(service: &Service, last_height: Height) {
    // First, so that a submission that registers after the sweep of the tracker finds the index incomplete.
    service.blocks.skip_heights(last_height);
    service.submissions.report_skipped_heights();
    service.tip.set_dispatched_height(last_height);
    service.idle_streams.wake_all_streams(last_height);
    service.submissions.commit_signals.wake_all_waiters();
}
