//! A local cluster with followers, short blocks and frequent checkpoints.

use std::num::NonZeroU64;

use jonquil::Localnet;
use jonquil_node::{NodeConfig, load_config, write_config};
use serde_json::Value;

use crate::support::{Workspace, wait_until};

pub const SNAPSHOT_THRESHOLD: u64 = 24;

pub struct Cluster {
    pub localnet: Localnet,
    pub workspace: Workspace,
    endpoints: Vec<String>,
}

impl Cluster {
    /// Starts no process.
    pub fn new(validator_count: u16, follower_count: u16) -> Self {
        Self::with_options(validator_count, follower_count, "")
    }

    /// `options` are further arguments of `localnet`.
    pub fn with_options(validator_count: u16, follower_count: u16, options: &str) -> Self {
        let workspace = Workspace::new();
        let localnet = workspace.create_localnet(
            validator_count,
            follower_count,
            &format!("--accounts 1000 --block-interval 50ms {options}"),
        );
        let endpoints = [localnet.get_endpoints(), localnet.get_follower_endpoints()].concat();
        let cluster = Self { localnet, workspace, endpoints };
        for index in 0..cluster.endpoints.len() {
            cluster.edit_config(index, |config| {
                config.storage.checkpoint_interval = NonZeroU64::new(16);
                config.engine.sync.snapshot_threshold = Some(SNAPSHOT_THRESHOLD);
            });
        }
        cluster
    }

    pub fn edit_config(&self, index: usize, edit: impl FnOnce(&mut NodeConfig)) {
        let home = self.localnet.get_home(index);
        let mut config = load_config(&home).unwrap();
        edit(&mut config);
        write_config(&home, &config).unwrap();
    }

    pub fn get_feed_address(&self, index: usize) -> String {
        load_config(&self.localnet.get_home(index)).unwrap().feed.listen_address.unwrap().to_string()
    }

    pub fn set_upstreams(&self, index: usize, upstreams: &[String], is_archive: bool) {
        self.edit_config(index, |config| {
            let follower = config.follower.as_mut().unwrap();
            (follower.upstreams, follower.archive) = (upstreams.to_vec(), is_archive);
        });
    }

    pub fn restart_with_empty_disk(&mut self, index: usize) {
        self.localnet.kill_node(index).unwrap();
        std::fs::remove_dir_all(self.localnet.get_home(index).join("data")).unwrap();
        self.localnet.start_node(index).unwrap();
    }

    /// Returns `arguments` with node `index` as the only endpoint.
    pub fn add_endpoint(&self, index: usize, arguments: &str) -> String {
        format!("{arguments} --endpoints {}", self.endpoints[index])
    }

    pub fn run_json(&self, index: usize, arguments: &str) -> Value {
        self.workspace.run_json(&self.add_endpoint(index, arguments))
    }

    /// Returns `Null` while the node does not answer.
    pub fn get_status(&self, index: usize) -> Value {
        let output = self.workspace.run_command(&self.add_endpoint(index, "status --json"));
        serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()[0]["status"].clone()
    }

    pub fn get_height(&self, index: usize) -> u64 {
        self.get_status(index)["height"].as_u64().unwrap_or(0)
    }

    pub fn get_counter(&self, index: usize, name: &str) -> u64 {
        self.get_status(index)["counters"][name].as_u64().unwrap_or(0)
    }

    pub fn wait_for_phase(&self, index: usize, phase: &str) {
        wait_until(&format!("node {index} is {phase}"), || {
            let status = self.get_status(index);
            // A failed test shows this output.
            println!(
                "node {index} is {} at height {}: {}",
                status["phase"], status["height"], status["counters"]
            );
            status["phase"] == phase
        });
    }

    pub fn wait_for_height(&self, index: usize, height: u64) {
        wait_until(&format!("node {index} has height {height}"), || self.get_height(index) >= height);
    }

    pub fn wait_for_counter(&self, index: usize, name: &str, count: u64) {
        wait_until(&format!("{name} of node {index} is {count}"), || self.get_counter(index, name) >= count);
    }

    /// Pays through node `index`, and returns the verified confirmation.
    pub fn send_payment(&self, index: usize) -> Value {
        self.run_json(index, "tx transfer --account 900 --to 901 --amount 5")
    }

    pub fn assert_confirmation(&self, index: usize, payment: &Value) {
        assert_eq!(
            crate::support::select_confirmation(
                self.run_json(index, &format!("query transaction {}", payment["id"].as_str().unwrap()))
            ),
            *payment
        );
    }
}
