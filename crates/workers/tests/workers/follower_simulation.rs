//! A follower with real workers on a simulated disk, on virtual time. A seed sets the delay of each message and job.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::*;
use jonquil_storage::SimulatedDisk;
use jonquil_types::*;
use jonquil_workers::ExecutionOutcome;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Chain, Node};

const MAX_DELAY_MS: u64 = 40;
const SLOW_CHUNK_INTERVAL: Duration = Duration::from_secs(2);
const PADDED_HISTORY_START: u64 = 60;
const EXPENSIVE_PAYLOAD: &[u8] = b"expensive";

/// How an upstream alters the feed of the honest source.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Honest,
    Disconnected,
    /// Pushes only certificates, and answers no request.
    Withholding,
    /// Pushes five bodies that never commit, one of them with unknown rules.
    FalseBodies,
    /// Pushes those at every eighth height, and the true body at the others.
    OccasionalFalseBodies,
    /// Pushes two bodies that never commit for each of the first eight heights at once, and nothing else.
    EarlyFalseBodies,
    /// Pushes only bodies whose execution time has no bound.
    ExpensiveBodies,
    FalsePruning,
    ForgedChunks,
    FalseChunkCount,
    /// Answers from `Simulation::slow_source`, with one chunk per `SLOW_CHUNK_INTERVAL` after `undelayed_chunk_count`.
    SlowChunks,
    /// Answers from `Simulation::slow_source`, with a history from `PADDED_HISTORY_START`, and sends each of its blocks
    /// only `SLOW_CHUNK_INTERVAL` after the previous one.
    SlowHistory,
    /// Serves other certified blocks below `Options::trusted_height`.
    ForgedAncestors,
}

/// Each queue delivers its events in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Upstream(ValidatorIndex),
    Execution,
    BlockLog,
    Checkpoint,
    Backfill,
}

pub struct Simulation<'a> {
    pub follower: Follower,
    pub node: Node<'a>,
    pub verifier: Verifier,
    /// The time and the height of each execution.
    pub executions: Vec<(MonotonicTime, Height)>,
    pub rejected_behaviors: Vec<Behavior>,
    pub slow_source: Option<Node<'a>>,
    pub slow_chunk_count: u32,
    pub undelayed_chunk_count: u32,
    /// The time for which a chunk occupies the link that all upstreams share.
    pub chunk_transfer_time: Duration,
    pub abort_count: u32,
    link_idle_at: MonotonicTime,
    next_slow_chunk_at: MonotonicTime,
    chain: &'a Chain,
    behaviors: Vec<Behavior>,
    trusted_height: Height,
    queues: BTreeMap<Queue, VecDeque<(MonotonicTime, FollowerEvent)>>,
    now: Now,
    random: ChaCha8Rng,
}

#[derive(Clone, Default)]
pub struct Options {
    pub config: EngineConfig,
    pub behaviors: Vec<Behavior>,
    pub is_archive: bool,
    pub seed: u64,
    pub trusted_height: Height,
    pub start_time: Timestamp,
}

impl<'a> Simulation<'a> {
    pub fn new(chain: &'a Chain, disk: &SimulatedDisk, options: Options) -> Self {
        let Options { config, behaviors, is_archive, seed, trusted_height, start_time } = options;
        let now = Now { wall: start_time, ..Now::default() };
        let Node { boot_state, workers, .. } = chain.boot_node(disk);
        let stored_height = workers.block_reader.find_stored_height(Height(u64::MAX));
        drop(workers);
        let mut simulation = Self {
            verifier: Verifier::from_history(boot_state.history.clone()),
            follower: Follower::new(
                config,
                &chain.genesis,
                boot_state,
                behaviors.len() as u16,
                is_archive,
                now,
            )
            .with_cost_function(
                |payload| if payload == EXPENSIVE_PAYLOAD { limits::MAX_BLOCK_COST + 1 } else { 1 },
            )
            .with_trusted_height(trusted_height)
            .with_stored_height(stored_height),
            node: chain.boot_node(disk),
            executions: Vec::new(),
            rejected_behaviors: Vec::new(),
            slow_source: None,
            slow_chunk_count: 0,
            undelayed_chunk_count: 0,
            chunk_transfer_time: Duration::ZERO,
            abort_count: 0,
            link_idle_at: MonotonicTime(0),
            next_slow_chunk_at: MonotonicTime(0),
            chain,
            behaviors,
            trusted_height,
            queues: BTreeMap::new(),
            now,
            random: ChaCha8Rng::seed_from_u64(seed),
        };
        for (upstream, _) in simulation.list_connected() {
            simulation.queue_event(Queue::Upstream(upstream), Event::PeerConnected(upstream));
            simulation.queue_heartbeat(upstream, NodePhase::Active);
        }
        simulation
    }

