//! The protocol of a node that does not vote: a [`BlockPipeline`] and a [`Sync`] whose peers are its upstreams.
//!
//! A pushed body is executed into an overlay while the validators vote, and a certificate commits it. `Sync` fetches
//! whatever was not pushed.

mod phase;
mod upstreams;

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_mempool::Mempool;
use jonquil_propagation::BlockKey;
use jonquil_types::limits::MAX_BLOCK_COST;
use jonquil_types::{
    Block, Certificate, CertifiedBlock, ChangeProof, Counters, EngineStatus, ExecutionOutput, Genesis,
    Height, MonotonicTime, NodePhase, Now, Priority, PublicKey, ValidatorHistory, ValidatorIndex,
};

use self::phase::PhaseTracker;
use self::upstreams::Upstreams;
use crate::context::{Context, Role};
use crate::engine::TICK_INTERVAL;
use crate::peers::Peers;
use crate::pipeline::{BlockPipeline, Commit};
use crate::sync::{Sync, get_block_window};
use crate::{Action, BootState, EngineConfig, Event, Message};

/// Pushed bodies that are kept, per height that can be in flight. The oldest is dropped.
const MAX_BODIES_PER_HEIGHT: usize = 3;
/// A pushed body proves nothing, so only this many of one height are executed without a certificate.
const MAX_SPECULATIONS_PER_HEIGHT: usize = 2;

/// A `ValidatorIndex` in an event or an action is the index of an upstream.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most events are messages, and a box would add an allocation")]
pub enum FollowerEvent {
    /// An upstream's newest commit arrives as `Message::Certificate`.
    Engine(Event),
    /// An unverified body from an upstream that was the body source when it arrived.
    Body(ValidatorIndex, Arc<Block>),
    /// The phase that an upstream claims.
    Heartbeat(ValidatorIndex, NodePhase),
    /// What an upstream claims that slow disks of the validators add to the stall timeout.
    DiskDelay(ValidatorIndex, std::time::Duration),
}

jonquil_types::define_counters! {
    struct FollowerMetrics { discarded_overlays, pushed_blocks, restored_snapshots, synced_blocks, unlinked_snapshots }
}

pub struct Follower {
    context: Context,
    pipeline: BlockPipeline,
    sync: Sync,
    upstreams: Upstreams,
    phase: PhaseTracker,
    /// The pushed bodies in the pipeline, in order of arrival, each with its sender.
    pushed_keys: VecDeque<(BlockKey, ValidatorIndex)>,
    /// The children of the tip that were executed without a certificate.
    speculated_keys: Vec<(BlockKey, ValidatorIndex)>,
    pushed_block_count: u64,
    cost_function: fn(&[u8]) -> u32,
    faulty_upstreams: Vec<ValidatorIndex>,
    /// The highest height that an archive had stored at its start, until it has reached that again.
    stored_height: Option<Height>,
    next_tick_at: MonotonicTime,
}

impl From<Event> for FollowerEvent {
    fn from(event: Event) -> Self {
        Self::Engine(event)
    }
}

impl Follower {
    pub fn new(
        config: EngineConfig,
        genesis: &Genesis,
        boot: BootState,
        upstream_count: u16,
        is_archive: bool,
        now: Now,
    ) -> Self {
        // Only voting uses the key and the seed.
        let mut context = Context::new(config, genesis, boot.build_peer_table(PublicKey([0; 32])), 0, now);
        context.record_stored_certificates(&boot);
        context.role = if is_archive { Role::Archive } else { Role::Follower };
        let member_count = usize::from(upstream_count);
        context.peers =
            Peers::new(member_count + 1, member_count, ValidatorIndex(upstream_count), context.height_window);
        Self {
            // A follower validates no block, so it keeps no replay set.
            pipeline: BlockPipeline::new(
                boot.recent_blocks,
                &Mempool::new(Default::default(), |_| Priority::Normal, 0),
                &context,
            ),
            sync: Sync::new(boot.skipped_checkpoints, &context),
            upstreams: Upstreams::new(member_count),
            phase: PhaseTracker::new(now.monotonic),
            context,
            pushed_keys: VecDeque::new(),
            speculated_keys: Vec::new(),
            pushed_block_count: 0,
            cost_function: |_| 1,
            faulty_upstreams: Vec::new(),
            stored_height: None,
            next_tick_at: now.monotonic,
        }
    }

