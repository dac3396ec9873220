//! The round trip, the congestion window and the pacing of one link (RFC 8085).
//!
//! The window starts open and survives idle periods, because the traffic is short bursts whose mean rate the admission
//! credit limits. Random loss does not reduce it. Loss at a standing queue does, and so does heavy loss.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use jonquil_types::TokenBucket;

use super::packet::MAX_PACKET_BYTES;

/// A receiver acknowledges this long after the first unacknowledged packet.
pub(super) const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(20);
/// Covers the scheduling of both threads, and an acknowledgement that waits for the pacer.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(30);
pub(super) const MAX_WINDOW_BYTES: usize = 1 << 20;
const MIN_WINDOW_BYTES: usize = 4 * MAX_PACKET_BYTES;
/// Per round trip without congestion, the window grows by the inverse of this share, and by `MIN_WINDOW_BYTES` at least.
const WINDOW_INCREASE_DIVISOR: usize = 8;
/// The factor per round trip with congestion, which is that of CUBIC.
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
/// A delay that outlasts two such periods, and the smaller windows in them, is that of a longer route and no queue.
const MIN_ROUND_TRIP_PERIOD: Duration = Duration::from_secs(2);
const BURST_LENGTH_PERIOD: Duration = Duration::from_secs(60);
/// A round trip is late if it exceeds that of TCP by the inverse of this share, and by `MAX_EXTRA_DELAY` more.
const EXTRA_DELAY_DIVISOR: u32 = 4;
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(50);

/// The maximum of the samples in the current period and the previous one. Only a sample ends a period.
struct RecentMaximum<T> {
    /// The current period is first.
    maxima: [Option<T>; 2],
    period: Duration,
    period_started_at: Instant,
}

impl<T: Copy + Ord> RecentMaximum<T> {
    fn new(period: Duration, now: Instant) -> Self {
        Self { maxima: [None; 2], period, period_started_at: now }
    }

    fn record_sample(&mut self, sample: T, now: Instant) {
        if now - self.period_started_at >= self.period {
            (self.maxima, self.period_started_at) = ([None, self.maxima[0]], now);
        }
        self.maxima[0] = self.maxima[0].max(Some(sample));
    }

    fn get_maximum(&self) -> Option<T> {
        self.maxima[0].max(self.maxima[1])
    }
}

pub(super) struct CongestionController {
    /// The smoothed value and its mean deviation (RFC 6298).
    round_trip: Option<(Duration, Duration)>,
    recent_round_trips: [Duration; RECENT_SAMPLE_COUNT],
    min_round_trip: RecentMaximum<Reverse<Duration>>,
    max_timely_round_trip: Duration,
    burst_length: RecentMaximum<usize>,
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
            min_round_trip: RecentMaximum::new(MIN_ROUND_TRIP_PERIOD, now),
            max_timely_round_trip: Duration::MAX,
            burst_length: RecentMaximum::new(BURST_LENGTH_PERIOD, now),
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
        self.burst_length.get_maximum().unwrap_or(0)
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

    pub(super) fn set_tcp_round_trip(&mut self, round_trip: Duration) {
        self.max_timely_round_trip = round_trip + round_trip / EXTRA_DELAY_DIVISOR + MAX_EXTRA_DELAY;
    }

    /// Returns whether `sample` is timely. A late one does not lengthen the timeout.
    pub(super) fn record_round_trip(&mut self, sample: Duration, now: Instant) -> bool {
        self.recent_round_trips.rotate_right(1);
        self.recent_round_trips[0] = sample;
        self.min_round_trip.record_sample(Reverse(sample), now);
        let is_timely = sample <= self.max_timely_round_trip;
        if is_timely {
            let (smoothed, deviation) = self.round_trip.unwrap_or((sample, sample / 8));
            self.round_trip =
                Some(((7 * smoothed + sample) / 8, (3 * deviation + smoothed.abs_diff(sample)) / 4));
        }
        is_timely
    }

    /// Loss at a standing queue is that of a full link, which more parity would only fill further.
    pub(super) fn record_burst(&mut self, burst_length: usize, now: Instant) {
        if burst_length > 0 && self.has_standing_queue() {
            self.burst_length = RecentMaximum::new(BURST_LENGTH_PERIOD, now);
        } else {
            self.burst_length.record_sample(burst_length, now);
        }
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
            let increase_bytes = (self.window_bytes / WINDOW_INCREASE_DIVISOR).max(MIN_WINDOW_BYTES);
            self.window_bytes = (self.window_bytes + increase_bytes).min(MAX_WINDOW_BYTES);
            self.window_changed_at = now;
        }
    }

    pub(super) fn reduce_window(&mut self, now: Instant) {
        self.window_bytes =
            ((self.window_bytes as f64 * WINDOW_DECREASE_FACTOR) as usize).max(MIN_WINDOW_BYTES);
        (self.window_changed_at, self.window_reduced_at) = (now, now);
    }

    fn has_standing_queue(&self) -> bool {
        let Some(Reverse(min_round_trip)) = self.min_round_trip.get_maximum() else { return false };
        self.recent_round_trips
            .iter()
            .all(|sample| sample.saturating_sub(min_round_trip) > STANDING_QUEUE_DELAY)
    }
}
