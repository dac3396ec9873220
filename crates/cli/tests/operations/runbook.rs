//! The repairs of the runbook.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use jonquil_storage::{FileSystemDisk, VoteLog};

use crate::network::{Network, Operator, VALIDATOR_COUNT, get_text};
use crate::support::wait_until;
use crate::validator_changes::sign_change;
use crate::vote_exports::exchange_votes;

const SNAPSHOT_SETTINGS: &str =
    "[storage]\ncheckpoint_interval = 32\n[engine.sync]\nsnapshot_threshold = 32\n";

fn start_network() -> Network {
    let mut network = Network::create_homes();
    network.start_nodes(0..VALIDATOR_COUNT);
    network.wait_for_readiness("ok");
    network
}

/// Stops validator `index`, deletes its home, and recreates it from the backups of its key and its configuration.
fn replace_disk(network: &mut Network, index: usize) {
    let (operator, workspace) = (&mut network.operators[index], &network.workspace);
    operator.stop_node();
    let home = workspace.get_path(&operator.home);
    fs::rename(home.join("validator.key"), workspace.get_path("backup.key")).unwrap();
    let config = fs::read_to_string(home.join("config.toml")).unwrap();
    fs::remove_dir_all(home).unwrap();
    operator.run_init(workspace, &format!("--import-key backup.key {}", operator.format_record_options()));
    operator.edit_config(workspace, |_| config);
    workspace.run_json(&format!("genesis install --home {} --from net", operator.home));
}

#[test]
fn sigterm_during_the_start_is_a_clean_stop() {
    let mut network = Network::create_homes();
    // The start blocks when it opens this.
    let state_path = network.workspace.get_path("v0/genesis.state");
    fs::remove_file(&state_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(state_path).status().unwrap().success());
    network.start_nodes([0]);
    network.operators[0].wait_for_readiness("starting");
    network.operators[0].stop_node();
}

