//! The block timeline: when each stage of a block finished, in milliseconds since its proposal.

use maud::{Markup, html};

use super::chart::{Axis, get_color_class, render_legend};
use super::format_number;
use crate::report::{BlockFigures, NodeFigures, StageFigures};

/// The label of each drawn stage, and its name in the report.
const DRAWN_STAGES: [(&str, &str); 6] = [
    ("announce", "decoded"),
    ("reconstruct", "reconstructed"),
    ("prevote", "prevoted"),
    ("execute", "executed"),
    ("precommit", "precommitted"),
    ("commit", "committed"),
];

fn format_width(axis: &Axis, length_ms: f64) -> String {
    format!("width:{}%", axis.convert_to_percent(length_ms))
}

/// One row per stage. Percentiles of different stages come from different samples, so they are not stacked.
fn render_stages(stages: &[StageFigures]) -> Markup {
    let build_row = |(index, (label, name)): (usize, (&'static str, &str))| {
        let times = stages.iter().find(|stage| stage.stage == name)?.since_proposal_ms;
        Some((get_color_class(index), label, times.p50?, times.p99?))
    };
    let rows: Vec<_> = DRAWN_STAGES.into_iter().enumerate().filter_map(build_row).collect();
    let axis = Axis::new(rows.iter().map(|(.., p99)| *p99).fold(0.0, f64::max));
    html! {
        figure {
            figcaption { "End of each stage, p50 / p99 (ms since the proposal)" }
            p.note { "Over all nodes and blocks. A proposer has no announce stage." }
            div.bars {
                @for (color, label, p50, p99) in rows {
                    span { (label) }
                    div class={ "bar " (color) } {
                        i style=(format_width(&axis, p50)) {}
                        i.tail style=(format_width(&axis, p99 - p50)) {}
                    }
                    span.note { (format_number(p50)) " / " (format_number(p99)) }
                }
                span {}
                (axis.render_labels("left", ""))
            }
        }
    }
}

fn render_segments(block: &BlockFigures, axis: &Axis) -> Markup {
    let find_end =
        |(index, (_, name)): (usize, (&str, &str))| Some((index, *block.since_proposal_ms.get(name)?));
    let mut ends: Vec<_> = DRAWN_STAGES.into_iter().enumerate().filter_map(find_end).collect();
    // Execution runs beside the prevote, so either can end first.
    ends.sort_by(|left, right| left.1.total_cmp(&right.1));
    let starts = std::iter::once(0.0).chain(ends.iter().map(|(_, end)| *end));
    html! {
        @for (start, (index, end)) in starts.zip(&ends) {
            i class=(get_color_class(*index)) style=(format_width(axis, end - start))
                title=(format!("{} at {end:.1} ms", DRAWN_STAGES[*index].0)) {}
        }
    }
}

fn render_blocks(blocks: &[BlockFigures]) -> Markup {
    let times = blocks.iter().flat_map(|block| block.since_proposal_ms.values().copied());
    let axis = Axis::new(times.fold(0.0, f64::max));
    html! {
        figure {
            figcaption { "Blocks around the longest gap (ms since the proposal)" }
            p.note { "Each on the node with the median commit time. A segment ends when its stage has finished." }
            div.legend { (render_legend(DRAWN_STAGES.iter().map(|(label, _)| *label))) }
            div.bars {
                @for block in blocks {
                    span title={ "proposer " (block.proposer) } { "#" (block.height) }
                    div.bar { (render_segments(block, &axis)) }
                    span.note {
                        @if let Some(gap) = block.commit_gap_ms { "gap " (format_number(gap)) " ms" }
                        @if block.round.0 > 0 { " round\u{a0}" (block.round) }
                    }
                }
                span {}
                (axis.render_labels("left", ""))
            }
        }
    }
}

pub fn render_timeline(nodes: &NodeFigures) -> Markup {
    let blocks = &nodes.blocks_around_longest_gap;
    html! {
        (render_stages(&nodes.stages))
        @if !blocks.is_empty() { (render_blocks(blocks)) }
    }
}
