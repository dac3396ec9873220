//! Writes the files of a test network: `genesis.json`, `genesis.state`, `validator-INDEX/` and
//! `follower-INDEX/`. A node index counts the validators first, and then the followers.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use jonquil_node::{
    DEFAULT_PEER_PORT, GENESIS_FILE_NAME, KEY_FILE_NAME, NodeConfig, create_follower_home, create_home,
    mark_test_key_file, write_genesis,
};
use jonquil_types::testing::{REGION_NAMES, build_genesis, derive_validator_key};
use jonquil_types::{Genesis, Hash, ValidatorIndex};
use jonquil_workload::Allocations;
use serde_json::json;

use crate::files::{STATE_FILE_NAME, check_existing_genesis, create_directory};
use crate::layout::NetworkLayout;
use crate::output::{build_row, format_table, print_output, warn_about_test_keys};

pub const DEFAULT_BLOCK_INTERVAL: Duration = Duration::from_millis(40);

/// Each validator verifies every vote, so a set of more than 100 gets fewer blocks.
pub fn compute_default_block_interval(validator_count: usize) -> Duration {
    let scale = (validator_count as f64 / 100.0).max(1.0).sqrt();
    Duration::from_millis(DEFAULT_BLOCK_INTERVAL.mul_f64(scale).as_millis() as u64)
}

#[derive(Debug, Args)]
pub struct TestnetArguments {
    /// Host name or IP address of each validator, separated by commas; a host may repeat
    #[arg(long, value_name = "HOST", value_delimiter = ',', num_args = 1.., required = true)]
    hosts: Vec<String>,
    /// Host of each follower, separated by commas. They fill the regions in equal consecutive runs
    #[arg(long, value_name = "HOST", value_delimiter = ',', num_args = 1..)]
    followers: Vec<String>,
    /// Directory for genesis.json and the homes. An existing home is never overwritten
    #[arg(long, value_name = "DIR", default_value = "testnet")]
    output_dir: PathBuf,
    /// Write only the home of this node: the validators from 0, then the followers
    #[arg(long, value_name = "INDEX")]
    only: Option<u16>,
    /// Write no home, as on a client machine
    #[arg(long, conflicts_with = "only")]
    genesis_only: bool,
    /// Region names: one per host, or fewer, which the hosts fill in equal consecutive runs
    #[arg(long, value_name = "NAME", value_delimiter = ',', default_values = REGION_NAMES)]
    regions: Vec<String>,
    /// Seed of all keys; equal options give equal files on every machine
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Number of funded accounts
    #[arg(long, value_name = "COUNT", default_value_t = 2_000_000, conflicts_with = "trace")]
    accounts: u32,
    /// Number of markets
    #[arg(long, value_name = "COUNT", default_value_t = jonquil_workload::DEFAULT_MARKET_COUNT, conflicts_with = "trace")]
    markets: u16,
    /// Fund the accounts of this trace instead of those of the built-in workload
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Fee of each transaction, in asset 0. The accounts are funded for it
    #[arg(long, value_name = "AMOUNT", default_value_t = 0)]
    fee: u64,
    /// Deposit for each new state entry, in asset 0. The accounts are funded for it
    #[arg(long, value_name = "AMOUNT", default_value_t = 0)]
    deposit: u64,
    /// Target time between blocks [default: 40ms up to 100 validators, 80ms with 400]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    block_interval: Option<Duration>,
    /// Peer port of the first validator on each host. RPC uses the next port, and so on in pairs
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_PEER_PORT)]
    base_port: u16,
    /// IP address on which RPC listens; 0.0.0.0 admits clients on other machines
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    rpc_listen: IpAddr,
    /// Delay peer messages by the round trips between the four default regions
    #[arg(long)]
    emulate_latency: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// Builds the genesis state, sets `genesis.state_root`, and writes the homes of `indexes` that do not exist.
/// Each `genesis.json` is written last, so that it marks its directory as complete.
pub fn write_network(
    directory: &Path,
    genesis: &mut Genesis,
    layout: &NetworkLayout,
    allocations: &Allocations,
    seed: u64,
    indexes: &[usize],
) -> Result<()> {
    genesis.check_parameters().map_err(anyhow::Error::msg)?;
    let state = allocations.build_genesis_state(seed)?;
    genesis.state_root = state.get_root();
    check_existing_genesis(directory, genesis)?;
    create_directory(directory)?;
    jonquil_workers::write_genesis_state(&directory.join(STATE_FILE_NAME), &state)?;
    for &index in indexes {
        if !write_node_home(directory, genesis, layout, seed, index)? {
            eprintln!("{} exists and is left unchanged", layout.get_home(directory, index).display());
        }
    }
    write_genesis(directory, genesis)
}

