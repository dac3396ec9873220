//! Failover, resends and overload on virtual time. Times are in milliseconds.

mod chain;
mod large_regions;
mod light_load;
mod network;
mod random_faults;
mod random_order;
mod sessions;
mod transport;

use jonquil_client::routing::Resolution;

use crate::network::{Behavior, Network, REGION_SIZE, Record};

#[derive(Debug, PartialEq)]
struct Summary {
    refused_count: usize,
    /// Until a transaction was confirmed or refused.
    max_latency: u64,
    sends_per_transaction: f64,
}

fn start_network(warm_up_duration: u64) -> Network {
    let mut network = Network::new();
    network.run_load(warm_up_duration, 1);
    network
}

/// Lets all transactions resolve, and checks what must hold after every fault. `max_latency` covers the
/// submissions from `start_time` on.
fn finish_run(network: &mut Network, start_time: u64) -> Summary {
    network.run_load(10_000, 0);
    let (mut refused_count, mut max_latency) = (0, 0);
    for record in network.records.values() {
        let (resolution, latency) = record.resolution.as_ref().expect("every transaction is resolved");
        match (resolution, record.height) {
            (Resolution::Confirmed(()), Some(_)) => {}
            (Resolution::Refused(_), None) => refused_count += 1,
            other => panic!("the resolution and the height of a transaction are {other:?}"),
        }
        max_latency = max_latency.max(if record.submitted_at >= start_time { *latency } else { 0 });
    }
    let sends_per_transaction = network.send_count as f64 / network.records.len() as f64;
    let summary = Summary { refused_count, max_latency, sends_per_transaction };
    println!("{summary:?}, {} probes, {} activations", network.probe_count, network.activations.len());
    println!("{} skips", network.skip_count);
    assert_eq!(network.reordered_count, 0);
    assert!(network.skip_count <= refused_count.min(network.records.len() / 8));
    summary
}

#[test]
fn healthy_network_gets_each_transaction_once_and_few_probes() {
    let mut network = start_network(10_000);
    let summary = finish_run(&mut network, 0);
    assert_eq!((summary.refused_count, summary.sends_per_transaction), (0, 1.0));
    assert!(network.activations.is_empty() && network.probe_count <= 25);
}

#[test]
fn frozen_region_costs_one_failover() {
    for (offset, commit_gap) in (0..20).flat_map(|index| [(index * 107, 0), (index * 107, 800)]) {
        let mut network = start_network(3000 + offset);
        network.behaviors[..REGION_SIZE].fill(Behavior::Frozen);
        (network.next_block_at, network.commit_delay) = (network.next_block_at + commit_gap, 550);
        network.run_load(4000, 1);
        let summary = finish_run(&mut network, 0);
        assert!(summary.refused_count == 0 && summary.max_latency <= 1500);
        assert!(matches!(network.activations[..], [(time, REGION_SIZE)] if time <= 3500 + offset));
    }
}

#[test]
fn failover_prefers_a_trailing_node_that_answers_to_untested_ones() {
    for offset in (0..20).map(|index| index * 107) {
        let mut network = start_network(2000);
        network.behaviors[REGION_SIZE..].fill(Behavior::Lagging(100));
        network.run_load(1000 + offset, 1);
        // The frozen region has shown a height that the others commit only after the gap.
        network.behaviors[REGION_SIZE..].fill(Behavior::Lagging(900));
        network.run_load(network.next_block_at + 5 - network.time, 1);
        network.behaviors.fill(Behavior::Healthy);
        network.behaviors[..REGION_SIZE].fill(Behavior::Frozen);
        (network.next_block_at, network.commit_delay) = (network.next_block_at + 800, 550);
        network.run_load(4000, 1);
        let summary = finish_run(&mut network, 0);
        assert!(summary.refused_count == 0 && summary.max_latency <= 1500);
        assert!(matches!(network.activations[..], [(_, REGION_SIZE)]));
    }
}

#[test]
fn frozen_or_refusing_successor_of_a_frozen_region_costs_no_timeout() {
    for (offset, behavior) in
        (0..10).flat_map(|index| [Behavior::Frozen, Behavior::Refusing].map(|it| (index * 107, it)))
    {
        let mut network = start_network(3000 + offset);
        network.behaviors[..REGION_SIZE].fill(Behavior::Frozen);
        network.behaviors[REGION_SIZE] = behavior;
        (network.next_block_at, network.commit_delay) = (network.next_block_at + 800, 550);
        network.run_load(4000, 1);
        let summary = finish_run(&mut network, 0);
        assert!(summary.refused_count == 0 && summary.max_latency <= 1750, "{behavior:?}");
    }
}

