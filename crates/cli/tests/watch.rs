//! `status --watch` against a running cluster.

mod support;

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Instant;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use support::{Cluster, TIMEOUT, start_cluster, wait_until, wait_until_active};

#[test]
fn watch_fails_over_shows_a_stall_and_exits_with_its_reader() {
    let Cluster { workspace, localnet } = &mut start_cluster();
    // With more endpoints, an interval without a block may add a line that names another one.
    let arguments =
        format!("status --watch --interval 50ms --count 2 --endpoints {}", localnet.get_endpoints()[0]);
    let text = String::from_utf8(workspace.run_command(&arguments).stdout).unwrap();
    assert!(text.starts_with("UTC") && text.lines().count() == 3 && !text.contains('\x1b'), "{text}");

    let mut blocks = workspace.build_command("watch blocks").stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(blocks.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(blocks.wait().unwrap().success());

    let mut command = workspace.build_command("status --watch --interval 100ms --json");
    let mut watcher = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let mut read_until = |condition: &dyn Fn(&Value) -> bool| {
        let start_time = Instant::now();
        loop {
            let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
            if condition(&line) {
                return line;
            }
            assert!(start_time.elapsed() < TIMEOUT, "{line}");
        }
    };
    let first = read_until(&|line| line["phase"] == "active");
    let endpoint_index = localnet.get_endpoints().iter().position(|it| first["endpoint"] == **it).unwrap();
    localnet.kill_node(endpoint_index).unwrap();
    read_until(&|line| line["phase"] == "active" && line["endpoint"] != first["endpoint"]);

    localnet.kill_node((endpoint_index + 1) % 4).unwrap();
    let stalled = read_until(&|line| line["phase"] == "stalled" && line["gapMs"].as_u64() > Some(1500));
    assert!(stalled["stallCount"].as_u64() > Some(0), "{stalled}");
    localnet.start_node(endpoint_index).unwrap();
    read_until(&|line| line["phase"] == "active" && line["height"].as_u64() > stalled["height"].as_u64());

    localnet.kill_all().unwrap();
    read_until(&|line| line["error"].is_string());
    drop(lines);
    assert!(watcher.wait().unwrap().success());
    workspace.assert_failure("status --watch", "no endpoint answered");
}

#[test]
fn watch_keeps_its_height_when_only_an_outdated_node_answers() {
    let Cluster { workspace, localnet } = &mut start_cluster();
    let mut command = workspace.build_command("status --watch --interval 100ms --json");
    let mut watcher = command.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let lines = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let mut heights = lines.filter_map(|line| Some((line["height"].as_u64()?, line["endpoint"].clone())));
    let (first_height, _) = heights.next().unwrap();
    localnet.pause_node(3).unwrap();
    let (later_height, _) = heights.find(|(height, _)| *height > first_height + 60).unwrap();
    (0..3).for_each(|index| localnet.kill_node(index).unwrap());
    localnet.resume_node(3).unwrap();
    let (last_height, _) = heights.find(|(_, endpoint)| *endpoint == *localnet.get_endpoints()[3]).unwrap();
    drop(heights);
    assert!(watcher.wait().unwrap().success() && last_height >= later_height);
}

#[test]
fn watch_counts_a_stall_during_which_every_endpoint_restarts() {
    let Cluster { workspace, localnet } = &mut start_cluster();
    let mut command = workspace.build_command("status --watch --interval 100ms --json");
    let mut watcher = command.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let mut lines = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let mut last_line = lines.next().unwrap();
    localnet.kill_all().unwrap();
    lines.by_ref().take_while(|line| line["error"].is_null()).for_each(|line| last_line = line);
    // The outage lasts for 15 polls, and the watcher sees no node before the chain has resumed.
    assert!(lines.nth(15).unwrap()["error"].is_string());
    let process_id = Pid::from_child(&watcher);
    kill_process(process_id, Signal::STOP).unwrap();
    localnet.start_all().unwrap();
    wait_until_active(localnet);
    let min_height = last_line["height"].as_u64().unwrap() + 30;
    wait_until("new blocks", || {
        workspace.run_json("status")[0]["status"]["height"].as_u64() > Some(min_height)
    });
    kill_process(process_id, Signal::CONT).unwrap();
    let line = lines.find(|line| line["error"].is_null()).unwrap();
    drop(lines);
    assert!(watcher.wait().unwrap().success());
    assert!(line["gapMs"].as_u64() > Some(1000) && line["stallCount"].as_u64() > Some(0), "{line}");
}
