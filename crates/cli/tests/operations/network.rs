//! A network of processes that independent operators set up with the commands of `docs/operations.md`.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{Workspace, parse_output, reserve_base_port, wait_until};

pub const VALIDATOR_COUNT: usize = 4;
/// A failed test prints this many of the last log lines of each node.
const PRINTED_LINE_COUNT: usize = 30;

pub struct Operator {
    pub home: String,
    pub peer_port: u16,
    pub rpc_port: u16,
    monitoring_port: u16,
    pub feed_port: u16,
    process: Option<Child>,
    log_path: Option<PathBuf>,
}

pub struct Network {
    pub operators: Vec<Operator>,
    pub workspace: Workspace,
    pub chain_id: String,
    /// Holds 1,000 of each of two assets.
    pub alice: String,
}

pub fn get_text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

impl Operator {
    pub fn new(name: &str) -> Self {
        // The reservation binds the base port for UDP, which the node needs on `peer_port` for its datagrams.
        let port = reserve_base_port() + 1;
        let [peer_port, rpc_port, monitoring_port, feed_port] = [port, port + 1, port + 2, port + 3];
        Self {
            home: name.into(),
            peer_port,
            rpc_port,
            monitoring_port,
            feed_port,
            process: None,
            log_path: None,
        }
    }

    pub fn create_home(workspace: &Workspace, name: &str) -> Self {
        let operator = Self::new(name);
        operator.run_init(workspace, &operator.format_record_options());
        operator
    }

    pub fn format_record_options(&self) -> String {
        format!("--name {} --region local --peer-address 127.0.0.1:{}", self.home, self.peer_port)
    }

    pub fn run_init(&self, workspace: &Workspace, options: &str) {
        let Self { home, rpc_port, monitoring_port, feed_port, .. } = self;
        workspace.run_json(&format!(
            "init --home {home} --rpc-listen 127.0.0.1:{rpc_port} --feed-listen 127.0.0.1:{feed_port} \
             --monitoring-listen 127.0.0.1:{monitoring_port} {options}"
        ));
    }

    pub fn start_node(&mut self, workspace: &Workspace) {
        let mut command = workspace.build_command(&format!("node --home {} --log-format json", self.home));
        let log =
            File::create(self.log_path.insert(workspace.get_path(&self.home).join("node.log"))).unwrap();
        self.start_process(command.stderr(log));
    }

    pub fn start_process(&mut self, command: &mut Command) {
        assert!(self.process.replace(command.spawn().unwrap()).is_none());
    }

    pub fn get_process_id(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    pub fn send_sigterm(&self) {
        self.send_signal(Signal::TERM);
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), signal).unwrap();
    }

    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the node exits", || self.process.as_mut().unwrap().try_wait().unwrap().is_some());
        self.process.take().unwrap().wait().unwrap()
    }

    pub fn stop_node(&mut self) {
        self.send_sigterm();
        let status = self.wait_for_exit();
        assert!(status.success(), "{} ended with {status}", self.home);
    }

    /// Returns the status code and the body, or `None` while the port is closed.
    pub fn fetch_page(&self, path: &str) -> Option<(u16, String)> {
        self.send_request("GET", path)
    }

    pub fn send_request(&self, method: &str, path: &str) -> Option<(u16, String)> {
        let (mut stream, mut response) =
            (TcpStream::connect(("127.0.0.1", self.monitoring_port)).ok()?, String::new());
        stream.write_all(format!("{method} {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").as_bytes()).ok()?;
        stream.read_to_string(&mut response).ok()?;
        let (head, body) = response.split_once("\r\n\r\n")?;
        Some((head.split(' ').nth(1)?.parse().unwrap(), body.to_owned()))
    }

    /// Waits until `/readyz` begins with `expected`.
    pub fn wait_for_readiness(&self, expected: &str) {
        let expected_code = if expected == "ok" { 200 } else { 503 };
        wait_until(&format!("/readyz of {} is {expected}", self.home), || {
            self.fetch_page("/readyz")
                .is_some_and(|(code, body)| code == expected_code && body.starts_with(expected))
        });
    }

    pub fn read_metric(&self, name: &str) -> Option<f64> {
        let (_, page) = self.fetch_page("/metrics")?;
        page.lines().find_map(|line| line.strip_prefix(&format!("jonquil_{name} "))?.parse().ok())
    }

    pub fn wait_for_metric(&self, name: &str, minimum: f64) {
        wait_until(&format!("{name} of {} is {minimum}", self.home), || {
            self.read_metric(name) >= Some(minimum)
        });
    }

    pub fn edit_config(&self, workspace: &Workspace, edit: impl FnOnce(String) -> String) {
        let path = workspace.get_path(&self.home).join("config.toml");
        fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
    }

    pub fn wait_for_log_text(&self, workspace: &Workspace, expected: &str) {
        let path = workspace.get_path(&self.home).join("node.log");
        wait_until(&format!("{} logs {expected:?}", self.home), || {
            fs::read_to_string(&path).unwrap().contains(expected)
        });
    }

    /// Returns the lines of the log of the last run, each of which must be JSON.
    pub fn read_log(&self, workspace: &Workspace) -> Vec<Value> {
        let text = fs::read_to_string(workspace.get_path(&self.home).join("node.log")).unwrap();
        text.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    }
}

