//! `watch` and `query history` on validator processes that are killed with SIGKILL.

mod support;

use std::process::Stdio;

use serde_json::{Value, json};
use support::{Cluster, start_cluster, wait_until_active};

#[test]
fn streams_history_and_status_survive_killed_nodes() {
    let Cluster { workspace, localnet } = &mut start_cluster();
    let address = workspace.run_json("keys generate shop.key")["address"].as_str().unwrap().to_owned();
    let from_height = workspace.run_json("query block")["height"].take();
    let start_watch = |arguments: &str| {
        let mut command =
            workspace.build_command(&format!("watch {arguments} --from-height {from_height} --json"));
        command.stdout(Stdio::piped()).spawn().unwrap()
    };
    let watches = [
        start_watch(&format!("account {address} --count 4")),
        start_watch("fills --market 0 --count 1"),
        start_watch("fills --account 0 --count 1"),
        start_watch("book 0 --count 2"),
    ];
    let pay_invoice = |number| {
        workspace
            .run_json(&format!("tx transfer --account 5 --to {address} --amount 1 --memo invoice-{number}"))
    };
    let mut payments = vec![pay_invoice(0), pay_invoice(1)];
    workspace.run_json("tx place --account 0 --market 0 --order-id 1 --side sell --price 10 --quantity 5");
    localnet.kill_node(0).unwrap();
    payments.extend([pay_invoice(2), pay_invoice(3)]);
    workspace.run_json("tx place --account 6 --market 0 --order-id 1 --side buy --price 10 --quantity 2");

    let [account, market_fills, account_fills, book] = watches.map(|child| {
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success());
        serde_json::Deserializer::from_slice(&output.stdout)
            .into_iter()
            .collect::<Result<Vec<Value>, _>>()
            .unwrap()
    });
    let entries: Vec<_> = account.iter().map(|update| update["entries"][0].clone()).collect();
    for (number, (entry, payment)) in entries.iter().zip(&payments).enumerate() {
        assert_eq!((&entry["id"], &entry["memoText"]), (&payment["id"], &json!(format!("invoice-{number}"))));
    }
    assert_eq!((&market_fills[0]["fills"][0]["quantity"], &market_fills), (&json!("2"), &account_fills));
    assert_eq!(Vec::from_iter(book.iter().map(|update| &update["changes"][0]["quantity"])), ["5", "3"]);
    let snapshot = workspace.run_json("watch book 0 --count 1");
    assert_eq!(snapshot["snapshot"]["asks"], json!([{"price": "10", "quantity": "3", "orderCount": 1}]));

    localnet.kill_all().unwrap();
    std::fs::remove_dir_all(localnet.get_home(2).join("data/index")).unwrap();
    localnet.start_all().unwrap();
    wait_until_active(localnet);
    for endpoint in localnet.get_endpoints() {
        let query =
            |arguments: String| workspace.run_json(&format!("query {arguments} --endpoints {endpoint}"));
        for payment in &payments {
            assert_eq!(
                &support::select_confirmation(query(format!(
                    "transaction {}",
                    payment["id"].as_str().unwrap()
                ))),
                payment
            );
        }
        let first = query(format!("history {address} --limit 3"));
        let second = query(format!("history {address} --cursor {}", first["nextCursor"].as_str().unwrap()));
        let listed = [&first, &second].into_iter().flat_map(|page| page["entries"].as_array().unwrap());
        assert!(listed.eq(entries.iter().rev()) && second["nextCursor"].is_null(), "{first} {second}");
    }

    let mut command =
        workspace.build_command(&format!("tx transfer --account 5 --to {address} --amount 1 --memo"));
    assert!(command.arg("a\n\u{1b}[2J").output().unwrap().status.success());
    let text = String::from_utf8(workspace.run_command(&format!("query history {address}")).stdout).unwrap();
    assert!(text.lines().next().unwrap().ends_with(r#"memo "a\n\u{1b}[2J""#), "{text}");
}