    /// `height` is the first of the validator set of a trusted checkpoint. Only its ancestors are accepted below it.
    pub fn with_trusted_height(mut self, height: Height) -> Self {
        self.context.checkpoint_height = height;
        self.sync.set_trusted_height(height);
        self
    }

    /// `cost_function` takes a payload. A pushed body whose costs exceed `MAX_BLOCK_COST` is ignored.
    pub fn with_cost_function(self, cost_function: fn(&[u8]) -> u32) -> Self {
        Self { cost_function, ..self }
    }

    /// `height` is the highest in the block log, which can be above the height of the start.
    pub fn with_stored_height(mut self, height: Height) -> Self {
        self.stored_height = (self.context.role == Role::Archive).then_some(height);
        self
    }

    /// An archive restores a snapshot if no upstream fills a gap below its stored blocks, which no execution can pass.
    /// Its backfill then fetches all that the upstreams have.
    fn update_role(&mut self) {
        let Some(stored_height) = self.stored_height else { return };
        if self.pipeline.get_next_height() >= stored_height && !self.sync.is_restoring() {
            (self.context.role, self.stored_height) = (Role::Archive, None);
        } else if self.needs_archive_upstream() {
            let height = self.pipeline.get_next_height();
            tracing::warn!(%height, "no upstream has this block, so the archive continues from a snapshot");
            self.context.role = Role::Follower;
        }
    }

    /// `history` is that of the `Verifier`, to which the driver adds the change proofs that a message needs.
    pub fn handle_event(&mut self, event: FollowerEvent, history: &ValidatorHistory, now: Now) {
        self.context.now = now;
        let proofs = history.get_proofs_from(self.context.get_committee().epoch);
        self.add_change_proofs(proofs.iter().map(|proof| ChangeProof::clone(proof)));
        if self.context.is_halted() {
            return;
        }
        match event {
            FollowerEvent::Engine(event) => self.route_event(event),
            FollowerEvent::Body(sender, block) => self.insert_body(sender, block),
            FollowerEvent::Heartbeat(upstream, phase) => self.upstreams.set_phase(upstream, phase),
            FollowerEvent::DiskDelay(upstream, delay) => self.upstreams.set_disk_delay(upstream, delay),
        }
        while !self.context.is_halted() && self.advance_chain() {}
        self.execute_pushed_bodies();
        self.update_role();
        let Self { context, pipeline, sync, upstreams, phase, .. } = self;
        // No round machine reads the statuses.
        while pipeline.pop_status().is_some() {}
        sync.send_requests(pipeline, context);
        upstreams.select_body_source(context);
        phase.update_phase(upstreams, pipeline, context);
        sync.advance_backfill(phase.get_phase(), pipeline, context);
    }

    fn route_event(&mut self, event: Event) {
        let Self { context, pipeline, sync, .. } = self;
        let now = context.now;
        match event {
            Event::Timeout => {
                self.next_tick_at = now.monotonic + TICK_INTERVAL;
                sync.expire_requests(context);
            }
            Event::PeerConnected(upstream) => {
                context.peers.set_connected(upstream, true, now.monotonic);
                sync.get_backfill_mut().handle_connection(upstream, context);
            }
            Event::PeerDisconnected(upstream) => {
                context.peers.set_connected(upstream, false, now.monotonic);
                self.upstreams.set_phase(upstream, NodePhase::Recovering);
                sync.expire_requests(context);
            }
            Event::Message { from, message } if message.is_verified_under(context.get_history()) => {
                self.route_message(from, message.into_message())
            }
            Event::BlockLogSynced(sequence) => pipeline.handle_block_log_sync(sequence, now),
            Event::Executed { block_id, output } => pipeline.handle_execution(block_id, output, now),
            Event::ChunkRestored { height, index, is_valid } => {
                self.faulty_upstreams.extend(sync.handle_restored_chunk(height, index, is_valid, context))
            }
            Event::RestoreSynced(height) => sync.handle_restore_sync(height),
            Event::BackfillJobFinished(report) => sync.finish_backfill_job(report, context),
            _ => {}
        }
    }

