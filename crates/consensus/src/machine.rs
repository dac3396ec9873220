//! The round state machine of one height: Algorithm 1 of "The latest gossip on BFT consensus"
//! (arXiv 1807.04938), whose line numbers the rules cite. `docs/protocol.md` lists the differences.

use std::collections::{BTreeMap, BTreeSet};

use jonquil_types::{
    Ballot, BlockId, Certificate, Decision, Evidence, Hash, Height, Round, SignedVote, SigningState,
    ValidatorIndex, ValidatorSet, Vote, VoteKind,
};

use crate::FIRST_PLAIN_ROUND;
use crate::tally::{RETAINED_ROUND_COUNT, Tally, TallyEvent};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Propose,
    Prevote,
    Precommit,
}

/// What is known about a block that the validator holds in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockStatus {
    Invalid,
    Valid {
        /// The round in which the block may be a new proposal; `None` if its time is not plausible.
        fresh_round: Option<Round>,
        /// Known once the block is executed.
        result_hash: Option<Hash>,
    },
}

/// Votes and certificates are of this height, and proposals are from the proposer of their round.
#[derive(Clone, Debug)]
pub enum Input {
    /// Enables the rules. Until then the machine only collects votes and reports certificates.
    Start,
    /// Before the start: the parent that is now likely to commit makes this the first round.
    ExpectRound(Round),
    Proposal {
        round: Round,
        block_id: BlockId,
        valid_round: Option<Round>,
    },
    Block(BlockId, BlockStatus),
    /// The validator's own votes come back this way too, once they are durable.
    Vote(SignedVote),
    Certificate(Certificate),
    Timeout(Step, Round),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// The proposer of this round proposes the block of `get_valid_certificate`, or else a new one.
    RoundStarted(Round),
    ScheduleTimeout(Step, Round),
    /// `lock` accompanies a precommit for a block, and must be durable with it.
    CastVote {
        vote: Vote,
        lock: Option<Certificate>,
    },
    /// A prevote certificate for a block, higher than any earlier one.
    ValidBlock(Certificate),
    /// The commit certificate; emitted once.
    Decided(Certificate),
    Equivocation(Evidence),
}

#[derive(Clone, Debug)]
pub struct RoundMachine {
    height: Height,
    fault_tolerance: usize,
    is_started: bool,
    first_round: Round,
    round: Round,
    step: Step,
    lock: Option<(Round, BlockId)>,
    valid_certificate: Option<Certificate>,
    commit_certificate: Option<Certificate>,
    /// The first proposal of the current round and of later rounds, with its `valid_round`.
    proposals: BTreeMap<Round, (BlockId, Option<Round>)>,
    blocks: BTreeMap<BlockId, BlockStatus>,
    /// The value of each round that has a prevote quorum; `None` is nil.
    prevote_quorums: BTreeMap<Round, Option<BlockId>>,
    /// The highest round in which a certificate shows a quorum.
    certified_round: Round,
    tally: Tally,
    /// Timeouts of the current round.
    scheduled_timeouts: BTreeSet<Step>,
    expired_timeouts: BTreeSet<Step>,
}

enum Transition {
    StartRound(Round),
    Prevote(Option<BlockId>),
    Precommit(Option<Decision>),
    ScheduleTimeout(Step),
}

impl RoundMachine {
    pub fn new(height: Height, validators: &ValidatorSet) -> Self {
        Self {
            height,
            fault_tolerance: validators.get_fault_tolerance(),
            is_started: false,
            first_round: Round(0),
            round: Round(0),
            step: Step::Propose,
            lock: None,
            valid_certificate: None,
            commit_certificate: None,
            proposals: BTreeMap::new(),
            blocks: BTreeMap::new(),
            prevote_quorums: BTreeMap::new(),
            certified_round: Round(0),
            tally: Tally::new(validators.get_quorum()),
            scheduled_timeouts: BTreeSet::new(),
            expired_timeouts: BTreeSet::new(),
        }
    }

