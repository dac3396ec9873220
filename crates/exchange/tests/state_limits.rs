//! The limits on the state, and removals by an account that cannot pay the fee.

mod support;

use jonquil_exchange::FailureReason::*;
use jonquil_exchange::*;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{RulesVersion, Timestamp};
use support::{Chain, build_cancel, build_order, build_replacement, get_address};

const FEE: u64 = 10;
const CANCEL_ALL: Operation = Operation::CancelAll { market: None, from_order_id: 0 };

fn build_transfer(recipient: u64, asset: AssetId) -> Operation {
    Operation::Transfer { to: get_address(recipient), asset, amount: 1 }
}

/// Account 1 fills the state with asks. The accounts from 2 to 40 hold only the quote asset.
fn build_full_chain() -> Chain {
    let limits = StateLimits { max_state_entries: 100, ..StateLimits::DEFAULT };
    let mut chain =
        Chain::with_limits(0, limits, (1..=40).map(|account| (account, 0, 1000)).chain([(1, 1, 1000)]));
    assert_eq!(chain.run_query(StateLimitsQuery), limits);
    let receipts = chain.commit_operations((0..50).map(|id| (1, build_order(id, Side::Sell, 10 + id, 2))));
    assert_eq!(receipts.last(), Some(&StateFull.into()));
    assert!((100..104).contains(&count_state_entries(&chain.state).unwrap()));
    chain
}

#[test]
fn full_state_creates_no_order_key_or_account() {
    let mut chain = build_full_chain();
    let (entry_count, grant) = (chain.state.get_entry_count(), Operation::GrantKey { key: get_address(3) });
    let operations = [build_order(0, Side::Buy, 1, 1), grant, build_transfer(99, 0)];
    assert_eq!(
        chain.commit_operations(operations.map(|operation| (2, operation))),
        vec![StateFull.into(); 3]
    );
    assert_eq!(chain.state.get_entry_count(), entry_count);
}

#[test]
fn new_signer_in_a_full_state_has_a_history_or_is_told_that_it_has_no_account() {
    let (mut chain, mut refused_count) = (build_full_chain(), 0);
    let signers = Vec::from_iter(100..200 + SIGNER_RESERVE_ACCOUNTS);
    for signers in signers.chunks(10_000) {
        chain.commit_block(&chain.build_timed_block(signers.iter().map(|signer| (*signer, 10, CANCEL_ALL))));
        for LinkedReceipt { receipt, sender_link, .. } in chain.list_linked_receipts() {
            assert_eq!(receipt.get_failure_reason(), sender_link.is_none().then_some(NoAccount));
            refused_count += usize::from(sender_link.is_none());
        }
    }
    assert_eq!(refused_count, 100);
    assert!(count_state_entries(&chain.state).unwrap() < 110 + SIGNER_RESERVE_ACCOUNTS);

    let entries = chain.compute_unchanged_entries(&[]);
    assert_eq!(chain.commit_timed(98, 10, build_cancel(1)), NoAccount.into());
    assert!(chain.list_entries() == entries, "the refused cancel has left a record");

    // The reserve starts again once a higher limit has admitted a signer.
    for (signer, max_state_entries) in [(98, u64::MAX), (99, 100)] {
        chain.settings = Some(vec![Setting::MaxStateEntries(max_state_entries)]);
        chain.commit_block(&chain.build_raw_block(Vec::new()));
        assert_eq!(chain.commit_timed(signer, 10, build_cancel(1)), OrderNotFound.into());
    }
}

#[test]
fn new_accounts_leave_room_for_orders() {
    let limits = StateLimits { max_state_entries: 800, ..StateLimits::DEFAULT };
    let mut chain = Chain::with_limits(1, limits, [(1, 0, 10_000), (2, 0, 1000)]);
    let receipts = chain.commit_operations((100..900).map(|recipient| (1, build_transfer(recipient, 0))));
    assert_eq!((receipts.last(), count_state_entries(&chain.state)), (Some(&StateFull.into()), Ok(700)));
    chain.commit_operations((0..49).map(|order_id| (2, build_order(order_id, Side::Buy, 1, 1))));
    assert_eq!(chain.list_order_ids(2).len(), 49);
}

