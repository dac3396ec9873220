//! Decides whether a follower is up to date. Upstreams can withhold blocks, and only the local clock shows it.

use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, NodePhase};

use super::upstreams::Upstreams;
use crate::context::Context;
use crate::pipeline::BlockPipeline;
use crate::sync::get_target_height;
use crate::{compute_max_active_lag, compute_stall_timeout};

/// Added to the stall timeout for the age of a block by its own time. It covers the clock tolerance of the
/// validators and the error of the local clock.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(8);
/// After a start on a stalled chain, how long the follower waits for upstreams that may have newer blocks.
const START_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct PhaseTracker {
    started_at: MonotonicTime,
    phase: NodePhase,
    /// The most upstreams that were synchronized at once, and the target height at that time. A follower on busy cores
    /// may never reach the present target, since that rises with each block.
    recovery_target: (usize, Height),
}

impl PhaseTracker {
    pub(super) fn new(started_at: MonotonicTime) -> Self {
        Self { started_at, phase: NodePhase::Recovering, recovery_target: (0, Height(0)) }
    }

    pub(super) fn get_phase(&self) -> NodePhase {
        self.phase
    }

    pub(super) fn update_phase(
        &mut self,
        upstreams: &Upstreams,
        pipeline: &BlockPipeline,
        context: &Context,
    ) {
        let (height, target_height, now) =
            (pipeline.get_executed_height(), get_target_height(context), context.now);
        let disk_delay = upstreams.get_disk_delay();
        let stall_timeout = compute_stall_timeout(context.block_interval) + disk_delay;
        let synchronized_count = upstreams.count_synchronized(context);
        // The age of a loaded tip includes the error of the local clock, so the upstreams decide unless one reports a stall.
        let loaded_at = pipeline.get_tip_load_time().filter(|_| !upstreams.has_stalled_upstream());
        let commit_gap = loaded_at.map(|time| now.monotonic - time).or(pipeline.get_commit_gap(context));
        // The time of a block precedes its own writes, so its age includes `disk_delay` twice.
        let is_fresh = commit_gap.is_some_and(|gap| gap < stall_timeout)
            && now.wall - pipeline.get_chain().get_tip_time() < stall_timeout + disk_delay + CLOCK_TOLERANCE;
        // An upstream that lags can confirm a tip from the disk, although another has shown later blocks.
        let has_heard_enough = is_fresh && !pipeline.is_tip_loaded()
            || synchronized_count == context.peers.get_member_count()
            || now.monotonic - self.started_at >= START_TIMEOUT;
        if has_heard_enough && synchronized_count > self.recovery_target.0 {
            self.recovery_target = (synchronized_count, target_height);
        }
        let is_lagging = target_height > height + compute_max_active_lag(context.block_interval);
        let is_caught_up = synchronized_count > 0
            && has_heard_enough
            && !is_lagging
            && height >= target_height.min(self.recovery_target.1);
        self.phase = if self.phase == NodePhase::Recovering && !is_caught_up {
            NodePhase::Recovering
        } else if is_lagging {
            NodePhase::Syncing
        } else if context.config.is_above_halt_height(height + 1) {
            NodePhase::Halted
        } else if is_fresh && synchronized_count > 0 && upstreams.has_active_upstream() {
            NodePhase::Active
        } else {
            NodePhase::Stalled
        };
    }
}
