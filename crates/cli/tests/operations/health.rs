//! Health checks and the exit, with a stuck thread or a blocked log.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};

use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use rustix::process::{Signal, getpriority_process};

use crate::network::{Network, Operator, VALIDATOR_COUNT, get_text};
use crate::support::wait_until;

/// Keeps one thread of a node stopped, as a debugger does, until it is dropped.
struct StoppedThread(Pid);

impl Drop for StoppedThread {
    fn drop(&mut self) {
        _ = ptrace::detach(self.0, None);
    }
}

fn list_threads(operator: &Operator, thread_name: &str) -> impl Iterator<Item = i32> {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", operator.get_process_id())).unwrap();
    let is_match = move |task: &std::fs::DirEntry| {
        std::fs::read_to_string(task.path().join("comm")).is_ok_and(|name| name.trim_end() == thread_name)
    };
    tasks.flatten().filter(is_match).map(|task| task.file_name().to_str().unwrap().parse().unwrap())
}

/// Each thread with `thread_name` is stopped when the iterator yields it.
fn stop_threads(operator: &Operator, thread_name: &str) -> impl Iterator<Item = StoppedThread> {
    list_threads(operator, thread_name).map(Pid::from_raw).map(|thread_id| {
        ptrace::attach(thread_id).unwrap();
        waitpid(thread_id, Some(WaitPidFlag::__WALL)).unwrap();
        StoppedThread(thread_id)
    })
}

fn check_stuck_threads(operator: &Operator, thread_names: &[&str]) {
    for thread_name in thread_names {
        operator.wait_for_readiness("ok");
        // The feed's runtime has an idle blocking thread of the same name, and either can become its one worker.
        let thread_count = if *thread_name == "feed" { usize::MAX } else { 1 };
        let stopped_threads = Vec::from_iter(stop_threads(operator, thread_name).take(thread_count));
        assert!(!stopped_threads.is_empty(), "no thread has the name {thread_name}");
        // The engine may be named instead, if it waits for a lock of the stopped thread.
        operator.wait_for_readiness("blocked: the ");
    }
    operator.wait_for_readiness("ok");
}

#[test]
fn readiness_fails_while_a_thread_of_a_validator_is_stuck() {
    let mut network = Network::create_homes_with_interval("500ms");
    network.start_nodes(0..VALIDATOR_COUNT);
    let thread_names = "net-connector net-bulk net-consensus verify-submit verify-mempool verify-proposal \
                        verify-block fees execution block-log vote-log engine";
    check_stuck_threads(&network.operators[0], &Vec::from_iter(thread_names.split(' ')));
}

#[test]
fn readiness_fails_while_a_thread_of_a_follower_is_stuck() {
    let (_network, follower) = start_network_with_follower();
    check_stuck_threads(&follower, &["forwarding", "feed", "execution", "block-log", "engine"]);
}

#[test]
fn readiness_fails_while_a_thread_that_no_vote_needs_is_stuck() {
    let (network, follower) = start_network_with_follower();
    let operators = || network.operators.iter().chain([&follower]);
    operators().for_each(|operator| operator.wait_for_readiness("ok"));
    let cases = operators().zip(["checkpoint", "backfill", "serving", "serving-pages", "rpc"]);
    let _stopped =
        Vec::from_iter(cases.flat_map(|(operator, thread_name)| stop_threads(operator, thread_name)));
    operators().for_each(|operator| operator.wait_for_readiness("blocked: the "));
}

