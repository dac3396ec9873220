//! Selects the active endpoint of each route, and replaces it when another endpoint is provably better.

mod monitoring;
mod outliers;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jonquil_types::{Backoff, Height, MonotonicTime};

use self::outliers::MAX_SUCCESSOR_QUIET_TIME;
use super::health::{AnsweredProbe, Fault, Health, Penalty, Region};
use super::{DRAINING_DURATION, EndpointIndex, RouteId, TICK_INTERVAL};
use crate::ClientError;
use crate::config::REFERENCE_BLOCK_INTERVAL;

/// How long the active endpoint may take for a probe that a standby has answered. It may lag by twice that. Each
/// failover from a node that answers in the end doubles both, so that a load that slows every node does not move from one to the next.
const LIVENESS_TIMEOUT: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(16));
/// A route is monitored for this long after its last wait.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer wait for the answers to submissions prepares a failover.
const MAX_PROMPT_ANSWER_DELAY: Duration = Duration::from_millis(100);
/// Two nodes of a region that have become silent within this time suggest that its other nodes will follow.
const REGION_FAILURE_WINDOW: Duration = Duration::from_secs(3);
/// Healthy nodes of different regions commit a height up to this far apart.
const COMMIT_SPREAD: Duration = Duration::from_millis(100);
/// An endpoint is near if its round trip exceeds that of the first endpoint of the route by at most this.
const NEAR_MARGIN: Duration = Duration::from_millis(30);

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
    /// Since the route was last idle.
    submission_count: usize,
    liveness_timeout: Penalty,
    /// Until this time, a refusal for lack of capacity is final.
    overloaded_until: MonotonicTime,
}

/// The suitability of an endpoint as the successor of the active one, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// It is prompt, and in the region of an active endpoint that only lags.
    PromptLocally,
    /// It has answered since the active endpoint came under suspicion, with a higher block.
    Ahead,
    /// The same, with about the same block.
    Responsive,
    /// It answers, but its region is failing.
    InFailingRegion,
    Untested,
    /// It answers with an old block.
    Behind,
    /// Its probe is overdue.
    Silent,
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
    /// When the newest of the answered probes was sent.
    answered_probe_time: Option<MonotonicTime>,
    /// `COMMIT_SPREAD` in heights.
    height_spread: u64,
    /// The time of the last tick, and the run time then. See [`Self::get_run_time`].
    last_tick: (MonotonicTime, Duration),
    /// Time without a new height after which the active endpoint is probed.
    probe_delay: Duration,
    faults: VecDeque<(EndpointIndex, Fault)>,
    activations: VecDeque<(RouteId, EndpointIndex)>,
}

impl Route {
    /// Returns the endpoints before the active one.
    fn iter_preferred(&self) -> impl Iterator<Item = EndpointIndex> {
        self.order.iter().copied().take_while(|&index| index != self.active)
    }
}

impl Routes {
    pub fn new(endpoint_count: usize, block_interval: Duration) -> Self {
        Self {
            routes: Vec::new(),
            route_ids: BTreeMap::new(),
            endpoints: vec![Health::new(); endpoint_count],
            best_height: Height(0),
            height_spread: COMMIT_SPREAD.div_duration_f64(block_interval).ceil() as u64,
            answered_probe_time: None,
            last_tick: Default::default(),
            probe_delay: block_interval.max(REFERENCE_BLOCK_INTERVAL),
            faults: VecDeque::new(),
            activations: VecDeque::new(),
        }
    }