#[test]
fn returning_node_gets_no_traffic_until_it_has_caught_up() {
    for (faulty_count, lag) in [(1, 100), (1, 1400), (REGION_SIZE, 400), (REGION_SIZE, 1400)] {
        let mut network = start_network(3000);
        for behavior in [Behavior::Frozen, Behavior::Lagging(lag)] {
            network.behaviors[..faulty_count].fill(behavior);
            network.run_load(10_000, 1);
        }
        assert_eq!(network.activations.len(), 1, "faulty_count {faulty_count}, lag {lag}");
        network.behaviors.fill(Behavior::Healthy);
        network.run_load(20_000, 1);
        assert_eq!(finish_run(&mut network, 0).refused_count, 0);
        assert!(matches!(network.activations[..], [.., (_, 0)]));
    }
}

/// The transactions that the former endpoint has not answered stay on it when the route returns.
#[test]
fn endpoint_that_freezes_while_its_route_returns_costs_one_timeout() {
    let start_recovery = || {
        let mut network = start_network(3000);
        network.behaviors[..REGION_SIZE].fill(Behavior::Frozen);
        network.run_load(2500, 1);
        network.behaviors[0] = Behavior::Healthy;
        network
    };
    let mut network = start_recovery();
    network.run_load(6000, 1);
    let [(_, former), (returned_at, 0)] = network.activations[..] else {
        panic!("{:?}", network.activations)
    };
    for frozen_at in (returned_at - 800..returned_at + 200).step_by(50) {
        let mut network = start_recovery();
        network.run_load(frozen_at - network.time, 1);
        network.behaviors[former] = Behavior::Frozen;
        network.run_load(3000, 1);
        let summary = finish_run(&mut network, frozen_at - 100);
        // A freeze without a return costs up to 1,304 ms.
        assert!(
            summary.refused_count == 0 && summary.max_latency <= 1400,
            "frozen at {frozen_at}: {summary:?}"
        );
    }
}

#[test]
fn node_that_admits_slowly_is_left_without_a_refusal() {
    for (delay, rate) in [(400, 1), (1200, 1), (400, 20), (1200, 20)] {
        let mut network = start_network(2000);
        // The second move waits twice as long, which exceeds the timeout of the client's queue.
        for index in 0..2 {
            network.behaviors[index] = Behavior::SlowAdmission(delay << index);
            network.run_load(1500, rate);
        }
        let summary = finish_run(&mut network, 0);
        assert!(summary.refused_count == 0 && summary.max_latency <= 1000, "delay {delay}, rate {rate}");
        assert!(matches!(network.activations[..], [(_, 1), (_, 2)]));
    }
}

#[test]
fn answers_that_the_only_node_holds_for_a_fee_cause_no_refusal() {
    let mut network = start_network(2000);
    network.behaviors.fill(Behavior::Down);
    network.behaviors[0] = Behavior::SlowAdmission(600);
    network.run_load(5000, 4);
    assert_eq!(finish_run(&mut network, 0).refused_count, 0);
}

#[test]
fn lasting_lag_is_tolerated_only_if_it_is_small() {
    for (lag, activation_count) in [(25, 0), (60, 1)] {
        let mut network = start_network(3000);
        network.behaviors[0] = Behavior::Lagging(lag);
        network.run_load(30_000, 1);
        assert_eq!(network.activations.len(), activation_count, "lag {lag}");
    }
}

#[test]
fn refusals_end_with_a_long_overload_although_one_node_still_refuses() {
    for duration in [4000, 9000, 17_000] {
        let mut network = start_network(1000);
        network.capacity = 2;
        network.run_load(duration, 6);
        network.behaviors[0] = Behavior::Refusing;
        let recovered_at = network.time + 1100;
        network.run_load(4000, 1);
        finish_run(&mut network, 0);
        assert!(network.records.values().all(|it| it.submitted_at < recovered_at || it.height.is_some()));
    }
}

