//! Percentiles over all validators' result files.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;

use crate::histogram::{Histogram, Percentiles};
use crate::measurement::{StepResult, ValidatorResult};

const MAX_GAP_P99_MS: f64 = 400.0;
/// The share is below 1, because the measured time cuts through a block at each end.
const MIN_ACHIEVED_SHARE: f64 = 0.97;

/// Print each step's percentiles over all validators, and the highest sustained rate.
#[derive(Args)]
#[command(after_help = "Example:\n  commonware-peer merge results/*.json")]
pub struct MergeArguments {
    /// The --output files of one run.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Print JSON instead of a table.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct MergedRun {
    validator_count: usize,
    result_count: usize,
    unsynchronized_clocks: usize,
    max_clock_offset_ms: f64,
    highest_sustained_rate: Option<u32>,
    steps: Vec<MergedStep>,
}

/// Rates, block counts and cores are means over the validators.
#[derive(Serialize)]
struct MergedStep {
    offered_rate: u32,
    achieved_rate: f64,
    result_count: usize,
    blocks: f64,
    failed_views: u64,
    propose_to_commit_ms: Percentiles,
    propose_to_delivery_ms: Percentiles,
    commit_gap_ms: Percentiles,
    cores_per_validator: f64,
    max_cores_per_validator: f64,
    max_rss_bytes: u64,
    sent_bytes_per_second: f64,
}

impl MergedStep {
    fn new(steps: &[&StepResult]) -> Option<Self> {
        let compute_mean = |get_value: fn(&StepResult) -> f64| {
            steps.iter().map(|step| get_value(step)).sum::<f64>() / steps.len() as f64
        };
        let merge_histograms = |get_histogram: fn(&StepResult) -> &Histogram| {
            let mut total = Histogram::default();
            steps.iter().for_each(|step| total.add_histogram(get_histogram(step)));
            total.compute_percentiles()
        };
        Some(Self {
            offered_rate: steps.first()?.offered_rate,
            achieved_rate: compute_mean(|step| step.achieved_rate),
            result_count: steps.len(),
            blocks: compute_mean(|step| step.blocks as f64),
            failed_views: steps.iter().map(|step| step.failed_views).max()?,
            propose_to_commit_ms: merge_histograms(|step| &step.propose_to_commit),
            propose_to_delivery_ms: merge_histograms(|step| &step.propose_to_delivery),
            commit_gap_ms: merge_histograms(|step| &step.commit_gap),
            cores_per_validator: compute_mean(|step| step.cores),
            max_cores_per_validator: steps.iter().map(|step| step.cores).fold(0.0, f64::max),
            max_rss_bytes: steps.iter().map(|step| step.peak_rss_bytes).max()?,
            sent_bytes_per_second: compute_mean(|step| step.sent_bytes as f64 / step.seconds),
        })
    }

    fn is_sustained(&self) -> bool {
        self.commit_gap_ms.p99.is_some_and(|p99| p99 <= MAX_GAP_P99_MS)
            && self.achieved_rate >= MIN_ACHIEVED_SHARE * f64::from(self.offered_rate)
    }
}

fn read_results(files: &[PathBuf]) -> Result<Vec<ValidatorResult>> {
    let (mut results, mut indexes) = (Vec::<ValidatorResult>::new(), BTreeSet::new());
    for path in files {
        let name = path.display();
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {name}"))?;
        let result: ValidatorResult =
            serde_json::from_slice(&bytes).with_context(|| format!("{name} is not a result file"))?;
        ensure!(indexes.insert(result.index), "{name} repeats validator {}", result.index);
        let start_at = results.first().unwrap_or(&result).start_at;
        ensure!(result.start_at == start_at, "{name} has start_at {}; expected {start_at}", result.start_at);
        results.push(result);
    }
    Ok(results)
}

pub fn print_merged_results(arguments: &MergeArguments) -> Result<()> {
    let results = read_results(&arguments.files)?;
    let merge_step = |index: usize| {
        MergedStep::new(&results.iter().filter_map(|result| result.steps.get(index)).collect::<Vec<_>>())
    };
    let steps: Vec<MergedStep> = (0..).map_while(merge_step).collect();
    let offsets: Vec<i64> = results.iter().filter_map(|result| result.clock_offset_us).collect();
    let run = MergedRun {
        validator_count: results[0].validator_count,
        result_count: results.len(),
        unsynchronized_clocks: results.len() - offsets.len(),
        max_clock_offset_ms: offsets.iter().map(|offset| offset.abs() as f64 / 1000.0).fold(0.0, f64::max),
        highest_sustained_rate: steps
            .iter()
            .filter(|step| step.is_sustained())
            .map(|step| step.offered_rate)
            .max(),
        steps,
    };
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&run)?);
    } else {
        print_table(&run);
    }
    Ok(())
}

fn print_table(run: &MergedRun) {
    println!(
        "{} of {} validators; largest clock correction {:.1} ms; {} clocks uncorrected",
        run.result_count, run.validator_count, run.max_clock_offset_ms, run.unsynchronized_clocks
    );
    let columns = "      p50      p99    p99.9      max";
    println!("{:17}{:>36}{:>36}", "", "propose-to-commit, ms", "commit gap, ms");
    println!(" offered achieved{columns}{columns} blocks failed  cores RSS MB sent MB/s results");
    for step in &run.steps {
        println!(
            "{:8} {:8.0}{}{} {:6.0} {:6} {:6.2} {:6} {:9.1} {:7}",
            step.offered_rate,
            step.achieved_rate,
            step.propose_to_commit_ms,
            step.commit_gap_ms,
            step.blocks,
            step.failed_views,
            step.cores_per_validator,
            step.max_rss_bytes / 1_000_000,
            step.sent_bytes_per_second / 1e6,
            step.result_count,
        );
    }
    let rate = run.highest_sustained_rate.map_or("none".into(), |rate| format!("{rate} tx/s"));
    let percent = 100.0 * MIN_ACHIEVED_SHARE;
    println!("Highest rate with commit gap p99 <= {MAX_GAP_P99_MS} ms and {percent}% achieved: {rate}");
}
