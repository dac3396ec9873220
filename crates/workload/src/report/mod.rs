//! The report of a load run.
//!
//! Every client-side figure is derived from [`Measurements`], which the report also carries. Merging
//! adds measurements and derives the figures again, so it is exact.

mod blocks;
mod histogram;
mod html;
mod nodes;
mod outcomes;
mod races;
mod stage_trace;
mod summary;
mod surge;
mod worst_window;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jonquil_types::{ChainId, Counters, Timestamp, read_json_file};
use serde::{Deserialize, Serialize};

pub use self::blocks::BlockFigures;
pub use self::histogram::{Histogram, Percentiles};
pub use self::nodes::*;
pub use self::outcomes::{OutcomeTallies, RequestKey};
pub use self::races::{Contender, Race, RaceCounts, RaceFigures};
pub use self::stage_trace::{ClientTrace, StageSamples, StageTrace, TraceSampler, TracedStage};
pub use self::surge::SurgeFigures;
pub use self::worst_window::WorstWindow;
use crate::{LoadOptions, Shard, Surge, Violation};

const MAX_EXPECTED_SEND_LAG_MS: f64 = 10.0;
const MAX_START_DIFFERENCE: Duration = Duration::from_millis(500);

/// Outcome counts. A request that is offered and has no outcome is unresolved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub offered: u64,
    /// Includes `failed`.
    pub confirmed: u64,
    /// Confirmed with a receipt that gives a reason for failure.
    pub failed: u64,
    pub refused: u64,
    pub expired: u64,
    pub offered_cancels: u64,
    pub refused_cancels: u64,
    /// Cancels from accounts that were within their fair share.
    pub offered_fair_cancels: u64,
    pub offered_bytes: u64,
    pub offered_reads: u64,
    pub verified_reads: u64,
}

/// The outcomes of a set of requests. The histograms hold only the finite latencies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub counts: Counts,
    pub confirm_latency: Histogram,
    pub cancel_latency: Histogram,
    pub fair_cancel_latency: Histogram,
    pub decision_latency: Histogram,
    pub refusal_latency: Histogram,
    pub read_latency: Histogram,
    pub send_lag: Histogram,
}

/// What all shards of one run have in common.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunDescription {
    pub chain_id: ChainId,
    pub validator_count: usize,
    /// The generator's parameters, or the trace's header.
    pub workload: String,
    /// Transactions in the whole workload, without those of a flood.
    pub transaction_count: u64,
    pub duration_us: u64,
    pub warm_up_s: u64,
    pub surge: Option<Surge>,
}

/// The selection of records that one process sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub region_index: Option<usize>,
    pub shard: Shard,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    pub run: RunDescription,
    pub started_at: Timestamp,
    pub parts: Vec<Part>,
    /// The tallies are indexed by the second of the scheduled send time.
    pub seconds: Vec<Tally>,
    /// Counts cover the whole run; the histograms leave out the warm-up and include infinite samples.
    pub regions: BTreeMap<String, Tally>,
    /// The confirm latency of each region, by the second of the scheduled send time.
    pub region_seconds: BTreeMap<String, Vec<Histogram>>,
    /// The transactions of the flooding client, which `seconds`, `regions` and `region_seconds` leave out.
    pub flooder: Tally,
    /// Confirmations verified between the end of the warm-up and the end of sending.
    pub measured_confirmation_count: u64,
    /// The confirmations that were verified in each second.
    #[serde(default)]
    pub goodput_per_second: Vec<u64>,
    /// One element for each part.
    #[serde(default)]
    pub stage_samples: Vec<StageSamples>,
    #[serde(default)]
    pub races: BTreeMap<u32, Race>,
    /// Counts of refusals, failed receipts and failed reads, by cause.
    pub causes: Counters,
    pub violations: Vec<Violation>,
    pub warnings: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientFigures {
    #[serde(flatten)]
    pub counts: Counts,
    pub unresolved: u64,
    pub confirm_latency_ms: Percentiles,
    /// Leaves out the refused transactions, as `cancel_latency_ms` does.
    pub accepted_latency_ms: Percentiles,
    pub cancel_latency_ms: Percentiles,
    /// Cancels of the accounts that were within their fair share. A refused one is infinite.
    pub fair_cancel_latency_ms: Percentiles,
    /// Latency until the first acceptance or the final refusal.
    pub decision_latency_ms: Percentiles,
    pub refusal_latency_ms: Percentiles,
    pub read_latency_ms: Percentiles,
    pub send_lag_ms: Percentiles,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub validators: usize,
    pub duration_s: f64,
    pub warm_up_s: u64,
    #[serde(flatten)]
    pub total: ClientFigures,
    /// The `p99_ms` of `worst_window`. `None` is an infinite latency, or there is no sample.
    pub worst_window_p99_ms: Option<f64>,
    pub worst_window: Option<WorstWindow>,
    pub confirmed_per_s: f64,
    pub mean_tx_bytes: f64,
    #[serde(flatten)]
    pub nodes: NodeFigures,
    pub surge: Option<SurgeFigures>,
    pub races: Option<RaceFigures>,
    pub stage_trace: Option<StageTrace>,
    pub causes: Counters,
    pub violations: Vec<Violation>,
    pub warnings: Vec<String>,
    pub per_region: BTreeMap<String, ClientFigures>,
    pub per_second: Vec<ClientFigures>,
    pub measurements: Measurements,
}

