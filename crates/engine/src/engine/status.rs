//! The phase and the status that a validator reports. A follower derives its phase from the same limits.

use std::time::Duration;

use jonquil_types::limits::{MAX_BLOCK_COST, MAX_BLOCK_TRANSACTIONS};
use jonquil_types::metrics::{
    AdmissionMetrics, ConsensusMetrics, QuarantineMetrics, RemovalMetrics, VoteLogMetrics,
};
use jonquil_types::{Counters, EngineStatus, NodePhase, Round, ValidatorContact, scale_block_count};

use super::Engine;
use crate::Refusal;
use crate::block_budget::TYPICAL_WORK;
use crate::ingress::{Conditions, count_window_blocks, get_window_duration};
use crate::sync::{is_far_behind, is_syncing};

const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const STALL_INTERVAL_COUNT: u32 = 4;
/// Validators that claim to sign no vote count toward a quorum for at most this long after a commit, or for one interval.
const HALTED_GRACE_PERIOD: Duration = Duration::from_secs(1);
const MAX_ACTIVE_LAG: u64 = 4;

/// A node is syncing when it lacks more certified blocks than the returned number.
pub fn compute_max_active_lag(block_interval: Duration) -> u64 {
    scale_block_count(MAX_ACTIVE_LAG, block_interval)
}

/// Returns the time without a commit after which the chain is stalled. No block is then overdue by more than
/// `MIN_STALL_TIMEOUT`. A validator adds the time that slow disks account for.
pub fn compute_stall_timeout(block_interval: Duration) -> Duration {
    (block_interval * STALL_INTERVAL_COUNT).clamp(MIN_STALL_TIMEOUT, block_interval + MIN_STALL_TIMEOUT)
}

/// The rest of the window is room for bursts. In a saturated chain it would be a standing queue, which the slowest
/// third of the hosts could not work off.
const SATURATED_WINDOW_FRACTION: f64 = 0.37;
/// Limit on the recent failed rounds that widen the window. After a longer stall it would admit a large backlog.
const MAX_CREDITED_ROUND_COUNT: u32 = 4;
/// Each origin may exceed its credit by one transaction, which must not have to wait for a further block.
const BLOCK_FILL_FRACTION: f64 = 0.95;

impl Engine {
    pub fn get_phase(&self) -> NodePhase {
        let Self { context, pipeline, consensus, sync, .. } = self;
        let (height, stall_timeout) = (
            pipeline.get_executed_height(),
            compute_stall_timeout(context.block_interval) + consensus.estimate_commit_disk_delay(),
        );
        let commit_gap = pipeline.get_commit_gap(context);
        let count_halted =
            || context.peers.count_halted() + usize::from(consensus.get_progress(context).is_halted);
        let has_grace_ended = commit_gap > Some(context.block_interval.min(HALTED_GRACE_PERIOD));
        let count_voters = || {
            context.peers.get_reachable_count().saturating_sub(if has_grace_ended {
                count_halted()
            } else {
                0
            })
        };
        if !sync.has_recovered(pipeline, context) {
            NodePhase::Recovering
        } else if context.config.is_above_halt_height(height + 1) {
            NodePhase::Halted
        } else if is_syncing(pipeline, context) {
            NodePhase::Syncing
        } else if commit_gap.is_some_and(|gap| gap < stall_timeout)
            && count_voters() >= context.get_committee().validators.get_quorum()
        {
            NodePhase::Active
        } else {
            NodePhase::Stalled
        }
    }

    pub(super) fn update_lag(&mut self) {
        let Self { context, pipeline, consensus, lag, .. } = self;
        let heights =
            (pipeline.get_executed_height(), pipeline.get_decided_height().max(context.get_proven_height()));
        lag.update_heights(
            heights,
            context.block_interval,
            consensus.estimate_commit_disk_delay(),
            context.now.monotonic,
        );
    }

