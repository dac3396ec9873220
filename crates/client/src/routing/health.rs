//! What the client knows about one endpoint.

use std::time::Duration;

use jonquil_api::ErrorKind;
use jonquil_types::{Backoff, Height, MonotonicTime};

use super::RouteId;
use super::lag::LagMeter;
use crate::ClientError;

const SUSPENSION: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));
/// A node that drops submissions passes every probe, and each new trial costs a resend timeout.
const DROP_SUSPENSION: Backoff = Backoff::new(Duration::from_secs(15), Duration::from_secs(3600));
/// A node on a contended host lags again and again, and the standby serves as well meanwhile.
const LAG_SUSPENSION: Backoff = Backoff::new(Duration::from_secs(8), Duration::from_secs(128));
/// How long a fault of a reachable node counts as current. A route that has no available endpoint probes more often,
/// so a stall does not send each transaction to every node.
const MAX_EVIDENCE_AGE: Duration = Duration::from_secs(3);

/// Why an endpoint is suspended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The connection has ended, so the node reports no confirmation of what was sent on it.
    Disconnected,
    /// The node is unreachable, does not answer, or is slower than another endpoint.
    Unresponsive,
    /// The node works, but shows its blocks or answers its submissions later than another node of its region.
    Lagging,
    /// The node says that it has stalled or is behind.
    Stalled,
    /// An answer failed verification.
    InvalidAnswer,
    /// The node acknowledges submissions, and discards them or their confirmations.
    Dropping,
}

impl Fault {
    /// Whether what the endpoint has accepted must be sent again, even if only to the same endpoint.
    pub(super) fn loses_submissions(self) -> bool {
        matches!(self, Self::Disconnected | Self::Dropping)
    }

    /// Whether the cause may have been the link or the client. A node that was behind often falls behind again.
    pub(super) fn is_silence(self) -> bool {
        matches!(self, Self::Disconnected | Self::Unresponsive)
    }

    /// Returns `None` for an error that concerns the request or the load, and not the node.
    pub(super) fn from_error(error: &ClientError) -> Option<Self> {
        match error {
            ClientError::Unreachable { .. }
            | ClientError::ConnectionRefused { .. }
            | ClientError::NoResponse { .. } => Some(Self::Unresponsive),
            ClientError::Verification { .. } => Some(Self::InvalidAnswer),
            ClientError::Rpc { error, .. } => {
                matches!(error.kind, ErrorKind::ChainStalled | ErrorKind::NodeBehind).then_some(Self::Stalled)
            }
            _ => None,
        }
    }
}

/// A period whose length doubles when it starts again within the longest length after its end.
#[derive(Clone, Copy)]
pub(super) struct Penalty {
    backoff: Backoff,
    ends_at: MonotonicTime,
}

impl Penalty {
    pub const fn new(backoff: Backoff) -> Self {
        Self { backoff, ends_at: MonotonicTime(0) }
    }

    pub fn is_running(&self, now: MonotonicTime) -> bool {
        now < self.ends_at
    }

    /// Returns the length of a period that starts at `now`.
    pub fn update_length(&mut self, now: MonotonicTime) -> Duration {
        if now - self.ends_at > self.backoff.compute_delay(u32::MAX) {
            self.backoff.reset_delay();
        }
        self.backoff.get_delay()
    }

    pub fn start_period(&mut self, now: MonotonicTime) {
        if !self.is_running(now) {
            self.ends_at = now + self.update_length(now);
            self.backoff.record_failure();
        }
    }
}

/// The region is a claim of the node. It only selects the standbys.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Region {
    Unknown,
    Requested,
    Known(String),
}

#[derive(Clone, Copy)]
pub(super) struct Suspension {
    pub fault: Fault,
    pub failed_at: MonotonicTime,
    /// A probe must show this height, which proves that the node follows the chain.
    required_height: Height,
    /// Whether the last probe since the last fault has.
    pub has_recovered: bool,
    /// Whether it has also shown a current height, after the penalty.
    was_current: bool,
}

#[derive(Clone, Copy)]
pub(super) struct AnsweredProbe {
    pub sent_at: MonotonicTime,
    pub answered_at: MonotonicTime,
}

#[derive(Clone)]
pub(super) struct Health {
    pub region: Region,
    /// The highest height whose certificate the endpoint has shown, and when it first did.
    pub height: Height,
    pub advanced_at: MonotonicTime,
    /// When a route last moved from the endpoint to another.
    pub left_at: Option<MonotonicTime>,
    /// When the latest probe was sent.
    pub probed_at: Option<MonotonicTime>,
    pub is_probing: bool,
    /// The routes that have left the endpoint because the probe in flight is late.
    pub timed_out_routes: Vec<RouteId>,
    pub answered_probe: Option<AnsweredProbe>,
    pub suspension: Option<Suspension>,
    pub lag: LagMeter,
    /// The shortest time that a probe has taken.
    pub round_trip: Option<Duration>,
    /// Whether it has recently lacked capacity.
    pub is_saturated: bool,
    pub draining_until: MonotonicTime,
    penalty: Penalty,
    drop_penalty: Penalty,
    lag_penalty: Penalty,
}

