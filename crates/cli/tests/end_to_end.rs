//! Four validator processes, used through the command line as a user would.

mod support;

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use jonquil_exchange::{Operation, Payload};
use jonquil_types::{Timestamp, ValidityWindow, testing};
use serde_json::{Value, json};
use support::fault_load::{FaultLoad, HISTORY_FILES};
use support::{Cluster, TIMEOUT, Workspace, start_cluster, wait_until, wait_until_active};

fn get_balance(workspace: &Workspace, account: &str) -> Value {
    workspace.run_json(&format!("query account {account}"))["balances"][0].clone()
}

#[test]
fn payments_orders_and_queries_are_verified() {
    let Cluster { workspace, localnet } = &start_cluster();
    let address = workspace.run_json("keys generate alice.key")["address"].as_str().unwrap().to_owned();
    assert_eq!(get_balance(workspace, &address), Value::Null);
    let payment =
        workspace.run_json(&format!("tx transfer --account 500 --to {address} --amount 1000 --memo rent"));
    let id = payment["id"].as_str().unwrap();
    assert_eq!(
        support::select_confirmation(
            workspace
                .run_json(&format!("query transaction {id} --endpoints {}", localnet.get_endpoints()[3]))
        ),
        payment
    );
    let block = workspace.run_json(&format!("query block {} --transactions", payment["height"]));
    assert_eq!((&block["blockId"], &block["transactionIds"]), (&payment["blockId"], &json!([id])));

    let market = workspace.run_json("query account 0")["balances"][1]["asset"].as_u64().unwrap() - 1;
    let order = format!("--market {market} --order-id 1");
    workspace.run_json(&format!("tx place --account 0 {order} --side sell --price 12 --quantity 5"));
    workspace.run_json(&format!("tx replace --account 0 {order} --price 10 --quantity 4"));
    let buy = format!("tx place --key alice.key {order} --side buy --price 11 --quantity 7");
    workspace.assert_failure(&format!("{buy} --time-in-force post_only"), "crosses the book");
    let fill = workspace.run_json(&buy)["receipt"]["fills"][0].clone();
    assert_eq!([&fill["makerOrderId"], &fill["price"], &fill["quantity"]], ["1", "10", "4"]);
    assert_eq!(get_balance(workspace, &address), json!({"asset": 0, "free": "927", "held": "33"}));
    for (filter, expected) in [
        ("--account 0".to_owned(), "sell 4 at 10 as maker"),
        (format!("--account {address}"), "buy 4 at 10 as taker"),
        (format!("--market {market}"), "buy 4 at 10 as taker"),
    ] {
        let output = workspace.run_command(&format!("watch fills {filter} --from-height 1 --count 1"));
        assert!(String::from_utf8_lossy(&output.stdout).contains(expected), "{filter}: {output:?}");
    }
    let book = workspace.run_json(&format!("query book {market}"));
    assert_eq!(
        [&book["bids"], &book["asks"]],
        [&json!([{"price": "11", "quantity": "3", "orderCount": 1}]), &json!([])]
    );
    assert_eq!(workspace.run_json(&format!("query orders {address}"))["orders"][0]["quantity"], "3");
    workspace.run_json(&format!("tx cancel --key alice.key {order}"));
    assert_eq!(get_balance(workspace, &address), json!({"asset": 0, "free": "960", "held": "0"}));

    let height_path =
        workspace.get_path(&format!("state/{}.height", localnet.get_genesis().compute_chain_id()));
    let stored_height: u64 = std::fs::read_to_string(&height_path).unwrap().trim().parse().unwrap();
    assert!(stored_height > payment["height"].as_u64().unwrap());
    std::fs::write(&height_path, "1000000000").unwrap();
    workspace.assert_failure("query account 0", "NodeBehind");
}

