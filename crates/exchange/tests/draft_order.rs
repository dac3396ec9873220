//! The order of a signer in a draft with an unpaid transaction.

mod support;

use jonquil_exchange::*;
use jonquil_state::Application;
use jonquil_state::FeeVerdict::{Deferred, Paid, Unpaid};
use jonquil_types::Block;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::*;

const FEE: u64 = 10;

fn build_transfer(to: u64, amount: u64) -> Operation {
    Operation::Transfer { to: get_address(to), asset: 0, amount }
}

/// `valid_from` counts the operations from `start`.
fn build_draft(chain: &Chain, start: u64, operations: Vec<(u64, Operation)>) -> Block {
    chain.build_timed_block(
        (start..).zip(operations).map(|(time, (account, operation))| (account, time, operation)),
    )
}

#[test]
fn only_a_removal_without_a_balance_passes_an_unpaid_transaction() {
    let chain = Chain::new(FEE, [(1, 0, 100), (2, 0, 100)]);
    let (bid, payment) = ((1, build_order(7, Side::Buy, 1, 90)), (1, build_transfer(2, 1)));
    for (release, expected) in [((2, build_transfer(1, 50)), Deferred), ((1, build_cancel(7)), Paid)] {
        let operations = vec![bid.clone(), payment.clone(), release, payment.clone(), (1, build_cancel(8))];
        let verdicts = chain.check_draft(&build_draft(&chain, 0, operations));
        assert_eq!(verdicts, [Paid, Deferred, Paid, expected, expected]);
    }
}

#[test]
fn payment_that_arrived_after_the_removal_defers_its_successor() {
    let chain = Chain::new(FEE, [(1, 0, 100)]);
    let operations =
        [build_order(7, Side::Buy, 1, 90), build_transfer(2, 1), build_cancel(7), build_transfer(2, 2)];
    let draft = build_draft(&chain, 0, operations.map(|operation| (1, operation)).into());
    let verdicts = Exchange::find_unpaid(&chain.state, &[], &draft, chain.state.get_height(), &[0, 2, 1, 3]);
    assert_eq!(verdicts, [Paid, Deferred, Paid, Deferred]);
}

#[test]
fn unpaid_replacement_defers_the_cancel_of_its_new_id_and_later_orders() {
    let chain = Chain::new(FEE, [(1, 0, 111)]);
    let operations = [
        build_order(1, Side::Buy, 1, 1),
        build_order(6, Side::Buy, 1, 90),
        build_replacement(1, 2, 1),
        build_cancel(6),
        build_cancel(2),
        build_order(7, Side::Buy, 1, 60),
    ];
    let draft = build_draft(&chain, 0, operations.map(|operation| (1, operation)).into());
    assert_eq!(chain.check_draft(&draft), [Paid, Paid, Deferred, Paid, Deferred, Deferred]);
}

#[test]
fn unpaid_transactions_leave_the_pool_unless_their_payer_is_credited_before_a_successor() {
    let chain = Chain::new(FEE, [(1, 0, 100)]);
    let operations =
        [build_order(7, Side::Buy, 1, 90), build_transfer(2, 1), build_cancel(8), build_transfer(2, 2)];
    let draft = build_draft(&chain, 0, operations.map(|operation| (1, operation)).into());
    assert_eq!(chain.check_draft(&draft), [Paid, Unpaid, Unpaid, Unpaid]);
}

#[test]
fn unpaid_removal_defers_a_later_order_and_no_later_removal() {
    let chain = Chain::new(FEE, [(1, 0, 100)]);
    let operations = [
        build_order(6, Side::Buy, 1, 40),
        build_order(7, Side::Buy, 1, 40),
        build_cancel(8),
        build_cancel(7),
        build_cancel(6),
        build_order(8, Side::Buy, 1, 1),
    ];
    let draft = build_draft(&chain, 0, operations.map(|operation| (1, operation)).into());
    assert_eq!(chain.check_draft(&draft), [Paid, Paid, Deferred, Paid, Paid, Deferred]);
}

#[test]
fn transaction_with_the_valid_from_of_a_removal_waits_only_if_that_is_in_an_earlier_block() {
    let mut chain = Chain::new(FEE, [(1, 0, 100)]);
    let operations = [build_order(7, Side::Buy, 1, 90), build_cancel(7), build_transfer(2, 1)];
    let parent = chain.build_timed_block(operations.map(|operation| (1, 5, operation)));
    assert_eq!(chain.check_draft(&parent), [Paid; 3]);
    chain.commit_block(&parent);
    for (valid_from, expected) in [(5, Deferred), (6, Paid)] {
        let draft = build_draft(&chain, valid_from, vec![(1, build_transfer(2, 2))]);
        assert_eq!(
            Exchange::find_unpaid(&chain.state, &[], &draft, parent.get_height() - 1, &[]),
            [expected]
        );
    }
}

#[test]
fn removal_of_unpaid_transactions_and_of_those_behind_them_leaves_none_unpaid() {
    for seed in 0..2000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut chain = Chain::new(FEE, (1..4).map(|account| (account, 0, 50)));
        chain.commit_timed(1, 0, build_order(9, Side::Buy, 1, 40));
        chain.commit_timed(1, 5, build_cancel(9));
        let draw_request = |_| {
            let (account, order_id) = (rng.random_range(1..4), rng.random_range(0..2));
            let operations = [
                build_transfer(rng.random_range(1..4), rng.random_range(1..40)),
                build_order(order_id, Side::Buy, 1, rng.random_range(1..40)),
                build_cancel(order_id),
            ];
            (account, operations[rng.random_range(0..3)].clone())
        };
        let draft = build_draft(&chain, 1, (0..20).map(draw_request).collect());
        let pairs = draft.get_transactions().iter().zip(chain.find_omitted(&draft));
        let block = chain.build_raw_block(
            pairs.filter(|(_, is_unpaid)| !is_unpaid).map(|(item, _)| item.clone()).collect(),
        );
        assert!(!chain.find_omitted(&block).contains(&true), "seed {seed}");
    }
}

#[test]
fn transaction_is_uncertain_once_the_debits_of_ancestors_and_predecessors_can_leave_less_than_the_fee() {
    let chain = Chain::new(FEE, [(1, 0, 100), (2, 0, 100)]);
    let draft = build_draft(&chain, 1, [1, 1, 2].map(|account| (account, build_transfer(3, 1))).into());
    for (quantity, expected) in [(69, [false; 3]), (70, [false, true, false]), (81, [true, true, false])] {
        let parent = build_draft(&chain, 0, vec![(1, build_order(7, Side::Buy, 1, quantity))]);
        let debits = Exchange::sum_debits(&parent, FEE);
        assert_eq!(Exchange::find_uncertain(&chain.state, &[(&parent, &debits)], &draft), expected);
    }
}
