//! The engine thread: the order of the node's loop, and what each event and action costs it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jonquil_engine::{Action, Event, ExecutionJob, TransactionSource};
use jonquil_node::Protocol;
use jonquil_node::queues::{Input, Lane, STATUS_INTERVAL};
use jonquil_rpc::Admission;
use jonquil_types::{Counters, MonotonicTime, NodePhase};
use tokio::sync::oneshot;

use super::{Step, Validator};
use crate::scenario::fault::Fault;
use crate::simulator::prediction::costs::Costs;
use crate::simulator::prediction::environment::{Environment, read_clock};

const REMOVALS_PER_TIMEOUT: usize = 1024;
/// The machine runs this much longer than an interrupted engine, so that the frames already sent leave it.
const FLUSH_DURATION: Duration = Duration::from_millis(20);

/// One part of a pass of the loop.
#[expect(clippy::large_enum_variant, reason = "most operations are inputs")]
enum Operation {
    HandleInput(Input),
    HandleTimeout,
    FlushFrames,
    FlushOutputs,
}

pub(super) struct EngineThread {
    protocol: Box<dyn Protocol>,
    /// What remains of the current pass.
    operations: VecDeque<Operation>,
    wake_at: MonotonicTime,
    status_due_at: MonotonicTime,
    published_phase: NodePhase,
    pending_submissions: BTreeMap<u64, oneshot::Sender<Admission>>,
    next_token: u64,
    /// The committed transactions whose removal from the pool is not yet paid for.
    unremoved_count: usize,
}

fn compute_event_cost(event: &Event, costs: &Costs) -> f64 {
    let inserted_count = match event {
        Event::TransactionsVerified { results, .. } => results.len(),
        _ => 0,
    };
    costs.engine_event + inserted_count as f64 * costs.pool_insert
}

/// Returns the cost of the work inside the engine that `action` is the result of.
fn compute_action_cost(action: &Action, costs: &Costs) -> f64 {
    let (transaction_count, cost) = match action {
        Action::VerifyTransactions { transactions, .. } => (transactions.len(), costs.received_transaction),
        Action::Execute(ExecutionJob::Execute(block)) => {
            (block.get_transactions().len(), costs.block_transaction)
        }
        Action::Execute(ExecutionJob::Commit(certified)) => {
            (certified.block.get_transactions().len(), costs.pool_commit)
        }
        _ => return 0.0,
    };
    transaction_count as f64 * cost
}

impl EngineThread {
    pub fn new(protocol: Box<dyn Protocol>) -> Self {
        Self {
            protocol,
            operations: VecDeque::new(),
            wake_at: MonotonicTime(0),
            status_due_at: MonotonicTime(0),
            published_phase: NodePhase::default(),
            pending_submissions: BTreeMap::new(),
            next_token: 0,
            unremoved_count: 0,
        }
    }

    pub fn get_wake_time(&self) -> MonotonicTime {
        self.wake_at
    }

    pub fn get_counters(&self) -> Counters {
        self.protocol.get_status().counters
    }

    fn convert_input(&mut self, input: Input) -> Option<Event> {
        match input {
            Input::Event(event, _) => self.protocol.get_engine().get_peer_table().convert_event(event),
            Input::Submission(jonquil_rpc::QueuedCall { arrival, transactions, reply, .. }) => {
                self.next_token += 1;
                self.pending_submissions.insert(self.next_token, reply);
                let submitter = arrival.into_submitter();
                Some(Event::Submit { token: self.next_token, submitter, transactions })
            }
        }
    }
}

impl Validator {
    pub(super) fn run_engine(&mut self, environment: &Environment) -> Option<Step> {
        if self.engine.operations.is_empty() && (!self.inbox.is_empty() || self.engine.wake_at <= self.now) {
            self.begin_pass();
        }
        let engine = &mut self.engine;
        let event = loop {
            let event = match engine.operations.pop_front()? {
                Operation::HandleInput(input) => engine.convert_input(input),
                Operation::HandleTimeout => {
                    (engine.protocol.get_next_deadline() <= self.now).then_some(Event::Timeout)
                }
                Operation::FlushFrames if !self.network.has_queued_frames() => None,
                Operation::FlushFrames => {
                    return Some(Step::new(0.0, |validator, _| validator.network.flush_frames()));
                }
                Operation::FlushOutputs => return Some(Step::new(0.0, Self::flush_outputs)),
            };
            if let Some(event) = event {
                break event;
            }
        };
        let removed_count = if matches!(event, Event::Timeout) {
            engine.unremoved_count.min(REMOVALS_PER_TIMEOUT)
        } else {
            0
        };
        engine.unremoved_count -= removed_count;
        let event_cost = compute_event_cost(&event, &environment.costs)
            + removed_count as f64 * environment.costs.pool_removal;
        engine.protocol.handle_event(event, read_clock(self.now));
        let mut actions = engine.protocol.drain_actions();
        if self.freezes_in_proposal_after.is_some_and(|time| time <= self.now) {
            self.interrupt_proposal(&mut actions);
        }
        let action_cost: f64 =
            actions.iter().map(|action| compute_action_cost(action, &environment.costs)).sum();
        Some(Step::new(event_cost + action_cost, |validator, environment| {
            actions.into_iter().for_each(|action| validator.dispatch_action(action, environment));
        }))
    }

