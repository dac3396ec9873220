//! Carries the votes of a validator to a peer without a link to it, through a validator that has both links.
//!
//! Only the member of a group without vote relays needs that. It cannot tell a missing link from a dead peer, so it
//! asks for the votes of each disconnected one, which costs nothing more if there are none.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{MonotonicTime, PeerRateLimit, PeerRateLimiter, SignedVote, ValidatorIndex};

use super::Consensus;
use crate::Message;
use crate::context::Context;

const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A request holds for this long, so that a late renewal loses no vote.
const SUBSCRIPTION_DURATION: Duration = Duration::from_millis(2500);
/// About 500 votes a second for one subscriber, and 1,000 for all.
const FORWARDING_LIMIT: PeerRateLimit = PeerRateLimit {
    peer_bytes_per_second: 500 * size_of::<SignedVote>() as u64,
    total_bytes_per_second: 1000 * size_of::<SignedVote>() as u64,
    burst_duration: Duration::from_millis(250),
};

pub(super) struct VoteForwarding {
    /// The end of each subscription, by signer and subscriber.
    subscriptions: BTreeMap<ValidatorIndex, BTreeMap<ValidatorIndex, MonotonicTime>>,
    limiter: PeerRateLimiter,
    requested_at: MonotonicTime,
    /// For each disconnected validator, the requests that have yielded no vote.
    failure_counts: BTreeMap<ValidatorIndex, usize>,
}

impl Default for VoteForwarding {
    fn default() -> Self {
        let (subscriptions, requested_at, failure_counts) = Default::default();
        Self { subscriptions, limiter: PeerRateLimiter::new(FORWARDING_LIMIT), requested_at, failure_counts }
    }
}

impl VoteForwarding {
    /// Takes a vote that is new to this validator.
    pub(super) fn forward_vote(&mut self, from: ValidatorIndex, signed: SignedVote, context: &mut Context) {
        let (Some(subscribers), now) = (self.subscriptions.get_mut(&signed.signer), context.now.monotonic)
        else {
            return;
        };
        subscribers.retain(|_, ends_at| now < *ends_at);
        let is_served = |peer: &ValidatorIndex| *peer != from && self.limiter.has_quota(*peer, now);
        let to = Vec::from_iter(subscribers.keys().copied().filter(is_served));
        to.iter().for_each(|peer| self.limiter.charge_bytes(*peer, size_of::<SignedVote>(), now));
        context.send_to_connected(to, Message::Votes(vec![signed]));
    }
}

impl Consensus {
    /// Asks the peer with the shortest detour for the votes of each disconnected validator, and the next one after each
    /// interval without any. Runs on each tick.
    pub(super) fn send_forwarding_requests(&mut self, context: &mut Context) {
        let (now, own_index, forwarding) =
            (context.now.monotonic, context.get_own_index(), &mut self.vote_forwarding);
        if now - forwarding.requested_at < REQUEST_INTERVAL
            || !context.is_validator()
            || self.vote_relay.has_relays(own_index)
        {
            return;
        }
        let previous_time = std::mem::replace(&mut forwarding.requested_at, now);
        let previous_counts = std::mem::take(&mut forwarding.failure_counts);
        let mut intermediaries = context.peers.list_connected();
        intermediaries.retain(|peer| context.peers.get_reachable()[peer.to_usize()]);
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for signer in context.get_committee().validators.iter_indexes() {
            if signer == own_index || context.peers.is_connected(signer) || context.is_session_refused(signer)
            {
                continue;
            }
            let is_silent = context.peers.get_last_heard_time(signer) < previous_time;
            let failure_count =
                previous_counts.get(&signer).map_or(0, |count| count + usize::from(is_silent));
            forwarding.failure_counts.insert(signer, failure_count);
            intermediaries.sort_by_key(|peer| (context.link_delays.estimate_detour(signer, *peer), *peer));
            if let Some(rank) = failure_count.checked_rem(intermediaries.len()) {
                requests.entry(intermediaries[rank]).or_default().push(signer);
            }
        }
        for (intermediary, signers) in requests {
            context.send_recovery_message(vec![intermediary], Message::ForwardingRequest(signers), 0);
        }
    }

    pub(crate) fn handle_forwarding_request(
        &mut self,
        from: ValidatorIndex,
        signers: &[ValidatorIndex],
        context: &Context,
    ) {
        let signers = signers
            .iter()
            .take(context.peers.get_member_count())
            .filter(|_| !self.vote_relay.has_relays(from));
        for signer in
            signers.filter(|signer| **signer != from && context.get_peer_table().is_validator(**signer))
        {
            let subscribers = self.vote_forwarding.subscriptions.entry(*signer).or_default();
            subscribers.insert(from, context.now.monotonic + SUBSCRIPTION_DURATION);
        }
    }
}
