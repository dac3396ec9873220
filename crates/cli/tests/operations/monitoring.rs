//! Metrics, health checks, logs, shutdown and the halt height.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::network::{Network, Operator, VALIDATOR_COUNT};
use crate::support::wait_until;

const HALT_HEIGHT: f64 = 20.0;

fn find_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with("jonquil_")).collect()
}

fn assert_halt(Network { workspace, alice, .. }: &Network, operator: &Operator, halt_height: f64) {
    let endpoint = format!("--endpoints 127.0.0.1:{}", operator.rpc_port);
    let status = workspace.run_json(&format!("status {endpoint}"))[0]["status"].take();
    // The second line follows a gap that would otherwise count as a stall.
    let output =
        workspace.run_command(&format!("status --watch --count 2 --interval 1200ms --json {endpoint}"));
    let line: Value =
        serde_json::from_str(String::from_utf8_lossy(&output.stdout).lines().last().unwrap()).unwrap();
    for value in [&status, &line] {
        assert!(value["phase"] == "halted" && value["haltHeight"] == halt_height, "{value}");
    }
    let signed = workspace
        .run_json(&format!("tx transfer --key alice.key --to {alice} --amount 1 --sign-only {endpoint}"));
    let submission = format!("tx submit {} {endpoint}", signed["transaction"].as_str().unwrap());
    workspace.assert_failure(&submission, "ChainStalled: the node has halted");
}

#[test]
fn every_alert_links_to_its_procedure() {
    let manual = include_str!("../../../../docs/operations.md");
    let convert_to_anchor = |heading: &str| heading.to_lowercase().replace(' ', "-");
    let anchors: Vec<_> =
        manual.lines().filter_map(|line| line.strip_prefix("### ")).map(convert_to_anchor).collect();
    let rules: Vec<_> = include_str!("../../../../deploy/alerts.yml").split("- alert: ").skip(1).collect();
    assert!(!rules.is_empty());
    for rule in rules {
        let anchor = rule.lines().find_map(|line| line.trim().strip_prefix("runbook: docs/operations.md#"));
        assert!(anchors.iter().any(|it| Some(it.as_str()) == anchor), "no procedure for {rule}");
        assert!(["warning", "critical"].iter().any(|it| rule.contains(&format!("severity: {it}"))), "{rule}");
    }
}

#[test]
fn node_exports_what_the_dashboard_queries_and_reports_a_stall() {
    let mut network = Network::create_homes();
    network.operators[3].edit_config(&network.workspace, |text| {
        text.replace("[monitoring]", "[monitoring]\nshutdown_delay = '2s'")
    });
    network.start_nodes([0]);
    network.operators[0].wait_for_readiness("recovering");
    network.start_nodes(1..VALIDATOR_COUNT);
    network.wait_for_readiness("ok");
    network.send_payment();
    let operator = &network.operators[0];
    operator.wait_for_metric("block_transactions_sum", 1.0);
    for name in [
        "fsync_seconds_count{file=\"votes\"}",
        "fsync_seconds_count{file=\"blocks\"}",
        "stage_seconds_count{stage=\"executed\"}",
    ] {
        operator.wait_for_metric(name, 2.0);
    }
    let (_, page) = operator.fetch_page("/metrics").unwrap();
    for declaration in [
        "rpc_buffered_bytes gauge",
        "backfill_missing_tiles gauge",
        "backfill_pending gauge",
        "network_sent_bytes_total counter",
        "failed_rounds_total counter",
    ] {
        assert!(page.contains(&format!("# TYPE jonquil_{declaration}\n")), "{declaration}");
    }
    let samples: String = page.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect();
    for text in [
        include_str!("../../../../deploy/grafana-dashboard.json"),
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../docs/operations.md"),
    ] {
        let (used, exported) = (find_metric_names(text), find_metric_names(&samples));
        let missing: Vec<_> = used.difference(&exported).collect();
        assert!(!used.is_empty() && missing.is_empty(), "the node does not export {missing:?}");
    }

    network.operators[3].send_sigterm();
    network.operators[3].wait_for_readiness("stopping");
    assert!(network.operators[3].wait_for_exit().success());
    let log = network.operators[3].read_log(&network.workspace);
    assert!(log.iter().any(|line| line["message"] == "started" && line["chain_id"] == network.chain_id));
    network.operators[2].stop_node();
    network.operators[0].wait_for_readiness("stalled");
    assert_eq!(network.operators[0].fetch_page("/livez").unwrap().0, 200);
    for (path, expected_code) in [("/livez", 200), ("/healthz", 503)] {
        assert_eq!(network.operators[0].send_request("OPTIONS", path).unwrap().0, expected_code);
    }
    network.start_nodes([2, 3]);
    network.wait_for_readiness("ok");
}