#[test]
fn faulty_endpoints_are_left_in_order() {
    for (behavior, faulty_count, max_latency) in [
        (Behavior::Partitioned, 7, 2000),
        (Behavior::Stalled, 7, 1500),
        (Behavior::Dropping, 1, 2000),
        (Behavior::Dropping, 2, 3000),
        (Behavior::Withholding, 1, 1500),
        (Behavior::Refusing, 2, 1000),
        (Behavior::Slow(700), 1, 1500),
    ] {
        let mut network = start_network(3000);
        network.behaviors[..faulty_count].fill(behavior);
        network.run_load(10_000, 1);
        let summary = finish_run(&mut network, 0);
        assert!(summary.refused_count == 0 && summary.max_latency <= max_latency, "{behavior:?}");
    }
}

#[test]
fn version_1_transactions_fail_over_without_a_refusal() {
    for behavior in [Behavior::Frozen, Behavior::Stalled, Behavior::Dropping, Behavior::Refusing] {
        let mut network = Network::new();
        network.uses_sessions = false;
        network.run_load(3000, 1);
        network.behaviors[0] = behavior;
        network.run_load(5000, 1);
        let summary = finish_run(&mut network, 0);
        assert!(summary.refused_count == 0 && summary.max_latency <= 2000, "{behavior:?}");
    }
}

#[test]
fn preferred_endpoint_is_used_again_after_it_recovers() {
    let mut network = start_network(3000);
    for behavior in [Behavior::Frozen, Behavior::Healthy] {
        network.behaviors[0] = behavior;
        network.run_load(5000, 1);
    }
    assert_eq!(finish_run(&mut network, 0).refused_count, 0);
    assert!(matches!(network.activations[..], [(_, 1), (_, 0)]));
}

#[test]
fn lagging_node_is_left_quickly_and_retried_rarely() {
    for (offset, lag) in (0..8).flat_map(|index| [200, 400, 1400].map(|lag| (index * 107, lag))) {
        let mut network = start_network(3000 + offset);
        let first_late_block_at = network.next_block_at;
        for behavior in [Behavior::Lagging(lag), Behavior::Healthy].repeat(2) {
            network.behaviors[0] = behavior;
            network.run_load(1500, 1);
        }
        let summary = finish_run(&mut network, 0);
        assert!(summary.refused_count == 0 && summary.max_latency <= 750);
        assert!(matches!(network.activations[..], [(time, 1)] if time <= first_late_block_at + 600));
    }
}

#[test]
fn lag_of_all_nodes_causes_no_failover() {
    let mut network = start_network(3000);
    network.behaviors.fill(Behavior::Lagging(400));
    network.run_load(10_000, 1);
    assert_eq!(finish_run(&mut network, 0).sends_per_transaction, 1.0);
    assert_eq!(network.activations, []);
}

#[test]
fn lag_that_follows_the_load_moves_it_three_times() {
    let mut network = start_network(3000);
    for _ in 0..50 {
        network.behaviors.fill(Behavior::Healthy);
        network.behaviors[network.activations.last().map_or(0, |it| it.1)] = Behavior::Lagging(300);
        network.run_load(100, 1);
    }
    assert_eq!(network.activations.len(), 3);
    assert_eq!(finish_run(&mut network, 0).refused_count, 0);
}

#[test]
fn slow_chain_causes_no_failover_and_almost_no_resend() {
    for (commit_gap, commit_delay) in [(0, 6000), (6000, 350)] {
        let mut network = start_network(3000);
        (network.next_block_at, network.commit_delay) = (network.next_block_at + commit_gap, commit_delay);
        network.run_load(15_000, 1);
        let summary = finish_run(&mut network, 0);
        assert!(summary.refused_count == 0 && summary.sends_per_transaction < 1.01);
        assert_eq!(network.activations, []);
    }
}

#[test]
fn stall_refuses_only_what_no_node_has_accepted() {
    let mut network = start_network(3000);
    network.next_block_at += 10_000;
    network.run_load(2000, 1);
    network.behaviors.fill(Behavior::Stalled);
    network.run_load(8000, 1);
    network.behaviors.fill(Behavior::Healthy);
    network.run_load(7000, 1);
    let summary = finish_run(&mut network, 16_000);
    assert!((3000..=8100).contains(&summary.refused_count));
    assert!(summary.max_latency < 1000 && summary.sends_per_transaction < 2.0);
}

