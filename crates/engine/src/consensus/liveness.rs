//! Supplies what Tendermint assumes of its network: whatever one honest validator has seen, all see.
//!
//! Votes go out once, directly or through relays. Heartbeats advertise progress, a stuck validator repeats its own
//! votes, and one that is behind asks a few peers for their certificates.

use std::time::Duration;

use jonquil_consensus::FIRST_PLAIN_ROUND;
use jonquil_types::{Ballot, Certificate, MonotonicTime, Round, SignedVote, ValidatorIndex, Vote};

use super::{Consensus, Parts};
use crate::context::Context;
use crate::engine::TICK_INTERVAL;
use crate::peers::{Peer, RateLimit};
use crate::pipeline::BlockPipeline;
use crate::verifier::compute_max_batch_length;
use crate::vote_relay::VoteRoute;
use crate::{Message, Progress};

/// Longest silence of a live validator; well below `ConsensusConfig::silence_timeout`.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(300);
/// Longest silence of a live validator whose proposal the others may soon wait for.
const PROPOSER_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(60);
/// A height that takes this much longer than the block interval is stuck.
const STUCK_TIMEOUT: Duration = Duration::from_millis(400);
/// A relayed vote that is followed by no progress for this long is sent again directly. It exceeds the
/// longest round trip, within which a healthy step ends.
const RELAY_TIMEOUT: Duration = Duration::from_millis(250);
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(100);
/// Peers asked at once. Several, since a Byzantine peer can claim to be ahead and then not answer.
const CATCH_UP_PEER_COUNT: usize = 3;
/// About this many validators send a new commit certificate to the next proposer.
const COMMIT_SENDER_COUNT: usize = 8;
/// Honest requests follow `CATCH_UP_INTERVAL` and failed rounds, so their rate does not depend on the block interval.
pub(super) const CERTIFICATE_LIMIT: RateLimit = RateLimit { interval: Duration::from_millis(50), burst: 4 };

#[derive(Default)]
pub(super) struct Liveness {
    last_broadcast_at: MonotonicTime,
    last_rebroadcast_at: MonotonicTime,
    last_proposer_heartbeat_at: MonotonicTime,
    last_request_at: MonotonicTime,
    /// The own progress at the last tick. A node that advanced since then needs no help.
    last_progress: Progress,
    /// Whether `PROPOSER_HEARTBEAT_INTERVAL` applies.
    is_awaited: bool,
}

