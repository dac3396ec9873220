//! `signing.json`: how each operation is signed, and the transactions and addresses that are invalid.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_api::Base64;
use jonquil_exchange::{Payload, check_payload};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{
    Address, ChainId, SessionPosition, SignatureDomain, Transaction, ValidityWindow, build_signed_bytes,
    encode_value, verify_transactions,
};
use serde_json::{Value, json};

use crate::{GENESIS, START_TIME, check_cases, get_address, parse_member, read_vectors};

const SIGNER_INDEX: u64 = 1;
const MAX: &str = "18446744073709551615";

fn list_payloads() -> Vec<(&'static str, Value)> {
    let (account, key) = (get_address(2), get_address(3));
    let place = json!({"op": "place", "market": 1, "orderId": "7", "side": "sell", "price": "10050",
        "quantity": "3", "timeInForce": "post_only"});
    let replace = json!({"op": "replace", "market": 1, "orderId": "7", "newOrderId": "7", "price": "10051",
        "quantity": "4", "postOnly": true});
    let cancel = json!({"op": "cancel", "market": 258, "orderId": "8"});
    let cancel_all = json!({"op": "cancel_all", "market": null, "fromOrderId": "0"});
    let batch =
        json!({"op": "batch", "mode": "all_or_nothing", "items": [cancel_all, place, replace, cancel]});
    let transfer = json!({"op": "transfer", "to": account, "asset": 0, "amount": "500"});
    let operations = [
        ("transfer", transfer.clone()),
        ("largest transfer", json!({"op": "transfer", "to": account, "asset": 65535, "amount": MAX})),
        ("place", place),
        ("replace", replace),
        ("cancel", cancel),
        ("cancel all", cancel_all),
        ("cancel all in a market", json!({"op": "cancel_all", "market": 1, "fromOrderId": "5"})),
        ("batch", batch.clone()),
        ("grant key", json!({"op": "grant_key", "key": key})),
        ("revoke key", json!({"op": "revoke_key", "key": key})),
    ];
    let payloads = operations.map(|(name, operation)| (name, json!({"operation": operation, "memo": ""})));
    let delegation = json!({"account": account, "grantId": "4"});
    let others = [
        ("transfer with a memo", json!({"operation": transfer, "memo": hex::encode("façture 17\0")})),
        ("batch of a trade key", json!({"delegation": delegation, "operation": batch, "memo": ""})),
        (
            "schedule cancel",
            json!({"operation": {"op": "schedule_cancel", "deadline": START_TIME}, "memo": ""}),
        ),
        ("clear the deadline", json!({"operation": {"op": "schedule_cancel", "deadline": null}, "memo": ""})),
        (
            "reduce",
            json!({"operation": {"op": "reduce", "market": 1, "orderId": "8", "quantity": "2"}, "memo": ""}),
        ),
        (
            "mint",
            json!({"operation": {"op": "mint", "to": account, "asset": 2, "amount": "500"}, "memo": ""}),
        ),
        ("burn", json!({"operation": {"op": "burn", "asset": 2, "amount": "500"}, "memo": ""})),
        (
            "fill-or-kill",
            json!({"operation": {"op": "place", "market": 1, "orderId": "9", "side": "buy", "price": "65000100000",
                "quantity": "1000", "timeInForce": "fok"}, "memo": ""}),
        ),
        (
            "grant allowance",
            json!({"operation": {"op": "grant_allowance", "account": account, "limit": "900"}, "memo": ""}),
        ),
        (
            "revoke allowance",
            json!({"operation": {"op": "revoke_allowance", "account": account}, "memo": ""}),
        ),
        ("sponsored transfer", json!({"sponsor": key, "operation": transfer, "memo": ""})),
        (
            "sponsored batch of a trade key",
            json!({"sponsor": key, "delegation": delegation, "operation": batch, "memo": ""}),
        ),
    ];
    payloads.into_iter().chain(others).collect()
}

fn build_signing_case((index, (name, payload)): (usize, (&str, Value))) -> Value {
    let (chain_id, nonce) = (GENESIS.compute_chain_id(), u64::MAX - index as u64);
    let window = ValidityWindow { valid_from: START_TIME, expires_at: START_TIME + Duration::from_secs(30) };
    let key = derive_account_key(0, SIGNER_INDEX);
    let decoded: Payload = serde_json::from_value(payload.clone()).unwrap();
    let transaction = Transaction::sign_payload(&key, chain_id, nonce, window, &decoded.to_bytes()).unwrap();
    let (message, _) = transaction.as_bytes().split_last_chunk::<64>().unwrap();
    json!({
        "name": name, "nonce": nonce.to_string(), "validFrom": window.valid_from, "expiresAt": window.expires_at,
        "payload": payload,
        "signedBytes": hex::encode(build_signed_bytes(SignatureDomain::Transaction, chain_id, message)),
        "transaction": Base64::from_bytes(transaction.as_bytes()), "id": transaction.get_id(),
    })
}

