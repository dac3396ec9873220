//! Messages that one Byzantine validator sends beside the honest traffic. Validators 0 to 3 form one group.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use jonquil_gossip::{Batch, Digest, GossipMessage, Pull};
use jonquil_types::ValidatorIndex;

use crate::network::{Network, derive_key};
use crate::{assert_exact_delivery, compute_latency_limit_ms, list_ticks_ms};

const BYZANTINE_INDEX: usize = 1;

fn sign_batch(network: &Network, origin: usize, previous_digest: Option<Digest>, nonces: &[u64]) -> Batch {
    let transactions = nonces.iter().map(|nonce| network.build_transaction(*nonce)).collect();
    let (index, key) = (ValidatorIndex(origin as u16), derive_key(origin));
    Batch::sign_transactions(transactions, previous_digest, index, &key, &network.committee)
}

/// The owner stores the batches, and so bounds their bytes.
#[test]
fn flood_behind_gaps_holds_a_bounded_number_of_batches_and_releases_none() {
    for tick_ms in list_ticks_ms() {
        let (mut network, mut peak_count) = (Network::new(16, tick_ms), 0);
        network.filter = Box::new(|from, _, message| Vec::from_iter((from != 8).then_some(message)));
        network.publish_transaction(8);
        let template = sign_batch(&network, BYZANTINE_INDEX, None, &[0]);
        for digest in 0..3000 {
            let batch = Arc::new(Batch { previous_digest: Some(digest), ..template.clone() });
            network.send_message(BYZANTINE_INDEX, 0, GossipMessage::Forward(vec![batch]));
            network.run_for(Duration::from_micros(300));
            peak_count = peak_count.max(network.held_batches.len());
        }
        network.run_until_idle();
        assert_eq!((peak_count, network.latencies.len()), (1024, 0));
    }
}

/// The ingress tests of the engine bound the bytes that the owner stores.
#[test]
fn flood_behind_gaps_leaves_no_batch_in_the_memory_of_gossip() {
    for (tick_ms, transaction_count) in list_ticks_ms().into_iter().flat_map(|it| [(it, 0), (it, 1000)]) {
        let (mut network, mut batches) = (Network::new(16, tick_ms), Vec::new());
        let template = sign_batch(&network, BYZANTINE_INDEX, None, &vec![u64::MAX; transaction_count]);
        for digest in 0..1000 {
            let batch = Arc::new(Batch { previous_digest: Some(digest), ..template.clone() });
            batches.push(Arc::downgrade(&batch));
            network.send_message(BYZANTINE_INDEX, 0, GossipMessage::Forward(vec![batch]));
            network.run_for(Duration::from_micros(300));
        }
        network.run_for(Duration::from_millis(10));
        assert_eq!(std::mem::take(&mut network.held_batches).len(), 1000);
        assert_eq!(batches.iter().filter_map(|it| Some(it.upgrade()?.get_size())).sum::<usize>(), 0);
    }
}

#[test]
fn chain_with_falling_counts_visits_a_bounded_number_of_ancestors() {
    let mut network = Network::new(16, 40);
    let mut batch = sign_batch(&network, BYZANTINE_INDEX, Some(0), &[]);
    let mut send_chain = |network: &mut Network, counts: &[u32]| {
        let extend_chain = |&pending_predecessor_count: &u32| {
            let previous_digest = Some(batch.compute_digest());
            batch = Batch { previous_digest, pending_predecessor_count, ..batch.clone() };
            Arc::new(batch.clone())
        };
        let batches = counts.iter().map(extend_chain).collect();
        network.send_message(BYZANTINE_INDEX, 0, GossipMessage::Forward(batches));
        network.run_for(Duration::from_millis(100));
    };
    let counts: Vec<_> = (0..10 * 1024).map(|index| u32::MAX - 1 - index).collect();
    counts.chunks(1024).for_each(|counts| send_chain(&mut network, counts));
    // One second of the rate, the burst, and the pass that exceeds them.
    assert!(network.sum_counter("gossip_ancestor_visits") <= 2 * 50_000 + 1024);
    assert_eq!(network.held_batches.len(), 1024);

    network.run_for(Duration::from_millis(100));
    send_chain(&mut network, &[1000]);
    assert!(network.held_batches.is_empty());
}

