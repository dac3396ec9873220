//! The fee for steps beyond the allowance of a transaction.

mod support;

use jonquil_exchange::*;
use support::*;

const FEE: u64 = 10;
const STEP_FEE: u64 = 3;
const ALLOWANCE: u64 = TRANSACTION_STEP_ALLOWANCE as u64;
const ORDER_COUNT: u64 = 100;

/// Account 1 has no free quote asset, and `ORDER_COUNT` asks of quantity 1 at price 1.
fn build_chain(taker_balance: u64) -> Chain {
    let mut chain = Chain::new(FEE, [(1, 0, FEE * ORDER_COUNT), (1, 1, ORDER_COUNT), (2, 0, taker_balance)]);
    chain.settings = Some(vec![Setting::StepFee(STEP_FEE)]);
    chain.commit_operations((0..ORDER_COUNT).map(|order_id| (1, build_order(order_id, Side::Sell, 1, 1))));
    chain
}

/// Returns the receipt and the fee, after checking that the histories add up.
fn commit_operation(chain: &mut Chain, account: u64, operation: Operation) -> (Receipt, u64) {
    let (mut statements, block) = (Statements::new(chain, 0..3), chain.build_block([(account, operation)]));
    let receipt = chain.commit_block(&block).remove(0);
    statements.reconcile_block(chain, &block);
    (receipt, chain.get_charges(0).unwrap().fee)
}

#[test]
fn order_takes_only_the_steps_that_it_can_pay_beside_its_hold() {
    for (spare_amount, fill_count) in [(0, ALLOWANCE), (5 * STEP_FEE + 2, ALLOWANCE + 5), (1000, 50)] {
        let chain = &mut build_chain(FEE + 50 + spare_amount);
        let (receipt, fee) = commit_operation(chain, 2, build_order(0, Side::Buy, 1, 50));
        assert_eq!(
            (receipt.get_fills().len() as u64, receipt.is_incomplete()),
            (fill_count, fill_count < 50)
        );
        assert_eq!(fee, FEE + STEP_FEE * (fill_count - ALLOWANCE));
    }
}

#[test]
fn aborted_batch_pays_for_its_undone_steps() {
    let batch = build_batch(BatchMode::AllOrNothing, &[build_order(0, Side::Buy, 1, 50), build_cancel(7)]);
    let receipt = Receipt::BatchAborted { item_index: 1, reason: FailureReason::OrderNotFound };
    assert_eq!(
        commit_operation(&mut build_chain(1000), 2, batch),
        (receipt, FEE + STEP_FEE * (50 - ALLOWANCE - 2))
    );
}

/// Returns the number of orders that a user's `all_or_nothing` batch of a cancel-all and `later_items` leaves, after aborted batches that pay one fee each.
fn count_orders_after_aborted_batches(step_fee: u64, later_items: &[Operation]) -> usize {
    let (user, cancel_all) =
        (u64::from(RESERVE_SHARE_COUNT) + 1, Operation::CancelAll { market: None, from_order_id: 0 });
    let failing_batch = build_batch(BatchMode::AllOrNothing, &[cancel_all.clone(), build_cancel(u64::MAX)]);
    let balances = (1..=user).flat_map(|it| [(it, 0, if it == user { 1000 } else { FEE }), (it, 1, 8400)]);
    let mut chain = Chain::new(0, balances);
    chain.settings = Some(vec![Setting::Fee(FEE), Setting::StepFee(step_fee)]);
    chain.commit_operations((1..=user).flat_map(|account| {
        (0..if account == 1 { 8400 } else { ORDER_COUNT })
            .map(move |id| (account, build_order(id, Side::Sell, 1, 1)))
    }));
    let user_batch = build_batch(BatchMode::AllOrNothing, &[&[cancel_all], later_items].concat());
    chain.commit_operations((1..user).map(|it| (it, failing_batch.clone())).chain([(user, user_batch)]));
    chain.list_order_ids(user).len()
}

#[test]
fn default_step_fee_leaves_the_work_reserve_to_a_user_after_batches_that_pay_one_fee_each() {
    assert_eq!(count_orders_after_aborted_batches(compute_default_step_fee(FEE), &[]), 0);
    let order = build_order(0, Side::Sell, 1, 1);
    assert_eq!(count_orders_after_aborted_batches(compute_default_step_fee(FEE), &[order]), 1);
}

#[test]
fn step_fee_of_zero_leaves_the_work_reserve_to_a_user() {
    let order_count = count_orders_after_aborted_batches(0, &[]);
    assert_eq!(order_count, 0, "{order_count} orders stay open");
}

/// Known issue: a reserve has `RESERVE_SHARE_COUNT` shares, which go out in block order.
#[test]
#[should_panic(expected = "100 orders stay open")]
fn step_fee_of_zero_leaves_reversible_steps_to_a_requote() {
    let order_count = count_orders_after_aborted_batches(0, &[build_order(0, Side::Sell, 1, 1)]);
    assert_eq!(order_count, 1, "{order_count} orders stay open");
}

#[test]
fn cancel_all_completes_without_funds_unless_it_can_be_undone() {
    let cancel_all = Operation::CancelAll { market: None, from_order_id: 0 };
    let complete = Receipt::CancelledAll { order_count: ORDER_COUNT as u32, next_order_id: None };
    let aborted = Receipt::BatchAborted { item_index: 0, reason: FailureReason::WorkLimit };
    for (amount, operation, expected) in [
        (1, cancel_all.clone(), (complete.clone(), 0)),
        (FEE + 7, cancel_all.clone(), (complete.clone(), FEE + 7)),
        (900, cancel_all.clone(), (complete, FEE + STEP_FEE * (ORDER_COUNT - ALLOWANCE))),
        (FEE + 7, build_batch(BatchMode::AllOrNothing, &[cancel_all]), (aborted, FEE + 2 * STEP_FEE)),
    ] {
        let chain = &mut build_chain(1000);
        commit_operation(chain, 2, Operation::Transfer { to: get_address(1), asset: 0, amount });
        assert_eq!(commit_operation(chain, 1, operation), expected);
    }
}

#[test]
fn proposer_omits_a_transaction_whose_fee_the_steps_of_an_earlier_one_have_spent() {
    let chain = build_chain(2 * FEE + 19);
    let draft = chain.build_block([(2, build_order(0, Side::Buy, 1, 19)), (2, build_cancel(7))]);
    assert_eq!(chain.find_omitted(&draft), [false, true]);
}
