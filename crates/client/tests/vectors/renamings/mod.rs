//! `renamings.json`: random programs that rename and cancel orders, on the real exchange.
//!
//! A node may drop or delay any transaction within the rule of sessions, and any receipt. That covers refusals, expiries,
//! resubmissions and faulty nodes, because the library bases no former ID or trailing cancel on anything else.

mod clock_steps;
mod reused_ids;
mod wrong_clocks;

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_api::Base64;
use jonquil_client::session::{
    FormerIds, MissedOrders, RecentOrders, Renamings, Signing, TrailingCancel, compute_capacity,
};
use jonquil_client::{SigningError, build_next_window};
use jonquil_exchange::{
    Exchange, FormerId, OpenOrdersQuery, Operation, OrderId, Payload, Query, Receipt, Side, TimeInForce,
    append_former_ids,
};
use jonquil_state::{State, execute_block};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{
    Ballot, Block, BlockId, BlockMetadata, BlockPosition, Certificate, ChainId, Round, RulesVersion,
    Timestamp, Transaction, ValidityWindow, Vote, encode_value,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::{START_TIME, build_state, get_address, read_vectors};

const ACCOUNT: u64 = 1;
/// `RENAMING_SEED_COUNT` replaces it, for each kind of program.
const SEED_COUNT: u64 = 1000;
const PUBLISHED_SEED_COUNT: u64 = 12;
/// An order with this quantity fails for its balance.
const EXCESSIVE_QUANTITY: u64 = 1 << 40;

/// Each place and replacement has its own price, which identifies its order.
type Price = u64;

struct Signed {
    operation: Operation,
    former_ids: Vec<FormerId>,
    window: ValidityWindow,
    payload: Vec<u8>,
    missed: MissedOrders,
}

/// One process with its library, and the chain.
struct Run {
    rng: ChaCha8Rng,
    now: Timestamp,
    last_price: Price,
    renamings: Renamings,
    recent_orders: RecentOrders,
    signed: Vec<Signed>,
    /// The calls of the library, with their results.
    steps: Vec<Value>,
    /// For the message of a failure.
    trace: Vec<String>,
    state: State,
    block_id: BlockId,
}

fn encode_cancel(cancel: &TrailingCancel) -> Vec<u8> {
    let mut payload = Payload::from(cancel.operation.clone()).to_bytes();
    append_former_ids(&mut payload, &cancel.former_ids);
    payload
}

/// Returns the former IDs of `cancel`, or the IDs of its items if it has none.
fn list_cancelled_ids(cancel: &TrailingCancel) -> Vec<OrderId> {
    let get_id = |item: &Operation| match item {
        Operation::Cancel { order_id, .. } => *order_id,
        _ => panic!("a trailing cancel has the item {item:?}"),
    };
    match cancel.former_ids.is_empty() {
        true => cancel.operation.get_items().iter().map(get_id).collect(),
        false => cancel.former_ids.iter().map(|former| former.order_id).collect(),
    }
}

fn describe_cancels(cancels: &[TrailingCancel]) -> Value {
    let describe_cancel = |cancel: &TrailingCancel| {
        let ids = Vec::from_iter(list_cancelled_ids(cancel).iter().map(OrderId::to_string));
        let bounds =
            String::from_iter(cancel.former_ids.iter().map(|it| format!(" <{}", it.signed_before.0)));
        format!("{}: {}{bounds}", cancel.window.valid_from.0, ids.join(" "))
    };
    json!(Vec::from_iter(cancels.iter().map(describe_cancel)))
}

fn build_cancel(order_id: OrderId) -> Operation {
    Operation::Cancel { market: 0, order_id }
}

impl Run {
    fn new(seed: u64) -> Self {
        let (renamings, recent_orders, signed, steps, trace, block_id) = Default::default();
        let (rng, state) = (ChaCha8Rng::seed_from_u64(seed), build_state(2));
        let now = START_TIME + Duration::from_secs(1000 * seed);
        Self { rng, now, last_price: 0, renamings, recent_orders, signed, steps, trace, state, block_id }
    }

    fn build_order(&mut self, order_id: OrderId, quantity: u64, time_in_force: TimeInForce) -> Operation {
        self.last_price += 1;
        Operation::Place {
            market: 0,
            order_id,
            side: Side::Buy,
            price: self.last_price,
            quantity,
            time_in_force,
        }
    }

    fn build_replacement(&mut self, order_id: OrderId, new_order_id: OrderId, quantity: u64) -> Operation {
        self.last_price += 1;
        Operation::Replace {
            market: 0,
            order_id,
            new_order_id,
            price: self.last_price,
            quantity,
            post_only: false,
        }
    }

    /// Returns the index of the transaction in `signed`.
    fn sign_operation(&mut self, operation: Operation) -> usize {
        self.try_sign_operation(operation)
            .unwrap_or_else(|error| panic!("{}\n{error}", self.trace.join("\n")))
    }

    fn try_sign_operation(&mut self, operation: Operation) -> Result<usize, SigningError> {
        self.now = self.now + Duration::from_millis(10);
        let last_valid_from = self.signed.last().map(|it| it.window.valid_from).unwrap_or_default();
        let (window, now) = (build_next_window(last_valid_from, self.now), self.now);
        let (valid_from, mut payload) = (window.valid_from, Payload::from(operation.clone()).to_bytes());
        let FormerIds { stated: former_ids, omitted } = self.renamings.record_signing(&Signing {
            operation: &operation,
            valid_from,
            now,
            ahead_orders: &self.recent_orders.list_ahead_orders(0, valid_from, now),
            time_before_step: self.recent_orders.get_time_before_step(valid_from),
            capacity: compute_capacity(payload.len()),
        })?;
        append_former_ids(&mut payload, &former_ids);
        let mut missed = self.recent_orders.record_operation(0, valid_from, &operation, &former_ids, now);
        missed.add_omitted_ids(valid_from, &omitted);
        let cancels = describe_cancels(&missed.list_cancels(None));
        self.steps
            .push(json!({"clock": now, "payload": Base64::from_bytes(&payload), "trailingCancels": cancels}));
        self.trace.push(format!(
            "sign {} at {}: {operation:?} {former_ids:?} {cancels}",
            self.signed.len(),
            valid_from.0
        ));
        self.signed.push(Signed { operation, former_ids, window, payload, missed });
        Ok(self.signed.len() - 1)
    }

    /// Returns the trailing cancels that follow from the receipt of the transaction at `index`.
    fn deliver_receipt(&mut self, index: usize, receipt: &Receipt) -> Vec<TrailingCancel> {
        let Signed { operation, former_ids, window, missed, .. } = &self.signed[index];
        self.renamings.record_receipt(window.valid_from, operation, former_ids, receipt);
        let cancels = missed.list_cancels(Some(receipt));
        // It has no links.
        let bytes = Base64::from_bytes(&encode_value(&(receipt, [0u8; 2])));
        self.steps
            .push(json!({"index": index, "receipt": bytes, "trailingCancels": describe_cancels(&cancels)}));
        self.trace.push(format!("receipt of {index}: {}", describe_cancels(&cancels)));
        cancels
    }

    fn execute_signed(&mut self, index: usize) -> Receipt {
        self.trace.push(format!("execute {index}"));
        let Signed { payload, window, .. } = &self.signed[index];
        self.execute_payload(&payload.clone(), *window)
    }

    fn execute_cancels(&mut self, cancels: &[TrailingCancel]) {
        for cancel in cancels {
            self.trace.push(format!("{cancel:?}"));
            self.execute_payload(&encode_cancel(cancel), cancel.window);
        }
    }

    fn execute_payload(&mut self, payload: &[u8], window: ValidityWindow) -> Receipt {
        let key = derive_account_key(0, ACCOUNT);
        let transaction = Transaction::sign_payload(&key, ChainId::default(), 0, window, payload).unwrap();
        let height = self.state.get_height() + 1;
        let block = Block::new(
            BlockPosition { height, parent_id: self.block_id, time: START_TIME, ..Default::default() },
            BlockMetadata { rules_version: RulesVersion::V6, ..Default::default() },
            vec![transaction],
        );
        let (overlay, output) = execute_block::<Exchange>(&self.state, &block).unwrap();
        let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(overlay.get_decision())) };
        self.state.apply_overlay(overlay, &Certificate { vote, signatures: Vec::new() }).unwrap();
        self.block_id = block.get_id();
        let receipt = Receipt::from_bytes(output.receipts.iter_receipts().next().unwrap()).unwrap();
        self.trace.push(format!("  {receipt:?}, open {:?}", self.list_orders()));
        receipt
    }

    fn list_orders(&self) -> BTreeMap<Price, OrderId> {
        let query = OpenOrdersQuery { address: get_address(ACCOUNT), after_order_id: None, limit: 1000 };
        query.read_state(&self.state).unwrap().orders.iter().map(|it| (it.price, it.order_id)).collect()
    }

    fn require_condition(&self, condition: bool, describe_violation: impl FnOnce() -> String) {
        assert!(condition, "{}\n{}", self.trace.join("\n"), describe_violation());
    }
}

