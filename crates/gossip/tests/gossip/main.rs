//! Coverage, order, latency and frame counts of gossip. Run with `--nocapture` to see the figures.

mod backups;
mod byzantine;
mod network;

use std::sync::Arc;
use std::time::Duration;

use jonquil_gossip::{Batch, GossipConfig, GossipMessage, Pull};
use jonquil_types::{Epoch, Signature, ValidatorIndex, encode_value};
use network::{Network, derive_key};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each test runs with the default tick and with half of it.
fn list_ticks_ms() -> [u32; 2] {
    let default_tick_ms = GossipConfig::default().tick.as_millis() as u32;
    [default_tick_ms / 2, default_tick_ms]
}

/// One tick, the longest one-way delay, the combine delay, the hop inside the group, and jitter.
fn compute_latency_limit_ms(tick_ms: u32) -> u128 {
    u128::from(tick_ms) + 113 + 4 + 2 + 2
}

fn is_faulty(index: usize) -> bool {
    index % 3 == 1
}

/// Whether a validator other than the origin may send `message` with the origin's batches.
fn is_passed_on(message: &GossipMessage) -> bool {
    matches!(message, GossipMessage::Forward(_))
}

fn list_honest(count: usize) -> Vec<usize> {
    (0..count).filter(|index| !is_faulty(*index)).collect()
}

fn assert_exact_delivery(network: &Network) {
    assert_eq!((network.count_missing(), network.reordered_count, network.duplicate_count), (0, 0, 0));
}

/// Offers 20,000 tx/s evenly, and returns the frames per validator and second after a warm-up, without those
/// to the backup relays.
fn measure_frame_rate(network: &mut Network, label: &str) -> usize {
    let origins = Vec::from_iter(0..network.nodes.len());
    network.run_load(&origins, 20_000, 300);
    (network.frame_count, network.backup_frame_count) = (0, 0);
    let initial_batch_count = network.sum_counter("gossip_published_batches");
    network.run_load(&origins, 20_000, 500);
    let frame_rate = network.frame_count * 2 / origins.len();
    let batch_count = (network.sum_counter("gossip_published_batches") - initial_batch_count) as usize;
    assert!(
        network.backup_frame_count <= batch_count * (origins.len() / 25).max(4),
        "expected one per group"
    );
    network.run_until_idle();
    network.print_summary(&format!("{} validators, {label}, {frame_rate} frames/s", origins.len()));
    assert_exact_delivery(network);
    frame_rate
}

#[test]
fn healthy_networks_deliver_once_in_order_with_few_frames() {
    // Twice the tick halves the frames, except that each of 400 origins then has a batch in 86% of the ticks, not 63%.
    let frame_rate_limits = [[0, 450, 700, 410, 730], [0, 225, 350, 205, 480]];
    for (tick_ms, max_frame_rates) in list_ticks_ms().into_iter().zip(frame_rate_limits) {
        for (count, max_frame_rate) in [1, 4, 16, 100, 400].into_iter().zip(max_frame_rates) {
            let mut network = Network::new(count, tick_ms);
            assert!(measure_frame_rate(&mut network, "healthy") <= max_frame_rate);
            assert!(network.get_latency_ms(1.0) <= compute_latency_limit_ms(tick_ms));
            assert_eq!(network.sum_counter("gossip_pulls"), 0);
            assert_eq!(network.sum_counter("gossip_backup_batches"), 0);
        }
    }
}

/// With fixed relays each validator sends, per tick, one frame to each other group and each other member.
#[test]
fn skewed_clocks_cost_no_more_frames_than_fixed_relays() {
    for tick_ms in list_ticks_ms() {
        for (count, max_skew_ms) in [(100, 50), (100, 3_600_000), (400, 3_600_000)] {
            let (mut network, mut rng) = (Network::new(count, tick_ms), ChaCha8Rng::seed_from_u64(2));
            network
                .clock_offsets
                .fill_with(|| Duration::from_micros(rng.random_range(0..max_skew_ms * 1000)));
            let frame_rate = measure_frame_rate(&mut network, &format!("skew {max_skew_ms} ms"));
            assert!(frame_rate <= (count / 25 - 1 + 24) * 1000 / tick_ms as usize);
            assert!(
                network.get_latency_ms(1.0)
                    <= compute_latency_limit_ms(tick_ms) + u128::from(tick_ms) * 23 / 20
            );
        }
    }
}

