//! The dead man's switch where the reference model does not reach, and the queue position of a reduced order.

mod support;

use jonquil_exchange::FailureReason::*;
use jonquil_exchange::*;
use jonquil_types::{RulesVersion, Timestamp};
use support::{Chain, build_batch, build_order, get_address};

const DEADLINE: Timestamp = Timestamp(60_000_000);
const SCHEDULE: Operation = Operation::ScheduleCancel { deadline: Some(DEADLINE) };
const CLEAR: Operation = Operation::ScheduleCancel { deadline: None };

fn build_chain(account_count: u64, limits: StateLimits) -> Chain {
    let allocations = (0..account_count).flat_map(|account| [(account, 0, 1 << 40), (account, 1, 1 << 40)]);
    Chain::with_limits(0, limits, allocations)
}

fn list_makers(receipt: &Receipt) -> Vec<(jonquil_types::Address, u64)> {
    receipt.get_fills().iter().map(|fill| (fill.maker, fill.quantity)).collect()
}

#[test]
fn no_order_fills_or_revives_while_its_removal_takes_several_blocks() {
    let mut chain = build_chain(4, StateLimits::DEFAULT);
    let order_count = u64::from(3 * MAX_BLOCK_CANCELS);
    // The orders with the best price are removed last.
    let build_ask = |id| (1, build_order(id, Side::Sell, if id + 50 < order_count { 20 } else { 10 }, 1));
    chain.commit_operations(
        (0..order_count).map(build_ask).chain([(2, build_order(0, Side::Sell, 11, 1)), (1, SCHEDULE)]),
    );
    chain.time = Timestamp(DEADLINE.0 - 1);
    assert_eq!(
        list_makers(&chain.commit_timed(3, 0, build_order(0, Side::Buy, 11, 1))),
        [(get_address(1), 1)]
    );

    chain.time = DEADLINE;
    let new_order = build_order(order_count, Side::Sell, 30, 1);
    let operations = [(1, CLEAR), (1, new_order.clone()), (3, build_order(0, Side::Buy, 11, 1))];
    let block = chain.build_timed_block(operations.map(|(account, item)| (account, DEADLINE.0, item)));
    let receipts = chain.commit_block(&block);
    assert_eq!(receipts[..2], [DeadlinePassed.into(), DeadlinePassed.into()]);
    assert_eq!(list_makers(&receipts[2]), [(get_address(2), 1)]);
    for _ in 0..2 {
        assert!(!chain.list_order_ids(1).is_empty());
        chain.commit_block(&chain.build_raw_block(Vec::new()));
        assert_eq!(chain.verify_events(0).level_changes.len(), 1);
    }
    let balance = chain.run_query(AccountQuery { address: get_address(1) }).get_balance(1);
    assert_eq!((balance.free, balance.held), ((1 << 40) - 1, 0));

    let valid_from = (DEADLINE - CLOCK_SKEW_ALLOWANCE).0;
    assert_eq!(chain.commit_timed(1, valid_from - 1, new_order.clone()), DeadlinePassed.into());
    chain.commit_timed(1, valid_from, new_order);
    chain.commit_block(&chain.build_raw_block(Vec::new()));
    assert_eq!(chain.list_order_ids(1), [order_count]);
}

#[test]
fn no_order_fills_when_more_deadlines_pass_than_a_block_handles() {
    let maker_count = MAX_BLOCK_DEADLINES as u64 + 10;
    let mut chain = build_chain(maker_count + 1, StateLimits::DEFAULT);
    let batch = build_batch(BatchMode::AllOrNothing, &[SCHEDULE, build_order(0, Side::Sell, 10, 1)]);
    chain.commit_operations((1..=maker_count).map(|maker| (maker, batch.clone())));
    assert_eq!(chain.verify_events(0).level_changes[0].quantity, maker_count.into());
    chain.time = DEADLINE;
    assert_eq!(list_makers(&chain.commit_timed(0, 0, build_order(0, Side::Buy, 10, 5))), []);
    let book = chain.run_query(OrderBookQuery { market: 0, depth: 1 });
    assert_eq!((book.asks.len(), book.bids[0].quantity), (0, 5));
}

