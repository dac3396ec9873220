//! `jonquil-chaos node`: a real validator process that runs a [`LyingEngine`].

use std::path::PathBuf;

use anyhow::{Result, bail};
use jonquil_engine::{Action, Event};
use jonquil_node::{Protocol, ResponseFilter, initialize_logging, load_home, run_wrapped_node};
use jonquil_types::{EngineStatus, MonotonicTime, NodePhase, Now, ValidatorIndex};

use super::{Behavior, LyingEngine};

#[derive(Clone, Debug, clap::Args)]
pub struct NodeArguments {
    /// How the validator deviates from the protocol.
    #[arg(long, value_name = "NAME")]
    pub behavior: Behavior,
    /// The node's home directory, as for `jonquil node`.
    #[arg(long, value_name = "DIR")]
    pub home: PathBuf,
    /// Indexes of the lying validators; the own index may be among them.
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    pub accomplices: Vec<u16>,
    /// Seed of the random choices. Accomplices cooperate only if they share it.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Runs until SIGTERM or SIGINT. Call it outside a Tokio runtime.
pub fn run_lying_node(arguments: NodeArguments) -> Result<()> {
    let NodeArguments { behavior, home, accomplices, seed } = arguments;
    let home = load_home(&home)?;
    let (key, genesis) = (home.key.clone(), home.genesis.clone());
    let validator_count = genesis.validators.get_count();
    if let Some(index) = accomplices.iter().find(|index| usize::from(**index) >= validator_count) {
        bail!("--accomplices lists index {index}, but the genesis file has {validator_count} validators");
    }
    let accomplices = accomplices.into_iter().map(ValidatorIndex).collect();
    initialize_logging();
    run_wrapped_node(home, |engine| LyingEngine::new(behavior, engine, key, &genesis, accomplices, seed))
}

impl Protocol for LyingEngine {
    fn handle_event(&mut self, event: Event, now: Now) {
        LyingEngine::handle_event(self, event, now);
    }

    fn drain_actions(&mut self) -> Vec<Action> {
        LyingEngine::drain_actions(self)
    }

    fn get_next_deadline(&self) -> MonotonicTime {
        LyingEngine::get_next_deadline(self)
    }

    fn get_phase(&self) -> NodePhase {
        LyingEngine::get_phase(self)
    }

    fn get_status(&self) -> EngineStatus {
        LyingEngine::get_status(self)
    }

    fn create_response_filter(&self) -> ResponseFilter {
        let mut corrupter = self.corrupter.clone();
        Box::new(move |response| corrupter.corrupt_response(response))
    }
}