    /// Precedes `Input::Start`, once the parent is committed. Takes the position and the lock that `signing_state`
    /// records for this height, from an earlier process or from voting while the parent was undecided.
    pub fn resume_voting(&mut self, first_round: Round, signing_state: &SigningState) -> Vec<Output> {
        let position =
            signing_state.iter_votes(self.height).next_back().map(|signed| match signed.vote.ballot {
                Ballot::Prevote(_) => (signed.vote.round, Step::Prevote),
                Ballot::Precommit(_) => (signed.vote.round, Step::Precommit),
            });
        let (round, step) =
            position.filter(|(round, _)| *round >= first_round).unwrap_or((first_round, Step::Propose));
        self.lock = signing_state
            .get_lock(self.height)
            .map(|lock| (lock.certificate.vote.round, lock.decision.block_id));
        self.release_outdated_lock();
        let outputs = self.handle_input(Input::ExpectRound(round));
        (self.first_round, self.step) = (first_round, step);
        outputs
    }

    /// A later quorum for another block proves that the locked one was not decided.
    fn release_outdated_lock(&mut self) {
        if let Some(Certificate { vote, .. }) = &self.valid_certificate {
            self.lock.take_if(|(round, block_id)| {
                *round < vote.round && Some(*block_id) != vote.ballot.get_block_id()
            });
        }
    }

    pub fn handle_input(&mut self, input: Input) -> Vec<Output> {
        let mut outputs = Vec::new();
        match input {
            Input::Start if !self.is_started => {
                self.is_started = true;
                self.announce_round(&mut outputs);
            }
            Input::Proposal { round, block_id, valid_round } if round >= self.round => {
                self.proposals.entry(round).or_insert((block_id, valid_round));
            }
            Input::ExpectRound(round) if !self.is_started => {
                (self.first_round, self.round) = (round, round);
                let events = self.tally.enter_round(round);
                self.record_tally_events(events, &mut outputs);
            }
            Input::Block(block_id, status) => drop(self.blocks.insert(block_id, status)),
            Input::Vote(vote) => {
                let event = self.tally.add_vote(vote);
                self.record_tally_events(event, &mut outputs);
            }
            Input::Certificate(certificate) => self.record_certificate(certificate, &mut outputs),
            Input::Timeout(step, round) if round == self.round => drop(self.expired_timeouts.insert(step)),
            Input::Start | Input::ExpectRound(_) | Input::Proposal { .. } | Input::Timeout(..) => {}
        }
        while let Some(transition) = self.find_transition() {
            self.apply_transition(transition, &mut outputs);
        }
        outputs
    }

    fn find_transition(&self) -> Option<Transition> {
        if !self.is_started {
            return None;
        }
        let is_expired = |step| self.expired_timeouts.contains(&step);
        let can_schedule = |step, kind| {
            !self.scheduled_timeouts.contains(&step) && self.tally.has_quorum_reached(self.round, kind)
        };
        let is_undecided = self.commit_certificate.is_none();
        let later_round =
            self.tally.find_round_reached_by(self.fault_tolerance + 1).max(Some(self.certified_round));
        let prevote_quorum = self.prevote_quorums.get(&self.round).copied();
        let quorum_block = prevote_quorum.flatten().and_then(|id| Some((id, *self.blocks.get(&id)?)));
        let is_executing = matches!(quorum_block, Some((_, BlockStatus::Valid { result_hash: None, .. })));

        Some(match (self.step, quorum_block) {
            // Line 55: at least one honest validator is in a later round.
            _ if is_undecided && later_round > Some(self.round) => Transition::StartRound(later_round?),
            // A prevote quorum stands in for a proposal that was lost or seemed untimely.
            (Step::Propose, Some((block_id, BlockStatus::Valid { .. }))) => {
                Transition::Prevote(Some(block_id))
            }
            // Lines 22 and 28.
            (Step::Propose, _) if let Some(choice) = self.judge_proposal() => Transition::Prevote(choice),
            // Line 57. After a nil quorum no proposal can change the round.
            (Step::Propose, _) if is_expired(Step::Propose) || prevote_quorum == Some(None) => {
                Transition::Prevote(None)
            }
            // Line 36.
            (Step::Prevote, Some((block_id, BlockStatus::Valid { result_hash: Some(result_hash), .. }))) => {
                Transition::Precommit(Some(Decision { block_id, result_hash }))
            }
            // Line 44.
            (Step::Prevote, _) if prevote_quorum == Some(None) => Transition::Precommit(None),
            // Line 61. Execution always ends, so a slow one does not turn the precommit into nil.
            (Step::Prevote, _) if is_expired(Step::Prevote) && !is_executing => Transition::Precommit(None),
            // Line 34.
            (Step::Prevote, _) if can_schedule(Step::Prevote, VoteKind::Prevote) => {
                Transition::ScheduleTimeout(Step::Prevote)
            }
            _ if !is_undecided => return None,
            // A nil prevote quorum proves that nobody locks in this round, so there is nothing to wait for.
            (Step::Precommit, _)
                if prevote_quorum == Some(None) && self.get_round_offset() < FIRST_PLAIN_ROUND =>
            {
                Transition::StartRound(self.round + 1)
            }
            // Line 65.
            _ if is_expired(Step::Precommit) => Transition::StartRound(self.round + 1),
            // Line 47.
            _ if can_schedule(Step::Precommit, VoteKind::Precommit) => {
                Transition::ScheduleTimeout(Step::Precommit)
            }
            _ => return None,
        })
    }

