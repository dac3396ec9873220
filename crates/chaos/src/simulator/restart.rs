//! Restarts for `measure`: validators that are down for a while, and the time until each votes again.
//!
//! The simulated blocks are small, so a restarted validator is charged the bytes and the CPU time of full ones.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::Args;
use jonquil_engine::{Message, SyncResponse};
use jonquil_types::{Genesis, Height, MonotonicTime};

use super::scheduler::{NodeIndex, Task};
use super::simulation::Simulation;

/// Decrypting, decoding and verifying a block takes this part of the time of its execution.
const DECODING_TIME_DIVISOR: u32 = 3;

#[derive(Clone, Debug, Default, Args)]
pub struct RestartConditions {
    /// Stop one validator of each of these regions when the load starts. The run ends once all vote again.
    #[arg(long = "restart", value_name = "REGION", value_delimiter = ',')]
    pub regions: Vec<String>,
    /// Time until those validators start again.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub down_for: Duration,
    /// Size on the wire of each block that they download.
    #[arg(long, default_value_t = 675_000)]
    pub sync_block_bytes: usize,
    /// Time in which they execute one block. Decoding it takes a third of that, on another thread.
    #[arg(long, default_value = "12ms", value_parser = humantime::parse_duration)]
    pub execution_time: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RestartReport {
    /// The delay is measured from the start of the process. `None` if the run ended before.
    pub first_vote_delay: Option<Duration>,
    /// Sent and received until the first vote. Each costs CPU time, which is not modelled.
    pub frame_count: u64,
}

#[derive(Default)]
struct RestartedNode {
    decoder_free_at: MonotonicTime,
    report: RestartReport,
}

#[derive(Default)]
pub(super) struct RestartModel {
    conditions: RestartConditions,
    nodes: BTreeMap<NodeIndex, RestartedNode>,
    /// Set once the nodes are stopped.
    start_at: Option<MonotonicTime>,
}

fn is_sync_block(message: &Message) -> bool {
    matches!(message, Message::SyncResponse(SyncResponse::Block(_)))
}

impl RestartModel {
    /// Takes the last validator of each region. An unknown region has none.
    pub fn new(conditions: &RestartConditions, genesis: &Genesis) -> Self {
        let validators = genesis.validators.as_slice();
        let nodes = (conditions.regions.iter())
            .filter_map(|region| validators.iter().rposition(|validator| validator.region == *region))
            .map(|node| (node, RestartedNode::default()));
        Self { conditions: conditions.clone(), nodes: nodes.collect(), start_at: None }
    }

    pub fn has_node(&self, node: NodeIndex) -> bool {
        self.nodes.contains_key(&node)
    }

    /// Counts a frame whose encoding has `byte_count` bytes, and returns its size on the wire.
    pub fn record_frame(
        &mut self,
        from: NodeIndex,
        to: NodeIndex,
        message: &Message,
        byte_count: usize,
    ) -> usize {
        for (_, RestartedNode { report, .. }) in
            self.nodes.iter_mut().filter(|(node, _)| [from, to].contains(node))
        {
            report.frame_count += u64::from(self.start_at.is_some() && report.first_vote_delay.is_none());
        }
        let is_scaled = self.has_node(to) && is_sync_block(message);
        if is_scaled { byte_count.max(self.conditions.sync_block_bytes) } else { byte_count }
    }

    pub fn get_execution_time(&self, node: NodeIndex) -> Option<Duration> {
        self.has_node(node).then_some(self.conditions.execution_time)
    }

    /// Returns when `node` has decoded `message`, or `None` if that takes no time.
    pub fn queue_decoding(
        &mut self,
        node: NodeIndex,
        message: &Message,
        now: MonotonicTime,
    ) -> Option<MonotonicTime> {
        let free_at = &mut self.nodes.get_mut(&node).filter(|_| is_sync_block(message))?.decoder_free_at;
        *free_at = now.max(*free_at) + self.conditions.execution_time / DECODING_TIME_DIVISOR;
        Some(*free_at)
    }

    pub fn list_reports(&self) -> BTreeMap<NodeIndex, RestartReport> {
        self.nodes.iter().map(|(node, state)| (*node, state.report)).collect()
    }
}

impl Simulation<'_> {
    /// The first call stops the nodes. Returns whether there are any, and all have voted again.
    pub fn step_restarts(&mut self, model: &mut RestartModel) -> bool {
        let now = self.scheduler.now;
        let Some(start_at) = model.start_at else {
            model.start_at = Some(now + model.conditions.down_for);
            for node in model.nodes.keys().copied() {
                self.nodes[node].is_excluded = true;
                self.stop_process(node, false);
            }
            return false;
        };
        for (node, state) in model.nodes.iter_mut().filter(|_| now >= start_at) {
            if std::mem::take(&mut self.nodes[*node].is_excluded) {
                self.scheduler.schedule_at(now, Task::Restart(*node));
            }
            let process =
                self.nodes[*node].process.as_ref().filter(|_| state.report.first_vote_delay.is_none());
            if process.is_some_and(|process| process.protocol.get_status().last_vote_height > Height(0)) {
                state.report.first_vote_delay = Some(now - start_at);
            }
        }
        !model.nodes.is_empty() && model.nodes.values().all(|state| state.report.first_vote_delay.is_some())
    }
}
