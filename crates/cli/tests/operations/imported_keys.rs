//! Added validators whose keys have no vote log: the refusal of too many, and the way out of the stall that they cause.

use std::fs;

use jonquil_node::{read_key_file, write_json_file};
use jonquil_types::ValidatorRecord;
use serde_json::{Value, json};

use crate::network::{Network, Operator, format_assemble_command};
use crate::support::Workspace;
use crate::validator_changes::sign_change;
use crate::vote_exports::exchange_votes;

const ADDED_INDEXES: [u16; 4] = [4, 5, 6, 7];

/// Creates the home `v<index>`.
fn create_imported_home(workspace: &Workspace, index: u16) -> Operator {
    let operator = Operator::new(&format!("v{index}"));
    workspace.run_json(&format!("keys generate {index}.key"));
    operator.run_init(workspace, &format!("{} --import-key {index}.key", operator.format_record_options()));
    workspace.run_json(&format!("genesis install --home v{index} --from net"));
    operator
}

/// Returns the options of `propose` that replace the last `count` validators of the genesis.
fn format_replacement(count: usize) -> String {
    let format_pair = |index| format!(" --remove v{} --add v{}/validator.json", 3 - index, 4 + index);
    (0..count).map(format_pair).collect()
}

/// Commits a replacement by `count` imported keys, whose records have the format of an earlier release.
fn replace_by_imported_keys(count: usize) -> (Network, Value) {
    let mut network = Network::create_homes();
    network.start_nodes(0..4);
    network.wait_for_readiness("ok");
    let Network { workspace, operators, .. } = &mut network;
    for &index in &ADDED_INDEXES[..count] {
        let mut operator = create_imported_home(workspace, index);
        let path = workspace.get_path(&format!("v{index}/validator.json"));
        let record = ValidatorRecord { lacks_vote_log: false, ..ValidatorRecord::read_file(&path).unwrap() };
        let key = read_key_file(&workspace.get_path(&format!("{index}.key"))).unwrap();
        fs::remove_file(&path).unwrap();
        write_json_file(&path, &record.sign_record(&key).unwrap()).unwrap();
        operator.start_node(workspace);
        operator.wait_for_readiness("nonmember");
        operators.push(operator);
    }
    let set = workspace.run_json(&sign_change(
        workspace,
        "replace",
        &format_replacement(count),
        &["v0", "v1", "v2"],
    ));
    operators[4..].iter().for_each(|operator| operator.wait_for_readiness("recovering"));
    operators.iter_mut().for_each(Operator::stop_node);
    (network, set)
}

fn resume_chain(network: &mut Network, set: &Value, count: usize) {
    let exports = exchange_votes(&network.workspace, &ADDED_INDEXES[..count], &[0, 1, 2, 3]);
    for index in &ADDED_INDEXES[..count] {
        let command = format!("recover vote-log --home v{index} --from {exports}");
        network.workspace.assert_failure(&command, "a safe position needs");
        let position = network.workspace.run_json(&format!("{command} --unused-key"));
        assert_eq!((&position["height"], position["round"].as_u64() > Some(0)), (&set["firstHeight"], true));
    }
    network.start_nodes(0..4 + count);
    let Network { workspace, operators, .. } = network;
    operators[..4 - count]
        .iter()
        .chain(&operators[4..])
        .for_each(|operator| operator.wait_for_readiness("ok"));
    workspace.endpoints = format!("127.0.0.1:{}", operators[4].rpc_port);
    network.send_payment();
    network.operators.iter_mut().for_each(Operator::stop_node);
    let homes = Vec::from_iter(network.operators.iter().map(|it| it.home.as_str())).join(" ");
    assert_eq!(network.workspace.run_json(&format!("check --home {homes}"))["violations"], json!([]));
}

#[test]
fn more_than_f_keys_without_a_vote_log_are_refused() {
    let mut network = Network::create_homes();
    network.start_nodes(0..4);
    network.wait_for_readiness("ok");
    let workspace = &network.workspace;
    create_imported_home(workspace, 4);
    let generated = Operator::create_home(workspace, "v5");
    let command = format!("validators propose {} --output change.json", format_replacement(2));
    let sign_record = |key_path: &str| {
        let output =
            workspace.run_command(&format!("keys record {key_path} {}", generated.format_record_options()));
        fs::write(workspace.get_path("v5/validator.json"), output.stdout).unwrap();
    };
    sign_record("v5/validator.key");
    workspace.run_json(&command);

    // A key outside a home, and one that has replaced the key of the home's vote log.
    workspace.run_json("keys generate v5/other.key");
    for key_path in ["alice.key", "v5/other.key"] {
        sign_record(key_path);
        workspace.assert_failure(&command, r#"the records of ["v4", "v5"] state"#);
    }
    workspace.assert_failure(&format_assemble_command("balances.csv", "v0 v1 v4 v5", "other"), "would stall");
}

#[test]
fn chain_that_imported_keys_have_stalled_resumes_and_used_keys_are_refused() {
    let (mut network, set) = replace_by_imported_keys(3);
    let workspace = &network.workspace;
    let assert_refusal = |workspace: &Workspace, lost_index: u16, intact_indexes: &[u16], message: &str| {
        let exports = exchange_votes(workspace, &[lost_index], intact_indexes);
        workspace.assert_failure(
            &format!("recover vote-log --home v{lost_index} --unused-key --from {exports}"),
            message,
        );
    };
    assert_refusal(workspace, 4, &[1, 2, 3], "needs the export of a validator of epoch 1");
    resume_chain(&mut network, &set, 3);

    let workspace = &network.workspace;
    fs::remove_file(workspace.get_path("v4/data/votes.log")).unwrap();
    assert_refusal(workspace, 4, &[0], "a vote or block of epoch 1");
    fs::remove_dir_all(workspace.get_path("v4/data")).unwrap();
    assert_refusal(workspace, 4, &[0], "shows that a quorum has voted in epoch 1");
    fs::remove_dir_all(workspace.get_path("v0/data")).unwrap();
    assert_refusal(workspace, 0, &[5], "a key that joined the set in epoch 1");
}

#[test]
fn chain_resumes_after_imported_keys_have_replaced_every_validator() {
    let (mut network, set) = replace_by_imported_keys(4);
    resume_chain(&mut network, &set, 4);
}