    fn list_connected(&self) -> Vec<(ValidatorIndex, Behavior)> {
        let upstreams = (0..).map(ValidatorIndex).zip(self.behaviors.clone());
        upstreams.filter(|(_, behavior)| *behavior != Behavior::Disconnected).collect()
    }

    fn queue_event(&mut self, queue: Queue, event: impl Into<FollowerEvent>) {
        let time = self.now.monotonic + Duration::from_millis(self.random.random_range(1..=MAX_DELAY_MS));
        self.queues.entry(queue).or_default().push_back((time, event.into()));
    }

    pub fn queue_heartbeat(&mut self, from: ValidatorIndex, phase: NodePhase) {
        self.queue_event(Queue::Upstream(from), FollowerEvent::Heartbeat(from, phase));
    }

    pub fn queue_disk_delay(&mut self, from: ValidatorIndex, delay: Duration) {
        self.queue_event(Queue::Upstream(from), FollowerEvent::DiskDelay(from, delay));
    }

    pub fn queue_message(&mut self, from: ValidatorIndex, message: Message) {
        let event = self.verifier.verify_messages(vec![(from, message)]).remove(0);
        self.queue_event(Queue::Upstream(from), event);
    }

    pub fn queue_body(&mut self, from: ValidatorIndex, body: Arc<Block>) {
        self.queue_event(Queue::Upstream(from), FollowerEvent::Body(from, body));
    }

    /// Lets `source` commit one block per interval up to `last_height`.
    pub fn follow_source(&mut self, source: &mut Node, last_height: u64) {
        for height in source.get_checked_height() + 1..=last_height {
            source.advance_to(height).unwrap();
            let CertifiedBlock { block, certificate } = self.chain.get_block(height);
            self.now.wall = block.get_header().time;
            for (upstream, behavior) in self.list_connected() {
                if self.follower.get_body_source() == Some(upstream) {
                    for body in self.list_pushed_bodies(behavior, &block) {
                        self.queue_body(upstream, body);
                    }
                }
                self.queue_message(upstream, Message::Certificate(certificate.clone()));
            }
            self.run_for(source, self.chain.genesis.block_interval);
        }
    }

    fn list_pushed_bodies(&self, behavior: Behavior, block: &Arc<Block>) -> Vec<Arc<Block>> {
        match behavior {
            Behavior::Withholding => Vec::new(),
            Behavior::OccasionalFalseBodies if block.get_height().0.is_multiple_of(8) => {
                self.list_pushed_bodies(Behavior::FalseBodies, block)
            }
            Behavior::EarlyFalseBodies => (1..=8)
                .filter(|_| block.get_height() == Height(1))
                .flat_map(|height| [[0], [1]].map(|payload| self.chain.build_block(height, &payload)))
                .collect(),
            Behavior::FalseBodies => {
                let metadata = BlockMetadata { rules_version: RulesVersion(99), ..BlockMetadata::default() };
                let unsupported = Block::new(block.get_header().get_position(), metadata, Vec::new());
                let others = (0..4).map(|index| self.chain.build_block(block.get_height().0, &[index]));
                std::iter::once(Arc::new(unsupported)).chain(others).collect()
            }
            Behavior::ExpensiveBodies => {
                let parameters = ParameterChange { block_interval_us: None, settings: Vec::new() };
                let change = ValidatorChange::from_parameters(&self.chain.genesis.to_committee(), parameters);
                let validator_change = Some(Arc::new(SignedChange { change, approvals: Vec::new() }));
                let build_body =
                    |metadata| Arc::new(Block::new(block.get_header().get_position(), metadata, Vec::new()));
                vec![
                    build_body(BlockMetadata { validator_change, ..Default::default() }),
                    build_body(BlockMetadata { rules_version: RulesVersion::V1, ..Default::default() }),
                    self.chain.build_block(block.get_height().0, EXPENSIVE_PAYLOAD),
                ]
            }
            _ => vec![block.clone()],
        }
    }

    /// Compares the committed state with the reference after each event.
    pub fn run_for(&mut self, source: &mut Node, duration: Duration) {
        let deadline = self.now.monotonic + duration;
        while self.now.monotonic < deadline {
            let timeout = (self.follower.get_next_deadline(), Event::Timeout.into());
            let queue =
                self.queues.values_mut().filter(|queue| !queue.is_empty()).min_by_key(|queue| queue[0].0);
            let (time, event) =
                queue.and_then(|queue| queue.pop_front_if(|next| next.0 < timeout.0)).unwrap_or(timeout);
            self.now.monotonic = self.now.monotonic.max(time);
            self.follower.handle_event(event, &self.verifier.get_history(), self.now);
            self.follower.drain_actions().into_iter().for_each(|action| self.perform_action(action, source));
            for upstream in self.follower.drain_faulty_upstreams() {
                let behavior =
                    std::mem::replace(&mut self.behaviors[upstream.to_usize()], Behavior::Disconnected);
                self.rejected_behaviors.push(behavior);
                self.queue_event(Queue::Upstream(upstream), Event::PeerDisconnected(upstream));
            }
            self.node.workers.checkpoint.run_step().unwrap();
            if let Some(event) = self.node.workers.checkpoint.take_event() {
                self.queue_event(Queue::Checkpoint, event);
            }
            self.node.get_checked_height();
        }
    }

