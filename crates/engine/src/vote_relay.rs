//! Carries the votes of the common case through a few relays per group, instead of from every
//! validator to every other.
//!
//! A frame costs far more than its bytes, and direct votes take two frames per pair and height. A
//! relay collects the votes for its group and forwards them together, at once when they form a
//! quorum. In a large set, a relay also combines the votes of its group for the other relays. Votes stay individually signed, so a relay can only withhold them; the engine then falls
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
/// third Byzantine, two relays both lie in one of 9 groups, and six in one of 729.
const EXTRA_RELAY_WINDOWS: u64 = 64;
const MAX_RELAY_SET_COUNT: usize = 3;
/// Up to this many groups and validators, the hop that combining adds costs more time than the frames that it saves.
const MAX_UNCOMBINED_GROUP_COUNT: usize = 8;
const MAX_UNCOMBINED_VALIDATOR_COUNT: usize = 150;
/// Longest wait for the votes of two thirds of the own group.
const MAX_COLLECTION_DELAY: Duration = Duration::from_millis(25);
/// The later votes of a group share a message for this long per receiving group, doubling with each message.
const LATE_VOTE_DELAY_PER_GROUP: Duration = Duration::from_micros(400);

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct VoteRoute {
    pub(crate) direct: Vec<ValidatorIndex>,
    /// May include this validator.
    pub(crate) relays: Vec<ValidatorIndex>,
}

/// The newest round and the number of the accepted votes.
type SignerRecord = (Option<Round>, u8);

/// Holds a record per step and signer.
#[derive(Default)]
struct StepFilter(BTreeMap<(Height, VoteKind), Vec<SignerRecord>>);

/// The votes of the own group for one subject.
#[derive(Default)]
struct Collection {
    vote_count: usize,
    sent_message_count: u32,
    queue: Vec<SignedVote>,
    deadline: Option<MonotonicTime>,
}

/// Whether a validator sends its votes only to the relays of its own group, if that has any.
pub fn combines_votes(topology: &Topology) -> bool {
    topology.get_groups().len() > MAX_UNCOMBINED_GROUP_COUNT
        || topology.get_validator_count() > MAX_UNCOMBINED_VALIDATOR_COUNT
}

impl StepFilter {
    /// Returns whether `signed` is new, and within the limit of its signer.
    fn try_insert(&mut self, signed: &SignedVote, validator_count: usize) -> bool {
        let step = (signed.vote.height, signed.vote.ballot.get_kind());
        let signers = self.0.entry(step).or_insert_with(|| vec![(None, 0); validator_count]);
        let (newest_round, vote_count) = &mut signers[signed.signer.to_usize()];
        let is_new = *newest_round < Some(signed.vote.round) && *vote_count < MAX_VOTES_PER_STEP;
        if is_new {
            (*newest_round, *vote_count) = (Some(signed.vote.round), *vote_count + 1);
        }
        is_new
    }
}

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
    relayed: StepFilter,
    /// Separate from `relayed`, so that another relay's copy cannot stop this one from passing a vote on.
    collected: StepFilter,
    collections: BTreeMap<Vote, Collection>,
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
        let (relayed, collected, collections, vote_counts, queue) = Default::default();
        Self {
            topology,
            own_index,
            relay_count,
            quorum,
            height_window,
            relayed,
            collected,
            collections,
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
    pub(crate) fn route_vote(
        &self,
        vote: &Vote,
        is_common_case: bool,
        reachable: &[bool],
        is_avoided: &[bool],
    ) -> VoteRoute {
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
                let candidates = group.iter().cycle().skip(start).take(group.len());
                let relay = candidates
                    .filter(|member| reachable[member.to_usize()] && !route.relays.contains(member))
                    .min_by_key(|member| is_avoided[member.to_usize()]);
                route.relays.extend(relay.copied());
            }
        }
        route
    }

    pub(crate) fn combines_votes(&self) -> bool {
        combines_votes(&self.topology)
    }

    /// Drops the state of old heights, and returns whether `vote` may be relayed. The limit on the heights bounds
    /// the share of a Byzantine signer.
    fn admit_step(&mut self, vote: &Vote, certified_height: Height) -> bool {
        let heights = certified_height - self.height_window..=certified_height + 2 * self.height_window;
        if self.relayed.0.first_key_value().is_some_and(|((height, _), _)| !heights.contains(height)) {
            self.relayed.0.retain(|(height, _), _| heights.contains(height));
            self.collected.0.retain(|(height, _), _| heights.contains(height));
            self.vote_counts.retain(|counted, _| heights.contains(&counted.height));
            self.collections.retain(|counted, _| heights.contains(&counted.height));
        }
        vote.ballot.get_block_id().is_some() && heights.contains(&vote.height)
    }

    /// Queues for the other relays a vote that a member of the own group sent to this validator.
    pub(crate) fn collect_vote(
        &mut self,
        signed: SignedVote,
        certified_height: Height,
        reachable: &[bool],
        now: MonotonicTime,
    ) {
        if !self.admit_step(&signed.vote, certified_height)
            || !self.collected.try_insert(&signed, self.topology.get_validator_count())
        {
            return;
        }
        let (group, collection) =
            (self.topology.get_group(self.own_index), self.collections.entry(signed.vote).or_default());
        let (threshold, member_count) =
            (group.len() * 2 / 3 + 1, group.iter().filter(|member| reachable[member.to_usize()]).count());
        collection.vote_count += 1;
        collection.queue.push(signed);
        let delay = match collection.vote_count {
            count if count == threshold || count == member_count => Duration::ZERO,
            count if count < threshold && collection.sent_message_count == 0 => MAX_COLLECTION_DELAY,
            _ => {
                let factor =
                    (self.topology.get_groups().len() as u32) << collection.sent_message_count.min(8);
                (LATE_VOTE_DELAY_PER_GROUP * factor).min(MAX_VOTE_DELAY)
            }
        };
        collection.deadline = collection.deadline.into_iter().chain([now + delay]).min();
    }

    /// Returns the due votes of the own group for one subject.
    pub(crate) fn take_due_collection(&mut self, now: MonotonicTime) -> Option<Vec<SignedVote>> {
        self.collections.values_mut().find_map(|collection| {
            collection.deadline.take_if(|deadline| *deadline <= now)?;
            collection.sent_message_count += 1;
            Some(std::mem::take(&mut collection.queue))
        })
    }

    /// Queues for the own group a vote that was sent to this validator as a relay.
    pub(crate) fn enqueue_vote(&mut self, signed: SignedVote, certified_height: Height, now: MonotonicTime) {
        let (vote, validator_count) = (signed.vote, self.topology.get_validator_count());
        if !self.admit_step(&vote, certified_height) || !self.relayed.try_insert(&signed, validator_count) {
            return;
        }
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
        self.collections.values().filter_map(|collection| collection.deadline).chain(self.deadline).min()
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
mod tests;