impl Health {
    pub fn new() -> Self {
        Self {
            region: Region::Unknown,
            height: Height(0),
            advanced_at: MonotonicTime(0),
            left_at: None,
            probed_at: None,
            is_probing: false,
            timed_out_routes: Vec::new(),
            answered_probe: None,
            suspension: None,
            lag: LagMeter::default(),
            round_trip: None,
            is_saturated: false,
            draining_until: MonotonicTime(0),
            penalty: Penalty::new(SUSPENSION),
            drop_penalty: Penalty::new(DROP_SUSPENSION),
            lag_penalty: Penalty::new(LAG_SUSPENSION),
        }
    }

    /// Returns whether the endpoint was available.
    pub fn record_fault(&mut self, fault: Fault, best_height: Height, now: MonotonicTime) -> bool {
        let required_height = best_height.max(self.height + 1);
        let was_available = self
            .suspension
            .replace(Suspension {
                fault,
                failed_at: now,
                required_height,
                has_recovered: false,
                was_current: false,
            })
            .is_none();
        self.lag = LagMeter::default();
        if fault == Fault::Dropping {
            self.drop_penalty.start_period(now);
        } else if fault == Fault::Lagging {
            self.lag_penalty.start_period(now);
        } else if was_available {
            self.penalty.start_period(now);
        }
        was_available
    }

    pub fn is_penalized(&self, now: MonotonicTime) -> bool {
        [self.penalty, self.drop_penalty, self.lag_penalty].iter().any(|penalty| penalty.is_running(now))
    }

    /// Whether the next current probe ends the suspension.
    pub fn is_about_to_return(&self) -> bool {
        self.suspension.is_some_and(|suspension| suspension.was_current)
    }

    /// Whether the endpoint is suspended only by old evidence, and so may accept a transaction of `submitted_at`.
    pub fn may_have_recovered(&self, submitted_at: MonotonicTime) -> bool {
        self.suspension.is_some_and(|suspension| {
            let answered_at = self.answered_probe.map_or(MonotonicTime(0), |probe| probe.answered_at);
            let max_age = match suspension.fault {
                Fault::Disconnected | Fault::Unresponsive => Duration::ZERO,
                _ => MAX_EVIDENCE_AGE,
            };
            suspension.failed_at.max(answered_at) + max_age < submitted_at
        })
    }

    /// Whether it is available, is suspended for a stall, or has answered a probe since its last fault.
    pub fn is_answering(&self) -> bool {
        self.suspension.is_none_or(|suspension| {
            suspension.fault == Fault::Stalled
                || self.answered_probe.is_some_and(|probe| probe.answered_at > suspension.failed_at)
        })
    }

    pub fn is_suspended_for_lag(&self) -> bool {
        self.suspension.is_some_and(|suspension| suspension.fault == Fault::Lagging)
    }

    pub fn shares_region(&self, other: &Self) -> bool {
        matches!(self.region, Region::Known(_)) && self.region == other.region
    }

    /// Returns for how long the probe in flight is unanswered, or zero without one.
    pub fn get_probe_duration(&self, now: MonotonicTime) -> Duration {
        now - self.probed_at.filter(|_| self.is_probing).unwrap_or(now)
    }

    /// Returns whether to send a probe, of which one is in flight at most.
    pub fn start_probe(&mut self, min_interval: Duration, now: MonotonicTime) -> bool {
        let is_due = !self.is_probing && self.probed_at.is_none_or(|time| now - time >= min_interval);
        if is_due {
            (self.is_probing, self.probed_at) = (true, Some(now));
        }
        is_due
    }

    /// Ends the suspension after its penalty, once a probe is current. It takes a second probe if the node was behind,
    /// or with `has_peer`: another node of its region then serves as well, and the two are compared before that probe.
    pub fn review_suspension(
        &mut self,
        probed_height: Height,
        best_height: Height,
        is_current: bool,
        has_peer: bool,
        now: MonotonicTime,
    ) {
        let is_penalized = self.is_penalized(now);
        self.suspension.take_if(|suspension| {
            suspension.has_recovered = probed_height >= suspension.required_height;
            suspension.required_height = suspension.required_height.max(best_height);
            let is_current = is_current && suspension.has_recovered && !is_penalized;
            (std::mem::replace(&mut suspension.was_current, is_current)
                || !has_peer && suspension.fault.is_silence())
                && is_current
        });
    }
}
