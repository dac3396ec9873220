//! Gossip between its arrival and its signature check.

use std::sync::Weak;

use super::*;

fn list_quarantined(fixture: &Fixture) -> Vec<u16> {
    (0..VALIDATOR_COUNT).filter(|index| fixture.context.is_quarantined(ValidatorIndex(*index))).collect()
}

fn count_held(fixture: &Fixture, transactions: &[Transaction]) -> usize {
    let index = fixture.ingress.mempool.store.get_index();
    transactions
        .iter()
        .filter(|item| matches!(index.find_transaction(&item.get_id()), Some((_, false))))
        .count()
}

#[test]
fn forged_transaction_convicts_the_signer_of_its_batch_or_else_the_relay() {
    for (is_altered, expected_forger) in [(false, 5), (true, 1)] {
        let (mut fixture, transactions) = (Fixture::new(10), sign_payloads(0, 0..3, b""));
        let content = [transactions.clone(), forge_transactions(&transactions[0], 3..4)].concat();
        let signed_batch = fixture.sign_batch(5, if is_altered { &transactions } else { &content });
        fixture.deliver_batch(2, fixture.sign_batch(4, &sign_payloads(1, 0..2, b"")));
        fixture.deliver_batch(1, Batch { transactions: content.clone(), ..signed_batch });
        fixture.deliver_batch(2, fixture.sign_batch(6, &sign_payloads(2, 0..9, b"")));
        fixture.run_jobs();
        assert_eq!(list_quarantined(&fixture), [expected_forger]);
        assert_eq!((fixture.list_pending(&content), count_held(&fixture, &content)), (transactions, 0));
        assert_eq!(fixture.ingress.mempool.get_transaction_count(), 2 + 3 + 9);
        assert_eq!(fixture.context.is_session_refused(ValidatorIndex(expected_forger)), !is_altered);
        let [own, relayed] = [3, 4].map(|account| sign_payloads(account, 0..1, b""));
        fixture.deliver_transactions(1, &own);
        fixture.deliver_batch(1, fixture.sign_batch(7, &relayed));
        assert_eq!(
            [count_held(&fixture, &own), count_held(&fixture, &relayed)],
            [1, usize::from(!is_altered)]
        );
    }
}

#[test]
fn unverified_transaction_is_not_selectable_and_takes_no_nonce() {
    let (mut fixture, transactions) = (Fixture::new(10), sign_payloads(0, 0..2, b""));
    let forged = forge_transactions(&transactions[0], 1..2100);
    forged.chunks(512).for_each(|chunk| fixture.deliver_transactions(1, chunk));
    assert_eq!(fixture.context.drain_actions().len(), 1, "the signature job is left unfinished");
    assert_eq!((count_held(&fixture, &forged), fixture.ingress.mempool.get_selectable_count()), (2099, 0));
    let token = fixture.submit_transactions(&transactions);
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New); 2]);
}

#[test]
fn gossip_that_commits_or_expires_before_its_job_is_released() {
    let (mut fixture, transactions) = (Fixture::new(10), sign_payloads(0, 0..4, b""));
    fixture.deliver_transactions(1, &transactions[..3]);
    assert_eq!(count_held(&fixture, &transactions), 3);
    fixture.context.now.wall = transactions[0].get_window().expires_at;
    fixture.commit_block(&transactions[..2]);
    fixture.deliver_transactions(1, &transactions[3..]);
    fixture.run_jobs();
    assert_eq!((count_held(&fixture, &transactions), fixture.context.metrics.verification_batches), (0, 0));
}

#[test]
fn gossip_that_commits_during_its_job_does_not_enter_the_pool() {
    let (mut fixture, transactions) = (Fixture::new(10), sign_payloads(0, 0..4, b""));
    fixture.deliver_transactions(1, &transactions);
    fixture.ingress.start_due_jobs(true, &mut fixture.context);
    let [job] = fixture.context.drain_actions().try_into().unwrap();
    fixture.commit_block(&transactions[..2]);
    fixture.perform_action(job);
    assert_eq!(fixture.list_pending(&transactions), transactions[2..]);
    assert_eq!(count_held(&fixture, &transactions), 0);
}

