//! Feeds one schedule to both machines and compares them after every input.
//!
//! Where a deliberate difference lets one machine move first, the other receives the one input that
//! the rule replaces, such as a timeout or the proposal, and must then make the same move. Where the two
//! cast different votes, the schedule ends.

use std::collections::{BTreeSet, VecDeque};

use jonquil_consensus::{FIRST_PLAIN_ROUND, Step};
use jonquil_types::ValidatorSet;
use jonquil_types::VoteKind::{Precommit, Prevote};

use crate::inbox::Inbox;
use crate::machines::{Effect, Jonquil, Malachite};
use crate::schedule::{Block, Event, OWN_INDEX, Proposal, Vote};

/// The rows of "Differences from the paper" in `docs/protocol.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    PrecommitWaitsForExecution,
    QuorumReplacesProposal,
    ValidValueFromAnyRound,
    LaterQuorumReleasesLock,
    LaterVoteCountsTowardTimeout,
    LaterVoteCountsTowardSkip,
    OneThirdSkipsRound,
    OnlyNewestFutureVoteIsKept,
    NilQuorumEndsProposeStep,
    NilQuorumStartsNextRound,
    DecisionNeedsNoProposal,
    CertificateStartsNoTimeout,
    InvalidBlockNeedsNoCertificate,
    NewProposalNeedsNewBlock,
    OnlyFirstProposalIsJudged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Decided,
    /// The machines cast different votes, for a recognized reason.
    Diverged,
}

pub struct Comparison {
    pub jonquil: Jonquil,
    pub malachite: Malachite,
    pub inbox: Inbox,
    pub differences: BTreeSet<Difference>,
    /// The effects before this index are equal.
    matched_count: usize,
    expired_timeouts: BTreeSet<(u32, Step)>,
    /// Votes that arrived more than one round early.
    future_votes: Vec<(u16, Vote)>,
    own_votes: VecDeque<Vote>,
}

/// `Ok(None)` continues the schedule; `Err` describes an unrecognized divergence.
type Verdict = Result<Option<Ending>, String>;

impl Comparison {
    pub fn new(validators: &ValidatorSet) -> Self {
        let validator_count = validators.get_count() as u16;
        Self {
            jonquil: Jonquil::new(validators),
            malachite: Malachite::new(validator_count),
            inbox: Inbox { validator_count, ..Inbox::default() },
            differences: BTreeSet::new(),
            matched_count: 0,
            expired_timeouts: BTreeSet::new(),
            future_votes: Vec::new(),
            own_votes: VecDeque::new(),
        }
    }

    /// Delivers `event`, and then the validator's own votes.
    pub fn compare_event(&mut self, event: &Event) -> Verdict {
        self.deliver_event(event);
        loop {
            if let Some(ending) = self.compare_outputs()? {
                return Ok(Some(ending));
            }
            let Some(vote) = self.own_votes.pop_front() else { return Ok(None) };
            self.deliver_event(&Event::Vote(OWN_INDEX, vote));
        }
    }

    fn get_round(&self) -> u32 {
        self.jonquil.machine.get_round().0
    }

    fn deliver_block(&mut self, block: Block, is_executed: bool) {
        let was_executed = self.inbox.blocks.entry(block).or_default();
        *was_executed |= is_executed;
        self.jonquil.deliver_block(block, *was_executed);
    }

    fn deliver_event(&mut self, event: &Event) {
        let round = self.get_round();
        match *event {
            Event::Proposal { proposal, is_executed } => {
                self.inbox.proposals.push(proposal);
                self.jonquil.deliver_proposal(proposal);
                self.deliver_block(proposal.block, is_executed);
                self.malachite.deliver_proposal(proposal);
            }
            Event::Vote(signer, vote) => {
                let block = *self.inbox.votes.entry((vote.round, vote.kind, signer)).or_insert(vote.block);
                if vote.round > round + 1 {
                    self.future_votes.push((signer, Vote { block, ..vote }));
                }
                // A second vote must not displace a first one that Jonquil did not keep.
                let is_first_kept = !self.future_votes.contains(&(signer, Vote { block, ..vote }));
                self.jonquil.deliver_vote(signer, if is_first_kept { vote } else { Vote { block, ..vote } });
                self.malachite.deliver_vote(signer, vote);
            }
            Event::Certificate(ref signers, vote) => {
                self.inbox.certificates.push(vote);
                self.jonquil.deliver_certificate(signers, vote);
                self.malachite.deliver_certificate(signers, vote);
            }
            Event::FetchValidBlock => self
                .jonquil
                .get_valid_block()
                .into_iter()
                .for_each(|(_, block)| self.deliver_block(block, true)),
            Event::Timeout(selector) => {
                // Both machines must ignore the timeouts of an earlier round.
                for step in [Step::Propose, Step::Prevote, Step::Precommit].into_iter().filter(|_| round > 0)
                {
                    self.jonquil.expire_timeout(round - 1, step);
                    self.malachite.expire_timeout(round - 1, step);
                }
                let scheduled = self.jonquil.record.scheduled_timeouts.range((round, Step::Propose)..);
                let pending: Vec<_> =
                    scheduled.filter(|it| !self.expired_timeouts.contains(it)).copied().collect();
                if let Some(&(round, step)) = pending.get(selector % pending.len().max(1)) {
                    self.expired_timeouts.insert((round, step));
                    self.jonquil.expire_timeout(round, step);
                    self.malachite.expire_timeout(round, step);
                }
            }
        }
    }

