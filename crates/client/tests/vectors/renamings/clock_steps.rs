//! Programs whose clock steps, so that their sessions execute in any interleaving. They reuse no ID, as the documents require.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jonquil_client::session::TrailingCancel;
use jonquil_exchange::{BatchMode, FailureReason, Operation, OrderId, Receipt, TimeInForce};
use rand::RngExt;

use super::{EXCESSIVE_QUANTITY, Run, build_cancel, list_cancelled_ids};

const TRANSACTION_COUNT: usize = 20;
/// The IDs that one order gets have one quotient by this number.
const ID_STRIDE: OrderId = 100;
/// No order has it, so its cancel aborts a batch.
const MISSING_ID: OrderId = 99;

#[derive(Default)]
struct Order {
    /// As the program has last signed it.
    order_id: OrderId,
    has_final_cancel: bool,
    /// A receipt has told the program that its cancel has removed or not found the order.
    must_end: bool,
    /// The program has submitted a cancel that cannot abort, or has been told that no order has the ID.
    may_end: bool,
}

#[derive(Default)]
struct Program {
    orders: Vec<Order>,
    /// The order of each signed transaction.
    order_indexes: Vec<usize>,
    /// The transactions that are neither executed nor dropped, by session.
    sessions: Vec<VecDeque<usize>>,
    receipts: BTreeMap<usize, Receipt>,
    trailing_cancels: Vec<TrailingCancel>,
}

impl Program {
    fn sign_operation(&mut self, run: &mut Run) {
        let index = run.rng.random_range(0..=self.orders.len().min(2)) + self.orders.len().saturating_sub(2);
        let quantity = if run.rng.random_ratio(1, 4) { EXCESSIVE_QUANTITY } else { 1 };
        let (index, operation) = match self.orders.get_mut(index).filter(|order| !order.has_final_cancel) {
            None => {
                let order_id = (self.orders.len() as u64 + 1) * ID_STRIDE;
                self.orders.push(Order { order_id, ..Order::default() });
                (self.orders.len() - 1, run.build_order(order_id, 1, TimeInForce::Gtc))
            }
            Some(order) => {
                let (order_id, mode) = (order.order_id, BatchMode::AllOrNothing);
                let choice = run.rng.random_range(0..8);
                order.order_id += u64::from((1..5).contains(&choice));
                order.has_final_cancel = choice > 5;
                order.may_end |= choice == 7;
                let operation = match choice {
                    0..5 => run.build_replacement(order_id, order.order_id, quantity),
                    5 => Operation::Batch {
                        mode,
                        items: vec![build_cancel(order_id), build_cancel(MISSING_ID)],
                    },
                    6 => Operation::Batch { mode, items: vec![build_cancel(order_id)] },
                    _ => build_cancel(order_id),
                };
                (index, operation)
            }
        };
        let signed_index = run.sign_operation(operation);
        let get_time = |index: usize| run.signed[index].window.valid_from;
        if signed_index == 0 || get_time(signed_index) <= get_time(signed_index - 1) {
            self.sessions.push(VecDeque::new());
        }
        self.sessions.last_mut().unwrap().push_back(signed_index);
        self.order_indexes.push(index);
        self.trailing_cancels.extend(run.signed[signed_index].missed.list_cancels(None));
    }

    fn deliver_receipt(&mut self, run: &mut Run, index: usize, receipt: &Receipt) {
        let (order, operation) = (&mut self.orders[self.order_indexes[index]], &run.signed[index].operation);
        let is_gone = match *receipt {
            Receipt::BatchAborted { item_index, .. } => item_index == 0,
            _ => receipt.get_failure_reason().is_none_or(|reason| reason == FailureReason::OrderNotFound),
        };
        let is_final = operation.is_removal() && operation.get_items().len() == 1;
        order.must_end |= is_gone && is_final;
        order.may_end |= is_gone && !matches!(operation, Operation::Place { .. });
        self.trailing_cancels.extend(run.deliver_receipt(index, receipt));
    }

    fn execute_trailing_cancel(&mut self, run: &mut Run) {
        let index = run.rng.random_range(0..self.trailing_cancels.len());
        let cancel = self.trailing_cancels.remove(index);
        for order_id in list_cancelled_ids(&cancel) {
            let may_end = self.orders[(order_id / ID_STRIDE) as usize - 1].may_end;
            run.require_condition(may_end, || format!("the library cancels the kept order {order_id}"));
        }
        run.execute_cancels(&[cancel]);
    }
}

pub(super) fn run_program(run: &mut Run) {
    let (mut program, start) = (Program::default(), run.now);
    let is_finished = |program: &Program| {
        program.order_indexes.len() == TRANSACTION_COUNT
            && program.sessions.iter().all(VecDeque::is_empty)
            && program.receipts.is_empty()
            && program.trailing_cancels.is_empty()
    };
    while !is_finished(&program) {
        let session_index = run.rng.random_range(0..program.sessions.len().max(1));
        match run.rng.random_range(0..12) {
            0..4 if run.signed.len() < TRANSACTION_COUNT => program.sign_operation(run),
            4 => {
                run.now = start
                    + Duration::from_millis(
                        12_001 * run.rng.random_range(0..3) + 10 * run.signed.len() as u64,
                    )
            }
            5..9 => {
                let index = program.sessions.get_mut(session_index).and_then(VecDeque::pop_front);
                let index = index.filter(|_| run.rng.random_ratio(3, 4));
                program.receipts.extend(index.map(|index| (index, run.execute_signed(index))));
            }
            9..11 => {
                if let Some((index, receipt)) = program.receipts.pop_last() {
                    program.deliver_receipt(run, index, &receipt);
                }
            }
            11 if !program.trailing_cancels.is_empty() => program.execute_trailing_cancel(run),
            _ => {}
        }
    }
    for order_id in run.list_orders().into_values() {
        let must_end = program.orders[(order_id / ID_STRIDE) as usize - 1].must_end;
        run.require_condition(!must_end, || format!("order {order_id} stays open"));
    }
}
