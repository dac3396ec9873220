//! Sends each own vote once, directly or through relays, serves as a relay, and bypasses relays that fail.

use jonquil_types::{Ballot, Certificate, MonotonicTime, SignedVote, ValidatorIndex, Vote, VoteKind};

use super::{Consensus, HeightState, Parts};
use crate::Message;
use crate::context::Context;
use crate::engine::TICK_INTERVAL;
use crate::verifier::compute_max_batch_length;
use crate::vote_relay::VoteRoute;

#[derive(Clone, Copy)]
pub(super) struct RelayedVote {
    signed: SignedVote,
    sent_at: MonotonicTime,
    /// Whether it depends on relays of the own group that have not forwarded it yet.
    awaits_return: bool,
}

impl HeightState {
    /// Whether a certificate makes further votes at the position of `vote` useless.
    pub(super) fn has_certificate(&self, vote: &Vote) -> bool {
        self.machine.get_commit_certificate().is_some()
            || vote.ballot.get_kind() == VoteKind::Prevote && self.machine.has_prevote_quorum(vote.round)
    }
}

impl Consensus {
    fn route_vote(&self, vote: &Vote, Parts { context, pipeline, .. }: &Parts) -> VoteRoute {
        // All senders agree on the election, so they can also agree not to use the validators that it skips.
        let is_skipped = pipeline.get_chain().get_next_schedule().get_skipped();
        self.vote_relay.route_vote(vote, context.peers.get_reachable(), is_skipped)
    }

    pub(super) fn send_own_vote(&mut self, signed: SignedVote, parts: &mut Parts) {
        let is_common_case = signed.vote.ballot.get_block_id().is_some()
            && (signed.vote.height != self.current.height
                || signed.vote.round == self.current.machine.get_first_round());
        // Any other vote follows a fault. It saves a hop, and depends on no relay, if the set is small enough.
        let mut route = match is_common_case || self.vote_relay.is_large_set() {
            true => self.route_vote(&signed.vote, parts),
            false => VoteRoute { direct: parts.context.peers.list_connected(), relays: Vec::new() },
        };
        let (now, context) = (parts.context.now.monotonic, &mut *parts.context);
        self.heartbeats.last_vote_at = now;
        let is_relay = route.relays.contains(&context.get_own_index());
        let own_relays =
            Vec::from_iter(route.relays.iter().copied().filter(|relay| context.is_group_peer(*relay)));
        let is_combined = self.vote_relay.combines_votes() && (is_relay || !own_relays.is_empty());
        if is_combined {
            route.relays.retain(|relay| context.get_topology().is_same_group(*relay, signed.signer));
        }
        if is_common_case && !is_relay && !own_relays.is_empty() {
            self.relay_monitor.record_own_vote(&signed.vote, own_relays, now);
        }
        if let Some(state) = self.get_height_mut(signed.vote.height) {
            let relayed = RelayedVote { signed, sent_at: now, awaits_return: is_combined && !is_relay };
            state.relayed_vote = (!route.relays.is_empty()).then_some(relayed);
        }
        route.relays.retain(|relay| *relay != context.get_own_index());
        context.send_message(route.relays, Message::RelayVote(signed));
        context.send_to_connected(route.direct, Message::Votes(vec![signed]));
        if is_relay {
            self.relay_vote(signed, parts);
        }
    }

    pub(crate) fn resend_own_votes(&self, to: Vec<ValidatorIndex>, context: &mut Context) {
        if let Some(message) = self.build_own_votes() {
            context.send_message(to, message);
        }
    }

