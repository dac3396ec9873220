//! Carries votes through a few relays per group, instead of from every validator to every other.
//!
//! A frame costs far more than its bytes, and direct votes take two frames per pair and height. A relay collects the
//! votes for its group and forwards them together, at once when they decide something. With many groups, a relay also
//! combines the votes of its group for the other relays. Votes stay individually signed, so a relay can only withhold
//! them. Each relay therefore sends its certificates to backups in other groups.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{
    Ballot, Certificate, Height, MonotonicTime, Round, Signature, SignedVote, Topology, ValidatorIndex, Vote,
    VoteKind,
};

/// Longest wait of a vote that does not complete a quorum. Such votes show who is alive and who holds
/// the block, and enter the next certificates. It exceeds the spread of a healthy step, which so takes one message.
pub(crate) const MAX_VOTE_DELAY: Duration = Duration::from_millis(140);
/// Relays save no frames in a group with at most this many members per relay.
const MIN_MEMBERS_PER_RELAY: usize = 3;
/// Votes of one signer, height and kind that are relayed. Another branch repeats a height in a later round.
const MAX_VOTES_PER_STEP: u8 = 3;
/// Relays that withhold votes multiply the relays by `MAX_RELAY_SET_COUNT` for this many windows. With a third
/// Byzantine, two relays both withhold in one of 9 groups, and six in one of 729.
const EXTRA_RELAY_WINDOWS: u64 = 64;
/// The same in a large set, unless the last extra relays ended within `EXTRA_RELAY_WINDOWS`.
const FIRST_EXTRA_RELAY_WINDOWS: u64 = 8;
const MAX_RELAY_SET_COUNT: usize = 3;
/// The groups to which a relay sends each certificate. With two relays and a third Byzantine, all six paths into a group
/// fail in 3% of the steps.
const BACKED_GROUP_COUNT: usize = 3;
/// Up to this many groups in a small set, the hop that combining adds costs more time than the frames that it saves.
const MAX_UNCOMBINED_GROUP_COUNT: usize = 8;
/// Above this, the set is large: no message goes directly from every validator to every other.
const MAX_SMALL_VALIDATOR_COUNT: usize = 150;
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
        || topology.get_validator_count() > MAX_SMALL_VALIDATOR_COUNT
}

