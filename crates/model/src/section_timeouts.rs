//! The first round of one height with sections: prevotes, timeouts and proofs. See `journal/sections.md`.
//!
//! The section reaches each validator before its deadline, after it, or only on request. The faulty validator
//! shows a prevote or a timeout to any subset, and withholds what would complete a quorum. Messages among the
//! honest validators arrive in any order. A state is *settled* once all of them have arrived.

use stateright::{Model, Property};

use crate::{HONEST_COUNT, HONEST_QUORUM};

pub const NO_UNEXPLAINED_FAILURE: &str = "a settled round has a certificate of its section, or a proof";
pub const NO_FALSE_PROOF: &str = "no proof exists if a quorum can prevote the section before the deadline";
pub const NO_STALE_BLOCK: &str = "a certified section was timely for an honest validator";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// The lower bound applies to the time of the section alone, although the block gets a later one.
    BoundIgnoresTipTime,
    /// A section may have any old time.
    TimeHasNoLowerBound,
    /// A validator signs a timeout only if it lacks the section.
    RejectedSectionGetsNoTimeout,
    /// A validator that has signed a timeout prevotes no section.
    TimeoutBinds,
    /// A validator that has prevoted signs a timeout once `f + 1` others have.
    PrevoterJoinsTimeouts,
}

#[derive(Clone, Copy, Debug)]
pub struct SectionTimeoutsModel {
    /// After a stall, the time of the committed tip is older than the tolerance.
    pub is_tip_recent: bool,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Prevote {
    Section,
    Empty,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    /// Whether the time of the section is older than the tolerance when this validator checks it.
    is_section_old: bool,
    has_section: bool,
    is_deadline_reached: bool,
    has_prevoted_in_time: bool,
    has_signed_timeout: bool,
    prevote: Option<Prevote>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    is_section_valid: bool,
    validators: [Validator; HONEST_COUNT],
    /// An honest validator holds a proof, which the others then get from it.
    is_proof_known: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    ReceiveSection,
    ReachDeadline,
    SignTimeout,
    PrevoteSection,
    PrevoteEmpty,
}

impl State {
    fn count_validators(&self, predicate: impl Fn(&Validator) -> bool) -> usize {
        self.validators.iter().filter(|validator| predicate(validator)).count()
    }

    fn count_section_prevotes(&self) -> usize {
        self.count_validators(|it| it.prevote == Some(Prevote::Section))
    }

    fn count_timeouts(&self) -> usize {
        self.count_validators(|it| it.has_signed_timeout)
    }
}

impl SectionTimeoutsModel {
    fn has_weakening(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn is_timely(&self, validator: &Validator) -> bool {
        !validator.is_section_old
            || self.is_tip_recent && !self.has_weakening(Weakening::BoundIgnoresTipTime)
            || self.has_weakening(Weakening::TimeHasNoLowerBound)
    }

    /// `faulty_count` is 1 if the faulty validator shows what enables the step, and otherwise 0.
    fn list_actions(&self, state: &State, validator: &Validator, faulty_count: usize) -> Vec<Action> {
        let prevote_count = state.count_section_prevotes() + faulty_count;
        let is_acceptable =
            state.is_section_valid && (self.is_timely(validator) || prevote_count >= HONEST_QUORUM);
        let can_prevote_section = validator.has_section
            && is_acceptable
            && (!validator.has_signed_timeout
                || prevote_count > 0 && !self.has_weakening(Weakening::TimeoutBinds));
        let is_timeout_due = match validator.prevote {
            None => !(validator.has_section && self.has_weakening(Weakening::RejectedSectionGetsNoTimeout)),
            Some(_) => {
                self.has_weakening(Weakening::PrevoterJoinsTimeouts)
                    && state.count_timeouts() + faulty_count >= HONEST_QUORUM
            }
        };
        let has_proof = state.is_proof_known || state.count_timeouts() + faulty_count > HONEST_QUORUM;
        let conditions = [
            // The section of an honest prevote is fetched.
            (Action::ReceiveSection, !validator.has_section && prevote_count > 0),
            (Action::ReachDeadline, !validator.is_deadline_reached),
            (
                Action::SignTimeout,
                validator.is_deadline_reached && !validator.has_signed_timeout && is_timeout_due,
            ),
            (Action::PrevoteSection, validator.prevote.is_none() && can_prevote_section),
            (Action::PrevoteEmpty, validator.prevote.is_none() && has_proof),
        ];
        conditions.into_iter().filter_map(|(action, is_enabled)| is_enabled.then_some(action)).collect()
    }

    fn is_settled(&self, state: &State) -> bool {
        state.validators.iter().all(|validator| self.list_actions(state, validator, 0).is_empty())
    }
}

impl Model for SectionTimeoutsModel {
    type State = State;
    /// The index of a validator, and its step.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let build_state = |is_section_valid, old_count| State {
            is_section_valid,
            validators: std::array::from_fn(|index| Validator {
                is_section_old: index < old_count,
                ..Validator::default()
            }),
            is_proof_known: false,
        };
        (0..=HONEST_COUNT)
            .flat_map(|old_count| [build_state(true, old_count), build_state(false, old_count)])
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, validator) in state.validators.iter().enumerate() {
            actions.extend(self.list_actions(state, validator, 1).into_iter().map(|action| (index, action)));
        }
    }

    fn next_state(&self, old_state: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = old_state.clone();
        let validator = &mut state.validators[index];
        match action {
            Action::ReceiveSection => validator.has_section = true,
            Action::ReachDeadline => validator.is_deadline_reached = true,
            Action::SignTimeout => validator.has_signed_timeout = true,
            Action::PrevoteSection => {
                validator.prevote = Some(Prevote::Section);
                validator.has_prevoted_in_time = !validator.is_deadline_reached;
            }
            Action::PrevoteEmpty => (validator.prevote, state.is_proof_known) = (Some(Prevote::Empty), true),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // After a stall, the long timeout of the first round ends a section that divides the validators.
            Property::always(NO_UNEXPLAINED_FAILURE, |model: &Self, state: &State| {
                let has_proof = state.is_proof_known || state.count_timeouts() == HONEST_COUNT;
                !model.is_tip_recent
                    || !model.is_settled(state)
                    || has_proof
                    || state.count_section_prevotes() == HONEST_COUNT
            }),
            Property::always(NO_FALSE_PROOF, |_, state: &State| {
                state.count_validators(|it| it.has_prevoted_in_time) < HONEST_QUORUM
                    || state.count_timeouts() < HONEST_QUORUM
            }),
            Property::always(NO_STALE_BLOCK, |model: &Self, state: &State| {
                model.is_tip_recent
                    || state.count_section_prevotes() < HONEST_QUORUM
                    || state.count_validators(|it| !it.is_section_old) > 0
            }),
            Property::sometimes("a section is certified after timeouts", |_, state: &State| {
                state.count_timeouts() > 0 && state.count_section_prevotes() == HONEST_COUNT
            }),
            Property::sometimes("all prevote empty", |_, state: &State| {
                state.count_validators(|it| it.prevote == Some(Prevote::Empty)) == HONEST_COUNT
            }),
        ]
    }
}
