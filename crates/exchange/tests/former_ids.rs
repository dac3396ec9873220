//! A transaction reaches the order of a replacement that never executed through a former ID, and no other order.

mod support;

use jonquil_exchange::*;
use jonquil_state::{Application, FeeVerdict};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{ChainId, RulesVersion, Timestamp, Transaction, ValidityWindow, verify_transactions};
use support::{
    Chain, build_batch, build_cancel, build_order, build_replacement, build_timed_transaction, get_address,
};

const ACCOUNT: u64 = 1;
/// The replacement of order 1 was signed with the `valid_from` 20.
const FORMER_ID: FormerId = FormerId { item_index: 0, market: 0, order_id: 1, signed_before: Timestamp(20) };

fn build_bid(order_id: OrderId) -> Operation {
    build_order(order_id, Side::Buy, 1, 1)
}

/// Order 1 has the `valid_from` 10.
fn build_chain() -> Chain {
    let mut chain = Chain::new(0, [(ACCOUNT, 0, 100)]).with_renamings();
    chain.commit_timed(ACCOUNT, 10, build_bid(1));
    chain
}

fn encode_payload(payload: impl Into<Payload>, former_ids: &[FormerId]) -> Vec<u8> {
    let mut bytes = payload.into().to_bytes();
    append_former_ids(&mut bytes, former_ids);
    bytes
}

fn build_transaction(valid_from: u64, operation: Operation, former_ids: &[FormerId]) -> Transaction {
    build_timed_transaction(ACCOUNT, valid_from, &encode_payload(operation, former_ids))
}

fn commit_operation(
    chain: &mut Chain,
    valid_from: u64,
    operation: Operation,
    former_id: FormerId,
) -> Receipt {
    let block = chain.build_raw_block(vec![build_transaction(valid_from, operation, &[former_id])]);
    chain.commit_block(&block).remove(0)
}

#[test]
fn cancel_removes_the_former_order_only_if_it_was_signed_before_in_that_market() {
    for (former_id, expected_receipt, expected_ids) in [
        (FORMER_ID, Receipt::EMPTY_SUCCESS, vec![]),
        (
            FormerId { signed_before: Timestamp(10), ..FORMER_ID },
            FailureReason::OrderNotFound.into(),
            vec![1],
        ),
        (FormerId { market: 1, ..FORMER_ID }, FailureReason::OrderNotFound.into(), vec![1]),
    ] {
        let mut chain = build_chain();
        assert_eq!(commit_operation(&mut chain, 30, build_cancel(2), former_id), expected_receipt);
        assert_eq!(chain.list_order_ids(ACCOUNT), expected_ids);
    }
}

#[test]
fn cancel_spares_an_id_that_another_process_has_reused() {
    let mut chain = build_chain();
    for (valid_from, operation) in [(21, build_cancel(1)), (22, build_bid(1)), (23, build_bid(2))] {
        chain.commit_timed(ACCOUNT, valid_from, operation);
    }
    commit_operation(&mut chain, 30, build_cancel(2), FORMER_ID);
    assert_eq!(chain.list_order_ids(ACCOUNT), [1]);
}

#[test]
fn cancel_all_counts_the_former_order() {
    let cancel_all = Operation::CancelAll { market: None, from_order_id: 2 };
    let receipt = commit_operation(&mut build_chain(), 30, cancel_all, FORMER_ID);
    assert_eq!(receipt, Receipt::CancelledAll { order_count: 1, next_order_id: None });
}

#[test]
fn former_id_reaches_the_alias_of_its_time() {
    let mut chain = build_chain();
    chain.commit_timed(ACCOUNT, 15, build_replacement(1, 2, 0));
    chain.commit_timed(ACCOUNT, 25, build_bid(2));
    commit_operation(&mut chain, 30, build_cancel(3), FormerId { order_id: 2, ..FORMER_ID });
    assert_eq!(chain.list_order_ids(ACCOUNT), [2]);
}

#[test]
fn only_a_successful_order_ends_a_former_id() {
    let aborted = build_batch(BatchMode::AllOrNothing, &[build_bid(2), build_cancel(7)]);
    for (order, expected_ids) in
        [(build_bid(2), vec![1]), (build_order(2, Side::Buy, 1, 1000), vec![]), (aborted, vec![])]
    {
        let mut chain = build_chain();
        commit_operation(&mut chain, 25, order, FORMER_ID);
        (30..32)
            .for_each(|valid_from| _ = commit_operation(&mut chain, valid_from, build_cancel(2), FORMER_ID));
        assert_eq!(chain.list_order_ids(ACCOUNT), expected_ids);
    }
}

#[test]
fn former_id_of_the_future_leaves_the_order_its_aliases() {
    let mut chain = build_chain();
    commit_operation(
        &mut chain,
        25,
        build_bid(2),
        FormerId { signed_before: Timestamp(u64::MAX), ..FORMER_ID },
    );
    chain.commit_timed(ACCOUNT, 30, build_replacement(1, 3, 0));
    chain.commit_timed(ACCOUNT, 31, build_cancel(3));
    assert_eq!(chain.list_order_ids(ACCOUNT), [2]);
}