#[test]
fn flooding_origins_hold_bounded_memory_and_delay_no_other_origin() {
    let (mut fixture, honest) = (Fixture::new(10), sign_payloads(0, 0..10, b""));
    // The pool refuses this `valid_from`, so each copy of the filler needs a signature check.
    let valid_from = Timestamp(0) + Duration::from_secs(3600);
    let filler = sign_transaction(ChainId::default(), 1, 0, valid_from, &[0; 8000]);
    let flood = [vec![filler; 30], honest.clone()].concat();
    let mut batches = Vec::new();
    for origin in 1..=3 {
        let (filler, copy) = (fixture.sign_batch(origin, &flood[..30]), fixture.sign_batch(origin, &flood));
        // A copy of the honest transactions waits in the middle of each backlog.
        for index in 0..1000 {
            let batch = Arc::new(if index == 100 { copy.clone() } else { filler.clone() });
            batches.push(Arc::downgrade(&batch));
            fixture.deliver_batch(origin, batch);
        }
    }
    let sum_held_bytes =
        || batches.iter().filter_map(Weak::upgrade).map(|batch| batch.get_size()).sum::<usize>();
    assert!((96 << 20..=106 << 20).contains(&sum_held_bytes()), "{} bytes", sum_held_bytes());

    fixture.deliver_transactions(4, &honest);
    for _ in 0..2 {
        fixture.context.drain_actions().into_iter().for_each(|action| fixture.perform_action(action));
        fixture.ingress.start_due_jobs(false, &mut fixture.context);
    }
    assert_eq!(fixture.list_pending(&honest), honest);
    fixture.run_jobs();
    assert_eq!((sum_held_bytes(), count_held(&fixture, &flood)), (0, 0));
}

#[test]
fn origin_above_its_rate_is_dropped_but_replays_do_not_count() {
    let (mut fixture, transactions) = (Fixture::new(10), sign_payloads(0, 0..300, b""));
    fixture.conditions.max_work_rate = 100.0;
    fixture.commit_block(&transactions[..100]);
    for _ in 0..100 {
        fixture.deliver_batch(1, fixture.sign_batch(5, &transactions[..100]));
    }
    fixture.deliver_transactions(5, &transactions[100..200]);
    fixture.deliver_transactions(5, &transactions[200..]);
    fixture.run_jobs();
    assert_eq!(fixture.list_pending(&transactions), transactions[100..200]);
}

#[test]
fn jobs_that_finish_out_of_order_enter_the_pool_in_order() {
    let (mut fixture, transactions) = (Fixture::new(10), sign_payloads(0, 0..2560, b""));
    transactions.chunks(512).for_each(|chunk| fixture.deliver_transactions(1, chunk));
    let [first_job, second_job] = fixture.context.drain_actions().try_into().unwrap();
    fixture.perform_action(second_job);
    assert_eq!((fixture.list_pending(&transactions).len(), count_held(&fixture, &transactions)), (0, 2560));
    fixture.perform_action(first_job);
    assert_eq!(fixture.list_pending(&transactions), transactions);
}

#[test]
fn flooding_origin_gets_one_window_of_the_pool_and_resumes_in_order() {
    let (mut fixture, flood) = (Fixture::new(100), sign_payloads(0, 0..1000, b""));
    fixture.advance_time(TICK_INTERVAL);
    flood.chunks(10).for_each(|chunk| fixture.deliver_transactions(1, chunk));
    fixture.run_jobs();
    assert_eq!((fixture.list_pending(&flood).len(), count_held(&fixture, &flood)), (100, 900));
    let honest = sign_payloads(1, 0..50, b"");
    honest.chunks(10).for_each(|chunk| fixture.deliver_transactions(2, chunk));
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!((fixture.list_pending(&flood).len(), fixture.list_pending(&honest).len()), (100, 50));
    fixture.commit_block(&[&flood[..30], &honest].concat());
    assert_eq!(fixture.list_pending(&flood), flood[30..130]);
}

#[test]
fn one_commit_leads_to_the_removal_of_all_expired_transactions() {
    let (mut fixture, key) = (Fixture::new(100_000), testing::derive_account_key(0, 0));
    let valid_from = fixture.context.now.wall + Duration::from_secs(1);
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_micros(1) };
    let sign_nonce = |nonce| Transaction::sign_payload(&key, ChainId::default(), nonce, window, b"").unwrap();
    let transactions = Vec::from_iter((0..10_000).map(sign_nonce));
    fixture.submit_transactions(&transactions);
    assert_eq!(fixture.ingress.mempool.get_transaction_count(), 10_000);
    fixture.advance_time(Duration::from_secs(2));
    fixture.commit_block(&[]);
    assert_eq!(fixture.ingress.mempool.get_transaction_count(), 0);
}

/// Returns a fixture with a fee, in whose state no payer has a balance, and 10 transactions that it has got by gossip.
fn build_fixture_with_unfunded_gossip() -> (Fixture, Vec<Transaction>) {
    let (mut fixture, transactions) = (Fixture::new(100), sign_payloads(0, 0..10, b""));
    fixture.ingress.mempool.set_fee(1);
    fixture.balance = 0;
    fixture.deliver_transactions(1, &transactions);
    fixture.run_jobs();
    (fixture, transactions)
}