#[test]
fn no_link_carries_a_hot_origin_alone() {
    for tick_ms in list_ticks_ms() {
        let mut network = Network::new(100, tick_ms);
        network.run_load(&[0], 20_000, 1000);
        network.run_until_idle();
        network.print_summary("one origin");
        assert_exact_delivery(&network);
        let total_bytes = 20_000 * 250;
        assert!(network.primary_link_bytes[0][25..].iter().all(|bytes| *bytes <= total_bytes / 20));
        assert!(network.primary_link_bytes.iter().flatten().sum::<usize>() <= total_bytes * 100);
        // Each group gets two copies.
        assert!(network.link_bytes[0][25..].iter().all(|bytes| *bytes <= 2 * total_bytes / 20));
        assert!(network.link_bytes.iter().flatten().sum::<usize>() <= total_bytes * (100 + 4));
    }
}

/// The batches of one tick take different relays, and so arrive in any order.
#[test]
fn several_batches_per_tick_are_delivered_in_order() {
    for tick_ms in list_ticks_ms() {
        for tick_transaction_count in [500, 1000, 1800] {
            let mut network = Network::new(32, tick_ms);
            network.run_load(&[0], tick_transaction_count * 1000 / tick_ms, 10 * tick_ms);
            network.run_until_idle();
            assert_exact_delivery(&network);
        }
    }
}

#[test]
fn unreachable_relays_cost_no_latency() {
    for tick_ms in list_ticks_ms() {
        let mut network = Network::new(100, tick_ms);
        network.reachable = (0..100).map(|index| !is_faulty(index)).collect();
        network.filter = Box::new(|_, to, message| Vec::from_iter((!is_faulty(to)).then_some(message)));
        network.run_load(&list_honest(100), 5000, 600);
        network.run_until_idle();
        assert_exact_delivery(&network);
        assert!(network.get_latency_ms(1.0) <= compute_latency_limit_ms(tick_ms));
    }
}

/// Drops what a faulty validator sends about other origins.
fn drop_relayed(from: usize, _: usize, message: GossipMessage) -> Vec<GossipMessage> {
    Vec::from_iter((!is_faulty(from) || !is_passed_on(&message)).then_some(message))
}

#[test]
fn dropped_batches_are_pulled_and_their_relays_suspended() {
    for tick_ms in list_ticks_ms() {
        for count in [16, 100, 400] {
            let mut network = Network::new(count, tick_ms);
            network.filter = Box::new(drop_relayed);
            network.drops_backups = true;
            let origins = [0, count / 3 / 3 * 3, count / 2 / 3 * 3 + 2, count - 1];
            network.run_load(&origins, 2000, 1500);
            network.run_until_idle();
            network.print_summary(&format!("{count} validators, a third drop"));
            assert_exact_delivery(&network);
            network.latencies.clear();
            network.run_load(&origins, 2000, 600);
            network.run_until_idle();
            assert_exact_delivery(&network);
            assert!(network.get_latency_ms(1.0) <= compute_latency_limit_ms(tick_ms));
        }
    }
}

#[test]
fn the_last_batch_before_silence_is_recovered() {
    for tick_ms in list_ticks_ms() {
        let mut network = Network::new(100, tick_ms);
        network.filter = Box::new(|from, _, message| {
            Vec::from_iter((from == 0 || !is_passed_on(&message)).then_some(message))
        });
        network.drops_backups = true;
        network.publish_transaction(0);
        network.run_for(Duration::from_millis(500));
        assert!(network.count_missing() >= 3 * 24, "the relays of the three other groups drop the batch");
        network.run_for(Duration::from_millis(300));
        assert_exact_delivery(&network);
    }
}

#[test]
fn a_single_transaction_is_recovered_from_any_tick_while_a_third_drop() {
    for tick_ms in list_ticks_ms() {
        for (count, tick_index) in
            [4, 16, 100].into_iter().flat_map(|count| (0..25).map(move |index| (count, index)))
        {
            let mut network = Network::new(count, tick_ms);
            network.filter = Box::new(drop_relayed);
            network.run_for(Duration::from_millis(tick_ms.into()) * tick_index);
            network.publish_transaction(0);
            network.run_for(Duration::from_millis(800));
            assert_exact_delivery(&network);
        }
    }
}