#[test]
fn nothing_is_signed_or_committed_above_the_halt_height() {
    let mut network = Network::create_homes();
    let setting = format!("\n[engine]\nhalt_height = {HALT_HEIGHT}\n");
    for operator in &network.operators {
        operator.edit_config(&network.workspace, |text| text + &setting);
    }
    network.start_nodes([0]);
    network.operators[0].wait_for_metric("halt_height", HALT_HEIGHT);
    assert_eq!(network.operators[0].read_metric("height"), Some(0.0));
    network.start_nodes(1..VALIDATOR_COUNT);
    network.wait_for_readiness("halted");
    network.operators.iter().for_each(|operator| assert_halt(&network, operator, HALT_HEIGHT));
    assert_eq!(network.read_balance(0), "1000");

    // Three validators resume. The fourth sees their certificates and must not follow.
    for index in 0..3 {
        network.operators[index].stop_node();
        network.operators[index].edit_config(&network.workspace, |text| text.replace(&setting, ""));
    }
    network.start_nodes(0..3);
    network.operators[0].wait_for_metric("height", HALT_HEIGHT + 10.0);
    let halted = &mut network.operators[3];
    assert_eq!(halted.read_metric("height"), Some(HALT_HEIGHT));
    halted.stop_node();
    let disk = jonquil_storage::FileSystemDisk::new(network.workspace.get_path("v3/data"));
    let (_, content) = jonquil_storage::VoteLog::open_log(std::sync::Arc::new(disk)).unwrap();
    let jonquil_storage::VoteLogContent::Intact(state) = content else { panic!("{content:?}") };
    let vote_heights = state.votes.iter().map(|signed| signed.vote.height);
    let heights: Vec<_> =
        vote_heights.chain(state.proposals.iter().map(|signed| signed.proposal.height)).collect();
    assert!(heights.iter().all(|height| height.0 <= HALT_HEIGHT as u64), "{heights:?}");

    halted.edit_config(&network.workspace, |text| text.replace(&setting, ""));
    network.start_nodes([3]);
    network.operators[3].wait_for_metric("last_vote_height", HALT_HEIGHT + 11.0);
    network.wait_for_readiness("ok");
    network.send_payment();
    assert_eq!(network.read_balance(3), "999");
    assert_eq!(network.operators[3].read_metric("halt_height"), Some(0.0));
}

#[test]
fn follower_reports_its_health_and_halts() {
    let mut network = Network::create_homes();
    let (mut follower, workspace) = (Operator::new("follower"), &network.workspace);
    workspace.assert_failure("init --home follower --follower --upstreams no-port", "no-port");
    follower
        .run_init(workspace, &format!("--follower --upstreams 127.0.0.1:{}", network.operators[0].feed_port));
    workspace.run_json("genesis install --home follower --from net");
    follower.edit_config(workspace, |text| text + "[engine]\nhalt_height = 5");
    let started_at = Instant::now();
    follower.start_node(workspace);
    wait_until("the RPC port opens", || TcpStream::connect(("127.0.0.1", follower.rpc_port)).is_ok());
    assert!(started_at.elapsed() >= Duration::from_secs(3), "an inactive follower has opened its port early");
    network.start_nodes(0..VALIDATOR_COUNT);
    network.operators[0].wait_for_metric("height", 15.0);
    follower.wait_for_readiness("halted: height 5,");
    assert_halt(&network, &follower, 5.0);

    follower.stop_node();
    follower.edit_config(&network.workspace, |text| text.replace("halt_height = 5", ""));
    follower.start_node(&network.workspace);
    follower.wait_for_readiness("ok");
    network.send_payment();
    follower.wait_for_metric("block_transactions_sum", 1.0);
    assert_eq!(follower.read_metric("missed_blocks_total"), Some(0.0));
    network.operators[0].stop_node();
    follower.wait_for_readiness("stalled");
}

#[test]
fn validator_list_and_metrics_name_the_stopped_validators() {
    let mut network = Network::create_homes();
    let wait_for_states = |network: &Network, expected: [&str; 4], failures_to_stall: u8| {
        let operator = &network.operators[0];
        let command = format!("validators list --endpoints 127.0.0.1:{}", operator.rpc_port);
        wait_until(&format!("the validators are {expected:?}"), || {
            let activity = network.workspace.run_json(&command)["activity"].take();
            let has_state = |(validator, state): (&Value, &str)| {
                let name = format!(
                    "validator_up{{name={},public_key={}}}",
                    validator["name"], validator["publicKey"]
                );
                validator["state"] == state && operator.read_metric(&name) == Some((state != "down").into())
            };
            activity["validators"].as_array().unwrap().iter().zip(expected).all(has_state)
                && activity["failuresToStall"] == failures_to_stall
                && operator.read_metric("failures_to_stall") == Some(failures_to_stall.into())
                && (failures_to_stall != 1 || activity["validators"][3]["isSuspended"] == true)
        });
    };
    network.start_nodes([0]);
    network.operators[0].wait_for_readiness("recovering");
    wait_until("the RPC port opens", || {
        TcpStream::connect(("127.0.0.1", network.operators[0].rpc_port)).is_ok()
    });
    wait_for_states(&network, ["reachable", "down", "down", "down"], 0);
    network.start_nodes(1..VALIDATOR_COUNT);
    wait_for_states(&network, ["voting"; 4], 2);
    network.operators[3].stop_node();
    wait_for_states(&network, ["voting", "voting", "voting", "down"], 1);
    network.operators[2].stop_node();
    wait_for_states(&network, ["reachable", "reachable", "down", "down"], 0);
}
