//! Only an export that answers the current request of a home counts toward its rebuild.

use std::fs;
use std::process::Command;

use jonquil_api::Base64;
use jonquil_types::{Hash, read_json_file};
use serde_json::{Value, from_value, json};

use crate::network::Network;
use crate::runbook::run_until_height;
use crate::support::{Workspace, parse_output};

const REBUILD_COMMAND: &str = "recover vote-log --home v0 --from v2.votes v3.votes";

/// Saves the output of `recover <subcommand>` for each home, and returns the file names.
fn save_outputs(workspace: &Workspace, subcommand: &str, indexes: &[u16], extension: &str) -> String {
    let save_output = |index| {
        let output = parse_output(workspace.run_command(&format!("recover {subcommand} --home v{index}")));
        let name = format!("v{index}.{extension}");
        fs::write(workspace.get_path(&name), output.to_string()).unwrap();
        name
    };
    Vec::from_iter(indexes.iter().map(save_output)).join(" ")
}

/// Has the intact homes answer the requests of the lost ones, and returns the file names of the exports.
pub fn exchange_votes(workspace: &Workspace, lost_indexes: &[u16], intact_indexes: &[u16]) -> String {
    let requests = save_outputs(workspace, "request-votes", lost_indexes, "request");
    save_outputs(workspace, &format!("export-votes --requests {requests}"), intact_indexes, "votes")
}

fn run_shell(workspace: &Workspace, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(workspace.get_path("v0")).status();
    assert!(status.unwrap().success());
}

/// Returns a stopped network at height 5, with the exports of validators 2 and 3 for the lost disk of validator 0.
fn prepare_rebuild() -> Network {
    let mut network = Network::create_homes();
    run_until_height(&mut network, 5);
    run_shell(&network.workspace, "rm -r data");
    exchange_votes(&network.workspace, &[0], &[2, 3]);
    network
}

/// The old export of validator 3 would hide a lock that only its log has now.
#[test]
fn exports_of_an_earlier_stall_are_refused() {
    for loss in ["rm -r data", "rm data/votes.log"] {
        let mut network = prepare_rebuild();
        network.workspace.run_json(REBUILD_COMMAND);
        // The committed height in a vote log can be a window below its last vote.
        run_until_height(&mut network, 20 + jonquil_types::limits::MAX_HEIGHT_WINDOW);
        let workspace = &network.workspace;
        run_shell(workspace, loss);
        workspace.assert_failure(REBUILD_COMMAND, "no open request");
        exchange_votes(workspace, &[0], &[]);
        workspace.assert_failure(REBUILD_COMMAND, "v2.votes: it does not answer the nonce");
        exchange_votes(workspace, &[0], &[2]);
        workspace.assert_failure(REBUILD_COMMAND, "v3.votes: it does not answer the nonce");
        save_outputs(workspace, "export-votes --requests v0.request", &[3], "votes");
        assert!(workspace.run_json(REBUILD_COMMAND)["height"].as_u64() >= Some(20));
    }
}

#[test]
fn new_request_replaces_the_open_one() {
    let workspace = &prepare_rebuild().workspace;
    exchange_votes(workspace, &[0], &[]);
    workspace.assert_failure(REBUILD_COMMAND, "does not answer");
}

#[test]
fn backup_restores_no_request() {
    for (backup, message) in
        [("cp -a data backup", "does not answer"), ("cp -al data backup", "no open request")]
    {
        let workspace = &prepare_rebuild().workspace;
        run_shell(workspace, backup);
        workspace.run_json(REBUILD_COMMAND);
        run_shell(workspace, "rm -r data; mv backup data");
        workspace.assert_failure(REBUILD_COMMAND, message);
        exchange_votes(workspace, &[0], &[]);
        workspace.assert_failure(REBUILD_COMMAND, "does not answer");
    }
}

#[test]
fn request_ends_when_the_vote_log_is_adopted_instead() {
    let mut network = Network::create_homes();
    run_until_height(&mut network, 5);
    let workspace = &network.workspace;
    run_shell(workspace, "cp -a data copy; rm -r data; mv copy data");
    exchange_votes(workspace, &[0], &[2, 3]);
    workspace.run_json("recover adopt-vote-log --home v0");
    run_shell(workspace, "rm data/votes.log");
    workspace.assert_failure(REBUILD_COMMAND, "no open request");
}

#[test]
fn export_with_a_replaced_nonce_is_refused() {
    let workspace = &prepare_rebuild().workspace;
    run_shell(workspace, "rm -r data");
    exchange_votes(workspace, &[0], &[2]);
    let read_file = |name| read_json_file::<Value>(&workspace.get_path(name)).unwrap();
    let nonce: Hash = from_value(read_file("v0.request")["nonce"].take()).unwrap();
    let mut export = read_file("v3.votes");
    let mut bytes = from_value::<Base64>(export["signedExport"].take()).unwrap().decode_bytes().unwrap();
    // The nonce precedes the signature of 64 bytes.
    bytes.last_chunk_mut::<96>().unwrap()[..32].copy_from_slice(&nonce.0);
    export["signedExport"] = json!(Base64::from_bytes(&bytes));
    fs::write(workspace.get_path("v3.votes"), export.to_string()).unwrap();
    workspace.assert_failure(REBUILD_COMMAND, "v3.votes: it is not signed by");
}
