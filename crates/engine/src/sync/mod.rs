//! Brings a node to the head of the chain and completes its history: the start-up handshake, block sync,
//! snapshots and backfill.

mod ancestors;
mod blocks;
mod catch_up;
mod chunk_probes;
mod decision_poll;
mod download;
mod handshake;
mod history;
mod restore_pace;
mod snapshot;
mod tip_check;

use std::ops::RangeInclusive;

use jonquil_state::BlockProof;
use jonquil_types::{
    CertifiedBlock, CertifiedHeader, Decision, Epoch, Hash, Header, Height, MAX_CHAINED_HEADERS,
    MonotonicTime, NodePhase, ValidatorIndex,
};

use self::ancestors::TrustedAncestors;
use self::blocks::BlockSync;
pub(crate) use self::blocks::get_block_window;
use self::catch_up::CatchUp;
pub(crate) use self::catch_up::{is_far_behind, is_syncing};
use self::chunk_probes::ChunkProbes;
use self::decision_poll::DecisionPoll;
pub use self::download::MAX_PENDING_SYNC_REQUESTS;
use self::download::{Downloader, REDUNDANT_SERVING_LIMIT, SERVING_LIMIT, scale_limit};
use self::handshake::Handshake;
use self::history::SnapshotHistory;
use self::snapshot::SnapshotSync;
use crate::backfill::Backfill;
use crate::context::{Context, Role};
use crate::pipeline::BlockPipeline;
use crate::{
    Action, BackfillJob, BackfillReport, HaltReason, PageVerdict, PeerTable, SyncRequest, SyncResponse,
};

/// How far a node is from voting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    /// No quorum has answered the challenge, or the key is not in the set.
    Handshake,
    /// The next height provably has a certificate, or a restored state is not durable, so the node starts no round.
    Following,
    Voting,
}

pub(crate) struct Sync {
    handshake: Handshake,
    catch_up: CatchUp,
    downloader: Downloader,
    ancestors: TrustedAncestors,
    blocks: BlockSync,
    snapshot: SnapshotSync,
    probes: ChunkProbes,
    backfill: Backfill,
    /// Set while the backfill worker holds a page. To `backfill`, its job is still running.
    page_poll: Option<DecisionPoll>,
}

fn build_downloader(context: &Context) -> Downloader {
    let near_peers = match context.role {
        Role::Validator => context.get_topology().get_group(context.get_topology_index()),
        Role::Follower | Role::Archive => &[],
    };
    Downloader::new(context.peers.get_all_reachable().len(), near_peers, context.peers.get_own_index())
}

/// Whether no retired keys can have forged `anchor`. The change proof fixes the last decision of their epoch.
fn is_trusted_anchor(anchor: &CertifiedHeader, context: &Context) -> bool {
    anchor.header.height >= context.checkpoint_height
        && !context.is_retired_height(anchor.header.height + 1)
        && context.get_history().check_epoch_end(&anchor.header, anchor.result.compute_hash()).is_ok()
}

/// Returns the highest certified height that this node may commit.
pub(crate) fn get_target_height(context: &Context) -> Height {
    context.config.halt_height.into_iter().fold(context.get_certified_height(), Height::min)
}

pub(crate) fn serve_request(from: ValidatorIndex, request: SyncRequest, context: &mut Context) {
    let limit = scale_limit(SERVING_LIMIT, context.block_interval);
    let (peer, now) = (context.peers.get_peer_mut(from), context.now.monotonic);
    let is_admitted = match request {
        SyncRequest::Block(height) if peer.has_committed(height, now) => {
            peer.redundant_sync_limiter.try_acquire(REDUNDANT_SERVING_LIMIT, now)
        }
        _ => peer.sync_limiter.try_acquire(limit, now),
    };
    if is_admitted {
        context.push_action(Action::Serve { to: from, request });
    }
}

