//! The verdicts of `/livez`, `/healthz` and `/readyz`. A failure begins with one word that scripts can match.

use std::time::Duration;

use jonquil_api::{ActivityReport, NodeStatus, ValidatorActivity, ValidatorState};
use jonquil_types::metrics::{BackfillMetrics, UpstreamMetrics};
use jonquil_types::{EngineStatus, Height, NodePhase, ValidatorContact};

/// Far above the longest job of a thread that keeps up with the chain.
pub(super) const MAX_READY_HEARTBEAT_AGE: Duration = Duration::from_secs(3);
/// Long, because a supervisor restarts a node that is not live.
const MAX_LIVE_HEARTBEAT_AGE: Duration = Duration::from_secs(60);
/// For the threads that no vote needs. Most have a low priority, and a job may wait for an archive.
const MAX_BACKGROUND_HEARTBEAT_AGE: Duration = Duration::from_secs(30);

pub(super) struct Health {
    /// Absent until the chain is recovered from the disk.
    pub(super) status: Option<NodeStatus>,
    /// Absent for as long as `status`.
    pub(super) activity: Option<ActivityReport>,
    pub(super) engine_heartbeat_age: Duration,
    /// The thread name and the age.
    pub(super) oldest_heartbeat: Option<(&'static str, Duration)>,
    /// Likewise, of the threads that write checkpoints, backfill, or serve peers.
    pub(super) oldest_background_heartbeat: Option<(&'static str, Duration)>,
    pub(super) rpc_heartbeat_age: Duration,
    /// Describes a block time that is far from the system clock.
    pub(super) clock_fault: Option<String>,
    pub(super) is_stopping: bool,
    /// Whether the transaction index makes this follower refuse every submission.
    pub(super) lacks_recent_index: bool,
    /// The height that a rebuild of the transaction index has reached, while it lasts.
    pub(super) index_rebuild_height: Option<Height>,
    /// The highest backfilled or archived height that the index lacks. Lookups of it fail with `HistoryPruned`.
    pub(super) unindexed_height: Option<Height>,
    /// The heights by which the newest own vote of a ready validator may trail its chain.
    pub(super) max_vote_lag: u64,
    pub(super) role: NodeRole,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum NodeRole {
    Validator,
    /// It has `follower.archive` or `storage.archives`.
    ArchiveFollower,
    /// No operator relies on its copy of the history.
    Follower,
}

impl Health {
    /// A stalled chain is live: restarting its nodes would not help.
    pub(super) fn check_liveness(&self) -> Result<(), String> {
        check_heartbeat("engine", self.engine_heartbeat_age, MAX_LIVE_HEARTBEAT_AGE)
    }

    /// Succeeds if the node is current and accepts submissions.
    pub(super) fn check_serving(&self) -> Result<(), String> {
        self.get_active_status().map(drop)
    }

    /// Succeeds if, in addition, the chain can rely on this node while another one stops or loses its disk.
    pub(super) fn check_readiness(&self) -> Result<(), String> {
        let EngineStatus { height, last_vote_height, supports_blocks, validator_contacts, counters, .. } =
            self.get_active_status()?;
        if let Some((thread_name, age)) = self.oldest_background_heartbeat {
            check_heartbeat(thread_name, age, MAX_BACKGROUND_HEARTBEAT_AGE)?;
        }
        if let Some(description) = &self.clock_fault {
            return Err(format!("clock: {description}"));
        }
        // A vote proves that the validator is past its vote bounds, and that its logs are durable and writable.
        let is_voting = *last_vote_height > Height(0) && *last_vote_height + self.max_vote_lag >= *height;
        if self.role == NodeRole::Validator && !is_voting {
            return Err(format!("nonvoting: height {height}, last vote at height {last_vote_height}"));
        }
        if self.role == NodeRole::Validator && !supports_blocks {
            return Err(format!(
                "nonvoting: height {height}, the validator does not prevote the proposed blocks"
            ));
        }
        let backfill = BackfillMetrics::from_counters(counters);
        if self.role != NodeRole::Follower && backfill.as_ref().is_none_or(|it| it.backfill_pending > 0) {
            let BackfillMetrics {
                backfill_missing_blocks: block_count,
                backfill_missing_tiles: tile_count,
                ..
            } = backfill.unwrap_or_default();
            return Err(format!(
                "backfilling: height {height}, {block_count} missing blocks, {tile_count} missing tiles"
            ));
        }
        if let Some(indexed_height) = self.index_rebuild_height {
            return Err(format!(
                "indexing: height {height}, the transaction index is at height {indexed_height}"
            ));
        }
        if let Some(unindexed_height) = self.unindexed_height.filter(|_| self.role != NodeRole::Follower) {
            return Err(format!(
                "indexing: height {height}, the transaction index lacks heights up to {unindexed_height}"
            ));
        }
        // This is the last check, so that its failure shows that the named validators can be stopped.
        // A node that keeps a reachable quorum after one more stop can spare its dead links.
        let report = self.activity.iter().filter(|report| report.failures_to_stall < Some(2));
        let validators = report.flat_map(|report| &report.validators).zip(validator_contacts);
        let names = Vec::from_iter(
            validators
                .filter(|(validator, contact)| has_dead_link(validator, contact))
                .map(|(it, _)| &*it.name),
        );
        if !names.is_empty() {
            return Err(format!("disconnected: height {height}, no link to the voting {}", names.join(", ")));
        }
        Ok(())
    }

    fn get_active_status(&self) -> Result<&EngineStatus, String> {
        if self.is_stopping {
            return Err("stopping: the node has received a signal".into());
        }
        // Installing a snapshot is one job, whose duration grows with the state.
        let is_recovering = self.status.as_ref().is_some_and(|it| it.engine.phase == NodePhase::Recovering);
        if let Some((thread_name, age)) = self.oldest_heartbeat {
            let max_age = if is_recovering { MAX_LIVE_HEARTBEAT_AGE } else { MAX_READY_HEARTBEAT_AGE };
            check_heartbeat(thread_name, age, max_age)?;
        }
        check_heartbeat("rpc", self.rpc_heartbeat_age, MAX_BACKGROUND_HEARTBEAT_AGE)?;
        let NodeStatus { engine: status, validator_index, .. } =
            self.status.as_ref().ok_or("starting: reading the chain from the disk")?;
        let (height, round, reachable_count) =
            (status.height, status.round, status.reachable_validator_count);
        // A node that the others have left at its halt height is `Syncing`, but its operator must act.
        if let Some(halt_height) = status.halt_height.filter(|halt_height| height >= *halt_height) {
            return Err(format!("halted: height {height}, engine.halt_height {halt_height}"));
        }
        let phase = match status.phase {
            NodePhase::Active | NodePhase::Syncing if self.lacks_recent_index => "indexing",
            NodePhase::Active if status.is_removal_pending() => "leaving",
            NodePhase::Active => return Ok(status),
            NodePhase::Recovering => "recovering",
            NodePhase::Syncing => "behind",
            NodePhase::Stalled => "stalled",
            NodePhase::Halted => "halted",
        };
        Err(match (UpstreamMetrics::from_counters(&status.counters), validator_index) {
            (Some(UpstreamMetrics { upstream_connections: count, .. }), _) => {
                format!("{phase}: height {height}, {count} connected upstreams")
            }
            (None, None) => format!("nonmember: height {height}, the key is not in the validator set"),
            (None, Some(_)) => {
                format!("{phase}: height {height}, round {round}, {reachable_count} reachable validators")
            }
        })
    }
}

/// Returns whether `validator` has voted since it became unreachable. One that has stopped fails its own check.
fn has_dead_link(validator: &ValidatorActivity, contact: &ValidatorContact) -> bool {
    validator.state == ValidatorState::Voting
        && matches!(contact, ValidatorContact::Unreachable { max_vote_height }
            if validator.last_vote_height > Some(*max_vote_height))
}

fn check_heartbeat(thread_name: &str, age: Duration, max_age: Duration) -> Result<(), String> {
    if age > max_age {
        return Err(format!(
            "blocked: the {thread_name} thread has made no progress for {} s",
            age.as_secs()
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readiness_needs_a_recent_vote_and_a_finished_backfill() {
        for (role, height, last_vote_height, backfill_pending, expected) in [
            (NodeRole::Validator, 2, 0, 0, "nonvoting"),
            (NodeRole::Validator, 50, 45, 0, "nonvoting"),
            (NodeRole::Validator, 50, 51, 1, "backfilling"),
            (NodeRole::Validator, 50, 51, 0, "ok"),
            (NodeRole::ArchiveFollower, 50, 0, 1, "backfilling"),
            (NodeRole::ArchiveFollower, 50, 0, 0, "ok"),
            (NodeRole::Follower, 50, 0, 1, "ok"),
        ] {
            let mut counters = Default::default();
            BackfillMetrics { backfill_pending, ..Default::default() }.add_counters(&mut counters);
            let engine = EngineStatus {
                phase: NodePhase::Active,
                height: Height(height),
                last_vote_height: Height(last_vote_height),
                supports_blocks: true,
                counters,
                ..EngineStatus::default()
            };
            let status = Some(NodeStatus { engine, ..NodeStatus::default() });
            let mut health = Health {
                status,
                activity: None,
                engine_heartbeat_age: Duration::ZERO,
                oldest_heartbeat: None,
                oldest_background_heartbeat: None,
                rpc_heartbeat_age: Duration::ZERO,
                clock_fault: None,
                is_stopping: false,
                lacks_recent_index: false,
                index_rebuild_height: None,
                unindexed_height: None,
                max_vote_lag: 4,
                role,
            };
            let verdict = health.check_readiness().err().unwrap_or("ok".into());
            assert!(verdict.starts_with(expected), "expected {expected}, found {verdict}");
            health.status.as_mut().unwrap().engine.supports_blocks = false;
            let is_nonvoting =
                health.check_readiness().is_err_and(|verdict| verdict.starts_with("nonvoting"));
            assert_eq!(is_nonvoting, role == NodeRole::Validator);
            health.status.as_mut().unwrap().engine.supports_blocks = true;
            let health = Health { unindexed_height: Some(Height(1)), ..health };
            let gap_verdict = health.check_readiness().err().unwrap_or("ok".into());
            let replacement = if role == NodeRole::Follower { "ok" } else { "indexing" };
            assert!(gap_verdict.starts_with(&expected.replace("ok", replacement)), "{gap_verdict}");
            let health = Health { index_rebuild_height: Some(Height(1)), ..health };
            let rebuild_verdict = health.check_readiness().unwrap_err();
            assert!(rebuild_verdict.starts_with(&expected.replace("ok", "indexing")), "{rebuild_verdict}");
            let health = Health { clock_fault: Some("description".into()), ..health };
            assert_eq!(health.check_readiness(), Err("clock: description".into()));
            assert_eq!(health.check_serving(), Ok(()));
            let mut health = Health { lacks_recent_index: true, ..health };
            assert!(health.check_serving().is_err());
            health.lacks_recent_index = false;
            health.status.as_mut().unwrap().validator_index = Some(jonquil_types::ValidatorIndex(0));
            jonquil_types::metrics::RemovalMetrics { removal_pending: 1 }
                .add_counters(&mut health.status.as_mut().unwrap().engine.counters);
            for verdict in [health.check_serving(), health.check_readiness()] {
                assert!(verdict.unwrap_err().starts_with("leaving"));
            }
        }
    }

    #[test]
    fn one_voter_that_refuses_its_link_fails_no_readiness_in_a_large_set() {
        let (height, mut counters) = (Height(50), Default::default());
        BackfillMetrics::default().add_counters(&mut counters);
        let engine = EngineStatus {
            phase: NodePhase::Active,
            height,
            last_vote_height: height,
            supports_blocks: true,
            validator_contacts: vec![ValidatorContact::Unreachable { max_vote_height: Height(0) }],
            counters,
            ..EngineStatus::default()
        };
        let voter = ValidatorActivity {
            name: "voter".into(),
            public_key: jonquil_types::PublicKey([1; 32]),
            state: ValidatorState::Voting,
            vote_count: 50,
            last_vote_height: Some(height),
            proposal_count: 0,
            is_suspended: false,
            suspended_until: None,
        };
        let activity = ActivityReport {
            epoch: Default::default(),
            block_count: 50,
            certificate_count: 50,
            failures_to_stall: Some(33),
            validators: vec![voter],
        };
        let mut health = Health {
            status: Some(NodeStatus { engine, ..NodeStatus::default() }),
            activity: Some(activity),
            engine_heartbeat_age: Duration::ZERO,
            oldest_heartbeat: None,
            oldest_background_heartbeat: None,
            rpc_heartbeat_age: Duration::ZERO,
            clock_fault: None,
            is_stopping: false,
            lacks_recent_index: false,
            index_rebuild_height: None,
            unindexed_height: None,
            max_vote_lag: 4,
            role: NodeRole::Validator,
        };
        assert_eq!(health.check_readiness(), Ok(()));
        for (failure_count, is_ready) in [(2, true), (1, false)] {
            health.activity.as_mut().unwrap().failures_to_stall = Some(failure_count);
            assert_eq!(health.check_readiness().is_ok(), is_ready, "failures_to_stall {failure_count}");
        }
    }

    #[test]
    fn blocked_engine_fails_readiness_before_liveness() {
        let build_health = |seconds| Health {
            status: None,
            activity: None,
            engine_heartbeat_age: Duration::from_secs(seconds),
            oldest_heartbeat: Some(("engine", Duration::from_secs(seconds))),
            oldest_background_heartbeat: None,
            rpc_heartbeat_age: Duration::ZERO,
            clock_fault: None,
            is_stopping: false,
            lacks_recent_index: false,
            index_rebuild_height: None,
            unindexed_height: None,
            max_vote_lag: 4,
            role: NodeRole::Validator,
        };
        assert!(build_health(0).check_readiness().unwrap_err().starts_with("starting"));
        assert!(build_health(4).check_readiness().unwrap_err().starts_with("blocked"));
        assert_eq!(build_health(4).check_liveness(), Ok(()));
        assert!(build_health(61).check_liveness().is_err());
    }
}
