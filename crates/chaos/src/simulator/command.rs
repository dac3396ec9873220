//! The `simulate` command: runs a range of seeds in parallel and sums their reports.

use std::fmt;
use std::num::NonZeroUsize;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Args;
use jonquil_types::Counters;
use jonquil_types::limits::MAX_VALIDATOR_COUNT;
use serde::Serialize;

use super::plan::get_value_name;
use super::simulation::add_count;
use super::{Defect, Fault, RunOptions, RunReport, Violation, simulate_seed};
use crate::behavior::Behavior;

/// Fewer validators tolerate no fault.
const MIN_VALIDATOR_COUNT: usize = 4;
/// Further failures are only counted.
const MAX_LISTED_FAILURES: usize = 100;

#[derive(Clone, Debug, Args)]
pub struct SimulateArguments {
    /// One seed, or A..B for the seeds from A up to but excluding B.
    #[arg(long, default_value = "0..100", value_parser = parse_seeds)]
    pub seeds: Range<u64>,
    /// A count, or A..B for a count from A to B inclusive that each seed chooses.
    #[arg(long, default_value = "4..16", value_parser = parse_validator_counts)]
    pub validators: RangeInclusive<usize>,
    /// Draw only from these kinds of fault. Without a value, inject none.
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    pub faults: Option<Vec<Fault>>,
    /// Introduce a defect, which the checker should report.
    #[arg(long)]
    pub defect: Option<Defect>,
    /// Make f validators run this behaviour in every seed; with --defect too-many-byzantine, half of them.
    #[arg(long, value_name = "NAME", hide_possible_values = true)]
    pub behavior: Option<Behavior>,
    /// Add clients that sign in sessions, with the RPC servers and a follower.
    #[arg(long)]
    pub sessions: bool,
    /// Seeds that run at once [default: the number of cores].
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Print every event and action of a single seed to the standard error stream.
    #[arg(long)]
    pub trace: bool,
    /// Print the report as JSON.
    #[arg(long)]
    pub json: bool,
}

#[derive(Clone, Debug, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct SimulationReport {
    pub seed_count: u64,
    pub block_count: u64,
    pub elapsed_seconds: f64,
    pub max_recovery_ms: u64,
    pub max_recovery_seed: u64,
    /// The sum of the runs' trace hashes. It is equal for equal arguments and code.
    pub trace_hash: u64,
    pub faults: Counters,
    pub effects: Counters,
    pub failure_count: u64,
    /// Those with the lowest seeds.
    pub failures: Vec<Failure>,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Failure {
    pub seed: u64,
    pub validator_count: usize,
    pub violation: Violation,
    pub replay_command: String,
}

fn parse_bounds(text: &str) -> Result<(u64, Option<u64>)> {
    Ok(match text.split_once("..") {
        Some((start, end)) => (start.parse()?, Some(end.parse()?)),
        None => (text.parse()?, None),
    })
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let (start, end) = parse_bounds(text)?;
    let seeds = start..end.unwrap_or(start.saturating_add(1));
    ensure!(!seeds.is_empty(), "the range {seeds:?} contains no seed");
    Ok(seeds)
}

fn parse_validator_counts(text: &str) -> Result<RangeInclusive<usize>> {
    let (start, end) = parse_bounds(text)?;
    let (start, end) = (start as usize, end.unwrap_or(start) as usize);
    ensure!(
        MIN_VALIDATOR_COUNT <= start && start <= end && end <= MAX_VALIDATOR_COUNT,
        "expected ascending counts from {MIN_VALIDATOR_COUNT} to {MAX_VALIDATOR_COUNT}"
    );
    Ok(start..=end)
}

impl SimulateArguments {
    fn build_options(&self, seed: u64) -> RunOptions {
        let faults = self.faults.clone().unwrap_or_else(Fault::list_all);
        RunOptions {
            seed,
            validator_counts: self.validators.clone(),
            faults,
            defect: self.defect,
            behavior: self.behavior,
            has_sessions: self.sessions,
            is_traced: self.trace,
        }
    }

