//! Large sweeps, maximum amounts, bad payloads and the pinned encodings.

mod support;

use jonquil_exchange::*;
use jonquil_types::{Priority, PublicKey};
use serde_json::json;
use support::{Chain, build_order, build_parameters, build_transaction, get_address};

#[test]
fn one_order_sweeps_50000_orders_in_price_time_order() {
    let mut chain = Chain::new(0, (1..=100).map(|maker| (maker, 1, 500)).chain([(0, 0, u64::MAX)]));
    let totals = compute_asset_totals(&chain.state).unwrap();
    let get_price = |order_id| 1000 - order_id % 250;
    chain.commit_operations(
        (0..50_000).map(|id| (1 + id % 100, build_order(id, Side::Sell, get_price(id), 1))),
    );
    let receipts = chain.commit_operations([(0, build_order(0, Side::Buy, 1000, 50_007))]);
    let mut expected_ids: Vec<u64> = (0..50_000).collect();
    expected_ids.sort_by_key(|&id| get_price(id));
    assert!(receipts[0].get_fills().iter().map(|fill| fill.maker_order_id).eq(expected_ids));
    let book = chain.run_query(OrderBookQuery { market: 0, depth: 10 });
    assert_eq!(
        (book.bids, book.asks),
        (vec![PriceLevel { price: 1000, quantity: 7, order_count: 1 }], vec![])
    );
    assert_eq!(compute_asset_totals(&chain.state).unwrap(), totals);
    // Parameters, three supplies, two balances per account, and the order, queue entry, level and order count of the remainder.
    assert_eq!(chain.state.get_entry_count(), 1 + 3 + 2 * 101 + 4);
}

#[test]
fn balances_exceed_64_bits_and_an_overflowing_order_changes_nothing() {
    let mut chain = Chain::new(0, [(1, 0, u64::MAX), (2, 0, u64::MAX), (2, 1, 1)]);
    let receipts = chain.commit_operations([
        (2, build_order(1, Side::Sell, u64::MAX, 1)),
        (1, build_order(1, Side::Buy, u64::MAX, 1)),
    ]);
    assert_eq!(receipts[1].get_fills()[0].price, u64::MAX);
    let account = chain.run_query(AccountQuery { address: get_address(2) });
    assert_eq!(json!(account.balances[0]), json!({"asset": 0, "free": "36893488147419103230", "held": "0"}));
    let entries = chain.compute_unchanged_entries(&[2]);
    let receipts = chain.commit_operations([(2, build_order(1, Side::Buy, u64::MAX, 2))]);
    assert_eq!(
        (receipts[0].get_failure_reason(), chain.list_entries()),
        (Some(FailureReason::Overflow), entries)
    );
}

#[test]
fn a_rejected_payload_fails_and_pays_the_fee() {
    let build_transfer = |to, memo_length| {
        Payload {
            sponsor: None,
            delegation: None,
            operation: Operation::Transfer { to, asset: 0, amount: 1 },
            memo: vec![7; memo_length],
        }
        .to_bytes()
    };
    let valid = build_transfer(get_address(2), 3);
    assert_eq!(check_payload(&build_transfer(get_address(2), MAX_MEMO_BYTES)), Ok(()));
    let mut payloads: Vec<_> = (0..valid.len()).map(|length| valid[..length].to_vec()).collect();
    payloads.extend([
        [&valid[..], &[0]].concat(),
        vec![255; 60],
        build_transfer(get_address(2), MAX_MEMO_BYTES + 1),
    ]);
    payloads.push(build_transfer(PublicKey([0; 32]), 0));
    assert!(payloads.iter().all(|payload| check_payload(payload).is_err()));
    let mut chain = Chain::new(2, [(1, 0, 1000)]);
    let block = chain.build_raw_block(payloads.iter().map(|payload| build_transaction(1, payload)).collect());
    let mut receipts = chain.commit_block(&block);
    assert_eq!(receipts.pop(), Some(Receipt::Failure { reason: FailureReason::SmallOrderRecipient }));
    assert_eq!(
        receipts,
        vec![Receipt::Failure { reason: FailureReason::MalformedPayload }; payloads.len() - 1]
    );
    let get_account = |account| chain.run_query(AccountQuery { address: get_address(account) });
    assert_eq!(get_account(0).get_balance(0).free, 2 * payloads.len() as u128);
    assert_eq!(get_account(2).balances, []);
}

#[test]
fn queries_are_paged_and_reject_the_proof_of_another_query() {
    let mut chain = Chain::new(0, [(1, 0, 1000)]);
    chain.commit_operations(
        [(0, 1), (1, 2), (u64::MAX, 3)].map(|(id, price)| (1, build_order(id, Side::Buy, price, 1))),
    );
    let get_page = |after_order_id| {
        let page = chain.run_query(OpenOrdersQuery { address: get_address(1), after_order_id, limit: 2 });
        (page.orders.iter().map(|order| order.order_id).collect::<Vec<_>>(), page.has_more)
    };
    assert_eq!(get_page(None), (vec![0, 1], true));
    assert_eq!(get_page(Some(1)), (vec![u64::MAX], false));
    assert_eq!(get_page(Some(u64::MAX)), (vec![], false));
    let query = OrderBookQuery { market: 0, depth: 2 };
    let book = chain.run_query(query);
    assert_eq!(
        (book.bids[0].price, book.bids.len(), book.has_more_bids, book.has_more_asks),
        (3, 2, true, false)
    );
    let proofs = query.prove_answer(&chain.state);
    assert!(query.verify_answer(chain.state.get_root(), &proofs[..1]).is_err());
    assert!(query.verify_answer(Default::default(), &proofs).is_err());
    assert_eq!(chain.run_query(ParametersQuery), build_parameters(0));
}

