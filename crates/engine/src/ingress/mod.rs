//! Client submissions and gossip: the two ways into the mempool. `docs/overload.md` describes the policy.

mod calls;
mod credit;
mod holdings;
mod refused_sessions;
mod resends;
mod signature_jobs;
mod submissions;
#[cfg(test)]
mod tests;
mod ticket;
mod unverified;

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_gossip::{Delivery, Gossip, GossipAction, GossipMessage, Membership, ProposalSlot};
use jonquil_mempool::Mempool;
use jonquil_submission::{ClientId, FairQueue, PostDatedShares};
use jonquil_types::{
    Address, Counters, Height, MonotonicTime, SigningKey, Transaction, TransactionId, ValidatorIndex,
    VerifiedTransaction,
};

use self::calls::OpenCalls;
use self::credit::Credit;
use self::refused_sessions::RefusedSessions;
use self::resends::Resends;
use self::signature_jobs::SignatureJobs;
use self::ticket::{Submission, Ticket};
use self::unverified::UnverifiedGossip;
use crate::block_budget::TYPICAL_WORK;
use crate::chain::Chain;
use crate::context::Context;
use crate::{Action, Message, Misbehavior, Refusal};

/// Committed or expired transactions that leave the mempool per `Event::Timeout`, between which votes are handled.
const REMOVAL_STEP_COUNT: usize = 1024;
/// Transactions that an upcoming proposer moves into or out of their account queues per event.
const PREPARATION_STEP_COUNT: usize = 512;
/// A little more than the time that gossip and the votes take across the longest links.
const BASE_WINDOW_DURATION: Duration = Duration::from_millis(400);
/// An origin's gossip is dropped above this multiple of `Conditions::max_work_rate`. Origins measure that rate
/// differently, and dropping honest gossip would cause repair.
const ORIGIN_RATE_SLACK: f64 = 4.0;
/// A transaction that becomes valid later than this holds back no gossip, because it could do so for minutes.
pub(crate) const MAX_ORDERED_LEAD: Duration = Duration::from_secs(4);
/// The least time from a proposal to its child, besides the delay between their proposers: a fee check and an fsync.
const MIN_HANDOVER_TIME: Duration = Duration::from_millis(8);
/// A batch leaves this much earlier than the median delay requires, for jitter and for its encoding and decoding.
const BATCH_MARGIN: Duration = Duration::from_millis(5);

/// Returns whether a gossiped transaction is received. Fault tests use it to lose some.
pub type GossipFilter = Box<dyn FnMut(&Transaction) -> bool + Send>;

/// What the other parts of the engine contribute to admission.
pub(crate) struct Conditions {
    pub(crate) height: Height,
    /// Set unless the node is active.
    pub(crate) refusal: Option<Refusal>,
    /// The work that all origins together may have outstanding.
    pub(crate) total_window: f64,
    /// Replaces it while the chain is saturated.
    pub(crate) saturated_window: f64,
    /// The block space that all origins together may have outstanding, in the units of `Charge::space`.
    pub(crate) space_window: f64,
    /// The work per second that the recent commits would justify on the fastest machine.
    pub(crate) max_work_rate: f64,
    /// Such a node relays gossip but keeps none: it is committed before the node catches up.
    pub(crate) is_far_behind: bool,
}

/// What a due proposal may wait for.
#[derive(Clone, Copy)]
pub(crate) struct GossipProgress {
    /// The arrival of the newest batch that was cut for a proposal of this validator.
    pub(crate) direct_batch_at: MonotonicTime,
    /// The arrival of the oldest gossip that is in a signature job or due for one.
    pub(crate) unverified_since: Option<MonotonicTime>,
}

