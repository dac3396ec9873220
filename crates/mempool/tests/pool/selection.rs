//! Age, fairness and order of selected transactions.

use std::ops::Range;

use jonquil_mempool::{MempoolConfig, SelectionRequest};
use jonquil_types::limits::MAX_BLOCK_COST;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

#[test]
fn local_transaction_waits_for_its_batch_besides_min_age() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.insert_new(&sign_payload(1, 1, NORMAL));
    fixture.try_insert(&sign_payload(2, 2, NORMAL), OWN_INDEX).unwrap();
    fixture.mempool.set_unpublished_since(Some(Default::default()));
    assert_eq!([1, 2, 25].map(|time_ms| fixture.select_at(time_ms, 9).len()), [0, 1, 1]);
    fixture.mempool.set_unpublished_since(None);
    assert_eq!(fixture.select_at(25, 9).len(), 2);
}

#[test]
fn a_flood_gets_only_the_space_that_others_leave() {
    for payload in [NORMAL, HIGH] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        (1000..2000).for_each(|nonce| fixture.insert_new(&sign_payload(0, nonce, payload)));
        (1..=30).for_each(|account| fixture.insert_new(&sign_payload(account, account, NORMAL)));
        assert_eq!(get_nonces(&fixture.commit_next_block(40)), Vec::from_iter((1000..1010).chain(1..=30)));
        assert_eq!(get_nonces(&fixture.commit_next_block(8000)), Vec::from_iter(1010..2000));
    }
}

#[test]
fn the_round_robin_continues_across_blocks() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    for (account, round) in (0..9).flat_map(|account| (0..2).map(move |round| (account, round))) {
        fixture.insert_new(&sign_payload(account, round * 9 + account, NORMAL));
    }
    let nonces: Vec<_> = (0..6).flat_map(|_| get_nonces(&fixture.commit_next_block(3))).collect();
    assert_eq!(nonces, Vec::from_iter(0..18));
}

#[test]
fn high_priority_overtakes_other_accounts_only() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let arrivals = [(1, NORMAL), (2, NORMAL), (2, HIGH), (2, NORMAL), (3, HIGH), (3, NORMAL)];
    for (nonce, (account, payload)) in (0..).zip(arrivals) {
        fixture.insert_new(&sign_payload(account, nonce, payload));
    }
    assert_eq!(get_nonces(&fixture.commit_next_block(9)), [4, 1, 2, 0, 3, 5]);
}

#[test]
fn high_priority_gets_three_quarters_of_scarce_space() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (0..100).for_each(|index| {
        fixture.insert_new(&sign_payload(index, index, if index < 50 { NORMAL } else { HIGH }))
    });
    assert_eq!(get_nonces(&fixture.commit_next_block(8)), [50, 51, 52, 53, 54, 55, 0, 1]);
}

#[test]
fn large_transactions_use_several_turns_and_respect_max_bytes() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (0..20).for_each(|nonce| fixture.insert_new(&sign_payload(1, nonce, &[0; 3900])));
    (100..200).for_each(|nonce| fixture.insert_new(&sign_payload(2, nonce, &[0; 380])));
    let request = SelectionRequest { max_bytes: 32_200, ..build_request(100, 1000) };
    let selected = fixture.mempool.select_transactions(request, build_now(100));
    assert_eq!(get_nonces(&selected), Vec::from_iter((0..4).chain(100..132)));
}

#[test]
fn a_transaction_that_is_not_yet_valid_holds_back_nothing() {
    for valid_from_ms in [400, 5000] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        fixture.insert_new(&sign_with_window(1, 0, NORMAL, valid_from_ms..9000));
        fixture.insert_new(&sign_payload(1, 1, HIGH));
        fixture.insert_new(&sign_payload(2, 2, NORMAL));
        assert_eq!(get_nonces(&fixture.commit_next_block(9)), [1, 2]);
        assert_eq!(fixture.select_at(valid_from_ms - 1, 9), []);
        assert_eq!(get_nonces(&fixture.select_at(valid_from_ms, 9)), [0]);
    }
}

#[test]
fn an_oversized_transaction_delays_its_account_by_one_block() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (10..50).for_each(|account| fixture.insert_new(&sign_payload(account, account, NORMAL)));
    fixture.insert_new(&sign_payload(1, 0, &[0; 8000]));
    fixture.insert_new(&sign_payload(1, 1, NORMAL));
    for (time_ms, expected) in [(100, Vec::from_iter(10..50)), (200, vec![0, 1, 100])] {
        let request = SelectionRequest { max_bytes: 9000, ..build_request(time_ms, 1000) };
        let selected = fixture.mempool.select_transactions(request, build_now(time_ms));
        assert_eq!(get_nonces(&selected), expected);
        fixture.mempool.commit_block(&build_block(time_ms, selected));
        fixture.insert_new(&sign_payload(10, time_ms, NORMAL));
    }
}

