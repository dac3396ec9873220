//! Credit, and the order in which waiting submissions get it.

use jonquil_mempool::AdmissionError;

use super::*;

#[test]
fn credit_returns_whenever_a_transaction_leaves_the_pool() {
    type Removal = fn(&mut Fixture, &[Transaction]);
    let removals: [(&str, Removal, usize); 6] = [
        ("none", |_, _| {}, 0),
        ("commit", Fixture::commit_block, 10),
        ("nonce conflict", |fixture, _| fixture.commit_block(&sign_payloads(0, 0..10, b"other")), 10),
        ("partial commit", |fixture, transactions| fixture.commit_block(&transactions[..4]), 4),
        ("expiry", |fixture, _| fixture.advance_time(Duration::from_secs(60)), 10),
        ("unpayable fee", |fixture, _| fixture.balance = 0, 10),
    ];
    for (cause, remove_transactions, expected_count) in removals {
        let (mut fixture, transactions) = (Fixture::new(10), sign_payloads(0, 0..30, b""));
        fixture.ingress.mempool.set_fee(1);
        fixture.submit_transactions(&transactions[..10]);
        remove_transactions(&mut fixture, &transactions[..10]);
        fixture.advance_time(Duration::from_secs(2));
        fixture.commit_block(&[]);
        fixture.balance = 100;
        let valid_from = fixture.context.now.wall;
        let later = Vec::from_iter(
            (0..20).map(|nonce| sign_transaction(ChainId::default(), 1, nonce, valid_from, b"")),
        );
        fixture.submit_transactions(&later);
        assert_eq!(fixture.list_pending(&later), later[..expected_count], "cause {cause}");
    }
}

#[test]
fn credit_returns_if_a_selection_finishes_the_commit() {
    let (mut fixture, transactions) = (Fixture::new(10), sign_payloads(0, 0..20, b""));
    let token = fixture.submit_transactions(&transactions);
    fixture.begin_commit(&transactions[..10]);
    fixture.ingress.mempool.remove_committed(usize::MAX);
    fixture.run_due_timeouts();
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New); 20]);
}

#[test]
fn post_dated_transactions_hold_credit_for_one_window() {
    let (mut fixture, valid_from) = (Fixture::new(1), Timestamp(0) + Duration::from_secs(60));
    fixture.submit_transactions(&[sign_transaction(ChainId::default(), 1, 0, valid_from, b"")]);
    fixture.advance_time(Duration::from_secs(1));
    fixture.commit_block(&[]);
    let token = fixture.submit_transactions(&sign_payloads(0, 0..1, b""));
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New)]);
}

#[test]
fn cancels_go_first_and_accounts_take_turns() {
    let (mut fixture, flood) = (Fixture::new(4), sign_payloads(0, 0..100, b""));
    let (payments, cancels) = (sign_payloads(1, 0..2, b""), sign_payloads(2, 0..2, CANCEL_PAYLOAD));
    for transactions in [&flood, &payments, &cancels] {
        fixture.submit_transactions(transactions);
    }
    fixture.commit_block(&flood[..2]);
    assert_eq!((fixture.list_pending(&cancels), fixture.list_pending(&payments).len()), (cancels.clone(), 0));
    fixture.commit_block(&[&flood[2..4], &cancels].concat());
    assert_eq!(
        (fixture.list_pending(&flood), fixture.list_pending(&payments)),
        (flood[4..6].to_vec(), payments)
    );
}

#[test]
fn full_queue_refuses_only_the_flooding_account() {
    let (mut fixture, transactions) = (Fixture::new(4), sign_payloads(0, 0..4, CANCEL_PAYLOAD));
    fixture.submit_transactions(&transactions);
    let (flood, payments) = (forge_transactions(&transactions[0], 4..1004), sign_payloads(1, 0..1, b""));
    for call_index in 0..200 {
        fixture.submit_transactions(if call_index == 100 { &payments } else { &flood });
        assert!(fixture.ingress.admission.calls.get_undecided_count() < 40_000);
    }
    fixture.commit_block(&transactions);
    assert_eq!(fixture.list_pending(&payments), payments);
}