#[test]
fn lossy_links_lose_almost_nothing_and_replay_exactly() {
    for tick_ms in list_ticks_ms() {
        let run_network = |count: usize| {
            let (mut network, mut rng) = (Network::new(count, tick_ms), ChaCha8Rng::seed_from_u64(3));
            network.filter =
                Box::new(move |_, _, message| Vec::from_iter(rng.random_ratio(95, 100).then_some(message)));
            network.run_load(&Vec::from_iter(0..count), 5000, 1000);
            network.run_until_idle();
            network.print_summary(&format!("{count} validators, 5% loss"));
            assert!(network.count_missing() * 500 <= network.latencies.len());
            assert_eq!((network.reordered_count, network.duplicate_count), (0, 0));
            (network.frame_count, network.latencies)
        };
        for count in [4, 16, 100] {
            assert!(run_network(count) == run_network(count));
        }
    }
}

#[test]
fn an_unrecoverable_gap_blocks_until_its_transactions_commit() {
    for (tick_ms, commit_delay_ms) in list_ticks_ms().into_iter().flat_map(|it| [(it, 100_u32), (it, 300)]) {
        let mut network = Network::new(16, tick_ms);
        network.commit_delay = Duration::from_millis(commit_delay_ms.into());
        network.filter = Box::new(|_, _, message| {
            let mut transactions = message.get_batches().iter().flat_map(|batch| &batch.transactions);
            Vec::from_iter(
                transactions.all(|transaction| transaction.get_nonce() != 5).then(|| message.clone()),
            )
        });
        network.run_load(&[0], 1000 / tick_ms, 100 * tick_ms);
        network.run_until_idle();
        assert_eq!((network.count_missing(), network.reordered_count), (15, 0));
        // The first batch after the commit ends the wait. The first held batch is sent two ticks after the lost
        // transaction was admitted.
        let max_wait_ms = commit_delay_ms.next_multiple_of(tick_ms) - 2 * tick_ms;
        assert!(network.get_latency_ms(1.0) <= compute_latency_limit_ms(tick_ms) + u128::from(max_wait_ms));
        assert!(network.get_latency_ms(0.8) <= compute_latency_limit_ms(tick_ms));
    }
}

#[test]
fn a_silent_origin_ends_the_wait_for_a_gap_that_has_committed() {
    let mut network = Network::new(4, 40);
    network.commit_delay = Duration::from_secs(1);
    network.filter = Box::new(|_, _, message| {
        let mut transactions = message.get_batches().iter().flat_map(|batch| &batch.transactions);
        Vec::from_iter(transactions.all(|transaction| transaction.get_nonce() != 0).then(|| message.clone()))
    });
    network.run_load(&[0], 25, 120);
    network.run_for(Duration::from_secs(2));
    assert_eq!((network.count_missing(), network.held_batches.len()), (3, 0));
}

#[test]
fn no_timeout_releases_a_batch_before_a_pending_predecessor() {
    for tick_ms in list_ticks_ms() {
        let mut network = Network::new(4, tick_ms);
        network.commit_delay = Duration::MAX;
        network.filter = Box::new(|_, to, message| {
            let mut transactions = message.get_batches().iter().flat_map(|batch| &batch.transactions);
            let is_lost = to == 3 && transactions.any(|transaction| transaction.get_nonce() == 5);
            Vec::from_iter((!is_lost).then(|| message.clone()))
        });
        network.run_load(&[0], 1000 / tick_ms, 10_000);
        network.run_for(Duration::from_secs(30));
        network.run_until_idle();
        assert_eq!(network.count_missing(), (10_000 / tick_ms - 5) as usize);
    }
}

#[test]
fn one_pull_recovers_all_batches_of_an_outage_in_order() {
    for (tick_ms, is_restarted) in list_ticks_ms().into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut network = Network::new(4, tick_ms);
        network.commit_delay = Duration::MAX;
        network.run_load(&[0], 100, 1000);
        network.reachable[3] = false;
        network.run_load(&[0], 100, 5000);
        network.reachable[3] = true;
        if is_restarted {
            network.nodes[3] = network.build_node(3);
        }
        network.run_load(&[0], 100, 1000);
        network.run_until_idle();
        assert_eq!((network.count_missing(), network.reordered_count), (0, 0));
        assert_eq!(network.sum_counter("gossip_pulls"), 1);
    }
}

