//! `jonquil-chaos node`: a real validator process that runs a [`LyingEngine`].

use anyhow::{Result, bail};
use jonquil_engine::{Action, Event};
use jonquil_node::{Home, Protocol, ResponseFilter, run_wrapped_node};
use jonquil_types::{EngineStatus, MonotonicTime, NodePhase, Now, ValidatorIndex};

use super::{Behavior, LyingEngine};

/// Runs until SIGTERM or SIGINT. Call it outside a Tokio runtime.
pub fn run_lying_node(home: Home, behavior: Behavior, accomplices: Vec<u16>, seed: u64) -> Result<()> {
    let (key, validator_count) = (home.key.clone(), home.genesis.validators.get_count());
    if let Some(index) = accomplices.iter().find(|index| usize::from(**index) >= validator_count) {
        bail!("--accomplices lists index {index}, but the genesis file has {validator_count} validators");
    }
    let accomplices = accomplices.into_iter().map(ValidatorIndex).collect();
    run_wrapped_node(home, |engine| LyingEngine::new(behavior, engine, key, accomplices, seed))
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