#[test]
fn overload_refuses_and_answers_resends_without_a_signature_check() {
    let (mut fixture, transactions) = (Fixture::new(2), sign_payloads(0, 0..5, b""));
    fixture.commit_block(&transactions[..1]);
    fixture.submit_transactions(&transactions[1..3]);
    let (resend_token, token) =
        (fixture.submit_transactions(&transactions[..2]), fixture.submit_transactions(&transactions[3..4]));
    assert_eq!(
        fixture.answers[&resend_token],
        [Err(AdmissionError::NonceUsed.into()), Ok(Inserted::AlreadyPending)]
    );
    fixture.advance_time(Duration::from_millis(550));
    assert!(!fixture.answers.contains_key(&token));
    fixture.advance_time(Duration::from_millis(50));
    assert_eq!(fixture.answers[&token], [Err(Refusal::Overloaded)]);
    assert_eq!(fixture.context.metrics.verification_batches, 1);

    fixture.commit_block(&transactions[1..3]);
    let token = fixture.submit_transactions(&transactions[3..]);
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New); 2]);
}

#[test]
fn backlog_of_the_verifier_times_out_and_a_cancel_passes_it() {
    for delay_ms in [0, 600] {
        let (mut fixture, cancels) = (Fixture::new(1_000_000), sign_payloads(1, 0..1, CANCEL_PAYLOAD));
        let flood = forge_transactions(&sign_payloads(0, 0..1, b"")[0], 1..1001);
        let Fixture { ingress, conditions, context, .. } = &mut fixture;
        for (token, transactions) in (0..).zip([&flood; 6].into_iter().chain([&cancels])) {
            ingress.handle_submission(token, Submitter::default(), transactions.clone(), conditions, context);
        }
        let mut actions = context.drain_actions();
        fixture.advance_time(Duration::from_millis(delay_ms));
        while !fixture.answers.contains_key(&6) {
            fixture.perform_action(actions.remove(0));
            actions.extend(fixture.context.drain_actions());
        }
        let expected = (delay_ms > 0).then(|| vec![Err(Refusal::Overloaded); 1000]);
        assert_eq!(fixture.answers.remove(&5), expected);
    }
}

#[test]
fn submissions_with_credit_wait_for_no_further_job_after_their_timeout() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_payloads(0, 0..3, b""));
    let others = sign_payloads(1, 0..1, b"");
    let submit_call = |fixture: &mut Fixture, token, transactions: &[Transaction]| {
        let Fixture { ingress, conditions, context, .. } = fixture;
        ingress.handle_submission(token, Submitter::default(), transactions.to_vec(), conditions, context);
    };
    submit_call(&mut fixture, 0, &transactions[..1]);
    submit_call(&mut fixture, 1, &transactions[1..2]);
    let slow_job = fixture.context.drain_actions().remove(0);
    fixture.advance_time(Duration::from_millis(550));
    submit_call(&mut fixture, 2, &[&transactions[2..], &others].concat());
    fixture.advance_time(Duration::from_millis(50));
    fixture.perform_action(slow_job);
    fixture.run_jobs();
    let (accepted, refused) = (Ok(Inserted::New), Err(Refusal::Overloaded));
    assert_eq!(
        Vec::from_iter(fixture.answers.into_values().flatten()),
        [accepted, refused, refused, accepted]
    );
}

#[test]
fn chain_with_slow_blocks_refuses_the_excess_at_once() {
    let mut fixture = Fixture::new(1);
    fixture.context.block_interval = Duration::from_secs(2);
    let token = fixture.submit_transactions(&sign_payloads(0, 0..2, b""));
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New), Err(Refusal::Overloaded)]);
}

