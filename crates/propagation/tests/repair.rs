//! Correct validators with incomplete mempools, crashes and cleanup. Times are virtual, so they are exact.

mod support;

use std::sync::Arc;
use std::time::Duration;

use jonquil_propagation::{ESCALATION_DELAY, PropagationConfig, PropagationMessage};
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::testing::sign_transaction;
use jonquil_types::{Block, BlockMetadata, BlockPosition, Height, Round, verify_transactions};
use support::fixtures::*;
use support::{Network, deliver_message, to_index};

/// Runs one proposal of validator 0 for `duration_ms`, and checks that every validator has the block.
fn run_proposal(
    mut network: Network,
    transaction_count: usize,
    duration_ms: u64,
    is_pending: impl Fn(usize, usize) -> bool,
) -> (Network, Arc<Block>) {
    let transactions = get_transactions(transaction_count);
    let block = build_block(transactions);
    network.fill_mempools(transactions, is_pending);
    network.propose_block(0, &block);
    network.run_for_millis(duration_ms);
    network.assert_ready(&block, 1..network.nodes.len());
    (network, block)
}

#[test]
fn complete_mempools_need_no_repair() {
    for validator_count in [1, 2, 3, 4, 7, 16, 100, 130] {
        for transaction_count in [0, 1, 64, 65, 500] {
            let (network, _) =
                run_proposal(Network::new(validator_count), transaction_count, 150, |_, _| true);
            assert_eq!(network.sum_counter("repaired_txs") + network.sum_counter("announcement_pulls"), 0);
            assert!(network.nodes.iter().all(|node| node.verified_count == 0));
            assert!(network.nodes.iter().all(|node| node.propagator.get_next_deadline().is_none()));
        }
    }
}

#[test]
fn gossip_lag_stays_within_the_latency_and_upload_targets() {
    for transaction_count in [8000, SHARDED_TRANSACTION_COUNT] {
        let (healthy, block) = run_proposal(Network::new(100), transaction_count, 300, |_, _| true);
        let (lagging, _) = run_proposal(Network::new(100), transaction_count, 300, is_pending_under_lag);
        assert!(lagging.compute_commit_time(&block) <= healthy.compute_commit_time(&block).mul_f64(1.1));
        assert!(lagging.sum_counter("repaired_txs") > 15_000);
        assert_eq!(lagging.sum_counter("repaired_txs_from_proposer"), 0);
        assert_eq!(lagging.sum_counter("proposer_bytes"), lagging.nodes[0].sent_bytes as u64);
        assert!(lagging.nodes[0].sent_bytes <= 3_000_000 * transaction_count / 8000);
    }
}

#[test]
fn few_misses_take_one_group_round_trip() {
    let (network, block) =
        run_proposal(Network::new(100), 1000, 200, |node, position| node != 80 || position % 300 != 0);
    let repair_time = network.assert_ready(&block, [80]) - network.nodes[80].decoded_at.unwrap();
    assert!(repair_time < Duration::from_micros(3200), "{repair_time:?}");
    assert_eq!(network.nodes[80].verified_count, 4);
}

#[test]
fn miss_of_a_whole_group_crosses_regions_once() {
    let remote_counts = [1, 2, 3].map(|group| {
        let is_pending = |node: usize, position: usize| node / 25 != group || !position.is_multiple_of(10);
        let (network, _) = run_proposal(Network::new(100), 1000, 400, is_pending);
        assert_eq!(network.sum_counter("repaired_txs_from_proposer"), 0);
        network.remote_repair_count
    });
    // The block ID decides who gets the broadcast of the 16 fragments, and one group may get all of them.
    let crossing_count = remote_counts.iter().filter(|count| **count > 0).count();
    assert!(crossing_count >= 2 && remote_counts.iter().all(|count| *count <= 100), "{remote_counts:?}");
}