#[test]
fn full_state_of_rules_version_4_creates_no_order_key_or_account() {
    let mut chain = build_full_chain();
    chain.rules_version = RulesVersion::V4;
    let (entry_count, grant) = (chain.state.get_entry_count(), Operation::GrantKey { key: get_address(3) });
    let operations =
        [(2, build_order(0, Side::Buy, 1, 1)), (2, grant.clone()), (2, build_transfer(99, 0)), (99, grant)];
    assert_eq!(chain.commit_operations(operations), vec![TooManyKeys.into(); 4]);
    assert_eq!(chain.state.get_entry_count(), entry_count);
    // One entry stands for the cancels of all signers without an account, until they expire.
    chain.commit_block(&chain.build_timed_block((99..200).map(|account| (account, 1, CANCEL_ALL))));
    assert_eq!(chain.state.get_entry_count(), entry_count + 1);
    chain.time = Timestamp(1) + MAX_VALIDITY_WINDOW;
    chain.commit_operations([(99, build_transfer(2, 0))]);
    assert_eq!(chain.state.get_entry_count(), entry_count);
}

#[test]
fn rules_version_2_records_nothing_for_a_signer_without_an_account_in_a_full_state() {
    let mut chain = build_full_chain();
    chain.rules_version = RulesVersion::V2;
    let entry_count = chain.state.get_entry_count();
    chain.commit_timed(99, 1, CANCEL_ALL);
    chain.commit_timed(2, 1, build_replacement(1, 2, 0));
    assert_eq!(chain.state.get_entry_count(), entry_count + 2, "only account 2 has a page in the cancel log");
}

#[test]
fn cancel_of_a_signer_without_an_account_voids_its_order_in_a_full_state() {
    // The account is created by a deposit, by another transaction of its own, or by another cancel.
    let first_operations = [None, Some(build_transfer(2, 0)), Some(build_cancel(5))];
    // The rules of the cancel, the rules of the later blocks, and the reason of the order.
    let versions = [(4, 4, WorkLimit), (4, 5, CancelLogLimit), (5, 5, OrderVoided)];
    let cases = first_operations.iter().flat_map(|operation| versions.map(|it| (operation.clone(), it)));
    for (first_operation, (cancel_version, later_version, reason)) in cases {
        let mut chain = build_full_chain();
        chain.rules_version = RulesVersion(cancel_version);
        chain.commit_timed(99, 10, build_cancel(1));
        chain.rules_version = RulesVersion(later_version);
        chain.commit_timed(1, 0, CANCEL_ALL);
        chain.commit_operations(first_operation.map(|operation| (99, operation)));
        chain.commit_operations(vec![(1, build_transfer(99, 0)); 2]);
        let bid = build_order(1, Side::Buy, 1, 1);
        assert_eq!(chain.commit_timed(99, 9, bid.clone()), reason.into());
        assert_eq!(chain.commit_timed(99, 11, bid.clone()).get_failure_reason(), None);
        assert_eq!(
            chain.commit_timed(2, 9, bid).get_failure_reason(),
            None,
            "an older account is unaffected"
        );
    }
}

#[test]
fn failed_replacement_cancels_its_order_beyond_the_reserve() {
    let mut chain = build_full_chain().with_renamings();
    chain.commit_timed(1, 1, build_replacement(1, 100, 0));
    chain.commit_operations((2..=40).map(|recipient| (1, build_transfer(recipient, 1))));
    chain.commit_timed(1, 2, build_replacement(2, 101, 0));
    assert_eq!(chain.list_order_ids(1)[..3], [0, 1, 3]);
}