impl Liveness {
    pub(super) fn get_heartbeat_deadline(&self) -> Option<MonotonicTime> {
        self.is_awaited.then(|| {
            self.last_broadcast_at.max(self.last_proposer_heartbeat_at) + PROPOSER_HEARTBEAT_INTERVAL
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct RelayedVote {
    vote: Vote,
    sent_at: MonotonicTime,
    /// Whether a relay of the own group has forwarded it.
    has_returned: bool,
}

impl Progress {
    fn is_ahead_of(&self, other: &Self) -> bool {
        self.height > other.height
            || self.height == other.height
                && (self.round > other.round || self.valid_round > other.valid_round)
    }
}

/// Validators that withhold their votes from the next proposer could otherwise keep it behind until its
/// round has failed, and so get it suspended. One that has precommitted can already propose.
pub(super) fn send_commit_to_next_proposer(
    certificate: &Certificate,
    Parts { context, pipeline, .. }: &mut Parts,
) {
    let (height, own_index) = (certificate.vote.height, context.get_own_index());
    let Some(schedule) = pipeline.get_chain().predict_schedule(height + 1, certificate.vote.round) else {
        return;
    };
    let proposer = schedule.get_proposer(Round(0));
    let stride = context.get_committee().validators.get_count().div_ceil(COMMIT_SENDER_COUNT) as u64;
    if height.0 % stride == u64::from(own_index.0) % stride
        && proposer != own_index
        && certificate.iter_signers().all(|signer| signer != proposer)
    {
        context.send_to_connected(vec![proposer], Message::Certificate(certificate.clone()));
    }
}

impl Consensus {
    pub(crate) fn get_progress(&self, context: &Context) -> Progress {
        let decided_count =
            self.iter_heights().take_while(|state| state.machine.get_commit_certificate().is_some()).count();
        let height = (self.current.height + decided_count as u64).max(context.get_proven_height() + 1);
        let epoch = context.get_committee().epoch;
        let (machine, state) = (&self.current.machine, self.signer.get_state());
        let is_halted = context.config.is_above_halt_height(height)
            || state.is_rolled_back
            || height <= state.vote_bound
            || self.disk_probe.is_write_overdue();
        let write_duration_ms = self.disk_probe.get_own_duration_ms();
        if height == self.current.height {
            Progress {
                epoch,
                height,
                round: machine.get_round(),
                valid_round: machine.get_valid_round(),
                is_halted,
                write_duration_ms,
            }
        } else {
            Progress { epoch, height, is_halted, write_duration_ms, ..Progress::default() }
        }
    }

    pub(crate) fn estimate_commit_disk_delay(&self) -> Duration {
        self.disk_probe.estimate_commit_delay()
    }

    fn route_vote(
        &self,
        vote: &Vote,
        is_common_case: bool,
        Parts { context, pipeline, .. }: &Parts,
    ) -> VoteRoute {
        // All senders agree on the election, so they can also agree not to use the validators that it skips.
        let is_skipped = pipeline.get_chain().get_next_schedule().get_skipped();
        self.vote_relay.route_vote(vote, is_common_case, context.peers.get_reachable(), is_skipped)
    }

    pub(super) fn send_own_vote(&mut self, signed: SignedVote, parts: &mut Parts) {
        // Any other vote follows a fault, and goes directly.
        let is_common_case = signed.vote.ballot.get_block_id().is_some()
            && (signed.vote.height != self.current.height
                || signed.vote.round == self.current.machine.get_first_round());
        let mut route = self.route_vote(&signed.vote, is_common_case, parts);
        let (now, context) = (parts.context.now.monotonic, &mut *parts.context);
        self.liveness.last_broadcast_at = now;
        let own_group = context.get_topology().get_group(context.get_topology_index());
        let (is_relay, has_group_relay) = (
            route.relays.contains(&context.get_own_index()),
            route.relays.iter().any(|relay| own_group.contains(relay)),
        );
        let has_returned = is_relay || !has_group_relay;
        if has_group_relay && self.vote_relay.combines_votes() {
            route.relays.retain(|relay| own_group.contains(relay));
        }
        if let Some(state) = self.get_height_mut(signed.vote.height) {
            state.relayed_vote = (!route.relays.is_empty()).then_some(RelayedVote {
                vote: signed.vote,
                sent_at: now,
                has_returned,
            });
        }
        route.relays.retain(|relay| *relay != context.get_own_index());
        context.send_message(route.relays, Message::RelayVote(signed));
        context.send_to_connected(route.direct, Message::Votes(vec![signed]));
        if is_relay {
            self.relay_vote(signed, parts);
        }
    }

    /// Takes a vote from its signer.
    pub(super) fn relay_vote(&mut self, signed: SignedVote, parts: &mut Parts) {
        let (context, relay) = (&*parts.context, &mut self.vote_relay);
        let (height, now) = (context.get_certified_height(), context.now.monotonic);
        relay.enqueue_vote(signed, height, now);
        if relay.combines_votes()
            && context.get_topology().is_same_group(signed.signer, context.get_topology_index())
        {
            relay.collect_vote(signed, height, context.peers.get_reachable(), now);
        }
        self.forward_due_votes(parts);
    }

    pub(crate) fn handle_group_votes(
        &mut self,
        from: ValidatorIndex,
        votes: Vec<SignedVote>,
        parts: &mut Parts,
    ) {
        let context = &*parts.context;
        for signed in &votes {
            if context.is_in_epoch(signed.vote.height)
                && context.get_topology().is_same_group(signed.signer, from)
            {
                self.vote_relay.enqueue_vote(*signed, context.get_certified_height(), context.now.monotonic);
            }
        }
        self.forward_due_votes(parts);
        self.handle_votes(from, votes, parts);
    }

    pub(crate) fn forward_due_votes(&mut self, parts: &mut Parts) {
        let now = parts.context.now.monotonic;
        while let Some(votes) = self.vote_relay.take_due_collection(now) {
            let relays = self.route_vote(&votes[0].vote, true, parts).relays;
            parts.context.send_to_connected(relays, Message::GroupVotes(votes));
        }
        if let Some((members, votes)) = self.vote_relay.take_due_votes(now) {
            // Receivers reject a larger batch, and in a small set one `GroupVotes` can exceed that size.
            for batch in votes.chunks(compute_max_batch_length(parts.context.get_committee())) {
                parts.context.send_to_connected(members.clone(), Message::Votes(batch.to_vec()));
            }
        }
    }

    pub(super) fn record_returned_vote(&mut self, from: ValidatorIndex, signed: SignedVote) {
        if let Some(relayed) =
            self.get_height_mut(signed.vote.height).and_then(|state| state.relayed_vote.as_mut())
        {
            relayed.has_returned |= from != signed.signer && relayed.vote == signed.vote;
        }
    }

    pub(crate) fn handle_relay_failure(&mut self, reporter: ValidatorIndex) {
        self.vote_relay.record_failure(reporter, self.current.height);
    }

    /// Returns the time by which `bypass_silent_relays` acts on the newest own vote of the next height. While earlier
    /// heights commit, the relays are not what delays this one.
    pub(super) fn get_relay_deadline(&self) -> Option<MonotonicTime> {
        Some(self.current.relayed_vote?.sent_at.max(self.current.started_at) + RELAY_TIMEOUT + TICK_INTERVAL)
    }

    /// The relays may have withheld this validator's vote from others, or the others' votes from it.
    fn bypass_silent_relays(&mut self, progress: Progress, context: &mut Context) {
        let is_due = self.has_split_proposal()
            || self.get_relay_deadline() <= Some(context.now.monotonic + TICK_INTERVAL);
        let Some(relayed) =
            self.current.relayed_vote.take_if(|it| is_due && it.vote.height == progress.height)
        else {
            return;
        };
        context.metrics.vote_relay_fallbacks += 1;
        self.resend_own_votes(context.peers.list_connected(), context);
        let has_quorum =
            self.current.machine.get_valid_certificate().is_some_and(|it| it.vote == relayed.vote);
        if !relayed.has_returned && !has_quorum && !self.has_split_proposal() {
            self.handle_relay_failure(context.get_own_index());
            context.send_message(context.peers.list_connected(), Message::RelayFailure);
        }
        let peers = context.peers.select_peers(CATCH_UP_PEER_COUNT, |_| true);
        context.send_message(peers, Message::CatchUpRequest(progress));
    }

    pub(crate) fn resend_own_votes(&self, to: Vec<ValidatorIndex>, context: &mut Context) {
        let votes = self.signer.get_released_votes();
        if self.current.machine.is_started() && !votes.is_empty() {
            context.send_message(to, Message::Votes(votes.to_vec()));
        }
    }

    /// Sends the heartbeat of a validator that has a turn in the window, if it is due, and measures those of the others.
    pub(super) fn maintain_proposer_heartbeats(&mut self, Parts { context, pipeline, .. }: &mut Parts) {
        let (now, chain) = (context.now.monotonic, pipeline.get_chain());
        let is_proposal_near = self.current.machine.is_started()
            && !context.is_shedding
            && now + HEARTBEAT_INTERVAL >= self.current.parent_arrived_at + context.block_interval
            && self.get_round_offset() < FIRST_PLAIN_ROUND;
        let schedules = self
            .iter_heights()
            .filter(|_| is_proposal_near)
            .map_while(|it| chain.predict_schedule(it.height, self.get_round()));
        let proposers = Vec::from_iter(schedules.map(|schedule| schedule.get_proposer(Round(0))));
        let is_fallback_proposer = || {
            let offsets = [self.get_round_offset(), self.get_round_offset() + 1];
            offsets
                .map(|offset| chain.get_next_schedule().get_proposer(offset))
                .contains(&context.get_own_index())
        };
        self.liveness.is_awaited =
            proposers.contains(&context.get_own_index()) || is_proposal_near && is_fallback_proposer();
        // The upper half may be beyond the windows of its proposers.
        context.peers.monitor_proposers(&proposers[..proposers.len() / 2], now);
        if self.liveness.get_heartbeat_deadline().is_some_and(|deadline| deadline <= now) {
            self.liveness.last_proposer_heartbeat_at = now;
            context.send_message(context.peers.list_connected(), Message::ProposerHeartbeat);
        }
    }

    /// Runs on each tick. A heartbeat would revoke the `Message::CatchingUp` of a node that `is_shedding`.
    pub(crate) fn maintain_liveness(&mut self, is_shedding: bool, context: &mut Context) {
        self.disk_probe.handle_tick(&mut self.signer, context);
        let (now, progress) = (context.now.monotonic, self.get_progress(context));
        let is_stuck = now - self.current.started_at > context.block_interval + STUCK_TIMEOUT;
        let is_rebroadcast_due = is_stuck && now - self.liveness.last_rebroadcast_at >= HEARTBEAT_INTERVAL;
        if is_rebroadcast_due {
            self.liveness.last_rebroadcast_at = now;
            self.resend_own_votes(context.peers.list_connected(), context);
        }
        let is_heartbeat_due =
            is_rebroadcast_due || now - self.liveness.last_broadcast_at >= HEARTBEAT_INTERVAL;
        if is_heartbeat_due && !is_shedding {
            self.liveness.last_broadcast_at = now;
            context.send_message(context.peers.list_all_connected(), Message::Status(progress));
        }
        self.bypass_silent_relays(progress, context);
        let has_advanced = std::mem::replace(&mut self.liveness.last_progress, progress) != progress;
        if !has_advanced && now - self.liveness.last_request_at >= CATCH_UP_INTERVAL {
            let has_gap =
                progress.height == self.current.height && context.get_certified_height() > progress.height;
            let is_ahead = |peer: &Peer| has_gap || peer.progress.is_ahead_of(&progress);
            let peers = context.peers.select_peers(CATCH_UP_PEER_COUNT, is_ahead);
            if !peers.is_empty() {
                self.liveness.last_request_at = now;
                context.send_message(peers, Message::CatchUpRequest(progress));
            }
        }
    }

    pub(crate) fn answer_catch_up_request(
        &self,
        from: ValidatorIndex,
        theirs: Progress,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) {
        let ours = self.get_progress(context);
        let peer = context.peers.get_peer_mut(from);
        peer.progress = theirs;
        if !ours.is_ahead_of(&theirs)
            || !peer.certificate_limiter.try_acquire(CERTIFICATE_LIMIT, context.now.monotonic)
        {
            return;
        }
        if ours.height > theirs.height {
            let decided = self.iter_heights().filter_map(|state| state.machine.get_commit_certificate());
            let missing = decided
                .chain(pipeline.get_chain().get_certificate(theirs.height))
                .find(|it| it.vote.height == theirs.height);
            let highest = context
                .get_highest_certificate()
                .filter(|it| missing.is_none() || it.vote.height > theirs.height);
            for certificate in Vec::from_iter(missing.into_iter().chain(highest).cloned()) {
                context.send_message(vec![from], Message::Certificate(certificate));
            }
            return;
        }
        if ours.valid_round > theirs.valid_round {
            self.send_valid_certificate(vec![from], context);
        }
        if ours.round > theirs.round {
            // These votes are what moved this validator to its round.
            context
                .send_message(vec![from], Message::Votes(self.current.machine.iter_newest_votes().collect()));
        }
    }

    pub(super) fn send_valid_certificate(&self, mut to: Vec<ValidatorIndex>, context: &mut Context) {
        to.retain(|peer| *peer != context.get_own_index());
        if let Some(certificate) = self.current.machine.get_valid_certificate().filter(|_| !to.is_empty()) {
            context.send_message(to, Message::Certificate(certificate.clone()));
        }
    }

    /// A validator that precommitted nil has not seen the prevote quorum of `round`. Without it, Byzantine
    /// validators could hide a lock from the next proposer in every round.
    pub(super) fn share_valid_certificate(&self, round: Round, context: &mut Context) {
        let precommits = self.current.machine.iter_precommits(round);
        let nil_voters = precommits.filter(|signed| signed.vote.ballot == Ballot::Precommit(None));
        self.send_valid_certificate(nil_voters.map(|signed| signed.signer).collect(), context);
    }

    pub(super) fn answer_nil_precommit(
        &self,
        SignedVote { vote, signer, .. }: SignedVote,
        context: &mut Context,
    ) {
        if vote.ballot == Ballot::Precommit(None)
            && self.current.machine.get_valid_round() == Some(vote.round)
            && self.current.machine.iter_precommits(vote.round).all(|counted| counted.signer != signer)
            && context
                .peers
                .get_peer_mut(signer)
                .certificate_limiter
                .try_acquire(CERTIFICATE_LIMIT, context.now.monotonic)
        {
            self.send_valid_certificate(vec![signer], context);
        }
    }

    /// Covers a proposer that skipped the round of the certificate, and so never precommitted in it.
    pub(super) fn send_valid_certificate_to_proposer(&self, parts: &mut Parts) {
        let proposer = parts.pipeline.get_chain().get_next_schedule().get_proposer(self.get_round_offset());
        let machine = &self.current.machine;
        let Some(valid_round) = machine.get_valid_round() else { return };
        if machine.iter_precommits(valid_round).all(|signed| signed.signer != proposer) {
            self.send_valid_certificate(vec![proposer], parts.context);
        }
    }
}
