//! The block timeline: one bar per block, with one segment per stage.

use maud::{Markup, html};

use super::chart::{Axis, get_color_class, render_legend};
use super::format_number;
use crate::report::{NodeFigures, Percentiles};

/// The label of each drawn stage, and its name in the report.
const DRAWN_STAGES: [(&str, &str); 6] = [
    ("announce", "decoded"),
    ("reconstruct", "reconstructed"),
    ("prevote", "prevoted"),
    ("execute", "executed"),
    ("precommit", "precommitted"),
    ("commit", "committed"),
];

struct Bar {
    label: String,
    note: String,
    /// The index in [`DRAWN_STAGES`] and the time since the proposal, in order of time.
    stage_ends: Vec<(usize, f64)>,
}

impl Bar {
    fn new(label: String, note: String, find_time_ms: impl Fn(&str) -> Option<f64>) -> Self {
        let stages = DRAWN_STAGES.iter().enumerate();
        let mut stage_ends: Vec<_> =
            stages.filter_map(|(index, (_, name))| Some((index, find_time_ms(name)?))).collect();
        // Execution runs beside the prevote, so either can end first.
        stage_ends.sort_by(|left, right| left.1.total_cmp(&right.1));
        Self { label, note, stage_ends }
    }

    fn get_end(&self) -> f64 {
        self.stage_ends.last().map_or(0.0, |(_, time)| *time)
    }

    fn render_segments(&self, axis: &Axis) -> Markup {
        let starts = std::iter::once(0.0).chain(self.stage_ends.iter().map(|(_, time)| *time));
        html! {
            @for (start, (index, end)) in starts.zip(&self.stage_ends) {
                i class=(get_color_class(*index)) style={ "width:" (axis.convert_to_percent(end - start)) "%" }
                    title=(format!("{} at {end:.1} ms", DRAWN_STAGES[*index].0)) {}
            }
        }
    }
}

fn render_bars(title: &str, bars: &[Bar]) -> Markup {
    let axis = Axis::new(bars.iter().map(Bar::get_end).fold(0.0, f64::max));
    html! {
        figure {
            figcaption { (title) " (ms since the proposal)" }
            div.legend { (render_legend(DRAWN_STAGES.iter().map(|(label, _)| *label))) }
            div.bars {
                @for bar in bars {
                    span { (bar.label) }
                    div.bar { (bar.render_segments(&axis)) }
                    span.note { (bar.note) }
                }
                span {}
                (axis.render_labels("left"))
            }
        }
    }
}

pub fn render_timeline(nodes: &NodeFigures) -> Markup {
    let build_summary_bar = |label: &str, select: fn(&Percentiles) -> Option<f64>| {
        let total = select(&nodes.propose_to_commit_ms).map(|time| format!("{} ms", format_number(time)));
        Bar::new(label.into(), total.unwrap_or_default(), |name| {
            select(&nodes.stages.iter().find(|stage| stage.stage == name)?.since_proposal_ms)
        })
    };
    let summary_bars = [build_summary_bar("p50", |it| it.p50), build_summary_bar("p99", |it| it.p99)];
    let block_bars: Vec<Bar> = (nodes.blocks_around_longest_gap.iter())
        .map(|block| {
            let gap = block.commit_gap_ms.map(|gap| format!("gap {} ms", format_number(gap)));
            let round = (block.round.0 > 0).then(|| format!("round {}", block.round));
            let note = gap.into_iter().chain(round).collect::<Vec<_>>().join(", ");
            Bar::new(format!("#{}", block.height), note, |name| block.since_proposal_ms.get(name).copied())
        })
        .collect();
    html! {
        (render_bars("Each stage over all nodes and blocks", &summary_bars))
        @if !block_bars.is_empty() { (render_bars("Blocks around the longest gap, on the median node", &block_bars)) }
    }
}
