//! The order of a signer in a draft with an unpaid transaction.

mod support;

use jonquil_exchange::*;
use jonquil_state::Application;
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
    for (release, is_passed) in [((2, build_transfer(1, 50)), false), ((1, build_cancel(7)), true)] {
        let payment = (1, build_transfer(2, 1));
        let operations = vec![(1, build_order(7, Side::Buy, 1, 90)), payment.clone(), release, payment];
        let verdicts = Exchange::find_unpaid(&chain.state, &[], &build_draft(&chain, 0, operations));
        assert_eq!(verdicts, [false, true, false, !is_passed]);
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
        let pairs = draft.get_transactions().iter().zip(Exchange::find_unpaid(&chain.state, &[], &draft));
        let block = chain.build_raw_block(
            pairs.filter(|(_, is_unpaid)| !is_unpaid).map(|(item, _)| item.clone()).collect(),
        );
        assert!(!Exchange::find_unpaid(&chain.state, &[], &block).contains(&true), "seed {seed}");
    }
}
