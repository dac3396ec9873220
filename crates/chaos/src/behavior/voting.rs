//! Voters that equivocate, show their votes selectively, or replay the votes of others.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jonquil_engine::Message;
use jonquil_types::{
    Ballot, BlockId, Decision, Hash, Height, MonotonicTime, Proposal, Round, SignedVote, ValidatorIndex, Vote,
};
use rand::RngExt;

use super::forging::RETAINED_HEIGHT_COUNT;
use super::{Behavior, ByzantineEngine, Outgoing};

/// The limit applies per signer. Beyond it the oldest is dropped.
const MAX_RECORDED_VOTES: usize = 64;
/// Up to the default vote timeout, so that the quorum may also complete after the nil precommit.
const MAX_HIDDEN_VOTE_DELAY_MS: u64 = 200;

#[derive(Default)]
pub(super) struct VotingState {
    /// The block that the Byzantine nodes proposed in each round, and when its proposal leaves.
    endorsed_blocks: BTreeMap<(Height, Round), (BlockId, MonotonicTime)>,
    /// A retransmission repeats these, so that a late endorsement is no equivocation.
    sent_prevotes: BTreeMap<(Height, Round), Option<BlockId>>,
    recorded_votes: BTreeMap<ValidatorIndex, VecDeque<SignedVote>>,
    /// Saves a signature for each honest validator that casts the same vote.
    last_mirrored_vote: Option<SignedVote>,
}

fn build_nil_vote(vote: Vote) -> Vote {
    let ballot = match vote.ballot {
        Ballot::Prevote(_) => Ballot::Prevote(None),
        Ballot::Precommit(_) => Ballot::Precommit(None),
    };
    Vote { ballot, ..vote }
}

impl ByzantineEngine {
    /// Makes this validator prevote for a Byzantine node's proposal, whether or not its block is valid.
    pub(super) fn endorse_proposal(&mut self, proposal: Proposal, delay: Duration) {
        let first_height = self.get_next_height() - RETAINED_HEIGHT_COUNT;
        let endorsed_blocks = &mut self.voting.endorsed_blocks;
        endorsed_blocks.retain(|(height, _), _| *height >= first_height);
        endorsed_blocks
            .insert((proposal.height, proposal.round), (proposal.block_id, self.now.monotonic + delay));
    }

    pub(super) fn redirect_prevote(&mut self, outgoing: &mut Outgoing) {
        let Message::Votes(votes) = &mut outgoing.message else { return };
        for signed in votes.iter_mut().filter(|signed| signed.signer == self.own_index) {
            let Vote { height, round, ballot: Ballot::Prevote(choice) } = signed.vote else { continue };
            let endorsed = self.voting.endorsed_blocks.get(&(height, round));
            if let Some(&(_, sent_at)) = endorsed {
                // An earlier prevote would let validators pull a late proposal.
                outgoing.delay = sent_at - self.now.monotonic;
            }
            let preferred_id = endorsed.map(|(block_id, _)| *block_id).or(choice);
            let first_height = self.get_next_height() - RETAINED_HEIGHT_COUNT;
            self.voting.sent_prevotes.retain(|(height, _), _| *height >= first_height);
            let block_id = *self.voting.sent_prevotes.entry((height, round)).or_insert(preferred_id);
            if choice != block_id {
                self.record_fault();
                *signed = self.sign_vote(Vote { height, round, ballot: Ballot::Prevote(block_id) });
            }
        }
    }

    pub(super) fn observe_vote(&mut self, signed: SignedVote) {
        let recorded = self.voting.recorded_votes.entry(signed.signer).or_default();
        if recorded.len() == MAX_RECORDED_VOTES {
            recorded.pop_front();
        }
        recorded.push_back(signed);
        if self.is_active(Behavior::SplitBrain) {
            // Each honest validator sees the Byzantine nodes agree with it, also on a result that they never computed.
            let cached = self.voting.last_mirrored_vote.filter(|mirrored| mirrored.vote == signed.vote);
            let mirrored = cached.unwrap_or_else(|| self.sign_vote(signed.vote));
            self.voting.last_mirrored_vote = Some(mirrored);
            self.inject_message(Outgoing::new(vec![signed.signer], Message::Votes(vec![mirrored])));
        }
    }

