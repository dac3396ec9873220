//! Checks each model exhaustively, and checks that each weakened variant has a counterexample.

mod complaints;
mod proposals;
mod recovery;
mod rounds;
mod section_timeouts;
mod sections;
mod streaming;

use std::fmt::Debug;

use jonquil_model::Failure;

fn get_test_name() -> String {
    std::thread::current().name().unwrap_or_default().to_owned()
}

fn assert_holds<Action: Debug>(verdict: Result<usize, Failure<Action>>) {
    match verdict {
        Ok(state_count) => println!("{}: {state_count} states", get_test_name()),
        Err(failure) => panic!("{failure:?}"),
    }
}

fn assert_found<Action: Debug>(variant: impl Debug, counterexample: Option<Vec<Action>>) {
    let actions = counterexample.unwrap_or_else(|| panic!("{variant:?} has no counterexample"));
    println!("{variant:?} fails in {} steps: {actions:?}", actions.len());
}
