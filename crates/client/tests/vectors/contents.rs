//! `contents.json`: every kind of transaction that a valid block can hold. No reader may fail on one.

use std::sync::Arc;

use jonquil_api::{Base64, BlockDetail, BlockResult, Encoded};
use jonquil_client::{TransactionDetails, Verifier, build_default_window};
use jonquil_exchange::*;
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Height, PublicKey, RulesVersion, SessionPosition, Timestamp, Transaction};
use serde_json::{Value, json};

use crate::proofs::Fixture;
use crate::{GENESIS, GENESIS_STATE, START_TIME, get_address, parse_member, read_vectors};

fn build_order(order_id: OrderId, time_in_force: TimeInForce) -> Operation {
    Operation::Place { market: 0, order_id, side: Side::Buy, price: 1, quantity: 2, time_in_force }
}

fn list_payloads() -> Vec<(&'static str, Vec<u8>)> {
    let (address, cancel) = (get_address(2), Operation::Cancel { market: 0, order_id: 9 });
    let build_transfer = |to| Operation::Transfer { to, asset: 0, amount: 1 };
    let build_batch = |mode, items: &[Operation]| Operation::Batch { mode, items: items.to_vec() };
    let renaming = Operation::Replace {
        market: 0,
        order_id: 1,
        new_order_id: 3,
        price: 1,
        quantity: 1,
        post_only: true,
    };
    let operations = [
        ("transfer", build_transfer(address)),
        ("gtc order", build_order(1, TimeInForce::Gtc)),
        ("post_only order", build_order(2, TimeInForce::PostOnly)),
        ("ioc order", build_order(4, TimeInForce::Ioc)),
        ("fok order", build_order(4, TimeInForce::Fok)),
        ("replacement", Operation::build_replacement(0, 1, 2, 2)),
        ("replacement with a new ID", renaming.clone()),
        ("reduction", Operation::Reduce { market: 0, order_id: 2, quantity: 1 }),
        ("cancel", cancel.clone()),
        (
            "per_item batch",
            build_batch(BatchMode::PerItem, &[cancel.clone(), build_order(5, TimeInForce::Gtc)]),
        ),
        ("all_or_nothing batch with a new ID", build_batch(BatchMode::AllOrNothing, &[renaming])),
        ("cancel-all", Operation::CancelAll { market: None, from_order_id: 0 }),
        ("largest deadline", Operation::ScheduleCancel { deadline: Some(Timestamp(u64::MAX)) }),
        ("cleared deadline", Operation::ScheduleCancel { deadline: None }),
        ("grant of a key", Operation::GrantKey { key: address }),
        ("revocation of a key", Operation::RevokeKey { key: address }),
        ("grant of an allowance", Operation::GrantAllowance { account: address, limit: u64::MAX }),
        ("revocation of an allowance", Operation::RevokeAllowance { account: address }),
        ("mint", Operation::Mint { to: address, asset: 1, amount: 1 }),
        ("burn of an unknown asset", Operation::Burn { asset: AssetId::MAX, amount: u64::MAX }),
        ("unknown market", Operation::Cancel { market: MarketId::MAX, order_id: u64::MAX }),
        ("small-order recipient", build_transfer(PublicKey([0; 32]))),
        ("empty batch", build_batch(BatchMode::PerItem, &[])),
        ("transfer in a batch", build_batch(BatchMode::PerItem, &[build_transfer(address)])),
        ("nested batch", build_batch(BatchMode::PerItem, &[build_batch(BatchMode::PerItem, &[])])),
    ];
    let (plain, delegation) = (Payload::from(cancel), Some(Delegation { account: address, grant_id: 1 }));
    let payloads = [
        ("sponsor and delegation", Payload { sponsor: Some(get_address(3)), delegation, ..plain.clone() }),
        ("transfer of a trade key", Payload { delegation, ..build_transfer(address).into() }),
        ("memo that is not UTF-8", Payload { memo: vec![0xff, 0, 0xfe], ..plain.clone() }),
        ("memo above the limit", Payload { memo: vec![0; MAX_MEMO_BYTES + 1], ..plain.clone() }),
    ];
    let [with_former_id, with_unknown_item] = [0, 1].map(|item_index| {
        let (mut bytes, signed_before) = (plain.to_bytes(), Timestamp(u64::MAX));
        append_former_ids(&mut bytes, &[FormerId { item_index, market: 0, order_id: 8, signed_before }]);
        bytes
    });
    let encodings = [
        ("former ID", with_former_id),
        ("former ID of no item", with_unknown_item),
        ("unknown operation", vec![200, 0, 0, 0, 0]),
        ("truncated payload", plain.to_bytes()[..5].to_vec()),
        ("trailing byte", [plain.to_bytes(), vec![0]].concat()),
        ("skip, or in version 1 an empty payload", Vec::new()),
        ("successor of the skip", plain.to_bytes()),
    ];
    let payloads = operations.map(|(name, operation)| (name, operation.into())).into_iter().chain(payloads);
    payloads.map(|(name, payload): (_, Payload)| (name, payload.to_bytes())).chain(encodings).collect()
}

