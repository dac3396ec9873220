//! Runs the `jonquil` binary in a temporary directory.
#![allow(dead_code, reason = "each test binary uses a subset")]

pub mod fault_load;
pub mod ports;

use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use clap::Parser;
use jonquil::{Localnet, NodeCommand};
use serde_json::Value;
use tempfile::TempDir;

pub use self::ports::reserve_port_range;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_jonquil");
/// Only bounds a failing test; no test asserts a speed.
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Workspace {
    directory: TempDir,
    pub endpoints: String,
}

impl Workspace {
    pub fn new() -> Self {
        Self { directory: tempfile::tempdir().unwrap(), endpoints: String::new() }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// `arguments` are separated by spaces. The genesis file is `net/genesis.json`.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split_whitespace()).current_dir(self.directory.path());
        command.env("JONQUIL_GENESIS", "net/genesis.json").env("JONQUIL_STATE_DIR", "state");
        command.env("JONQUIL_ENDPOINTS", &self.endpoints);
        command
    }

    /// Writes the homes in `net`, or resumes the chain there, with `arguments` of `jonquil localnet`. Starts no process.
    pub fn create_localnet(&self, validator_count: u16, follower_count: u16, arguments: &str) -> Localnet {
        let command = format!(
            "jonquil localnet --no-latency --validators {validator_count} --followers {follower_count} \
             --base-port {} {arguments}",
            reserve_port_range(3 * validator_count + 2 * follower_count)
        );
        let jonquil::Command::Localnet(mut options) =
            jonquil::Command::parse_from(command.split_whitespace())
        else {
            unreachable!()
        };
        options.data_dir = Some(self.get_path("net"));
        Localnet::create_homes(&options, NodeCommand::new(PROGRAM)).unwrap()
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Expects success, and returns the output of `--json`.
    pub fn run_json(&self, arguments: &str) -> Value {
        parse_output(self.run_command(&format!("{arguments} --json")))
    }

    /// Runs the command with a file size limit of 0, so that each write fails as on a full disk.
    pub fn assert_write_failure(&self, arguments: &str) {
        self.assert_write_failure_at_limit(arguments, 0);
    }

    /// Runs the command with a file size limit of `block_count` blocks of 512 bytes.
    pub fn assert_write_failure_at_limit(&self, arguments: &str, block_count: u32) {
        let command = self.build_command(arguments);
        let output = Command::new("sh")
            .args(["-c", &format!(r#"trap "" XFSZ; ulimit -f {block_count}; exec "$@""#), "sh", PROGRAM])
            .args(command.get_args())
            .envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))))
            .current_dir(self.directory.path())
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains("File too large"), "{arguments}: {message}");
    }

    pub fn assert_failure(&self, arguments: &str, expected_message: &str) {
        let output = self.run_command(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{arguments}: {message}");
    }
}

pub fn parse_output(output: Output) -> Value {
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    serde_json::from_str(&stdout).unwrap()
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < TIMEOUT, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub fn reserve_base_port() -> u16 {
    reserve_port_range(8)
}

/// Fields drop in order, so the processes end before their directory is removed.
pub struct Cluster {
    pub localnet: Localnet,
    pub workspace: Workspace,
}

pub fn wait_until_active(localnet: &mut Localnet) {
    tokio::runtime::Runtime::new().unwrap().block_on(localnet.wait_until_active(TIMEOUT)).unwrap();
}

pub fn start_cluster() -> Cluster {
    let mut workspace = Workspace::new();
    let mut localnet = workspace.create_localnet(4, 0, "--accounts 1000 --block-interval 50ms");
    localnet.start_all().unwrap();
    wait_until_active(&mut localnet);
    workspace.endpoints = localnet.get_endpoints().join(",");
    Cluster { localnet, workspace }
}

/// Reduces the output of `query transaction` to the members that `tx` prints for a confirmation.
pub fn select_confirmation(mut output: Value) -> Value {
    let names = ["id", "status", "height", "blockId", "index", "receipt"];
    output.as_object_mut().unwrap().retain(|name, _| names.contains(&name.as_str()));
    output
}
