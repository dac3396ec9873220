//! A validator joins, one leaves and one rotates its key, under load.

use serde_json::{Value, json};

use crate::network::{Network, Operator};
use crate::support::fault_load::{FaultLoad, HISTORY_FILES};
use crate::support::{Cluster, Workspace, start_cluster, wait_until};

fn create_joining_home(workspace: &Workspace, name: &str) -> Operator {
    let operator = Operator::create_home(workspace, name);
    workspace.run_json(&format!("genesis install --home {name} --from net"));
    operator
}

/// Proposes `arguments` as `NAME.json`, and returns the command that submits it with approvals of `homes`.
pub fn sign_change(workspace: &Workspace, name: &str, arguments: &str, homes: &[&str]) -> String {
    workspace.run_json(&format!("validators propose {arguments} --output {name}.json"));
    let sign_as = |home: &&str| {
        let path = format!("{home}/{name}.approval");
        workspace
            .run_json(&format!("validators sign {name}.json --key {home}/validator.key --output {path}"));
        path
    };
    format!("validators submit {name}.json {}", homes.iter().map(sign_as).collect::<Vec<_>>().join(" "))
}

fn list_names(set: &Value) -> Vec<&str> {
    set["validators"]
        .as_array()
        .unwrap()
        .iter()
        .map(|validator| validator["name"].as_str().unwrap())
        .collect()
}

fn wait_for_vote(operator: &Operator, set: &Value) {
    operator.wait_for_metric("last_vote_height", set["firstHeight"].as_f64().unwrap());
}

