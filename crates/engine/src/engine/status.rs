//! The phase and the status that a validator reports. A follower derives its phase from the same limits.

use std::time::Duration;

use jonquil_types::{EngineStatus, NodePhase, Round};

use super::Engine;

const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const STALL_INTERVAL_COUNT: u32 = 4;
/// A node is syncing when it lacks more certified blocks than this.
pub const MAX_ACTIVE_LAG: u64 = 4;

/// Returns the time without a commit after which the chain is stalled.
pub fn compute_stall_timeout(block_interval: Duration) -> Duration {
    MIN_STALL_TIMEOUT.max(block_interval * STALL_INTERVAL_COUNT)
}

impl Engine {
    pub fn get_phase(&self) -> NodePhase {
        let stall_timeout = compute_stall_timeout(self.block_interval);
        let has_recent_commit =
            self.last_commit_at.is_some_and(|time| self.now.monotonic - time < stall_timeout);
        if !self.recovery.is_complete(self.executed_height) {
            NodePhase::Recovering
        } else if self.get_certified_height() > self.executed_height + MAX_ACTIVE_LAG {
            NodePhase::Syncing
        } else if has_recent_commit
            && !self.config.is_above_halt_height(self.executed_height + 1)
            && self.peers.get_reachable_count() >= self.committee.validators.get_quorum()
        {
            NodePhase::Active
        } else {
            NodePhase::Stalled
        }
    }

    pub fn get_status(&self) -> EngineStatus {
        let mut counters = self.collect_component_counters();
        counters.extend(self.counters.iter().map(|(name, count)| (name.to_string(), *count)));
        counters.insert("quarantined_peers".into(), self.peer_table.quarantined_peers.len() as u64);
        self.backfill.add_counters(&mut counters, self.executed_height);
        EngineStatus {
            phase: self.get_phase(),
            height: self.executed_height,
            round: self.current.machine.get_round(),
            last_vote_height: self.last_vote_height,
            reachable_validator_count: self.peers.get_reachable_count(),
            pending_transaction_count: self.mempool.get_transaction_count(),
            selectable_transaction_count: self.mempool.get_selectable_count(),
            block_transaction_limit: self.block_budget.get_transaction_limit(Round(0)),
            counters,
        }
    }
}
