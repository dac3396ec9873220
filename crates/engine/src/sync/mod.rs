//! Brings a node to the head of the chain and completes its history: the start-up handshake, block sync,
//! snapshots and backfill.

mod blocks;
mod catch_up;
mod download;
mod handshake;
mod snapshot;

use jonquil_types::{CertifiedBlock, Epoch, Hash, Height, NodePhase, ValidatorIndex};

use self::blocks::BlockSync;
pub(crate) use self::blocks::get_block_window;
use self::catch_up::CatchUp;
pub(crate) use self::catch_up::{is_far_behind, is_syncing};
pub use self::download::MAX_PENDING_SYNC_REQUESTS;
use self::download::{Downloader, REDUNDANT_SERVING_LIMIT, SERVING_LIMIT};
use self::handshake::Handshake;
use self::snapshot::SnapshotSync;
use crate::backfill::Backfill;
use crate::context::{Context, Role};
use crate::pipeline::BlockPipeline;
use crate::{Action, PeerTable, SyncRequest, SyncResponse};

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
    blocks: BlockSync,
    snapshot: SnapshotSync,
    backfill: Backfill,
}

fn build_downloader(context: &Context) -> Downloader {
    let near_peers = match context.role {
        Role::Validator => context.get_topology().get_group(context.get_topology_index()),
        Role::Follower | Role::Archive => &[],
    };
    Downloader::new(context.peers.get_all_reachable().len(), near_peers, context.peers.get_own_index())
}

/// Returns the highest certified height that this node may commit.
pub(crate) fn get_target_height(context: &Context) -> Height {
    context.config.halt_height.into_iter().fold(context.get_certified_height(), Height::min)
}

pub(crate) fn serve_request(from: ValidatorIndex, request: SyncRequest, context: &mut Context) {
    let (peer, now) = (context.peers.get_peer_mut(from), context.now.monotonic);
    let is_admitted = match request {
        SyncRequest::Block(height) if peer.has_committed(height, now) => {
            peer.redundant_sync_limiter.try_acquire(REDUNDANT_SERVING_LIMIT, now)
        }
        _ => peer.sync_limiter.try_acquire(SERVING_LIMIT, now),
    };
    if is_admitted {
        context.push_action(Action::Serve { to: from, request });
    }
}

impl Sync {
    pub(crate) fn new(context: &Context) -> Self {
        Self {
            handshake: Handshake::new(context),
            catch_up: CatchUp::default(),
            downloader: build_downloader(context),
            blocks: BlockSync::default(),
            snapshot: SnapshotSync::default(),
            backfill: Backfill::new(&context.config.sync),
        }
    }

    pub(crate) fn enter_epoch(&mut self, old_table: &PeerTable, is_rolled_back: bool, context: &mut Context) {
        self.downloader = build_downloader(context);
        let convert_index = |index| context.get_peer_table().convert_index(old_table, index);
        self.snapshot.convert_peers(convert_index, context.get_own_index());
        self.blocks.forget_peers();
        self.backfill.enter_epoch(context.get_committee().epoch);
        let old_epoch = old_table.get_committee().epoch;
        self.discard_after_epoch(old_epoch, context);
        if !self.handshake.covers_next_epoch(old_epoch, context) || is_rolled_back || !context.is_validator()
        {
            self.handshake = Handshake::new(context);
            self.handshake.send_challenge(context.peers.list_connected(), context);
        }
    }

