use std::collections::BTreeMap;
use std::iter;

use rand::{RngExt, SeedableRng};

use super::*;

/// The client, the flow and a sequence number.
type Item = (u32, u32, u64);
type Queue = FairQueue<u32, Item>;

fn push_items(queue: &mut Queue, client: u32, key: u32, count: u64, weight: u64) {
    (0..count).for_each(|index| {
        queue.push_item(ClientId::from_address_hash(client), key, (client, key, index), weight)
    });
}

fn pop_items(queue: &mut Queue, count: usize) -> Vec<Item> {
    iter::from_fn(|| queue.pop_item()).take(count).collect()
}

#[test]
fn clients_get_equal_weight_whatever_their_flows_and_items() {
    let mut queue = Queue::new(1);
    (0..1000).for_each(|key| push_items(&mut queue, 0, key, 1, 1));
    push_items(&mut queue, 1, 0, 1000, 1);
    push_items(&mut queue, 2, 0, 1000, 10);
    let items = pop_items(&mut queue, 210);
    assert_eq!([0, 1, 2].map(|client| items.iter().filter(|item| item.0 == client).count()), [100, 100, 10]);
}

#[test]
fn urgent_item_takes_a_light_flow_past_the_others_of_its_client_only() {
    let mut queue = Queue::new(1);
    push_items(&mut queue, 0, 0, 9, 1);
    for (key, count) in [(0, 2), (1, 1)] {
        push_items(&mut queue, 1, key, count, 1);
        queue.push_urgent_item(ClientId::from_address_hash(1), key, (1, key, count), 1, 2);
    }
    queue.push_item(ClientId::from_address_hash(1), 1, (1, 1, 2), 1);
    assert_eq!(pop_items(&mut queue, 6), [(0, 0, 0), (1, 1, 0), (0, 0, 1), (1, 1, 1), (0, 0, 2), (1, 0, 0)]);
}

#[test]
fn eviction_takes_the_tail_of_the_largest_holder_and_urgent_items_last() {
    let mut queue = Queue::new(1);
    push_items(&mut queue, 0, 0, 1, 1);
    queue.push_urgent_item(ClientId::from_address_hash(1), 0, (1, 0, 0), 50, 50);
    push_items(&mut queue, 1, 1, 1, 1);
    push_items(&mut queue, 1, 2, 2, 10);
    let evicted = Vec::from_iter(iter::from_fn(|| queue.evict_excess(1)));
    assert_eq!(evicted, [(1, 2, 1), (1, 2, 0), (1, 1, 0), (1, 0, 0)]);
}

#[test]
fn suspended_client_returns_with_a_push_or_a_resumption() {
    let mut queue = Queue::new(1);
    (0..3).for_each(|client| push_items(&mut queue, client, 0, 1, 1));
    (0..3).for_each(|_| queue.suspend_next_client());
    push_items(&mut queue, 1, 1, 1, 1);
    assert_eq!(pop_items(&mut queue, 9), [(1, 0, 0), (1, 1, 0)]);
    queue.resume_clients();
    assert_eq!(pop_items(&mut queue, 9), [(0, 0, 0), (2, 0, 0)]);
    assert!(queue.is_empty());
}

#[test]
fn random_operations_lose_no_item_and_keep_each_flow_in_order() {
    for seed in 0..50 {
        let (mut random, mut queue) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), Queue::new(6));
        let mut flows = BTreeMap::<(u32, u32), VecDeque<(u64, u64)>>::new();
        for sequence in 0..2000 {
            let (client, key, weight) =
                (random.random_range(0..5), random.random_range(0..5), random.random_range(1..40));
            let mut client_weights = [0; 5];
            for ((client, _), flow) in &flows {
                client_weights[*client as usize] += flow.iter().map(|item| item.1).sum::<u64>();
            }
            assert_eq!(queue.weight, client_weights.iter().sum::<u64>(), "seed {seed}");
            let mut removed = Vec::new();
            match random.random_range(0..100) {
                _ if sequence == 1999 => removed = queue.remove_flows(|_| true),
                0..55 => {
                    let (id, limit) = (ClientId::from_address_hash(client), random.random_range(0..60));
                    queue.push_urgent_item(id, key, (client, key, sequence), weight, limit);
                    flows.entry((client, key)).or_default().push_back((sequence, weight));
                }
                55..80 => removed.extend(queue.pop_item()),
                80..90 => {
                    let Some((client, key, sequence)) = queue.evict_excess(0) else { continue };
                    assert_eq!(flows.get_mut(&(client, key)).unwrap().pop_back().unwrap().0, sequence);
                    let max_weight = client_weights.into_iter().max().unwrap();
                    assert!((client_weights[client as usize] + 4) * 5 >= (max_weight + 4) * 4, "seed {seed}");
                }
                90..95 => queue.suspend_next_client(),
                95..99 => queue.resume_clients(),
                _ => removed = queue.remove_flows(|item| item.1 == key),
            }
            for (client, key, sequence) in removed {
                assert_eq!(flows.get_mut(&(client, key)).unwrap().pop_front().unwrap().0, sequence);
            }
        }
        assert!(queue.is_empty() && flows.values().all(VecDeque::is_empty), "seed {seed}");
    }
}
