//! Verifies the signatures of client and gossip transactions on the way to the mempool.
//!
//! Waiting jobs are merged into one signature batch: submissions first, then gossip, one job per
//! origin in turn. Results reach the engine in the order in which the batches were taken, so any
//! number of threads keeps the order of each account.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_engine::{Event, TransactionSource};
use jonquil_rpc::Admission;
use jonquil_types::{ChainId, Counters, Transaction, TransactionVerifier, ValidatorIndex};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::inbox::{Inbox, Input, Lane};

/// Signatures that a batch takes from submissions, and again from gossip. Larger batches gain
/// little. The separate share keeps a flood of submissions from turning every block into a repair.
const BATCH_SIGNATURES: usize = 256;
/// A signature costs a third as much in a batch of 100 as in one of 2, so a thread that took a small
/// batch lets jobs accumulate until this long after it.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// Charged on top of each transaction's size, so that the byte limits also bound the work.
const TRANSACTION_OVERHEAD_BYTES: usize = 256;
/// About 16,000 typical transactions: under a second of work. Further submissions are refused.
const MAX_SUBMISSION_BYTES: usize = 8 << 20;
/// Further gossip is dropped, except from an origin that is below an equal share of this limit.
const MAX_GOSSIP_BYTES: usize = 32 << 20;
/// Submissions are refused while gossip waits longer than this. Every validator verifies every
/// transaction, so admitting more would only turn gossip into repairs on the critical path.
const MAX_GOSSIP_DELAY: Duration = Duration::from_millis(300);

enum Source {
    Client(oneshot::Sender<Admission>),
    Gossip(ValidatorIndex),
}

struct Job {
    source: Source,
    transactions: Vec<Transaction>,
    byte_count: usize,
    queued_at: Instant,
}

#[derive(Default)]
struct JobQueue {
    jobs: VecDeque<Job>,
    byte_count: usize,
}

#[derive(Default)]
struct Queues {
    submissions: JobQueue,
    /// By origin.
    gossip: Vec<JobQueue>,
    /// The origins that have jobs, in serving order.
    waiting_origins: VecDeque<usize>,
    gossip_bytes: usize,
    taken_batch_count: u64,
    refused_transaction_count: u64,
    dropped_transaction_count: u64,
    is_closed: bool,
}

pub(crate) struct AdmissionVerifier {
    chain_id: ChainId,
    verifier: TransactionVerifier,
    inbox: Arc<Inbox>,
    queues: Mutex<Queues>,
    job_added: Condvar,
    delivered_batch_count: Mutex<u64>,
    batch_delivered: Condvar,
}

impl Job {
    fn new(source: Source, transactions: Vec<Transaction>) -> Self {
        let content_bytes: usize = transactions.iter().map(Transaction::get_size).sum();
        let byte_count = content_bytes + transactions.len().max(1) * TRANSACTION_OVERHEAD_BYTES;
        Self { source, transactions, byte_count, queued_at: Instant::now() }
    }
}

impl JobQueue {
    fn push_job(&mut self, job: Job) {
        self.byte_count += job.byte_count;
        self.jobs.push_back(job);
    }

    fn pop_job(&mut self) -> Option<Job> {
        self.jobs.pop_front().inspect(|job| self.byte_count -= job.byte_count)
    }
}

impl Queues {
    /// Whether more than half of the origins are late, so that a flooding minority cannot cause refusals.
    /// With uneven ingress few origins wait at all, and then the submission queue is the limit.
    fn is_gossip_backlogged(&self, now: Instant) -> bool {
        let oldest_jobs = self.waiting_origins.iter().filter_map(|origin| self.gossip[*origin].jobs.front());
        2 * oldest_jobs.filter(|job| now - job.queued_at > MAX_GOSSIP_DELAY).count() > self.gossip.len()
    }

