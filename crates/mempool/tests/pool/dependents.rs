//! The removals of a session that cannot pay, before a successor that can. No account has a balance.

use jonquil_mempool::AdmissionError::PredecessorMissing;
use jonquil_mempool::Inserted::AlreadyPending;
use jonquil_types::{MAX_DEPENDENT_BYTES, MAX_DEPENDENT_COUNT, SESSION_ENVELOPE_BYTES, VerifiedTransaction};

use crate::fees::{ACCEPTED, FEE, FeeFixture, REFUSED, UNPAID_REMOVAL, derive_address};
use crate::fixture::*;

const PREPAID_REMOVAL: &[u8] = b"remove1";

/// Each transaction names the one before it, and has its index as `valid_from`.
fn sign_session(payloads: &[&[u8]]) -> Vec<VerifiedTransaction> {
    let sign_payload =
        |(time_ms, payload): (u64, &&[u8])| sign_at_position(time_ms.checked_sub(1), time_ms, payload);
    (0..).zip(payloads).map(sign_payload).collect()
}

#[test]
fn unpaid_removals_and_skips_commit_only_with_their_successor() {
    let call = sign_session(&[SKIP, UNPAID_REMOVAL, UNPAID_REMOVAL, SKIP, UNPAID_REMOVAL, PREPAID_REMOVAL]);
    for is_gossip in [false, true] {
        let mut fixture = FeeFixture::new(&[]);
        assert!(fixture.submit_call(call[..5].to_vec()).iter().all(Result::is_err));
        assert_eq!(fixture.pool.mempool.get_transaction_count(), 0);
        if is_gossip {
            call.iter().for_each(|transaction| fixture.pool.insert_new(transaction));
        } else {
            assert_eq!(fixture.submit_call(call.clone()), [ACCEPTED; 6]);
        }
        fixture.run_audits_until(8000);
        assert_eq!(fixture.submit_call(call.clone()), [Ok(AlreadyPending); 6]);
        assert_eq!(fixture.pool.mempool.get_selectable_count(), 1);
        assert_eq!(fixture.pool.select_at(8000, 5), []);
        assert_eq!(fixture.pool.commit_next_block(6), strip_verification(&call));
    }
}

#[test]
fn successor_covers_at_most_16_dependents_of_4096_bytes() {
    let build_payload =
        |size| [UNPAID_REMOVAL, &vec![0; size - SESSION_ENVELOPE_BYTES - UNPAID_REMOVAL.len()]].concat();
    let [half, above_half] = [0, 1].map(|excess| build_payload(MAX_DEPENDENT_BYTES / 2 + excess));
    for (payloads, is_covered) in [
        (vec![UNPAID_REMOVAL; MAX_DEPENDENT_COUNT], true),
        (vec![UNPAID_REMOVAL; MAX_DEPENDENT_COUNT + 1], false),
        (vec![&half[..], &half], true),
        (vec![&half[..], &above_half], false),
    ] {
        let call = sign_session(&[&payloads[..], &[PREPAID_REMOVAL]].concat());
        let [mut origin, mut receiver] = [(); 2].map(|()| FeeFixture::new(&[]));
        let mut expected = vec![if is_covered { ACCEPTED } else { REFUSED }; payloads.len()];
        expected.push(if is_covered { ACCEPTED } else { Err(PredecessorMissing) });
        assert_eq!(origin.submit_call(call.clone()), expected);
        call.iter().for_each(|transaction| receiver.pool.insert_new(transaction));
        let unpaid_ids = Vec::from_iter(call[..payloads.len()].iter().map(|it| it.get_id()));
        receiver.pool.mempool.remove_unpaid(&unpaid_ids, build_now(0).monotonic);
        assert_eq!(receiver.pool.select_at(100, 99).len(), if is_covered { call.len() } else { 0 });
        receiver.run_audits_until(1500);
        assert_eq!(receiver.pool.is_pending(&call[0]), is_covered);
    }
}

