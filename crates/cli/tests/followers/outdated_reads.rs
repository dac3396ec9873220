//! Every command that reads the latest state reports an outdated one, and takes a current endpoint if there is one.

use std::collections::BTreeSet;
use std::fs;

use clap::CommandFactory;
use jonquil_types::{Timestamp, read_json_file};
use serde_json::Value;

use crate::cluster::Cluster;
use crate::support::{parse_output, wait_until};

/// `NOW` stands for the present time, `KEY` for an address, and `CHANGE` for a change of the endpoint's epoch.
const LATEST_READS: [&str; 24] = [
    "query account 1",
    "query history 1",
    "query order-history 1",
    "query book 0",
    "query orders 1",
    "query order 1 1",
    "query keys 1",
    "query allowance 1 --sponsor 2",
    "query cancel-deadline 1",
    "query parameters",
    "query block",
    "query block --at-time NOW",
    "query history 1 --from-time NOW",
    "watch book 0 --count 1",
    "watch book GOLD --count 1",
    "validators list",
    "validators import --home net/follower-1",
    "validators propose --governance-key validator-0=KEY --output proposed.json",
    "parameters propose --fee 1 --output proposed.json",
    "parameters propose --market asset=GOLD,status=closed --output proposed.json",
    "parameters describe CHANGE",
    "tx cancel-all --account 1 --market GOLD --sign-only",
    "tx cancel --account 1 --market GOLD --order-id 1 --sign-only",
    "query book GOLD",
];
/// The other commands with `--endpoints`. They print proven commits, each node's own status, or the heights of a stream.
/// A node that is cut off refuses to deny a transaction.
const OTHER_COMMANDS: [&str; 11] = [
    "query transaction",
    "tx",
    "watch",
    "status",
    "validators submit",
    "parameters submit",
    "archive",
    "load",
    "read-load",
    "indexer",
    "check",
];

fn list_client_commands(command: &clap::Command, path: &str) -> Vec<String> {
    let list_nested =
        |it: &clap::Command| list_client_commands(it, format!("{path} {}", it.get_name()).trim());
    let has_endpoints = command.get_arguments().any(|argument| argument.get_long() == Some("endpoints"));
    command.get_subcommands().flat_map(list_nested).chain(has_endpoints.then(|| path.to_owned())).collect()
}

#[test]
fn every_command_with_endpoints_is_listed() {
    let starts_with = |text: &str, prefix: &str| format!("{text} ").starts_with(&format!("{prefix} "));
    let mut commands = BTreeSet::from_iter(list_client_commands(&jonquil::Command::command(), ""));
    assert!(commands.contains("query account"));
    commands.retain(|name| {
        !LATEST_READS.iter().any(|read| starts_with(read, name))
            && !OTHER_COMMANDS.iter().any(|other| starts_with(name, other))
    });
    assert_eq!(commands, BTreeSet::new());
}

/// Follower 1 loses its upstream, follower 2, before a change. Validator 0 stays current.
#[test]
fn every_latest_read_reports_an_outdated_endpoint_and_prefers_a_current_one() {
    let mut cluster = Cluster::new(1, 2);
    cluster.set_upstreams(1, &[cluster.get_feed_address(2)], false);
    cluster.localnet.start_all().unwrap();
    cluster.wait_for_phase(1, "active");
    let change_parameters = |cluster: &Cluster, options: &str| {
        cluster.run_json(0, &format!("parameters propose {options} --output change.json"));
        cluster
            .workspace
            .run_json("parameters sign change.json --key net/validator-0/validator.key --output 0.approval");
        cluster.run_json(0, "parameters submit change.json 0.approval")["height"].as_u64().unwrap()
    };
    cluster.wait_for_height(1, change_parameters(&cluster, "--asset id=1,symbol=GOLD,decimals=0") + 1);
    cluster.run_json(0, "parameters propose --fee 1 --output outdated.json");
    cluster.localnet.kill_node(2).unwrap();
    cluster.wait_for_phase(1, "stalled");
    change_parameters(&cluster, "--max-account-orders 7");
    cluster.run_json(0, "parameters propose --fee 1 --output current.json");

    let workspace = &cluster.workspace;
    let key = workspace.run_json("keys generate governance.key")["address"].as_str().unwrap().to_owned();
    let (outdated, current) = (cluster.add_endpoint(1, ""), cluster.localnet.get_endpoints()[0].clone());
    // A stored height would make the outdated endpoint refuse.
    let run_command = |arguments: &str| {
        _ = fs::remove_dir_all(workspace.get_path("state"));
        let arguments = arguments.replace("KEY", &key);
        workspace.run_command(&format!(
            "{} --json",
            arguments.replace("NOW", &Timestamp::read_system_clock().to_rfc3339())
        ))
    };
    let read_time =
        |endpoints: &str| parse_output(run_command(&format!("query block {endpoints}")))["time"].clone();
    wait_until("the validator's block supersedes the follower's", || {
        read_time(&format!("{outdated},{current}")) != read_time(&outdated)
    });

    for read in LATEST_READS {
        let both = format!("{outdated},{current}");
        for (endpoints, change, is_outdated) in
            [(&outdated, "outdated.json", true), (&both, "current.json", false)]
        {
            let output = run_command(&format!("{} {endpoints}", read.replace("CHANGE", change)));
            let warning_count =
                String::from_utf8_lossy(&output.stderr).matches("no endpoint is up to date").count();
            let value = parse_output(output);
            assert_eq!(
                (warning_count, value["outdated"] == true),
                (is_outdated.into(), is_outdated),
                "{read} {endpoints}"
            );
            if let Some(epoch) = value["epoch"].as_u64() {
                assert_eq!(epoch, if is_outdated { 1 } else { 2 }, "{read} {endpoints}");
            }
        }
    }

    let (command, path) = (
        format!("validators list --save-checkpoint saved.json {outdated}"),
        workspace.get_path("saved.json"),
    );
    let output = run_command(&command);
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("is outdated")
            && !output.status.success()
            && !path.exists()
    );
    parse_output(run_command(&format!("{command},{current}")));
    assert_eq!(read_json_file::<Value>(&path).unwrap()["epoch"], 2);
}
