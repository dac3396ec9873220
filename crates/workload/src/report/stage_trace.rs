//! Follows a sample of the confirmed transactions from their scheduled time to their verified proof.
//!
//! The report carries the samples, so merging concatenates them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::time::Duration;

use jonquil_types::{Height, Timestamp, ValidatorIndex};
use serde::{Deserialize, Serialize};

use super::nodes::ProposerClocks;
use super::{Histogram, Measurements, NodeObservation, Percentiles, RequestKey, compute_ratio};

/// At this many samples, every second one is dropped and the sampling interval doubles.
const MAX_SAMPLES: usize = 16_384;
/// The tail is the slowest transaction of this many.
const TAIL_DIVISOR: u64 = 100;
const MAX_TAIL_GROUPS: usize = 5;

/// The first five stages add up to the last. The sixth overlaps the second.
const STAGE_NAMES: [&str; 7] = [
    "scheduled to submitted",
    "submitted to block time",
    "block time to committed",
    "committed to received",
    "received to verified",
    "submitted to accepted",
    "scheduled to verified",
];

/// What a client knows about one confirmed transaction. Each `_us` time counts from the start of the run.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClientTrace {
    pub key: RequestKey,
    pub submitted_at_us: u64,
    pub accepted_at_us: Option<u64>,
    /// The index of the endpoint that sent the confirmation, and the time of its arrival.
    pub delivery: Option<(usize, u64)>,
    pub verified_at_us: u64,
    pub height: Height,
    pub proposer: ValidatorIndex,
    /// The time is by the proposer's clock.
    pub block_time: Timestamp,
}

/// Keeps an evenly spaced sample of a sequence of unknown length.
#[derive(Default)]
pub struct TraceSampler {
    traces: Vec<ClientTrace>,
    offered_count: u64,
    halving_count: u32,
}

/// The samples of one part of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageSamples {
    /// The number of transactions that each sample stands for.
    weight: u64,
    region_names: Vec<String>,
    endpoint_names: Vec<String>,
    samples: Vec<StageSample>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StageSample {
    at_ms: u64,
    region: u32,
    endpoint: Option<usize>,
    proposer: ValidatorIndex,
    height: Height,
    stages_us: [Option<u64>; STAGE_NAMES.len()],
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageTrace {
    pub stages: Vec<TracedStage>,
    /// For each property of a transaction, its most frequent values in the tail, with their shares of the tail.
    pub tail_shares: BTreeMap<String, Vec<(String, f64)>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TracedStage {
    pub stage: String,
    pub duration_ms: Percentiles,
    pub tail_mean_ms: f64,
}

type SampleReference<'a> = (&'a StageSamples, &'a StageSample);

impl ClientTrace {
    fn to_sample(
        self,
        started_at: Timestamp,
        nodes: &[NodeObservation],
        clocks: &ProposerClocks,
    ) -> StageSample {
        let Self { key, submitted_at_us, verified_at_us, height, proposer, .. } = self;
        let (endpoint, received_at_us) = self.delivery.unzip();
        // An error of a clock offset must not move a time past its neighbors.
        let clamp_time = |time: Timestamp, min_us: u64| {
            ((time - started_at).as_micros() as u64).min(received_at_us.unwrap_or(verified_at_us)).max(min_us)
        };
        let proposed_at_us =
            clamp_time(clocks.convert_block_time(proposer, self.block_time), submitted_at_us);
        let committed_at_us = endpoint
            .and_then(|index| nodes.get(index)?.get_commit_time(height))
            .map(|time| clamp_time(time, proposed_at_us));
        let stages_us = [
            (Some(key.at_us), Some(submitted_at_us)),
            (Some(submitted_at_us), Some(proposed_at_us)),
            (Some(proposed_at_us), committed_at_us),
            (committed_at_us, received_at_us),
            (received_at_us, Some(verified_at_us)),
            (Some(submitted_at_us), self.accepted_at_us),
            (Some(key.at_us), Some(verified_at_us)),
        ]
        .map(|(start, end)| Some(end?.saturating_sub(start?)));
        StageSample { at_ms: key.at_us / 1000, region: key.region, endpoint, proposer, height, stages_us }
    }
}

impl TraceSampler {
    pub fn offer_trace(&mut self, trace: ClientTrace) {
        if self.offered_count.is_multiple_of(1 << self.halving_count) {
            self.traces.push(trace);
        }
        self.offered_count += 1;
        if self.traces.len() == MAX_SAMPLES {
            self.traces = self.traces.iter().step_by(2).copied().collect();
            self.halving_count += 1;
        }
    }

    /// Leaves out the warm-up of `measurements`. `nodes` and `endpoint_names` are indexed by endpoint.
    pub fn into_samples(
        self,
        measurements: &Measurements,
        nodes: &[NodeObservation],
        region_names: Vec<String>,
        endpoint_names: Vec<String>,
    ) -> StageSamples {
        let clocks = ProposerClocks::new(&nodes.iter().collect::<Vec<_>>());
        let samples = (self.traces.into_iter())
            .filter(|trace| trace.key.at_us / 1_000_000 >= measurements.run.warm_up_s)
            .map(|trace| trace.to_sample(measurements.started_at, nodes, &clocks))
            .collect();
        StageSamples { weight: 1 << self.halving_count, region_names, endpoint_names, samples }
    }
}

fn select_tail<'a>(samples: &[SampleReference<'a>]) -> Vec<SampleReference<'a>> {
    let mut tail = samples.to_vec();
    tail.sort_by_key(|(_, sample)| Reverse(sample.stages_us.last()));
    let mut remaining_weight =
        samples.iter().map(|(part, _)| part.weight).sum::<u64>().div_ceil(TAIL_DIVISOR);
    tail.retain(|(part, _)| {
        let is_in_tail = remaining_weight > 0;
        remaining_weight = remaining_weight.saturating_sub(part.weight);
        is_in_tail
    });
    tail
}

