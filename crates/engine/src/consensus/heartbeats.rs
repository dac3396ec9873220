//! Shows that this validator is alive while it sends no votes.
//!
//! A `Status` goes to the own group and to a rotating share of the others, so its frame rate does not depend on the size
//! of the set. An upcoming proposer sends far more frequent heartbeats, which relays spread in a large set.

use std::time::Duration;

use jonquil_consensus::FIRST_PLAIN_ROUND;
use jonquil_types::limits::MAX_GROUP_SIZE;
use jonquil_types::{MonotonicTime, Round, ValidatorIndex};

use super::{Consensus, Parts};
use crate::Message;
use crate::context::Context;
use crate::engine::TICK_INTERVAL;
use crate::peers::RateLimit;

/// Longest silence of a live validator toward its group; well below `ConsensusConfig::silence_timeout`.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(300);
/// Recipients of one `Status` outside the own group. Up to 101 validators, these are all.
const ROTATING_RECIPIENT_COUNT: usize = 76;
/// The same in a large set, where no validator hears all others within `silence_timeout` anyway.
const LARGE_SET_ROTATING_RECIPIENT_COUNT: usize = 40;
/// Longest silence of a live validator whose proposal the others may soon wait for.
const PROPOSER_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(60);
/// A proposer changes its relays with each heartbeat, and a group with relays has at least seven members.
const RELAYED_HEARTBEAT_LIMIT: RateLimit = RateLimit { interval: Duration::from_millis(180), burst: 3 };
/// A height that takes this much longer than the block interval is stuck. Votes then replace no `Status`.
const STUCK_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Heartbeats {
    pub(super) last_vote_at: MonotonicTime,
    last_status_at: MonotonicTime,
    status_count: usize,
    last_proposer_heartbeat_at: MonotonicTime,
    proposer_heartbeat_count: u64,
    /// The validators to which `PROPOSER_HEARTBEAT_INTERVAL` applies.
    awaited_proposers: Vec<ValidatorIndex>,
    is_awaited: bool,
}

impl Heartbeats {
    pub(super) fn get_deadline(&self) -> Option<MonotonicTime> {
        let last_sent_at = self.last_vote_at.max(self.last_proposer_heartbeat_at);
        self.is_awaited.then_some(last_sent_at + PROPOSER_HEARTBEAT_INTERVAL)
    }
}

/// Returns the number of heartbeats after which each peer has received one.
fn compute_rotation_length(is_large_set: bool, context: &Context) -> usize {
    let remote_count = context.get_topology().get_validator_count().saturating_sub(MAX_GROUP_SIZE);
    let recipient_count =
        if is_large_set { LARGE_SET_ROTATING_RECIPIENT_COUNT } else { ROTATING_RECIPIENT_COUNT };
    remote_count.div_ceil(recipient_count).max(1)
}

impl Consensus {
    /// Runs on each tick. A heartbeat would revoke the `Message::CatchingUp` of a node that is shedding.
    pub(super) fn maintain_heartbeats(&mut self, context: &mut Context) {
        let (now, rotation_length) =
            (context.now.monotonic, compute_rotation_length(self.vote_relay.is_large_set(), context));
        let own_group = context.list_group_peers();
        let rotation_delay = (HEARTBEAT_INTERVAL + TICK_INTERVAL) * (rotation_length as u32 - 1);
        let silence_timeout = context.config.consensus.silence_timeout;
        context.peers.expire_silent_peers(silence_timeout, rotation_delay, &own_group, now);

        let is_stuck = now - self.current.started_at > context.block_interval + STUCK_TIMEOUT;
        let Heartbeats { last_vote_at, last_status_at, status_count, .. } = self.heartbeats;
        let last_sent_at = if is_stuck { last_status_at } else { last_status_at.max(last_vote_at) };
        if context.is_shedding || now - last_sent_at < HEARTBEAT_INTERVAL {
            return;
        }
        (self.heartbeats.last_status_at, self.heartbeats.status_count) = (now, status_count + 1);
        if rotation_length == 1 {
            // It reaches every validator, so it also counts as a proposer's heartbeat.
            self.heartbeats.last_proposer_heartbeat_at = now;
        }
        let phase = (status_count + context.get_own_index().to_usize()) % rotation_length;
        let mut to = context.peers.list_all_connected();
        to.retain(|peer| peer.to_usize() % rotation_length == phase || own_group.contains(peer));
        context.send_recovery_message(to, Message::Status(self.get_progress(context)), 0);
    }