/// Account 1 signs each payload in version 1 or in one session. An account without funds signs the last transaction.
fn sign_transactions(height: u64, is_in_session: bool) -> Vec<(&'static str, Transaction)> {
    let (chain_id, mut window) = (GENESIS.compute_chain_id(), build_default_window(START_TIME));
    window.valid_from.0 += 1000 * height;
    let mut sign_payload = |account_index, payload: &[u8]| {
        window.valid_from.0 += 1;
        let (key, position) =
            (derive_account_key(0, account_index), SessionPosition { session_id: height, after: None });
        match is_in_session {
            true => Transaction::sign_in_session(&key, chain_id, position, window, payload).unwrap(),
            false => Transaction::sign_payload(&key, chain_id, window.valid_from.0, window, payload).unwrap(),
        }
    };
    let payloads = list_payloads();
    let mut transactions =
        Vec::from_iter(payloads.iter().map(|(name, bytes)| (*name, sign_payload(1, bytes))));
    transactions.push(("unpaid transfer", sign_payload(1000, &payloads[0].1)));
    transactions
}

fn describe_details(
    TransactionDetails { transaction, payload, receipt, payer, .. }: &TransactionDetails,
) -> Value {
    json!({"isSkip": transaction.is_skip(), "payload": payload, "receipt": receipt, "payer": payer})
}

fn decode_block(result: BlockResult) -> Vec<TransactionDetails> {
    let block = Verifier::new(&GENESIS).verify_block(None, Height(0), BlockDetail::Full, result).unwrap();
    block.decode_transactions().unwrap()
}

#[test]
fn every_kind_of_block_content_decodes() {
    let (mut fixture, mut blocks) =
        (Fixture::commit_first_block(GENESIS_STATE.clone(), Vec::new()), Vec::new());
    for (height, rules_version, is_in_session) in [(2, RulesVersion::V6, false), (3, RulesVersion::V7, true)]
    {
        let (names, transactions): (Vec<_>, _) = sign_transactions(height, is_in_session).into_iter().unzip();
        fixture = fixture.commit_change(transactions, None, rules_version);
        let Fixture { block, output, certified, .. } = &fixture;
        let header = block.get_header();
        let result = BlockResult {
            height: header.height,
            block_id: block.get_id(),
            time: header.time,
            proposer: header.proposer,
            transaction_count: header.transaction_count,
            state_root: output.result.state_root,
            certified_header: Some(Encoded::from_value(certified)),
            transaction_ids: None,
            contents: Some(Encoded::from_value(&(Arc::new(block.clone()), output.receipts.clone()))),
            outcomes: None,
        };
        let describe_case = |(name, details): (&str, TransactionDetails)| {
            let transaction = Base64::from_bytes(details.transaction.as_bytes());
            let receipt = Base64::from_bytes(&details.confirmation.receipt_bytes);
            json!({"name": name, "transaction": transaction, "receipt": receipt, "expected": describe_details(&details)})
        };
        let cases = Vec::from_iter(names.into_iter().zip(decode_block(result.clone())).map(describe_case));
        blocks.push(
            json!({"name": format!("rules version {rules_version}"), "block": result, "transactions": cases}),
        );
    }
    for block in
        parse_member::<Vec<Value>>(&read_vectors("contents.json", json!({"blocks": blocks})), "blocks")
    {
        let cases: Vec<Value> = parse_member(&block, "transactions");
        let actual = Vec::from_iter(decode_block(parse_member(&block, "block")).iter().map(describe_details));
        assert_eq!(actual, Vec::from_iter(cases.iter().map(|case| case["expected"].clone())));
    }
}
