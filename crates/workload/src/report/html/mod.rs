//! The HTML form of a report: one file with no script and no external resource. `maud` escapes all text.

mod chart;
mod timeline;

use indicatif::HumanCount;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use self::chart::{ChartLayout, Series};
use super::{Counts, Percentiles, Report, compute_ratio};

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";
const UNCONFIRMED_LABEL: &str = "1% or more not confirmed";
const NO_COMMIT_LABEL: &str = "no commit";

fn format_number(value: f64) -> String {
    if value.is_finite() { HumanCount(value.round() as u64).to_string() } else { "∞".into() }
}

/// Returns `value`, one of `percentiles`, as infinity if it is absent although there are samples.
fn resolve_percentile(percentiles: &Percentiles, value: Option<f64>) -> Option<f64> {
    (percentiles.count > 0).then(|| value.unwrap_or(f64::INFINITY))
}

fn format_percentile(percentiles: &Percentiles, value: Option<f64>) -> String {
    resolve_percentile(percentiles, value).map_or("–".into(), format_number)
}

fn build_series(label: &str, seconds: &[Percentiles], select: fn(&Percentiles) -> Option<f64>) -> Series {
    let values = seconds.iter().map(|second| resolve_percentile(second, select(second))).collect();
    Series { label: label.into(), values }
}

fn build_latency_series(seconds: impl Iterator<Item = Percentiles>) -> [Series; 2] {
    let seconds: Vec<_> = seconds.collect();
    [build_series("p50", &seconds, |it| it.p50), build_series("p99", &seconds, |it| it.p99)]
}

impl Report {
    pub fn render_html(&self) -> String {
        let layout = ChartLayout::new(self.per_second.len(), self.warm_up_s);
        let title = format!(
            "Jonquil load report: {}\u{a0}validators, {:.0}\u{a0}s",
            self.validators, self.duration_s
        );
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    meta http-equiv="Content-Security-Policy" content=(CONTENT_SECURITY_POLICY);
                    title { (title) }
                    style { (PreEscaped(include_str!("style.css"))) }
                }
                body {
                    h1 { (title) }
                    (self.render_problems())
                    (self.render_headline())
                    h2 { "Clients" }
                    p.note { "By the second of the scheduled send. Every confirmation is verified." }
                    section { (self.render_client_charts(&layout)) }
                    (self.render_region_table())
                    (self.render_node_sections(&layout))
                    h2 { "All figures" }
                    pre { (self) }
                    p.note { "Chain " (self.measurements.run.chain_id) ". " (self.measurements.run.workload) }
                }
            }
        };
        page.into_string()
    }

    fn render_problems(&self) -> Markup {
        html! {
            @for violation in &self.violations {
                p.problem.violation { b { "Violation: " } (format!("{:?}: {}", violation.kind, violation.detail)) }
            }
            @for warning in &self.warnings { p.problem { b { "Warning: " } (warning) } }
        }
    }

    fn render_headline(&self) -> Markup {
        let (latency, gap) = (&self.total.confirm_latency_ms, &self.nodes.commit_gap_ms);
        let tiles = [
            ("Confirmed", format_number(self.confirmed_per_s), "tx/s"),
            ("Of the offered", format_confirmed_percent(&self.total.counts), "%"),
            ("Confirm p50", format_percentile(latency, latency.p50), "ms"),
            ("Confirm p99", format_percentile(latency, latency.p99), "ms"),
            ("Commit gap p99", format_percentile(gap, gap.p99), "ms"),
            ("Longest gap", format_percentile(gap, gap.max), "ms"),
        ];
        html! { dl { @for (label, value, unit) in tiles { div { dt { (label) } dd { (value) " " small { (unit) } } } } } }
    }

    fn render_client_charts(&self, layout: &ChartLayout) -> Markup {
        let latencies = build_latency_series(self.per_second.iter().map(|second| second.confirm_latency_ms));
        let regions: Vec<Series> = (self.measurements.region_seconds.iter())
            .map(|(region, seconds)| {
                let seconds: Vec<_> = seconds.iter().map(|second| second.compute_percentiles()).collect();
                build_series(region, &seconds, |it| it.p99)
            })
            .collect();
        let count_outcomes = |label: &str, get_count: fn(&Counts) -> u64| Series {
            label: label.into(),
            values: self.per_second.iter().map(|second| Some(get_count(&second.counts) as f64)).collect(),
        };
        let mut outcomes = vec![
            count_outcomes("confirmed", |counts| counts.confirmed),
            count_outcomes("refused", |counts| counts.refused),
            count_outcomes("expired or unresolved", |counts| counts.expired + counts.count_unresolved()),
        ];
        outcomes.retain(|series| series.values.iter().any(|count| *count > Some(0.0)));
        let reads = build_latency_series(self.per_second.iter().map(|second| second.read_latency_ms));
        html! {
            (layout.render_chart("Submit to confirmation", "ms", UNCONFIRMED_LABEL, &latencies))
            (layout.render_chart("Submit to confirmation, p99 by region", "ms", UNCONFIRMED_LABEL, &regions))
            (layout.render_chart("Outcomes", "tx/s", "", &outcomes))
            @if self.total.counts.offered_reads > 0 { (layout.render_chart("Verified reads", "ms", "1% or more not answered", &reads)) }
        }
    }

    fn render_region_table(&self) -> Markup {
        html! {
            table {
                caption { "Submit to confirmation by region (ms)" }
                tr { @for heading in ["Region", "Confirmed", "p50", "p99", "max"] { th { (heading) } } }
                @for (region, figures) in &self.per_region {
                    @let latency = &figures.confirm_latency_ms;
                    tr {
                        td { (region) }
                        td { (format_confirmed_percent(&figures.counts)) "%" }
                        @for value in [latency.p50, latency.p99, latency.max] {
                            td { (format_percentile(latency, value)) }
                        }
                    }
                }
            }
        }
    }

    fn render_node_sections(&self, layout: &ChartLayout) -> Markup {
        let seconds = &self.nodes.commits_per_second;
        let gaps: Vec<_> = seconds.iter().map(|second| second.commit_gap_ms).collect();
        let mut gaps = [build_series("p50", &gaps, |it| it.p50), build_series("max", &gaps, |it| it.max)];
        let mut latencies = build_latency_series(seconds.iter().map(|second| second.propose_to_commit_ms));
        for value in gaps.iter_mut().chain(&mut latencies).flat_map(|series| &mut series.values) {
            value.get_or_insert(f64::INFINITY);
        }
        html! {
            h2 { "Commits" }
            @if self.nodes.observed_nodes == 0 {
                p.note { "This report polled no node. Merge it with the report of the first part." }
            } @else {
                p.note { "By the second of the commit, as the nodes report it." }
                section {
                    (layout.render_chart("Commit gap", "ms", NO_COMMIT_LABEL, &gaps))
                    (layout.render_chart("Propose to commit", "ms", NO_COMMIT_LABEL, &latencies))
                }
                h2 { "Block timeline" }
                (timeline::render_timeline(&self.nodes))
            }
        }
    }
}

/// Rounds down, so that 100.00 means every transaction.
fn format_confirmed_percent(counts: &Counts) -> String {
    format!("{:.2}", compute_ratio(10_000.0 * counts.confirmed as f64, counts.offered as f64).floor() / 100.0)
}