    pub fn set_block_interval(&mut self, block_interval: Duration) {
        Self { height_spread: self.height_spread, probe_delay: self.probe_delay, .. } =
            Self::new(0, block_interval);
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
                submission_count: 0,
                liveness_timeout: Penalty::new(LIVENESS_TIMEOUT),
                overloaded_until: MonotonicTime(0),
            });
        }
        id
    }

    pub fn get_active(&self, route: RouteId) -> EndpointIndex {
        self.routes[route.0].active
    }

    pub fn get_endpoint_count(&self, route: RouteId) -> usize {
        self.routes[route.0].order.len()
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

    pub fn is_responsive(&self, endpoint: EndpointIndex) -> bool {
        self.endpoints[endpoint].is_answering()
    }

    pub fn is_overloaded(&self, route: RouteId, now: MonotonicTime) -> bool {
        now < self.routes[route.0].overloaded_until
    }

    pub fn record_overload(&mut self, route: RouteId, ends_at: MonotonicTime) {
        self.routes[route.0].overloaded_until = ends_at;
    }

    pub fn select_endpoint(&self, route: RouteId, tried: &[EndpointIndex]) -> Option<EndpointIndex> {
        let route = &self.routes[route.0];
        if !tried.contains(&route.active) {
            return Some(route.active);
        }
        let untried = route.order.iter().copied().filter(|index| !tried.contains(index));
        untried.min_by_key(|&index| (self.rank_endpoint(route, index), !self.is_near(route, index)))
    }

    fn is_near(&self, route: &Route, endpoint: EndpointIndex) -> bool {
        let round_trips = self.endpoints[endpoint].round_trip.zip(self.endpoints[route.order[0]].round_trip);
        round_trips.is_some_and(|(round_trip, first)| round_trip <= first + NEAR_MARGIN)
            || endpoint == route.order[0]
    }

    /// Returns an endpoint that is worth a resend: the active one, another available one that answers its probes,
    /// or any other that follows the chain.
    pub fn select_successor(
        &self,
        route: RouteId,
        is_tried: impl Fn(EndpointIndex) -> bool,
    ) -> Option<EndpointIndex> {
        let route = &self.routes[route.0];
        let active = route.active;
        // A failover has passed over the endpoints before the active one, so they come last.
        let (earlier, later) = route.order.split_at(route.order.iter().position(|&index| index == active)?);
        let mut untried = later.iter().chain(earlier).copied().filter(|&index| !is_tried(index));
        let is_answering = |index| {
            self.is_available(index) && (index == active || !self.is_overtaken(&self.endpoints[index]))
        };
        untried
            .clone()
            .find(|&index| is_answering(index))
            .or_else(|| untried.find(|&index| self.is_usable(index)))
    }

    /// A suspension can outlast a window, and a faulty node may have caused one for dropping.
    fn is_usable(&self, endpoint: EndpointIndex) -> bool {
        self.endpoints[endpoint].suspension.is_none_or(|it| it.has_recovered || it.fault == Fault::Dropping)
    }

    /// Whether `endpoint` precedes `other` in the order of `route`.
    pub fn is_preferred(&self, route: RouteId, endpoint: EndpointIndex, other: EndpointIndex) -> bool {
        self.routes[route.0].order.iter().take_while(|&&index| index != other).any(|&index| index == endpoint)
    }

    /// Returns an endpoint other than `failed` for a transaction of `submitted_at` that has met only faulty nodes: any
    /// that is not known to be faulty since then. An idle route sends no probes, so its suspensions outlast their causes.
    pub fn select_last_resort(
        &self,
        route: RouteId,
        failed: EndpointIndex,
        submitted_at: MonotonicTime,
    ) -> Option<EndpointIndex> {
        let route = &self.routes[route.0];
        let is_candidate = |index: &EndpointIndex| {
            *index != failed
                && (self.is_available(*index) || self.endpoints[*index].may_have_recovered(submitted_at))
        };
        route.order.iter().copied().filter(is_candidate).min_by_key(|&index| self.rank_endpoint(route, index))
    }

    /// Returns the available endpoints of `route` other than `excluded`, in order of preference.
    fn iter_alternatives(
        &self,
        route: RouteId,
        excluded: EndpointIndex,
    ) -> impl Iterator<Item = EndpointIndex> {
        self.iter_available(route).filter(move |&index| index != excluded)
    }

    /// Returns the alternative to `excluded` at `position`, modulo the number of available ones, counting from the best of
    /// those with the lowest `get_cost`. A suspended one is selected only if its first cost is lower.
    pub fn select_alternative(
        &self,
        id: RouteId,
        excluded: EndpointIndex,
        position: usize,
        get_cost: impl Fn(EndpointIndex) -> (usize, usize),
    ) -> Option<EndpointIndex> {
        let route = &self.routes[id.0];
        let mut alternatives = Vec::from_iter(
            route.order.iter().copied().filter(|&index| index != excluded && self.is_usable(index)),
        );
        alternatives.sort_by_cached_key(|&index| {
            let (first_cost, second_cost) = get_cost(index);
            (
                first_cost,
                !self.is_available(index),
                second_cost,
                index != route.active,
                self.rank_endpoint(route, index),
            )
        });
        alternatives.get(position % self.iter_alternatives(id, excluded).count().max(1)).copied()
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
        let is_region_failing = self.is_region_failing(route, health);
        if !is_region_failing
            && active.is_suspended_for_lag()
            && self.can_take_over(active, health, MAX_SUCCESSOR_QUIET_TIME)
        {
            return Rank::PromptLocally;
        }
        let quiet_start = self.get_quiet_start(route);
        let suspected_at =
            route.missing_height.map_or(quiet_start, |(_, time)| time.min(quiet_start)) + self.probe_delay;
        // Another route may have probed the active endpoint before this one began to wait for it.
        let unanswered_since = active.probed_at.filter(|_| active.is_probing);
        let suspected_at =
            unanswered_since.map_or(suspected_at, |time| suspected_at.min(time + TICK_INTERVAL));
        let answered_at = health.answered_probe.map_or(MonotonicTime(0), |probe| probe.answered_at);
        match answered_at.max(health.advanced_at) >= suspected_at {
            _ if self.is_overtaken(health) => Rank::Silent,
            true if is_region_failing => Rank::InFailingRegion,
            true if health.height > active.height => Rank::Ahead,
            true if health.height + self.height_spread.saturating_mul(2) >= active.height => Rank::Responsive,
            true => Rank::Behind,
            false => Rank::Untested,
        }
    }

    /// Whether `route` has just lost two endpoints in the region of `health`. Moving through its other nodes would cost a
    /// timeout and one of `max_send_count` for each.
    fn is_region_failing(&self, route: &Route, health: &Health) -> bool {
        let has_just_failed = |&index: &EndpointIndex| {
            let other = &self.endpoints[index];
            (MAX_PROMPT_ANSWER_DELAY..REGION_FAILURE_WINDOW).contains(&(self.last_tick.0 - other.advanced_at))
                && other.suspension.map_or(index == route.active, |it| other.advanced_at <= it.failed_at)
                && other.shares_region(health)
        };
        route.iter_preferred().chain([route.active]).filter(has_just_failed).count() >= 2
    }

    /// Whether the probe of `health` is a tick later than its round trip, although one that is no older has an answer.
    fn is_overtaken(&self, health: &Health) -> bool {
        health.get_probe_duration(self.last_tick.0) >= health.round_trip.unwrap_or_default() + TICK_INTERVAL
            && self.answered_probe_time >= health.probed_at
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
        let (run_time, health) = (self.get_run_time(now), &mut self.endpoints[endpoint]);
        if height <= health.height {
            return;
        }
        (health.height, health.advanced_at) = (height, now);
        health.lag.record_own_height(height, run_time);
        self.best_height = self.best_height.max(height);
        for index in 0..self.endpoints.len() {
            let other = &self.endpoints[index];
            if other.height < height
                && other.lag.is_watched(now)
                && other.shares_region(&self.endpoints[endpoint])
            {
                self.endpoints[index].lag.record_missing_height(height, run_time);
            }
        }
    }

    /// Returns the time for which the client has been running. A late tick shows a pause, which does not count.
    fn get_run_time(&self, now: MonotonicTime) -> Duration {
        self.last_tick.1 + (now - self.last_tick.0).min(TICK_INTERVAL)
    }

    pub fn record_submission(&mut self, route: RouteId) {
        self.routes[route.0].submission_count += 1;
    }

    /// Call it once per tick.
    pub fn record_load(&mut self, endpoint: EndpointIndex, answer_delay: Duration, is_saturated: bool) {
        let health = &mut self.endpoints[endpoint];
        health
            .lag
            .record_answer_delay(answer_delay.saturating_sub(health.round_trip.unwrap_or(Duration::MAX)));
        health.is_saturated = is_saturated;
    }

    pub fn record_draining(&mut self, endpoint: EndpointIndex, now: MonotonicTime) {
        self.endpoints[endpoint].draining_until = now + DRAINING_DURATION;
    }

    pub fn record_watch(&mut self, endpoint: EndpointIndex, now: MonotonicTime) {
        self.endpoints[endpoint].lag.record_watch(now);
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
        let timed_out_routes = std::mem::take(&mut health.timed_out_routes);
        if let Some(fault) = result.as_ref().err().and_then(Fault::from_error) {
            return self.record_fault(endpoint, fault, now);
        }
        timed_out_routes.iter().for_each(|id| self.routes[id.0].liveness_timeout.start_period(now));
        health.answered_probe = health.probed_at.map(|sent_at| AnsweredProbe { sent_at, answered_at: now });
        self.answered_probe_time = self.answered_probe_time.max(health.probed_at);
        health.round_trip =
            health.round_trip.into_iter().chain(health.probed_at.map(|time| now - time)).min();
        let Ok(height) = result else { return };
        self.record_height(endpoint, height, now);
        let was_available = self.is_available(endpoint);
        let is_current = height + self.height_spread >= self.best_height;
        let is_peer =
            |other: &Health| other.suspension.is_none() && other.shares_region(&self.endpoints[endpoint]);
        let has_peer = !was_available && self.endpoints.iter().any(is_peer);
        self.endpoints[endpoint].review_suspension(height, self.best_height, is_current, has_peer, now);
        let can_replace = |active: &Health| !was_available || height >= active.height;
        self.select_active_endpoints(|index, active| index == endpoint && can_replace(active), now);
    }

    pub fn record_fault(&mut self, endpoint: EndpointIndex, fault: Fault, now: MonotonicTime) {
        if self.endpoints[endpoint].record_fault(fault, self.best_height, now) || fault.loses_submissions() {
            self.faults.push_back((endpoint, fault));
        }
        self.select_active_endpoints(|_, _| false, now);
    }

    /// A route keeps its active endpoint until that is suspended, or a near or preferred one `can_replace` it.
    fn select_active_endpoints(
        &mut self,
        can_replace: impl Fn(EndpointIndex, &Health) -> bool,
        now: MonotonicTime,
    ) {
        for index in 0..self.routes.len() {
            let route = &self.routes[index];
            let order = route.order.iter().copied();
            let best = if self.is_available(route.active) {
                let is_candidate = |&it: &EndpointIndex| {
                    it == route.active
                        || can_replace(it, &self.endpoints[route.active])
                            && self.is_available(it)
                            && !self.is_region_failing(route, &self.endpoints[it])
                };
                order.filter(is_candidate).min_by_key(|&it| !self.is_near(route, it))
            } else {
                order.min_by_key(|&it| {
                    (self.rank_endpoint(route, it), self.get_fault_time(it), !self.is_near(route, it))
                })
            };
            if let Some(best) = best.filter(|&best| best != route.active) {
                let route = &mut self.routes[index];
                self.endpoints[route.active].left_at = Some(now);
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
}