#[test]
fn trade_key_sends_batches_until_it_is_revoked() {
    let Cluster { workspace, .. } = &start_cluster();
    let address = workspace.run_json("keys generate bot.key")["address"].as_str().unwrap().to_owned();
    let (owner, bot) = (format!("--account 500 --trade-key {address}"), "--key bot.key --trade-for 500");
    workspace.assert_failure(&format!("tx cancel-all {bot}"), "is not a trade key");
    assert_eq!(workspace.run_json(&format!("tx grant-key {owner}"))["receipt"]["grantId"], "1");
    assert_eq!(workspace.run_json("query keys 500")["keys"], json!([{"key": address, "grantId": "1"}]));
    workspace.assert_failure(&format!("tx transfer {bot} --to {address} --amount 1"), "can only place");

    let build_bid = |market, order_id| {
        json!({"op": "place", "market": market, "orderId": order_id, "side": "buy", "price": "5",
            "quantity": "2", "timeInForce": "post_only"})
    };
    let write_items = |items: Value| {
        std::fs::write(workspace.get_path("items.json"), format!("\u{feff}{items}\r\n")).unwrap();
    };
    write_items(json!([{"op": "cancel_all", "markets": 0}]));
    workspace.assert_failure(&format!("tx batch items.json {bot}"), "unknown field `markets`");
    write_items(json!([build_bid(0, "1"), {"op": "cancel", "market": 0, "orderId": "9"}, build_bid(1, "2")]));
    workspace.assert_failure(&format!("tx batch items.json --mode all_or_nothing {bot}"), "no open order");
    assert_eq!(get_balance(workspace, "500")["held"], "0");
    let output = workspace.run_command(&format!("tx batch items.json {bot} --json"));
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("an item failed"));
    let results = serde_json::from_slice::<Value>(&output.stdout).unwrap()["receipt"]["results"].take();
    assert_eq!([&results[1]["reason"], &results[2]["restingQuantity"]], ["order_not_found", "2"]);
    assert_eq!(workspace.run_json(&format!("tx cancel-all --market 1 {bot}"))["receipt"]["orderCount"], 1);

    write_items(json!([{"op": "cancel_all", "market": 1},
        {"op": "replace", "market": 0, "orderId": "1", "price": "2", "quantity": "5", "postOnly": true}]));
    workspace.run_json(&format!("tx batch items.json {bot}"));
    let order = workspace.run_json("query orders 500")["orders"][0].take();
    assert_eq!([&order["orderId"], &order["price"]], ["1", "2"]);

    let withheld = workspace.run_json(&format!("tx cancel-all {bot} --sign-only"))["transaction"].clone();
    workspace.run_json(&format!("tx revoke-key {owner}"));
    workspace.assert_failure(&format!("tx cancel-all {bot} --grant-id 1"), "not a trade key of the account");
    workspace.run_json(&format!("tx grant-key {owner}"));
    workspace.assert_failure(&format!("tx submit {}", withheld.as_str().unwrap()), "with this grant_id");
    assert_eq!(get_balance(workspace, "500")["held"], "10");
    assert_eq!(workspace.run_json(&format!("tx cancel-all {bot}"))["receipt"]["orderCount"], 1);
}

#[test]
fn valid_from_increases_across_commands_unless_that_would_delay_them() {
    let Cluster { workspace, localnet } = &start_cluster();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(format!("{}.valid_from", localnet.get_genesis().compute_chain_id()));
    let sign_cancel = || {
        let arguments =
            format!("tx cancel-all --account 0 --sign-only --state-dir {}", directory.path().display());
        let bytes =
            BASE64_STANDARD.decode(workspace.run_json(&arguments)["transaction"].as_str().unwrap()).unwrap();
        jonquil_types::Transaction::from_bytes(&bytes).unwrap().get_window().valid_from.0
    };
    // The previous command had a clock that was 5 s ahead.
    let last_valid_from = Timestamp::read_system_clock().0;
    std::fs::write(&path, last_valid_from.to_string()).unwrap();
    assert!([last_valid_from, sign_cancel(), sign_cancel()].is_sorted_by(|first, second| first < second));

    std::fs::write(&path, (Timestamp::read_system_clock().0 + 100_000_000).to_string()).unwrap();
    assert!(sign_cancel() < Timestamp::read_system_clock().0);
}

#[test]
fn command_that_follows_a_fast_clock_is_not_delayed_and_a_new_order_id_is_refused() {
    let Cluster { workspace, localnet } = &start_cluster();
    let path = workspace.get_path(&format!("state/{}.valid_from", localnet.get_genesis().compute_chain_id()));
    workspace.run_json("tx place --account 3 --market 0 --order-id 1 --side buy --price 1 --quantity 1");
    let replacement = "tx replace --account 3 --market 0 --order-id 1 --price 2 --quantity 1 --new-order-id";
    let stored = std::fs::read(&path).unwrap();
    for options in ["", "--sign-only", "--endpoints 127.0.0.1:1"] {
        workspace.assert_failure(&format!("{replacement} 2 {options}"), "an order keeps its ID");
    }
    workspace.assert_failure(&format!("{replacement} 1 --endpoints 127.0.0.1:1"), "nothing was signed");
    assert_eq!((std::fs::read(&path).unwrap(), &get_balance(workspace, "3")["held"]), (stored, &json!("1")));

    // A command with --sign-only had a clock that was 100 s ahead.
    std::fs::write(&path, (Timestamp::read_system_clock().0 + 100_000_000).to_string()).unwrap();
    let output = workspace.run_command(&format!("{replacement} 1"));
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("count as later"));
    assert_eq!(get_balance(workspace, "3")["held"], "2");
}

#[test]
fn node_refuses_a_new_order_id_and_a_post_dated_order_but_not_a_post_dated_cancel() {
    let Cluster { workspace, localnet } = &start_cluster();
    let build_submission = |lead, operation: Operation| {
        let (chain_id, time) =
            (localnet.get_genesis().compute_chain_id(), Timestamp::read_system_clock() + lead);
        let window = ValidityWindow { valid_from: time, expires_at: time + TIMEOUT };
        let (key, payload) = (testing::derive_account_key(0, 4), Payload::from(operation).to_bytes());
        let transaction = jonquil_types::Transaction::sign_payload(&key, chain_id, time.0, window, &payload);
        format!("tx submit {}", BASE64_STANDARD.encode(transaction.unwrap().as_bytes()))
    };
    let renaming = Operation::Replace {
        market: 0,
        order_id: 1,
        new_order_id: 2,
        price: 1,
        quantity: 1,
        post_only: false,
    };
    workspace.assert_failure(&build_submission(Duration::ZERO, renaming), "an order keeps its ID");
    for operation in [Operation::build_replacement(0, 1, 1, 1), Operation::ScheduleCancel { deadline: None }]
    {
        workspace
            .assert_failure(&build_submission(Duration::from_secs(60), operation), "cannot be post-dated");
    }
    let cancel_all = Operation::CancelAll { market: None, from_order_id: 0 };
    workspace.run_json(&build_submission(Duration::from_secs(3), cancel_all));
}