/// One session: a transfer, an order, the skip that replaces the order, and the successor of either.
fn list_session_cases() -> Vec<Value> {
    let (key, chain_id) = (derive_account_key(0, SIGNER_INDEX), GENESIS.compute_chain_id());
    let payloads = BTreeMap::from_iter(list_payloads());
    let compute_time = |offset_ms| START_TIME + Duration::from_millis(offset_ms);
    let cases = [
        ("first of a session", 0, None, &payloads["transfer"]),
        ("successor", 70, Some(0), &payloads["place"]),
        ("skip of that successor", 70, Some(0), &Value::Null),
        ("successor of either", 20_000, Some(70), &payloads["cancel"]),
    ];
    let build_case = |(name, offset_ms, after_ms, payload): (&str, u64, Option<u64>, &Value)| {
        let window = ValidityWindow {
            valid_from: compute_time(offset_ms),
            expires_at: compute_time(offset_ms + 30_000),
        };
        let position = SessionPosition { session_id: u64::MAX - 1, after: after_ms.map(compute_time) };
        let decoded: Option<Payload> = serde_json::from_value(payload.clone()).unwrap();
        let bytes = decoded.map(|payload| payload.to_bytes()).unwrap_or_default();
        let transaction = Transaction::sign_in_session(&key, chain_id, position, window, &bytes).unwrap();
        let (message, _) = transaction.as_bytes().split_last_chunk::<64>().unwrap();
        json!({
            "name": name, "sessionId": position.session_id.to_string(), "validFrom": window.valid_from,
            "expiresAt": window.expires_at, "after": position.after, "payload": payload,
            "signedBytes": hex::encode(build_signed_bytes(SignatureDomain::Transaction, chain_id, message)),
            "transaction": Base64::from_bytes(transaction.as_bytes()), "id": transaction.get_id(),
        })
    };
    cases.map(build_case).into()
}

/// Each invalid case but the first four has a correct signature, so only the named rule rejects it.
fn list_transaction_cases() -> Vec<Value> {
    let (key, chain_id) = (derive_account_key(0, SIGNER_INDEX), GENESIS.compute_chain_id());
    let build_message = |version: u8, seconds, payload: &[u8]| {
        let envelope =
            (version, key.get_public_key(), 1u64, START_TIME, START_TIME + Duration::from_secs(seconds));
        [&encode_value(&envelope), payload].concat()
    };
    let sign_as = |domain, chain_id, message: Vec<u8>| {
        [&message[..], &key.sign_message(domain, chain_id, &message).0].concat()
    };
    let sign_fields = |version, seconds, payload: &[u8]| {
        sign_as(SignatureDomain::Transaction, chain_id, build_message(version, seconds, payload))
    };
    let transfer = encode_value(&(0u8, get_address(2), 0u16, 500u64));
    let append_memo = |operation: &[u8], length| [operation, &encode_value(&vec![7u8; length])].concat();
    let sign_operation = |operation: &[u8]| sign_fields(1, 30, &append_memo(operation, 0));
    let payload = append_memo(&transfer, 0);
    let (valid, message) = (sign_fields(1, 120, &payload), build_message(1, 30, &payload));
    let sign_early_skip = |after_offset: u32| {
        let envelope = (2u8, key.get_public_key(), 1u64, 1000u64, 2000u64, after_offset);
        sign_as(SignatureDomain::Transaction, chain_id, encode_value(&envelope))
    };
    let mut altered = valid.clone();
    altered[valid.len() - 64 - 12] ^= 1;
    let invalid = [
        ("altered amount", altered),
        ("truncated", valid[..100].to_vec()),
        (
            "signed for another chain",
            sign_as(SignatureDomain::Transaction, ChainId([1; 32]), message.clone()),
        ),
        ("signed with the tag of a vote", sign_as(SignatureDomain::Vote, chain_id, message)),
        ("version 3", sign_fields(3, 30, &payload)),
        ("version 1 without a payload", sign_fields(1, 30, &[])),
        ("version 2 with a truncated after_offset", sign_fields(2, 30, &[0; 3])),
        ("version 2 with an unknown operation", sign_fields(2, 30, &append_memo(&[0, 0, 0, 0, 200], 0))),
        ("after_offset that equals valid_from", sign_early_skip(1000)),
        ("empty window", sign_fields(1, 0, &payload)),
        ("window of 121 s", sign_fields(1, 121, &payload)),
        ("byte after the memo", sign_fields(1, 30, &[&payload[..], &[0]].concat())),
        ("memo of 4,097 bytes", sign_fields(1, 30, &append_memo(&transfer, 4097))),
        ("unknown operation", sign_operation(&[200])),
        ("small-order recipient", sign_operation(&encode_value(&(0u8, [0u8; 32], 0u16, 500u64)))),
        (
            "two sponsors",
            sign_operation(&[&encode_value(&[(254u8, get_address(3)); 2])[..], &transfer].concat()),
        ),
        ("allowance for a small-order account", sign_operation(&encode_value(&(12u8, [0u8; 32], 500u64)))),
        ("empty batch", sign_operation(&encode_value(&(5u8, 0u8, 0u32)))),
        ("transfer in a batch", sign_operation(&[&encode_value(&(5u8, 0u8, 1u32))[..], &transfer].concat())),
        (
            "transfer of a trade key",
            sign_operation(&[&encode_value(&(255u8, get_address(2), 4u64))[..], &transfer].concat()),
        ),
    ];
    let cases = [("window of 120 s", valid), ("skip with the largest after_offset", sign_early_skip(999))]
        .map(|(name, bytes)| (name, bytes.clone(), Some(Transaction::from_bytes(&bytes).unwrap().get_id())))
        .into_iter()
        .chain(invalid.map(|(name, bytes)| (name, bytes, None)));
    cases.map(|(name, bytes, id)| json!({"name": name, "transaction": Base64::from_bytes(&bytes), "expected": id})).collect()
}

