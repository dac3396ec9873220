//! Verifies the signatures of client and gossip transactions on the way to the mempool, and refuses
//! client transactions before that check during an overload. `docs/overload.md` describes the policy.
//!
//! Waiting jobs are merged into one signature batch. Results reach the engine in the order in which the
//! batches were taken, so any number of threads keeps the order of each account.

mod capacity;
mod queues;
mod state;
#[cfg(test)]
mod tests;
mod throttle;
mod usage;

use std::sync::Arc;
use std::time::Instant;

use foldhash::quality::SeedableRandomState;
use jonquil_rpc::Admission;
use jonquil_types::{CachingVerifier, Counters, EngineStatus, Transaction, ValidatorIndex};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

pub use self::state::{AdmissionState, BatchSummary, SignatureBatch, SignatureCache};
use crate::inbox::{Inbox, Lane};

struct SharedState {
    admission: AdmissionState,
    /// Whether a thread waits for the time of the next batch, so that a new job need not wake another.
    is_accumulating: bool,
    is_closed: bool,
}

pub(crate) struct AdmissionVerifier {
    verifier: Arc<CachingVerifier>,
    inbox: Arc<Inbox>,
    state: Mutex<SharedState>,
    job_added: Condvar,
    delivered_batch_count: Mutex<u64>,
    batch_delivered: Condvar,
}

impl AdmissionVerifier {
    pub(crate) fn new(
        verifier: Arc<CachingVerifier>,
        validator_count: usize,
        thread_count: usize,
        inbox: Arc<Inbox>,
    ) -> Self {
        let admission =
            AdmissionState::new(validator_count, thread_count, SeedableRandomState::random(), Instant::now());
        let state = SharedState { admission, is_accumulating: false, is_closed: false };
        Self {
            verifier,
            inbox,
            state: Mutex::new(state),
            job_added: Condvar::new(),
            delivered_batch_count: Mutex::new(0),
            batch_delivered: Condvar::new(),
        }
    }

    pub(crate) fn screen_transactions(&self, transactions: &[Transaction]) -> Vec<bool> {
        self.state.lock().admission.screen_transactions(transactions, &*self.verifier, Instant::now())
    }

    /// Drops `reply` if the queue is closed.
    pub(crate) fn queue_submission(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>) {
        let mut state = self.state.lock();
        if !state.is_closed {
            state.admission.queue_submission(transactions, reply, Instant::now());
            self.wake_thread(&state);
        }
    }

    /// Queues the jobs of one engine pass together, so that they share a batch and a wake-up.
    pub(crate) fn queue_gossip(&self, jobs: impl IntoIterator<Item = (ValidatorIndex, Vec<Transaction>)>) {
        let mut state = self.state.lock();
        state.admission.queue_gossip(jobs, Instant::now());
        self.wake_thread(&state);
    }

    fn wake_thread(&self, state: &SharedState) {
        let queues = &state.admission.queues;
        if queues.has_full_batch() || !(queues.is_empty() || state.is_accumulating) {
            self.job_added.notify_one();
        }
    }

    pub(crate) fn record_status(&self, status: &EngineStatus) {
        self.state.lock().admission.record_status(status, Instant::now());
    }

    /// The body of each verification thread.
    pub(crate) fn verify_until_closed(&self) {
        while let Some(batch) = self.wait_for_batch() {
            let (batch_number, started_at) = (batch.number, Instant::now());
            let (inputs, summary) = batch.verify_jobs(&*self.verifier);
            let mut delivered_count = self.delivered_batch_count.lock();
            self.batch_delivered.wait_while(&mut delivered_count, |count| *count != batch_number);
            self.inbox.wait_for_admission_capacity();
            self.inbox.push_inputs(inputs.into_iter().map(|input| (Lane::Admission, input)));
            *delivered_count += 1;
            drop(delivered_count);
            self.batch_delivered.notify_all();
            self.state.lock().admission.record_batch(summary, started_at.elapsed());
        }
    }

    fn wait_for_batch(&self) -> Option<SignatureBatch> {
        let mut state = self.state.lock();
        while !state.is_closed {
            if let Some(batch) = state.admission.take_batch(Instant::now()) {
                self.wake_thread(&state);
                return Some(batch);
            }
            let deadline = state.admission.get_next_batch_time();
            if state.is_accumulating || (state.admission.queues.is_empty() && deadline <= Instant::now()) {
                self.job_added.wait(&mut state);
            } else {
                state.is_accumulating = true;
                self.job_added.wait_until(&mut state, deadline);
                state.is_accumulating = false;
            }
        }
        None
    }

    pub(crate) fn close_queues(&self) {
        self.state.lock().is_closed = true;
        self.job_added.notify_all();
    }

    pub(crate) fn add_counters(&self, counters: &mut Counters) {
        self.state.lock().admission.add_counters(counters);
    }
}
