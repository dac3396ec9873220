//! Records each use of an application's key, and checks that the library signs nothing that the application has not asked for.

use std::collections::BTreeSet;

use jonquil_exchange::{Operation, Payload};
use jonquil_types::{Timestamp, Transaction};

use super::Context;
use super::history::ORDER_ID_STRIDE;
use crate::simulator::violation::{Checked, require};

#[derive(Default)]
pub(super) struct SigningLog {
    /// Those of the application and of the library.
    pub transactions: Vec<Transaction>,
    /// The `valid_from` of each submitted transaction.
    pub submitted_times: BTreeSet<Timestamp>,
    checked_count: usize,
}

fn decode_operation(transaction: &Transaction) -> Option<Operation> {
    let bytes = Some(transaction.get_payload()).filter(|_| !transaction.is_skip())?;
    Payload::from_bytes(bytes).ok().map(|payload| payload.operation)
}

impl SigningLog {
    /// Applications sign no batch, so each is the library's.
    pub fn check_new_signatures(&mut self, context: &mut Context<'_>) -> Checked {
        let start = std::mem::replace(&mut self.checked_count, self.transactions.len());
        for transaction in &self.transactions[start..] {
            let Some(Operation::Batch { items, .. }) = decode_operation(transaction) else { continue };
            for item in &items {
                let is_requested = self.is_leading_cancel(transaction, item);
                require!(
                    is_requested,
                    UnrequestedOperation,
                    "the library has signed {item:?} in {transaction:?}"
                );
                context.count_effect("leading cancels");
            }
        }
        Ok(())
    }

    fn iter_session(&self, transaction: &Transaction) -> impl Iterator<Item = (&Transaction, Operation)> {
        let same_session =
            self.transactions.iter().filter(|it| it.get_nonce_key() == transaction.get_nonce_key());
        same_session.filter_map(|it| Some((it, decode_operation(it)?)))
    }

    /// Whether `item` cancels the old ID of a renaming, before a cancel of that order whose window it does not outlast.
    fn is_leading_cancel(&self, transaction: &Transaction, item: &Operation) -> bool {
        let (Operation::Cancel { order_id: old_id, .. }, window) = (item, transaction.get_window()) else {
            return false;
        };
        let is_renaming = |(_, operation): (_, Operation)| matches!(operation, Operation::Replace { order_id, new_order_id, .. } if order_id == *old_id && new_order_id != order_id);
        let is_owner = |(owner, operation): (&Transaction, Operation)| {
            let cancels_order = |it: &Operation| matches!(it, Operation::Cancel { order_id, .. } if order_id > old_id && order_id / ORDER_ID_STRIDE == old_id / ORDER_ID_STRIDE);
            cancels_order(&operation)
                && window.valid_from < owner.get_window().valid_from
                && window.expires_at <= owner.get_window().expires_at
        };
        self.iter_session(transaction).any(is_renaming) && self.iter_session(transaction).any(is_owner)
    }
}
