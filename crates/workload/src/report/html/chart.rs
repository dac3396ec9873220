//! Line charts of one value per second. The plot is a stretched SVG and the labels are HTML, so that text
//! keeps its size at any page width.

use maud::{Markup, html};

use super::format_number;

/// A longer run is drawn with the highest value of each group of seconds.
const MAX_POINT_COUNT: usize = 600;
const MAX_TICK_INTERVAL_COUNT: f64 = 5.0;
const COLOR_COUNT: usize = 6;

/// One value per second: `None` has no sample, and infinity marks the second with a band.
pub struct Series {
    pub label: String,
    pub values: Vec<Option<f64>>,
}

/// A linear axis from 0.
pub struct Axis {
    tick_interval: f64,
    end: f64,
}

impl Axis {
    /// Ends at the first tick that is at least `maximum`.
    pub fn new(maximum: f64) -> Self {
        let min_interval = (maximum / MAX_TICK_INTERVAL_COUNT).max(1.0);
        let magnitude = 10f64.powf(min_interval.log10().floor());
        let intervals = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
        let tick_interval = intervals.into_iter().find(|it| *it >= min_interval).unwrap_or(10.0 * magnitude);
        Self { tick_interval, end: (maximum / tick_interval).ceil().max(1.0) * tick_interval }
    }

    pub fn convert_to_percent(&self, value: f64) -> f64 {
        (10_000.0 * value / self.end).round().clamp(0.0, 10_000.0) / 100.0
    }

    fn iter_ticks(&self) -> impl Iterator<Item = f64> {
        (0..=(self.end / self.tick_interval) as u32).map(|index| f64::from(index) * self.tick_interval)
    }

    /// `edge` is the CSS property that positions a label: `left` or `bottom`.
    pub fn render_labels(&self, edge: &str, suffix: &str) -> Markup {
        html! {
            div class={ "ticks " (edge) } {
                @for tick in self.iter_ticks() {
                    span style={ (edge) ":" (self.convert_to_percent(tick)) "%" } { (format_number(tick)) (suffix) }
                }
            }
        }
    }
}

pub fn get_color_class(index: usize) -> String {
    format!("color-{}", index % COLOR_COUNT)
}

pub fn render_legend<'a>(labels: impl Iterator<Item = &'a str>) -> Markup {
    html! { @for (index, label) in labels.enumerate() { span { i class=(get_color_class(index)) {} (label) } } }
}

/// The time axis, which all charts of a report share.
pub struct ChartLayout {
    axis: Axis,
    seconds_per_point: usize,
    warm_up_s: u64,
}

impl ChartLayout {
    pub fn new(second_count: usize, warm_up_s: u64) -> Self {
        let end = second_count.max(1) as f64;
        let seconds_per_point = second_count.div_ceil(MAX_POINT_COUNT).max(1);
        Self { axis: Axis { end, ..Axis::new(end) }, seconds_per_point, warm_up_s }
    }

    fn convert_point_index(&self, point_index: f64) -> f64 {
        self.axis.convert_to_percent(point_index * self.seconds_per_point as f64)
    }

    fn reduce_values(&self, values: &[Option<f64>]) -> Vec<Option<f64>> {
        let find_maximum = |group: &[Option<f64>]| group.iter().flatten().copied().reduce(f64::max);
        values.chunks(self.seconds_per_point).map(find_maximum).collect()
    }

    /// The line is broken at each point without a finite value. `h0` makes a lone point visible.
    fn build_path(&self, points: &[Option<f64>], value_axis: &Axis) -> String {
        let get_finite_value = |index: usize| points[index].filter(|value| value.is_finite());
        let build_command = |index: usize| {
            let y = 100.0 - value_axis.convert_to_percent(get_finite_value(index)?);
            let x = self.convert_point_index(index as f64 + 0.5);
            let is_connected = index.checked_sub(1).and_then(get_finite_value).is_some();
            Some(if is_connected { format!("L{x} {y:.2}") } else { format!("M{x} {y:.2}h0") })
        };
        (0..points.len()).filter_map(build_command).collect()
    }

    /// The area of one point, whose tooltip lists every series.
    fn render_column(&self, index: usize, lines: &[(&str, Vec<Option<f64>>)], unit: &str) -> Markup {
        let values: Vec<_> =
            lines.iter().filter_map(|(label, points)| Some((label, (*points.get(index)?)?))).collect();
        let [left, right] = [index, index + 1].map(|edge| self.convert_point_index(edge as f64));
        html! {
            rect.column.infinite[values.iter().any(|(_, value)| value.is_infinite())]
                x=(left) width=(format!("{:.2}", right - left)) height="100" {
                title {
                    "second " (index * self.seconds_per_point)
                    @for (label, value) in values { "\n" (label) ": " (format_number(value)) " " (unit) }
                }
            }
        }
    }

    /// `band_label` says what an infinite value means.
    pub fn render_chart(&self, title: &str, unit: &str, band_label: &str, series: &[Series]) -> Markup {
        let lines: Vec<_> =
            series.iter().map(|it| (it.label.as_str(), self.reduce_values(&it.values))).collect();
        let values = || lines.iter().flat_map(|(_, points)| points.iter().flatten().copied());
        let value_axis = Axis::new(values().filter(|value| value.is_finite()).fold(0.0, f64::max));
        let point_count = lines.iter().map(|(_, points)| points.len()).max().unwrap_or(0);
        html! {
            figure {
                figcaption { (title) " (" (unit) ")" }
                div.legend {
                    (render_legend(lines.iter().map(|(label, _)| *label)))
                    @if self.warm_up_s > 0 { span { i.warm-up {} "warm-up" } }
                    @if values().any(f64::is_infinite) { span { i.infinite {} (band_label) } }
                }
                div.plot {
                    (value_axis.render_labels("bottom", ""))
                    svg viewBox="0 0 100 100" preserveAspectRatio="none" role="img" aria-label=(title) {
                        rect.warm-up width=(self.axis.convert_to_percent(self.warm_up_s as f64)) height="100" {}
                        @for tick in value_axis.iter_ticks() {
                            path.grid d={ "M0 " (100.0 - value_axis.convert_to_percent(tick)) "H100" } {}
                        }
                        @for (index, (_, points)) in lines.iter().enumerate() {
                            path class=(get_color_class(index)) d=(self.build_path(points, &value_axis)) {}
                        }
                        @for index in 0..point_count { (self.render_column(index, &lines, unit)) }
                    }
                    span {}
                    (self.axis.render_labels("left", " s"))
                }
            }
        }
    }
}
