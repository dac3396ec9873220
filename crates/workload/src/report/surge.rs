//! How the network behaved during a surge, and how soon it recovered.

use std::fmt::{self, Formatter};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::summary::{write_heading, write_row};
use super::{ClientFigures, Measurements, NodeFigures, Percentiles, Tally, compute_ratio};
use crate::{Surge, SurgeKind};

/// A second is normal if its confirm p99 is at most this multiple of the p99 before the surge.
const RECOVERY_TOLERANCE: f64 = 1.25;
/// Recovery needs this many consecutive normal seconds.
const RECOVERY_SECOND_COUNT: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SurgeFigures {
    #[serde(flatten)]
    pub surge: Surge,
    /// This period runs from the end of the warm-up.
    pub before: ClientFigures,
    pub during: ClientFigures,
    pub after: ClientFigures,
    /// The flooding client of a flood. The three periods then cover only the other clients.
    pub flooder: Option<ClientFigures>,
    /// All cancels during the surge. A refused one is infinite.
    pub cancel_latency_ms: Percentiles,
    /// Latency until the first acceptance or the final refusal, of all clients during the surge.
    pub decision_latency_ms: Percentiles,
    /// Confirmations that were verified during the surge, per second. A backlog that drains later does not count.
    #[serde(default)]
    pub goodput_per_s: f64,
    pub commit_gap_ms: Percentiles,
    /// The time is counted from the end of the surge. `None` if the run ended first.
    pub recovery_s: Option<usize>,
}

impl SurgeFigures {
    pub(super) fn new(measurements: &Measurements, nodes: &NodeFigures) -> Option<Self> {
        let surge = measurements.run.surge?;
        let sum_seconds = |seconds: Range<u64>| {
            let mut sum = Tally::default();
            let tallies = (0..).zip(&measurements.seconds).filter(|(second, _)| seconds.contains(second));
            tallies.for_each(|(_, tally)| sum.add_tally(tally));
            sum
        };
        let (before, end_s) =
            (sum_seconds(measurements.run.warm_up_s..surge.start_s).to_figures(), surge.get_seconds().end);
        let is_normal = |tally: &Tally| {
            let latencies =
                tally.confirm_latency.compute_percentiles().p99.zip(before.confirm_latency_ms.p99);
            latencies.is_some_and(|(latency, baseline)| latency <= baseline * RECOVERY_TOLERANCE)
        };
        let later_seconds = measurements.seconds.get(end_s as usize..).unwrap_or_default();
        let goodput =
            measurements.goodput_per_second.iter().take(end_s as usize).skip(surge.start_s as usize);
        let during = sum_seconds(surge.get_seconds());
        let mut all_clients = during.clone();
        all_clients.add_tally(&measurements.flooder);
        all_clients.cancel_latency.record_infinite(all_clients.counts.refused_cancels);
        Some(Self {
            surge,
            before,
            during: during.to_figures(),
            after: sum_seconds(end_s..u64::MAX).to_figures(),
            flooder: (surge.kind == SurgeKind::Flood).then(|| measurements.flooder.to_figures()),
            cancel_latency_ms: all_clients.cancel_latency.compute_percentiles(),
            decision_latency_ms: all_clients.decision_latency.compute_percentiles(),
            goodput_per_s: compute_ratio(goodput.sum::<u64>() as f64, surge.duration_s as f64),
            commit_gap_ms: nodes.surge_commit_gap_ms,
            recovery_s: later_seconds
                .windows(RECOVERY_SECOND_COUNT)
                .position(|run| run.iter().all(is_normal)),
        })
    }
}

impl fmt::Display for SurgeFigures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { surge, before, during, after, .. } = self;
        write_heading(formatter, "Surge (ms)")?;
        write_row(formatter, "confirm, before", before.confirm_latency_ms)?;
        write_row(formatter, "confirm", during.confirm_latency_ms)?;
        write_row(formatter, "confirm, if not refused", during.accepted_latency_ms)?;
        write_row(formatter, "cancel", self.cancel_latency_ms)?;
        write_row(formatter, "cancel within fair share", during.fair_cancel_latency_ms)?;
        write_row(formatter, "accepted or refused", self.decision_latency_ms)?;
        write_row(formatter, "read", during.read_latency_ms)?;
        write_row(formatter, "send lag", during.send_lag_ms)?;
        write_row(formatter, "commit gap", self.commit_gap_ms)?;
        write_row(formatter, "confirm, after", after.confirm_latency_ms)?;
        let recovery =
            self.recovery_s.map_or("no recovery".into(), |seconds| format!("recovery in {seconds} s"));
        writeln!(
            formatter,
            "  {} tx/s {} {} s: goodput {:.0} tx/s, {} refused, {} unresolved; {recovery}",
            surge.rate,
            if surge.is_decaying { "decaying over" } else { "for" },
            surge.duration_s,
            self.goodput_per_s,
            during.counts.refused,
            during.unresolved
        )?;
        self.flooder.iter().try_for_each(|ClientFigures { counts, unresolved, .. }| {
            writeln!(
                formatter,
                "  Flooder, counted only in rates and in \"accepted or refused\": {} offered, {} confirmed, {} \
                 refused, {unresolved} unresolved",
                counts.offered, counts.confirmed, counts.refused
            )
        })
    }
}
