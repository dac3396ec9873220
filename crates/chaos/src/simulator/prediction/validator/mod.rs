//! One validator's machine, with the threads of `jonquil-node`.
//!
//! An idle thread takes work from its queue and runs the production code at once, which yields a [`Step`]: a
//! cost, and a completion that hands the results on after the processor has spent that cost.

mod engine_thread;
mod network;
mod rpc;
mod verification;
mod workers;

use std::time::Duration;

use anyhow::{Context, Result};
use jonquil_engine::{Engine, Event};
use jonquil_node::Protocol;
use jonquil_node::queues::{Input, Lane, Lanes};
use jonquil_state::State;
use jonquil_types::testing::derive_validator_key;
use jonquil_types::{Channel, MonotonicTime, ValidatorIndex};
use jonquil_workload::report::{NodeObservation, StatusSample};

use self::engine_thread::EngineThread;
use self::network::Network;
use self::rpc::RpcServer;
use self::verification::Verification;
use self::workers::WorkerQueues;
use super::environment::{Environment, boot_empty_node, read_clock};
use super::packet::{Outbox, Packet};
use super::processor::Processor;
use super::report::Usage;
use crate::behavior::{Behavior, ByzantineEngine};
use crate::simulator::LinkConditions;
use crate::simulator::scheduler::TaskQueue;

type Completion = Box<dyn FnOnce(&mut Validator, &Environment) + Send>;

