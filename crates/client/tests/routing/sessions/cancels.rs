//! A session passes a cancel only on the verdicts of several endpoints, and never repeats one.

use std::collections::BTreeSet;

use super::*;

impl Fixture {
    /// Answers each item with `build_reply` of its index, or accepts it if it is a skip, until a send has a skip or the time
    /// reaches `end_time`. Returns the last sends.
    pub(super) fn answer_until_skip(
        &mut self,
        end_time: u64,
        build_reply: impl Fn(usize) -> Reply<()>,
    ) -> String {
        let mut sends = String::new();
        while self.time < end_time && !sends.contains("skip") {
            let build_reply = |item: &Transaction| {
                if item.is_skip() { ACCEPTANCE } else { build_reply(self.find_index(item.get_id())) }
            };
            sends = match self.calls.first().map(|(_, items)| Vec::from_iter(items.iter().map(build_reply))) {
                Some(replies) => self.answer_call(&replies),
                None => self.advance_time(1),
            };
        }
        sends
    }

    /// Submits each operation with a window that ends at its time.
    pub(super) fn submit_expiring(&mut self, operations: impl IntoIterator<Item = (Operation, u64)>) {
        for (operation, end_time) in operations {
            let expires_at = build_now(end_time).wall;
            self.submit_in_window(operation, ValidityWindow { expires_at, ..self.build_window(0) });
            self.accept_call();
        }
    }

    /// Transaction 0 is an abandoned order with ID 1 that can still execute.
    fn with_abandoned_order() -> Self {
        let mut fixture = Self::new(&[0]);
        fixture.submit_operation(build_order(0, 1));
        fixture.accept_call();
        fixture.handle_event(DISCONNECTION);
        fixture.refuse_call(&[InvalidTransaction]);
        fixture
    }
}

pub(super) fn report_pending(_index: usize) -> Reply<()> {
    Reply::Pending { was_pending: true }
}

#[test]
fn unpaid_cancel_of_an_abandoned_order_is_resent_in_one_call_with_its_successor() {
    let mut fixture = Fixture::with_abandoned_order();
    fixture.submit_operation(build_cancel(1));
    fixture.submit_operation(build_cancel(9));
    fixture.refuse_call(&[InvalidTransaction]);
    assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "1 2");
    assert!(!fixture.answer_until_skip(10_000, report_pending).contains("skip"));
    assert_eq!(fixture.transactions.len(), 3);
}

#[test]
fn removal_is_passed_only_if_three_of_four_endpoints_call_it_blocking() {
    for removal in [build_cancel(1), CANCEL, Operation::RevokeKey { key: PublicKey([8; 32]) }] {
        for blocking_endpoints in [&[0][..], &[0, 2], &[0, 1, 2], &[0, 2, 3], &[1, 2, 3]] {
            let mut fixture = Fixture::new(&[0, 1, 2, 3]);
            [removal.clone(), build_cancel(2)].into_iter().for_each(|it| _ = fixture.submit_operation(it));
            let mut sends = String::new();
            while fixture.time < 10_000 && !sends.contains("skip") {
                let Some((call, items)) = fixture.calls.first() else {
                    sends = fixture.advance_time(1);
                    continue;
                };
                let is_blocking = blocking_endpoints.contains(&fixture.call_endpoints[call]);
                let kinds = [if is_blocking { InvalidTransaction } else { RateLimited }, PredecessorMissing];
                let kinds = Vec::from_iter(items.iter().map(|item| kinds[fixture.find_index(item.get_id())]));
                sends = fixture.refuse_call(&kinds);
            }
            let expected = if blocking_endpoints.len() == 3 { (true, vec![0]) } else { (false, vec![]) };
            assert_eq!((sends == "skip(0) 1", fixture.list_refused()), expected, "{blocking_endpoints:?}");
            assert_eq!(fixture.transactions.len(), 2);
        }
    }
}

#[test]
fn endpoints_are_asked_again_while_an_accepted_cancel_lacks_a_blocking_verdict() {
    for pending_endpoints in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let (mut fixture, mut sends) = (Fixture::new(&[0, 1, 2, 3]), String::new());
        fixture.submit_expiring((1..=2).map(|order_id| (build_cancel(order_id), 20_000)));
        // Each of `pending_endpoints` reports both cancels as pending until its first call after 500 ms.
        let (mut pending, mut blocking) = (BTreeSet::from(pending_endpoints), BTreeSet::new());
        fixture.answer_until_skip(500, report_pending);
        while !sends.contains("skip") {
            assert!(fixture.time < 2000, "only the endpoints {blocking:?} have given a verdict after 2 s");
            let Some((call, items)) = fixture.calls.first() else {
                sends = fixture.advance_time(1);
                continue;
            };
            let endpoint = fixture.call_endpoints[call];
            let is_pending = pending.remove(&endpoint);
            let build_reply = |item: &Transaction| match fixture.find_index(item.get_id()) {
                index if is_pending => report_pending(index),
                index => build_refusal([InvalidTransaction, PredecessorMissing][index]),
            };
            let replies = Vec::from_iter(items.iter().map(build_reply));
            blocking.extend((!is_pending && replies.len() == 2).then_some(endpoint));
            sends = fixture.answer_call(&replies);
        }
        assert_eq!((sends.as_str(), blocking.len()), ("skip(0) 1", 3), "{pending_endpoints:?}");
    }
}