#[test]
fn audit_of_a_lagging_state_removes_no_gossip() {
    for lag_cause in ["no certificate", "missing blocks", "slow execution"] {
        let (mut fixture, transactions) = build_fixture_with_unfunded_gossip();
        for height in (1..=15).map(Height) {
            if lag_cause == "missing blocks" {
                fixture.ingress.mempool.record_certified_height(height + 20, fixture.context.now);
                fixture.commit_block(&[]);
            } else if lag_cause == "slow execution" {
                fixture.conditions.height = height - 1;
                fixture.commit_block(&[]);
                fixture.conditions.height = Height(0);
            }
            fixture.advance_time(Duration::from_millis(200));
        }
        assert_eq!(fixture.list_pending(&transactions), transactions, "{lag_cause}");
        assert_eq!(fixture.ingress.mempool.get_selectable_count(), 0, "{lag_cause}");
        fixture.balance = 10;
        fixture.advance_time(Duration::from_millis(300));
        assert_eq!(fixture.ingress.mempool.get_selectable_count(), 10, "{lag_cause}");
    }
}

#[test]
fn audit_removes_unpayable_gossip_once_the_state_is_one_second_newer() {
    let (mut fixture, transactions) = build_fixture_with_unfunded_gossip();
    for _ in 0..7 {
        fixture.advance_time(Duration::from_millis(200));
        fixture.commit_block(&[]);
    }
    assert_eq!(fixture.list_pending(&transactions), []);
}

#[test]
fn backlog_of_a_removed_origin_does_not_pass_to_the_validator_that_gets_its_index() {
    let (mut fixture, flood) = (Fixture::new(100), sign_payloads(0, 0..1000, b""));
    fixture.advance_time(TICK_INTERVAL);
    flood.chunks(10).for_each(|chunk| fixture.deliver_transactions(1, chunk));
    fixture.run_jobs();
    let mut history = fixture.engine_context.get_history().clone();
    let (committee, removed_key) = (history.get_latest(), derive_validator_key(0, ValidatorIndex(1)));
    let change = ValidatorChange::new(committee, vec![removed_key.get_public_key()], Vec::new());
    history.add_block(&testing::certify_empty_block(0, committee, Height(1), Some(change))).unwrap();
    fixture.engine_context.enter_epoch(history);
    fixture.context.enter_epoch(EpochSettings::new(&fixture.engine_context));
    fixture.context.view = fixture.engine_context.build_view(false);
    fixture.ingress.enter_epoch(&fixture.context);

    let honest = sign_payloads(1, 0..50, b"");
    honest.chunks(10).for_each(|chunk| fixture.deliver_transactions(1, chunk));
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!((fixture.list_pending(&flood).len(), fixture.list_pending(&honest).len()), (100, 50));
}

#[test]
fn gossip_beyond_the_capacity_of_the_pool_waits_in_order() {
    let (mut fixture, transactions) = (Fixture::new(100_000), sign_payloads(0, 0..300, b""));
    let config = MempoolConfig { max_transaction_count: 100, ..MempoolConfig::default() };
    fixture.ingress.mempool = Mempool::new(config, |_| Priority::Normal, 0);
    transactions.chunks(10).for_each(|chunk| fixture.deliver_transactions(1, chunk));
    fixture.run_jobs();
    for start in [0, 90, 180] {
        assert_eq!(fixture.list_pending(&transactions), transactions[start..start + 90]);
        fixture.commit_block(&transactions[start..start + 90]);
    }
    assert_eq!(fixture.list_pending(&transactions), transactions[270..]);
}

#[test]
fn audit_keeps_gossip_that_is_a_second_ahead_of_the_certificates() {
    for is_drafted in [false, true] {
        let (mut fixture, transactions) = (Fixture::new(100), sign_payloads(0, 0..10, b""));
        fixture.ingress.mempool.set_fee(1);
        fixture.balance = 0;
        fixture.advance_time(Duration::from_secs(2));
        fixture.deliver_transactions(1, &transactions);
        fixture.run_jobs();
        // The origin had eight more blocks, the last of which funds the payer. They arrive one by one.
        for (height, balance) in (1..).zip([0, 0, 0, 0, 0, 0, 0, 10]) {
            fixture.advance_time(Duration::from_millis(200));
            if is_drafted {
                let ids = Vec::from_iter(transactions.iter().map(Transaction::get_id));
                fixture.ingress.mempool.remove_unpaid(&ids, fixture.context.now.monotonic);
            }
            (fixture.balance, fixture.conditions.height) = (balance, Height(height));
            let position = BlockPosition {
                height: Height(height),
                time: Timestamp(200_000 * height),
                ..Default::default()
            };
            fixture.ingress.mempool.commit_block(&Block::new(position, BlockMetadata::default(), Vec::new()));
        }
        fixture.advance_time(Duration::from_millis(300));
        assert_eq!(fixture.ingress.mempool.get_selectable_count(), 10, "is_drafted {is_drafted}");
    }
}