    fn get_unmatched_effects(&self) -> (Option<Effect>, Option<Effect>) {
        let get_effect = |effects: &[Effect]| effects.get(self.matched_count).copied();
        (get_effect(&self.jonquil.record.effects), get_effect(&self.malachite.record.effects))
    }

    fn compare_outputs(&mut self) -> Verdict {
        self.repeat_future_votes();
        loop {
            if self.jonquil.record.decision.or(self.malachite.record.decision).is_some() {
                return self.compare_decisions();
            }
            let effects = self.get_unmatched_effects();
            let difference = match effects {
                (None, None) => return self.compare_states().map(|()| None),
                (Some(ours), Some(theirs)) if ours == theirs => {
                    self.matched_count += 1;
                    self.own_votes.extend(if let Effect::Vote(vote) = ours { Some(vote) } else { None });
                    continue;
                }
                (Some(ours), None) => self.advance_malachite(ours),
                (None, Some(theirs)) => self.advance_jonquil(theirs),
                (Some(_), Some(_)) => None,
            };
            match difference.filter(|_| self.get_unmatched_effects() != effects) {
                Some(difference) => drop(self.differences.insert(difference)),
                None => {
                    let difference =
                        self.explain_divergence(effects).ok_or(format!("effects {effects:?}"))?;
                    self.differences.insert(difference);
                    return Ok(Some(Ending::Diverged));
                }
            }
        }
    }

    /// Repeats the early votes that a newer vote of their signer displaced, once their round is near.
    fn repeat_future_votes(&mut self) {
        while let Some(index) =
            self.future_votes.iter().position(|(_, vote)| vote.round <= self.get_round() + 1)
        {
            let (signer, vote) = self.future_votes.remove(index);
            let is_newer = |key: &(_, _, _)| key.2 == signer && (key.0, key.1) > (vote.round, vote.kind);
            if self.inbox.votes.keys().any(is_newer) {
                self.differences.insert(Difference::OnlyNewestFutureVoteIsKept);
                self.jonquil.deliver_vote(signer, vote);
            }
        }
    }

    fn advance_malachite(&mut self, ours: Effect) -> Option<Difference> {
        let (inbox, round) = (&self.inbox, self.malachite.get_round());
        let has_nil_quorum = inbox.has_prevote_quorum(round, None);
        let has_precommitted = matches!(self.malachite.record.effects.last(), Some(Effect::Vote(vote)) if vote.kind == Precommit);
        match ours {
            Effect::StartRound(next) => {
                let threshold = inbox.get_skip_threshold();
                let difference = if inbox.count_signers(|(other, _)| other >= next) >= threshold {
                    match inbox.count_signers(|(other, _)| other == next) {
                        count if count < threshold => Difference::LaterVoteCountsTowardSkip,
                        count if count * 3 == usize::from(inbox.validator_count) => {
                            Difference::OneThirdSkipsRound
                        }
                        _ => return None,
                    }
                } else {
                    let is_shortcut = has_nil_quorum
                        && has_precommitted
                        && next == round + 1
                        && round < FIRST_PLAIN_ROUND.0;
                    is_shortcut.then_some(Difference::NilQuorumStartsNextRound)?
                };
                self.malachite.min_round = next;
                self.malachite.expire_timeout(round, Step::Precommit);
                Some(difference)
            }
            Effect::Vote(Vote { block: Some(block), .. }) if inbox.has_prevote_quorum(round, Some(block)) => {
                let proposal = Proposal { round, block, valid_round: None };
                (!inbox.proposals.contains(&proposal)).then_some(())?;
                self.inbox.proposals.push(proposal);
                self.malachite.deliver_proposal(proposal);
                Some(Difference::QuorumReplacesProposal)
            }
            Effect::Vote(Vote { kind: Prevote, block: None, .. }) => {
                let first = inbox.list_proposals(round).first().copied();
                let is_invalid = first.is_some_and(|it| !it.block.is_valid() && it.valid_round.is_some());
                let difference = is_invalid.then_some(Difference::InvalidBlockNeedsNoCertificate);
                let difference =
                    difference.or(has_nil_quorum.then_some(Difference::NilQuorumEndsProposeStep))?;
                self.malachite.expire_timeout(round, Step::Propose);
                Some(difference)
            }
            Effect::Vote(_) => None,
        }
    }