#[test]
fn late_gossip_completes_the_block_before_a_remote_reply() {
    let (mut network, transactions) = (Network::new(4), get_transactions(200));
    let block = build_block(transactions);
    network.fill_mempools(transactions, |node, _| node != 3);
    network.filter = Box::new(|_, _, message| match message {
        PropagationMessage::Fragments { .. } => Vec::new(),
        message => deliver_message(message),
    });
    network.schedule_gossip(3, Duration::from_millis(90), transactions);
    network.propose_block(0, &block);
    network.run_for_millis(93);
    network.assert_ready(&block, 1..4);
    assert_eq!(network.nodes[3].verified_count, 0);
}

#[test]
fn unseen_block_comes_from_the_fragment_holders() {
    for validator_count in [2, 4, 16, 100] {
        let (network, _) = run_proposal(Network::new(validator_count), 700, 400, |_, _| false);
        assert_eq!(network.sum_counter("repaired_txs_from_proposer"), 0);
        assert!(network.nodes[1..].iter().all(|node| node.verified_count == 700));
    }
}

#[test]
fn transactions_gossiped_to_one_group_reach_all() {
    let (network, _) =
        run_proposal(Network::new(100), 700, 400, |node, position| node < 25 || position % 4 != 0);
    assert_eq!(network.sum_counter("repaired_txs_from_proposer"), 0);
}

#[test]
fn same_nonce_rivals_do_not_block_repair() {
    let mut network = Network::new(16);
    network.fill_mempools(&sign_transactions(0..200, 1), |_, _| true);
    let (network, _) = run_proposal(network, 200, 400, |_, _| false);
    assert_eq!(network.nodes[5].mempool.get_transaction_count(), 200);
}

#[test]
fn proposer_budget_grows_until_the_block_is_served() {
    let mut network = Network::new(16);
    network.filter = Box::new(|_, _, message| match message {
        PropagationMessage::Fragments { .. } => Vec::new(),
        message => deliver_message(message),
    });
    (2..16).for_each(|node| network.reachable[node] = false);
    let block = build_block(get_transactions(2000));
    network.propose_block(0, &block);
    network.run_for_millis(190);
    assert!((1..200).contains(&network.sum_counter("repaired_txs_from_proposer")));
    network.run_for_millis(1500);
    network.assert_ready(&block, [1]);
}

#[test]
fn colliding_short_ids_yield_the_exact_block() {
    for (validator_count, prefix_bits, keyed_bits) in
        [(4, 8, 2), (16, 10, 0), (16, 1, 8), (16, 0, 0), (100, 9, 3)]
    {
        let config = PropagationConfig { short_id_keyed_bits: keyed_bits };
        let mut network = Network::with_config(validator_count, config, prefix_bits);
        network.fill_mempools(&get_transactions(1000)[300..], |_, _| true);
        let (network, _) = run_proposal(network, 300, 1000, |node, position| (node + position) % 7 != 0);
        assert!(network.sum_counter("short_id_collisions") > 0);
    }
}

#[test]
fn postdated_lookalikes_need_no_repair() {
    let transactions = get_transactions(4);
    let valid_from = BLOCK_TIME + Duration::from_secs(60);
    let lookalikes = transactions.iter().zip(10_000..).filter_map(|(target, account)| {
        let mut candidates = (0..).map(|nonce| sign_transaction(CHAIN_ID, account, nonce, valid_from, &[]));
        candidates.find(|candidate| candidate.get_id().0[0] == target.get_id().0[0])
    });
    let lookalikes =
        Vec::from_iter(verify_transactions(CHAIN_ID, lookalikes.collect()).into_iter().flatten());
    let config = PropagationConfig { short_id_keyed_bits: 0 };
    let mut network = Network::with_config(4, config, 8);
    // Two arrive before their targets, and two after.
    for batch in [&lookalikes[..2], transactions, &lookalikes[2..]] {
        network.fill_mempools(batch, |_, _| true);
    }
    let (network, _) = run_proposal(network, 4, 150, |_, _| false);
    assert_eq!(network.sum_counter("short_id_collisions"), 3 * 4);
    assert_eq!(network.sum_counter("repaired_txs") + network.sum_counter("fragment_broadcast_txs"), 0);
}

