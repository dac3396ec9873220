//! Programs that draw every ID from a few. The oracle follows the signed items and their results, and knows no former ID.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jonquil_exchange::{BatchMode, FailureReason, Operation, OrderId, Payload, Receipt, TimeInForce};
use rand::RngExt;

use super::{EXCESSIVE_QUANTITY, Price, Run, build_cancel};

const MAX_ORDER_ID: OrderId = 5;
const TRANSACTION_COUNT: usize = 24;

/// An open order, with the IDs that replacements without an effect have given it.
struct Order {
    price: Price,
    order_id: OrderId,
    /// A cancel of one of these must remove it. The last is the newest.
    required_ids: Vec<OrderId>,
    /// A cancel of any other ID must spare it. It has those that the chain or the library may or may not know.
    allowed_ids: BTreeSet<OrderId>,
    /// A replacement of it has executed and failed, so the rules of aliases apply. Those keep only the newest ID.
    has_alias: bool,
    must_end: bool,
    may_end: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ItemResult {
    Dropped,
    /// Its batch has aborted.
    Undone,
    Failed,
    Succeeded,
}

#[derive(Default)]
struct Oracle(Vec<Order>);

impl Oracle {
    fn open_order(&mut self, order_id: OrderId, price: Price) -> &mut Order {
        let (required_ids, allowed_ids, has_alias, must_end, may_end) = Default::default();
        self.0.push_mut(Order { price, order_id, required_ids, allowed_ids, has_alias, must_end, may_end })
    }

    fn is_alias(&self, order_id: OrderId) -> bool {
        self.0.iter().any(|order| order.has_alias && order.allowed_ids.contains(&order_id))
    }

    /// Follows an item that gives `order_id` to an order. Only its success makes a later cancel mean that one alone.
    fn take_id(&mut self, order_id: OrderId, result: ItemResult) {
        for order in &mut self.0 {
            let is_newest = order.required_ids.last() == Some(&order_id);
            if is_newest && (result == ItemResult::Succeeded || order.has_alias) {
                order.required_ids.clear();
            } else if !is_newest {
                order.required_ids.retain(|id| *id != order_id);
            }
            if result == ItemResult::Succeeded {
                order.allowed_ids.remove(&order_id);
            }
        }
    }

    /// Known issue: the library cannot tell an order with a slow clock from one that follows the correction of a fast clock.
    fn reuse_with_slow_clock(&mut self, operation: &Operation) {
        for item in operation.get_items() {
            let order_id = match item {
                Operation::Place { order_id, .. } => order_id,
                Operation::Replace { order_id, new_order_id, .. } if order_id != new_order_id => new_order_id,
                _ => continue,
            };
            let has_id = |it: &&mut Order| it.order_id == *order_id || it.allowed_ids.contains(order_id);
            self.0.iter_mut().filter(has_id).for_each(|order| order.required_ids.clear());
        }
    }

    fn rename_orders(&mut self, order_id: OrderId, new_order_id: OrderId, result: ItemResult) {
        let is_ambiguous = result != ItemResult::Dropped && self.is_alias(order_id);
        for order in &mut self.0 {
            if order.order_id == order_id && order.has_alias && is_ambiguous {
                // The chain takes the replacement for that of the other order.
                order.required_ids.clear();
            } else if order.order_id == order_id || order.required_ids.contains(&order_id) {
                order.has_alias |= result != ItemResult::Dropped;
                // A caller that uses the old ID again knows that the earlier replacements have had no effect.
                let keeps_ids = !order.has_alias && order.order_id != order_id;
                order.required_ids.retain(|id| *id != new_order_id && keeps_ids);
                order.required_ids.push(new_order_id);
            } else if order.allowed_ids.contains(&order_id) {
                // The program continues an ID that it has given up, so the newest one is in doubt.
                order.required_ids.clear();
            }
            if order.order_id == order_id || order.allowed_ids.contains(&order_id) {
                order.allowed_ids.insert(new_order_id);
            }
        }
        // The chain cancels a third order with one alias.
        let has_id = |order: &&mut Order| order.allowed_ids.contains(&new_order_id);
        if result != ItemResult::Dropped && self.0.iter_mut().filter(has_id).count() > 2 {
            self.0.iter_mut().filter(has_id).for_each(|order| order.may_end = true);
        }
    }

