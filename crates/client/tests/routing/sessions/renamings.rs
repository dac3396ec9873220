//! A leading cancel removes the order of an abandoned renaming, and only on behalf of a caller's cancel.

use jonquil_exchange::BatchMode;

use super::*;

impl Fixture {
    /// Transaction 0 is a refused renaming of order 1 to 2.
    fn with_refused_renaming() -> Self {
        let mut fixture = Self::new(&[0]);
        fixture.submit_operation(build_renaming(1, 2));
        fixture.refuse_call(&[InvalidTransaction]);
        fixture
    }

    fn confirm_operation(&mut self, operation: Operation) {
        let index = self.transactions.len();
        self.submit_operation(operation);
        self.accept_call();
        self.confirm_transaction(index);
    }

    fn refuse_all_calls(&mut self) {
        while let Some((_, items)) = self.calls.first() {
            self.refuse_call(&vec![RateLimited; items.len()]);
        }
    }
}

#[test]
fn renaming_below_the_floor_still_gets_a_leading_cancel() {
    let mut fixture = Fixture::with_refused_renaming();
    fixture.confirm_operation(PAYMENT);
    fixture.advance_time(300_000);
    fixture.confirm_operation(build_cancel(7));
    assert_eq!(fixture.submit_operation(build_cancel(2)), "4 3");
    assert_eq!(
        (list_items(&fixture.transactions[4]), fixture.get_predecessor(3)),
        (vec![build_cancel(1)], Some(4))
    );
}

#[test]
fn confirmed_cancel_of_the_old_id_ends_a_renaming_unless_its_batch_can_abort() {
    let items = vec![build_cancel(1), build_cancel(7)];
    for (operation, expected_sends) in [
        (build_cancel(1), "2"),
        (CANCEL, "2"),
        (Operation::Batch { mode: BatchMode::AllOrNothing, items }, "3 2"),
    ] {
        let mut fixture = Fixture::with_refused_renaming();
        fixture.confirm_operation(operation);
        assert_eq!(fixture.submit_operation(build_cancel(2)), expected_sends);
    }
}

#[test]
fn refused_cancel_of_the_old_id_ends_no_renaming() {
    let mut fixture = Fixture::with_refused_renaming();
    fixture.submit_operation(build_cancel(1));
    fixture.refuse_all_calls();
    fixture.confirm_operation(PAYMENT);
    assert_eq!(fixture.submit_operation(build_cancel(2)), "4 3");
}

#[test]
fn leading_cancel_ends_with_the_cancel_of_the_caller_and_returns_with_it() {
    for is_renaming_refused_first in [true, false] {
        let mut fixture = Fixture::new(&[0]);
        fixture.submit_operation(build_renaming(1, 2));
        if is_renaming_refused_first {
            fixture.refuse_all_calls();
        }
        let window = ValidityWindow { expires_at: build_now(3000).wall, ..fixture.build_window(0) };
        fixture.submit_in_window(build_cancel(2), window);
        if !is_renaming_refused_first {
            fixture.refuse_call(&[InvalidTransaction]);
            assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "2 skip(0>2) 1");
        }
        assert_eq!(fixture.transactions[2].get_window().expires_at, window.expires_at);
        while fixture.list_refused() != [0, 1] {
            assert!(fixture.time < 2000, "the cancel is not refused");
            fixture.refuse_all_calls();
            fixture.advance_time(1);
        }
        assert_eq!((fixture.submit_operation(PAYMENT).as_str(), fixture.get_predecessor(3)), ("3", None));
        fixture.refuse_all_calls();
        let expected_sends = if is_renaming_refused_first { "2 1" } else { "2 skip(0>2) 1" };
        assert_eq!(fixture.submit_transaction(1), expected_sends);
    }
}

#[test]
fn leading_cancel_precedes_an_order_that_reuses_the_old_id() {
    let mut fixture = Fixture::new(&[0]);
    for operation in [build_renaming(1, 2), build_order(0, 1), build_cancel(2)] {
        fixture.submit_operation(operation);
    }
    fixture.refuse_call(&[InvalidTransaction]);
    fixture.refuse_call(&[PredecessorMissing]);
    assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "3 skip(0>3) 1 2");
    assert_eq!(list_items(&fixture.transactions[3]), [build_cancel(1)]);
}

