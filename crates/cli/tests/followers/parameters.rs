//! A chain gets an asset, a market, a fee and other block intervals while it runs.

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::support::wait_until;

const FOLLOWER: usize = 4;

fn change_parameters(cluster: &Cluster, arguments: &str, nodes: &[usize]) -> Value {
    cluster.run_json(0, &format!("parameters propose {arguments} --output change.json"));
    for index in 0..3 {
        cluster.workspace.run_json(&format!(
            "parameters sign change.json --key net/validator-{index}/validator.key --output {index}.approval"
        ));
    }
    let submit = "parameters submit change.json 0.approval 1.approval";
    cluster.workspace.assert_failure(&cluster.add_endpoint(0, submit), "2 approvals, but needs 3");
    let parameters = cluster.run_json(0, &format!("{submit} 2.approval"));
    for &index in nodes {
        cluster.wait_for_height(index, parameters["height"].as_u64().unwrap() + 1);
        cluster.wait_for_phase(index, "active");
    }
    parameters
}

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(4, 1);
    cluster.localnet.start_all().unwrap();
    (0..5).for_each(|index| cluster.wait_for_phase(index, "active"));
    cluster
}

#[test]
fn new_asset_is_minted_traded_and_burned() {
    let mut cluster = start_cluster();
    let run_json = |command: &str| cluster.run_json(FOLLOWER, command);
    let assert_failure = |command: &str, expected| {
        cluster.workspace.assert_failure(&cluster.add_endpoint(FOLLOWER, command), expected)
    };
    assert_failure("query book 32", "market 32 does not exist");
    assert_failure(
        "parameters propose --market asset=GOLD,tick=1,lot=1 --output change.json",
        "no asset has the symbol",
    );
    assert_failure(
        "parameters propose --asset symbol=GOLD,decimal=3 --output change.json",
        "unknown field \"decimal\"",
    );
    change_parameters(
        &cluster,
        "--asset symbol=GOLD,decimals=3,issuer=7 --market asset=gold,tick=5,lot=10",
        &[0, FOLLOWER],
    );

    assert_failure("tx mint --account 8 --asset GOLD --to 8 --amount 100", "not the issuer");
    run_json("tx mint --account 7 --asset GOLD --to 8 --amount 100");
    assert_eq!(run_json("query history 8")["entries"][0]["payload"]["operation"]["amount"], "100");
    let ask = "tx place --account 8 --market 32 --order-id 1 --side sell";
    assert_failure(&format!("{ask} --price 12 --quantity 90"), "tick size");
    assert_failure(&format!("{ask} --price 15 --quantity 95"), "lot size");
    run_json(&format!("{ask} --price 15 --quantity 90"));
    run_json("tx reduce --account 8 --market 32 --order-id 1 --quantity 50");
    run_json("tx place --account 7 --market 32 --order-id 1 --side buy --price 15 --quantity 30");
    assert_eq!(run_json("query book 32")["asks"][0]["quantity"], "20");
    run_json("tx burn --account 7 --asset 33 --amount 30");
    let asset = run_json("query parameters")["assets"][33].take();
    assert_eq!([&asset["symbol"], &asset["supply"]], ["GOLD", "70"]);

    run_json("tx schedule-cancel --account 8 --after 300ms");
    assert!(run_json("query cancel-deadline 8")["deadline"].is_u64());
    wait_until("the deadline cancels the order", || run_json("query book 32")["asks"] == json!([]));
    cluster.localnet.kill_all().unwrap();
    assert_eq!(cluster.run_json(0, "check --home net/validator-0")["violations"], json!([]));
}

#[test]
fn running_restarted_and_empty_nodes_follow_the_fee_and_the_interval() {
    let mut cluster = start_cluster();
    cluster.workspace.run_json("keys generate unfunded.key");
    let unfunded = "tx cancel-all --key unfunded.key";
    cluster.localnet.kill_node(3).unwrap();
    let parameters = change_parameters(&cluster, "--fee 10 --block-interval 300ms", &[0, FOLLOWER]);
    assert_eq!((&parameters["fee"], &parameters["blockIntervalUs"]), (&json!("10"), &json!(300_000)));
    let height = parameters["height"].as_u64().unwrap() + 1;
    let read_time = |height| {
        cluster.wait_for_height(FOLLOWER, height);
        cluster.run_json(FOLLOWER, &format!("query block {height}"))["time"].as_u64().unwrap()
    };
    // The first gap ends at a slot of the new interval, so it can be shorter.
    assert!(read_time(height + 5) - read_time(height) >= 4 * 290_000);
    // The gaps after a late block are shorter, because the chain returns to its slots. A stall lengthens only one.
    let gaps = (height + 1..height + 25).map(|height| read_time(height + 1) - read_time(height));
    assert_eq!(gaps.filter(|gap| *gap >= 290_000).take(4).count(), 4);

    change_parameters(&cluster, "--block-interval 40ms", &[0]);
    cluster.restart_with_empty_disk(3);
    wait_until("validator 3 votes", || cluster.get_status(3)["lastVoteHeight"].as_u64() > Some(0));
    cluster.localnet.kill_node(2).unwrap();
    cluster.localnet.start_node(2).unwrap();
    for index in [2, 3, 1, FOLLOWER] {
        cluster.wait_for_height(index, cluster.get_height(0) + 4);
        cluster.wait_for_phase(index, "active");
        cluster
            .workspace
            .assert_failure(&cluster.add_endpoint(index, unfunded), "less its pending transactions");
    }
    change_parameters(&cluster, "--fee 0", &[0, 1]);
    cluster.run_json(1, unfunded);
}
