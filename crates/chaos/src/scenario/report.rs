//! The report of a scenario: the load report, the evidence of the fault, and the expectations.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use jonquil_workload::{Report, Violation, ViolationKind};
use serde::Serialize;

use super::Scenario;

/// A measured value with an upper limit.
#[derive(Clone, Debug, Serialize)]
pub struct Expectation {
    pub name: String,
    pub value: f64,
    pub limit: f64,
    /// A slow or busy machine can exceed the limit without a defect.
    pub depends_on_speed: bool,
}

/// What a script has measured and found.
#[derive(Debug, Default, Serialize)]
pub struct Findings {
    /// Counts that show that the fault happened. Each must be above zero.
    pub fault_evidence: BTreeMap<&'static str, u64>,
    pub expectations: Vec<Expectation>,
    #[serde(skip)]
    violations: Vec<Violation>,
}

#[derive(Debug, Serialize)]
pub struct ScenarioReport {
    pub scenario: Scenario,
    /// The count of the script's main piece of evidence.
    pub faults_injected: u64,
    #[serde(flatten)]
    pub findings: Findings,
    /// What the history check compared.
    pub checked: Vec<String>,
    pub unchecked: Vec<String>,
    /// Its `violations` are those of the load, the script and the history check.
    #[serde(flatten)]
    pub load: Report,
}

impl Expectation {
    fn is_met(&self) -> bool {
        self.value <= self.limit
    }
}

impl Findings {
    pub fn add_violation(&mut self, kind: ViolationKind, detail: String) {
        self.violations.push(Violation { kind, detail });
    }

    pub fn add_evidence(&mut self, name: &'static str, count: u64) {
        *self.fault_evidence.entry(name).or_default() += count;
    }

    /// Records a limit that holds on any machine.
    pub fn require_at_most(&mut self, name: impl Into<String>, value: u64, limit: u64) {
        let (value, limit) = (value as f64, limit as f64);
        self.expectations.push(Expectation { name: name.into(), value, limit, depends_on_speed: false });
    }

    /// Records a limit that depends on the speed of the machine.
    pub fn expect_at_most(&mut self, name: impl Into<String>, value: f64, limit: f64) {
        self.expectations.push(Expectation { name: name.into(), value, limit, depends_on_speed: true });
    }

    pub fn expect_within(&mut self, name: &str, duration: Duration, limit: Duration) {
        self.expect_at_most(format!("{name}_ms"), duration.as_millis() as f64, limit.as_millis() as f64);
    }

    /// Returns the recorded violations, and one for each missing piece of evidence and exceeded limit.
    pub fn list_violations(&self, ignore_speed: bool) -> Vec<Violation> {
        let mut violations = self.violations.clone();
        for (name, _) in self.fault_evidence.iter().filter(|(_, count)| **count == 0) {
            violations
                .push(Violation { kind: ViolationKind::FaultNotInjected, detail: format!("{name} is 0") });
        }
        for Expectation { name, value, limit, depends_on_speed } in
            self.expectations.iter().filter(|it| !it.is_met())
        {
            let kind = match depends_on_speed {
                true if ignore_speed => continue,
                true => ViolationKind::SpeedLimitExceeded,
                false => ViolationKind::LimitExceeded,
            };
            violations
                .push(Violation { kind, detail: format!("{name} is {value}, expected at most {limit}") });
        }
        violations
    }
}

impl ScenarioReport {
    pub fn write_file(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_string_pretty(self)? + "\n")
            .with_context(|| format!("cannot write report {}", path.display()))
    }
}

impl fmt::Display for ScenarioReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Scenario {}: {} faults injected", self.scenario, self.faults_injected)?;
        for (name, count) in &self.findings.fault_evidence {
            writeln!(formatter, "  {name}: {count}")?;
        }
        writeln!(formatter, "Expectations:")?;
        for expectation @ Expectation { name, value, limit, .. } in &self.findings.expectations {
            let verdict = if expectation.is_met() { "" } else { ", EXCEEDED" };
            writeln!(formatter, "  {name}: {value} (limit {limit}{verdict})")?;
        }
        for (title, lines) in [("Checked", &self.checked), ("Not checked", &self.unchecked)] {
            writeln!(formatter, "{title}:")?;
            lines.iter().try_for_each(|line| writeln!(formatter, "  {line}"))?;
        }
        write!(formatter, "\n{}", self.load)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignore_speed_waives_only_the_speed_limits() {
        let mut findings = Findings::default();
        findings.add_evidence("present", 1);
        findings.add_evidence("absent", 0);
        findings.require_at_most("met", 1, 1);
        findings.require_at_most("exceeded", 2, 1);
        findings.expect_within("slow", Duration::from_secs(2), Duration::from_secs(1));
        let list_kinds = |ignore_speed| {
            Vec::from_iter(findings.list_violations(ignore_speed).into_iter().map(|it| it.kind))
        };
        let always_enforced = [ViolationKind::FaultNotInjected, ViolationKind::LimitExceeded];
        assert_eq!(list_kinds(true), always_enforced);
        assert_eq!(list_kinds(false), [&always_enforced[..], &[ViolationKind::SpeedLimitExceeded]].concat());
    }
}
