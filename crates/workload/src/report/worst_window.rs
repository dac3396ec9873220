//! The 10 s of one client region with the highest confirm p99.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::{Histogram, Measurements};

const WINDOW_SECOND_COUNT: usize = 10;

/// A range of scheduled send times, in whole seconds from the start of the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorstWindow {
    pub region: String,
    pub start_s: usize,
    pub end_s: usize,
    /// `None` is an infinite latency.
    pub p99_ms: Option<f64>,
}

impl WorstWindow {
    pub(super) fn new(measurements: &Measurements) -> Option<Self> {
        Self::find_from_second(measurements, measurements.run.warm_up_s as usize)
    }

    /// A window starts at every second from `first_second` on. If fewer than 10 s follow it, they are the only window.
    /// Returns `None` if no window has a transaction.
    pub fn find_from_second(measurements: &Measurements, first_second: usize) -> Option<Self> {
        let second_count = measurements.region_seconds.values().map(Vec::len).max()?;
        let last_start_s = second_count.saturating_sub(WINDOW_SECOND_COUNT).max(first_second);
        let windows = measurements.region_seconds.iter().flat_map(|(region, seconds)| {
            (first_second..=last_start_s).filter_map(move |start_s| {
                let mut sum = Histogram::default();
                let histograms = seconds.iter().skip(start_s).take(WINDOW_SECOND_COUNT);
                histograms.for_each(|histogram| sum.add_histogram(histogram));
                let percentiles = sum.compute_percentiles();
                (percentiles.count > 0).then(|| Self {
                    region: region.clone(),
                    start_s,
                    end_s: second_count.min(start_s + WINDOW_SECOND_COUNT),
                    p99_ms: percentiles.p99,
                })
            })
        });
        windows.reduce(|worst, window| if window.get_p99_ms() > worst.get_p99_ms() { window } else { worst })
    }

    pub fn get_p99_ms(&self) -> f64 {
        self.p99_ms.unwrap_or(f64::INFINITY)
    }
}

impl fmt::Display for WorstWindow {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { region, start_s, end_s, .. } = self;
        let (p99_ms, region) = (self.get_p99_ms(), region.escape_debug());
        writeln!(
            formatter,
            "Worst window: confirm p99 {p99_ms:.1} ms in {region}, from {start_s} s to {end_s} s"
        )
    }
}
