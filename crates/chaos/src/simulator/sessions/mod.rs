//! The path of a client session on top of the simulated validators: applications, the library's router and sessions, each
//! node's RPC server, and a follower's forwarder.
//!
//! The server and the forwarder are asynchronous. Each step polls their futures in a fixed order, on a paused Tokio
//! clock, because the order in which Tokio wakes tasks is not reproducible.

mod application;
mod backend;
mod defects;
mod endpoint;
mod follower;
mod history;
mod library;
mod link;
mod orders;
mod process;
mod signing_log;

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hasher};
use std::pin::pin;
use std::time::Duration;

use futures_util::future::BoxFuture;
use jonquil_engine::Event;
use jonquil_exchange::Exchange;
use jonquil_rpc::Admission;
use jonquil_state::Application as _;
use jonquil_types::{Counters, MonotonicTime, Timestamp, Transaction};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

use self::application::Application;
use self::backend::{SharedChain, StateSource, Submission};
pub(super) use self::defects::{keep_blocked_successors, weaken_replay_set};
use self::endpoint::Endpoint;
use self::follower::Follower;
use self::history::History;
use super::Defect;
use super::checker::Checker;
use super::plan::Role;
use super::scheduler::{Input, Task};
use super::simulation::{Simulation, add_count};
use super::violation::{Checked, require};

const STEP_INTERVAL: Duration = Duration::from_millis(4);
const APPLICATION_COUNT: usize = 3;
/// The time after the recovery of the validators in which each application must have finished.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(150);
const REPLAY_INTERVAL: Duration = Duration::from_millis(150);
/// Most older ones have expired.
const MAX_REPLAYABLE_CALLS: usize = 48;

/// Futures in the order in which they are polled.
type Tasks = Vec<BoxFuture<'static, ()>>;

pub(super) struct Sessions {
    rng: ChaCha8Rng,
    chain: SharedChain,
    /// One for each node, and then that of the follower. It is `None` while the process is stopped.
    endpoints: Vec<Option<Endpoint>>,
    follower: Follower,
    applications: Vec<Application>,
    history: History,
    /// The submissions that an engine is deciding, by token.
    admissions: BTreeMap<u64, (Vec<Transaction>, oneshot::Sender<Admission>)>,
    last_token: u64,
    /// What validators have accepted of each submission. Gossip makes it public, so anyone can submit it again.
    accepted_calls: Vec<Vec<Transaction>>,
    /// When the validators had recovered, and how long that took.
    recovery: Option<(MonotonicTime, Duration)>,
    runtime: Runtime,
}

/// What the parts share during one step.
struct Context<'a> {
    now: MonotonicTime,
    /// The true time, or the block time if that is later.
    wall: Timestamp,
    has_faults: bool,
    defect: Option<Defect>,
    is_traced: bool,
    rng: &'a mut ChaCha8Rng,
    checker: &'a Checker,
    history: &'a mut History,
    effects: &'a mut Counters,
    trace_hasher: &'a mut DefaultHasher,
}

impl Context<'_> {
    /// Returns true about once per `mean_interval`, until the healing.
    fn draw_event(&mut self, mean_interval: Duration) -> bool {
        self.has_faults && self.rng.random_bool(STEP_INTERVAL.div_duration_f64(mean_interval))
    }

    /// Returns the arrival time of a message. Until the healing, some exceed the timeouts of holds, removals and calls.
    fn draw_arrival(&mut self) -> MonotonicTime {
        let max_ms = match self.rng.random_range(0..200) {
            0 if self.has_faults => 2500,
            1..4 if self.has_faults => 700,
            _ => 12,
        };
        self.now + Duration::from_millis(self.rng.random_range(0..=max_ms))
    }

    fn count_effect(&mut self, name: &str) {
        add_count(self.effects, &format!("sessions: {name}"), 1);
    }

    fn write_trace(&mut self, text: fmt::Arguments<'_>) {
        let text = text.to_string();
        self.trace_hasher.write_u64(self.now.0);
        self.trace_hasher.write(text.as_bytes());
        if self.is_traced {
            eprintln!("{:.6} sessions: {text}", (self.now - MonotonicTime(0)).as_secs_f64());
        }
    }
}

fn is_removal(transaction: &Transaction) -> bool {
    Exchange::is_removal(transaction.get_payload())
}

/// Polls `task_lists` until none can proceed, and advances the clock of `runtime` by one step.
fn run_tasks(runtime: &Runtime, mut task_lists: Vec<&mut Tasks>) {
    let mut step_end = pin!(tokio::time::sleep(STEP_INTERVAL));
    runtime.block_on(tokio::task::unconstrained(std::future::poll_fn(|context| {
        for tasks in &mut task_lists {
            tasks.retain_mut(|task| task.as_mut().poll(context).is_pending());
        }
        step_end.as_mut().poll(context)
    })));
}

impl Sessions {
    pub fn new(simulation: &Simulation<'_>) -> Self {
        let Simulation { options, genesis, genesis_state, nodes, .. } = simulation;
        let mut rng = ChaCha8Rng::seed_from_u64(!options.seed);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        let build_application =
            |index| Application::new(index, genesis, nodes.len(), options.defect, &mut rng);
        Self {
            applications: (0..APPLICATION_COUNT).map(build_application).collect(),
            follower: Follower::new(genesis, genesis_state.clone(), nodes.len(), &mut rng),
            rng,
            chain: SharedChain::new(genesis),
            endpoints: (0..=nodes.len()).map(|_| None).collect(),
            history: History::default(),
            admissions: BTreeMap::new(),
            last_token: 0,
            accepted_calls: Vec::new(),
            recovery: None,
            runtime: runtime.expect("the runtime needs no resource"),
        }
    }