#[test]
fn saturated_queue_serves_a_single_cancel_first_and_refuses_a_flood_of_them_early() {
    let (mut fixture, flood) = (Fixture::new(300), sign_payloads(0, 0..1000, CANCEL_PAYLOAD));
    fixture.submit_transactions(&flood[..301]);
    fixture.advance_time(Duration::from_millis(600));
    let flood_token = fixture.submit_transactions(&flood[300..]);
    let cancel_token = fixture.submit_transactions(&sign_payloads(1, 0..1, CANCEL_PAYLOAD));
    assert_eq!(fixture.answers[&cancel_token], [Ok(Inserted::New)]);
    // The first commit leaves a third of the share in the queue.
    fixture.commit_block(&[]);
    fixture.commit_block(&flood[..300]);
    assert_eq!(
        fixture.answers[&flood_token],
        [&[Ok(Inserted::New); 100][..], &[Err(Refusal::Overloaded); 600]].concat()
    );
}

#[test]
fn saturated_queue_with_a_small_share_keeps_the_cancels_of_one_signer() {
    let (mut fixture, payments) = (Fixture::new(2), sign_payloads(0, 0..3, b""));
    fixture.submit_transactions(&payments);
    fixture.advance_time(Duration::from_millis(600));
    let cancels = sign_payloads(1, 0..8, CANCEL_PAYLOAD);
    let token = fixture.submit_transactions(&cancels);
    fixture.commit_block(&[]);
    for _ in 0..cancels.len() {
        fixture.commit_block(&fixture.list_pending(&[&payments[..], &cancels].concat()));
    }
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New); 8]);
}

/// On each of 40 ticks, submits `own_count` transactions and records `other_counts` as the gossip of the other
/// origins. A transaction commits after 8 ticks, and the window holds 10 ticks of 100. Returns the number that the
/// last 16 ticks admit, and the number of all refusals.
fn run_origins(own_count: u64, other_counts: [u64; 9]) -> (usize, u64) {
    let (mut fixture, mut waiting, mut blocks) = (Fixture::new(1000), Vec::new(), vec![Vec::new(); 8]);
    for tick_index in 0..40 {
        for (origin, count) in (1..).zip(other_counts) {
            let now = fixture.context.now.monotonic;
            fixture.ingress.admission.credit.record_demand(ValidatorIndex(origin), count * WORK, 1, now);
        }
        fixture.commit_block(&blocks[tick_index]);
        let transactions = sign_payloads(tick_index as u64, 0..own_count, b"");
        fixture.submit_transactions(&transactions);
        waiting.extend(transactions);
        let admitted = fixture.list_pending(&waiting);
        waiting.retain(|transaction| !admitted.contains(transaction));
        blocks.push(admitted);
        fixture.advance_time(TICK_INTERVAL);
    }
    (blocks.iter().rev().take(16).map(Vec::len).sum(), fixture.context.metrics.verification_refused_txs)
}

#[test]
fn three_origins_take_85_percent_of_the_capacity() {
    assert_eq!(run_origins(29, [29, 28, 2, 2, 2, 2, 2, 2, 2]), (16 * 29, 0));
}

#[test]
fn any_demand_of_the_other_origins_leaves_an_equal_share() {
    assert_eq!(run_origins(10, [1 << 40; 9]), (16 * 10, 0));
    let (admitted_count, refused_count) = run_origins(50, [1 << 40; 9]);
    assert!((200..=202).contains(&admitted_count) && refused_count > 0, "admitted_count {admitted_count}");
}

#[test]
fn refused_submissions_do_not_enlarge_the_share() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_payloads(0, 0..100, b""));
    for origin in 1..VALIDATOR_COUNT {
        fixture.deliver_transactions(origin, &sign_payloads(origin.into(), 0..20, b""));
    }
    for _ in 0..100 {
        let token = fixture.submit_transactions(&forge_transactions(&transactions[0], 100..110));
        assert_eq!(fixture.answers[&token], [Err(Refusal::InvalidSignature); 10]);
    }
    fixture.submit_transactions(&transactions);
    assert_eq!(fixture.list_pending(&transactions), transactions[..10]);
}

