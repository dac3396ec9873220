//! Deposits for state entries, and the charges that a block states. The reference model covers their combinations.

mod support;

use jonquil_exchange::FailureReason::*;
use jonquil_exchange::*;
use jonquil_state::Application;
use jonquil_types::{RulesVersion, Timestamp};
use support::{Chain, Statements, build_cancel, build_order, build_replacement, get_address};

const FEE: u64 = 1;
const DEPOSIT: u64 = 100;
const ORDER_DEPOSIT: u64 = ORDER_DEPOSIT_COUNT * DEPOSIT;

/// Account 1 has `quote_amount`, and 1,000 of asset 1.
fn build_chain(quote_amount: u64) -> Chain {
    Chain::with_deposit(FEE, StateLimits::DEFAULT, DEPOSIT, [(0, 0, 0), (1, 0, quote_amount), (1, 1, 1000)])
}

fn build_transfer(recipient: u64, asset: AssetId, amount: u64) -> Operation {
    Operation::Transfer { to: get_address(recipient), asset, amount }
}

fn get_quote_balance(chain: &Chain, account: u64) -> AssetBalance {
    chain.run_query(AccountQuery { address: get_address(account) }).get_balance(QUOTE_ASSET)
}

#[test]
fn capital_bounds_the_accounts_that_a_user_creates() {
    let mut chain = build_chain(10_000);
    let receipts = chain.commit_operations((100..200).map(|recipient| (1, build_transfer(recipient, 0, 1))));
    assert_eq!(receipts[97..99], [Receipt::EMPTY_SUCCESS, InsufficientDeposit.into()]);
    // The fee empties the new account, which stays with its deposit.
    chain.commit_operations([(100, build_cancel(1))]);
    assert_eq!((get_quote_balance(&chain, 100).free, get_quote_balance(&chain, 1).held), (0, 9800));
}

#[test]
fn deleted_balance_refunds_its_payer_the_recorded_amount() {
    let mut chain = build_chain(1000);
    chain.settings = Some(vec![Setting::Deposit(7)]);
    chain.commit_operations([(1, build_transfer(2, 1, 5)), (1, build_transfer(2, 0, FEE))]);
    assert_eq!(chain.get_charges(0), Some(Charges { fee: FEE, deposit: 200, refund: 0 }));
    assert_eq!(chain.commit_operations([(2, build_transfer(1, 1, 5))]), [Receipt::EMPTY_SUCCESS]);
    assert_eq!(get_quote_balance(&chain, 1), AssetBalance { asset: 0, free: 897, held: 100 });
    assert_eq!(chain.run_query(AccountQuery { address: get_address(2) }).balances, [AssetBalance::default()]);
}

#[test]
fn deposits_cover_every_entry_of_an_account() {
    let mut chain = build_chain(1_000_000).with_renamings();
    chain.commit_operations([(1, build_cancel(1))]);
    let initial_count = count_state_entries(&chain.state).unwrap();
    let grants = (2..=5).map(|key| Operation::GrantKey { key: get_address(key) });
    let asks = (1..=20).map(|order_id| build_order(order_id, Side::Sell, order_id, 1));
    let deadline = Operation::ScheduleCancel { deadline: Some(Timestamp(1)) };
    chain.commit_operations(grants.chain(asks).chain([deadline]).map(|operation| (1, operation)));
    for (grant_id, order_id) in (1..=4).flat_map(|grant_id| (1..=20).map(move |id| (grant_id, id))) {
        let delegation = Some(Delegation { account: get_address(1), grant_id });
        let payload = Payload { delegation, ..build_replacement(order_id, 100 + order_id, 0).into() };
        chain.commit_timed(1 + grant_id, 1, payload);
    }
    // The 20 orders share one count.
    let entry_count = count_state_entries(&chain.state).unwrap() - initial_count;
    assert_eq!(get_quote_balance(&chain, 1).held, u128::from((entry_count + 19) * DEPOSIT));
}

