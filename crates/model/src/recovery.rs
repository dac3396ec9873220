//! The start-up handshake over several heights, with restarts and with old, damaged and lost disks.
//!
//! One vote stands for all votes of its height and of the lower ones; [`crate::proposals`] has the proposals. The faulty
//! validator answers each challenge at once and reveals nothing. An honest peer may reveal a signature at
//! any time or never, which covers messages in flight and peers that restart and forget. A frame that
//! tears before its fsync is a restart before the step that writes it; one that is damaged after its
//! fsync is [`VoteLogFault::Old`].
//!
//! Two reductions keep the state space small. A validator that knows of no rollback resumes without
//! any answer, which covers every way of counting itself. A certificate is durably committed on receipt,
//! because until then it allows no signature and only raises `m`, the highest certificate in the answers.

use std::hash::{Hash, Hasher};

use stateright::{Model, Property};

use crate::{HONEST_COUNT, HONEST_QUORUM};

pub const NO_SECOND_SIGNATURE: &str = "no validator signs again at a height that it has forgotten";
pub const NO_STRANDED_VALIDATOR: &str = "without a disk fault, every validator can vote at the next height";

const PERMUTATIONS: [[usize; HONEST_COUNT]; 6] =
    [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// The bound is `m + 2W - 1`, where `W` is the height window.
    LowVoteBound,
    /// `m` is the lowest certificate height in the honest answers.
    BoundFromLowestAnswer,
    VoteBeforeCommitIsDurable,
    /// A validator counts itself toward the quorum of answers although it knows of its rollback.
    SelfCountAfterRollback,
    /// A validator answers challenges although it may have lost the certificates that it voted on.
    AnswerAfterDataLoss,
    /// A rollback that is revealed after the handshake sets the bounds from the revealed height.
    BoundsFromLateReveal,
    /// A torn last frame counts as a damaged vote log.
    TornTailIsDamage,
    /// A limit of the protocol: a rollback that nobody reveals is not counted toward `f`.
    HiddenRollbackIsNoFault,
    /// A limit of the protocol: a validator below its bounds is not counted toward `f`.
    BoundedValidatorIsNoFault,
}

