//! The votes of one height, in memory that is bounded whatever rounds the voters claim.

use std::collections::BTreeMap;

use jonquil_types::{Ballot, Certificate, Evidence, Round, SignedVote, ValidatorIndex, Vote, VoteKind};

/// Rounds before the current one whose votes are still counted. An older quorum arrives as a certificate.
pub(crate) const RETAINED_ROUND_COUNT: u32 = 16;

type Position = (Round, VoteKind);

#[derive(Clone, Debug, Default)]
struct StepVotes {
    votes: BTreeMap<ValidatorIndex, SignedVote>,
    ballot_counts: BTreeMap<Ballot, usize>,
}

/// What counting one vote revealed.
pub(crate) enum TallyEvent {
    Quorum(Certificate),
    Equivocation(Evidence),
}

#[derive(Clone, Debug)]
pub(crate) struct Tally {
    quorum: usize,
    current_round: Round,
    /// Votes up to the round after `current_round`. An equivocator's first vote counts.
    steps: BTreeMap<Position, StepVotes>,
    /// The newest vote of each validator, in any round.
    newest_votes: BTreeMap<ValidatorIndex, SignedVote>,
    /// The number of `newest_votes` at each position.
    position_counts: BTreeMap<Position, usize>,
}

fn get_position(vote: &Vote) -> Position {
    (vote.round, vote.ballot.get_kind())
}

impl Tally {
    pub(crate) fn new(quorum: usize) -> Self {
        let (steps, newest_votes, position_counts) = Default::default();
        Self { quorum, current_round: Round(0), steps, newest_votes, position_counts }
    }

    pub(crate) fn add_vote(&mut self, signed: SignedVote) -> Option<TallyEvent> {
        self.update_newest_vote(signed);
        let vote = signed.vote;
        if !(self.current_round - RETAINED_ROUND_COUNT..=self.current_round + 1).contains(&vote.round) {
            return None;
        }
        let step = self.steps.entry(get_position(&vote)).or_default();
        if step.votes.contains_key(&signed.signer) {
            return self.find_conflict(signed).map(TallyEvent::Equivocation);
        }
        step.votes.insert(signed.signer, signed);
        let count = step.ballot_counts.entry(vote.ballot).or_default();
        *count += 1;
        (*count == self.quorum).then(|| {
            let matching = step.votes.values().filter(|other| other.vote == vote);
            TallyEvent::Quorum(Certificate {
                vote,
                signatures: matching.map(|it| (it.signer, it.signature)).collect(),
            })
        })
    }

    pub(crate) fn find_vote(
        &self,
        round: Round,
        kind: VoteKind,
        signer: ValidatorIndex,
    ) -> Option<SignedVote> {
        self.steps.get(&(round, kind))?.votes.get(&signer).copied()
    }

    pub(crate) fn find_conflict(&self, second: SignedVote) -> Option<Evidence> {
        let first = self.find_vote(second.vote.round, second.vote.ballot.get_kind(), second.signer)?;
        first.conflicts_with(&second).then_some(Evidence { first, second })
    }

    fn update_newest_vote(&mut self, signed: SignedVote) {
        let position = get_position(&signed.vote);
        let previous = self.newest_votes.get(&signed.signer).map(|newest| get_position(&newest.vote));
        if previous >= Some(position) {
            return;
        }
        if let Some(previous) = previous
            && let Some(count) = self.position_counts.remove(&previous).filter(|count| *count > 1)
        {
            self.position_counts.insert(previous, count - 1);
        }
        *self.position_counts.entry(position).or_default() += 1;
        self.newest_votes.insert(signed.signer, signed);
    }

    /// Moves the counted range, and counts the newest votes that it now covers.
    pub(crate) fn enter_round(&mut self, round: Round) -> Vec<TallyEvent> {
        let counted_until = self.current_round + 1;
        self.current_round = round;
        self.steps.retain(|(step_round, _), _| *step_round >= round - RETAINED_ROUND_COUNT);
        let uncounted: Vec<_> = self.iter_newest_votes().filter(|it| it.vote.round > counted_until).collect();
        uncounted.into_iter().filter_map(|vote| self.add_vote(vote)).collect()
    }

    /// Whether a quorum has voted at this position or a later one. A later vote stands in for an
    /// earlier one, so that validators which skipped a round or restarted cannot strand the others.
    pub(crate) fn has_quorum_reached(&self, round: Round, kind: VoteKind) -> bool {
        self.position_counts.range((round, kind)..).map(|(_, count)| count).sum::<usize>() >= self.quorum
    }

    /// Returns the highest round that at least `validator_count` validators have reached.
    pub(crate) fn find_round_reached_by(&self, validator_count: usize) -> Option<Round> {
        let mut total = 0;
        self.position_counts.iter().rev().find_map(|((round, _), count)| {
            total += count;
            (total >= validator_count).then_some(*round)
        })
    }

    pub(crate) fn count_ballots(&self, round: Round, ballot: Ballot) -> usize {
        let step = self.steps.get(&(round, ballot.get_kind()));
        step.and_then(|step| step.ballot_counts.get(&ballot)).copied().unwrap_or(0)
    }

    pub(crate) fn iter_newest_votes(&self) -> impl Iterator<Item = SignedVote> {
        self.newest_votes.values().copied()
    }

    pub(crate) fn iter_votes(&self, round: Round, kind: VoteKind) -> impl Iterator<Item = SignedVote> {
        self.steps.get(&(round, kind)).into_iter().flat_map(|step| step.votes.values().copied())
    }
}
