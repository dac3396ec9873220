//! The route on which the proposer's turn visits the regions, and the vote by which proposers replace it.
//!
//! A route is a cycle of region indexes, with each region once or twice. Only `update_region_route` decides validity.
//! The search and the cost are each proposer's opinion, from the delays that it has measured.

use std::time::Duration;

use jonquil_types::{RegionRoute, ValidatorIndex};

/// The time from a proposal to its child, besides the delay between their proposers.
const HANDOVER_TIME: Duration = Duration::from_millis(15);
/// A route is supported only below this share of the present cost, so that measurement errors change none.
const MAX_COST_RATIO: f64 = 0.9;
/// The search is on the critical path of a proposal. With more regions, the listed order stays.
pub const MAX_ROUTED_REGION_COUNT: usize = 128;
const MAX_SEARCH_PASS_COUNT: usize = 8;

/// Returns the route for an epoch without measurements. It visits the regions in pairs: the run of one from the second
/// half lies inside that of its counterpart in the first half.
fn build_initial_route(region_count: usize) -> Vec<u16> {
    let (count, pair_count) = (region_count as u16, region_count.div_ceil(2) as u16);
    (0..pair_count).flat_map(|first| [first, first + pair_count, first]).filter(|it| *it < count).collect()
}

/// Returns the region and the cycle of each turn. A cycle follows `route` once, with up to `run_length` turns per region.
/// An empty `route` stands for the initial one.
pub(crate) fn arrange_turns(
    regions: &[Vec<ValidatorIndex>],
    route: &[u16],
    run_length: usize,
) -> Vec<(usize, usize)> {
    let route = if route.is_empty() { &build_initial_route(regions.len()) } else { route };
    let cycle_count = regions.iter().map(|members| members.len().div_ceil(run_length)).max().unwrap_or(1);
    let mut turns = Vec::new();
    for (region, members) in regions.iter().enumerate() {
        let is_visit = |visited: &u16| usize::from(*visited) == region;
        let positions = [route.iter().position(is_visit), route.iter().rposition(is_visit)];
        for rank in 0..members.len() {
            let half_cycle = ((2 * rank + 1) * cycle_count - 1) / members.len();
            turns.push((half_cycle / 2, positions[half_cycle % 2], region));
        }
    }
    turns.sort_unstable();
    turns.into_iter().map(|(cycle, _, region)| (region, cycle)).collect()
}

/// Every route starts in region 0 and ends in another, so a replacement joins no two runs of one region.
fn is_valid_route(route: &[u16], region_count: usize) -> bool {
    let count_visits = |region| route.iter().filter(|visited| usize::from(**visited) == region).count();
    matches!(route, [0, .., (1..)])
        && route.len() <= 2 * region_count
        && route.iter().all(|region| usize::from(*region) < region_count)
        && (0..region_count).all(|region| matches!(count_visits(region), 1 | 2))
}

/// Returns the state of a block whose proposer supports `supported_route`. The candidate replaces the route once it has
/// `min_support`, in a block that `starts_rotation`.
pub(crate) fn update_region_route(
    parent: &RegionRoute,
    supported_route: Option<&[u16]>,
    region_count: usize,
    min_support: u16,
    starts_rotation: bool,
) -> RegionRoute {
    if starts_rotation && parent.support >= min_support {
        return RegionRoute { regions: parent.candidate.clone(), ..RegionRoute::default() };
    }
    let (candidate, support) = match (parent.support, supported_route) {
        (0, Some(route)) if is_valid_route(route, region_count) => (route, 1),
        (1.., Some(route)) if route == parent.candidate => (route, parent.support.saturating_add(1)),
        (0 | 1, _) => (&[][..], 0),
        _ => (&parent.candidate[..], parent.support - 1),
    };
    RegionRoute { regions: parent.regions.clone(), candidate: candidate.to_vec(), support }
}

pub(crate) struct RouteSearch<'a> {
    pub(crate) regions: &'a [Vec<ValidatorIndex>],
    pub(crate) run_length: usize,
    /// The one-way delay for each pair of regions. It must be symmetric.
    pub(crate) delays: &'a [Vec<Duration>],
    pub(crate) block_interval: Duration,
}

impl RouteSearch<'_> {
    /// Returns `candidate`, or without one the best route found, if it is clearly better than `route`.
    pub(crate) fn choose_supported_route(&self, route: &[u16], candidate: &[u16]) -> Option<Vec<u16>> {
        let routes = match candidate {
            [] => vec![self.search_route(true), self.search_route(false)],
            _ => vec![candidate.to_vec()],
        };
        let costs = routes.into_iter().map(|route| (self.compute_cost(&route), route));
        let (cost, best_route) = costs.min_by(|left, right| left.0.total_cmp(&right.0))?;
        (cost < MAX_COST_RATIO * self.compute_cost(route)).then_some(best_route)
    }

    /// Sums the squares of the times between proposals, to which the total wait of the transactions is proportional.
    fn compute_cost(&self, route: &[u16]) -> f64 {
        let turns = arrange_turns(self.regions, route, self.run_length);
        let delays =
            turns.iter().zip(turns.iter().cycle().skip(1)).map(|(from, to)| self.delays[from.0][to.0]);
        delays.map(|delay| self.block_interval.max(delay + HANDOVER_TIME).as_secs_f64().powi(2)).sum()
    }

    /// Returns a short ring, or else a short path that is followed in both directions, by 2-opt.
    fn search_route(&self, is_ring: bool) -> Vec<u16> {
        // A path is a ring through one more index, which has no cost.
        let get_cost = |from: usize, to: usize| {
            let delay = self.delays.get(from).and_then(|delays| delays.get(to));
            delay.map_or(0, |delay| ((*delay + HANDOVER_TIME).as_millis() as u64).pow(2))
        };
        let mut order = Vec::from_iter((0..self.regions.len() + usize::from(!is_ring)).rev());
        for _ in 0..MAX_SEARCH_PASS_COUNT {
            for start in 1..order.len() {
                for end in start + 1..order.len() {
                    let (before, after) = (order[start - 1], order[(end + 1) % order.len()]);
                    if get_cost(before, order[end]) + get_cost(order[start], after)
                        < get_cost(before, order[start]) + get_cost(order[end], after)
                    {
                        order[start..=end].reverse();
                    }
                }
            }
        }
        let mut route: Vec<_> = order[usize::from(!is_ring)..].iter().map(|region| *region as u16).collect();
        if !is_ring {
            route.extend(route.clone().into_iter().skip(1).rev().skip(1));
        }
        let start = route.iter().position(|region| *region == 0).unwrap_or(0);
        route.rotate_left(start);
        route
    }
}