/// Even seeds reuse IDs in one session, and odd ones step the clock.
fn run_seed(seed: u64) -> Run {
    let mut run = Run::new(seed);
    run.trace.push(format!("seed {seed}"));
    if seed.is_multiple_of(2) {
        reused_ids::run_program(&mut run)
    } else {
        clock_steps::run_program(&mut run)
    }
    run
}

#[test]
fn cancel_removes_the_orders_that_the_caller_means_and_no_others() {
    let count = std::env::var("RENAMING_SEED_COUNT").map_or(SEED_COUNT, |text| text.parse().unwrap());
    (0..2 * count).for_each(|seed| drop(run_seed(seed)));
}

#[test]
fn renaming_vectors_are_current() {
    let build_case = |seed| json!({"name": format!("seed {seed}"), "steps": run_seed(seed).steps});
    read_vectors(
        "renamings.json",
        json!({"programs": Vec::from_iter((0..2 * PUBLISHED_SEED_COUNT).map(build_case))}),
    );
}

/// Places order 1, signs `count` renamings of which the first `executed_count` execute, and returns the last ID.
fn rename_order(run: &mut Run, count: OrderId, executed_count: OrderId) -> OrderId {
    let order = run.build_order(1, 1, TimeInForce::Gtc);
    run.sign_operation(order);
    for order_id in 1..=count {
        let renaming = run.build_replacement(order_id, order_id + 1, 1);
        run.sign_operation(renaming);
    }
    (0..=executed_count).for_each(|index| _ = run.execute_signed(index as usize));
    count + 1
}

