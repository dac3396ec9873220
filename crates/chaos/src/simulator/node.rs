//! A machine with its disk and clock, and the life of its process: start, pause and stop.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{BootState, Engine, ExecutionJob, PeerTable};
use jonquil_exchange::Exchange;
use jonquil_node::Protocol;
use jonquil_state::Application;
use jonquil_storage::{SimulatedDisk, VoteLog};
use jonquil_types::limits::MAX_BLOCK_COST;
use jonquil_types::testing::derive_validator_key;
use jonquil_types::{
    Ballot, BlockId, BlockRecord, Height, MonotonicTime, Now, SigningKey, SigningState, Timestamp,
    ValidatorIndex, Vote,
};
use jonquil_workers::{BootParameters, WorkerError, Workers, boot_workers};
use rand::RngExt;

use super::checker::{VotePosition, is_recorded_position};
use super::defects::DefectiveEngine;
use super::plan::Role;
use super::scheduler::{Input, NodeIndex, Task};
use super::sessions::weaken_replay_set;
use super::simulation::{Simulation, add_count};
use super::violation::{Checked, require};
use super::{Fault, ViolationKind};
use crate::behavior::ByzantineEngine;

/// The transactions in a full block of a run with scarce credit.
const SCARCE_BLOCK_CAPACITY: u32 = 4;

pub(super) struct Node {
    pub validator: ValidatorIndex,
    pub role: Role,
    pub key: SigningKey,
    pub disk: SimulatedDisk,
    pub process: Option<Box<Process>>,
    /// Identifies the current process.
    pub start_count: u32,
    /// The healing left this node out, so it does not restart.
    pub is_excluded: bool,
    /// The last commit that a snapshot restore has begun to write.
    pub history_height: Height,
    /// The bodies that stopped processes had fsynced.
    pub synced_bodies: BTreeSet<BlockId>,
    pub clock_offset_micros: i64,
    /// The fault that makes writes fail, and the time from which a restart finds it repaired.
    pub write_fault: Option<(Fault, MonotonicTime)>,
    /// Set from a loss of fsynced data until the validator has provably recovered.
    pub damage: Option<Damage>,
    pub crash_trigger: Option<CrashTrigger>,
    pub slow_disk: Slowdown,
    pub slow_execution: Slowdown,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Slowdown {
    pub until: MonotonicTime,
    pub max_delay: Duration,
}

pub(super) enum CrashTrigger {
    /// The node crashes after this many more frames.
    Send(u32),
    /// After the next precommit for a block; the node then returns with `old_disk`, if any.
    Precommit { fault: Fault, old_disk: Option<SimulatedDisk> },
}

#[derive(Default)]
pub(super) struct Damage {
    /// Whether a process has started since the latest damage. The other fields describe the latest start.
    pub has_booted: bool,
    /// The highest height of a vote before that start.
    pub vote_height: Height,
    /// Set while the vote log is intact but old: the honest processes that hold a vote which it lacks.
    pub witnesses: Option<Vec<(NodeIndex, u32)>>,
}

pub(super) struct Process {
    pub protocol: Replica,
    pub peer_table: Arc<PeerTable>,
    pub workers: Workers<Exchange>,
    pub started_at: MonotonicTime,
    pub timer_at: MonotonicTime,
    /// Consecutive timeouts after which the deadline was still due.
    pub overdue_count: u32,
    /// The input that waits while the process is paused.
    pub backlog: Option<Vec<Input>>,
    pub vote_log_queue: Vec<(u64, SigningState)>,
    pub block_log_queue: VecDeque<(u64, BlockRecord)>,
    pub execution_queue: VecDeque<ExecutionJob>,
    /// By `Worker`: whether its next step is scheduled.
    pub busy_workers: [bool; 4],
    pub last_ordered_event_at: MonotonicTime,
    pub durable: DurableRecords,
    /// By validator: the votes of the last window of heights that arrived directly from it.
    pub received_votes: Vec<BTreeSet<VotePosition>>,
}

pub(super) enum Replica {
    Honest(Box<dyn Protocol>),
    Byzantine(Box<ByzantineEngine>),
}

/// What a process found on its disk at its start, and what its workers have since reported as fsynced.
pub(super) struct DurableRecords {
    pub signing_state: SigningState,
    pub commit_height: Height,
    pub bodies: BTreeSet<BlockId>,
    /// The precommits that the start found on a damaged disk, and whose bodies an earlier process had fsynced.
    pub inherited_precommits: Vec<Vote>,
}

impl Deref for Replica {
    type Target = dyn Protocol;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Honest(engine) => &**engine,
            Self::Byzantine(engine) => &**engine,
        }
    }
}

