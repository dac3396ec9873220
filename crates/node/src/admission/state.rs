//! The decisions of admission, with no thread, lock or clock, so that the simulator runs them too.

use std::time::{Duration, Instant};

use foldhash::quality::SeedableRandomState;
use jonquil_engine::{Event, TransactionSource};
use jonquil_exchange::classify_payload;
use jonquil_rpc::Admission;
use jonquil_types::{
    Address, CachingVerifier, Counters, EngineStatus, Transaction, TransactionId, ValidatorIndex,
    VerifiedTransaction,
};
use tokio::sync::oneshot;

use super::capacity::CapacityEstimator;
use super::queues::{Job, Queues, Source};
use super::throttle::Throttle;
use super::usage::AccountUsage;
use crate::inbox::Input;

/// A signature costs less in a large batch than in a small one, so jobs accumulate until this long
/// after a small batch was taken.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(4);

/// The methods of [`CachingVerifier`]. The simulator's implementation shares verdicts between its nodes.
pub trait SignatureCache {
    fn find_cached(&self, transactions: &[Transaction]) -> Vec<bool>;
    fn verify_transactions(
        &self,
        transactions: Vec<Transaction>,
    ) -> Vec<Result<VerifiedTransaction, TransactionId>>;
}

pub struct AdmissionState {
    pub(super) queues: Queues,
    throttle: Throttle,
    usage: AccountUsage,
    /// Until then only a full batch is taken.
    next_batch_at: Instant,
    taken_batch_count: u64,
    refused_transaction_count: u64,
    dropped_transaction_count: u64,
}

pub struct SignatureBatch {
    /// Batches must reach the engine in this order, which starts at 0.
    pub number: u64,
    jobs: Vec<Job>,
}

/// What the verification of one batch found.
pub struct BatchSummary {
    /// The checked signatures, which leave out those that were cached.
    pub signature_count: usize,
    /// The signer of each submission that was new and valid.
    new_signers: Vec<Address>,
}

impl SignatureCache for CachingVerifier {
    fn find_cached(&self, transactions: &[Transaction]) -> Vec<bool> {
        self.find_cached(transactions)
    }

    fn verify_transactions(
        &self,
        transactions: Vec<Transaction>,
    ) -> Vec<Result<VerifiedTransaction, TransactionId>> {
        self.verify_transactions(transactions)
    }
}

impl AdmissionState {
    /// `hasher` maps accounts to table slots. Outside a simulation it must be random.
    pub fn new(
        validator_count: usize,
        thread_count: usize,
        hasher: SeedableRandomState,
        now: Instant,
    ) -> Self {
        Self {
            queues: Queues::new(validator_count, hasher.clone()),
            throttle: Throttle::new(CapacityEstimator::new(thread_count), validator_count, now),
            usage: AccountUsage::new(hasher, now),
            next_batch_at: now,
            taken_batch_count: 0,
            refused_transaction_count: 0,
            dropped_transaction_count: 0,
        }
    }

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

    /// Returns whether each of `transactions` is admitted. One that is already verified always is.
    pub fn screen_transactions(
        &mut self,
        transactions: &[Transaction],
        cache: &impl SignatureCache,
        now: Instant,
    ) -> Vec<bool> {
        self.update_throttle(now);
        if self.throttle.get_rate_limit().is_none() {
            return vec![true; transactions.len()];
        }
        let cached = cache.find_cached(transactions);
        transactions.iter().zip(cached).map(|(item, is_cached)| is_cached || self.take_token(item)).collect()
    }

    /// Refuses all of `transactions` if the queue is full.
    pub fn queue_submission(
        &mut self,
        transactions: Vec<Transaction>,
        reply: oneshot::Sender<Admission>,
        now: Instant,
    ) {
        let transaction_count = transactions.len() as u64;
        if !self.queues.push_job(Job::new(Source::Client(reply), transactions, now)) {
            self.refused_transaction_count += transaction_count;
        }
    }

    pub fn queue_gossip(
        &mut self,
        jobs: impl IntoIterator<Item = (ValidatorIndex, Vec<Transaction>)>,
        now: Instant,
    ) {
        for (origin, transactions) in jobs {
            let transaction_count = transactions.len() as u64;
            if !self.queues.push_job(Job::new(Source::Gossip(origin), transactions, now)) {
                self.dropped_transaction_count += transaction_count;
            }
        }
    }

    /// Call it after each commit, and about ten times a second.
    pub fn record_status(&mut self, status: &EngineStatus, now: Instant) {
        self.throttle.estimator.record_status(status, now);
        self.update_throttle(now);
    }

    /// Returns the time from which a batch that is not full can be taken.
    pub fn get_next_batch_time(&self) -> Instant {
        self.next_batch_at
    }

    pub fn take_batch(&mut self, now: Instant) -> Option<SignatureBatch> {
        if self.queues.is_empty() || (now < self.next_batch_at && !self.queues.has_full_batch()) {
            return None;
        }
        let batch = SignatureBatch { number: self.taken_batch_count, jobs: self.queues.take_batch() };
        self.taken_batch_count += 1;
        self.next_batch_at = now + MIN_BATCH_INTERVAL;
        Some(batch)
    }

    /// `duration` runs from `take_batch` until the engine's queue has accepted the results.
    pub fn record_batch(&mut self, summary: BatchSummary, duration: Duration) {
        summary.new_signers.into_iter().for_each(|signer| self.usage.record_transaction(signer));
        self.throttle.estimator.record_batch(summary.signature_count, duration);
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        counters.insert("verification_batches".into(), self.taken_batch_count);
        counters.insert("verification_refused_txs".into(), self.refused_transaction_count);
        counters.insert("verification_dropped_txs".into(), self.dropped_transaction_count);
        counters.insert("admission_rate_limit".into(), self.throttle.get_rate_limit().unwrap_or(0.0) as u64);
    }
}

impl SignatureBatch {
    /// Returns one input of the engine for each job.
    pub fn verify_jobs(self, cache: &impl SignatureCache) -> (Vec<Input>, BatchSummary) {
        let mut jobs = self.jobs;
        let counts: Vec<_> = jobs.iter().map(|job| job.transactions.len()).collect();
        let mut transactions = Vec::with_capacity(counts.iter().sum());
        jobs.iter_mut().for_each(|job| transactions.append(&mut job.transactions));
        let cached = cache.find_cached(&transactions);
        let signature_count = cached.iter().filter(|is_cached| !**is_cached).count();
        let mut cached = cached.into_iter();
        let mut all_results = cache.verify_transactions(transactions).into_iter();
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
        (inputs, BatchSummary { signature_count, new_signers })
    }
}
