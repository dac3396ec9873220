//! Decides which transactions of this validator's clients enter the pool: calls in, and out come signature jobs, fee jobs,
//! one answer per call, and the transactions to gossip. `docs/overload.md` describes the policy.

mod calls;
mod credit;
mod holdings;
mod refused_sessions;
mod resends;
pub(super) mod signature_jobs;
mod submissions;
mod ticket;

use std::collections::VecDeque;

use jonquil_submission::{ClientId, FairQueue, PostDatedShares};
use jonquil_types::{Address, Transaction};

use self::calls::OpenCalls;
use self::credit::Credit;
use self::refused_sessions::RefusedSessions;
use self::resends::Resends;
use self::signature_jobs::SignatureJobs;
pub(super) use self::signature_jobs::Verdict;
use self::ticket::{Submission, Ticket};
use super::IngressContext;
use crate::block_budget::TYPICAL_WORK;

pub(super) struct Admission {
    pub(super) credit: Credit,
    pub(super) calls: OpenCalls,
    /// The submissions that wait for credit and a signature job, by signer and weighted by work.
    queue: FairQueue<Address, Submission>,
    /// The flows of `queue` that have grown since the last grant of credit. The turn of a flow without credit blocks its client.
    grown_flows: Vec<(ClientId, Address)>,
    /// Whether the next submission has credit, and lacks only the job.
    awaits_verifier: bool,
    refused_sessions: RefusedSessions,
    post_dated_shares: PostDatedShares,
    pub(super) signature_jobs: SignatureJobs,
    /// The submissions in fee jobs.
    verified: VecDeque<Ticket>,
    pub(super) resends: Resends,
    unpublished: Vec<Transaction>,
    /// Multiplies the limits of `queue` and of the jobs.
    capacity_factor: usize,
}

impl Admission {
    pub(super) fn new(context: &IngressContext) -> Self {
        let validator_count = context.get_committee().validators.get_count();
        Self {
            credit: Credit::new(context.get_topology_index(), validator_count, context.get_seed()),
            calls: OpenCalls::default(),
            queue: FairQueue::new(TYPICAL_WORK),
            grown_flows: Vec::new(),
            awaits_verifier: false,
            refused_sessions: RefusedSessions::default(),
            post_dated_shares: PostDatedShares::default(),
            signature_jobs: SignatureJobs::new(crate::count_submission_threads(context.config.core_count)),
            verified: VecDeque::new(),
            resends: Resends::default(),
            unpublished: Vec::new(),
            capacity_factor: crate::compute_capacity_factor(context.config.core_count),
        }
    }

    pub(super) fn enter_epoch(&mut self, context: &IngressContext) {
        self.credit.enter_epoch(context.get_topology_index(), context.get_committee().validators.get_count());
    }

    /// Yields the transactions to gossip, in their order.
    pub(super) fn drain_unpublished(&mut self) -> impl Iterator<Item = Transaction> {
        self.unpublished.drain(..)
    }
}
