//! An allowance bounds the loss of its sponsor, and waives no fee.

mod support;

use jonquil_exchange::*;
use jonquil_types::RulesVersion;
use support::*;

const ORDER_COUNT: u64 = 50;
const CANCEL_ALL: Operation = Operation::CancelAll { market: None, from_order_id: 0 };

fn build_grant(limit: u64) -> Operation {
    Operation::GrantAllowance { account: get_address(2), limit }
}

fn build_sponsored(operation: Operation) -> Payload {
    Payload { sponsor: Some(get_address(1)), ..operation.into() }
}

/// Account 2 has `balance` of asset 0, and `ORDER_COUNT` asks that account 1 has sponsored.
fn build_chain(balance: u64) -> Chain {
    let mut chain = Chain::with_deposit(
        1,
        StateLimits::DEFAULT,
        100,
        [(1, 0, 1_000_000), (1, 2, 1), (2, 0, balance), (2, 1, 1000)],
    );
    let asks = Vec::from_iter((0..ORDER_COUNT).map(|order_id| build_order(order_id, Side::Sell, 9, 1)));
    chain.commit_operations([
        (1, build_grant(50_000).into()),
        (2, build_sponsored(build_batch(BatchMode::AllOrNothing, &asks))),
    ]);
    chain
}

#[test]
fn refunds_of_a_revoked_grant_pay_for_no_account_beyond_the_next_limit() {
    let mut chain = build_chain(ORDER_COUNT);
    chain.commit_operations([
        (1, Operation::RevokeAllowance { account: get_address(2) }),
        (1, build_grant(1000)),
    ]);
    let created = (0..ORDER_COUNT).filter(|&index| {
        let transfer =
            build_sponsored(Operation::Transfer { to: get_address(10 + index), asset: 1, amount: 1 });
        chain.commit_operations([(2, transfer), (2, build_cancel(index).into())])[0] == Receipt::EMPTY_SUCCESS
    });
    assert_eq!(created.count(), 1000 / 201);
}

#[test]
fn only_a_complete_cancel_all_removes_sponsored_orders_without_a_fee() {
    let mut chain = build_chain(0);
    let partial = Operation::CancelAll { market: None, from_order_id: ORDER_COUNT - 1 };
    let payloads =
        [build_cancel(0).into(), partial.into(), build_sponsored(build_cancel(0)), CANCEL_ALL.into()];
    let unpaid = Receipt::from(FailureReason::InsufficientFee);
    let complete = Receipt::CancelledAll { order_count: ORDER_COUNT as u32 - 1, next_order_id: None };
    assert_eq!(
        chain.commit_operations(payloads.map(|it| (2, it))),
        [unpaid.clone(), unpaid, Receipt::EMPTY_SUCCESS, complete]
    );
}

#[test]
fn sponsored_cancel_all_takes_only_the_steps_that_its_allowance_pays() {
    let mut chain = build_chain(1 + 2 * 5);
    chain.settings = Some(vec![Setting::StepFee(5)]);
    chain.commit_operations([(1, build_grant(800 * ORDER_COUNT + 1 + 2 * 5))]);
    let order_count = TRANSACTION_STEP_ALLOWANCE + 2;
    let expected = Receipt::CancelledAll { order_count, next_order_id: Some(order_count.into()) };
    assert_eq!(chain.commit_operations([(2, build_sponsored(CANCEL_ALL))]), [expected]);
}

