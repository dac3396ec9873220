//! The submission calls that wait for a validator's engine or a follower's forwarder.

use jonquil_submission::FairQueue;
use jonquil_types::Transaction;
use tokio::sync::oneshot;

use crate::{Admission, CallArrival, Refusal, SubmissionSource};

/// Charged for each call and transaction on top of its size, so that a limit on bytes also bounds the counts.
pub const SUBMISSION_OVERHEAD_BYTES: usize = 256;
const MAX_QUEUED_BYTES: u64 = 16 << 20;
const BYTES_PER_TURN: u64 = 64 << 10;

pub struct QueuedCall {
    pub source: SubmissionSource,
    pub arrival: CallArrival,
    pub transactions: Vec<Transaction>,
    pub reply: oneshot::Sender<Admission>,
    /// Includes the overhead.
    pub byte_count: usize,
}

/// Clients take turns, each in the order of its calls.
pub struct CallQueue {
    calls: FairQueue<(), QueuedCall>,
    max_bytes: u64,
}

impl QueuedCall {
    pub fn new(
        source: SubmissionSource,
        arrival: CallArrival,
        transactions: Vec<Transaction>,
        reply: oneshot::Sender<Admission>,
    ) -> Self {
        let byte_count = (transactions.len() + 1) * SUBMISSION_OVERHEAD_BYTES
            + transactions.iter().map(Transaction::get_size).sum::<usize>();
        Self { source, arrival, transactions, reply, byte_count }
    }
}

impl Default for CallQueue {
    fn default() -> Self {
        Self { calls: FairQueue::new(BYTES_PER_TURN), max_bytes: MAX_QUEUED_BYTES }
    }
}

impl CallQueue {
    /// Multiplies the default limit by `factor`.
    pub fn set_capacity_factor(&mut self, factor: usize) {
        self.max_bytes = MAX_QUEUED_BYTES * factor as u64;
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// If the queue is then too large, it refuses the newest calls of the client that has the most bytes in it.
    pub fn push_call(&mut self, call: QueuedCall) {
        let (client, weight) = (call.arrival.client, call.byte_count as u64);
        self.calls.push_item(client, (), call, weight);
        while let Some(QueuedCall { transactions, reply, .. }) = self.calls.evict_excess(self.max_bytes) {
            // A dropped reply would close the client's connection.
            _ = reply.send(Admission::refuse_all(transactions.len(), Refusal::Overloaded));
        }
    }

    /// Returns the next call, unless it has more than `max_bytes`.
    pub fn pop_call(&mut self, max_bytes: usize) -> Option<QueuedCall> {
        self.calls.peek_item().filter(|next| next.item.byte_count <= max_bytes)?;
        self.calls.pop_item()
    }
}
