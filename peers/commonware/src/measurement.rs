//! One validator's measurements, by the definitions of `crates/workload/src/report/nodes.rs`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use commonware_runtime::Metrics;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::histogram::Histogram;
use crate::schedule::Step;

#[derive(Serialize, Deserialize)]
pub struct ValidatorResult {
    pub index: usize,
    pub validator_count: usize,
    pub start_at: u64,
    pub command_line: Vec<String>,
    /// `None` if validator 0 answered no probe, so that the local clock was used.
    pub clock_offset_us: Option<i64>,
    pub steps: Vec<StepResult>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct StepResult {
    pub offered_rate: u32,
    pub achieved_rate: f64,
    pub blocks: u64,
    pub failed_views: u64,
    pub commit_gap: Histogram,
    pub propose_to_commit: Histogram,
    /// Until the block and its finalization are synced to disk and handed to the application.
    pub propose_to_delivery: Histogram,
    pub cores: f64,
    pub peak_rss_bytes: u64,
    pub sent_bytes: u64,
    pub seconds: f64,
}

#[derive(Clone, Copy)]
pub struct ResourceSample {
    taken_at: Instant,
    cpu_time: Duration,
    peak_rss_bytes: u64,
    sent_bytes: u64,
}

impl ResourceSample {
    pub fn read_usage(context: &impl Metrics) -> Result<Self> {
        let usage = getrusage(UsageWho::RUSAGE_SELF)?;
        let metrics = context.encode();
        let sent_bytes = (metrics.lines())
            .find_map(|line| line.strip_prefix("runtime_outbound_bandwidth_total ")?.parse().ok())
            .context("the runtime has no metric runtime_outbound_bandwidth_total")?;
        Ok(Self {
            taken_at: Instant::now(),
            cpu_time: Duration::from_micros(
                (usage.user_time() + usage.system_time()).num_microseconds() as u64
            ),
            peak_rss_bytes: usage.max_rss() as u64 * 1024,
            sent_bytes,
        })
    }
}

pub struct DeliveredBlock {
    pub proposed_at: Micros,
    pub delivered_at: Micros,
    pub transaction_count: u64,
    pub failed_views: u64,
}

/// One moment by the reference clock, for latencies, and by the validator's own, for gaps.
#[derive(Clone, Copy)]
struct CommitTime {
    reference: Micros,
    local: Instant,
}

#[derive(Default)]
pub struct Recording {
    /// The commits are ordered by height, from 1.
    commits: Vec<CommitTime>,
    pub blocks: BTreeMap<u64, DeliveredBlock>,
}

impl Recording {
    /// A finalization commits every lower height with it.
    pub fn record_tip(&mut self, height: u64, now: Micros) {
        let commit_count = self.commits.len().max(height as usize);
        self.commits.resize(commit_count, CommitTime { reference: now, local: Instant::now() });
    }

    pub fn find_delivered_height(&self) -> u64 {
        self.blocks.keys().next_back().copied().unwrap_or(0)
    }

    /// A gap counts if it overlaps the step. The time from the last commit to `now` is a gap too.
    fn collect_gaps(&self, step: &Step, now: Micros) -> Histogram {
        let mut gaps = Histogram::default();
        let last_end = CommitTime { reference: now, local: Instant::now() };
        for (start, end) in self.commits.iter().zip(self.commits.iter().skip(1).chain([&last_end])) {
            if end.reference >= step.measured.start && start.reference < step.measured.end {
                gaps.record_duration(end.local - start.local);
            }
        }
        gaps
    }

    /// `first` and `last` are the samples at the two ends of the step's measured time.
    pub fn summarize_step(
        &self,
        step: &Step,
        [first, last]: &[ResourceSample; 2],
        now: Micros,
    ) -> StepResult {
        let seconds = Duration::from_micros(step.measured.end - step.measured.start).as_secs_f64();
        let mut result = StepResult {
            offered_rate: step.rate,
            commit_gap: self.collect_gaps(step, now),
            cores: (last.cpu_time - first.cpu_time).div_duration_f64(last.taken_at - first.taken_at),
            peak_rss_bytes: last.peak_rss_bytes,
            sent_bytes: last.sent_bytes - first.sent_bytes,
            seconds,
            ..StepResult::default()
        };
        let commits =
            (1..).zip(&self.commits).filter(|(_, commit)| step.measured.contains(&commit.reference));
        for (height, commit) in commits {
            let Some(block) = self.blocks.get(&height) else { break };
            let compute_latency =
                |time: Micros| Duration::from_micros(time.saturating_sub(block.proposed_at));
            result.propose_to_commit.record_duration(compute_latency(commit.reference));
            result.propose_to_delivery.record_duration(compute_latency(block.delivered_at));
            result.achieved_rate += block.transaction_count as f64 / seconds;
            result.blocks += 1;
            result.failed_views += block.failed_views;
        }
        result
    }
}

#[test]
fn gaps_that_overlap_the_step_count_including_a_final_stall() {
    let origin = Instant::now() - Duration::from_secs(10);
    let build_commit =
        |millis: u64| CommitTime { reference: millis * 1000, local: origin + Duration::from_millis(millis) };
    let recording =
        Recording { commits: [100, 900, 1200, 1400].map(build_commit).into(), ..Default::default() };
    let step = Step { rate: 0, started_at: 0, measured: 1_000_000..2_000_000 };
    let gaps = recording.collect_gaps(&step, 10_000_000).compute_percentiles();
    assert_eq!((gaps.count, gaps.p50), (3, Some(300.0)));
    assert!(gaps.max >= Some(8600.0));
}
