//! The `measure` command: submit-to-commit latency and commit gaps on the reference network, with the
//! default configuration and no fault except `f` lying validators. CPU time and bandwidth are not modelled.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, ValueEnum};
use jonquil_consensus::Rotation;
use jonquil_engine::EngineConfig;
use jonquil_types::testing::build_genesis;
use jonquil_types::{Block, Hash, Height, MonotonicTime, Round, Transaction, TransactionId};
use jonquil_workers::StorageConfig;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::RunOptions;
use super::plan::{Plan, Role, get_value_name};
use super::scheduler::{NodeIndex, Task, choose_item};
use super::simulation::{Simulation, measure_seed};
use crate::behavior::Behavior;

const BLOCK_INTERVAL: Duration = Duration::from_millis(200);
/// The load starts once the validators are connected.
const LOAD_START: MonotonicTime = MonotonicTime(2_000_000);
/// A height that is reached shortly after `LOAD_START`.
const FIRST_LOADED_HEIGHT: u64 = 12;
/// Longest wait for the pending transactions after the load. The remaining ones count with their age.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// The default of the client library. Unlike that library, these clients never avoid a node.
const RESEND_TIMEOUT: Duration = Duration::from_secs(1);
const TRANSACTION_LIFETIME: Duration = Duration::from_secs(60);

/// The turns that the liars hold in the first rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Placement {
    Random,
    /// Every third turn.
    Spread,
    /// One run of `f` turns, which begins shortly after the load does.
    Consecutive,
}

#[derive(Clone, Debug, Args)]
pub struct MeasureArguments {
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u16).range(4..=400))]
    pub validators: u16,
    /// The behaviour of f validators [default: all are honest].
    #[arg(long, value_name = "NAME", hide_possible_values = true)]
    pub behavior: Option<Behavior>,
    #[arg(long, default_value = "random")]
    pub placement: Placement,
    /// Seconds of load, in virtual time.
    #[arg(long, default_value_t = 120)]
    pub seconds: u32,
    /// The report also covers only what follows this many seconds of load.
    #[arg(long, default_value_t = 40)]
    pub warm_up_seconds: u32,
    /// Transactions per second.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub rate: u32,
    /// Submit only to honest nodes, as clients do once they avoid the nodes that drop.
    #[arg(long)]
    pub honest_endpoints: bool,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// In milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Percentiles {
    pub p50: u64,
    pub p99: u64,
    pub max: u64,
}

#[derive(Clone, Debug)]
pub struct LatencyReport {
    pub latency: Percentiles,
    pub latency_after_warm_up: Percentiles,
    /// At one honest validator, as are the counts.
    pub commit_gap: Percentiles,
    pub failed_round_count: u64,
    /// Proposers of the blocks after the warm-up.
    pub honest_proposer_count: usize,
    pub lying_proposer_count: usize,
}

struct Submission {
    transaction: Transaction,
    submitted_at: MonotonicTime,
    resend_at: MonotonicTime,
    endpoints: Vec<NodeIndex>,
}

pub(super) struct Measurement {
    arguments: MeasureArguments,
    /// The nodes that receive submissions.
    endpoints: Vec<NodeIndex>,
    /// An honest node.
    observer: NodeIndex,
    pending: BTreeMap<TransactionId, Submission>,
    /// Time of submission, and latency.
    latencies: Vec<(MonotonicTime, Duration)>,
    /// Time and proposer of each commit at `observer`.
    commits: Vec<(MonotonicTime, NodeIndex)>,
}

fn compute_percentiles(durations: impl Iterator<Item = Duration>) -> Percentiles {
    let mut values: Vec<_> = durations.map(|duration| duration.as_millis() as u64).collect();
    values.sort_unstable();
    let get_value = |percent| values.get(values.len().saturating_sub(1) * percent / 100).map_or(0, |it| *it);
    Percentiles { p50: get_value(50), p99: get_value(99), max: get_value(100) }
}

impl MeasureArguments {
    pub(super) fn build_plan(&self, rng: &mut ChaCha8Rng) -> Plan {
        let count = usize::from(self.validators);
        let validators = build_genesis(self.seed, count, BLOCK_INTERVAL, Hash::default()).validators;
        let rotation = Rotation::new(&validators);
        let get_proposer = |offset| {
            let height = Height((FIRST_LOADED_HEIGHT + offset) % count as u64);
            rotation.build_schedule(height, &[]).get_proposer(Round(0)).to_usize()
        };
        let mut order: Vec<_> = (0..count as u64).map(get_proposer).collect();
        match self.placement {
            Placement::Random => order.shuffle(rng),
            Placement::Spread => order = order.into_iter().step_by(3).collect(),
            Placement::Consecutive => {}
        }
        let mut roles = vec![Role::Honest; count];
        for &index in &order[..validators.get_fault_tolerance()] {
            roles[index] = self.behavior.map_or(Role::Honest, Role::Liar);
        }
        Plan {
            roles,
            block_interval: BLOCK_INTERVAL,
            engine: EngineConfig::default(),
            storage: StorageConfig::default(),
            faults: Vec::new(),
            victims: Vec::new(),
            injection_count: 0,
            injection_gap: Duration::ZERO,
            jitter: Duration::from_millis(1),
        }
    }
}

