//! A node that is far behind sheds the work that does not bring it closer, and records what it waits for.
//!
//! It does so only while it advances, so a node that is stuck takes part in everything again.

use std::time::Duration;

use jonquil_types::MonotonicTime;

use super::{Engine, MAX_ACTIVE_LAG};
use crate::{Action, ExecutionJob, Message};

/// Further behind than this, gossiped transactions and proposals are committed before the node catches up.
const MAX_LAG_FOR_GOSSIP: u64 = 16;
/// A node that has gained no block or chunk for this long is stuck.
const ADVANCE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct CatchUp {
    advanced_at: Option<MonotonicTime>,
    sampled_at: Option<MonotonicTime>,
    is_shedding: bool,
}

impl CatchUp {
    pub(super) fn record_advance(&mut self, now: MonotonicTime) {
        self.advanced_at = Some(now);
    }

    /// Whether the peers have been sent `Message::CatchingUp`, which the next heartbeat would revoke.
    pub(super) fn is_shedding(&self) -> bool {
        self.is_shedding
    }
}

impl Engine {
    /// A node that needs a snapshot is far behind with any `snapshot_threshold`.
    pub(super) fn is_far_behind(&self) -> bool {
        let max_lag = MAX_LAG_FOR_GOSSIP.min(self.config.sync.snapshot_threshold);
        self.get_certified_height() > self.executed_height + max_lag
    }

    pub(super) fn maintain_catch_up(&mut self) {
        self.sample_wait();
        let is_advancing =
            self.catch_up.advanced_at.is_some_and(|time| self.now.monotonic - time < ADVANCE_TIMEOUT);
        let is_shedding = is_advancing && self.is_far_behind();
        if std::mem::replace(&mut self.catch_up.is_shedding, is_shedding) != is_shedding {
            self.actions.push(Action::Execute(ExecutionJob::DeferCheckpoints(is_shedding)));
            self.send_message(self.peers.list_all_connected(), self.build_status_message());
        }
    }

    pub(super) fn build_status_message(&self) -> Message {
        if self.catch_up.is_shedding { Message::CatchingUp } else { Message::Status(self.get_progress()) }
    }

    /// Adds the time since the last sample to the counter of what delays the next block, unless that is execution.
    fn sample_wait(&mut self) {
        let (now, height) = (self.now.monotonic, self.chain.get_next_height());
        let elapsed = now - self.catch_up.sampled_at.replace(now).unwrap_or(now);
        let has_next_block = self.candidates.iter().any(|(key, it)| key.0 == height && it.block.is_some());
        let name = if self.get_certified_height() <= self.executed_height + MAX_ACTIVE_LAG {
            return;
        } else if self.is_block_log_congested() {
            "sync_disk_wait_ms"
        } else if has_next_block {
            return;
        } else {
            "sync_download_wait_ms"
        };
        *self.counters.entry(name).or_default() += elapsed.as_millis() as u64;
    }
}
