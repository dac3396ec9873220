//! Probes and watches the endpoints of the routes in use, and suspends an active endpoint that falls behind.
//!
//! The liveness signal is a new certified height. A busy client watches for it; while it is
//! absent, probes ask for it. Every verdict compares two endpoints, so neither a slow chain nor a pause of the
//! client causes a failover.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_types::MonotonicTime;

use super::{LIVENESS_TIMEOUT, MAX_PROMPT_ANSWER_DELAY, Rank, Routes};
use crate::routing::health::{AnsweredProbe, Fault, Region};
use crate::routing::{Action, EndpointIndex, RouteId, TICK_INTERVAL};

/// Time between the probes of an endpoint that nothing makes urgent. They also keep the standbys connected.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// An endpoint that a route has left is probed for this long, in which it confirms what it has accepted.
const CONFIRMATION_DURATION: Duration = Duration::from_secs(1);
/// A route is busy with this many open requests, or after this many submissions without an idle period.
const BUSY_REQUEST_COUNT: usize = 4;

impl Routes {
    /// Returns whether any route is in use. A route with one endpoint is probed only with `needs_block_time`.
    pub fn handle_tick<C>(
        &mut self,
        needs_block_time: bool,
        now: MonotonicTime,
        actions: &mut VecDeque<Action<C>>,
    ) -> bool {
        self.last_tick = (now, self.get_run_time(now));
        let (mut is_any_in_use, mut busy_routes) = (false, Vec::new());
        let mut judged = Vec::new();
        for id in (0..self.routes.len()).map(RouteId) {
            let route = &mut self.routes[id.0];
            let is_in_use = route.wait_count > 0 || now < route.idle_at;
            is_any_in_use |= is_in_use;
            judged.extend(is_in_use.then_some(route.active));
            if is_in_use && route.order.len() > 1 {
                busy_routes.extend(
                    (route.wait_count.max(route.submission_count) >= BUSY_REQUEST_COUNT).then_some(id),
                );
                self.judge_active_endpoint(id, now);
                self.check_lag(id, now);
                self.start_probes(id, now, actions);
            } else {
                route.submission_count = 0;
                if is_in_use && needs_block_time {
                    self.start_probes(id, now, actions);
                }
            }
        }
        self.judge_inactive_endpoints(&judged, now, actions);
        self.renew_watches(&busy_routes, now, actions);
        is_any_in_use
    }

    /// Watches the active endpoint of each of `busy_routes`, at least one more node of its region, and the nodes
    /// that are about to return. One of those that lags stays suspended, so no request pays for finding that out.
    fn renew_watches<C>(
        &mut self,
        busy_routes: &[RouteId],
        now: MonotonicTime,
        actions: &mut VecDeque<Action<C>>,
    ) {
        let mut watched = BTreeSet::from_iter(busy_routes.iter().map(|&id| self.get_active(id)));
        for &id in busy_routes {
            let active = self.get_active(id);
            let is_peer = |&index: &EndpointIndex| {
                index != active && self.endpoints[index].shares_region(&self.endpoints[active])
            };
            if !watched.iter().any(is_peer) {
                watched.extend(self.iter_available(id).find(is_peer));
            }
        }
        for index in (0..self.endpoints.len()).filter(|_| !watched.is_empty()) {
            let health = &self.endpoints[index];
            let needs_watch =
                health.suspension.is_none() && watched.contains(&index) || health.is_about_to_return();
            if health.is_about_to_return() && self.is_too_slow_to_return(health) {
                self.record_fault(index, Fault::Lagging, now);
            } else if needs_watch && self.endpoints[index].lag.start_request(now) {
                actions.push_back(Action::Watch(index));
            }
        }
    }

    fn judge_active_endpoint(&mut self, id: RouteId, now: MonotonicTime) {
        let index = self.get_active(id);
        let active = &self.endpoints[index];
        let missing_height =
            self.routes[id.0].missing_height.filter(|it| it.0 > active.height).or_else(|| {
                let others = self.iter_alternatives(id, index).map(|other| &self.endpoints[other]);
                others.map(|other| (other.height, other.advanced_at)).max().filter(|it| it.0 > active.height)
            });
        self.routes[id.0].missing_height = missing_height;
        let timeout = self.routes[id.0].liveness_timeout.update_length(now);
        let probe_duration = active.get_probe_duration(now);
        // After a pause of the client both answers are in their sockets, so the second gets one more tick.
        let is_faster = |probe: AnsweredProbe| {
            Some(probe.sent_at) >= active.probed_at
                && (probe.answered_at - probe.sent_at) * 2 <= probe_duration
                && now - probe.answered_at >= TICK_INTERVAL
        };
        let is_slow =
            probe_duration >= timeout && self.iter_answered_probes(&self.routes[id.0]).any(is_faster);
        // A node may have shown the missing height and then failed.
        let is_ahead = |other: EndpointIndex| {
            self.endpoints[other].height > active.height
                && self.rank_endpoint(&self.routes[id.0], other) < Rank::Untested
        };
        let is_behind = (missing_height.zip(active.answered_probe))
            .is_some_and(|((_, shown_at), probe)| probe.sent_at >= shown_at + timeout * 2)
            && self.iter_alternatives(id, index).any(is_ahead);
        // A node that is behind says so in its answers to the reads.
        if (is_slow || is_behind) && self.is_available(index) && now >= active.draining_until {
            if is_slow {
                self.endpoints[index].timed_out_routes.push(id);
            } else {
                self.routes[id.0].liveness_timeout.start_period(now);
            }
            self.record_fault(index, Fault::Unresponsive, now);
        }
    }