/// Returns 0 for a zero denominator, because JSON has no NaN.
fn compute_ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}

/// Extends `seconds` with empty values up to `second`.
fn get_second_mut<T: Default>(seconds: &mut Vec<T>, second: usize) -> &mut T {
    seconds.resize_with(seconds.len().max(second + 1), T::default);
    &mut seconds[second]
}

fn write_report_file(path: &Path, text: &str) -> Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write report {}", path.display()))
}

impl LoadOptions {
    /// Creates the empty report files, so that an unwritable path fails before the run, not after it.
    pub fn create_report_files(&self) -> Result<()> {
        ensure!(self.html.is_none() || self.html != self.report, "--report and --html name the same file");
        self.report.iter().chain(&self.html).try_for_each(|path| {
            std::fs::write(path, "").with_context(|| format!("cannot create report {}", path.display()))
        })
    }
}

impl Counts {
    pub fn add_counts(&mut self, other: &Self) {
        self.offered += other.offered;
        self.confirmed += other.confirmed;
        self.failed += other.failed;
        self.refused += other.refused;
        self.expired += other.expired;
        self.offered_cancels += other.offered_cancels;
        self.refused_cancels += other.refused_cancels;
        self.offered_fair_cancels += other.offered_fair_cancels;
        self.offered_bytes += other.offered_bytes;
        self.offered_reads += other.offered_reads;
        self.verified_reads += other.verified_reads;
    }

    pub fn count_unresolved(&self) -> u64 {
        self.offered.saturating_sub(self.confirmed + self.refused + self.expired)
    }
}

impl Tally {
    pub fn add_tally(&mut self, other: &Self) {
        self.counts.add_counts(&other.counts);
        self.confirm_latency.add_histogram(&other.confirm_latency);
        self.cancel_latency.add_histogram(&other.cancel_latency);
        self.fair_cancel_latency.add_histogram(&other.fair_cancel_latency);
        self.decision_latency.add_histogram(&other.decision_latency);
        self.refusal_latency.add_histogram(&other.refusal_latency);
        self.read_latency.add_histogram(&other.read_latency);
        self.send_lag.add_histogram(&other.send_lag);
    }

    /// Adds an infinite sample for each request that has no latency.
    fn with_infinite_latencies(mut self) -> Self {
        self.confirm_latency.record_infinite(self.counts.offered - self.counts.confirmed);
        let accepted_cancel_count = self.counts.offered_cancels - self.counts.refused_cancels;
        self.cancel_latency.record_infinite(accepted_cancel_count - self.cancel_latency.count_finite());
        let fair_cancel_count = self.counts.offered_fair_cancels;
        self.fair_cancel_latency.record_infinite(fair_cancel_count - self.fair_cancel_latency.count_finite());
        self.decision_latency.record_infinite(self.counts.offered - self.decision_latency.count_finite());
        self.read_latency.record_infinite(self.counts.offered_reads - self.counts.verified_reads);
        self
    }

    fn to_figures(&self) -> ClientFigures {
        let mut accepted_latency = self.confirm_latency.clone();
        accepted_latency.remove_infinite(self.refusal_latency.count_finite());
        ClientFigures {
            counts: self.counts,
            unresolved: self.counts.count_unresolved(),
            confirm_latency_ms: self.confirm_latency.compute_percentiles(),
            accepted_latency_ms: accepted_latency.compute_percentiles(),
            cancel_latency_ms: self.cancel_latency.compute_percentiles(),
            fair_cancel_latency_ms: self.fair_cancel_latency.compute_percentiles(),
            decision_latency_ms: self.decision_latency.compute_percentiles(),
            refusal_latency_ms: self.refusal_latency.compute_percentiles(),
            read_latency_ms: self.read_latency.compute_percentiles(),
            send_lag_ms: self.send_lag.compute_percentiles(),
        }
    }
}

impl Measurements {
    /// Adds the requests that `region` scheduled in `second`. Those with no latency count as infinite.
    pub fn add_second(&mut self, region: &str, second: usize, tally: Tally) {
        let tally = tally.with_infinite_latencies();
        get_second_mut(&mut self.seconds, second).add_tally(&tally);
        self.add_region_second(region, second, &tally.confirm_latency);
        let region_tally = self.regions.entry(region.to_owned()).or_default();
        if second as u64 >= self.run.warm_up_s {
            region_tally.add_tally(&tally);
        } else {
            region_tally.counts.add_counts(&tally.counts);
        }
    }

    fn add_region_second(&mut self, region: &str, second: usize, confirm_latency: &Histogram) {
        let seconds = self.region_seconds.entry(region.to_owned()).or_default();
        get_second_mut(seconds, second).add_histogram(confirm_latency);
    }

