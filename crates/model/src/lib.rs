//! Stateright models of what Jonquil adds to Tendermint, on four validators of which one is faulty.
//!
//! The faulty validator has no state. It has signed every message and shows any of them to anyone at
//! any time, so a quorum exists as soon as two of the three honest validators have signed. Honest
//! messages are delayed, repeated or lost arbitrarily, and timeouts expire at any time.
//!
//! Each model has `Weakening`s that must yield a counterexample. `docs/verification.md` lists them.

pub mod early_proposals;
pub mod recovery;
pub mod rounds;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Property, Representative};

const HONEST_COUNT: usize = 3;
/// The honest signatures that make a quorum together with the faulty validator's.
const HONEST_QUORUM: usize = 2;

/// One of the rival blocks of a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Block {
    First,
    Second,
    Third,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Failure<Action> {
    /// An execution that violates the invariant `property`.
    Counterexample { property: &'static str, actions: Vec<Action> },
    /// No execution satisfies `property`, so the invariants may hold only vacuously.
    Unreachable { property: &'static str },
}

/// Explores every reachable state of `model`, and returns the number of distinct states. One
/// thread searches, so that a counterexample is the same in every run.
pub fn check_model<M>(model: M) -> Result<usize, Failure<M::Action>>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync + 'static,
    M::Action: Clone + PartialEq,
{
    let properties = model.properties();
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let mut discoveries = checker.discoveries();
    let (invariants, goals): (Vec<_>, Vec<_>) =
        properties.iter().partition(|property| property.expectation == Expectation::Always);
    for &Property { name: property, .. } in invariants {
        if let Some(path) = discoveries.remove(property) {
            return Err(Failure::Counterexample { property, actions: path.into_actions() });
        }
    }
    match goals.iter().find(|goal| !discoveries.contains_key(goal.name)) {
        Some(goal) => Err(Failure::Unreachable { property: goal.name }),
        None => Ok(checker.unique_state_count()),
    }
}

/// Merges the states that differ only in the order of the honest validators. The reduction renames
/// validators between steps, so weakened models leave it off to keep their counterexamples readable.
fn reduce_by_symmetry<State: Representative>(state: State, is_enabled: bool) -> State {
    if is_enabled { state.representative() } else { state }
}
