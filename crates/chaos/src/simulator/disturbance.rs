//! Faults of honest validators and of their network for `measure`. Each lasts from its onset to the end of the run.

use std::time::Duration;

use clap::ValueEnum;
use jonquil_engine::Event;
use jonquil_types::{MonotonicTime, Round};
use rand::RngExt;

use super::Fault;
use super::network::{LinkEffect, LinkRule};
use super::scheduler::{Input, NodeIndex, Task};
use super::simulation::Simulation;

const FREEZE_INTERVAL: Duration = Duration::from_secs(5);
const FREEZE_DURATION: Duration = Duration::from_millis(1500);
const ROUTE_CHANGE_DELAY: Duration = Duration::from_millis(80);
const CLOCK_SKEW_MICROS: i64 = 2_000_000;
const PREEMPTION_INTERVAL: Duration = Duration::from_millis(500);
const MEAN_PREEMPTION: Duration = Duration::from_millis(35);
const MAX_PREEMPTION: Duration = Duration::from_millis(250);
const RESTART_DOWNTIME: Duration = Duration::from_secs(1);
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const END_OF_RUN: MonotonicTime = MonotonicTime(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Disturbance {
    /// Every 5 s, the next proposer freezes for 1.5 s.
    ProposerFreeze,
    /// The first two regions receive nothing from the last one.
    OneWayPartition,
    /// The first and the last validator cannot connect.
    BrokenLink,
    /// Each path from and to the last region gets 80 ms longer.
    RouteChange,
    /// The clocks of f validators are 2 s off, in alternating directions.
    ClockSkew,
    /// Each validator is preempted twice a second, for 35 ms on average and up to 250 ms.
    BusyHosts,
    /// Each validator in turn gives up its turns and restarts.
    RollingRestart,
}

impl Simulation<'_> {
    /// Injects `disturbance`. Returns the time of the next call, and the node that serves no clients until then.
    /// `observer` is never frozen.
    pub fn inject_disturbance(
        &mut self,
        disturbance: Disturbance,
        observer: NodeIndex,
    ) -> (MonotonicTime, Option<NodeIndex>) {
        let (now, node_count) = (self.scheduler.now, self.nodes.len());
        let regions = self.genesis.validators.group_by_region();
        let mark_regions = |is_selected: &dyn Fn(usize) -> bool| {
            let get_region = |validator| regions.iter().position(|members| members.contains(validator));
            Vec::from_iter(self.nodes.iter().map(|node| get_region(&node.validator).is_some_and(is_selected)))
        };
        let last_region = mark_regions(&|region| region + 1 == regions.len());
        match disturbance {
            Disturbance::ProposerFreeze => {
                let Some(proposer) = self.find_next_proposer().filter(|node| *node != observer) else {
                    return (now, None);
                };
                self.pause_process(proposer, now + FREEZE_DURATION);
                return (now + FREEZE_INTERVAL, Some(proposer));
            }
            Disturbance::OneWayPartition => self.add_rule(LinkRule {
                fault: Fault::OneWayPartition,
                effect: LinkEffect::DropFrames(1.0),
                senders: last_region,
                receivers: mark_regions(&|region| region < 2),
                until: END_OF_RUN,
            }),
            Disturbance::BrokenLink => self.add_rule(LinkRule {
                fault: Fault::Partition,
                effect: LinkEffect::Disconnect,
                senders: (0..node_count).map(|node| node == 0).collect(),
                receivers: (0..node_count).map(|node| node + 1 == node_count).collect(),
                until: END_OF_RUN,
            }),
            Disturbance::RouteChange => self.network.lengthen_routes(&last_region, ROUTE_CHANGE_DELAY),
            Disturbance::ClockSkew => {
                let nodes =
                    self.nodes.iter_mut().step_by(3).take(self.genesis.validators.get_fault_tolerance());
                for (node, sign) in nodes.zip([1, -1].into_iter().cycle()) {
                    node.clock_offset_micros = sign * CLOCK_SKEW_MICROS;
                }
            }
            Disturbance::RollingRestart => return self.restart_next_node(),
            Disturbance::BusyHosts => {
                let rng = &mut self.scheduler.rng;
                let duration = MEAN_PREEMPTION.mul_f64(-(1.0 - rng.random::<f64>()).ln()).min(MAX_PREEMPTION);
                let node = rng.random_range(0..node_count);
                self.pause_process(node, now + duration);
                return (now + PREEMPTION_INTERVAL / node_count as u32, None);
            }
        }
        (END_OF_RUN, None)
    }

    fn restart_next_node(&mut self) -> (MonotonicTime, Option<NodeIndex>) {
        let now = self.scheduler.now;
        let node = (0..self.nodes.len()).rev().min_by_key(|node| self.nodes[*node].start_count).unwrap_or(0);
        if self.nodes[node]
            .process
            .as_ref()
            .is_some_and(|it| it.protocol.get_engine().is_ready_for_shutdown())
        {
            self.stop_process(node, false);
            self.scheduler.schedule_at(now + RESTART_DOWNTIME, Task::Restart(node));
            return (now + 2 * RESTART_DOWNTIME, Some(node));
        }
        self.schedule_input(node, now, Input::Event(Box::new(Event::PrepareShutdown)));
        (now + SHUTDOWN_POLL_INTERVAL, Some(node))
    }

    /// Returns the proposer of the lowest height without a proposal, if the proposer of its parent knows it.
    fn find_next_proposer(&self) -> Option<NodeIndex> {
        let processes = self.nodes.iter().filter_map(|node| node.get_running_process());
        let proposals = processes.flat_map(|process| {
            process
                .durable
                .signing_state
                .proposals
                .iter()
                .map(move |signed| (signed.proposal.height, process))
        });
        let (height, process) = proposals.max_by_key(|(height, _)| *height)?;
        Some(process.protocol.get_engine().get_schedule(height + 1)?.get_proposer(Round(0)).to_usize())
    }
}

impl Disturbance {
    /// Whether it begins with the run. A validator would ignore a forward step of its clock.
    pub(super) fn is_initial(self) -> bool {
        matches!(self, Self::ClockSkew | Self::BusyHosts)
    }
}
