//! A validator whose step lacks votes asks a few peers for exactly those, so that nobody has to repeat a vote.

use std::time::Duration;

use jonquil_consensus::Step;
use jonquil_types::{Height, MonotonicTime, Round, SignedVote, ValidatorIndex, VoteKind};

use super::Consensus;
use super::liveness::CERTIFICATE_LIMIT;
use crate::context::Context;
use crate::{Message, VoteRequest};

/// A step that exceeds the relay timeout by the first value has lost votes. The interval between its requests doubles
/// up to the second value.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(400);
/// A step that lasts this long is logged with its missing voters, and again each time that its age has doubled.
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(2);
const MAX_LOGGED_VOTER_COUNT: usize = 10;

type Position = (Height, Round, VoteKind);

#[derive(Default)]
pub(super) struct VoteRequests {
    position: Option<Position>,
    started_at: MonotonicTime,
    warning_delay: Duration,
    due_at: MonotonicTime,
    interval: Duration,
    /// Rotates the peers.
    request_count: usize,
}

impl VoteRequest {
    fn new((height, round, kind): Position, signers: &[ValidatorIndex]) -> Self {
        let mut signer_bits = vec![0; signers.iter().max().map_or(0, |last| last.to_usize() / 8 + 1)];
        signers.iter().for_each(|signer| signer_bits[signer.to_usize() / 8] |= 1 << (signer.0 % 8));
        Self { height, round, kind, signer_bits }
    }

    fn has_signer(&self, signer: ValidatorIndex) -> bool {
        self.signer_bits.get(signer.to_usize() / 8).is_some_and(|byte| byte >> (signer.0 % 8) & 1 == 1)
    }
}

impl Consensus {
    /// Returns the position whose votes the next height waits for.
    fn find_awaited_position(&self) -> Option<Position> {
        let (machine, round) = (&self.current.machine, self.get_round());
        let kind = match machine.get_step() {
            _ if !machine.is_started() || machine.get_commit_certificate().is_some() => return None,
            Step::Propose => return None,
            Step::Prevote if !machine.has_prevote_quorum(round) => VoteKind::Prevote,
            Step::Prevote | Step::Precommit => VoteKind::Precommit,
        };
        Some((self.current.height, round, kind))
    }

    /// Returns the validators without a vote at the awaited position, which may include this one.
    pub(crate) fn list_missing_voters(&self, context: &Context) -> Vec<ValidatorIndex> {
        let Some((_, _, kind)) = self.find_awaited_position() else { return Vec::new() };
        let validators = context.get_committee().validators.iter_indexes();
        validators.filter(|signer| !self.current.machine.has_vote(*signer, kind)).collect()
    }

    /// Runs on each tick. `is_overdue` ends the wait for the first request.
    pub(super) fn schedule_vote_requests(&mut self, is_overdue: bool, context: &Context) {
        let now = context.now.monotonic;
        let (position, requests) = (self.find_awaited_position(), &mut self.vote_requests);
        if std::mem::replace(&mut requests.position, position) != position {
            (requests.due_at, requests.interval) =
                (now + self.relay_monitor.get_relay_timeout() + MIN_REQUEST_INTERVAL, MIN_REQUEST_INTERVAL);
            (requests.started_at, requests.warning_delay) = (now, FIRST_WARNING_DELAY);
        }
        if is_overdue {
            requests.due_at = now;
        }
        if let Some(position) = position.filter(|_| now - requests.started_at >= requests.warning_delay) {
            requests.warning_delay *= 2;
            self.log_missing_voters(position, context);
        }
    }

    fn log_missing_voters(&self, (height, _, kind): Position, context: &Context) {
        let (validators, reachable) =
            (context.get_committee().validators.as_slice(), context.peers.get_reachable());
        let (live_voters, other_voters): (Vec<_>, Vec<_>) =
            self.list_missing_voters(context).into_iter().partition(|voter| reachable[voter.to_usize()]);
        let names =
            live_voters.iter().take(MAX_LOGGED_VOTER_COUNT).map(|voter| &validators[voter.to_usize()].name);
        tracing::warn!(
            "height {height}, round offset {}, has waited {:.1?} for the {kind:?} of {} unreachable validators and of {} reachable ones: {:?}",
            self.get_round_offset(),
            context.now.monotonic - self.vote_requests.started_at,
            other_voters.len(),
            live_voters.len(),
            Vec::from_iter(names),
        );
    }