#[test]
fn only_operations_that_cannot_take_liquidity_have_high_priority() {
    let get_priority = |operation| classify_payload(&Payload::from(operation).to_bytes());
    let place = |time_in_force| Operation::Place {
        market: 0,
        order_id: 1,
        side: Side::Buy,
        price: 1,
        quantity: 1,
        time_in_force,
    };
    let replace = |post_only| Operation::Replace {
        market: 0,
        order_id: 1,
        new_order_id: 2,
        price: 1,
        quantity: 1,
        post_only,
    };
    let high = [Operation::Cancel { market: 0, order_id: 1 }, place(TimeInForce::PostOnly), replace(true)];
    assert_eq!(high.map(get_priority), [Priority::High; 3]);
    assert_eq!(
        [place(TimeInForce::Gtc), place(TimeInForce::Ioc), replace(false)].map(get_priority),
        [Priority::Normal; 3]
    );
    assert_eq!(classify_payload(&[3]), Priority::Normal);
}

#[test]
fn genesis_rejects_invalid_parameters_and_allocations() {
    let parameters = build_parameters(0);
    let allocation = Allocation { address: get_address(1), asset: 0, amount: 1 };
    let get_error = |parameters, allocations: &[_]| {
        build_genesis_state(parameters, allocations.to_vec()).unwrap_err().to_string()
    };
    assert!(get_error(Parameters { market_count: 3, ..parameters }, &[]).contains("market_count 3"));
    assert!(get_error(parameters, &[allocation, allocation]).contains("two allocations"));
    assert!(get_error(parameters, &[Allocation { asset: 3, ..allocation }]).contains("asset 3"));
    assert!(
        get_error(parameters, &[Allocation { address: PublicKey([0; 32]), ..allocation }])
            .contains("small-order")
    );
}

#[test]
fn encodings_are_pinned() {
    let payload = Payload {
        sponsor: None,
        delegation: None,
        operation: build_order(91, Side::Sell, 258, 7),
        memo: vec![0xab],
    };
    let expected_bytes = "01 0000 5b00000000000000 01 0201000000000000 0700000000000000 00 01000000 ab";
    assert_eq!(hex::encode(payload.to_bytes()), expected_bytes.replace(' ', ""));
    let operation = json!({"op": "place", "market": 0, "orderId": "91", "side": "sell", "price": "258",
        "quantity": "7", "timeInForce": "gtc"});
    assert_eq!(json!(payload), json!({"operation": operation, "memo": "ab"}));
    assert_eq!(serde_json::from_value::<Payload>(json!(payload)).unwrap(), payload);
    let failure = Receipt::from_bytes(&[1, 10, 0, 0]).unwrap();
    assert_eq!(json!(failure), json!({"result": "failure", "reason": "post_only_crosses"}));
    assert_eq!(Receipt::from_bytes(&[0; 19]), Ok(Receipt::EMPTY_SUCCESS));
    assert_eq!("POST_ONLY".parse::<TimeInForce>().unwrap().to_string(), "post_only");
}

#[test]
fn a_signer_that_cannot_pay_the_fee_adds_nothing_to_the_state() {
    let mut chain = Chain::new(1, [(1, 0, 0)]);
    let (entries, cancel) =
        (chain.compute_unchanged_entries(&[]), Operation::Cancel { market: 0, order_id: 1 });
    chain.commit_operations([(2, cancel.clone())]);
    assert_eq!((chain.list_entries(), chain.list_linked_receipts()[0].sender_link), (entries, None));
    assert_eq!(chain.commit_operations([(1, cancel)]), [FailureReason::InsufficientFee.into()]);
    assert!(chain.list_linked_receipts()[0].sender_link.is_some());
}

#[test]
fn all_open_orders_are_proven_beyond_the_entries_of_one_range_proof() {
    const PART_LENGTH: u64 = jonquil_state::MAX_RANGE_ENTRIES as u64;
    let mut chain = Chain::new(0, [(1, 0, u64::MAX)]);
    for part in 0..2 {
        let order_ids = part * PART_LENGTH..(part + 1) * PART_LENGTH + part;
        chain.commit_operations(order_ids.map(|order_id| (1, build_order(order_id, Side::Buy, 1, 1))));
    }
    for (after_order_id, proof_count) in [(None, 3), (Some(0), 2), (Some(PART_LENGTH), 1)] {
        let query = AllOpenOrdersQuery(OpenOrdersQuery { address: get_address(1), after_order_id, limit: 1 });
        let OpenOrders { orders, has_more } = chain.run_query(query);
        let expected_ids = after_order_id.map_or(0, |order_id| order_id + 1)..=2 * PART_LENGTH;
        assert!(!has_more && orders.iter().map(|order| order.order_id).eq(expected_ids));
        let proofs = query.prove_answer(&chain.state);
        assert_eq!(proofs.len(), proof_count);
        for index in 0..proof_count {
            let (before, after) = proofs.split_at(index);
            for altered in [[before, &after[1..]].concat(), [before, &after[..1], after].concat()] {
                assert!(query.verify_answer(chain.state.get_root(), &altered).is_err());
            }
        }
    }
}
