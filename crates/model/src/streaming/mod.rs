//! Several heights in flight: inherited rounds, locks per height, result hashes, epochs, restarts and progress.
//!
//! The steps of all heights interleave freely. Any block of a given tree may be proposed to anyone, which
//! covers faulty proposers. A nil vote only disables steps, so it is the same as no vote. The rules read only
//! the vote log, the committed tip and certificates that the faulty validator can show again, so a restart may
//! occur between any two steps. A commit is durable at once, because nothing is signed until it is. A new
//! epoch has the same validators, but its signatures do not combine with those of the previous one.
//! `Parameters::sections` replaces the proposals of the first round by sections.

mod progress;
mod rules;
mod sections;
mod tree;

use std::hash::{Hash, Hasher};

use stateright::{Model, Property};

pub use self::sections::{NO_LONG_EMPTY_RUN, SectionRules, SectionWeakening};
use self::tree::BlockTree;
pub use self::tree::{BlockId, BlockSpec, Section};
use crate::HONEST_COUNT;

pub const ONE_CHAIN: &str = "all certified blocks are on one chain";
pub const ONE_RESULT: &str = "the certificates of a block name one result";
pub const NO_SECOND_VOTE: &str = "the votes of a validator at one height and epoch ascend by position";
pub const NO_OLD_EPOCH_VOTE: &str = "a vote log holds only votes of the validator's epoch";
pub const PROGRESS: &str = "the honest validators can commit every height on their own";

const MAX_HEIGHT_COUNT: usize = 3;
const MAX_ROUND_COUNT: u8 = 5;
const MAX_BLOCK_COUNT: usize = 8;
/// The progress check builds at most one more block per height.
const BLOCK_CAPACITY: usize = MAX_BLOCK_COUNT + MAX_HEIGHT_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// A prevote for the undecided parent allows the precommit of its child.
    ParentIsOnlyPrevoted,
    /// A prevote certificate of the undecided parent allows the precommit of its child.
    ParentIsOnlyCertified,
    /// A precommit for the undecided parent in any round allows the precommit of its child.
    ParentIsPrecommittedInAnyRound,
    /// A lock that was copied from another vote log allows the precommit of the locked block's child.
    AdoptedLockCountsAsPrecommit,
    /// A validator that leaves a round forgets its votes and locks at the heights above.
    RoundChangeForgetsDescendants,
    /// Every height starts in round 0, and the votes under a parent that lost are forgotten.
    RoundsRestartAtZero,
    /// A lock outlasts the commit of a block that conflicts with one of its ancestors.
    OrphanedLockIsKept,
    /// A certificate ends the voting at all lower heights.
    CertificateDecidesParent,
    /// A validator set change is precommitted before its parent is committed.
    ChangeIsPrecommittedEarly,
    /// The old set votes on the children of an undecided validator set change.
    VoteAboveUndecidedChange,
    /// The votes of a discarded branch stay in the vote log when a validator set change commits.
    OldEpochVotesAreKept,
    /// A handshake answer holds only the challenger's vote of the highest height.
    AnswerHoldsOneVote,
    /// A restart keeps only the vote and the lock of the highest height.
    LogHoldsOneHeight,
    /// A lock that is taken above the next height does not fix the result.
    EarlyLockOmitsResult,
}

#[derive(Clone, Copy, Debug)]
pub struct Parameters {
    pub blocks: &'static [BlockSpec],
    pub round_count: u8,
    /// Restricts the search to executions in which the votes of each height ascend by round across validators.
    pub is_ordered_by_round: bool,
    pub height_window: u8,
    /// With more than one, every execution may give any result.
    pub result_count: u8,
    /// Whether a validator may copy the higher lock of another, as `jonquil recover vote-log` does.
    pub allows_lock_adoption: bool,
    pub sections: Option<SectionRules>,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Debug)]