    fn push_job(&mut self, job: Job) {
        match job.source {
            Source::Client(_)
                if self.is_closed
                    || self.submissions.byte_count >= MAX_SUBMISSION_BYTES
                    || self.is_gossip_backlogged(job.queued_at) =>
            {
                self.refused_transaction_count += job.transactions.len() as u64;
            }
            Source::Client(_) => self.submissions.push_job(job),
            Source::Gossip(origin) => {
                let share_bytes = MAX_GOSSIP_BYTES / self.gossip.len();
                let queue = &mut self.gossip[origin.to_usize()];
                if self.gossip_bytes >= MAX_GOSSIP_BYTES && queue.byte_count >= share_bytes {
                    self.dropped_transaction_count += job.transactions.len() as u64;
                    return;
                }
                if queue.jobs.is_empty() {
                    self.waiting_origins.push_back(origin.to_usize());
                }
                self.gossip_bytes += job.byte_count;
                queue.push_job(job);
            }
        }
    }

    fn pop_gossip_job(&mut self) -> Option<Job> {
        let origin = self.waiting_origins.pop_front()?;
        let job = self.gossip[origin].pop_job()?;
        if !self.gossip[origin].jobs.is_empty() {
            self.waiting_origins.push_back(origin);
        }
        self.gossip_bytes -= job.byte_count;
        Some(job)
    }

    fn take_batch(&mut self) -> Vec<Job> {
        let mut jobs = Vec::new();
        for pop_job in [|queues: &mut Self| queues.submissions.pop_job(), Self::pop_gossip_job] {
            let mut signature_count = 0;
            while signature_count < BATCH_SIGNATURES
                && let Some(job) = pop_job(self)
            {
                signature_count += job.transactions.len();
                jobs.push(job);
            }
        }
        jobs
    }
}

impl AdmissionVerifier {
    pub(crate) fn new(
        chain_id: ChainId,
        verifier: TransactionVerifier,
        validator_count: usize,
        inbox: Arc<Inbox>,
    ) -> Self {
        let gossip = (0..validator_count).map(|_| JobQueue::default()).collect();
        Self {
            chain_id,
            verifier,
            inbox,
            queues: Mutex::new(Queues { gossip, ..Queues::default() }),
            job_added: Condvar::new(),
            delivered_batch_count: Mutex::new(0),
            batch_delivered: Condvar::new(),
        }
    }

    /// Drops `reply` if the queue is full.
    pub(crate) fn queue_submission(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>) {
        self.queue_jobs([Job::new(Source::Client(reply), transactions)]);
    }

    /// Queues the jobs of one engine pass together, so that they share a batch and a wake-up.
    pub(crate) fn queue_gossip(&self, jobs: impl IntoIterator<Item = (ValidatorIndex, Vec<Transaction>)>) {
        self.queue_jobs(jobs.into_iter().map(|(origin, items)| Job::new(Source::Gossip(origin), items)));
    }

    fn queue_jobs(&self, jobs: impl IntoIterator<Item = Job>) {
        let mut queues = self.queues.lock();
        jobs.into_iter().for_each(|job| queues.push_job(job));
        drop(queues);
        self.job_added.notify_one();
    }

    /// The body of each verification thread.
    pub(crate) fn verify_until_closed(&self) {
        while let Some((batch_number, jobs)) = self.wait_for_batch() {
            let is_small = jobs.iter().map(|job| job.transactions.len()).sum::<usize>() < BATCH_SIGNATURES;
            let next_batch_at = Instant::now() + if is_small { MIN_BATCH_INTERVAL } else { Duration::ZERO };
            let inputs = self.verify_batch(jobs);
            let mut delivered_count = self.delivered_batch_count.lock();
            self.batch_delivered.wait_while(&mut delivered_count, |count| *count != batch_number);
            self.inbox.wait_for_admission_capacity();
            self.inbox.push_inputs(inputs.into_iter().map(|input| (Lane::Admission, input)));
            *delivered_count += 1;
            self.batch_delivered.notify_all();
            drop(delivered_count);
            std::thread::sleep(next_batch_at.saturating_duration_since(Instant::now()));
        }
    }

    fn wait_for_batch(&self) -> Option<(u64, Vec<Job>)> {
        let is_idle =
            |queues: &Queues| queues.submissions.jobs.is_empty() && queues.waiting_origins.is_empty();
        let mut queues = self.queues.lock();
        self.job_added.wait_while(&mut queues, |queues| is_idle(queues) && !queues.is_closed);
        if queues.is_closed {
            return None;
        }
        let batch = (queues.taken_batch_count, queues.take_batch());
        queues.taken_batch_count += 1;
        if !is_idle(&queues) {
            self.job_added.notify_one();
        }
        Some(batch)
    }

