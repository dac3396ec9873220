//! Decides from acknowledgements whether datagrams get through in time in both directions, and when to probe.

use std::time::{Duration, Instant};

use jonquil_types::Backoff;

/// Keeps an idle link in the tables of firewalls and NATs, which commonly expire after 30 s.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const FALLBACK_PROBE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(4));
/// A fallback that starts this soon after the previous one has ended continues its backoff, because a path that is
/// too slow for the frames still answers the probes.
const STABLE_DURATION: Duration = Duration::from_secs(10);
/// A link falls back to TCP once it has been unanswered for this many timeouts, and for `MIN_FALLBACK_DELAY`.
const FALLBACK_TIMEOUT_COUNT: u32 = 4;
const MIN_FALLBACK_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum State {
    /// `unanswered_since` is set while a packet awaits its acknowledgement.
    Reachable { unanswered_since: Option<Instant> },
    /// No acknowledgement has arrived for one timeout. Frames take both paths.
    Suspect { unanswered_since: Instant },
    /// Frames take TCP, until a full-size probe that was sent at `since` or later is acknowledged.
    Unreachable { since: Instant, next_probe_at: Instant },
}

/// A frame that has timed out. No frame with packets of at least its size has been acknowledged since.
#[derive(Clone, Copy)]
struct LostFrame {
    lost_at: Instant,
    packet_bytes: usize,
    /// The largest packet of the frames that have been acknowledged since.
    max_delivered_packet_bytes: usize,
}

pub(super) struct Reachability {
    state: State,
    /// The acknowledgements of small packets hide a path that drops only large ones.
    lost_frame: Option<LostFrame>,
    /// The send time of the last packet with a timestamp.
    last_sent_at: Instant,
    probe_backoff: Backoff,
    /// When the last fallback ended.
    recovered_at: Instant,
}

fn compute_fallback_delay(timeout: Duration) -> Duration {
    (FALLBACK_TIMEOUT_COUNT * timeout).max(MIN_FALLBACK_DELAY)
}

impl Reachability {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            state: State::Unreachable { since: now, next_probe_at: now },
            lost_frame: None,
            last_sent_at: now,
            probe_backoff: FALLBACK_PROBE_BACKOFF,
            recovered_at: now,
        }
    }

    pub(super) fn is_reachable(&self) -> bool {
        matches!(self.state, State::Reachable { .. })
    }

    pub(super) fn is_unreachable(&self) -> bool {
        matches!(self.state, State::Unreachable { .. })
    }

    pub(super) fn get_last_send_time(&self) -> Instant {
        self.last_sent_at
    }

    pub(super) fn record_sent_packet(&mut self, sent_at: Instant) {
        self.last_sent_at = sent_at;
        match &mut self.state {
            State::Reachable { unanswered_since } => _ = unanswered_since.get_or_insert(sent_at),
            State::Suspect { .. } => {}
            State::Unreachable { next_probe_at, .. } => {
                *next_probe_at = sent_at + self.probe_backoff.record_failure()
            }
        }
    }

    pub(super) fn record_acknowledgement(&mut self, sent_at: Instant, now: Instant) {
        match self.state {
            State::Unreachable { since, .. } if sent_at < since => return,
            State::Unreachable { .. } => self.recovered_at = now,
            State::Reachable { .. } | State::Suspect { .. } => {}
        }
        self.state = State::Reachable { unanswered_since: (sent_at < self.last_sent_at).then_some(now) };
    }

    /// The frame was acknowledged before it was sent over TCP.
    pub(super) fn record_delivered_frame(&mut self, packet_bytes: usize) {
        self.lost_frame.take_if(|lost| {
            lost.max_delivered_packet_bytes = lost.max_delivered_packet_bytes.max(packet_bytes);
            packet_bytes >= lost.packet_bytes
        });
    }

    /// Falls back if only smaller packets have arrived for the fallback delay. If that was chance, the first probe
    /// ends the fallback.
    pub(super) fn record_lost_frame(&mut self, packet_bytes: usize, timeout: Duration, now: Instant) {
        if self.is_unreachable() {
            return;
        }
        let first = LostFrame { lost_at: now, packet_bytes, max_delivered_packet_bytes: 0 };
        let LostFrame { lost_at, max_delivered_packet_bytes, .. } = *self.lost_frame.get_or_insert(first);
        if packet_bytes > max_delivered_packet_bytes && now >= lost_at + compute_fallback_delay(timeout) {
            self.start_fallback(now);
        }
    }

    fn start_fallback(&mut self, now: Instant) {
        // The acknowledgement of a small packet that still awaits its paced send time must not end the fallback.
        let since = now.max(self.last_sent_at + Duration::from_micros(1));
        if now - self.recovered_at >= STABLE_DURATION {
            self.probe_backoff.reset_delay();
        }
        self.state = State::Unreachable { since, next_probe_at: since + self.probe_backoff.get_delay() };
        self.lost_frame = None;
    }

    /// With `awaits_answer`, probes repeat as if one was lost.
    pub(super) fn get_probe_time(&self, timeout: Duration, awaits_answer: bool) -> Instant {
        match self.state {
            State::Unreachable { next_probe_at, .. } => next_probe_at,
            State::Reachable { .. } if !awaits_answer => self.last_sent_at + IDLE_PROBE_INTERVAL,
            _ => self.last_sent_at + timeout / 2,
        }
    }

    /// Returns when the state changes unless an acknowledgement arrives.
    pub(super) fn get_deadline(&self, timeout: Duration) -> Option<Instant> {
        match self.state {
            State::Reachable { unanswered_since } => Some(unanswered_since? + timeout),
            State::Suspect { unanswered_since } => Some(unanswered_since + compute_fallback_delay(timeout)),
            State::Unreachable { .. } => None,
        }
    }

    /// Returns whether the link has just fallen back.
    pub(super) fn advance_state(&mut self, timeout: Duration, now: Instant) -> bool {
        let is_due =
            |reachability: &Self| reachability.get_deadline(timeout).is_some_and(|deadline| deadline <= now);
        if let State::Reachable { unanswered_since: Some(unanswered_since) } = self.state
            && is_due(self)
        {
            self.state = State::Suspect { unanswered_since };
        }
        let falls_back = is_due(self);
        if falls_back {
            self.start_fallback(now);
        }
        falls_back
    }
}