fn require_removal(run: &mut Run, order_id: OrderId) {
    let index = run.sign_operation(build_cancel(order_id));
    run.execute_signed(index);
    assert!(run.list_orders().is_empty(), "the old order stays open");
}

#[test]
fn cancel_behind_many_renamings_reaches_the_oldest_and_the_newest() {
    for executed_count in [0, 110, 890, 999] {
        let run = &mut Run::new(0);
        let order_id = rename_order(run, 1000, executed_count);
        require_removal(run, order_id);
    }
}

#[test]
fn retries_of_renamings_use_up_no_former_ids() {
    const ORDER_COUNT: u64 = 150;
    for is_retry_confirmed in [true, false] {
        let run = &mut Run::new(0);
        let sign_batch = |run: &mut Run, build_item: &dyn Fn(&mut Run, OrderId) -> Operation| {
            let items = (1..=ORDER_COUNT).map(|order_id| build_item(run, order_id)).collect();
            run.sign_operation(Operation::Batch { mode: jonquil_exchange::BatchMode::PerItem, items })
        };
        let sign_renamings = |run: &mut Run, offset: OrderId| {
            sign_batch(run, &|run, order_id| {
                run.build_replacement(order_id + offset, order_id + offset + 1000, 1)
            })
        };
        let index = sign_batch(run, &|run, order_id| run.build_order(order_id, 1, TimeInForce::Gtc));
        run.execute_signed(index);
        sign_renamings(run, 0);
        let (index, mut offset) = (sign_renamings(run, 0), 1000);
        if is_retry_confirmed {
            let receipt = run.execute_signed(index);
            run.deliver_receipt(index, &receipt);
            sign_renamings(run, 1000);
            offset = 2000;
        }
        let index = sign_batch(run, &|_, order_id| build_cancel(order_id + offset));
        run.execute_signed(index);
        assert_eq!(run.list_orders(), BTreeMap::new());
    }
}