#[test]
fn overtaken_schedule_cancel_changes_nothing_and_fails_from_rules_version_7() {
    for (later, earlier, expected) in [(SCHEDULE, CLEAR, Some(DEADLINE)), (CLEAR, SCHEDULE, None)] {
        let mut chain = build_chain(2, StateLimits::DEFAULT);
        chain.commit_timed(1, 3, Operation::CancelAll { market: None, from_order_id: 0 });
        chain.commit_timed(1, 2, later);
        chain.rules_version = RulesVersion::V6;
        assert_eq!(chain.commit_timed(1, 1, earlier.clone()), Receipt::EMPTY_SUCCESS);
        chain.rules_version = RulesVersion::V7;
        assert_eq!(chain.commit_timed(1, 1, earlier), OrderVoided.into());
        assert_eq!(chain.run_query(CancelDeadlineQuery { address: get_address(1) }).deadline, expected);
    }
}

#[test]
fn only_an_executed_schedule_cancel_overtakes_another() {
    let items = [CLEAR, Operation::Cancel { market: 0, order_id: 7 }];
    for (mode, expected) in [(BatchMode::AllOrNothing, Some(DEADLINE)), (BatchMode::PerItem, None)] {
        let mut chain = build_chain(2, StateLimits::DEFAULT);
        chain.commit_timed(1, 2, build_batch(mode, &items));
        assert_eq!(
            chain.commit_timed(1, 1, SCHEDULE).get_failure_reason(),
            expected.is_none().then_some(OrderVoided)
        );
        assert_eq!(chain.run_query(CancelDeadlineQuery { address: get_address(1) }).deadline, expected);
        assert_eq!(chain.commit_timed(1, 1, build_order(7, Side::Sell, 10, 1)), OrderVoided.into());
    }
}

#[test]
fn full_state_refuses_a_deadline_only_to_an_account_without_orders() {
    let mut chain = build_chain(3, StateLimits { max_state_entries: 20, ..StateLimits::DEFAULT });
    chain.commit_operations((0..20).map(|id| (1, build_order(id, Side::Sell, 10, 1))));
    assert_eq!(
        chain.commit_operations([(1, SCHEDULE), (2, SCHEDULE)]),
        [Receipt::EMPTY_SUCCESS, StateFull.into()]
    );
}

#[test]
fn reduced_order_keeps_its_queue_position_and_never_grows() {
    let mut chain = build_chain(4, StateLimits::DEFAULT);
    let (ask, build_reduce) = (build_order(0, Side::Sell, 10, 9), |quantity| Operation::Reduce {
        market: 0,
        order_id: 0,
        quantity,
    });
    chain.commit_operations([(1, ask.clone()), (2, ask), (1, build_reduce(4)), (1, build_reduce(6))]);
    let receipt = chain.commit_timed(3, 0, build_order(0, Side::Buy, 10, 5));
    assert_eq!(list_makers(&receipt), [(get_address(1), 4), (get_address(2), 1)]);
}

#[test]
fn unpaid_schedule_cancel_of_a_trade_key_is_in_the_history_of_its_account() {
    let (mut chain, account) = (Chain::new(10, [(1, 0, 10)]), support::get_address(1));
    chain.commit_operations([(1, Operation::GrantKey { key: support::get_address(2) })]);
    let delegation = Some(Delegation { account, grant_id: 1 });
    let block = chain
        .build_block([(2, Payload { delegation, ..Operation::ScheduleCancel { deadline: None }.into() })]);
    assert_eq!(chain.commit_block(&block), [FailureReason::InsufficientFee.into()]);
    let head = chain.run_query(ListHeadsQuery { address: account }).get_head(AccountList::History);
    assert_eq!(head.height, block.get_height());
    assert!(chain.list_linked_receipts()[0].find_link(&block.get_transactions()[0], account).is_some());
}