#[derive(Clone, Copy, Debug)]
pub struct RecoveryModel {
    pub max_vote_height: u8,
    pub height_window: u8,
    /// Restarts with an intact disk are unlimited.
    pub max_disk_fault_count: u8,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct VoteLog {
    vote_height: u8,
    vote_bound: u8,
    is_rolled_back: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    /// The highest commit certificate in memory.
    certified_height: u8,
    /// The highest commit in the block log.
    durable_height: u8,
    log: VoteLog,
    /// By validator: whether it has answered the challenge of this start.
    answers: [bool; HONEST_COUNT],
    /// Only `Weakening::BoundFromLowestAnswer` sets it.
    lowest_answer: Option<u8>,
    /// The rest is known only to the checker.
    sent_vote_height: u8,
    /// The vote log is old and nobody has revealed that, so the validator counts toward `f`.
    has_hidden_rollback: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    validators: [Validator; HONEST_COUNT],
    disk_fault_count: u8,
    has_second_signature: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteLogFault {
    /// Missing, or damaged before its last frame.
    Missing,
    Old {
        vote_height: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    ReceiveCertificate,
    SyncBlockLog,
    Vote(u8),
    Restart,
    RestartWithTornTail,
    RestartWithDiskFault {
        vote_log: Option<VoteLogFault>,
        loses_blocks: bool,
    },
    ReceiveAnswer {
        from: usize,
    },
    /// A peer shows a signature of this height that the vote log lacks. After the handshake that stops
    /// the validator until its next start, so the step includes a restart.
    RevealSignature(u8),
    FinishHandshake,
}

impl Validator {
    fn can_answer(&self, height_window: u8) -> bool {
        let log = self.log;
        !log.is_rolled_back && log.vote_height.max(log.vote_bound) <= self.certified_height + height_window
    }

    /// Returns the lowest height with a sent signature that the vote log does not account for.
    fn find_unrecorded_height(&self) -> Option<u8> {
        let height = self.log.vote_height.max(self.log.vote_bound) + 1;
        (height <= self.sent_vote_height).then_some(height)
    }

    fn restart_process(&mut self) {
        (self.certified_height, self.answers) = (self.durable_height, [false; HONEST_COUNT]);
        self.lowest_answer = None;
    }

    fn damage_vote_log(&mut self, fault: VoteLogFault) {
        self.has_hidden_rollback = fault != VoteLogFault::Missing;
        self.log = match fault {
            VoteLogFault::Missing => VoteLog { is_rolled_back: true, ..VoteLog::default() },
            VoteLogFault::Old { vote_height } => VoteLog { vote_height, ..VoteLog::default() },
        };
    }
}

impl State {
    /// Returns the highest height that has a commit certificate.
    fn get_decided_height(&self) -> u8 {
        let mut heights = self.validators.map(|validator| validator.sent_vote_height);
        heights.sort_unstable();
        heights[HONEST_COUNT - HONEST_QUORUM]
    }

    /// Whether the honest validators could not go on if the faulty one fell silent.
    fn has_stranded_validator(&self, height_window: u8) -> bool {
        let next_height = self.validators.iter().map(|it| it.certified_height + 1).fold(0, u8::max);
        // A vote a window above a height is logged with the commit of that height, which ends voting there.
        self.validators
            .iter()
            .any(|it| it.log.vote_height >= next_height + height_window || it.log.vote_bound >= next_height)
    }
}

impl RecoveryModel {
    fn has_weakening(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn is_excused(&self, validator: &Validator) -> bool {
        validator.has_hidden_rollback && !self.has_weakening(Weakening::HiddenRollbackIsNoFault)
    }

    fn raise_bounds(&self, log: &mut VoteLog, height: u8) {
        let offset = 2 * self.height_window - u8::from(self.has_weakening(Weakening::LowVoteBound));
        log.vote_bound = log.vote_bound.max(height + offset);
        log.is_rolled_back = false;
    }

    /// The engine also waits until it has committed `m - W`; the bounds must be safe without that.
    fn list_signing_actions(&self, validator: &Validator) -> impl Iterator<Item = Action> {
        let last_height = self.max_vote_height.min(validator.certified_height + self.height_window);
        (validator.log.vote_height.max(validator.log.vote_bound) + 1..=last_height).map(Action::Vote)
    }

    fn list_handshake_actions(&self, state: &State, index: usize) -> Vec<Action> {
        let answers = state.validators[index].answers;
        let can_answer = |from: &usize| {
            let peer = &state.validators[*from];
            let is_willing =
                peer.can_answer(self.height_window) || self.has_weakening(Weakening::AnswerAfterDataLoss);
            // The answer of a hidden rollback would be that of a second faulty validator.
            *from != index && !answers[*from] && is_willing && !self.is_excused(peer)
        };
        let counts_itself = self.has_weakening(Weakening::SelfCountAfterRollback);
        let answer_count = answers.iter().filter(|has_answered| **has_answered).count();
        let finish =
            (answer_count + usize::from(counts_itself) >= HONEST_QUORUM).then_some(Action::FinishHandshake);
        (0..HONEST_COUNT)
            .filter(can_answer)
            .map(|from| Action::ReceiveAnswer { from })
            .chain(finish)
            .collect()
    }

    fn list_disk_faults(log: VoteLog) -> Vec<Action> {
        let mut faults = vec![None, Some(VoteLogFault::Missing)];
        faults.extend((0..log.vote_height).map(|vote_height| Some(VoteLogFault::Old { vote_height })));
        // Certificates are received in every phase, so losing all blocks covers losing some.
        let pairs = faults.into_iter().flat_map(|vote_log| [(vote_log, true), (vote_log, false)]);
        let pairs = pairs.filter(|(vote_log, loses_blocks)| vote_log.is_some() || *loses_blocks);
        pairs
            .map(|(vote_log, loses_blocks)| Action::RestartWithDiskFault { vote_log, loses_blocks })
            .collect()
    }

    fn list_actions(&self, state: &State, index: usize) -> Vec<Action> {
        let validator = &state.validators[index];
        let mut actions = if validator.log.is_rolled_back {
            self.list_handshake_actions(state, index)
        } else {
            self.list_signing_actions(validator).collect()
        };
        actions.push(Action::Restart);
        if validator.durable_height < validator.certified_height {
            actions.push(Action::SyncBlockLog);
        }
        if validator.certified_height < state.get_decided_height() {
            actions.push(Action::ReceiveCertificate);
        }
        if !validator.log.is_rolled_back {
            actions.extend(validator.find_unrecorded_height().map(Action::RevealSignature));
        }
        if self.has_weakening(Weakening::TornTailIsDamage) {
            actions.push(Action::RestartWithTornTail);
        }
        if state.disk_fault_count < self.max_disk_fault_count {
            actions.extend(Self::list_disk_faults(validator.log));
        }
        actions
    }

    fn reveal_signature(&self, validator: &mut Validator, height: u8) {
        (validator.log.is_rolled_back, validator.has_hidden_rollback) = (true, false);
        if self.has_weakening(Weakening::BoundsFromLateReveal) {
            self.raise_bounds(&mut validator.log, height.max(validator.certified_height));
        }
        validator.restart_process();
    }
}

impl Model for RecoveryModel {
    type State = State;
    /// The index of a validator, and its step.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for index in 0..HONEST_COUNT {
            actions.extend(self.list_actions(state, index).into_iter().map(|action| (index, action)));
        }
    }

    fn next_state(&self, old_state: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = old_state.clone();
        let validator = &mut state.validators[index];
        match action {
            Action::ReceiveCertificate => validator.certified_height += 1,
            Action::SyncBlockLog => validator.durable_height += 1,
            Action::Vote(height) => {
                state.has_second_signature |=
                    height <= validator.sent_vote_height && !self.is_excused(validator);
                validator.log.vote_height = height;
                validator.sent_vote_height = validator.sent_vote_height.max(height);
            }
            Action::Restart => validator.restart_process(),
            Action::RestartWithTornTail => {
                validator.damage_vote_log(VoteLogFault::Missing);
                validator.restart_process();
            }
            Action::RestartWithDiskFault { vote_log, loses_blocks } => {
                state.disk_fault_count += 1;
                vote_log.into_iter().for_each(|fault| validator.damage_vote_log(fault));
                if loses_blocks {
                    validator.durable_height = 0;
                }
                validator.restart_process();
            }
            Action::ReceiveAnswer { from } => {
                validator.answers[from] = true;
                let height = old_state.validators[from].certified_height;
                validator.certified_height = validator.certified_height.max(height);
                if self.has_weakening(Weakening::BoundFromLowestAnswer) {
                    validator.lowest_answer = Some(validator.lowest_answer.unwrap_or(height).min(height));
                }
            }
            Action::RevealSignature(height) => self.reveal_signature(validator, height),
            Action::FinishHandshake => {
                validator.answers = [false; HONEST_COUNT];
                let height = validator.lowest_answer.take().unwrap_or(validator.certified_height);
                self.raise_bounds(&mut validator.log, height);
            }
        }
        if !self.has_weakening(Weakening::VoteBeforeCommitIsDurable) {
            validator.durable_height = validator.certified_height;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SECOND_SIGNATURE, |_, state: &State| !state.has_second_signature),
            Property::always(NO_STRANDED_VALIDATOR, |model: &Self, state: &State| {
                let is_required =
                    state.disk_fault_count == 0 || model.has_weakening(Weakening::BoundedValidatorIsNoFault);
                !(is_required && state.has_stranded_validator(model.height_window))
            }),
            Property::sometimes("a validator votes above its bound", |_, state: &State| {
                let has_resumed = |it: &Validator| (1..it.log.vote_height).contains(&it.log.vote_bound);
                state.validators.iter().any(has_resumed)
            }),
        ]
    }
}

/// Ignores the order of the validators.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { validators, disk_fault_count, has_second_signature } = *self;
        let permute_validators = |order: [usize; HONEST_COUNT]| {
            order.map(|index| {
                let validator = validators[index];
                Validator { answers: order.map(|peer| validator.answers[peer]), ..validator }
            })
        };
        let validators = PERMUTATIONS.into_iter().map(permute_validators).min();
        (validators, disk_fault_count, has_second_signature).hash(hasher);
    }
}
