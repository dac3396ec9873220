//! The routes from a follower to an active validator. Followers that list each other would otherwise take each other's
//! phase for proof of one.

use jonquil_engine::FollowerEvent;
use jonquil_types::{NodePhase, ValidatorIndex};
use tokio::sync::watch;

use super::Upstreams;

/// A route of this length counts as none.
const MAX_ROUTE_LENGTH: usize = 64;
/// Only the shortest routes of an upstream are kept. The limit is per upstream, so that none displaces another's.
const MAX_ROUTE_COUNT: usize = 8;
/// A route through a suspended upstream repeats the own ID this many more times, unless it is longer than that already.
/// A neighbour with another route then stops sending transactions to this node, and so can take those of this node.
const SUSPENDED_ROUTE_PADDING: usize = 16;

/// The IDs of the followers on the way to an active validator.
pub(crate) type Route = Vec<u64>;

/// The routes that one upstream has announced together.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct RouteSet {
    /// The routes without the own ID, shortest first.
    routes: Vec<Route>,
    /// Whether the upstream's shortest route has the own ID, so that it would send transactions back to this node.
    pub is_downstream: bool,
}

impl RouteSet {
    /// Returns the set of an upstream that has announced no route.
    pub fn for_validator() -> Self {
        Self { routes: vec![Route::new()], is_downstream: false }
    }

    /// The upstream's shortest route is inserted last.
    pub fn insert_route(&mut self, route: Route, follower_id: u64) {
        self.is_downstream = route.contains(&follower_id);
        if !self.is_downstream && route.len() < MAX_ROUTE_LENGTH {
            self.routes.insert(self.routes.partition_point(|other| other.len() < route.len()), route);
            self.routes.truncate(MAX_ROUTE_COUNT);
        }
    }
}

impl Upstreams {
    /// Records that upstream `index` claims `phase` and has `route_set`.
    pub(super) fn record_heartbeat(&self, index: usize, phase: NodePhase, route_set: &RouteSet) {
        let is_usable = phase != NodePhase::Active || !route_set.routes.is_empty();
        let phase = if is_usable { phase } else { NodePhase::Stalled };
        let mut state = self.members[index].state.lock();
        if state.phase != phase || state.route_set != *route_set {
            (state.phase, state.route_set) = (phase, route_set.clone());
            self.route_changes.send_replace(());
        }
        _ = self.events.try_send(FollowerEvent::Heartbeat(ValidatorIndex(index as u16), phase));
    }

    /// Until its next heartbeat, upstream `index` no longer counts as active.
    pub(super) fn record_silence(&self, index: usize) {
        if self.members[index].state.lock().phase == NodePhase::Active {
            self.record_heartbeat(index, NodePhase::Stalled, &RouteSet::default());
        }
    }

    /// Returns the routes from this follower through its active upstreams, shortest first. A downstream follower whose
    /// own route fails then already has the others.
    pub(crate) fn list_routes(&self) -> Vec<Route> {
        let mut routes = Vec::new();
        for state in self.members.iter().map(|member| member.state.lock()) {
            if state.phase == NodePhase::Active {
                routes.extend(state.route_set.routes.iter().map(|route| {
                    let is_padded =
                        state.get_suspension().is_some() && route.len() <= SUSPENDED_ROUTE_PADDING;
                    let id_count = 1 + if is_padded { SUSPENDED_ROUTE_PADDING } else { 0 };
                    [&vec![self.follower_id; id_count], &route[..]].concat()
                }));
            }
        }
        routes.sort_by_key(Vec::len);
        routes
    }

    /// The receiver is notified when the result of [`Self::list_routes`] may have changed, except by a suspension.
    /// The next heartbeat announces that, so that the batch that has caused it usually ends before the routes change.
    pub(crate) fn watch_routes(&self) -> watch::Receiver<()> {
        self.route_changes.subscribe()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use jonquil_types::Hash;
    use jonquil_types::testing::build_genesis;

    use super::*;

    /// Returns a follower with two connected upstreams, whose sessions never run.
    fn build_follower() -> Arc<Upstreams> {
        let genesis = build_genesis(0, 1, Duration::from_millis(200), Hash::default());
        let upstreams = Upstreams::build_disconnected(&genesis, 2);
        (0..2).for_each(|index| _ = upstreams.connect_test_session(index));
        upstreams
    }

    /// `sender` is the upstream `index` of `receiver`.
    fn announce_routes(sender: &Upstreams, receiver: &Upstreams, index: usize) {
        let mut route_set = RouteSet::default();
        sender
            .list_routes()
            .into_iter()
            .rev()
            .for_each(|it| route_set.insert_route(it, receiver.follower_id));
        receiver.record_heartbeat(index, NodePhase::Active, &route_set);
    }

    /// The outer followers list a validator and the middle one, which lists them.
    #[test]
    fn chain_of_followers_forwards_away_from_a_suspended_validator() {
        let [first, middle, last] = std::array::from_fn(|_| build_follower());
        let exchange_routes = || {
            for (index, outer) in [&first, &last].into_iter().enumerate().cycle().take(6) {
                outer.record_heartbeat(0, NodePhase::Active, &RouteSet::for_validator());
                announce_routes(outer, &middle, index);
                announce_routes(&middle, outer, 1);
            }
            [&first, &middle, &last].map(|follower| follower.list_preferred()[0])
        };
        assert_eq!(exchange_routes(), [0, 0, 0]);
        first.suspend_upstream(0, "it is congested");
        assert_eq!(exchange_routes(), [1, 1, 0]);
        last.suspend_upstream(0, "it is congested");
        // Each of two neighbours would otherwise wait for the other.
        assert!(!matches!(exchange_routes(), [1, 0, _] | [_, 1, 1]));
        first.members[0].state.lock().suspended_until = None;
        assert_eq!(exchange_routes(), [0, 0, 1]);
    }

    #[test]
    fn only_the_shortest_routes_without_the_own_id_are_kept() {
        let (follower_id, mut route_set) = (0, RouteSet::default());
        for route in (1..=MAX_ROUTE_LENGTH).rev().map(|length| vec![1; length]).chain([vec![follower_id]]) {
            route_set.insert_route(route, follower_id);
        }
        assert!(route_set.is_downstream && route_set.routes.iter().map(Vec::len).eq(1..=MAX_ROUTE_COUNT));
    }
}
