//! The limits on the work of a block, on batches and on trade keys.

mod support;

use jonquil_exchange::*;
use jonquil_types::limits::MAX_BLOCK_COST;
use jonquil_types::{Priority, PublicKey, RulesVersion};
use support::{Chain, build_batch, build_order, get_address};

const ALLOWANCE: u32 = TRANSACTION_STEP_ALLOWANCE;
const MATCH_SHARE: u32 = compute_reserve_share(MAX_BLOCK_MATCHES);
const CANCEL_SHARE: u32 = compute_reserve_share(MAX_BLOCK_CANCELS);
const CANCEL: Operation = Operation::Cancel { market: 0, order_id: u64::MAX };

/// Account 1 has `order_count` asks of quantity 1 at price 10 in market 0.
fn build_book(order_count: u32) -> Chain {
    let mut chain = Chain::new(0, [(1, 1, u64::MAX), (1, 0, 1000), (2, 0, u64::MAX)]);
    place_orders(&mut chain, 1, Side::Sell, 10, order_count);
    chain
}

fn place_orders(chain: &mut Chain, account: u64, side: Side, price: u64, order_count: u32) {
    let orders: Vec<_> = (0..order_count).map(|id| build_order(id.into(), side, price, 1)).collect();
    let batches = orders.chunks(100).map(|items| (account, build_batch(BatchMode::PerItem, items)));
    chain.commit_operations(batches);
}

fn build_bid(quantity: u32) -> Operation {
    build_order(0, Side::Buy, 10, quantity.into())
}

#[test]
fn takers_beyond_the_match_limit_are_truncated_and_leave_the_book_uncrossed() {
    let mut chain = build_book(MAX_BLOCK_MATCHES + MATCH_SHARE + 200);
    let quantities = [50_000, 50_000, ALLOWANCE, ALLOWANCE + 1];
    let receipts = chain.commit_operations(quantities.map(|quantity| (2, build_bid(quantity))));
    let outcomes = receipts.iter().map(|receipt| (receipt.get_fills().len() as u32, receipt.is_incomplete()));
    let remainder = MAX_BLOCK_MATCHES + MATCH_SHARE + 2 * ALLOWANCE - 50_000;
    assert_eq!(
        Vec::from_iter(outcomes),
        [(50_000, false), (remainder, true), (ALLOWANCE, false), (ALLOWANCE, true)]
    );
    let book = chain.run_query(OrderBookQuery { market: 0, depth: 1 });
    assert_eq!((book.bids.len(), book.asks[0].order_count), (0, 200 - 4 * ALLOWANCE));
    assert_eq!(chain.run_query(AccountQuery { address: get_address(2) }).get_balance(0).held, 0);
    assert_eq!(chain.commit_operations([(2, build_bid(100))])[0].get_fills().len(), 100);
}

#[test]
fn aborted_batches_change_no_root_and_do_not_limit_other_takers() {
    let mut chain = build_book(2 * MAX_BLOCK_REVERSIBLE_STEPS);
    let entries = chain.compute_unchanged_entries(&[2, 2]);
    let aborted = (2, build_batch(BatchMode::AllOrNothing, &[build_bid(5000), build_bid(0)]));
    let expected = [(1, FailureReason::ZeroAmount), (0, FailureReason::WorkLimit)]
        .map(|(item_index, reason)| Receipt::BatchAborted { item_index, reason });
    assert_eq!(chain.commit_operations([aborted.clone(), aborted.clone()]), expected);
    assert_eq!((chain.list_entries(), chain.verify_events(0)), (entries, MarketEvents::default()));
    let successful = (2, build_batch(BatchMode::AllOrNothing, &[build_bid(5000)]));
    let receipts = chain.commit_operations([
        successful.clone(),
        successful,
        aborted.clone(),
        aborted,
        (2, build_bid(6000)),
    ]);
    let fill_counts = receipts.iter().map(|receipt| receipt.get_results()[0].get_fills().len());
    assert_eq!(Vec::from_iter(fill_counts), [5000, 5000, 0, 0, 6000]);
}

