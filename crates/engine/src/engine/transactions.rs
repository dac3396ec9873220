//! Client submissions and gossip: the two ways into the mempool.

use jonquil_mempool::{GossipAction, GossipMessage, Inserted};
use jonquil_types::{NodePhase, TransactionId, ValidatorIndex, VerifiedTransaction};

use super::Engine;
use crate::{Action, Message, SubmissionError, TransactionSource};

impl Engine {
    pub(super) fn admit_submissions(&mut self, token: u64, transactions: Vec<VerifiedTransaction>) {
        let results = match self.get_phase() {
            NodePhase::Active => self.insert_submissions(transactions),
            NodePhase::Stalled => vec![Err(SubmissionError::ChainStalled); transactions.len()],
            NodePhase::Recovering | NodePhase::Syncing => {
                vec![Err(SubmissionError::NodeBehind); transactions.len()]
            }
        };
        self.actions.push(Action::Admitted { token, height: self.executed_height, results });
    }

    fn insert_submissions(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
    ) -> Vec<Result<Inserted, SubmissionError>> {
        let results = self.mempool.insert_transactions(transactions.clone(), self.own_index, self.now);
        for (transaction, _) in
            transactions.into_iter().zip(&results).filter(|item| *item.1 == Ok(Inserted::New))
        {
            if let Some(pending) = &mut self.pending_change {
                pending.record_publication(&transaction);
            }
            self.gossip.publish_transaction(transaction.into_inner(), self.now);
        }
        results.into_iter().map(|result| Ok(result?)).collect()
    }

    pub(super) fn handle_gossip_message(&mut self, from: ValidatorIndex, message: GossipMessage) {
        let mut actions = Vec::new();
        self.gossip.handle_message(from, message, self.now, self.peers.get_reachable(), &mut actions);
        self.perform_gossip_actions(actions);
    }

    pub(super) fn handle_gossip_timeout(&mut self) {
        let mut actions = Vec::new();
        self.gossip.handle_timeout(self.now, self.peers.get_reachable(), &mut actions);
        self.perform_gossip_actions(actions);
    }

    fn perform_gossip_actions(&mut self, actions: Vec<GossipAction>) {
        let is_far_behind = self.is_far_behind();
        for action in actions {
            match action {
                GossipAction::Send { to, message } => self.send_message(to, Message::Gossip(message)),
                GossipAction::Deliver { .. } if is_far_behind => {}
                GossipAction::Deliver { origin, transactions, .. } => {
                    let transactions = self.mempool.filter_unverified(transactions);
                    if !transactions.is_empty() {
                        let source = TransactionSource::Gossip { origin };
                        self.actions.push(Action::VerifyTransactions { source, transactions });
                    }
                }
            }
        }
    }

    pub(super) fn handle_verified_transactions(
        &mut self,
        source: TransactionSource,
        results: Vec<Result<VerifiedTransaction, TransactionId>>,
    ) {
        match source {
            TransactionSource::Gossip { origin } => {
                // A refused transaction is repaired from peers if a block includes it.
                self.mempool.insert_transactions(results.into_iter().flatten().collect(), origin, self.now);
            }
            TransactionSource::Repair { block_id } => {
                self.update_work_timer(block_id, |timer, now| _ = timer.end_job(now));
                self.call_propagator(|it, context| {
                    it.handle_verified_transactions(block_id, results, context)
                });
            }
        }
    }
}
