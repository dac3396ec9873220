//! Answers repair requests, within a rate limit per requester and the proposer's budget.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{Block, MonotonicTime, PeerRateLimit, Round, ValidatorIndex, encode_value};

use crate::environment::Environment;
use crate::message::split_by_size;
use crate::{Announcement, BlockKey, Context, FragmentReply, FragmentRequest, PropagationMessage};

/// Requests beyond it are dropped.
pub(crate) const SERVING_LIMIT: PeerRateLimit = PeerRateLimit {
    peer_bytes_per_second: 16_000_000,
    total_bytes_per_second: 48_000_000,
    burst_duration: Duration::from_millis(500),
};
/// Charges for the work that a request causes even if its reply is empty.
const REQUEST_COST_BYTES: usize = 2048;
const FRAGMENT_COST_BYTES: usize = 64;
/// The requesters of a small block share this budget, and each share is within `MIN_SHARE_BYTES`.
const MIN_TOTAL_BUDGET_BYTES: usize = 1600 << 10;
const MIN_SHARE_BYTES: RangeInclusive<usize> = 16 << 10..=32 << 10;
/// The proposer's budget doubles with each such interval and with each round.
const BUDGET_DOUBLING_INTERVAL: Duration = Duration::from_millis(200);
/// With this many doublings the budget exceeds what the rate limit allows.
const MAX_BUDGET_DOUBLINGS: u32 = 24;

/// Returns the bytes that the proposer of a block with `body_bytes` at first serves to one requester.
pub(crate) fn compute_budget_share(body_bytes: usize, environment: &Environment) -> usize {
    let count = environment.topology.get_validator_count();
    (MIN_TOTAL_BUDGET_BYTES / count)
        .clamp(*MIN_SHARE_BYTES.start(), *MIN_SHARE_BYTES.end())
        .max(body_bytes / count)
}

/// Charges for a request of `fragment_count` fragments. Returns false if it must be dropped.
pub(crate) fn admit_request(
    requester: ValidatorIndex,
    fragment_count: usize,
    environment: &mut Environment,
    now: MonotonicTime,
) -> bool {
    if !environment.limiter.has_quota(requester, now) {
        environment.statistics.rate_limited_requests += 1;
        return false;
    }
    let cost = REQUEST_COST_BYTES + FRAGMENT_COST_BYTES * fragment_count;
    environment.limiter.charge_bytes(requester, cost, now);
    true
}

/// Returns the result of `read_fragment` and charges for it, or an empty reply if the quota is used up.
pub(crate) fn serve_fragment(
    requester: ValidatorIndex,
    request: FragmentRequest,
    read_fragment: impl FnOnce() -> Option<FragmentReply>,
    environment: &mut Environment,
    context: &mut Context,
) -> FragmentReply {
    let now = context.now.monotonic;
    let Some(reply) = environment.limiter.has_quota(requester, now).then(read_fragment).flatten() else {
        return FragmentReply::new_empty(request.index);
    };
    environment.limiter.charge_bytes(requester, reply.get_size(), now);
    reply
}

/// Returns the number of bytes sent.
pub(crate) fn send_replies(
    requester: ValidatorIndex,
    key: BlockKey,
    has_block: bool,
    replies: Vec<FragmentReply>,
    context: &mut Context,
) -> usize {
    let send_run = |fragments| {
        context.send_message(requester, PropagationMessage::RepairReply { key, has_block, fragments })
    };
    split_by_size(replies, FragmentReply::get_size).into_iter().map(send_run).sum()
}

/// A complete block that peers may fetch.
pub(crate) struct HeldBlock {
    pub block: Arc<Block>,
    pub is_committed: bool,
    /// Set if this validator proposed the block.
    pub budget: Option<ProposerBudget>,
    /// The encoded announcement, built at the first request.
    payload: Option<Vec<u8>>,
}

/// Limits the repair traffic of a proposer to about one more block at first. The limit grows
/// exponentially, so it can delay a block but never withhold it.
pub(crate) struct ProposerBudget {
    round: Round,
    proposed_at: MonotonicTime,
    served_bytes: BTreeMap<ValidatorIndex, usize>,
}

impl ProposerBudget {
    pub fn new(round: Round, proposed_at: MonotonicTime) -> Self {
        Self { round, proposed_at, served_bytes: BTreeMap::new() }
    }

    fn get_remaining_bytes(
        &self,
        requester: ValidatorIndex,
        share_bytes: usize,
        now: MonotonicTime,
    ) -> usize {
        let interval_count = (now - self.proposed_at).as_micros() / BUDGET_DOUBLING_INTERVAL.as_micros();
        let doubling_count = (interval_count + u128::from(self.round.0)).min(MAX_BUDGET_DOUBLINGS.into());
        let budget_bytes = share_bytes.saturating_mul(1 << doubling_count);
        budget_bytes.saturating_sub(self.served_bytes.get(&requester).copied().unwrap_or(0))
    }
}

impl HeldBlock {
    pub fn new(block: Arc<Block>) -> Self {
        Self { block, is_committed: false, budget: None, payload: None }
    }

    pub fn get_payload(&mut self, environment: &Environment, prefix_bits: u32) -> &[u8] {
        self.payload.get_or_insert_with(|| build_payload(&self.block, environment, prefix_bits))
    }

    pub fn serve_repair(
        &mut self,
        requester: ValidatorIndex,
        requests: Vec<FragmentRequest>,
        environment: &mut Environment,
        context: &mut Context,
    ) {
        let share_bytes = compute_budget_share(self.block.get_header().body_bytes as usize, environment);
        let budget = self.budget.as_ref();
        let allowed_bytes = budget.map_or(usize::MAX, |budget| {
            budget.get_remaining_bytes(requester, share_bytes, context.now.monotonic)
        });
        let mut served_bytes = 0;
        let serve_request = |request: FragmentRequest| {
            let transactions =
                self.block.get_fragment(request.index.into()).filter(|_| served_bytes < allowed_bytes);
            let read_fragment = || Some(FragmentReply::from_complete_fragment(request, transactions?));
            let reply = serve_fragment(requester, request, read_fragment, environment, context);
            served_bytes += reply.get_size();
            reply
        };
        let replies = requests.into_iter().map(serve_request).collect();
        let sent_bytes = send_replies(requester, BlockKey::from_block(&self.block), true, replies, context);
        if let Some(budget) = &mut self.budget {
            *budget.served_bytes.entry(requester).or_default() += served_bytes;
            environment.statistics.proposer_bytes += sent_bytes as u64;
        }
    }
}

pub(crate) fn build_payload(block: &Block, environment: &Environment, prefix_bits: u32) -> Vec<u8> {
    let salt = environment.derive_salt(block.get_id());
    encode_value(&Announcement::new(block, &environment.config, prefix_bits, salt))
}
