//! Coverage, order, latency and frame counts of gossip. Run with `--nocapture` to see the figures.

mod network;

use std::sync::Arc;
use std::time::Duration;

use jonquil_gossip::{Batch, BatchNumber, GossipMessage};
use jonquil_types::{ValidatorIndex, encode_value};
use network::Network;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// One tick, the longest one-way delay, the combine delay, the hop inside the group, and jitter.
const MAX_HEALTHY_LATENCY_MS: u128 = 20 + 113 + 4 + 2 + 2;

fn is_faulty(index: usize) -> bool {
    index % 3 == 1
}

/// Whether a validator other than the origin may send `message` with the origin's batches.
fn is_passed_on(message: &GossipMessage) -> bool {
    matches!(message, GossipMessage::Forward(_) | GossipMessage::Reply(_) | GossipMessage::Backup(_))
}

fn list_honest(count: usize) -> Vec<usize> {
    (0..count).filter(|index| !is_faulty(*index)).collect()
}

fn assert_exact_delivery(network: &Network) {
    assert_eq!((network.count_missing(), network.reordered_count, network.duplicate_count), (0, 0, 0));
}

/// Offers 20,000 tx/s evenly, and returns the frames per validator and second after a warm-up.
fn measure_frame_rate(network: &mut Network, label: &str) -> usize {
    let origins = Vec::from_iter(0..network.nodes.len());
    network.run_load(&origins, 20_000, 300);
    network.frame_count = 0;
    network.run_load(&origins, 20_000, 500);
    let frame_rate = network.frame_count * 2 / origins.len();
    network.run_until_idle();
    network.print_summary(&format!("{} validators, {label}, {frame_rate} frames/s", origins.len()));
    assert_exact_delivery(network);
    frame_rate
}

#[test]
fn healthy_networks_deliver_once_in_order_with_few_frames() {
    for (count, max_frame_rate) in [(1, 0), (4, 450), (16, 700), (100, 410), (400, 730)] {
        let mut network = Network::new(count);
        assert!(measure_frame_rate(&mut network, "healthy") <= max_frame_rate);
        assert!(network.get_latency_ms(1.0) <= MAX_HEALTHY_LATENCY_MS);
        assert_eq!(network.sum_counter("gossip_pulls"), 0);
    }
}

/// With fixed relays each validator sends, per tick, one frame to each other group and each other member.
#[test]
fn skewed_clocks_cost_no_more_frames_than_fixed_relays() {
    for (count, max_skew_ms) in [(100, 50), (100, 3_600_000), (400, 3_600_000)] {
        let (mut network, mut rng) = (Network::new(count), ChaCha8Rng::seed_from_u64(2));
        network.clock_offsets.fill_with(|| Duration::from_micros(rng.random_range(0..max_skew_ms * 1000)));
        let frame_rate = measure_frame_rate(&mut network, &format!("skew {max_skew_ms} ms"));
        assert!(frame_rate <= (count / 25 - 1 + 24) * 50);
        assert!(network.get_latency_ms(1.0) <= MAX_HEALTHY_LATENCY_MS + 23);
    }
}

#[test]
fn no_link_carries_a_hot_origin_alone() {
    let mut network = Network::new(100);
    network.run_load(&[0], 20_000, 1000);
    network.run_until_idle();
    network.print_summary("one origin");
    assert_exact_delivery(&network);
    let total_bytes = 20_000 * 250;
    assert!(network.link_bytes[0][25..].iter().all(|bytes| *bytes <= total_bytes / 20));
    assert!(network.link_bytes.iter().flatten().sum::<usize>() <= total_bytes * 100);
}

#[test]
fn unreachable_relays_cost_no_latency() {
    let mut network = Network::new(100);
    network.reachable = (0..100).map(|index| !is_faulty(index)).collect();
    network.filter = Box::new(|_, to, message| Vec::from_iter((!is_faulty(to)).then_some(message)));
    network.run_load(&list_honest(100), 5000, 600);
    network.run_until_idle();
    assert_exact_delivery(&network);
    assert!(network.get_latency_ms(1.0) <= MAX_HEALTHY_LATENCY_MS);
}

/// Drops what a faulty validator sends about other origins.
fn drop_relayed(from: usize, _: usize, message: GossipMessage) -> Vec<GossipMessage> {
    Vec::from_iter((!is_faulty(from) || !is_passed_on(&message)).then_some(message))
}

#[test]
fn dropped_batches_are_pulled_in_order_and_their_relays_suspended() {
    for count in [16, 100, 400] {
        let mut network = Network::new(count);
        network.filter = Box::new(drop_relayed);
        let origins = [0, count / 3 / 3 * 3, count / 2 / 3 * 3 + 2, count - 1];
        network.run_load(&origins, 2000, 1500);
        network.run_until_idle();
        network.print_summary(&format!("{count} validators, a third drop"));
        assert_exact_delivery(&network);
        network.latencies.clear();
        network.run_load(&origins, 2000, 600);
        network.run_until_idle();
        assert!(network.get_latency_ms(1.0) <= MAX_HEALTHY_LATENCY_MS);
    }
}

