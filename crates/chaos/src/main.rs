//! The `jonquil-chaos` command.

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use jonquil_chaos::{links, scenario, simulator};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Fault tests for Jonquil.
#[derive(Parser)]
#[command(name = "jonquil-chaos", version, after_help = "Example:\n  jonquil-chaos scenario quorum-loss")]
enum Command {
    /// Run a local cluster under load with a fault, then check its history.
    #[command(after_help = "Example:\n  \
        jonquil-chaos scenario gossip-lag --validators 16 --accounts 2000000 --rate 20000 --report report.json")]
    Scenario(Box<scenario::ScenarioArguments>),
    /// Run `jonquil localnet` with real packets on emulated links.
    #[command(after_help = "Example:\n  \
        jonquil-chaos localnet --links uneven --loss-percent 0.1 --jitter 3ms --validators 16 --duration 30s")]
    Localnet(Box<links::LocalnetArguments>),
    /// Run a validator that lies or has a fault.
    #[command(
        after_help = "Examples:\n  jonquil-chaos node --home net/validator-0 --behavior equivocation\n  \
        jonquil-chaos node --home net/validator-1 --fault gossip-lag --share 0.1"
    )]
    Node(scenario::NodeArguments),
    /// Fill the mempools of a test network with post-dated transactions, and send lookalikes.
    #[command(after_help = "Example:\n  \
        jonquil-chaos fill --genesis net/genesis.json --endpoints 127.0.0.1:14001 --lookalikes 60s")]
    Fill(scenario::FillArguments),
    /// Run seeded fault simulations on virtual time.
    Simulate(simulator::SimulateArguments),
    /// Measure latency on virtual time, with or without Byzantine validators.
    Measure(simulator::MeasureArguments),
    /// Predict the report of `jonquil load` on a cluster, with modelled cores, threads and costs.
    #[command(
        after_help = "Example:\n  jonquil-chaos predict --validators 100 --cores 2 --rate 40000 --duration 10s"
    )]
    Predict(Box<simulator::PredictArguments>),
}

fn run_command(command: Command) -> Result<()> {
    jonquil::prepare_process()?;
    match command {
        Command::Scenario(arguments) => scenario::run_scenario(&arguments),
        Command::Localnet(arguments) => links::run_localnet(&arguments),
        Command::Node(arguments) => scenario::run_node(arguments),
        Command::Fill(arguments) => scenario::run_fill(&arguments),
        Command::Simulate(arguments) => simulator::run_simulate(&arguments),
        Command::Predict(arguments) => simulator::run_predict(&arguments),
        Command::Measure(arguments) => simulator::run_measure(&arguments),
    }
}

fn main() -> ExitCode {
    jonquil::retain_freed_memory();
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
