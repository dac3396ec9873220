//! The metrics that a scrape derives from the result of `getStatus`, at no cost between scrapes.

use std::fmt;
use std::sync::Arc;

use jonquil_api::NodeStatus;
use jonquil_types::LinkStatus;
use jonquil_types::metrics::{MetricKind, describe_metric};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::TypedMetric;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;

use super::Monitor;
use super::validators::encode_validators;
use crate::logging::count_dropped_lines;

pub(super) struct StatusCollector(pub(super) Arc<Monitor>);

impl fmt::Debug for StatusCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StatusCollector")
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    let name = format!("jonquil_{name}");
    metric.encode(encoder.encode_descriptor(&name, help, None, metric.metric_type())?)
}

/// A configured limit or height may exceed the range of a gauge.
fn convert_to_gauge(value: u64) -> ConstGauge {
    ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX))
}

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let health = self.0.read_health();
        let is_ready = i64::from(health.check_readiness().is_ok());
        encode_metric(&mut encoder, "ready", "1 if /readyz succeeds.", ConstGauge::new(is_ready))?;
        let dropped_lines = ConstCounter::new(count_dropped_lines());
        encode_metric(&mut encoder, "dropped_log_lines", "Log lines that were not written.", dropped_lines)?;
        if let Some(mesh) = self.0.mesh.get() {
            encode_links(&mut encoder, &mesh.list_links())?;
        }
        if let Some(report) = &health.activity {
            encode_validators(&mut encoder, report)?;
        }
        let Some(status) = health.status else { return Ok(()) };
        let commit_age = ConstGauge::new(self.0.metrics.get_commit_age_seconds());
        encode_metric(&mut encoder, "commit_age_seconds", "Time since the last commit.", commit_age)?;
        encode_status(&mut encoder, &status)
    }
}

fn encode_links(encoder: &mut DescriptorEncoder, links: &[LinkStatus]) -> fmt::Result {
    type GetCount = fn(&LinkStatus) -> u64;
    let build_label = |link: &LinkStatus| ("peer", link.public_key.to_string());
    let gauge_type = ConstGauge::<i64>::TYPE;
    let mut family =
        encoder.encode_descriptor("jonquil_link_transport", "The transport in use.", None, gauge_type)?;
    for link in links {
        let labels = [build_label(link), ("transport", link.transport.get_name().into())];
        ConstGauge::new(1).encode(family.encode_family(&labels)?)?;
    }
    let mut family = encoder.encode_descriptor(
        "jonquil_link_round_trip_seconds",
        "Smoothed round trip.",
        None,
        gauge_type,
    )?;
    for link in links {
        ConstGauge::new(link.round_trip_micros as f64 / 1e6)
            .encode(family.encode_family(&[build_label(link)])?)?;
    }
    let counters: [(_, _, GetCount); 4] = [
        ("jonquil_link_sent_packets", "TCP and UDP packets to the peer.", |link| link.sent_packets),
        ("jonquil_link_lost_packets", "Sent packets that were lost.", |link| link.lost_packets),
        ("jonquil_link_recovered_frames", "Received frames that parity completed.", |link| {
            link.recovered_frames
        }),
        ("jonquil_link_resent_frames", "Frames that were sent again over TCP.", |link| link.resent_frames),
    ];
    for (name, help, get_count) in counters {
        let mut family = encoder.encode_descriptor(name, help, None, ConstCounter::<u64>::TYPE)?;
        for link in links {
            ConstCounter::new(get_count(link)).encode(family.encode_family(&[build_label(link)])?)?;
        }
    }
    Ok(())
}

fn encode_status(encoder: &mut DescriptorEncoder, status: &NodeStatus) -> fmt::Result {
    let labels = [
        ("version", env!("CARGO_PKG_VERSION").to_owned()),
        ("chain_id", status.chain_id.to_string()),
        ("validator", status.validator_index.map_or("none".into(), |index| index.to_string())),
    ];
    encode_metric(encoder, "node", "The software and the chain of this node.", Info::new(labels))?;
    let engine = &status.engine;
    let gauges = [
        ("height", "Highest committed height.", engine.height.0),
        ("halt_height", "The setting engine.halt_height, or 0.", engine.halt_height.unwrap_or_default().0),
        ("earliest_height", "Lowest height from which every block is readable.", status.earliest_height.0),
        ("last_vote_height", "Highest height of an own vote since the start.", engine.last_vote_height.0),
        ("round", "Failed rounds of the next height.", engine.round.0.into()),
        (
            "reachable_validators",
            "Reachable validators, with this one.",
            engine.reachable_validator_count as u64,
        ),
        ("pending_transactions", "Transactions in the mempool.", engine.pending_transaction_count as u64),
        (
            "block_transaction_limit",
            "Most transactions of an own block.",
            engine.block_transaction_limit as u64,
        ),
        ("peak_rss_bytes", "Peak resident set size.", status.peak_rss_bytes),
        ("start_time_seconds", "Unix time at which RPC started.", status.started_at.0 / 1_000_000),
    ];
    for (name, help, value) in gauges {
        encode_metric(encoder, name, help, convert_to_gauge(value))?;
    }
    encode_metric(encoder, "cpu_seconds", "User and system time.", ConstCounter::new(status.cpu_seconds))?;
    engine.counters.iter().try_for_each(|(name, &value)| match describe_metric(name) {
        (MetricKind::Gauge, help) => encode_metric(encoder, name, help, convert_to_gauge(value)),
        (MetricKind::Counter, help) => match name.strip_suffix("_ms") {
            // Prometheus requires base units.
            Some(stem) => encode_metric(
                encoder,
                &format!("{stem}_seconds"),
                help,
                ConstCounter::new(value as f64 / 1e3),
            ),
            None => encode_metric(encoder, name, help, ConstCounter::new(value)),
        },
    })
}