#[test]
fn restarted_validators_resume_their_streams() {
    for tick_ms in list_ticks_ms() {
        let mut network = Network::new(16, tick_ms);
        network.run_load(&[0, 5], 1000, 1000);
        network.run_for(Duration::from_millis(200));
        network.nodes[0] = network.build_node(0);
        network.run_load(&[0, 5], 1000, 1000);
        network.run_until_idle();
        assert_eq!((network.count_missing(), network.reordered_count), (0, 0));
    }
}

#[test]
fn byzantine_relays_lose_nothing_and_wedge_no_stream() {
    for tick_ms in list_ticks_ms() {
        let forgeries: [fn(&mut Batch); 6] = [
            |_| {},
            |batch| batch.previous_digest = None,
            |batch| batch.previous_digest = batch.previous_digest.map(|digest| !digest),
            |batch| batch.origin = ValidatorIndex(7),
            |batch| batch.epoch = Epoch(1),
            |batch| batch.origin = ValidatorIndex(u16::MAX),
        ];
        for (forgery_index, forge_batch) in forgeries.into_iter().enumerate() {
            let mut network = Network::new(100, tick_ms);
            network.drops_backups = true;
            let filler = network.build_transaction(u64::MAX);
            network.filter = Box::new(move |from, _, mut message| {
                if from % 25 == 1 {
                    for batch in message.get_batches_mut().iter_mut().map(Arc::make_mut) {
                        batch.transactions = vec![filler.clone()];
                        forge_batch(batch);
                    }
                }
                vec![message]
            });
            network.run_load(&[0, 30, 60, 90], 2000, 1500);
            network.run_until_idle();
            network.print_summary(&format!("forgery {forgery_index}"));
            assert_eq!(network.count_missing(), 0);
            assert!(network.sum_counter("gossip_relay_suspensions") > 0);
            assert!(network.forgers.iter().all(|forger| forger % 25 == 1));
            assert_eq!(
                network.forgers.is_empty(),
                forgery_index >= 4,
                "only a batch of a known origin has a signature to verify"
            );
            network.latencies.clear();
            network.run_load(&[0, 30, 60, 90], 2000, 600);
            network.run_until_idle();
            assert!(network.get_latency_ms(1.0) <= compute_latency_limit_ms(tick_ms));
        }
    }
}

#[test]
fn arbitrary_messages_wedge_no_stream_and_convict_only_their_sender() {
    for tick_ms in list_ticks_ms() {
        let (mut network, mut rng) = (Network::new(16, tick_ms), ChaCha8Rng::seed_from_u64(4));
        let filler = network.build_transaction(u64::MAX);
        for _ in 0..6000 {
            let batch = Arc::new(Batch {
                epoch: Epoch(rng.random_range(0..2)),
                origin: ValidatorIndex(rng.random_range(0..18)),
                previous_digest: Some(rng.random()),
                pending_predecessor_count: rng.random_range(0..3),
                transactions: vec![filler.clone(); rng.random_range(0..1100)],
                signature: Signature([0xff; 64]),
            });
            let message = match rng.random_range(0..6) {
                0 => GossipMessage::Publish(batch),
                1 => GossipMessage::Pull(Pull { digests: vec![rng.random(); 3], ..Pull::default() }),
                2 => GossipMessage::Reply(vec![batch]),
                _ => GossipMessage::Forward(vec![batch]),
            };
            if rng.random_ratio(1, 50) {
                assert_eq!(borsh::from_slice::<GossipMessage>(&encode_value(&message)).unwrap(), message);
            }
            network.send_message(1, 0, message);
            network.run_for(Duration::from_micros(100));
        }
        network.run_until_idle();
        network.run_load(&Vec::from_iter(0..16), 2000, 500);
        network.run_until_idle();
        assert_eq!((network.count_missing(), network.forgers), (0, [1].into()));
    }
}