struct Step {
    /// Microseconds of one core on a host of mean speed.
    cost: f64,
    /// The thread then blocks for this long, as in an fsync.
    delay: Duration,
    completion: Completion,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ThreadClass {
    Normal,
    Background,
    /// Runs outside the validator's process, at normal priority.
    System,
}

/// The name, the class, and the function that returns the next step if the thread has work.
type ThreadKind = (&'static str, ThreadClass, fn(&mut Validator, &Environment) -> Option<Step>);

const SUBMISSION_THREAD: ThreadKind = ("verify-submit", ThreadClass::Normal, Validator::verify_submissions);
const SINGLE_THREADS: &[ThreadKind] = &[
    ("tunnel", ThreadClass::System, Validator::receive_packet),
    ("tunnel", ThreadClass::System, Validator::transmit_packet),
    ("net-consensus", ThreadClass::Normal, |validator, environment| {
        validator.serve_channel(Channel::Consensus, environment)
    }),
    ("net-bulk", ThreadClass::Normal, |validator, environment| {
        validator.serve_channel(Channel::Bulk, environment)
    }),
    ("engine", ThreadClass::Normal, Validator::run_engine),
    ("verify-block", ThreadClass::Normal, Validator::verify_block_data),
    ("fees", ThreadClass::Normal, Validator::check_fees),
    ("execution", ThreadClass::Normal, Validator::run_execution_job),
    ("execution", ThreadClass::Normal, Validator::run_execution_helpers),
    ("vote-log", ThreadClass::Normal, Validator::write_vote_log),
    ("block-log", ThreadClass::Normal, Validator::write_block_log),
    ("serving", ThreadClass::Background, Validator::serve_sync_request),
    ("rpc", ThreadClass::Normal, Validator::serve_clients),
    ("rpc-dispatch", ThreadClass::Normal, Validator::notify_clients),
    ("rpc-index", ThreadClass::Normal, Validator::index_block),
];
const VERIFICATION_THREADS: [ThreadKind; 2] = [
    ("verify-mempool", ThreadClass::Background, Validator::verify_gossip),
    ("verify-proposal", ThreadClass::Normal, Validator::verify_urgent_gossip),
];

struct Thread {
    kind: ThreadKind,
    /// `None` while the thread has a step.
    idle_since: Option<MonotonicTime>,
    /// CPU time since the last sample.
    cpu_micros: f64,
}

enum Task {
    Arrival(Packet),
    /// The delay of a step of this thread has ended.
    Unblock(usize, Completion),
}

pub(super) struct MachineSpecification {
    pub index: usize,
    pub network_seed: u64,
    pub seed: u64,
    pub core_count: usize,
    pub cost_factor: f64,
    pub links: LinkConditions,
    pub behavior: Option<Behavior>,
    pub accomplices: Vec<ValidatorIndex>,
}

pub(super) struct Validator {
    index: usize,
    is_honest: bool,
    pub frozen_at: MonotonicTime,
    pub freezes_in_proposal_after: Option<MonotonicTime>,
    /// Ends the run.
    failure: Option<anyhow::Error>,
    now: MonotonicTime,
    tasks: TaskQueue<Task>,
    cost_factor: f64,
    /// Multiplies `cost_factor` during the current second.
    pub contention_factor: f64,
    processor: Processor<(usize, Step)>,
    threads: Vec<Thread>,
    inbox: Lanes,
    engine: EngineThread,
    network: Network,
    verification: Verification,
    workers: WorkerQueues,
    rpc: RpcServer,
    last_sample: StatusSample,
    observation: NodeObservation,
    /// The counts since the last sample.
    usage: Usage,
}

impl Step {
    fn new(cost: f64, completion: impl FnOnce(&mut Validator, &Environment) + Send + 'static) -> Self {
        Self { cost, delay: Duration::ZERO, completion: Box::new(completion) }
    }

    /// Returns a step that ends with `event` for the engine.
    fn with_event(cost: f64, event: Event) -> Self {
        Self::new(cost, |validator, _| validator.push_event(event))
    }
}

impl Validator {
    pub fn new(
        specification: MachineSpecification,
        state: &State,
        environment: &Environment,
    ) -> Result<Self> {
        let MachineSpecification { index, network_seed, seed, core_count, behavior, accomplices, .. } =
            specification;
        let (Environment { genesis, config, .. }, now) = (environment, MonotonicTime(0));
        let key = derive_validator_key(network_seed, ValidatorIndex(index as u16));
        let (boot_state, _) = boot_empty_node(genesis, state, config, seed)?;
        let engine = Engine::new(
            jonquil_engine::EngineConfig { core_count, ..config.engine.clone() },
            genesis,
            key.clone(),
            boot_state,
            seed,
            read_clock(now),
        );
        let protocol: Box<dyn Protocol> = match behavior {
            Some(behavior) => {
                Box::new(ByzantineEngine::new(behavior, engine, key, accomplices, network_seed))
            }
            None => Box::new(engine),
        };
        let verification_count = config.threads.get_verification_count(core_count);
        let kinds = SINGLE_THREADS
            .iter()
            .copied()
            .chain(VERIFICATION_THREADS.repeat(verification_count))
            .chain(vec![SUBMISSION_THREAD; jonquil_engine::count_submission_threads(core_count)]);
        let mut validator = Self {
            index,
            is_honest: behavior.is_none(),
            frozen_at: MonotonicTime(u64::MAX),
            freezes_in_proposal_after: None,
            failure: None,
            now,
            tasks: TaskQueue::default(),
            cost_factor: specification.cost_factor,
            contention_factor: 1.0,
            processor: Processor::new(core_count as f64 - environment.costs.reserved_cores),
            threads: kinds.map(|kind| Thread { kind, idle_since: Some(now), cpu_micros: 0.0 }).collect(),
            inbox: Lanes::default(),
            network: Network::new(environment.regions.len(), specification.links, seed),
            verification: Verification::new(environment),
            workers: WorkerQueues::new(protocol.create_response_filter(), core_count),
            engine: EngineThread::new(protocol),
            rpc: RpcServer::default(),
            last_sample: StatusSample {
                validator: Some(ValidatorIndex(index as u16)),
                ..StatusSample::default()
            },
            observation: NodeObservation::default(),
            usage: Usage::default(),
        };
        for peer in genesis.validators.iter_indexes().filter(|peer| peer.to_usize() != index) {
            validator.push_event(Event::PeerConnected(peer));
        }
        validator.start_steps(environment);
        Ok(validator)
    }

    pub fn add_arrival(&mut self, time: MonotonicTime, packet: Packet) {
        if time < self.frozen_at {
            self.tasks.push_task(time, Task::Arrival(packet));
        }
    }

    fn push_event(&mut self, event: Event) {
        self.inbox.push_inputs([(Lane::Consensus, Input::Event(event, None))]);
    }

    /// Handles the events before `end`.
    pub fn run_until(&mut self, end: MonotonicTime, environment: &Environment) -> Result<Outbox> {
        while let Some(time) = self.get_next_event_time().filter(|time| *time < end.min(self.frozen_at)) {
            self.now = time;
            if let Some((thread, step)) = self.processor.pop_completed(time) {
                if step.delay.is_zero() {
                    self.complete_step(thread, step.completion, environment);
                } else {
                    self.tasks.push_task(time + step.delay, Task::Unblock(thread, step.completion));
                }
            } else if self.tasks.get_next_time() == Some(time)
                && let Some((_, task)) = self.tasks.pop_task()
            {
                match task {
                    Task::Arrival(packet) => self.network.add_arrival(packet),
                    Task::Unblock(thread, completion) => self.complete_step(thread, completion, environment),
                }
            }
            self.start_steps(environment);
        }
        let result = self.failure.take().map_or_else(|| Ok(self.network.take_outbox()), Err);
        result.with_context(|| format!("validator {} failed", self.index))
    }

    /// A timer that is already due belongs to a busy thread, which checks it after its step.
    fn get_next_event_time(&self) -> Option<MonotonicTime> {
        let timers = std::iter::once(self.engine.get_wake_time()).filter(|time| *time > self.now);
        timers.chain(self.tasks.get_next_time()).chain(self.processor.get_next_completion()).min()
    }

    fn complete_step(&mut self, thread: usize, completion: Completion, environment: &Environment) {
        self.threads[thread].idle_since = Some(self.now);
        completion(self, environment);
    }

    fn start_steps(&mut self, environment: &Environment) {
        for index in 0..self.threads.len() {
            let Thread { kind: (_, class, take_step), idle_since: Some(idle_since), .. } =
                self.threads[index]
            else {
                continue;
            };
            let Some(step) = take_step(self, environment) else { continue };
            let wake_up = if idle_since < self.now { environment.costs.wake_up } else { 0.0 };
            // Every step takes time, so that a thread that is always runnable cannot stop the clock.
            let work = ((step.cost + wake_up) * self.cost_factor * self.contention_factor).max(1.0);
            self.threads[index].idle_since = None;
            self.threads[index].cpu_micros += work;
            self.processor.start_job(work, class == ThreadClass::Background, (index, step), self.now);
        }
    }

    /// Records what a status poll of the load driver would, and returns the usage of the second before `now`.
    /// A frozen or Byzantine validator gives no sample.
    pub fn take_sample(&mut self, now: MonotonicTime) -> Option<Usage> {
        if !self.is_honest || now > self.frozen_at {
            return None;
        }
        let (mut usage, sample) = (std::mem::take(&mut self.usage), &mut self.last_sample);
        for Thread { kind: (name, class, _), cpu_micros, .. } in &mut self.threads {
            let seconds = std::mem::take(cpu_micros) / 1e6;
            *usage.cpu_seconds.entry((*name).into()).or_default() += seconds;
            usage.max_machine_cores += seconds;
            sample.cpu_seconds += if *class == ThreadClass::System { 0.0 } else { seconds };
        }
        let count_repairs = |sample: &StatusSample| sample.counters.get("repaired_txs").copied().unwrap_or(0);
        let (previous_repair_count, time) = (count_repairs(sample), read_clock(now).wall);
        (sample.requested_at, sample.node_time, sample.counters) = (time, time, self.engine.get_counters());
        self.observation.record_status(sample.clone());
        Some(Usage {
            validator_seconds: 1.0,
            repaired_txs: count_repairs(sample) - previous_repair_count,
            ..usage
        })
    }

    pub fn into_observation(self) -> Option<NodeObservation> {
        self.is_honest.then_some(self.observation)
    }
}
