//! Carries the votes of the common case through a few relays per group, instead of from every
//! validator to every other.
//!
//! A frame costs far more than its bytes, and direct votes take two frames per pair and height. A
//! relay collects the votes for its group and forwards them together, at once when they form a
//! quorum. Votes stay individually signed, so a relay can only withhold them; the engine then falls
//! back to direct votes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, Round, SignedVote, Topology, ValidatorIndex, Vote, VoteKind};

/// Longest wait of a vote that does not complete a quorum. Such votes show who is alive and who holds
/// the block, and enter the next certificates. It exceeds the spread of a healthy step, which so takes one message.
const MAX_VOTE_DELAY: Duration = Duration::from_millis(140);
/// Relays save no frames in a group with at most this many members per relay.
const MIN_MEMBERS_PER_RELAY: usize = 3;
/// Votes of one signer, height and kind that are relayed. Another branch repeats a height in a later round.
const MAX_VOTES_PER_STEP: u8 = 3;
/// A failure adds one more set of relays for this many windows, up to `MAX_RELAY_SET_COUNT` sets. With a
/// third lying, two relays both lie in one of 9 groups, and six in one of 729.
const EXTRA_RELAY_WINDOWS: u64 = 64;
const MAX_RELAY_SET_COUNT: usize = 3;

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct VoteRoute {
    pub(crate) direct: Vec<ValidatorIndex>,
    /// May include this validator.
    pub(crate) relays: Vec<ValidatorIndex>,
}

type SignerRecord = (Option<Round>, u8);

pub(crate) struct VoteRelay {
    topology: Arc<Topology>,
    own_index: ValidatorIndex,
    relay_count: usize,
    quorum: usize,
    height_window: u64,
    /// When each extra set of relays ends.
    extra_set_end_heights: [Height; MAX_RELAY_SET_COUNT - 1],
    /// When each validator last reported a failure.
    failure_heights: Vec<Option<Height>>,
    /// The newest round and the number of the relayed votes, by step and signer.
    steps: BTreeMap<(Height, VoteKind), Vec<SignerRecord>>,
    vote_counts: BTreeMap<Vote, usize>,
    queue: Vec<SignedVote>,
    deadline: Option<MonotonicTime>,
}

impl VoteRelay {
    pub(crate) fn new(
        topology: Arc<Topology>,
        own_index: ValidatorIndex,
        relay_count: usize,
        quorum: usize,
        height_window: u64,
    ) -> Self {
        let failure_heights = vec![None; topology.get_validator_count()];
        let (steps, vote_counts, queue) = Default::default();
        Self {
            topology,
            own_index,
            relay_count,
            quorum,
            height_window,
            steps,
            extra_set_end_heights: Default::default(),
            failure_heights,
            vote_counts,
            queue,
            deadline: None,
        }
    }

    /// Notes that no relay has returned the vote of `reporter`. A step that is only slow does not cause this, because
    /// a relay forwards what it has. More than a third of a group add a set of relays.
    pub(crate) fn record_failure(&mut self, reporter: ValidatorIndex, height: Height) {
        self.failure_heights[reporter.to_usize()] = Some(height);
        let group = self.topology.get_group(reporter);
        let is_recent =
            |member: &&ValidatorIndex| self.failure_heights[member.to_usize()] >= Some(height - 2);
        if group.iter().filter(is_recent).count() > group.len() / 3 {
            self.failure_heights.fill(None);
            self.extra_set_end_heights.rotate_left(1);
            self.extra_set_end_heights[MAX_RELAY_SET_COUNT - 2] =
                height + EXTRA_RELAY_WINDOWS * self.height_window;
        }
    }

    /// Relays differ by height and kind, and are spread over the group. Senders that disagree about
    /// who is reachable choose different ones, which costs only time.
    pub(crate) fn route_vote(&self, vote: &Vote, is_common_case: bool, reachable: &[bool]) -> VoteRoute {
        let mut route = VoteRoute::default();
        let set_count = 1 + self.extra_set_end_heights.iter().filter(|end| vote.height < **end).count();
        for group in self.topology.get_groups() {
            let members: Vec<_> = group.iter().filter(|member| reachable[member.to_usize()]).collect();
            if !is_common_case
                || self.relay_count == 0
                || members.len() <= self.relay_count * MIN_MEMBERS_PER_RELAY
            {
                route.direct.extend(group.iter().filter(|member| **member != self.own_index));
                continue;
            }
            let step_number = vote.height.0.wrapping_mul(2) + vote.ballot.get_kind() as u64;
            let slot_count = self.relay_count * MAX_RELAY_SET_COUNT;
            for slot in (0..slot_count).filter(|slot| slot % MAX_RELAY_SET_COUNT < set_count) {
                let start = (step_number % group.len() as u64) as usize + slot * group.len() / slot_count;
                let mut candidates = group.iter().cycle().skip(start).take(group.len());
                let relay =
                    candidates.find(|member| reachable[member.to_usize()] && !route.relays.contains(member));
                route.relays.extend(relay.copied());
            }
        }
        route
    }

