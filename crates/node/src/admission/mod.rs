//! Verifies the signatures of client and gossip transactions on the way to the mempool, and refuses
//! client transactions before that check during an overload. `docs/overload.md` describes the policy.
//!
//! Waiting jobs are merged into one signature batch. Results reach the engine in the order in which the
//! batches were taken, so any number of threads keeps the order of each account.

mod capacity;
mod queues;
#[cfg(test)]
mod tests;
mod throttle;
mod usage;

use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_engine::{Event, TransactionSource};
use jonquil_exchange::classify_payload;
use jonquil_rpc::Admission;
use jonquil_types::{CachingVerifier, Counters, EngineStatus, Transaction, ValidatorIndex};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use self::capacity::CapacityEstimator;
use self::queues::{Job, Queues, Source};
use self::throttle::Throttle;
use self::usage::AccountUsage;
use crate::inbox::{Inbox, Input, Lane};

/// A signature costs less in a large batch than in a small one, so jobs accumulate until this long
/// after a small batch was taken.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(4);

struct AdmissionState {
    queues: Queues,
    throttle: Throttle,
    usage: AccountUsage,
    /// Until then only a full batch is taken.
    next_batch_at: Instant,
    /// Whether a thread waits for `next_batch_at`, so that a new job need not wake another.
    is_accumulating: bool,
    taken_batch_count: u64,
    refused_transaction_count: u64,
    dropped_transaction_count: u64,
    is_closed: bool,
}

pub(crate) struct AdmissionVerifier {
    verifier: Arc<CachingVerifier>,
    inbox: Arc<Inbox>,
    state: Mutex<AdmissionState>,
    job_added: Condvar,
    delivered_batch_count: Mutex<u64>,
    batch_delivered: Condvar,
}

impl AdmissionState {
    fn update_throttle(&mut self, now: Instant) {
        self.usage.decay_counters(now);
        let backlog = self.queues.count_backlog(now);
        self.throttle.update_limit(backlog, || self.queues.take_traffic(now), now);
    }

    fn take_token(&mut self, transaction: &Transaction) -> bool {
        let compute_rank =
            || self.usage.compute_rank(transaction.get_signer(), classify_payload(transaction.get_payload()));
        let is_admitted = self.throttle.take_token(compute_rank);
        self.refused_transaction_count += u64::from(!is_admitted);
        is_admitted
    }

    fn is_batch_ready(&self, now: Instant) -> bool {
        !self.queues.is_empty() && (now >= self.next_batch_at || self.queues.has_full_batch())
    }
}

impl AdmissionVerifier {
    pub(crate) fn new(
        verifier: Arc<CachingVerifier>,
        validator_count: usize,
        thread_count: usize,
        inbox: Arc<Inbox>,
    ) -> Self {
        let now = Instant::now();
        let state = AdmissionState {
            queues: Queues::new(validator_count),
            throttle: Throttle::new(CapacityEstimator::new(thread_count), validator_count, now),
            usage: AccountUsage::new(now),
            next_batch_at: now,
            is_accumulating: false,
            taken_batch_count: 0,
            refused_transaction_count: 0,
            dropped_transaction_count: 0,
            is_closed: false,
        };
        Self {
            verifier,
            inbox,
            state: Mutex::new(state),
            job_added: Condvar::new(),
            delivered_batch_count: Mutex::new(0),
            batch_delivered: Condvar::new(),
        }
    }

    /// Returns whether each of `transactions` is admitted. One that is already verified always is.
    pub(crate) fn screen_transactions(&self, transactions: &[Transaction]) -> Vec<bool> {
        let mut state = self.state.lock();
        state.update_throttle(Instant::now());
        if state.throttle.get_rate_limit().is_none() {
            return vec![true; transactions.len()];
        }
        let cached = self.verifier.find_cached(transactions);
        transactions.iter().zip(cached).map(|(item, is_cached)| is_cached || state.take_token(item)).collect()
    }

    /// Drops `reply` if the queue is full.
    pub(crate) fn queue_submission(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>) {
        let (mut state, transaction_count) = (self.state.lock(), transactions.len() as u64);
        if state.is_closed
            || !state.queues.push_job(Job::new(Source::Client(reply), transactions, Instant::now()))
        {
            state.refused_transaction_count += transaction_count;
        }
        self.wake_thread(&state);
    }