#[test]
fn overload_is_answered_promptly_and_not_multiplied() {
    for (behavior, max_latency) in [(Behavior::Healthy, 1000), (Behavior::Frozen, 10_000)] {
        let mut network = start_network(3000);
        network.capacity = 2;
        network.run_load(5000, 10);
        network.behaviors[0] = behavior;
        network.run_load(5000, 10);
        let summary = finish_run(&mut network, 0);
        assert!((70_000..=81_500).contains(&summary.refused_count));
        assert!(summary.max_latency <= max_latency);
        assert!(summary.sends_per_transaction < if behavior == Behavior::Healthy { 1.05 } else { 1.3 });
    }
}

#[test]
fn node_that_cannot_keep_up_gets_no_more_than_the_window() {
    let mut network = Network::new();
    network.behaviors.fill(Behavior::Slow(400));
    network.run_load(2000, 100);
    let summary = finish_run(&mut network, 0);
    assert!(summary.sends_per_transaction < 0.35 && summary.max_latency <= 1500);
}

#[test]
fn cancel_of_a_light_signer_passes_a_backlog_of_cancels() {
    let mut network = Network::new();
    network.behaviors.fill(Behavior::Slow(400));
    network.is_cancel = |sequence| sequence % 2 == 0 || sequence % 100 == 1;
    network.run_load(2000, 100);
    assert!(finish_run(&mut network, 0).max_latency <= 1500);
    for record in network.records.values().filter(|record| record.sequence % 100 == 1) {
        assert!(matches!(record.resolution, Some((Resolution::Confirmed(()), ..=950))));
    }
}

#[test]
fn cancel_of_a_light_signer_tries_another_node_in_an_overload() {
    let mut network = start_network(3000);
    (network.capacity, network.is_cancel) = (2, |sequence| sequence % 100 == 1);
    network.behaviors[0] = Behavior::Refusing;
    network.run_load(3000, 10);
    assert!(finish_run(&mut network, 0).refused_count > 20_000);
    assert!(network.records.values().all(|record| record.sequence % 100 != 1 || record.height.is_some()));
}

#[test]
fn backlog_for_a_saturated_node_is_refused_early_and_ends_with_the_surge() {
    let mut network = start_network(1000);
    network.behaviors.fill(Behavior::Slow(250));
    network.capacity = 2;
    network.run_load(4000, 50);
    network.run_load(2000, 1);
    finish_run(&mut network, 0);
    for record in network.records.values() {
        if let Some((Resolution::Refused(_), latency)) = record.resolution {
            let submitted_at = record.submitted_at;
            assert!(
                latency <= 1000 && submitted_at <= 5500,
                "latency {latency}, submitted_at {submitted_at}"
            );
        }
    }
}

#[test]
fn equal_inputs_give_equal_decisions() {
    let run_failover = || {
        let mut network = start_network(1000);
        (network.behaviors[0], network.capacity) = (Behavior::Frozen, 2);
        network.run_load(2000, 3);
        let resolutions = network.records.into_iter().map(|(id, record)| (id, record.resolution));
        std::collections::BTreeMap::from_iter(resolutions)
    };
    assert!(run_failover() == run_failover());
}

#[test]
fn idle_client_asks_each_suspended_endpoint_before_it_reports_a_refusal() {
    for (behavior, idle_duration) in
        [(Behavior::Down, 1500), (Behavior::Down, 60_000), (Behavior::Stalled, 60_000)]
    {
        for healthy_index in [0, 1, 7, 14] {
            let mut network = Network::new();
            network.behaviors.fill(behavior);
            network.run_load(1, 1);
            network.run_load(3000 + idle_duration, 0);
            network.behaviors[healthy_index] = Behavior::Healthy;
            network.run_load(200, 0);
            network.run_load(1, 1);
            let summary = finish_run(&mut network, 0);
            assert_eq!(summary.refused_count, 1, "{behavior:?}, healthy_index {healthy_index}");
        }
    }
}

/// Returns an idle network whose client has found every endpoint down, and then endpoint 0 healthy.
fn start_network_with_one_endpoint() -> Network {
    let mut network = Network::new();
    network.behaviors.fill(Behavior::Down);
    network.run_load(1, 1);
    network.run_load(3000, 0);
    network.behaviors[0] = Behavior::Healthy;
    network.run_load(10_000, 1);
    network.run_load(10_000, 0);
    network.send_endpoints.clear();
    network
}