/// Known issue: the calls of this session are the same if its order 1 is still open, and if another process has cancelled
/// that and placed its own orders 1 and 2.
#[test]
#[should_panic(expected = "the session cancels order 1 of the other process")]
fn leading_cancel_spares_an_id_that_another_process_has_reused() {
    let mut fixture = Fixture::with_refused_renaming();
    let session = std::mem::replace(&mut fixture.session, create_session(SIGNER, 1));
    for operation in [build_cancel(1), build_order(0, 1), build_order(0, 2)] {
        fixture.confirm_operation(operation);
    }
    fixture.session = session;
    fixture.submit_operation(build_cancel(2));
    let has_cancel = fixture.transactions[5..].iter().any(|leading| list_items(leading) == [build_cancel(1)]);
    assert!(!has_cancel, "the session cancels order 1 of the other process");
}

#[test]
fn cancel_that_is_never_submitted_has_no_leading_cancel() {
    let mut fixture = Fixture::new(&[0]);
    [build_renaming(1, 2), PAYMENT].into_iter().for_each(|operation| _ = fixture.submit_operation(operation));
    fixture.sign_operation(build_cancel(2), fixture.build_window(0));
    fixture.refuse_call(&[InvalidTransaction]);
    let sends = fixture.refuse_call(&[PredecessorMissing]);
    assert!(sends.contains("skip(0"), "the renaming has no skip: {sends}");
    let has_cancel = fixture.transactions[3..].iter().any(|leading| list_items(leading) == [build_cancel(1)]);
    assert!(!has_cancel, "the session cancels order 1 without a submitted cancel: {sends}");
}

#[test]
fn leading_cancel_of_a_post_dated_cancel_is_post_dated_too() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_operation(build_renaming(1, 2));
    fixture.submit_in_window(build_cancel(2), fixture.build_window(20_000));
    fixture.refuse_call(&[InvalidTransaction]);
    fixture.refuse_call(&[PredecessorMissing]);
    let [cancel, leading] = [1, 2].map(|index| fixture.transactions[index].get_window().valid_from);
    assert_eq!(cancel - leading, Duration::from_micros(1));
}

#[test]
fn batch_gets_a_leading_cancel_only_for_an_unconditional_cancel_after_the_renaming() {
    for (mode, items, expected_sends) in [
        (BatchMode::AllOrNothing, vec![build_cancel(2), build_order(0, 3)], "1"),
        (BatchMode::PerItem, vec![build_cancel(3), build_renaming(2, 3)], "1"),
        (BatchMode::PerItem, vec![build_renaming(2, 3), build_cancel(3)], "2 1"),
    ] {
        let mut fixture = Fixture::with_refused_renaming();
        assert_eq!(fixture.submit_operation(Operation::Batch { mode, items }), expected_sends);
    }
}

#[test]
fn refused_order_with_either_id_ends_no_renaming() {
    for order_id in [1, 2] {
        let mut fixture = Fixture::with_refused_renaming();
        fixture.submit_operation(build_order(0, order_id));
        fixture.refuse_all_calls();
        fixture.confirm_operation(PAYMENT);
        assert_eq!(fixture.submit_operation(build_cancel(2)), "4 3");
    }
}

#[test]
fn resubmitted_renaming_has_not_executed_when_a_payment_passes_it() {
    let mut fixture = Fixture::with_refused_renaming();
    fixture.submit_operation(PAYMENT);
    fixture.submit_transaction(0);
    fixture.confirm_transaction(1);
    assert_eq!(fixture.submit_operation(build_cancel(2)), "3 2");
}

