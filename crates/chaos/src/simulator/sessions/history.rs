//! Checks what applications were told, and what they have consented to, against the reference chain.

use std::collections::{BTreeMap, BTreeSet};

use jonquil_exchange::{Operation, Payload, Receipt};
use jonquil_types::{Address, Height, NonceKey, Timestamp, Transaction, TransactionId};

use super::orders::OrderHistory;
use super::{Context, is_removal};
use crate::simulator::violation::{Checked, require};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Confirmed(Height),
    Refused,
    Expired,
}

#[derive(Default)]
pub(super) struct History {
    checked_height: Height,
    /// The transactions that must never execute, with the outcome that has promised that.
    excluded: BTreeMap<TransactionId, Outcome>,
    /// A Byzantine node can refuse these and still propose them.
    byzantine_receipts: BTreeSet<TransactionId>,
    /// By session and `valid_from`, the transactions that the library has had no reason to abandon.
    retained: BTreeMap<(NonceKey, Timestamp), Transaction>,
    /// The removals of `retained` that were refused. The library may abandon one only without a successor.
    refused_removals: BTreeSet<(NonceKey, Timestamp)>,
    /// The executed transactions without a predecessor whose windows are open. Only the floor excludes their replay.
    pub replayable: Vec<Transaction>,
    paid_invoices: BTreeSet<(Address, Vec<u8>)>,
    pub orders: OrderHistory,
}

pub(super) fn get_position(transaction: &Transaction) -> (NonceKey, Timestamp) {
    (transaction.get_nonce_key(), transaction.get_window().valid_from)
}

impl History {
    pub fn record_byzantine_receiver(&mut self, transactions: &[Transaction]) {
        self.byzantine_receipts.extend(transactions.iter().map(Transaction::get_id));
    }

    pub fn has_byzantine_receiver(&self, id: TransactionId) -> bool {
        self.byzantine_receipts.contains(&id)
    }

    /// A refusal covers only the submissions before it.
    pub fn record_resubmission(&mut self, transaction: &Transaction) {
        if self.excluded.get(&transaction.get_id()) == Some(&Outcome::Refused) {
            self.excluded.remove(&transaction.get_id());
        }
    }

    /// Until [`Self::allow_abandonment`], no block may pass `transaction` within its window.
    pub fn require_retention(&mut self, transaction: &Transaction) {
        self.retained.insert(get_position(transaction), transaction.clone());
    }

    pub fn allow_abandonment(&mut self, transaction: &Transaction) {
        self.retained.remove(&get_position(transaction));
    }

    pub fn record_refusal(&mut self, transaction: &Transaction) {
        if is_removal(transaction) {
            self.refused_removals.insert(get_position(transaction));
        } else {
            self.allow_abandonment(transaction);
        }
    }

    /// Call it after each step of the library of `signer`. A successor does not count once `block_time`, which that library has
    /// verified, has ended it.
    pub fn allow_refused_removals(&mut self, signer: Address, block_time: Timestamp) {
        let has_ended =
            |it: &Transaction| it.get_signer() == signer && it.get_window().expires_at <= block_time;
        for position @ (session, _) in self.refused_removals.iter().rev() {
            let mut successors = self.retained.range(position..=&(*session, Timestamp(u64::MAX)));
            if successors.all(|(other, transaction)| other == position || has_ended(transaction)) {
                self.retained.remove(position);
            }
        }
        self.refused_removals.retain(|position| self.retained.contains_key(position));
    }

    fn check_execution(&self, id: TransactionId) -> Checked {
        let outcome =
            self.excluded.get(&id).filter(|it| **it == Outcome::Expired || !self.has_byzantine_receiver(id));
        require!(outcome.is_none(), WrongOutcome, "{id:?} has executed, and its outcome is {outcome:?}");
        Ok(())
    }

