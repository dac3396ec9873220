//! Verifies gossip as it arrives, because its block follows within milliseconds. Meanwhile reconstruction finds it in the mempool's unverified
//! store, so a slow verifier causes no repair, and what commits in the meantime is not verified twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jonquil_gossip::{Delivery, Digest};
use jonquil_mempool::Mempool;
use jonquil_types::{
    Height, MonotonicTime, Now, Transaction, TransactionId, ValidatorIndex, VerifiedTransaction,
};

use super::quarantine_forger;
use crate::decaying_sum::DecayingSum;
use crate::ingress::IngressContext;
use crate::{Action, TransactionSource};

/// The first job waits this long for the batches that arrive together with its own, except on an upcoming proposer.
const JOB_DELAY: Duration = Duration::from_millis(1);
/// Signatures for about 4 ms of one core, without and with a vectorized verifier. So many start a job beside the running ones.
/// Smaller jobs would finish a block's gossip sooner, but cost more per signature.
const PARALLEL_JOB_SIGNATURES: [usize; 2] = [192, 768];
/// At a high rate, a job beside the running ones waits for the gossip of this time, because its signatures are then cheaper.
const PARALLEL_JOB_DURATION: Duration = Duration::from_millis(6);
/// A job ends with the gossip batch that reaches either size.
const MAX_JOB_SIGNATURES: usize = 4096;
const MAX_JOB_BYTES: usize = 2 << 20;
/// This many jobs of at least half that size may be started however few threads there are.
const MIN_JOB_LIMIT: usize = 4;
const MAX_ORIGIN_BYTES: usize = 32 << 20;
/// An origin may also hold no more than is left of this total, so that floods leave room for the others.
const MAX_SHARED_BYTES: usize = 128 << 20;
/// An origin may always hold this much.
const RESERVED_ORIGIN_BYTES: usize = 256 << 10;

struct HeldBatch {
    /// The result of `get_origin`. The index in `delivery` is valid only in the epoch of its batch.
    origin: ValidatorIndex,
    delivery: Delivery,
    /// The transactions of the batch that needed verification when it arrived.
    transactions: Vec<Transaction>,
    /// The work of `transactions`.
    work: u64,
    received_at: MonotonicTime,
    /// The committed height at `received_at`.
    height: Height,
}

type JobResults = Vec<Result<VerifiedTransaction, TransactionId>>;

struct Job {
    /// Each batch with its number of transactions in the job.
    batches: Vec<(HeldBatch, usize)>,
    /// No batch of this job or of a later one was released earlier.
    waiting_since: MonotonicTime,
    /// The committed height when the job started.
    height: Height,
    /// Set while the job waits for an earlier one, so that the pool receives each origin's batches in order.
    results: Option<JobResults>,
}

#[derive(Default)]
struct OriginQueue {
    /// The released batches, in their order.
    batches: VecDeque<HeldBatch>,
    /// The batches behind a missing one. They serve only reconstruction.
    unreleased: BTreeMap<Digest, HeldBatch>,
    /// The size of both kinds.
    byte_count: usize,
    /// Set while the origin has its share of the pool. `UnverifiedGossip::transaction_count` then omits `batches`.
    is_paused: bool,
}

impl OriginQueue {
    fn count_transactions(&self) -> usize {
        self.batches.iter().map(|batch| batch.transactions.len()).sum()
    }
}

#[derive(Default)]
pub(super) struct UnverifiedGossip {
    /// The work that all origins together may have outstanding. It is `None` before the first tick.
    total_window: Option<f64>,
    queues: BTreeMap<ValidatorIndex, OriginQueue>,
    byte_count: usize,
    /// The transactions of the released batches.
    transaction_count: usize,
    /// When `transaction_count` last stopped being 0.
    waiting_since: Option<MonotonicTime>,
    jobs: BTreeMap<u64, Job>,
    job_count: u64,
    /// Counts the transactions that needed verification.
    arrivals: DecayingSum<1200>,
}

impl UnverifiedGossip {
    /// The batch that `is_next` in the order of `origin` is not refused for the batches that wait for it.
    pub(super) fn has_capacity(&self, origin: ValidatorIndex, is_next: bool) -> bool {
        let limit =
            MAX_SHARED_BYTES.saturating_sub(self.byte_count).clamp(RESERVED_ORIGIN_BYTES, MAX_ORIGIN_BYTES);
        self.queues
            .get(&origin)
            .is_none_or(|queue| queue.byte_count < limit || is_next && queue.batches.is_empty())
    }

