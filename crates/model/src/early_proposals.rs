//! Round 0 of the height after an undecided one: early proposals, identified by their parent.
//!
//! Any block may be precommitted at the parent height, and exactly one wins, as [`crate::rounds`]
//! shows. The proposer is validator 0 or the faulty validator. A restart keeps the vote log and the
//! committed parent, and forgets the proposals that the validator holds.

use stateright::{Model, Property};

use crate::{Block, HONEST_COUNT};

pub const PREVOTES_EXTEND_CHAIN: &str = "every prevote is for a child of the decided parent";
pub const ONE_PROPOSAL_PER_PARENT: &str = "an honest proposer signs one proposal per parent";
pub const ROUND_SUCCEEDS: &str = "without faults, all validators prevote one proposal";

const BLOCKS: [Block; 2] = [Block::First, Block::Second];
const PROPOSER_INDEX: usize = 0;
/// The signing guard's limit: an early proposal, and its replacement.
const MAX_SIGNED_PROPOSALS: usize = 2;
/// The engine's limit on the proposals that it admits per round.
const MAX_HELD_PROPOSALS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// A proposal is identified by `(height, round)`, so a void early proposal cannot be replaced.
    NoParentInIdentity,
    /// A validator prevotes an early proposal once it has precommitted the parent.
    PrevoteBeforeParentCommits,
    /// A restart forgets the signed proposals.
    ProposalsAreNotLogged,
}

#[derive(Clone, Copy, Debug)]
pub struct EarlyProposalsModel {
    pub is_proposer_faulty: bool,
    pub max_restart_count: u8,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Proposal {
    pub parent: Block,
    /// Tells apart the children of one parent.
    pub content: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    /// The first block that it precommitted at the parent height since its last start.
    precommitted_parent: Option<Block>,
    has_committed_parent: bool,
    /// In order of arrival.
    held_proposals: Vec<Proposal>,
    prevote: Option<Proposal>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    validators: [Validator; HONEST_COUNT],
    decided_parent: Option<Block>,
    sent_proposals: Vec<Proposal>,
    /// The proposals in the vote log of the honest proposer.
    logged_proposals: Vec<Proposal>,
    restart_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    PrecommitParent(usize, Block),
    DecideParent(Block),
    CommitParent(usize),
    Propose(Block),
    Receive(usize, Proposal),
    Prevote(usize, Proposal),
    Restart(usize),
}

impl State {
    fn get_committed_parent(&self, validator: &Validator) -> Option<Block> {
        self.decided_parent.filter(|_| validator.has_committed_parent)
    }

    /// Returns the committed parent, or else the precommitted one.
    fn get_expected_parent(&self, validator: &Validator) -> Option<Block> {
        self.get_committed_parent(validator).or(validator.precommitted_parent)
    }
}

impl EarlyProposalsModel {
    fn can_propose(&self, state: &State, parent: Block) -> bool {
        let has_same_identity =
            |old: &Proposal| old.parent == parent || self.weakening == Some(Weakening::NoParentInIdentity);
        !self.is_proposer_faulty
            && state.logged_proposals.len() < MAX_SIGNED_PROPOSALS
            && !state.logged_proposals.iter().any(has_same_identity)
    }

    fn find_prevote(&self, validator: &Validator) -> Option<Proposal> {
        let first = validator.held_proposals.first().copied().filter(|_| validator.prevote.is_none())?;
        // A commit has dropped the children of other parents, so the first proposal extends the chain.
        let is_early = self.weakening == Some(Weakening::PrevoteBeforeParentCommits)
            && validator.precommitted_parent == Some(first.parent);
        (validator.has_committed_parent || is_early).then_some(first)
    }