#[test]
fn blocks_list_the_transactions_of_a_signer_by_valid_from() {
    let interleaved_runs = (0..200).flat_map(|index| [300 + index, 100 + index]);
    let mut shuffled = Vec::from_iter(0..500);
    shuffled.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    // A shuffle uses up the search steps of the queue, so only the order inside one block is certain.
    for (arrivals, max_count) in
        [((0..500).rev().collect(), 7), ((0..100).chain(interleaved_runs).collect(), 7), (shuffled, 500)]
    {
        let mut fixture = Fixture::new(MempoolConfig::default());
        fixture.time_ms = 1000;
        for nonce in arrivals {
            fixture.insert_new(&sign_with_window(
                1,
                nonce,
                [NORMAL, HIGH][nonce as usize % 2],
                nonce..60_000,
            ));
        }
        let blocks = (0..500_usize.div_ceil(max_count)).map(|_| fixture.commit_next_block(max_count));
        assert_eq!(get_nonces(&blocks.flatten().collect::<Vec<_>>()), Vec::from_iter(0..500));
    }
}

#[test]
fn matured_transactions_use_half_of_a_block_and_its_spare_capacity() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (0..300)
        .for_each(|account| fixture.insert_new(&sign_with_window(account, account, NORMAL, 5000..60_000)));
    fixture.time_ms = 6000;
    fixture.insert_new(&sign_with_window(0, 1000, HIGH, 5001..60_000));
    (1001..1041).for_each(|account| fixture.insert_new(&sign_payload(account, account, NORMAL)));
    assert_eq!(fixture.mempool.get_selectable_count(), 41);
    assert_eq!(
        get_nonces(&fixture.commit_next_block(32)),
        Vec::from_iter([0, 1000].into_iter().chain(1..16).chain(1001..1016))
    );
    assert_eq!(get_nonces(&fixture.commit_next_block(32)), Vec::from_iter((16..32).chain(1016..1032)));
    assert_eq!(get_nonces(&fixture.commit_next_block(32)), Vec::from_iter((32..55).chain(1032..1041)));
}

#[test]
fn a_mass_expiry_is_spread_over_commits_and_delays_nobody() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (0..9000).for_each(|account| fixture.insert_new(&sign_with_window(account, 0, NORMAL, 0..100)));
    fixture.insert_new(&sign_payload(9000, 1, NORMAL));
    fixture.mempool.commit_block(&build_block(100, Vec::new()));
    assert_eq!(fixture.mempool.get_transaction_count(), 9001 - 4096);
    assert_eq!(get_nonces(&fixture.commit_next_block(9)), [1]);
    fixture.commit_next_block(9);
    assert_eq!(fixture.mempool.get_transaction_count(), 0);
}

/// Exceeds the number of transactions that a selection may skip.
const EXPIRED_COUNT: u64 = 70_000;

#[test]
fn expired_post_dated_transactions_displace_no_valid_one() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (0..EXPIRED_COUNT)
        .for_each(|nonce| fixture.insert_new(&sign_with_window(nonce % 10, nonce, NORMAL, 5000..5001)));
    fixture.insert_new(&sign_with_window(0, EXPIRED_COUNT, NORMAL, 5002..60_000));
    fixture.insert_new(&sign_payload(10, 1, NORMAL));
    assert_eq!(get_nonces(&fixture.select_at(6000, 1000)), [EXPIRED_COUNT, 1]);
}

#[test]
fn expired_queue_entries_displace_no_valid_one() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (0..EXPIRED_COUNT).for_each(|account| fixture.insert_new(&sign_with_window(account, 0, NORMAL, 0..100)));
    fixture.insert_new(&sign_payload(EXPIRED_COUNT, 1, NORMAL));
    assert_eq!(get_nonces(&fixture.select_at(200, 1000)), [1]);
}

#[test]
fn accounts_of_a_flooding_origin_leave_each_other_origin_an_equal_share() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.mempool = fixture.mempool.with_cost_function(|_| MAX_BLOCK_COST / 64);
    for (origin, nonces, payload) in [(1, 0..200, HIGH), (2, 200..204, NORMAL), (3, 204..228, NORMAL)] {
        nonces
            .for_each(|nonce| _ = fixture.try_insert(&sign_payload(nonce, nonce, payload), origin).unwrap());
    }
    let block = fixture.commit_next_block(1000);
    let count_selected =
        |nonces: Range<u64>| get_nonces(&block).iter().filter(|it| nonces.contains(it)).count();
    assert_eq!([0..200, 200..204, 204..228].map(count_selected), [38, 4, 22]);
}

#[test]
fn matured_transactions_of_a_flooding_origin_starve_no_other_origin_and_signers_keep_their_order() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let mut insert_post_dated = |account, nonce, origin| {
        let transaction = sign_with_window(account, nonce, NORMAL, 1000 + nonce..60_000);
        fixture.try_insert(&transaction, origin).unwrap();
    };
    (0..100).for_each(|nonce| insert_post_dated(nonce, nonce, 1));
    // The flooding origin was the first to gossip the earliest transaction of account 100.
    [(100, 1), (101, 2), (102, 2)]
        .into_iter()
        .for_each(|(nonce, origin)| insert_post_dated(100, nonce, origin));
    fixture.time_ms = 2000;
    assert_eq!(get_nonces(&fixture.commit_next_block(4)), [0, 1, 100, 101]);
    assert_eq!(get_nonces(&fixture.commit_next_block(4)), [2, 3, 4, 102]);
    assert_eq!(get_nonces(&fixture.commit_next_block(1000)), Vec::from_iter(5..100));
}

