//! Everything that handles single transactions before a block has them: admission, gossip, the pool and block building.
//!
//! It shares no mutable state with the rest of the engine. [`IngressWorker`] takes commands and sends reports, so a
//! driver can run it on another thread. This file has the two ways into the pool.

mod admission;
mod builder;
mod context;
mod messages;
#[cfg(test)]
mod tests;
mod unverified;
mod worker;

use std::time::Duration;

use jonquil_gossip::{Delivery, Gossip, GossipAction, GossipMessage, Membership};
use jonquil_mempool::{FundingList, Mempool};
use jonquil_types::{
    Height, MonotonicTime, SigningKey, Transaction, TransactionId, ValidatorIndex, VerifiedTransaction,
};

use self::admission::{Admission, Verdict};
use self::builder::GossipProgress;
pub(crate) use self::builder::{BlockRequest, BlockTemplate};
pub(crate) use self::context::{EpochSettings, IngressContext};
pub(crate) use self::messages::{ChainView, Command, Conditions, Report};
pub use self::messages::{IngressCommands, IngressReport, IngressStatus};
use self::unverified::UnverifiedGossip;
pub use self::worker::IngressWorker;
use crate::{Action, Message, Misbehavior, Submitter};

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

/// Returns whether a gossiped transaction is received. Fault tests use it to lose some.
pub type GossipFilter = Box<dyn FnMut(&Transaction) -> bool + Send>;

struct Ingress {
    mempool: Mempool,
    /// Signs only gossip batches, which have their own signature domain.
    key: SigningKey,
    gossip: Gossip,
    gossip_filter: Option<GossipFilter>,
    direct_batch_at: MonotonicTime,
    unverified: UnverifiedGossip,
    admission: Admission,
    /// The last height whose commit has returned its credit.
    refunded_height: Height,
}

/// Returns the time for which the total window holds the chain's capacity.
pub(crate) fn get_window_duration(block_interval: Duration) -> Duration {
    BASE_WINDOW_DURATION + block_interval * 2
}

/// Returns the number of blocks that can take what is admitted now without a backlog: the next one, and those that
/// are proposed until its commit returns the credit.
pub(crate) fn count_window_blocks(block_interval: Duration) -> f64 {
    1.0 + BASE_WINDOW_DURATION.div_duration_f64(block_interval).round()
}

/// Whether every validator must get `transaction` before the later ones of its origin.
fn needs_ordering(transaction: &Transaction, mempool: &Mempool, context: &IngressContext) -> bool {
    mempool.find_earliest_inclusion(transaction) <= context.now.wall + MAX_ORDERED_LEAD
}

/// Returns the origin under which the pool and `UnverifiedGossip` account for the transactions of `validator`. They
/// outlast an epoch, so they use the mesh index, which no change of the validator set passes to another key.
fn get_origin(validator: ValidatorIndex, context: &IngressContext) -> ValidatorIndex {
    context.get_peer_table().get_mesh_index(validator).expect("an origin is in the peer table")
}

/// `forger` has signed or sent a forged batch of `origin`.
fn quarantine_forger(forger: ValidatorIndex, origin: ValidatorIndex, context: &mut IngressContext) {
    let misbehavior = if forger == origin { Misbehavior::ForgedGossip } else { Misbehavior::ForgedRelay };
    context.send_report(Report::Misbehavior { origin: get_origin(forger, context), misbehavior });
}