#[test]
fn room_that_one_commit_frees_is_not_open_to_every_origin() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_payloads(0, 0..60, b""));
    let gossip = Vec::from_iter((1..VALIDATOR_COUNT).map(|origin| sign_payloads(origin.into(), 0..12, b"")));
    (1..).zip(&gossip).for_each(|(origin, batch)| fixture.deliver_transactions(origin, batch));
    fixture.submit_transactions(&transactions);
    fixture.commit_block(&gossip.concat());
    assert!(fixture.list_pending(&transactions).len() <= 11);
    // The other origins have stopped.
    fixture.advance_time(Duration::from_millis(550));
    assert_eq!(fixture.list_pending(&transactions), transactions);
}

/// Returns a fixture whose origin has used up a window of 100 transactions.
fn build_fixture_without_credit() -> Fixture {
    let mut fixture = Fixture::new(100);
    let token = fixture.submit_transactions(&sign_payloads(0, 0..100, b""));
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New); 100]);
    fixture
}

#[test]
fn only_the_cancels_of_a_small_account_use_the_reserve() {
    for (payload, count, expected_count) in
        [(&b""[..], 1, 0), (CANCEL_PAYLOAD, 1, 1), (CANCEL_PAYLOAD, 288, 288), (CANCEL_PAYLOAD, 400, 288)]
    {
        let (mut fixture, transactions) = (Fixture::new(300), sign_payloads(1, 0..count, payload));
        fixture.submit_transactions(&sign_payloads(0, 0..300, b""));
        transactions.chunks(100).for_each(|call| _ = fixture.submit_transactions(call));
        assert_eq!(fixture.list_pending(&transactions).len(), expected_count, "{count} times {payload:?}");
    }
}

#[test]
fn cancels_of_many_small_accounts_take_at_most_the_reserve() {
    let mut fixture = build_fixture_without_credit();
    let cancels = Vec::from_iter((1..=200).flat_map(|account| sign_payloads(account, 0..1, CANCEL_PAYLOAD)));
    for chunk in cancels.chunks(25) {
        fixture.submit_transactions(chunk);
        fixture.advance_time(Duration::from_millis(100));
    }
    fixture.advance_time(Duration::from_millis(600));
    assert_eq!(fixture.list_pending(&cancels).len(), 150);
    let results = fixture.answers.values().flatten();
    assert_eq!(results.filter(|result| **result == Err(Refusal::Overloaded)).count(), 50);
}

#[test]
fn removals_have_a_bounded_reserve_that_other_submissions_cannot_use_up() {
    const REMOVAL_PAYLOAD: &[u8] = b"removal";
    let mut fixture = Fixture::new(100);
    let classify = |payload: &[u8]| if payload.is_empty() { Priority::Normal } else { Priority::High };
    fixture.ingress.mempool = Mempool::new(MempoolConfig::default(), classify, 0)
        .with_removal_function(|payload| payload == REMOVAL_PAYLOAD);
    fixture.submit_transactions(&sign_payloads(0, 0..100, b""));
    let quotes = Vec::from_iter((1..=60).flat_map(|account| sign_payloads(account, 0..1, b"quote")));
    fixture.submit_transactions(&quotes);
    assert_eq!(fixture.list_pending(&quotes).len(), 0);

    // The account is served up to its last removal, and the one with 289 waiting not at all.
    let ordered = [
        sign_payloads(100, 0..2, b""),
        sign_payloads(100, 2..3, REMOVAL_PAYLOAD),
        sign_payloads(100, 3..4, b""),
    ]
    .concat();
    let large = [sign_payloads(101, 0..288, b""), sign_payloads(101, 288..289, REMOVAL_PAYLOAD)].concat();
    fixture.submit_transactions(&[&large[..], &ordered].concat());
    fixture.advance_time(TICK_INTERVAL);
    assert_eq!(
        (fixture.list_pending(&ordered), fixture.list_pending(&large)),
        (ordered[..3].to_vec(), vec![])
    );

    let flood = Vec::from_iter((200..400).flat_map(|account| sign_payloads(account, 0..1, REMOVAL_PAYLOAD)));
    fixture.submit_transactions(&flood);
    fixture.advance_time(TICK_INTERVAL * 2);
    assert_eq!(fixture.list_pending(&flood).len(), 147);
    fixture.commit_block(&ordered[..3]);
    assert_eq!(fixture.list_pending(&flood).len(), 150);
}