#[test]
fn bad_input_is_refused_and_changes_nothing() {
    let Cluster { workspace, localnet } = &start_cluster();
    let transfer = "tx transfer --account 500 --to 501 --amount 7";
    let signed =
        workspace.run_json(&format!("{transfer} --sign-only"))["transaction"].as_str().unwrap().to_owned();
    let confirmation = workspace.run_json(&format!("tx submit {signed}"));
    assert_eq!(workspace.run_json(&format!("tx submit {signed}")), confirmation);

    let assert_refused = |bytes: &[u8], expected_message| {
        workspace.assert_failure(&format!("tx submit {}", BASE64_STANDARD.encode(bytes)), expected_message);
    };
    let original = jonquil_types::Transaction::from_bytes(&BASE64_STANDARD.decode(&signed).unwrap()).unwrap();
    let (chain_id, now) = (localnet.get_genesis().compute_chain_id(), Timestamp::read_system_clock());
    let sign_payload =
        |chain_id, nonce, time, payload| testing::sign_transaction(chain_id, 500, nonce, time, payload);
    let payload = original.get_payload();
    assert_refused(sign_payload(Default::default(), 1, now, payload).as_bytes(), "signature");
    assert_refused(sign_payload(chain_id, original.get_nonce(), now, payload).as_bytes(), "nonce");
    assert_refused(
        sign_payload(chain_id, 2, now - 5 * TIMEOUT, payload).as_bytes(),
        "no block of its validity window",
    );
    assert_refused(sign_payload(chain_id, 3, now, b"\xff").as_bytes(), "malformed");
    assert_refused(&[1; 9000], "exceeds the limit");
    workspace.assert_failure(&format!("{transfer} --memo {}", "x".repeat(4097)), "memo of 4097 bytes");
    workspace.assert_failure(&format!("{transfer}000000000000000"), "free balance");
    workspace.assert_failure("tx transfer --account 500 --to jq1typo --amount 1", "invalid address");
    assert_eq!(get_balance(workspace, "500")["free"], "999999999993");
    assert_eq!(get_balance(workspace, "501")["free"], "1000000000007");
}

#[test]
fn validators_recover_from_kills_under_load() {
    let Cluster { workspace, localnet } = &mut start_cluster();
    let endpoints = localnet.get_endpoints().to_vec();
    let get_status_field = |index: usize, field: &str| {
        workspace.run_json(&format!("status --endpoints {}", endpoints[index]))[0]["status"][field]
            .as_u64()
            .unwrap()
    };
    let wait_for_blocks = |block_count| {
        let height = get_status_field(0, "height") + block_count;
        wait_until("blocks are committed", || get_status_field(0, "height") >= height);
        height
    };
    let load = FaultLoad::start_processes(workspace, "--duration 8s");
    wait_until("the load starts", || get_status_field(0, "pendingTransactionCount") > 0);
    wait_for_blocks(10);
    localnet.kill_node(3).unwrap();
    let missed_height = wait_for_blocks(20);
    localnet.start_node(3).unwrap();
    wait_until_active(localnet);
    wait_until("validator 3 votes", || get_status_field(3, "lastVoteHeight") > missed_height);
    // With validator 2 paused, every quorum needs the votes of validator 3.
    localnet.pause_node(2).unwrap();
    wait_for_blocks(5);
    localnet.resume_node(2).unwrap();
    load.assert_outcomes();

    let address = workspace.run_json("keys generate alice.key")["address"].as_str().unwrap().to_owned();
    let payment = workspace.run_json(&format!("tx transfer --account 900 --to {address} --amount 5"));
    localnet.kill_all().unwrap();
    localnet.start_all().unwrap();
    wait_until_active(localnet);
    for endpoint in &endpoints {
        let query = format!("query transaction {} --endpoints {endpoint}", payment["id"].as_str().unwrap());
        assert_eq!(support::select_confirmation(workspace.run_json(&query)), payment);
    }
    workspace.run_json(&format!("tx transfer --account 900 --to {address} --amount 6"));
    assert_eq!(get_balance(workspace, &address)["free"], "11");

    localnet.kill_all().unwrap();
    let homes = "net/validator-0 net/validator-1 net/validator-2 net/validator-3";
    assert_eq!(
        workspace.run_json(&format!("check --history {HISTORY_FILES} --home {homes}"))["violations"],
        json!([])
    );
}
