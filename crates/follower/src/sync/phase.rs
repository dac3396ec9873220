//! Decides whether a follower is up to date. Upstreams can withhold blocks, and only the local clock shows it.

use std::time::Duration;

use jonquil_engine::compute_stall_timeout;
use jonquil_types::{Height, NodePhase, Timestamp};
use tokio::time::Instant;

use crate::upstream::Upstreams;

/// Added to the stall timeout for the age of a block by its own time. It covers the clock tolerance of the
/// validators and the error of the local clock.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(8);
/// After a start on a stalled chain, how long the follower waits for upstreams that may have newer blocks.
const START_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct PhaseTracker {
    stall_timeout: Duration,
    pub halt_height: Option<Height>,
    started_at: Instant,
    /// When the newest block was committed here, and its own time.
    last_commit: Option<(Instant, Timestamp)>,
    phase: NodePhase,
}

impl PhaseTracker {
    pub fn new(block_interval: Duration, halt_height: Option<Height>) -> Self {
        let stall_timeout = compute_stall_timeout(block_interval);
        Self {
            stall_timeout,
            halt_height,
            started_at: Instant::now(),
            last_commit: None,
            phase: NodePhase::Recovering,
        }
    }

    pub fn record_commit(&mut self, block_time: Timestamp) {
        self.last_commit = Some((Instant::now(), block_time));
    }

    pub fn update_phase(
        &mut self,
        height: Height,
        target_height: Height,
        upstreams: &Upstreams,
    ) -> NodePhase {
        let synchronized_count = upstreams.count_synchronized();
        let is_fresh = self.last_commit.is_some_and(|(committed_at, block_time)| {
            committed_at.elapsed() < self.stall_timeout
                && Timestamp::read_system_clock() - block_time < self.stall_timeout + CLOCK_TOLERANCE
        });
        let has_heard_enough = is_fresh
            || synchronized_count == upstreams.get_count()
            || self.started_at.elapsed() >= START_TIMEOUT;
        let is_caught_up = synchronized_count > 0 && has_heard_enough && height >= target_height;
        let phase = if self.phase == NodePhase::Recovering && !is_caught_up {
            NodePhase::Recovering
        } else if target_height > height + upstreams.get_max_active_lag() {
            NodePhase::Syncing
        } else if self.halt_height.is_some_and(|halt_height| height >= halt_height) {
            NodePhase::Halted
        } else if is_fresh && synchronized_count > 0 {
            NodePhase::Active
        } else {
            NodePhase::Stalled
        };
        if std::mem::replace(&mut self.phase, phase) != phase {
            tracing::info!(%height, "the phase is now {phase:?}");
        }
        phase
    }
}
