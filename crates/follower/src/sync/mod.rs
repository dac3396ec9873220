//! Advances a follower's chain. A pushed body is executed into an overlay while the validators vote, and a
//! verified certificate commits it. Whatever was not pushed is requested.

mod body_source;
mod phase;
mod restore;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jonquil_engine::{Event, ExecutionJob, HaltReason, Message, SyncResponse};
use jonquil_storage::BlockReader;
use jonquil_types::{
    Block, BlockId, BlockRecord, BlockTimeline, Certificate, CertifiedBlock, Counters, EngineStatus,
    ExecutionOutput, Height, Round, Timestamp, scale_block_count,
};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use self::body_source::BodySourceSelector;
use self::phase::PhaseTracker;
use crate::upstream::{FetchError, Push, Upstreams};

/// Blocks that are requested or buffered at once.
const BLOCK_WINDOW: u64 = 16;
/// Pushed bodies that are kept, per height that can be in flight. The oldest is dropped.
const MAX_BODIES_PER_HEIGHT: usize = 3;
/// A pushed body proves nothing, so only this many of one height are executed without a certificate.
const MAX_SPECULATIONS_PER_HEIGHT: usize = 2;
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(100);
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Time for block sync between two attempts to restore a snapshot.
const RESTORE_RETRY_DELAY: Duration = Duration::from_secs(1);
const PRUNING_WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// The parts of the node that the synchronizer drives. The functions may block.
pub struct SyncPorts {
    /// Performs a job, and returns the event that answers it.
    pub perform_job: Box<dyn FnMut(ExecutionJob) -> Result<Option<Event>> + Send>,
    pub write_record: Box<dyn FnMut(BlockRecord) -> Result<()> + Send>,
    pub record_timeline: Box<dyn FnMut(BlockTimeline) + Send>,
    /// Called several times a second.
    pub publish_status: Box<dyn FnMut(EngineStatus) + Send>,
    pub block_reader: BlockReader,
    /// Runs the requests, so that downloading and verification overlap execution.
    pub runtime: Handle,
}

pub struct SyncParameters {
    /// The newest committed block, if any.
    pub tip: Option<Arc<Block>>,
    pub genesis_block_id: BlockId,
    pub block_interval: Duration,
    pub height_window: u64,
    /// A follower that is more blocks behind restores a snapshot. `None` never does.
    pub snapshot_threshold: Option<u64>,
    /// No block above it is executed.
    pub halt_height: Option<Height>,
}

struct Body {
    block: Arc<Block>,
    received_at: Timestamp,
    execution: Option<(Arc<ExecutionOutput>, Timestamp)>,
}

pub struct Synchronizer {
    ports: SyncPorts,
    upstreams: Arc<Upstreams>,
    pushes: mpsc::Receiver<Push>,
    block_window: u64,
    max_body_count: usize,
    snapshot_threshold: Option<u64>,
    halt_height: Height,
    height: Height,
    tip_id: BlockId,
    first_round: Option<Round>,
    /// Pushed, in the order of arrival.
    bodies: VecDeque<Body>,
    speculation_count: usize,
    /// Verified blocks inside the window.
    decided_blocks: BTreeMap<Height, CertifiedBlock>,
    /// Verified certificates inside the window whose body has not arrived.
    certificates: BTreeMap<Height, Certificate>,
    fetches: JoinSet<(Height, Result<CertifiedBlock, FetchError>)>,
    fetched_heights: BTreeMap<Height, AbortHandle>,
    is_next_block_pruned: bool,
    /// When a restore may be attempted, or an archive may warn of deleted blocks.
    next_restore_at: Instant,
    body_source: BodySourceSelector,
    phase: PhaseTracker,
    metrics: SyncMetrics,
}

jonquil_types::define_counters! {
    struct SyncMetrics {
        discarded_overlays,
        pushed_blocks,
        restored_snapshots,
        synced_blocks,
    }
}

impl Synchronizer {
    pub fn new(
        parameters: SyncParameters,
        ports: SyncPorts,
        upstreams: Arc<Upstreams>,
        pushes: mpsc::Receiver<Push>,
    ) -> Self {
        Self {
            ports,
            upstreams,
            pushes,
            block_window: scale_block_count(BLOCK_WINDOW, parameters.block_interval),
            max_body_count: MAX_BODIES_PER_HEIGHT * parameters.height_window as usize,
            snapshot_threshold: parameters.snapshot_threshold,
            halt_height: parameters.halt_height.unwrap_or(Height(u64::MAX)),
            height: parameters.tip.as_ref().map_or(Height(0), |tip| tip.get_height()),
            first_round: parameters.tip.as_deref().map(Block::get_child_round),
            tip_id: parameters.tip.map_or(parameters.genesis_block_id, |tip| tip.get_id()),
            bodies: VecDeque::new(),
            speculation_count: 0,
            decided_blocks: BTreeMap::new(),
            certificates: BTreeMap::new(),
            fetches: JoinSet::new(),
            fetched_heights: BTreeMap::new(),
            is_next_block_pruned: false,
            next_restore_at: Instant::now(),
            body_source: BodySourceSelector::new(parameters.height_window),
            phase: PhaseTracker::new(parameters.block_interval, parameters.halt_height),
            metrics: SyncMetrics::default(),
        }
    }