#[test]
fn full_state_allows_fills_transfers_replacements_and_cancels() {
    let mut chain = build_full_chain();
    assert_eq!(chain.commit_timed(2, 0, build_order(0, Side::Buy, 10, 1)).get_fills().len(), 1);
    let transfers =
        [(3, 0), (3, 1), (4, 1), (5, 1)].map(|(recipient, asset)| (1, build_transfer(recipient, asset)));
    assert_eq!(chain.commit_operations(transfers), vec![Receipt::EMPTY_SUCCESS; 4]);
    let receipt = chain.commit_timed(2, 0, build_order(0, Side::Buy, 10, 5));
    assert_eq!((receipt.get_fills().len(), receipt.is_incomplete()), (1, true));
    assert_eq!(chain.commit_timed(1, 0, build_replacement(1, 1, 11)).get_failure_reason(), None);
    chain.commit_timed(2, 2, build_cancel(7));
    assert!(count_state_entries(&chain.state).unwrap() >= 100);

    chain.commit_timed(1, 0, Operation::CancelAll { market: None, from_order_id: 0 });
    for order_id in [7, 8] {
        chain.commit_timed(2, 1, build_order(order_id, Side::Buy, 1, 1));
    }
    assert_eq!(chain.list_order_ids(2), [8]);
}

#[test]
fn new_balances_of_existing_accounts_end_at_their_reserve() {
    let mut chain = build_full_chain();
    let receipts = chain.commit_operations((2..=40).map(|recipient| (1, build_transfer(recipient, 1))));
    assert_eq!(receipts.last(), Some(&StateFull.into()));
    assert_eq!(chain.commit_timed(40, 0, build_order(0, Side::Buy, 10, 1)), StateFull.into());
    assert_eq!(chain.commit_timed(2, 0, build_order(0, Side::Buy, 10, 1)).get_fills().len(), 1);
    assert_eq!(count_state_entries(&chain.state), Ok(100 + 100 / BALANCE_RESERVE_DIVISOR + 1));
}

#[test]
fn account_limit_counts_the_orders_of_rules_version_1() {
    let limits = StateLimits { max_account_orders: 3, ..StateLimits::DEFAULT };
    let mut chain = Chain::with_limits(0, limits, [(1, 1, 100), (2, 0, 100)]);
    let build_ask = |order_id| (1, build_order(order_id, Side::Sell, 1, 1));
    chain.rules_version = RulesVersion::V1;
    chain.commit_operations((0..4).map(build_ask));
    chain.rules_version = RulesVersion::V2;
    let purchase = (2, build_order(0, Side::Buy, 1, 1));
    chain.commit_operations([(1, build_cancel(3)), build_ask(4), purchase, build_ask(5), build_ask(6)]);
    assert_eq!(chain.list_order_ids(1), [1, 2, 5]);
}

#[test]
fn removal_without_a_free_balance_pays_from_its_hold_or_is_prepaid() {
    let mut chain = Chain::new(FEE, [(1, 0, 4 * FEE), (1, 1, 1)]);
    let key = get_address(2);
    let set_up =
        [Operation::GrantKey { key }, build_order(1, Side::Sell, 99, 1), build_order(2, Side::Buy, FEE, 1)];
    chain.commit_operations(set_up.map(|operation| (1, operation)));
    let removals = [
        Operation::RevokeKey { key },
        build_cancel(1),
        Operation::CancelAll { market: None, from_order_id: 0 },
    ];
    let fee_counts = removals.clone().map(|removal| {
        assert_eq!(chain.commit_timed(1, 1, removal).get_failure_reason(), None);
        chain.run_query(AccountQuery { address: get_address(0) }).get_balance(0).free / u128::from(FEE)
    });
    assert_eq!((fee_counts, chain.list_order_ids(1)), ([3, 3, 4], Vec::new()));

    for account in [1, 99] {
        let entries = chain.compute_unchanged_entries(&[account; 3]);
        let block = chain.build_timed_block(removals.clone().map(|removal| (account, 2, removal)));
        assert_eq!(chain.commit_block(&block), vec![InsufficientFee.into(); 3]);
        assert_eq!(chain.list_entries(), entries);
    }
}

#[test]
fn cancel_in_a_full_state_voids_no_order_of_another_signer() {
    let mut chain = build_full_chain();
    chain.commit_timed(98, 10, build_cancel(1));
    chain.commit_timed(1, 0, CANCEL_ALL);
    assert_eq!(chain.commit_operations([(1, build_transfer(99, 0))]), [Receipt::EMPTY_SUCCESS]);
    let receipt = chain.commit_timed(99, 9, build_order(1, Side::Buy, 1, 1));
    assert_eq!(receipt.get_failure_reason(), None, "the cancel of another signer voided the order");
}