    fn cancel_orders(&mut self, is_named: impl Fn(&OrderId) -> bool, later_items: &[Operation]) {
        for order in &mut self.0 {
            let replaces_order = |item: &Operation| matches!(item, Operation::Replace { order_id, .. } if *order_id == order.order_id);
            if later_items.iter().any(replaces_order) && order.allowed_ids.iter().any(&is_named) {
                order.required_ids.clear();
            }
            order.must_end |= is_named(&order.order_id) || order.required_ids.iter().any(&is_named);
            order.may_end |= is_named(&order.order_id) || order.allowed_ids.iter().any(&is_named);
        }
    }

    fn apply_item(&mut self, item: &Operation, result: ItemResult, later_items: &[Operation]) {
        let has_executed = matches!(result, ItemResult::Failed | ItemResult::Succeeded);
        match *item {
            Operation::Place { order_id, price, time_in_force, .. } => {
                self.take_id(order_id, result);
                if result == ItemResult::Succeeded && time_in_force.can_rest() {
                    self.open_order(order_id, price);
                }
            }
            Operation::Replace { order_id, new_order_id, price, .. } => {
                // The chain keeps the alias of a replaced order whose ID is another's alias.
                let is_ambiguous = self.is_alias(order_id);
                let mut inherited_ids = BTreeSet::new();
                if result == ItemResult::Succeeded {
                    let order = self.0.iter_mut().rfind(|order| order.order_id == order_id).unwrap();
                    (order.must_end, order.may_end) = (true, true);
                    inherited_ids.extend(order.allowed_ids.iter().filter(|_| is_ambiguous));
                }
                if order_id != new_order_id {
                    self.take_id(new_order_id, result);
                    self.rename_orders(order_id, new_order_id, result);
                } else if result != ItemResult::Dropped {
                    // It replaces the alias of each order that it names.
                    for order in self.0.iter_mut().filter(|order| order.has_alias) {
                        let is_named = order.order_id == order_id || order.allowed_ids.contains(&order_id);
                        order.required_ids.retain(|id| !is_named || *id == order_id);
                    }
                }
                if result == ItemResult::Succeeded {
                    let order = self.open_order(new_order_id, price);
                    (order.has_alias, order.allowed_ids) = (is_ambiguous, inherited_ids);
                }
            }
            Operation::Cancel { order_id, .. } if has_executed => {
                self.cancel_orders(|id| *id == order_id, later_items)
            }
            Operation::CancelAll { from_order_id, .. } if has_executed => {
                self.cancel_orders(|id| *id >= from_order_id, later_items)
            }
            _ => {}
        }
    }

