//! The end of a run: heals a quorum of honest validators and requires progress. Byzantine nodes stay active.

use std::fmt::Write;
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, NodePhase, VoteKind};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::network::{LinkEffect, LinkRule};
use super::node::{CrashTrigger, Node, Slowdown};
use super::plan::Role;
use super::scheduler::{NodeIndex, Task};
use super::simulation::Simulation;
use super::violation::{Checked, require};
use super::{Fault, ViolationKind};

/// The timeout grows with the number of validators, since `f` proposers in a row may be down.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const PROGRESS_TIMEOUT_PER_VALIDATOR: Duration = Duration::from_secs(1);
/// Covers the longest retry delay of a backfill, and a timeout for each of several silent peers.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(180);
/// How long safety is still checked when too few validators are intact to require progress.
const SAFETY_ONLY_DURATION: Duration = Duration::from_secs(6);
/// By then every healed node has restarted and connected.
const IMPORT_DELAY: Duration = Duration::from_secs(5);
/// Heights to commit after the healing, beyond the window that may have been voted on before it.
const REQUIRED_HEIGHT_COUNT: u64 = 5;
/// The skew that the clocks of the healed quorum keep.
const MAX_HEALED_SKEW_MICROS: i64 = 500_000;

pub(super) struct Healing {
    started_at: MonotonicTime,
    /// The highest committed height at `started_at`.
    height: Height,
    /// The honest validators that are certainly able to vote.
    pub quorum: Vec<NodeIndex>,
    /// Whether every set has enough of them.
    pub requires_progress: bool,
    /// Set once they have recovered. The run then continues until their backfills end.
    recovery_time: Option<Duration>,
}