#[test]
fn pending_dependents_count_toward_the_limits_of_a_later_call() {
    let call = sign_session(&[&[UNPAID_REMOVAL; MAX_DEPENDENT_COUNT + 1][..], &[PREPAID_REMOVAL]].concat());
    let (mut fixture, (pending, new)) = (FeeFixture::new(&[]), call.split_at(MAX_DEPENDENT_COUNT));
    pending.iter().for_each(|transaction| fixture.pool.insert_new(transaction));
    fixture
        .pool
        .mempool
        .remove_unpaid(&Vec::from_iter(pending.iter().map(|it| it.get_id())), build_now(0).monotonic);
    assert_eq!(fixture.submit_call(new.to_vec()), [REFUSED, Err(PredecessorMissing)]);
}

#[test]
fn post_dated_successor_covers_a_removal_only_once_it_has_matured() {
    let call =
        vec![sign_at_position(None, 0, UNPAID_REMOVAL), sign_at_position(Some(0), 3000, PREPAID_REMOVAL)];
    let mut fixture = FeeFixture::new(&[]);
    assert_eq!(fixture.submit_call(call.clone()), [REFUSED, Err(PredecessorMissing)]);
    call.iter().for_each(|transaction| fixture.pool.insert_new(transaction));
    fixture.run_audits_until(3000);
    assert_eq!(fixture.submit_call(call.clone()), [ACCEPTED, Ok(AlreadyPending)]);
    fixture.pool.mempool.commit_block(&build_block(3000, Vec::new()));
    fixture.run_audits_until(5000);
    assert_eq!(fixture.pool.commit_next_block(9), strip_verification(&call));
}

#[test]
fn unpaid_payment_is_no_dependent_and_covers_none() {
    for payloads in [[NORMAL, PREPAID_REMOVAL], [UNPAID_REMOVAL, NORMAL]] {
        let (mut fixture, call) = (FeeFixture::new(&[]), sign_session(&payloads));
        assert!(fixture.submit_call(call.clone()).iter().all(Result::is_err));
        call.iter().for_each(|transaction| fixture.pool.insert_new(transaction));
        fixture.run_audits_until(1100);
        assert!(!fixture.pool.is_pending(&call[0]));
    }
}

#[test]
fn dependent_returns_to_its_queue_once_it_can_pay() {
    let (mut fixture, call) = (FeeFixture::new(&[]), sign_session(&[UNPAID_REMOVAL, PREPAID_REMOVAL]));
    assert_eq!(fixture.submit_call(call.clone()), [ACCEPTED; 2]);
    fixture.balances.insert(derive_address(1), FEE);
    fixture.run_audits_until(1100);
    assert_eq!(fixture.pool.commit_next_block(1), strip_verification(&call[..1]));
}

#[test]
fn resend_evicts_a_dependent_whose_successor_has_expired() {
    let call = vec![
        sign_at_position(None, 0, UNPAID_REMOVAL),
        sign_in_session(1, 0, Some(0), PREPAID_REMOVAL, 1..100),
    ];
    let mut fixture = FeeFixture::new(&[]);
    assert_eq!(fixture.submit_call(call.clone()), [ACCEPTED; 2]);
    assert!(!fixture.pool.mempool.review_resent_fee(&call[0].get_id()));
    assert_eq!(fixture.pool.commit_next_block(9), []);
    assert!(fixture.pool.mempool.review_resent_fee(&call[0].get_id()));
}

/// Returns a pool that has received `transactions` as gossip, and has audited them for `duration_ms`.
fn audit_gossip(transactions: &[VerifiedTransaction], duration_ms: u64) -> FeeFixture {
    let mut fixture = FeeFixture::new(&[]);
    transactions.iter().for_each(|transaction| fixture.pool.insert_new(transaction));
    transactions.iter().for_each(|it| assert!(!fixture.pool.mempool.review_resent_fee(&it.get_id())));
    fixture.run_audits_until(duration_ms);
    fixture
}

#[test]
fn resend_of_a_run_above_the_limit_is_refused_including_its_pending_end() {
    let call = sign_session(&[&[UNPAID_REMOVAL; 40][..], &[PREPAID_REMOVAL]].concat());
    let mut fixture = audit_gossip(&call, 1500);
    assert_eq!(fixture.pool.mempool.get_transaction_count(), MAX_DEPENDENT_COUNT + 1);
    assert_eq!(fixture.submit_call(call.clone()), [&[REFUSED; 40][..], &[Ok(AlreadyPending)]].concat());
    fixture.pool.mempool.assert_invariants();
    let remainder = vec![sign_at_position(None, 39, SKIP), call[40].clone()];
    assert_eq!(fixture.submit_call(remainder.clone()), [ACCEPTED, Ok(AlreadyPending)]);
    assert_eq!(fixture.pool.commit_next_block(99), strip_verification(&remainder));
}

