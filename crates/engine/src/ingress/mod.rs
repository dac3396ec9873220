//! Client submissions and gossip: the two ways into the mempool.

use jonquil_gossip::{Gossip, GossipAction, GossipMessage};
use jonquil_mempool::{FundingList, Inserted, Mempool};
use jonquil_types::{
    Counters, MonotonicTime, Transaction, TransactionId, ValidatorIndex, VerifiedTransaction,
};

use crate::context::Context;
use crate::{Action, Message, SubmissionError, TransactionSource};

/// Committed transactions that leave the mempool per `Event::Timeout`, between which votes are handled.
const REMOVAL_STEP_COUNT: usize = 1024;
/// Further transactions are not published again in the next epoch; their clients resend them.
const MAX_REPUBLISHED_TRANSACTIONS: usize = 16_384;

pub(crate) struct Ingress {
    mempool: Mempool,
    gossip: Gossip,
    /// What was published since a validator change arrived. The end of the epoch loses the gossip in progress.
    late_publications: Option<Vec<Transaction>>,
}

fn start_gossip(mempool: &mut Mempool, context: &Context) -> Gossip {
    let (config, topology) = (context.config.gossip.clone(), context.get_topology().clone());
    mempool.set_local_origin(context.get_own_index(), config.tick);
    Gossip::new(config, topology, context.get_topology_index(), context.get_seed(), context.now)
}

impl Ingress {
    pub(crate) fn new(mut mempool: Mempool, context: &Context) -> Self {
        Self { gossip: start_gossip(&mut mempool, context), mempool, late_publications: None }
    }

    pub(crate) fn get_mempool(&self) -> &Mempool {
        &self.mempool
    }

    pub(crate) fn get_mempool_mut(&mut self) -> &mut Mempool {
        &mut self.mempool
    }

    pub(crate) fn prepare_epoch_end(&mut self) {
        self.late_publications.get_or_insert_default();
    }

    pub(crate) fn enter_epoch(&mut self, context: &Context) {
        self.gossip = start_gossip(&mut self.mempool, context);
        for transaction in self.late_publications.take().into_iter().flatten() {
            if context.is_validator() && self.mempool.get_arrival_time(&transaction.get_id()).is_some() {
                self.gossip.publish_transaction(transaction, context.now);
            }
        }
    }

    /// `funding` is `None` on a chain without a fee.
    pub(crate) fn insert_submissions(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
        funding: Option<FundingList>,
        context: &Context,
    ) -> Vec<Result<Inserted, SubmissionError>> {
        let (origin, now) = (context.get_own_index(), context.now);
        let results = match funding {
            Some(funding) => self.mempool.insert_funded(transactions.clone(), &funding, origin, now),
            None => self.mempool.insert_transactions(transactions.clone(), origin, now),
        };
        for (transaction, _) in
            transactions.into_iter().zip(&results).filter(|item| *item.1 == Ok(Inserted::New))
        {
            let transaction = transaction.into_inner();
            if let Some(publications) = &mut self.late_publications
                && publications.len() < MAX_REPUBLISHED_TRANSACTIONS
            {
                publications.push(transaction.clone());
            }
            self.gossip.publish_transaction(transaction, context.now);
        }
        results.into_iter().map(|result| Ok(result?)).collect()
    }

    /// A node that `is_far_behind` relays gossip but verifies none: it is committed before the node catches up.
    pub(crate) fn handle_gossip_message(
        &mut self,
        from: ValidatorIndex,
        message: GossipMessage,
        is_far_behind: bool,
        context: &mut Context,
    ) {
        let mut actions = Vec::new();
        self.gossip.handle_message(from, message, context.now, context.peers.get_reachable(), &mut actions);
        self.perform_gossip_actions(actions, is_far_behind, context);
    }

    pub(crate) fn get_next_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        if self.mempool.has_unfinished_commit() { Some(now) } else { self.gossip.get_next_deadline() }
    }

    pub(crate) fn handle_timeout(&mut self, is_far_behind: bool, context: &mut Context) {
        self.mempool.remove_committed(REMOVAL_STEP_COUNT);
        if self.gossip.get_next_deadline().is_some_and(|deadline| deadline <= context.now.monotonic) {
            let mut actions = Vec::new();
            self.gossip.handle_timeout(context.now, context.peers.get_reachable(), &mut actions);
            self.perform_gossip_actions(actions, is_far_behind, context);
        }
    }

    fn perform_gossip_actions(
        &mut self,
        actions: Vec<GossipAction>,
        is_far_behind: bool,
        context: &mut Context,
    ) {
        for action in actions {
            match action {
                GossipAction::Send { to, message } => context.send_message(to, Message::Gossip(message)),
                GossipAction::Deliver { .. } if is_far_behind => {}
                GossipAction::Deliver { origin, transactions, .. } => {
                    let transactions = self.mempool.filter_unverified(transactions);
                    if !transactions.is_empty() {
                        let source = TransactionSource::Gossip { origin };
                        context.push_action(Action::VerifyTransactions { source, transactions });
                    }
                }
            }
        }
    }

    pub(crate) fn handle_verified_gossip(
        &mut self,
        origin: ValidatorIndex,
        results: Vec<Result<VerifiedTransaction, TransactionId>>,
        context: &Context,
    ) {
        // A refused transaction is repaired from peers if a block includes it.
        self.mempool.insert_transactions(results.into_iter().flatten().collect(), origin, context.now);
    }

    pub(crate) fn start_due_audit(&mut self, context: &mut Context) {
        if let Some(job) = self.mempool.poll_audit(context.now.monotonic) {
            context.push_action(Action::CheckFees(job));
        }
    }

    /// Adds the counters of the current epoch.
    pub(crate) fn add_counters(&self, counters: &mut Counters) {
        self.gossip.add_counters(counters);
    }
}