pub(crate) struct Ingress {
    mempool: Mempool,
    /// Signs only gossip batches, which have their own signature domain.
    key: SigningKey,
    gossip: Gossip,
    gossip_filter: Option<GossipFilter>,
    direct_batch_at: MonotonicTime,
    unverified: UnverifiedGossip,
    credit: Credit,
    calls: OpenCalls,
    /// The submissions that wait for credit and a signature job, by signer and weighted by work.
    queue: FairQueue<Address, Submission>,
    /// The flows of `queue` that have grown since the last grant of credit. The turn of a flow without credit blocks its client.
    grown_flows: Vec<(ClientId, Address)>,
    /// Whether the next submission has credit, and lacks only the job.
    awaits_verifier: bool,
    refused_sessions: RefusedSessions,
    post_dated_shares: PostDatedShares,
    /// The last height whose commit has returned its credit.
    refunded_height: Height,
    signature_jobs: SignatureJobs,
    /// The submissions in fee jobs.
    verified: VecDeque<Ticket>,
    resends: Resends,
}

/// Returns the time for which the total window holds the chain's capacity.
pub(crate) fn get_window_duration(context: &Context) -> Duration {
    BASE_WINDOW_DURATION + context.block_interval * 2
}

/// Returns the number of blocks that can take what is admitted now without a backlog: the next one, and those that
/// are proposed until its commit returns the credit.
pub(crate) fn count_window_blocks(context: &Context) -> f64 {
    1.0 + BASE_WINDOW_DURATION.div_duration_f64(context.block_interval).round()
}

/// Whether every validator must get `transaction` before the later ones of its origin.
fn needs_ordering(transaction: &Transaction, mempool: &Mempool, context: &Context) -> bool {
    mempool.find_earliest_inclusion(transaction) <= context.now.wall + MAX_ORDERED_LEAD
}

/// Returns the origin under which the pool and `UnverifiedGossip` account for the transactions of `validator`. They
/// outlast an epoch, so they use the mesh index, which no change of the validator set passes to another key.
fn get_origin(validator: ValidatorIndex, context: &Context) -> ValidatorIndex {
    context.get_peer_table().get_mesh_index(validator).expect("an origin is in the peer table")
}

/// `forger` has signed or sent a forged batch of `origin`.
fn quarantine_forger(forger: ValidatorIndex, origin: ValidatorIndex, context: &mut Context) {
    let misbehavior = if forger == origin { Misbehavior::ForgedGossip } else { Misbehavior::ForgedRelay };
    context.quarantine_peer(forger, misbehavior);
}

fn start_gossip(mempool: &mut Mempool, key: &SigningKey, context: &Context) -> Gossip {
    let config = context.config.gossip.scale_tick(context.get_topology().get_validator_count());
    mempool.set_local_origin(get_origin(context.get_own_index(), context));
    let membership = Membership {
        committee: context.get_peer_table().get_committee().clone(),
        topology: context.get_topology().clone(),
        own_index: context.get_topology_index(),
    };
    Gossip::new(config, membership, key.clone(), context.get_seed())
}

impl Ingress {
    pub(crate) fn new(mut mempool: Mempool, key: SigningKey, context: &Context) -> Self {
        Self {
            gossip: start_gossip(&mut mempool, &key, context),
            gossip_filter: None,
            direct_batch_at: MonotonicTime(0),
            refunded_height: mempool.get_committed_height(),
            mempool,
            key,
            unverified: UnverifiedGossip::default(),
            credit: Credit::new(
                context.get_topology_index(),
                context.get_committee().validators.get_count(),
                context.get_seed(),
            ),
            calls: OpenCalls::default(),
            queue: FairQueue::new(TYPICAL_WORK),
            grown_flows: Vec::new(),
            awaits_verifier: false,
            refused_sessions: RefusedSessions::default(),
            post_dated_shares: PostDatedShares::default(),
            signature_jobs: SignatureJobs::new(crate::count_submission_threads(context.config.core_count)),
            verified: VecDeque::new(),
            resends: Resends::default(),
        }
    }

    pub(crate) fn get_mempool(&self) -> &Mempool {
        &self.mempool
    }

    pub(crate) fn get_mempool_mut(&mut self) -> &mut Mempool {
        &mut self.mempool
    }

    pub(crate) fn set_gossip_filter(&mut self, filter: GossipFilter) {
        self.gossip_filter = Some(filter);
    }

    /// A validator that is too slow to propose would also delay the gossip of its whole group.
    pub(crate) fn follow_election(&mut self, chain: &Chain, is_slow: &[bool]) {
        let pairs = chain.get_next_schedule().get_skipped().iter().zip(is_slow);
        self.gossip.avoid_relays(&Vec::from_iter(pairs.map(|(is_skipped, is_slow)| is_skipped | is_slow)));
    }