    fn verify_batch(&self, jobs: Vec<Job>) -> Vec<Input> {
        let (mut transactions, mut sources) = (Vec::new(), Vec::new());
        for mut job in jobs {
            sources.push((job.source, job.transactions.len()));
            transactions.append(&mut job.transactions);
        }
        let mut all_results = self.verifier.verify_transactions(self.chain_id, transactions).into_iter();
        let build_input = |(source, transaction_count)| {
            let results = all_results.by_ref().take(transaction_count).collect();
            match source {
                Source::Client(reply) => Input::Submission { results, reply },
                Source::Gossip(origin) => {
                    let source = TransactionSource::Gossip { origin };
                    Input::Event(Event::TransactionsVerified { source, results }, None)
                }
            }
        };
        sources.into_iter().map(build_input).collect()
    }

    pub(crate) fn close_queues(&self) {
        self.queues.lock().is_closed = true;
        self.job_added.notify_all();
    }

    pub(crate) fn add_counters(&self, counters: &mut Counters) {
        let queues = self.queues.lock();
        counters.insert("verification_batches".into(), queues.taken_batch_count);
        counters.insert("verification_refused_txs".into(), queues.refused_transaction_count);
        counters.insert("verification_dropped_txs".into(), queues.dropped_transaction_count);
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::Timestamp;
    use jonquil_types::testing::sign_transaction;

    use super::*;

    const CHAIN_ID: ChainId = ChainId([1; 32]);

    #[test]
    fn several_threads_keep_the_order_and_isolate_a_forged_signature() {
        let inbox = Arc::new(Inbox::default());
        let verifier = AdmissionVerifier::new(CHAIN_ID, TransactionVerifier::default(), 2, inbox.clone());
        for nonce in 0..3_000 {
            let chain_id = if nonce == 10 { ChainId([2; 32]) } else { CHAIN_ID };
            let transaction = sign_transaction(chain_id, 0, nonce, Timestamp(0), b"");
            verifier.queue_submission(vec![transaction], oneshot::channel().0);
        }
        let mut inputs = Vec::new();
        std::thread::scope(|scope| {
            (0..4).for_each(|_| drop(scope.spawn(|| verifier.verify_until_closed())));
            while inputs.len() < 3_000 {
                inbox.take_batch(Instant::now() + Duration::from_secs(1), &mut inputs);
            }
            verifier.close_queues();
        });
        for (nonce, (_, input)) in (0..).zip(inputs) {
            let Input::Submission { results, .. } = input else { panic!("expected a submission") };
            assert_eq!(results[0].as_ref().ok().map(|item| item.get_nonce()), (nonce != 10).then_some(nonce));
        }
    }

    #[test]
    fn flood_is_bounded_and_does_not_displace_another_origin() {
        let verifier = AdmissionVerifier::new(CHAIN_ID, TransactionVerifier::default(), 4, Arc::default());
        let flood = vec![sign_transaction(CHAIN_ID, 0, 0, Timestamp(0), &[0; 4_000]); 100];
        for _ in 0..200 {
            verifier.queue_gossip([(ValidatorIndex(0), flood.clone())]);
            verifier.queue_submission(flood.clone(), oneshot::channel().0);
        }
        verifier.queue_gossip([(ValidatorIndex(1), flood[..1].to_vec())]);
        let (reply, mut admission) = oneshot::channel();
        verifier.queue_submission(flood, reply);
        assert_eq!(admission.try_recv().unwrap_err(), oneshot::error::TryRecvError::Closed);

        let mut queues = verifier.queues.lock();
        assert!(queues.dropped_transaction_count > 0 && queues.gossip_bytes < MAX_GOSSIP_BYTES + (1 << 20));
        let get_origin =
            |job: Job| if let Source::Gossip(origin) = job.source { Some(origin.0) } else { None };
        let origins: Vec<_> = queues.take_batch().into_iter().map(get_origin).collect();
        assert_eq!(origins, [None, None, None, Some(0), Some(1), Some(0), Some(0)]);
    }
}
