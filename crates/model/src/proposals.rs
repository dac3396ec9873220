//! The proposals of one validator at the heights of a window, across a restore or the loss of its disk.
//!
//! Unlike votes, proposals have no order across heights: a later round of one height may be proposed after an early
//! proposal at the next. One honest peer has received them all and answers the handshake. The other answers show at
//! least the certificate of the decided height less `W`, which [`crate::recovery`] establishes.

use stateright::{Model, Property};

pub const NO_SECOND_PROPOSAL: &str = "the validator never proposes twice in one round of a height";

const MAX_HEIGHT: usize = 6;
const ROUND_COUNT: u8 = 2;

/// By height: the newest round with a proposal.
type ProposalRounds = [Option<u8>; MAX_HEIGHT + 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// The bound is `m + 2W - 1`, where `W` is the height window.
    LowProposalBound,
    /// An answer has only the proposal of the highest height, instead of one for each of the last `W` heights.
    AnswerWithOneProposal,
}

#[derive(Clone, Copy, Debug)]
pub struct ProposalModel {
    pub height_window: usize,
    pub max_disk_fault_count: u8,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct VoteLog {
    committed_height: usize,
    proposal_rounds: ProposalRounds,
    proposal_bound: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    decided_height: usize,
    log: VoteLog,
    /// A volume snapshot, whose restore the validator cannot detect by itself.
    backup: VoteLog,
    disk_fault_count: u8,
    /// By height: one bit for each round in which the peer has received a proposal.
    sent_rounds: [u8; MAX_HEIGHT + 1],
    has_second_proposal: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Decide,
    Commit,
    Propose {
        height: usize,
        round: u8,
    },
    TakeBackup,
    /// Includes the handshake, whose highest certificate is `certified_height`.
    RestartWithDiskFault {
        is_restored: bool,
        certified_height: usize,
    },
}

impl VoteLog {
    fn is_new_proposal(&self, height: usize, round: u8) -> bool {
        height > self.committed_height.max(self.proposal_bound) && self.proposal_rounds[height] < Some(round)
    }
}

impl ProposalModel {
    /// Whether the peer's answer has a proposal that the vote log does not account for.
    fn reveals_rollback(&self, state: &State) -> bool {
        let last_height = state.sent_rounds.iter().rposition(|rounds| *rounds != 0).unwrap_or(0);
        let height_count =
            if self.weakening == Some(Weakening::AnswerWithOneProposal) { 1 } else { self.height_window };
        (0..=last_height).rev().take(height_count).any(|height| {
            state.sent_rounds[height]
                .checked_ilog2()
                .is_some_and(|round| state.log.is_new_proposal(height, round as u8))
        })
    }
}

impl Model for ProposalModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let State { decided_height, log, .. } = *state;
        actions.extend((decided_height < MAX_HEIGHT).then_some(Action::Decide));
        actions.extend((log.committed_height < decided_height).then_some(Action::Commit));
        for height in log.committed_height + 1..=MAX_HEIGHT.min(log.committed_height + self.height_window) {
            let rounds = (0..ROUND_COUNT).filter(|round| log.is_new_proposal(height, *round));
            actions.extend(rounds.map(|round| Action::Propose { height, round }));
        }
        if state.disk_fault_count < self.max_disk_fault_count {
            actions.push(Action::TakeBackup);
            for certified_height in decided_height.saturating_sub(self.height_window)..=decided_height {
                actions.extend(
                    [false, true]
                        .map(|is_restored| Action::RestartWithDiskFault { is_restored, certified_height }),
                );
            }
        }
    }

    fn next_state(&self, old_state: &State, action: Action) -> Option<State> {
        let mut state = old_state.clone();
        match action {
            Action::Decide => state.decided_height += 1,
            Action::Commit => {
                state.log.committed_height += 1;
                state.log.proposal_rounds[state.log.committed_height] = None;
            }
            Action::Propose { height, round } => {
                state.has_second_proposal |= state.sent_rounds[height] & (1 << round) != 0;
                state.sent_rounds[height] |= 1 << round;
                state.log.proposal_rounds[height] = Some(round);
            }
            Action::TakeBackup => state.backup = state.log,
            Action::RestartWithDiskFault { is_restored, certified_height } => {
                state.disk_fault_count += 1;
                state.log = if is_restored { state.backup } else { VoteLog::default() };
                if !is_restored || self.reveals_rollback(&state) {
                    let offset = 2 * self.height_window
                        - usize::from(self.weakening == Some(Weakening::LowProposalBound));
                    state.log.proposal_bound = state.log.proposal_bound.max(certified_height + offset);
                }
                // No later step reads the backup, so states that differ only in it are merged.
                if state.disk_fault_count == self.max_disk_fault_count {
                    state.backup = VoteLog::default();
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SECOND_PROPOSAL, |_, state: &State| !state.has_second_proposal),
            Property::sometimes("the validator proposes above its bound", |_, state: &State| {
                let VoteLog { proposal_rounds, proposal_bound, .. } = state.log;
                proposal_bound > 0 && proposal_rounds.iter().skip(proposal_bound + 1).any(Option::is_some)
            }),
        ]
    }
}