    fn build_replay_command(&self, seed: u64) -> String {
        let (min_count, max_count) = self.validators.clone().into_inner();
        let mut command =
            format!("jonquil-chaos simulate --seeds {seed} --validators {min_count}..{max_count}");
        if let Some(defect) = &self.defect {
            command += &format!(" --defect {}", get_value_name(defect));
        }
        if let Some(behavior) = self.behavior {
            command += &format!(" --behavior {behavior}");
        }
        if self.sessions {
            command += " --sessions";
        }
        if let Some(faults) = &self.faults {
            command +=
                &format!(" --faults {}", faults.iter().map(get_value_name).collect::<Vec<_>>().join(","));
        }
        command
    }
}

impl SimulationReport {
    fn add_run(&mut self, run: RunReport, arguments: &SimulateArguments) {
        let RunReport { seed, validator_count, height, recovery_ms, trace_hash, faults, effects, violation } =
            run;
        self.seed_count += 1;
        self.block_count += height.0;
        (self.max_recovery_ms, self.max_recovery_seed) =
            (self.max_recovery_ms, self.max_recovery_seed).max((recovery_ms, seed));
        self.trace_hash = self.trace_hash.wrapping_add(trace_hash);
        faults.iter().for_each(|(name, count)| add_count(&mut self.faults, name, *count));
        effects.iter().for_each(|(name, count)| add_count(&mut self.effects, name, *count));
        if let Some(violation) = violation {
            let replay_command = arguments.build_replay_command(seed);
            self.failure_count += 1;
            self.failures.push(Failure { seed, validator_count, violation, replay_command });
            self.failures.sort_by_key(|failure| failure.seed);
            self.failures.truncate(MAX_LISTED_FAILURES);
        }
    }
}

impl fmt::Display for SimulationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, counters) in [("Faults that took effect", &self.faults), ("Effects", &self.effects)] {
            writeln!(formatter, "{title}:")?;
            counters.iter().try_for_each(|(name, count)| writeln!(formatter, "  {name:40}{count:>14}"))?;
        }
        for Failure { seed, validator_count, violation, replay_command } in &self.failures {
            writeln!(
                formatter,
                "Seed {seed}, {validator_count} validators: {violation}\n  {replay_command}"
            )?;
        }
        write!(
            formatter,
            "{} seeds, {} failed, {} blocks in {:.1} s; slowest recovery {} ms (seed {}); trace hash {:016x}",
            self.seed_count,
            self.failure_count,
            self.block_count,
            self.elapsed_seconds,
            self.max_recovery_ms,
            self.max_recovery_seed,
            self.trace_hash
        )
    }
}

pub fn simulate_seeds(arguments: &SimulateArguments) -> SimulationReport {
    let (started_at, mut report) = (Instant::now(), SimulationReport::default());
    let thread_count =
        arguments.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let next_offset = &AtomicU64::new(0);
    let take_seed = || arguments.seeds.clone().nth(next_offset.fetch_add(1, Ordering::Relaxed) as usize);
    thread::scope(|scope| {
        let (sender, runs) = mpsc::sync_channel(thread_count);
        for sender in vec![sender; thread_count] {
            let seeds = std::iter::from_fn(take_seed);
            scope.spawn(move || {
                seeds
                    .map(|seed| simulate_seed(&arguments.build_options(seed)))
                    .try_for_each(|run| sender.send(run))
                    .is_ok()
            });
        }
        runs.into_iter().for_each(|run| report.add_run(run, arguments));
    });
    SimulationReport { elapsed_seconds: started_at.elapsed().as_secs_f64(), ..report }
}

/// Prints the report, and fails if any seed has a violation.
pub fn run_simulate(arguments: &SimulateArguments) -> Result<()> {
    ensure!(
        !arguments.trace || arguments.seeds.end - arguments.seeds.start == 1,
        "--trace needs a single seed"
    );
    let report = simulate_seeds(arguments);
    println!("{}", if arguments.json { serde_json::to_string_pretty(&report)? } else { report.to_string() });
    ensure!(report.failure_count == 0, "{} of {} seeds failed", report.failure_count, report.seed_count);
    Ok(())
}
