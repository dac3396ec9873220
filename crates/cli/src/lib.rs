//! The commands of the `jonquil` binary, and the launcher of local clusters. See `docs/cli.md`.

mod account_entries;
mod allocations;
mod allocator;
mod approvals;
mod archive;
mod change_store;
mod files;
mod genesis;
mod genesis_parameters;
mod history_csv;
mod indexer;
mod init;
mod keys;
mod launcher;
mod layout;
mod localnet;
mod node;
mod number_store;
mod operation_text;
mod output;
mod parameters;
mod process;
mod query;
mod recover;
mod session;
mod status;
mod testnet;
mod transaction;
mod validators;
mod watch;

use anyhow::{Result, ensure};
use clap::Parser;
use jonquil_workload::{CheckArguments, LoadArguments, Report, run_check, run_load_command};
use tokio::runtime::{Builder, Runtime};

pub use allocator::retain_freed_memory;
pub use launcher::{DEFAULT_VALIDATOR_COUNT, Localnet, LocalnetOptions, NodeLocations};
pub use localnet::run_cluster;
pub use output::print_output;
pub use process::{NodeCommand, prepare_process};
pub use testnet::compute_default_block_interval;

/// A BFT consensus core with a payments and order-book exchange
#[derive(Debug, Parser)]
#[command(name = "jonquil", version, after_help = "Example:\n  jonquil localnet --duration 10s")]
pub enum Command {
    /// Run a cluster of validator processes on loopback, optionally under load
    #[command(after_help = "Examples:\n  jonquil localnet --data-dir net\n  \
        jonquil localnet --validators 16 --accounts 2000000 --rate 20000 --duration 60s --report report.json")]
    Localnet(LocalnetOptions),
    /// Write the genesis, keys and configs of a test network. Anyone can derive its keys from the seed
    #[command(after_help = "Example:\n  \
        jonquil testnet --hosts alpha,beta,gamma,delta --output-dir net --rpc-listen 0.0.0.0 --only 2")]
    Testnet(testnet::TestnetArguments),
    /// Create a home with a new key, and the public record that operators exchange
    #[command(after_help = init::INIT_EXAMPLE)]
    Init(init::InitArguments),
    /// Assemble a genesis from public records, and install it in a home
    #[command(subcommand, after_help = genesis::ASSEMBLE_EXAMPLE)]
    Genesis(genesis::GenesisCommand),
    /// Run one validator or follower until SIGTERM or SIGINT
    #[command(after_help = "Example:\n  jonquil node --home net/validator-0")]
    Node(node::NodeArguments),
    /// Follow the chain into PostgreSQL, and serve market data and statements over HTTP
    #[command(after_help = "Example:\n  \
        jonquil indexer --genesis net/genesis.json --database-url postgresql://jonquil@localhost/chain")]
    Indexer(indexer::IndexerArguments),
    /// Repair the blocks or the vote log of a stopped node
    #[command(subcommand, after_help = recover::PRUNE_EXAMPLE)]
    Recover(recover::RecoverCommand),
    /// Check an archive of old blocks in a directory or a bucket
    #[command(subcommand, after_help = archive::VERIFY_EXAMPLE)]
    Archive(archive::ArchiveCommand),
    /// Sign and submit a transaction, and wait for its verified confirmation
    #[command(subcommand, after_help = transaction::TRANSFER_EXAMPLE)]
    Tx(transaction::TransactionCommand),
    /// Read the chain, and verify the proof of the answer
    #[command(subcommand, after_help = query::ACCOUNT_EXAMPLE)]
    Query(query::QueryCommand),
    /// Follow blocks, an account, fills or a book. Each update is verified, and a failover loses none
    #[command(subcommand, after_help = watch::ACCOUNT_EXAMPLE)]
    Watch(watch::WatchCommand),
    /// Show the phase and the verified height of each endpoint, or follow the chain
    #[command(after_help = "Examples:\n  \
        jonquil status --genesis net/genesis.json --endpoints 127.0.0.1:14001,127.0.0.1:14003\n  \
        jonquil status --genesis net/genesis.json --watch")]
    Status(status::StatusArguments),
    /// Create and inspect key files
    #[command(subcommand, after_help = keys::GENERATE_EXAMPLE)]
    Keys(keys::KeysCommand),
    /// Show the validator set, and add, remove or rotate validators
    #[command(subcommand, after_help = validators::EXAMPLE)]
    Validators(validators::ValidatorsCommand),
    /// Add assets and markets, and change the fee, the state limits or the block interval
    #[command(subcommand, after_help = parameters::EXAMPLE)]
    Parameters(parameters::ParametersCommand),
    /// Send an open-loop load to a test network, and report throughput and latency
    #[command(after_help = "Example:\n  \
        jonquil load --genesis net/genesis.json --endpoints 127.0.0.1:14001 --accounts 10000 --duration 10s")]
    Load(LoadArguments),
    /// Open many connections with verified streams and reads, and report what the nodes sustain
    #[command(after_help = "Example:\n  \
        jonquil read-load --genesis net/genesis.json --endpoints 127.0.0.1:14009 --accounts 10000 \\\n    \
        --connections 1000 --account-streams 1000 --read-rate 2000")]
    ReadLoad(jonquil_workload::ReadLoadArguments),
    /// Check client histories and the chains of the nodes against the promises
    #[command(after_help = "Example:\n  \
        jonquil check --history history.jsonl --home net/validator-0 net/validator-1")]
    Check(CheckArguments),
}