impl Sync {
    pub(crate) fn new(skipped_checkpoints: Vec<Decision>, context: &Context) -> Self {
        let (history, mut ancestors) = (context.get_history(), TrustedAncestors::default());
        let last_proof = history.get_proofs().last().filter(|_| context.role == Role::Validator);
        last_proof
            .or(history.find_retired_proof())
            .inspect(|proof| ancestors.insert_last_header(&proof.header));
        Self {
            handshake: Handshake::new(context),
            catch_up: CatchUp::default(),
            downloader: build_downloader(context),
            ancestors,
            blocks: BlockSync::default(),
            snapshot: SnapshotSync::new(skipped_checkpoints),
            probes: ChunkProbes::default(),
            backfill: Backfill::new(&context.config.sync),
            page_poll: None,
        }
    }

    /// Below `height`, a certificate then proves neither a block nor a snapshot.
    pub(crate) fn set_trusted_height(&mut self, height: Height) {
        self.ancestors.set_trusted_height(height);
    }

    pub(crate) fn is_trusted_height(&self, height: Height) -> bool {
        self.ancestors.is_trusted_height(height)
    }

    pub(crate) fn enter_epoch(&mut self, old_table: &PeerTable, is_rolled_back: bool, context: &mut Context) {
        self.downloader = build_downloader(context);
        let convert_index = |index| context.get_peer_table().convert_index(old_table, index);
        self.snapshot.convert_peers(convert_index, context);
        self.blocks.forget_peers();
        self.page_poll.iter_mut().for_each(|poll| poll.forget_peers(context.now.monotonic));
        self.backfill.enter_epoch(context.get_committee().epoch);
        let old_epoch = old_table.get_committee().epoch;
        self.discard_after_epoch(old_epoch, context);
        if !self.handshake.covers_next_epoch(old_epoch, context) || is_rolled_back || !context.is_validator()
        {
            self.handshake = self.handshake.build_successor(old_epoch, is_rolled_back, context);
            self.handshake.send_challenge(context.peers.list_connected(), context);
        }
    }

    /// Drops what was verified as part of `epoch` and lies above its last height. Retired keys have signed it.
    pub(crate) fn discard_after_epoch(&mut self, epoch: Epoch, context: &mut Context) {
        let last_height = context.get_history().get_proofs_from(epoch)[0].header.height;
        self.blocks.discard_above(last_height);
        self.snapshot.discard_above(last_height, context);
        context
            .get_history()
            .find_retired_proof()
            .inspect(|proof| self.ancestors.insert_last_header(&proof.header));
    }

    pub(crate) fn get_mode(&self, pipeline: &BlockPipeline, context: &Context) -> Mode {
        let executed_height = pipeline.get_executed_height();
        match self.handshake.get_revealed_height() {
            None => Mode::Handshake,
            Some(_) if pipeline.is_state_stale() || self.snapshot.is_restore_unsynced() => Mode::Following,
            Some(_) if context.get_proven_height() > executed_height => Mode::Following,
            Some(_) => Mode::Voting,
        }
    }

    /// Whether the node has committed every height that its handshake revealed, up to its halt height. It serves nothing before.
    pub(crate) fn has_recovered(&self, pipeline: &BlockPipeline, context: &Context) -> bool {
        let is_halted = context.config.is_above_halt_height(pipeline.get_next_height());
        self.handshake
            .get_recovery_height()
            .is_some_and(|height| is_halted || height <= pipeline.get_executed_height())
    }

    pub(crate) fn get_backfill(&self) -> &Backfill {
        &self.backfill
    }

    pub(crate) fn get_backfill_mut(&mut self) -> &mut Backfill {
        &mut self.backfill
    }

    /// Runs on each tick, and after each response and job of the backfill.
    pub(crate) fn advance_backfill(
        &mut self,
        phase: NodePhase,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) {
        let is_caught_up =
            phase.is_caught_up() && !pipeline.is_state_stale() && !self.snapshot.is_restore_unsynced();
        self.advance_page_poll(context);
        self.backfill.push_actions(is_caught_up, context);
    }