impl DerefMut for Replica {
    fn deref_mut(&mut self) -> &mut Self::Target {
        match self {
            Self::Honest(engine) => &mut **engine,
            Self::Byzantine(engine) => &mut **engine,
        }
    }
}

impl Node {
    pub fn new(seed: u64, validator: ValidatorIndex, role: Role) -> Self {
        let (disk, key) = (SimulatedDisk::new(), derive_validator_key(seed, validator));
        VoteLog::create_for_new_key(&disk, key.get_public_key()).expect("a new simulated disk has no fault");
        Self {
            validator,
            role,
            key,
            disk,
            process: None,
            start_count: 0,
            is_excluded: false,
            history_height: Height(0),
            synced_bodies: BTreeSet::new(),
            clock_offset_micros: 0,
            write_fault: None,
            damage: None,
            crash_trigger: None,
            slow_disk: Slowdown::default(),
            slow_execution: Slowdown::default(),
        }
    }

    /// Returns the process unless it is stopped or paused.
    pub fn get_running_process(&self) -> Option<&Process> {
        self.process.as_deref().filter(|process| process.backlog.is_none())
    }

    fn list_inherited_precommits(&self, signing_state: &SigningState) -> Vec<Vote> {
        let has_synced_body = |vote: &Vote| matches!(vote.ballot, Ballot::Precommit(Some(it)) if self.synced_bodies.contains(&it.block_id));
        signing_state
            .votes
            .iter()
            .map(|signed| signed.vote)
            .filter(|vote| self.damage.is_some() && has_synced_body(vote))
            .collect()
    }

    pub fn repair_writes(&mut self) {
        self.write_fault = None;
        self.disk.fail_after_operations(None);
        self.disk.set_capacity(None);
    }
}

