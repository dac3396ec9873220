//! A node that is far behind sheds the work that does not bring it closer, and records what it waits for.
//!
//! It does so only while it advances, so a node that is stuck takes part in everything again.

use std::time::Duration;

use jonquil_types::MonotonicTime;

use super::blocks::get_lag;
use crate::context::Context;
use crate::future_messages::MAX_DEFERRED_WINDOWS;
use crate::pipeline::BlockPipeline;
use crate::{Action, ExecutionJob, compute_max_active_lag};

/// Further behind than this, gossiped transactions and proposals are committed before the node catches up.
const MAX_LAG_FOR_GOSSIP: u64 = 16;
/// A node that has gained no block or chunk for this long is stuck. A slow link extends it.
const ADVANCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that lags this long without shedding may lack the bandwidth for both gossip and blocks. It then sheds work
/// until it lacks no proven block.
const MAX_UNSHED_LAG_DURATION: Duration = Duration::from_secs(3);
/// The time until the peers send gossip again, and the answers that are queued on a slow link have arrived.
const GOSSIP_RESUMPTION_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct CatchUp {
    advanced_at: Option<MonotonicTime>,
    sampled_at: Option<MonotonicTime>,
    /// When the present lag was first seen without shedding.
    lagging_since: Option<MonotonicTime>,
}

/// Such a node keeps no proposals and downloads whole blocks, so it would pay for each gossiped transaction twice.
/// A node that needs a snapshot is far behind with any `snapshot_threshold`.
pub(crate) fn is_far_behind(pipeline: &BlockPipeline, context: &Context) -> bool {
    let max_lag = MAX_LAG_FOR_GOSSIP
        .max((MAX_DEFERRED_WINDOWS - 1) * context.height_window)
        .min(context.config.sync.get_snapshot_threshold(context.block_interval));
    context.get_proven_height() > pipeline.get_executed_height() + max_lag
}

pub(crate) fn is_syncing(pipeline: &BlockPipeline, context: &Context) -> bool {
    context.get_proven_height()
        > pipeline.get_executed_height() + compute_max_active_lag(context.block_interval)
}

impl CatchUp {
    pub(super) fn record_advance(&mut self, now: MonotonicTime) {
        self.advanced_at = Some(now);
    }

    /// Returns whether `Context::is_shedding` has changed.
    pub(super) fn update_shedding(
        &mut self,
        extra_delay: Duration,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) -> bool {
        self.sample_wait(pipeline, context);
        let is_advancing =
            self.advanced_at.is_some_and(|time| context.now.monotonic - time < ADVANCE_TIMEOUT + extra_delay);
        if get_lag(pipeline, context) == 0 {
            self.lagging_since = None;
        } else if !context.is_shedding && is_advancing {
            self.lagging_since.get_or_insert(context.now.monotonic);
        }
        let is_lag_persistent =
            self.lagging_since.is_some_and(|time| context.now.monotonic - time >= MAX_UNSHED_LAG_DURATION);
        // The blocks that were decided meanwhile cannot be rebuilt, so the gossip resumes only near the tip.
        let is_behind =
            is_far_behind(pipeline, context) || context.is_shedding && is_syncing(pipeline, context);
        let is_shedding = is_advancing && (is_behind || is_lag_persistent);
        let has_changed = std::mem::replace(&mut context.is_shedding, is_shedding) != is_shedding;
        if has_changed {
            // A node that is stuck may be needed for a quorum.
            let gap =
                if is_advancing { context.block_interval + GOSSIP_RESUMPTION_DELAY } else { Duration::ZERO };
            context.gossip_gap_ends_at = context.now.monotonic + gap;
            context.push_action(Action::Execute(ExecutionJob::DeferCheckpoints(is_shedding)));
        }
        has_changed
    }

    /// Adds the time since the last sample to the counter of what delays the next block, unless that is execution.
    fn sample_wait(&mut self, pipeline: &BlockPipeline, context: &mut Context) {
        let (now, height) = (context.now.monotonic, pipeline.get_next_height());
        let elapsed_ms = (now - self.sampled_at.replace(now).unwrap_or(now)).as_millis() as u64;
        if !is_syncing(pipeline, context) {
            return;
        }
        if pipeline.get_block_log().is_congested() {
            context.metrics.sync_disk_wait_ms += elapsed_ms;
        } else if pipeline.iter_undecided_blocks().all(|block| block.get_height() != height) {
            context.metrics.sync_download_wait_ms += elapsed_ms;
        }
    }
}
