//! Stateright models of what Jonquil adds to Tendermint, on four validators of which one is faulty.
//!
//! The faulty validator has no state. It has signed every message and shows any of them to anyone at
//! any time, so a quorum exists as soon as two of the three honest validators have signed. Honest
//! messages are delayed, repeated or lost arbitrarily, and timeouts expire at any time.
//!
//! The checker identifies a state by its hash. That ignores the order of the honest validators, which merges
//! symmetric states without renaming the validators in a counterexample.
//!
//! Each model has weakened variants that must yield a counterexample. `docs/verification.md` lists them.

pub mod complaints;
pub mod proposals;
pub mod recovery;
pub mod rounds;
pub mod section_timeouts;
pub mod streaming;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Path, Property};

const HONEST_COUNT: usize = 3;
/// The honest signatures that make a quorum together with the faulty validator's.
const HONEST_QUORUM: usize = 2;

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

/// Returns an execution of `model` that violates `property`, whatever other invariants it violates.
pub fn find_counterexample<M>(model: M, property: &'static str) -> Option<Vec<M::Action>>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync + 'static,
    M::Action: Clone + PartialEq,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    checker.discovery(property).map(Path::into_actions)
}