    fn route_message(&mut self, from: ValidatorIndex, message: Message) {
        let Self { context, pipeline, sync, .. } = self;
        match message {
            Message::Certificate(certificate) => self.insert_certificate(from, &certificate),
            Message::SyncResponse(response) if response.is_for_backfill() => {
                sync.get_backfill_mut().handle_response(from, response, context.now.monotonic)
            }
            Message::SyncResponse(response) => {
                self.faulty_upstreams.extend(sync.handle_response(from, response, pipeline, context))
            }
            _ => {}
        }
    }

    fn accepts_push(&self, height: Height) -> bool {
        let next_height = self.pipeline.get_next_height();
        (next_height..next_height + get_block_window(&self.context)).contains(&height)
            && !self.context.config.is_above_halt_height(height)
            && !self.pipeline.is_state_stale()
            && self.sync.is_trusted_height(height)
    }

    fn insert_certificate(&mut self, from: ValidatorIndex, certificate: &Certificate) {
        self.context.peers.get_peer_mut(from).progress.height = certificate.vote.height + 1;
        self.context.record_commit_certificate(certificate);
        if self.accepts_push(certificate.vote.height) {
            self.pipeline.insert_commit_certificate(certificate, &mut self.context);
        }
    }

    fn insert_body(&mut self, sender: ValidatorIndex, block: Arc<Block>) {
        let costs =
            block.get_transactions().iter().map(|it| u64::from((self.cost_function)(it.get_payload())));
        if !self.accepts_push(block.get_height()) || costs.sum::<u64>() > MAX_BLOCK_COST.into() {
            return;
        }
        if self.pushed_keys.len() >= MAX_BODIES_PER_HEIGHT * self.context.height_window as usize {
            self.pushed_keys.pop_front();
            self.discard_unneeded_blocks();
        }
        self.pushed_keys.push_back((BlockKey::from_block(&block), sender));
        self.pipeline.insert_unvalidated_block(block, &mut self.context);
    }

    fn execute_pushed_bodies(&mut self) {
        for &(key, sender) in &self.pushed_keys {
            if self.speculated_keys.len() < MAX_SPECULATIONS_PER_HEIGHT
                && self.pipeline.try_speculate(key, &mut self.context)
            {
                self.speculated_keys.push((key, sender));
            }
        }
    }

    fn discard_unneeded_blocks(&mut self) {
        self.pushed_keys.retain(|(key, _)| key.height >= self.pipeline.get_next_height());
        self.pipeline.retain_blocks(
            |_| false,
            |key| self.pushed_keys.iter().any(|it| it.0 == key),
            &mut self.context,
        );
    }

    /// Performs one step that needs no further event, and returns whether there was one.
    fn advance_chain(&mut self) -> bool {
        let Self { context, pipeline, sync, .. } = self;
        if sync.is_restoring() && !pipeline.is_state_stale() {
            pipeline.begin_restore(context);
            self.pushed_keys.clear();
            self.speculated_keys.clear();
            self.discard_unneeded_blocks();
        } else if !sync.is_restoring() && pipeline.is_state_stale() {
            pipeline.abort_restore();
        } else if let Some(commit) = pipeline.commit_next_block(context) {
            self.finish_height(commit);
        } else if let Some(reason) = pipeline.take_retired_mismatch() {
            self.faulty_upstreams.extend(sync.handle_retired_mismatch(reason, pipeline, context));
        } else if let Some(certified) = sync.take_next_block(pipeline, context) {
            pipeline.insert_decided_block(&certified, context);
        } else if let Some(certified) = sync.take_history_block(pipeline, context) {
            self.add_change_proofs(ChangeProof::from_block(&certified));
            self.pipeline.store_history_block(certified, &mut self.context);
        } else if let Some(history) = sync.try_finish_restore(pipeline, context) {
            pipeline.finish_restore(history.into_recent_blocks(), context);
        } else {
            return false;
        }
        true
    }