    pub(crate) fn finish_backfill_job(&mut self, report: BackfillReport, context: &Context) {
        if let Some(link) = report.stored_link
            && self.ancestors.insert_stored_link(link, context.peers.get_own_index())
        {
            self.blocks.record_walk_progress(context.now.monotonic);
        }
        match report.verdict {
            Some(PageVerdict::Unproven(subject)) => {
                self.page_poll = Some(DecisionPoll::new(subject, context.now.monotonic))
            }
            _ => self.backfill.finish_job(report),
        }
    }

    fn advance_page_poll(&mut self, context: &mut Context) {
        let Some(poll) = &mut self.page_poll else { return };
        if let Some(is_confirmed) = poll.advance_poll(self.downloader.get_extra_delay(context), context) {
            self.page_poll = None;
            context.push_action(Action::Backfill(BackfillJob::ResumePage { is_confirmed }));
        }
    }

    /// Runs on each tick, and returns whether `Context::is_shedding` has changed.
    pub(crate) fn update_shedding(&mut self, pipeline: &BlockPipeline, context: &mut Context) -> bool {
        self.catch_up.update_shedding(self.downloader.get_extra_delay(context), pipeline, context)
    }

    pub(crate) fn record_appended_block(&mut self, context: &Context) {
        self.catch_up.record_advance(context.now.monotonic);
    }

    pub(crate) fn handle_connection(&mut self, peer: ValidatorIndex, context: &mut Context) {
        self.backfill.handle_connection(peer, context);
        self.handshake.send_challenge(vec![peer], context);
    }

    pub(crate) fn record_challenge_answer(&mut self, from: ValidatorIndex, challenge: Hash) {
        self.handshake.record_answer(from, challenge);
    }

    /// Returns whether the handshake has just finished.
    pub(crate) fn advance_handshake(&mut self, is_rolled_back: bool, context: &mut Context) -> bool {
        self.handshake.try_finish(is_rolled_back, context)
    }

    pub(crate) fn expire_requests(&mut self, context: &Context) {
        let prefetch_height = match self.downloader.get_awaited_request() {
            Some(SyncRequest::Block(height)) => height + get_block_window(context),
            _ => Height(u64::MAX),
        };
        self.downloader.expire_requests(
            context.peers.get_all_reachable(),
            prefetch_height,
            context.now.monotonic,
        );
        self.downloader.retain_peers(|peer| context.peers.is_connected(peer));
        self.probes.retain_peers(|peer| context.peers.is_connected(peer));
    }

    /// Returns the lowest height that the node has yet to fetch.
    fn get_window_start(&self, pipeline: &BlockPipeline) -> Height {
        self.snapshot.get_history().map_or(pipeline.get_next_height(), |it| *it.get_missing_heights().start())
    }

    /// Returns a peer that has provably sent a forged block.
    pub(crate) fn handle_response(
        &mut self,
        from: ValidatorIndex,
        response: SyncResponse,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) -> Option<ValidatorIndex> {
        let (now, next_height) = (context.now.monotonic, pipeline.get_next_height());
        match response {
            SyncResponse::Block(certified) => return self.handle_block(from, certified, pipeline, context),
            SyncResponse::BlockUnavailable { height, earliest_height } => {
                self.downloader.record_unavailable(SyncRequest::Block(height), from, now);
                // Below a trusted checkpoint, the higher blocks are requested first.
                let is_needed =
                    height == next_height || height > next_height && !self.is_trusted_height(next_height);
                if is_needed && earliest_height > height {
                    self.blocks.record_pruned_block(from, next_height, now);
                }
            }
            SyncResponse::Manifest(manifest) => {
                // Without a trusted checkpoint, one of a retired set is taken: no later one may exist before a validator votes.
                let manifest = manifest.filter(|it| it.checkpoint.header.height >= context.checkpoint_height);
                let height = manifest.as_ref().map(|it| it.checkpoint.header.height);
                self.probes.handle_manifest(from, height, &mut self.downloader, context);
                self.snapshot.handle_manifest(from, manifest, context)
            }
            SyncResponse::Chunk { height, index, bytes: None } => {
                self.probes.record_chunk_response(from, height);
                self.downloader.record_unavailable(SyncRequest::Chunk { height, index }, from, now);
            }
            SyncResponse::Chunk { height, index, bytes: Some(bytes) } => {
                self.probes.record_chunk_response(from, height);
                // A chunk is not verified yet, so an unrequested one could displace the honest answer.
                let request = SyncRequest::Chunk { height, index };
                if let Some(response_time) = self.downloader.record_answer(request, from, now) {
                    self.snapshot.record_response_time(response_time);
                    self.snapshot.handle_chunk(from, height, index, bytes, context);
                }
            }
            SyncResponse::Ancestors { height, headers } => {
                self.page_poll.iter_mut().for_each(|poll| poll.record_ancestors(from, height, &headers, now));
                self.advance_page_poll(context);
                self.handle_ancestors(from, height, &headers, next_height, now);
            }
            SyncResponse::Headers { height, chain } => {
                self.snapshot.handle_headers(from, height, chain.as_ref(), context);
                self.page_poll.iter_mut().for_each(|poll| poll.record_answer(from, height, chain.as_ref()));
                self.advance_page_poll(context);
            }
            SyncResponse::BlockProof { height, proof } => {
                self.handle_proof(from, height, proof.as_deref(), context)
            }
            SyncResponse::Page(_)
            | SyncResponse::PageUnavailable { .. }
            | SyncResponse::Tile { .. }
            | SyncResponse::ChangeProofs(_) => {}
        }
        None
    }