#[test]
fn matured_transactions_of_one_signer_starve_no_other_signer_of_their_origin() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (0..1000).for_each(|nonce| fixture.insert_new(&sign_with_window(0, nonce, NORMAL, 1000..60_000)));
    (1000..1030).for_each(|nonce| fixture.insert_new(&sign_with_window(1, nonce, NORMAL, 1001..60_000)));
    fixture.time_ms = 2000;
    assert_eq!(get_nonces(&fixture.commit_next_block(40)), Vec::from_iter((0..20).chain(1000..1020)));
    assert_eq!(get_nonces(&fixture.commit_next_block(40)), Vec::from_iter((20..50).chain(1020..1030)));
}

#[test]
fn current_transaction_gives_the_matured_backlog_of_its_signer_no_priority() {
    let (mut fixture, backlog) = (Fixture::new(MempoolConfig::default()), sign_sequence(1000..1101));
    backlog[..100].iter().for_each(|item| fixture.insert_new(item));
    (1..=30).for_each(|nonce| fixture.insert_new(&sign_with_window(2, nonce, NORMAL, 1500..60_000)));
    fixture.time_ms = 2000;
    fixture.insert_new(&backlog[100]);
    fixture.insert_new(&sign_with_window(1, 99, NORMAL, 2000..60_000));
    let expected = [0; 20].into_iter().chain(1..=20).chain([99]);
    assert_eq!(get_nonces(&fixture.commit_next_block(41)), Vec::from_iter(expected));
}

#[test]
fn matured_and_queued_transactions_of_one_session_keep_their_order_across_full_blocks() {
    const ACCOUNT_COUNT: u64 = 30;
    const TRANSACTION_COUNT: u64 = 300;
    for (seed, max_count, max_bytes) in [(0, 7, usize::MAX), (1, 32, usize::MAX), (2, 1000, 5000)] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let mut positions = Vec::from_iter(0..TRANSACTION_COUNT);
        positions.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        for (index, &position) in positions.iter().enumerate() {
            // The first half arrives as post-dated.
            fixture.time_ms = if index < positions.len() / 2 { 0 } else { 2000 };
            let after_ms = position.checked_sub(ACCOUNT_COUNT).map(|previous| 1000 + previous);
            fixture.insert_new(&sign_in_session(
                position % ACCOUNT_COUNT,
                0,
                after_ms,
                NORMAL,
                1000 + position..60_000,
            ));
        }
        let mut committed_positions = Vec::new();
        while committed_positions.len() < positions.len() {
            fixture.time_ms += 200;
            let request = SelectionRequest { max_bytes, ..build_request(fixture.time_ms, max_count) };
            let transactions = fixture.mempool.select_transactions(request, build_now(fixture.time_ms));
            assert!(
                (1..positions.len() / 2).contains(&transactions.len()),
                "{} selected",
                transactions.len()
            );
            let offsets = transactions.iter().map(|item| item.get_window().valid_from - build_time(1000));
            committed_positions.extend(offsets.map(|offset| offset.as_millis() as u64));
            fixture.mempool.commit_block(&build_block(fixture.time_ms, transactions));
        }
        committed_positions.sort_by_key(|position| position % ACCOUNT_COUNT);
        positions.sort_by_key(|position| (position % ACCOUNT_COUNT, *position));
        assert_eq!(committed_positions, positions, "seed {seed}");
    }
}

const BLOCK_CAPACITY: usize = 100;

#[test]
fn flood_of_one_account_displaces_no_matured_transaction_of_others() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (1..=50)
        .for_each(|account| fixture.insert_new(&sign_with_window(account, account, NORMAL, 1000..60_000)));
    fixture.time_ms = 2000;
    (1000..2000).for_each(|nonce| fixture.insert_new(&sign_payload(0, nonce, NORMAL)));
    let nonces = get_nonces(&fixture.commit_next_block(BLOCK_CAPACITY));
    let matured_count = nonces.iter().filter(|nonce| **nonce <= 50).count();
    assert_eq!(matured_count, 50, "the flood has displaced matured transactions");
}

#[test]
fn matured_backlogs_of_many_accounts_starve_no_later_payment_of_their_origin() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    for nonce in 0..10 * BLOCK_CAPACITY as u64 {
        let account = 1 + nonce % BLOCK_CAPACITY as u64;
        fixture.insert_new(&sign_with_window(account, nonce, NORMAL, 1000..60_000));
    }
    let payment = sign_with_window(0, 0, NORMAL, 1001..60_000);
    fixture.insert_new(&payment);
    fixture.time_ms = 2000;
    (0..5).for_each(|_| _ = fixture.commit_next_block(BLOCK_CAPACITY));
    assert!(!fixture.is_pending(&payment), "the payment is in none of five blocks");
}