impl Command {
    pub fn run_command(self) -> Result<()> {
        prepare_process()?;
        match self {
            Self::Localnet(options) => run_async(localnet::run_localnet(options)),
            Self::Testnet(arguments) => testnet::run_testnet(arguments),
            Self::Init(arguments) => init::run_init(arguments),
            Self::Genesis(command) => genesis::run_genesis(command),
            Self::Node(arguments) => {
                node::run_node_command(&arguments);
                Ok(())
            }
            Self::Indexer(arguments) => run_async(indexer::run_indexer(arguments)),
            Self::Recover(command) => recover::run_recover(command),
            Self::Archive(command) => archive::run_archive(command),
            Self::Tx(command) => run_on_current_thread(transaction::run_transaction(command)),
            Self::Watch(command) => run_async(watch::run_watch(command)),
            Self::Query(command) => run_on_current_thread(query::run_query(command)),
            Self::Status(arguments) => run_async(status::run_status(arguments)),
            Self::Validators(command) => run_async(validators::run_validators(command)),
            Self::Parameters(command) => run_async(parameters::run_parameters(command)),
            Self::Keys(command) => keys::run_keys(command),
            Self::Load(arguments) => {
                print_report(&run_async(run_load_command(&arguments))?, arguments.options.json)
            }
            Self::ReadLoad(arguments) => {
                let report = run_async(jonquil_workload::run_read_load(&arguments))?;
                output::print_output(arguments.json, &report, &report)
            }
            Self::Check(arguments) => {
                let report = run_async(run_check(&arguments))?;
                output::print_output(arguments.json, &report, &report)?;
                check_violation_count(report.violations.len())?;
                let unchecked_count = report.unchecked_confirmation_count;
                ensure!(
                    unchecked_count == 0,
                    "{unchecked_count} confirmations are not checked; add a node or a home with their blocks"
                );
                Ok(())
            }
        }
    }
}

/// Runs `future` on a new Tokio runtime.
pub fn run_async<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    run_to_completion(Runtime::new()?, future)
}

/// Runs a command of a few calls, which a thread for each core would only delay.
fn run_on_current_thread<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    run_to_completion(Builder::new_current_thread().enable_all().build()?, future)
}

fn run_to_completion<T>(runtime: Runtime, future: impl Future<Output = Result<T>>) -> Result<T> {
    let result = runtime.block_on(future);
    // An interrupted load must not delay the exit.
    runtime.shutdown_background();
    result
}

/// Prints the report of a load run, and fails if it has a violation.
pub fn print_report(report: &Report, is_json: bool) -> Result<()> {
    output::print_output(is_json, report, report)?;
    check_violation_count(report.violations.len())
}

fn check_violation_count(violation_count: usize) -> Result<()> {
    ensure!(violation_count == 0, "the report has {violation_count} violations");
    Ok(())
}