    /// Lists the steps of validator `index` that happen at some time unless a message is lost.
    fn add_protocol_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let validator = &state.validators[index];
        if state.decided_parent.is_some() && !validator.has_committed_parent {
            actions.push(Action::CommitParent(index));
        }
        let parent = state.get_expected_parent(validator).filter(|_| index == PROPOSER_INDEX);
        actions.extend(parent.filter(|parent| self.can_propose(state, *parent)).map(Action::Propose));
        let is_admissible = |proposal: &&Proposal| {
            validator.prevote.is_none()
                && validator.held_proposals.len() < MAX_HELD_PROPOSALS
                && !validator.held_proposals.contains(proposal)
                && state.get_committed_parent(validator).is_none_or(|parent| parent == proposal.parent)
        };
        actions
            .extend(state.sent_proposals.iter().filter(is_admissible).map(|it| Action::Receive(index, *it)));
        actions.extend(self.find_prevote(validator).map(|proposal| Action::Prevote(index, proposal)));
    }

    fn has_round_failed(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        (0..HONEST_COUNT).for_each(|index| self.add_protocol_actions(state, index, &mut actions));
        let prevote = state.validators[0].prevote;
        let is_unanimous = prevote.is_some() && state.validators.iter().all(|it| it.prevote == prevote);
        state.decided_parent.is_some() && actions.is_empty() && !is_unanimous
    }
}

impl Model for EarlyProposalsModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let forged = BLOCKS.into_iter().flat_map(|parent| [0, 1].map(|content| Proposal { parent, content }));
        vec![State {
            sent_proposals: forged.filter(|_| self.is_proposer_faulty).collect(),
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.decided_parent.is_none() {
            actions.extend(BLOCKS.map(Action::DecideParent));
        }
        for (index, validator) in state.validators.iter().enumerate() {
            self.add_protocol_actions(state, index, actions);
            // Only these validators read their precommit at the parent height.
            let reads_precommit = index == PROPOSER_INDEX && !self.is_proposer_faulty
                || self.weakening == Some(Weakening::PrevoteBeforeParentCommits);
            if reads_precommit && state.get_expected_parent(validator).is_none() {
                actions.extend(BLOCKS.map(|block| Action::PrecommitParent(index, block)));
            }
            if state.restart_count < self.max_restart_count {
                actions.push(Action::Restart(index));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::PrecommitParent(index, block) => {
                state.validators[index].precommitted_parent = Some(block)
            }
            Action::DecideParent(block) => state.decided_parent = Some(block),
            Action::CommitParent(index) => {
                let validator = &mut state.validators[index];
                (validator.has_committed_parent, validator.precommitted_parent) = (true, None);
                validator.held_proposals.retain(|proposal| Some(proposal.parent) == state.decided_parent);
            }
            Action::Propose(parent) => {
                let proposal = Proposal { parent, content: state.sent_proposals.len() as u8 };
                state.logged_proposals.push(proposal);
                state.sent_proposals.push(proposal);
            }
            Action::Receive(index, proposal) => state.validators[index].held_proposals.push(proposal),
            Action::Prevote(index, proposal) => {
                state.validators[index].prevote = Some(proposal);
                state.validators[index].held_proposals.clear();
            }
            Action::Restart(index) => {
                state.restart_count += 1;
                state.validators[index].precommitted_parent = None;
                state.validators[index].held_proposals.clear();
                if index == PROPOSER_INDEX && self.weakening == Some(Weakening::ProposalsAreNotLogged) {
                    state.logged_proposals.clear();
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PREVOTES_EXTEND_CHAIN, |_, state: &State| {
                let mut prevotes = state.validators.iter().filter_map(|validator| validator.prevote);
                prevotes.all(|proposal| state.decided_parent.is_none_or(|parent| parent == proposal.parent))
            }),
            Property::always(ONE_PROPOSAL_PER_PARENT, |model: &Self, state: &State| {
                let count_children =
                    |parent| state.sent_proposals.iter().filter(|it| it.parent == parent).count();
                model.is_proposer_faulty || BLOCKS.into_iter().all(|parent| count_children(parent) <= 1)
            }),
            Property::always(ROUND_SUCCEEDS, |model: &Self, state: &State| {
                model.is_proposer_faulty || state.restart_count > 0 || !model.has_round_failed(state)
            }),
            Property::sometimes("all validators prevote after a void proposal", |_, state: &State| {
                state.sent_proposals.len() > 1 && state.validators.iter().all(|it| it.prevote.is_some())
            }),
        ]
    }
}
