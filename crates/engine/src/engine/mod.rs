//! Routes each event to the part that it concerns, and then lets the parts advance until none can.
//!
//! [`Consensus`] and [`Sync`] depend on the [`BlockPipeline`]. The [`IngressWorker`] is reached only through messages. What
//! concerns several parts at once, a commit or a new epoch, is coordinated here.

mod epochs;
mod ingress_link;
mod lag;
mod shutdown;
mod status;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use jonquil_consensus::Schedule;
use jonquil_mempool::FeeReport;
use jonquil_propagation::BlockKey;
use jonquil_types::{
    Block, BlockId, ChangeProof, Counters, Genesis, Height, MonotonicTime, NodePhase, Now, SignedVote,
    SigningKey, ValidatorIndex,
};

use self::ingress_link::IngressLink;
pub(crate) use self::ingress_link::ReportedState;
use self::lag::LagTracker;
pub use self::status::{compute_max_active_lag, compute_stall_timeout};
use crate::clock_filter::ClockFilter;
use crate::consensus::read_probes::ReadProbes;
use crate::consensus::{Consensus, Parts};
use crate::context::Context;
use crate::ingress::{Command, GossipFilter, IngressWorker};
use crate::pipeline::{BlockPipeline, Commit};
use crate::sync::{self, Sync};
use crate::{Action, BootState, EngineConfig, Event, Message, PeerTable, SyncResponse, TransactionSource};

/// Period of the checks that need no precise timer: silence, retransmission, sync and recovery.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(50);

pub struct Engine {
    context: Context,
    ingress: IngressLink,
    pipeline: BlockPipeline,
    consensus: Consensus,
    sync: Sync,
    read_probes: ReadProbes,
    clock_filter: ClockFilter,
    lag: LagTracker,
    next_tick_at: MonotonicTime,
    is_upcoming_proposer: bool,
    /// As in `Mempool::has_fee`.
    has_fee: bool,
    is_stopping: bool,
    /// The messages that arrived before the height that has now begun.
    due_messages: VecDeque<(ValidatorIndex, Message)>,
    /// The counters of the components of earlier epochs.
    past_counters: Counters,
}

impl Engine {
    /// `seed` must be unpredictable and differ on each start: it yields the handshake's challenge.
    /// While `key` is not in the validator set, the engine only syncs and serves.
    pub fn new(
        config: EngineConfig,
        genesis: &Genesis,
        key: SigningKey,
        boot: BootState,
        seed: u64,
        now: Now,
    ) -> Self {
        let peer_table = boot.build_peer_table(key.get_public_key());
        let mut context = Context::new(config, genesis, peer_table, seed, now);
        context.record_stored_certificates(&boot);
        let BootState {
            signing_state,
            recent_blocks,
            unreplayed_certificate,
            skipped_checkpoints,
            undecided_blocks,
            mempool,
            ..
        } = boot;
        unreplayed_certificate
            .iter()
            .for_each(|certificate| _ = context.record_commit_certificate(certificate));
        // After a restart of all validators, only the stored votes can reveal a peer's rollback in its handshake.
        let locks = signing_state.iter().flat_map(|state| &state.locks).map(|lock| &lock.certificate);
        // The vote log may be from another epoch, in which the signers had other indexes.
        let locks: Vec<_> = locks.filter(|it| it.verify_quorum(context.get_committee()).is_ok()).collect();
        let commits = recent_blocks
            .iter()
            .flat_map(|it| it.block.get_metadata().certificate.iter().chain([&it.certificate]));
        for signed in commits
            .chain(&unreplayed_certificate)
            .chain(locks)
            .flat_map(|certificate| certificate.iter_votes())
        {
            if context.is_in_epoch(signed.vote.height) {
                context.peers.keep_vote(signed);
            }
        }
        let pipeline = BlockPipeline::new(recent_blocks, &mempool, &context);
        let mut engine = Self {
            has_fee: mempool.has_fee(),
            ingress: IngressLink::new(IngressWorker::new(mempool, key.clone(), &context)),
            read_probes: ReadProbes::new(key.clone()),
            consensus: Consensus::new(key, signing_state, &pipeline, &context),
            sync: Sync::new(skipped_checkpoints, &context),
            pipeline,
            context,
            clock_filter: ClockFilter::new(now),
            lag: LagTracker::default(),
            next_tick_at: now.monotonic,
            is_upcoming_proposer: false,
            is_stopping: false,
            due_messages: VecDeque::new(),
            past_counters: Counters::new(),
        };
        engine.call_consensus(Consensus::resume_height);
        for block in undecided_blocks {
            if engine.consensus.needs_block(BlockKey::from_block(&block)) {
                engine.pipeline.insert_block(block, &mut engine.context);
            }
        }
        engine.send_commands();
        engine
    }