/// The tests of `jonquil-rpc` run all threads at one priority.
#[test]
fn history_is_served_at_a_low_priority_and_blocks_execute_at_the_normal_one() {
    let (network, follower) = start_network_with_follower();
    network.wait_for_readiness("ok");
    let payment = network.send_payment();
    let normal_niceness = getpriority_process(None).unwrap();
    for operator in [&network.operators[0], &follower] {
        wait_until("the history has the payment", || {
            let command =
                format!("query history {} --endpoints 127.0.0.1:{}", network.alice, operator.rpc_port);
            let output = network.workspace.run_command(&format!("{command} --json"));
            output.status.success()
                && String::from_utf8_lossy(&output.stdout).contains(&get_text(&payment["id"]))
        });
        let list_niceness = |thread_name| {
            let thread_ids = list_threads(operator, thread_name).map(rustix::process::Pid::from_raw);
            BTreeSet::from_iter(thread_ids.filter_map(|thread_id| getpriority_process(thread_id).ok()))
        };
        assert!(list_niceness("rpc-index").iter().any(|niceness| *niceness >= 10));
        for thread_name in ["engine", "execution", "block-log", "checkpoint"] {
            assert_eq!(list_niceness(thread_name), [normal_niceness].into(), "{thread_name}");
        }
    }
}

fn start_network_with_follower() -> (Network, Operator) {
    let mut network = Network::create_homes_with_interval("500ms");
    let (mut follower, workspace) = (Operator::new("follower"), &network.workspace);
    follower
        .run_init(workspace, &format!("--follower --upstreams 127.0.0.1:{}", network.operators[0].feed_port));
    workspace.run_json("genesis install --home follower --from net");
    follower.start_node(workspace);
    network.start_nodes(0..VALIDATOR_COUNT);
    (network, follower)
}

#[test]
fn validator_with_a_blocked_log_votes_counts_dropped_lines_and_exits() {
    let mut network = Network::create_homes();
    let (reader, writer) = std::io::pipe().unwrap();
    let mut command = network.workspace.build_command("node --home v0");
    network.operators[0].start_process(command.stdout(writer.try_clone().unwrap()).stderr(writer));
    let mut lines = BufReader::new(reader).lines();
    assert!(lines.any(|line| line.unwrap().contains("started")));
    // Each SIGHUP logs a line.
    wait_until("the pipe and the queue of the log are full", || {
        for _ in 0..1000 {
            network.operators[0].send_signal(Signal::HUP);
            std::thread::sleep(std::time::Duration::from_micros(20));
        }
        network.operators[0].read_metric("dropped_log_lines_total") > Some(0.0)
    });
    network.start_nodes([1, 2]);
    network.operators[1].wait_for_metric("height", 10.0);
    network.operators[0].wait_for_readiness("ok");
    network.operators[0].stop_node();
}

/// Each fsync takes 1.1 s once the file `slow` exists, so each write of the vote log takes over 2 s.
const SLOW_FSYNC_SOURCE: &str = r#"
#include <unistd.h>
int fsync(int descriptor) { return access("slow", F_OK) ? 0 : usleep(1100000); }
int fdatasync(int descriptor) { return fsync(descriptor); }
"#;

#[test]
fn validator_that_completes_each_slow_fsync_is_not_halted() {
    let mut network = Network::create_homes();
    let [source_path, library_path] = ["fsync.c", "fsync.so"].map(|name| network.workspace.get_path(name));
    std::fs::write(&source_path, SLOW_FSYNC_SOURCE).unwrap();
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).args([&library_path, &source_path]);
    assert!(compiler.status().unwrap().success());
    // These are exactly a quorum, so one halted validator leaves no margin.
    for operator in &mut network.operators[..3] {
        let mut command = network.workspace.build_command(&format!("node --home {}", operator.home));
        operator.start_process(command.env("LD_PRELOAD", &library_path));
    }
    let operator = &network.operators[0];
    operator.wait_for_readiness("ok");
    std::fs::write(network.workspace.get_path("slow"), "").unwrap();
    wait_until("the vote log has taken four slow writes", || {
        let (_, page) = operator.fetch_page("/metrics").unwrap();
        let has_halted_validator = page.contains("jonquil_failures_to_stall 0\n")
            && page.contains("jonquil_reachable_validators 3\n");
        assert!(!has_halted_validator, "a validator counts as halted");
        operator.read_metric("fsync_seconds_sum{file=\"votes\"}") > Some(4.0)
    });
}