    /// Drops what was verified as part of `epoch` and lies above its last height. Retired keys have signed it.
    pub(crate) fn discard_after_epoch(&mut self, epoch: Epoch, context: &mut Context) {
        let last_height = context.get_history().get_proofs_from(epoch)[0].header.height;
        self.blocks.discard_above(last_height);
        self.snapshot.discard_above(last_height, context);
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

    /// Whether the node has committed every height that its handshake revealed. It serves nothing before.
    pub(crate) fn has_recovered(&self, pipeline: &BlockPipeline) -> bool {
        self.handshake.get_revealed_height().is_some_and(|height| height <= pipeline.get_executed_height())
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
        self.backfill.push_actions(is_caught_up, context);
    }

    /// Whether the peers have been sent `Message::CatchingUp`.
    pub(crate) fn is_shedding(&self) -> bool {
        self.catch_up.is_shedding()
    }

    /// Runs on each tick, and returns whether `is_shedding` has changed.
    pub(crate) fn update_shedding(&mut self, pipeline: &BlockPipeline, context: &mut Context) -> bool {
        self.catch_up.update_shedding(pipeline, context)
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
        self.downloader.expire_requests(context.peers.get_all_reachable(), context.now.monotonic);
    }

    /// Returns the lowest height that the node has yet to fetch.
    fn get_window_start(&self, pipeline: &BlockPipeline) -> Height {
        let history = self.snapshot.get_missing_history();
        pipeline.get_next_height().max(history.map_or(Height(0), |heights| *heights.start()))
    }

    pub(crate) fn handle_response(
        &mut self,
        from: ValidatorIndex,
        response: SyncResponse,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) {
        let now = context.now.monotonic;
        match response {
            SyncResponse::Block(certified) => {
                self.downloader.record_answer(SyncRequest::Block(certified.block.get_height()), from, now);
                self.blocks.insert_block(certified, self.get_window_start(pipeline), context);
            }
            SyncResponse::BlockUnavailable { height, earliest_height } => {
                self.downloader.record_unavailable(SyncRequest::Block(height), from, now);
                if height == pipeline.get_next_height() && earliest_height > height {
                    self.blocks.record_pruned_block(from, height, now);
                }
            }
            SyncResponse::Manifest(manifest) => self.snapshot.handle_manifest(from, manifest, context),
            SyncResponse::Chunk { height, index, bytes: None } => {
                self.downloader.record_unavailable(SyncRequest::Chunk { height, index }, from, now);
            }
            SyncResponse::Chunk { height, index, bytes: Some(bytes) } => {
                // A chunk is not verified yet, so an unrequested one could displace the honest answer.
                if self.downloader.record_answer(SyncRequest::Chunk { height, index }, from, now) {
                    self.snapshot.handle_chunk(from, height, index, bytes, context);
                }
            }
            SyncResponse::Page(_) | SyncResponse::PageUnavailable { .. } | SyncResponse::ChangeProofs(_) => {}
        }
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
        let needs_snapshot = pipeline.is_state_stale() || self.blocks.needs_snapshot(pipeline, context);
        self.snapshot.advance_stage(needs_snapshot, &mut self.downloader, pipeline, context);
        let window_start = self.get_window_start(pipeline);
        let heights = match self.snapshot.get_missing_history() {
            Some(history) => window_start..=*history.end(),
            None if self.is_restoring(pipeline) => return,
            // A follower chooses within a round trip, and a restore would void the blocks.
            None if context.role == Role::Follower && self.snapshot.is_collecting() => return,
            None if blocks::can_reconstruct(pipeline, context) => return,
            None => window_start..=get_target_height(context),
        };
        self.blocks.request_blocks(heights, &mut self.downloader, pipeline, context);
    }

    /// Whether the peers have deleted the next block.
    pub(crate) fn is_next_block_pruned(&self, pipeline: &BlockPipeline, context: &Context) -> bool {
        self.blocks.is_next_block_pruned(pipeline, context)
    }

    fn is_restoring(&self, pipeline: &BlockPipeline) -> bool {
        pipeline.is_state_stale() || self.snapshot.is_restoring()
    }

    /// Returns the block of the next height, for execution.
    pub(crate) fn take_next_block(
        &mut self,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) -> Option<CertifiedBlock> {
        let height = pipeline.get_next_height();
        if get_target_height(context) < height || self.is_restoring(pipeline) {
            return None;
        }
        self.blocks.take_block(height).inspect(|_| context.metrics.synced_blocks += 1)
    }

    /// Returns the next block of a snapshot's history, which the caller appends without executing it.
    pub(crate) fn take_history_block(
        &mut self,
        pipeline: &BlockPipeline,
        context: &Context,
    ) -> Option<CertifiedBlock> {
        let height = self.get_window_start(pipeline);
        if !self.snapshot.get_missing_history()?.contains(&height) || pipeline.get_block_log().is_congested()
        {
            return None;
        }
        self.blocks.take_block(height).inspect(|_| self.snapshot.record_progress(context.now.monotonic))
    }

    /// Installs the snapshot once its history is durable, and returns whether it did.
    pub(crate) fn try_finish_restore(&mut self, pipeline: &mut BlockPipeline, context: &mut Context) -> bool {
        let is_finished = self.snapshot.try_finish_restore(pipeline, context);
        if is_finished {
            self.backfill.record_restore();
        }
        is_finished
    }

    pub(crate) fn handle_restore_sync(&mut self, height: Height) {
        self.snapshot.record_sync(height);
    }
}
