//! The result of `jonquil read-load`.

use std::collections::BTreeMap;
use std::fmt;

use jonquil_client::NodeStatus;
use serde::Serialize;

use crate::report::Percentiles;

#[derive(Clone, Debug, Serialize)]
pub struct ReadLoadReport {
    pub duration_s: f64,
    /// The time to open the connections and the subscriptions.
    pub opening_s: f64,
    pub connections: Outcomes,
    /// A stream that ends with an error counts as failed.
    pub subscriptions: Outcomes,
    pub reads: Outcomes,
    pub reads_per_second: f64,
    pub updates_per_second: f64,
    /// Latency from the scheduled time to the verified answer.
    pub read_ms: Percentiles,
    /// From the first verified update of a height on an endpoint to each other one.
    pub fan_out_ms: Percentiles,
    /// Latency from the block's proposal to the verified update. It needs synchronized clocks.
    pub block_age_ms: Percentiles,
    pub nodes: Vec<NodeUsage>,
    /// Counts by message.
    pub errors: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Outcomes {
    pub succeeded: u64,
    pub failed: u64,
}

/// What one node reports about the measured interval.
#[derive(Clone, Debug, Serialize)]
pub struct NodeUsage {
    pub endpoint: String,
    pub cores: f64,
    pub peak_rss_bytes: u64,
    pub blocks: u64,
    pub connections: u64,
    pub slow_subscribers: u64,
}

pub(super) fn compute_usage(endpoint: &str, before: &NodeStatus, after: &NodeStatus) -> NodeUsage {
    let get_counter =
        |status: &NodeStatus, name: &str| status.engine.counters.get(name).copied().unwrap_or(0);
    NodeUsage {
        endpoint: endpoint.to_owned(),
        cores: (after.cpu_seconds - before.cpu_seconds) / (after.time - before.time).as_secs_f64(),
        peak_rss_bytes: after.peak_rss_bytes,
        blocks: after.engine.height.0.saturating_sub(before.engine.height.0),
        connections: get_counter(after, "rpc_connections"),
        slow_subscribers: get_counter(after, "rpc_slow_subscribers")
            .saturating_sub(get_counter(before, "rpc_slow_subscribers")),
    }
}

impl fmt::Display for ReadLoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, Outcomes { succeeded, failed }) in
            [("connections", self.connections), ("subscriptions", self.subscriptions), ("reads", self.reads)]
        {
            writeln!(formatter, "{name:14}{succeeded} succeeded, {failed} failed")?;
        }
        writeln!(
            formatter,
            "{:14}{:.0} reads, {:.0} updates",
            "per second", self.reads_per_second, self.updates_per_second
        )?;
        writeln!(formatter, "{:14}{:>9}{:>9}{:>9}{:>9}", "ms", "p50", "p99", "p99.9", "max")?;
        for (name, percentiles) in
            [("read", self.read_ms), ("fan-out", self.fan_out_ms), ("block age", self.block_age_ms)]
        {
            writeln!(formatter, "{name:14}{percentiles}")?;
        }
        for NodeUsage { endpoint, cores, peak_rss_bytes, blocks, slow_subscribers, .. } in &self.nodes {
            let megabytes = peak_rss_bytes / 1_000_000;
            writeln!(
                formatter,
                "{endpoint}: {cores:.2} cores, {megabytes} MB peak RSS, {blocks} blocks, {slow_subscribers} slow subscribers"
            )?;
        }
        self.errors.iter().try_for_each(|(message, count)| writeln!(formatter, "{count} times: {message:?}"))
    }
}
