//! A cluster of node processes on loopback. No process outlives its [`Localnet`].
//!
//! An `index` counts the validators first, and then the followers. A method panics if `index` is not below
//! the number of nodes.

use std::fs;
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use jonquil_client::{Client, ClientConfig};
use jonquil_exchange::{ChainParametersQuery, DEFAULT_DEPOSIT_FEE_COUNT, Query, compute_default_step_fee};
use jonquil_node::{GENESIS_FILE_NAME, load_config, write_config};
use jonquil_storage::{ChangeProofStore, FileSystemDisk};
use jonquil_types::testing::build_genesis;
use jonquil_types::{Genesis, Hash, NodePhase, Timestamp};
use jonquil_workload::LoadOptions;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::files::STATE_FILE_NAME;
use crate::layout::NetworkLayout;
use crate::process::{NodeCommand, format_log_tail};
use crate::testnet::{assign_regions, compute_default_block_interval, write_network, write_node_home};

/// Below the ephemeral port ranges, also with 1,024 validators.
const DEFAULT_BASE_PORT: u16 = 14000;
pub(crate) const DEFAULT_ENDPOINT: &str = "127.0.0.1:14001";
pub const DEFAULT_VALIDATOR_COUNT: u16 = 4;
const DEFAULT_ACCOUNT_COUNT: &str = "10000";
/// Holds the `--accounts` of the first run, which a load on the resumed chain needs.
const ACCOUNT_COUNT_FILE_NAME: &str = "account_count";
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Args)]
#[command(mut_arg("accounts", |argument| argument.default_value(DEFAULT_ACCOUNT_COUNT)))]
pub struct LocalnetOptions {
    /// Number of validators [default: 4]
    #[arg(long, value_name = "COUNT")]
    pub validators: Option<u16>,
    /// Number of followers. With any, the load goes through them
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub followers: u16,
    /// Target time between blocks [default: 40ms up to 100 validators, 80ms with 400]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub block_interval: Option<Duration>,
    /// Fee of each transaction, in asset 0. The accounts are funded for it [default: 0]
    #[arg(long, value_name = "AMOUNT")]
    pub fee: Option<u64>,
    /// Deposit for each new state entry, in asset 0. The accounts are funded for it [default: 100 fees]
    #[arg(long, value_name = "AMOUNT")]
    pub deposit: Option<u64>,
    /// Fee of each step beyond a transaction's own, in asset 0 [default: a tenth of the fee]
    #[arg(long, value_name = "AMOUNT")]
    pub step_fee: Option<u64>,
    /// Directory of the genesis, homes and logs; an existing chain resumes [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Node I listens for peers on PORT + 2 I, and for RPC on the next port; the validators' feeds come last
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT)]
    pub base_port: u16,
    /// Do not emulate the latency between the four regions
    #[arg(long)]
    pub no_latency: bool,
    /// How long to wait until every node is active
    #[arg(long, value_name = "DURATION", default_value = "3m", value_parser = humantime::parse_duration)]
    pub start_timeout: Duration,
    /// Also run an indexer, on the PostgreSQL database at URL
    #[arg(long, value_name = "URL")]
    pub indexer: Option<String>,
    /// Address of that indexer's HTTP API
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:13999", requires = "indexer")]
    pub indexer_listen: std::net::SocketAddr,
    #[command(flatten)]
    pub load: LoadOptions,
    #[arg(skip)]
    pub locations: Option<NodeLocations>,
}

/// Replaces loopback and the four default regions, for nodes that each have a network namespace.
#[derive(Clone, Debug)]
pub struct NodeLocations {
    pub get_address: fn(usize) -> Ipv4Addr,
    /// The region of each validator of a new chain.
    pub regions: Vec<String>,
}

struct NodeProcess {
    command: NodeCommand,
    command_prefix: Vec<String>,
    child: Option<Child>,
}

pub struct Localnet {
    directory: PathBuf,
    genesis: Genesis,
    layout: NetworkLayout,
    endpoints: Vec<String>,
    client_endpoints: Vec<String>,
    /// The validators that a change had removed when the homes were opened. They never become active.
    removed_indexes: Vec<usize>,
    load_options: LoadOptions,
    nodes: Vec<NodeProcess>,
    _temporary_directory: Option<TempDir>,
}