pub struct StreamingModel {
    parameters: Parameters,
    tree: BlockTree,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum VoteKind {
    Prevote,
    Precommit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Vote {
    pub epoch: u8,
    pub round: u8,
    pub kind: VoteKind,
    pub block: BlockId,
    /// The result hash of a precommit, and 0 in a prevote.
    pub result: u8,
    /// The prevote names only the section of `block`, which is the first block of its height with that section.
    pub is_for_section: bool,
}

/// The epoch, the round and the kind of a vote.
type Position = (u8, u8, VoteKind);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Lock {
    round: u8,
    block: BlockId,
    result: Option<u8>,
    is_adopted: bool,
    /// Whether the section of the block is durable.
    has_section: bool,
}

/// What the vote log holds for one undecided height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct HeightRecord {
    position: Option<Position>,
    prevoted_block: Option<BlockId>,
    lock: Option<Lock>,
    /// Only with `SectionWeakening::PrevoteHasNoPosition`.
    has_section_prevote: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    tip: Option<BlockId>,
    records: [HeightRecord; MAX_HEIGHT_COUNT],
    /// The highest position sent at each undecided height, which only the checker knows.
    sent_positions: [Option<Position>; MAX_HEIGHT_COUNT],
    /// The sent votes that can still become part of a new quorum, in ascending order.
    pending_votes: Vec<Vote>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    validators: [Validator; HONEST_COUNT],
    /// By block, a bit for each round with a prevote certificate.
    quorum_rounds: [u8; BLOCK_CAPACITY],
    /// By block, a bit for each result with a commit certificate.
    certified_results: [u8; BLOCK_CAPACITY],
    has_second_vote: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Vote(Vote),
    /// The vote is sent, its frame is then lost, and the handshake does not reveal that.
    VoteAndLoseFrame(Vote),
    Commit(BlockId),
    AdoptLock {
        from: usize,
        height: u8,
    },
    Restart,
}

impl Vote {
    fn new(epoch: u8, round: u8, kind: VoteKind, block: BlockId) -> Self {
        Self { epoch, round, kind, block, result: 0, is_for_section: false }
    }

    fn get_position(&self) -> Position {
        (self.epoch, self.round, self.kind)
    }
}

impl Validator {
    fn get_record(&self, height: u8) -> &HeightRecord {
        &self.records[usize::from(height - 1)]
    }

    fn get_record_mut(&mut self, height: u8) -> &mut HeightRecord {
        &mut self.records[usize::from(height - 1)]
    }
}

impl State {
    fn has_quorum(&self, block: BlockId, round: u8) -> bool {
        self.quorum_rounds[usize::from(block)] & (1 << round) != 0
    }

    /// Returns the highest round up to `max_round` in which `block` has a prevote certificate.
    fn find_valid_round(&self, block: BlockId, max_round: u8) -> Option<u8> {
        (0..=max_round).rfind(|round| self.has_quorum(block, *round))
    }

    fn is_certified(&self, block: BlockId) -> bool {
        self.certified_results[usize::from(block)] != 0
    }
}

impl StreamingModel {
    pub fn new(parameters: Parameters) -> Self {
        let inherits_rounds = parameters.weakening != Some(Weakening::RoundsRestartAtZero);
        let model = Self { parameters, tree: BlockTree::new(parameters.blocks, inherits_rounds) };
        assert!(
            parameters.blocks.len() <= MAX_BLOCK_COUNT
                && parameters.round_count <= MAX_ROUND_COUNT
                && usize::from(model.get_last_height()) <= MAX_HEIGHT_COUNT,
            "{parameters:?} exceeds {MAX_BLOCK_COUNT} blocks, {MAX_ROUND_COUNT} rounds or {MAX_HEIGHT_COUNT} heights"
        );
        model
    }

    fn has_weakening(&self, weakening: Weakening) -> bool {
        self.parameters.weakening == Some(weakening)
    }

    fn get_last_height(&self) -> u8 {
        self.tree.iter_blocks().map(|(_, header)| header.height).fold(0, u8::max)
    }

    fn find_highest_certified_block(&self, state: &State) -> Option<BlockId> {
        let certified = self.tree.iter_blocks().filter(|(block, _)| state.is_certified(*block));
        certified.max_by_key(|(_, header)| header.height).map(|(block, _)| block)
    }

    fn has_one_chain(&self, state: &State) -> bool {
        let branch = self.tree.iter_branch(self.find_highest_certified_block(state));
        branch.filter(|block| state.is_certified(*block)).count()
            == state.certified_results.iter().filter(|results| **results != 0).count()
    }

    fn has_old_epoch_vote(&self, validator: &Validator) -> bool {
        let mut positions = validator.records.iter().filter_map(|record| record.position);
        positions.any(|(epoch, ..)| epoch != self.tree.get_child_epoch(validator.tip))
    }

    /// Returns every vote of `epoch` within the limits, whether the rules allow it or not.
    fn iter_votes(&self, epoch: u8) -> impl Iterator<Item = Vote> {
        let Parameters { round_count, result_count, .. } = self.parameters;
        self.tree.iter_blocks().flat_map(move |(block, header)| {
            (header.round..round_count).flat_map(move |round| {
                let prevote = Vote::new(epoch, round, VoteKind::Prevote, block);
                let build_precommit = move |result| Vote { kind: VoteKind::Precommit, result, ..prevote };
                std::iter::once(prevote).chain((0..result_count).map(build_precommit))
            })
        })
    }