    fn check_inclusion(&mut self, transaction: &Transaction, receipt: &Receipt, time: Timestamp) -> Checked {
        let position @ (session, _) = get_position(transaction);
        self.check_execution(transaction.get_id())?;
        self.replayable.retain(|it| time < it.get_window().expires_at);
        self.replayable.extend(transaction.get_after().is_none().then(|| transaction.clone()));
        for (_, passed) in self.retained.extract_if((session, Timestamp(0))..=position, |_, _| true) {
            let is_allowed = passed == *transaction || passed.get_window().expires_at <= time;
            require!(is_allowed, SupersededWithoutConsent, "{transaction:?} supersedes {passed:?}");
        }
        if let Ok(Payload { operation: Operation::Transfer { .. }, memo, .. }) =
            Payload::from_bytes(transaction.get_payload())
            && receipt.get_failure_reason().is_none()
        {
            let is_new = self.paid_invoices.insert((transaction.get_signer(), memo));
            require!(is_new, DoublePayment, "{transaction:?} repeats a payment");
        }
        self.orders.check_receipt(transaction, receipt)
    }
}

impl Context<'_> {
    pub fn check_outcome(&mut self, id: TransactionId, outcome: Outcome) -> Checked {
        self.write_trace(format_args!("the outcome of {id:?} is {outcome:?}"));
        let inclusion_height = self.checker.get_inclusion_height(id);
        if let Outcome::Confirmed(height) = outcome {
            self.count_effect("Confirmed");
            require!(
                inclusion_height == Some(height),
                WrongOutcome,
                "{id:?} is at {inclusion_height:?}, and not at {height}"
            );
            return Ok(());
        }
        self.count_effect(&format!("{outcome:?}"));
        self.history.excluded.insert(id, outcome);
        inclusion_height.map_or(Ok(()), |_| self.history.check_execution(id))
    }

    pub fn check_new_blocks(&mut self) -> Checked {
        let previous_height = self.history.checked_height;
        while let Some(reference) = self.checker.get_block(self.history.checked_height + 1) {
            self.history.checked_height = reference.block.get_height();
            self.history.orders.begin_block(reference.block.get_header().time);
            let items =
                reference.block.get_transactions().iter().zip(reference.output.receipts.iter_receipts());
            for (transaction, receipt) in items.filter(|(transaction, _)| transaction.is_in_session()) {
                self.write_trace(format_args!(
                    "{transaction:?} is in block {}",
                    reference.block.get_height()
                ));
                self.count_effect(if transaction.is_skip() {
                    "committed skips"
                } else {
                    "committed transactions"
                });
                let receipt = Receipt::from_bytes(receipt).expect("the exchange has encoded the receipt");
                self.history.check_inclusion(transaction, &receipt, reference.block.get_header().time)?;
                if let Some(reason) = receipt.get_failure_reason() {
                    self.count_effect(&String::from(reason));
                }
            }
        }
        if self.history.checked_height == previous_height {
            return Ok(());
        }
        self.history.orders.check_state(self.checker.get_state())
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::derive_account_key;
    use jonquil_types::{ChainId, SessionPosition, ValidityWindow};

    use super::*;

    #[test]
    fn refused_cancel_is_required_until_the_verified_block_time_ends_its_successor() {
        let (key, mut history) = (derive_account_key(0, 0), History::default());
        let payload = Payload::from(Operation::Cancel { market: 0, order_id: 1 }).to_bytes();
        let [cancel, successor] = [(1, 100), (2, 50)].map(|(start, end)| {
            let window = ValidityWindow { valid_from: Timestamp(start), expires_at: Timestamp(end) };
            let position = SessionPosition { session_id: 1, after: None };
            Transaction::sign_in_session(&key, ChainId::default(), position, window, &payload).unwrap()
        });
        [&cancel, &successor].into_iter().for_each(|it| history.require_retention(it));
        history.record_refusal(&cancel);
        let (signer, other) = (key.get_public_key(), derive_account_key(0, 1).get_public_key());
        for (address, block_time, is_required) in [(signer, 49, true), (other, 50, true), (signer, 50, false)]
        {
            history.allow_refused_removals(address, Timestamp(block_time));
            assert_eq!(history.retained.contains_key(&get_position(&cancel)), is_required);
        }
    }
}