impl Measurement {
    pub fn new(arguments: &MeasureArguments, plan: &Plan) -> Self {
        let observer = plan.roles.iter().position(|role| *role == Role::Honest).expect("only f nodes lie");
        let is_endpoint = |node: &usize| !arguments.honest_endpoints || plan.roles[*node] == Role::Honest;
        let endpoints = (0..plan.roles.len()).filter(is_endpoint).collect();
        let (pending, latencies, commits) = Default::default();
        Self { arguments: arguments.clone(), endpoints, observer, pending, latencies, commits }
    }

    pub fn record_commit(&mut self, node: NodeIndex, block: &Block, now: MonotonicTime) {
        if node == self.observer && now >= LOAD_START {
            self.commits.push((now, block.get_header().proposer.to_usize()));
        }
        for id in block.get_transactions().iter().map(Transaction::get_id) {
            if let Some(submission) = self.pending.get(&id).filter(|it| it.endpoints.contains(&node)) {
                self.latencies.push((submission.submitted_at, now - submission.submitted_at));
                self.pending.remove(&id);
            }
        }
    }
}

impl Simulation<'_> {
    /// Submits one transaction and resends the overdue ones. Returns whether the run is complete.
    pub fn step_load(&mut self, measurement: &mut Measurement) -> bool {
        let (now, MeasureArguments { seconds, rate, .. }) = (self.scheduler.now, &measurement.arguments);
        let load_end = LOAD_START + Duration::from_secs((*seconds).into());
        let delay = self.scheduler.draw_delay(Duration::from_secs(2) / *rate);
        self.scheduler.schedule_at(now + delay, Task::StepClient);
        if (LOAD_START..load_end).contains(&now) {
            let transaction = self.create_transaction(TRANSACTION_LIFETIME);
            let submission = Submission { transaction, submitted_at: now, resend_at: now, endpoints: vec![] };
            measurement.pending.insert(submission.transaction.get_id(), submission);
        }
        for submission in measurement.pending.values_mut().filter(|it| it.resend_at <= now) {
            let node = choose_item(&mut self.scheduler.rng, &measurement.endpoints);
            submission.endpoints.push(node);
            submission.resend_at = now + RESEND_TIMEOUT;
            self.submit_transactions(node, vec![submission.transaction.clone()]);
        }
        now >= load_end && (measurement.pending.is_empty() || now >= load_end + DRAIN_TIMEOUT)
    }

    pub fn build_latency_report(&mut self, measurement: Measurement) -> LatencyReport {
        let Measurement { arguments, observer, pending, mut latencies, commits, .. } = measurement;
        let warm_up_end = LOAD_START + Duration::from_secs(arguments.warm_up_seconds.into());
        latencies.extend(pending.values().map(|it| (it.submitted_at, self.scheduler.now - it.submitted_at)));
        let summarize_latencies =
            |start| compute_percentiles(latencies.iter().filter(|it| it.0 >= start).map(|it| it.1));
        let has_proposed = |node: &usize| commits.iter().any(|it| it.0 >= warm_up_end && it.1 == *node);
        let (honest, lying): (Vec<_>, Vec<_>) =
            (0..self.nodes.len()).filter(has_proposed).partition(|it| self.nodes[*it].role == Role::Honest);
        LatencyReport {
            latency: summarize_latencies(LOAD_START),
            latency_after_warm_up: summarize_latencies(warm_up_end),
            commit_gap: compute_percentiles(commits.windows(2).map(|pair| pair[1].0 - pair[0].0)),
            failed_round_count: self.get_process_mut(observer).protocol.get_status().counters["failed_rounds"],
            honest_proposer_count: honest.len(),
            lying_proposer_count: lying.len(),
        }
    }
}

/// Fails if the run has a violation.
pub fn measure_latency(arguments: &MeasureArguments) -> Result<LatencyReport> {
    let count = arguments.validators.into();
    match measure_seed(&RunOptions::new(arguments.seed, count..=count), arguments) {
        Ok(report) => Ok(report),
        Err(violation) => bail!("seed {}: {violation}", arguments.seed),
    }
}

/// Prints the report on one line.
pub fn run_measure(arguments: &MeasureArguments) -> Result<()> {
    let report = measure_latency(arguments)?;
    let format_percentiles = |Percentiles { p50, p99, max }| format!("{p50}/{p99}/{max}");
    println!(
        "{}, {}: p50/p99/max ms: latency {}, after warm-up {}, commit gap {}; {} failed rounds; \
         {} honest and {} lying proposers after warm-up",
        arguments.behavior.map_or("honest".to_owned(), |behavior| behavior.to_string()),
        get_value_name(&arguments.placement),
        format_percentiles(report.latency),
        format_percentiles(report.latency_after_warm_up),
        format_percentiles(report.commit_gap),
        report.failed_round_count,
        report.honest_proposer_count,
        report.lying_proposer_count,
    );
    Ok(())
}