    /// Returns the prevote for the proposal of this round, or `None` while information is missing.
    fn judge_proposal(&self) -> Option<Option<BlockId>> {
        let &(block_id, valid_round) = self.proposals.get(&self.round)?;
        let BlockStatus::Valid { fresh_round, .. } = *self.blocks.get(&block_id)? else { return Some(None) };
        let is_acceptable = match valid_round {
            // Line 23.
            None => fresh_round == Some(self.round) && self.lock.is_none_or(|(_, locked)| locked == block_id),
            // Line 29.
            Some(round)
                if round < self.round && self.prevote_quorums.get(&round) == Some(&Some(block_id)) =>
            {
                self.lock.is_none_or(|(locked_round, locked)| locked_round <= round || locked == block_id)
            }
            Some(_) => return None,
        };
        Some(is_acceptable.then_some(block_id))
    }

    fn apply_transition(&mut self, transition: Transition, outputs: &mut Vec<Output>) {
        let (height, round) = (self.height, self.round);
        let cast_vote = |ballot, lock| Output::CastVote { vote: Vote { height, round, ballot }, lock };
        match transition {
            Transition::StartRound(round) => self.start_round(round, outputs),
            Transition::Prevote(block_id) => {
                self.step = Step::Prevote;
                outputs.push(cast_vote(Ballot::Prevote(block_id), None));
            }
            Transition::Precommit(decision) => {
                self.step = Step::Precommit;
                // Lines 38 and 39.
                self.lock = decision.map(|decision| (round, decision.block_id)).or(self.lock);
                let lock = decision.and_then(|_| self.valid_certificate.clone());
                outputs.push(cast_vote(Ballot::Precommit(decision), lock));
            }
            Transition::ScheduleTimeout(step) => {
                self.scheduled_timeouts.insert(step);
                outputs.push(Output::ScheduleTimeout(step, round));
            }
        }
    }

    /// Lines 11 to 21.
    fn start_round(&mut self, round: Round, outputs: &mut Vec<Output>) {
        (self.round, self.step) = (round, Step::Propose);
        self.scheduled_timeouts.clear();
        self.expired_timeouts.clear();
        self.proposals.retain(|proposal_round, _| *proposal_round >= round);
        let valid_round = self.get_valid_round().unwrap_or(round);
        let oldest_round = valid_round.min(round - RETAINED_ROUND_COUNT);
        self.prevote_quorums.retain(|quorum_round, _| *quorum_round >= oldest_round);
        self.announce_round(outputs);
        let events = self.tally.enter_round(round);
        self.record_tally_events(events, outputs);
    }

    fn announce_round(&self, outputs: &mut Vec<Output>) {
        outputs.push(Output::RoundStarted(self.round));
        if self.step == Step::Propose {
            outputs.push(Output::ScheduleTimeout(Step::Propose, self.round));
        }
    }

    fn record_tally_events(
        &mut self,
        events: impl IntoIterator<Item = TallyEvent>,
        outputs: &mut Vec<Output>,
    ) {
        for event in events {
            match event {
                TallyEvent::Quorum(certificate) => self.record_certificate(certificate, outputs),
                TallyEvent::Equivocation(evidence) => outputs.push(Output::Equivocation(evidence)),
            }
        }
    }