    /// Queues a vote that its signer sent to this validator as a relay.
    pub(crate) fn enqueue_vote(&mut self, signed: SignedVote, certified_height: Height, now: MonotonicTime) {
        let (vote, validator_count) = (signed.vote, self.topology.get_validator_count());
        // The limit on the heights bounds the share of a Byzantine signer.
        let heights = certified_height - self.height_window..=certified_height + 2 * self.height_window;
        if vote.ballot.get_block_id().is_none() || !heights.contains(&vote.height) {
            return;
        }
        if self.steps.first_key_value().is_some_and(|((height, _), _)| !heights.contains(height)) {
            self.steps.retain(|(height, _), _| heights.contains(height));
            self.vote_counts.retain(|counted, _| heights.contains(&counted.height));
        }
        let signers = self
            .steps
            .entry((vote.height, vote.ballot.get_kind()))
            .or_insert_with(|| vec![(None, 0); validator_count]);
        let (newest_round, relayed_count) = &mut signers[signed.signer.to_usize()];
        if *newest_round >= Some(vote.round) || *relayed_count == MAX_VOTES_PER_STEP {
            return;
        }
        (*newest_round, *relayed_count) = (Some(vote.round), *relayed_count + 1);
        let count = self.vote_counts.entry(vote).or_default();
        *count += 1;
        // A prevote beyond the quorum would cost each member a signature check, and decide nothing.
        if *count > self.quorum && vote.ballot.get_kind() == VoteKind::Prevote {
            return;
        }
        self.queue.push(signed);
        let is_due = *count == self.quorum || self.queue.len() >= validator_count;
        self.deadline = if is_due { Some(now) } else { self.deadline.or(Some(now + MAX_VOTE_DELAY)) };
    }

    pub(crate) fn get_deadline(&self) -> Option<MonotonicTime> {
        self.deadline
    }

    /// Returns the other members of the group and the votes for them, once those are due.
    pub(crate) fn take_due_votes(
        &mut self,
        now: MonotonicTime,
    ) -> Option<(Vec<ValidatorIndex>, Vec<SignedVote>)> {
        self.deadline.take_if(|deadline| *deadline <= now)?;
        let members = self.topology.get_group(self.own_index).iter().copied();
        Some((members.filter(|member| *member != self.own_index).collect(), std::mem::take(&mut self.queue)))
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::build_genesis;
    use jonquil_types::{Ballot, BlockId, Hash, Signature};

    use super::*;

    const NOW: MonotonicTime = MonotonicTime(0);
    const PREVOTE: Vote =
        Vote { height: Height(5), round: Round(0), ballot: Ballot::Prevote(Some(BlockId([1; 32]))) };

    fn build_relay(validator_count: usize) -> VoteRelay {
        let validators = build_genesis(0, validator_count, Duration::ZERO, Hash::default()).validators;
        VoteRelay::new(Arc::new(Topology::new(&validators)), ValidatorIndex(0), 2, validators.get_quorum(), 2)
    }

    fn enqueue_from(relay: &mut VoteRelay, signer: u16, vote: Vote) {
        let signed = SignedVote { vote, signer: ValidatorIndex(signer), signature: Signature([0; 64]) };
        relay.enqueue_vote(signed, Height(4), NOW);
    }

    #[test]
    fn only_common_votes_for_large_groups_use_reachable_relays() {
        let reachable: Vec<_> = (0..100).map(|index| index != 10 && index < 80).collect();
        let route = build_relay(100).route_vote(&PREVOTE, true, &reachable);
        assert_eq!(route.relays, [11, 22, 35, 47, 60, 72].map(ValidatorIndex));
        assert_eq!(route.direct, Vec::from_iter((75..100).map(ValidatorIndex)));
        assert_eq!(build_relay(100).route_vote(&PREVOTE, false, &reachable).direct.len(), 99);
    }

    #[test]
    fn fallbacks_add_relays_to_the_usual_ones_for_a_while() {
        let (mut relay, reachable) = (build_relay(100), [true; 100]);
        let usual_relays = relay.route_vote(&PREVOTE, true, &reachable).relays;
        (17..33).for_each(|reporter| relay.record_failure(ValidatorIndex(reporter), Height(1)));
        assert_eq!(relay.route_vote(&PREVOTE, true, &reachable).relays, usual_relays);
        for expected_count in [16, 24, 24] {
            (0..9).for_each(|reporter| relay.record_failure(ValidatorIndex(reporter), PREVOTE.height));
            let relays = relay.route_vote(&PREVOTE, true, &reachable).relays;
            assert_eq!(relays.len(), expected_count);
            assert!(usual_relays.iter().all(|usual| relays.contains(usual)));
        }
        let later_vote = Vote { height: PREVOTE.height + EXTRA_RELAY_WINDOWS * 2, ..PREVOTE };
        assert_eq!(relay.route_vote(&later_vote, true, &reachable).relays.len(), 8);
    }

    #[test]
    fn quorum_is_forwarded_at_once_and_other_votes_after_a_delay() {
        let mut relay = build_relay(100);
        (0..66).chain(0..66).for_each(|signer| enqueue_from(&mut relay, signer, PREVOTE));
        enqueue_from(&mut relay, 70, Vote { height: Height(9), ..PREVOTE });
        assert_eq!(relay.take_due_votes(NOW), None);
        enqueue_from(&mut relay, 66, PREVOTE);
        let (members, votes) = relay.take_due_votes(NOW).unwrap();
        assert_eq!((members.len(), votes.len()), (24, 67));
        enqueue_from(&mut relay, 67, PREVOTE);
        assert_eq!(relay.get_deadline(), None);
        enqueue_from(&mut relay, 67, Vote { height: Height(6), ..PREVOTE });
        assert_eq!(relay.get_deadline(), Some(NOW + MAX_VOTE_DELAY));
    }
}
