//! `jonquil-chaos node`: a validator process that is honest, faulty or Byzantine.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use jonquil_node::{initialize_logging, load_home, run_wrapped_node};
use jonquil_types::ValidatorIndex;

use super::fault::{Fault, FaultConfig, FaultSwitch, FaultyEngine};
use crate::behavior::{Behavior, FloodSizes, run_byzantine_node};

#[derive(Clone, Debug, Args)]
pub struct NodeArguments {
    /// The node's home directory, as for `jonquil node`
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// How the validator deviates from the protocol. The signals of --fault apply from the next commit
    #[arg(long, value_name = "NAME", group = "deviation")]
    behavior: Option<Behavior>,
    /// Indexes of the Byzantine validators; the own index may be among them
    #[arg(long, value_name = "INDEXES", value_delimiter = ',', requires = "behavior")]
    accomplices: Vec<u16>,
    /// Seed of the random choices. Accomplices cooperate only if they share it
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// A fault of a validator that follows the protocol. SIGUSR1 enables it, and SIGUSR2 disables it
    #[arg(long, value_name = "NAME", group = "deviation")]
    fault: Option<Fault>,
    /// The share, 0 to 1, that the description of the fault names
    #[arg(long, requires = "fault")]
    share: Option<f64>,
    /// Indexes of the validators that the isolation fault cuts off [default: all]
    #[arg(long, value_name = "INDEXES", value_delimiter = ',', requires = "fault")]
    peers: Vec<u16>,
    /// Start with the fault or the behaviour disabled
    #[arg(long, requires = "deviation")]
    wait_for_signal: bool,
    #[command(flatten)]
    flood_sizes: FloodSizes,
}

/// Runs until SIGTERM or SIGINT. Call it outside a Tokio runtime.
pub fn run_node(arguments: NodeArguments) -> Result<()> {
    let NodeArguments {
        home,
        behavior,
        accomplices,
        seed,
        fault,
        share,
        peers,
        wait_for_signal,
        flood_sizes,
    } = arguments;
    let _log_guard = initialize_logging(false);
    if let Some(behavior) = behavior {
        return run_byzantine_node(
            load_home(&home)?,
            behavior,
            accomplices,
            seed,
            flood_sizes,
            FaultSwitch::register_signals(!wait_for_signal)?,
        );
    }
    let Some(fault) = fault else { return jonquil_node::run_node(&home) };

    let home = load_home(&home)?;
    let (share, validators) = (share.unwrap_or(fault.get_default_share()), home.genesis.validators.clone());
    ensure!((0.0..=1.0).contains(&share), "--share {share} is not between 0 and 1");
    let mut peers: Vec<_> = peers.into_iter().map(ValidatorIndex).collect();
    for peer in &peers {
        ensure!(validators.get_validator(*peer).is_some(), "--peers lists {peer}, which is not a validator");
    }
    if peers.is_empty() {
        peers.extend(validators.iter_indexes());
    }
    let switch = FaultSwitch::register_signals(!wait_for_signal)?;
    let config = FaultConfig { fault, share, peers, seed };
    run_wrapped_node(home, |engine| FaultyEngine::new(engine, config, &validators, switch))
}
