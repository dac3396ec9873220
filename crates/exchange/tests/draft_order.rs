//! The order of a session in a draft with an unpaid transaction.

mod support;

use jonquil_exchange::*;
use jonquil_state::FeeVerdict::{Deferred, Paid, Unpaid};
use jonquil_state::{Application, FeeBounds};
use jonquil_types::{Block, MAX_DEPENDENT_COUNT};
use rand::seq::SliceRandom;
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
fn successors_of_an_unpaid_transaction_are_deferred_and_credit_nobody() {
    let chain = Chain::new(FEE, [(2, 0, 100)]);
    let encode_transfer = |to, amount| Payload::from(build_transfer(to, amount)).to_bytes();
    let draft = chain.build_raw_block(vec![
        build_session_transaction(1, 1, 0, &encode_transfer(3, 1)),
        build_transaction(2, &encode_transfer(1, 50)),
        build_session_transaction(1, 2, 1, &encode_transfer(3, 20)),
        build_transaction(3, &encode_transfer(2, 1)),
        build_transaction(1, &encode_transfer(2, 1)),
    ]);
    assert_eq!(chain.check_draft(&draft), [Unpaid, Paid, Deferred, Unpaid, Paid]);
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
        let debits = chain.sum_debits(&parent);
        assert_eq!(Exchange::find_uncertain(&chain.state, &[(&parent, &debits)], &draft), expected);
    }
}

#[test]
fn paid_successor_covers_at_most_16_unpaid_removals_and_skips() {
    let mut chain = Chain::new(FEE, [(1, 0, 100)]);
    chain.commit_timed(1, 0, build_order(7, Side::Buy, 1, 90));
    let [unpaid, paid, payment] = [build_cancel(8), build_cancel(7), build_transfer(2, 1)]
        .map(|operation| Payload::from(operation).to_bytes());
    let build_run = |count| [vec![&unpaid[..]; count], vec![&paid[..]]].concat();
    for (payloads, expected) in [
        (vec![&unpaid[..], &[], &unpaid, &paid], vec![Paid; 4]),
        (vec![&unpaid, &[], &unpaid], vec![Unpaid, Deferred, Unpaid]),
        (vec![&unpaid, &payment, &paid], vec![Unpaid, Unpaid, Deferred]),
        (build_run(MAX_DEPENDENT_COUNT), vec![Paid; MAX_DEPENDENT_COUNT + 1]),
        (
            build_run(MAX_DEPENDENT_COUNT + 1),
            [vec![Unpaid; MAX_DEPENDENT_COUNT + 1], vec![Deferred]].concat(),
        ),
    ] {
        let build_item = |(time, payload)| build_session_transaction(1, time, u32::from(time > 1), payload);
        let draft = chain.build_raw_block((1..).zip(payloads).map(build_item).collect());
        assert_eq!(chain.check_draft(&draft), expected);
    }
}

/// A draft with an uncertain transaction waits for the execution of its parent, and for its own.
#[test]
fn overdraft_leaves_no_later_fee_in_doubt() {
    let chain = Chain::new(FEE, [(1, 0, 100)]);
    let draft = build_draft(&chain, 1, vec![(1, build_transfer(2, u64::MAX)); 2]);
    assert_eq!(
        Exchange::find_uncertain(&chain.state, &[], &draft),
        [false; 2],
        "the fee after an overdraft is uncertain"
    );
}