#[test]
fn pending_removals_behind_a_new_skip_are_refused_only_above_the_limit() {
    for (count, expected) in [(MAX_DEPENDENT_COUNT - 1, ACCEPTED), (MAX_DEPENDENT_COUNT, REFUSED)] {
        let mut call =
            sign_session(&[&[NORMAL][..], &vec![UNPAID_REMOVAL; count], &[PREPAID_REMOVAL]].concat());
        let mut fixture = audit_gossip(&call, 100);
        call[0] = sign_at_position(None, 0, SKIP);
        assert_eq!(fixture.submit_call(call.clone())[1..=count], vec![expected; count]);
        fixture.pool.mempool.assert_invariants();
        assert_eq!(fixture.pool.commit_next_block(99).len(), if expected.is_ok() { call.len() } else { 0 });
    }
}

#[test]
fn resend_evicts_an_unpaid_removal_behind_a_skip_only_if_their_run_exceeds_the_limit() {
    for (count, is_evicted) in [(MAX_DEPENDENT_COUNT - 1, false), (MAX_DEPENDENT_COUNT, true)] {
        let call = sign_session(&[&[SKIP][..], &vec![UNPAID_REMOVAL; count], &[PREPAID_REMOVAL]].concat());
        let mut fixture = audit_gossip(&call, 100);
        assert_eq!(fixture.pool.mempool.review_resent_fee(&call[1].get_id()), is_evicted);
    }
}

#[test]
fn pending_unpaid_payment_covers_no_resent_removal() {
    let call = sign_session(&[UNPAID_REMOVAL, NORMAL]);
    let mut fixture = audit_gossip(&call, 100);
    assert!(fixture.pool.mempool.review_resent_fee(&call[0].get_id()));
    assert_eq!(fixture.submit_call(call), [REFUSED; 2]);
}

#[test]
fn resend_evicts_an_unpaid_payment_only_if_no_pending_predecessor_can_pay() {
    for (first_payload, is_evicted) in [(NORMAL, true), (PREPAID_REMOVAL, false)] {
        let call = sign_session(&[first_payload, UNPAID_REMOVAL, NORMAL]);
        let mut fixture = audit_gossip(&call, 100);
        assert_eq!(fixture.pool.mempool.review_resent_fee(&call[2].get_id()), is_evicted);
    }
}

#[test]
fn replay_of_an_outranked_skip_evicts_no_removal() {
    let call = vec![
        sign_at_position(None, 1, SKIP),
        sign_at_position(Some(1), 2, UNPAID_REMOVAL),
        sign_at_position(Some(2), 3, PREPAID_REMOVAL),
    ];
    let mut fixture = FeeFixture::new(&[]);
    assert_eq!(fixture.submit_call(call.clone()), [ACCEPTED; 3]);
    let replay = vec![sign_at_position(Some(0), 1, SKIP), call[1].clone()];
    assert_eq!(fixture.submit_call(replay)[1], Ok(AlreadyPending));
    assert_eq!(fixture.pool.commit_next_block(9), strip_verification(&call));
}

#[test]
fn new_skip_evicts_no_removal_that_a_block_can_include() {
    for (first_payload, count) in
        [(&b"remove2"[..], 1), (b"remove2", MAX_DEPENDENT_COUNT), (UNPAID_REMOVAL, 1)]
    {
        let call =
            sign_session(&[&[first_payload][..], &vec![UNPAID_REMOVAL; count], &[PREPAID_REMOVAL]].concat());
        let mut fixture = audit_gossip(&call, 100);
        let resend = vec![sign_at_position(None, 0, SKIP), call[1].clone()];
        assert_eq!(fixture.submit_call(resend)[1], Ok(AlreadyPending));
        assert_eq!(fixture.pool.commit_next_block(99), strip_verification(&call));
    }
}