/// Known issue: a trailing cancel is signed before the receipt of the batch is known.
#[test]
#[should_panic(expected = "a batch that can abort has a trailing cancel")]
fn batch_that_can_abort_has_no_trailing_cancel() {
    let (mut orders, fast_time, now) = (RecentOrders::default(), build_now(12_000).wall, build_now(0).wall);
    orders.record_operation(0, build_default_window(fast_time).valid_from, &build_renaming(1, 1), fast_time);
    let batch =
        Operation::Batch { mode: BatchMode::AllOrNothing, items: vec![build_cancel(1), build_cancel(7)] };
    let cancels = orders.record_operation(0, build_default_window(now).valid_from, &batch, now);
    assert!(cancels.is_empty(), "a batch that can abort has a trailing cancel");
}

#[test]
fn accepted_post_dated_cancel_is_resent_with_its_leading_cancel() {
    let mut fixture = Fixture::new(&[0]);
    [build_renaming(1, 2), PAYMENT].into_iter().for_each(|operation| _ = fixture.submit_operation(operation));
    fixture.submit_in_window(build_cancel(2), fixture.build_window(20_000));
    (0..3).for_each(|_| _ = fixture.accept_call());
    assert_eq!(fixture.advance_time(1100), "0");
    assert_eq!(fixture.refuse_call(&[InvalidTransaction]), "skip(0) 1 3 2");
}

/// Known issue: the cancel is taken for that of the later order, and is not linked to the renaming again.
#[test]
#[should_panic(expected = "the session sends no leading cancel")]
fn order_with_the_new_id_that_is_refused_after_the_cancel_ends_no_renaming() {
    let mut fixture = Fixture::with_refused_renaming();
    [build_order(0, 2), build_cancel(2)]
        .into_iter()
        .for_each(|operation| _ = fixture.submit_operation(operation));
    fixture.refuse_call(&[InvalidTransaction]);
    assert!(fixture.refuse_call(&[PredecessorMissing]).ends_with('2'));
    assert!(fixture.transactions.len() > 3, "the session sends no leading cancel");
}

#[test]
fn earlier_renaming_that_is_abandoned_after_a_later_one_gets_its_own_leading_cancel() {
    let mut fixture = Fixture::new(&[0]);
    for operation in [build_renaming(1, 2), build_renaming(2, 3), PAYMENT] {
        fixture.submit_operation(operation);
    }
    fixture.accept_call();
    fixture.refuse_call(&[InvalidTransaction]);
    assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "skip(1>0) 2");
    fixture.accept_call();
    assert_eq!(fixture.submit_operation(build_cancel(3)), "4 3");
    fixture.accept_call();
    fixture.handle_event(DISCONNECTION);
    let mut kinds = vec![PredecessorMissing; fixture.calls[0].1.len()];
    kinds[0] = InvalidTransaction;
    assert_eq!(fixture.refuse_call(&kinds), "5 skip(1>5) 2 4 3");
    assert_eq!(list_items(&fixture.transactions[5]), [build_cancel(1)]);
}

#[test]
fn resubmitted_order_with_either_id_is_not_removed_by_a_leading_cancel() {
    for order_id in [1, 2] {
        let mut fixture = Fixture::with_refused_renaming();
        fixture.submit_operation(build_order(0, order_id));
        fixture.refuse_all_calls();
        fixture.submit_transaction(1);
        fixture.submit_operation(build_cancel(2));
        let order_time = fixture.transactions[1].get_window().valid_from;
        let is_allowed =
            |leading: &Transaction| order_id == 1 && leading.get_window().valid_from < order_time;
        assert!(fixture.transactions[3..].iter().all(is_allowed), "order {order_id}");
    }
}

#[test]
fn atomic_cancel_all_that_reaches_only_the_new_id_gets_a_leading_cancel() {
    for (from_order_id, expected_sends) in [(2, "2 1"), (1, "1")] {
        let mut fixture = Fixture::with_refused_renaming();
        let items = vec![Operation::CancelAll { market: None, from_order_id }, build_order(0, 3)];
        assert_eq!(
            fixture.submit_operation(Operation::Batch { mode: BatchMode::AllOrNothing, items }),
            expected_sends
        );
    }
}
