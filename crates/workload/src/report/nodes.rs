//! The report's figures that come from the nodes' own telemetry, which is not certified.
//!
//! Commit gaps use each node's own clock. Figures that span two nodes are first converted to the
//! client's clock.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use jonquil_types::{
    BLOCK_STAGES, BlockTimeline, Counters, Height, StageAccessor, Timestamp, ValidatorIndex,
};
use serde::{Deserialize, Serialize};

use super::blocks::select_around_longest_gap;
use super::{BlockFigures, Histogram, Measurements, Percentiles, compute_ratio};

/// A clock offset comes from the lowest round trip among this many polls on either side, which follows
/// drift.
const OFFSET_SAMPLE_RADIUS: usize = 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeFigures {
    /// Nodes that answered a poll. It is 0 in the report of any part but the first.
    pub observed_nodes: usize,
    pub node_restarts: u64,
    pub blocks: u64,
    /// The percentiles are over all nodes and blocks.
    pub commit_gap_ms: Percentiles,
    pub worst_node_commit_gap_p99_ms: Option<f64>,
    /// Has samples only in a run with a surge.
    pub surge_commit_gap_ms: Percentiles,
    /// Gaps between the median commit times of the nodes, which one restarted node does not affect.
    pub median_node_commit_gap_ms: Percentiles,
    pub propose_to_commit_ms: Percentiles,
    pub worst_node_propose_to_commit_p99_ms: Option<f64>,
    pub stages: Vec<StageFigures>,
    pub max_clock_offset_ms: f64,
    pub mean_block_bytes: u64,
    pub mean_block_txs: u64,
    pub proposer_bytes_per_block: u64,
    pub repaired_txs: u64,
    pub repaired_txs_from_proposer: u64,
    pub short_id_collisions: u64,
    pub failed_rounds: u64,
    pub discarded_overlays: u64,
    pub cores_per_validator: f64,
    pub max_cores_per_validator: f64,
    pub max_rss_bytes: u64,
    /// Increase of every counter during the run, summed over the nodes.
    pub counters: Counters,
    pub commits_per_second: Vec<CommitFigures>,
    pub blocks_around_longest_gap: Vec<BlockFigures>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageFigures {
    pub stage: String,
    pub since_proposal_ms: Percentiles,
}

/// The commits of one second, over all nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitFigures {
    pub commit_gap_ms: Percentiles,
    pub propose_to_commit_ms: Percentiles,
}

/// One answer to `getStatus`.
#[derive(Clone, Debug, Default)]
pub struct StatusSample {
    /// The time is by the client's clock.
    pub requested_at: Timestamp,
    pub round_trip: Duration,
    pub node_time: Timestamp,
    pub process_started_at: Timestamp,
    pub validator: Option<ValidatorIndex>,
    pub cpu_seconds: f64,
    pub peak_rss_bytes: u64,
    pub counters: Counters,
}

/// What is kept of every [`StatusSample`]. The last three fields are increases since the previous one.
#[derive(Clone, Copy, Debug)]
struct Poll {
    client_time: Timestamp,
    node_time: Timestamp,
    round_trip: Duration,
    cpu_seconds: f64,
    proposer_bytes: u64,
    proposal_count: u64,
}

/// Everything that one node has answered during a run.
#[derive(Clone, Debug, Default)]
pub struct NodeObservation {
    last_sample: Option<StatusSample>,
    polls: Vec<Poll>,
    /// When the newest poll without an answer was sent, by the client's clock.
    unanswered_at: Option<Timestamp>,
    counters: Counters,
    restart_count: u64,
    peak_rss_bytes: u64,
    timelines: BTreeMap<Height, BlockTimeline>,
}

fn get_counter(counters: &Counters, name: &str) -> u64 {
    counters.get(name).copied().unwrap_or(0)
}

impl NodeObservation {
    pub fn record_status(&mut self, sample: StatusSample) {
        let baseline = match self.last_sample.take() {
            Some(previous) if previous.process_started_at == sample.process_started_at => previous,
            Some(_) => {
                self.restart_count += 1;
                StatusSample::default()
            }
            None => sample.clone(),
        };
        let compute_increase = |name: &str| {
            get_counter(&sample.counters, name).saturating_sub(get_counter(&baseline.counters, name))
        };
        for name in sample.counters.keys() {
            let total = self.counters.entry(name.clone()).or_default();
            *total = total.saturating_add(compute_increase(name));
        }
        self.polls.push(Poll {
            client_time: sample.requested_at + sample.round_trip / 2,
            node_time: sample.node_time,
            round_trip: sample.round_trip,
            cpu_seconds: (sample.cpu_seconds - baseline.cpu_seconds).max(0.0),
            proposer_bytes: compute_increase("proposer_bytes"),
            proposal_count: compute_increase("proposals_sent"),
        });
        self.peak_rss_bytes = self.peak_rss_bytes.max(sample.peak_rss_bytes);
        self.last_sample = Some(sample);
    }

