//! The end of a chain reaches the order that a failed replacement has left, whatever else has failed.

mod support;

use jonquil_exchange::*;
use jonquil_types::RulesVersion;
use support::{Chain, build_batch, build_cancel, build_order, build_replacement, get_address};

const ACCOUNT: u64 = 1;
const ALIAS_TAG: u8 = 19;

fn build_chain(order_ids: impl Iterator<Item = OrderId>) -> Chain {
    let mut chain = Chain::new(0, [(ACCOUNT, 0, u64::MAX)]).with_renamings();
    chain.commit_operations(order_ids.map(|order_id| (ACCOUNT, build_order(order_id, Side::Buy, 1, 1))));
    chain
}

fn build_failing_replacement(order_id: OrderId, new_order_id: OrderId) -> Operation {
    build_replacement(order_id, new_order_id, 0)
}

fn build_cancel_all(market: Option<MarketId>, from_order_id: OrderId) -> Operation {
    Operation::CancelAll { market, from_order_id }
}

/// Sends `operation` with the trade key of `grant_id`.
fn commit_delegated(chain: &mut Chain, grant_id: GrantId, valid_from: u64, operation: Operation) -> Receipt {
    let delegation = Some(Delegation { account: get_address(ACCOUNT), grant_id });
    chain.commit_timed(ACCOUNT + grant_id, valid_from, Payload { delegation, ..operation.into() })
}

fn grant_keys(chain: &mut Chain, key_count: u64) {
    let build_grant = |grant_id| (ACCOUNT, Operation::GrantKey { key: get_address(ACCOUNT + grant_id) });
    chain.commit_operations((1..=key_count).map(build_grant));
}

#[test]
fn cancel_reaches_its_order_however_many_failed_replacements_with_its_id_overtake_it() {
    // With `version_3_count`, the oldest aliases predate the upgrade.
    for version_3_count in [0, 5] {
        let mut chain = build_chain(0..50);
        for order_id in 0..50 {
            chain.rules_version =
                if order_id < version_3_count { RulesVersion::V3 } else { RulesVersion::V6 };
            chain.commit_timed(ACCOUNT, 2 * order_id, build_failing_replacement(order_id, 100));
        }
        for order_id in 0..50 {
            assert_eq!(chain.list_order_ids(ACCOUNT), Vec::from_iter(order_id..50));
            chain.commit_timed(ACCOUNT, 2 * order_id + 1, build_cancel(100));
        }
        let mut emptied_chain = build_chain(0..1);
        emptied_chain.commit_operations([(ACCOUNT, build_cancel(0))]);
        assert_eq!(count_state_entries(&chain.state), count_state_entries(&emptied_chain.state));
    }
}

#[test]
fn cancel_all_removes_the_orders_whose_alias_is_in_its_range() {
    let mut chain = build_chain([1, 2, 3, 4, 25].into_iter());
    for (order_id, alias) in [(1, 19), (2, 20), (3, 30), (4, OrderId::MAX)] {
        chain.commit_timed(ACCOUNT, 10, build_failing_replacement(order_id, alias));
    }
    let cancelled = |order_count| Receipt::CancelledAll { order_count, next_order_id: None };
    assert_eq!(chain.commit_timed(ACCOUNT, 11, build_cancel_all(Some(1), 20)), cancelled(0));
    assert_eq!(chain.commit_timed(ACCOUNT, 9, build_cancel_all(None, 26)), cancelled(0));
    assert_eq!(chain.commit_timed(ACCOUNT, 11, build_cancel_all(None, 20)), cancelled(4));
    assert_eq!(chain.list_order_ids(ACCOUNT), [1]);
}

#[test]
fn truncated_cancel_all_continues_with_the_remaining_aliases() {
    let order_count = u64::from(MAX_BLOCK_CANCELS) + 1000;
    let mut chain = build_chain(0..order_count);
    let replacements = (0..order_count).map(|id| (ACCOUNT, build_failing_replacement(id, order_count + id)));
    chain.commit_operations(replacements);
    let receipt = chain.commit_timed(ACCOUNT, 1, build_cancel_all(None, order_count));
    let Receipt::CancelledAll { order_count: cancelled_count, next_order_id: Some(next_order_id) } = receipt
    else {
        panic!("{receipt:?} is not truncated");
    };
    assert_eq!(next_order_id, order_count + u64::from(cancelled_count));
    chain.commit_timed(ACCOUNT, 2, build_cancel_all(None, next_order_id));
    assert_eq!(chain.list_order_ids(ACCOUNT), [0; 0]);
}