    fn interrupt_proposal(&mut self, actions: &mut Vec<Action>) {
        let (fault, own_index) = (Fault::CrashInShards, self.engine.protocol.get_engine().get_own_index());
        if self.frozen_at <= self.now + FLUSH_DURATION {
            actions.clear();
        } else if fault.truncate_broadcast(fault.get_default_share(), own_index, actions).is_some() {
            self.frozen_at = self.now + FLUSH_DURATION;
        }
    }

    fn begin_pass(&mut self) {
        let mut batch = Vec::new();
        self.inbox.take_batch(&mut batch);
        let consensus_count = batch.partition_point(|(lane, _)| *lane == Lane::Consensus);
        let mut inputs = batch.into_iter().map(|(_, input)| Operation::HandleInput(input));
        let operations = &mut self.engine.operations;
        operations.extend(inputs.by_ref().take(consensus_count));
        operations.extend([Operation::HandleTimeout, Operation::FlushFrames]);
        operations.extend(inputs.chain([Operation::FlushOutputs]));
    }

    fn flush_outputs(&mut self, _: &Environment) {
        let engine = &mut self.engine;
        self.network.flush_frames();
        let phase = engine.protocol.get_phase();
        if phase != engine.published_phase || engine.status_due_at <= self.now {
            (engine.published_phase, engine.status_due_at) = (phase, self.now + STATUS_INTERVAL);
        }
        engine.wake_at = engine.protocol.get_next_deadline().min(engine.status_due_at);
    }

    /// The validator set never changes, so a peer's index in the engine is also its index in the cluster.
    fn dispatch_action(&mut self, action: Action, environment: &Environment) {
        match action {
            Action::Send { to, message } => self.queue_message(&to, message, environment),
            Action::SetPeers(table) => {
                let refused = table.get_quarantined_peers().iter().filter(|(_, it)| it.closes_session());
                refused.for_each(|(peer, _)| self.close_session(peer.to_usize()))
            }
            Action::VerifyTransactions { source, transactions } => {
                let queue = match source {
                    TransactionSource::Submission { .. } => &mut self.verification.submissions,
                    TransactionSource::Gossip { is_urgent: true, .. } => &mut self.verification.urgent_gossip,
                    TransactionSource::Gossip { .. } => &mut self.verification.gossip,
                    TransactionSource::Repair { .. } => &mut self.verification.repairs,
                };
                queue.push_back((source, transactions));
            }
            Action::VerifyCertificate { block_id, certificate } => {
                self.verification.certificates.push_back((block_id, certificate))
            }
            Action::CheckFees(job) => self.workers.fee_jobs.push_back(job),
            Action::WriteVoteLog { sequence, .. } => self.workers.vote_log_sequence = Some(sequence),
            Action::WriteBlockLog { sequence, record } => self.workers.block_log.push((sequence, record)),
            Action::Execute(job) => {
                if let ExecutionJob::Commit(certified) = &job {
                    self.engine.unremoved_count += certified.block.get_transactions().len();
                    self.engine.status_due_at = self.now;
                    self.rpc.decided_ids.push_back(certified.block.get_id());
                }
                self.workers.execution.push_back(job);
            }
            Action::Serve { to, request } => self.workers.sync_requests.push_back((to, request)),
            Action::Admitted { token, height, results } => {
                if let Some(reply) = self.engine.pending_submissions.remove(&token) {
                    _ = reply.send(Admission { height, results });
                }
            }
            Action::RecordTimeline(timeline) => self.observation.record_timelines(vec![timeline]),
            // No node restores a snapshot, so none lacks a block.
            Action::Forward(_)
            | Action::Backfill(_)
            | Action::StoreEvidence(_)
            | Action::ReportReadQuorum { .. } => {}
            Action::Halt(reason) if self.is_honest => self.failure = Some(reason.into()),
            Action::Halt(_) => self.frozen_at = self.now,
        }
    }
}