#[test]
fn fills_and_cancels_need_no_free_balance() {
    let mut chain = build_chain(10_000);
    chain.commit_operations([(1, build_transfer(2, 0, FEE + 2 + ORDER_DEPOSIT + DEPOSIT))]);
    chain.settings = Some(vec![Setting::Deposit(u64::MAX)]);
    chain.commit_operations([(2, build_order(1, Side::Buy, 1, 2))]);
    let (side, time_in_force) = (Side::Sell, TimeInForce::Ioc);
    let sale = Operation::Place { market: 0, order_id: 1, side, price: 1, quantity: 1, time_in_force };
    assert_eq!(chain.commit_timed(1, 0, sale).get_fills().len(), 1);
    assert_eq!(get_quote_balance(&chain, 2).free, 0);

    let block = chain.build_block([(2, build_cancel(1))]);
    assert_eq!(chain.find_omitted(&block), [false]);
    assert_eq!(chain.commit_block(&block), [Receipt::EMPTY_SUCCESS]);
    assert_eq!(chain.get_charges(0), Some(Charges { fee: FEE, deposit: 0, refund: ORDER_DEPOSIT.into() }));
}

#[test]
fn fee_check_counts_the_deposits_of_earlier_transactions() {
    let cases = [
        (build_order(1, Side::Sell, 1, 1), ORDER_DEPOSIT),
        (build_transfer(2, 1, 1), 2 * DEPOSIT),
        (Operation::GrantKey { key: get_address(2) }, 3 * DEPOSIT),
        (Operation::ScheduleCancel { deadline: Some(Timestamp(1)) }, 3 * DEPOSIT),
    ];
    for (operation, deposit) in cases {
        let (chain, payment) = (build_chain(FEE + deposit), (1, build_transfer(0, 0, 1)));
        let draft = chain.build_block([(1, operation.clone()), payment.clone()]);
        assert_eq!(chain.find_omitted(&draft), [false, true], "{operation:?}");
        let parent = chain.build_block([(1, operation)]);
        let ancestors = [(&parent, &chain.sum_debits(&parent))];
        assert_eq!(Exchange::find_uncertain(&chain.state, &ancestors, &chain.build_block([payment])), [true]);
    }
}

#[test]
fn charges_of_a_block_with_several_pages_add_up() {
    let mut chain = build_chain(50_000);
    let mut statements = Statements::new(&chain, 0..10);
    let block =
        chain.build_block((0..1000).map(|index| (1 + index % 7 / 6, build_transfer(index + 3, 0, 1))));
    chain.commit_block(&block);
    statements.reconcile_block(&chain, &block);
    let deposit_sum: u128 = (0..1000).map(|index| chain.get_charges(index).unwrap().deposit).sum();
    assert_eq!(deposit_sum, get_quote_balance(&chain, 1).held);
}

#[test]
fn rules_version_4_ignore_a_change_with_a_deposit() {
    let mut chain = Chain::new(FEE, []);
    chain.rules_version = RulesVersion::V4;
    let entries = chain.compute_unchanged_entries(&[]);
    chain.settings = Some(vec![Setting::Fee(2), Setting::Deposit(0)]);
    chain.commit_block(&chain.build_raw_block(Vec::new()));
    assert_eq!(chain.list_entries(), entries);
}

#[test]
fn fill_of_a_bid_from_before_the_deposit_needs_none_and_adds_at_most_one_entry() {
    // Both accounts together own less than one deposit.
    let mut chain = Chain::new(0, [(0, 0, 0), (1, 0, 10), (2, 0, 1), (2, 1, 10)]);
    chain.commit_operations([(1, build_order(1, Side::Buy, 1, 10))]);
    chain.commit_settings(&[Setting::Deposit(DEPOSIT)]);
    let initial_count = count_state_entries(&chain.state).unwrap();
    for order_id in 1..=3 {
        let time_in_force = TimeInForce::Ioc;
        let sale =
            Operation::Place { market: 0, order_id, side: Side::Sell, price: 1, quantity: 1, time_in_force };
        assert_eq!(chain.commit_timed(2, order_id, sale).get_fills().len(), 1);
        assert_eq!(count_state_entries(&chain.state).unwrap(), initial_count + 1);
        // The emptied balance stays, so the next fill creates no other one.
        assert_eq!(chain.commit_timed(1, order_id, build_transfer(2, 1, 1)).get_failure_reason(), None);
        assert_eq!(count_state_entries(&chain.state).unwrap(), initial_count + 1);
    }
    let held_amounts = [1, 2].map(|account| get_quote_balance(&chain, account).held);
    assert_eq!(held_amounts, [7, 0]);
}
