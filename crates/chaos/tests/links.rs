//! Clusters on emulated links. They need root, so `.ci/run` selects them with `--ignored`, and fails without that.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;

fn build_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_jonquil-chaos"));
    command.args(arguments.split_whitespace()).args(["--accounts", "1000", "--rate", "300", "--json"]);
    command
}

#[test]
#[ignore = "needs root and iproute2"]
fn scenario_passes_on_lossy_links_and_meets_their_delay() {
    let output = build_command(
        "scenario restart-all --duration 8s --ignore-speed \
         --links reference --loss-percent 0.5 --jitter 3ms --reorder-percent 0.1 --node-mbit-per-s 200",
    )
    .output()
    .unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{log}");
    assert!(log.contains("packets sent") && !log.contains(" 0 dropped"), "{log}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["confirmed"].as_u64() > Some(0));
    // Two vote steps of the closest quorum take a round trip from us-east to europe.
    assert!(report["propose_to_commit_ms"]["p50"].as_f64() > Some(92.0), "{report}");
}

#[test]
#[ignore = "needs root and iproute2"]
fn one_way_partition_lasts_until_the_rules_file_changes() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "[[rule]]\nfrom = ['tokyo']\nloss_percent = 100").unwrap();
    let arguments = format!("localnet --duration 2s --links uneven --link-rules {}", file.path().display());
    let output = build_command(&format!("{arguments} --start-timeout 5s")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not active after 5s"), "{output:?}");

    let mut child = build_command(&arguments).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut has_warned = false;
    for line in BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap) {
        if line.starts_with("Starting 4 validators") {
            let text = fs::read_to_string(&file).unwrap().replace("tokyo", "osaka");
            jonquil_node::replace_file(file.path(), &text).unwrap();
        } else if line.contains("keep their conditions") && line.contains("osaka") {
            has_warned = true;
            fs::write(&file, "").unwrap();
        }
    }
    assert!(child.wait().unwrap().success() && has_warned);
}
