//! Client submissions and gossip: the two ways into the mempool.

use jonquil_mempool::{GossipAction, GossipMessage, Inserted};
use jonquil_types::{NodePhase, TransactionId, ValidatorIndex, VerifiedTransaction};

use super::Engine;
use crate::{Action, Message, SubmissionError, TransactionSource};

/// Further behind than this, gossip is only relayed: its transactions commit before the node catches up.
const MAX_LAG_FOR_GOSSIP: u64 = 16;

impl Engine {
    pub(super) fn admit_submissions(&mut self, token: u64, transactions: Vec<VerifiedTransaction>) {
        let refusal = match self.get_phase() {
            NodePhase::Active => None,
            NodePhase::Stalled => Some(SubmissionError::ChainStalled),
            NodePhase::Recovering | NodePhase::Syncing => Some(SubmissionError::NodeBehind),
        };
        let admit_transaction = |transaction: VerifiedTransaction| {
            refusal.clone().map_or(Ok(()), Err)?;
            let inserted = self.mempool.insert_transaction(transaction.clone(), self.own_index, self.now)?;
            if matches!(inserted, Inserted::New) {
                self.gossip.publish_transaction(transaction.into_inner(), self.now);
            }
            Ok(inserted)
        };
        let results = transactions.into_iter().map(admit_transaction).collect();
        self.actions.push(Action::Admitted { token, height: self.executed_height, results });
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
        let is_far_behind = self.get_certified_height() > self.executed_height + MAX_LAG_FOR_GOSSIP;
        for action in actions {
            match action {
                GossipAction::Send { to, message } => self.send_message(to, Message::Gossip(message)),
                GossipAction::Deliver { .. } if is_far_behind => {}
                GossipAction::Deliver { origin, mut transactions, .. } => {
                    transactions.retain(|transaction| self.mempool.needs_verification(transaction));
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
                for transaction in results.into_iter().flatten() {
                    // A refused transaction is repaired from peers if a block includes it.
                    let _ = self.mempool.insert_transaction(transaction, origin, self.now);
                }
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