    fn call_consensus<R>(&mut self, call: impl FnOnce(&mut Consensus, &mut Parts) -> R) -> R {
        let Self { context, pipeline, consensus, sync, .. } = self;
        let mode = sync.get_mode(pipeline, context);
        call(consensus, &mut Parts { context, pipeline, mode })
    }

    pub fn handle_event(&mut self, event: Event, now: Now) {
        if self.context.is_halted() {
            return;
        }
        self.context.now = self.clock_filter.filter_reading(now, self.pipeline.get_chain().get_tip_time());
        let is_timeout = matches!(event, Event::Timeout);
        if event.is_for_ingress() {
            self.queue_ingress_event(event);
        } else {
            self.handle_own_event(event);
        }
        self.run_ingress(is_timeout);
    }

    fn handle_own_event(&mut self, event: Event) {
        self.route_event(event);
        while !self.context.is_halted() && self.advance_parts() {}
        self.read_probes.set_committed_height(self.pipeline.get_executed_height(), &mut self.context);
        self.is_upcoming_proposer = self.consensus.is_upcoming_proposer(&self.pipeline, &self.context);
        if self.is_upcoming_proposer && self.has_fee {
            self.call_consensus(Consensus::prepare_fee_check);
        }
        self.pipeline.start_due_jobs(&mut self.context);
        self.update_lag();
        self.send_commands();
    }

    fn route_event(&mut self, event: Event) {
        let Self { context, pipeline, consensus, sync, .. } = self;
        let now = context.now;
        match event {
            Event::Timeout => self.handle_timeout(),
            Event::PrepareShutdown => {
                self.is_stopping = true;
                self.announce_shutdown();
            }
            Event::PeerConnected(peer) => self.handle_connection(peer),
            Event::PeerDisconnected(peer) => {
                context.peers.set_connected(peer, false, now.monotonic);
                self.call_consensus(Consensus::check_round_timeouts);
            }
            // Its session is being closed.
            Event::Message { from, .. } if context.is_session_refused(from) => {}
            Event::Message { from, message } => {
                context.peers.record_message(from, now.monotonic);
                if message.is_verified_under(context.get_history())
                    && self.accepts_message(from, message.as_message())
                {
                    self.route_message(from, message.into_message());
                }
            }
            Event::InvalidMessage { from, signed_at } => {
                consensus.handle_invalid_message(from, signed_at, context);
                self.send_last_proofs(from);
            }
            Event::ConflictingChange { from, height } => self.handle_conflicting_change(from, height),
            Event::ChangeProofs(proofs) => self.handle_change_proofs(proofs),
            Event::FeesChecked(FeeReport::Proposal { block, unpaid_ids }) => {
                if !unpaid_ids.is_empty() {
                    context.push_command(Command::RemoveUnpaid(unpaid_ids));
                }
                consensus.finish_draft(block);
            }
            Event::FeeChanged(fee) => {
                self.has_fee |= fee > 0;
                context.push_command(Command::SetFee(fee));
            }
            Event::IngressReport(report) => self.handle_report(report.0),
            Event::SubmitChange(signed) => self.submit_change(signed),
            Event::TransactionsVerified { source: TransactionSource::Repair { block_id }, results } => {
                pipeline.handle_verified_transactions(block_id, results, context)
            }
            Event::CertificateVerified { block_id, is_valid } => {
                pipeline.finish_validation(block_id, is_valid, context)
            }
            Event::VoteLogSynced(sequence) => consensus.handle_vote_log_sync(sequence),
            Event::FsyncFinished(log) => consensus.handle_finished_fsync(log, now.monotonic),
            Event::BlockLogSynced(sequence) => {
                pipeline.handle_block_log_sync(sequence, now);
                sync.send_requests(pipeline, context);
            }
            Event::Executed { block_id, output } => pipeline.handle_execution(block_id, output, now),
            Event::ChunkRestored { height, index, is_valid } => {
                sync.handle_restored_chunk(height, index, is_valid, context);
                sync.send_requests(pipeline, context);
            }
            Event::ReadProbe(nonce) => {
                let own_bound = consensus.get_precommit_bound(sync.get_mode(pipeline, context));
                self.read_probes.send_probe(nonce, own_bound, context);
            }
            Event::RestoreSynced(height) => sync.handle_restore_sync(height),
            Event::BackfillJobFinished(report) => {
                sync.finish_backfill_job(report, context);
                self.advance_backfill();
            }
            // These are for the ingress.
            Event::Submit { .. }
            | Event::IngressCommands(_)
            | Event::FeesChecked(_)
            | Event::TransactionsVerified { .. } => {}
        }
    }