#[test]
fn transaction_that_is_not_uncertain_pays_whatever_credits_an_overdraft_gets() {
    let mut overdraft_count = 0;
    for seed in 0..3000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut chain = Chain::new(FEE, [(1, 0, 60), (1, 1, 9), (2, 0, 1000)]);
        let orders = [build_order(1, Side::Buy, 1, 20), build_order(2, Side::Sell, 30, 1)];
        orders.get(rng.random_range(0..4)).inspect(|order| _ = chain.commit_timed(1, 0, (*order).clone()));
        let mut draw_block = |start| {
            let draw_request = |_| {
                let amount = 10 * rng.random_range(3..12);
                let requests = [
                    (1, build_transfer(2, amount)),
                    (1, build_transfer(2, amount)),
                    (1, build_cancel(1)),
                    (1, build_transfer(1, amount)),
                    (1, build_order(3, Side::Sell, 30, 1)),
                    (2, build_transfer(1, 30)),
                    (2, build_order(4, Side::Buy, 30, 1)),
                ];
                requests[rng.random_range(0..7)].clone()
            };
            build_draft(&chain, start, (0..3).map(draw_request).collect())
        };
        let (parent, draft) = (draw_block(10), draw_block(20));
        let debits = chain.sum_debits(&parent);
        let uncertain_flags = Exchange::find_uncertain(&chain.state, &[(&parent, &debits)], &draft);
        let verdicts = support::find_unpaid(&chain.state, &[(&parent, &debits)], &draft);
        chain.commit_block(&parent);
        let draft = chain.build_raw_block(draft.get_transactions().to_vec());
        for (index, receipt) in chain.commit_block(&draft).into_iter().enumerate() {
            let is_unpaid = receipt == Receipt::Failure { reason: FailureReason::InsufficientFee };
            assert!(uncertain_flags[index] || !is_unpaid, "seed {seed}");
            assert_eq!(verdicts[index] == Unpaid, is_unpaid, "seed {seed}");
            let is_own = draft.get_transactions()[index].get_signer() == get_address(1);
            overdraft_count +=
                usize::from(is_own && !uncertain_flags[index] && debits.get_amount(&get_address(1)) > 60);
        }
    }
    assert!(overdraft_count > 100, "{overdraft_count} transactions were certain after an overdraft");
}

#[test]
fn overdraft_raises_no_ceiling_of_its_recipient() {
    let chain = Chain::new(FEE, [(1, 0, 100), (2, 0, 100)]);
    for recipients in [[1, 2], [2, 1]] {
        let overdrafts = [1, 2].into_iter().zip(recipients.map(|to| build_transfer(to, u64::MAX)));
        let draft = build_draft(&chain, 1, overdrafts.cycle().take(4).collect());
        assert_eq!(
            Exchange::find_uncertain(&chain.state, &[], &draft),
            [false; 4],
            "recipients {recipients:?}"
        );
    }
}

/// Known issue: an order can credit its account, so only the execution of the sweeps before an overdraft shows that it fails.
#[test]
#[should_panic(expected = "the fee after an overdraft is uncertain")]
fn overdraft_beside_an_order_leaves_no_later_fee_in_doubt() {
    let mut chain = Chain::new(FEE, [(1, 0, 100), (1, 1, 1)]);
    chain.commit_timed(1, 0, build_order(1, Side::Sell, 1000, 1));
    let draft = build_draft(&chain, 1, vec![(1, build_transfer(2, 1000)); 2]);
    let uncertain_flags = Exchange::find_uncertain(&chain.state, &[], &draft);
    assert_eq!(uncertain_flags, [false; 2], "the fee after an overdraft is uncertain");
}

#[test]
fn transactions_within_their_fee_bounds_pay_in_any_order_after_the_added_block() {
    let mut certain_count = 0;
    for seed in 0..2000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let chain = Chain::new(FEE, (1..4).map(|account| (account, 0, 110)));
        let draw_request = |_| {
            let operations = [
                build_transfer(rng.random_range(1..5), rng.random_range(1..60)),
                build_order(rng.random_range(0..4), Side::Buy, 1, rng.random_range(1..60)),
            ];
            (rng.random_range(1..4), operations[rng.random_range(0..2)].clone())
        };
        let mut requests = Vec::from_iter((0..7).map(draw_request));
        let parent = build_draft(&chain, 1, requests.split_off(5));
        let (rates, mut bounds) = (Exchange::read_debit_rates(&chain.state), FeeBounds::default());
        for chunk in build_draft(&chain, 10, requests.clone()).get_transactions().chunks(2) {
            Exchange::add_fee_bounds(&chain.state, chunk, &rates, &mut bounds);
        }
        let debits = Exchange::sum_debits(&parent, &rates);
        bounds.add_debits(&debits);
        if !bounds.is_uncertain() {
            certain_count += 1;
            requests.shuffle(&mut rng);
            let draft = build_draft(&chain, 10, requests);
            assert_eq!(
                support::find_unpaid(&chain.state, &[(&parent, &debits)], &draft),
                [Paid; 5],
                "seed {seed}"
            );
        }
    }
    assert!((100..1900).contains(&certain_count), "{certain_count} of 2,000 sets were certain");
}
