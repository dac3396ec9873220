//! The transactions that wait for signature verification: one queue for clients and one per origin.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use foldhash::quality::SeedableRandomState;
use jonquil_exchange::classify_payload;
use jonquil_rpc::{Admission, Refusal};
use jonquil_types::{Priority, Transaction, ValidatorIndex};
use tokio::sync::oneshot;

/// Signatures that a batch takes from submissions, and again from gossip. Larger batches gain
/// little (`journal/transaction-verifier.md`). The separate share keeps a flood of submissions from turning every block into a repair.
pub const BATCH_SIGNATURES: usize = 1024;
/// Charged on top of each transaction's size, so that the byte limits also bound the work.
const TRANSACTION_OVERHEAD_BYTES: usize = 256;
/// Further submissions are refused. The throttle normally keeps the queue far below this.
const MAX_SUBMISSION_BYTES: usize = 32 << 20;
/// Further gossip is dropped, except from an origin that is below an equal share of this limit.
const MAX_GOSSIP_BYTES: usize = 64 << 20;
/// An origin whose gossip has waited this long is not throttling its clients, as an honest one does.
const FLOOD_DELAY: Duration = Duration::from_millis(1500);
/// Once an origin's gossip has waited this long, its `High` transactions are verified first.
const URGENT_DELAY: Duration = Duration::from_millis(50);
/// Accounts that share a slot are treated as one, which only makes fewer transactions urgent.
const ACCOUNT_SLOT_COUNT: usize = 1 << 18;

pub enum Source {
    Client(oneshot::Sender<Admission>),
    Gossip(ValidatorIndex),
}

pub struct Job {
    pub source: Source,
    pub transactions: Vec<Transaction>,
    byte_count: usize,
    queued_at: Instant,
    /// Ascends in the order of arrival.
    number: u64,
}

#[derive(Default)]
struct JobQueue {
    /// Served first.
    urgent_jobs: VecDeque<Job>,
    jobs: VecDeque<Job>,
    byte_count: usize,
    transaction_count: usize,
    flow: Flow,
}

/// The transactions that entered and left one queue since the last `take_traffic`.
#[derive(Clone, Copy, Default)]
pub struct Flow {
    pub arrived_count: usize,
    pub served_count: usize,
}

/// Transaction counts of one sampling interval.
#[derive(Default)]
pub struct Traffic {
    /// From clients and from the origins that are not flooding.
    pub arrived_count: usize,
    pub submitted_count: usize,
    pub origins: Vec<Flow>,
}

pub struct Queues {
    submissions: JobQueue,
    /// By origin.
    gossip: Vec<JobQueue>,
    /// The origins that have jobs, in serving order.
    waiting_origins: VecDeque<usize>,
    gossip_bytes: usize,
    gossip_transaction_count: usize,
    job_count: u64,
    /// By the hash of an account: the number of the last job, not urgent, that has one of its transactions.
    last_job_numbers: Vec<u64>,
    hasher: SeedableRandomState,
}

impl Job {
    pub fn new(source: Source, transactions: Vec<Transaction>, queued_at: Instant) -> Self {
        let content_bytes: usize = transactions.iter().map(Transaction::get_size).sum();
        let byte_count = content_bytes + transactions.len().max(1) * TRANSACTION_OVERHEAD_BYTES;
        Self { source, transactions, byte_count, queued_at, number: 0 }
    }
}

impl JobQueue {
    fn push_job(&mut self, job: Job, is_urgent: bool) {
        self.byte_count += job.byte_count;
        self.transaction_count += job.transactions.len();
        self.flow.arrived_count += job.transactions.len();
        if is_urgent { &mut self.urgent_jobs } else { &mut self.jobs }.push_back(job);
    }

    fn pop_job(&mut self) -> Option<Job> {
        let job = self.urgent_jobs.pop_front().or_else(|| self.jobs.pop_front())?;
        self.byte_count -= job.byte_count;
        self.transaction_count -= job.transactions.len();
        self.flow.served_count += job.transactions.len();
        Some(job)
    }

    fn is_empty(&self) -> bool {
        self.urgent_jobs.is_empty() && self.jobs.is_empty()
    }