fn measure_stage(index: usize, samples: &[SampleReference], tail: &[SampleReference]) -> TracedStage {
    let get_duration = |(part, sample): &SampleReference| Some((sample.stages_us[index]?, part.weight));
    let (mut histogram, mut tail_sum_ms, mut tail_weight) = (Histogram::default(), 0.0, 0.0);
    for (micros, weight) in samples.iter().filter_map(get_duration) {
        histogram.record_durations(Duration::from_micros(micros), weight);
    }
    for (micros, weight) in tail.iter().filter_map(get_duration) {
        tail_sum_ms += micros as f64 / 1000.0 * weight as f64;
        tail_weight += weight as f64;
    }
    TracedStage {
        stage: STAGE_NAMES[index].into(),
        duration_ms: histogram.compute_percentiles(),
        tail_mean_ms: compute_ratio(tail_sum_ms, tail_weight),
    }
}

fn rank_values(
    tail: &[SampleReference],
    get_value: fn(&StageSamples, &StageSample) -> Option<String>,
) -> Vec<(String, f64)> {
    let tail_weight: u64 = tail.iter().map(|(part, _)| part.weight).sum();
    let mut weights = BTreeMap::<String, u64>::new();
    for (part, sample) in tail {
        *weights.entry(get_value(part, sample).unwrap_or_else(|| "unknown".into())).or_default() +=
            part.weight;
    }
    let mut ranking = Vec::from_iter(weights);
    ranking.sort_by_key(|(_, weight)| Reverse(*weight));
    let to_share = |(value, weight)| (value, compute_ratio(weight as f64, tail_weight as f64));
    ranking.into_iter().take(MAX_TAIL_GROUPS).map(to_share).collect()
}

impl StageTrace {
    /// Returns `None` if there is no sample.
    pub fn new(parts: &[StageSamples]) -> Option<Self> {
        let samples: Vec<_> =
            parts.iter().flat_map(|part| part.samples.iter().map(move |sample| (part, sample))).collect();
        let tail = select_tail(&samples);
        let tail_shares = [
            (
                "endpoint",
                rank_values(&tail, |part, sample| part.endpoint_names.get(sample.endpoint?).cloned()),
            ),
            ("height", rank_values(&tail, |_, sample| Some(sample.height.to_string()))),
            ("proposer", rank_values(&tail, |_, sample| Some(sample.proposer.to_string()))),
            (
                "region",
                rank_values(&tail, |part, sample| part.region_names.get(sample.region as usize).cloned()),
            ),
            ("second", rank_values(&tail, |_, sample| Some((sample.at_ms / 1000).to_string()))),
        ];
        (!samples.is_empty()).then(|| Self {
            stages: (0..STAGE_NAMES.len()).map(|index| measure_stage(index, &samples, &tail)).collect(),
            tail_shares: tail_shares.into_iter().map(|(name, shares)| (name.into(), shares)).collect(),
        })
    }
}

impl fmt::Display for StageTrace {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let title = "Transaction stages (ms)";
        writeln!(
            formatter,
            "\n{title:<26}{:>9}{:>9}{:>9}{:>9}  mean of slowest 1%",
            "p50", "p99", "p99.9", "max"
        )?;
        for TracedStage { stage, duration_ms, tail_mean_ms } in &self.stages {
            writeln!(formatter, "  {stage:<24}{duration_ms}{tail_mean_ms:9.1}")?;
        }
        for (property, shares) in &self.tail_shares {
            let format_share =
                |(value, share): &(String, f64)| format!("{} ({:.0}%)", value.escape_debug(), 100.0 * share);
            let shares: Vec<_> = shares.iter().map(format_share).collect();
            writeln!(formatter, "Slowest 1% by {property}: {}", shares.join(", "))?;
        }
        Ok(())
    }
}