    pub fn complete_admission(&mut self, token: u64, admission: Admission) {
        let Some((transactions, reply)) = self.admissions.remove(&token) else { return };
        let accepted = transactions.into_iter().zip(&admission.results).filter(|(_, result)| result.is_ok());
        self.accepted_calls.push(accepted.map(|(transaction, _)| transaction).collect());
        self.accepted_calls.pop_if(|call| call.is_empty());
        self.accepted_calls.drain(..self.accepted_calls.len().saturating_sub(MAX_REPLAYABLE_CALLS));
        _ = reply.send(admission);
    }

    /// Starts the progress check.
    pub fn record_recovery(&mut self, now: MonotonicTime, recovery_time: Duration) {
        self.recovery = Some((now, recovery_time));
    }

    /// Returns the recovery time once every application has finished.
    fn run_step(&mut self, simulation: &mut Simulation<'_>) -> Checked<Option<Duration>> {
        let handle = self.runtime.handle().clone();
        let _runtime_guard = handle.enter();
        self.chain.copy_new_blocks(&simulation.checker);
        self.update_validator_endpoints(simulation);
        let context = &mut Context {
            now: simulation.scheduler.now,
            wall: simulation.get_true_time().max(simulation.checker.get_block_time()),
            has_faults: simulation.healing.is_none(),
            defect: simulation.options.defect,
            is_traced: simulation.options.is_traced,
            rng: &mut self.rng,
            checker: &simulation.checker,
            history: &mut self.history,
            effects: &mut simulation.effects,
            trace_hasher: &mut simulation.trace_hasher,
        };
        context.check_new_blocks()?;
        self.follower.run_step(&mut self.endpoints, &self.chain, context);
        self.endpoints.iter_mut().flatten().for_each(|endpoint| endpoint.run_step(context));
        let mut transfers = Vec::new();
        for application in &mut self.applications {
            application.run_step(&self.endpoints, self.recovery.is_some(), context)?;
            transfers.extend(application.draw_funding(context));
        }
        let replay =
            context.draw_event(REPLAY_INTERVAL).then(|| self.accepted_calls.choose(context.rng)).flatten();
        let mut transactions = replay.cloned().unwrap_or_default();
        if context.draw_event(4 * REPLAY_INTERVAL) {
            transactions.extend_from_slice(&context.history.replayable);
        }
        transactions.extend(transfers.into_iter().map(|it| simulation.sign_funding(it, self.rng.random())));
        simulation.submit_transactions(self.rng.random_range(0..simulation.nodes.len()), transactions);

        let calls =
            self.applications.iter_mut().flat_map(|it| it.process.library.iter_server_tasks(&self.endpoints));
        run_tasks(&self.runtime, calls.chain([&mut self.follower.tasks]).collect());
        self.submit_to_engines(simulation);
        let Some((recovered_at, recovery_time)) = self.recovery else { return Ok(None) };
        let Some(unfinished) = self.applications.iter().find_map(Application::describe_open_work) else {
            return Ok(Some(recovery_time));
        };
        require!(
            simulation.scheduler.now < recovered_at + COMPLETION_TIMEOUT,
            SessionBlocked,
            "{unfinished}"
        );
        Ok(None)
    }

    fn update_validator_endpoints(&mut self, simulation: &Simulation<'_>) {
        for (index, (node, endpoint)) in simulation.nodes.iter().zip(&mut self.endpoints).enumerate() {
            endpoint.take_if(|endpoint| endpoint.start_count != node.start_count);
            let Some(process) = &node.process else { continue };
            let endpoint = endpoint.get_or_insert_with(|| {
                let source = StateSource::Validator(process.workers.committed_state.clone());
                Endpoint::new(node.start_count, &self.chain, source)
            });
            endpoint.is_paused = process.backlog.is_some();
            let mut ports = endpoint.backend.ports.lock();
            (ports.phase, ports.wall) =
                (process.protocol.get_phase(), simulation.read_clock(index, process.started_at).wall);
        }
    }

    fn submit_to_engines(&mut self, simulation: &mut Simulation<'_>) {
        for (node, endpoint) in self.endpoints.iter().enumerate() {
            let submissions =
                endpoint.iter().flat_map(|it| std::mem::take(&mut it.backend.ports.lock().submissions));
            for Submission { submitter, transactions, reply } in submissions {
                if matches!(simulation.nodes[node].role, Role::Byzantine(_)) {
                    self.history.record_byzantine_receiver(&transactions);
                }
                self.last_token += 1;
                self.admissions.insert(self.last_token, (transactions.clone(), reply));
                let event = Event::Submit { token: self.last_token, submitter, transactions };
                simulation.schedule_input(node, simulation.scheduler.now, Input::Event(Box::new(event)));
            }
        }
    }
}

impl Simulation<'_> {
    /// Returns the recovery time if the run has passed.
    pub fn step_sessions(&mut self) -> Checked<Option<Duration>> {
        let next_step_at = (self.scheduler.now + STEP_INTERVAL).max(self.all_paused_until);
        self.scheduler.schedule_at(next_step_at, Task::StepSessions);
        let mut sessions = self.sessions.take().expect("only a run with sessions schedules their steps");
        let result = sessions.run_step(self);
        self.sessions = Some(sessions);
        result
    }
}
