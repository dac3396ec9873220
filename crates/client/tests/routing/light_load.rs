//! One session whose load is too light to get a faulty endpoint suspended at the first check.

use jonquil_client::ErrorKind;

use crate::finish_run;
use crate::network::{Behavior, Network};

fn create_network(behavior: Behavior, faulty_count: usize, block_interval: u64) -> Network {
    let mut network = Network::from_orders(&[Vec::from_iter(0..15)], block_interval);
    network.select_account = |_| 0;
    network.behaviors[..faulty_count].fill(behavior);
    network
}

/// Submits one transaction every 250 ms.
fn submit_transactions(network: &mut Network, transaction_count: usize) {
    for _ in 0..transaction_count {
        network.run_load(1, 1);
        network.run_load(249, 0);
    }
    network.run_load(15_000, 0);
}

/// Each transaction must be confirmed.
fn measure_max_latency(network: &mut Network, transaction_count: usize) -> u64 {
    submit_transactions(network, transaction_count);
    let summary = finish_run(network, 0);
    assert_eq!(summary.refused_count, 0);
    summary.max_latency
}

#[test]
fn each_dropping_endpoint_costs_one_resend_timeout() {
    for (block_interval, resend_timeout, max_faulty_count) in [(135, 1000, 12), (600, 3000, 4)] {
        for (faulty_count, transaction_count) in (1..=max_faulty_count).flat_map(|it| [(it, 1), (it, 200)]) {
            let mut network = create_network(Behavior::Dropping, faulty_count, block_interval);
            let latency = measure_max_latency(&mut network, transaction_count);
            assert!(
                latency <= (faulty_count as u64 + 1) * (resend_timeout + 400),
                "block_interval {block_interval}, faulty_count {faulty_count}, latency {latency}"
            );
        }
    }
}

#[test]
fn internal_errors_do_not_end_the_failover() {
    for (faulty_count, transaction_count) in [3, 14].into_iter().flat_map(|it| [(it, 1), (it, 40)]) {
        let mut network = create_network(Behavior::Failing(ErrorKind::InternalError), faulty_count, 135);
        assert!(measure_max_latency(&mut network, transaction_count) <= 2500, "faulty_count {faulty_count}");
    }
}

#[test]
fn internal_errors_of_all_endpoints_do_not_use_up_the_sends() {
    let mut network = create_network(Behavior::Failing(ErrorKind::InternalError), 15, 135);
    network.run_load(1, 1);
    network.run_load(10_000, 0);
    assert!(network.send_count <= 15 * 6, "send_count {}", network.send_count);
    network.behaviors.fill(Behavior::Healthy);
    assert!(measure_max_latency(&mut network, 0) <= 13_000);
}

#[test]
fn two_endpoints_that_claim_a_missing_predecessor_cause_no_refusal() {
    for transaction_count in [1, 40] {
        let mut network = create_network(Behavior::Failing(ErrorKind::PredecessorMissing), 2, 135);
        assert!(measure_max_latency(&mut network, transaction_count) <= 1000);
    }
}

#[test]
fn fee_checks_do_not_delay_the_failover_from_a_dropping_endpoint() {
    for transaction_count in [2, 120] {
        let mut network = create_network(Behavior::Dropping, 1, 135);
        network.is_cancel = |sequence| sequence % 2 == 1;
        assert!(measure_max_latency(&mut network, transaction_count) <= 2000);
        assert!(transaction_count == 2 || matches!(network.activations[..], [(_, 1), ..]));
    }
}

#[test]
fn invalid_transaction_gets_no_valid_one_refused_by_faulty_endpoints() {
    for behavior in [Behavior::Invalidating, Behavior::Refusing] {
        let mut network = Network::from_orders(&[vec![0, 1, 2]], 135);
        (network.select_account, network.is_invalid) = (|_| 0, |sequence| sequence % 20 == 19);
        network.behaviors = vec![Behavior::Invalidating, behavior, Behavior::Healthy];
        for _ in 0..500 {
            network.run_load(1, 1);
            network.run_load(19, 0);
        }
        network.run_load(10_000, 0);
        let included_count = network.records.values().filter(|it| it.height.is_some()).count();
        assert_eq!(included_count, 475, "{behavior:?}");
    }
}