    fn build_own_votes(&self) -> Option<Message> {
        let votes = self.signer.get_released_votes();
        (self.current.machine.is_started() && !votes.is_empty()).then(|| Message::Votes(votes.to_vec()))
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
            let relays = self.route_vote(&votes[0].vote, parts).relays;
            parts.context.send_to_connected(relays, Message::GroupVotes(votes));
        }
        if let Some(votes) = self.vote_relay.take_due_votes(now) {
            // Receivers reject a larger batch, and in a small set one `GroupVotes` can exceed that size.
            for batch in votes.chunks(compute_max_batch_length(parts.context.get_committee())) {
                parts
                    .context
                    .send_to_connected(parts.context.list_group_peers(), Message::Votes(batch.to_vec()));
            }
        }
        while let Some(certificate) = self.vote_relay.pop_certificate() {
            let (vote, reachable) = (&certificate.vote, parts.context.peers.get_reachable());
            let relays = self.route_vote(vote, parts).relays;
            let backups = self.vote_relay.choose_backups(vote, &relays, reachable);
            parts.context.send_to_connected(backups, Message::RelayCertificate(certificate));
        }
        self.certificate_backup.forward_due_certificates(parts.context);
    }

    pub(crate) fn handle_relay_certificate(&mut self, certificate: Certificate, parts: &mut Parts) {
        let vote = certificate.vote;
        // A replay must not use up the budget. Nil precommits decide nothing, and no honest relay sends them.
        let is_new =
            |state: &mut HeightState| !state.has_certificate(&vote) && state.backed_votes.insert(vote);
        if vote.ballot != Ballot::Precommit(None) && self.get_height_mut(vote.height).is_some_and(is_new) {
            self.certificate_backup.hold_certificate(&certificate, parts.context);
        }
        self.handle_certificate(certificate, parts);
    }

    pub(super) fn record_relayed_votes(
        &mut self,
        from: ValidatorIndex,
        votes: &[SignedVote],
        context: &Context,
    ) {
        let runs =
            votes.chunk_by(|left, right| left.vote == right.vote).filter(|_| context.is_group_peer(from));
        for run in runs.filter(|run| run.iter().any(|signed| signed.signer != from)) {
            self.certificate_backup.record_delivery(&run[0].vote);
            self.relay_monitor.record_delivery(from, &run[0].vote, self.current.height, context);
        }
    }

    pub(super) fn report_relay_failure(&mut self, context: &mut Context) {
        let height = self.current.height;
        if self.relay_monitor.take_failure(height, self.vote_relay.is_large_set(), context)
            && !self.vote_relay.has_extra_relays(height)
        {
            self.handle_relay_failure(context.get_own_index(), context);
            context.send_recovery_message(context.peers.list_connected(), Message::RelayFailure, 0);
        }
    }

    pub(crate) fn handle_relay_failure(&mut self, reporter: ValidatorIndex, context: &mut Context) {
        context.metrics.vote_relay_additions +=
            u64::from(self.vote_relay.record_failure(reporter, self.current.height));
    }

    pub(super) fn record_returned_vote(&mut self, from: ValidatorIndex, signed: SignedVote) {
        if let Some(relayed) =
            self.get_height_mut(signed.vote.height).and_then(|state| state.relayed_vote.as_mut())
        {
            relayed.awaits_return &= from == signed.signer || relayed.signed != signed;
        }
    }

    fn get_bypass_time(&self) -> Option<MonotonicTime> {
        // While earlier heights commit, the relays are not what delays this one.
        Some(
            self.current.relayed_vote?.sent_at.max(self.current.started_at)
                + self.relay_monitor.get_relay_timeout(),
        )
    }

    /// Returns the time by which `bypass_silent_relays` acts on the newest own vote of the next height, if that is for a
    /// block.
    pub(super) fn get_relay_deadline(&self) -> Option<MonotonicTime> {
        self.current.relayed_vote?.signed.vote.ballot.get_block_id()?;
        Some(self.get_bypass_time()? + TICK_INTERVAL)
    }

    /// Sends the own votes that the relays of the own group have not returned to the relays of the other groups.
    pub(super) fn bypass_own_relays(&mut self, parts: &mut Parts) {
        let (now, timeout) = (parts.context.now.monotonic, self.relay_monitor.get_relay_timeout());
        let take_overdue_vote = |state: &mut HeightState| {
            let RelayedVote { signed, sent_at, .. } = state.relayed_vote?;
            let is_due = now - sent_at >= timeout && !state.has_certificate(&signed.vote);
            (is_due && std::mem::take(&mut state.relayed_vote.as_mut()?.awaits_return)).then_some(signed)
        };
        let states = std::iter::once(&mut self.current).chain(&mut self.later);
        for signed in Vec::from_iter(states.filter_map(take_overdue_vote)) {
            let mut relays = self.route_vote(&signed.vote, parts).relays;
            relays.retain(|relay| !parts.context.get_topology().is_same_group(*relay, signed.signer));
            parts.context.send_recovery_message(relays, Message::GroupVotes(vec![signed]), 0);
        }
    }

    /// The relays may have withheld this validator's vote from others, or the others' votes from it. Returns whether it
    /// has sent its votes directly, which in a large set reaches only the own group.
    pub(super) fn bypass_silent_relays(&mut self, context: &mut Context) -> bool {
        let is_due = self.has_split_proposal() || self.get_bypass_time() <= Some(context.now.monotonic);
        let is_needed = is_due && self.get_progress(context).height == self.current.height;
        if self.current.relayed_vote.take_if(|_| is_needed).is_none() {
            return false;
        }
        context.metrics.vote_relay_fallbacks += 1;
        let to = match self.vote_relay.is_large_set() {
            true => context.list_group_peers(),
            false => context.peers.list_connected(),
        };
        self.build_own_votes()
            .into_iter()
            .for_each(|votes| context.send_recovery_message(to.clone(), votes, 0));
        true
    }
}