    /// A transaction that several origins gossip waits in each of their queues. Otherwise a flooding origin could
    /// delay it by sending a copy first.
    pub(super) fn hold_batch(
        &mut self,
        origin: ValidatorIndex,
        delivery: Delivery,
        transactions: Vec<Transaction>,
        work: u64,
        mempool: &mut Mempool,
        now: MonotonicTime,
    ) {
        transactions.iter().for_each(|transaction| mempool.store.hold_unverified(transaction));
        if transactions.is_empty() {
            return;
        }
        self.arrivals.add_amount(transactions.len() as u64, now);
        let (queue, size) = (self.queues.entry(origin).or_default(), delivery.batch.get_size());
        queue.byte_count += size;
        self.byte_count += size;
        let (digest, height) = (delivery.digest, mempool.get_committed_height());
        queue
            .unreleased
            .insert(digest, HeldBatch { origin, delivery, transactions, work, received_at: now, height });
    }

    pub(super) fn release_batch(&mut self, origin: ValidatorIndex, digest: Digest, now: MonotonicTime) {
        if let Some(queue) = self.queues.get_mut(&origin)
            && let Some(batch) = queue.unreleased.remove(&digest)
        {
            if !queue.is_paused {
                self.transaction_count += batch.transactions.len();
                self.waiting_since.get_or_insert(now);
            }
            queue.batches.push_back(batch);
        }
    }

    pub(super) fn discard_batch(&mut self, origin: ValidatorIndex, digest: Digest, mempool: &mut Mempool) {
        if let Some(queue) = self.queues.get_mut(&origin)
            && let Some(batch) = queue.unreleased.remove(&digest)
        {
            let size = batch.delivery.batch.get_size();
            queue.byte_count -= size;
            self.byte_count -= size;
            batch
                .transactions
                .iter()
                .for_each(|transaction| mempool.store.release_unverified(&transaction.get_id()));
        }
    }

    pub(super) fn discard_unreleased(&mut self, mempool: &mut Mempool) {
        let batches = self.queues.values().flat_map(|queue| queue.unreleased.values());
        for (origin, digest) in Vec::from_iter(batches.map(|it| (it.origin, it.delivery.digest))) {
            self.discard_batch(origin, digest, mempool);
        }
    }

    /// Lets the paused origins use the room that commits have freed, or that a larger `total_window` gives.
    pub(super) fn resume_origins(&mut self, total_window: f64, now: MonotonicTime) {
        self.total_window = Some(total_window);
        for queue in self.queues.values_mut().filter(|queue| queue.is_paused) {
            queue.is_paused = false;
            self.transaction_count += queue.count_transactions();
            self.waiting_since.get_or_insert(now);
        }
    }

    pub(super) fn get_deadline(&self) -> Option<MonotonicTime> {
        Some(self.waiting_since.filter(|_| self.jobs.is_empty())? + JOB_DELAY)
    }

    /// Excludes the batches that wait for a missing one or for space in the pool.
    pub(super) fn get_oldest_arrival_time(&self) -> Option<MonotonicTime> {
        self.jobs.first_key_value().map(|(_, job)| job.waiting_since).or(self.waiting_since)
    }

    /// An upcoming proposer `is_eager`, because it can select only what it has verified.
    pub(super) fn start_jobs(&mut self, is_eager: bool, mempool: &mut Mempool, context: &mut IngressContext) {
        if self.waiting_since.is_none() {
            return;
        }
        let recent_count =
            self.arrivals.get_rate(context.now.monotonic) * PARALLEL_JOB_DURATION.as_secs_f64();
        let min_size = (recent_count as usize).clamp(
            PARALLEL_JOB_SIGNATURES[usize::from(context.config.has_vectorized_verifier)],
            MAX_JOB_SIGNATURES,
        );
        let thread_count = crate::count_gossip_threads(context.config.core_count);
        while self.transaction_count >= min_size.max(MAX_JOB_SIGNATURES / 2)
            && self.jobs.len() < thread_count.max(MIN_JOB_LIMIT)
            || self.transaction_count >= min_size && self.jobs.len() < thread_count
            || self.get_deadline().is_some_and(|deadline| is_eager || deadline <= context.now.monotonic)
        {
            let (mut batches, mut transactions) = (Vec::new(), Vec::new());
            let waiting_since = self.waiting_since.unwrap_or(context.now.monotonic);
            let idle_count = thread_count.saturating_sub(self.jobs.len()).max(1);
            let job_size = (self.transaction_count / idle_count).clamp(min_size, MAX_JOB_SIGNATURES);
            for mut batch in
                self.take_batches(job_size, mempool, context.get_committee().validators.get_count())
            {
                let mut remaining = std::mem::take(&mut batch.transactions);
                if batch.height != mempool.get_committed_height() {
                    remaining = mempool.filter_unverified(remaining);
                }
                batches.push((batch, remaining.len()));
                transactions.extend(remaining);
            }
            if !transactions.is_empty() {
                self.job_count += 1;
                self.jobs.insert(
                    self.job_count,
                    Job { batches, waiting_since, height: mempool.get_committed_height(), results: None },
                );
                context.metrics.verification_batches += 1;
                let source = TransactionSource::Gossip { job_number: self.job_count, is_urgent: is_eager };
                context.push_action(Action::VerifyTransactions { source, transactions });
            }
        }
    }