    fn handle_block(
        &mut self,
        from: ValidatorIndex,
        certified: CertifiedBlock,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) -> Option<ValidatorIndex> {
        let (block, now) = (&certified.block, context.now.monotonic);
        self.downloader.record_answer(SyncRequest::Block(block.get_height()), from, now);
        let window_start = self.get_window_start(pipeline);
        let old_height = self.ancestors.get_lowest_height(window_start);
        let forger = self.ancestors.insert_block(from, &certified, window_start, get_block_window(context));
        if self.ancestors.get_lowest_height(window_start) < old_height {
            self.blocks.record_walk_progress(now);
        }
        if self.ancestors.check_block(&certified) == Some(true) {
            self.blocks.insert_block(from, certified, window_start, old_height == window_start, context);
        }
        forger.inspect(|peer| self.downloader.record_invalid_answer(*peer, now))
    }

    fn handle_proof(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        proof: Option<&BlockProof>,
        context: &mut Context,
    ) {
        self.snapshot.handle_proof(from, height, proof, context);
        let (request, now) = (SyncRequest::BlockProof(height), context.now.monotonic);
        let Some(proof) = proof.filter(|proof| is_trusted_anchor(&proof.anchor, context)) else {
            return self.downloader.record_unavailable(request, from, now);
        };
        self.downloader.record_answer(request, from, now);
        if self.downloader.get_awaited_request() == Some(request)
            && let Some(proven) = proof.verify_leaves()
        {
            self.ancestors.set_leaves(proven);
        }
    }

    fn handle_ancestors(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        headers: &[Header],
        next_height: Height,
        now: MonotonicTime,
    ) {
        let request = SyncRequest::Ancestors(height);
        let old_height = self.ancestors.get_lowest_height(next_height);
        self.ancestors.insert_headers(from, headers, next_height);
        if self.ancestors.get_lowest_height(next_height) < old_height {
            self.blocks.record_walk_progress(now);
        }
        let is_full = headers.len() >= MAX_CHAINED_HEADERS || height - headers.len() as u64 <= next_height;
        // A peer must not appear fast by sending little.
        if is_full
            && self.ancestors.get_lowest_height(next_height) <= next_height.max(height - headers.len() as u64)
        {
            self.downloader.record_answer(request, from, now);
            return;
        }
        if headers.is_empty() && self.downloader.get_awaited_request() == Some(request) {
            self.blocks.record_pruned_block(from, next_height, now);
        }
        self.downloader.record_unavailable(request, from, now);
    }