#[test]
fn replayed_batches_do_not_delay_an_origin() {
    for tick_ms in list_ticks_ms() {
        let (mut network, recorded_batches) = (Network::new(16, tick_ms), Rc::new(RefCell::new(Vec::new())));
        let recorder = recorded_batches.clone();
        network.filter = Box::new(move |_, to, message| {
            if to == BYZANTINE_INDEX {
                recorder.borrow_mut().extend_from_slice(message.get_batches());
            }
            vec![message]
        });
        network.run_load(&[8], 1000 / tick_ms, 400 * tick_ms);
        for batch in recorded_batches.take().into_iter().step_by(4).take(30) {
            network.send_message(BYZANTINE_INDEX, 0, GossipMessage::Forward(vec![batch]));
            network.run_load(&[8], 1000 / tick_ms, 2 * tick_ms);
        }
        network.run_until_idle();
        assert_eq!((network.count_missing(), network.reordered_count), (0, 0));
        assert!(network.duplicate_count <= 1, "only the first batch has no predecessor to wait for");
        assert!(network.get_latency_ms(1.0) <= compute_latency_limit_ms(tick_ms));
    }
}

#[test]
fn earlier_copy_from_a_member_does_not_stop_the_relay() {
    for tick_ms in list_ticks_ms() {
        let mut network = Network::new(16, tick_ms);
        network.publish_transaction(8);
        let batch = Batch { pending_predecessor_count: 0, ..sign_batch(&network, 8, None, &[0]) };
        let batch = Arc::new(batch.add_signature(&derive_key(8), &network.committee));
        // The schedule gives this tick to validator 0.
        network.send_message(BYZANTINE_INDEX, 0, GossipMessage::Forward(vec![batch]));
        network.run_for(Duration::from_millis(compute_latency_limit_ms(tick_ms) as u64));
        assert!(network.link_bytes[8][0] > 0);
        assert_exact_delivery(&network);
    }
}

#[test]
fn relay_that_hides_forged_batches_among_its_own_is_convicted() {
    for tick_ms in list_ticks_ms() {
        let mut network = Network::new(16, tick_ms);
        let own_batch = sign_batch(&network, BYZANTINE_INDEX, None, &[]);
        let own_batches =
            (0..1000).map(|digest| Batch { previous_digest: Some(digest), ..own_batch.clone() });
        let forged_batch = Batch {
            origin: ValidatorIndex(8),
            ..sign_batch(&network, BYZANTINE_INDEX, None, &[u64::MAX; 600])
        };
        let batches = own_batches.chain([forged_batch]).map(Arc::new).collect();
        network.send_message(BYZANTINE_INDEX, 0, GossipMessage::Forward(batches));
        network.run_until_idle();
        assert_eq!(network.forgers, [BYZANTINE_INDEX].into());
        assert_eq!(network.delivered_bytes, 1000 * own_batch.get_size());
    }
}

/// A member that its group has quarantined gets no relayed batch, and so pulls each.
#[test]
fn pulls_of_a_minority_suspend_no_relay() {
    for tick_ms in list_ticks_ms() {
        let mut network = Network::new(100, tick_ms);
        network.filter = Box::new(|_, to, message| {
            Vec::from_iter((!(25..37).contains(&to) || !crate::is_passed_on(&message)).then_some(message))
        });
        network.run_load(&[0], 200, 500);
        network.filter = Box::new(|_, _, message| vec![message]);
        network.run_until_idle();
        assert!(network.sum_counter("gossip_pulls") >= 12);
        assert_eq!(network.sum_counter("gossip_relay_suspensions"), 0);
    }
}