    fn record_certificate(&mut self, certificate: Certificate, outputs: &mut Vec<Output>) {
        let Vote { round, ballot, .. } = certificate.vote;
        if self.commit_certificate.is_some() && round != self.round {
            return;
        }
        self.certified_round = self.certified_round.max(round);
        match ballot {
            Ballot::Prevote(block_id) => {
                self.prevote_quorums.insert(round, block_id);
                // Lines 42 and 43, for a quorum of any round.
                if block_id.is_some() && Some(round) > self.get_valid_round() {
                    self.valid_certificate = Some(certificate.clone());
                    self.release_outdated_lock();
                    outputs.push(Output::ValidBlock(certificate));
                }
            }
            // Line 49.
            Ballot::Precommit(Some(_)) if self.commit_certificate.is_none() => {
                self.commit_certificate = Some(certificate.clone());
                outputs.push(Output::Decided(certificate));
            }
            Ballot::Precommit(_) => {}
        }
    }

    /// Records that the validator no longer holds `block_id`.
    pub fn forget_block(&mut self, block_id: BlockId) {
        self.blocks.remove(&block_id);
    }

    /// Whether `block_id` is proposed, locked, valid or decided, so that its body must be kept.
    pub fn needs_block(&self, block_id: BlockId) -> bool {
        let mut certificates = self.valid_certificate.iter().chain(&self.commit_certificate);
        self.proposals.values().any(|(proposed, _)| *proposed == block_id)
            || self.lock.is_some_and(|(_, locked)| locked == block_id)
            || certificates.any(|certificate| certificate.vote.ballot.get_block_id() == Some(block_id))
    }

    pub fn is_started(&self) -> bool {
        self.is_started
    }

    pub fn get_round(&self) -> Round {
        self.round
    }

    pub fn get_first_round(&self) -> Round {
        self.first_round
    }

    /// Returns the number of failed rounds, on which the proposer and the timeouts depend.
    pub fn get_round_offset(&self) -> Round {
        self.round - self.first_round.0
    }

    pub fn get_step(&self) -> Step {
        self.step
    }

    pub fn get_lock(&self) -> Option<(Round, BlockId)> {
        self.lock
    }

    pub fn get_valid_certificate(&self) -> Option<&Certificate> {
        self.valid_certificate.as_ref()
    }

    pub fn get_valid_round(&self) -> Option<Round> {
        self.valid_certificate.as_ref().map(|certificate| certificate.vote.round)
    }

    pub fn get_commit_certificate(&self) -> Option<&Certificate> {
        self.commit_certificate.as_ref()
    }

    /// Compares `signed` with the counted vote of its signer, without counting it.
    pub fn find_conflict(&self, signed: SignedVote) -> Option<Evidence> {
        self.tally.find_conflict(signed)
    }

    pub fn iter_newest_votes(&self) -> impl Iterator<Item = SignedVote> {
        self.tally.iter_newest_votes()
    }

    /// Returns the number of votes in the current round that are `ballot`.
    pub fn count_ballots(&self, ballot: Ballot) -> usize {
        self.tally.count_ballots(self.round, ballot)
    }

    pub fn find_vote(&self, round: Round, kind: VoteKind, signer: ValidatorIndex) -> Option<SignedVote> {
        self.tally.find_vote(round, kind, signer)
    }

    /// Whether `round` has a prevote quorum for a block or for nil.
    pub fn has_prevote_quorum(&self, round: Round) -> bool {
        self.prevote_quorums.contains_key(&round)
    }

    pub fn has_vote(&self, signer: ValidatorIndex, kind: VoteKind) -> bool {
        self.tally.find_vote(self.round, kind, signer).is_some()
    }

    pub fn iter_prevotes(&self, round: Round) -> impl Iterator<Item = SignedVote> {
        self.tally.iter_votes(round, VoteKind::Prevote)
    }

    pub fn iter_precommits(&self, round: Round) -> impl Iterator<Item = SignedVote> {
        self.tally.iter_votes(round, VoteKind::Precommit)
    }
}