#[test]
fn cancel_all_stops_at_the_limits_and_continues_from_its_receipt() {
    [RulesVersion::V4, RulesVersion::V5].into_iter().for_each(check_cancel_all_limits);
}

fn check_cancel_all_limits(rules_version: RulesVersion) {
    let mut chain = Chain::new(0, [(1, 1, u64::MAX), (1, 0, 1000)]);
    chain.rules_version = rules_version;
    place_orders(&mut chain, 1, Side::Sell, 10, MAX_BLOCK_CANCELS + CANCEL_SHARE + 100);
    let cancel_all = |market, from_order_id| (1, Operation::CancelAll { market, from_order_id });
    let scan_count = MAX_BLOCK_SKIPS / MAX_BLOCK_CANCELS;
    let mut operations = vec![cancel_all(Some(1), 0); scan_count as usize];
    operations.push(cancel_all(None, 0));
    let receipts = chain.commit_operations(operations);
    let [first_scan, .., last_scan, cancellation] = &receipts[..] else { unreachable!() };
    assert_eq!(*first_scan, Receipt::CancelledAll { order_count: 0, next_order_id: None });
    assert_eq!(last_scan.is_incomplete(), rules_version == RulesVersion::V4);
    let order_count = MAX_BLOCK_CANCELS + CANCEL_SHARE + ALLOWANCE;
    assert_eq!(*cancellation, Receipt::CancelledAll { order_count, next_order_id: Some(order_count.into()) });
    assert_eq!(
        chain.commit_operations([cancel_all(Some(0), order_count.into())]),
        [Receipt::CancelledAll { order_count: 100 - ALLOWANCE, next_order_id: None }]
    );
    assert_eq!(chain.run_query(AccountQuery { address: get_address(1) }).get_balance(1).held, 0);
}

#[test]
fn an_account_that_uses_up_every_limit_leaves_a_share_to_each_other_account() {
    [RulesVersion::V4, RulesVersion::V5].into_iter().for_each(check_reserve_shares);
}

fn check_reserve_shares(rules_version: RulesVersion) {
    const ORDER_COUNT: u32 = 60;
    const FIRST_ACCOUNT: u64 = 3;
    let accounts = FIRST_ACCOUNT..FIRST_ACCOUNT + u64::from(RESERVE_SHARE_COUNT) + 1;
    let funds = accounts.clone().map(|account| (account, 0, u64::MAX));
    let mut chain = Chain::new(0, funds.chain([(1, 1, u64::MAX), (1, 0, u64::MAX)]));
    chain.rules_version = rules_version;
    place_orders(&mut chain, 1, Side::Sell, 10, 90_000);
    place_orders(&mut chain, FIRST_ACCOUNT, Side::Buy, 1, ORDER_COUNT);
    let cancel_all = |market| Operation::CancelAll { market: Some(market), from_order_id: 0 };
    let buy = |quantity: u32| build_order(u64::MAX, Side::Buy, 10, quantity.into());
    let buy_or_abort = |quantity| build_batch(BatchMode::AllOrNothing, &[buy(quantity)]);
    let flood = [cancel_all(1), cancel_all(1), buy_or_abort(90_000), buy(90_000), cancel_all(0)];
    let ordinary = [cancel_all(1), cancel_all(0), buy_or_abort(ORDER_COUNT)];
    let takers = accounts.skip(1).map(|account| (account, buy(ALLOWANCE + MATCH_SHARE)));
    let receipts = chain.commit_operations(
        (flood.map(|item| (1, item)).into_iter())
            .chain(ordinary.map(|item| (FIRST_ACCOUNT, item)))
            .chain(takers),
    );

    let is_limited = |receipt: &Receipt| receipt.is_incomplete() || receipt.get_failure_reason().is_some();
    let limited: Vec<_> = receipts.iter().map(is_limited).collect();
    assert_eq!(
        limited[..8],
        [false, rules_version == RulesVersion::V4, true, true, true, false, false, false]
    );
    // The first two accounts have drawn on the reserve of matches too.
    assert_eq!(limited[8..], [vec![false; RESERVE_SHARE_COUNT as usize - 2], vec![true; 2]].concat());
}

