//! A client's transaction on its way into the pool.

use jonquil_mempool::Charge;
use jonquil_submission::ClientId;
use jonquil_types::{MonotonicTime, Transaction};

use super::holdings::CreditKind;

/// Identifies the result that a submission is waiting for, and what it is charged.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    pub(super) call_number: u64,
    pub(super) index: usize,
    pub(super) client: ClientId,
    pub(super) charge: Charge,
    pub(super) credit_kind: CreditKind,

    /// The previous transaction of the call is its predecessor, and may need its fee.
    pub(super) follows_dependent: bool,
}

pub(super) struct Submission {
    pub(super) ticket: Ticket,
    pub(super) transaction: Transaction,
    /// The skip that `transaction` needs. It stays directly before it in each stage.
    pub(super) skip: Option<Box<(Ticket, Transaction)>>,
    pub(super) arrived_at: MonotonicTime,
}

impl Submission {
    pub(super) fn get_work(&self) -> u64 {
        self.ticket.charge.work + self.skip.as_ref().map_or(0, |skip| skip.0.charge.work)
    }

    /// Yields the skip, if any, and then the transaction.
    pub(super) fn into_items(self) -> impl Iterator<Item = (Ticket, Transaction)> {
        self.skip.map(|skip| *skip).into_iter().chain([(self.ticket, self.transaction)])
    }
}