    pub(super) fn build_admission_conditions(&self) -> Conditions {
        let Self { context, pipeline, .. } = self;
        let (budget, now) = (pipeline.get_budget(), context.now.monotonic);
        // A failed round or a censoring block leaves the cores idle, so admission continues at half its rate.
        let gap_start = context.reported.censored_since.or(pipeline.get_last_commit_time());
        let commit_gap = now - gap_start.unwrap_or(now);
        let overdue_time =
            commit_gap.saturating_sub(context.block_interval + context.config.consensus.propose_timeout);
        // The backlog of a failed round outlasts its commit, because the next blocks may have been proposed before it.
        let rounds = || pipeline.get_chain().iter_recent_blocks().map(|block| block.get_header().round.0);
        let failed_round_count: u32 = rounds()
            .zip(rounds().skip(1))
            .map(|(parent, child)| child.saturating_sub(parent).min(MAX_CREDITED_ROUND_COUNT))
            .sum();
        let lost_time = overdue_time
            + context.config.consensus.propose_timeout * failed_round_count.min(MAX_CREDITED_ROUND_COUNT);
        let total_window = budget.get_admission_rate(now)
            * (get_window_duration(context.block_interval) + lost_time / 2).as_secs_f64();
        let block_count = count_window_blocks(context.block_interval)
            + (overdue_time / 2).div_duration_f64(context.block_interval);
        Conditions {
            height: pipeline.get_executed_height(),
            refusal: Refusal::from_phase(self.get_phase())
                .or((self.lag.is_lagging() || self.consensus.is_removal_pending(context))
                    .then_some(Refusal::NodeBehind)),
            total_window,
            saturated_window: total_window * SATURATED_WINDOW_FRACTION,
            space_window: block_count * f64::from(MAX_BLOCK_COST) * BLOCK_FILL_FRACTION,
            max_work_rate: budget.get_max_work_rate(now),
            is_far_behind: is_far_behind(pipeline, context),
        }
    }

    /// Returns the counters of the components that each epoch replaces, summed over the epochs.
    pub(super) fn collect_component_counters(&self) -> Counters {
        let mut counters = self.past_counters.clone();

        self.pipeline.add_counters(&mut counters);
        counters
    }

    fn list_validator_contacts(&self) -> Vec<ValidatorContact> {
        let Self { context, consensus, .. } = self;
        let is_halted = |index| match index == context.get_own_index() {
            true => consensus.get_progress(context).is_halted,
            false => context.peers.get_peer(index).progress.is_halted,
        };
        let validators = context.get_committee().validators.iter_indexes().zip(context.peers.get_reachable());
        // Its peers cannot count on a validator that catches up, so it must not report a higher margin than they do.
        let is_behind = is_syncing(&self.pipeline, context);
        let contacts = validators.map(|(index, is_reachable)| {
            let participation = consensus.get_participation(index, context);
            match *is_reachable && !(is_behind && index == context.get_own_index()) {
                false => ValidatorContact::Unreachable { max_vote_height: participation.max_vote_height },
                true if is_halted(index) => ValidatorContact::Halted,
                true if participation.refuses_blocks() => ValidatorContact::Refusing,
                true => ValidatorContact::Reachable,
            }
        });
        contacts.collect()
    }

    pub fn get_status(&self) -> EngineStatus {
        let Self { context, pipeline, consensus, sync, .. } = self;
        let mut counters = self.collect_component_counters();
        context.metrics.add_counters(&mut counters);
        let ingress = self.get_ingress_status();
        ingress.counters.into_iter().for_each(|(name, value)| *counters.entry(name).or_default() += value);
        let admission_rate = pipeline.get_budget().get_admission_rate(context.now.monotonic);
        AdmissionMetrics {
            unpayable_txs: ingress.unpayable_count,
            admission_rate_limit: admission_rate as u64 / TYPICAL_WORK,
        }
        .add_counters(&mut counters);
        let (missing_voters, reachable) =
            (consensus.list_missing_voters(context), context.peers.get_reachable());
        ConsensusMetrics {
            consensus_step: consensus.get_step() as u64,
            consensus_missing_voters: missing_voters.len() as u64,
            consensus_missing_reachable_voters: missing_voters
                .iter()
                .filter(|voter| reachable[voter.to_usize()])
                .count() as u64,
            consensus_recovery_packets: context.recovery_budget.get_spent_packet_count(),
        }
        .add_counters(&mut counters);
        QuarantineMetrics { quarantined_peers: self.get_peer_table().quarantined_peers.len() as u64 }
            .add_counters(&mut counters);
        VoteLogMetrics { vote_log_rolled_back: consensus.is_rolled_back().into() }
            .add_counters(&mut counters);
        RemovalMetrics { removal_pending: consensus.is_removal_pending(context).into() }
            .add_counters(&mut counters);
        sync.get_backfill().add_counters(&mut counters, pipeline.get_executed_height());
        EngineStatus {
            phase: self.get_phase(),
            disk_delay_ms: self.consensus.estimate_commit_disk_delay().as_millis() as u32,
            height: pipeline.get_executed_height(),
            halt_height: context.config.halt_height,
            round: consensus.get_round_offset(),
            last_vote_height: consensus.get_last_vote_height(),
            supports_blocks: consensus.get_participation(context.get_own_index(), context).supports_blocks(),
            reachable_validator_count: context.peers.get_reachable_count(),
            validator_contacts: self.list_validator_contacts(),
            pending_transaction_count: ingress.pending_count,
            selectable_transaction_count: ingress.selectable_count,
            block_transaction_limit: MAX_BLOCK_TRANSACTIONS
                .min((pipeline.get_budget().get_work_limit(Round(0)) / TYPICAL_WORK) as usize),
            counters,
        }
    }
}
