//! Random combinations of misses, collisions, lossy links and validators that corrupt what they send.

mod support;

use std::time::Duration;

use jonquil_propagation::{PropagationConfig, PropagationMessage};
use jonquil_types::encode_value;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use support::fixtures::*;
use support::{LinkFilter, Network};

#[derive(Clone, Debug)]
struct Scenario {
    seed: u64,
    validator_count: usize,
    transaction_count: usize,
    miss_percent: u64,
    loss_percent: u64,
    prefix_bits: u32,
    config: PropagationConfig,
}

prop_compose! {
    fn generate_scenario()(
        seed in any::<u64>(),
        validator_count in prop::sample::select(vec![2, 4, 7, 10, 16, 31]),
        transaction_count in 0..260_usize,
        miss_percent in prop::sample::select(vec![0, 2, 20, 90, 100]),
        loss_percent in 0..25_u64,
        (prefix_bits, short_id_keyed_bits) in prop::sample::select(vec![(32, 32), (7, 1), (2, 6), (0, 0)]),
    ) -> Scenario {
        let config = PropagationConfig { short_id_keyed_bits };
        Scenario { seed, validator_count, transaction_count, miss_percent, loss_percent, prefix_bits, config }
    }
}

/// Selects `f` validators, none of them the proposer.
fn is_faulty(node: usize) -> bool {
    node > 0 && node.is_multiple_of(3)
}

/// Drops and reorders messages, and flips one bit in each message of a faulty validator. Its
/// requests also arrive intact, because it could otherwise obtain the block only by chance.
fn build_filter(seed: u64, loss_percent: u64) -> LinkFilter {
    let mut message_count = 0;
    Box::new(move |from, _, message| {
        message_count += 1;
        let draw_value = |purpose: usize| draw_percentile((seed, 1000 + purpose, message_count));
        let mut bytes = encode_value(&message);
        if is_faulty(from) {
            let position = bytes.len() * draw_value(0) as usize / 100;
            bytes[position] ^= 1 << (draw_value(1) % 8);
        }
        // The engine drops a message whose proposal has an invalid signature.
        let is_admissible = |copy: &PropagationMessage| copy.get_proposal() == message.get_proposal();
        let copy = borsh::from_slice(&bytes).ok().filter(is_admissible);
        let is_request = matches!(
            message,
            PropagationMessage::AnnouncementRequest { .. } | PropagationMessage::RepairRequest { .. }
        );
        let intact_request = (is_faulty(from) && is_request).then_some(message);
        let copies = copy.into_iter().chain(intact_request).filter(|_| draw_value(2) >= loss_percent);
        copies.map(|copy| (Duration::from_micros(100 * draw_value(3)), copy)).collect()
    })
}

/// Returns the bytes sent by each validator, as a digest of the run.
fn run_scenario(scenario: &Scenario) -> Vec<usize> {
    let Scenario { seed, validator_count, transaction_count, miss_percent, .. } = *scenario;
    let mut network = Network::with_config(validator_count, scenario.config.clone(), scenario.prefix_bits);
    let block = build_block(get_transactions(transaction_count));
    network.fill_mempools(get_transactions(400), |node, position| {
        draw_percentile((seed, node, position)) >= miss_percent
    });
    network.filter = build_filter(seed, scenario.loss_percent);
    network.propose_block(0, &block);
    network.run_for_millis(seed % 500);
    // From here on the block counts as certified, and the faulty validators claim to hold it too.
    for node in 1..validator_count {
        network.require_block(
            node,
            block.get_id(),
            (0..validator_count).filter(|holder| holder.is_multiple_of(3)),
        );
    }
    network.run_for_millis(120_000);
    network.assert_ready(&block, 1..validator_count);
    assert!(network.nodes.iter().all(|node| node.propagator.get_next_deadline().is_none()));
    network.nodes.iter().map(|node| node.sent_bytes).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default()
    })]

    #[test]
    fn certified_block_reaches_every_validator_and_replays_exactly(scenario in generate_scenario()) {
        prop_assert_eq!(run_scenario(&scenario), run_scenario(&scenario));
    }
}