/// Validator 0 relays for a flooding origin and for an honest one, whose transactions alone commit.
#[test]
fn relay_uploads_a_bounded_multiple_of_the_committed_bytes_and_keeps_serving_other_origins() {
    const HONEST_INDEX: usize = 8;
    let (mut network, honest_count) = (Network::new(16, 40), Rc::new(RefCell::new(0)));
    let counter = honest_count.clone();
    network.filter = Box::new(move |from, to, message| {
        let is_honest = |batch: &&Arc<Batch>| (from, to, batch.origin.to_usize()) == (0, 2, HONEST_INDEX);
        *counter.borrow_mut() += message.get_batches().iter().filter(is_honest).count();
        vec![message]
    });
    let (flood, honest) = ([u64::MAX; 800], [u64::MAX; 8]);
    let mut upload_bytes = Vec::new();
    for digest in 0..400 {
        for (origin, nonces) in [(BYZANTINE_INDEX, &flood[..]), (HONEST_INDEX, &honest)] {
            let batch =
                Batch { pending_predecessor_count: 0, ..sign_batch(&network, origin, Some(digest), nonces) };
            let batch = Arc::new(batch.add_signature(&derive_key(origin), &network.committee));
            network.send_message(origin, 0, GossipMessage::Publish(batch));
        }
        network.run_for(Duration::from_millis(50));
        network.nodes[0].refund_relay_bytes(8 * 250, network.time);
        upload_bytes.push(network.link_bytes[0].iter().sum::<usize>());
    }
    network.run_until_idle();
    assert_eq!(*honest_count.borrow(), 400);
    // The flood asks for 12 MB/s. The base rate is 262 kB/s, and the commits allow 160 kB/s.
    assert!(
        upload_bytes[99] < 20_000_000 && upload_bytes[399] - upload_bytes[199] < 5_000_000,
        "{upload_bytes:?}"
    );
}

#[test]
fn relay_ends_a_burst_that_no_commit_repays_after_one_second() {
    let mut network = Network::new(16, 40);
    for digest in 0..80 {
        let batch = sign_batch(&network, BYZANTINE_INDEX, Some(digest), &[u64::MAX; 320]);
        network.send_message(BYZANTINE_INDEX, 0, GossipMessage::Publish(Arc::new(batch)));
        network.run_for(Duration::from_millis(50));
        network.nodes[0].refund_relay_bytes(8 * 250, network.time);
    }
    // The flood asks for 4.8 MB/s during 4 s, and the refunds allow 0.4 MB/s.
    let upload_bytes: usize = network.link_bytes[0].iter().sum();
    assert!(upload_bytes < 6_500_000, "{upload_bytes}");
}

#[test]
fn rare_commits_of_the_same_load_give_a_flood_no_larger_burst() {
    let mut network = Network::new(16, 40);
    for digest in 0..300 {
        let batch = sign_batch(&network, BYZANTINE_INDEX, Some(digest), &[u64::MAX; 320]);
        network.send_message(BYZANTINE_INDEX, 0, GossipMessage::Publish(Arc::new(batch)));
        network.run_for(Duration::from_millis(50));
        if digest % 20 == 0 {
            network.nodes[0].refund_relay_bytes(1000 * 250, network.time);
        }
    }
    // The flood asks for 4.8 MB/s during 15 s. It gets that for 1 s, and then at most the refunds of 1.26 MB/s.
    // The origin's own copy is charged and not sent, so two thirds of those 22.4 MB are uploaded.
    let upload_bytes: usize = network.link_bytes[0].iter().sum();
    assert!(upload_bytes < 15_500_000, "{upload_bytes}");
}

#[test]
fn relay_serves_one_origin_whose_large_load_commits() {
    let mut network = Network::new(16, 40);
    for _ in 0..50 {
        network.run_load(&[0], 40_000, 100);
        network.nodes.iter_mut().for_each(|node| node.refund_relay_bytes(4000 * 250, network.time));
    }
    network.run_until_idle();
    assert_exact_delivery(&network);
    assert_eq!(network.sum_counter("gossip_unrelayed_batches"), 0);
}

#[test]
fn repeated_pulls_get_a_bounded_number_of_replies() {
    let (mut network, digests) = (Network::new(4, 40), Rc::new(RefCell::new(Vec::new())));
    let recorder = digests.clone();
    network.filter = Box::new(move |_, _, message| {
        recorder.borrow_mut().extend(message.get_batches().iter().filter_map(|batch| batch.previous_digest));
        vec![message]
    });
    network.publish_transaction(0);
    network.run_for(Duration::from_secs(1));
    let (pull, published_bytes) =
        (Pull { digests: digests.take(), ..Pull::default() }, network.link_bytes[0][1]);
    (0..100).for_each(|_| network.send_message(BYZANTINE_INDEX, 0, GossipMessage::Pull(pull.clone())));
    network.run_until_idle();
    assert_eq!(network.link_bytes[0][1] - published_bytes, 4 * 250);
}