#[test]
fn verdict_of_a_healthy_endpoint_moves_no_signer_to_a_dead_one() {
    let mut network = start_network_with_one_endpoint();
    network.behaviors[0] = Behavior::Invalidating;
    network.run_load(1000, 1);
    finish_run(&mut network, 0);
    assert!(network.send_endpoints.iter().all(|endpoint| *endpoint == 0));
}

#[test]
fn refusing_endpoint_does_not_hide_a_suspended_one_that_has_recovered() {
    let mut network = start_network_with_one_endpoint();
    (network.behaviors[0], network.behaviors[7]) = (Behavior::Refusing, Behavior::Healthy);
    let recovered_at = network.time + 4000;
    network.run_load(6000, 1);
    finish_run(&mut network, 0);
    assert!(network.records.values().all(|it| it.submitted_at < recovered_at || it.height.is_some()));
}

#[test]
fn signer_that_has_moved_to_dead_endpoints_returns_to_a_recovered_one() {
    let mut network = start_network_with_one_endpoint();
    network.behaviors[0] = Behavior::Down;
    network.run_load(50, 1);
    network.behaviors[0] = Behavior::Healthy;
    let recovered_at = network.time;
    network.run_load(3000, 1);
    finish_run(&mut network, 0);
    let is_late_refusal = |it: &&Record| it.submitted_at > recovered_at && it.height.is_none();
    assert_eq!(network.records.values().filter(is_late_refusal).count(), 0);
}

#[test]
fn slow_first_answer_after_a_stalled_node_causes_no_refusal() {
    let mut network = start_network(2000);
    network.behaviors.fill(Behavior::SlowAdmission(600));
    network.behaviors[0] = Behavior::Stalled;
    network.run_load(20, 1);
    assert_eq!(finish_run(&mut network, 0).refused_count, 0);
}

#[test]
fn transaction_at_a_stalled_node_reaches_a_recovered_one_during_its_suspension() {
    let mut network = Network::from_orders(&[vec![0, 1, 2]], 135);
    network.behaviors[2] = Behavior::Down;
    let run_light_load = |network: &mut Network, duration: u64| {
        for _ in 0..duration / 250 {
            network.run_load(1, 1);
            network.run_load(249, 0);
        }
    };
    // Each outage doubles the suspension of endpoint 0, the last one to 30 s.
    for exponent in 0..7 {
        network.behaviors[0] = Behavior::Healthy;
        run_light_load(&mut network, 5000 + (250 << exponent));
        network.behaviors[0] = Behavior::Down;
        run_light_load(&mut network, 1000);
    }
    network.run_load(1000, 0);
    (network.behaviors[0], network.behaviors[1]) = (Behavior::Healthy, Behavior::Dropping);
    let start_time = network.time;
    network.run_load(1, 1);
    network.run_load(100, 0);
    network.behaviors[1] = Behavior::Stalled;
    assert!(finish_run(&mut network, start_time).max_latency <= 5000);
}

#[test]
fn own_backlog_of_reads_moves_no_route_to_another_region() {
    for (draining_endpoint, activation_count) in [(Some(0), 0), (None, 1)] {
        let mut network = Network::from_orders(&[vec![0, 1, 2]], 135);
        network.run_load(3000, 1);
        (network.behaviors[0], network.draining_endpoint) = (Behavior::Slow(700), draining_endpoint);
        network.run_load(3000, 1);
        assert_eq!(network.activations.len(), activation_count);
    }
}

#[test]
fn failover_prefers_a_near_endpoint_to_an_earlier_distant_one() {
    // Each near endpoint is first in one route, so its round trip is known.
    let mut network = Network::from_orders(&[vec![0, 2, 4, 1, 3, 5], vec![1, 0, 2, 4, 3, 5]], 135);
    network.run_load(3000, 1);
    network.behaviors[0] = Behavior::Down;
    network.run_load(6000, 1);
    assert_eq!(finish_run(&mut network, 0).refused_count, 0);
    assert!(matches!(network.activations[..], [.., (_, 1)]), "{:?}", network.activations);
}