    /// Tells gossip when a batch must leave for each of the next proposals. A proposer that cannot have its parent
    /// by its slot gets a later batch.
    pub(crate) fn align_batches(&mut self, chain: &Chain, context: &Context) {
        let (delays, mut parent) = (&context.link_delays, context.get_newest_proposal());
        let slots = chain.iter_first_proposers().filter_map(|(height, proposer)| {
            let (index, mut time) = context.find_slot(height)?;
            let (_, parent_proposer, parent_time) = parent.filter(|it| it.0 < height)?;
            time =
                time.max(parent_time + delays.estimate_delay(parent_proposer, proposer) + MIN_HANDOVER_TIME);
            parent = Some((height, proposer, time));
            let lead_time =
                delays.get_round_trip(proposer) / 2 + context.config.mempool.min_age + BATCH_MARGIN;
            Some(ProposalSlot { index, proposer, send_deadline: time - lead_time })
        });
        self.gossip.set_proposal_slots(slots.collect(), context.block_interval, context.now);
    }

    pub(crate) fn get_gossip_progress(&self) -> GossipProgress {
        GossipProgress {
            direct_batch_at: self.direct_batch_at,
            unverified_since: self.unverified.get_oldest_arrival_time(),
        }
    }

    /// The receivers drop the gossip of the old epoch, so the new one starts with the own pending transactions.
    pub(crate) fn enter_epoch(&mut self, context: &Context) {
        let old_gossip =
            std::mem::replace(&mut self.gossip, start_gossip(&mut self.mempool, &self.key, context));
        self.credit.enter_epoch(context.get_topology_index(), context.get_committee().validators.get_count());
        self.unverified.discard_unreleased(&mut self.mempool);
        for transaction in old_gossip.iter_recent_publications(context.now.monotonic) {
            if context.is_validator() && self.mempool.get_arrival_time(&transaction.get_id()).is_some() {
                self.gossip.publish_transaction(transaction.clone(), context.now);
            }
        }
    }

    pub(crate) fn handle_gossip_message(
        &mut self,
        from: ValidatorIndex,
        message: GossipMessage,
        conditions: &Conditions,
        context: &mut Context,
    ) {
        let mut actions = Vec::new();
        if matches!(message, GossipMessage::Direct(_)) {
            self.direct_batch_at = context.now.monotonic;
        }
        self.gossip.handle_message(from, message, context.now, context.peers.get_reachable(), &mut actions);
        self.perform_gossip_actions(actions, conditions, context);
    }