#[test]
fn reserve_for_removals_takes_no_costly_prefix() {
    let mut fixture = Fixture::new(100);
    let classify = |payload: &[u8]| if payload == CANCEL_PAYLOAD { Priority::High } else { Priority::Normal };
    fixture.ingress.mempool = Mempool::new(MempoolConfig::default(), classify, 0)
        .with_removal_function(|payload| payload == CANCEL_PAYLOAD)
        .with_cost_function(|payload| if payload == b"batch" { 200 } else { 1 });
    fixture.submit_transactions(&sign_payloads(0, 0..200, b""));
    let [costly, typical] = [(1, &b"batch"[..]), (2, b"")].map(|(account, payload)| {
        [sign_payloads(account, 0..100, payload), sign_payloads(account, 100..101, CANCEL_PAYLOAD)].concat()
    });
    fixture.submit_transactions(&[&costly[..], &typical].concat());
    fixture.advance_time(TICK_INTERVAL);
    assert_eq!([&costly, &typical].map(|items| fixture.list_pending(items).len()), [0, 101]);
}

#[test]
fn block_space_limits_the_window_of_costly_transactions() {
    for (cost_function, expected_count) in [((|_| 1) as fn(&[u8]) -> u32, 1000), (|_| 200, 100)] {
        let (mut fixture, transactions) = (Fixture::new(1_000_000), sign_payloads(0, 0..1000, b""));
        fixture.ingress.mempool = fixture.ingress.mempool.with_cost_function(cost_function);
        fixture.conditions.space_window = 19_999.0;
        fixture.submit_transactions(&transactions);
        fixture.advance_time(Duration::from_millis(600));
        assert_eq!(fixture.list_pending(&transactions).len(), expected_count);
    }
}

#[test]
fn forged_submissions_of_another_connection_take_no_turn_of_their_signer() {
    let (mut fixture, transactions) = (Fixture::new(1), sign_payloads(0, 0..2, b""));
    fixture.submit_transactions(&transactions[..1]);
    fixture.submit_transactions(&forge_transactions(&transactions[0], 2..1000));
    fixture.advance_time(Duration::from_millis(550));
    fixture.submitter.client = OTHER_CLIENT;
    let token = fixture.submit_transactions(&transactions[1..]);
    fixture.advance_time(Duration::from_millis(50));
    fixture.commit_block(&transactions[..1]);
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New)]);

    let (mut fixture, cancels) = (build_fixture_without_credit(), sign_payloads(1, 0..1, CANCEL_PAYLOAD));
    fixture.submit_transactions(&forge_transactions(&cancels[0], 1..1000));
    fixture.submitter.client = OTHER_CLIENT;
    let token = fixture.submit_transactions(&cancels);
    fixture.advance_time(TICK_INTERVAL);
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New)]);
}

#[test]
fn wait_before_the_engine_counts_toward_the_timeout() {
    for (wait_ms, remaining_ms) in [(400, 200), (600, 50), (900, 50)] {
        let mut fixture = build_fixture_without_credit();
        fixture.advance_time(Duration::from_secs(1));
        fixture.submitter.wait_time = Duration::from_millis(wait_ms);
        let token = fixture.submit_transactions(&sign_payloads(1, 0..1, b""));
        assert!(!fixture.answers.contains_key(&token));
        fixture.advance_time(Duration::from_millis(remaining_ms));
        assert_eq!(fixture.answers[&token], [Err(Refusal::Overloaded)]);
    }
}