#[test]
fn node_survives_sighup_and_reports_unreachable_peers() {
    let mut network = Network::create_homes();
    network.start_nodes([0]);
    let (operator, workspace) = (&mut network.operators[0], &network.workspace);
    operator.wait_for_readiness("recovering");
    operator.send_signal(rustix::process::Signal::HUP);
    operator.wait_for_log_text(workspace, "ignoring SIGHUP");
    operator.wait_for_log_text(workspace, "has been unreachable for 10s");
    operator.stop_node();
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
    network
        .workspace
        .assert_failure("recover export-votes --home v2 --requests v3.request", "another process");
    network.operators.iter_mut().for_each(|operator| operator.stop_node());
    let workspace = &network.workspace;
    workspace.assert_failure("recover export-votes --home v0 --requests v3.request", "lost or rolled back");
    exchange_votes(workspace, &[0, 1], &[2, 3]);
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

/// Validator 0 is removed, so every other has a new index, and the replaced disks know only the genesis set.
#[test]
fn chain_resumes_after_two_lost_disks_of_a_changed_set() {
    let mut network = start_network();
    network.send_payment();
    network.operators.push(Operator::create_home(&network.workspace, "v4"));
    network.workspace.run_json("genesis install --home v4 --from net");
    network.start_nodes([4]);
    let arguments = "--remove v0 --add v4/validator.json";
    let set = network.workspace.run_json(&sign_change(
        &network.workspace,
        "rotate",
        arguments,
        &["v1", "v2", "v3"],
    ));
    for operator in &network.operators[1..] {
        operator.wait_for_metric("last_vote_height", set["firstHeight"].as_f64().unwrap());
    }
    network.send_payment();

    [1, 4].into_iter().for_each(|index| replace_disk(&mut network, index));
    [0, 2, 3].into_iter().for_each(|index| network.operators[index].stop_node());
    let workspace = &network.workspace;
    exchange_votes(workspace, &[1, 4], &[0, 2, 3]);
    workspace.assert_failure("recover vote-log --home v1 --from v0.votes v2.votes", "of epoch 1, found 1");
    for home in ["v1", "v4"] {
        workspace.run_json(&format!("recover vote-log --home {home} --from v2.votes v3.votes"));
    }
    network.start_nodes(1..=4);
    network.operators[1..].iter().for_each(|operator| operator.wait_for_readiness("ok"));
    // The quorum now needs both rebuilt logs.
    network.operators[2].stop_node();
    network.send_payment();
    for index in [1, 3, 4] {
        assert_eq!(network.read_balance(index), "997");
        assert_eq!(network.operators[index].read_metric("equivocations_total"), Some(0.0));
    }
}

/// Replaces the data directory of a stopped validator with a copy of itself.
fn move_data_directory(network: &Network, index: usize) {
    let mut command = std::process::Command::new("sh");
    command.args(["-ec", "cp -a data copy; rm -r data; mv copy data"]);
    let home = network.workspace.get_path(&network.operators[index].home);
    assert!(command.current_dir(home).status().unwrap().success());
}

#[test]
fn one_copied_home_recovers_by_itself_and_two_need_adoption() {
    let mut network = start_network();
    network.send_payment();
    network.operators[0].stop_node();
    move_data_directory(&network, 0);
    network.start_nodes([0]);
    network.operators[0].wait_for_metric("rollbacks_detected_total", 1.0);
    // This height is above the vote bound.
    let vote_height = network.send_payment()["height"].as_f64().unwrap() + 3.0;
    network.operators.iter().for_each(|operator| operator.wait_for_metric("last_vote_height", vote_height));

    for index in [1, 2] {
        network.operators[index].stop_node();
        move_data_directory(&network, index);
    }
    network.start_nodes([1, 2]);
    network.operators[3].wait_for_readiness("stalled");
    for operator in &mut network.operators[1..=2] {
        operator.wait_for_log_text(&network.workspace, "the vote log is a copy");
        operator.wait_for_readiness("recovering");
        operator.stop_node();
        let result = network.workspace.run_json(&format!("recover adopt-vote-log --home {}", operator.home));
        assert!(result["lastVoteHeight"].as_f64().unwrap() >= vote_height, "{result}");
    }
    // The quorum now needs both adopted logs.
    network.operators[3].stop_node();
    network.start_nodes([1, 2]);
    network.operators[..3].iter().for_each(|operator| operator.wait_for_readiness("ok"));
    network.send_payment();
    assert_eq!(network.read_balance(1), "997");
    assert_eq!(network.operators[1].read_metric("rollbacks_detected_total"), Some(0.0));

    fs::remove_file(network.workspace.get_path("v3/data/votes.log")).unwrap();
    network
        .workspace
        .assert_failure("recover adopt-vote-log --home v3", "missing, damaged or known to be old");
}

#[test]
fn rollback_alert_fires_while_the_handshake_has_no_quorum() {
    let mut network = Network::create_homes();
    fs::remove_file(network.workspace.get_path("v0/data/votes.log")).unwrap();
    network.start_nodes([0, 1]);
    network.operators[0].wait_for_metric("vote_log_rolled_back", 1.0);
    let (_, rule) =
        include_str!("../../../../deploy/alerts.yml").split_once("- alert: RollbackDetected").unwrap();
    assert!(rule.trim_start().starts_with("expr: jonquil_vote_log_rolled_back > 0 or "));
    network.operators[1].wait_for_metric("vote_log_rolled_back", 0.0);
    network.operators[..2].iter().for_each(|operator| operator.wait_for_readiness("recovering"));
    assert_eq!(network.operators[1].read_metric("vote_log_rolled_back"), Some(0.0));
    network.start_nodes([2, 3]);
    network.operators[0].wait_for_metric("rollbacks_detected_total", 1.0);
    assert_eq!(network.operators[0].read_metric("vote_log_rolled_back"), Some(0.0));
}

fn set_halt_height(network: &Network, index: usize, height: u64) {
    network.operators[index].edit_config(&network.workspace, |text| {
        let other_settings = text.split("[engine]").next().unwrap();
        format!("{other_settings}[engine]\nhalt_height = {height}\n")
    });
}

/// Starts every validator, and stops them once all have committed `height`.
pub fn run_until_height(network: &mut Network, height: u64) {
    (0..VALIDATOR_COUNT).for_each(|index| set_halt_height(network, index, height));
    network.start_nodes(0..VALIDATOR_COUNT);
    network.wait_for_readiness("halted");
    network.operators.iter_mut().for_each(Operator::stop_node);
}

#[test]
fn home_that_is_adopted_after_a_first_start_votes_at_once() {
    let mut network = Network::create_homes();
    run_until_height(&mut network, 5);
    move_data_directory(&network, 0);
    network.start_nodes(0..VALIDATOR_COUNT);
    network.operators[0].wait_for_metric("rollbacks_detected_total", 1.0);
    network.operators.iter_mut().for_each(Operator::stop_node);
    network
        .workspace
        .assert_failure("recover export-votes --home v0 --requests v3.request", "lost or rolled back");
    assert!(network.workspace.run_json("recover adopt-vote-log --home v0")["voteBound"].is_null());
    (0..3).for_each(|index| set_halt_height(&network, index, 8));
    network.start_nodes(0..3);
    network.operators[0].wait_for_metric("height", 8.0);
}

#[test]
fn chain_resumes_after_every_vote_log_was_rebuilt_within_one_window() {
    let mut network = Network::create_homes();
    run_until_height(&mut network, 5);
    for (lost_indexes, intact_indexes, halt_height) in [([0, 1], [2, 3], 7), ([2, 3], [0, 1], 25)] {
        let workspace = &network.workspace;
        for index in lost_indexes {
            fs::remove_dir_all(workspace.get_path(&format!("v{index}/data"))).unwrap();
        }
        let paths = exchange_votes(workspace, &lost_indexes, &intact_indexes);
        for index in lost_indexes {
            workspace.run_json(&format!("recover vote-log --home v{index} --from {paths}"));
        }
        run_until_height(&mut network, halt_height);
    }
}

/// The second log names no key, like the one that `init` of vote log version 2 wrote.
#[test]
fn key_that_is_copied_over_a_new_home_starts_as_after_a_lost_disk() {
    for has_key_in_log in [true, false] {
        let mut network = Network::create_homes();
        let home = network.workspace.get_path(&Operator::create_home(&network.workspace, "moved").home);
        if !has_key_in_log {
            let disk = std::sync::Arc::new(FileSystemDisk::new(home.join("data")));
            VoteLog::open_log(disk).unwrap().0.append_state(&Default::default()).unwrap();
        }
        for name in ["validator.key", "config.toml"] {
            fs::copy(network.workspace.get_path("v0").join(name), home.join(name)).unwrap();
        }
        network.workspace.run_json("genesis install --home moved --from net");
        network
            .workspace
            .assert_failure("recover export-votes --home moved --requests v3.request", "belongs to the key");
        network.operators[0].home = "moved".into();
        network.start_nodes(0..VALIDATOR_COUNT);
        network.operators[0].wait_for_metric("rollbacks_detected_total", 1.0);
        network.operators[0].wait_for_metric("last_vote_height", 1.0);
    }
}

/// Flips a bit in the stored body of the only payment, which holds the public key of `sender`.
fn damage_payment(home: &Path, sender: &str) {
    let sender: jonquil_types::Address = sender.parse().unwrap();
    let path = home.join("data/blocks/0000000000.log");
    let find_offset = || fs::read(&path).unwrap().windows(32).rposition(|window| window == sender.0);
    wait_until("the block log has the payment", || find_offset().is_some());
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(&[sender.0[0] ^ 1], find_offset().unwrap() as u64).unwrap();
}

#[test]
fn damaged_block_is_fetched_again() {
    let mut network = start_network();
    let (mut follower, workspace) = (Operator::new("follower"), &network.workspace);
    follower
        .run_init(workspace, &format!("--follower --upstreams 127.0.0.1:{}", network.operators[1].feed_port));
    workspace.run_json("genesis install --home follower --from net");
    follower.start_node(workspace);
    follower.wait_for_readiness("ok");
    network.operators.push(follower);
    let payment = network.send_payment();
    let height = payment["height"].as_u64().unwrap();
    for index in [0, VALIDATOR_COUNT] {
        network.operators[index].wait_for_metric("height", height as f64 + 10.0);
        damage_payment(&network.workspace.get_path(&network.operators[index].home), &network.alice);
        wait_until("a backfilled segment has the payment", || is_backfilled(&network, index, height));
        let repair_height = network.operators[index].read_metric("height").unwrap();
        network.operators[index].wait_for_metric("height", repair_height + 2.0);

        // A start replays no block after a damaged one.
        network.operators[index].stop_node();
        network.start_nodes([index]);
        network.operators[index].wait_for_readiness("ok");
        let log = network.operators[index].read_log(&network.workspace);
        let recovery =
            log.iter().find(|line| line["message"] == "recovered the chain from the disk").unwrap();
        assert!(get_text(&recovery["height"]).parse::<u64>().unwrap() >= height + 10, "{recovery}");
        assert_eq!(network.read_balance(index), "999");
    }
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

    // A start copies a segment without an index, and this sparse one exceeds the size of the volume.
    let path = network.workspace.get_path("v0/data/blocks/9000000999.log");
    let file = fs::File::create(&path).unwrap();
    let volume = rustix::fs::statvfs(&path).unwrap();
    file.set_len(volume.f_blocks * volume.f_frsize).unwrap();
    network.workspace.assert_failure("recover prune --home v0 --keep-blocks 0", "add space, because a start");
}

/// Whether the name of a backfilled segment of validator `index` covers `height`.
fn is_backfilled(network: &Network, index: usize, height: u64) -> bool {
    let directory = network.workspace.get_path(&network.operators[index].home).join("data/blocks");
    fs::read_dir(directory).unwrap().any(|entry| {
        let name = entry.unwrap().file_name().into_string().unwrap();
        let fields: Vec<u64> = name.split(['-', '.']).filter_map(|field| field.parse().ok()).collect();
        matches!(fields[..], [9_000_000_000..=u64::MAX, first, last] if (first..=last).contains(&height))
    })
}

/// Replaces the disk of validator `index` once its peers have a checkpoint above `height`, and waits for `/readyz`.
fn restore_validator(network: &mut Network, index: usize, height: u64) {
    network.operators.iter().for_each(|operator| operator.wait_for_metric("height", height as f64 + 48.0));
    replace_disk(network, index);
    network.start_nodes([index]);
    let operator = &network.operators[index];
    operator.wait_for_readiness("ok");
    assert!(operator.read_metric("last_vote_height") >= Some(height as f64));
    assert_eq!(operator.read_metric("backfill_height"), Some(0.0));
}

#[test]
fn payments_outlive_every_disk() {
    const MAX_ATTEMPT_COUNT: usize = 20;
    let mut network = Network::create_homes_with_interval("15ms");
    for operator in &network.operators {
        operator.edit_config(&network.workspace, |text| text + SNAPSHOT_SETTINGS);
    }
    network.start_nodes(0..VALIDATOR_COUNT);
    network.wait_for_readiness("ok");
    let mut payments = Vec::new();
    for index in 0..VALIDATOR_COUNT {
        // Block sync runs while the manifests are collected, and it finishes a short chain first.
        let is_restored = (0..MAX_ATTEMPT_COUNT).any(|_| {
            let payment = network.send_payment();
            let height = payment["height"].as_u64().unwrap();
            payments.push(payment);
            restore_validator(&mut network, index, height);
            is_backfilled(&network, index, height)
        });
        assert!(is_restored, "validator {index} backfilled no payment in {MAX_ATTEMPT_COUNT} attempts");
    }
    for operator in &network.operators {
        let endpoint = format!("--endpoints 127.0.0.1:{}", operator.rpc_port);
        let run_query =
            |arguments: String| network.workspace.run_json(&format!("query {arguments} {endpoint}"));
        let history = run_query(format!("history {}", network.alice));
        for (index, payment) in payments.iter().rev().enumerate() {
            assert_eq!(history["entries"][index]["id"], payment["id"], "{history}");
            let command = format!("query transaction {} {endpoint} --json", get_text(&payment["id"]));
            // The index follows the block log within moments.
            wait_until("the index has the payment", || {
                network.workspace.run_command(&command).status.success()
            });
            let lookup = run_query(format!("transaction {}", get_text(&payment["id"])));
            assert_eq!((&lookup["height"], &lookup["receipt"]), (&payment["height"], &payment["receipt"]));
        }
    }
}

#[test]
fn late_blocks_of_a_halted_chain_leave_no_block_time_offset() {
    let mut network = Network::create_homes();
    (0..VALIDATOR_COUNT).for_each(|index| set_halt_height(&network, index, 5));
    network.start_nodes(0..3);
    network.operators[..3].iter().for_each(|operator| operator.wait_for_readiness("halted"));
    network.start_nodes([3]);
    let operator = &network.operators[3];
    operator.wait_for_readiness("halted");
    wait_until("the offset is 0", || operator.read_metric("block_time_offset_seconds") == Some(0.0));
}