    /// Executes blocks on the polling thread. Returns only with a fatal error.
    pub async fn follow_chain(mut self) -> Result<()> {
        loop {
            while let Ok(push) = self.pushes.try_recv() {
                self.handle_push(push);
            }
            while let Some(result) = self.fetches.try_join_next() {
                result.into_iter().for_each(|(height, result)| self.handle_fetch(height, result));
            }
            self.publish_status();
            if self.needs_snapshot() {
                self.restore_snapshot().await?;
                self.next_restore_at = Instant::now() + RESTORE_RETRY_DELAY;
            }
            self.request_missing_blocks();
            if self.commit_next_block()? || self.execute_next_body()? {
                self.publish_status();
                // Lets the caller cancel this future during a long catch-up.
                tokio::task::yield_now().await;
                continue;
            }
            self.body_source.select_source(&self.upstreams);
            tokio::select! {
                Some(push) = self.pushes.recv() => self.handle_push(push),
                Some(Ok((height, result))) = self.fetches.join_next() => self.handle_fetch(height, result),
                () = sleep(TICK_INTERVAL) => {}
            }
        }
    }

    /// Returns the highest proven height that this node may execute.
    fn get_target_height(&self) -> Height {
        self.upstreams.get_highest_height().min(self.halt_height)
    }

    fn is_in_window(&self, height: Height) -> bool {
        self.height < height && height <= self.halt_height.min(self.height + self.block_window)
    }

    fn handle_push(&mut self, push: Push) {
        let height = match push {
            Push::Body(block) if self.is_in_window(block.get_height()) => {
                let height = block.get_height();
                if self.bodies.len() == self.max_body_count {
                    self.bodies.pop_front();
                }
                self.bodies.push_back(Body {
                    block,
                    received_at: Timestamp::read_system_clock(),
                    execution: None,
                });
                height
            }
            Push::Commit(certificate) if self.is_in_window(certificate.vote.height) => {
                *self.certificates.entry(certificate.vote.height).insert_entry(certificate).key()
            }
            _ => return,
        };
        let Some(certificate) = self.certificates.get(&height) else { return };
        if let Some(body) =
            self.bodies.iter().find(|body| certificate.commits_header(body.block.get_header()))
        {
            let certified = CertifiedBlock { block: body.block.clone(), certificate: certificate.clone() };
            self.decided_blocks.insert(height, certified);
        }
    }

    fn handle_fetch(&mut self, height: Height, result: Result<CertifiedBlock, FetchError>) {
        self.fetched_heights.remove(&height);
        match result {
            Ok(certified) if self.is_in_window(height) => {
                _ = self.decided_blocks.entry(height).or_insert(certified)
            }
            Err(FetchError::Pruned) if height == self.height + 1 => self.is_next_block_pruned = true,
            _ => {}
        }
    }

    fn request_missing_blocks(&mut self) {
        let last_height = self.get_target_height().min(self.height + self.block_window);
        for height in (self.height.0 + 1..=last_height.0).map(Height) {
            if self.decided_blocks.contains_key(&height) || self.fetched_heights.contains_key(&height) {
                continue;
            }
            let upstreams = self.upstreams.clone();
            let fetch = async move {
                let result = upstreams.fetch_block(height).await;
                if result.is_err() {
                    sleep(FETCH_RETRY_DELAY).await;
                }
                (height, result)
            };
            self.fetched_heights.insert(height, self.fetches.spawn_on(fetch, &self.ports.runtime));
        }
    }

    fn needs_snapshot(&mut self) -> bool {
        if Instant::now() < self.next_restore_at {
            return false;
        }
        // No honest node deletes one of the newest blocks.
        let is_pruned = std::mem::take(&mut self.is_next_block_pruned)
            && self.get_target_height() > self.height + self.upstreams.get_max_active_lag();
        if is_pruned && self.snapshot_threshold.is_none() {
            tracing::warn!(
                "no upstream has block {}; an archive needs an archive as an upstream",
                self.height + 1
            );
            self.next_restore_at = Instant::now() + PRUNING_WARNING_INTERVAL;
        }
        self.snapshot_threshold
            .is_some_and(|threshold| is_pruned || self.get_target_height() > self.height + threshold)
    }

