//! The complaint count of one honest validator, while proposers take turns in regional runs.
//!
//! Each faulty proposer raises the count by one and each honest one lowers it. The order inside a region is
//! arbitrary in every rotation, which covers every shuffle. This model has any number of validators.

use stateright::{Model, Property};

pub const NO_SKIPPED_VALIDATOR: &str = "faulty proposers alone get no honest validator skipped";

#[derive(Clone, Debug)]
pub struct ComplaintsModel {
    /// The region of the proposer, for each turn of one rotation.
    pub turns: Vec<usize>,
    /// The number of faulty validators, by region.
    pub faulty_counts: Vec<u8>,
    /// The complaint count from which a validator is skipped.
    pub threshold: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    turn: usize,
    complaint_count: u8,
    /// The number of faulty validators that have not complained in this rotation, by region.
    remaining_counts: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Propose,
    ProposeWithComplaint,
}

impl Model for ComplaintsModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { turn: 0, complaint_count: 0, remaining_counts: self.faulty_counts.clone() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Propose);
        if state.remaining_counts[self.turns[state.turn]] > 0 && state.complaint_count < self.threshold {
            actions.push(Action::ProposeWithComplaint);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Propose => state.complaint_count = state.complaint_count.saturating_sub(1),
            Action::ProposeWithComplaint => {
                state.complaint_count += 1;
                state.remaining_counts[self.turns[state.turn]] -= 1;
            }
        }
        state.turn = (state.turn + 1) % self.turns.len();
        if state.turn == 0 {
            state.remaining_counts.clone_from(&self.faulty_counts);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(NO_SKIPPED_VALIDATOR, |model: &Self, state: &State| {
            state.complaint_count < model.threshold
        })]
    }
}
