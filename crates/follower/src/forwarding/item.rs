//! The unit of forwarding. A validator admits a skip only directly before its successor, so the two are sent, retried
//! and resent together, and share the successor's result.

use jonquil_exchange::decode_payload;
use jonquil_rpc::SUBMISSION_OVERHEAD_BYTES;
use jonquil_submission::ClientId;
use jonquil_types::{Timestamp, Transaction, TransactionId};

use crate::wire::ForwardedTransaction;

/// A transaction with what its submitter has attached. The signatures are verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Item {
    pub transaction: Transaction,
    pub client: ClientId,

    pub skip: Option<Transaction>,
    /// In a resend, copies of the unconfirmed removals directly before it, with their skips. They may lack the fee.
    pub removals: Vec<Transaction>,
}

/// The IDs of an item's members. The attachments decide the result, so a submission must not share the delivery of
/// one with other attachments.
pub(super) type DeliveryKey = (TransactionId, Option<TransactionId>);

fn get_charged_size(transaction: &Transaction) -> usize {
    transaction.get_size() + SUBMISSION_OVERHEAD_BYTES
}

impl From<Transaction> for Item {
    fn from(transaction: Transaction) -> Self {
        Self { transaction, client: ClientId::default(), skip: None, removals: Vec::new() }
    }
}

impl Item {
    pub fn get_key(&self) -> DeliveryKey {
        (self.transaction.get_id(), self.skip.as_ref().map(Transaction::get_id))
    }

    pub fn get_charged_size(&self) -> usize {
        get_charged_size(&self.transaction)
            + self.removals.iter().chain(&self.skip).map(get_charged_size).sum::<usize>()
    }

    pub fn count_transactions(&self) -> usize {
        1 + usize::from(self.skip.is_some()) + self.removals.len()
    }

    /// Returns the floor that the session must reach before the item can execute.
    pub fn get_required_floor(&self) -> Option<Timestamp> {
        self.skip.as_ref().unwrap_or(&self.transaction).get_after()
    }

    /// Whether the item is a removal that, if it cannot pay, an upstream admits only in one call with `next`.
    pub fn may_depend_on(&self, next: &Self) -> bool {
        self.transaction.is_predecessor_of(next.skip.as_ref().unwrap_or(&next.transaction))
            && decode_payload(self.transaction.get_payload())
                .is_ok_and(|payload| payload.operation.is_removal())
    }

    /// Whether an honest upstream can answer `PredecessorMissing`.
    pub fn has_predecessor(&self) -> bool {
        self.get_required_floor().is_some()
    }

    pub fn iter_wire_items(&self) -> impl Iterator<Item = ForwardedTransaction> {
        let dependents = self.removals.iter().chain(&self.skip).map(|it| (it.clone(), self.client));
        dependents.chain([(self.transaction.clone(), self.client)])
    }
}
