//! Decides when a confirmation is overdue.
//!
//! With a fixed timeout, a chain that has slowed past it gets every transaction several times, which
//! keeps it slow. The timeout therefore follows the median latency, which nodes that drop a minority
//! of the submissions cannot raise much.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// The scale of the configured timeout is a fixed-point number with this unit.
const UNIT_SCALE: u32 = 1024;
const MAX_SCALE: u32 = 8 * UNIT_SCALE;
/// One confirmation changes the timeout by this fraction.
const STEP_DIVISOR: u32 = 128;

pub(crate) struct ResendTimer {
    min_timeout: Duration,
    scale: AtomicU32,
}

impl ResendTimer {
    pub(crate) fn new(min_timeout: Duration) -> Self {
        Self { min_timeout, scale: UNIT_SCALE.into() }
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        self.min_timeout * self.scale.load(Ordering::Relaxed) / UNIT_SCALE
    }

    /// Whether most confirmations take much longer than usual.
    pub(crate) fn is_chain_slow(&self) -> bool {
        self.scale.load(Ordering::Relaxed) > 2 * UNIT_SCALE
    }

    /// Moves the timeout toward 1.5 times the median `latency`, which counts from the first send.
    pub(crate) fn record_latency(&self, latency: Duration) {
        let scale = self.scale.load(Ordering::Relaxed);
        let step = scale / STEP_DIVISOR;
        let scale = if latency * 3 / 2 > self.get_timeout() { scale + step } else { scale - step };
        self.scale.store(scale.clamp(UNIT_SCALE, MAX_SCALE), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_the_median_within_its_limits() {
        let timer = ResendTimer::new(Duration::from_secs(1));
        for (latencies_ms, expected_ms) in [
            ([400, 400, 9_000], 1_000..1_020),
            ([400, 2_000, 9_000], 2_900..3_100),
            ([9_000; 3], 8_000..8_001),
            ([400; 3], 1_000..1_001),
        ] {
            latencies_ms
                .iter()
                .cycle()
                .take(3_000)
                .for_each(|ms| timer.record_latency(Duration::from_millis(*ms)));
            assert!(expected_ms.contains(&timer.get_timeout().as_millis()), "{:?}", timer.get_timeout());
        }
    }
}