#[test]
fn crashed_validators_do_not_delay_the_others() {
    let mut network = Network::new(100);
    let is_crashed = |node: usize| (25..50).contains(&node) || node % 10 == 1;
    for node in (0..100).filter(|node| is_crashed(*node)) {
        (network.nodes[node].is_crashed, network.reachable[node]) = (true, false);
    }
    let block = build_block(get_transactions(1000));
    network.fill_mempools(get_transactions(1000), is_pending_under_lag);
    network.propose_block(0, &block);
    network.run_for_millis(90);
    network.assert_ready(&block, (1..100).filter(|node| !is_crashed(*node)));
    assert_eq!(network.sum_counter("repair_timeouts"), 0);
}

#[test]
fn proposer_crash_during_the_shards_completes_from_peers() {
    // About 30% of the messages leave: one per validator for 13,000 transactions, and two per group for 500.
    let cases = [
        (4, 500, 1),
        (16, 500, 2),
        (100, 500, 2),
        (16, SHARDED_TRANSACTION_COUNT, 4),
        (100, SHARDED_TRANSACTION_COUNT, 30),
    ];
    for (validator_count, transaction_count, max_sent_count) in cases {
        let transactions = get_transactions(transaction_count);
        let (mut network, block) = (Network::new(validator_count), build_block(transactions));
        network.fill_mempools(transactions, is_pending_under_lag);
        let mut sent_count = 0;
        let topology = network.topology.clone();
        network.filter = Box::new(move |from, to, message| {
            sent_count += usize::from(from == 0);
            // The copies between relays are lost too, so that only pulls remain.
            let is_backup_copy = matches!(message, PropagationMessage::Shards { .. })
                && !topology.get_group(to_index(from)).contains(&to_index(to));
            let is_lost = if from == 0 { sent_count > max_sent_count } else { is_backup_copy };
            if is_lost { Vec::new() } else { deliver_message(message) }
        });
        let proposal = network.propose_block(0, &block);
        network.nodes[0].is_crashed = true;
        network.run_for_millis(1000);
        network.assert_ready(&block, 1..validator_count);
        assert!(network.nodes[1..].iter().all(|node| node.proposals == [proposal]));
        assert!(network.sum_counter("announcement_pulls") > 0);
    }
}

#[test]
fn one_message_of_a_crashed_proposer_reaches_all_groups_without_a_pull() {
    let (mut network, block) = (Network::new(100), build_block(get_transactions(500)));
    network.fill_mempools(get_transactions(500), |_, _| true);
    network.is_voting_enabled = false;
    let mut sent_count = 0;
    network.filter = Box::new(move |from, _, message| {
        sent_count += usize::from(from == 0);
        if from == 0 && sent_count > 1 { Vec::new() } else { deliver_message(message) }
    });
    network.propose_block(0, &block);
    network.nodes[0].is_crashed = true;
    network.run_for_millis(200);
    network.assert_ready(&block, 1..100);
}

#[test]
fn backup_relay_serves_a_group_whose_primary_relays_drop_the_announcement() {
    let (mut network, block) = (Network::new(100), build_block(get_transactions(500)));
    network.fill_mempools(get_transactions(500), |_, _| true);
    network.is_voting_enabled = false;
    let mut dropping_relays = Vec::new();
    network.filter = Box::new(move |from, to, message| {
        let is_announcement = matches!(message, PropagationMessage::Shards { .. });
        dropping_relays.extend((is_announcement && from == 0 && (50..75).contains(&to)).then_some(to));
        if dropping_relays.contains(&from) { Vec::new() } else { deliver_message(message) }
    });
    network.propose_block(0, &block);
    network.run_for_millis(120);
    network.assert_ready(&block, 1..100);
}

