//! Detects that the active endpoint of a busy route trails another node, long before it looks faulty.

use std::time::Duration;

use jonquil_types::{Height, MonotonicTime};

use super::TICK_INTERVAL;
use super::health::Health;

/// An endpoint lags if it lacks a height for this long after another endpoint showed it.
const MAX_LAG: Duration = Duration::from_millis(125);
/// The delay that starts a comparison with the standby, and the interval between its probes.
pub(super) const COMPARISON_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct LagDetector {
    /// The height of the active endpoint at the previous tick.
    height: Height,
    /// How far that height has fallen behind one block per interval since the last comparison.
    drift: Duration,
    missing_height: Option<(Height, MonotonicTime)>,
    /// For how long `missing_height` has been missing. It counts ticks, so that a pause of the client adds only one.
    lag: Duration,
}

impl LagDetector {
    /// Takes the `height` of the active endpoint, and returns whether to probe the standby.
    pub fn handle_tick(
        &mut self,
        height: Height,
        missing_height: Option<(Height, MonotonicTime)>,
        block_interval: Duration,
        now: MonotonicTime,
    ) -> bool {
        let block_count = u32::try_from(height.0.saturating_sub(self.height.0)).unwrap_or(u32::MAX);
        let drift = (self.drift + TICK_INTERVAL).saturating_sub(block_interval.saturating_mul(block_count));
        let has_drifted = drift >= block_interval + COMPARISON_INTERVAL;
        self.lag = match missing_height {
            Some(_) if missing_height == self.missing_height => self.lag + TICK_INTERVAL,
            Some((_, shown_at)) => (now - shown_at).min(COMPARISON_INTERVAL),
            None => Duration::ZERO,
        };
        self.drift = if has_drifted { Duration::ZERO } else { drift };
        (self.height, self.missing_height) = (height, missing_height);
        has_drifted || self.needs_probes()
    }

    pub fn needs_probes(&self) -> bool {
        (COMPARISON_INTERVAL..=MAX_LAG * 2).contains(&self.lag)
    }

    /// A block without a confirmation for this client shows no height, so only a probe of `active` proves a lag.
    pub fn is_lagging(&self, active: &Health, successor: &Health, now: MonotonicTime) -> bool {
        let Some((_, shown_at)) = self.missing_height.filter(|_| self.lag >= MAX_LAG) else { return false };
        let round_trip = successor.answered_probe.map_or(MAX_LAG, |probe| probe.answered_at - probe.sent_at);
        active.answered_probe.is_some_and(|probe| probe.sent_at >= shown_at + COMPARISON_INTERVAL * 2)
            || active.get_probe_duration(now) >= round_trip + COMPARISON_INTERVAL
    }
}
