//! Decides whom to ask for each unproven fragment, and when.
//!
//! A fragment is repaired in passes. One pass asks the [`Tier`]s in order, one peer at a time, and
//! moves on as soon as a peer answers without the content or its hedge timeout expires. Late replies
//! still count. Passes repeat with a backoff until the fragment is proven.
//!
//! For each fragment the members of a group share one ranking. A member waits for a fetching member of
//! a better rank and never for one of a worse rank. So waits form no cycle, and only the best-ranked
//! member that responds asks another region.
//!
//! Each of those peers may be Byzantine, and promise what it never sends. A small deficit that the group shares is
//! therefore also *escalated*: requested from the proposer and from other groups at once, whatever is outstanding.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{BlockId, MonotonicTime, ValidatorIndex};

use crate::assembly::{Assembly, Stage};
use crate::environment::{Environment, compute_rotation_offset};
use crate::serving::compute_budget_share;
use crate::{Context, FragmentRequest};

/// How long a peer's promise to forward the content suspends the next tier: one distant round trip.
const DEFERRAL_TIMEOUT: Duration = Duration::from_millis(250);
/// Lets the fragment broadcast and the first votes arrive before the proposer is asked.
const PROPOSER_DELAY: Duration = Duration::from_millis(100);
/// The time from the first request to the first escalation, in which late gossip usually arrives. Each further
/// escalation doubles the age of the repair.
pub const ESCALATION_DELAY: Duration = Duration::from_millis(30);
/// A deficit is small if it fits the proposer's budget with transactions of this size.
const TYPICAL_TRANSACTION_BYTES: usize = 256;
/// The nearest other groups of which each escalation asks one member.
const ESCALATION_GROUP_COUNT: usize = 3;
/// Shortest duration of the first pass. It grows with each pass, as the hedge timeouts do.
const PASS_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BACKOFF_FACTOR: u32 = 8;
/// Extends the hedge timeouts per missing transaction: 250 bytes at 500 Mbit/s.
const TRANSFER_TIME_PER_SLOT: Duration = Duration::from_micros(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Tier {
    /// A member of the own group that claims to have the block.
    GroupSource,
    /// A member of the own group, by the fragment's ranking.
    GroupMember,
    /// The fragment's holder, or a validator of another group that claims to have the block.
    Remote,
    Proposer,
}

impl Tier {
    fn get_attempts_per_pass(self) -> usize {
        match self {
            Self::GroupSource => 2,
            Self::GroupMember | Self::Remote => 3,
            Self::Proposer => 1,
        }
    }
}

/// A waiting fragment is planned again at each poll of the mempool.
enum Step {
    Ask { peer: ValidatorIndex, tier: Tier, can_defer: bool },
    Wait,
    EndPass,
}

/// The behaviour of one peer during one reconstruction.
#[derive(Clone, Copy, Default)]
struct PeerRecord {
    claims_block: bool,
    was_asked: bool,
    has_delivered: bool,
    /// Peers are tried in ascending order of this count, so a correct peer is eventually first.
    failure_count: u32,
}

#[derive(Clone, Copy)]
struct Attempt {
    peer: ValidatorIndex,
    tier: Tier,
    can_defer: bool,
    /// `None` once the peer has answered.
    sent_at: Option<MonotonicTime>,
}

#[derive(Default)]
struct FragmentSchedule {
    /// A change of stage changes the request, so it restarts the schedule.
    stage: Stage,
    pass_count: u32,
    pass_started_at: MonotonicTime,
    attempts: Vec<Attempt>,
    /// Set while the last attempt is outstanding.
    hedge_at: Option<MonotonicTime>,
    /// The last attempt was answered, and the next is not yet planned.
    is_due: bool,
    group_deferred_until: Option<MonotonicTime>,
    remote_deferred_until: Option<MonotonicTime>,
}

pub(crate) struct RepairSchedule {
    block_id: BlockId,
    pub proposer: Option<ValidatorIndex>,
    /// A quorum certified the block.
    pub is_required: bool,
    started_at: Option<MonotonicTime>,
    /// The time from `started_at` to the next escalation.
    escalation_age: Duration,
    /// The most slots that were at once missing here and promised by a member of the group, which so lacked them too.
    max_promised_count: u32,
    /// The records are indexed by validator.
    peers: Vec<PeerRecord>,
    fragments: BTreeMap<usize, FragmentSchedule>,
}

/// The reachable validators other than the proposer, by tier.
struct Candidates {
    /// Includes this validator, so that all members compute the same ranking.
    group_members: Vec<ValidatorIndex>,
    group_sources: Vec<ValidatorIndex>,
    remote_sources: Vec<ValidatorIndex>,
}

impl FragmentSchedule {
    fn has_attempts_left(&self, tier: Tier) -> bool {
        self.attempts.iter().filter(|attempt| attempt.tier == tier).count() < tier.get_attempts_per_pass()
    }

    fn has_asked(&self, peer: ValidatorIndex, tier: Tier) -> bool {
        self.attempts.iter().any(|attempt| attempt.peer == peer && attempt.tier == tier)
    }

    /// Returns the best-ranked member if it has answered one request and no member has promised the content. That
    /// request has probably overtaken the announcement.
    fn find_overtaken_member(&self) -> Option<ValidatorIndex> {
        let mut attempts = self.attempts.iter().filter(|attempt| attempt.tier == Tier::GroupMember);
        let first = attempts.next().filter(|first| first.can_defer && first.sent_at.is_none())?;
        (self.group_deferred_until.is_none() && attempts.all(|attempt| attempt.peer != first.peer))
            .then_some(first.peer)
    }

    /// Whether the group lacks the content too, so that the cause is not this validator's gossip lag.
    fn is_shared_miss(&self) -> bool {
        self.attempts.len() >= 2 + usize::from(self.hedge_at.is_some())
            // A small group has no two other members to ask.
            || self.attempts.iter().any(|attempt| attempt.tier == Tier::Remote)
            || self.remote_deferred_until.is_some()
            || self.pass_count > 0
    }

    fn get_backoff_factor(&self) -> u32 {
        (self.pass_count + 1).min(MAX_BACKOFF_FACTOR)
    }

    fn restart_after_backoff(&mut self, now: MonotonicTime) {
        let backoff_factor = self.get_backoff_factor();
        if now >= self.pass_started_at + PASS_INTERVAL * backoff_factor {
            *self = Self {
                stage: self.stage,
                pass_count: backoff_factor,
                pass_started_at: now,
                ..Self::default()
            };
        }
    }
}

impl RepairSchedule {
    pub fn new(block_id: BlockId, validator_count: usize) -> Self {
        let peers = vec![PeerRecord::default(); validator_count];
        Self {
            block_id,
            proposer: None,
            is_required: false,
            started_at: None,
            escalation_age: ESCALATION_DELAY,
            max_promised_count: 0,
            peers,
            fragments: BTreeMap::new(),
        }
    }

    pub fn add_source(&mut self, peer: ValidatorIndex) {
        self.peers[peer.to_usize()].claims_block = true;
    }

    pub fn was_asked(&self, peer: ValidatorIndex) -> bool {
        self.peers[peer.to_usize()].was_asked
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.fragments.values().filter_map(|fragment| fragment.hedge_at).min()
    }

    /// Whether the unproven fragment at `index` needs a new request now.
    pub fn is_due(&self, index: usize, assembly: &Assembly, now: MonotonicTime) -> bool {
        self.fragments.get(&index).is_none_or(|fragment| {
            fragment.is_due
                || fragment.hedge_at.is_some_and(|hedge_at| hedge_at <= now)
                || assembly.get_deficit(index).is_some_and(|(stage, _)| stage != fragment.stage)
        })
    }

    pub fn record_delivery(&mut self, peer: ValidatorIndex) {
        self.peers[peer.to_usize()].has_delivered = true;
    }

    pub fn record_failure(&mut self, peer: ValidatorIndex) {
        let record = &mut self.peers[peer.to_usize()];
        record.failure_count = record.failure_count.saturating_add(1);
    }

    /// Closes the attempt at `peer` after its reply was applied to `assembly`. Returns the round trip
    /// if this is the first answer to the attempt.
    pub fn record_answer(
        &mut self,
        peer: ValidatorIndex,
        index: usize,
        is_deferred: bool,
        assembly: &Assembly,
        now: MonotonicTime,
    ) -> Option<Duration> {
        let fragment = self.fragments.get_mut(&index)?;
        let is_open = |attempt: &Attempt| attempt.peer == peer && attempt.sent_at.is_some();
        let position = fragment.attempts.iter().position(is_open)?;
        if position + 1 == fragment.attempts.len() {
            (fragment.hedge_at, fragment.is_due) = (None, true);
        }
        let attempt = &mut fragment.attempts[position];
        let round_trip = attempt.sent_at.take().map(|sent_at| now - sent_at);
        let deferred_until = (is_deferred && attempt.can_defer).then_some(now + DEFERRAL_TIMEOUT);
        if attempt.tier == Tier::GroupMember {
            fragment.group_deferred_until = fragment.group_deferred_until.or(deferred_until);
        } else {
            fragment.remote_deferred_until = fragment.remote_deferred_until.or(deferred_until);
            if assembly.get_deficit(index).is_some_and(|(stage, _)| stage == fragment.stage) {
                self.record_failure(peer);
            }
        }
        round_trip
    }

    /// Returns the requests to send now for the fragments at `indexes`, by peer.
    pub fn plan_requests(
        &mut self,
        indexes: &[usize],
        assembly: &Assembly,
        environment: &mut Environment,
        context: &Context,
    ) -> BTreeMap<ValidatorIndex, Vec<FragmentRequest>> {
        let now = context.now.monotonic;
        let started_at = *self.started_at.get_or_insert(now);
        self.fragments.retain(|index, fragment| {
            assembly.get_deficit(*index).is_some_and(|(stage, _)| stage == fragment.stage)
        });
        let candidates = self.list_candidates(environment, context);
        let transfer_time = TRANSFER_TIME_PER_SLOT * assembly.count_missing_slots();
        let mut requests: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for &index in indexes {
            let Some((stage, slot_mask)) = assembly.get_deficit(index) else { continue };
            let start_schedule = || FragmentSchedule { stage, pass_started_at: now, ..Default::default() };
            let mut fragment = self.fragments.remove(&index).unwrap_or_else(start_schedule);
            fragment.is_due = false;
            let has_expired = fragment.hedge_at.take_if(|hedge_at| *hedge_at <= now).is_some();
            if let Some(attempt) = fragment.attempts.last().filter(|_| has_expired) {
                self.record_failure(attempt.peer);
                environment.statistics.repair_timeouts += 1;
            }
            match self.choose_step(index, &fragment, &candidates, environment, context) {
                Step::Ask { peer, tier, can_defer } => {
                    let timeout = environment.get_hedge_timeout(peer) + transfer_time;
                    fragment.hedge_at = Some(now + timeout * fragment.get_backoff_factor());
                    fragment.attempts.push(Attempt { peer, tier, can_defer, sent_at: Some(now) });
                    self.peers[peer.to_usize()].was_asked = true;
                    // False short IDs would otherwise cost another round trip between regions.
                    let needs_ids =
                        matches!((stage, tier), (Stage::AwaitingIds, _) | (Stage::Guessing, Tier::Remote));
                    let request = FragmentRequest { index: index as u16, slot_mask, needs_ids, can_defer };
                    requests.entry(peer).or_default().push(request);
                }
                Step::Wait => {}
                Step::EndPass => fragment.restart_after_backoff(now),
            }
            self.fragments.insert(index, fragment);
        }
        self.escalate_requests(now - started_at, &mut requests, assembly, environment, context);
        requests
    }

    fn escalate_requests(
        &mut self,
        age: Duration,
        requests: &mut BTreeMap<ValidatorIndex, Vec<FragmentRequest>>,
        assembly: &Assembly,
        environment: &mut Environment,
        context: &Context,
    ) {
        let promised = self.fragments.iter().filter(|(_, fragment)| fragment.group_deferred_until.is_some());
        let promised_count =
            promised.filter_map(|(index, _)| Some(assembly.get_deficit(*index)?.1.count_ones())).sum();
        self.max_promised_count = self.max_promised_count.max(promised_count);
        if age < self.escalation_age {
            return;
        }
        let first_count = if self.escalation_age == ESCALATION_DELAY { self.max_promised_count } else { 0 };
        if assembly.count_missing_slots().max(first_count) as usize * TYPICAL_TRANSACTION_BYTES
            > compute_budget_share(0, environment)
        {
            // The holders get a whole round trip, or the part from the farthest one would always be escalated.
            self.escalation_age = age + DEFERRAL_TIMEOUT;
        } else if self.fragments.values().any(FragmentSchedule::is_shared_miss) {
            self.escalation_age = 2 * age;
            environment.statistics.repair_escalations += 1;
            for peer in self.list_escalation_peers(environment, context) {
                self.peers[peer.to_usize()].was_asked = true;
                // A second request would cancel the promise of the peer.
                let is_new = |fragment: &FragmentSchedule| fragment.attempts.iter().all(|it| it.peer != peer);
                for (&index, _) in self.fragments.iter().filter(|(_, fragment)| is_new(fragment)) {
                    let Some((stage, slot_mask)) = assembly.get_deficit(index) else { continue };
                    let (index, needs_ids) = (index as u16, stage == Stage::AwaitingIds);
                    let request = FragmentRequest { index, slot_mask, needs_ids, can_defer: false };
                    requests.entry(peer).or_default().push(request);
                }
            }
        }
    }

    fn list_escalation_peers(&self, environment: &Environment, context: &Context) -> Vec<ValidatorIndex> {
        let offset = compute_rotation_offset(self.block_id, environment.own_index.to_usize());
        let choose_member = |group: &Vec<ValidatorIndex>| {
            let members = group.iter().copied().cycle().skip(offset % group.len()).take(group.len());
            members.filter(|peer| Some(*peer) != self.proposer && context.is_reachable(*peer)).min_by_key(
                |peer| {
                    let record = self.peers[peer.to_usize()];
                    (record.was_asked, !record.claims_block)
                },
            )
        };
        let groups = environment.topology.get_groups().iter();
        let mut peers: Vec<_> =
            groups.filter(|group| !environment.is_group_member(group[0])).filter_map(choose_member).collect();
        peers.sort_by_key(|peer| environment.get_round_trip(*peer));
        peers.truncate(ESCALATION_GROUP_COUNT);
        let is_usable = |peer: &ValidatorIndex| environment.is_peer(*peer) && context.is_reachable(*peer);
        peers.extend(self.proposer.filter(|peer| is_usable(peer) && !self.was_asked(*peer)));
        peers
    }

    fn list_candidates(&self, environment: &Environment, context: &Context) -> Candidates {
        let is_eligible = |peer: &ValidatorIndex| Some(*peer) != self.proposer && context.is_reachable(*peer);
        let sources = environment.iter_validators().filter(|peer| self.peers[peer.to_usize()].claims_block);
        let (group_sources, remote_sources) =
            sources.filter(is_eligible).partition(|peer| environment.is_group_member(*peer));
        let group = environment.topology.get_group(environment.own_index);
        Candidates {
            group_members: group.iter().copied().filter(is_eligible).collect(),
            group_sources,
            remote_sources,
        }
    }

    fn choose_step(
        &self,
        index: usize,
        fragment: &FragmentSchedule,
        candidates: &Candidates,
        environment: &Environment,
        context: &Context,
    ) -> Step {
        let peer_step = self.choose_peer_step(index, fragment, candidates, environment, context);
        let is_usable = |peer: &ValidatorIndex| {
            environment.is_peer(*peer)
                && context.is_reachable(*peer)
                && fragment.has_attempts_left(Tier::Proposer)
        };
        match (peer_step, self.proposer.filter(is_usable)) {
            (Some(step), _) => step,
            _ if fragment.hedge_at.is_some() => Step::Wait,
            (None, Some(peer)) => Step::Ask { peer, tier: Tier::Proposer, can_defer: false },
            (None, None) => Step::EndPass,
        }
    }

    /// Returns `None` once the tiers before the proposer are exhausted.
    fn choose_peer_step(
        &self,
        index: usize,
        fragment: &FragmentSchedule,
        candidates: &Candidates,
        environment: &Environment,
        context: &Context,
    ) -> Option<Step> {
        let is_in_future =
            |time: Option<MonotonicTime>| time.is_some_and(|time| context.now.monotonic < time);
        let outstanding_tier = fragment.hedge_at.and(fragment.attempts.last()).map(|attempt| attempt.tier);
        if matches!(outstanding_tier, Some(Tier::GroupSource | Tier::GroupMember)) {
            return Some(Step::Wait);
        }
        // A new source in the group answers sooner than an outstanding remote request.
        let group_sources = candidates.group_sources.iter().copied();
        if let Some(peer) = self.choose_source(index, fragment, Tier::GroupSource, group_sources, environment)
        {
            return Some(Step::Ask { peer, tier: Tier::GroupSource, can_defer: false });
        }
        if outstanding_tier.is_some() {
            return Some(Step::Wait);
        }
        let holder = self
            .proposer
            .and_then(|proposer| environment.find_fragment_holder(self.block_id, proposer, index, context));
        if let Some((peer, has_better_rank)) =
            self.choose_member(index, fragment, holder, candidates, environment)
        {
            let can_defer = has_better_rank && fragment.group_deferred_until.is_none();
            return Some(Step::Ask { peer, tier: Tier::GroupMember, can_defer });
        }
        if let Some(peer) = fragment.find_overtaken_member() {
            return Some(Step::Ask { peer, tier: Tier::GroupMember, can_defer: true });
        }
        if is_in_future(fragment.group_deferred_until) {
            return Some(Step::Wait);
        }
        let remote_holder = holder.filter(|holder| !environment.is_group_member(*holder));
        let remote_sources = candidates.remote_sources.iter().copied().chain(remote_holder);
        if let Some(peer) = self.choose_source(index, fragment, Tier::Remote, remote_sources, environment) {
            return Some(Step::Ask {
                peer,
                tier: Tier::Remote,
                can_defer: fragment.remote_deferred_until.is_none(),
            });
        }
        (is_in_future(fragment.remote_deferred_until)
            || is_in_future(self.started_at.map(|time| time + PROPOSER_DELAY)))
        .then_some(Step::Wait)
    }

    /// Chooses among the most reliable and nearest `sources`, spread by fragment and by requester.
    fn choose_source(
        &self,
        index: usize,
        fragment: &FragmentSchedule,
        tier: Tier,
        sources: impl Iterator<Item = ValidatorIndex> + Clone,
        environment: &Environment,
    ) -> Option<ValidatorIndex> {
        if !fragment.has_attempts_left(tier) {
            return None;
        }
        let compute_cost = |peer: ValidatorIndex| {
            let record = self.peers[peer.to_usize()];
            (record.failure_count, !record.has_delivered, environment.get_round_trip(peer))
        };
        let untried = sources.filter(|peer| !fragment.has_asked(*peer, tier));
        let lowest_cost = untried.clone().map(compute_cost).min()?;
        let mut best = untried.filter(|peer| compute_cost(*peer) == lowest_cost);
        let offset = compute_rotation_offset(self.block_id, index) + environment.own_index.to_usize();
        best.nth(offset % best.clone().count())
    }

    /// Returns the next member in the fragment's ranking, and whether it ranks before this validator.
    /// A holder in the group ranks first, because the broadcast delivers the fragment to it.
    fn choose_member(
        &self,
        index: usize,
        fragment: &FragmentSchedule,
        holder: Option<ValidatorIndex>,
        candidates: &Candidates,
        environment: &Environment,
    ) -> Option<(ValidatorIndex, bool)> {
        let members = &candidates.group_members;
        if members.is_empty() || !fragment.has_attempts_left(Tier::GroupMember) {
            return None;
        }
        let holder_position = members.iter().position(|member| Some(*member) == holder);
        let start = holder_position.unwrap_or(compute_rotation_offset(self.block_id, index) % members.len());
        let mut has_better_rank = true;
        for &member in members[start..].iter().chain(&members[..start]) {
            if member == environment.own_index {
                has_better_rank = false;
            } else if self.peers[member.to_usize()].failure_count == 0
                && !fragment.has_asked(member, Tier::GroupMember)
            {
                return Some((member, has_better_rank));
            }
        }
        None
    }
}