#[test]
fn cost_counts_the_items_and_their_guaranteed_steps() {
    let compute_operation_cost = |operation: Operation| {
        let delegation = Some(Delegation { account: get_address(1), grant_id: 1 });
        let cost = compute_cost(&Payload::from(operation.clone()).to_bytes());
        assert_eq!(compute_cost(&Payload { delegation, ..operation.into() }.to_bytes()), cost);
        cost
    };
    let operations = [
        CANCEL,
        build_bid(1),
        Operation::CancelAll { market: None, from_order_id: 0 },
        build_batch(BatchMode::PerItem, &vec![CANCEL; MAX_BATCH_ITEMS]),
        build_batch(BatchMode::AllOrNothing, &[CANCEL, build_bid(1)]),
        build_batch(BatchMode::PerItem, &vec![build_bid(1); MAX_BATCH_ITEMS]),
        build_batch(BatchMode::PerItem, &vec![build_bid(1); MAX_BATCH_ITEMS + 1]),
    ];
    assert_eq!(operations.map(compute_operation_cost), [1, 5, 5, 221, 6, 442, 1]);
    assert_eq!(compute_cost(&[]), 1);
}

#[test]
fn full_block_stays_within_the_work_limit_and_every_transaction_gets_its_guaranteed_steps() {
    const MAKER_COUNT: u64 = 90_000;
    let makers = (0..MAKER_COUNT).map(|maker| (maker, 1, 1));
    let takers = (0..u64::from(MAX_BLOCK_COST / 5)).map(|index| MAKER_COUNT + index);
    let mut chain = Chain::new(0, makers.chain(takers.clone().map(|taker| (taker, 0, u64::MAX))));
    chain.settings = Some(vec![Setting::TradingFees { market: 0, maker_fee_ppm: 1, taker_fee_ppm: 1 }]);
    chain.commit_operations((0..MAKER_COUNT).map(|maker| (maker, build_order(0, Side::Sell, 1 + maker, 1))));

    let sweep = build_order(0, Side::Buy, MAKER_COUNT, MAKER_COUNT);
    let block = chain.build_block(takers.map(|taker| (taker, sweep.clone())));
    let (_, output) = jonquil_state::execute_block::<Exchange>(&chain.state, &block).unwrap();
    let count_fills = |bytes| Receipt::from_bytes(bytes).unwrap().get_fills().len() as u32;
    let fill_counts = Vec::from_iter(output.receipts.iter_receipts().map(count_fills));
    let work: u32 = fill_counts.iter().map(|fill_count| 1 + fill_count).sum();
    assert!((MAX_BLOCK_WORK - 5..=MAX_BLOCK_WORK).contains(&work), "{work}");
    assert_eq!(fill_counts.iter().min(), Some(&MIN_GUARANTEED_STEPS));
    assert!(fill_counts[0] > 13_000, "{}", fill_counts[0]);
    assert!(output.receipts.get_size() <= 320 * MAX_BLOCK_WORK as usize);
}

#[test]
fn account_has_a_bounded_number_of_trade_keys() {
    let mut chain = Chain::new(0, []);
    let grant = |key| (1, Operation::GrantKey { key: get_address(key) });
    let last_key = u64::from(MAX_TRADE_KEYS);
    let revocation = (1, Operation::RevokeKey { key: get_address(0) });
    let receipts = chain.commit_operations((0..=last_key).map(grant).chain([revocation, grant(last_key)]));
    let expected = [
        FailureReason::TooManyKeys.into(),
        Receipt::EMPTY_SUCCESS,
        Receipt::KeyGranted { grant_id: last_key + 1 },
    ];
    assert_eq!(receipts[last_key as usize..], expected);
    assert_eq!(chain.run_query(TradeKeysQuery { address: get_address(1) }).keys.len() as u64, last_key);
}

