//! `jonquil-chaos node`: a real validator process that runs a [`ByzantineEngine`].

use anyhow::{Result, bail};
use jonquil_node::{Home, run_wrapped_node};
use jonquil_types::ValidatorIndex;

use super::{Behavior, ByzantineEngine, FloodSizes};
use crate::scenario::fault::FaultSwitch;

/// Runs until SIGTERM or SIGINT. Call it outside a Tokio runtime.
pub(crate) fn run_byzantine_node(
    home: Home,
    behavior: Behavior,
    accomplices: Vec<u16>,
    seed: u64,
    flood_sizes: FloodSizes,
    switch: FaultSwitch,
) -> Result<()> {
    let (key, validator_count) = (home.key.clone(), home.genesis.validators.get_count());
    if let Some(index) = accomplices.iter().find(|index| usize::from(**index) >= validator_count) {
        bail!("--accomplices lists index {index}, but the genesis file has {validator_count} validators");
    }
    let accomplices = accomplices.into_iter().map(ValidatorIndex).collect();
    run_wrapped_node(home, |engine| {
        ByzantineEngine { flood_sizes, ..ByzantineEngine::new(behavior, engine, key, accomplices, seed) }
            .with_switch(switch)
    })
}