#[test]
fn funded_account_pays_for_a_cancel_all_that_its_allowance_cannot_complete() {
    let fee = 1 + 5 * (ORDER_COUNT - u64::from(TRANSACTION_STEP_ALLOWANCE));
    for (available_amount, is_sponsored) in [(1, false), (fee - 1, false), (fee, true)] {
        let mut chain = build_chain(1000);
        chain.settings = Some(vec![Setting::StepFee(5)]);
        chain.commit_operations([(1, build_grant(800 * ORDER_COUNT + available_amount))]);
        let expected = Receipt::CancelledAll { order_count: ORDER_COUNT as u32, next_order_id: None };
        assert_eq!(chain.commit_operations([(2, build_sponsored(CANCEL_ALL))]), [expected]);
        assert_eq!(chain.get_charges(0).unwrap().fee, fee);
        assert_eq!(chain.list_linked_receipts()[0].sponsor_link.is_some(), is_sponsored);
    }
}

#[test]
fn refund_for_a_transfer_of_the_sponsor_restores_no_allowance() {
    let mut chain = build_chain(1);
    chain.commit_operations(
        [(1, 2), (2, 1)]
            .map(|(from, to)| (from, Operation::Transfer { to: get_address(to), asset: 2, amount: 1 })),
    );
    assert_eq!(
        chain.run_query(AccountQuery { address: get_address(1) }).get_balance(0).held,
        u128::from(800 * ORDER_COUNT + 100 * ALLOWANCE_DEPOSIT_COUNT)
    );
    let lookup = chain.run_query(AllowanceQuery { address: get_address(2), sponsor: get_address(1) });
    assert_eq!(lookup.allowance.unwrap().deposits, 800 * ORDER_COUNT);
}

#[test]
fn account_pays_the_fee_of_a_transfer_or_mint_to_its_sponsor() {
    let mut chain = build_chain(10);
    let query = AllowanceQuery { address: get_address(2), sponsor: get_address(1) };
    let initial_allowance = chain.run_query(query);
    let operations = [
        Operation::Transfer { to: get_address(1), asset: 0, amount: 1500 },
        Operation::Mint { to: get_address(1), asset: 0, amount: 1500 },
        Operation::Transfer { to: get_address(1), asset: 0, amount: 5 },
    ];
    let receipts = chain.commit_operations(operations.map(|it| (2, build_sponsored(it))));
    assert_eq!(Vec::from_iter(receipts.iter().map(|it| *it == Receipt::EMPTY_SUCCESS)), [false, false, true]);
    assert_eq!(chain.run_query(query), initial_allowance);
    assert_eq!(chain.run_query(AccountQuery { address: get_address(2) }).get_balance(0).free, 10 - 5 - 3);
}

fn assert_stated_refund(rules_version: RulesVersion, expected_refund: u128) {
    let mut chain = build_chain(1000);
    chain.rules_version = rules_version;
    chain.commit_operations([(2, build_order(ORDER_COUNT, Side::Sell, 9, 1))]);
    // The account has paid the deposit of the first order, and the sponsor that of the second.
    let cancels = [ORDER_COUNT, 0, ORDER_COUNT].map(build_cancel);
    let batches = [&cancels[..], &cancels[..2]].map(|items| build_batch(BatchMode::AllOrNothing, items));
    let operations = batches.into_iter().chain([build_cancel(1)]);
    chain.commit_operations(operations.map(|operation| (2, build_sponsored(operation))).collect::<Vec<_>>());
    let list_refunds = |role| [0, 1, 2].map(|index| chain.get_role_charges(role, index).unwrap().refund);
    assert_eq!(list_refunds(ChargeRole::Payer), [0, 800, 800]);
    assert_eq!(
        list_refunds(ChargeRole::SponsoredAccount),
        [0, expected_refund, 0],
        "the refunds of the account"
    );
}

#[test]
fn sponsored_transaction_states_the_refund_of_its_account_from_rules_version_6() {
    assert_stated_refund(RulesVersion::V5, 0);
    assert_stated_refund(RulesVersion::V6, 800);
}

/// Known issue: the certified events of such a block have only the charges of the payer.
#[test]
#[should_panic(expected = "the refunds of the account")]
fn sponsored_transaction_of_rules_version_5_states_the_refund_of_its_account() {
    assert_stated_refund(RulesVersion::V5, 800);
}