impl Simulation<'_> {
    pub fn heal_quorum(&mut self) {
        let is_intact = |node: &Node| node.damage.is_none() && !self.checker.faulty.contains(&node.validator);
        let mut quorum: Vec<_> = (0..self.nodes.len()).filter(|node| is_intact(&self.nodes[*node])).collect();
        quorum.shuffle(&mut self.scheduler.rng);
        let (requires_progress, is_changing) = (self.has_intact_quorums(&quorum), self.is_set_changing());
        if !is_changing {
            let validators = self.get_latest_set();
            quorum.retain(|node| self.is_member(*node, &validators));
            quorum.truncate(validators.get_quorum());
        }
        let has_locked_restart = self.plan.has_fault(Fault::LockedRestart);
        let is_exact = requires_progress
            && !is_changing
            && (has_locked_restart || self.scheduler.rng.random_ratio(1, 4));
        self.write_trace(format_args!("healing the quorum {quorum:?}, is_exact: {is_exact}"));
        let height = self.checker.get_height();
        self.healing = Some(Healing {
            started_at: self.scheduler.now,
            height,
            quorum: quorum.clone(),
            requires_progress,
            recovery_time: None,
        });
        self.network.rules.clear();
        for index in 0..self.nodes.len() {
            // Operators stop a removed validator once the next set has committed.
            let is_removed = !is_changing && !self.is_member(index, &self.get_latest_set());
            self.heal_node(index, quorum.contains(&index), is_exact || is_removed);
        }
        if is_exact {
            self.count_effect("exact_quorum_healings");
        }
        if has_locked_restart && is_exact {
            self.arm_locked_restart(&quorum);
        }
        self.scheduler.schedule_within(0..=0, Task::RefreshSessions);
        self.scheduler.schedule_within(0..=0, Task::CheckProgress);
    }

    fn has_intact_quorums(&self, intact: &[NodeIndex]) -> bool {
        let intact = intact.iter().map(|node| self.nodes[*node].validator).collect();
        self.possible_sets.iter().all(|(_, set)| self.count_members(&intact, set) >= set.get_quorum())
    }

    fn heal_node(&mut self, index: NodeIndex, is_in_quorum: bool, is_optional: bool) {
        let node = &mut self.nodes[index];
        node.repair_writes();
        (node.crash_trigger, node.slow_disk, node.slow_execution) =
            (None, Slowdown::default(), Slowdown::default());
        if is_in_quorum {
            node.clock_offset_micros =
                node.clock_offset_micros.clamp(-MAX_HEALED_SKEW_MICROS, MAX_HEALED_SKEW_MICROS);
        }
        node.is_excluded = is_optional && !is_in_quorum && node.role == Role::Honest;
        if node.is_excluded {
            self.stop_process(index, true);
        }
        self.scheduler.schedule_within(0..=100, Task::Resume(index));
        self.scheduler.schedule_within(0..=300, Task::Restart(index));
    }

    /// Some members of the exact quorum crash on their next lock, while all precommits are lost.
    fn arm_locked_restart(&mut self, quorum: &[NodeIndex]) {
        let (fault, everyone) = (Fault::LockedRestart, vec![true; self.nodes.len()]);
        for &node in &quorum[..self.scheduler.rng.random_range(1..=quorum.len())] {
            self.nodes[node].crash_trigger = Some(CrashTrigger::Precommit { fault, old_disk: None });
        }
        let (effect, until) =
            (LinkEffect::DropVotes(VoteKind::Precommit), self.scheduler.draw_time(0..=2000));
        self.add_rule(LinkRule {
            fault: Fault::VoteLoss,
            effect,
            senders: everyone.clone(),
            receivers: everyone,
            until,
        });
    }

    /// Returns the recovery time once the run has passed.
    pub fn check_progress(&mut self) -> Checked<Option<Duration>> {
        let Some(healing) = &self.healing else { return Ok(None) };
        let elapsed = self.scheduler.now - healing.started_at;
        if !healing.requires_progress && elapsed >= SAFETY_ONLY_DURATION {
            self.count_effect("runs_without_progress_check");
            return Ok(Some(Duration::ZERO));
        }
        if let Some(recovery_time) = healing.recovery_time {
            return self.check_backfills(elapsed, recovery_time);
        }
        let healed_height = healing.height;
        let target_height = self.clients.get_recovery_height(&self.checker);
        let target_height = target_height.map(|height| {
            height.max(healed_height + REQUIRED_HEIGHT_COUNT + self.get_height_window(healed_height + 1))
        });
        let has_recovered = |node: &Node| {
            node.get_running_process().is_some_and(|process| {
                let height = process.workers.committed_state.read_committed().state.get_height();
                let has_voted = self
                    .checker
                    .get_last_vote(node.validator)
                    .is_some_and(|(height, ..)| height > healed_height);
                // A node that learns of its rollback after the handshake stops signing until a restart.
                let has_old_log =
                    node.damage.as_ref().is_some_and(|it| it.has_booted && it.witnesses.is_some());
                process.protocol.get_phase() == NodePhase::Active
                    && target_height.is_some_and(|target| target <= height)
                    && (has_voted || has_old_log)
            })
        };
        let validators = self.get_latest_set();
        let members = (0..self.nodes.len())
            .filter(|node| self.is_member(*node, &validators))
            .map(|node| &self.nodes[node]);
        // After a shorter quarantine, a faulty validator must recover too.
        let has_long_quarantine = self.plan.engine.consensus.quarantine_duration >= PROGRESS_TIMEOUT;
        let must_recover = |node: &&Node| {
            let is_exempt = node.is_excluded || has_long_quarantine && self.is_quarantined_for_fault(node);
            node.role == Role::Honest && !is_exempt
        };
        if members.filter(must_recover).all(has_recovered) {
            self.check_stored_chain()?;
            self.healing.iter_mut().for_each(|healing| healing.recovery_time = Some(elapsed));
            return self.check_backfills(elapsed, elapsed);
        }
        let timeout = PROGRESS_TIMEOUT + PROGRESS_TIMEOUT_PER_VALIDATOR * self.plan.roles.len() as u32;
        require!(
            elapsed < timeout,
            Stall,
            "expected height {target_height:?}, found{}",
            self.describe_nodes()
        );
        if elapsed >= IMPORT_DELAY {
            self.import_missed_changes();
        }
        self.scheduler.schedule_within(100..=100, Task::CheckProgress);
        Ok(None)
    }

    /// A validator that equivocated after a rollback that no peer could reveal counts toward `f`. Its peers cannot
    /// tell it from a Byzantine one, so it cannot be active while they refuse its sessions.
    pub fn is_quarantined_for_fault(&self, node: &Node) -> bool {
        let mut processes = self.nodes.iter().filter_map(Node::get_running_process);
        self.checker.faulty.contains(&node.validator)
            && processes.any(|process| {
                process
                    .protocol
                    .get_engine()
                    .get_peer_table()
                    .get_quarantined_peers()
                    .contains_key(&node.validator)
            })
    }

    fn check_backfills(&mut self, elapsed: Duration, recovery_time: Duration) -> Checked<Option<Duration>> {
        let unfinished = self
            .find_unfinished_backfill()
            .map(|(node, height)| format!("node {node} does not backfill height {height}"));
        let describe_unready =
            || Some(format!("node {} does not finish its backfill", self.find_unready_validator()?));
        let Some(failure) = unfinished.or_else(describe_unready) else {
            return self.check_stored_outputs().map(|()| Some(recovery_time));
        };
        require!(elapsed < recovery_time + BACKFILL_TIMEOUT, Stall, "{failure}");
        self.scheduler.schedule_within(100..=100, Task::CheckProgress);
        Ok(None)
    }

    /// Reads each confirmed transaction and its receipt back from the block log of a healed node.
    fn check_stored_chain(&mut self) -> Checked {
        let (mut quorum, validators) = (self.healing.iter().flat_map(|it| &it.quorum), self.get_latest_set());
        let Some(&node) = quorum.find(|node| self.is_member(**node, &validators)) else {
            return Ok(());
        };
        let reader = self.get_process_mut(node).workers.block_reader.clone();
        let (Some(earliest_height), Some(last_height)) =
            (reader.get_earliest_height(), reader.get_last_height())
        else {
            return Err(
                ViolationKind::LostTransaction.with_detail(format_args!("node {node} stores no block"))
            );
        };
        if earliest_height > Height(1) {
            self.count_effect("chains_without_old_blocks");
        }
        let mut heights: Vec<_> = self.clients.iter_confirmed_heights().collect();
        heights.retain(|height| (earliest_height..=last_height).contains(height));
        for height in heights {
            // A bit that was flipped earlier in the run may have damaged this block.
            let Ok(stored) = reader.read_block(height) else { continue };
            let expected = self.checker.get_block(height).map(|reference| &reference.block);
            let is_stored = stored.is_some_and(|stored| Some(&stored.block) == expected);
            require!(is_stored, LostTransaction, "node {node} lacks the confirmed block at height {height}");
        }
        Ok(())
    }

    fn describe_nodes(&self) -> String {
        const MAX_DESCRIBED_NODES: usize = 20;
        let mut text = String::new();
        for (index, node) in self.nodes.iter().enumerate().take(MAX_DESCRIBED_NODES) {
            let Some(status) = node.process.as_ref().map(|process| process.protocol.get_status()) else {
                continue;
            };
            let (role, phase, height, round) = (node.role, status.phase, status.height, status.round);
            let vote_height = status.last_vote_height;
            let _ = write!(
                text,
                " [node {index}: {role:?}, {phase:?}, height {height}, round {round}, voted at {vote_height}]"
            );
        }
        text
    }
}