#[test]
fn only_the_signed_orders_decide_what_the_cancel_of_a_new_id_removes() {
    let build_order = |market| Operation::Place {
        market,
        order_id: 2,
        side: Side::Buy,
        price: 9,
        quantity: 1,
        time_in_force: TimeInForce::Gtc,
    };
    let payment = Operation::Transfer { to: get_address(0), asset: 0, amount: 1 };
    for (step_seconds, operation, expected_count) in
        [(0, build_order(1), 1), (12, build_order(0), 1), (600, payment, 0)]
    {
        let run = &mut Run::new(1);
        rename_order(run, 1, 0);
        let now = run.now;
        run.now = now - Duration::from_secs(step_seconds);
        let index = run.sign_operation(operation);
        run.execute_signed(index);
        run.now = if step_seconds == 600 { now } else { run.now };
        let index = run.sign_operation(Operation::CancelAll { market: None, from_order_id: 2 });
        run.execute_signed(index);
        assert_eq!(
            Vec::from_iter(run.list_orders().into_values()),
            vec![1; expected_count],
            "{step_seconds} s"
        );
    }
}

#[test]
fn cancel_all_reaches_a_former_id_that_is_an_ended_alias() {
    let run = &mut Run::new(0);
    rename_order(run, 0, 0);
    let operations = [
        run.build_replacement(1, 2, EXCESSIVE_QUANTITY),
        run.build_replacement(2, 3, 1),
        run.build_order(2, 1, TimeInForce::Gtc),
        Operation::CancelAll { market: None, from_order_id: 2 },
    ];
    for operation in operations {
        let index = run.sign_operation(operation);
        if index != 2 {
            let receipt = run.execute_signed(index);
            run.deliver_receipt(index, &receipt);
        }
    }
    assert_eq!(run.list_orders(), BTreeMap::new());
}

#[test]
fn retry_without_room_for_former_ids_keeps_its_renamings() {
    let run = &mut Run::new(0);
    rename_order(run, 2, 0);
    let operation = &run.build_replacement(2, 3, 1);
    let valid_from = run.signed[2].window.valid_from + Duration::from_micros(1);
    run.renamings
        .record_signing(&Signing {
            operation,
            valid_from,
            now: run.now,
            ahead_orders: &[],
            time_before_step: Timestamp(0),
            capacity: 0,
        })
        .unwrap();
    require_removal(run, 3);
}

#[test]
fn cancel_behind_many_renamings_reaches_each() {
    for (count, executed_count) in [(222, 111), (700, 120), (700, 550)] {
        let run = &mut Run::new(0);
        let order_id = rename_order(run, count, executed_count);
        let index = run.sign_operation(build_cancel(order_id));
        let receipt = run.execute_signed(index);
        let cancels = run.deliver_receipt(index, &receipt);
        for order_id in [order_id, executed_count + 2] {
            let order = run.build_order(order_id, 1, TimeInForce::Gtc);
            let index = run.sign_operation(order);
            // Without former IDs, as from another process.
            let Signed { operation, window, .. } = &run.signed[index];
            run.execute_payload(&Payload::from(operation.clone()).to_bytes(), *window);
        }
        run.execute_cancels(&cancels);
        assert_eq!(Vec::from_iter(run.list_orders().into_values()), [order_id, executed_count + 2]);
    }
}

