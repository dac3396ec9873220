//! Expected failures for the README's known issues. Each asserts the correct behaviour.

mod support;

use jonquil_exchange::*;
use jonquil_types::RulesVersion;
use support::*;

/// Known issue: only the charges of rules version 5 state a fee.
#[test]
#[should_panic(expected = "the block states no fee")]
fn block_from_before_rules_version_5_states_its_fees() {
    let mut chain = Chain::new(10, [(1, 0, 1000)]);
    chain.rules_version = RulesVersion::V4;
    chain.commit_operations([(1, build_cancel(1))]);
    assert_eq!(chain.run_query(AccountQuery { address: get_address(1) }).get_balance(QUOTE_ASSET).free, 990);
    assert_eq!(chain.get_charges(0).map(|charges| charges.fee), Some(10), "the block states no fee");
}

/// Shows why no client can derive those fees: only the state root, whose state no node keeps, depends on them.
#[test]
fn equal_receipts_and_events_from_before_rules_version_5_can_have_different_fees() {
    let [unpaid, paid] = [9, 10].map(|amount| {
        let mut chain = Chain::new(10, [(1, 0, 10), (1, 1, 1), (3, 0, 100)]);
        chain.rules_version = RulesVersion::V4;
        chain.commit_operations([(3, Operation::Transfer { to: get_address(1), asset: 0, amount })]);
        chain.commit_operations([(1, build_order(1, Side::Sell, 1, 1))]);
        let get_free = |chain: &Chain| {
            chain.run_query(AccountQuery { address: get_address(1) }).get_balance(QUOTE_ASSET).free
        };
        let initial_free = get_free(&chain);
        let receipts = chain.commit_operations([(1, build_cancel(1))]);
        (initial_free - get_free(&chain), receipts, chain.last_output.unwrap().result.events_root)
    });
    assert_eq!((unpaid.0, paid.0), (0, 10));
    assert_eq!((unpaid.1, unpaid.2), (paid.1, paid.2));
}

/// Known issue: all accounts share `max_state_entries`, and only a deposit prices an entry.
#[test]
#[should_panic(expected = "one account has filled the state")]
fn orders_without_a_deposit_leave_state_entries_to_another_account() {
    let limits = StateLimits { max_state_entries: 100, ..StateLimits::DEFAULT };
    let mut chain = Chain::with_limits(0, limits, [(1, 0, 1000), (2, 0, 1000)]);
    chain.commit_operations((0..50).map(|order_id| (1, build_order(order_id, Side::Buy, 1, 1))));
    let receipt = chain.commit_timed(2, 1, build_order(0, Side::Buy, 1, 1));
    assert_ne!(receipt, FailureReason::StateFull.into(), "one account has filled the state");
}

/// Known issue: the cancel refunds the deposits to the sponsor, whose allowance pays no further fee.
#[test]
#[should_panic(expected = "the sponsored order stays open")]
fn sponsored_order_is_cancelled_by_its_id_without_a_free_balance() {
    let mut chain = Chain::with_deposit(1, StateLimits::DEFAULT, 100, [(1, 0, 10_000), (2, 1, 1)]);
    let build_sponsored =
        |operation: Operation| Payload { sponsor: Some(get_address(1)), ..operation.into() };
    chain.commit_operations([(1, Operation::GrantAllowance { account: get_address(2), limit: 801 })]);
    chain.commit_operations([(2, build_sponsored(build_order(1, Side::Sell, 9, 1)))]);
    assert_eq!(chain.list_order_ids(2), [1]);
    chain.commit_operations([(2, build_sponsored(build_cancel(1)))]);
    assert_eq!(chain.list_order_ids(2), [0; 0], "the sponsored order stays open");
}