    /// Returns the request for which `heights` wait, and the next requests for them.
    fn list_block_requests(
        &self,
        heights: RangeInclusive<Height>,
        pipeline: &BlockPipeline,
        context: &Context,
    ) -> (SyncRequest, Vec<SyncRequest>) {
        let first_height = *heights.start();
        let lowest_height = self.ancestors.get_lowest_height(first_height);
        if first_height < lowest_height && !heights.is_empty() {
            let requests = self.ancestors.list_requests(first_height, context);
            return (requests.first().copied().unwrap_or(SyncRequest::Block(lowest_height)), requests);
        }
        let mut requests = self.blocks.list_requests(heights, pipeline, context);
        // A block that cannot be checked yet would be dropped, and requested again.
        requests.retain(|it| matches!(*it, SyncRequest::Block(height) if self.ancestors.get_lowest_height(height) == height));
        (SyncRequest::Block(first_height), requests)
    }

    /// The certificate of the next block, which retired keys may have forged, has another result than the local one.
    /// Halts if an honest peer has sent such a one, and otherwise returns its sender, which the next request avoids.
    pub(crate) fn handle_retired_mismatch(
        &mut self,
        reason: HaltReason,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) -> Option<ValidatorIndex> {
        let height = pipeline.get_next_height();
        let (sender, mismatched_peers) = self.blocks.record_mismatch(height)?;
        if self.ancestors.get_result_hash(height).is_some()
            || context.has_honest_member(mismatched_peers.iter().copied())
        {
            context.halt_node(reason);
        } else {
            tracing::warn!(peer = %sender, "asking another peer, because retired keys may be at fault: {reason}");
        }
        self.downloader.record_invalid_answer(sender, context.now.monotonic);
        Some(sender)
    }

    /// Returns the sender if it is provably faulty. An honest chunk is invalid under another peer's false manifest.
    pub(crate) fn handle_restored_chunk(
        &mut self,
        height: Height,
        index: u32,
        is_valid: bool,
        context: &mut Context,
    ) -> Option<ValidatorIndex> {
        let now = context.now.monotonic;
        let sender = self.snapshot.record_chunk_verdict(height, index, is_valid, now)?;
        if is_valid {
            self.catch_up.record_advance(now);
            return None;
        }
        self.downloader.record_invalid_answer(sender, now);
        self.snapshot.remove_source(sender, context).then_some(sender)
    }

    /// Requests the manifests, chunks or blocks that the node needs next.
    pub(crate) fn send_requests(&mut self, pipeline: &BlockPipeline, context: &mut Context) {
        if !self.is_trusted_height(pipeline.get_next_height()) {
            self.ancestors.insert_own_blocks(pipeline.iter_undecided_blocks(), context.peers.get_own_index());
        }
        self.ancestors.discard_below(pipeline.get_next_height());
        if let Some(request @ SyncRequest::BlockProof(height)) = self.downloader.get_awaited_request()
            && self.downloader.has_failed_everywhere(request, context)
        {
            self.ancestors.record_unprovable(height, context.now.monotonic);
        }
        if let Some(request @ SyncRequest::Block(height)) = self.downloader.get_awaited_request()
            && height > self.get_window_start(pipeline)
            && self.downloader.has_failed_everywhere(request, context)
            && self.ancestors.try_start_link_read(height, context.now.monotonic)
        {
            self.backfill.request_link(height);
        }
        let needs_snapshot = self.blocks.needs_snapshot(&self.downloader, pipeline, context);
        self.snapshot.advance_stage(needs_snapshot, &self.downloader, pipeline, context);
        self.downloader.set_expected_response_time(self.snapshot.get_expected_response_time(), context);
        // A follower chooses within a round trip, and a restore would void the blocks.
        let is_choosing = context.role == Role::Follower && self.snapshot.is_collecting();
        if self.snapshot.is_restoring() {
            self.send_restore_requests(pipeline, context);
        } else if !is_choosing && !blocks::can_reconstruct(pipeline, context) {
            let heights = pipeline.get_next_height()..=get_target_height(context);
            let (awaited_request, requests) = self.list_block_requests(heights, pipeline, context);
            self.downloader.set_awaited_request(awaited_request);
            self.downloader.send_requests(requests, context);
        }
    }

