//! Client sessions in block validity, admission, eviction and selection.

use jonquil_mempool::AdmissionError::{NonceConflict, NonceUsed, PredecessorMissing, SkipWithoutSuccessor};
use jonquil_mempool::Inserted::{AlreadyPending, New};
use jonquil_mempool::{BlockValidityError, MempoolConfig, SelectionRequest};
use jonquil_types::{Block, BlockMetadata, RulesVersion, ValidatorIndex};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

fn build_fixture() -> Fixture {
    Fixture::new(MempoolConfig::default())
}

#[test]
fn block_can_neither_reorder_nor_repeat_nor_omit_within_a_session() {
    let (fixture, transactions) = (build_fixture(), sign_sequence(0..3));
    let get_id = |index: usize| transactions[index].get_id();
    for (indexes, expected) in [
        (&[0, 1, 2][..], Ok(())),
        (&[1, 0], Err(BlockValidityError::PredecessorMissing(get_id(1)))),
        (&[0, 2], Err(BlockValidityError::PredecessorMissing(get_id(2)))),
        (&[0, 0], Err(BlockValidityError::Superseded(get_id(0)))),
        (&[0, 1, 0], Err(BlockValidityError::Superseded(get_id(0)))),
    ] {
        let block = build_block(10, strip_verification(indexes.iter().map(|index| &transactions[*index])));
        assert_eq!(fixture.mempool.create_validator().check_block(&block), expected, "indexes {indexes:?}");
    }
}

#[test]
fn version_2_is_invalid_under_earlier_rules() {
    let transactions = strip_verification(&sign_sequence([0]));
    let expected = Err(BlockValidityError::UnsupportedVersion(transactions[0].get_id()));
    let metadata = BlockMetadata { rules_version: RulesVersion::V4, ..Default::default() };
    let block = Block::new(build_block(10, Vec::new()).get_header().get_position(), metadata, transactions);
    assert_eq!(build_fixture().mempool.create_validator().check_block(&block), expected);
}

#[test]
fn predecessor_stops_blocking_exactly_120_s_after_its_valid_from() {
    let (mut fixture, successor) = (build_fixture(), sign_at_position(Some(1000), 120_500, NORMAL));
    fixture.time_ms = 120_500;
    fixture.insert_new(&successor);
    for (time_ms, is_valid) in [(120_999, false), (121_000, true)] {
        let block = build_block(time_ms, strip_verification([&successor]));
        assert_eq!(fixture.mempool.create_validator().check_block(&block).is_ok(), is_valid);
        assert_eq!(fixture.select_at(time_ms, 9).len(), usize::from(is_valid));
    }
}

#[test]
fn undecided_block_advances_the_floor_of_its_branch_and_evicts_nothing() {
    let (mut fixture, transactions) = (build_fixture(), sign_sequence(0..3));
    transactions.iter().for_each(|item| fixture.insert_new(item));
    let undecided = build_block(10, strip_verification([&sign_at_position(None, 1, SKIP)]));
    let checked = fixture.mempool.create_validator().check_descendant(&undecided, &[]).unwrap();
    fixture.mempool.record_undecided(&checked);
    fixture.mempool.prepare_selection(9);
    let request = SelectionRequest { ancestors: &[&checked], ..build_request(20, 9) };
    assert_eq!(
        fixture.mempool.select_transactions(request, build_now(20)),
        strip_verification(&transactions[2..])
    );
    assert_eq!(fixture.commit_next_block(9), strip_verification(&transactions));
}

#[test]
fn origin_stores_no_gap_and_nothing_at_or_below_the_floor() {
    let (mut fixture, transactions) = (build_fixture(), sign_sequence([10, 20, 30]));
    let [first, second, third] = [0, 1, 2].map(|index| &transactions[index]);
    assert_eq!(fixture.submit_call(&[second, third]), [Err(PredecessorMissing); 2]);
    fixture.insert_new(first);
    assert_eq!(fixture.submit_call(&[second]), [Ok(New)]);
    assert_eq!(fixture.commit_next_block(9).len(), 2);
    let superseded = sign_at_position(None, 15, NORMAL);
    assert_eq!(fixture.submit_call(&[&superseded, second, third]), [Err(NonceUsed), Err(NonceUsed), Ok(New)]);
    assert_eq!(fixture.mempool.filter_unverified(strip_verification([&superseded])), []);
}