#[test]
fn fast_clock_does_not_delay_the_check_of_a_dropping_endpoint() {
    let mut network = create_network(Behavior::Dropping, 1, 135);
    network.clock_lead = 12_000;
    network.run_load(1, 1);
    network.run_load(1500, 0);
    assert!(network.send_endpoints.contains(&1), "send_endpoints {:?}", network.send_endpoints);
}

/// Endpoint 0 is healthy, and the others have `behavior`.
fn create_network_with_faulty_standbys(behavior: Behavior) -> Network {
    let mut network = Network::from_orders(&[vec![0, 1, 2]], 135);
    network.select_account = |_| 0;
    network.behaviors[1..].fill(behavior);
    network
}

fn assert_all_included(network: &mut Network, transaction_count: usize) {
    submit_transactions(network, transaction_count);
    assert!(network.records.values().all(|it| it.height.is_some()), "a valid transaction is not included");
}

#[test]
fn faulty_standbys_cost_a_fast_clock_no_transaction() {
    for (behavior, has_cancels) in
        [Behavior::Invalidating, Behavior::Dropping].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut network = create_network_with_faulty_standbys(behavior);
        network.clock_lead = 9000;
        network.is_cancel = if has_cancels { |sequence| sequence % 2 == 1 } else { |_| false };
        assert_all_included(&mut network, 80);
    }
}

#[test]
fn standbys_that_call_copies_invalid_cost_no_transaction_in_a_stall() {
    let mut network = create_network_with_faulty_standbys(Behavior::Invalidating);
    network.run_load(1000, 0);
    network.next_block_at += 3000;
    assert_all_included(&mut network, 40);
}

#[test]
fn later_transaction_returns_to_an_endpoint_that_its_stream_has_left() {
    let mut network = Network::from_orders(&[vec![0, 1, 2]], 135);
    (network.select_account, network.commit_delay) = (|_| 0, 900);
    network.behaviors[..2].fill(Behavior::Refusing);
    network.run_load(1, 1);
    network.run_load(500, 0);
    assert_eq!(network.send_endpoints, [0, 1, 2]);
    network.behaviors = vec![Behavior::Healthy, Behavior::Healthy, Behavior::Invalidating];
    assert_all_included(&mut network, 1);
}

#[test]
fn standbys_that_call_copies_invalid_cost_no_transaction_in_a_backlog() {
    let mut network = create_network_with_faulty_standbys(Behavior::Invalidating);
    network.commit_delay = 3000;
    assert_all_included(&mut network, 40);
}

#[test]
fn no_mix_of_faulty_standbys_costs_a_transaction_in_a_backlog() {
    let behaviors = [
        Behavior::Invalidating,
        Behavior::Dropping,
        Behavior::Refusing,
        Behavior::Failing(ErrorKind::PredecessorMissing),
        Behavior::Failing(ErrorKind::InternalError),
    ];
    for (first, second) in behaviors.into_iter().flat_map(|first| behaviors.map(|second| (first, second))) {
        for commit_delay in [1100, 1600, 2400, 4000, 9000] {
            println!("{first:?}, {second:?}, commit_delay {commit_delay}");
            let mut network = create_network_with_faulty_standbys(first);
            (network.behaviors[2], network.commit_delay) = (second, commit_delay);
            assert_all_included(&mut network, 120);
        }
    }
}

#[test]
fn endpoint_that_accepts_an_invalid_transaction_gets_no_successor_expired() {
    for faulty_index in 0..3 {
        let mut network = Network::from_orders(&[vec![0, 1, 2]], 135);
        (network.select_account, network.is_invalid) = (|_| 0, |sequence| sequence == 0);
        network.behaviors[faulty_index] = Behavior::Dropping;
        submit_transactions(&mut network, 8);
        network.run_load(15_000, 0);
        let included_count = network.records.values().filter(|it| it.height.is_some()).count();
        assert_eq!(included_count, 7, "faulty_index {faulty_index}");
    }
}