/// Two changes follow the start of a validator at once, so it repeats its handshake while another one is down.
#[test]
fn set_changes_under_load_without_a_halt() {
    let Cluster { localnet, workspace } = &mut start_cluster();
    let homes = ["net/validator-0", "net/validator-1", "net/validator-2", "net/validator-3"];
    let (mut added, mut rotated) =
        (create_joining_home(workspace, "added"), create_joining_home(workspace, "rotated"));
    added.start_node(workspace);
    added.wait_for_readiness("nonmember");
    let added_endpoint = format!("--endpoints 127.0.0.1:{}", added.rpc_port);
    workspace.assert_failure(&format!("query account 1 {added_endpoint}"), "not in the validator set");
    let load = FaultLoad::start_processes(workspace, "--duration 12s");

    wait_until("the load runs", || workspace.run_json("query block")["transactionCount"] != 0);
    let addition = "--add added/validator.json";
    workspace
        .assert_failure(&sign_change(workspace, "add", addition, &homes[..2]), "2 approvals, but needs 3");
    workspace.assert_failure(&sign_change(workspace, "add", addition, &["added"]), "not a validator");
    let rival = sign_change(workspace, "rival", "--remove validator-3", &homes[1..]);
    let set = workspace.run_json(&sign_change(workspace, "add", addition, &homes[1..]));
    workspace.assert_failure(&rival, "another change ended epoch 0");
    workspace.run_json("validators list --save-checkpoint epoch-1.json");
    workspace.assert_failure(&format!("{rival} --checkpoint epoch-1.json"), "another change ended epoch 0");
    wait_for_vote(&added, &set);
    let status = workspace.run_json(&format!("status {added_endpoint}"));
    assert_eq!(status[0]["status"]["region"], set["validators"][4]["region"]);
    let validators = &set["validators"].as_array().unwrap()[..4];
    wait_until("the added validator uses datagrams between regions, and TCP inside its own", || {
        let output = workspace.run_command(&format!("status --links {added_endpoint}"));
        let table = String::from_utf8(output.stdout).unwrap();
        let rows =
            table.lines().skip(1).map(|row| row.split_whitespace().skip(1).take(3).collect::<Vec<_>>());
        rows.filter(|row| !row.is_empty()).eq(validators.iter().map(|peer| {
            let transport =
                if peer["region"] == set["validators"][4]["region"] { "tcp" } else { "datagrams" };
            vec![peer["name"].as_str().unwrap(), peer["region"].as_str().unwrap(), transport]
        }))
    });

    // Validator 2 is down for this change, and the chain then needs it for the next.
    localnet.kill_node(2).unwrap();
    let signers = [homes[1], homes[2], homes[3], "added"];
    workspace.run_json(&sign_change(workspace, "remove", "--remove validator-0", &signers));
    localnet.start_node(2).unwrap();
    let rotation =
        sign_change(workspace, "rotate", "--remove validator-1 --add rotated/validator.json", &signers);
    let set = workspace.run_json(&rotation);
    assert_eq!(list_names(&set), ["validator-2", "validator-3", "added", "rotated"]);
    let mut listed = workspace.run_json("validators list --save-checkpoint checkpoint.json");
    let checkpoint = std::fs::read(workspace.get_path("checkpoint.json")).unwrap();
    workspace.assert_write_failure("validators list --save-checkpoint checkpoint.json");
    assert_eq!(std::fs::read(workspace.get_path("checkpoint.json")).unwrap(), checkpoint);
    workspace.run_json("validators list --save-checkpoint checkpoint.json");
    // A file that a rename cannot replace for all its readers is overwritten, and outlasts a failed write too.
    let (link_path, longer_content) = (workspace.get_path("link.json"), checkpoint.repeat(2));
    std::fs::hard_link(workspace.get_path("checkpoint.json"), &link_path).unwrap();
    std::fs::write(&link_path, &longer_content).unwrap();
    workspace.assert_write_failure("validators list --save-checkpoint checkpoint.json");
    assert!(std::fs::read(&link_path).unwrap() == longer_content);
    for old_content in ["{}".to_owned(), format!("{:?}", [0; 1000])] {
        std::fs::write(&link_path, &old_content).unwrap();
        workspace.assert_write_failure_at_limit("validators list --save-checkpoint checkpoint.json", 1);
        assert_eq!(std::fs::read_to_string(&link_path).unwrap(), old_content);
    }
    workspace.run_json("validators list --save-checkpoint checkpoint.json");
    assert!(std::fs::read(&link_path).unwrap() == checkpoint);
    listed.as_object_mut().unwrap().remove("activity").unwrap();
    assert_eq!(listed, set);
    assert_eq!(workspace.run_json("validators import --home rotated --checkpoint checkpoint.json"), set);
    assert_eq!(workspace.run_json(&format!("{rotation} --checkpoint checkpoint.json")), set);
    workspace.assert_failure(
        &format!("{rival} --checkpoint checkpoint.json"),
        "unknown whether this change ended",
    );
    rotated.start_node(workspace);
    wait_for_vote(&rotated, &set);
    wait_until("the removed validators are refused", || {
        rotated.read_metric("height") > Some(set["firstHeight"].as_f64().unwrap() + 44.0)
            && added.read_metric("network_rejected_handshakes_total") > Some(0.0)
    });

    load.assert_outcomes();
    // The two new validators now complete every quorum.
    localnet.kill_node(3).unwrap();
    workspace.endpoints = format!("127.0.0.1:{}", rotated.rpc_port);
    for options in ["--state-dir empty", "--checkpoint checkpoint.json"] {
        workspace.run_json(&format!("tx transfer --account 900 --to 2 --amount 1 {options}"));
    }
    localnet.kill_all().unwrap();
    [&mut added, &mut rotated].into_iter().for_each(Operator::stop_node);
    let check = workspace
        .run_json(&format!("check --history {HISTORY_FILES} --home {} added rotated", homes.join(" ")));
    assert_eq!(check["violations"], json!([]));
}

/// Validator 0 is down while two others are replaced. Its only remaining known peer then fails.
#[test]
fn validator_that_missed_changes_joins_validators_whose_keys_it_does_not_know() {
    let mut network = Network::create_homes();
    network.start_nodes(0..4);
    network.wait_for_readiness("ok");
    let Network { operators, workspace, .. } = &mut network;
    operators[0].stop_node();
    let mut added = ["a", "b"].map(|name| create_joining_home(workspace, name));
    added.iter_mut().for_each(|operator| operator.start_node(workspace));
    let arguments = "--remove v2 v3 --add a/validator.json b/validator.json";
    let set = workspace.run_json(&sign_change(workspace, "replace", arguments, &["v1", "v2", "v3"]));
    added.iter().for_each(|operator| wait_for_vote(operator, &set));
    operators[1..].iter_mut().for_each(Operator::stop_node);

    operators[0].start_node(workspace);
    wait_for_vote(&operators[0], &set);
    operators[0].wait_for_readiness("ok");
    network.send_payment();
}
