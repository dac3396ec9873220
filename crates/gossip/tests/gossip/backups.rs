//! The second relay of each group: what it masks, and what it costs.

use std::sync::Arc;
use std::time::Duration;

use jonquil_gossip::{Batch, GossipMessage};
use jonquil_types::ValidatorIndex;

use crate::network::{Network, derive_key};
use crate::{assert_exact_delivery, compute_latency_limit_ms, is_passed_on};

const TICK_MS: u32 = 40;
const BACKUP_DELAY_MS: u128 = 8;

fn assert_masked(network: &mut Network) {
    network.run_until_idle();
    network.print_summary("backup relays");
    assert_exact_delivery(network);
    assert!(network.get_latency_ms(1.0) <= compute_latency_limit_ms(TICK_MS) + BACKUP_DELAY_MS);
    assert!(network.sum_counter("gossip_backup_batches") > 0);
    assert_eq!(network.sum_counter("gossip_pulls"), 0);
}

#[test]
fn dead_relay_that_counts_as_reachable_costs_only_the_backup_delay() {
    for sizes in [[1, 2, 3, 30], [4; 4], [25; 4], [100; 4]] {
        let mut network = Network::with_region_sizes(sizes, TICK_MS);
        let dead_indexes = [1, 2, 3].map(|region| sizes[..region].iter().sum::<usize>());
        network.filter = Box::new(move |from, _, message| {
            Vec::from_iter((!dead_indexes.contains(&from)).then_some(message))
        });
        let origins = Vec::from_iter((0..network.nodes.len()).filter(|index| !dead_indexes.contains(index)));
        network.run_load(&origins, 1000, 1200);
        assert_masked(&mut network);
    }
}

#[test]
fn loss_of_every_first_copy_costs_only_the_backup_delay() {
    let mut network = Network::with_region_sizes([3, 4, 8, 30], TICK_MS);
    network.filter = Box::new(|_, _, message| {
        Vec::from_iter((!matches!(message, GossipMessage::Publish(_))).then_some(message))
    });
    network.run_load(&Vec::from_iter(0..45), 2000, 1200);
    assert_masked(&mut network);
}

#[test]
fn altered_copy_from_the_primary_does_not_stop_the_backup() {
    let mut network = Network::new(16, TICK_MS);
    network.filter = Box::new(|from, _, mut message| {
        for batch in message.get_batches_mut().iter_mut().filter(|_| from == 1) {
            Arc::make_mut(batch).transactions.clear();
        }
        vec![message]
    });
    network.run_load(&[0, 8], 2000, 1000);
    assert_masked(&mut network);
    assert!(network.forgers.iter().all(|forger| *forger == 1));
}

#[test]
fn late_datagrams_are_masked_and_suspend_almost_no_relay() {
    let [(single_p99_ms, single_count), (p99_ms, suspension_count)] = [true, false].map(|drops_backups| {
        let mut network = Network::new(100, TICK_MS);
        (network.resend_probability, network.drops_backups) = (Some(0.02), drops_backups);
        network.run_load(&Vec::from_iter(0..100), 5000, 2000);
        network.run_until_idle();
        let suspension_count = network.sum_counter("gossip_relay_suspensions");
        network.print_summary(&format!(
            "2% late, drops_backups {drops_backups}, {suspension_count} suspensions"
        ));
        assert_exact_delivery(&network);
        (network.get_latency_ms(0.99), suspension_count)
    });
    assert!(p99_ms <= compute_latency_limit_ms(TICK_MS) && single_p99_ms > 2 * p99_ms);
    assert!(suspension_count * 10 <= single_count);
}

#[test]
fn slow_group_gets_few_redundant_copies() {
    // The backups learn the first delay. The second is as long as a retransmission, so only their credit limits them.
    for (delay_ms, max_percent) in [(20, 10), (150, 35)] {
        let mut network = Network::new(16, TICK_MS);
        (0..16).for_each(|relay| network.add_delay_inside_group(relay, Duration::from_millis(delay_ms)));
        let [_, percent] = [(); 2].map(|()| {
            let initial_count = network.sum_counter("gossip_backup_batches");
            network.backup_frame_count = 0;
            network.run_load(&Vec::from_iter(0..16), 10_000, 3000);
            (network.sum_counter("gossip_backup_batches") - initial_count) * 100
                / network.backup_frame_count as u64
        });
        println!("{delay_ms} ms inside each group: the backups forward {percent}%");
        assert!(percent <= max_percent);
    }
}

#[test]
fn flood_of_second_copies_is_charged_to_its_origin_and_a_forged_one_is_not_forwarded() {
    for (signer, expected_forgers, max_bytes) in [(8, vec![], 20_000_000), (9, vec![8], 0)] {
        let mut network = Network::new(16, TICK_MS);
        network.filter =
            Box::new(|_, _, message| Vec::from_iter((!is_passed_on(&message)).then_some(message)));
        for index in 0..400 {
            let transactions = vec![network.build_transaction(u64::MAX - index); 800];
            let (origin, key) = (ValidatorIndex(8), derive_key(signer));
            let batch =
                Arc::new(Batch::sign_transactions(transactions, None, origin, &key, &network.committee));
            network.send_message(8, 0, GossipMessage::Backup { batch, primary: ValidatorIndex(u16::MAX) });
            network.run_for(Duration::from_millis(5));
        }
        network.run_until_idle();
        // The flood asks for 240 MB.
        assert!((max_bytes / 2..=max_bytes).contains(&network.link_bytes[0].iter().sum::<usize>()));
        assert_eq!(Vec::from_iter(network.forgers), expected_forgers);
    }
}

#[test]
fn tick_that_would_fill_the_uplink_has_no_backup_copies() {
    for (transaction_count, has_backups) in [(600, true), (1000, false)] {
        let mut network = Network::new(16, 40);
        (0..transaction_count).for_each(|_| network.publish_transaction(0));
        network.run_until_idle();
        assert_eq!(network.count_missing(), 0);
        assert_eq!(network.link_bytes != network.primary_link_bytes, has_backups, "{transaction_count}");
    }
}
