//! Validators that try to get honest proposers skipped, by making their blocks late or incomplete.

use jonquil_engine::Message;
use jonquil_gossip::GossipMessage;
use jonquil_propagation::{FragmentReply, PropagationMessage};
use jonquil_types::{Round, Transaction, ValidatorIndex};

use super::forging::{Bodies, Draft, Forgery};
use super::{ByzantineEngine, Outgoing};

/// The transactions per tick that `Behavior::HiddenGossip` hides from its targets.
const HIDDEN_TRANSACTION_COUNT: usize = 40;

impl ByzantineEngine {
    /// Returns every third honest validator, or all the others. Delays of all proposers would only raise the median.
    fn list_honest_validators(&self, is_target: bool) -> Vec<ValidatorIndex> {
        let validators = self.honest_validators.iter().enumerate();
        validators.filter(|(rank, _)| (rank % 3 == 0) == is_target).map(|(_, index)| *index).collect()
    }

    fn send_batch(&mut self, to: Vec<ValidatorIndex>, transactions: Vec<Transaction>) {
        let message = Message::Gossip(GossipMessage::Reply(vec![self.sign_batch(transactions)]));
        self.inject_message(Outgoing::new(to, message));
    }

    pub(super) fn send_private_gossip(&mut self) {
        for target in self.list_honest_validators(true) {
            let transaction = self.generate_transaction(self.now.wall);
            self.send_batch(vec![target], vec![transaction]);
        }
    }

    pub(super) fn send_hidden_gossip(&mut self) {
        let transactions =
            (0..HIDDEN_TRANSACTION_COUNT).map(|_| self.generate_transaction(self.now.wall)).collect();
        self.send_batch(
            [self.list_honest_validators(false), self.accomplices.clone()].concat(),
            transactions,
        );
    }

    /// Adds a transaction that only the group of the next proposer lacks.
    pub(super) fn forge_selective_block(&mut self, mut draft: Draft) -> Option<Forgery> {
        let target = self.engine.get_schedule(draft.position.height + 1)?.get_proposer(Round(0));
        let mut recipients = self.honest_validators.clone();
        recipients.retain(|peer| !self.is_honest(target) || !self.topology.get_group(target).contains(peer));
        let transaction = self.generate_transaction(draft.position.time);
        self.send_batch([recipients, self.accomplices.clone()].concat(), vec![transaction.clone()]);
        draft.transactions.push(transaction);
        Some(Forgery { bodies: Bodies::Withheld, ..self.build_forgery(draft) })
    }

    /// Replaces the content of a repair reply with a promise to send it.
    pub(super) fn defer_repair(&self, message: &mut PropagationMessage) {
        if let PropagationMessage::RepairReply { fragments, .. } = message {
            for reply in fragments {
                *reply = FragmentReply { index: reply.index, is_deferred: true, ..FragmentReply::default() };
            }
            self.record_fault();
        }
    }
}
