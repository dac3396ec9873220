//! The text form of a report.

use std::fmt::{self, Formatter};

use indicatif::DecimalBytes;

use super::{NodeFigures, Percentiles, Report, compute_ratio};
use crate::violation::write_violations;

pub(super) fn write_heading(formatter: &mut Formatter<'_>, title: &str) -> fmt::Result {
    writeln!(formatter, "\n{title:<26}{:>9}{:>9}{:>9}{:>9}", "p50", "p99", "p99.9", "max")
}

/// Writes nothing for a figure with no sample.
pub(super) fn write_row(formatter: &mut Formatter<'_>, label: &str, percentiles: Percentiles) -> fmt::Result {
    if percentiles.count == 0 { Ok(()) } else { writeln!(formatter, "  {label:<24}{percentiles}") }
}

impl Report {
    fn write_counts(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let counts = self.total.counts;
        writeln!(
            formatter,
            "{} validators, {:.1} s (warm-up {} s): {:.0} tx/s confirmed, mean size {:.0} bytes",
            self.validators, self.duration_s, self.warm_up_s, self.confirmed_per_s, self.mean_tx_bytes
        )?;
        writeln!(
            formatter,
            "Transactions: {} offered, {} confirmed ({:.3}%), {} refused, {} expired, {} unresolved",
            counts.offered,
            counts.confirmed,
            compute_ratio(100.0 * counts.confirmed as f64, counts.offered as f64),
            counts.refused,
            counts.expired,
            self.total.unresolved
        )?;
        writeln!(formatter, "Reads: {} offered, {} verified", counts.offered_reads, counts.verified_reads)?;
        self.causes.iter().try_for_each(|(cause, count)| writeln!(formatter, "  {count:>9} {cause}"))
    }

    fn write_latencies(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write_heading(formatter, "Latency (ms)")?;
        write_row(formatter, "confirm", self.total.confirm_latency_ms)?;
        for (region, figures) in &self.per_region {
            write_row(formatter, &format!("  {}", region.escape_debug()), figures.confirm_latency_ms)?;
        }
        if self.total.counts.refused > 0 {
            write_row(formatter, "confirm, if not refused", self.total.accepted_latency_ms)?;
        }
        write_row(formatter, "cancel, if not refused", self.total.cancel_latency_ms)?;
        write_row(formatter, "refusal", self.total.refusal_latency_ms)?;
        write_row(formatter, "read", self.total.read_latency_ms)?;
        write_row(formatter, "send lag", self.total.send_lag_ms)?;
        write_row(formatter, "commit gap", self.nodes.commit_gap_ms)?;
        write_row(formatter, "  median node", self.nodes.median_node_commit_gap_ms)?;
        write_row(formatter, "propose to commit", self.nodes.propose_to_commit_ms)
    }
}

impl NodeFigures {
    fn write_summary(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write_heading(formatter, "Since the proposal (ms)")?;
        for stage in &self.stages {
            write_row(formatter, &stage.stage, stage.since_proposal_ms)?;
        }
        writeln!(
            formatter,
            "\nBlocks: {} of {} transactions and {} on average; proposer upload {}; {} failed rounds",
            self.blocks,
            self.mean_block_txs,
            DecimalBytes(self.mean_block_bytes),
            DecimalBytes(self.proposer_bytes_per_block),
            self.failed_rounds
        )?;
        writeln!(
            formatter,
            "Repair: {} transactions, {} from the proposer; {} short ID collisions; {} discarded overlays",
            self.repaired_txs,
            self.repaired_txs_from_proposer,
            self.short_id_collisions,
            self.discarded_overlays
        )?;
        writeln!(
            formatter,
            "Nodes: {} observed, {} restarts; {:.2} cores per validator (max {:.2}); peak RSS {}",
            self.observed_nodes,
            self.node_restarts,
            self.cores_per_validator,
            self.max_cores_per_validator,
            DecimalBytes(self.max_rss_bytes)
        )?;
        match self.worst_node_commit_gap_p99_ms.zip(self.worst_node_propose_to_commit_p99_ms) {
            Some((gap, latency)) => {
                writeln!(
                    formatter,
                    "Worst node's p99: commit gap {gap:.0} ms, propose to commit {latency:.0} ms"
                )
            }
            None => Ok(()),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.write_counts(formatter)?;
        self.write_latencies(formatter)?;
        self.worst_window.iter().try_for_each(|window| window.fmt(formatter))?;
        self.races.iter().try_for_each(|races| races.fmt(formatter))?;
        self.stage_trace.iter().try_for_each(|trace| trace.fmt(formatter))?;
        self.surge.iter().try_for_each(|surge| surge.fmt(formatter))?;
        if self.nodes.observed_nodes > 0 {
            self.nodes.write_summary(formatter)?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(formatter, "Warning: {warning}"))?;
        write_violations(formatter, &self.violations)
    }
}
