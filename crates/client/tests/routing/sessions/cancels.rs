//! A session passes no cancel without reissuing it.

use jonquil_exchange::{BatchMode, Delegation};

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

    /// Submits a cancel of ID 99, and calls all earlier transactions invalid until it passes them. Returns the reissues.
    fn pass_invalid_transactions(&mut self) -> Vec<Payload> {
        let last_index = self.transactions.len();
        self.submit_operation(build_cancel(99));
        let (end_time, expected_skip) = (self.time + 400, format!("skip({})", last_index - 1));
        let build_reply =
            |index| build_refusal(if index < last_index { InvalidTransaction } else { PredecessorMissing });
        while !self.answer_until_skip(end_time, build_reply).contains(&expected_skip) {
            assert!(self.time < end_time, "no send has {expected_skip}");
        }
        self.accept_call();
        self.advance_time(200);
        let reissues = &self.transactions[last_index + 1..];
        reissues.iter().map(|it| Payload::from_bytes(it.get_payload()).unwrap()).collect()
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

    /// Returns the items of the transactions from `first_index` on.
    fn list_items_from(&self, first_index: usize) -> Vec<Operation> {
        self.transactions[first_index..].iter().flat_map(list_items).collect()
    }
}

pub(super) fn report_pending(_index: usize) -> Reply<()> {
    Reply::Pending { was_pending: true }
}

#[test]
fn unpaid_cancel_of_an_abandoned_order_is_reissued_when_a_later_cancel_passes_it() {
    for (cancel, last_operation, expected_items) in [
        (build_cancel(1), PAYMENT, vec![build_cancel(1)]),
        (CANCEL, build_order(0, 2), vec![build_cancel(1)]),
        (build_cancel(2), PAYMENT, vec![build_cancel(2)]),
        (build_cancel(9), PAYMENT, vec![]),
        (build_cancel(1), build_order(0, 1), vec![]),
    ] {
        let mut fixture = Fixture::with_abandoned_order();
        fixture.submit_operation(cancel);
        fixture.submit_operation(build_cancel(9));
        fixture.sign_operation(last_operation, fixture.build_window(0));
        let kinds = [InvalidTransaction, InvalidTransaction, PredecessorMissing];
        let sends = fixture.answer_until_skip(fixture.time + 400, |index| build_refusal(kinds[index]));
        assert_eq!(sends, "skip(1) 2");
        fixture.accept_call();
        // A deposit lets the order execute in the block before the skip.
        [0, 2].into_iter().for_each(|index| _ = fixture.confirm_transaction(index));
        fixture.submit_transaction(3);
        fixture.advance_time(50);
        assert_eq!(fixture.list_items_from(4), expected_items);
        assert!((4..fixture.transactions.len()).all(|index| fixture.get_predecessor(index) == Some(3)));
    }
}

fn build_atomic_batch(order_ids: [u64; 2]) -> Operation {
    Operation::Batch { mode: BatchMode::AllOrNothing, items: order_ids.map(build_cancel).into() }
}

#[test]
fn reissue_matches_no_later_order_that_is_abandoned() {
    for (cancel, expected_items) in [(CANCEL, vec![build_cancel(1)]), (build_cancel(2), vec![])] {
        for is_submitted in [true, false] {
            let mut fixture = Fixture::with_abandoned_order();
            fixture.submit_operation(cancel.clone());
            let index = fixture.sign_operation(build_order(0, 2), fixture.build_window(0));
            if is_submitted {
                fixture.submit_transaction(index);
            }
            fixture.pass_invalid_transactions();
            assert_eq!(fixture.list_items_from(4), expected_items);
        }
    }
}

#[test]
fn unpaid_all_or_nothing_batch_is_not_reissued() {
    let mut fixture = Fixture::with_abandoned_order();
    fixture.submit_operation(build_atomic_batch([7, 1]));
    assert_eq!(fixture.pass_invalid_transactions(), []);
}

#[test]
fn reissue_keeps_the_sponsor_and_the_delegation_of_each_cancel() {
    let batch = Payload::from(Operation::Batch { mode: BatchMode::PerItem, items: vec![build_cancel(1)] });
    let payloads = [
        Payload { sponsor: Some(PublicKey([8; 32])), ..batch.clone() },
        Payload { delegation: Some(Delegation { account: PublicKey([9; 32]), grant_id: 0 }), ..batch },
    ];
    let mut fixture = Fixture::with_abandoned_order();
    for payload in &payloads {
        fixture.transactions.push(fixture.session.sign_payload(payload, fixture.build_window(0)).unwrap());
        fixture.submit_transaction(fixture.transactions.len() - 1);
    }
    assert_eq!(fixture.pass_invalid_transactions(), payloads);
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
fn cancel_that_a_node_keeps_accepting_is_reissued_when_a_later_cancel_passes_it() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_expiring([1, 2].map(|order_id| (build_cancel(order_id), 25_000)));
    assert_eq!(fixture.answer_until_skip(10_000, report_pending), "skip(0) 1 2");
    assert_eq!(fixture.list_items_from(2), [build_cancel(1)]);
}

#[test]
fn reissued_cancel_is_resent_after_a_refusal_for_capacity() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_expiring([1, 2].map(|order_id| (build_cancel(order_id), 25_000)));
    fixture.answer_until_skip(10_000, report_pending);
    fixture.confirm_transaction(1);
    let sends = fixture.answer_call(&[ACCEPTANCE, ACCEPTANCE, build_refusal(RateLimited)]);
    assert_eq!(sends + &fixture.advance_time(200), "2");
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
    assert_eq!(fixture.answer_until_skip(305, |_| build_refusal(InvalidTransaction)), "skip(3) 4 5");
    assert_eq!(fixture.list_items_from(5), [build_cancel(1)]);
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
