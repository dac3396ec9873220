//! Moves a route from an endpoint that adds much more delay than the median of its region to one that does not.
//!
//! A delay that most nodes share raises the median, so it moves nothing.

use std::time::Duration;

use jonquil_types::MonotonicTime;

use super::{MAX_PROMPT_ANSWER_DELAY, Routes};
use crate::routing::health::{Fault, Health};
use crate::routing::{EndpointIndex, RouteId};

/// An outlier exceeds the median delay by this time, and by the median itself. A successor or a returning endpoint must
/// be within half of it.
const DELAY_MARGIN: Duration = Duration::from_millis(30);
/// A successor must have shown a new height this recently, because a region can fail as a whole.
pub(super) const MAX_SUCCESSOR_QUIET_TIME: Duration = Duration::from_millis(50);
/// A route with more open requests would slow its successor too, so it leaves only a node that stops answering.
const MAX_MOVABLE_COUNT: usize = 4096;
/// If more endpoints stop answering together, an overload is beginning.
const MAX_SLOW_ENDPOINT_COUNT: usize = 2;

impl Routes {
    /// Suspends the active endpoint if it is an outlier, and another node of its region can take over.
    pub(super) fn check_lag(&mut self, id: RouteId, now: MonotonicTime) {
        let timeout = self.routes[id.0].liveness_timeout.update_length(now);
        let route = &self.routes[id.0];
        let (index, active) = (route.active, &self.endpoints[route.active]);
        // Each move from a node that still advances doubles the limits, so a delay that the route causes stops moving it.
        let is_advancing = |health: &Health| {
            health
                .suspension
                .is_some_and(|it| it.fault == Fault::Lagging && health.advanced_at > it.failed_at)
        };
        let move_count = route.iter_preferred().filter(|&other| is_advancing(&self.endpoints[other])).count();
        let factor = 2u32.saturating_pow(move_count as u32);
        if self.is_outlier(active, DELAY_MARGIN * factor)
            && (route.wait_count <= MAX_MOVABLE_COUNT || self.has_isolated_stall(active, timeout * factor))
            && !self.is_region_failing(route, active)
            && self.can_move_locally(id, MAX_SUCCESSOR_QUIET_TIME)
        {
            self.record_fault(index, Fault::Lagging, now);
        }
    }

    /// Whether `endpoint` answers late, and its backlog will move to another node if that continues.
    pub fn is_leaving(&self, endpoint: EndpointIndex) -> bool {
        let can_move = |id: RouteId| {
            self.get_active(id) == endpoint
                && self.routes[id.0].wait_count > 0
                && self.can_move_locally(id, 2 * self.probe_delay)
        };
        self.endpoints[endpoint].lag.get_answer_delay() > MAX_PROMPT_ANSWER_DELAY
            && (0..self.routes.len()).map(RouteId).any(can_move)
    }

    pub(super) fn is_too_slow_to_return(&self, health: &Health) -> bool {
        self.is_outlier(health, DELAY_MARGIN / 2)
    }

    /// Whether `other` is a prompt node in the region of `active`, with a new height within `max_quiet_time`.
    pub(super) fn can_take_over(&self, active: &Health, other: &Health, max_quiet_time: Duration) -> bool {
        let now = self.last_tick.0;
        other.lag.is_watched(now)
            && now - other.advanced_at <= max_quiet_time
            && other.height >= active.height
            && other.lag.get_answer_delay() <= MAX_PROMPT_ANSWER_DELAY
            && !other.is_saturated
            && other.shares_region(active)
            && !self.is_outlier(other, DELAY_MARGIN / 2)
    }

    /// In an overload, a move would only slow the successor too.
    fn can_move_locally(&self, id: RouteId, max_quiet_time: Duration) -> bool {
        let (index, now) = (self.get_active(id), self.last_tick.0);
        let is_better =
            |other| self.can_take_over(&self.endpoints[index], &self.endpoints[other], max_quiet_time);
        self.is_available(index)
            && self.routes.iter().all(|route| route.overloaded_until <= now)
            && self.iter_alternatives(id, index).any(is_better)
    }

    /// Compares `health` with the other available, watched endpoints of its region.
    fn is_outlier(&self, health: &Health, margin: Duration) -> bool {
        let (now, run_time) = self.last_tick;
        let Some(delay) = health.lag.estimate_delay(run_time, now).filter(|delay| *delay >= margin) else {
            return false;
        };
        let peers = self.endpoints.iter().filter(|other| {
            !std::ptr::eq(*other, health) && other.suspension.is_none() && other.shares_region(health)
        });
        let mut delays = Vec::from_iter(peers.filter_map(|other| other.lag.estimate_delay(run_time, now)));
        delays.sort_unstable();
        delays.get(delays.len() / 2).is_some_and(|&median| delay >= median + margin.max(median))
    }

    /// Whether `health` has left its submissions unanswered for `timeout`, and few endpoints share that delay.
    fn has_isolated_stall(&self, health: &Health, timeout: Duration) -> bool {
        let delay = health.lag.get_answer_delay();
        let shares_delay = |other: &&Health| {
            other.suspension.is_none() && (other.is_saturated || other.lag.get_answer_delay() >= delay / 2)
        };
        delay >= timeout && self.endpoints.iter().filter(shares_delay).count() <= MAX_SLOW_ENDPOINT_COUNT
    }
}