#[test]
fn position_goes_to_a_skip_then_to_the_lower_after_then_to_the_first_arrival() {
    let ranked = [(Some(2), NORMAL), (Some(1), NORMAL), (None, NORMAL), (Some(2), SKIP), (None, SKIP)];
    let ranked = ranked.map(|(after_ms, payload)| sign_at_position(after_ms, 10, payload));
    let mut fixture = build_fixture();
    for (index, transaction) in ranked.iter().enumerate() {
        fixture.insert_new(transaction);
        for replaced in &ranked[..index] {
            assert_eq!(fixture.mempool.get_transaction(&replaced.get_id()), Some(replaced));
            assert_eq!(fixture.try_insert(replaced, 1), Err(NonceConflict));
        }
        assert_eq!(fixture.mempool.get_transaction_count(), 1);
    }
    assert_eq!(fixture.try_insert(&sign_in_session(1, 0, None, SKIP, 10..20), 1), Err(NonceConflict));
}

#[test]
fn origin_admits_a_skip_only_directly_before_its_successor() {
    let (skip, successor) = (sign_at_position(None, 10, SKIP), sign_at_position(Some(10), 20, NORMAL));
    let other_session = sign_in_session(1, 1, Some(10), NORMAL, 20..60_000);
    let (later_skip, blocked_skip) =
        (sign_at_position(Some(10), 20, SKIP), sign_at_position(Some(5), 10, SKIP));
    let mut fixture = build_fixture();
    for (call, expected) in [
        (&[&skip][..], &[SkipWithoutSuccessor][..]),
        (&[&skip, &later_skip], &[SkipWithoutSuccessor; 2]),
        (
            &[&skip, &other_session, &successor],
            &[SkipWithoutSuccessor, PredecessorMissing, PredecessorMissing],
        ),
        (&[&blocked_skip, &successor], &[PredecessorMissing; 2]),
    ] {
        assert_eq!(fixture.submit_call(call), Vec::from_iter(expected.iter().copied().map(Err)));
        assert_eq!(fixture.mempool.get_transaction_count(), 0);
    }
    assert_eq!(fixture.submit_call(&[&skip, &successor]), [Ok(New); 2]);
    assert_eq!(fixture.submit_call(&[&skip, &successor]), [Ok(AlreadyPending); 2]);
}

#[test]
fn successor_is_admitted_if_the_skipped_transaction_has_committed() {
    let (mut fixture, transactions) = (build_fixture(), sign_sequence([10, 20]));
    fixture.insert_new(&transactions[0]);
    fixture.commit_next_block(9);
    let results = fixture.submit_call(&[&sign_at_position(None, 10, SKIP), &transactions[1]]);
    assert_eq!(results, [Err(NonceUsed), Ok(New)]);
}

#[test]
fn skip_is_selected_only_with_its_successor_and_directly_before_it() {
    let (skip, successor) = (sign_at_position(None, 10, SKIP), sign_at_position(Some(10), 20, NORMAL));
    let (mut fixture, unrelated) = (build_fixture(), sign_payload(2, 0, NORMAL));
    fixture.insert_new(&skip);
    assert_eq!(fixture.select_at(100, 9), []);
    fixture.insert_new(&unrelated);
    fixture.insert_new(&successor);
    assert_eq!(fixture.select_at(200, 1), strip_verification([&unrelated]));
    assert_eq!(fixture.commit_next_block(9), strip_verification([&unrelated, &skip, &successor]));
}

#[test]
fn cancel_takes_its_predecessors_and_their_skip_into_the_priority_lane() {
    let mut fixture = build_fixture();
    (2..100).for_each(|account| fixture.insert_new(&sign_payload(account, 0, NORMAL)));
    let session = [(None, 1, NORMAL), (Some(1), 2, SKIP), (Some(2), 3, HIGH)];
    let session = session.map(|(after_ms, time_ms, payload)| sign_at_position(after_ms, time_ms, payload));
    session.iter().for_each(|item| fixture.insert_new(item));
    assert_eq!(fixture.select_at(100, 999)[..3], strip_verification(&session));
    assert_eq!(fixture.commit_next_block(4).last(), Some(&*session[0]));
    assert_eq!(fixture.commit_next_block(4)[..2], strip_verification(&session[1..]));
}

