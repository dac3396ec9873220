//! Checks the receipts, the open orders and the deadline of each application against the order in which it has signed.
//!
//! It compares true times, and never the `valid_from` of two transactions, which is the mechanism under test.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jonquil_exchange::{
    CancelDeadlineQuery, FailureReason, OpenOrdersQuery, Operation, OrderId, Payload, Query, Receipt,
};
use jonquil_state::State;
use jonquil_types::{Address, Timestamp, Transaction, TransactionId};

use crate::simulator::violation::{Checked, require};

/// A signing with the default window.
#[derive(Clone, Copy, Debug)]
pub(super) struct Signing {
    /// Counts the restarts of the application.
    pub process_number: u64,
    /// Counts the signings of the application.
    pub sequence_number: u64,
    pub true_time: Timestamp,
    /// Another process may take the signing as this much later, because of a fast clock.
    pub lead_margin: Duration,
    /// The same for earlier, because of a slow clock or a late block time.
    pub lag_margin: Duration,
    /// Whether it is in the default session, and was submitted at once.
    pub is_ordered: bool,
}

#[derive(Default)]
pub(super) struct OrderHistory {
    signings: BTreeMap<TransactionId, Signing>,
    accounts: BTreeMap<Address, Account>,
}

struct OpenOrder {
    placement: Signing,
    /// The placement, or the last successful replacement.
    last_write: Signing,
}

/// What the receipts imply. No other account trades with an application.
#[derive(Default)]
struct Account {
    orders: BTreeMap<OrderId, OpenOrder>,
    /// The last successful schedule-cancel.
    deadline_signing: Option<Signing>,
    deadline: Option<Timestamp>,
    is_deadline_applied: bool,
    /// The executed operations by order ID, where `None` stands for the deadline. Each states whether it is a cancel.
    operations: BTreeMap<Option<OrderId>, Vec<(Signing, bool)>>,
    /// The `sequence_number` of the last ordered payment of each process.
    last_payments: BTreeMap<u64, u64>,
}

pub(super) fn list_open_order_ids(state: &State, address: Address) -> BTreeSet<OrderId> {
    let query = OpenOrdersQuery { address, after_order_id: None, limit: u32::MAX };
    let page = query.read_state(state).expect("the reference state is well-formed");
    page.orders.iter().map(|order| order.order_id).collect()
}

impl Signing {
    fn is_before(&self, other: &Self) -> bool {
        if self.process_number == other.process_number {
            self.sequence_number < other.sequence_number
        } else {
            self.true_time + self.lead_margin + other.lag_margin < other.true_time
        }
    }
}

impl Account {
    fn check_operation(
        &mut self,
        operation: &Operation,
        signing: Signing,
        failure: Option<FailureReason>,
    ) -> Checked {
        let (subject, is_cancel) = match *operation {
            Operation::Place { order_id, .. } | Operation::Replace { order_id, .. } => {
                (Some(order_id), false)
            }
            Operation::Cancel { order_id, .. } => (Some(order_id), true),
            Operation::ScheduleCancel { .. } => (None, false),
            _ if signing.is_ordered => {
                let last = self.last_payments.insert(signing.process_number, signing.sequence_number);
                require!(last < Some(signing.sequence_number), PaymentOrder, "{signing:?} follows {last:?}");
                return Ok(());
            }
            _ => return Ok(()),
        };
        let earlier_operations = self.operations.entry(subject).or_default();
        let has_cause = earlier_operations.iter().any(|(other, _)| !other.is_before(&signing));
        let is_cancelled =
            earlier_operations.iter().any(|(it, is_cancel)| *is_cancel && signing.is_before(it));
        earlier_operations.push((signing, is_cancel));
        let is_voided = failure == Some(FailureReason::OrderVoided);
        require!(!is_voided || has_cause, FalseVoiding, "only earlier operations have voided {signing:?}");
        // A cancel ends the order that was placed before it, also if a later replacement has overtaken the cancel.
        let get_writer = |order: &OpenOrder| if is_cancel { order.placement } else { order.last_write };
        let writer =
            subject.map_or(self.deadline_signing, |order_id| self.orders.get(&order_id).map(get_writer));
        // The delayed cancel of another process removes a newer order by design.
        let is_exempt = |writer: &Signing| is_cancel && writer.process_number != signing.process_number;
        let undone = writer.filter(|it| failure.is_none() && signing.is_before(it) && !is_exempt(it));
        require!(undone.is_none(), OperationUndone, "{signing:?} has overridden {undone:?}");
        match (operation, subject) {
            (Operation::Cancel { order_id, .. }, _) => _ = self.orders.remove(order_id),
            _ if failure.is_some() => {}
            (_, Some(order_id)) => {
                require!(!is_cancelled, OrderOpenAfterCancel, "{signing:?} rests after a later cancel");
                let deadline = self.deadline.filter(|_| self.is_deadline_applied);
                let is_late = Some(signing.true_time + signing.lead_margin) < deadline;
                require!(!is_late, DeadlineMissed, "{signing:?} rests after the deadline {deadline:?}");
                let replaced =
                    self.orders.get(&order_id).filter(|_| matches!(operation, Operation::Replace { .. }));
                let placement = replaced.map_or(signing, |order| order.placement);
                self.orders.insert(order_id, OpenOrder { placement, last_write: signing });
            }
            (&Operation::ScheduleCancel { deadline }, None) => {
                (self.deadline_signing, self.deadline, self.is_deadline_applied) =
                    (Some(signing), deadline, false);
            }
            _ => unreachable!("only a schedule-cancel has no order ID"),
        }
        Ok(())
    }
}