impl Drop for Operator {
    fn drop(&mut self) {
        if let Some(log_path) = self.log_path.as_ref().filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(log_path).unwrap_or_default();
            let last_lines =
                Vec::from_iter(log.lines().skip(log.lines().count().saturating_sub(PRINTED_LINE_COUNT)));
            eprintln!(
                "/readyz of {}: {:?}\n{}",
                self.home,
                self.fetch_page("/readyz"),
                last_lines.join("\n")
            );
        }
        if let Some(process) = &mut self.process {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

impl Network {
    /// Starts no node.
    pub fn create_homes() -> Self {
        Self::create_homes_with_interval("50ms")
    }

    pub fn create_homes_with_interval(block_interval: &str) -> Self {
        let workspace = Workspace::new();
        let operators: Vec<_> = (0..VALIDATOR_COUNT)
            .map(|index| Operator::create_home(&workspace, &format!("v{index}")))
            .collect();
        Self::install_genesis(workspace, operators, block_interval)
    }

    /// `operators` have the homes `v0` to `v3`.
    pub fn install_genesis(mut workspace: Workspace, operators: Vec<Operator>, block_interval: &str) -> Self {
        let alice = get_text(&workspace.run_json("keys generate alice.key")["address"]);
        let parameters = format!(
            "chain_name = 'example'\nblock_interval = '{block_interval}'\nasset_count = 2\nmarket_count = 1\nfee = 0\nfee_account = '{alice}'"
        );
        fs::write(workspace.get_path("chain.toml"), parameters).unwrap();
        let allocations = format!("address,asset,amount\n{alice},0,1000\n{alice},1,1000\n");
        fs::write(workspace.get_path("balances.csv"), allocations).unwrap();
        let summary = workspace.run_json(&format_assemble_command("balances.csv", "v0 v1 v2 v3", "net"));
        let chain_id = get_text(&summary["chainId"]);
        for operator in &operators {
            workspace.run_json(&format!(
                "genesis install --home {} --from net --chain-id {chain_id}",
                operator.home
            ));
        }
        let endpoints: Vec<_> =
            operators.iter().map(|operator| format!("127.0.0.1:{}", operator.rpc_port)).collect();
        workspace.endpoints = endpoints.join(",");
        Self { operators, workspace, chain_id, alice }
    }

    /// From its next start, validator `index` dials validator `peer_index` at a port on which nothing listens.
    pub fn set_closed_address(&self, index: usize, peer_index: usize) {
        let [old_address, new_address] = [&self.operators[peer_index], &Operator::new("unused")]
            .map(|it| format!("127.0.0.1:{}\"", it.peer_port));
        self.operators[index].edit_config(&self.workspace, |text| {
            assert!(text.contains(&old_address), "{text}");
            text.replace(&old_address, &new_address)
        });
    }

    pub fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        indexes.into_iter().for_each(|index| self.operators[index].start_node(&self.workspace));
    }

    pub fn wait_for_readiness(&self, expected: &str) {
        self.operators.iter().for_each(|operator| operator.wait_for_readiness(expected));
    }

    /// Returns the result of a confirmed transfer of 1 from Alice to the first validator.
    pub fn send_payment(&self) -> Value {
        let recipient = get_text(&self.workspace.run_json("keys show v0/validator.key")["address"]);
        self.workspace.run_json(&format!("tx transfer --key alice.key --to {recipient} --amount 1"))
    }

    /// Returns Alice's verified balance of asset 0, as node `index` serves it.
    pub fn read_balance(&self, index: usize) -> String {
        let command =
            format!("query account {} --endpoints 127.0.0.1:{}", self.alice, self.operators[index].rpc_port);
        // The node may not yet have the height that another one has shown.
        let mut output = None;
        wait_until("the node has the highest verified height", || {
            let output = output.insert(self.workspace.run_command(&format!("{command} --json")));
            !String::from_utf8_lossy(&output.stderr).contains("answered NodeBehind")
        });
        get_text(&parse_output(output.unwrap())["balances"][0]["free"])
    }
}

pub fn format_assemble_command(allocations: &str, homes: &str, output_directory: &str) -> String {
    let records: String = homes.split(' ').map(|home| format!(" {home}/validator.json")).collect();
    format!(
        "genesis assemble --parameters chain.toml --allocations {allocations} --output-dir {output_directory} --records{records}"
    )
}