    pub fn record_unanswered_poll(&mut self, requested_at: Timestamp) {
        self.unanswered_at = Some(requested_at);
    }

    /// Keeps the first timeline of each height.
    pub fn record_timelines(&mut self, timelines: Vec<BlockTimeline>) {
        for timeline in timelines {
            self.timelines.entry(timeline.height).or_insert(timeline);
        }
    }

    /// Returns the node's clock minus the client's near `node_time`, in microseconds. The error is at
    /// most half of the lowest round trip.
    fn estimate_offset(&self, node_time: Timestamp) -> i64 {
        let index = self.polls.partition_point(|poll| poll.node_time < node_time);
        let nearby_polls =
            self.polls.iter().skip(index.saturating_sub(OFFSET_SAMPLE_RADIUS)).take(2 * OFFSET_SAMPLE_RADIUS);
        let best_poll = nearby_polls.min_by_key(|poll| poll.round_trip);
        best_poll.map_or(0, |poll| poll.node_time.0.wrapping_sub(poll.client_time.0) as i64)
    }

    fn convert_time(&self, node_time: Timestamp) -> Timestamp {
        Timestamp(node_time.0.saturating_sub_signed(self.estimate_offset(node_time)))
    }

    /// Returns when the node committed `height`, by the client's clock.
    pub(super) fn get_commit_time(&self, height: Height) -> Option<Timestamp> {
        Some(self.convert_time(self.timelines.get(&height)?.committed_at))
    }

    /// Returns each interval between polls whose middle is in `window`, with the poll that ends it.
    fn iter_intervals(&self, window: &Range<Timestamp>) -> impl Iterator<Item = (Duration, &Poll)> {
        self.polls.array_windows().filter_map(|[previous, poll]| {
            let length = poll.client_time - previous.client_time;
            window.contains(&(previous.client_time + length / 2)).then_some((length, poll))
        })
    }

    fn compute_cores(&self, window: &Range<Timestamp>) -> Option<f64> {
        self.last_sample.as_ref()?.validator?;
        let elapsed: Duration = self.iter_intervals(window).map(|(length, _)| length).sum();
        let cpu_seconds: f64 = self.iter_intervals(window).map(|(_, poll)| poll.cpu_seconds).sum();
        (!elapsed.is_zero()).then(|| cpu_seconds / elapsed.as_secs_f64())
    }

    /// Returns the end, by the client's clock, and the length of each gap between commits. The time from
    /// the last commit to the last poll is a gap too, so that a stall at the end of a run is visible.
    fn iter_gaps(&self) -> impl Iterator<Item = (Timestamp, Duration)> {
        let last_poll_time = self.polls.last().map(|poll| poll.node_time);
        let last_height = self.timelines.keys().next_back();
        self.timelines.iter().filter_map(move |(height, timeline)| {
            let next_commit = self.timelines.get(&(*height + 1)).map(|next| next.committed_at);
            let end = next_commit.or(last_poll_time.filter(|_| Some(height) == last_height))?;
            Some((self.convert_time(end), end - timeline.committed_at))
        })
    }
}

/// Converts block times to the client's clock.
pub(super) struct ProposerClocks<'a>(BTreeMap<ValidatorIndex, &'a NodeObservation>);

impl<'a> ProposerClocks<'a> {
    pub(super) fn new(nodes: &[&'a NodeObservation]) -> Self {
        Self(nodes.iter().filter_map(|node| Some((node.last_sample.as_ref()?.validator?, *node))).collect())
    }

    /// The clock of a proposer that was never polled is taken to equal the client's.
    pub(super) fn convert_block_time(&self, proposer: ValidatorIndex, time: Timestamp) -> Timestamp {
        self.0.get(&proposer).map_or(time, |proposer| proposer.convert_time(time))
    }

    fn describe_block(
        &self,
        node: &NodeObservation,
        timeline: &BlockTimeline,
        gap: Option<Duration>,
    ) -> BlockFigures {
        let proposed_at = self.convert_block_time(timeline.proposer, timeline.proposed_at);
        let to_millis = |duration: Duration| duration.as_micros() as f64 / 1000.0;
        let measure_stage = |(stage, get_time): &(&str, StageAccessor)| {
            Some(((*stage).to_owned(), to_millis(node.convert_time(get_time(timeline)?) - proposed_at)))
        };
        BlockFigures {
            height: timeline.height,
            round: timeline.round,
            proposer: timeline.proposer,
            commit_gap_ms: gap.map(to_millis),
            since_proposal_ms: BLOCK_STAGES.iter().filter_map(measure_stage).collect(),
        }
    }
}

/// The times of a run, by the client's clock.
#[derive(Clone, Debug)]
pub struct RunWindow {
    pub started_at: Timestamp,
    /// From the end of the warm-up to the end of sending.
    pub measured: Range<Timestamp>,
}

impl RunWindow {
    fn overlaps_gap(&self, end: Timestamp, gap: Duration) -> bool {
        end >= self.measured.start && end - gap < self.measured.end
    }