    fn is_late(&self, now: Instant) -> bool {
        self.jobs
            .front()
            .into_iter()
            .chain(self.urgent_jobs.front())
            .any(|job| now - job.queued_at > FLOOD_DELAY)
    }
}

impl Queues {
    pub fn new(validator_count: usize, hasher: SeedableRandomState) -> Self {
        Self {
            submissions: JobQueue::default(),
            gossip: (0..validator_count).map(|_| JobQueue::default()).collect(),
            waiting_origins: VecDeque::new(),
            gossip_bytes: 0,
            gossip_transaction_count: 0,
            job_count: 0,
            last_job_numbers: vec![0; ACCOUNT_SLOT_COUNT],
            hasher,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.submissions.is_empty() && self.waiting_origins.is_empty()
    }

    pub fn has_full_batch(&self) -> bool {
        self.submissions.transaction_count + self.gossip_transaction_count >= BATCH_SIGNATURES
    }

    /// Returns false if the queue of `job` is full, and drops it.
    pub fn push_job(&mut self, job: Job) -> bool {
        match job.source {
            Source::Client(reply) if self.submissions.byte_count >= MAX_SUBMISSION_BYTES => {
                let _ = reply.send(Admission::refuse_all(job.transactions.len(), Refusal::Overloaded));
                return false;
            }
            Source::Client(_) => self.submissions.push_job(job, false),
            Source::Gossip(origin) => {
                let share_bytes = MAX_GOSSIP_BYTES / self.gossip.len();
                // The validator set may have grown.
                self.gossip.resize_with(self.gossip.len().max(origin.to_usize() + 1), JobQueue::default);
                let queue = &self.gossip[origin.to_usize()];
                if self.gossip_bytes >= MAX_GOSSIP_BYTES && queue.byte_count >= share_bytes {
                    return false;
                }
                self.push_gossip_job(origin, job);
            }
        }
        true
    }

    /// In a backlog, a `High` transaction passes the origin's earlier jobs if none has one of its account.
    fn push_gossip_job(&mut self, origin: ValidatorIndex, Job { mut transactions, queued_at, .. }: Job) {
        let queue = &mut self.gossip[origin.to_usize()];
        if queue.is_empty() && !transactions.is_empty() {
            self.waiting_origins.push_back(origin.to_usize());
        }
        self.job_count += 1;
        let late_job = queue.jobs.front().filter(|job| queued_at - job.queued_at > URGENT_DELAY);
        let is_urgent = |transaction: &mut Transaction| {
            let index = self.hasher.hash_one(transaction.get_signer()) as usize % ACCOUNT_SLOT_COUNT;
            let is_urgent = late_job.is_some_and(|job| self.last_job_numbers[index] < job.number)
                && classify_payload(transaction.get_payload()) == Priority::High;
            if !is_urgent {
                self.last_job_numbers[index] = self.job_count;
            }
            is_urgent
        };
        let urgent: Vec<_> = transactions.extract_if(.., is_urgent).collect();
        for (items, is_urgent) in [(urgent, true), (transactions, false)] {
            if !items.is_empty() {
                let job =
                    Job { number: self.job_count, ..Job::new(Source::Gossip(origin), items, queued_at) };
                self.gossip_bytes += job.byte_count;
                self.gossip_transaction_count += job.transactions.len();
                queue.push_job(job, is_urgent);
            }
        }
    }

    fn pop_gossip_job(&mut self) -> Option<Job> {
        let origin = self.waiting_origins.pop_front()?;
        let job = self.gossip[origin].pop_job()?;
        if !self.gossip[origin].is_empty() {
            self.waiting_origins.push_back(origin);
        }
        self.gossip_bytes -= job.byte_count;
        self.gossip_transaction_count -= job.transactions.len();
        Some(job)
    }

    /// Takes submissions first, then gossip, one job per origin in turn.
    pub fn take_batch(&mut self) -> Vec<Job> {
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

    /// Leaves out late origins while they are at most a third, so that lying validators cannot cause
    /// refusals by flooding. If more are late, this node is the slow one.
    fn iter_counted_queues(&self, now: Instant) -> impl Iterator<Item = &JobQueue> {
        let is_slow = 3 * self.gossip.iter().filter(|queue| queue.is_late(now)).count() > self.gossip.len();
        self.gossip.iter().filter(move |queue| is_slow || !queue.is_late(now)).chain([&self.submissions])
    }

    pub fn count_backlog(&self, now: Instant) -> usize {
        self.iter_counted_queues(now).map(|queue| queue.transaction_count).sum()
    }

    /// Returns the traffic since the last call.
    pub fn take_traffic(&mut self, now: Instant) -> Traffic {
        let traffic = Traffic {
            arrived_count: self.iter_counted_queues(now).map(|queue| queue.flow.arrived_count).sum(),
            submitted_count: self.submissions.flow.arrived_count,
            origins: self.gossip.iter().map(|queue| queue.flow).collect(),
        };
        for queue in self.gossip.iter_mut().chain([&mut self.submissions]) {
            queue.flow = Flow::default();
        }
        traffic
    }
}

#[cfg(test)]
mod tests {
    use jonquil_exchange::{Operation, Payload};
    use jonquil_types::testing::{derive_account_key, sign_transaction};
    use jonquil_types::{ChainId, Timestamp};

    use super::*;

    #[test]
    fn cancel_passes_only_the_transactions_of_other_accounts() {
        let (mut queues, now) = (Queues::new(1, SeedableRandomState::fixed()), Instant::now());
        // Accounts with distinct slots, so that no collision changes the order.
        let mut slots = std::collections::BTreeSet::new();
        let get_slot = |account| queues.hasher.hash_one(derive_account_key(0, account).get_public_key());
        let accounts: Vec<_> = (0..)
            .filter(|account| slots.insert(get_slot(*account) as usize % ACCOUNT_SLOT_COUNT))
            .take(3)
            .collect();
        let cancel = Payload::from(Operation::Cancel { market: 0, order_id: 0 }).to_bytes();
        let mut nonces = 0..;
        for (delay, items) in [
            (Duration::ZERO, vec![(0, false)]),
            (2 * URGENT_DELAY, vec![(0, true), (1, true), (1, false), (1, true), (2, true)]),
        ] {
            let sign_item = |(account, is_cancel): (usize, bool)| {
                let payload = if is_cancel { &cancel[..] } else { b"" };
                sign_transaction(
                    ChainId::default(),
                    accounts[account],
                    nonces.next().unwrap(),
                    Timestamp(0),
                    payload,
                )
            };
            let transactions = items.into_iter().map(sign_item).collect();
            assert!(queues.push_job(Job::new(Source::Gossip(ValidatorIndex(0)), transactions, now + delay)));
        }
        let transactions = queues.take_batch().into_iter().flat_map(|job| job.transactions);
        assert_eq!(transactions.map(|item| item.get_nonce()).collect::<Vec<_>>(), [2, 5, 0, 1, 3, 4]);
        assert!(queues.is_empty());
    }

    #[test]
    fn flood_is_bounded_and_does_not_displace_another_origin() {
        let (mut queues, now) = (Queues::new(4, SeedableRandomState::fixed()), Instant::now());
        let flood = vec![sign_transaction(ChainId::default(), 0, 0, Timestamp(0), &[0; 4_000]); 100];
        let build_client = || Source::Client(oneshot::channel().0);
        let mut push_flood = |source| queues.push_job(Job::new(source, flood.clone(), now));
        assert_eq!((0..200).filter(|_| push_flood(Source::Gossip(ValidatorIndex(0)))).count(), 154);
        assert_eq!((0..200).filter(|_| push_flood(build_client())).count(), 77);
        let later = now + 2 * FLOOD_DELAY;
        assert!(queues.push_job(Job::new(Source::Gossip(ValidatorIndex(1)), flood[..1].to_vec(), later)));

        assert_eq!(queues.count_backlog(now), 15_400 + 7_700 + 1);
        assert_eq!(queues.count_backlog(later), 7_700 + 1);
        assert_eq!(queues.count_backlog(later + 2 * FLOOD_DELAY), 15_400 + 7_700 + 1);
        let get_origin =
            |job: Job| if let Source::Gossip(origin) = job.source { Some(origin.0) } else { None };
        let origins: Vec<_> = queues.take_batch().into_iter().map(get_origin).collect();
        let expected = [vec![None; 11], vec![Some(0), Some(1)], vec![Some(0); 10]];
        assert_eq!(origins, expected.concat());
    }
}