/// Known issue: the trailing cancel with the omitted former ID needs the receipt, and so a running process.
#[test]
#[should_panic(expected = "the old order stays open")]
fn cancel_behind_many_renamings_needs_no_receipt() {
    let run = &mut Run::new(0);
    let order_id = rename_order(run, 700, 120);
    require_removal(run, order_id);
}

#[test]
fn requote_hides_no_order_from_the_trailing_cancel() {
    let build_batch = |items: &[Operation]| Operation::Batch {
        mode: jonquil_exchange::BatchMode::PerItem,
        items: items.to_vec(),
    };
    // With 1, the cancel-all is alone in its transaction.
    for (order_count, first_item_count) in [(240, 1), (121, 122)] {
        let run = &mut Run::new(0);
        let mut items = vec![Operation::CancelAll { market: None, from_order_id: 1000 }];
        for order_id in 0..order_count {
            let order = run.build_order(order_id, 1, TimeInForce::Gtc);
            let index = run.sign_operation(order);
            run.execute_signed(index);
            items.push(run.build_order(order_id + 1000, 1, TimeInForce::Gtc));
        }
        let renamings = Vec::from_iter((0..order_count).map(|id| run.build_replacement(id, id + 1000, 1)));
        renamings.chunks(121).for_each(|chunk| _ = run.sign_operation(build_batch(chunk)));
        let (first_items, later_items) = items.split_at(first_item_count);
        let cancel_index = run.sign_operation(build_batch(first_items));
        let receipt = run.execute_signed(cancel_index);
        for chunk in later_items.chunks(120) {
            let index = run.sign_operation(build_batch(chunk));
            run.execute_signed(index);
        }
        let cancels = run.deliver_receipt(cancel_index, &receipt);
        run.execute_cancels(&cancels);
        assert_eq!(Vec::from_iter(run.list_orders().into_values()), Vec::from_iter(1000..1000 + order_count));
    }
}

#[test]
fn trailing_cancel_of_a_late_receipt_spares_a_later_order() {
    let run = &mut Run::new(1);
    let order = run.build_order(1, 1, TimeInForce::Gtc);
    run.sign_operation(order.clone());
    run.now = run.now - Duration::from_secs(8);
    let renaming = run.build_replacement(1, 2, 1);
    run.sign_operation(renaming);
    run.now = run.now + Duration::from_secs(20);
    run.sign_operation(build_cancel(1));
    run.sign_operation(order);
    let [receipt, ..] = [1, 0, 2, 3].map(|index| run.execute_signed(index));
    let cancels = run.deliver_receipt(1, &receipt);
    run.execute_cancels(&cancels);
    assert_eq!((cancels.len(), run.list_orders().len()), (1, 1));
}

/// Known issue: neither the chain nor that process has the old ID.
#[test]
#[should_panic(expected = "the old order stays open")]
fn cancel_of_a_new_id_by_another_process_removes_the_old_order() {
    let run = &mut Run::new(0);
    let order_id = rename_order(run, 1, 0);
    run.renamings = Renamings::default();
    require_removal(run, order_id);
}

/// Known issue: the state and the cancel are as in `cancel_after_a_repricing_of_the_new_id_removes_both_orders`.
#[test]
#[should_panic(expected = "the old order is removed")]
fn new_id_reused_by_another_process_spares_the_old_order() {
    let run = &mut Run::new(0);
    let order_id = rename_order(run, 1, 0);
    let order = run.build_order(order_id, 1, TimeInForce::Gtc);
    run.now = run.now + Duration::from_millis(10);
    run.execute_payload(&Payload::from(order).to_bytes(), jonquil_client::build_default_window(run.now));
    assert_eq!(run.list_orders().len(), 2);
    confirm_default_operation(run, build_cancel(order_id));
    assert_eq!(Vec::from_iter(run.list_orders().into_values()), [1], "the old order is removed");
}