    fn answer_request(&mut self, upstream: ValidatorIndex, request: SyncRequest, source: &mut Node) {
        let response = match (self.behaviors[upstream.to_usize()], request) {
            (Behavior::ForgedAncestors, SyncRequest::Block(height)) if height < self.trusted_height => {
                let block = self.chain.build_block(height.0, b"forged");
                SyncResponse::Block(self.chain.certify_block(block, Hash::default()))
            }
            (Behavior::SlowHistory, SyncRequest::Block(height))
                if self.now.monotonic
                    < MonotonicTime(0) + SLOW_CHUNK_INTERVAL * (height - PADDED_HISTORY_START).0 as u32 =>
            {
                SyncResponse::BlockUnavailable { height, earliest_height: Height(1) }
            }
            (Behavior::SlowHistory, _) => {
                let mut response = self.slow_source.as_mut().unwrap().workers.serving.handle_request(request);
                if let SyncResponse::Manifest(Some(manifest)) = &mut response {
                    let (manifest, first) =
                        (Arc::make_mut(manifest), self.chain.get_block(PADDED_HISTORY_START));
                    (manifest.history_header, manifest.history_certificate) =
                        (first.block.get_header().clone(), first.certificate);
                }
                response
            }
            (Behavior::SlowChunks, _) => {
                if matches!(request, SyncRequest::Chunk { .. }) {
                    if self.now.monotonic < self.next_slow_chunk_at
                        && self.slow_chunk_count >= self.undelayed_chunk_count
                    {
                        return;
                    }
                    self.next_slow_chunk_at = self.now.monotonic + SLOW_CHUNK_INTERVAL;
                    self.slow_chunk_count += 1;
                }
                self.slow_source.as_mut().unwrap().workers.serving.handle_request(request)
            }
            _ => source.workers.serving.handle_request(request),
        };
        if let Some(response) = alter_response(self.behaviors[upstream.to_usize()], response) {
            let is_chunk = matches!(response, SyncResponse::Chunk { bytes: Some(_), .. });
            self.queue_message(upstream, Message::SyncResponse(response));
            if is_chunk {
                self.link_idle_at = self.link_idle_at.max(self.now.monotonic) + self.chunk_transfer_time;
                let (time, _) = self.queues.get_mut(&Queue::Upstream(upstream)).unwrap().back_mut().unwrap();
                *time = self.link_idle_at.max(*time);
            }
        }
    }

    fn perform_action(&mut self, action: Action, source: &mut Node) {
        match action {
            Action::Send { to, message: Message::SyncRequest(request) } => {
                to.into_iter().for_each(|upstream| self.answer_request(upstream, request, source))
            }
            Action::Execute(job) => {
                if let ExecutionJob::Execute(block) = &job {
                    self.executions.push((self.now.monotonic, block.get_height()));
                }
                self.abort_count += u32::from(matches!(job, ExecutionJob::AbortRestore));
                for outcome in self.node.run_job(job).unwrap() {
                    if let ExecutionOutcome::Event(event) = outcome {
                        self.queue_event(Queue::Execution, event);
                    }
                }
            }
            Action::WriteBlockLog { sequence, record } => {
                self.node.write_record(record).unwrap();
                self.queue_event(Queue::BlockLog, Event::BlockLogSynced(sequence));
            }
            Action::Backfill(job) => {
                let report = self.node.workers.backfill.handle_job(job).unwrap();
                self.queue_event(Queue::Backfill, Event::BackfillJobFinished(report));
            }
            Action::RecordTimeline(_) | Action::SetPeers(_) => {}
            action => panic!("unexpected action {action:?}"),
        }
    }
}

fn alter_response(behavior: Behavior, mut response: SyncResponse) -> Option<SyncResponse> {
    match (behavior, &mut response) {
        (Behavior::Disconnected | Behavior::Withholding, _) => return None,
        (Behavior::FalsePruning, SyncResponse::Block(certified)) => {
            let height = certified.block.get_height();
            return Some(SyncResponse::BlockUnavailable { height, earliest_height: height + 1 });
        }
        (Behavior::ForgedChunks, SyncResponse::Chunk { bytes: Some(bytes), .. }) => {
            let index = bytes.len() / 2;
            bytes[index] ^= 1;
        }
        (Behavior::FalseChunkCount, SyncResponse::Manifest(Some(manifest))) => {
            Arc::make_mut(manifest).chunk_count += 1
        }
        _ => {}
    }
    Some(response)
}
