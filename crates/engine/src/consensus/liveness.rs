//! Supplies what Tendermint assumes of its network: whatever one honest validator has seen, all see.
//!
//! Votes go out once. Heartbeats advertise progress, a validator that is behind asks a few peers for their certificates,
//! and one that lacks votes asks for those. All of it draws on the `RecoveryBudget`.

use std::time::Duration;

use jonquil_types::{Ballot, Certificate, MonotonicTime, Round, Signature, SignedVote, ValidatorIndex};

use super::{Consensus, Parts};
use crate::context::Context;
use crate::peers::{Peer, RateLimit};
use crate::pipeline::BlockPipeline;
use crate::{Message, Progress};

const CATCH_UP_INTERVAL: Duration = Duration::from_millis(100);
/// Peers asked at once. Several, since a Byzantine peer can claim to be ahead and then not answer.
const CATCH_UP_PEER_COUNT: usize = 3;
/// Where many validators hold a certificate that a peer lacks, about this many send it.
const CERTIFICATE_SENDER_COUNT: usize = 8;
/// Honest requests follow `CATCH_UP_INTERVAL` and failed rounds, so their rate does not depend on the block interval.
pub(super) const CERTIFICATE_LIMIT: RateLimit = RateLimit { interval: Duration::from_millis(50), burst: 4 };

#[derive(Default)]
pub(super) struct Liveness {
    last_request_at: MonotonicTime,
    /// The own progress at the last tick. A node that advanced since then needs no help.
    last_progress: Progress,
}

/// Returns whether this validator is among the senders, of `holder_count` candidates, that `number` selects.
fn is_certificate_sender(number: u64, holder_count: usize, context: &Context) -> bool {
    let stride = holder_count.div_ceil(CERTIFICATE_SENDER_COUNT).max(1) as u64;
    number % stride == u64::from(context.get_own_index().0) % stride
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
    if is_certificate_sender(height.0, context.get_committee().validators.get_count(), context)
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

    /// Runs on each tick.
    pub(crate) fn maintain_liveness(&mut self, parts: &mut Parts) {
        self.bypass_own_relays(parts);
        let (now, context) = (parts.context.now.monotonic, &mut *parts.context);
        self.disk_probe.handle_tick(&mut self.signer, context);
        // Read once, so that no kind of request can starve another.
        let has_capacity = context.recovery_budget.has_capacity(now);
        self.maintain_heartbeats(context);
        let is_overdue = self.bypass_silent_relays(context);
        self.schedule_vote_requests(is_overdue && self.vote_relay.is_large_set(), context);
        let progress = self.get_progress(context);
        let has_advanced = std::mem::replace(&mut self.liveness.last_progress, progress) != progress;
        if !has_capacity {
            return;
        }
        self.report_relay_failure(context);
        self.send_forwarding_requests(context);
        if progress.height == self.current.height {
            self.send_vote_requests(context);
        }
        if is_overdue || !has_advanced && now - self.liveness.last_request_at >= CATCH_UP_INTERVAL {
            self.send_catch_up_requests(progress, is_overdue, context);
        }
    }

    /// Asks peers that claim to be ahead, or any if the step `is_overdue` or a later height has a certificate.
    fn send_catch_up_requests(&mut self, progress: Progress, is_overdue: bool, context: &mut Context) {
        let has_gap =
            progress.height == self.current.height && context.get_certified_height() > progress.height;
        let is_candidate = |peer: &Peer| is_overdue || has_gap || peer.progress.is_ahead_of(&progress);
        let certificate_bytes =
            context.get_committee().validators.get_quorum() * size_of::<(ValidatorIndex, Signature)>();
        for peer in context.peers.select_peers(CATCH_UP_PEER_COUNT, is_candidate) {
            self.liveness.last_request_at = context.now.monotonic;
            context.send_recovery_message(vec![peer], Message::CatchUpRequest(progress), certificate_bytes);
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
            // The votes of `f + 1` validators in a later round move the peer there. It asks for any others that it lacks.
            let mut votes = Vec::from_iter(self.current.machine.iter_newest_votes());
            votes.retain(|signed| signed.vote.round > theirs.round);
            votes.sort_by_key(|signed| std::cmp::Reverse(signed.vote.round));
            votes.truncate(context.get_fault_tolerance() + 1);
            if !votes.is_empty() {
                context.send_message(vec![from], Message::Votes(votes));
            }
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
    pub(super) fn share_valid_certificate(&mut self, round: Round, context: &mut Context) {
        for signed in Vec::from_iter(self.current.machine.iter_precommits(round)) {
            self.answer_nil_precommit(signed, context);
        }
    }

    /// Each signer gets one answer per round. In a large set only a few validators answer it.
    pub(super) fn answer_nil_precommit(
        &mut self,
        SignedVote { vote, signer, .. }: SignedVote,
        context: &mut Context,
    ) {
        let (number, count) =
            (u64::from(vote.round.0) + u64::from(signer.0), context.peers.get_member_count());
        if vote.ballot == Ballot::Precommit(None)
            && self.current.machine.get_valid_round() == Some(vote.round)
            && (!self.vote_relay.is_large_set() || is_certificate_sender(number, count, context))
            && self.current.certificate_recipients.insert((vote.round, signer))
        {
            self.send_valid_certificate(vec![signer], context);
        }
    }

    /// Covers a proposer that skipped the round of the certificate, or has had no answer to its nil precommit. The
    /// precommits for the block show how many validators hold the certificate, of which `f` may withhold it.
    pub(super) fn send_valid_certificate_to_proposer(&self, Parts { context, pipeline, .. }: &mut Parts) {
        let proposer = pipeline.get_chain().get_next_schedule().get_proposer(self.get_round_offset());
        let Some(valid_round) = self.current.machine.get_valid_round() else { return };
        let precommits = self.current.machine.iter_precommits(valid_round);
        let holders = Vec::from_iter(
            precommits
                .filter(|signed| signed.vote.ballot != Ballot::Precommit(None))
                .map(|signed| signed.signer),
        );
        let honest_count = holders.len().saturating_sub(context.get_fault_tolerance());
        if !holders.contains(&proposer)
            && !self.current.certificate_recipients.contains(&(valid_round, proposer))
            && is_certificate_sender(self.get_round().0.into(), honest_count, context)
        {
            self.send_valid_certificate(vec![proposer], context);
        }
    }
}