    fn route_message(&mut self, from: ValidatorIndex, message: Message) {
        let Self { context, pipeline, consensus, sync, .. } = self;
        match message {
            Message::Votes(votes) => self.call_consensus(|it, parts| it.handle_votes(from, votes, parts)),
            Message::RelayVote(vote) => {
                self.call_consensus(|it, parts| it.handle_relay_vote(from, vote, parts))
            }
            Message::GroupVotes(votes) => {
                self.call_consensus(|it, parts| it.handle_group_votes(from, votes, parts))
            }
            Message::ProcessingTime { micros } => consensus.get_speeds_mut().record_report(from, micros),
            Message::Certificate(certificate) => {
                self.call_consensus(|it, parts| it.handle_peer_certificate(from, certificate, parts));
                self.sync.send_requests(&self.pipeline, &mut self.context);
            }
            Message::RelayCertificate(certificate) => {
                self.call_consensus(|it, parts| it.handle_relay_certificate(certificate, parts));
                self.sync.send_requests(&self.pipeline, &mut self.context);
            }
            Message::CatchingUp => context.peers.set_catching_up(from, true, context.now.monotonic),
            Message::ProposerHeartbeat => {}
            Message::ProposalEvidence(proposals) => consensus.handle_proposal_evidence(*proposals, context),
            Message::Stopping => context.peers.get_peer_mut(from).is_stopping = true,
            Message::RelayFailure => consensus.handle_relay_failure(from, context),
            Message::RelayHeartbeat => consensus.relay_heartbeat(from, context),
            Message::ForwardedHeartbeat(proposer) => {
                consensus.handle_forwarded_heartbeat(from, proposer, context)
            }
            Message::ForwardingRequest(signers) => {
                consensus.handle_forwarding_request(from, &signers, context)
            }
            Message::VoteRequest(request) => consensus.answer_vote_request(from, request, context),
            Message::Status(progress) => {
                context.peers.set_catching_up(from, false, context.now.monotonic);
                context.peers.get_peer_mut(from).progress = progress;
                self.serve_change_proofs(from, progress.epoch);
            }
            Message::ValidatorChange(signed) => self.set_pending_change(signed),
            Message::CatchUpRequest(progress) => {
                if !self.serve_change_proofs(from, progress.epoch) {
                    self.consensus.answer_catch_up_request(from, progress, &self.pipeline, &mut self.context);
                }
            }
            Message::Challenge(challenge) => consensus.answer_challenge(from, challenge, context),
            Message::ChallengeAnswer(answer) => {
                sync.record_challenge_answer(from, answer.challenge);
                self.call_consensus(|it, parts| it.handle_challenge_answer(*answer, parts));
                self.advance_sync();
            }
            Message::ReadProbe { epoch, nonce } => {
                let own_bound = consensus.get_precommit_bound(sync.get_mode(pipeline, context));
                self.read_probes.answer_probe(from, epoch, nonce, own_bound, context);
            }
            Message::ReadClaim { epoch, nonce, claim } => {
                self.read_probes.insert_claim(epoch, nonce, claim, context)
            }
            Message::DelayProbe { sent_at } => {
                let round_trips_ms = context.link_delays.list_round_trips_ms();
                let reply =
                    Message::DelayReply { probed_at: sent_at, wall_time: context.now.wall, round_trips_ms };
                context.send_message(vec![from], reply);
            }
            Message::DelayReply { probed_at, wall_time, round_trips_ms } => {
                context.link_delays.record_reported_round_trips(from, round_trips_ms);
                context.link_delays.record_reply(from, probed_at, wall_time, context.now)
            }
            Message::SyncRequest(request) => sync::serve_request(from, request, context),
            Message::SyncResponse(SyncResponse::ChangeProofs(proofs)) => self.handle_change_proofs(proofs),
            Message::SyncResponse(response) if response.is_for_backfill() => {
                sync.get_backfill_mut().handle_response(from, response, context.now.monotonic);
                self.advance_backfill();
            }
            Message::SyncResponse(response) => {
                sync.handle_response(from, response, pipeline, context);
                sync.send_requests(pipeline, context);
            }
            // It is for the ingress.
            Message::Gossip(_) => {}
            Message::Propagation(message) => {
                self.call_consensus(|it, parts| it.handle_propagation_message(from, message, parts))
            }
        }
    }