    fn send_restore_requests(&mut self, pipeline: &BlockPipeline, context: &mut Context) {
        let extra_delay = self.downloader.get_extra_delay(context);
        self.probes.start_due_probes(self.snapshot.list_probe_targets(context), &self.downloader, context);
        self.snapshot.advance_tip_check(extra_delay, context);
        let proof_request = self.snapshot.advance_result_check(&self.ancestors, extra_delay, context);
        let (chunk_requests, first_chunk_request) =
            (self.snapshot.list_chunk_requests(), self.snapshot.get_first_chunk_request());
        let Some(heights) = self.snapshot.get_history().map(SnapshotHistory::get_missing_heights) else {
            return;
        };
        let (history_request, block_requests) = self.list_block_requests(heights.clone(), pipeline, context);
        let awaited_request = first_chunk_request
            // The first chunk reveals a false manifest, and makes its sender keep the checkpoint open.
            .filter(|request| matches!(request, SyncRequest::Chunk { index: 0, .. }))
            .or((!heights.is_empty()).then_some(history_request))
            .or(proof_request)
            .or(first_chunk_request);
        let Some(awaited_request) = awaited_request else { return };
        self.downloader.set_awaited_request(awaited_request);
        let mut requests = [block_requests, Vec::from_iter(proof_request), chunk_requests].concat();
        // The others could take every slot, so that it would never be sent and never fail.
        requests.sort_by_key(|request| *request != awaited_request);
        self.downloader.send_requests(requests, context);
        if self.downloader.has_failed_everywhere(awaited_request, context) {
            self.snapshot.abort_stalled_restore(extra_delay, context);
        }
    }

    /// Whether the peers have deleted the next block.
    pub(crate) fn is_next_block_pruned(&self, pipeline: &BlockPipeline, context: &Context) -> bool {
        self.blocks.is_next_block_pruned(&self.downloader, pipeline, context)
    }

    pub(crate) fn is_restoring(&self) -> bool {
        self.snapshot.is_restoring()
    }

    /// Returns the block of the next height, for execution.
    pub(crate) fn take_next_block(
        &mut self,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) -> Option<CertifiedBlock> {
        let height = pipeline.find_sync_height(context);
        if get_target_height(context) < height || self.is_restoring() {
            return None;
        }
        self.blocks.take_block(height).inspect(|_| context.metrics.synced_blocks += 1)
    }

    /// Returns the next block of a snapshot's history, which the caller stores without executing it.
    pub(crate) fn take_history_block(
        &mut self,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) -> Option<CertifiedBlock> {
        let is_checking_tip = self.snapshot.is_checking_tip();
        let history = self.snapshot.get_history_mut()?;
        let heights = history.get_missing_heights();
        if heights.is_empty() || is_checking_tip || pipeline.get_block_log().is_congested() {
            return None;
        }
        let certified = self.blocks.take_block(*heights.start())?;
        let matches_manifest = history.matches_manifest(certified.block.get_header());
        if !matches_manifest && !self.ancestors.is_trusted_height(*heights.start()) {
            self.snapshot.reject_manifest(context);
            return None;
        }
        if !matches_manifest || !history.is_linked(&certified.block) {
            context.halt_node(HaltReason::ConflictingChain { height: *heights.start() });
            return None;
        }
        history.append_block(certified.clone(), context);
        self.snapshot.record_progress(context.now.monotonic);
        self.catch_up.record_advance(context.now.monotonic);
        Some(certified)
    }

    /// Returns the history of a complete snapshot, which the caller passes to `BlockPipeline::finish_restore`.
    pub(crate) fn try_finish_restore(
        &mut self,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) -> Option<SnapshotHistory> {
        let (history, new_block_count) = self.snapshot.try_finish_restore(pipeline, context)?;
        self.backfill.record_restore();
        // The factor covers the age of the checkpoint. A greater lag shows that a newer one would help.
        self.blocks.set_restore_lag(2 * new_block_count);
        Some(history)
    }

    pub(crate) fn handle_restore_sync(&mut self, height: Height) {
        self.snapshot.record_sync(height);
        self.backfill.record_restore_sync();
    }
}
