//! One run: its state and its main loop. The other modules add the methods of one part each.

use std::collections::BTreeSet;
use std::fmt;
use std::hash::{DefaultHasher, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use jonquil_engine::Verifier;
use jonquil_state::State;
use jonquil_types::testing::build_genesis;
use jonquil_types::{
    Counters, Epoch, Genesis, Height, MonotonicTime, Timestamp, ValidatorIndex, ValidatorSet,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::checker::Checker;
use super::clients::{Clients, FEES, build_genesis_state};
use super::healing::Healing;
use super::measurement::{LatencyReport, MeasureArguments, Measurement};
use super::network::Network;
use super::node::Node;
use super::plan::{Plan, Role, get_value_name};
use super::scheduler::{Input, NodeIndex, Scheduler, Task};
use super::sessions::Sessions;
use super::violation::{Checked, require};
use super::{Fault, RunOptions, Violation, ViolationKind};

/// The true wall-clock time at the start of every run.
pub(super) const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RunReport {
    pub seed: u64,
    pub validator_count: usize,
    pub height: Height,
    /// From the healing until every healed node had committed a newly submitted transaction.
    pub recovery_ms: u64,
    /// Covers the time, sender and bytes of every message, and the number of tasks.
    pub trace_hash: u64,
    /// How often each fault took effect.
    pub faults: Counters,
    /// What the faults provoked, including the engines' own counters.
    pub effects: Counters,
    pub violation: Option<Violation>,
}

pub(super) struct Simulation<'a> {
    pub options: &'a RunOptions,
    pub plan: Plan,
    pub scheduler: Scheduler,
    pub genesis: Genesis,
    pub genesis_state: State,
    /// The genesis set and the outcome of each submitted change, with their epochs.
    pub possible_sets: Vec<(Epoch, ValidatorSet)>,
    /// Shared by all nodes, so that each signature is verified about once. It knows every change.
    pub verifier: Verifier,
    /// One per validator, by index, followed by the second node of each Twins validator.
    pub nodes: Vec<Node>,
    pub network: Network,
    pub clients: Clients,
    /// `None` without [`RunOptions::has_sessions`], and during their step.
    pub sessions: Option<Box<Sessions>>,
    pub checker: Checker,
    /// `None` while faults are being injected.
    pub healing: Option<Healing>,
    /// Replaces the faults and the clients with a steady load.
    pub measurement: Option<Measurement>,
    /// Nothing starts before this time, because every process is paused.
    pub all_paused_until: MonotonicTime,
    /// The true wall-clock time at virtual time zero. A time jump advances it.
    pub epoch: Timestamp,
    /// The counts are indexed by `Fault`.
    pub fault_counts: Vec<u64>,
    pub effects: Counters,
    pub trace_hasher: DefaultHasher,
}

/// Runs one seed to its end or to its first violation.
pub fn simulate_seed(options: &RunOptions) -> RunReport {
    let mut simulation = Simulation::new(options, None);
    let result = catch_unwind(AssertUnwindSafe(|| simulation.run_tasks())).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(ViolationKind::Panic.with_detail(message))
    });
    simulation.into_report(result)
}

pub(super) fn measure_seed(options: &RunOptions, arguments: &MeasureArguments) -> Checked<LatencyReport> {
    let mut simulation = Simulation::new(options, Some(arguments));
    simulation.run_tasks()?;
    let measurement = simulation.measurement.take().expect("the constructor received arguments");
    Ok(simulation.build_latency_report(measurement))
}

pub(super) fn add_count(counters: &mut Counters, name: &str, count: u64) {
    match counters.get_mut(name) {
        Some(total) => *total += count,
        None => drop(counters.insert(name.to_owned(), count)),
    }
}

impl<'a> Simulation<'a> {
    pub fn new(options: &'a RunOptions, arguments: Option<&MeasureArguments>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
        let plan = match arguments {
            Some(arguments) => arguments.build_plan(&mut rng),
            None => Plan::new(options, &mut rng),
        };
        // The accounts of a measurement have no balance.
        let has_fee = rng.random_range(0..2_u64) == 1 && arguments.is_none();
        let fee = if has_fee { FEES[options.seed as usize % FEES.len()] } else { 0 };
        let genesis_state = build_genesis_state(plan.has_fault(Fault::LargeState), fee, &mut rng);
        let genesis = build_genesis(
            options.seed,
            plan.get_genesis_validator_count(),
            plan.block_interval,
            genesis_state.get_root(),
        );
        let validators = || (0..).map(ValidatorIndex).zip(plan.roles.iter().copied());
        let faulty: BTreeSet<_> =
            validators().filter(|(_, role)| *role != Role::Honest).map(|(index, _)| index).collect();
        let instances = validators().chain(validators().filter(|(_, role)| *role == Role::Twins));
        let nodes: Vec<_> = instances.map(|(index, role)| Node::new(options.seed, index, role)).collect();
        Self {
            options,
            possible_sets: vec![(Epoch(0), genesis.validators.clone())],
            verifier: Verifier::new(genesis.to_committee()),
            network: Network::new(&plan, &genesis, &nodes, &mut rng),
            clients: Clients::new(&genesis, fee > 0 || plan.has_fault(Fault::ParameterChange)),
            checker: Checker::new(&genesis, genesis_state.clone(), plan.roles.len(), faulty),
            scheduler: Scheduler::new(rng),
            healing: None,
            sessions: None,
            measurement: arguments.map(|arguments| Measurement::new(arguments, &plan, &genesis)),
            epoch: START_TIME,
            all_paused_until: MonotonicTime(0),
            fault_counts: vec![0; Fault::list_all().len()],
            effects: Counters::new(),
            trace_hasher: DefaultHasher::new(),
            plan,
            genesis,
            genesis_state,
            nodes,
        }
    }