#[test]
fn cancel_after_a_repricing_of_the_new_id_removes_both_orders() {
    let run = &mut Run::new(0);
    for order_id in [1, 2] {
        let order = run.build_order(order_id, 1, TimeInForce::Gtc);
        confirm_default_operation(run, order);
    }
    // This batch never executes, so the repricing applies to the original order 2.
    let items = vec![build_cancel(2), run.build_replacement(1, 2, 1)];
    run.sign_operation(Operation::Batch { mode: jonquil_exchange::BatchMode::PerItem, items });
    let repricing = run.build_replacement(2, 2, 1);
    confirm_default_operation(run, repricing);
    assert_eq!(run.list_orders().len(), 2);
    require_removal(run, 2);
}

/// Known issue: the cancel-all has the higher `valid_from`, and no transaction can invalidate it before that time.
#[test]
#[should_panic(expected = "the later order is removed")]
fn cancel_all_that_is_ahead_spares_a_later_order() {
    let run = &mut Run::new(1);
    let index = run.sign_operation(Operation::CancelAll { market: None, from_order_id: 0 });
    run.now = run.now - Duration::from_secs(12);
    let order = run.build_order(1, 1, TimeInForce::Gtc);
    confirm_default_operation(run, order);
    assert_eq!(run.list_orders().len(), 1);
    run.execute_signed(index);
    assert_eq!(run.list_orders().len(), 1, "the later order is removed");
}

#[test]
fn failed_renaming_trails_only_a_place_that_is_ahead() {
    for (is_alias, expected_count) in [(true, 0), (false, 1)] {
        let run = &mut Run::new(1);
        rename_order(run, 0, 0);
        let ahead = match is_alias {
            true => run.build_replacement(1, 2, EXCESSIVE_QUANTITY),
            false => run.build_order(2, 1, TimeInForce::Gtc),
        };
        let index = run.sign_operation(ahead);
        is_alias.then(|| run.execute_signed(index));
        run.now = run.now - Duration::from_secs(12);
        let renaming = run.build_replacement(2, 3, 1);
        let index = run.sign_operation(renaming);
        let receipt = run.execute_signed(index);
        assert_eq!(run.deliver_receipt(index, &receipt).len(), expected_count);
        if is_alias {
            require_removal(run, 3);
        }
    }
}

/// Executes `operation` with a window that starts 2 s after its signing, and delivers the receipt.
fn confirm_post_dated_operation(run: &mut Run, operation: Operation) {
    let (now, valid_from) = (run.now, run.now + Duration::from_secs(2));
    let mut payload = Payload::from(operation.clone()).to_bytes();
    let signing = Signing {
        operation: &operation,
        valid_from,
        now,
        ahead_orders: &run.recent_orders.list_ahead_orders(0, valid_from, now),
        time_before_step: run.recent_orders.get_time_before_step(valid_from),
        capacity: compute_capacity(payload.len()),
    };
    let former_ids = run.renamings.record_signing(&signing).unwrap().stated;
    append_former_ids(&mut payload, &former_ids);
    run.recent_orders.record_operation(0, valid_from, &operation, &former_ids, now);
    run.now = valid_from;
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_secs(9) };
    let receipt = run.execute_payload(&payload, window);
    run.renamings.record_receipt(valid_from, &operation, &former_ids, &receipt);
}

fn confirm_default_operation(run: &mut Run, operation: Operation) {
    let index = run.sign_operation(operation);
    let receipt = run.execute_signed(index);
    run.deliver_receipt(index, &receipt);
}

