//! Estimates how many transactions per second the network can take and how far it is behind, from signature
//! verification and from the commits. Times are in seconds.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use jonquil_types::{EngineStatus, Height, NodePhase};

use super::surge::compute_gain;

/// Overload starts when verification needs this long for its backlog. A burst of three times the mean rate
/// for 100 ms leaves less than 0.2 s at any sustainable rate.
const MAX_VERIFICATION_DELAY: f64 = 0.3;
/// It must last this long, which the backlog after a short pause of the machine does not.
const MIN_BACKLOG_DURATION: Duration = Duration::from_millis(500);
/// A smaller backlog is never overload: the speed of small batches says little about the capacity.
const MIN_VERIFICATION_BACKLOG: f64 = 4096.0;
/// Verification keeps some idle time, so that its queue is empty and blocks need no repair.
const VERIFICATION_UTILIZATION: f64 = 0.95;
/// A smaller batch is slow for its size and not for a lack of CPU time.
const MIN_SAMPLED_BATCH: usize = 32;
/// The speed of verification is averaged over about this much of its work.
const SPEED_AVERAGING_TIME: f64 = 0.3;
/// Overload also starts when the selectable transactions need this long, and this many full blocks.
const MAX_COMMIT_DELAY: f64 = 1.0;
const MAX_BACKLOG_BLOCKS: f64 = 4.0;
/// A transaction is pending until its block commits, so full blocks need a backlog of more than two.
const TARGET_BACKLOG_BLOCKS: f64 = 2.5;
const COMMIT_GAP_SAMPLE_COUNT: usize = 9;
/// A block is slow if its gap exceeds this multiple of the usual one, and `MIN_SLOW_GAP`.
const SLOW_GAP_FACTOR: f64 = 1.7;
const MIN_SLOW_GAP: f64 = 0.25;
/// The usual gap follows the median quickly downwards, and slowly upwards.
const USUAL_GAP_FALL_TIME: f64 = 1.0;
const USUAL_GAP_RISE_TIME: f64 = 20.0;
/// After an outage the backlog may be longer by the outage, up to this, before it counts as overload.
const MAX_OUTAGE_ALLOWANCE: f64 = 2.5;
/// Seconds of allowance that end per second.
const ALLOWANCE_DECAY: f64 = 0.3;

pub struct CapacityEstimator {
    thread_count: usize,
    /// Both decay as verification works.
    verified_count: f64,
    verification_time: f64,
    /// When the backlog of verification last rose above its limit, if it still is.
    backlogged_at: Option<Instant>,
    height: Height,
    committed_at: Option<Instant>,
    commit_gaps: VecDeque<f64>,
    median_commit_gap: f64,
    usual_commit_gap: Option<f64>,
    /// As of `committed_at`.
    outage_allowance: f64,
    selectable_count: f64,
    block_transaction_limit: f64,
}

pub struct Capacity {
    /// Whether a backlog starts the throttle.
    pub is_backlogged: bool,
    /// The time that the longer of the two backlogs needs to reach its target.
    pub backlog_time: f64,
    /// The rate of all validators together at which neither backlog grows.
    pub sustainable_rate: f64,
    /// The same for verification alone.
    pub verification_rate: f64,
    /// The last gap, or the time since the last commit if that is longer.
    pub commit_gap: f64,
    pub slow_gap: f64,
}

impl CapacityEstimator {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            verified_count: 0.0,
            verification_time: 0.0,
            backlogged_at: None,
            height: Height(0),
            committed_at: None,
            commit_gaps: VecDeque::new(),
            median_commit_gap: MAX_COMMIT_DELAY,
            usual_commit_gap: None,
            outage_allowance: 0.0,
            selectable_count: 0.0,
            block_transaction_limit: f64::from(u32::MAX),
        }
    }

    /// `duration` includes waiting for the processor and for the engine, so it covers those bottlenecks too.
    pub fn record_batch(&mut self, signature_count: usize, duration: Duration) {
        if signature_count < MIN_SAMPLED_BATCH {
            return;
        }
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
            // The gaps of a node that catches up are not those of the chain.
            if status.phase != NodePhase::Active {
                self.commit_gaps.clear();
            } else if gaps.len() == COMMIT_GAP_SAMPLE_COUNT {
                let median_gap = self.median_commit_gap;
                let usual_gap = self.usual_commit_gap.get_or_insert(median_gap);
                let time = if median_gap < *usual_gap { USUAL_GAP_FALL_TIME } else { USUAL_GAP_RISE_TIME };
                *usual_gap += (median_gap - *usual_gap) * compute_gain(median_gap, time);
            }
        }
    }

    fn compute_outage_allowance(&self, now: Instant) -> f64 {
        let gap = self.committed_at.map_or(0.0, |time| (now - time).as_secs_f64());
        let outage = if gap > 3.0 * self.median_commit_gap { gap } else { 0.0 };
        (self.outage_allowance - gap * ALLOWANCE_DECAY).max(outage).min(MAX_OUTAGE_ALLOWANCE)
    }

    /// `backlog` counts the transactions that wait for verification.
    pub fn estimate_capacity(&mut self, backlog: usize, now: Instant) -> Capacity {
        let (backlog, allowance) = (backlog as f64, self.compute_outage_allowance(now));
        let speed = self.thread_count as f64 * (self.verified_count + 1.0) / (self.verification_time + 1e-5);
        let max_backlog = MIN_VERIFICATION_BACKLOG.max(speed * (MAX_VERIFICATION_DELAY + allowance));
        self.backlogged_at = (backlog > max_backlog).then(|| self.backlogged_at.unwrap_or(now));

        let (gap, block_limit) = (self.median_commit_gap, self.block_transaction_limit);
        let backlog_blocks = self.selectable_count / block_limit;
        let max_blocks = MAX_BACKLOG_BLOCKS.max(MAX_COMMIT_DELAY / gap) + allowance / gap;
        let open_gap = self.committed_at.map_or(0.0, |time| (now - time).as_secs_f64());
        Capacity {
            is_backlogged: backlog_blocks > max_blocks
                || self.backlogged_at.is_some_and(|time| now - time >= MIN_BACKLOG_DURATION),
            backlog_time: (backlog / speed).max((backlog_blocks - TARGET_BACKLOG_BLOCKS) * gap),
            sustainable_rate: (speed * VERIFICATION_UTILIZATION).min(block_limit / gap),
            verification_rate: speed * VERIFICATION_UTILIZATION,
            commit_gap: self.commit_gaps.front().map_or(0.0, |last_gap| last_gap.max(open_gap)),
            slow_gap: MIN_SLOW_GAP.max(self.usual_commit_gap.unwrap_or(gap) * SLOW_GAP_FACTOR),
        }
    }
}
