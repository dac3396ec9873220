//! The report of `jonquil load`, extended by what only a simulator can see.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::iter::Sum;

use jonquil_workload::Report;
use serde::Serialize;

/// Sums over some seconds of some validators.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Usage {
    pub validator_seconds: f64,
    /// CPU time by thread.
    pub cpu_seconds: BTreeMap<String, f64>,
    /// The CPU time of the machine with the most in one second.
    pub max_machine_cores: f64,
    /// Frames by message kind, counted once per recipient.
    pub sent_frames: BTreeMap<String, f64>,
    pub sent_bytes: BTreeMap<String, f64>,
    pub repaired_txs: u64,
    /// The transactions that clients sent, with their resends.
    pub submitted_txs: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Prediction {
    #[serde(flatten)]
    pub report: Report,
    /// From the end of the warm-up to the end of the load.
    pub usage: Usage,
    pub usage_per_second: Vec<Usage>,
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut total = Self::default();
        for part in parts {
            total.validator_seconds += part.validator_seconds;
            total.max_machine_cores = total.max_machine_cores.max(part.max_machine_cores);
            total.repaired_txs += part.repaired_txs;
            total.submitted_txs += part.submitted_txs;
            let sums = [&mut total.cpu_seconds, &mut total.sent_frames, &mut total.sent_bytes];
            for (sums, values) in sums.into_iter().zip([part.cpu_seconds, part.sent_frames, part.sent_bytes])
            {
                values.into_iter().for_each(|(name, value)| *sums.entry(name).or_default() += value);
            }
        }
        total
    }
}

impl Usage {
    /// Returns the sum of `values` per validator and second.
    pub fn compute_rate<'a>(&self, values: impl IntoIterator<Item = &'a f64>) -> f64 {
        values.into_iter().sum::<f64>() / self.validator_seconds.max(1.0)
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "\n{:<38}{:>9}{:>9}", "Sent per validator and second", "frames", "kB")?;
        let total = (
            "total",
            self.compute_rate(self.sent_frames.values()),
            self.compute_rate(self.sent_bytes.values()),
        );
        let kinds = self.sent_frames.iter().map(|(kind, count)| {
            (kind.as_str(), self.compute_rate([count]), self.compute_rate(self.sent_bytes.get(kind)))
        });
        for (kind, frame_rate, byte_rate) in kinds.chain([total]) {
            writeln!(formatter, "  {kind:<36}{frame_rate:>9.1}{:>9.0}", byte_rate / 1e3)?;
        }
        writeln!(formatter, "\nCores per machine")?;
        let threads =
            self.cpu_seconds.iter().map(|(thread, seconds)| (thread.as_str(), self.compute_rate([seconds])));
        let totals = [
            ("total", self.compute_rate(self.cpu_seconds.values())),
            ("busiest machine and second", self.max_machine_cores),
        ];
        threads
            .chain(totals)
            .try_for_each(|(thread, cores)| writeln!(formatter, "  {thread:<36}{cores:>9.3}"))
    }
}

impl Prediction {
    pub(super) fn new(report: Report, usage_per_second: Vec<Usage>) -> Self {
        let seconds = usage_per_second.iter().take(report.duration_s.ceil() as usize);
        Self { usage: seconds.skip(report.warm_up_s as usize).cloned().sum(), report, usage_per_second }
    }

    fn write_seconds(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        const HEADINGS: [&str; 12] = [
            "second",
            "offered",
            "sends",
            "goodput",
            "refused",
            "unresolved",
            "p50",
            "p99",
            "gap p99",
            "repairs",
            "frames",
            "cores",
        ];
        writeln!(formatter, "\nBy second, with the latency (ms) of the transactions that were not refused")?;
        writeln!(formatter, "{}", HEADINGS.map(|heading| format!("{heading:>11}")).concat())?;
        let format_millis = |millis: Option<f64>| millis.map_or("-".into(), |millis| format!("{millis:.0}"));
        for (second, (figures, usage)) in
            self.report.per_second.iter().zip(&self.usage_per_second).enumerate()
        {
            let commits = self.report.nodes.commits_per_second.get(second);
            let cells = [
                second.to_string(),
                figures.counts.offered.to_string(),
                usage.submitted_txs.to_string(),
                self.report.measurements.goodput_per_second.get(second).unwrap_or(&0).to_string(),
                figures.counts.refused.to_string(),
                figures.unresolved.to_string(),
                format_millis(figures.accepted_latency_ms.p50),
                format_millis(figures.accepted_latency_ms.p99),
                format_millis(commits.and_then(|commits| commits.commit_gap_ms.p99)),
                usage.repaired_txs.to_string(),
                format!("{:.0}", usage.compute_rate(usage.sent_frames.values())),
                format!("{:.2}", usage.compute_rate(usage.cpu_seconds.values())),
            ];
            writeln!(formatter, "{}", cells.map(|cell| format!("{cell:>11}")).concat())?;
        }
        Ok(())
    }
}

impl fmt::Display for Prediction {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}\n{}", self.report, self.usage)?;
        self.write_seconds(formatter)?;
        let counters = self.report.nodes.counters.iter().filter(|(_, count)| **count > 0);
        let counters: Vec<_> = counters.map(|(name, count)| format!("{name} {count}")).collect();
        writeln!(formatter, "\nCounters: {}", counters.join(", "))
    }
}