    /// Sends the heartbeat of a validator that has a turn in the window, if it is due, and measures those of the others.
    pub(super) fn maintain_proposer_heartbeats(&mut self, Parts { context, pipeline, .. }: &mut Parts) {
        let (now, chain, round_offset) =
            (context.now.monotonic, pipeline.get_chain(), self.get_round_offset());
        let is_proposal_near = self.current.machine.is_started()
            && !context.is_shedding
            && now + HEARTBEAT_INTERVAL >= self.current.parent_arrived_at + context.block_interval
            && round_offset < FIRST_PLAIN_ROUND;
        let schedules = self
            .iter_heights()
            .filter(|_| is_proposal_near)
            .map_while(|it| chain.predict_schedule(it.height, self.get_round()));
        let mut proposers = Vec::from_iter(schedules.map(|schedule| schedule.get_proposer(Round(0))));
        // The upper half may be beyond the windows of its proposers.
        context.peers.monitor_proposers(&proposers[..proposers.len() / 2], now);
        let fallback_offsets = [round_offset, round_offset + 1].into_iter().filter(|_| is_proposal_near);
        proposers.extend(fallback_offsets.map(|offset| chain.get_next_schedule().get_proposer(offset)));
        let heartbeats = &mut self.heartbeats;
        heartbeats.is_awaited = proposers.contains(&context.get_own_index());
        heartbeats.awaited_proposers = proposers;
        if heartbeats.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        heartbeats.last_proposer_heartbeat_at = now;
        heartbeats.proposer_heartbeat_count += 1;
        if !self.vote_relay.is_large_set() {
            return context.send_message(context.peers.list_connected(), Message::ProposerHeartbeat);
        }
        let step_number = heartbeats.proposer_heartbeat_count + u64::from(context.get_own_index().0);
        let is_skipped = chain.get_next_schedule().get_skipped();
        let mut route =
            self.vote_relay.choose_route(step_number, 1, context.peers.get_reachable(), is_skipped);
        let own_group = context.list_group_peers();
        route.relays.retain(|relay| *relay != context.get_own_index() && !own_group.contains(relay));
        route.direct.retain(|peer| !own_group.contains(peer));
        context.send_to_connected([own_group, route.direct].concat(), Message::ProposerHeartbeat);
        context.send_to_connected(route.relays, Message::RelayHeartbeat);
    }

    pub(crate) fn relay_heartbeat(&self, proposer: ValidatorIndex, context: &mut Context) {
        let limiter = &mut context.peers.get_peer_mut(proposer).heartbeat_limiter;
        if self.heartbeats.awaited_proposers.contains(&proposer)
            && limiter.try_acquire(RELAYED_HEARTBEAT_LIMIT, context.now.monotonic)
        {
            context.send_to_connected(context.list_group_peers(), Message::ForwardedHeartbeat(proposer));
        }
    }

    /// The claim is unsigned, so it only defers the nil prevote for `proposer`, at most until the propose timeout.
    pub(crate) fn handle_forwarded_heartbeat(
        &self,
        relay: ValidatorIndex,
        proposer: ValidatorIndex,
        context: &mut Context,
    ) {
        if self.vote_relay.is_large_set()
            && self.heartbeats.awaited_proposers.contains(&proposer)
            && context.is_group_peer(relay)
        {
            context.peers.record_proposer_heartbeat(proposer, context.now.monotonic);
        }
    }
}
