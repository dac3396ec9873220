//! Fetches an announcement, and its signed proposal, from validators that voted for the block.
//!
//! A pull for a vote asks each holder once, so a vote for a made-up block ID costs one request, to
//! its own signer. A pull for a certified block repeats until it succeeds.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{MonotonicTime, Round, ValidatorIndex};

use crate::environment::Environment;
use crate::{BlockKey, Context, PropagationMessage};

/// A holder takes part in this many pulls for votes. Another vote removes it from its oldest.
const MAX_PULLS_PER_HOLDER: usize = MAX_HEIGHT_WINDOW as usize;
/// The same limit for the pulls of one height.
const MAX_PULLS_PER_HOLDER_AND_HEIGHT: usize = 4;
/// Votes race with forwarded shards, which normally decode within this time.
const PULL_DELAY: Duration = Duration::from_millis(30);
/// Lets other validators vote before the proposer is asked.
const PROPOSER_DELAY: Duration = Duration::from_millis(100);
/// Added to the hedge timeout for the size of the reply.
const TRANSFER_ALLOWANCE: Duration = Duration::from_millis(10);
/// Interval at which a pull with no usable holder looks at reachability again.
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// The timeout grows by its initial value after this many requests, up to `MAX_BACKOFF_FACTOR` times.
const REQUESTS_PER_BACKOFF_STEP: u32 = 4;
const MAX_BACKOFF_FACTOR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PullKey {
    pub block: BlockKey,
    /// The round of the votes; `None` for a certified block, which needs no proposal.
    pub round: Option<Round>,
}

/// What is still missing for a pull.
#[derive(Clone, Copy)]
pub(crate) struct PullTarget {
    /// The signer of the admitted proposal, if there is one.
    pub proposer: Option<ValidatorIndex>,
    pub needs_proposal: bool,
    pub needs_payload: bool,
}

struct Pull {
    /// The number of requests sent to each holder.
    holders: BTreeMap<ValidatorIndex, u32>,
    /// Presumed to be the proposer while the proposal is unknown, because its prevote arrives first.
    first_holder: ValidatorIndex,
    started_at: MonotonicTime,
    outstanding_holder: Option<ValidatorIndex>,
    retry_at: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct Puller {
    pulls: BTreeMap<PullKey, Pull>,
    keys_by_holder: BTreeMap<ValidatorIndex, VecDeque<PullKey>>,
    /// No pull is due before this time.
    pub deadline: Option<MonotonicTime>,
}

impl Puller {
    pub fn add_holder(&mut self, key: PullKey, holder: ValidatorIndex, now: MonotonicTime) {
        let pull = self.pulls.entry(key).or_insert_with(|| Pull {
            holders: BTreeMap::new(),
            first_holder: holder,
            started_at: now,
            outstanding_holder: None,
            retry_at: None,
        });
        if pull.holders.contains_key(&holder) {
            return;
        }
        pull.holders.insert(holder, 0);
        if pull.outstanding_holder.is_none() {
            let delay = if key.round.is_some() { PULL_DELAY } else { Duration::ZERO };
            pull.retry_at = Some(now.max(pull.started_at + delay));
            self.deadline = self.deadline.into_iter().chain(pull.retry_at).min();
        }
        if key.round.is_some() {
            self.limit_holder(holder, key);
        }
    }

    fn limit_holder(&mut self, holder: ValidatorIndex, new_key: PullKey) {
        let keys = self.keys_by_holder.entry(holder).or_default();
        keys.retain(|key| *key != new_key);
        keys.push_back(new_key);
        let has_same_height = |key: &PullKey| key.block.height == new_key.block.height;
        let oldest_index =
            if keys.iter().filter(|key| has_same_height(key)).count() > MAX_PULLS_PER_HOLDER_AND_HEIGHT {
                keys.iter().position(has_same_height)
            } else {
                (keys.len() > MAX_PULLS_PER_HOLDER).then_some(0)
            };
        if let Some(oldest_key) = oldest_index.and_then(|index| keys.remove(index))
            && let Some(pull) = self.pulls.get_mut(&oldest_key)
        {
            pull.holders.remove(&holder);
            if pull.holders.is_empty() {
                self.pulls.remove(&oldest_key);
            }
        }
    }