    fn list_actions(&self, state: &State, validator: &Validator) -> Vec<Action> {
        let mut actions = Vec::new();
        let votes = self.iter_votes(self.tree.get_child_epoch(validator.tip));
        let votes = votes.chain(self.iter_section_prevotes(validator));
        for vote in
            votes.filter(|vote| self.can_vote(state, validator, *vote) && self.is_position_open(state, *vote))
        {
            actions.push(Action::Vote(vote));
            if !self.is_in_answer(validator, vote) {
                actions.push(Action::VoteAndLoseFrame(vote));
            }
        }
        for (block, header) in self.tree.iter_blocks() {
            if header.parent == validator.tip && state.is_certified(block) {
                actions.push(Action::Commit(block));
            }
        }
        if self.parameters.allows_lock_adoption {
            for height in self.tree.get_height(validator.tip) + 1..=self.get_last_height() {
                let get_round = |holder: &Validator| holder.get_record(height).lock.map(|lock| lock.round);
                let is_higher = |from: &usize| get_round(&state.validators[*from]) > get_round(validator);
                actions.extend(
                    (0..HONEST_COUNT).filter(is_higher).map(|from| Action::AdoptLock { from, height }),
                );
            }
        }
        if self.read_vote_log(validator) != validator.records {
            actions.push(Action::Restart);
        }
        actions
    }

    /// Whether an honest validator has yet to pass the position of `vote`, and the search still explores it.
    fn is_position_open(&self, state: &State, vote: Vote) -> bool {
        if !self.has_position(vote) {
            return true;
        }
        let height = self.tree.get_header(vote.block).height;
        let voters = state.validators.iter().filter(|validator| self.tree.get_height(validator.tip) < height);
        let mut positions = voters.map(|validator| validator.get_record(height).position);
        let round_end = Some((vote.epoch, vote.round, VoteKind::Precommit));
        positions.clone().any(|position| position < Some(vote.get_position()))
            && !(self.parameters.is_ordered_by_round && positions.any(|position| position > round_end))
    }

    /// Merges the states that differ only in votes that no other honest validator can still match.
    fn prune_pending_votes(&self, state: &mut State) {
        for index in 0..HONEST_COUNT {
            let mut votes = std::mem::take(&mut state.validators[index].pending_votes);
            votes.retain(|vote| self.is_position_open(state, *vote));
            state.validators[index].pending_votes = votes;
        }
    }
}

impl Model for StreamingModel {
    type State = State;
    /// The index of a validator, and its step.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, validator) in state.validators.iter().enumerate() {
            actions.extend(self.list_actions(state, validator).into_iter().map(|action| (index, action)));
        }
    }

    fn next_state(&self, old_state: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = old_state.clone();
        let old_validator = &old_state.validators[index];
        match action {
            Action::Vote(vote) => self.cast_vote(&mut state, index, vote),
            Action::VoteAndLoseFrame(vote) => {
                self.cast_vote(&mut state, index, vote);
                state.validators[index].records = old_validator.records;
            }
            Action::Commit(block) => self.commit_block(&mut state.validators[index], block),
            Action::AdoptLock { from, height } => {
                let (exported, record) = (
                    old_state.validators[from].get_record(height),
                    state.validators[index].get_record_mut(height),
                );
                record.lock = exported.lock.map(|lock| Lock { is_adopted: true, ..lock });
                record.position = record.position.max(exported.position);
                self.release_orphaned_locks(&mut state.validators[index]);
            }
            Action::Restart => state.validators[index].records = self.read_vote_log(old_validator),
        }
        self.prune_pending_votes(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CHAIN, Self::has_one_chain),
            Property::always(ONE_RESULT, |_, state: &State| {
                state.certified_results.iter().all(|results| results.count_ones() <= 1)
            }),
            Property::always(NO_SECOND_VOTE, |_, state: &State| !state.has_second_vote),
            Property::always(NO_OLD_EPOCH_VOTE, |model: &Self, state: &State| {
                !state.validators.iter().any(|validator| model.has_old_epoch_vote(validator))
            }),
            Property::always(NO_LONG_EMPTY_RUN, |model: &Self, state: &State| {
                !model.has_long_empty_run(state)
            }),
            // Validators that are locked on different outcomes of one execution stall by design.
            Property::always(PROGRESS, |model: &Self, state: &State| {
                model.parameters.result_count > 1
                    || model.has_nondeterministic_derivation()
                    || model.can_commit_all_heights(state)
            }),
            Property::sometimes("the last height commits", |model: &Self, state: &State| {
                state.validators.iter().any(|it| model.tree.get_height(it.tip) == model.get_last_height())
            }),
            Property::sometimes(
                "a quorum precedes the commit of its parent",
                |model: &Self, state: &State| {
                    model.tree.iter_blocks().any(|(block, header)| {
                        state.has_quorum(block, header.round)
                            && header.parent.is_some_and(|parent| !state.is_certified(parent))
                    })
                },
            ),
        ]
    }
}

/// Ignores the order of the validators.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { validators, quorum_rounds, certified_results, has_second_vote } = self;
        let mut validators = validators.each_ref();
        validators.sort_unstable();
        (validators, quorum_rounds, certified_results, has_second_vote).hash(hasher);
    }
}
