//! Tendermint's round rules, the vote tallies that feed them, and the proposer election.
//!
//! Nothing here signs, verifies, reads a clock or holds a block: inputs are already authenticated.

mod election;
mod machine;
mod region_route;
mod tally;

pub use election::{
    Rotation, Schedule, compute_penalty_rotations, has_complaint, list_suspensions, replace_suspensions,
    update_reputation,
};
pub use machine::{BlockStatus, Input, Output, RoundMachine, Step};
pub use region_route::MAX_ROUTED_REGION_COUNT;

use jonquil_types::Round;

/// Rounds below this one take shortcuts that rely on hints: the election skips validators, and a
/// failed round ends early. Later rounds use the plain rules, so liveness never depends on a hint.
pub const FIRST_PLAIN_ROUND: Round = Round(6);