#[test]
fn proposer_crash_during_the_fragments_leaves_nothing_after_cleanup() {
    let (mut network, block) = (Network::new(16), build_block(get_transactions(1000)));
    network.filter = Box::new(|_, to, message| match message {
        PropagationMessage::Fragments { .. } if to >= 8 => Vec::new(),
        message => deliver_message(message),
    });
    network.propose_block(0, &block);
    network.run_for_millis(10);
    network.nodes[0].is_crashed = true;
    network.run_for_millis(200);
    for node in &mut network.nodes[1..] {
        assert!(node.propagator.get_last_progress(block.get_id()).is_some());
        node.propagator.retain_proposals(|_| false, |_| false);
    }
    network.run_for_millis(1000);
    for node in &network.nodes[1..] {
        assert!(node.ready_blocks.is_empty() && node.invalid_block_ids.is_empty());
        assert_eq!(node.propagator.get_last_progress(block.get_id()), None);
        assert_eq!(node.propagator.get_next_deadline(), None);
    }
}

#[test]
fn reproposal_of_a_held_block_is_forwarded_but_not_rebuilt() {
    let (mut network, block) = (Network::new(16), build_block(get_transactions(300)));
    network.fill_mempools(get_transactions(300), |_, _| true);
    network.nodes[15].is_crashed = true;
    network.propose_block(0, &block);
    network.run_for_millis(300);
    network.nodes.iter_mut().for_each(|node| node.propagator.retain_proposals(|_| false, |_| true));
    (network.nodes[15].is_crashed, network.round, network.is_voting_enabled) = (false, Round(1), false);
    network.propose_block(4, &block);
    network.run_for_millis(300);
    network.assert_ready(&block, 1..16);
    assert_eq!(network.sum_counter("announcement_pulls"), 0);
}

#[test]
fn required_block_is_fetched_without_a_proposal_after_an_outage() {
    let (mut network, block) = (Network::new(4), build_block(get_transactions(300)));
    network.nodes[2].propagator.insert_block(block.clone());
    network.nodes[2].is_crashed = true;
    network.require_block(3, block.get_id(), 0..4);
    network.run_for_millis(20_000);
    network.nodes[2].is_crashed = false;
    network.run_for_millis(8000);
    network.assert_ready(&block, [3]);
}

#[test]
fn only_the_last_committed_blocks_are_served() {
    let (mut network, block) = (Network::new(4), build_block(get_transactions(100)));
    let commit_empty_block = |network: &mut Network, height| {
        let position = BlockPosition { height: Height(height), ..BlockPosition::default() };
        network.nodes[0].propagator.commit_block(Arc::new(Block::new(
            position,
            BlockMetadata::default(),
            Vec::new(),
        )));
    };
    network.is_voting_enabled = false;
    network.nodes[0].propagator.commit_block(block.clone());
    commit_empty_block(&mut network, MAX_HEIGHT_WINDOW);
    network.nodes[0].propagator.retain_proposals(|_| false, |_| false);
    network.require_block(1, block.get_id(), [0]);
    network.run_for_millis(1000);
    network.assert_ready(&block, [1]);
    commit_empty_block(&mut network, MAX_HEIGHT_WINDOW + 1);
    network.require_block(2, block.get_id(), [0]);
    network.run_for_millis(1000);
    assert!(network.nodes[2].ready_blocks.is_empty());
}

#[test]
fn silent_holder_delays_a_validator_without_group_members_by_one_round_trip_to_the_proposer() {
    for silent in 1..4 {
        let (mut network, block) = (Network::new(4), build_block(get_transactions(10)));
        network.fill_mempools(get_transactions(10), |_, position| position != 0);
        network.filter =
            Box::new(
                move |from, to, message| {
                    if from == silent || to == silent { Vec::new() } else { deliver_message(message) }
                },
            );
        network.propose_block(0, &block);
        // The farthest region is 74 ms from the proposer.
        network.run_for_millis(3 * 74 + ESCALATION_DELAY.as_millis() as u64 + 25);
        network.assert_ready(&block, (1..4).filter(|node| *node != silent));
    }
}
