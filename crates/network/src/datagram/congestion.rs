//! The round trip, the congestion window and the pacing of one link (RFC 8085).
//!
//! The window starts open and survives idle periods, because the traffic is short bursts whose mean rate the admission
//! credit limits. Random loss does not reduce it. Loss at a standing queue does, and so does heavy loss.

use std::time::{Duration, Instant};

use jonquil_types::TokenBucket;

use super::packet::MAX_PACKET_BYTES;

/// A receiver acknowledges this long after the first unacknowledged packet.
pub(super) const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(20);
/// Covers the scheduling of both threads, and an acknowledgement that waits for the pacer.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(30);
pub(super) const MAX_WINDOW_BYTES: usize = 1 << 20;
const MIN_WINDOW_BYTES: usize = 4 * MAX_PACKET_BYTES;
/// The increase per round trip without congestion, and the factor per round trip with it, which is that of CUBIC.
const WINDOW_INCREASE_BYTES: usize = 4 * MAX_PACKET_BYTES;
const WINDOW_DECREASE_FACTOR: f64 = 0.7;
/// The pacer spreads one window over this time, which is 420 Mbit/s at `MAX_WINDOW_BYTES`.
const PACING_INTERVAL: Duration = Duration::from_millis(20);
/// The resolution of the event loop's timer. The packets of this time leave together.
const PACING_QUANTUM: Duration = Duration::from_millis(1);
/// A queue is standing if `RECENT_SAMPLE_COUNT` consecutive round trips exceed the minimum by this much.
const STANDING_QUEUE_DELAY: Duration = Duration::from_millis(10);
const RECENT_SAMPLE_COUNT: usize = 4;
/// Reveals a policer or a shallow buffer, which add no delay. It is measured over `LOSS_SAMPLE_PACKETS` or more.
const HEAVY_LOSS_PERCENT: u64 = 12;
const LOSS_SAMPLE_PACKETS: u64 = 100;
/// The minimum round trip and the longest burst of loss are those of this period and the previous one.
const HISTORY_PERIOD: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct PeriodExtremes {
    min_round_trip: Duration,
    max_burst_length: usize,
}

const EMPTY_PERIOD: PeriodExtremes = PeriodExtremes { min_round_trip: Duration::MAX, max_burst_length: 0 };

pub(super) struct CongestionController {
    /// The smoothed value and its mean deviation (RFC 6298).
    round_trip: Option<(Duration, Duration)>,
    recent_round_trips: [Duration; RECENT_SAMPLE_COUNT],
    /// The current period is first.
    periods: [PeriodExtremes; 2],
    period_started_at: Instant,
    window_bytes: usize,
    window_changed_at: Instant,
    window_reduced_at: Instant,
    sample_packet_count: u64,
    sample_lost_count: u64,
    pacer: TokenBucket<Instant>,
}

impl CongestionController {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            round_trip: None,
            recent_round_trips: Default::default(),
            periods: [EMPTY_PERIOD; 2],
            period_started_at: now,
            window_bytes: MAX_WINDOW_BYTES,
            window_changed_at: now,
            window_reduced_at: now,
            sample_packet_count: 0,
            sample_lost_count: 0,
            pacer: TokenBucket::new(now),
        }
    }

    pub(super) fn get_round_trip(&self) -> Option<Duration> {
        Some(self.round_trip?.0)
    }

    /// Returns how long a packet may stay unacknowledged.
    pub(super) fn get_timeout(&self) -> Duration {
        let (smoothed, deviation) = self.round_trip.unwrap_or_default();
        smoothed + ACKNOWLEDGEMENT_DELAY + (4 * deviation).max(MIN_TIMEOUT_MARGIN)
    }

    /// Returns the most consecutive packets that were lost recently.
    pub(super) fn get_burst_length(&self) -> usize {
        self.periods[0].max_burst_length.max(self.periods[1].max_burst_length)
    }

    pub(super) fn allows_flight(&self, flight_bytes: usize, now: Instant) -> bool {
        flight_bytes <= self.window_bytes && self.pacer.get_debt(now) <= PACING_INTERVAL
    }

    /// Returns how many packets may leave together.
    pub(super) fn get_quantum_packets(&self) -> usize {
        let quantum_bytes = self.window_bytes as f64 * PACING_QUANTUM.div_duration_f64(PACING_INTERVAL);
        (quantum_bytes as usize).max(MIN_WINDOW_BYTES) / MAX_PACKET_BYTES
    }

    /// Returns when the next packets may leave. It never decreases as `now` advances.
    pub(super) fn get_send_time(&self, now: Instant) -> Instant {
        now + self.pacer.get_debt(now).saturating_sub(PACING_QUANTUM)
    }

    pub(super) fn record_sent_bytes(&mut self, byte_count: usize, now: Instant) {
        self.pacer.add_cost(PACING_INTERVAL.mul_f64(byte_count as f64 / self.window_bytes as f64), now);
    }

    pub(super) fn record_round_trip(&mut self, sample: Duration, now: Instant) {
        let (smoothed, deviation) = self.round_trip.unwrap_or((sample, sample / 8));
        self.round_trip =
            Some(((7 * smoothed + sample) / 8, (3 * deviation + smoothed.abs_diff(sample)) / 4));
        self.recent_round_trips.rotate_right(1);
        self.recent_round_trips[0] = sample;
        if now - self.period_started_at >= HISTORY_PERIOD {
            (self.periods, self.period_started_at) = ([EMPTY_PERIOD, self.periods[0]], now);
        }
        self.periods[0].min_round_trip = self.periods[0].min_round_trip.min(sample);
    }

    pub(super) fn record_burst(&mut self, burst_length: usize) {
        self.periods[0].max_burst_length = self.periods[0].max_burst_length.max(burst_length);
    }

    /// Takes the fate of `packet_count` further packets, of which the last was sent at `sent_at`.
    pub(super) fn record_delivery(
        &mut self,
        packet_count: u64,
        lost_count: u64,
        sent_at: Instant,
        now: Instant,
    ) {
        // These packets do not show the effect of the last reduction yet.
        if sent_at <= self.window_reduced_at {
            return;
        }
        self.sample_packet_count += packet_count;
        self.sample_lost_count += lost_count;
        let is_loss_heavy = 100 * self.sample_lost_count
            > HEAVY_LOSS_PERCENT * self.sample_packet_count.max(LOSS_SAMPLE_PACKETS);
        if is_loss_heavy || self.sample_packet_count >= LOSS_SAMPLE_PACKETS {
            (self.sample_packet_count, self.sample_lost_count) = (0, 0);
        }
        if is_loss_heavy || lost_count > 0 && self.has_standing_queue() {
            self.reduce_window(now);
        } else if now - self.window_changed_at >= self.get_timeout() && !self.has_standing_queue() {
            self.window_bytes = (self.window_bytes + WINDOW_INCREASE_BYTES).min(MAX_WINDOW_BYTES);
            self.window_changed_at = now;
        }
    }

    pub(super) fn reduce_window(&mut self, now: Instant) {
        self.window_bytes =
            ((self.window_bytes as f64 * WINDOW_DECREASE_FACTOR) as usize).max(MIN_WINDOW_BYTES);
        (self.window_changed_at, self.window_reduced_at) = (now, now);
    }

    fn has_standing_queue(&self) -> bool {
        let min_round_trip = self.periods[0].min_round_trip.min(self.periods[1].min_round_trip);
        self.recent_round_trips
            .iter()
            .all(|sample| sample.saturating_sub(min_round_trip) > STANDING_QUEUE_DELAY)
    }
}
