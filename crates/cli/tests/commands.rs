//! The set-up commands, and the lifetime of the processes of `localnet`.

mod support;

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

use clap::CommandFactory;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use support::{Cluster, Workspace, reserve_base_port, start_cluster, wait_until, wait_until_active};

#[test]
fn every_command_has_an_example() {
    jonquil::Command::command().debug_assert();
    let mut commands = vec![jonquil::Command::command()];
    while let Some(mut command) = commands.pop() {
        commands.extend(command.get_subcommands().cloned());
        assert!(command.render_long_help().to_string().contains("Example"), "{}", command.get_name());
    }
}

#[test]
fn key_files_are_private_and_never_overwritten() {
    let workspace = Workspace::new();
    let generated = workspace.run_json("keys generate alice.key");
    assert_eq!(workspace.get_path("alice.key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    workspace.assert_failure("keys export --account 1 alice.key", "alice.key");
    assert_eq!(workspace.run_json("keys show alice.key"), generated);
    let expected = jonquil_types::testing::derive_account_key(3, 7).get_public_key().to_string();
    assert_eq!(workspace.run_json("keys export --seed 3 --account 7 test.key")["address"], expected);
}

#[test]
fn testnet_is_deterministic_and_keeps_an_existing_home() {
    let workspace = Workspace::new();
    let testnet = "testnet --hosts a.invalid,b.invalid,a.invalid,::1 --regions east,west --accounts 100";
    let whole = workspace.run_json(&format!("{testnet} --output-dir whole"));
    assert_eq!(
        whole["endpoints"],
        serde_json::json!(["a.invalid:26601", "b.invalid:26601", "a.invalid:26603", "[::1]:26601"])
    );
    assert_eq!(workspace.run_json(&format!("{testnet} --only 2"))["chainId"], whole["chainId"]);
    assert!(!workspace.get_path("testnet/validator-0").exists());
    let read_file = |path: &str| std::fs::read(workspace.get_path(path)).unwrap();
    for name in ["config.toml", "genesis.json", "genesis.state", "validator.key"] {
        assert_eq!(
            read_file(&format!("whole/validator-2/{name}")),
            read_file(&format!("testnet/validator-2/{name}"))
        );
    }
    std::fs::write(workspace.get_path("testnet/validator-2/config.toml"), "unknown_key = 1").unwrap();
    workspace.run_json(&format!("{testnet} --only 2"));
    workspace.assert_failure("node --home testnet/validator-2", "unknown_key");
    workspace.assert_failure(&format!("{testnet} --only 2 --seed 1"), "other options");
    workspace.assert_failure(&format!("{testnet} --only 4"), "--only");
    workspace.assert_failure("testnet --hosts a.invalid:1", "without a port");
}

#[test]
fn completing_an_interrupted_home_keeps_the_shared_genesis_state() {
    let workspace = Workspace::new();
    let read_state = |home: &str| std::fs::read(workspace.get_path(home).join("genesis.state")).unwrap();
    workspace.create_localnet(1, 1, "--accounts 100");
    let expected = read_state("net");
    std::fs::remove_file(workspace.get_path("net/follower-0/genesis.json")).unwrap();
    workspace.create_localnet(1, 1, "--accounts 100");
    for home in ["net", "net/validator-0", "net/follower-0"] {
        assert!(read_state(home) == expected, "the genesis state in {home} has changed");
    }
}

/// Kills the launcher when a test fails.
struct Launcher(Child);

impl Drop for Launcher {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn start_localnet(workspace: &Workspace, arguments: &str) -> (Launcher, Value) {
    let mut command = workspace.build_command(&format!("{arguments} --json"));
    let mut launcher = Launcher(command.stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(launcher.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (launcher, serde_json::from_str(&line).unwrap())
}

#[test]
fn localnet_resumes_its_chain_and_leaves_no_process() {
    let (mut workspace, base_port) = (Workspace::new(), reserve_base_port());
    workspace.endpoints = format!("127.0.0.1:{}", base_port + 1);
    let localnet = format!("localnet --data-dir net --base-port {base_port}");
    let are_ports_free =
        || (base_port..base_port + 8).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());

    let (launcher, first_run) = start_localnet(&workspace, &format!("{localnet} --accounts 200"));
    workspace.assert_failure(&localnet, "is not available");
    workspace.run_json("tx transfer --account 150 --to 999 --amount 5");
    if cfg!(target_os = "linux") {
        let child_id = Pid::from_raw(first_run["processIds"][1].as_i64().unwrap() as i32).unwrap();
        kill_process(child_id, Signal::STOP).unwrap();
    }
    drop(launcher);
    wait_until("the validators of the killed launcher exit", are_ports_free);

    workspace.assert_failure(&format!("{localnet} --validators 3"), "has --validators 4 --accounts 200");
    let (mut launcher, second_run) = start_localnet(&workspace, &localnet);
    assert_eq!((&second_run["chainId"], &second_run["accountCount"]), (&first_run["chainId"], &200.into()));
    assert_eq!(workspace.run_json("query account 999")["balances"][0]["free"], "5");
    kill_process(Pid::from_child(&launcher.0), Signal::INT).unwrap();
    assert!(launcher.0.wait().unwrap().success() && are_ports_free());

    std::fs::write(workspace.get_path("net/validator-2/validator.key"), "damaged").unwrap();
    workspace.assert_failure(&localnet, "expected 64 hexadecimal digits");
    assert!(are_ports_free());
}

#[test]
fn localnet_replays_a_trace() {
    let workspace = Workspace::new();
    let trace = r#"{"version":1,"account_count":3,"asset_count":2,"market_count":1,"initial_balance":100}
{"at_us":10,"region":0,"endpoint":0,"account":1,"op":"transfer","to":2,"asset":1,"amount":5}
{"at_us":20,"region":3,"endpoint":0,"account":2,"op":"read_book","market":0,"depth":10}"#;
    std::fs::write(workspace.get_path("trace.jsonl"), trace).unwrap();
    let report = workspace.run_json(&format!(
        "localnet --trace trace.jsonl --report report.json --base-port {}",
        reserve_base_port()
    ));
    assert_eq!([&report["validators"], &report["offered"], &report["confirmed"]], [4, 1, 1]);
    assert!(workspace.get_path("report.json").exists());
}

/// Commits `change.json` with the approvals of the first three validators.
fn commit_change(workspace: &Workspace, kind: &str, options: &str) {
    workspace.run_json(&format!("{kind} propose {options} --output change.json"));
    for index in 0..3 {
        let key = format!("net/validator-{index}/validator.key");
        workspace.run_json(&format!("{kind} sign change.json --key {key} --output {index}.approval"));
    }
    workspace.run_json(&format!("{kind} submit change.json 0.approval 1.approval 2.approval"));
}

#[test]
fn localnet_resumes_after_the_removal_of_a_validator() {
    let Cluster { localnet, workspace } = &mut start_cluster();
    commit_change(workspace, "validators", "--remove validator-3");
    // The new set commits only after each member has stored the change.
    wait_until("the new set commits", || {
        workspace.run_command("tx transfer --account 0 --to 1 --amount 1").status.success()
    });
    localnet.kill_all().unwrap();
    let mut resumed = workspace.create_localnet(4, 0, "");
    assert_eq!(resumed.get_client_endpoints(), &resumed.get_endpoints()[..3]);
    resumed.start_all().unwrap();
    wait_until_active(&mut resumed);
}

#[test]
fn deleting_the_height_file_forgets_the_changes_of_a_test_network() {
    let Cluster { localnet, workspace } = &mut start_cluster();
    commit_change(workspace, "parameters", "--max-account-orders 1000");
    localnet.kill_all().unwrap();
    let path = workspace.get_path(&format!("state/{}", localnet.get_genesis().compute_chain_id()));
    for has_height_file in [true, false] {
        if !has_height_file {
            std::fs::remove_file(path.with_extension("height")).unwrap();
        }
        workspace.assert_failure("query account 0", "error");
        assert_eq!(path.with_extension("changes").exists(), has_height_file);
    }
}

#[test]
fn check_needs_no_secret_key_and_changes_no_file() {
    let Cluster { localnet, workspace } = &mut start_cluster();
    workspace.run_json("tx transfer --account 0 --to 1 --amount 1");
    workspace.assert_failure("check --home net/validator-0", "another process");
    localnet.kill_all().unwrap();
    (0..4).for_each(|index| std::fs::remove_file(localnet.get_home(index).join("validator.key")).unwrap());
    let list_files = || {
        let mut command = std::process::Command::new("find");
        command.arg(workspace.get_path("net")).args(["-type", "f", "-exec", "cksum", "{}", "+"]);
        String::from_utf8(command.output().unwrap().stdout).unwrap()
    };
    let expected_files = list_files();
    let report =
        workspace.run_json("check --home net/validator-0 net/validator-1 net/validator-2 net/validator-3");
    assert_eq!(report["violations"], serde_json::json!([]));
    assert!(expected_files.contains("votes.log") && list_files() == expected_files);
}

#[test]
fn checked_port_is_free_while_another_thread_starts_processes() {
    let port = support::reserve_port_range(1);
    let spawner = std::thread::spawn(|| {
        (0..100).for_each(|_| assert!(std::process::Command::new("true").status().unwrap().success()))
    });
    while !spawner.is_finished() {
        support::ports::check_port(port).unwrap();
    }
    spawner.join().unwrap();
}

#[test]
fn concurrent_commands_sign_no_trailing_cancel() {
    let workspace = Workspace::new();
    workspace.run_json("testnet --hosts localhost --output-dir net --accounts 100 --genesis-only");
    let place =
        |order_id| format!("place --market 0 --order-id {order_id} --side buy --price 1 --quantity 1");
    for round in 0..40 {
        let operations =
            (8 * round..8 * round + 8).flat_map(|order_id| ["cancel-all".to_owned(), place(order_id)]);
        let processes = Vec::from_iter(operations.map(|operation| {
            let arguments = format!("tx {operation} --account 1 --sign-only --endpoints 127.0.0.1:1");
            workspace.build_command(&arguments).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
        }));
        for output in processes.into_iter().map(|process| process.wait_with_output().unwrap()) {
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() && !message.contains("clock was ahead"), "{message}");
        }
    }
}

#[test]
fn state_files_are_named_only_if_every_node_is_below_their_height() {
    let Cluster { workspace, .. } = &mut start_cluster();
    workspace.endpoints.truncate(workspace.endpoints.find(',').unwrap());
    workspace.run_json("query account 1");
    let output = workspace.run_command("query block 1000000");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("NodeBehind") && !message.contains("delete"), "{message}");

    let mut paths =
        std::fs::read_dir(workspace.get_path("state")).unwrap().map(|entry| entry.unwrap().path());
    std::fs::write(paths.find(|path| path.extension() == Some("height".as_ref())).unwrap(), "1000000")
        .unwrap();
    workspace.assert_failure("query account 1", "if the chain was recreated, delete");
}