/// Order 1 gets the alias 2, and another order takes that ID. The cancel of 2 follows after `delay`.
fn check_alias_reuse(confirmations: [fn(&mut Run, Operation); 2], delay: Duration) {
    let run = &mut Run::new(1);
    rename_order(run, 0, 0);
    let operations =
        [run.build_replacement(1, 2, EXCESSIVE_QUANTITY), run.build_order(2, 1, TimeInForce::Gtc)];
    confirmations.into_iter().zip(operations).for_each(|(confirm, operation)| confirm(run, operation));
    assert_eq!(run.list_orders().len(), 2);
    run.now = run.now + delay;
    confirm_default_operation(run, build_cancel(2));
    assert_eq!(Vec::from_iter(run.list_orders().into_values()), [1], "the aliased order is removed");
}

#[test]
fn cancel_after_a_reuse_with_a_higher_valid_from_spares_the_aliased_order() {
    check_alias_reuse([confirm_default_operation; 2], Duration::ZERO);
    check_alias_reuse([confirm_default_operation, confirm_post_dated_operation], Duration::from_secs(6));
}

/// Known issue: the chain ends the alias only from the `valid_from` of the post-dated order on.
#[test]
#[should_panic(expected = "the aliased order is removed")]
fn reuse_of_an_alias_by_a_post_dated_order_ends_it() {
    check_alias_reuse([confirm_default_operation, confirm_post_dated_operation], Duration::ZERO);
}

/// Known issue: an order does not end an alias that begins after its `valid_from`.
#[test]
#[should_panic(expected = "the aliased order is removed")]
fn reuse_of_an_alias_of_a_post_dated_renaming_ends_it() {
    check_alias_reuse([confirm_post_dated_operation, confirm_default_operation], Duration::from_secs(6));
}

/// Known issue: the default `valid_from` of the renaming is below that of the order, so no alias or former ID names it.
#[test]
#[should_panic(expected = "the old order stays open")]
fn cancel_by_the_new_id_of_a_post_dated_order_removes_it() {
    let run = &mut Run::new(1);
    let order = run.build_order(1, 1, TimeInForce::Gtc);
    confirm_post_dated_operation(run, order);
    let renaming = run.build_replacement(1, 2, EXCESSIVE_QUANTITY);
    confirm_default_operation(run, renaming);
    require_removal(run, 2);
}

#[test]
fn late_resubmission_of_a_renaming_leaves_no_order() {
    // The refused renaming executes after a later transaction of its signer, and before or after the cancel.
    for indexes in [[2, 1, 3], [2, 3, 1]] {
        let run = &mut Run::new(0);
        rename_order(run, 1, 0);
        run.sign_operation(Operation::Transfer { to: get_address(0), asset: 0, amount: 1 });
        run.sign_operation(build_cancel(2));
        indexes.into_iter().for_each(|index| _ = run.execute_signed(index));
        assert_eq!(run.list_orders(), BTreeMap::new());
    }
}

/// Drops renamings of order 1 and of 8,400 others, of which `earlier_count` times 100 come first, and cancels its new ID.
fn cancel_after_eviction(earlier_count: u64) {
    let run = &mut Run::new(0);
    for index in 0..84 {
        if index == earlier_count {
            let order = run.build_order(1, 1, TimeInForce::Gtc);
            let index = run.sign_operation(order);
            run.execute_signed(index);
            let renaming = run.build_replacement(1, 2, 1);
            run.sign_operation(renaming);
        }
        let order_ids = (0..100).map(|offset| 1000 * (index + 1) + 2 * offset);
        let items = order_ids.map(|order_id| run.build_replacement(order_id, order_id + 1, 1)).collect();
        run.sign_operation(Operation::Batch { mode: jonquil_exchange::BatchMode::PerItem, items });
    }
    require_removal(run, 2);
}

#[test]
fn eviction_keeps_the_first_and_the_last_renamings_of_an_outage() {
    [0, 19, 42, 83].into_iter().for_each(cancel_after_eviction);
}

/// Known issue: the memory for renamings is bounded.
#[test]
#[should_panic(expected = "the old order stays open")]
fn eviction_keeps_each_renaming() {
    cancel_after_eviction(30);
}
