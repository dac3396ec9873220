//! The metrics that are updated once per block or per fsync.

use std::sync::atomic::AtomicU64;
use std::time::Instant;

use jonquil_types::{BLOCK_STAGES, Block, BlockTimeline, Height, Timestamp};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use super::clock_offset::CommitTimes;
use crate::NodeConfig;

/// Histograms with one label.
pub(super) type HistogramFamily = Family<[(&'static str, &'static str); 1], Histogram>;

/// Dense around the block interval and the 400 ms deadline.
const BLOCK_BUCKETS_SECONDS: [f64; 17] =
    [0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.125, 0.15, 0.175, 0.2, 0.25, 0.3, 0.4, 0.6, 1.0, 2.0, 5.0];

/// The threshold of the alert `SlowVoteLog`. A quantile is exact only at the bound of a bucket.
const SLOW_FSYNC_SECONDS: f64 = 0.05;

pub(crate) struct Metrics {
    pub(super) fsync_seconds: HistogramFamily,
    stage_seconds: HistogramFamily,
    commit_gap_seconds: Histogram,
    block_transactions: Histogram,
    committed_bytes: Counter,
    missed_blocks: Counter,
    certificate_signers: Gauge,
    block_time_seconds: Gauge<f64, AtomicU64>,
    pub(super) block_time_offset_seconds: Gauge<f64, AtomicU64>,
    pub(super) last_commit: Mutex<Option<CommitTimes>>,
    last_commit_instant: Mutex<Option<Instant>>,
    halt_height: Option<Height>,
    is_validator: bool,
}

impl Metrics {
    pub(super) fn new(config: &NodeConfig) -> Self {
        Self {
            fsync_seconds: Family::new_with_constructor(|| {
                let mut bounds =
                    Vec::from_iter(exponential_buckets(125e-6, 2.0, 16).chain([SLOW_FSYNC_SECONDS]));
                bounds.sort_by(f64::total_cmp);
                Histogram::new(bounds)
            }),
            stage_seconds: Family::new_with_constructor(|| Histogram::new(BLOCK_BUCKETS_SECONDS)),
            commit_gap_seconds: Histogram::new(BLOCK_BUCKETS_SECONDS),
            block_transactions: Histogram::new(exponential_buckets(1.0, 2.0, 17)),
            committed_bytes: Counter::default(),
            missed_blocks: Counter::default(),
            certificate_signers: Gauge::default(),
            block_time_seconds: Gauge::default(),
            block_time_offset_seconds: Gauge::default(),
            last_commit: Mutex::new(None),
            last_commit_instant: Mutex::new(None),
            halt_height: config.engine.halt_height,
            is_validator: config.follower.is_none(),
        }
    }

    pub(super) fn register_metrics(&self, registry: &mut Registry) {
        macro_rules! register_fields {
            ($($field:ident: $help:literal,)*) => {
                $(registry.register(stringify!($field), $help, self.$field.clone());)*
            };
        }
        register_fields! {
            fsync_seconds: "Duration of an fsync, by kind of file",
            stage_seconds: "Time from a block's proposal, by the proposer's clock, to the end of a stage here",
            commit_gap_seconds: "Time between two commits on this node",
            block_transactions: "Transactions of a committed block",
            committed_bytes: "Bytes of committed transactions",
            missed_blocks: "Blocks that committed without a prevote of this validator",
            certificate_signers: "Signers of the certificate in the newest block, late precommits included",
            block_time_seconds: "Unix time of the newest committed block",
            block_time_offset_seconds: "Time of the newest block, less the system clock at its commit",
        }
    }

    /// It is infinite before the first commit of this process, so that a restart hides no stall.
    pub(super) fn get_commit_age_seconds(&self) -> f64 {
        self.last_commit_instant.lock().map_or(f64::INFINITY, |instant| instant.elapsed().as_secs_f64())
    }

    /// Validators and followers call this for each block that they commit.
    pub(crate) fn observe_commit(&self, block: &Block) {
        let (header, now) = (block.get_header(), Timestamp::read_system_clock());
        let times = CommitTimes { block_time: header.time, committed_at: now };
        if let Some(previous) = self.last_commit.lock().replace(times) {
            self.commit_gap_seconds.observe((now - previous.committed_at).as_secs_f64());
        }
        *self.last_commit_instant.lock() = Some(Instant::now());
        self.block_transactions.observe(header.transaction_count.into());
        self.committed_bytes.inc_by(header.body_bytes.into());
        self.block_time_seconds.set(header.time.0 as f64 / 1e6);
        if let Some(certificate) = &block.get_metadata().certificate {
            self.certificate_signers.set(certificate.signatures.len() as i64);
        }
        if self.halt_height == Some(header.height) {
            tracing::warn!(height = %header.height, "reached engine.halt_height; nothing more is signed or committed");
        }
    }

    pub(crate) fn observe_timeline(&self, timeline: &BlockTimeline) {
        if self.is_validator && timeline.prevoted_at.is_none() {
            self.missed_blocks.inc();
        }
        // The age of a block that arrived by sync says nothing about consensus.
        if timeline.first_shard_at.is_none() && timeline.prevoted_at.is_none() {
            return;
        }
        for (stage, get_time) in BLOCK_STAGES {
            let Some(time) = get_time(timeline) else { continue };
            let histogram = self.stage_seconds.get_or_create(&[("stage", stage)]);
            histogram.observe((time - timeline.proposed_at).as_secs_f64());
        }
    }
}