    /// Returns the work in the pool and in the jobs, indexed by origin. Trailing origins may be left out.
    fn sum_origin_works(&self, mempool: &Mempool) -> Vec<u64> {
        let mut works = mempool.get_origin_works().to_vec();
        for (batch, _) in self.jobs.values().flat_map(|job| &job.batches) {
            works.resize(works.len().max(batch.origin.to_usize() + 1), 0);
            works[batch.origin.to_usize()] += batch.work;
        }
        works
    }

    /// Serves the origins with the smallest backlogs first, so that a flood delays only itself. An origin is paused
    /// once its work exceeds both an equal share of the window and what all origins have left of two windows.
    /// One origin can thus have a whole window, as its credit allows, and all together fewer than three. It is also paused
    /// while it has its share of the pool's capacity.
    fn take_batches(&mut self, job_size: usize, mempool: &Mempool, validator_count: usize) -> Vec<HeldBatch> {
        let (origin_works, window) =
            (self.sum_origin_works(mempool), self.total_window.unwrap_or(f64::INFINITY));
        let mut total_work: u64 = origin_works.iter().sum();
        let (job_count, job_bytes) = (self.jobs.values().flat_map(|job| &job.batches))
            .fold((0, 0), |sum, (batch, count)| (sum.0 + count, sum.1 + batch.delivery.batch.get_size()));
        let mut queues: Vec<_> = self.queues.iter_mut().filter(|(_, queue)| !queue.is_paused).collect();
        queues.sort_by_key(|(_, queue)| queue.byte_count);
        let (mut batches, mut taken_count, mut taken_bytes) = (Vec::new(), 0, 0);
        for (origin, queue) in queues {
            let mut origin_work = origin_works.get(origin.to_usize()).copied().unwrap_or(0);
            while taken_count < job_size && taken_bytes < MAX_JOB_BYTES {
                let max_work = (window / validator_count as f64).max(2.0 * window - total_work as f64);
                let has_space = origin_work as f64 <= max_work
                    && mempool.has_gossip_space(*origin, job_count + taken_count, job_bytes + taken_bytes);
                let Some(batch) = queue.batches.pop_front_if(|_| has_space) else {
                    queue.is_paused = !queue.batches.is_empty();
                    self.transaction_count -= queue.count_transactions();
                    break;
                };
                origin_work += batch.work;
                total_work += batch.work;
                let size = batch.delivery.batch.get_size();
                queue.byte_count -= size;
                taken_bytes += size;
                taken_count += batch.transactions.len();
                batches.push(batch);
            }
        }
        self.queues.retain(|_, queue| queue.byte_count > 0);
        self.transaction_count -= taken_count;
        self.byte_count -= taken_bytes;
        self.waiting_since.take_if(|_| self.transaction_count == 0);
        batches
    }

    pub(super) fn finish_job(
        &mut self,
        job_number: u64,
        results: JobResults,
        mempool: &mut Mempool,
        context: &mut IngressContext,
    ) {
        self.jobs.entry(job_number).and_modify(|job| job.results = Some(results));
        while let Some(mut entry) = self.jobs.first_entry()
            && let Some(results) = entry.get_mut().results.take()
        {
            insert_batches(entry.remove(), results, mempool, context);
        }
    }
}

fn insert_batches(
    Job { batches, height, .. }: Job,
    results: JobResults,
    mempool: &mut Mempool,
    context: &mut IngressContext,
) {
    results
        .iter()
        .filter_map(|result| result.as_ref().err())
        .for_each(|id| mempool.store.release_unverified(id));
    let (mut remaining, mut arrivals) = (results.iter(), Vec::with_capacity(batches.len()));
    for (HeldBatch { origin, delivery, received_at, .. }, count) in batches {
        let valid_count = remaining.by_ref().take(count).flatten().count();
        if valid_count < count && delivery.batch.epoch == context.get_committee().epoch {
            quarantine_forger(delivery.find_forger(context.get_committee()), delivery.batch.origin, context);
        }
        let arrival = (origin, Now { monotonic: received_at, ..context.now });
        arrivals.push(std::iter::repeat_n(arrival, valid_count));
    }
    mempool.insert_gossip(
        results.into_iter().filter_map(Result::ok).collect(),
        arrivals.into_iter().flatten(),
        height,
    );
}