#[test]
fn resends_behind_an_invalid_cancel_do_not_count_toward_max_send_count() {
    let mut fixture = Fixture::new(&[0, 1, 2, 3]);
    fixture.submit_expiring([build_cancel(1), build_cancel(2), PAYMENT].map(|operation| (operation, 20_000)));
    // The second cancel gets no verdict, so the first is not blocking.
    let kinds = [InvalidTransaction, RateLimited];
    let build_reply = |index| kinds.get(index).map_or(report_pending(index), |kind| build_refusal(*kind));
    let mut send_count = 0;
    while send_count <= ClientConfig::default().max_send_count {
        assert!(fixture.time < 10_000, "the payment was sent only {send_count} times");
        let Some((_, items)) = fixture.calls.first() else {
            fixture.advance_time(1);
            continue;
        };
        let indexes = Vec::from_iter(items.iter().map(|item| fixture.find_index(item.get_id())));
        send_count += usize::from(indexes == [0, 1, 2]);
        fixture.answer_call(&Vec::from_iter(indexes.into_iter().map(build_reply)));
    }
}

#[test]
fn skip_of_a_blocking_cancel_is_sent_with_all_pending_cancels() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_expiring((1..=4).map(|order_id| (build_cancel(order_id), 20_000)));
    let build_reply =
        |index| if index == 0 { build_refusal(InvalidTransaction) } else { report_pending(index) };
    assert_eq!(fixture.answer_until_skip(1000, build_reply), "skip(0) 1 2 3");
}

#[test]
fn cancel_that_is_refused_for_capacity_is_resent_while_another_waits_behind_it() {
    let mut fixture = Fixture::new(&[0]);
    (1..=2).for_each(|order_id| _ = fixture.submit_operation(build_cancel(order_id)));
    fixture.refuse_call(&[RateLimited]);
    assert_eq!(fixture.refuse_call(&[PredecessorMissing]) + &fixture.advance_time(125), "0 1");
    assert!(fixture.resolutions.is_empty());
}

#[test]
fn cancel_that_is_refused_for_capacity_together_with_an_unpaid_predecessor_is_resent() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.submit_operation(CANCEL);
    assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "0 1");
    let sends = fixture.refuse_call(&[InvalidTransaction, RateLimited]) + &fixture.advance_time(125);
    assert_eq!((sends.as_str(), fixture.list_refused()), ("skip(0) 1", vec![]));
}

#[test]
fn endless_run_of_unpaid_cancels_stays_short() {
    let mut fixture = Fixture::new(&[0, 1, 2, 3]);
    for order_id in 0..500 {
        fixture.submit_operation(build_cancel(order_id));
        if let Some((_, items)) = fixture.calls.first() {
            let kinds = vec![InvalidTransaction; items.len()];
            let index = fixture.sign_operation(build_cancel(1000 + order_id), fixture.build_window(0));
            fixture.submit_transaction(index);
            fixture.refuse_call(&kinds);
        }
        assert!(fixture.transactions.len() - fixture.resolutions.len() <= 100, "at {} ms", fixture.time);
    }
}

#[test]
fn unpaid_cancel_is_not_passed_while_an_accepted_cancel_can_release_its_fee() {
    let mut fixture = Fixture::new(&[0]);
    (1..=3).for_each(|order_id| _ = fixture.submit_operation(build_cancel(order_id)));
    let replies = [ACCEPTANCE, build_refusal(InvalidTransaction), build_refusal(PredecessorMissing)];
    let sends = fixture.answer_until_skip(1500, |index| replies[index].clone());
    assert!(!sends.contains("skip") && fixture.resolutions.is_empty(), "{sends}");
    assert_eq!(fixture.confirm_transaction(0) + &fixture.advance_time(25), "1 2");
}

#[test]
fn cancel_that_a_node_keeps_accepting_is_resent_until_its_window_ends() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_expiring([(build_cancel(1), 20_000), (build_cancel(2), 25_000)]);
    assert!(!fixture.answer_until_skip(19_990, report_pending).contains("skip"));
    assert_eq!(fixture.answer_until_skip(20_100, report_pending), "skip(0) 1");
    assert_eq!(fixture.transactions.len(), 2);
}

#[test]
fn cancel_that_blocks_another_is_resent_every_100_ms_while_it_is_refused_for_capacity() {
    let mut fixture = Fixture::with_pending_payment();
    (1..=2).for_each(|order_id| _ = fixture.submit_operation(build_cancel(order_id)));
    [RateLimited, PredecessorMissing].into_iter().for_each(|kind| _ = fixture.refuse_call(&[kind]));
    for _ in 0..7 {
        assert_eq!(fixture.advance_time(125), "0 1 2", "at {} ms", fixture.time);
        fixture.answer_call(&[
            report_pending(0),
            build_refusal(RateLimited),
            build_refusal(PredecessorMissing),
        ]);
    }
}

