//! The engine thread: takes a batch of input, handles it, dispatches the actions, and sleeps until
//! more input or the next deadline. It performs no I/O and verifies no signature.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use jonquil_engine::{Action, Event, ExecutionJob, Message, SyncRequest};
use jonquil_follower::{ReadBarrier, ReadProof};
use jonquil_network::FrameSender;
use jonquil_rpc::Feed;
use jonquil_types::metrics::ServingMetrics;
use jonquil_types::{
    EngineStatus, MonotonicTime, NodePhase, Now, Timestamp, ValidatorIndex, encode_large_value,
};
use parking_lot::RwLock;
use tokio::sync::Notify;

use crate::Protocol;
use crate::inbox::{Consumer, Inbox, Input, Lane};
use crate::mesh::Mesh;
use crate::monitoring::Monitor;
use crate::pool_thread::TransactionPorts;
use crate::published_status::PublishedStatus;
use crate::workers::WorkerQueues;

/// The status is also published after each commit and each change of phase.
pub const STATUS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct Clock {
    origin: Instant,
}

/// The queues that the engine thread reads and writes.
pub(crate) struct EnginePorts {
    pub(crate) mesh: Mesh,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) frame_sender: FrameSender,
    pub(crate) workers: WorkerQueues,
    pub(crate) feed: Feed,
    pub(crate) read_barrier: Arc<ReadBarrier>,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) status: Arc<RwLock<PublishedStatus>>,
    pub(crate) shutdown_readiness: Arc<Notify>,
}

pub(crate) struct EngineThread<P> {
    protocol: P,
    clock: Clock,
    ports: EnginePorts,
    transaction_ports: TransactionPorts,
    published_phase: NodePhase,
    has_voted: bool,
    status_due_at: MonotonicTime,
    dropped_job_count: u64,
}

impl Clock {
    pub(crate) fn new() -> Self {
        Self { origin: Instant::now() }
    }

    pub(crate) fn read_now(&self) -> Now {
        Now { monotonic: self.read_monotonic(), wall: Timestamp::read_system_clock() }
    }

    pub(crate) fn read_monotonic(&self) -> MonotonicTime {
        MonotonicTime(0) + self.origin.elapsed()
    }

    pub(crate) fn to_instant(&self, time: MonotonicTime) -> Instant {
        self.origin + (time - MonotonicTime(0))
    }
}

/// Encodes `message` once for all of `to`.
/// Returns the size of the frame.
pub(crate) fn queue_message(sender: &mut FrameSender, to: Vec<ValidatorIndex>, message: &Message) -> usize {
    let frame = encode_large_value(message);
    let byte_count = frame.len();
    sender.queue_frame(to, message.get_channel(), message.get_order(), frame.into());
    byte_count
}

impl<P: Protocol> EngineThread<P> {
    pub(crate) fn new(protocol: P, clock: Clock, ports: EnginePorts) -> Self {
        Self {
            protocol,
            clock,
            transaction_ports: TransactionPorts::new(&ports.workers),
            ports,
            published_phase: NodePhase::default(),
            has_voted: false,
            status_due_at: MonotonicTime(0),
            dropped_job_count: 0,
        }
    }

    /// Fails on `Action::Halt`.
    pub(crate) fn run_until_closed(mut self) -> Result<()> {
        let mut batch = Vec::new();
        self.dispatch_actions()?;
        loop {
            self.publish_status();
            let deadline = self.protocol.get_next_deadline().min(self.status_due_at);
            if !self.ports.inbox.take_batch(Consumer::Engine, self.clock.to_instant(deadline), &mut batch) {
                return Ok(());
            }
            // Consensus input precedes the timeout, because votes that have arrived must count against it.
            for (_, input) in batch.drain(..batch.partition_point(|(lane, _)| *lane == Lane::Consensus)) {
                self.handle_input(input)?;
            }
            if self.protocol.get_next_deadline() <= self.clock.read_monotonic() {
                self.handle_event(Event::Timeout)?;
            }
            for (_, input) in batch.drain(..) {
                self.handle_input(input)?;
            }
        }
    }

    fn handle_input(&mut self, input: Input) -> Result<()> {
        match input {
            Input::Event(event, _permit) => {
                self.ports.mesh.table.convert_event(event).map_or(Ok(()), |event| self.handle_event(event))
            }
            Input::Submission(call) => {
                let event = self.transaction_ports.open_call(call);
                self.handle_event(event)
            }
        }
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        self.protocol.handle_event(event, self.clock.read_now());
        self.dispatch_actions()
    }