fn compute_step_number(vote: &Vote) -> u64 {
    vote.height.0.wrapping_add(vote.round.0.into()).wrapping_mul(2) + vote.ballot.get_kind() as u64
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
    extra_relays_end_height: Height,
    /// When each validator last reported a failure.
    failure_heights: Vec<Option<Height>>,
    relayed: StepFilter,
    /// Separate from `relayed`, so that another relay's copy cannot stop this one from passing a vote on.
    collected: StepFilter,
    collections: BTreeMap<Vote, Collection>,
    /// The first quorum of signatures for each subject.
    signatures: BTreeMap<Vote, Vec<(ValidatorIndex, Signature)>>,
    certificates: Vec<Certificate>,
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
        let (relayed, collected, collections, signatures, certificates, queue) = Default::default();
        Self {
            failure_heights: vec![None; topology.get_validator_count()],
            extra_relays_end_height: Height(0),
            topology,
            own_index,
            relay_count,
            quorum,
            height_window,
            relayed,
            collected,
            collections,
            signatures,
            certificates,
            queue,
            deadline: None,
        }
    }

    /// Takes a `Message::RelayFailure`. Returns whether it adds relays, which needs more than a third of a group.
    pub(crate) fn record_failure(&mut self, reporter: ValidatorIndex, height: Height) -> bool {
        self.failure_heights[reporter.to_usize()] = Some(height);
        let group = self.topology.get_group(reporter);
        let is_recent = |member: &&ValidatorIndex| {
            self.failure_heights[member.to_usize()] >= Some(height - 2 * self.height_window)
        };
        let is_confirmed = group.iter().filter(is_recent).count() > group.len() / 3;
        if is_confirmed {
            self.failure_heights.fill(None);
            let end_height = self.extra_relays_end_height;
            let is_repeated = end_height > Height(0)
                && (end_height..end_height + EXTRA_RELAY_WINDOWS * self.height_window).contains(&height);
            let window_count = if is_repeated || !self.is_large_set() {
                EXTRA_RELAY_WINDOWS
            } else {
                FIRST_EXTRA_RELAY_WINDOWS
            };
            self.extra_relays_end_height = end_height.max(height + window_count * self.height_window);
        }
        is_confirmed
    }

    pub(crate) fn has_extra_relays(&self, height: Height) -> bool {
        height < self.extra_relays_end_height
    }

    /// Relays differ by height, round and kind.
    pub(crate) fn route_vote(&self, vote: &Vote, reachable: &[bool], is_avoided: &[bool]) -> VoteRoute {
        let set_count = if self.has_extra_relays(vote.height) { MAX_RELAY_SET_COUNT } else { 1 };
        self.choose_route(compute_step_number(vote), set_count, reachable, is_avoided)
    }

    /// Relays rotate with `step_number`, and are spread over the group. Senders that disagree about who is reachable
    /// choose different ones, which costs only time.
    pub(crate) fn choose_route(
        &self,
        step_number: u64,
        set_count: usize,
        reachable: &[bool],
        is_avoided: &[bool],
    ) -> VoteRoute {
        let mut route = VoteRoute::default();
        for group in self.topology.get_groups() {
            let member_count = group.iter().filter(|member| reachable[member.to_usize()]).count();
            if !self.uses_relays(member_count) {
                route.direct.extend(group.iter().filter(|member| **member != self.own_index));
                continue;
            }
            // Between the groups of a large set, extra relays on both sides would multiply the frames by nine.
            let set_count =
                if self.is_large_set() && !group.contains(&self.own_index) { 1 } else { set_count };
            // The first set comes first, so that senders agree on it whether or not they have added the others.
            for slot in 0..self.relay_count * set_count {
                let (set, rank) = (slot / self.relay_count, slot % self.relay_count);
                let start = (step_number % group.len() as u64) as usize
                    + (rank * MAX_RELAY_SET_COUNT + set) * group.len()
                        / (self.relay_count * MAX_RELAY_SET_COUNT);
                let candidates = group.iter().cycle().skip(start).take(group.len());
                let relay = candidates
                    .filter(|member| reachable[member.to_usize()] && !route.relays.contains(member))
                    .min_by_key(|member| is_avoided[member.to_usize()]);
                route.relays.extend(relay.copied());
            }
        }
        route
    }

    /// Returns the recipients of this relay's certificate for `vote`: one member each of both adjacent groups, which
    /// are the likeliest to be near, and of the opposite one. Other `relays` choose other members.
    pub(crate) fn choose_backups(
        &self,
        vote: &Vote,
        relays: &[ValidatorIndex],
        reachable: &[bool],
    ) -> Vec<ValidatorIndex> {
        let (groups, own_group_index) =
            (self.topology.get_groups(), self.topology.get_group_index(self.own_index));
        let mut own_relays =
            relays.iter().filter(|relay| self.topology.is_same_group(**relay, self.own_index));
        let rank = own_relays.position(|relay| *relay == self.own_index).unwrap_or(0);
        if rank >= self.relay_count {
            return Vec::new();
        }
        let offsets: [_; BACKED_GROUP_COUNT] = [1, groups.len() - 1, groups.len() / 2];
        let choose_backup = |(index, offset): (usize, &usize)| {
            let group = &groups[(own_group_index + offset) % groups.len()];
            let is_served = !offset.is_multiple_of(groups.len())
                && !offsets[..index].contains(offset)
                && relays.iter().any(|relay| group.contains(relay));
            let candidates =
                group.iter().filter(|member| reachable[member.to_usize()] && !relays.contains(member));
            let start = (compute_step_number(vote) % group.len() as u64) as usize;
            candidates.cycle().nth(start + rank * BACKED_GROUP_COUNT + index).filter(|_| is_served).copied()
        };
        offsets.iter().enumerate().filter_map(choose_backup).collect()
    }

    fn uses_relays(&self, member_count: usize) -> bool {
        self.relay_count > 0 && member_count > self.relay_count * MIN_MEMBERS_PER_RELAY
    }

    /// Whether the group of `member` has relays while all of it is reachable.
    pub(crate) fn has_relays(&self, member: ValidatorIndex) -> bool {
        self.uses_relays(self.topology.get_group(member).len())
    }

    pub(crate) fn is_large_set(&self) -> bool {
        self.topology.get_validator_count() > MAX_SMALL_VALIDATOR_COUNT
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
            self.signatures.retain(|counted, _| heights.contains(&counted.height));
            self.collections.retain(|counted, _| heights.contains(&counted.height));
        }
        (vote.ballot.get_block_id().is_some() || self.is_large_set()) && heights.contains(&vote.height)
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
        let signatures = self.signatures.entry(vote).or_default();
        let is_beyond_quorum = signatures.len() == self.quorum;
        // A prevote beyond the quorum would cost each member a signature check, and decide nothing.
        if is_beyond_quorum && vote.ballot.get_kind() == VoteKind::Prevote {
            return;
        }
        self.queue.push(signed);
        let mut is_due = self.queue.len() >= validator_count;
        if !is_beyond_quorum {
            signatures.push((signed.signer, signed.signature));
            let count = signatures.len();
            if count == self.quorum && vote.ballot != Ballot::Precommit(None) {
                signatures.sort_unstable_by_key(|(signer, _)| *signer);
                self.certificates.push(Certificate { vote, signatures: signatures.clone() });
            }
            // That many nil votes leave no quorum for a block, and a quorum of differing votes starts a timeout.
            is_due |= count == self.quorum
                || vote.ballot.get_block_id().is_none() && count == validator_count - self.quorum + 1
                || self.is_large_set() && self.count_step_votes(&vote) == self.quorum;
        }
        self.deadline = if is_due { Some(now) } else { self.deadline.or(Some(now + MAX_VOTE_DELAY)) };
    }

    fn count_step_votes(&self, vote: &Vote) -> usize {
        let subjects = self.signatures.range(Vote { ballot: Ballot::Prevote(None), ..*vote }..);
        let same_round = subjects.take_while(|(it, _)| (it.height, it.round) == (vote.height, vote.round));
        same_round
            .filter(|(it, _)| it.ballot.get_kind() == vote.ballot.get_kind())
            .map(|(_, it)| it.len())
            .sum()
    }

    /// Returns a certificate that the relayed votes have completed.
    pub(crate) fn pop_certificate(&mut self) -> Option<Certificate> {
        self.certificates.pop()
    }

    pub(crate) fn get_deadline(&self) -> Option<MonotonicTime> {
        self.collections.values().filter_map(|collection| collection.deadline).chain(self.deadline).min()
    }

    /// Returns the votes for the own group, once they are due.
    pub(crate) fn take_due_votes(&mut self, now: MonotonicTime) -> Option<Vec<SignedVote>> {
        self.deadline.take_if(|deadline| *deadline <= now)?;
        Some(std::mem::take(&mut self.queue))
    }
}

#[cfg(test)]
mod tests;