    /// Queues the jobs of one engine pass together, so that they share a batch and a wake-up.
    pub(crate) fn queue_gossip(&self, jobs: impl IntoIterator<Item = (ValidatorIndex, Vec<Transaction>)>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        for (origin, transactions) in jobs {
            let transaction_count = transactions.len() as u64;
            if !state.queues.push_job(Job::new(Source::Gossip(origin), transactions, now)) {
                state.dropped_transaction_count += transaction_count;
            }
        }
        self.wake_thread(&state);
    }

    fn wake_thread(&self, state: &AdmissionState) {
        if state.queues.has_full_batch() || !(state.queues.is_empty() || state.is_accumulating) {
            self.job_added.notify_one();
        }
    }

    /// Call it after each commit, and about ten times a second.
    pub(crate) fn record_status(&self, status: &EngineStatus) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.throttle.estimator.record_status(status, now);
        state.update_throttle(now);
    }

    /// The body of each verification thread.
    pub(crate) fn verify_until_closed(&self) {
        while let Some((batch_number, jobs)) = self.wait_for_batch() {
            let started_at = Instant::now();
            let (inputs, signature_count) = self.verify_batch(jobs);
            let mut delivered_count = self.delivered_batch_count.lock();
            self.batch_delivered.wait_while(&mut delivered_count, |count| *count != batch_number);
            self.inbox.wait_for_admission_capacity();
            self.inbox.push_inputs(inputs.into_iter().map(|input| (Lane::Admission, input)));
            *delivered_count += 1;
            drop(delivered_count);
            self.batch_delivered.notify_all();
            self.state.lock().throttle.estimator.record_batch(signature_count, started_at.elapsed());
        }
    }

    fn wait_for_batch(&self) -> Option<(u64, Vec<Job>)> {
        let mut state = self.state.lock();
        while !state.is_closed && !state.is_batch_ready(Instant::now()) {
            let deadline = state.next_batch_at;
            if state.is_accumulating || (state.queues.is_empty() && deadline <= Instant::now()) {
                self.job_added.wait(&mut state);
            } else {
                state.is_accumulating = true;
                self.job_added.wait_until(&mut state, deadline);
                state.is_accumulating = false;
            }
        }
        if state.is_closed {
            return None;
        }
        let batch = (state.taken_batch_count, state.queues.take_batch());
        state.taken_batch_count += 1;
        state.next_batch_at = Instant::now() + MIN_BATCH_INTERVAL;
        self.wake_thread(&state);
        Some(batch)
    }

    /// Also returns the number of signatures checked, which leaves out those that repair has verified.
    fn verify_batch(&self, mut jobs: Vec<Job>) -> (Vec<Input>, usize) {
        let counts: Vec<_> = jobs.iter().map(|job| job.transactions.len()).collect();
        let mut transactions = Vec::with_capacity(counts.iter().sum());
        jobs.iter_mut().for_each(|job| transactions.append(&mut job.transactions));
        let cached = self.verifier.find_cached(&transactions);
        let signature_count = cached.iter().filter(|is_cached| !**is_cached).count();
        let mut cached = cached.into_iter();
        let mut all_results = self.verifier.verify_transactions(transactions).into_iter();
        let mut new_signers = Vec::new();
        let build_input = |(job, transaction_count): (Job, usize)| {
            let results: Vec<_> = all_results.by_ref().take(transaction_count).collect();
            for (result, is_cached) in results.iter().zip(&mut cached) {
                if let (Source::Client(_), Ok(transaction), false) = (&job.source, result, is_cached) {
                    new_signers.push(transaction.get_signer());
                }
            }
            match job.source {
                Source::Client(reply) => Input::Submission { results, reply },
                Source::Gossip(origin) => {
                    let source = TransactionSource::Gossip { origin };
                    Input::Event(Event::TransactionsVerified { source, results }, None)
                }
            }
        };
        let inputs = jobs.into_iter().zip(counts).map(build_input).collect();
        let usage = &mut self.state.lock().usage;
        new_signers.into_iter().for_each(|signer| usage.record_transaction(signer));
        (inputs, signature_count)
    }

    pub(crate) fn close_queues(&self) {
        self.state.lock().is_closed = true;
        self.job_added.notify_all();
    }

    pub(crate) fn add_counters(&self, counters: &mut Counters) {
        let state = self.state.lock();
        counters.insert("verification_batches".into(), state.taken_batch_count);
        counters.insert("verification_refused_txs".into(), state.refused_transaction_count);
        counters.insert("verification_dropped_txs".into(), state.dropped_transaction_count);
        counters.insert("admission_rate_limit".into(), state.throttle.get_rate_limit().unwrap_or(0.0) as u64);
    }
}