fn list_address_cases() -> Vec<Value> {
    use bech32::{Bech32, Bech32m, ByteIterExt, Fe32, Fe32IterExt, Hrp, encode};
    let (address, prefix) = (get_address(SIGNER_INDEX), Hrp::parse_unchecked("jq"));
    let (text, expected) = (address.to_string(), Some(hex::encode(address.0)));
    let mut digits: Vec<_> = address.0.into_iter().bytes_to_fes().collect();
    *digits.last_mut().unwrap() += Fe32::P;
    let padded = digits.into_iter().with_checksum::<Bech32m>(&prefix).chars().collect();
    let cases = [
        ("lower case", text.clone(), expected.clone()),
        ("upper case", text.to_uppercase(), expected),
        ("mixed case", text.replacen("jq", "JQ", 1), None),
        ("mistyped character", text.replacen('q', "p", 2).replacen("jp", "jq", 1), None),
        ("bech32 checksum", encode::<Bech32>(prefix, &address.0).unwrap(), None),
        ("another prefix", encode::<Bech32m>(Hrp::parse_unchecked("bc"), &address.0).unwrap(), None),
        ("31 bytes", encode::<Bech32m>(prefix, &address.0[1..]).unwrap(), None),
        ("non-zero padding", padded, None),
    ];
    cases.map(|(name, text, expected)| json!({"name": name, "address": text, "expected": expected})).into()
}

#[test]
fn signing_vectors_hold() {
    let (key, chain_id) = (derive_account_key(0, SIGNER_INDEX), GENESIS.compute_chain_id());
    let signing: Vec<_> = list_payloads().into_iter().enumerate().map(build_signing_case).collect();
    let generated = json!({
        "chainId": chain_id, "secretKey": hex::encode(key.to_bytes()), "address": key.get_public_key(),
        "signing": signing, "sessionSigning": list_session_cases(),
        "transactions": list_transaction_cases(), "addresses": list_address_cases(),
    });
    let vectors = read_vectors("signing.json", generated);
    check_cases(&vectors, "transactions", |case| {
        let bytes = parse_member::<Base64>(case, "transaction").decode_bytes().unwrap();
        let transaction = Transaction::from_bytes(&bytes).ok()?;
        if !transaction.is_skip() {
            check_payload(transaction.get_payload()).ok()?;
        }
        Some(json!(verify_transactions(chain_id, vec![transaction]).pop()?.ok()?.get_id()))
    });
    check_cases(&vectors, "addresses", |case| {
        Some(json!(hex::encode(parse_member::<String>(case, "address").parse::<Address>().ok()?.0)))
    });
}
