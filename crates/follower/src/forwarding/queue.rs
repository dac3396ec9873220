//! The submissions that wait for the forwarder. Clients take turns, and a full queue refuses the largest holder.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use jonquil_rpc::{Admission, CallArrival, CallQueue, QueuedCall, SubmissionSource};
use jonquil_types::metrics::ForwardingMetrics;
use jonquil_types::{Counters, Transaction};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

/// The end of the forwarder that the RPC server and the feed use.
#[derive(Default)]
pub struct SubmissionQueue {
    calls: Mutex<CallQueue>,
    call_added: Notify,
    pub(super) forwarded_count: AtomicU64,
    pub(super) resent_count: AtomicU64,
}

impl SubmissionQueue {
    pub fn queue_submission(
        &self,
        source: SubmissionSource,
        arrival: CallArrival,
        transactions: Vec<Transaction>,
        reply: oneshot::Sender<Admission>,
    ) {
        self.calls.lock().push_call(QueuedCall::new(source, arrival, transactions, reply));
        self.call_added.notify_one();
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        ForwardingMetrics {
            forwarded_txs: self.forwarded_count.load(Relaxed),
            resent_txs: self.resent_count.load(Relaxed),
        }
        .add_counters(counters);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.calls.lock().is_empty()
    }

    /// Waits for a call, and returns it with the next ones while all together have at most `max_bytes`. It is cancel safe.
    pub(super) async fn take_batch(&self, max_bytes: usize) -> Vec<QueuedCall> {
        while self.is_empty() {
            self.call_added.notified().await;
        }
        let (mut calls, mut batch, mut free_bytes) = (self.calls.lock(), Vec::new(), usize::MAX);
        while let Some(call) = calls.pop_call(free_bytes) {
            free_bytes = free_bytes.min(max_bytes).saturating_sub(call.byte_count);
            batch.push(call);
        }
        batch
    }
}