    /// `receipt` is `None` if `operation` never executes.
    fn check_transaction(&mut self, run: &Run, operation: &Operation, receipt: Option<&Receipt>) {
        let items = operation.get_items();
        for (index, item) in items.iter().enumerate() {
            let result = match receipt {
                None => ItemResult::Dropped,
                Some(Receipt::BatchAborted { .. }) => ItemResult::Undone,
                Some(receipt) if receipt.get_results()[index].get_failure_reason().is_some() => {
                    ItemResult::Failed
                }
                Some(_) => ItemResult::Succeeded,
            };
            self.apply_item(item, result, &items[index + 1..]);
        }
        let open_orders = run.list_orders();
        for Order { price, order_id, must_end, may_end, .. } in &mut self.0 {
            let is_open = open_orders.contains_key(price);
            run.require_condition(!(is_open && *must_end), || {
                format!("order {order_id} at {price} stays open")
            });
            run.require_condition(is_open || *may_end, || format!("order {order_id} at {price} is removed"));
            *may_end = false;
        }
        self.0.retain(|order| open_orders.contains_key(&order.price));
    }
}

fn draw_item(run: &mut Run) -> Operation {
    let [order_id, other_id] = [(); 2].map(|()| run.rng.random_range(1..=MAX_ORDER_ID));
    let quantity = if run.rng.random_ratio(1, 5) { EXCESSIVE_QUANTITY } else { 1 };
    match run.rng.random_range(0..20) {
        0..6 => run.build_order(order_id, quantity, TimeInForce::Gtc),
        6 => run.build_order(order_id, quantity, TimeInForce::Ioc),
        7..15 => run.build_replacement(order_id, other_id, quantity),
        15..19 => build_cancel(order_id),
        _ => Operation::CancelAll { market: None, from_order_id: order_id.max(other_id) },
    }
}

fn draw_operation(run: &mut Run) -> Operation {
    let mode = match run.rng.random_range(0..8) {
        0 => BatchMode::PerItem,
        1 => BatchMode::AllOrNothing,
        _ => return draw_item(run),
    };
    Operation::Batch { mode, items: (0..run.rng.random_range(2..=3)).map(|_| draw_item(run)).collect() }
}

/// Another process cancels an order by its ID, and places its own with that ID.
fn reuse_in_other_process(run: &mut Run, oracle: &mut Oracle) {
    let order_id = run.rng.random_range(1..=MAX_ORDER_ID);
    // The library cannot know that a new ID is taken.
    if oracle.0.iter().any(|order| order.allowed_ids.contains(&order_id)) {
        return;
    }
    for operation in [build_cancel(order_id), run.build_order(order_id, 1, TimeInForce::Gtc)] {
        run.now = run.now + Duration::from_millis(10);
        run.trace.push(format!("another process: {operation:?}"));
        let window = jonquil_client::build_default_window(run.now);
        let receipt = run.execute_payload(&Payload::from(operation.clone()).to_bytes(), window);
        oracle.check_transaction(run, &operation, Some(&receipt));
    }
}

pub(super) fn run_program(run: &mut Run) {
    let (mut oracle, mut receipts, mut next_index) = (Oracle::default(), Vec::new(), 0);
    let mut refused_indexes = BTreeMap::new();
    while next_index < TRANSACTION_COUNT {
        match run.rng.random_range(0..10) {
            0..3 if run.signed.len() < TRANSACTION_COUNT => {
                // No node accepts what is signed with so wrong a clock.
                if run.signed.len() + 2 < TRANSACTION_COUNT && run.rng.random_ratio(1, 8) {
                    let (is_slow, step) = (run.rng.random_bool(0.5), Duration::from_secs(600));
                    // Known issue: with a slow clock, the library misses the orders of other processes since its last signing.
                    if is_slow {
                        let operation = draw_operation(run);
                        run.sign_operation(operation);
                    }
                    let (operation, now) = (draw_operation(run), run.now);
                    run.now = if is_slow { now - step } else { now + step };
                    refused_indexes.insert(run.sign_operation(operation), is_slow);
                    run.now = now;
                }
                let operation = draw_operation(run);
                run.sign_operation(operation);
            }
            3..7 if next_index < run.signed.len() => {
                let is_executed = run.rng.random_ratio(3, 5) && !refused_indexes.contains_key(&next_index);
                let receipt = is_executed.then(|| run.execute_signed(next_index));
                if refused_indexes.get(&next_index) == Some(&true) {
                    oracle.reuse_with_slow_clock(&run.signed[next_index].operation);
                }
                oracle.check_transaction(run, &run.signed[next_index].operation, receipt.as_ref());
                // A faulty proposer can include a transaction that cannot pay.
                let unpaid = run.rng.random_ratio(1, 4).then_some(FailureReason::InsufficientFee.into());
                receipts.extend(receipt.or(unpaid).map(|receipt| (next_index, receipt)));
                next_index += 1;
            }
            7..9 if !receipts.is_empty() => {
                let (index, receipt) = receipts.remove(run.rng.random_range(0..receipts.len()));
                run.deliver_receipt(index, &receipt);
            }
            9 if next_index == run.signed.len() && run.rng.random_ratio(1, 4) => {
                reuse_in_other_process(run, &mut oracle)
            }
            _ => {}
        }
    }
}
