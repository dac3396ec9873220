//! Blocks before rules version 5 state no charges or order ends, and their receipts do not determine them. The
//! exchange itself supplies those, on a state that is replayed from the genesis.

use anyhow::{Result, ensure};
use jonquil_exchange::Exchange;
use jonquil_state::{State, execute_block};
use jonquil_types::{Ballot, Certificate, Round, RulesVersion, Vote};

use crate::SourceBlock;

pub fn needs_replay(rules_version: RulesVersion) -> bool {
    rules_version < RulesVersion::V5
}

/// Completes the events of `source`, and advances `state` from its parent to it.
pub fn replay_block(state: &mut State, source: &mut SourceBlock) -> Result<()> {
    let height = source.block.get_height();
    let (overlay, output) = execute_block::<Exchange>(state, &source.block)?;
    ensure!(
        output.result.state_root == source.state_root && output.receipts == source.receipts,
        "the replay of height {height} differs from its certified result"
    );
    source.receipts.events = Exchange::compute_complete_events(&source.block, state);
    // The client has verified the real certificate of this result.
    let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(overlay.get_decision())) };
    state.apply_overlay(overlay, &Certificate { vote, signatures: Vec::new() })?;
    Ok(())
}