#[test]
fn invalid_batches_and_keys_are_refused_at_admission() {
    let get_error = |operation| check_payload(&Payload::from(operation).to_bytes()).unwrap_err().to_string();
    let get_batch_error = |items: &[_]| get_error(build_batch(BatchMode::PerItem, items));
    assert!(get_batch_error(&[]).contains("found 0"));
    assert!(get_batch_error(&vec![CANCEL; MAX_BATCH_ITEMS + 1]).contains("found 222"));
    assert!(get_batch_error(&[CANCEL, build_batch(BatchMode::PerItem, &[CANCEL])]).contains("item 1"));
    assert!(
        get_batch_error(&[Operation::Transfer { to: get_address(1), asset: 0, amount: 1 }])
            .contains("item 0")
    );
    assert!(get_error(Operation::GrantKey { key: PublicKey([0; 32]) }).contains("small-order"));
    assert!(
        get_error(Operation::GrantAllowance { account: PublicKey([0; 32]), limit: 1 })
            .contains("small-order")
    );
    assert!(Receipt::from_bytes(&[4, 1, 0, 0, 0].repeat(1_000_000)).is_err());
}

#[test]
fn batch_has_high_priority_only_if_all_of_its_items_have() {
    let get_priority = |operation: Operation| {
        let delegation = Some(Delegation { account: get_address(1), grant_id: 1 });
        classify_payload(&Payload { delegation, ..operation.into() }.to_bytes())
    };
    let cancel_all = Operation::CancelAll { market: None, from_order_id: 0 };
    assert_eq!(get_priority(build_batch(BatchMode::PerItem, &[cancel_all, CANCEL])), Priority::High);
    assert_eq!(get_priority(build_batch(BatchMode::PerItem, &[CANCEL, build_bid(1)])), Priority::Normal);
    let revocation = Payload::from(Operation::RevokeKey { key: get_address(2) });
    assert_eq!(classify_payload(&revocation.to_bytes()), Priority::High);
}

#[test]
fn batch_and_delegation_encodings_are_pinned() {
    let items = [Operation::CancelAll { market: Some(3), from_order_id: 2 }];
    let delegation = Some(Delegation { account: PublicKey([0xaa; 32]), grant_id: 7 });
    let payload = Payload { delegation, ..build_batch(BatchMode::AllOrNothing, &items).into() };
    let expected = format!(
        "ff {} 0700000000000000 05 01 01000000 04 01 0300 0200000000000000 00000000",
        "aa".repeat(32)
    );
    assert_eq!(hex::encode(payload.to_bytes()), expected.replace(' ', ""));
    assert_eq!(Payload::from_bytes(&payload.to_bytes()).as_ref(), Ok(&payload));
    assert_eq!(serde_json::from_value::<Payload>(serde_json::json!(payload)).unwrap(), payload);
}

fn build_fill_or_kill(quantity: u32) -> Operation {
    let (side, quantity, time_in_force) = (Side::Buy, quantity.into(), TimeInForce::Fok);
    Operation::Place { market: 0, order_id: 0, side, price: 10, quantity, time_in_force }
}

#[test]
fn fill_or_kill_is_never_truncated_and_its_failure_uses_no_match() {
    let max_fill_count = MAX_BLOCK_MATCHES + MATCH_SHARE + ALLOWANCE;
    let mut chain = build_book(max_fill_count + 1);
    let receipts = chain
        .commit_operations([max_fill_count + 1, max_fill_count, 2].map(|it| (2, build_fill_or_kill(it))));
    let outcomes = receipts.iter().map(|it| (it.get_failure_reason(), it.get_fills().len() as u32));
    let expected =
        [(Some(FailureReason::WorkLimit), 0), (None, max_fill_count), (Some(FailureReason::NotFilled), 0)];
    assert_eq!(Vec::from_iter(outcomes), expected);
}

#[test]
fn rules_version_4_decodes_neither_fill_or_kill_nor_a_batch_above_100_items() {
    let mut chain = build_book(1);
    let build_cancels = |item_count| build_batch(BatchMode::PerItem, &vec![CANCEL; item_count]);
    let operations = [build_cancels(100), build_cancels(101), build_fill_or_kill(1)].map(|item| (2, item));
    for (rules_version, reason) in
        [(RulesVersion::V4, Some(FailureReason::MalformedPayload)), (RulesVersion::V5, None)]
    {
        chain.rules_version = rules_version;
        let receipts = chain.commit_operations(operations.clone());
        assert_eq!(Vec::from_iter(receipts.iter().map(Receipt::get_failure_reason)), [None, reason, reason]);
    }
}