    /// Streams stay on an endpoint for a while after their route has returned to a preferred one, or go there after a
    /// refusal. Suspends such an endpoint if it answers neither them nor a probe.
    fn judge_inactive_endpoints<C>(
        &mut self,
        active: &[EndpointIndex],
        now: MonotonicTime,
        actions: &mut VecDeque<Action<C>>,
    ) {
        for index in 0..self.endpoints.len() {
            let health = &mut self.endpoints[index];
            // It may also hold accepted transactions, whose confirmations only it sends.
            let is_just_left = health.left_at.is_some_and(|time| now - time < CONFIRMATION_DURATION);
            let delay = if is_just_left { Duration::MAX } else { health.lag.get_answer_delay() };
            if delay < MAX_PROMPT_ANSWER_DELAY || health.suspension.is_some() || active.contains(&index) {
                continue;
            }
            let probe_delay =
                health.get_probe_duration(now).saturating_sub(health.round_trip.unwrap_or_default());
            if delay.min(probe_delay).min(now - health.advanced_at) >= LIVENESS_TIMEOUT.get_delay() {
                self.record_fault(index, Fault::Unresponsive, now);
            } else if now - health.advanced_at >= MAX_PROMPT_ANSWER_DELAY
                && health.start_probe(self.probe_delay, now)
            {
                actions.push_back(Action::Probe(index));
            }
        }
    }

    /// The longer the active endpoint shows no new height, the more endpoints are asked for one: itself, then
    /// the standbys, then all. The interval grows with that time, so a stall costs few probes.
    fn start_probes<C>(&mut self, id: RouteId, now: MonotonicTime, actions: &mut VecDeque<Action<C>>) {
        let standbys = self.select_standbys(id, actions);
        let (route, delay) = (&self.routes[id.0], self.probe_delay);
        let quiet_time =
            if route.wait_count > 0 { now - self.get_quiet_start(route) } else { Duration::ZERO };
        let lag = route.missing_height.map_or(Duration::ZERO, |(_, shown_at)| now - shown_at);
        let overdue_time = quiet_time.max(lag);
        let urgent_interval = (overdue_time / 4).min(REFRESH_INTERVAL).max(delay);
        let active = &self.endpoints[route.active];
        let is_probe_late = active.is_probing && active.probed_at.is_some_and(|time| now - time >= delay / 2);
        let is_silent = active.lag.get_answer_delay().min(quiet_time) >= MAX_PROMPT_ANSWER_DELAY;
        let needs_all = quiet_time >= delay * 9 / 4 || active.suspension.is_some();
        let mut is_preferred = true;
        for &index in &route.order {
            let (health, is_active) = (&mut self.endpoints[index], index == route.active);
            let is_standby = standbys.contains(&Some(index));
            is_preferred &= !is_active;
            let is_urgent = is_active && (overdue_time >= delay || is_silent)
                || is_standby && (overdue_time >= delay * 3 / 2 || is_probe_late || is_silent);
            // Without a standby, a node that refuses everything would be the only one for good.
            let may_return = (is_preferred || standbys[0].is_none())
                && health.suspension.is_some()
                && !health.is_penalized(now);
            let interval = match health.suspension {
                _ if is_urgent => urgent_interval,
                Some(suspension)
                    if may_return
                        && suspension.fault.is_silence()
                        && !health.is_about_to_return()
                        && health.is_answering() =>
                {
                    REFRESH_INTERVAL / 4
                }
                Some(suspension) if suspension.has_recovered => REFRESH_INTERVAL / 2,
                _ => REFRESH_INTERVAL,
            };
            if (is_active || is_standby || needs_all || may_return) && health.start_probe(interval, now) {
                actions.push_back(Action::Probe(index));
            }
        }
    }

    /// Returns the next endpoint, and the next one in another region than the active endpoint. Regions are
    /// fetched one after another until the latter is found.
    fn select_standbys<C>(
        &mut self,
        id: RouteId,
        actions: &mut VecDeque<Action<C>>,
    ) -> [Option<EndpointIndex>; 2] {
        let active = self.get_active(id);
        let is_known = |index: EndpointIndex| matches!(self.endpoints[index].region, Region::Known(_));
        let is_local = |index: EndpointIndex| self.endpoints[index].shares_region(&self.endpoints[active]);
        let candidate = self.iter_alternatives(id, active).find(|&index| !is_local(index));
        let standbys =
            [self.iter_alternatives(id, active).next(), candidate.filter(|&index| is_known(index))];
        for index in candidate.into_iter().flat_map(|index| [active, index]) {
            if self.endpoints[index].region == Region::Unknown && self.is_available(index) {
                self.endpoints[index].region = Region::Requested;
                actions.push_back(Action::FetchRegion(index));
            }
        }
        standbys
    }
}