#[test]
fn batch_keeps_the_former_order_if_it_aborts_or_replaces_that() {
    for (mode, last_item, expected_id) in
        [(BatchMode::AllOrNothing, build_cancel(7), 1), (BatchMode::PerItem, build_replacement(1, 2, 1), 2)]
    {
        let mut chain = build_chain();
        commit_operation(&mut chain, 30, build_batch(mode, &[build_cancel(2), last_item]), FORMER_ID);
        assert_eq!(chain.list_order_ids(ACCOUNT), [expected_id]);
    }
}

#[test]
fn cancel_voids_the_former_order_that_it_overtakes() {
    for (valid_from, expected_ids) in [(19, vec![]), (21, vec![1])] {
        let mut chain = Chain::new(0, [(ACCOUNT, 0, 100)]);
        commit_operation(&mut chain, 30, build_cancel(2), FORMER_ID);
        chain.commit_timed(ACCOUNT, valid_from, build_bid(1));
        assert_eq!(chain.list_order_ids(ACCOUNT), expected_ids);
    }
}

#[test]
fn former_order_prepays_a_cancel_without_a_free_balance() {
    let key = derive_account_key(0, 0);
    let sign_payload = |valid_from, payload: &[u8]| {
        let window = ValidityWindow { valid_from: Timestamp(valid_from), expires_at: Timestamp(100) };
        Transaction::sign_payload(&key, ChainId::default(), valid_from, window, payload).unwrap()
    };
    let mut chain = Chain::new(1, [(ACCOUNT, 0, 3)]);
    chain.commit_operations([(
        ACCOUNT,
        Operation::Transfer { to: key.get_public_key(), asset: 0, amount: 2 },
    )]);
    chain.commit_block(&chain.build_raw_block(vec![sign_payload(10, &encode_payload(build_bid(1), &[]))]));
    let cancel = sign_payload(30, &encode_payload(build_cancel(2), &[FORMER_ID]));
    let verified = verify_transactions(ChainId::default(), vec![cancel.clone()]).remove(0).unwrap();
    assert!(Exchange::read_funding(&chain.state, &[verified])[0].removal.is_some());
    let block = chain.build_raw_block(vec![cancel]);
    assert_eq!(chain.check_draft(&block), [FeeVerdict::Paid]);
    assert_eq!(chain.commit_block(&block), [Receipt::EMPTY_SUCCESS]);
}

#[test]
fn rules_version_5_takes_former_ids_for_a_malformed_payload_of_the_signer() {
    let mut chain = build_chain();
    chain.rules_version = RulesVersion::V5;
    chain.commit_operations([(ACCOUNT, Operation::GrantKey { key: get_address(2) })]);
    let delegation = Some(Delegation { account: get_address(ACCOUNT), grant_id: 1 });
    let payload = encode_payload(Payload { delegation, ..build_cancel(1).into() }, &[FORMER_ID]);
    let transaction = build_timed_transaction(2, 30, &payload);
    let block = chain.build_raw_block(vec![transaction.clone()]);
    assert_eq!(chain.commit_block(&block), [FailureReason::MalformedPayload.into()]);
    assert_eq!(chain.list_linked_receipts()[0].get_payer(&transaction), get_address(2));
    assert_eq!(chain.list_order_ids(ACCOUNT), [1]);
}

#[test]
fn payer_of_an_unpaid_cancel_is_the_account_only_if_the_trade_key_is_authorized() {
    for (rules_version, grant_id, expected_payer) in
        [(RulesVersion::V6, 1, ACCOUNT), (RulesVersion::V6, 2, 2), (RulesVersion::V5, 1, 2)]
    {
        let mut chain = Chain::new(1, [(ACCOUNT, 0, 1)]);
        chain.rules_version = rules_version;
        chain.commit_operations([(ACCOUNT, Operation::GrantKey { key: get_address(2) })]);
        let delegation = Some(Delegation { account: get_address(ACCOUNT), grant_id });
        let payload = encode_payload(Payload { delegation, ..build_cancel(2).into() }, &[FORMER_ID]);
        let transaction = build_timed_transaction(2, 30, &payload);
        let expected_reason =
            if grant_id == 1 { FailureReason::InsufficientFee } else { FailureReason::UnauthorizedKey };
        let block = chain.build_raw_block(vec![transaction.clone()]);
        assert_eq!(chain.commit_block(&block), [expected_reason.into()]);
        assert_eq!(chain.list_linked_receipts()[0].get_payer(&transaction), get_address(expected_payer));
    }
}

#[test]
fn former_ids_cost_1_each_and_must_name_an_order_or_a_cancel() {
    let payload = encode_payload(build_cancel(2), &[FORMER_ID; MAX_FORMER_IDS]);
    assert_eq!((check_payload(&payload), compute_cost(&payload)), (Ok(()), 222));
    assert_eq!(Payload::from_bytes(&payload), Ok(build_cancel(2).into()));
    for payload in [
        encode_payload(build_cancel(2), &[FORMER_ID; MAX_FORMER_IDS + 1]),
        encode_payload(build_cancel(2), &[FormerId { item_index: 1, ..FORMER_ID }]),
        encode_payload(Operation::Burn { asset: 0, amount: 1 }, &[FORMER_ID]),
        [encode_payload(build_cancel(2), &[]), vec![0]].concat(),
        [encode_payload(build_cancel(2), &[FORMER_ID]), vec![0]].concat(),
    ] {
        assert!(matches!(check_payload(&payload), Err(PayloadError::Malformed(_))), "{payload:?}");
    }
}
