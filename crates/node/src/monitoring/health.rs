//! The verdicts of `/livez` and `/readyz`. A failure begins with one word that scripts can match.

use std::time::Duration;

use jonquil_api::NodeStatus;
use jonquil_types::{Height, NodePhase};

/// An older status may still say `Active` while a disk blocks the node.
const MAX_READY_HEARTBEAT_AGE: Duration = Duration::from_secs(3);
/// Long, because a supervisor restarts a node that is not live.
const MAX_LIVE_HEARTBEAT_AGE: Duration = Duration::from_secs(60);

pub(super) struct Health {
    /// Absent until the chain is recovered from the disk.
    pub(super) status: Option<NodeStatus>,
    pub(super) heartbeat_age: Duration,
    pub(super) is_stopping: bool,
    pub(super) halt_height: Option<Height>,
}

impl Health {
    /// A stalled chain is live: restarting its nodes would not help.
    pub(super) fn check_liveness(&self) -> Result<(), String> {
        self.check_heartbeat(MAX_LIVE_HEARTBEAT_AGE)
    }

    pub(super) fn check_readiness(&self) -> Result<(), String> {
        if self.is_stopping {
            return Err("stopping: the node has received a signal".into());
        }
        self.check_heartbeat(MAX_READY_HEARTBEAT_AGE)?;
        let NodeStatus { engine: status, validator_index, .. } =
            self.status.as_ref().ok_or("starting: reading the chain from the disk")?;
        let (height, round, reachable_count) =
            (status.height, status.round, status.reachable_validator_count);
        if let Some(halt_height) = self.halt_height.filter(|halt_height| height >= *halt_height) {
            return Err(format!("halted: height {height}, engine.halt_height {halt_height}"));
        }
        let phase = match status.phase {
            NodePhase::Active => return Ok(()),
            NodePhase::Recovering => "recovering",
            NodePhase::Syncing => "behind",
            NodePhase::Stalled => "stalled",
        };
        Err(match (status.counters.get("upstream_connections"), validator_index) {
            (Some(count), _) => format!("{phase}: height {height}, {count} connected upstreams"),
            (None, None) => format!("nonmember: height {height}, the key is not in the validator set"),
            (None, Some(_)) => {
                format!("{phase}: height {height}, round {round}, {reachable_count} reachable validators")
            }
        })
    }

    fn check_heartbeat(&self, max_age: Duration) -> Result<(), String> {
        if self.heartbeat_age > max_age {
            return Err(format!("blocked: the engine has not run for {} s", self.heartbeat_age.as_secs()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_engine_fails_readiness_before_liveness() {
        let build_health = |seconds| Health {
            status: None,
            heartbeat_age: Duration::from_secs(seconds),
            is_stopping: false,
            halt_height: None,
        };
        assert!(build_health(0).check_readiness().unwrap_err().starts_with("starting"));
        assert!(build_health(4).check_readiness().unwrap_err().starts_with("blocked"));
        assert_eq!(build_health(4).check_liveness(), Ok(()));
        assert!(build_health(61).check_liveness().is_err());
    }
}
