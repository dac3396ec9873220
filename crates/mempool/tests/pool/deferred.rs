//! Arrivals enter their accounts' queues late, which changes neither the selection nor the turns of a backlog.

use jonquil_mempool::*;
use jonquil_types::Transaction;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

#[test]
fn selection_does_not_depend_on_when_arrivals_are_enqueued() {
    let run_pool = |step_count| {
        let (mut fixture, mut rng) =
            (Fixture::new(MempoolConfig::default()), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let mut pending = Vec::new();
        for nonce in 0..300 {
            let payload = if rng.random() { HIGH } else { NORMAL };
            let transaction =
                sign_with_window(rng.random_range(0..20), nonce, payload, rng.random_range(0..3)..60_000);
            fixture.insert_new(&transaction);
            fixture.mempool.enqueue_deferred(if nonce % 4 == 0 { step_count } else { 0 });
            pending.push(transaction.into_inner());
            if nonce % 3 == 0 {
                let committed = pending.swap_remove(rng.random_range(0..pending.len()));
                fixture.mempool.commit_block(&build_block(10, vec![committed]));
            }
            assert_eq!(fixture.mempool.get_selectable_count(), pending.len());
        }
        fixture.select_at(100, 1000)
    };
    let expected = run_pool(usize::MAX);
    assert_eq!(expected.len(), 200);
    assert_eq!([run_pool(0), run_pool(1)], [expected.clone(), expected]);
}

#[test]
fn commits_use_up_turns_in_a_backlog_before_any_selection() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let backlog = [(1, 0), (1, 1), (2, 2)].map(|(account, nonce)| sign_payload(account, nonce, NORMAL));
    backlog.iter().for_each(|transaction| fixture.insert_new(transaction));
    fixture.time_ms = 1000;
    fixture.insert_new(&sign_payload(3, 3, NORMAL));
    fixture.mempool.commit_block(&build_block(1000, vec![Transaction::clone(&backlog[0])]));
    assert_eq!(get_nonces(&fixture.select_at(1100, 1)), [2]);
}

#[test]
fn commit_removes_an_expired_entry_between_deferred_ones() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    for (nonce, expires_at_ms) in [(0, 60_000), (1, 100), (2, 60_000)] {
        fixture.insert_new(&sign_with_window(1, nonce, NORMAL, 0..expires_at_ms));
    }
    for (time_ms, expected_count) in [(99, 3), (100, 2), (60_000, 0)] {
        fixture.mempool.commit_block(&build_block(time_ms, Vec::new()));
        assert_eq!(fixture.mempool.get_transaction_count(), expected_count);
    }
}

#[test]
fn entry_stays_selectable_while_the_deferred_positions_wrap_around() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.insert_new(&sign_payload(1, 1, NORMAL));
    let transient = sign_payload(2, 2, NORMAL);
    for _ in 0..70_000 {
        fixture.insert_new(&transient);
        fixture.mempool.remove_unpaid(&[transient.get_id()], build_now(0).monotonic);
    }
    fixture.insert_new(&transient);
    assert_eq!(get_nonces(&fixture.select_at(100, 10)), [1, 2]);
}