#[test]
fn late_relays_cause_no_additional_frames() {
    for tick_ms in list_ticks_ms() {
        let (mut network, origins) = (Network::new(100, tick_ms), Vec::from_iter(0..100));
        for relay in (0..100).filter(|relay| relay % 6 != 0) {
            network.add_delay_inside_group(relay, Duration::from_millis(150));
        }
        network.run_load(&origins, 2000, 3000);
        network.run_until_idle();
        assert_eq!((network.count_missing(), network.sum_counter("gossip_pulls")), (0, 0));
    }
}

#[test]
fn frame_count_does_not_depend_on_the_rate_until_batches_are_full() {
    for tick_ms in list_ticks_ms() {
        /// The mean transactions per origin and tick that still fit into one batch.
        const FULL_BATCH_LENGTH: u32 = 190;
        let count_frames = |batch_length: u32| {
            let mut network = Network::new(100, tick_ms);
            network.run_load(&[0, 30, 60, 90], 4 * batch_length * 1000 / tick_ms, 10 * tick_ms);
            network.run_until_idle();
            network.frame_count
        };
        assert_eq!(count_frames(15), count_frames(FULL_BATCH_LENGTH));
        for batch_count in [2, 3] {
            assert!(count_frames(batch_count * FULL_BATCH_LENGTH) < batch_count as usize * count_frames(15));
        }
    }
}

#[test]
fn a_large_tick_is_spread_over_several_relays() {
    for tick_ms in list_ticks_ms() {
        for (origin_count, tick_transaction_count, max_percent) in [(1, 800, 30), (25, 2000, 45)] {
            let rate = tick_transaction_count * 1000 / tick_ms;
            let (mut network, origins) = (Network::new(100, tick_ms), Vec::from_iter(0..origin_count));
            network.run_load(&origins, rate, 10 * tick_ms);
            network.link_bytes.iter_mut().for_each(|row| row.fill(0));
            network.run_load(&origins, rate, tick_ms);
            let uploads = network.link_bytes[25..].iter().map(|row| row.iter().sum::<usize>());
            // A single relay would send all transactions of a tick to 24 members.
            let percent = uploads.max().unwrap() * 100 / (tick_transaction_count as usize * 250 * 24);
            assert!((1..=max_percent).contains(&percent), "a relay uploads {percent}% at rate {rate}");
        }
    }
}

#[test]
fn relay_forwards_a_repeated_batch_once() {
    for tick_ms in list_ticks_ms() {
        let count_frames = |copy_count| {
            let mut network = Network::new(16, tick_ms);
            network.filter = Box::new(move |_, _, message| match message {
                GossipMessage::Publish(_) => vec![message; copy_count],
                _ => vec![message],
            });
            network.run_load(&[0], 500, 200);
            network.run_until_idle();
            (network.frame_count, network.link_bytes)
        };
        assert_eq!(count_frames(1), count_frames(50));
    }
}

#[test]
fn an_origin_that_names_false_predecessors_causes_a_bounded_number_of_pulls() {
    for tick_ms in list_ticks_ms() {
        let mut network = Network::new(16, tick_ms);
        let committee = network.committee.clone();
        network.filter = Box::new(move |_, _, mut message| {
            if let GossipMessage::Publish(batch) = &mut message {
                let (transactions, digest) =
                    (batch.transactions.clone(), batch.previous_digest.map(|digest| !digest));
                *batch = Arc::new(Batch::sign_transactions(
                    transactions,
                    digest,
                    batch.origin,
                    &derive_key(0),
                    &committee,
                ));
            }
            vec![message]
        });
        network.run_load(&[0], 500, 10_000);
        let pull_count = network.sum_counter("gossip_pulls") / 15;
        assert!((25..=50).contains(&pull_count), "{pull_count} pulls per validator");
    }
}

#[test]
fn batch_of_another_epoch_is_ignored_and_not_counted_as_invalid() {
    for (epoch, origin, expected_count) in [(1, 1, 0), (0, u16::MAX, 1)] {
        let mut network = Network::new(16, 40);
        let batch = Batch {
            epoch: Epoch(epoch),
            origin: ValidatorIndex(origin),
            previous_digest: None,
            pending_predecessor_count: 0,
            transactions: Vec::new(),
            signature: Signature([0; 64]),
        };
        network.send_message(1, 0, GossipMessage::Publish(Arc::new(batch)));
        network.run_until_idle();
        assert_eq!(network.sum_counter("gossip_invalid_batches"), expected_count, "epoch {epoch}");
    }
}