    /// Asks one member of each group for the missing votes of that group, and one other peer for all. That one is
    /// alternately from the own group, which answers soonest, and from the whole set. Only its own group asks a missing
    /// voter itself, because the requests of all validators would overload the one that is already the slowest.
    pub(super) fn send_vote_requests(&mut self, context: &mut Context) {
        let (now, requests) = (context.now.monotonic, &mut self.vote_requests);
        let Some(position) = requests.position.filter(|_| requests.due_at <= now) else { return };
        requests.due_at = now + requests.interval;
        requests.interval = (2 * requests.interval).min(MAX_REQUEST_INTERVAL);
        requests.request_count += 1;
        let (own_index, request_count) = (context.get_own_index(), requests.request_count);
        let missing_voters = self.list_missing_voters(context);
        let (topology, reachable) = (context.get_topology().clone(), context.peers.get_reachable().to_vec());
        let is_source = |peer: &ValidatorIndex| *peer != own_index && reachable[peer.to_usize()];
        let choose_source = |candidates: &[ValidatorIndex], turn: usize| {
            let mut sources = candidates.iter().copied().filter(is_source);
            sources.nth((turn + own_index.to_usize()).checked_rem(sources.clone().count())?)
        };
        let mut targets = Vec::new();
        for group in topology.get_groups() {
            let is_missing = |member: &ValidatorIndex| missing_voters.binary_search(member).is_ok();
            let signers = Vec::from_iter(group.iter().copied().filter(is_missing));
            let missing_voter = choose_source(&signers, request_count);
            let peer = if group.contains(&own_index) {
                missing_voter
            } else {
                missing_voter.and(choose_source(group, request_count))
            };
            targets.extend(peer.map(|peer| (peer, signers)));
        }
        let near_peer = choose_source(&context.list_group_peers(), request_count / 2);
        let peer = near_peer
            .filter(|_| request_count.is_multiple_of(2))
            .or_else(|| context.peers.select_peers(1, |_| true).pop());
        if let Some(peer) = peer.filter(|_| !missing_voters.is_empty()) {
            targets.retain(|(other, _)| *other != peer);
            targets.push((peer, missing_voters));
        }
        for (peer, signers) in targets {
            let reply_bytes = signers.iter().copied().filter(is_source).count() * size_of::<SignedVote>();
            let request = Message::VoteRequest(VoteRequest::new(position, &signers));
            context.send_recovery_message(vec![peer], request, reply_bytes);
        }
    }

    /// A later vote stands in for one that this validator lacks too.
    pub(crate) fn answer_vote_request(
        &self,
        from: ValidatorIndex,
        request: VoteRequest,
        context: &mut Context,
    ) {
        let limiter = &mut context.peers.get_peer_mut(from).certificate_limiter;
        if !context.is_shedding && limiter.try_acquire(CERTIFICATE_LIMIT, context.now.monotonic) {
            let progress = self.get_progress(context);
            if progress.height > request.height {
                return context.send_message(vec![from], Message::Status(progress));
            }
            let Some(state) = self.iter_heights().find(|state| state.height == request.height) else {
                return;
            };
            let select_vote = |newest: SignedVote| {
                let is_later =
                    (newest.vote.round, newest.vote.ballot.get_kind()) >= (request.round, request.kind);
                state
                    .machine
                    .find_vote(request.round, request.kind, newest.signer)
                    .or(is_later.then_some(newest))
            };
            let votes = state.machine.iter_newest_votes().filter(|newest| request.has_signer(newest.signer));
            let votes = Vec::from_iter(votes.filter_map(select_vote));
            if !votes.is_empty() {
                context.send_message(vec![from], Message::Votes(votes));
            }
        }
    }
}