    /// Performs the most urgent step that needs no further event, and returns whether there was one. Each
    /// step is derived from the present state, so their order affects only latency.
    fn advance_parts(&mut self) -> bool {
        if self.follow_restore() || self.call_consensus(Consensus::advance_voting) {
            return true;
        }
        let Self { context, pipeline, sync, .. } = self;
        if let Some((from, message)) = self.due_messages.pop_front() {
            self.route_message(from, message);
        } else if let Some(commit) = pipeline.commit_next_block(context) {
            self.finish_height(commit);
        } else if let Some(reason) = pipeline.take_retired_mismatch() {
            sync.handle_retired_mismatch(reason, pipeline, context);
            sync.send_requests(pipeline, context);
        } else if let Some(certified) = sync.take_next_block(pipeline, context) {
            pipeline.insert_decided_block(&certified, context);
            self.call_consensus(|it, parts| it.handle_certificate(certified.certificate, parts));
        } else if let Some(certified) = sync.take_history_block(pipeline, context) {
            self.add_change_proofs(Vec::from_iter(ChangeProof::from_block(&certified)));
            self.pipeline.store_history_block(certified, &mut self.context);
            self.sync.send_requests(&self.pipeline, &mut self.context);
        } else if let Some(mut history) = sync.try_finish_restore(pipeline, context) {
            let (nonces, tip) = history.take_nonces();
            pipeline.restore_nonces(nonces, tip, context);
            pipeline.finish_restore(history.into_recent_blocks(), context);
            self.start_height(self.context.now.monotonic);
        } else {
            return !context.is_halted() && self.call_consensus(Consensus::try_propose);
        }
        true
    }

    /// Stops the next height when a restore begins, and resumes it after an abort. Returns whether it did either.
    fn follow_restore(&mut self) -> bool {
        match (self.sync.is_restoring(), self.pipeline.is_state_stale()) {
            (true, false) => {
                self.pipeline.begin_restore(&mut self.context);
                self.call_consensus(Consensus::abandon_height);
            }
            (false, true) => {
                self.pipeline.abort_restore();
                self.start_height(self.context.now.monotonic);
            }
            _ => return false,
        }
        true
    }

    fn finish_height(&mut self, commit: Commit) {
        // A node that has not seen the commit of the parent cannot tell whether the proposer was late.
        let is_active = self.get_phase() == NodePhase::Active && !self.pipeline.is_tip_loaded();
        let precommits = self.call_consensus(|it, parts| it.review_commit(&commit, is_active, parts));
        self.consensus.record_participation(commit.certified.certificate.vote, &self.context);
        if let Some(time) = commit.processing_time {
            self.consensus.get_speeds_mut().record_own_time(time, &mut self.context);
        }
        self.add_change_proofs(Vec::from_iter(ChangeProof::from_block(&commit.certified)));
        self.pipeline.commit_nonces(&commit.certified.block, commit.checked, &mut self.context);
        self.pipeline.append_block(commit.certified, commit.output, &mut self.context);
        self.sync.record_appended_block(&self.context);
        precommits.into_iter().for_each(|signed| self.pipeline.add_late_precommit(signed));
        self.start_height(commit.arrived_at);
    }

    fn start_height(&mut self, parent_arrived_at: MonotonicTime) {
        let due_messages = self.call_consensus(|it, parts| it.start_height(parent_arrived_at, parts));
        self.due_messages.extend(due_messages);
        // A validator that is too slow to propose would also delay the gossip of its whole group.
        let skipped_flags = self.pipeline.get_chain().get_next_schedule().get_skipped();
        let pairs = skipped_flags.iter().zip(self.consensus.get_speeds_mut().mark_slow());
        self.context.push_command(Command::AvoidRelays(
            pairs.map(|(is_skipped, is_slow)| is_skipped | is_slow).collect(),
        ));
        self.sync.send_requests(&self.pipeline, &mut self.context);
    }