    pub(crate) fn get_next_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let removal_deadline = (self.refunded_height != self.mempool.get_committed_height()
            || self.mempool.may_have_expired())
        .then_some(now);
        [
            removal_deadline,
            self.gossip.get_next_deadline(),
            self.unverified.get_deadline(),
            self.get_job_deadline(now),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub(crate) fn handle_timeout(&mut self, is_tick: bool, conditions: &Conditions, context: &mut Context) {
        if self.mempool.has_unfinished_commit() {
            self.mempool.remove_committed(REMOVAL_STEP_COUNT);
        } else if self.mempool.may_have_expired() {
            self.mempool.remove_expired(REMOVAL_STEP_COUNT);
        }
        // A selection or a fee check may have finished the removal before this call.
        let height = self.mempool.get_committed_height();
        let has_committed = !self.mempool.has_unfinished_commit()
            && std::mem::replace(&mut self.refunded_height, height) != height;
        if has_committed {
            self.resends.remove_finished(&self.mempool);
            self.gossip.refund_relay_bytes(self.mempool.take_accepted_byte_count(), context.now.monotonic);
            self.gossip.settle_batches(|transaction| {
                self.mempool.get_arrival_time(&transaction.get_id()).is_some()
                    && needs_ordering(transaction, &self.mempool, context)
            });
        }
        if has_committed || is_tick {
            let now = context.now.monotonic;
            self.unverified.resume_origins(
                self.credit.limit_window(conditions.total_window, conditions.space_window, now),
                now,
            );
            self.serve_queue(has_committed, conditions, context);
        } else if self.get_job_deadline(context.now.monotonic) == Some(context.now.monotonic) {
            self.start_signature_jobs(conditions, context);
        }
        if self.gossip.get_next_deadline().is_some_and(|deadline| deadline <= context.now.monotonic) {
            let mut actions = Vec::new();
            self.gossip.handle_timeout(context.now, context.peers.get_reachable(), &mut actions);
            self.mempool.set_unpublished_since(self.gossip.get_oldest_queue_time());
            self.perform_gossip_actions(actions, conditions, context);
        }
    }

    fn perform_gossip_actions(
        &mut self,
        actions: Vec<GossipAction>,
        conditions: &Conditions,
        context: &mut Context,
    ) {
        for action in actions {
            match action {
                GossipAction::Send { to, message } => context.send_message(to, Message::Gossip(message)),
                GossipAction::Deliver(delivery) => self.hold_delivery(delivery, conditions, context),
                GossipAction::Release { origin, digest } => {
                    self.unverified.release_batch(get_origin(origin, context), digest, context.now.monotonic)
                }
                GossipAction::Discard { origin, digest } => {
                    self.unverified.discard_batch(get_origin(origin, context), digest, &mut self.mempool)
                }
                GossipAction::ReportForgery { forger, origin } => quarantine_forger(forger, origin, context),
            }
        }
    }

    /// A batch that is dropped here counts as lost, so the later ones of its origin do not overtake it.
    fn hold_delivery(&mut self, delivery: Delivery, conditions: &Conditions, context: &mut Context) {
        let (origin, now) = (delivery.batch.origin, context.now.monotonic);
        let has_faulty_relay = delivery.sender != origin && context.is_quarantined(delivery.sender);
        if conditions.is_far_behind || has_faulty_relay || context.is_session_refused(origin) {
            return;
        }
        if !self
            .unverified
            .has_capacity(get_origin(origin, context), self.gossip.is_next_batch(&delivery.batch))
            || self.credit.get_demand(origin, now) > conditions.max_work_rate * ORIGIN_RATE_SLACK
        {
            context.metrics.verification_dropped_txs += delivery.batch.transactions.len() as u64;
            return;
        }
        // Known transactions are no demand, because any relay can replay the batches that an origin has signed.
        let mut transactions = self.mempool.filter_unverified(delivery.batch.transactions.clone());
        let (work, space) = transactions
            .iter()
            .map(|it| self.mempool.compute_charge(it))
            .fold((0, 0), |sum, charge| (sum.0 + charge.work, sum.1 + charge.space));
        self.credit.record_demand(origin, work, transactions.len(), now);
        self.credit.record_space(space, now);
        if let Some(filter) = &mut self.gossip_filter {
            transactions.retain(filter);
        }
        let mut actions = Vec::new();
        self.gossip.confirm_delivery(&delivery, now, &mut actions);
        self.unverified.hold_batch(
            get_origin(origin, context),
            delivery,
            transactions,
            work,
            &mut self.mempool,
            now,
        );
        self.perform_gossip_actions(actions, conditions, context);
    }

    /// Runs after each event.
    pub(crate) fn start_due_jobs(&mut self, is_upcoming_proposer: bool, context: &mut Context) {
        self.mempool.set_unpublished_since(self.gossip.get_oldest_queue_time());
        self.unverified.start_jobs(is_upcoming_proposer, &mut self.mempool, context);
        if is_upcoming_proposer {
            self.mempool.prepare_selection(PREPARATION_STEP_COUNT);
        }
        self.mempool.record_certified_height(context.get_certified_height(), context.now);
        if let Some(job) = self.mempool.poll_audit(context.now.monotonic) {
            context.push_action(Action::CheckFees(job));
        }
    }

    pub(crate) fn handle_verified_gossip(
        &mut self,
        job_number: u64,
        results: Vec<Result<VerifiedTransaction, TransactionId>>,
        context: &mut Context,
    ) {
        self.unverified.finish_job(job_number, results, &mut self.mempool, context);
    }

    /// Adds the counters of the current epoch.
    pub(crate) fn add_counters(&self, counters: &mut Counters) {
        self.gossip.add_counters(counters);
    }
}