impl OrderHistory {
    pub fn record_signing(&mut self, transaction: &Transaction, signing: Signing) -> Checked {
        let valid_from = transaction.get_window().valid_from;
        require!(valid_from <= signing.true_time, PostDatedWindow, "{signing:?} has {valid_from:?}");
        self.signings.insert(transaction.get_id(), signing);
        Ok(())
    }

    pub fn begin_block(&mut self, block_time: Timestamp) {
        for account in self.accounts.values_mut() {
            if !account.is_deadline_applied && account.deadline.is_some_and(|it| it <= block_time) {
                account.is_deadline_applied = true;
                account.orders.clear();
            }
        }
    }

    pub fn check_receipt(&mut self, transaction: &Transaction, receipt: &Receipt) -> Checked {
        let failure = receipt.get_failure_reason();
        let Some(signing) = self.signings.remove(&transaction.get_id()) else { return Ok(()) };
        if matches!(failure, Some(FailureReason::InsufficientFee | FailureReason::NoAccount)) {
            return Ok(());
        }
        let payload = Payload::from_bytes(transaction.get_payload()).expect("a signing has a valid payload");
        let account = self.accounts.entry(transaction.get_signer()).or_default();
        account.check_operation(&payload.operation, signing, failure)
    }

    /// `state` follows the last checked receipt.
    pub fn check_state(&self, state: &State) -> Checked {
        for (&address, account) in &self.accounts {
            let answer = CancelDeadlineQuery { address }.read_state(state);
            let deadline = answer.expect("the reference state is well-formed").deadline;
            require!(deadline == account.deadline, DeadlineMissed, "{address} has the deadline {deadline:?}");
            let open_ids = list_open_order_ids(state, address);
            let excess_id = open_ids.iter().find(|order_id| !account.orders.contains_key(order_id));
            require!(excess_id.is_none(), OrderOpenAfterCancel, "{address} has the order {excess_id:?}");
            let lost_id = account.orders.keys().find(|order_id| !open_ids.contains(order_id));
            require!(lost_id.is_none(), UnnamedOrderRemoved, "{address} lacks the order {lost_id:?}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use jonquil_exchange::{Side, TimeInForce};

    use super::*;
    use crate::simulator::ViolationKind::{self, OperationUndone};

    /// Each operation succeeds, in the order of `operations`, and has the `sequence_number` of its signing.
    fn find_violation(operations: &[(&Operation, u64)]) -> Option<ViolationKind> {
        let mut account = Account::default();
        let result = operations.iter().try_for_each(|&(operation, sequence_number)| {
            let signing = Signing {
                process_number: 0,
                sequence_number,
                true_time: Timestamp(0),
                lead_margin: Duration::ZERO,
                lag_margin: Duration::ZERO,
                is_ordered: false,
            };
            account.check_operation(operation, signing, None)
        });
        result.err().map(|violation| violation.kind)
    }

    #[test]
    fn overtaken_cancel_may_remove_only_an_order_that_was_placed_before_it() {
        let (side, time_in_force) = (Side::Buy, TimeInForce::Gtc);
        let place = &Operation::Place { market: 0, order_id: 1, side, price: 1, quantity: 1, time_in_force };
        let replacement = &Operation::build_replacement(0, 1, 1, 2);
        let cancel = &Operation::Cancel { market: 0, order_id: 1 };
        assert_eq!(find_violation(&[(place, 1), (replacement, 3), (cancel, 2)]), None);
        for operations in [
            &[(place, 2), (cancel, 1)][..],
            &[(place, 2), (replacement, 3), (cancel, 1)],
            &[(place, 1), (replacement, 3), (replacement, 2)],
        ] {
            assert_eq!(find_violation(operations), Some(OperationUndone));
        }
    }
}
