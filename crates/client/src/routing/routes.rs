//! Selects the active endpoint of each route, and replaces it when another endpoint is provably better.
//!
//! The liveness signal is a new certified height. A busy client gets it with its confirmations; while it is
//! absent, probes ask for it. Every verdict compares two endpoints, so neither a slow chain nor a pause of the
//! client causes a failover.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use jonquil_types::{Backoff, Height, MonotonicTime};

use super::health::{AnsweredProbe, Fault, Health, Penalty, Region};
use super::lag::{COMPARISON_INTERVAL, LagDetector};
use super::{Action, EndpointIndex, RouteId, TICK_INTERVAL};
use crate::ClientError;
use crate::config::REFERENCE_BLOCK_INTERVAL;

/// How long the active endpoint may take for a probe that a standby has answered. It may lag by twice that. Each
/// failover doubles both, so that a load that slows every node does not move from one to the next.
const LIVENESS_TIMEOUT: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(16));
/// How long a refusal for lack of capacity is final, once several nodes have refused one signer.
const OVERLOAD_PERIOD: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(8));
/// Between the probes of an endpoint that nothing makes urgent. They also keep the standbys connected.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// A route is monitored for this long after its last wait.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The `wait_count` at which a route leaves a lagging endpoint. A larger load would slow the successor too.
const BUSY_WAIT_COUNTS: RangeInclusive<usize> = 4..=4096;
/// A route that has left this many preferred endpoints for their lag stays, because the lag is then not theirs alone.
const MAX_LAGGING_COUNT: usize = 3;

struct Route {
    order: Vec<EndpointIndex>,
    active: EndpointIndex,
    /// Unresolved submissions, reads and streams that expect data.
    wait_count: usize,
    /// When `wait_count` last left 0, or `active` changed.
    waiting_since: MonotonicTime,
    idle_at: MonotonicTime,
    /// A height that the active endpoint lacks, and when another endpoint showed it.
    missing_height: Option<(Height, MonotonicTime)>,
    lag_detector: LagDetector,
    liveness_timeout: Penalty,
    overload: Penalty,
}

/// The suitability of an endpoint as the successor of the active one, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// It is current, and in the region of an active endpoint that only lags.
    AheadLocally,
    /// It has answered since the active endpoint came under suspicion, with a higher block.
    Ahead,
    /// The same, with the same block.
    Responsive,
    Untested,
    /// It is behind, or has yet to answer a probe.
    Doubtful,
    /// It is suspended only for the rest of its penalty.
    Recovered,
    Suspended,
    Unresponsive,
}

pub(super) struct Routes {
    routes: Vec<Route>,
    route_ids: BTreeMap<Vec<EndpointIndex>, RouteId>,
    endpoints: Vec<Health>,
    best_height: Height,
    block_interval: Duration,
    /// Time without a new height after which the active endpoint is probed.
    probe_delay: Duration,
    faults: VecDeque<(EndpointIndex, Fault)>,
    activations: VecDeque<(RouteId, EndpointIndex)>,
}

impl Routes {
    pub fn new(endpoint_count: usize, block_interval: Duration) -> Self {
        Self {
            routes: Vec::new(),
            route_ids: BTreeMap::new(),
            endpoints: vec![Health::new(); endpoint_count],
            best_height: Height(0),
            block_interval,
            probe_delay: block_interval.max(REFERENCE_BLOCK_INTERVAL),
            faults: VecDeque::new(),
            activations: VecDeque::new(),
        }
    }

    pub fn add_route(&mut self, order: &[EndpointIndex]) -> RouteId {
        let id = *self.route_ids.entry(order.to_vec()).or_insert(RouteId(self.routes.len()));
        if id.0 == self.routes.len() {
            self.routes.push(Route {
                order: order.to_vec(),
                active: order.iter().copied().find(|&index| self.is_available(index)).unwrap_or(order[0]),
                wait_count: 0,
                waiting_since: MonotonicTime(0),
                idle_at: MonotonicTime(0),
                missing_height: None,
                lag_detector: LagDetector::default(),
                liveness_timeout: Penalty::new(LIVENESS_TIMEOUT),
                overload: Penalty::new(OVERLOAD_PERIOD),
            });
        }
        id
    }