    fn execute_block(&mut self, block: Arc<Block>) -> Result<(Arc<ExecutionOutput>, Timestamp)> {
        match (self.ports.perform_job)(ExecutionJob::Execute(block))? {
            Some(Event::Executed { output, .. }) => Ok((output, Timestamp::read_system_clock())),
            event => bail!("expected the result of an execution, found {event:?}"),
        }
    }

    /// Returns whether there was a pushed child of the tip to execute. A later body waits for the commit of its
    /// parent, which leaves it one block interval and spares the follower a second copy of the state.
    fn execute_next_body(&mut self) -> Result<bool> {
        let is_ready = |body: &Body| {
            let header = body.block.get_header();
            body.execution.is_none() && (header.height, header.parent_id) == (self.height + 1, self.tip_id)
        };
        let index = self.bodies.iter().position(is_ready);
        let Some(index) = index.filter(|_| self.speculation_count < MAX_SPECULATIONS_PER_HEIGHT) else {
            return Ok(false);
        };
        self.speculation_count += 1;
        self.bodies[index].execution = Some(self.execute_block(self.bodies[index].block.clone())?);
        Ok(true)
    }

    /// Returns whether the next block was here. Fails if its result differs from the certified one.
    fn commit_next_block(&mut self) -> Result<bool> {
        let height = self.height + 1;
        let Some(certified) = self.decided_blocks.remove(&height) else { return Ok(false) };
        // It may have been verified before an earlier block changed the validators. Signatures are cached.
        if !self.upstreams.is_valid_message(&Message::SyncResponse(SyncResponse::Block(certified.clone()))) {
            self.certificates.remove(&height);
            return Ok(false);
        }
        let (block, certificate) = (certified.block.clone(), &certified.certificate);
        ensure!(block.get_header().parent_id == self.tip_id, HaltReason::ConflictingChain { height });
        let body = self.bodies.iter().find(|body| body.block.get_id() == block.get_id());
        let (pushed_at, speculation) =
            (body.map(|body| body.received_at), body.and_then(|body| body.execution.clone()));
        let discarded_count = self.speculation_count - usize::from(speculation.is_some());
        let (output, executed_at) = speculation.map_or_else(|| self.execute_block(block.clone()), Ok)?;
        let decision = certificate.get_decision().context("a verified commit certificate has a decision")?;
        let local = output.result.compute_hash();
        ensure!(
            local == decision.result_hash,
            HaltReason::ResultMismatch { height, local, certified: decision.result_hash }
        );
        (self.ports.perform_job)(ExecutionJob::Commit(certified.clone()))?;
        let header = block.get_header();
        let timeline = BlockTimeline {
            reconstructed_at: pushed_at,
            executed_at: Some(executed_at),
            ..BlockTimeline::default()
        };
        (self.ports.record_timeline)(timeline.with_commit(
            &certified,
            self.first_round.unwrap_or(header.round),
            Timestamp::read_system_clock(),
        ));
        (self.ports.write_record)(BlockRecord::Commit { certified, output: Some(output) })?;
        self.metrics.pushed_blocks += u64::from(pushed_at.is_some());
        self.metrics.synced_blocks += u64::from(pushed_at.is_none());
        self.metrics.discarded_overlays += discarded_count as u64;
        self.body_source.record_commit(
            self.height,
            pushed_at.is_some() && discarded_count == 0,
            &self.upstreams,
        );
        self.phase.record_commit(header.time);
        self.move_tip(height, block.get_id());
        self.first_round = Some(block.get_child_round());
        Ok(true)
    }

    fn move_tip(&mut self, height: Height, block_id: BlockId) {
        (self.height, self.tip_id, self.first_round) = (height, block_id, None);
        (self.speculation_count, self.is_next_block_pruned) = (0, false);
        self.bodies.retain(|body| body.block.get_height() > height);
        self.certificates.retain(|other, _| *other > height);
        self.decided_blocks.retain(|other, _| *other > height);
        self.fetched_heights.extract_if(..=height, |_, _| true).for_each(|(_, fetch)| fetch.abort());
    }

    fn publish_status(&mut self) {
        let phase = self.phase.update_phase(self.height, self.get_target_height(), &self.upstreams);
        let mut counters = Counters::new();
        self.metrics.add_counters(&mut counters);
        let status = EngineStatus {
            phase,
            height: self.height,
            halt_height: self.phase.halt_height,
            counters,
            ..Default::default()
        };
        (self.ports.publish_status)(status);
    }
}