    fn advance_jonquil(&mut self, theirs: Effect) -> Option<Difference> {
        let Effect::Vote(Vote { round, kind: Precommit, block: Some(block) }) = theirs else { return None };
        (self.inbox.blocks.get(&block) == Some(&false)).then_some(())?;
        self.jonquil.expire_timeout(round, Step::Prevote);
        self.deliver_block(block, true);
        Some(Difference::PrecommitWaitsForExecution)
    }

    fn explain_divergence(&self, (ours, theirs): (Option<Effect>, Option<Effect>)) -> Option<Difference> {
        let Some(Effect::Vote(theirs)) = theirs else { return None };
        let (inbox, round) = (&self.inbox, theirs.round);
        let proposals = inbox.list_proposals(round);
        let ours = match ours {
            Some(Effect::Vote(ours)) if (ours.round, ours.kind) == (round, theirs.kind) => Some(ours.block),
            None => None,
            Some(_) => return None,
        };
        let is_executing = |(block, is_executed): (&Block, &bool)| {
            !is_executed && inbox.has_prevote_quorum(round, Some(*block))
        };
        let is_old_block = |it: &Proposal| it.valid_round.is_none() && u32::from(it.block.round) != round;
        let is_from_rival =
            |it: &Proposal| *it != proposals[0] && theirs.block.is_none_or(|block| block == it.block);
        let is_released = self.malachite.get_lock().is_some_and(|lock| inbox.has_later_rival_quorum(lock));
        match (theirs.kind, ours) {
            (Prevote, Some(Some(block))) if inbox.has_prevote_quorum(round, Some(block)) => {
                Some(Difference::QuorumReplacesProposal)
            }
            (Prevote, Some(Some(block)))
                if theirs.block.is_none() && is_released && inbox.has_proposal(round, block) =>
            {
                Some(Difference::LaterQuorumReleasesLock)
            }
            (Prevote, Some(None)) if proposals.first().is_some_and(is_old_block) => {
                Some(Difference::NewProposalNeedsNewBlock)
            }
            (Prevote, _) if proposals.iter().any(is_from_rival) => {
                Some(Difference::OnlyFirstProposalIsJudged)
            }
            (Precommit, None) if theirs.block.is_none() && inbox.blocks.iter().any(is_executing) => {
                Some(Difference::PrecommitWaitsForExecution)
            }
            _ => None,
        }
    }

    fn compare_decisions(&mut self) -> Verdict {
        if let (Some((round, block)), None) = (self.jonquil.record.decision, self.malachite.record.decision)
            && !self.inbox.has_proposal(round, block)
        {
            self.differences.insert(Difference::DecisionNeedsNoProposal);
            self.malachite.deliver_proposal(Proposal { round, block, valid_round: None });
        }
        let (ours, theirs) = (self.jonquil.record.decision, self.malachite.record.decision);
        if ours == theirs {
            Ok(Some(Ending::Decided))
        } else {
            Err(format!("decisions {ours:?}, {theirs:?}"))
        }
    }

    fn compare_states(&mut self) -> Result<(), String> {
        let (ours, theirs) = (self.jonquil.get_lock(), self.malachite.get_lock());
        if ours != theirs {
            if ours.is_some() || !theirs.is_some_and(|lock| self.inbox.has_later_rival_quorum(lock)) {
                return Err(format!("locks {ours:?}, {theirs:?}"));
            }
            self.differences.insert(Difference::LaterQuorumReleasesLock);
        }
        let (ours, theirs) = (self.jonquil.get_valid_block(), self.malachite.get_valid_block());
        if ours != self.inbox.iter_valid_blocks().max() || ours < theirs {
            return Err(format!("valid values {ours:?}, {theirs:?}"));
        }
        self.differences.extend((ours != theirs).then_some(Difference::ValidValueFromAnyRound));
        let step = self.jonquil.machine.get_step();
        [step, Step::Precommit].into_iter().try_for_each(|step| self.compare_timeouts(step))
    }

    fn compare_timeouts(&mut self, step: Step) -> Result<(), String> {
        let (inbox, round) = (&self.inbox, self.get_round());
        let position = (round, if step == Step::Prevote { Prevote } else { Precommit });
        let lacks_votes =
            step != Step::Propose && inbox.count_signers(|other| other == position) < inbox.get_quorum();
        let has_later_votes = inbox.count_signers(|other| other >= position) >= inbox.get_quorum();
        let has_certificate = inbox.certificates.iter().any(|vote| (vote.round, vote.kind) == position);
        let records = [&self.jonquil.record, &self.malachite.record];
        self.differences.insert(
            match records.map(|record| record.scheduled_timeouts.contains(&(round, step))) {
                [true, true] | [false, false] => return Ok(()),
                [true, false] if lacks_votes && has_later_votes => Difference::LaterVoteCountsTowardTimeout,
                [false, true] if lacks_votes && has_certificate => Difference::CertificateStartsNoTimeout,
                scheduled => return Err(format!("{step:?} timeouts of round {round}: {scheduled:?}")),
            },
        );
        Ok(())
    }
}