    fn finish_height(&mut self, Commit { certified, output, .. }: Commit) {
        let key = BlockKey::from_block(&certified.block);
        let is_pushed = self.pushed_keys.iter().any(|it| it.0 == key);
        self.pushed_block_count += u64::from(is_pushed);
        self.speculated_keys.retain(|it| it.0 != key);
        let is_wasteful =
            self.speculated_keys.iter().any(|it| Some(it.1) == self.upstreams.get_body_source());
        self.upstreams.record_commit(key.height, is_pushed && !is_wasteful, &self.context);
        for &(_, sender) in &self.speculated_keys {
            self.upstreams.record_discarded_body(sender, &self.context);
        }
        self.append_block(certified, output);
        self.pipeline.execute_decided_block(&mut self.context);
    }

    fn append_block(&mut self, certified: CertifiedBlock, output: Arc<ExecutionOutput>) {
        self.add_change_proofs(ChangeProof::from_block(&certified));
        self.pipeline.append_block(certified, output, &mut self.context);
        self.speculated_keys.clear();
        self.discard_unneeded_blocks();
    }

    fn add_change_proofs(&mut self, proofs: impl IntoIterator<Item = ChangeProof>) {
        if let Some(history) = self.pipeline.store_change_proofs(proofs, &mut self.context) {
            let old_epoch = self.context.enter_epoch(history).get_committee().epoch;
            self.pipeline.enter_epoch(&self.context);
            self.sync.discard_after_epoch(old_epoch, &mut self.context);
        }
    }

    pub fn drain_actions(&mut self) -> Vec<Action> {
        self.context.drain_actions()
    }

    /// Returns the upstreams that have sent a forged snapshot or block since the last call. The driver disconnects them.
    pub fn drain_faulty_upstreams(&mut self) -> Vec<ValidatorIndex> {
        std::mem::take(&mut self.faulty_upstreams)
    }

    /// Returns the one upstream that should push bodies.
    pub fn get_body_source(&self) -> Option<ValidatorIndex> {
        self.upstreams.get_body_source()
    }

    /// The driver delivers `Event::Timeout` at this time, also while other events keep arriving.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.next_tick_at
    }

    /// Whether this is an archive whose upstreams have deleted its next block.
    pub fn needs_archive_upstream(&self) -> bool {
        self.context.role == Role::Archive && self.sync.is_next_block_pruned(&self.pipeline, &self.context)
    }

    pub fn get_status(&self) -> EngineStatus {
        let (metrics, height) = (&self.context.metrics, self.pipeline.get_executed_height());
        let mut counters = Counters::new();
        FollowerMetrics {
            discarded_overlays: metrics.discarded_overlays,
            pushed_blocks: self.pushed_block_count,
            restored_snapshots: metrics.restored_snapshots,
            synced_blocks: metrics.synced_blocks,
            unlinked_snapshots: metrics.unlinked_snapshots,
        }
        .add_counters(&mut counters);
        self.sync.get_backfill().add_counters(&mut counters, height);
        EngineStatus {
            disk_delay_ms: self.upstreams.get_relayed_disk_delay().as_millis() as u32,
            phase: self.phase.get_phase(),
            height,
            halt_height: self.context.config.halt_height,
            counters,
            ..EngineStatus::default()
        }
    }
}