    fn find_second(&self, time: Timestamp) -> Option<usize> {
        let is_in_run = (self.started_at..self.measured.end).contains(&time);
        is_in_run.then(|| (time - self.started_at).as_secs() as usize)
    }
}

impl NodeFigures {
    /// Covers the run of `measurements` after its warm-up, and its surge.
    pub fn for_run(observations: &[NodeObservation], measurements: &Measurements) -> Self {
        let (run, started_at) = (&measurements.run, measurements.started_at);
        let to_time = |second| started_at + Duration::from_secs(second);
        let measured = to_time(run.warm_up_s)..started_at + Duration::from_micros(run.duration_us);
        let mut figures = Self::new(observations, &RunWindow { started_at, measured });
        if let Some(seconds) = run.surge.map(|surge| surge.get_seconds()) {
            let window = RunWindow { started_at, measured: to_time(seconds.start)..to_time(seconds.end) };
            figures.surge_commit_gap_ms = Self::new(observations, &window).commit_gap_ms;
        }
        figures
    }

    pub fn new(observations: &[NodeObservation], window: &RunWindow) -> Self {
        let nodes: Vec<_> = observations.iter().filter(|node| !node.polls.is_empty()).collect();
        let mut figures = Self { observed_nodes: nodes.len(), ..Self::default() };
        figures.set_resource_figures(&nodes, &window.measured);
        let outages = figures.set_block_figures(&nodes, window);
        figures.set_latency_figures(&nodes, window, outages);
        figures
    }

    fn set_resource_figures(&mut self, nodes: &[&NodeObservation], measured: &Range<Timestamp>) {
        let (mut proposer_bytes, mut proposal_count) = (0.0, 0.0);
        for node in nodes {
            for (name, increase) in &node.counters {
                let total = self.counters.entry(name.clone()).or_default();
                *total = total.saturating_add(*increase);
            }
            for (_, poll) in node.iter_intervals(measured) {
                proposer_bytes += poll.proposer_bytes as f64;
                proposal_count += poll.proposal_count as f64;
            }
            self.node_restarts += node.restart_count;
            self.max_rss_bytes = self.max_rss_bytes.max(node.peak_rss_bytes);
            let offset_ms = node.estimate_offset(measured.start).unsigned_abs() as f64 / 1000.0;
            self.max_clock_offset_ms = self.max_clock_offset_ms.max(offset_ms);
        }
        self.proposer_bytes_per_block = compute_ratio(proposer_bytes, proposal_count) as u64;
        self.repaired_txs = get_counter(&self.counters, "repaired_txs");
        self.repaired_txs_from_proposer = get_counter(&self.counters, "repaired_txs_from_proposer");
        self.short_id_collisions = get_counter(&self.counters, "short_id_collisions");
        self.discarded_overlays = get_counter(&self.counters, "discarded_overlays");
        let cores: Vec<f64> = nodes.iter().filter_map(|node| node.compute_cores(measured)).collect();
        self.cores_per_validator = compute_ratio(cores.iter().sum(), cores.len() as f64);
        self.max_cores_per_validator = cores.into_iter().fold(0.0, f64::max);
    }