#[test]
fn skip_of_a_post_dated_successor_counts_as_post_dated() {
    let pair = [sign_at_position(None, 10, SKIP), sign_at_position(Some(10), 30_000, NORMAL)];
    for order in [[0, 1], [1, 0]] {
        let mut fixture = build_fixture();
        order.into_iter().for_each(|index| fixture.insert_new(&pair[index]));
        assert_eq!(fixture.mempool.get_origin_works().iter().sum::<u64>(), 0);
        fixture.mempool.commit_block(&build_block(29_000, Vec::new()));
        assert_eq!(fixture.select_at(30_000, 9), strip_verification(&pair));
    }
}

#[test]
fn gossip_behind_a_gap_counts_toward_its_origin_until_it_has_been_valid_and_blocked_for_2_s() {
    let (mut fixture, transactions) = (build_fixture(), sign_sequence([0, 10, 20, 30_000]));
    fixture.time_ms = 1000;
    transactions[1..].iter().for_each(|item| fixture.insert_new(item));
    fixture.insert_new(&sign_in_session(1, 1, None, SKIP, 0..60_000));
    assert_eq!((fixture.mempool.get_origin_works(), fixture.mempool.count_blocked()), (&[0, 15][..], 2));
    for (time_ms, expected_count) in [(2999, 4), (3000, 1), (31_999, 1), (32_000, 0)] {
        assert_eq!(fixture.select_at(time_ms, 9), []);
        fixture.mempool.commit_block(&build_block(time_ms, Vec::new()));
        assert_eq!(fixture.mempool.get_transaction_count(), expected_count, "at {time_ms} ms");
    }
}

#[test]
fn successors_of_an_expired_transaction_wait_2_s_for_a_skip() {
    let transactions = sign_sequence(0..3);
    for (has_skip, expected_count) in [(false, 0), (true, 3)] {
        let mut fixture = build_fixture();
        let expiring = sign_in_session(1, 0, None, NORMAL, 0..5000);
        assert_eq!(fixture.submit_call(&[&expiring, &transactions[1], &transactions[2]]), [Ok(New); 3]);
        [5000, 6999]
            .into_iter()
            .for_each(|time_ms| fixture.mempool.commit_block(&build_block(time_ms, Vec::new())));
        if has_skip {
            let results = fixture.submit_call(&[&sign_at_position(None, 0, SKIP), &transactions[1]]);
            assert_eq!(results, [Ok(New), Ok(AlreadyPending)]);
        }
        fixture.mempool.commit_block(&build_block(7000, Vec::new()));
        assert_eq!(fixture.mempool.get_transaction_count(), expected_count);
        assert_eq!(fixture.select_at(7001, 9).len(), expected_count);
    }
}

#[test]
fn shuffled_gossip_of_a_session_commits_in_one_block() {
    let (mut fixture, transactions) = (build_fixture(), sign_sequence(0..2000));
    let mut shuffled = transactions.clone();
    shuffled.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
    fixture.time_ms = 2000;
    let arrivals = std::iter::repeat((ValidatorIndex(1), build_now(2000)));
    fixture.mempool.insert_gossip(shuffled, arrivals, Default::default());
    assert!(fixture.commit_next_block(9999) == strip_verification(&transactions));
}

#[test]
fn session_that_alternates_between_post_dated_and_current_commits_in_one_block() {
    let (mut fixture, transactions) =
        (build_fixture(), sign_sequence((0..100).map(|index| 510 + index * 20)));
    for (index, transaction) in (0..).zip(&transactions) {
        fixture.time_ms = index * 20 + index % 2 * 15;
        fixture.insert_new(transaction);
    }
    assert_eq!(fixture.mempool.get_current_count(), 50);
    fixture.time_ms = 3000;
    assert_eq!(fixture.commit_next_block(9999), strip_verification(&transactions));
}

#[test]
fn blocked_backlog_delays_no_other_session() {
    // It exceeds the number of transactions that a selection may skip.
    let backlog = sign_sequence(1000..71_000);
    for arrival_ms in [0, 71_000] {
        let mut fixture = Fixture { time_ms: arrival_ms, ..build_fixture() };
        backlog[1..].iter().for_each(|item| fixture.insert_new(item));
        let payments =
            Vec::from_iter((0..100).map(|nonce| sign_with_window(2, nonce, NORMAL, 71_000..80_000)));
        payments.iter().for_each(|item| fixture.insert_new(item));
        let cancel = sign_in_session(1, 1, None, HIGH, 71_000..80_000);
        fixture.time_ms = 71_000;
        fixture.insert_new(&cancel);
        assert_eq!(
            fixture.commit_next_block(9999),
            strip_verification([&cancel].into_iter().chain(&payments))
        );
    }
}