#[test]
fn saturation_lasts_while_undecided_blocks_fill_the_window() {
    let (mut fixture, gossip) = (Fixture::new(100), sign_payloads(1, 0..100, b""));
    fixture.conditions.saturated_window = (36 * WORK) as f64 - 0.5;
    fixture.deliver_transactions(1, &gossip);
    fixture.run_jobs();
    (0..2).for_each(|_| fixture.commit_block(&[]));
    let position = BlockPosition { height: Height(3), ..Default::default() };
    let block = Block::new(position, BlockMetadata::default(), gossip);
    fixture
        .ingress
        .mempool
        .record_undecided(&fixture.ingress.mempool.create_validator().check_descendant(&block, &[]).unwrap());
    fixture.advance_time(Duration::from_secs(1));
    let transactions = sign_payloads(0, 0..100, b"");
    fixture.submit_transactions(&transactions);
    assert_eq!(
        fixture.list_pending(&transactions).len(),
        18,
        "only the share of the saturated window is left"
    );
}

#[test]
fn transactions_of_an_undecided_block_still_fill_the_window() {
    let (mut fixture, gossip) = (Fixture::new(100), sign_payloads(1, 0..100, b""));
    fixture.deliver_transactions(1, &gossip);
    fixture.run_jobs();
    let position = BlockPosition { height: Height(1), ..Default::default() };
    let block = Block::new(position, BlockMetadata::default(), gossip);
    fixture
        .ingress
        .mempool
        .record_undecided(&fixture.ingress.mempool.create_validator().check_descendant(&block, &[]).unwrap());
    fixture.run_jobs();
    assert_eq!(fixture.ingress.mempool.get_selectable_count(), 0);
    let transactions = sign_payloads(0, 0..100, b"");
    fixture.submit_transactions(&transactions);
    assert_eq!(fixture.list_pending(&transactions).len(), 50, "only the share of this origin is left");
}

/// The flood of one signer is the control.
#[test]
fn connection_with_many_signers_leaves_credit_to_another() {
    for signer_count in [1, 200] {
        let mut fixture = Fixture::new(10);
        let sign_flood = |nonce| sign_payloads(1 + nonce % signer_count, nonce..nonce + 1, b"");
        let flood = Vec::from_iter((0..200).flat_map(sign_flood));
        fixture.submit_transactions(&flood);
        fixture.submitter.client = OTHER_CLIENT;
        let token = fixture.submit_transactions(&sign_payloads(0, 0..1, b""));
        for _ in 0..20 {
            fixture.advance_time(Duration::from_millis(50));
            fixture.commit_block(&fixture.list_pending(&flood));
        }
        assert_eq!(
            fixture.answers[&token],
            [Ok(Inserted::New)],
            "{signer_count} signers of one connection have taken the credit"
        );
    }
}

/// No block can include the flood, whose windows last 1 µs. Draining its payers before `valid_from` has the same effect.
#[test]
fn post_dated_flood_that_pays_no_fee_leaves_credit_to_a_payment() {
    let (mut fixture, valid_from) = (Fixture::new(10), Timestamp(0) + Duration::from_secs(60));
    fixture.ingress.mempool.set_fee(1);
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_micros(1) };
    let sign_for_account = |account| {
        let key = testing::derive_account_key(0, account);
        Transaction::sign_payload(&key, ChainId::default(), 0, window, b"").unwrap()
    };
    fixture.submit_transactions(&Vec::from_iter((1..=200).map(sign_for_account)));
    fixture.submitter.client = OTHER_CLIENT;
    let token = fixture.submit_transactions(&sign_payloads(0, 0..1, b""));
    for _ in 0..5 {
        fixture.advance_time(Duration::from_millis(200));
        fixture.commit_block(&[]);
    }
    assert_eq!(fixture.answers[&token], [Ok(Inserted::New)], "a flood that pays no fee has taken the credit");
}