#[test]
fn the_last_batch_before_silence_is_recovered() {
    let mut network = Network::new(100);
    network.filter = Box::new(|from, _, message| {
        Vec::from_iter((from == 0 || !is_passed_on(&message)).then_some(message))
    });
    network.publish_transaction(0);
    network.run_for(Duration::from_millis(500));
    assert!(network.count_missing() >= 3 * 24, "the relays of the three other groups drop the batch");
    network.run_for(Duration::from_millis(300));
    assert_exact_delivery(&network);
}

#[test]
fn lossy_links_lose_almost_nothing_and_replay_exactly() {
    let run_network = |count: usize| {
        let (mut network, mut rng) = (Network::new(count), ChaCha8Rng::seed_from_u64(3));
        network.filter =
            Box::new(move |_, _, message| Vec::from_iter(rng.random_ratio(95, 100).then_some(message)));
        network.run_load(&Vec::from_iter(0..count), 5000, 1000);
        network.run_until_idle();
        network.print_summary(&format!("{count} validators, 5% loss"));
        assert!(network.count_missing() * 500 <= network.latencies.len());
        assert!(network.reordered_count * 50 <= network.latencies.len());
        (network.frame_count, network.latencies)
    };
    for count in [4, 16, 100] {
        assert!(run_network(count) == run_network(count));
    }
}

#[test]
fn an_unrecoverable_gap_blocks_briefly() {
    let mut network = Network::new(16);
    network.filter = Box::new(|_, _, mut message| {
        match &mut message {
            GossipMessage::Publish(batch) | GossipMessage::Backup(batch) if batch.number.sequence == 5 => {
                return Vec::new();
            }
            GossipMessage::Forward(batches) | GossipMessage::Reply(batches) => {
                batches.retain(|batch| batch.number.sequence != 5)
            }
            _ => {}
        }
        vec![message]
    });
    network.run_load(&[0], 50, 2000);
    network.run_until_idle();
    assert_eq!((network.count_missing(), network.reordered_count), (15, 0));
    assert!(network.get_latency_ms(1.0) <= MAX_HEALTHY_LATENCY_MS + 320);
    assert!(network.get_latency_ms(0.8) <= MAX_HEALTHY_LATENCY_MS);
}

#[test]
fn restarted_validators_resume_their_streams() {
    let mut network = Network::new(16);
    network.run_load(&[0, 5], 1000, 1000);
    network.run_for(Duration::from_millis(200));
    network.nodes[0] = network.build_node(0);
    network.run_load(&[0, 5], 1000, 1000);
    network.run_until_idle();
    assert_eq!((network.count_missing(), network.reordered_count), (0, 0));
}