    pub fn get_active(&self, route: RouteId) -> EndpointIndex {
        self.routes[route.0].active
    }

    pub fn get_height(&self, endpoint: EndpointIndex) -> Height {
        self.endpoints[endpoint].height
    }

    pub fn get_best_height(&self) -> Height {
        self.best_height
    }

    pub fn is_available(&self, endpoint: EndpointIndex) -> bool {
        self.endpoints[endpoint].suspension.is_none()
    }

    pub fn is_overloaded(&self, route: RouteId, now: MonotonicTime) -> bool {
        self.routes[route.0].overload.is_running(now)
    }

    pub fn record_overload(&mut self, route: RouteId, now: MonotonicTime) {
        self.routes[route.0].overload.start_period(now);
    }

    pub fn select_endpoint(&self, route: RouteId, tried: &[EndpointIndex]) -> Option<EndpointIndex> {
        let route = &self.routes[route.0];
        if !tried.contains(&route.active) {
            return Some(route.active);
        }
        let untried = route.order.iter().copied().filter(|index| !tried.contains(index));
        untried.min_by_key(|&index| self.rank_endpoint(route, index))
    }

    /// Returns an endpoint that is worth a resend: the active one, another available one, or a suspended one
    /// that follows the chain again.
    pub fn select_successor(
        &self,
        route: RouteId,
        is_tried: impl Fn(EndpointIndex) -> bool,
    ) -> Option<EndpointIndex> {
        let route = &self.routes[route.0];
        let is_usable =
            |index: &EndpointIndex| self.endpoints[*index].suspension.is_none_or(|it| it.has_recovered);
        // The active endpoint is the best, so no other is usable if it is not.
        let active = Some(route.active).filter(is_usable)?;
        let mut untried = [active].into_iter().chain(route.order.iter().copied()).filter(|&it| !is_tried(it));
        untried.clone().find(|&index| self.is_available(index)).or_else(|| untried.find(is_usable))
    }

    /// Returns the available endpoints of `route` other than `excluded`, in order of preference.
    fn iter_alternatives(
        &self,
        route: RouteId,
        excluded: EndpointIndex,
    ) -> impl Iterator<Item = EndpointIndex> {
        self.iter_available(route).filter(move |&index| index != excluded)
    }

    /// Returns the alternative to `excluded` at `position`, modulo their number, counting from the best.
    pub fn select_alternative(
        &self,
        id: RouteId,
        excluded: EndpointIndex,
        position: usize,
    ) -> Option<EndpointIndex> {
        let (route, mut alternatives) =
            (&self.routes[id.0], Vec::from_iter(self.iter_alternatives(id, excluded)));
        alternatives.sort_by_cached_key(|&index| (index != route.active, self.rank_endpoint(route, index)));
        Some(alternatives[position.checked_rem(alternatives.len())?])
    }

    pub fn iter_available(&self, route: RouteId) -> impl Iterator<Item = EndpointIndex> {
        self.routes[route.0].order.iter().copied().filter(|&index| self.is_available(index))
    }

    fn rank_endpoint(&self, route: &Route, index: EndpointIndex) -> Rank {
        let (health, active) = (&self.endpoints[index], &self.endpoints[route.active]);
        if let Some(suspension) = health.suspension {
            return match suspension.fault {
                _ if suspension.has_recovered => Rank::Recovered,
                Fault::Disconnected | Fault::Unresponsive => Rank::Unresponsive,
                _ => Rank::Suspended,
            };
        }
        if active.is_suspended_for_lag() && self.is_ahead_locally(route, health) {
            return Rank::AheadLocally;
        }
        let quiet_start = self.get_quiet_start(route);
        let suspected_at =
            route.missing_height.map_or(quiet_start, |(_, time)| time.min(quiet_start)) + self.probe_delay;
        let answered_at = health.answered_probe.map_or(MonotonicTime(0), |probe| probe.answered_at);
        match answered_at.max(health.advanced_at) >= suspected_at {
            _ if health.is_probing && self.is_overtaken(route, health) => Rank::Doubtful,
            true if health.height > active.height => Rank::Ahead,
            true if health.height == active.height => Rank::Responsive,
            true => Rank::Doubtful,
            false => Rank::Untested,
        }
    }