    fn add_measurements(&mut self, other: Self) -> Result<()> {
        ensure!(self.run == other.run, "it describes another run: {:?}, expected {:?}", other.run, self.run);
        if let Some(part) = other.parts.iter().find(|part| self.parts.contains(part)) {
            bail!("it repeats {part:?}");
        }
        let start_difference = (self.started_at - other.started_at).max(other.started_at - self.started_at);
        if start_difference > MAX_START_DIFFERENCE {
            self.warnings.push(format!("shards started {start_difference:.1?} apart; use --start-at"));
        }
        for (second, tally) in other.seconds.iter().enumerate() {
            get_second_mut(&mut self.seconds, second).add_tally(tally);
        }
        for (region, seconds) in &other.region_seconds {
            for (second, confirm_latency) in seconds.iter().enumerate() {
                self.add_region_second(region, second, confirm_latency);
            }
        }
        for (region, tally) in other.regions {
            self.regions.entry(region).or_default().add_tally(&tally);
        }
        for (cause, count) in other.causes {
            *self.causes.entry(cause).or_default() += count;
        }
        for (second, count) in other.goodput_per_second.iter().enumerate() {
            *get_second_mut(&mut self.goodput_per_second, second) += count;
        }
        races::merge_races(&mut self.races, other.races);
        self.flooder.add_tally(&other.flooder);
        self.measured_confirmation_count += other.measured_confirmation_count;
        self.parts.extend(other.parts);
        self.stage_samples.extend(other.stage_samples);
        self.violations.extend(other.violations);
        self.warnings.extend(other.warnings);
        Ok(())
    }
}

impl Report {
    pub fn new(measurements: Measurements, nodes: NodeFigures) -> Self {
        let mut total = Tally::default();
        measurements.regions.values().for_each(|tally| total.add_tally(tally));
        let RunDescription { validator_count, transaction_count, duration_us, warm_up_s, .. } =
            measurements.run;
        let duration_s = duration_us as f64 / 1e6;
        let offered = total.counts.offered;
        let mut warnings = measurements.warnings.clone();
        if warm_up_s > 0 && warm_up_s as f64 >= duration_s {
            warnings.push(format!(
                "the warm-up of {warm_up_s} s covers the whole run, so there are no percentiles"
            ));
        }
        if offered != transaction_count {
            warnings.push(format!("this report covers {offered} of {transaction_count} transactions"));
        }
        let total = total.to_figures();
        if let Some(lag_ms) = total.send_lag_ms.p99.filter(|lag_ms| *lag_ms > MAX_EXPECTED_SEND_LAG_MS) {
            warnings.push(format!(
                "send lag p99 is {lag_ms:.0} ms: the driver lacks CPU, and latencies include that"
            ));
        }
        let worst_window = WorstWindow::new(&measurements);
        Self {
            validators: validator_count,
            duration_s,
            warm_up_s,
            total,
            worst_window_p99_ms: worst_window.as_ref().and_then(|window| window.p99_ms),
            worst_window,
            confirmed_per_s: compute_ratio(
                measurements.measured_confirmation_count as f64,
                duration_s - warm_up_s as f64,
            ),
            mean_tx_bytes: compute_ratio(total.counts.offered_bytes as f64, offered as f64),
            surge: SurgeFigures::new(&measurements, &nodes),
            races: RaceFigures::new(&measurements),
            stage_trace: StageTrace::new(&measurements.stage_samples),
            nodes,
            causes: measurements.causes.clone(),
            violations: measurements.violations.clone(),
            warnings,
            per_region: (measurements.regions.iter())
                .map(|(region, tally)| (region.clone(), tally.to_figures()))
                .collect(),
            per_second: measurements.seconds.iter().map(Tally::to_figures).collect(),
            measurements,
        }
    }

    /// Adds the report of another shard of the same run.
    pub fn merge_report(mut self, other: Self) -> Result<Self> {
        self.measurements.add_measurements(other.measurements)?;
        let has_more_nodes = other.nodes.observed_nodes > self.nodes.observed_nodes;
        let merged = Self::new(self.measurements, if has_more_nodes { other.nodes } else { self.nodes });
        let is_disjoint = merged.total.counts.offered <= merged.measurements.run.transaction_count;
        ensure!(is_disjoint, "its transactions overlap those of an earlier report");
        Ok(merged)
    }

    pub fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let (first_path, other_paths) = paths.split_first().context("no report to merge")?;
        other_paths.iter().try_fold(Self::read_file(first_path)?, |merged, path| {
            merged
                .merge_report(Self::read_file(path)?)
                .with_context(|| format!("cannot merge report {}", path.display()))
        })
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        read_json_file(path).with_context(|| format!("cannot read report {}", path.display()))
    }

    pub fn write_file(&self, path: &Path) -> Result<()> {
        write_report_file(path, &(serde_json::to_string(self)? + "\n"))
    }

    pub fn write_html_file(&self, path: &Path) -> Result<()> {
        write_report_file(path, &self.render_html())
    }

    /// Writes the files that `--html` and `--report` name.
    pub fn write_files(&self, options: &LoadOptions) -> Result<()> {
        options.report.iter().try_for_each(|path| self.write_file(path))?;
        options.html.iter().try_for_each(|path| self.write_html_file(path))
    }
}