fn start_gossip(mempool: &mut Mempool, key: &SigningKey, context: &IngressContext) -> Gossip {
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
    fn new(mut mempool: Mempool, key: SigningKey, context: &IngressContext) -> Self {
        Self {
            gossip: start_gossip(&mut mempool, &key, context),
            gossip_filter: None,
            direct_batch_at: MonotonicTime(0),
            refunded_height: mempool.get_committed_height(),
            mempool,
            key,
            unverified: UnverifiedGossip::default(),
            admission: Admission::new(context),
        }
    }

    fn get_gossip_progress(&self) -> GossipProgress {
        GossipProgress {
            direct_batch_at: self.direct_batch_at,
            unverified_since: self.unverified.get_oldest_arrival_time(),
        }
    }

    /// The receivers drop the gossip of the old epoch, so the new one starts with the own pending transactions.
    fn enter_epoch(&mut self, context: &IngressContext) {
        let old_gossip =
            std::mem::replace(&mut self.gossip, start_gossip(&mut self.mempool, &self.key, context));
        self.admission.enter_epoch(context);
        self.unverified.discard_unreleased(&mut self.mempool);
        for transaction in old_gossip.iter_recent_publications(context.now.monotonic) {
            if context.is_validator() && self.mempool.get_arrival_time(&transaction.get_id()).is_some() {
                self.gossip.publish_transaction(transaction.clone(), context.now);
            }
        }
    }

    fn publish_admitted(&mut self, context: &IngressContext) {
        self.admission
            .drain_unpublished()
            .for_each(|item| self.gossip.publish_transaction(item, context.now));
    }

    fn handle_submission(
        &mut self,
        token: u64,
        submitter: Submitter,
        transactions: Vec<Transaction>,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) {
        self.admission.handle_submission(
            token,
            submitter,
            transactions,
            &mut self.mempool,
            conditions,
            context,
        );
        self.publish_admitted(context);
    }

    fn handle_verified_submissions(
        &mut self,
        job_number: u64,
        verdicts: Vec<Verdict>,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) {
        self.admission.handle_verified_submissions(
            job_number,
            verdicts,
            &mut self.mempool,
            conditions,
            context,
        );
        self.publish_admitted(context);
    }

    fn insert_submissions(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
        funding: Option<FundingList>,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) {
        self.admission.insert_submissions(transactions, funding, &mut self.mempool, conditions, context);
        self.publish_admitted(context);
    }

    fn handle_gossip_message(
        &mut self,
        from: ValidatorIndex,
        message: GossipMessage,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) {
        let mut actions = Vec::new();
        if matches!(message, GossipMessage::Direct(_)) {
            self.direct_batch_at = context.now.monotonic;
        }
        self.gossip.handle_message(from, message, context.now, &context.view.reachable, &mut actions);
        self.perform_gossip_actions(actions, conditions, context);
    }

    fn get_next_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let removal_deadline = (self.refunded_height != self.mempool.get_committed_height()
            || self.mempool.may_have_expired())
        .then_some(now);
        [
            removal_deadline,
            self.gossip.get_next_deadline(),
            self.unverified.get_deadline(),
            self.admission.get_job_deadline(now),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    fn handle_timeout(&mut self, is_tick: bool, conditions: &Conditions, context: &mut IngressContext) {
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
            self.gossip.refund_relay_bytes(self.mempool.take_accepted_byte_count(), context.now.monotonic);
            self.gossip.settle_batches(|transaction| {
                self.mempool.get_arrival_time(&transaction.get_id()).is_some()
                    && needs_ordering(transaction, &self.mempool, context)
            });
        }
        if has_committed || is_tick {
            let now = context.now.monotonic;
            self.unverified.resume_origins(
                self.admission.credit.limit_window(conditions.total_window, conditions.space_window, now),
                now,
            );
            self.admission.serve_queue(has_committed, &self.mempool, conditions, context);
        } else if self.admission.get_job_deadline(context.now.monotonic) == Some(context.now.monotonic) {
            self.admission.start_signature_jobs(&self.mempool, conditions, context);
        }
        if self.gossip.get_next_deadline().is_some_and(|deadline| deadline <= context.now.monotonic) {
            let mut actions = Vec::new();
            self.gossip.handle_timeout(context.now, &context.view.reachable, &mut actions);
            self.mempool.set_unpublished_since(self.gossip.get_oldest_queue_time());
            self.perform_gossip_actions(actions, conditions, context);
        }
    }

    fn perform_gossip_actions(
        &mut self,
        actions: Vec<GossipAction>,
        conditions: &Conditions,
        context: &mut IngressContext,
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
    fn hold_delivery(&mut self, delivery: Delivery, conditions: &Conditions, context: &mut IngressContext) {
        let (origin, now) = (delivery.batch.origin, context.now.monotonic);
        let has_faulty_relay = delivery.sender != origin && context.is_quarantined(delivery.sender);
        if conditions.is_far_behind || has_faulty_relay || context.is_session_refused(origin) {
            return;
        }
        if !self
            .unverified
            .has_capacity(get_origin(origin, context), self.gossip.is_next_batch(&delivery.batch))
            || self.admission.credit.get_demand(origin, now) > conditions.max_work_rate * ORIGIN_RATE_SLACK
        {
            context.metrics.verification_dropped_txs += delivery.batch.transactions.len() as u64;
            return;
        }
        // Known transactions are no demand, because any relay can replay the batches that an origin has signed.
        let mut transactions = self.mempool.filter_unverified(delivery.batch.transactions.clone());
        let (work, space) = transactions
            .iter()
            .map(|it| self.mempool.rules.compute_charge(it))
            .fold((0, 0), |sum, charge| (sum.0 + charge.work, sum.1 + charge.space));
        self.admission.credit.record_demand(origin, work, transactions.len(), now);
        self.admission.credit.record_space(space, now);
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
    fn start_due_jobs(&mut self, is_upcoming_proposer: bool, context: &mut IngressContext) {
        self.mempool.set_unpublished_since(self.gossip.get_oldest_queue_time());
        self.unverified.start_jobs(is_upcoming_proposer, &mut self.mempool, context);
        if is_upcoming_proposer {
            self.mempool.prepare_selection(PREPARATION_STEP_COUNT);
        }
        self.mempool.record_certified_height(context.view.certified_height, context.now);
        if let Some(job) = self.mempool.poll_audit(context.now.monotonic) {
            context.push_action(Action::CheckFees(job));
        }
        self.mempool.store.publish_changes();
    }

    fn handle_verified_gossip(
        &mut self,
        job_number: u64,
        results: Vec<Result<VerifiedTransaction, TransactionId>>,
        context: &mut IngressContext,
    ) {
        self.unverified.finish_job(job_number, results, &mut self.mempool, context);
        self.mempool.store.publish_changes();
    }
}