    /// Returns the recovery time.
    fn run_tasks(&mut self) -> Checked<Duration> {
        self.write_trace(format_args!("{:?}", self.plan));
        match self.measurement.take() {
            Some(mut measurement) => {
                self.step_disturbance(&mut measurement);
                self.measurement = Some(measurement);
            }
            None => self.start_faults(),
        }
        self.schedule_first_tasks();
        self.run_remaining_tasks()
    }

    pub fn schedule_first_tasks(&mut self) {
        for node in 0..self.nodes.len() {
            self.scheduler.schedule_within(0..=50, Task::Restart(node));
        }
        self.scheduler.schedule_within(300..=600, Task::StepClient);
        if self.options.has_sessions {
            self.sessions = Some(Box::new(Sessions::new(self)));
            self.scheduler.schedule_within(300..=600, Task::StepSessions);
        }
    }

    /// Returns the recovery time.
    pub fn run_remaining_tasks(&mut self) -> Checked<Duration> {
        loop {
            if let Some(recovery_time) = self.run_next_task()? {
                return Ok(recovery_time);
            }
        }
    }

    /// Returns the recovery time if the task ends the run.
    pub fn run_next_task(&mut self) -> Checked<Option<Duration>> {
        match self.scheduler.pop_task().expect("the clients always have a task") {
            Task::Input { node, start_count, input } if self.nodes[node].start_count == start_count => {
                self.handle_input(node, input)?;
            }
            Task::Input { .. } => {}
            Task::Connect(first, second) => self.connect_nodes(first, second)?,
            Task::RefreshSessions => self.refresh_sessions(),
            Task::Restart(node) => self.start_process(node)?,
            Task::Resume(node) => self.resume_process(node)?,
            Task::RollBack(node, disk, fault) => self.roll_back_disk(node, disk, fault),
            Task::InjectFault => self.inject_next_fault(),
            Task::Heal => self.heal_quorum(),
            Task::StepClient if let Some(mut measurement) = self.measurement.take() => {
                let is_complete = self.step_load(&mut measurement);
                self.measurement = Some(measurement);
                return Ok(is_complete.then_some(Duration::ZERO));
            }
            Task::StepClient => self.step_client()?,
            Task::StepSessions => return self.step_sessions(),
            Task::CheckProgress => match (self.check_progress()?, &mut self.sessions, &self.healing) {
                (Some(time), Some(sessions), Some(healing)) if healing.requires_progress => {
                    sessions.record_recovery(self.scheduler.now, time)
                }
                (recovery_time, ..) => return Ok(recovery_time),
            },
        }
        Ok(None)
    }

    /// Validators must agree on validity, also after a restart or a snapshot has rebuilt a replay set.
    fn check_rejections(&self) -> Checked {
        let has_byzantine_node = self.plan.roles.iter().any(|role| matches!(role, Role::Byzantine(_)));
        let count = self.effects.get("invalid_blocks").copied().unwrap_or(0);
        require!(has_byzantine_node || count == 0, HonestBlockRejected, "invalid_blocks is {count}");
        Ok(())
    }

    pub fn into_report(mut self, result: Checked<Duration>) -> RunReport {
        (0..self.nodes.len()).for_each(|node| self.collect_counters(node));
        let result = result.and_then(|recovery_time| self.check_rejections().map(|()| recovery_time));
        self.trace_hasher.write_u64(self.scheduler.get_task_count());
        let seconds = (self.scheduler.now - MonotonicTime(0)).as_secs_f64();
        let add_time = |violation: Violation| Violation {
            detail: format!("at {seconds:.6} s: {}", violation.detail),
            ..violation
        };
        RunReport {
            seed: self.options.seed,
            validator_count: self.plan.get_genesis_validator_count(),
            height: self.checker.get_height(),
            recovery_ms: result.as_ref().map_or(0, |time| time.as_millis() as u64),
            trace_hash: self.trace_hasher.finish(),
            faults: Fault::list_all().iter().map(get_value_name).zip(self.fault_counts).collect(),
            effects: self.effects,
            violation: result.err().map(add_time),
        }
    }

    pub fn get_true_time(&self) -> Timestamp {
        self.epoch + (self.scheduler.now - MonotonicTime(0))
    }

    pub fn schedule_input(&mut self, node: NodeIndex, time: MonotonicTime, input: Input) {
        self.scheduler
            .schedule_at(time, Task::Input { node, start_count: self.nodes[node].start_count, input });
    }

    pub fn count_fault(&mut self, fault: Fault) {
        self.fault_counts[fault as usize] += 1;
    }

    pub fn count_effect(&mut self, name: &str) {
        add_count(&mut self.effects, name, 1);
    }

    pub fn write_trace(&self, text: fmt::Arguments<'_>) {
        const MAX_LINE_LENGTH: usize = 1500;
        if self.options.is_traced {
            let seconds = (self.scheduler.now - MonotonicTime(0)).as_secs_f64();
            eprintln!("{seconds:.6} {:.MAX_LINE_LENGTH$}", text.to_string());
        }
    }
}