    fn build_range(block: BlockKey) -> std::ops::RangeInclusive<PullKey> {
        PullKey { block, round: None }..=PullKey { block, round: Some(Round(u32::MAX)) }
    }

    pub fn iter_holders(&self, block: BlockKey) -> impl Iterator<Item = ValidatorIndex> {
        self.pulls.range(Self::build_range(block)).flat_map(|(_, pull)| pull.holders.keys().copied())
    }

    /// Makes the pulls that waited for `from` due. Returns whether `from` was asked for `block`.
    pub fn record_reply(&mut self, block: BlockKey, from: ValidatorIndex, now: MonotonicTime) -> bool {
        let mut was_asked = false;
        for (key, pull) in self.pulls.range_mut(Self::build_range(block)) {
            let request_count = pull.holders.get(&from).copied().unwrap_or(0);
            was_asked |= request_count > 0;
            // Repeated requests keep their timeout, or empty replies would drive a busy loop.
            if pull.outstanding_holder == Some(from) && (key.round.is_some() || request_count == 1) {
                (pull.outstanding_holder, pull.retry_at) = (None, Some(now));
            }
        }
        was_asked
    }

    pub fn retain_pulls(&mut self, keep_pull: impl Fn(PullKey) -> bool) {
        self.pulls.retain(|key, _| keep_pull(*key));
        self.deadline = self.pulls.values().filter_map(|pull| pull.retry_at).min();
    }

    /// Drops the pulls for which `find_target` returns `None`, and sends the requests that are due.
    pub fn send_requests(
        &mut self,
        find_target: impl Fn(PullKey) -> Option<PullTarget>,
        environment: &mut Environment,
        context: &mut Context,
    ) {
        self.pulls.retain(|key, pull| {
            let Some(target) = find_target(*key) else { return false };
            if pull.retry_at.is_some_and(|retry_at| retry_at <= context.now.monotonic) {
                pull.send_request(*key, target, environment, context);
            }
            true
        });
        self.retain_pulls(|_| true);
    }
}

impl Pull {
    fn send_request(
        &mut self,
        key: PullKey,
        target: PullTarget,
        environment: &mut Environment,
        context: &mut Context,
    ) {
        let now = context.now.monotonic;
        let is_certified = key.round.is_none();
        let proposer = target.proposer.or((!is_certified).then_some(self.first_holder));
        let eligible = self.holders.iter().filter(|(_, request_count)| is_certified || **request_count == 0);
        let compute_cost = |(holder, request_count): &(&ValidatorIndex, &u32)| {
            // The distance in index spreads the requesters over equivalent holders.
            let distance = holder.0.wrapping_sub(environment.own_index.0);
            (**request_count, Some(**holder) == proposer, environment.get_round_trip(**holder), distance)
        };
        self.outstanding_holder = None;
        let reachable = eligible.clone().filter(|(holder, _)| context.is_reachable(**holder));
        let Some((&holder, _)) = reachable.min_by_key(compute_cost) else {
            self.retry_at = (eligible.count() > 0).then_some(now + IDLE_INTERVAL);
            return;
        };
        if !is_certified && Some(holder) == proposer && now < self.started_at + PROPOSER_DELAY {
            self.retry_at = Some(self.started_at + PROPOSER_DELAY);
            return;
        }
        let request_count = self.holders.values().fold(0, |sum: u32, count| sum.saturating_add(*count));
        let backoff_factor = (1 + request_count / REQUESTS_PER_BACKOFF_STEP).min(MAX_BACKOFF_FACTOR);
        self.retry_at =
            Some(now + (environment.get_hedge_timeout(holder) + TRANSFER_ALLOWANCE) * backoff_factor);
        self.outstanding_holder = Some(holder);
        self.holders.entry(holder).and_modify(|count| *count = count.saturating_add(1));
        environment.statistics.announcement_pulls += 1;
        let (proposal_round, needs_payload) =
            (key.round.filter(|_| target.needs_proposal), target.needs_payload);
        context.send_message(
            holder,
            PropagationMessage::AnnouncementRequest { key: key.block, proposal_round, needs_payload },
        );
    }
}