    fn advance_sync(&mut self) {
        if self.sync.advance_handshake(self.consensus.is_rolled_back(), &mut self.context) {
            self.consensus.finish_handshake(&mut self.context);
        }
        self.sync.send_requests(&self.pipeline, &mut self.context);
    }

    fn send_status(&mut self, to: Vec<ValidatorIndex>) {
        let progress = self.consensus.get_progress(&self.context);
        let message = if self.context.is_shedding { Message::CatchingUp } else { Message::Status(progress) };
        self.context.send_message(to, message);
    }

    fn handle_connection(&mut self, peer: ValidatorIndex) {
        self.context.peers.set_connected(peer, true, self.context.now.monotonic);
        self.send_status(vec![peer]);
        self.consensus.resend_own_votes(vec![peer], &mut self.context);
        self.consensus.get_speeds_mut().send_report(vec![peer], &mut self.context);
        self.sync.handle_connection(peer, &mut self.context);
    }

    fn handle_timeout(&mut self) {
        let is_tick = self.next_tick_at <= self.context.now.monotonic;
        self.call_consensus(Consensus::forward_due_votes);
        let Self { context, pipeline, .. } = self;
        pipeline.handle_timeout(context);
        if is_tick {
            self.next_tick_at = context.now.monotonic + TICK_INTERVAL;
            self.handle_tick();
        }
        self.call_consensus(Consensus::check_round_timeouts);
    }

    fn handle_tick(&mut self) {
        if self.sync.update_shedding(&self.pipeline, &mut self.context) {
            self.send_status(self.context.peers.list_all_connected());
        }
        self.call_consensus(Consensus::maintain_liveness);
        let Self { context, consensus, sync, .. } = self;
        consensus.maintain_quarantine(context);
        context.send_delay_probes();
        context.update_allowed_peers();
        sync.expire_requests(context);
        self.advance_sync();
        self.advance_backfill();
        self.announce_shutdown();
    }

    fn advance_backfill(&mut self) {
        self.sync.advance_backfill(self.get_phase(), &self.pipeline, &mut self.context);
    }

    pub fn drain_actions(&mut self) -> Vec<Action> {
        self.context.drain_actions()
    }

    /// The driver delivers `Event::Timeout` at this time, also while other events keep arriving.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        if self.context.is_halted() {
            return MonotonicTime(u64::MAX);
        }
        let deadlines = [
            self.ingress.get_next_deadline(),
            self.pipeline.get_next_deadline(),
            self.consensus.get_next_deadline(),
        ];
        deadlines.into_iter().flatten().fold(self.next_tick_at, Ord::min).max(self.context.now.monotonic)
    }

    pub fn get_own_index(&self) -> ValidatorIndex {
        self.context.get_own_index()
    }

    pub fn get_peer_table(&self) -> &Arc<PeerTable> {
        self.context.get_peer_table()
    }

    /// Returns the newest committed block or a complete undecided block, if it has `block_id`.
    pub fn find_block(&self, block_id: BlockId) -> Option<&Block> {
        let mut blocks = self.pipeline.iter_undecided_blocks().chain(self.pipeline.get_chain().get_tip());
        blocks.find(|block| block.get_id() == block_id)
    }

    /// Returns `None` unless `height` is in the window. The schedule takes rounds as offsets.
    pub fn get_schedule(&self, height: Height) -> Option<&Schedule> {
        self.pipeline.get_chain().get_schedule(height)
    }

    /// Accounts for a vote that the driver signed with this key, so that it is not taken for a rollback.
    /// The engine then signs nothing at or before its position. The node never calls this.
    pub fn import_own_vote(&mut self, signed: SignedVote) {
        self.consensus.import_own_vote(signed);
    }

    /// The node never calls this.
    pub fn set_gossip_filter(&mut self, filter: GossipFilter) {
        self.ingress.worker.as_mut().expect("the ingress is not detached").set_gossip_filter(filter);
    }

    /// Has the effect of a `quarantine_duration` of zero.
    pub fn disable_quarantine(&mut self) {
        self.context.disable_quarantine();
    }
}