/// Returns false if the home exists. `directory` must have the genesis state.
pub fn write_node_home(
    directory: &Path,
    genesis: &Genesis,
    layout: &NetworkLayout,
    seed: u64,
    index: usize,
) -> Result<bool> {
    let home = layout.get_home(directory, index);
    check_existing_genesis(&home, genesis)?;
    if home.join(GENESIS_FILE_NAME).exists() {
        return Ok(false);
    }
    let mut config = NodeConfig { genesis_state_file: STATE_FILE_NAME.into(), ..NodeConfig::default() };
    layout.update_config(&mut config, genesis, index);
    match config.follower {
        Some(_) => create_follower_home(&home, &config)?,
        None => {
            create_home(&home, &config, &derive_validator_key(seed, ValidatorIndex(index as u16)))?;
            mark_test_key_file(&home.join(KEY_FILE_NAME))?;
        }
    }
    // A hard link shares the disk blocks, and the home stays complete when it is copied elsewhere.
    let (state_path, link_path) = (directory.join(STATE_FILE_NAME), home.join(STATE_FILE_NAME));
    // An interrupted run may have left the link, and a copy onto it would truncate the file of every home.
    let _ = fs::remove_file(&link_path);
    fs::hard_link(&state_path, &link_path)
        .or_else(|_| fs::copy(&state_path, &link_path).and_then(|_| fs::File::open(&link_path)?.sync_all()))
        .with_context(|| format!("cannot write {}", link_path.display()))?;
    write_genesis(&home, genesis)?;
    Ok(true)
}

pub fn run_testnet(arguments: TestnetArguments) -> Result<()> {
    let TestnetArguments { hosts, followers, output_dir, regions, seed, .. } = arguments;
    let (count, node_count) = (hosts.len(), hosts.len() + followers.len());
    let layout = NetworkLayout::new(
        hosts,
        followers,
        arguments.base_port,
        arguments.rpc_listen,
        arguments.emulate_latency,
    )?;
    let indexes: Vec<usize> = match arguments.only {
        Some(index) => vec![index.into()],
        None if arguments.genesis_only => Vec::new(),
        None => (0..node_count).collect(),
    };
    ensure!(
        indexes.iter().all(|&index| index < node_count),
        "--only must be below the number of hosts, {node_count}"
    );
    let block_interval = arguments.block_interval.unwrap_or(compute_default_block_interval(count));
    let mut genesis = build_genesis(seed, count, block_interval, Hash::default());
    assign_regions(&mut genesis, &regions)?;
    let allocations = match &arguments.trace {
        Some(path) => Allocations::for_trace(path)?,
        None => Allocations::for_population(arguments.accounts, arguments.markets)?,
    };
    let allocations = allocations.with_fee(arguments.fee).with_deposit(arguments.deposit);
    write_network(&output_dir, &mut genesis, &layout, &allocations, seed, &indexes)?;

    warn_about_test_keys();
    let (chain_id, genesis_path) = (genesis.compute_chain_id(), output_dir.join(GENESIS_FILE_NAME));
    let endpoints = layout.list_endpoints();
    let homes: Vec<_> = indexes.iter().map(|&index| layout.get_home(&output_dir, index)).collect();
    let rows = indexes.iter().zip(&homes).map(|(&index, home)| {
        build_row![index, layout.get_region(&genesis, index), endpoints[index], home.display()]
    });
    let table = format_table(["node", "region", "endpoint", "home"], rows);
    let text = format!("chain {chain_id}\ngenesis {}\n{table}", genesis_path.display());
    let value = json!({"chainId": chain_id, "genesis": genesis_path.to_string_lossy(),
        "endpoints": endpoints[..count], "followerEndpoints": endpoints[count..],
        "homes": homes.iter().map(|home| home.to_string_lossy()).collect::<Vec<_>>()});
    print_output(arguments.json, &value, text)
}

/// The validators fill `regions` in equal consecutive runs.
pub fn assign_regions(genesis: &mut Genesis, regions: &[String]) -> Result<()> {
    let (mut validators, count) = (genesis.validators.as_slice().to_vec(), genesis.validators.get_count());
    for (index, validator) in validators.iter_mut().enumerate() {
        validator.region = regions[index * regions.len() / count].clone();
    }
    genesis.validators = validators.try_into()?;
    Ok(())
}