    /// Counts each height once, from the node whose commit time is the median. Returns the gaps that no node can
    /// report: across the timelines that restarts have discarded, and after the last answer.
    fn set_block_figures(&mut self, nodes: &[&NodeObservation], window: &RunWindow) -> Histogram {
        let (has_restart, mut outages) =
            (nodes.iter().any(|node| node.restart_count > 0), Histogram::default());
        let mut heights: BTreeMap<Height, Vec<(Timestamp, &NodeObservation, &BlockTimeline)>> =
            BTreeMap::new();
        for node in nodes {
            for (height, timeline) in &node.timelines {
                heights.entry(*height).or_default().push((
                    node.convert_time(timeline.committed_at),
                    node,
                    timeline,
                ));
            }
        }
        let (mut body_bytes, mut transaction_count, mut gaps) = (0, 0, Histogram::default());
        let (mut previous_commit, mut blocks, clocks) = (None, Vec::new(), ProposerClocks::new(nodes));
        for (height, mut commits) in heights {
            commits.sort_by_key(|(time, ..)| *time);
            let (time, node, timeline) = commits[(commits.len() - 1) / 2];
            if time >= window.started_at {
                self.failed_rounds += u64::from(timeline.round.0);
            }
            if window.measured.contains(&time) {
                self.blocks += 1;
                body_bytes += u64::from(timeline.body_bytes);
                transaction_count += u64::from(timeline.transaction_count);
            }
            let parent = previous_commit.replace((height, time));
            let has_missing_heights = parent.is_some_and(|(previous, _)| previous + 1 < height);
            let parent = parent.filter(|_| has_restart || !has_missing_heights);
            let gap = parent.map(|(_, parent_time)| time - parent_time);
            if window.overlaps_gap(time, gap.unwrap_or_default()) {
                gap.into_iter().for_each(|gap| gaps.record_duration(gap));
                gap.into_iter().filter(|_| has_missing_heights).for_each(|gap| outages.record_duration(gap));
                blocks.push(clocks.describe_block(node, timeline, gap));
            }
        }
        self.blocks_around_longest_gap = select_around_longest_gap(&blocks);
        let last_poll_time = nodes.iter().filter_map(|node| Some(node.polls.last()?.client_time)).max();
        let unanswered_at = nodes.iter().filter_map(|node| node.unanswered_at).max();
        if let Some(((_, commit_time), poll_time)) = previous_commit.zip(last_poll_time.max(unanswered_at))
            && window.overlaps_gap(poll_time, poll_time - commit_time)
        {
            gaps.record_duration(poll_time - commit_time);
            if unanswered_at > last_poll_time {
                outages.record_duration(poll_time - commit_time);
            }
        }
        self.median_node_commit_gap_ms = gaps.compute_percentiles();
        self.mean_block_bytes = body_bytes / self.blocks.max(1);
        self.mean_block_txs = transaction_count / self.blocks.max(1);
        outages
    }

    fn set_latency_figures(&mut self, nodes: &[&NodeObservation], window: &RunWindow, outages: Histogram) {
        let clocks = ProposerClocks::new(nodes);
        let second_count = (window.measured.end - window.started_at).as_secs_f64().ceil() as usize;
        let mut seconds = vec![(Histogram::default(), Histogram::default()); second_count];
        let (mut all_gaps, mut stages) = (outages, BLOCK_STAGES.map(|_| Histogram::default()));
        for node in nodes {
            let (mut gaps, mut latencies) = (Histogram::default(), Histogram::default());
            for (end, gap) in node.iter_gaps() {
                if window.overlaps_gap(end, gap) {
                    gaps.record_duration(gap);
                }
                if let Some(second) = window.find_second(end) {
                    seconds[second].0.record_duration(gap);
                }
            }
            for timeline in node.timelines.values() {
                let proposed_at = clocks.convert_block_time(timeline.proposer, timeline.proposed_at);
                let committed_at = node.convert_time(timeline.committed_at);
                if let Some(second) = window.find_second(committed_at) {
                    seconds[second].1.record_duration(committed_at - proposed_at);
                }
                if window.measured.contains(&committed_at) {
                    latencies.record_duration(committed_at - proposed_at);
                    for ((_, get_time), histogram) in BLOCK_STAGES.iter().zip(&mut stages) {
                        let Some(time) = get_time(timeline) else { continue };
                        histogram.record_duration(node.convert_time(time) - proposed_at);
                    }
                }
            }
            all_gaps.add_histogram(&gaps);
            raise_to_p99(&mut self.worst_node_commit_gap_p99_ms, &gaps);
            raise_to_p99(&mut self.worst_node_propose_to_commit_p99_ms, &latencies);
        }
        self.commit_gap_ms = all_gaps.compute_percentiles();
        let stages = stages.map(|histogram| histogram.compute_percentiles());
        self.propose_to_commit_ms = stages[BLOCK_STAGES.len() - 1];
        self.stages = (BLOCK_STAGES.iter().zip(stages))
            .map(|((stage, _), since_proposal_ms)| StageFigures { stage: (*stage).into(), since_proposal_ms })
            .collect();
        self.commits_per_second = (seconds.iter())
            .map(|(gaps, latencies)| CommitFigures {
                commit_gap_ms: gaps.compute_percentiles(),
                propose_to_commit_ms: latencies.compute_percentiles(),
            })
            .collect();
    }
}

fn raise_to_p99(maximum: &mut Option<f64>, histogram: &Histogram) {
    let p99 = histogram.compute_percentiles().p99;
    if p99 > *maximum {
        *maximum = p99;
    }
}