/// Checks `options` against the chain in `directory`, and returns its number of accounts.
fn check_resumed_options(options: &LocalnetOptions, directory: &Path, genesis: &Genesis) -> Result<u32> {
    let path = directory.join(ACCOUNT_COUNT_FILE_NAME);
    let read_count = || anyhow::Ok(fs::read_to_string(&path)?.trim().parse()?);
    let account_count: u32 = read_count().with_context(|| format!("cannot read {}", path.display()))?;
    let (validator_count, interval) = (genesis.validators.get_count(), genesis.block_interval);
    ensure!(
        options.validators.is_none_or(|count| usize::from(count) == validator_count)
            && options.block_interval.is_none_or(|requested| requested == interval)
            && [account_count, DEFAULT_ACCOUNT_COUNT.parse()?].contains(&options.load.accounts),
        "the chain in {} has --validators {validator_count} --accounts {account_count} --block-interval {}; \
         omit these options or choose another --data-dir",
        directory.display(),
        humantime::format_duration(interval)
    );
    if options.fee.is_some() || options.deposit.is_some() || options.step_fee.is_some() {
        let state =
            jonquil_workers::read_genesis_state(&directory.join(STATE_FILE_NAME), genesis.state_root)?;
        let parameters = ChainParametersQuery::default().read_state(&state)?;
        for (name, requested, amount) in [
            ("fee", options.fee, parameters.base.fee),
            ("deposit", options.deposit, parameters.deposit),
            ("step-fee", options.step_fee, parameters.step_fee),
        ] {
            ensure!(
                requested.is_none_or(|requested| requested == amount),
                "the chain in {} has --{name} {amount}; omit this option or choose another --data-dir",
                directory.display()
            );
        }
    }
    Ok(account_count)
}

/// Writes a new chain, and returns it with its number of accounts.
fn create_chain(
    options: &LocalnetOptions,
    directory: &Path,
    layout: &NetworkLayout,
    count: usize,
) -> Result<(Genesis, u32)> {
    let seed = options.load.network_seed.unwrap_or(0);
    let block_interval = options.block_interval.unwrap_or(compute_default_block_interval(count));
    let mut genesis = build_genesis(seed, count, block_interval, Hash::default());
    if let Some(locations) = &options.locations {
        assign_regions(&mut genesis, &locations.regions)?;
    }
    // Clients store their highest height by chain ID, so a chain that starts again from 0 needs a new one.
    genesis.chain_name += &format!("-{}", Timestamp::read_system_clock().0);
    let fee = options.fee.unwrap_or(0);
    let deposit = options.deposit.unwrap_or(fee.saturating_mul(DEFAULT_DEPOSIT_FEE_COUNT));
    let allocations = options.load.build_allocations()?.with_fee(fee).with_deposit(deposit);
    let allocations = allocations.with_step_fee(options.step_fee.unwrap_or(compute_default_step_fee(fee)));
    write_network(directory, &mut genesis, layout, &allocations, seed, &Vec::from_iter(0..count))?;
    jonquil_node::replace_file(
        &directory.join(ACCOUNT_COUNT_FILE_NAME),
        &format!("{}\n", allocations.header.account_count),
    )?;
    Ok((genesis, allocations.header.account_count))
}

/// Sets the addresses of node `index`, and keeps the other values of its `config.toml`.
fn update_config(
    options: &LocalnetOptions,
    layout: &NetworkLayout,
    genesis: &Genesis,
    directory: &Path,
    index: usize,
) -> Result<()> {
    let home = layout.get_home(directory, index);
    let mut config = load_config(&home)?;
    layout.update_config(&mut config, genesis, index);
    // Under load the validators keep their default, so that the report measures that.
    if !options.load.is_load_requested() {
        config.rpc.account_index.get_or_insert(true);
    }
    write_config(&home, &config)
}

/// Returns the validators of the genesis that are not in the newest set of any of their homes.
fn list_removed_indexes(directory: &Path, genesis: &Genesis, layout: &NetworkLayout) -> Result<Vec<usize>> {
    let validators = genesis.validators.as_slice();
    let mut latest = Arc::new(genesis.to_committee());
    for index in 0..validators.len() {
        let disk =
            FileSystemDisk::new(layout.get_home(directory, index).join(jonquil_node::DATA_DIRECTORY_NAME));
        let history = ChangeProofStore::open_store(Arc::new(disk), genesis)?.get_history();
        latest = std::cmp::max_by_key(latest, history.get_latest().clone(), |committee| committee.epoch);
    }
    let is_removed = |index: &usize| latest.validators.find_index(validators[*index].public_key).is_none();
    Ok((0..validators.len()).filter(is_removed).collect())
}