#[test]
fn accepted_cancel_passes_an_unpaid_run_within_100_ms_of_the_block_that_omits_it() {
    let mut fixture = Fixture::new(&[0, 1]);
    for operation in [PAYMENT, build_order(0, 1), PAYMENT, build_cancel(1), build_cancel(2)] {
        let index = fixture.sign_operation(operation, fixture.build_window(0));
        let (transaction, session) = (fixture.transactions[index].clone(), fixture.session.clone());
        let event = Event::SubmittedInSession { route: fixture.route, transaction, session };
        fixture.router.handle_event(event, build_now(0));
    }
    fixture.answer_until_skip(200, |_| ACCEPTANCE);
    assert_eq!(fixture.confirm_transaction(0) + &fixture.advance_time(20), "1 2 3");
    fixture.answer_call(&[1, 2, 3].map(report_pending));
    assert_eq!(fixture.answer_until_skip(305, |_| build_refusal(InvalidTransaction)), "skip(2) 3 4");
}

#[test]
fn stored_cancel_that_cannot_pay_before_its_order_executes_is_resent() {
    for is_confirmed_first in [false, true] {
        let mut fixture = Fixture::new(&[0]);
        for operation in [build_order(0, 1), build_cancel(1)] {
            let index = fixture.sign_operation(operation, fixture.build_window(0));
            fixture.submit_bytes(index);
        }
        fixture.accept_call();
        if is_confirmed_first {
            fixture.confirm_transaction(0);
        }
        fixture.refuse_call(&[InvalidTransaction]);
        assert_eq!(fixture.confirm_transaction(0) + &fixture.advance_time(125), "1");
        fixture.refuse_call(&[InvalidTransaction]);
        assert_eq!(fixture.list_refused(), [1]);
    }
}

#[test]
fn block_boundaries_in_busy_sessions_cause_few_fee_checks() {
    let mut network = crate::network::Network::new();
    (network.commit_delay, network.is_cancel) = (200, |sequence| sequence % 10 == 0);
    network.run_load(20_000, 4);
    let resend_count = network.send_count.saturating_sub(network.records.len());
    assert!(resend_count < network.records.len() / 100, "{resend_count} resends");
}

#[test]
fn cancel_is_resent_beyond_max_send_count() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_operation(CANCEL);
    for _ in 0..2 * ClientConfig::default().max_send_count {
        fixture.accept_call();
        assert_eq!(fixture.handle_event(DISCONNECTION), "0");
    }
}

/// Known issue: the verdict of one of two endpoints could be false.
#[test]
#[should_panic(expected = "the unpaid cancel still blocks its successor")]
fn blocking_cancel_is_passed_although_one_of_two_endpoints_is_down() {
    let (mut fixture, mut sends) = (Fixture::new(&[0, 1]), String::new());
    (1..=2).for_each(|order_id| _ = fixture.submit_operation(build_cancel(order_id)));
    while !sends.contains("skip") {
        assert!(fixture.time < 10_000, "the unpaid cancel still blocks its successor after 10 s");
        let Some((call, items)) = fixture.calls.first() else {
            sends = fixture.advance_time(1);
            continue;
        };
        let build_reply = |item: &Transaction| match fixture.call_endpoints[call] {
            0 => build_refusal([InvalidTransaction, PredecessorMissing][fixture.find_index(item.get_id())]),
            _ => build_lost_reply(),
        };
        let replies = Vec::from_iter(items.iter().map(build_reply));
        sends = fixture.answer_call(&replies);
    }
}

/// A node refuses an unpaid cancel with its successor if the cancel is in a run of over 16.
/// Known issue: the order can execute before the skip of its cancel, and then stays open.
#[test]
#[should_panic(expected = "the cancel of an order that can execute is passed")]
fn blocking_cancel_of_an_order_that_can_still_execute_is_not_passed() {
    let mut fixture = Fixture::with_abandoned_order();
    [1, 9].into_iter().for_each(|order_id| _ = fixture.submit_operation(build_cancel(order_id)));
    let kinds = [InvalidTransaction, InvalidTransaction, PredecessorMissing];
    let sends = fixture.answer_until_skip(2000, |index| build_refusal(kinds[index]));
    assert!(!sends.contains("skip(1"), "the cancel of an order that can execute is passed: {sends}");
}

/// Known issue: a cancel waits at most 400 ms for a predecessor that no node has accepted.
#[test]
#[should_panic(expected = "the valid payment is passed")]
fn payment_before_a_cancel_outlasts_a_silence_of_500_ms() {
    let mut fixture = Fixture::new(&[0]);
    [PAYMENT, CANCEL].into_iter().for_each(|operation| _ = fixture.submit_operation(operation));
    let sends = fixture.advance_time(500);
    assert!(!sends.contains("skip(0)"), "the valid payment is passed: {sends}");
}
