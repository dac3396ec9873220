//! `execution.json`: consecutive blocks with a price scale, trading fees, sponsors, each status and each order end.

use jonquil_api::Base64;
use jonquil_exchange::{
    AccountQuery, MarketSizes, MarketStatus, Payload, Query, Setting, encode_settings, get_charges_topic,
    get_order_ends_topic,
};
use jonquil_types::testing::sign_transaction;
use jonquil_types::{ParameterChange, RulesVersion, Transaction, encode_value};
use serde_json::{Value, json};

use crate::proofs::Fixture;
use crate::{GENESIS, START_TIME, build_state, get_address, read_vectors};

const MAKER: u64 = 5;
const TAKER: u64 = 6;
const SPONSOR: u64 = 7;
const FEE_ACCOUNT: u64 = 0;

/// The signer's index and the payload.
type Submission = (u64, Value);

fn build_submission(signer: u64, operation: Value) -> Submission {
    (signer, json!({"operation": operation, "memo": ""}))
}

fn build_order(order_id: u64, side: &str, price: u64, quantity: u64, time_in_force: &str) -> Value {
    json!({"op": "place", "market": 0, "orderId": order_id.to_string(), "side": side, "price": price.to_string(),
        "quantity": quantity.to_string(), "timeInForce": time_in_force})
}

fn build_rules(maker_fee_ppm: i32, status: MarketStatus) -> Vec<Setting> {
    let fees = Setting::TradingFees { market: 0, maker_fee_ppm, taker_fee_ppm: 2500 };
    vec![Setting::PriceScale(0, 1000), fees, Setting::MarketStatus(0, status)]
}

/// The settings of a block apply after its transactions.
fn list_blocks() -> Vec<(&'static str, Vec<Submission>, Vec<Setting>)> {
    let (as_maker, as_taker) = (|it| build_submission(MAKER, it), |it| build_submission(TAKER, it));
    let as_sponsored = |it| (TAKER, json!({"sponsor": get_address(SPONSOR), "operation": it, "memo": ""}));
    let listing = [
        Setting::Market(MarketSizes { market: 0, tick_size: 10, lot_size: 100 }),
        Setting::Deposit(3),
        Setting::StepFee(2),
    ];
    let quotes = Vec::from_iter((10..30).map(|order_id| build_order(order_id, "buy", 990, 100, "post_only")));
    let build_replacement = |new_order_id: &str| {
        json!({"op": "replace", "market": 0, "orderId": "1", "newOrderId": new_order_id, "price": "1240",
            "quantity": "500", "postOnly": false})
    };
    vec![
        ("listing", vec![], [&listing[..], &build_rules(-1000, MarketStatus::Active)].concat()),
        (
            "an allowance for one deposit, which returns to the sponsor after the revocation",
            vec![
                build_submission(
                    SPONSOR,
                    json!({"op": "grant_allowance", "account": get_address(TAKER), "limit": "30"}),
                ),
                as_sponsored(build_order(1, "sell", 5000, 100, "gtc")),
                as_sponsored(build_order(2, "sell", 5000, 100, "gtc")),
                build_submission(SPONSOR, json!({"op": "revoke_allowance", "account": get_address(TAKER)})),
                as_sponsored(json!({"op": "cancel", "market": 0, "orderId": "1"})),
            ],
            vec![],
        ),
        (
            "a sponsored cancel, whose deposit returns to the account",
            vec![
                build_submission(
                    SPONSOR,
                    json!({"op": "grant_allowance", "account": get_address(TAKER), "limit": "30"}),
                ),
                as_taker(build_order(1, "sell", 5000, 100, "gtc")),
                as_sponsored(json!({"op": "cancel", "market": 0, "orderId": "1"})),
            ],
            vec![],
        ),
        (
            "fill-or-kill, and a rebate",
            vec![
                as_maker(build_order(1, "sell", 1230, 9000, "gtc")),
                as_taker(build_order(1, "buy", 1230, 9100, "fok")),
                as_taker(build_order(1, "buy", 1240, 4500, "fok")),
                as_maker(build_replacement("2")),
                as_maker(build_replacement("1")),
            ],
            build_rules(1000, MarketStatus::PostOnly),
        ),
        (
            "post-only market",
            vec![
                as_taker(build_order(2, "buy", 10, 100, "gtc")),
                as_maker(json!({"op": "batch", "mode": "per_item", "items": quotes})),
                as_taker(build_order(3, "buy", 20, 100, "post_only")),
                as_taker(build_order(4, "buy", 10, 100, "post_only")),
                as_taker(build_order(5, "buy", 10, 100, "post_only")),
            ],
            build_rules(1000, MarketStatus::Active),
        ),
        (
            "maker fees, step fees, a self-trade and a dropped remainder",
            vec![as_taker(build_order(6, "sell", 20, 2100, "ioc"))],
            build_rules(1000, MarketStatus::CancelOnly),
        ),
        (
            "cancel-only market",
            vec![
                as_taker(build_order(7, "buy", 10, 100, "post_only")),
                as_taker(json!({"op": "cancel", "market": 0, "orderId": "4"})),
                as_taker(json!({"op": "schedule_cancel", "deadline": START_TIME})),
            ],
            build_rules(1000, MarketStatus::Closed),
        ),
        ("a deadline, and a closed market", vec![as_maker(build_order(8, "buy", 10, 100, "gtc"))], vec![]),
    ]
}

fn sign_submission((signer, payload): &Submission, nonce: u64) -> Transaction {
    let payload: Payload = serde_json::from_value(payload.clone()).unwrap();
    sign_transaction(GENESIS.compute_chain_id(), *signer, nonce, START_TIME, &payload.to_bytes())
}

/// `checks/vectors.py` derives every result from the inputs, with the reference model.
#[test]
fn execution_vectors_are_current() {
    // Without markets, so that the first change lists one with a price scale.
    let state = build_state(0);
    let (mut fixture, mut nonces, mut blocks) =
        (Fixture::commit_first_block(state, Vec::new()), 0.., Vec::new());
    for (name, submissions, settings) in list_blocks() {
        let signed = submissions.iter().zip(&mut nonces).map(|(it, nonce)| sign_submission(it, nonce));
        let change = (!settings.is_empty())
            .then(|| ParameterChange { block_interval_us: None, settings: encode_settings(&settings) });
        fixture = fixture.commit_change(signed.collect(), change.clone(), RulesVersion::V7);
        let Fixture { block, output, state, .. } = &fixture;
        let describe_transaction = |(index, transaction): (usize, &Transaction)| {
            json!({"payload": submissions[index].1, "transaction": Base64::from_bytes(transaction.as_bytes()),
                "receipt": Base64::from_bytes(output.receipts.get_receipt(index).unwrap())})
        };
        let encode_topic = |topic| Base64::from_bytes(output.receipts.events.get_events(topic));
        let read_account = |index| AccountQuery { address: get_address(index) }.read_state(state).unwrap();
        blocks.push(json!({
            "name": name, "height": block.get_height(), "time": block.get_header().time,
            "parameters": change.is_some().then(|| hex::encode(encode_value(&change))),
            "transactions": Vec::from_iter(block.get_transactions().iter().enumerate().map(describe_transaction)),
            "events": encode_topic(0), "orderEnds": encode_topic(get_order_ends_topic(0)),
            "charges": encode_topic(get_charges_topic(0)),
            "accounts": ([FEE_ACCOUNT, MAKER, TAKER, SPONSOR].map(read_account)),
        }));
    }
    read_vectors("execution.json", json!({"blocks": blocks}));
}
