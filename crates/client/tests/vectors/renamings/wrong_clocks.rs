//! Directed programs with a wrong clock.

use std::time::Duration;

use jonquil_client::{SigningError, build_default_window};
use jonquil_exchange::{OrderId, Payload, TimeInForce};
use jonquil_types::Timestamp;

use self::Item::*;
use self::Step::*;
use super::{EXCESSIVE_QUANTITY, Run, build_cancel, require_removal};

/// A step of a directed program.
enum Step {
    /// Sets the offset of the clock, in seconds.
    Clock(i64),
    Restart,
    SignOnly(Item),
    /// Signs and executes it, and delivers the receipt.
    Confirm(Item),
    /// Another process places an order with this ID and a correct clock.
    PlaceElsewhere(OrderId),
}

enum Item {
    Place(OrderId),
    Replace(OrderId, OrderId),
    FailingReplace(OrderId, OrderId),
    Cancel(OrderId),
}

fn run_steps(steps: &[Step]) -> Run {
    let (mut run, mut offset_micros) = (Run::new(1), 0);
    for step in steps {
        match step {
            Clock(seconds) => {
                run.now = Timestamp(run.now.0.saturating_add_signed(seconds * 1_000_000 - offset_micros));
                offset_micros = seconds * 1_000_000;
            }
            Restart => (run.renamings, run.recent_orders) = Default::default(),
            SignOnly(item) | Confirm(item) => {
                let operation = match *item {
                    Place(id) => run.build_order(id, 1, TimeInForce::Gtc),
                    Replace(old_id, new_id) => run.build_replacement(old_id, new_id, 1),
                    FailingReplace(old_id, new_id) => {
                        run.build_replacement(old_id, new_id, EXCESSIVE_QUANTITY)
                    }
                    Cancel(id) => build_cancel(id),
                };
                let index = run.sign_operation(operation);
                if matches!(step, Confirm(_)) {
                    let receipt = run.execute_signed(index);
                    run.deliver_receipt(index, &receipt);
                }
            }
            PlaceElsewhere(id) => {
                run.now = run.now + Duration::from_millis(10);
                let window = build_default_window(Timestamp(run.now.0.saturating_add_signed(-offset_micros)));
                let payload = Payload::from(run.build_order(*id, 1, TimeInForce::Gtc));
                run.execute_payload(&payload.to_bytes(), window);
            }
        }
    }
    run
}

fn require_removal_after(steps: &[Step], order_id: OrderId) {
    require_removal(&mut run_steps(steps), order_id);
}

#[test]
fn renaming_with_a_slow_clock_reaches_its_order() {
    let order = || Confirm(Place(1));
    require_removal_after(&[order(), Clock(-600), SignOnly(Replace(1, 2)), Clock(0)], 2);
    require_removal_after(&[order(), Clock(-600), SignOnly(Cancel(9)), SignOnly(Replace(1, 2)), Clock(0)], 2);
    require_removal_after(
        &[order(), SignOnly(Replace(1, 2)), Clock(-600), SignOnly(Replace(2, 2)), Clock(0)],
        2,
    );
}

#[test]
fn replacement_after_a_step_back_leaves_the_bound_of_an_earlier_renaming() {
    for item in [Replace(2, 2), Replace(1, 2)] {
        let steps = [
            Clock(7),
            Confirm(Place(1)),
            Restart,
            SignOnly(Replace(1, 2)),
            Clock(0),
            SignOnly(item),
            Clock(7),
        ];
        require_removal_after(&steps, 2);
    }
}

#[test]
fn renaming_with_a_fast_clock_reaches_an_alias_that_the_next_order_ends() {
    let mut steps = vec![Confirm(Place(1)), Confirm(FailingReplace(1, 2))];
    steps.extend([Clock(600), SignOnly(Replace(2, 3)), Clock(0), Confirm(Place(2)), Confirm(Cancel(2))]);
    require_removal_after(&steps, 3);
}