    pub(super) fn rewrite_consensus(&mut self, behavior: Behavior, outgoing: &mut Outgoing) {
        use Behavior::{
            DroppingRelay, EarlyCertificate, HiddenCommit, HiddenQuorum, ReplayedVote, SplitBrain,
            WithheldVotes,
        };
        match (behavior, &mut outgoing.message) {
            (
                SplitBrain | WithheldVotes,
                Message::Votes(_)
                | Message::GroupVotes(_)
                | Message::Certificate(_)
                | Message::RelayCertificate(_),
            )
            | (
                DroppingRelay,
                Message::GroupVotes(_) | Message::Certificate(_) | Message::RelayCertificate(_),
            )
            | (
                HiddenQuorum | HiddenCommit | EarlyCertificate,
                Message::Certificate(_) | Message::RelayCertificate(_),
            ) => self.drop_honest_recipients(outgoing),
            (DroppingRelay, Message::Votes(votes)) if votes.iter().any(|it| it.signer != self.own_index) => {
                self.drop_honest_recipients(outgoing)
            }
            (ReplayedVote, Message::ChallengeAnswer(answer)) if answer.certificate.is_some() => {
                // Conceals a rollback, which the replayed votes reveal after the handshake.
                let oldest_vote = self.voting.recorded_votes.get(&outgoing.to[0]).and_then(VecDeque::front);
                (answer.certificate, answer.votes, answer.proposals) =
                    (None, Vec::from_iter(oldest_vote.copied()), Vec::new());
                self.record_fault();
            }
            (_, Message::Votes(votes)) => match votes[..] {
                [signed] if signed.signer == self.own_index => self.rewrite_vote(behavior, signed, outgoing),
                // An answer to a catch-up request would undo the selective delivery.
                _ if matches!(behavior, HiddenQuorum | HiddenCommit | EarlyCertificate) => {
                    self.drop_honest_recipients(outgoing)
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn rewrite_vote(&mut self, behavior: Behavior, signed: SignedVote, outgoing: &mut Outgoing) {
        let vote = signed.vote;
        match (behavior, vote.ballot) {
            (Behavior::Equivocation, _) => self.send_conflicting_vote(signed, outgoing),
            (Behavior::WrongResult, Ballot::Precommit(Some(decision))) => {
                // The same at every accomplice, so that the false result collects all of their votes.
                let ballot = Ballot::Precommit(Some(Decision { result_hash: Hash::default(), ..decision }));
                outgoing.message = Message::Votes(vec![self.sign_vote(Vote { ballot, ..vote })]);
                self.record_fault();
            }
            (Behavior::HiddenQuorum, Ballot::Prevote(Some(_))) => {
                self.show_vote_to(self.choose_target(vote).as_slice(), vote, outgoing);
                outgoing.delay += Duration::from_millis(self.rng.random_range(0..MAX_HIDDEN_VOTE_DELAY_MS));
            }
            (Behavior::HiddenQuorum, Ballot::Precommit(Some(_))) => self.show_vote_to(&[], vote, outgoing),
            (Behavior::HiddenCommit | Behavior::EarlyCertificate, Ballot::Prevote(Some(_))) => {
                let supporters = self.split_at_quorum().0.to_vec();
                self.show_vote_to(&supporters, vote, outgoing);
            }
            (Behavior::HiddenCommit, Ballot::Precommit(Some(_))) => {
                self.show_vote_to(self.choose_target(vote).as_slice(), vote, outgoing);
            }
            (Behavior::EarlyCertificate, Ballot::Precommit(Some(_))) => self.drop_honest_recipients(outgoing),
            (Behavior::ChildOnlyPrecommit, Ballot::Precommit(Some(_))) if vote.height.0.is_multiple_of(2) => {
                self.show_vote_to(&[], vote, outgoing)
            }
            (Behavior::LateRival | Behavior::OrphanProposal, _) => {
                self.propose_after_vote(behavior, vote);
            }
            _ => {}
        }
    }

    /// All accomplices choose the same honest validator, and a different one in each round.
    fn choose_target(&self, vote: Vote) -> Option<ValidatorIndex> {
        let offset = vote.height.0.wrapping_add(vote.round.0.into()) as usize;
        Some(self.honest_validators[offset.checked_rem(self.honest_validators.len())?])
    }

    /// The honest validators outside `targets` get a nil vote instead.
    fn show_vote_to(&mut self, targets: &[ValidatorIndex], vote: Vote, outgoing: &mut Outgoing) {
        let others = self.take_recipients(outgoing, |peer| !targets.contains(&peer));
        self.queue_message(Outgoing::new(others, Message::Votes(vec![self.sign_vote(build_nil_vote(vote))])));
    }

    /// One half gets the conflicting vote first. Only one validator gets both, and so holds evidence.
    fn send_conflicting_vote(&mut self, signed: SignedVote, outgoing: &mut Outgoing) {
        let decision = self.generate_decision();
        let ballot = match signed.vote.ballot {
            ballot if ballot.get_block_id().is_some() && self.rng.random() => {
                build_nil_vote(signed.vote).ballot
            }
            Ballot::Prevote(_) => Ballot::Prevote(Some(decision.block_id)),
            Ballot::Precommit(_) => Ballot::Precommit(Some(decision)),
        };
        let conflicting = self.sign_vote(Vote { ballot, ..signed.vote });
        let (second_half, witness) = (self.split_in_half().1, self.choose_target(signed.vote));
        let mut to =
            self.take_recipients(outgoing, |peer| second_half.contains(&peer) && Some(peer) != witness);
        to.extend(witness);
        self.inject_message(Outgoing::new(to, Message::Votes(vec![conflicting])));
    }

    /// Sends each honest validator its newest vote and a random older one, and the last proposer its proposal.
    pub(super) fn replay_old_votes(&mut self) {
        for signer in self.honest_validators.clone() {
            let Some(recorded) = self.voting.recorded_votes.get(&signer) else { continue };
            let indexes = [self.rng.random_range(0..recorded.len()), recorded.len() - 1];
            let votes = indexes.map(|index| recorded[index]).to_vec();
            self.inject_message(Outgoing::new(vec![signer], Message::Votes(votes)));
        }
        if let Some(signed) = self.last_proposal {
            self.inject_message(Outgoing::new(vec![signed.signer], super::floods::wrap_proposal(signed)));
        }
    }
}