#[test]
fn skipped_alias_is_charged_by_its_cost() {
    let max_skip_count =
        MAX_BLOCK_SKIPS + compute_reserve_share(MAX_BLOCK_SKIPS) + TRANSACTION_STEP_ALLOWANCE;
    let order_count = u64::from(max_skip_count / ALIAS_SKIP_COUNT) + 1;
    let mut chain = build_chain(0..order_count);
    let replacements = (0..order_count).map(|id| (ACCOUNT, build_failing_replacement(id, order_count + id)));
    chain.commit_operations(replacements);
    let receipt = chain.commit_timed(ACCOUNT, 1, build_cancel_all(Some(1), order_count));
    assert_eq!(receipt, Receipt::CancelledAll { order_count: 0, next_order_id: Some(2 * order_count - 1) });
}

#[test]
fn aborted_batch_that_starts_with_a_cancel_all_can_be_repeated() {
    let mut chain = build_chain(1..2);
    for price in [0, 1] {
        let items = [build_cancel_all(None, 20), build_replacement(1, 20, price)];
        chain.commit_timed(ACCOUNT, 1 + price, build_batch(BatchMode::AllOrNothing, &items));
    }
    assert_eq!(chain.list_order_ids(ACCOUNT), [20]);
}

#[test]
fn chain_of_each_signer_reaches_an_order_that_several_have_failed_to_replace() {
    for last_grant_id in 1..=MAX_ORDER_ALIASES as u64 {
        let mut chain = build_chain(1..2);
        grant_keys(&mut chain, MAX_ORDER_ALIASES as u64);
        // The first cancel of a chain creates the bounds of the cancel log.
        chain.commit_timed(ACCOUNT, 0, build_cancel(0));
        let entry_count = count_state_entries(&chain.state).unwrap();
        for grant_id in 1..=MAX_ORDER_ALIASES as u64 {
            commit_delegated(&mut chain, grant_id, 1, build_failing_replacement(1, 10 + grant_id));
        }
        assert_eq!(chain.list_order_ids(ACCOUNT), [1]);
        commit_delegated(&mut chain, last_grant_id, 2, build_cancel(10 + last_grant_id));
        assert_eq!(chain.list_order_ids(ACCOUNT), [0; 0]);
        // The order, its queue entry, its level and the order count are gone, and so is every alias.
        assert_eq!(count_state_entries(&chain.state), Ok(entry_count - 4));
    }
}

#[test]
fn order_is_cancelled_if_it_has_no_room_for_the_alias_of_another_signer() {
    let mut chain = build_chain(1..2);
    grant_keys(&mut chain, MAX_ORDER_ALIASES as u64);
    for grant_id in (1..=MAX_ORDER_ALIASES as u64).chain([1]) {
        commit_delegated(&mut chain, grant_id, 1, build_failing_replacement(1, 10));
    }
    chain.commit_timed(ACCOUNT, 1, build_failing_replacement(1, 1));
    assert_eq!(chain.list_order_ids(ACCOUNT), [1]);
    chain.commit_timed(ACCOUNT, 2, build_failing_replacement(1, 10));
    assert_eq!(chain.list_order_ids(ACCOUNT), [0; 0]);
}

#[test]
fn aliases_of_revoked_grants_leave_room_for_another() {
    let (mut chain, key) = (build_chain(1..2), get_address(ACCOUNT + 1));
    chain.commit_timed(ACCOUNT, 1, build_failing_replacement(1, 20));
    for grant_id in 1..=3 * MAX_ORDER_ALIASES as u64 {
        chain.commit_operations([(ACCOUNT, Operation::GrantKey { key })]);
        let delegation = Some(Delegation { account: get_address(ACCOUNT), grant_id });
        let payload = Payload { delegation, ..build_failing_replacement(1, 10).into() };
        assert_eq!(chain.commit_timed(ACCOUNT + 1, 1, payload), FailureReason::ZeroAmount.into());
        chain.commit_operations([(ACCOUNT, Operation::RevokeKey { key })]);
        assert_eq!(chain.list_order_ids(ACCOUNT), [1]);
    }
    assert_eq!(chain.commit_timed(ACCOUNT, 2, build_cancel(20)), Receipt::EMPTY_SUCCESS);
    assert!(
        chain.state.iter_from(&[]).all(|(key, _)| key[0] != ALIAS_TAG),
        "an alias has outlived its order"
    );
}

#[test]
fn alias_outlasts_a_later_replacement_that_keeps_that_id() {
    for (rules_version, expected_ids) in [(RulesVersion::V5, vec![1]), (RulesVersion::V6, vec![])] {
        let mut chain = build_chain(1..2);
        chain.rules_version = rules_version;
        chain.commit_timed(ACCOUNT, 10, build_failing_replacement(1, 2));
        chain.commit_timed(ACCOUNT, 30, build_replacement(2, 2, 1));
        chain.commit_timed(ACCOUNT, 20, build_cancel(2));
        assert_eq!(chain.list_order_ids(ACCOUNT), expected_ids);
    }
}
