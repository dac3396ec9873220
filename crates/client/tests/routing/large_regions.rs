//! One client with a route for each of the 25 nodes of its region, as in `jonquil load`. Times are in milliseconds.

use std::collections::BTreeSet;

use crate::finish_run;
use crate::network::{Behavior, Network};

const REGION_SIZE: usize = 25;
const BLOCK_INTERVAL: u64 = 40;

/// Each route lists two local nodes, and then one node of each region in turn.
fn start_network(warm_up_duration: u64) -> Network {
    let build_order = |first: usize| {
        let mut order = Vec::from_iter(0..3 * REGION_SIZE);
        order.sort_by_key(|index| {
            let (region, step) = (index / REGION_SIZE, (index + REGION_SIZE - first) % REGION_SIZE);
            (step.saturating_sub(usize::from(region == 0)), region, step)
        });
        order
    };
    let mut network =
        Network::from_orders(&Vec::from_iter((0..REGION_SIZE).map(build_order)), BLOCK_INTERVAL);
    network.run_load(warm_up_duration, 2);
    network
}

#[test]
fn region_whose_nodes_freeze_at_different_heights_costs_one_timeout() {
    for (freeze_interval, stride) in [(0, 1), (2, 1), (2, 7), (4, 24), (8, 1), (8, 7)] {
        let mut network = start_network(2500 + 13 * stride as u64);
        for index in 0..REGION_SIZE {
            network.behaviors[index * stride % REGION_SIZE] = Behavior::Frozen;
            network.run_load(freeze_interval, 8);
        }
        let frozen_at = network.time;
        network.next_block_at += 600;
        network.run_load(2000, 8);
        let summary = finish_run(&mut network, 0);
        let context =
            format!("freeze_interval {freeze_interval}, stride {stride}: {:?}", network.activations);
        assert!(summary.refused_count == 0 && summary.max_latency <= 1200, "{context}");
        assert!(network.activations.iter().all(|(time, _)| *time <= frozen_at + 500), "{context}");
        let successors = BTreeSet::from_iter(network.activations.iter().map(|(_, endpoint)| *endpoint));
        assert!(successors.range(REGION_SIZE..).count() >= 20, "{context}");
    }
}

#[test]
fn slow_nodes_are_left_for_different_local_nodes() {
    for behavior in
        [Behavior::SlowAdmission(120), Behavior::Throttled(75), Behavior::Slow(50), Behavior::Lagging(60)]
    {
        let mut network = start_network(2000);
        (network.behaviors[0], network.behaviors[2]) = (behavior, behavior);
        network.run_load(7000, 2);
        let summary = finish_run(&mut network, 4000);
        assert!(summary.refused_count == 0 && summary.max_latency <= 400, "{behavior:?}");
        let has_left = matches!(network.activations[..], [(_, 1), (_, 3)] | [(_, 3), (_, 1)]);
        assert!(has_left, "the routes keep nodes with {behavior:?}");
    }
}

#[test]
fn delay_of_most_nodes_causes_no_failover() {
    for build_behavior in [Behavior::SlowAdmission, Behavior::Throttled, Behavior::Lagging] {
        let mut network = start_network(2000);
        for index in 0..REGION_SIZE - 3 {
            network.behaviors[index] = build_behavior(60 + index as u64);
        }
        network.run_load(4000, 10);
        assert_eq!(
            finish_run(&mut network, 0).sends_per_transaction,
            1.0,
            "resends with {:?}",
            build_behavior(60)
        );
        assert_eq!(network.activations, []);
    }
}

#[test]
fn routes_do_not_follow_a_freeze_from_node_to_node() {
    for (freeze_interval, rate) in [(40, 8), (60, 2), (100, 2), (200, 2)] {
        let mut network = start_network(2513);
        network.select_route = |account| if account % 499 == 0 { account / 499 } else { account % 5 };
        network.run_load(1500, rate);
        for index in 0..REGION_SIZE {
            network.behaviors[index] = Behavior::Frozen;
            network.next_block_at += if index == REGION_SIZE / 2 { 500 } else { 0 };
            network.run_load(freeze_interval, rate);
        }
        network.run_load(3000, rate);
        let summary = finish_run(&mut network, 0);
        assert!(
            summary.refused_count == 0 && summary.max_latency <= 1400,
            "the routes follow the freeze with freeze_interval {freeze_interval}: {summary:?}"
        );
    }
}

#[test]
fn height_that_only_frozen_nodes_have_shown_suspends_no_other_node() {
    let mut network = start_network(3000);
    network.behaviors[REGION_SIZE..].fill(Behavior::Lagging(2000));
    network.run_load(2 * BLOCK_INTERVAL, 2);
    network.behaviors.fill(Behavior::Healthy);
    network.behaviors[..REGION_SIZE].fill(Behavior::Frozen);
    network.next_block_at += 1900;
    network.run_load(4000, 2);
    let summary = finish_run(&mut network, 0);
    assert!(summary.refused_count == 0 && summary.max_latency <= 2400);
    assert_eq!(network.activations.len(), REGION_SIZE);
}

#[test]
#[should_panic(expected = "routes have moved to the first node that resumed")]
fn routes_do_not_concentrate_on_the_first_node_that_resumes() {
    let mut network = start_network(2500);
    network.behaviors[..REGION_SIZE].fill(Behavior::Frozen);
    network.run_load(6000, 2);
    network.activations.clear();
    network.behaviors[19] = Behavior::Healthy;
    network.run_load(5000, 2);
    let route_count = network.activations.iter().filter(|(_, endpoint)| *endpoint == 19).count();
    assert!(route_count <= REGION_SIZE / 5, "{route_count} routes have moved to the first node that resumed");
}