    fn dispatch_actions(&mut self) -> Result<()> {
        self.protocol.drain_actions().into_iter().try_for_each(|action| self.dispatch_action(action))?;
        self.ports.frame_sender.flush_frames();
        Ok(())
    }

    /// A worker's queue is closed only after a failure, which that worker's thread reports.
    fn dispatch_action(&mut self, action: Action) -> Result<()> {
        let workers = &self.ports.workers;
        match action {
            Action::Send { to, message } => {
                let to = self.ports.mesh.table.convert_recipients(to);
                if matches!(message, Message::SyncRequest(_)) {
                    to.iter().for_each(|peer| self.ports.inbox.add_response_credit(*peer));
                }
                self.ports.inbox.frame_counters.record_sent_frames(&message, to.len());
                queue_message(&mut self.ports.frame_sender, to, &message);
            }
            Action::SetPeers(table) => self.ports.mesh.set_table(table),
            Action::VerifyTransactions { .. } | Action::CheckFees(_) | Action::Admitted { .. } => {
                self.transaction_ports.dispatch_action(action)
            }
            Action::Forward(event) => {
                self.ports.inbox.push_inputs([(Lane::Command, Input::Event(*event, None))])
            }
            Action::VerifyCertificate { block_id, certificate } => {
                _ = workers.certificates.send((block_id, certificate));
            }
            Action::WriteVoteLog { sequence, state } => _ = workers.vote_log.send((sequence, state)),
            Action::WriteBlockLog { sequence, record } => _ = workers.block_log.send((sequence, record)),
            Action::Execute(job) => {
                if let ExecutionJob::Commit(certified) = &job {
                    self.ports.feed.publish_decision(certified);
                    self.status_due_at = MonotonicTime(0);
                }
                _ = workers.execution.send(job);
            }
            Action::Serve { to, request } => {
                let Some(to) = self.ports.mesh.table.get_mesh_index(to) else { return Ok(()) };
                let is_backfill = matches!(request, SyncRequest::Page { .. } | SyncRequest::BlockPage { .. });
                let queue = if is_backfill { &workers.page_requests } else { &workers.sync_requests };
                self.dropped_job_count += u64::from(queue.try_send((to, request)).is_err());
            }
            Action::Backfill(job) => _ = workers.backfill.send(job),
            Action::StoreEvidence(evidence) => {
                self.dropped_job_count += u64::from(workers.evidence.try_send(evidence).is_err());
            }
            Action::ReportReadQuorum { nonce, quorum } => {
                let proof = ReadProof { nonce, path: Vec::new(), quorum };
                self.ports.read_barrier.complete_round(&proof, self.ports.mesh.table.get_committee());
            }
            Action::RecordTimeline(timeline) => {
                self.ports.monitor.metrics.observe_timeline(&timeline);
                self.ports.feed.publish_timeline(timeline);
            }
            Action::Halt(reason) => return Err(reason.into()),
        }
        Ok(())
    }

    /// The time since the boot that no field accounts for is execution, or its wait for a core.
    fn log_first_vote(&self, status: &EngineStatus) {
        let seconds = self.ports.monitor.started_at.elapsed().as_secs_f64();
        tracing::info!(
            height = %status.last_vote_height,
            since_boot_ms = self.clock.origin.elapsed().as_millis(),
            handshake_ms = status.counters.get("handshake_ms"),
            synced_blocks = status.counters.get("synced_blocks"),
            download_wait_ms = status.counters.get("sync_download_wait_ms"),
            disk_wait_ms = status.counters.get("sync_disk_wait_ms"),
            cpu_ms = self.ports.feed.get_status().map(|node| (node.cpu_seconds * 1e3) as u64),
            "sent the first vote {seconds:.1} s after the start"
        );
    }

    fn publish_status(&mut self) {
        let (now, phase) = (self.clock.read_monotonic(), self.protocol.get_phase());
        if phase == self.published_phase && now < self.status_due_at {
            return;
        }
        let mut status = self.protocol.get_status();
        if phase != self.published_phase {
            tracing::info!(height = %status.height, "the phase is now {phase:?}");
        }
        if status.last_vote_height.0 > 0 && !std::mem::replace(&mut self.has_voted, true) {
            self.log_first_vote(&status);
        }
        ServingMetrics { serving_dropped_jobs: self.dropped_job_count }.add_counters(&mut status.counters);
        self.ports.monitor.record_heartbeat(phase, status.disk_delay_ms);
        self.ports.status.write().replace_status(status);
        if self.protocol.get_engine().is_ready_for_shutdown() {
            self.ports.shutdown_readiness.notify_one();
        }
        (self.published_phase, self.status_due_at) = (phase, now + STATUS_INTERVAL);
    }
}
