//! Draws the faults of a run one after another, and applies them.
//!
//! Any number of nodes may crash, pause or be cut off. Loss of fsynced data stays within `f`, together
//! with the Byzantine nodes, as `docs/protocol.md` requires. Only empty and copied disks may exceed it: they are
//! always detected, so they may cost progress but never safety.

use std::time::Duration;

use jonquil_storage::{SimulatedDisk, VOTE_LOG_PATH};
use jonquil_types::{Channel, Epoch, MonotonicTime, VoteKind};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::network::{LinkEffect, LinkRule};
use super::node::{CrashTrigger, Slowdown};
use super::plan::Role;
use super::scheduler::{NodeIndex, Task, choose_item};
use super::simulation::Simulation;
use super::{Defect, Fault};

const CLOCK_STEPS_MS: [i64; 6] = [50, 500, 2_500, 10_000, 130_000, 3_600_000];
const LONG_PAUSES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(3600)];
/// Around the validity window of 120 s, after which blocks may be deleted and nonces forgotten.
const TIME_JUMPS: [Duration; 3] =
    [Duration::from_secs(59), Duration::from_secs(119), Duration::from_secs(130)];

impl Simulation<'_> {
    pub fn start_faults(&mut self) {
        let faults = [
            Fault::RandomLatency,
            Fault::NarrowShortIds,
            Fault::SmallMempool,
            Fault::Retention,
            Fault::LargeState,
            Fault::ByzantineRegion,
        ];
        for fault in faults {
            self.fault_counts[fault as usize] += u64::from(self.plan.has_fault(fault));
        }
        if self.options.defect == Some(Defect::TooManyByzantine) && self.options.behavior.is_none() {
            let sides = self.network.sides.clone();
            self.add_partition(Fault::Partition, LinkEffect::Disconnect, sides, MonotonicTime(u64::MAX));
        }
        self.scheduler.schedule_within(0..=1200, Task::InjectFault);
    }

    pub fn inject_next_fault(&mut self) {
        let is_injected = |fault: &Fault| fault.is_injected() || *fault == Fault::Twins;
        let faults: Vec<_> = self.plan.faults.iter().copied().filter(is_injected).collect();
        if let Some(&fault) = faults.choose(&mut self.scheduler.rng) {
            let max_duration = choose_item(&mut self.scheduler.rng, &[300, 1500, 1500, 5000]);
            let until = self.scheduler.draw_time(50..=max_duration);
            self.inject_fault(fault, until);
        }
        self.plan.injection_count -= 1;
        let gap = self.scheduler.draw_delay(self.plan.injection_gap);
        let task = if self.plan.injection_count > 0 { Task::InjectFault } else { Task::Heal };
        self.scheduler.schedule_at(self.scheduler.now.max(self.all_paused_until) + gap, task);
    }

    /// Returns one target, up to `f`, or any number.
    fn draw_nodes(&mut self) -> Vec<NodeIndex> {
        let (rng, node_count) = (&mut self.scheduler.rng, self.plan.fault_targets.len());
        let max_count =
            choose_item(rng, &[1, self.genesis.validators.get_fault_tolerance().max(1), node_count]);
        let mut nodes = self.plan.fault_targets.clone();
        nodes.shuffle(rng);
        nodes.truncate(rng.random_range(1..=max_count));
        nodes
    }

    fn inject_fault(&mut self, fault: Fault, until: MonotonicTime) {
        let nodes = self.draw_nodes();
        self.write_trace(format_args!("fault {fault:?} on nodes {nodes:?} until {until:?}"));
        match fault {
            Fault::Twins => self.reassign_twins(&nodes),
            Fault::DelaySpike
            | Fault::VoteLoss
            | Fault::ProposalLoss
            | Fault::GossipLoss
            | Fault::FrameLoss
            | Fault::Partition
            | Fault::OneWayPartition => self.inject_link_fault(fault, &nodes, until),
            Fault::PauseAll => {
                self.count_fault(fault);
                self.all_paused_until =
                    self.scheduler.now + choose_item(&mut self.scheduler.rng, &LONG_PAUSES);
                (0..self.nodes.len()).for_each(|node| self.pause_process(node, self.all_paused_until));
            }
            Fault::CrashAll => {
                self.count_fault(fault);
                let is_power_loss = self.scheduler.rng.random_ratio(3, 4);
                (0..self.nodes.len()).for_each(|node| self.stop_process(node, is_power_loss));
            }
            Fault::ClockSkew | Fault::ClockStepBack => self.inject_clock_fault(fault, &nodes),
            Fault::TimeJump => {
                self.count_fault(fault);
                self.epoch = self.epoch + choose_item(&mut self.scheduler.rng, &TIME_JUMPS);
            }
            Fault::ValidatorChange => self.submit_validator_change(&nodes),
            Fault::TransactionBurst => self.submit_burst(nodes[0]),
            _ => nodes.into_iter().for_each(|node| self.inject_node_fault(fault, node, until)),
        }
    }

    fn inject_link_fault(&mut self, fault: Fault, nodes: &[NodeIndex], until: MonotonicTime) {
        let (rng, node_count) = (&mut self.scheduler.rng, self.nodes.len());
        let chosen: Vec<_> = (0..node_count).map(|node| nodes.contains(&node)).collect();
        let (others, everyone): (Vec<_>, _) = (chosen.iter().map(|it| !it).collect(), vec![true; node_count]);
        let effect = match fault {
            Fault::DelaySpike => LinkEffect::Delay(
                Duration::from_millis(choose_item(rng, &[100, 400, 1500])),
                choose_item(rng, &[None, Some(Channel::Consensus), Some(Channel::Bulk)]),
            ),
            Fault::VoteLoss => {
                LinkEffect::DropVotes(choose_item(rng, &[VoteKind::Prevote, VoteKind::Precommit]))
            }
            Fault::ProposalLoss => LinkEffect::DropProposals,
            Fault::GossipLoss => LinkEffect::DropGossip,
            Fault::FrameLoss => LinkEffect::DropFrames(choose_item(rng, &[0.05, 0.3, 0.6])),
            Fault::Partition if rng.random() => LinkEffect::Disconnect,
            _ => LinkEffect::DropFrames(1.0),
        };
        let (senders, receivers) = match (fault, rng.random_range(0..4)) {
            (Fault::Partition, _) => return self.add_partition(fault, effect, chosen, until),
            (Fault::OneWayPartition, 0..2) => (chosen, others),
            (Fault::OneWayPartition, _) => (others, chosen),
            (_, 0) => (chosen, everyone),
            (_, 1) => (everyone, chosen),
            (_, 2) => (everyone, others),
            _ => (everyone.clone(), everyone),
        };
        self.add_rule(LinkRule { fault, effect, senders, receivers, until });
    }

    fn add_partition(&mut self, fault: Fault, effect: LinkEffect, side: Vec<bool>, until: MonotonicTime) {
        let other_side: Vec<_> = side.iter().map(|is_member| !is_member).collect();
        self.add_rule(LinkRule {
            fault,
            effect,
            senders: side.clone(),
            receivers: other_side.clone(),
            until,
        });
        self.add_rule(LinkRule { fault, effect, senders: other_side, receivers: side, until });
    }

    pub fn add_rule(&mut self, rule: LinkRule) {
        let list_nodes = |mask: &[bool]| (0..mask.len()).filter(|node| mask[*node]).collect::<Vec<_>>();
        let (senders, receivers) = (list_nodes(&rule.senders), list_nodes(&rule.receivers));
        self.write_trace(format_args!("rule {:?} from {senders:?} to {receivers:?}", rule.effect));
        if rule.effect == LinkEffect::Disconnect {
            self.scheduler.schedule_within(0..=100, Task::RefreshSessions);
            self.scheduler.schedule_at(rule.until, Task::RefreshSessions);
        }
        self.network.rules.push(rule);
    }

    /// Moves `nodes` to the other twin of each Twins validator, and restarts the twins that saw their
    /// key in use and stopped signing.
    fn reassign_twins(&mut self, nodes: &[NodeIndex]) {
        if self.nodes.len() == self.plan.roles.len() || self.options.defect == Some(Defect::TooManyByzantine)
        {
            return;
        }
        self.count_fault(Fault::Twins);
        for index in 0..self.nodes.len() {
            let node = &self.nodes[index];
            if node.role != Role::Twins {
                self.network.sides[index] ^= nodes.contains(&index);
            } else if node
                .process
                .as_ref()
                .is_some_and(|it| it.protocol.get_status().counters["rollbacks_detected"] > 0)
            {
                self.stop_process(index, false);
            }
        }
        self.refresh_sessions();
    }

    fn inject_clock_fault(&mut self, fault: Fault, nodes: &[NodeIndex]) {
        let rng = &mut self.scheduler.rng;
        let step_micros = 1000 * choose_item(rng, &CLOCK_STEPS_MS);
        for &node in nodes {
            let offset = &mut self.nodes[node].clock_offset_micros;
            *offset = match fault {
                Fault::ClockStepBack => *offset - step_micros,
                _ => step_micros * choose_item(rng, &[-1, 0, 1, 1]),
            };
        }
        self.count_fault(fault);
    }

    fn inject_node_fault(&mut self, fault: Fault, index: NodeIndex, until: MonotonicTime) {
        let (rng, node) = (&mut self.scheduler.rng, &mut self.nodes[index]);
        let slowdown =
            Slowdown { until, max_delay: Duration::from_millis(choose_item(rng, &[50, 300, 1500])) };
        match fault {
            Fault::ConnectionReset => {
                let peer = rng.random_range(0..self.nodes.len());
                self.schedule_disconnect(index, peer, self.scheduler.now);
                self.count_fault(fault);
            }
            Fault::Pause => {
                self.pause_process(index, until);
                self.count_fault(fault);
            }
            Fault::Crash => self.crash_node(index, fault),
            Fault::CrashAtSend => node.crash_trigger = Some(CrashTrigger::Send(rng.random_range(0..60))),
            Fault::CrashWhenLocked => {
                node.crash_trigger = Some(CrashTrigger::Precommit { fault, old_disk: None })
            }
            Fault::OldDiskWhenLocked => {
                node.crash_trigger =
                    Some(CrashTrigger::Precommit { fault, old_disk: Some(node.disk.take_snapshot()) });
            }
            Fault::PowerLossAtWrite | Fault::IoError => {
                node.disk.fail_after_operations(Some(rng.random_range(0..30)));
                node.write_fault = Some((fault, until));
            }
            Fault::FullDisk => {
                node.disk.set_capacity(Some(node.disk.get_used_bytes() + rng.random_range(0..4000)));
                node.write_fault = Some((fault, until));
            }
            Fault::OldDisk => {
                self.scheduler.schedule_at(until, Task::RollBack(index, node.disk.take_snapshot(), fault))
            }
            // The copy of a home that has never run is not detected.
            Fault::CopiedDisk if node.process.is_none() => {}
            Fault::CopiedDisk => {
                self.scheduler.schedule_at(until, Task::RollBack(index, node.disk.copy_files(), fault))
            }
            Fault::EmptyDisk | Fault::EmptyDiskBeyondBudget => {
                self.roll_back_disk(index, SimulatedDisk::new(), fault)
            }
            Fault::BitFlip => self.flip_bit(index),
            Fault::SlowDisk => node.slow_disk = slowdown,
            Fault::SlowExecution => node.slow_execution = slowdown,
            _ => unreachable!("{fault:?} is not a fault of one node"),
        }
    }

    pub fn crash_node(&mut self, node: NodeIndex, fault: Fault) {
        if self.nodes[node].process.is_some() {
            self.count_fault(fault);
        }
        let is_power_loss = self.scheduler.rng.random();
        self.stop_process(node, is_power_loss);
    }

    /// Makes the power fail within the next writes of a node that restores a snapshot.
    pub fn arm_restore_crash(&mut self, index: NodeIndex) {
        let (rng, node) = (&mut self.scheduler.rng, &mut self.nodes[index]);
        if self.healing.is_none() && self.plan.has_fault(Fault::CrashDuringRestore) && rng.random() {
            node.disk.fail_after_operations(Some(rng.random_range(0..20)));
            node.write_fault = Some((Fault::CrashDuringRestore, self.scheduler.now));
        }
    }

    /// Marks the disk of `node` as damaged and returns true, unless that would exceed `f`.
    pub fn try_mark_damage(&mut self, node: NodeIndex, fault: Fault) -> bool {
        let mut impaired = self.list_impaired();
        impaired.insert(self.nodes[node].validator);
        let may_exceed_budget = fault == Fault::EmptyDiskBeyondBudget
            || fault == Fault::CopiedDisk && self.plan.has_fault(Fault::EmptyDiskBeyondBudget);
        let is_allowed = self.healing.is_none() && (self.is_tolerated(&impaired) || may_exceed_budget);
        if is_allowed {
            // A process that survives a bit flip may still be running on an old vote log.
            self.nodes[node].damage.get_or_insert_default().has_booted = false;
        }
        is_allowed
    }

    pub fn roll_back_disk(&mut self, node: NodeIndex, old_disk: SimulatedDisk, fault: Fault) {
        if self.try_mark_damage(node, fault) {
            self.write_trace(format_args!("node {node} gets another disk: {fault:?}"));
            self.count_fault(fault);
            self.stop_process(node, true);
            self.nodes[node].disk = old_disk;
            self.nodes[node].repair_writes();
        }
    }

    fn flip_bit(&mut self, node: NodeIndex) {
        if !self.try_mark_damage(node, Fault::BitFlip) {
            return;
        }
        let rng = &mut self.scheduler.rng;
        // Before the first change there is no proof to damage, and the node would count as damaged for nothing.
        let has_proofs = self.verifier.get_history().get_epoch() > Epoch(0);
        let prefixes = ["", VOTE_LOG_PATH, "blocks/", "checkpoints/", "validators"];
        let path_prefix = choose_item(rng, &prefixes[..prefixes.len() - usize::from(!has_proofs)]);
        let path = self.nodes[node].disk.flip_random_bit(path_prefix, rng.random());
        let is_restarted = rng.random_ratio(3, 4);
        self.write_trace(format_args!("node {node} has a flipped bit in {path:?}"));
        self.fault_counts[Fault::BitFlip as usize] += u64::from(path.is_some());
        if is_restarted {
            self.stop_process(node, true);
        }
    }
}