    /// Whether `health` is of a current node in the region of the active endpoint, with the height that the latter lacks.
    fn is_ahead_locally(&self, route: &Route, health: &Health) -> bool {
        route.missing_height.is_some_and(|(height, _)| health.height >= height.max(self.best_height - 1))
            && health.shares_region(&self.endpoints[route.active])
    }

    /// Whether an endpoint of `route` has answered a probe that is not older than the latest of `health`.
    fn is_overtaken(&self, route: &Route, health: &Health) -> bool {
        self.iter_answered_probes(route).any(|probe| Some(probe.sent_at) >= health.probed_at)
    }

    fn iter_answered_probes(&self, route: &Route) -> impl Iterator<Item = AnsweredProbe> {
        let available = route.order.iter().filter(|&&index| self.is_available(index));
        available.filter_map(|&index| self.endpoints[index].answered_probe)
    }

    /// Returns the time since which `route` has waited for a new height from its active endpoint.
    fn get_quiet_start(&self, route: &Route) -> MonotonicTime {
        self.endpoints[route.active].advanced_at.max(route.waiting_since)
    }

    pub fn start_wait(&mut self, route: RouteId, now: MonotonicTime) {
        let route = &mut self.routes[route.0];
        // A caller that repeats a failed read at once has not stopped waiting.
        if route.wait_count == 0 && now + IDLE_TIMEOUT > route.idle_at + TICK_INTERVAL {
            route.waiting_since = now;
        }
        route.wait_count += 1;
    }

    pub fn end_wait(&mut self, route: RouteId, now: MonotonicTime) {
        let route = &mut self.routes[route.0];
        (route.wait_count, route.idle_at) = (route.wait_count - 1, now + IDLE_TIMEOUT);
    }

    pub fn record_height(&mut self, endpoint: EndpointIndex, height: Height, now: MonotonicTime) {
        self.endpoints[endpoint].record_height(height, now);
        self.best_height = self.best_height.max(height);
    }

    pub fn record_region(&mut self, endpoint: EndpointIndex, region: Option<String>, now: MonotonicTime) {
        if region.is_none() {
            self.record_fault(endpoint, Fault::Unresponsive, now);
        }
        self.endpoints[endpoint].region = region.map_or(Region::Unknown, Region::Known);
    }

    pub fn record_probe(
        &mut self,
        endpoint: EndpointIndex,
        result: Result<Height, ClientError>,
        now: MonotonicTime,
    ) {
        let health = &mut self.endpoints[endpoint];
        health.is_probing = false;
        if let Some(fault) = result.as_ref().err().and_then(Fault::from_error) {
            return self.record_fault(endpoint, fault, now);
        }
        health.answered_probe = health.probed_at.map(|sent_at| AnsweredProbe { sent_at, answered_at: now });
        let Ok(height) = result else { return };
        self.record_height(endpoint, height, now);
        let was_available = self.is_available(endpoint);
        self.endpoints[endpoint].review_suspension(height, self.best_height, now);
        let is_current = |active: &Health| !was_available || height >= active.height;
        self.select_active_endpoints(|index, active| index == endpoint && is_current(active), now);
    }

    pub fn record_fault(&mut self, endpoint: EndpointIndex, fault: Fault, now: MonotonicTime) {
        if self.endpoints[endpoint].record_fault(fault, self.best_height, now) || fault.loses_submissions() {
            self.faults.push_back((endpoint, fault));
        }
        self.select_active_endpoints(|_, _| false, now);
    }

    /// A route keeps its active endpoint until that is suspended, or a preferred one `can_replace` it.
    fn select_active_endpoints(
        &mut self,
        can_replace: impl Fn(EndpointIndex, &Health) -> bool,
        now: MonotonicTime,
    ) {
        for index in 0..self.routes.len() {
            let route = &self.routes[index];
            let mut order = route.order.iter().copied();
            let best = if self.is_available(route.active) {
                order.find(|&it| {
                    it == route.active
                        || can_replace(it, &self.endpoints[route.active]) && self.is_available(it)
                })
            } else {
                order.min_by_key(|&it| (self.rank_endpoint(route, it), self.get_fault_time(it)))
            };
            if let Some(best) = best.filter(|&best| best != route.active) {
                let route = &mut self.routes[index];
                (route.active, route.waiting_since, route.missing_height) = (best, now, None);
                self.activations.push_back((RouteId(index), best));
            }
        }
    }