impl Simulation<'_> {
    /// Panics if the node is stopped.
    pub fn get_process_mut(&mut self, node: NodeIndex) -> &mut Process {
        self.nodes[node].process.as_mut().expect("the caller checked that the process exists")
    }

    pub fn read_clock(&self, node: NodeIndex, started_at: MonotonicTime) -> Now {
        let wall =
            Timestamp(self.get_true_time().0.saturating_add_signed(self.nodes[node].clock_offset_micros));
        Now { monotonic: MonotonicTime(0) + (self.scheduler.now - started_at), wall }
    }

    pub fn start_process(&mut self, index: NodeIndex) -> Checked {
        let (node, now) = (&mut self.nodes[index], self.scheduler.now);
        if node.process.is_some() || node.is_excluded {
            return Ok(());
        }
        if now < self.all_paused_until {
            self.scheduler.schedule_at(self.all_paused_until, Task::Restart(index));
            return Ok(());
        }
        if node.write_fault.is_some_and(|(_, until)| until <= now) {
            node.repair_writes();
        }
        let parameters = BootParameters {
            disk: node.disk.to_shared(),
            genesis: &self.genesis,
            storage: &self.plan.storage,
            mempool: &self.plan.engine.mempool,
            seed: self.scheduler.rng.random(),
            restores_snapshots: true,
        };
        let (boot_state, workers) = match boot_workers(parameters, || Ok(self.genesis_state.clone())) {
            Ok(booted) => booted,
            Err(error) => {
                self.count_effect("failed_starts");
                return self.handle_worker_error(index, error);
            }
        };
        self.check_boot(index, &boot_state, &workers)?;
        self.nodes[index].process = Some(Box::new(self.build_process(index, boot_state, workers)));
        self.network.reset_links(index);
        self.refresh_node_sessions(index);
        self.perform_actions(index)
    }

    fn build_process(
        &mut self,
        index: NodeIndex,
        mut boot_state: BootState,
        workers: Workers<Exchange>,
    ) -> Process {
        let (started_at, key) = (self.scheduler.now, self.nodes[index].key.clone());
        let signing_state = boot_state.signing_state.clone().unwrap_or_default();
        let durable = DurableRecords {
            inherited_precommits: self.nodes[index].list_inherited_precommits(&signing_state),
            signing_state,
            commit_height: workers.committed_state.read_committed().state.get_height(),
            bodies: boot_state.undecided_blocks.iter().map(|block| block.get_id()).collect(),
        };
        let (config, seed) = (self.plan.engine.clone(), self.scheduler.rng.random());
        let now = self.read_clock(index, started_at);
        weaken_replay_set(
            self,
            &mut boot_state,
            Exchange::get_fee(&workers.committed_state.read_committed().state),
        );
        if self.plan.has_scarce_credit {
            boot_state.mempool = boot_state.mempool.with_uniform_cost(MAX_BLOCK_COST / SCARCE_BLOCK_CAPACITY);
        }
        let engine = Engine::new(config, &self.genesis, key.clone(), boot_state, seed, now);
        let peer_table = engine.get_peer_table().clone();
        let protocol = match (self.nodes[index].role, self.options.defect) {
            (Role::Byzantine(behavior), _) => {
                let byzantine_nodes =
                    self.nodes.iter().filter(|node| matches!(node.role, Role::Byzantine(_)));
                let (accomplices, seed) =
                    (byzantine_nodes.map(|node| node.validator).collect(), self.options.seed);
                Replica::Byzantine(Box::new(ByzantineEngine::new(behavior, engine, key, accomplices, seed)))
            }
            (_, Some(defect)) => {
                let (committee, state) = (self.genesis.to_committee(), workers.committed_state.clone());
                Replica::Honest(Box::new(DefectiveEngine::new(defect, engine, key, committee, state)))
            }
            (_, None) => Replica::Honest(Box::new(engine)),
        };
        Process {
            protocol,
            peer_table,
            workers,
            started_at,
            timer_at: MonotonicTime(u64::MAX),
            overdue_count: 0,
            backlog: None,
            vote_log_queue: Vec::new(),
            block_log_queue: VecDeque::new(),
            execution_queue: VecDeque::new(),
            busy_workers: [false; 4],
            last_ordered_event_at: started_at,
            durable,
            received_votes: vec![BTreeSet::new(); self.plan.roles.len()],
        }
    }

    /// An undamaged disk must hold every vote that left, and the commit that preceded it.
    fn check_boot(
        &mut self,
        index: NodeIndex,
        boot_state: &BootState,
        workers: &Workers<Exchange>,
    ) -> Checked {
        let committed = workers.committed_state.read_committed();
        let (height, signing_state) = (committed.state.get_height(), &boot_state.signing_state);
        self.write_trace(format_args!("node {index} starts at height {height} with {signing_state:?}"));
        self.checker.check_state(&committed.state)?;
        let Node { validator, role: Role::Honest, .. } = self.nodes[index] else { return Ok(()) };
        let sent_vote = self.checker.get_last_vote(validator);
        let vote_height = sent_vote.map_or(Height(0), |(height, ..)| height);
        if self.nodes[index].damage.is_some() {
            let trusted_state = signing_state.as_ref().filter(|state| !state.is_rolled_back);
            let witnesses = trusted_state.map(|state| self.list_witnesses(validator, state));
            self.nodes[index].damage = Some(Damage { has_booted: true, vote_height, witnesses });
        } else {
            let lost_vote = signing_state.as_ref().map(|it| self.checker.find_unrecorded_vote(validator, it));
            require!(lost_vote == Some(None), NotDurable, "node {index} lost its vote log or {lost_vote:?}");
            let height_window = self.get_height_window(height + 1).max(self.get_height_window(height));
            require!(
                height + height_window >= vote_height,
                NotDurable,
                "node {index} voted at {vote_height}, but starts at {height}"
            );
            // `DurableRecords::bodies` trusts what a start reads, so a later power loss must not remove it.
            // The history of a restore supersedes it, also if the start discarded that unfinished history.
            // Its last certificate proves only that a quorum has stored the commits a window below that height.
            let decided_height = height.max(
                self.nodes[index].history_height - self.get_height_window(self.nodes[index].history_height),
            );
            let is_stored = |id| boot_state.undecided_blocks.iter().any(|block| block.get_id() == id);
            let locks = signing_state.iter().flat_map(|state| &state.locks);
            for locked_id in
                locks.filter(|lock| lock.get_height() > decided_height).map(|lock| lock.decision.block_id)
            {
                require!(is_stored(locked_id), NotDurable, "node {index} lost the body {locked_id:?}");
            }
        }
        Ok(())
    }

    fn list_witnesses(&self, validator: ValidatorIndex, state: &SigningState) -> Vec<(NodeIndex, u32)> {
        let is_witness = |node: &Node| {
            node.role == Role::Honest
                && node.process.as_ref().is_some_and(|it| {
                    it.received_votes[validator.to_usize()]
                        .iter()
                        .any(|position| !is_recorded_position(state, *position))
                })
        };
        let witnesses = self.nodes.iter().enumerate().filter(|(_, node)| is_witness(node));
        witnesses.map(|(index, node)| (index, node.start_count)).collect()
    }

    /// Called before a new signature at `height` leaves. A validator that signs at a height of its lost
    /// votes counts toward `f` only if some quorum of peers held none of those votes.
    pub fn update_damage(&mut self, index: NodeIndex, height: Height, is_vote_above_bound: bool) {
        let Node { validator, damage: Some(damage), .. } = &self.nodes[index] else { return };
        let validators = self.get_validator_set(height);
        let is_running = |(witness, start_count): &&(NodeIndex, u32)| {
            self.nodes[*witness].start_count == *start_count && self.is_member(*witness, &validators)
        };
        let witness_count = damage.witnesses.as_ref().map(|list| list.iter().filter(is_running).count());
        let is_hidden =
            witness_count.is_some_and(|count| count + validators.get_quorum() <= validators.get_count());
        // The lost messages may include an early proposal, a window above the last vote.
        let is_beyond_loss = height > damage.vote_height + self.get_height_window(damage.vote_height);
        if is_hidden && !is_beyond_loss {
            self.checker.faulty.insert(*validator);
        } else if is_beyond_loss
            && is_vote_above_bound
            && damage.has_booted
            && !self.checker.faulty.contains(validator)
        {
            self.nodes[index].damage = None;
            self.count_effect("recoveries_from_damage");
        }
    }

    /// An injected write fault stops the process. Any other error is a violation.
    pub fn handle_worker_error(&mut self, node: NodeIndex, error: WorkerError) -> Checked {
        let (Some((fault, _)), WorkerError::Storage(_)) = (self.nodes[node].write_fault, &error) else {
            return Err(
                ViolationKind::Halt.with_detail(format_args!("a worker of node {node} failed: {error}"))
            );
        };
        self.count_fault(fault);
        let is_power_loss = !matches!(fault, Fault::FullDisk | Fault::IoError);
        if is_power_loss {
            self.nodes[node].repair_writes();
        }
        self.stop_process(node, is_power_loss);
        Ok(())
    }

    /// Kills the process, if any, and schedules a restart. A power loss also drops unsynced data.
    pub fn stop_process(&mut self, node: NodeIndex, is_power_loss: bool) {
        self.write_trace(format_args!("node {node} stops, is_power_loss: {is_power_loss}"));
        self.collect_counters(node);
        self.close_sessions(node, is_power_loss);
        if let Some(process) = self.nodes[node].process.take() {
            self.nodes[node].synced_bodies.extend(process.durable.bodies);
        }
        self.nodes[node].start_count += 1;
        if is_power_loss {
            self.nodes[node].disk.lose_power(self.scheduler.rng.random());
        }
        let max_downtime =
            if self.healing.is_none() && self.scheduler.rng.random_ratio(1, 3) { 5000 } else { 300 };
        self.scheduler.schedule_within(10..=max_downtime, Task::Restart(node));
    }

    pub fn collect_counters(&mut self, node: NodeIndex) {
        let Some(process) = &self.nodes[node].process else { return };
        let counters = process.protocol.get_status().counters;
        if let Role::Byzantine(behavior) = self.nodes[node].role {
            let fault_count = counters.get("faults_injected").copied().unwrap_or(0);
            self.fault_counts[Fault::LyingValidators as usize] += fault_count;
            add_count(&mut self.effects, &format!("lies: {behavior}"), fault_count);
        } else {
            counters.iter().for_each(|(name, count)| add_count(&mut self.effects, name, *count));
        }
    }

    pub fn pause_process(&mut self, node: NodeIndex, until: MonotonicTime) {
        if let Some(process) = &mut self.nodes[node].process {
            process.backlog.get_or_insert_default();
            self.expire_sessions(node, until);
            self.scheduler.schedule_at(until, Task::Resume(node));
        }
    }

    pub fn resume_process(&mut self, node: NodeIndex) -> Checked {
        let process =
            self.nodes[node].process.as_mut().filter(|_| self.scheduler.now >= self.all_paused_until);
        let Some(backlog) = process.and_then(|process| process.backlog.take()) else { return Ok(()) };
        self.write_trace(format_args!("node {node} resumes"));
        self.refresh_node_sessions(node);
        backlog.into_iter().try_for_each(|input| self.handle_input(node, input))
    }
}
