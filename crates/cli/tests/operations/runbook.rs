//! The repairs of the runbook.

use std::fs;

use crate::network::{Network, VALIDATOR_COUNT};

fn start_network() -> Network {
    let mut network = Network::create_homes();
    network.start_nodes(0..VALIDATOR_COUNT);
    network.wait_for_readiness("ok");
    network
}

/// Stops validator `index`, deletes its home, and recreates it from the backup of its key.
fn replace_disk(network: &mut Network, index: usize) {
    let (operator, workspace) = (&mut network.operators[index], &network.workspace);
    operator.stop_node();
    let home = workspace.get_path(&operator.home);
    fs::rename(home.join("validator.key"), workspace.get_path("backup.key")).unwrap();
    fs::remove_dir_all(home).unwrap();
    operator.run_init(workspace, &format!("--import-key backup.key {}", operator.format_record_options()));
    workspace.run_json(&format!("genesis install --home {} --from net", operator.home));
}

#[test]
fn chain_resumes_after_one_and_after_two_lost_disks() {
    let mut network = start_network();
    let height = network.send_payment()["height"].as_f64().unwrap();
    replace_disk(&mut network, 0);
    network.start_nodes([0]);
    network.operators[0].wait_for_metric("last_vote_height", height);
    assert_eq!(network.read_balance(0), "999");

    network.send_payment();
    replace_disk(&mut network, 0);
    replace_disk(&mut network, 1);
    network.start_nodes([0, 1]);
    network.operators[0].wait_for_readiness("recovering");
    network.operators[2].wait_for_readiness("stalled");
    network.workspace.assert_failure("recover export-votes --home v2", "another process");
    network.operators.iter_mut().for_each(|operator| operator.stop_node());
    let workspace = &network.workspace;
    workspace.assert_failure("recover export-votes --home v0", "lost or rolled back");
    for home in ["v2", "v3"] {
        let output = workspace.run_command(&format!("recover export-votes --home {home}"));
        fs::write(workspace.get_path(&format!("{home}.votes")), output.stdout).unwrap();
    }
    workspace.assert_failure("recover vote-log --home v0 --from v2.votes", "exports of 2 validators");
    workspace.assert_failure("recover vote-log --home v2 --from v2.votes v3.votes", "is intact");
    workspace.run_json("recover vote-log --home v0 --from v2.votes v3.votes");
    workspace.run_json("recover vote-log --home v1 --from v2.votes v3.votes");
    network.start_nodes(0..VALIDATOR_COUNT);
    network.wait_for_readiness("ok");
    network.send_payment();
    for (index, operator) in network.operators.iter().enumerate() {
        assert_eq!(network.read_balance(index), "997");
        assert_eq!(operator.read_metric("equivocations_total"), Some(0.0));
    }
}

#[test]
fn damaged_block_is_fetched_again() {
    let mut network = start_network();
    network.send_payment();
    network.operators[0].wait_for_metric("height", 10.0);
    network.operators[0].stop_node();
    let workspace = &network.workspace;
    let intact = workspace.run_json("recover blocks --home v0");
    assert_eq!(intact["damagedHeights"], serde_json::json!([]));

    // Only the body of the payment holds Alice's public key.
    let alice: jonquil_types::Address = network.alice.parse().unwrap();
    let paths =
        fs::read_dir(workspace.get_path("v0/data/blocks")).unwrap().map(|entry| entry.unwrap().path());
    let path =
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "log")).min().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(32).rposition(|window| window == alice.0).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    workspace.assert_failure("recover blocks --home v0", "pass --endpoints");
    let repair = workspace.run_json(&format!("recover blocks --home v0 --endpoints {}", workspace.endpoints));
    assert_eq!(repair["damagedHeights"].as_array().unwrap().len(), 1);
    assert_eq!(workspace.run_json("recover blocks --home v0"), intact);

    network.start_nodes([0]);
    network.operators[0].wait_for_readiness("ok");
    let log = network.operators[0].read_log(&network.workspace);
    let recovery = log.iter().find(|line| line["message"] == "recovered the chain from the disk").unwrap();
    assert_eq!(recovery["height"], intact["lastHeight"].to_string());
    assert_eq!(network.read_balance(0), "999");
}

/// Every block of a young chain is in the history of its checkpoints.
#[test]
fn prune_keeps_the_blocks_that_a_start_needs() {
    let mut network = Network::create_homes();
    let settings = "[storage]\ncheckpoint_interval = 4\nsegment_bytes = 1";
    network.operators[0].edit_config(&network.workspace, |text| text + settings);
    network.workspace.assert_failure("recover prune --home v0 --keep-blocks 0", "no checkpoint");
    network.start_nodes(0..VALIDATOR_COUNT);
    network.operators[0].wait_for_metric("fsync_seconds_count{file=\"checkpoints\"}", 8.0);
    network.operators[0].stop_node();
    let result = network.workspace.run_json("recover prune --home v0 --keep-blocks 0");
    assert_eq!(result, serde_json::json!({"deletedSegmentCount": 0, "firstKeptHeight": 1}));
}