#[test]
fn lying_relays_lose_nothing_and_wedge_no_stream() {
    let forgeries: [fn(&mut Batch); 6] = [
        |_| {},
        |batch| batch.number.sequence += 1,
        |batch| batch.number.sequence += 200,
        |batch| batch.number.sequence = u64::MAX,
        |batch| batch.number.epoch ^= 1,
        |batch| batch.origin = ValidatorIndex(u16::MAX),
    ];
    for (forgery_index, forge_batch) in forgeries.into_iter().enumerate() {
        let mut network = Network::new(100);
        let filler = network.build_transaction(u64::MAX);
        network.filter = Box::new(move |from, _, mut message| {
            if from % 25 == 1 {
                let batches = match &mut message {
                    GossipMessage::Forward(batches) | GossipMessage::Reply(batches) => &mut batches[..],
                    GossipMessage::Backup(batch) => std::slice::from_mut(batch),
                    _ => &mut [],
                };
                for batch in batches.iter_mut().map(Arc::make_mut) {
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
        network.latencies.clear();
        network.run_load(&[0, 30, 60, 90], 2000, 600);
        network.run_until_idle();
        assert!(network.get_latency_ms(1.0) <= MAX_HEALTHY_LATENCY_MS);
    }
}

#[test]
fn arbitrary_messages_keep_memory_bounded() {
    let (mut network, mut rng) = (Network::new(16), ChaCha8Rng::seed_from_u64(4));
    let filler = network.build_transaction(u64::MAX);
    let mut peak_bytes = 0;
    for _ in 0..6000 {
        let sequence = [rng.random_range(0..300), u64::MAX - rng.random_range(0..3)][rng.random_range(0..2)];
        let number = BatchNumber { epoch: rng.random_range(0..2), sequence };
        let origin = ValidatorIndex(rng.random_range(0..18));
        let transactions = vec![filler.clone(); rng.random_range(0..1100)];
        let batch = Arc::new(Batch { origin, number, previous_digest: rng.random(), transactions });
        let message = match rng.random_range(0..9) {
            0 => GossipMessage::Publish(batch),
            1 => GossipMessage::Head { next: number, previous_digest: 0 },
            2 => GossipMessage::Pull { origin, epoch: number.epoch, sequences: vec![sequence; 3] },
            3 => GossipMessage::Backup(batch),
            4 => GossipMessage::Missed(number),
            5 => GossipMessage::Reply(vec![batch]),
            _ => GossipMessage::Forward(vec![batch]),
        };
        if rng.random_ratio(1, 50) {
            assert_eq!(borsh::from_slice::<GossipMessage>(&encode_value(&message)).unwrap(), message);
        }
        network.send_message(1, 0, message);
        network.run_for(Duration::from_micros(100));
        peak_bytes = peak_bytes.max(network.nodes[0].get_stored_bytes());
    }
    assert!((32 << 20..=132 << 20).contains(&peak_bytes), "peak_bytes {peak_bytes}");
    network.run_until_idle();
    network.run_load(&Vec::from_iter(0..16), 2000, 500);
    network.run_until_idle();
    assert_eq!(network.count_missing(), 0);
}

#[test]
fn backups_replace_pulls_once_a_group_has_missed_a_batch() {
    let mut network = Network::new(100);
    network.filter = Box::new(|_, to, message| {
        let is_lost =
            matches!(&message, GossipMessage::Publish(batch) if to >= 25 && batch.number.sequence % 20 == 5);
        Vec::from_iter((!is_lost).then_some(message))
    });
    network.run_load(&[0], 500, 700);
    let pull_count = network.sum_counter("gossip_pulls");
    network.run_load(&[0], 500, 300);
    network.latencies.clear();
    network.run_load(&[0], 500, 2000);
    network.run_until_idle();
    assert_exact_delivery(&network);
    assert!(pull_count > 0 && network.sum_counter("gossip_forwarded_backups") >= 15);
    assert!(network.get_latency_ms(1.0) <= MAX_HEALTHY_LATENCY_MS + 20);
}

#[test]
fn late_batches_are_not_pulled_again_and_again() {
    let mut network = Network::new(100);
    network.run_load(&[0], 2000, 300);
    // Late by more than the pull delay, and too many for backups and suspensions to replace them.
    (0..100)
        .filter(|relay| relay % 6 != 0)
        .for_each(|relay| network.add_delay_inside_group(relay, Duration::from_millis(150)));
    network.run_load(&[0], 2000, 3000);
    network.run_until_idle();
    assert_eq!(network.count_missing(), 0);
    let (origin_bytes, published_bytes) = (network.link_bytes[0].iter().sum::<usize>(), 6600 * 250);
    // The origin sends over 30 copies if receivers keep pulling.
    assert!(origin_bytes < 20 * published_bytes, "{} copies", origin_bytes / published_bytes);
}

#[test]
fn a_busy_region_is_spread_over_several_relays_per_tick() {
    // The rates need two and four lanes, and each limit fails with half as many.
    for (rate, max_percent) in [(10_000, 67), (20_000, 40)] {
        let mut network = Network::new(100);
        let origins = Vec::from_iter(0..25);
        network.run_load(&origins, rate, 1200);
        network.link_bytes.iter_mut().for_each(|row| row.fill(0));
        network.run_load(&origins, rate, 20);
        let uploads = network.link_bytes[25..].iter().map(|row| row.iter().sum::<usize>());
        // A single relay would send all transactions of a tick to 24 members.
        let single_relay_bytes = rate as usize / 50 * 250 * 24;
        let percent = uploads.max().unwrap() * 100 / single_relay_bytes;
        println!("rate {rate}: the busiest relay uploads {percent}% of a tick");
        assert!((1..max_percent).contains(&percent));
    }
}

#[test]
fn late_batches_of_many_origins_cause_few_pulls() {
    let (mut network, origins) = (Network::new(100), Vec::from_iter(0..100));
    network.run_load(&origins, 2000, 300);
    (0..100)
        .filter(|relay| relay % 6 != 0)
        .for_each(|relay| network.add_delay_inside_group(relay, Duration::from_millis(150)));
    network.run_load(&origins, 2000, 3000);
    network.run_until_idle();
    let pull_rate = network.sum_counter("gossip_pulls") / 100 / 3;
    network
        .print_summary(&format!("late relays, {pull_rate} pulls/s, {} frames/s", network.frame_count / 330));
    assert_eq!(network.count_missing(), 0);
    assert!(pull_rate < 150, "{pull_rate} pulls per validator and second");
}

#[test]
fn an_origin_that_skips_numbers_causes_a_bounded_number_of_pulls() {
    let mut network = Network::new(16);
    network.filter = Box::new(|_, _, mut message| {
        if let GossipMessage::Publish(batch) = &mut message {
            Arc::make_mut(batch).number.sequence *= 2;
        }
        vec![message]
    });
    network.run_load(&[0], 500, 10_000);
    let pull_count = network.sum_counter("gossip_pulls") / 15;
    assert!((50..=125).contains(&pull_count), "{pull_count} pulls per validator");
}
