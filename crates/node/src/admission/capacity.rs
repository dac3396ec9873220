//! Estimates how many transactions per second the network can take, from the two stages that build a
//! backlog: signature verification and blocks. Times are in seconds.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use jonquil_types::{EngineStatus, Height};

/// Overload starts when verification needs this long for its backlog. A burst of three times the mean rate
/// for 100 ms leaves less than 0.2 s at any sustainable rate.
const MAX_VERIFICATION_DELAY: f64 = 0.3;
/// A smaller backlog is never overload: the speed of small batches says little about the capacity.
const MIN_VERIFICATION_BACKLOG: f64 = 4096.0;
/// Verification keeps some idle time, so that its queue is empty and blocks need no repair.
const VERIFICATION_UTILIZATION: f64 = 0.95;
const VERIFICATION_DRAIN_TIME: f64 = 0.8;
/// The speed of verification is averaged over about this much of its work.
const SPEED_AVERAGING_TIME: f64 = 0.3;
/// Overload also starts when the selectable transactions need this long, and this many full blocks.
const MAX_COMMIT_DELAY: f64 = 1.0;
const MAX_BACKLOG_BLOCKS: f64 = 4.0;
/// A transaction is pending until its block commits, so full blocks need a backlog of more than two.
const TARGET_BACKLOG_BLOCKS: f64 = 2.5;
const BACKLOG_DRAIN_BLOCKS: f64 = 8.0;
const COMMIT_GAP_SAMPLE_COUNT: usize = 9;
/// After an outage the backlog may be longer by the outage, up to this, before it counts as overload.
const MAX_OUTAGE_ALLOWANCE: f64 = 2.5;
/// Seconds of allowance that end per second.
const ALLOWANCE_DECAY: f64 = 0.3;

pub struct CapacityEstimator {
    thread_count: usize,
    /// Both decay as verification works.
    verified_count: f64,
    verification_time: f64,
    height: Height,
    committed_at: Option<Instant>,
    commit_gaps: VecDeque<f64>,
    median_commit_gap: f64,
    /// As of `committed_at`.
    outage_allowance: f64,
    selectable_count: f64,
    block_transaction_limit: f64,
}

#[derive(Clone, Copy)]
pub struct Capacity {
    pub is_overloaded: bool,
    /// The rate of all validators together at which both backlogs approach their targets. May be negative.
    pub target_rate: f64,
    /// The same for backlogs that are at their targets.
    pub sustainable_rate: f64,
}

impl CapacityEstimator {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            verified_count: 0.0,
            verification_time: 0.0,
            height: Height(0),
            committed_at: None,
            commit_gaps: VecDeque::new(),
            median_commit_gap: MAX_COMMIT_DELAY,
            outage_allowance: 0.0,
            selectable_count: 0.0,
            block_transaction_limit: f64::from(u32::MAX),
        }
    }

    /// `duration` includes waiting for the processor and for the engine, so it covers those bottlenecks too.
    pub fn record_batch(&mut self, signature_count: usize, duration: Duration) {
        // A process that was suspended is not slow.
        let duration = duration.as_secs_f64().min(SPEED_AVERAGING_TIME / 2.0);
        let retention = 1.0 - duration / (SPEED_AVERAGING_TIME * self.thread_count as f64);
        self.verified_count = self.verified_count * retention + signature_count as f64;
        self.verification_time = self.verification_time * retention + duration;
    }

    pub fn record_status(&mut self, status: &EngineStatus, now: Instant) {
        self.selectable_count = status.selectable_transaction_count as f64;
        self.block_transaction_limit = status.block_transaction_limit as f64;
        if status.height == self.height {
            return;
        }
        self.height = status.height;
        self.outage_allowance = self.compute_outage_allowance(now);
        if let Some(previous) = self.committed_at.replace(now) {
            self.commit_gaps.truncate(COMMIT_GAP_SAMPLE_COUNT - 1);
            self.commit_gaps.push_front((now - previous).as_secs_f64());
            let mut gaps = Vec::from(self.commit_gaps.clone());
            gaps.sort_by(f64::total_cmp);
            self.median_commit_gap = gaps[gaps.len() / 2].max(1e-3);
        }
    }

    fn compute_outage_allowance(&self, now: Instant) -> f64 {
        let gap = self.committed_at.map_or(0.0, |time| (now - time).as_secs_f64());
        let outage = if gap > 3.0 * self.median_commit_gap { gap } else { 0.0 };
        (self.outage_allowance - gap * ALLOWANCE_DECAY).max(outage).min(MAX_OUTAGE_ALLOWANCE)
    }

    /// `backlog` counts the transactions that wait for verification.
    pub fn estimate_capacity(&self, backlog: usize, now: Instant) -> Capacity {
        let (backlog, allowance) = (backlog as f64, self.compute_outage_allowance(now));
        let speed = self.thread_count as f64 * (self.verified_count + 1.0) / (self.verification_time + 1e-5);
        let max_backlog = MIN_VERIFICATION_BACKLOG.max(speed * (MAX_VERIFICATION_DELAY + allowance));
        let verification_rate = speed * VERIFICATION_UTILIZATION - backlog / VERIFICATION_DRAIN_TIME;

        let (gap, block_limit) = (self.median_commit_gap, self.block_transaction_limit);
        let backlog_blocks = self.selectable_count / block_limit;
        let max_blocks = MAX_BACKLOG_BLOCKS.max(MAX_COMMIT_DELAY / gap) + allowance / gap;
        let commit_rate =
            block_limit / gap * (1.0 + (TARGET_BACKLOG_BLOCKS - backlog_blocks) / BACKLOG_DRAIN_BLOCKS);
        Capacity {
            is_overloaded: backlog > max_backlog || backlog_blocks > max_blocks,
            target_rate: verification_rate.min(commit_rate),
            sustainable_rate: (speed * VERIFICATION_UTILIZATION).min(block_limit / gap),
        }
    }
}
