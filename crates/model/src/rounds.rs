//! One height: the lock rule, and the result hash in the precommit.
//!
//! A step of round `r` reads only messages of rounds up to `r`, so every execution can be reordered
//! round by round, and the model keeps one global round. Any block may be proposed to anyone, which
//! covers faulty proposers. A nil vote enables only timeouts, which are always enabled here, so it is
//! the same as no vote. A restart keeps the lock and may change the result of executing a block.

use std::hash::{Hash, Hasher};

use stateright::{Model, Property};

use crate::{HONEST_COUNT, HONEST_QUORUM};

pub const ONE_BLOCK: &str = "all commit certificates name one block";
pub const ONE_RESULT: &str = "all commit certificates name one result";

/// Three, so that a quorum for one block can release a lock on another in favor of the third.
const BLOCKS: [Block; 3] = [Block::First, Block::Second, Block::Third];
const RESULTS: [u8; 2] = [0, 1];

/// One of the conflicting blocks of a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Block {
    First,
    Second,
    Third,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Execution {
    /// Validator 0 always computes another result than the others.
    OneDivergentValidator,
    /// Every execution may give either result.
    Nondeterministic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    NoLock,
    /// A prevote certificate from before the lock releases it.
    StaleCertificateUnlocks,
    /// Precommits are tallied by block, and each validator commits its own result.
    TallyIgnoresResult,
    /// The vote log holds the locked block but not the result that was signed with it.
    LockOmitsResult,
    /// A validator changes its result once `f + 1` others have signed the new one, as would end a stall on two results.
    SplitResultUnlocks,
    /// The last frame of a vote log is lost although its precommit was sent, and no peer reveals that.
    HiddenRollback,
}

#[derive(Clone, Copy, Debug)]
pub struct RoundsModel {
    pub round_count: u8,
    pub execution: Execution,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Decision {
    pub block: Block,
    pub result: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    is_divergent: bool,
    lock: Option<(u8, Decision)>,
    /// The votes of the current round.
    prevote: Option<Block>,
    precommit: Option<Decision>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    round: u8,
    validators: [Validator; HONEST_COUNT],
    /// By block: the highest round with a prevote certificate.
    valid_rounds: [Option<u8>; BLOCKS.len()],
    /// The flags are indexed by block and result.
    is_committed: [[bool; RESULTS.len()]; BLOCKS.len()],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Prevote(usize, Block),
    Precommit(usize, Decision),
    LoseLastFrame(usize),
    StartNextRound,
}

impl RoundsModel {
    /// Lines 23 and 29 of the paper. A certificate of the current round stands in for the proposal,
    /// and a later certificate for any other block releases the lock.
    fn can_prevote(&self, state: &State, validator: &Validator, block: Block) -> bool {
        let valid_round = state.valid_rounds[block as usize];
        let Some((locked_round, locked)) = validator.lock else { return true };
        let releases_lock = |other: &Block| {
            *other != locked.block && state.valid_rounds[*other as usize] > Some(locked_round)
        };
        match self.weakening {
            Some(Weakening::NoLock) => true,
            Some(Weakening::StaleCertificateUnlocks) => locked.block == block || valid_round.is_some(),
            _ => {
                locked.block == block || valid_round >= Some(locked_round) || BLOCKS.iter().any(releases_lock)
            }
        }
    }

    fn can_precommit(&self, state: &State, validator: &Validator, decision: Decision) -> bool {
        let is_computable = self.execution == Execution::Nondeterministic
            || decision.result == u8::from(validator.is_divergent);
        let changes_result =
            validator.lock.is_some_and(|(_, locked)| locked.block == decision.block && locked != decision);
        let can_change_result = match self.weakening {
            Some(Weakening::LockOmitsResult) => true,
            Some(Weakening::SplitResultUnlocks) => {
                state.validators.iter().any(|other| other.lock.is_some_and(|(_, locked)| locked == decision))
            }
            _ => false,
        };
        state.valid_rounds[decision.block as usize] == Some(state.round)
            && is_computable
            && (!changes_result || can_change_result)
    }

    fn record_certificates(&self, state: &mut State) {
        let validators = state.validators;
        for block in BLOCKS {
            if validators.iter().filter(|it| it.prevote == Some(block)).count() >= HONEST_QUORUM {
                state.valid_rounds[block as usize] = Some(state.round);
            }
        }
        let precommits = validators.iter().filter_map(|validator| validator.precommit);
        for decision in precommits.clone() {
            let is_tallied = |other: &Decision| match self.weakening {
                Some(Weakening::TallyIgnoresResult) => other.block == decision.block,
                _ => *other == decision,
            };
            if precommits.clone().filter(is_tallied).count() >= HONEST_QUORUM {
                state.is_committed[decision.block as usize][usize::from(decision.result)] = true;
            }
        }
    }
}

impl Model for RoundsModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.validators[0].is_divergent = self.execution == Execution::OneDivergentValidator;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, validator) in state.validators.iter().enumerate() {
            if validator.precommit.is_some() {
                if self.weakening == Some(Weakening::HiddenRollback) && index == 0 {
                    actions.push(Action::LoseLastFrame(index));
                }
                continue;
            }
            for block in BLOCKS {
                if validator.prevote.is_none() && self.can_prevote(state, validator, block) {
                    actions.push(Action::Prevote(index, block));
                }
                let decisions = RESULTS.map(|result| Decision { block, result }).into_iter();
                let enabled = decisions.filter(|decision| self.can_precommit(state, validator, *decision));
                actions.extend(enabled.map(|decision| Action::Precommit(index, decision)));
            }
        }
        if state.round + 1 < self.round_count {
            actions.push(Action::StartNextRound);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Prevote(index, block) => state.validators[index].prevote = Some(block),
            Action::Precommit(index, decision) => {
                state.validators[index].precommit = Some(decision);
                state.validators[index].lock = Some((state.round, decision));
            }
            Action::LoseLastFrame(index) => state.validators[index].lock = None,
            Action::StartNextRound => {
                state.round += 1;
                state.validators.iter_mut().for_each(|it| (it.prevote, it.precommit) = (None, None));
            }
        }
        self.record_certificates(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_BLOCK, |_, state: &State| {
                state.is_committed.iter().filter(|results| results.contains(&true)).count() <= 1
            }),
            Property::always(ONE_RESULT, |_, state: &State| !state.is_committed.contains(&[true; 2])),
            Property::sometimes("a block commits after its rival was locked", |_, state: &State| {
                let mut locks = state.validators.iter().filter_map(|validator| validator.lock);
                state.is_committed[Block::Second as usize].contains(&true)
                    && locks.any(|(_, locked)| locked.block == Block::First)
            }),
            Property::sometimes("a result commits against a divergent precommit", |_, state: &State| {
                let divergent = Some(Decision { block: Block::First, result: 1 });
                state.is_committed[Block::First as usize][0]
                    && state.validators.iter().any(|validator| validator.precommit == divergent)
            }),
        ]
    }
}

/// Ignores the order of the validators.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { round, mut validators, valid_rounds, is_committed } = *self;
        validators.sort_unstable();
        (round, validators, valid_rounds, is_committed).hash(hasher);
    }
}