impl Localnet {
    /// Writes the homes, or reuses those in `options.data_dir`. Starts no process.
    pub fn create_homes(options: &LocalnetOptions, command: NodeCommand) -> Result<Self> {
        let (directory, temporary_directory) = match &options.data_dir {
            Some(directory) => (std::path::absolute(directory)?, None),
            None => TempDir::with_prefix("jonquil-localnet-")
                .map(|guard| (guard.path().to_owned(), Some(guard)))?,
        };
        let genesis_path = directory.join(GENESIS_FILE_NAME);
        let resumed = genesis_path.exists().then(|| Genesis::read_file(&genesis_path)).transpose()?;
        let requested_count = options.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT).into();
        let count = resumed.as_ref().map_or(requested_count, |genesis| genesis.validators.get_count());
        let node_count = count + usize::from(options.followers);
        let locations = options.locations.as_ref();
        let get_host =
            |index| locations.map_or(Ipv4Addr::LOCALHOST, |it| (it.get_address)(index)).to_string();
        let [hosts, followers] = [0..count, count..node_count].map(|indexes| indexes.map(get_host).collect());
        let rpc_listen = if locations.is_some() { Ipv4Addr::UNSPECIFIED } else { Ipv4Addr::LOCALHOST };
        let layout =
            NetworkLayout::new(hosts, followers, options.base_port, rpc_listen.into(), !options.no_latency)?;
        // Without this check, the readiness probe and the load could reach another program.
        for port in layout.list_ports() {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
                .with_context(|| format!("port {port} is not available; choose another --base-port"))?;
            // A process that another thread is starting has a duplicate of the descriptor, which would keep listening.
            let _ = TcpStream::from(OwnedFd::from(listener)).shutdown(Shutdown::Both);
        }
        let (genesis, accounts) = match resumed {
            Some(genesis) => {
                check_resumed_options(options, &directory, &genesis).map(|count| (genesis, count))?
            }
            None => create_chain(options, &directory, &layout, count)?,
        };
        for index in count..node_count {
            write_node_home(&directory, &genesis, &layout, 0, index)?;
        }
        for index in 0..node_count {
            update_config(options, &layout, &genesis, &directory, index)?;
        }
        let (endpoints, removed_indexes) =
            (layout.list_endpoints(), list_removed_indexes(&directory, &genesis, &layout)?);
        let client_indexes = if node_count > count { count..node_count } else { 0..count };
        let is_member = |index: &usize| !removed_indexes.contains(index);
        ensure!(
            removed_indexes.len() < count,
            "changes have removed every validator in {}; start the nodes with `jonquil node`",
            directory.display()
        );
        Ok(Self {
            directory,
            genesis,
            client_endpoints: client_indexes
                .filter(is_member)
                .map(|index| endpoints[index].clone())
                .collect(),
            endpoints,
            removed_indexes,
            layout,
            load_options: LoadOptions { accounts, ..options.load.clone() },
            nodes: (0..node_count)
                .map(|_| NodeProcess { command: command.clone(), command_prefix: Vec::new(), child: None })
                .collect(),
            _temporary_directory: temporary_directory,
        })
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE_NAME)
    }

    /// Returns the RPC endpoints, indexed by validator.
    pub fn get_endpoints(&self) -> &[String] {
        &self.endpoints[..self.genesis.validators.get_count()]
    }

    pub fn get_follower_endpoints(&self) -> &[String] {
        &self.endpoints[self.genesis.validators.get_count()..]
    }

    /// Returns the endpoints of the followers, or if there is none, those of the validators that were not removed.
    pub fn get_client_endpoints(&self) -> &[String] {
        &self.client_endpoints
    }

    pub fn get_region(&self, index: usize) -> &str {
        self.layout.get_region(&self.genesis, index)
    }

    pub fn get_home(&self, index: usize) -> PathBuf {
        self.layout.get_home(&self.directory, index)
    }

    /// Returns the load options, with the number of accounts that the chain has.
    pub fn get_load_options(&self) -> &LoadOptions {
        &self.load_options
    }

    pub fn get_process_id(&self, index: usize) -> Option<u32> {
        self.nodes[index].child.as_ref().map(Child::id)
    }

    /// Takes effect at the next start of the node.
    pub fn set_command(&mut self, index: usize, command: NodeCommand) {
        self.nodes[index].command = command;
    }

    /// `prefix` is a program with arguments, which must replace itself with the node's command.
    pub fn set_command_prefix(&mut self, index: usize, prefix: Vec<String>) {
        self.nodes[index].command_prefix = prefix;
    }

    pub fn start_node(&mut self, index: usize) -> Result<()> {
        let home = self.get_home(index);
        let node = &mut self.nodes[index];
        ensure!(node.child.is_none(), "{} is already running", self.layout.get_name(index));
        node.child = Some(node.command.spawn_child(&node.command_prefix, &home)?);
        Ok(())
    }

    pub fn start_all(&mut self) -> Result<()> {
        (0..self.nodes.len()).try_for_each(|index| self.start_node(index))
    }

    pub fn send_signal(&self, index: usize, signal: Signal) -> Result<()> {
        let child = self.nodes[index].child.as_ref();
        let child = child.with_context(|| format!("{} is not running", self.layout.get_name(index)))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    pub fn pause_node(&self, index: usize) -> Result<()> {
        self.send_signal(index, Signal::STOP)
    }

    pub fn resume_node(&self, index: usize) -> Result<()> {
        self.send_signal(index, Signal::CONT)
    }

    /// Sends SIGKILL if the node is running, and waits for its exit.
    pub fn kill_node(&mut self, index: usize) -> Result<()> {
        if let Some(mut child) = self.nodes[index].child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Sends SIGKILL to every node before it waits for any.
    pub fn kill_all(&mut self) -> Result<()> {
        self.nodes.iter_mut().flat_map(|node| &mut node.child).try_for_each(Child::kill)?;
        (0..self.nodes.len()).try_for_each(|index| self.kill_node(index))
    }

    pub fn restart_node(&mut self, index: usize) -> Result<()> {
        self.kill_node(index)?;
        self.start_node(index)
    }

    /// Sends SIGTERM to every node, and SIGKILL to those that still run after `STOP_TIMEOUT`.
    pub async fn stop_all(&mut self) -> Result<()> {
        for index in self.list_running() {
            self.send_signal(index, Signal::TERM)?;
            self.resume_node(index)?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !self.list_running().is_empty() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            while self.poll_exit()?.is_some() {}
        }
        self.kill_all()
    }

    /// Returns the nodes that were started and are not known to have exited.
    pub fn list_running(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].child.is_some()).collect()
    }

    /// Returns the status of a node that this launcher did not kill, and a message with the end of
    /// its log. Each exit is returned once.
    pub fn poll_exit(&mut self) -> Result<Option<(ExitStatus, String)>> {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if let Some(status) = node.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
                node.child = None;
                let log_tail = format_log_tail(&self.layout.get_home(&self.directory, index));
                return Ok(Some((
                    status,
                    format!("{} exited ({status}); {log_tail}", self.layout.get_name(index)),
                )));
            }
        }
        Ok(None)
    }

    /// Waits until each running node has reported the phase `Active`. An exit is an error.
    pub async fn wait_until_active(&mut self, timeout: Duration) -> Result<()> {
        self.wait_until_active_except(&[], timeout).await
    }

    /// As [`Self::wait_until_active`], but the nodes at `exempt_indexes` may report any phase.
    pub async fn wait_until_active_except(
        &mut self,
        exempt_indexes: &[usize],
        timeout: Duration,
    ) -> Result<()> {
        let start_time = Instant::now();
        let client = Client::new(&self.genesis, &self.endpoints, ClientConfig::default())?;
        for index in self.list_running() {
            let client = client.with_endpoint_order(&[index]);
            loop {
                let description = match client.get_status().await {
                    Ok(status) if status.engine.phase == NodePhase::Active => break,
                    Ok(_) if exempt_indexes.contains(&index) || self.removed_indexes.contains(&index) => {
                        break;
                    }
                    Ok(status) => format!("its phase is {:?}", status.engine.phase),
                    Err(error) => error.to_string(),
                };
                if let Some((_, message)) = self.poll_exit()? {
                    bail!(message);
                }
                ensure!(
                    start_time.elapsed() < timeout,
                    "{} is not active after {timeout:?}: {description}; {}",
                    self.layout.get_name(index),
                    format_log_tail(&self.get_home(index))
                );
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}

impl Drop for Localnet {
    fn drop(&mut self) {
        if let Err(error) = self.kill_all() {
            eprintln!("warning: cannot stop the nodes: {error:#}");
        }
    }
}