#[test]
fn waiting_skips_delay_no_matured_transaction() {
    // It exceeds the number of blocked transactions that both passes over the matured ones visit.
    const SESSION_COUNT: u64 = 33_000;
    let mut fixture = build_fixture();
    for session_id in 0..SESSION_COUNT {
        fixture.insert_new(&sign_in_session(1, session_id, None, SKIP, 0..120_000));
        fixture.insert_new(&sign_in_session(1, session_id, Some(0), NORMAL, 100_000..100_001));
    }
    let payment = sign_with_window(1, 0, NORMAL, 2000..10_000);
    fixture.insert_new(&payment);
    assert_eq!(fixture.select_at(2000, 999), strip_verification([&payment]));
}

#[test]
fn earlier_transactions_of_a_session_do_not_prolong_a_gap() {
    // The predecessor either expires in the pool, or is lost in gossip.
    for has_predecessor in [true, false] {
        let (mut fixture, backlog) =
            (Fixture { time_ms: 2000, ..build_fixture() }, sign_sequence(1000..1010));
        fixture.insert_new(&sign_at_position(None, 0, NORMAL));
        if has_predecessor {
            fixture.insert_new(&sign_in_session(1, 0, None, NORMAL, 1000..1001));
        }
        backlog[1..].iter().for_each(|item| fixture.insert_new(item));
        // The session always has an earlier transaction that can execute.
        for valid_from_ms in 1..=11 {
            assert!(valid_from_ms > 10 || fixture.is_pending(&backlog[1]), "at {} ms", fixture.time_ms);
            fixture.insert_new(&sign_at_position(None, valid_from_ms, NORMAL));
            assert_eq!(fixture.commit_next_block(1).len(), 1);
        }
        assert_eq!(fixture.mempool.get_transaction_count(), 1, "has_predecessor {has_predecessor}");
    }
}

#[test]
fn predecessors_that_never_execute_do_not_prolong_a_gap() {
    for kind in ["expiring", "blocked", "overlapping", "replaced"] {
        let (mut fixture, mut backlog) =
            (Fixture { time_ms: 1000, ..build_fixture() }, sign_sequence(900..910));
        backlog[0] = sign_at_position(Some(500), 900, NORMAL);
        // It needs no entry of the backlog.
        backlog.push(sign_at_position(Some(500), 910, NORMAL));
        backlog.iter().for_each(|item| fixture.insert_new(item));
        if kind == "replaced" {
            // The floor passes the `after` of each replacement.
            fixture
                .mempool
                .commit_block(&build_block(1000, strip_verification([&sign_at_position(None, 400, NORMAL)])));
        }
        for step in 1..=10 {
            assert!(step > 4 || fixture.is_pending(&backlog[0]), "{kind} at {} ms", fixture.time_ms);
            let (time_ms, position) = (1000 + 500 * step, 900 - 2 * step);
            fixture.insert_new(&match kind {
                "expiring" => sign_in_session(1, 0, None, NORMAL, 500..time_ms),
                "blocked" => sign_at_position(Some(position - 1), position, NORMAL),
                "overlapping" => sign_in_session(1, 0, None, NORMAL, position..time_ms + 1),
                _ => sign_in_session(1, 0, Some(400 - step), NORMAL, 500..time_ms + 1),
            });
            fixture.mempool.commit_block(&build_block(time_ms, Vec::new()));
            fixture.time_ms = time_ms;
            fixture.mempool.assert_invariants();
        }
        assert!(backlog.iter().all(|item| !fixture.is_pending(item)), "{kind}");
    }
}

#[test]
fn pending_predecessor_suspends_the_gap_deadline_until_it_commits() {
    let (mut fixture, transactions) = (build_fixture(), sign_sequence(0..3));
    transactions[1..].iter().for_each(|item| fixture.insert_new(item));
    fixture.time_ms = 1000;
    fixture.insert_new(&transactions[0]);
    fixture.time_ms = 10_000;
    for transaction in &transactions {
        assert_eq!(fixture.commit_next_block(1), strip_verification([transaction]));
    }
}
