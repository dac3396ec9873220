//! The signature jobs of submissions. Several run at once, and each client's results leave in its order.
//!
//! One forged signature makes its whole job several times dearer. A client that has sent one is therefore *isolated*:
//! it shares one job at a time with other such clients, and nobody else waits for that job.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use jonquil_submission::ClientId;
use jonquil_types::{MonotonicTime, TokenBucket, Transaction, TransactionId, VerifiedTransaction};

use super::ticket::Ticket;
use crate::block_budget::TYPICAL_WORK;
use crate::ingress::IngressContext;
use crate::{Action, TransactionSource};

/// A larger job is hardly cheaper per signature, and takes longer.
const FULL_JOB_WORK: u64 = 2048 * TYPICAL_WORK;
const ISOLATED_JOB_WORK: u64 = 128 * TYPICAL_WORK;
const ISOLATION_DURATION: Duration = Duration::from_secs(5);
/// The mean time between jobs that are not full. Each job has the fixed cost of about 20 signatures.
const SMALL_JOB_INTERVAL: Duration = Duration::from_millis(3);
/// That time grows by a quarter per this many signatures of a job. Jobs so grow faster than the rate, and are full from about
/// 60,000 signatures per second.
const SIGNATURES_PER_QUARTER: u32 = 50;
/// So many of them may follow each other at once, so that a light load does not wait.
const SMALL_JOB_BURST: u32 = 8;
/// So many jobs of one signature count as one small job. They have no fixed cost, and a caller that awaits each answer
/// would otherwise get only one per interval.
const SINGLE_JOBS_PER_INTERVAL: u32 = 6;

pub(crate) type Verdict = Result<VerifiedTransaction, TransactionId>;

struct Job {
    number: u64,
    is_isolated: bool,
    tickets: Vec<Ticket>,
    verdicts: Option<Vec<Verdict>>,
}

/// A job that is being filled.
pub(super) struct JobDraft {
    is_isolated: bool,
    /// It begins as 0 if no such job may start now.
    free_work: u64,
    tickets: Vec<Ticket>,
    transactions: Vec<Transaction>,
}

pub(crate) struct SignatureJobs {
    /// Without the isolated job.
    max_running_count: usize,
    pub(crate) small_job_interval: Duration,
    small_job_budget: TokenBucket,
    /// In the order of their starts.
    jobs: VecDeque<Job>,
    next_number: u64,
    isolation_ends: HashMap<ClientId, MonotonicTime>,
}

impl JobDraft {
    pub(super) fn is_full(&self) -> bool {
        self.free_work == 0
    }

    pub(super) fn push_transaction(&mut self, ticket: Ticket, transaction: Transaction) {
        self.free_work = self.free_work.saturating_sub(ticket.charge.work);
        self.tickets.push(ticket);
        self.transactions.push(transaction);
    }
}

impl SignatureJobs {
    pub(crate) fn new(thread_count: usize) -> Self {
        Self {
            max_running_count: thread_count - 1,
            small_job_interval: SMALL_JOB_INTERVAL,
            small_job_budget: TokenBucket::default(),
            jobs: VecDeque::new(),
            next_number: 0,
            isolation_ends: HashMap::default(),
        }
    }

    pub(crate) fn is_isolated(&self, client: ClientId) -> bool {
        self.isolation_ends.contains_key(&client)
    }

    fn has_free_thread(&self) -> bool {
        self.jobs.iter().filter(|job| !job.is_isolated && job.verdicts.is_none()).count()
            < self.max_running_count
    }

    /// Counts the transactions of all jobs that `take_finished` has not returned.
    pub(super) fn count_transactions(&self) -> usize {
        self.jobs.iter().map(|job| job.tickets.len()).sum()
    }

    /// Returns when a job that is not full may start, or `None` if another must end first.
    pub(super) fn get_small_job_time(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let burst_debt = self.small_job_interval * (SMALL_JOB_BURST - 1);
        self.has_free_thread().then(|| now + self.small_job_budget.get_debt(now).saturating_sub(burst_debt))
    }

    /// `waiting_work` is that of the submissions that have credit and wait for a job.
    pub(super) fn draft_job(&self, waiting_work: u64, now: MonotonicTime) -> JobDraft {
        let may_start =
            self.get_small_job_time(now).is_some_and(|time| time <= now || waiting_work >= FULL_JOB_WORK);
        let free_work = if may_start { FULL_JOB_WORK } else { 0 };
        JobDraft { is_isolated: false, free_work, tickets: Vec::new(), transactions: Vec::new() }
    }

    pub(super) fn draft_isolated_job(&self) -> JobDraft {
        let free_work = if self.has_isolated_job() { 0 } else { ISOLATED_JOB_WORK };
        JobDraft { is_isolated: true, free_work, tickets: Vec::new(), transactions: Vec::new() }
    }

    pub(super) fn has_isolated_job(&self) -> bool {
        self.jobs.iter().any(|job| job.is_isolated)
    }

    /// Does nothing if `draft` is empty.
    pub(super) fn start_job(&mut self, draft: JobDraft, context: &mut IngressContext) {
        if draft.tickets.is_empty() {
            return;
        }
        if !draft.is_full() && !draft.is_isolated {
            let interval = match draft.tickets.len() as u32 {
                1 => self.small_job_interval / SINGLE_JOBS_PER_INTERVAL,
                count => self.small_job_interval * (4 + count / SIGNATURES_PER_QUARTER) / 4,
            };
            self.small_job_budget.add_cost(interval, context.now.monotonic);
        }
        let JobDraft { is_isolated, tickets, transactions, .. } = draft;
        self.next_number += 1;
        self.jobs.push_back(Job { number: self.next_number, is_isolated, tickets, verdicts: None });
        context.metrics.verification_batches += 1;
        let source = TransactionSource::Submission { job_number: self.next_number };
        context.push_action(Action::VerifyTransactions { source, transactions });
    }

    pub(super) fn finish_job(&mut self, number: u64, verdicts: Vec<Verdict>, now: MonotonicTime) {
        let Some(job) = self.jobs.iter_mut().find(|job| job.number == number) else { return };
        let forged = job.tickets.iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_err());
        self.isolation_ends.extend(forged.map(|(ticket, _)| (ticket.client, now + ISOLATION_DURATION)));
        job.verdicts = Some(verdicts);
    }

    /// Returns a finished job that overtakes no transaction of its own clients. An isolated job waits for all earlier
    /// ones, which may be from before the isolation.
    pub(super) fn take_finished(&mut self) -> Option<impl Iterator<Item = (Ticket, Verdict)> + use<>> {
        let candidates = [Some(0), self.jobs.iter().position(|job| !job.is_isolated)];
        let is_finished = |index: &usize| self.jobs.get(*index).is_some_and(|job| job.verdicts.is_some());
        let job = self.jobs.remove(candidates.into_iter().flatten().find(is_finished)?)?;
        Some(job.tickets.into_iter().zip(job.verdicts?))
    }

    /// A client in the isolated job stays isolated, because its next transactions would overtake that job.
    pub(super) fn end_isolations(&mut self, now: MonotonicTime) {
        let tickets = self.jobs.iter().filter(|job| job.is_isolated).flat_map(|job| &job.tickets);
        self.isolation_ends
            .retain(|client, end| *end > now || tickets.clone().any(|it| it.client == *client));
    }
}
