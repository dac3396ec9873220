//! The pool thread: runs the engine's ingress, so that no vote waits for the handling of single transactions. On a host
//! with few cores, and under a test binary's wrapper, the engine thread does that instead.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossbeam_channel::Sender;
use jonquil_engine::{Action, Event, IngressWorker, TransactionSource};
use jonquil_mempool::FeeJob;
use jonquil_network::{FrameSender, ThreadHeartbeat};
use jonquil_rpc::{Admission, QueuedCall};
use jonquil_types::MonotonicTime;
use tokio::sync::oneshot;

use crate::engine_thread::{Clock, STATUS_INTERVAL, queue_message};
use crate::inbox::{Consumer, Inbox, Input};
use crate::workers::{VerificationQueue, WorkerQueues};

/// With fewer cores the wake-ups between the two threads cost more than their overlap gains.
pub(crate) const MIN_POOL_THREAD_CORES: usize = 4;

/// Where the jobs and the answers about transactions go, from whichever thread causes them.
pub(crate) struct TransactionPorts {
    fees: Sender<FeeJob>,
    submissions: VerificationQueue,
    gossip: VerificationQueue,
    urgent_gossip: VerificationQueue,
    repairs: VerificationQueue,
    replies: BTreeMap<u64, oneshot::Sender<Admission>>,
    next_token: u64,
}

pub(crate) struct PoolThread {
    pub(crate) worker: IngressWorker,
    pub(crate) clock: Clock,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) frame_sender: FrameSender,
    pub(crate) ports: TransactionPorts,
}

impl TransactionPorts {
    pub(crate) fn new(workers: &WorkerQueues) -> Self {
        Self {
            fees: workers.fees.clone(),
            submissions: workers.submissions.clone(),
            gossip: workers.gossip.clone(),
            urgent_gossip: workers.urgent_gossip.clone(),
            repairs: workers.repairs.clone(),
            replies: BTreeMap::new(),
            next_token: 0,
        }
    }

    /// Returns the event for `call`, and keeps its reply until `Action::Admitted`.
    pub(crate) fn open_call(&mut self, QueuedCall { arrival, transactions, reply, .. }: QueuedCall) -> Event {
        self.next_token += 1;
        self.replies.insert(self.next_token, reply);
        Event::Submit { token: self.next_token, submitter: arrival.into_submitter(), transactions }
    }

    /// A worker's queue is closed only after a failure, which that worker's thread reports.
    ///
    /// # Panics
    /// Unless `action` is `VerifyTransactions`, `CheckFees` or `Admitted`.
    pub(crate) fn dispatch_action(&mut self, action: Action) {
        match action {
            Action::VerifyTransactions { source, transactions } => {
                let queue = match source {
                    TransactionSource::Submission { .. } => &self.submissions,
                    TransactionSource::Gossip { is_urgent: true, .. } => &self.urgent_gossip,
                    TransactionSource::Gossip { .. } => &self.gossip,
                    TransactionSource::Repair { .. } => &self.repairs,
                };
                _ = queue.send((source, transactions));
            }
            Action::CheckFees(job) => _ = self.fees.send(job),
            Action::Admitted { token, height, results } => {
                if let Some(reply) = self.replies.remove(&token) {
                    // The client may have disconnected.
                    _ = reply.send(Admission { height, results });
                }
            }
            action => unreachable!("{action:?} does not concern transactions"),
        }
    }
}

impl PoolThread {
    pub(crate) fn run_until_closed(mut self, heartbeat: &ThreadHeartbeat) {
        let (mut batch, mut status_due_at) = (Vec::new(), MonotonicTime(0));
        loop {
            heartbeat.record_beat();
            let now = self.clock.read_monotonic();
            if self.worker.get_next_deadline() <= now {
                self.handle_event(Event::Timeout);
            }
            if status_due_at <= now {
                status_due_at = now + STATUS_INTERVAL;
                self.inbox.push_event(Event::IngressReport(self.worker.get_status().into()));
            }
            let deadline = self.clock.to_instant(self.worker.get_next_deadline());
            if !self.inbox.take_batch(Consumer::Pool, deadline, &mut batch) {
                return;
            }
            for (_, input) in batch.drain(..) {
                match input {
                    Input::Event(event, _permit) => {
                        let event = self.worker.get_peer_table().convert_event(event);
                        event.into_iter().for_each(|event| self.handle_event(event));
                    }
                    Input::Submission(call) => {
                        let event = self.ports.open_call(call);
                        self.handle_event(event);
                    }
                }
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        self.worker.handle_event(event, self.clock.read_monotonic());
        for action in self.worker.drain_actions() {
            match action {
                Action::Send { to, message } => {
                    let to = self.worker.get_peer_table().convert_recipients(to);
                    self.inbox.frame_counters.record_sent_frames(&message, to.len());
                    queue_message(&mut self.frame_sender, to, &message);
                }
                Action::Forward(event) => self.inbox.push_event(*event),
                action => self.ports.dispatch_action(action),
            }
        }
        self.frame_sender.flush_frames();
    }
}
