//! Every scenario at a small size. No assertion depends on the speed of the machine.

#[path = "../../cli/tests/support/ports.rs"]
mod ports;

use std::process::{Command, Output};

use parking_lot::Mutex;
use serde_json::Value;

const SMALL_RUN_OPTIONS: &str = "--accounts 1000 --duration 4s --pending 1000 --ignore-speed --json";
/// Two per node, for up to ten nodes.
const PORT_COUNT: u16 = 20;

/// One cluster runs at a time.
static CLUSTER_LOCK: Mutex<()> = Mutex::new(());

fn run_program(arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_jonquil-chaos")).args(arguments.split_whitespace()).output().unwrap()
}

/// Returns whether the command succeeded, and its report.
fn run_scenario(arguments: &str) -> (bool, Value) {
    let _guard = CLUSTER_LOCK.lock();
    let base_port = ports::reserve_port_range(PORT_COUNT);
    // Without latency a fast machine commits a block before its fragment broadcast is due, so no
    // proposer could exit during one.
    let network = if arguments.starts_with("proposer-crash") { "" } else { "--no-latency" };
    let output =
        run_program(&format!("scenario {arguments} {SMALL_RUN_OPTIONS} {network} --base-port {base_port}"));
    let report = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("no report: {}", String::from_utf8_lossy(&output.stderr)));
    (output.status.success(), report)
}

fn assert_scenario_passes(name: &str, options: &str) {
    let (is_success, report) = run_scenario(&format!("{name} {options}"));
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert!(is_success);
    assert_eq!(report["scenario"], name);
    for field in ["faults_injected", "confirmed"] {
        assert!(report[field].as_u64().unwrap() > 0, "{field} is 0");
    }
}

macro_rules! define_scenario_tests {
    ($($test:ident: $name:literal $options:literal;)*) => {
        $(#[test]
        fn $test() {
            assert_scenario_passes($name, $options);
        })*
    };
}

define_scenario_tests! {
    lagging_validators_repair_blocks: "gossip-lag" "--rate 300";
    lagging_region_repairs_shared_misses: "gossip-lag" "--rate 300 --validators 7 --shared-misses";
    short_id_collisions_yield_the_exact_block: "short-id-collisions" "--rate 300";
    proposer_crashes_leak_nothing: "proposer-crash" "--rate 300";
    failed_rounds_discard_their_overlays: "failed-rounds" "--rate 300 --validators 5";
    commits_continue_in_a_region_outage: "region-outage" "--rate 300 --validators 7";
    quorum_loss_stalls_the_chain_until_it_ends: "quorum-loss" "--rate 300 --validators 6";
    resumed_validators_give_no_stale_answer: "pause" "--rate 300";
    restart_of_all_validators_loses_no_transaction: "restart-all" "--rate 300";
    validators_with_damaged_disks_catch_up_first: "disk-rollback" "--rate 300";
    byzantine_validators_break_no_promise: "byzantine" "--rate 300 --behavior equivocation --no-quarantine";
    quarantine_of_byzantine_validators_breaks_no_promise: "byzantine" "--rate 300 --behavior equivocation";
    overload_is_refused: "overload" "--rate 3000";
    commits_continue_while_a_site_is_paused: "site-outage" "--rate 300";
    commits_continue_while_validators_across_sites_are_paused: "spread-outage" "--rate 300";
    frozen_proposers_resume_voting: "proposer-freeze" "--rate 300";
    throttled_validators_break_no_promise: "slow-validators" "--rate 300";
    rolling_restart_loses_no_transaction: "rolling-restart" "--rate 300";
}

#[test]
fn exceeded_memory_limit_fails_the_run() {
    let (is_success, report) = run_scenario("gossip-lag --rate 300 --max-rss-bytes 1");
    let kinds: Vec<_> = report["violations"].as_array().unwrap().iter().map(|item| &item["kind"]).collect();
    assert!(!is_success);
    assert!(kinds.contains(&&Value::from("limit_exceeded")), "{kinds:?}");
}

#[test]
fn invalid_options_are_named() {
    for (arguments, expected_text) in [
        ("scenario pause --validators 3", "--validators must be at least 4"),
        ("scenario pause --presign", "--presign has no failover"),
        ("scenario unknown", "gossip-lag"),
        ("node --home missing --share 0.5", "--fault"),
        ("node --home missing --fault isolation --behavior mixed", "cannot be used with"),
    ] {
        let output = run_program(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_text), "{arguments}: {message}");
    }
}