#[test]
fn old_id_of_a_renaming_that_is_ahead_is_refused_until_it_has_passed() {
    let run = &mut run_steps(&[
        Confirm(Place(1)),
        Clock(15),
        SignOnly(Replace(1, 2)),
        Clock(0),
        Confirm(Cancel(2)),
    ]);
    for operation in [run.build_order(1, 1, TimeInForce::Gtc), run.build_replacement(7, 1, 1)] {
        let Err(SigningError::OrderIdInUse { order_id: 1, delay }) =
            run.try_sign_operation(operation.clone())
        else {
            panic!("{operation:?} is signed below the renaming");
        };
        assert_eq!(delay.as_secs(), 14);
    }
    run.now = run.now + Duration::from_secs(15);
    let order = run.build_order(1, 1, TimeInForce::Gtc);
    run.sign_operation(order);
}

/// Known issue: only the previous process knew that the renaming is ahead, so the order is signed without `OrderIdInUse`.
#[test]
#[should_panic(expected = "the later order is replaced")]
fn old_id_reused_by_another_process_is_spared_by_a_renaming_that_is_ahead() {
    let mut steps = vec![Confirm(Place(1)), Clock(15), SignOnly(Replace(1, 2)), Clock(0), Confirm(Cancel(2))];
    steps.extend([Restart, Confirm(Place(1))]);
    let run = &mut run_steps(&steps);
    let expected_orders = run.list_orders();
    assert_eq!(Vec::from_iter(expected_orders.values()), [&1]);
    run.execute_signed(1);
    assert_eq!(run.list_orders(), expected_orders, "the later order is replaced");
}

/// Known issue: only the previous process knew that the order is ahead.
#[test]
#[should_panic(expected = "the old order stays open")]
fn new_id_by_another_process_reaches_an_order_that_is_ahead() {
    require_removal_after(&[Clock(7), Confirm(Place(1)), Clock(0), Restart, SignOnly(Replace(1, 2))], 2);
}

/// Known issue: the chain stores no alias for an order that is ahead.
#[test]
#[should_panic(expected = "the old order stays open")]
fn new_id_by_another_process_reaches_an_order_without_an_alias() {
    require_removal_after(
        &[Clock(7), Confirm(Place(1)), Clock(0), Confirm(FailingReplace(1, 2)), Restart],
        2,
    );
}

/// Known issue: no alias applies before its renaming.
#[test]
#[should_panic(expected = "the old order stays open")]
fn new_id_by_another_process_reaches_an_alias_that_is_ahead() {
    require_removal_after(
        &[Confirm(Place(1)), Clock(7), Confirm(FailingReplace(1, 2)), Clock(0), Restart],
        2,
    );
}

/// Known issue: the process has no reading of the correct clock after that order.
#[test]
#[should_panic(expected = "the old order stays open")]
fn renaming_at_a_far_step_reaches_the_order_of_another_process() {
    require_removal_after(&[Clock(-600), PlaceElsewhere(1), SignOnly(Replace(1, 2)), Clock(0)], 2);
}

/// Known issue: the signings are the same if the clock was fast at first, and that order has executed.
#[test]
#[should_panic(expected = "the old order stays open")]
fn renaming_at_a_far_step_outlasts_an_expired_order_with_its_old_id() {
    require_removal_after(
        &[Confirm(Place(1)), SignOnly(Replace(1, 2)), Clock(-600), SignOnly(Place(1)), Clock(0)],
        2,
    );
}

/// Known issue: the signings are the same if the other process has placed its order before the renaming.
#[test]
#[should_panic(expected = "the later order is removed")]
fn renaming_at_a_far_step_spares_the_later_order_of_another_process() {
    let run =
        run_steps(&[Clock(600), SignOnly(Replace(1, 2)), Clock(0), PlaceElsewhere(1), Confirm(Cancel(2))]);
    assert!(!run.list_orders().is_empty(), "the later order is removed");
}