    /// Last resorts take turns by this time, so that the first one that works again is found.
    fn get_fault_time(&self, endpoint: EndpointIndex) -> Option<MonotonicTime> {
        self.endpoints[endpoint].suspension.map(|suspension| suspension.failed_at)
    }

    /// Returns an endpoint whose transactions must move.
    pub fn poll_fault(&mut self) -> Option<(EndpointIndex, Fault)> {
        self.faults.pop_front()
    }

    pub fn poll_activation(&mut self) -> Option<(RouteId, EndpointIndex)> {
        self.activations.pop_front()
    }

    /// Returns whether any route is in use.
    pub fn handle_tick<C>(&mut self, now: MonotonicTime, actions: &mut VecDeque<Action<C>>) -> bool {
        let mut is_any_in_use = false;
        for id in (0..self.routes.len()).map(RouteId) {
            let route = &self.routes[id.0];
            let is_in_use = route.wait_count > 0 || now < route.idle_at;
            is_any_in_use |= is_in_use;
            if is_in_use && route.order.len() > 1 {
                self.judge_active_endpoint(id, now);
                self.check_lag(id, now, actions);
                self.start_probes(id, now, actions);
            }
        }
        is_any_in_use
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
        let is_behind = (missing_height.zip(active.answered_probe))
            .is_some_and(|((_, shown_at), probe)| probe.sent_at >= shown_at + timeout * 2);
        if (is_slow || is_behind) && self.is_available(index) {
            self.routes[id.0].liveness_timeout.start_period(now);
            self.record_fault(index, Fault::Unresponsive, now);
        }
    }

    /// Compares the active endpoint of a busy route with the others of its region, and suspends it if it lags.
    fn check_lag<C>(&mut self, id: RouteId, now: MonotonicTime, actions: &mut VecDeque<Action<C>>) {
        let (route, index) = (&self.routes[id.0], self.get_active(id));
        let preferred = route.order.iter().take_while(|&&other| other != index);
        let may_leave = BUSY_WAIT_COUNTS.contains(&route.wait_count)
            && self.is_available(index)
            && !self.routes.iter().any(|route| route.overload.is_running(now))
            && preferred.filter(|&&other| self.endpoints[other].is_suspended_for_lag()).count()
                < MAX_LAGGING_COUNT;
        // `start_probes` covers a longer gap, with fewer probes.
        let is_advancing = now - self.get_quiet_start(route) < self.probe_delay * 3 / 2;
        let (route, height) = (&mut self.routes[id.0], self.endpoints[index].height);
        let needs_standby =
            route.lag_detector.handle_tick(height, route.missing_height, self.block_interval, now);
        if !may_leave {
            return;
        }
        let route = &self.routes[id.0];
        let successor = (self.iter_alternatives(id, index).map(|other| &self.endpoints[other]))
            .find(|other| self.is_ahead_locally(route, other));
        if successor.is_some_and(|other| route.lag_detector.is_lagging(&self.endpoints[index], other, now)) {
            return self.record_fault(index, Fault::Lagging, now);
        }
        let standby = self.iter_alternatives(id, index).next().filter(|_| needs_standby && is_advancing);
        for probed in standby.into_iter().chain(route.lag_detector.needs_probes().then_some(index)) {
            if self.endpoints[probed].start_probe(COMPARISON_INTERVAL, now) {
                actions.push_back(Action::Probe(probed));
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
        let needs_all = quiet_time >= delay * 9 / 4 || active.suspension.is_some();
        let mut is_preferred = true;
        for &index in &route.order {
            let (health, is_active) = (&mut self.endpoints[index], index == route.active);
            let is_standby = standbys.contains(&Some(index));
            is_preferred &= !is_active;
            let is_urgent = is_active && overdue_time >= delay
                || is_standby && (overdue_time >= delay * 3 / 2 || is_probe_late);
            let may_return = is_preferred && health.suspension.is_some() && !health.is_penalized(now);
            if (is_active || is_standby || needs_all || may_return)
                && health.start_probe(if is_urgent { urgent_interval } else { REFRESH_INTERVAL }, now)
            {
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
