//! Cancels that execute before the orders that they name.

mod support;

use jonquil_exchange::FailureReason::*;
use jonquil_exchange::*;
use jonquil_types::Timestamp;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::{Chain, build_batch, build_cancel, build_order, build_replacement, get_address};

const CANCEL_ALL: Operation = Operation::CancelAll { market: None, from_order_id: 0 };

fn build_chain() -> Chain {
    Chain::new(1, [(0, 0, 0), (1, 0, u64::MAX), (2, 0, u64::MAX)])
}

fn build_bid(order_id: u64) -> Operation {
    build_order(order_id, Side::Buy, 1, 1)
}

fn list_permutations(length: usize) -> Vec<Vec<usize>> {
    let Some(last) = length.checked_sub(1) else { return vec![Vec::new()] };
    let insert_last = |shorter: Vec<_>| {
        (0..length).map(move |index| [&shorter[..index], &[last], &shorter[index..]].concat())
    };
    list_permutations(last).into_iter().flat_map(insert_last).collect()
}

/// Returns the open order IDs after `operations`, which are in signing order, have executed in the order of `indexes`.
fn execute_reordered(operations: &[Operation], indexes: &[usize]) -> Vec<OrderId> {
    let mut chain = build_chain().with_renamings();
    indexes.iter().for_each(|&index| _ = chain.commit_timed(1, index as u64, operations[index].clone()));
    chain.list_order_ids(1)
}

/// Cancels the order IDs below `100 * batch_count`. The batches have the `valid_from` values from 1 up.
fn commit_cancel_batches(chain: &mut Chain, batch_count: u64) {
    let batches = (0..batch_count).map(|index| {
        let items = Vec::from_iter((100 * index..100 * (index + 1)).map(build_cancel));
        (1, 1 + index, build_batch(BatchMode::PerItem, &items))
    });
    chain.commit_block(&chain.build_timed_block(batches));
}

#[test]
fn sequence_that_ends_with_a_cancel_leaves_no_order_in_any_execution_order() {
    let replace = |order_id, new_order_id| build_replacement(order_id, new_order_id, 1);
    let build_atomic = |items: &[_]| build_batch(BatchMode::AllOrNothing, items);
    let sequences = [
        vec![build_bid(1), replace(1, 2), replace(2, 3), replace(3, 4), build_cancel(4)],
        vec![build_bid(1), replace(1, 2), replace(2, 1), replace(1, 1), build_cancel(1)],
        vec![build_bid(1), build_cancel(1), build_bid(1), build_cancel(1)],
        vec![build_bid(1), build_atomic(&[replace(1, 2), build_bid(3)]), replace(3, 1), CANCEL_ALL],
        vec![build_bid(1), build_bid(2), build_batch(BatchMode::PerItem, &[1, 2].map(build_cancel))],
    ];
    for operations in sequences {
        for indexes in list_permutations(operations.len()) {
            assert_eq!(execute_reordered(&operations, &indexes), [0; 0], "{indexes:?} of {operations:?}");
        }
    }
}

/// Returns each way to send `item`: alone, in a batch that aborts, and with a price that fails if it is a replacement.
fn list_variants(item: Operation) -> Vec<Operation> {
    let Operation::Replace { order_id, new_order_id, .. } = item else { return vec![item] };
    let aborted = build_batch(BatchMode::AllOrNothing, &[item.clone(), build_cancel(99)]);
    vec![item, aborted, build_replacement(order_id, new_order_id, 0)]
}

/// Each of `chains` has the successive IDs of one order. They are signed one after the other.
fn assert_chains_leave_no_order(chains: &[&[OrderId]]) {
    let items = chains.iter().flat_map(|ids| {
        let replacements = ids.windows(2).map(|pair| build_replacement(pair[0], pair[1], 1));
        [build_bid(ids[0])].into_iter().chain(replacements).chain([build_cancel(ids[ids.len() - 1])])
    });
    let sequences = items.fold(vec![Vec::new()], |sequences: Vec<Vec<Operation>>, item| {
        let extend = |variant: Operation| {
            sequences.iter().map(move |it| [&it[..], std::slice::from_ref(&variant)].concat())
        };
        list_variants(item).into_iter().flat_map(extend).collect()
    });
    let mut chain = build_chain();
    chain.commit_operations([(1, build_bid(1)), (1, build_cancel(1))]);
    let expected_entry_count = count_state_entries(&chain.state);
    for operations in sequences {
        for indexes in list_permutations(operations.len()) {
            let mut chain = build_chain().with_renamings();
            let transactions = indexes.iter().map(|&index| (1, index as u64, operations[index].clone()));
            chain.commit_block(&chain.build_timed_block(transactions));
            assert_eq!(chain.list_order_ids(1), [0; 0], "{indexes:?} of {operations:?}");
            assert_eq!(count_state_entries(&chain.state), expected_entry_count);
        }
    }
}

#[test]
fn chain_with_failed_links_leaves_no_order_in_any_execution_order() {
    for second in 1..=2 {
        for third in 1..=3 {
            (1..=4).for_each(|fourth| assert_chains_leave_no_order(&[&[1, second, third, fourth]]));
        }
    }
}

#[test]
fn chains_that_share_ids_leave_no_order_in_any_execution_order() {
    for [first, second] in [[1, 2], [2, 1], [3, 2], [3, 1], [2, 3], [1, 3], [2, 2], [1, 1]] {
        assert_chains_leave_no_order(&[&[1, 2], &[first, second]]);
    }
}

#[test]
fn new_id_of_a_failed_replacement_names_the_old_order_only_for_its_signer_and_until_it_is_reused() {
    let mut chain = build_chain().with_renamings();
    let delegation = Some(Delegation { account: get_address(1), grant_id: 1 });
    chain.commit_timed(1, 0, Operation::GrantKey { key: get_address(2) });
    chain.commit_timed(1, 1, build_bid(1));
    assert_eq!(chain.commit_timed(1, 10, build_replacement(1, 2, 0)), ZeroAmount.into());
    assert_eq!(
        chain.commit_timed(2, 11, Payload { delegation, ..build_cancel(2).into() }),
        OrderNotFound.into()
    );
    assert_eq!(chain.commit_timed(1, 11, Operation::Cancel { market: 1, order_id: 2 }), OrderNotFound.into());
    assert_eq!(chain.commit_timed(1, 9, build_cancel(2)), OrderNotFound.into());
    chain.commit_timed(1, 20, build_bid(2));
    chain.commit_timed(1, 21, build_cancel(2));
    assert_eq!(chain.list_order_ids(1), [1]);
    assert_eq!(chain.commit_timed(1, 19, build_cancel(2)), Receipt::EMPTY_SUCCESS);
    assert_eq!(chain.list_order_ids(1), [0; 0]);
}

#[test]
fn failed_replacements_keep_their_orders_for_a_signer_that_reuses_the_new_id() {
    let (mut chain, order_ids) = (build_chain().with_renamings(), 0..2 * MAX_ALIASED_ORDERS as u64);
    chain.commit_operations(order_ids.clone().map(|order_id| (1, build_bid(order_id))));
    order_ids
        .clone()
        .for_each(|order_id| _ = chain.commit_timed(1, order_id, build_replacement(order_id, 100, 0)));
    assert_eq!(chain.list_order_ids(1), Vec::from_iter(order_ids));
}

#[test]
fn aborted_batch_that_reuses_the_id_of_a_cancelled_order_can_be_repeated() {
    let mut chain = build_chain().with_renamings();
    chain.commit_operations([1, 2].map(|order_id| (1, build_bid(order_id))));
    let build_shift =
        |price| build_batch(BatchMode::AllOrNothing, &[build_cancel(1), build_replacement(2, 1, price)]);
    assert_eq!(chain.commit_timed(1, 1, build_shift(0)).get_failure_reason(), Some(ZeroAmount));
    assert_eq!(chain.commit_timed(1, 2, build_shift(1)).get_failure_reason(), None);
    assert_eq!(chain.list_order_ids(1), [1]);
}

#[test]
fn aborted_batch_that_reuses_an_id_and_a_late_voided_replacement_break_no_chain() {
    let fail = |order_id, new_order_id| build_replacement(order_id, new_order_id, 0);
    let shift = build_batch(BatchMode::AllOrNothing, &[build_cancel(1), fail(2, 1)]);
    assert_eq!(
        execute_reordered(&[build_bid(1), build_bid(2), shift, build_cancel(1)], &[0, 1, 2, 3]),
        [0; 0]
    );
    let first_chains =
        [build_bid(2), build_bid(1), fail(2, 3), fail(1, 2), build_replacement(2, 4, 1), build_cancel(4)];
    let operations = [&first_chains[..], &[build_bid(4), fail(4, 5), build_cancel(5)]].concat();
    assert_eq!(execute_reordered(&operations, &[0, 1, 2, 3, 5, 6, 7, 4, 8]), [0; 0]);
}

/// Returns interleaved chains that each end with a cancel, and never share an ID if all links succeed.
fn draw_chains(rng: &mut ChaCha8Rng) -> Vec<Operation> {
    let (id_count, mut open_ids, mut items) = (rng.random_range(2..=4), Vec::new(), Vec::new());
    for _ in 0..rng.random_range(3..12) {
        let order_id = (!open_ids.is_empty() && rng.random_ratio(3, 4))
            .then(|| open_ids.swap_remove(rng.random_range(0..open_ids.len())));
        let new_order_id = (0..id_count).filter(|id| !open_ids.contains(id)).choose(rng);
        let new_order_id = new_order_id.filter(|_| order_id.is_none() || rng.random_ratio(3, 4));
        open_ids.extend(new_order_id);
        items.extend(match (order_id, new_order_id) {
            (Some(old), Some(new)) => list_variants(build_replacement(old, new, 1)).into_iter().choose(rng),
            (Some(old), None) => Some(build_cancel(old)),
            (None, new) => new.map(build_bid),
        });
    }
    items.into_iter().chain(open_ids.into_iter().map(build_cancel)).collect()
}

#[test]
fn interleaved_chains_leave_no_order_in_random_execution_orders() {
    assert_random_programs_leave_no_order(draw_chains);
}

#[test]
fn interleaved_chains_that_end_with_a_cancel_all_leave_no_order() {
    let widen_cancel = |item| match item {
        Operation::Cancel { order_id, .. } => Operation::CancelAll { market: None, from_order_id: order_id },
        item => item,
    };
    assert_random_programs_leave_no_order(|rng| draw_chains(rng).into_iter().map(widen_cancel).collect());
}

#[test]
fn interleaved_chains_in_batches_leave_no_order() {
    assert_random_programs_leave_no_order(|rng| {
        let mut batches = vec![Vec::new()];
        for operation in draw_chains(rng) {
            batches.last_mut().unwrap().extend_from_slice(operation.get_items());
            batches.extend(rng.random_ratio(1, 2).then(Vec::new));
        }
        let batches = batches.iter().filter(|items| !items.is_empty());
        batches.map(|items| build_batch(BatchMode::PerItem, items)).collect()
    });
}

fn assert_random_programs_leave_no_order(draw_items: impl Fn(&mut ChaCha8Rng) -> Vec<Operation>) {
    const SIGNER_COUNT: u64 = 500;
    for seed in 0..200 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut draw_program = || {
            let mut items = Vec::from_iter((0..).zip(draw_items(rng)));
            for _ in 0..rng.random_range(0..4) {
                let item = items.remove(rng.random_range(0..items.len()));
                items.insert(rng.random_range(0..=items.len()), item);
            }
            items
        };
        let programs = Vec::from_iter((0..SIGNER_COUNT).map(|account| (account, draw_program())));
        let mut chain = Chain::new(0, (0..SIGNER_COUNT).map(|account| (account, 0, 1000))).with_renamings();
        let transactions = programs.iter().flat_map(|(account, items)| {
            items.iter().map(|(valid_from, item)| (*account, *valid_from, item.clone()))
        });
        chain.commit_block(&chain.build_timed_block(transactions));
        for (account, items) in programs {
            assert_eq!(chain.list_order_ids(account), [0; 0], "{items:?}");
        }
    }
}

#[test]
fn only_a_matching_order_of_the_same_signer_with_a_smaller_valid_from_is_voided() {
    let mut chain = build_chain();
    let delegate = |operation: Operation| Payload {
        delegation: Some(Delegation { account: get_address(1), grant_id: 1 }),
        ..operation.into()
    };
    let build_ioc = |market, order_id| Operation::Place {
        market,
        order_id,
        side: Side::Buy,
        price: 1,
        quantity: 1,
        time_in_force: TimeInForce::Ioc,
    };
    chain.commit_timed(1, 0, Operation::GrantKey { key: get_address(2) });
    chain.commit_timed(1, 10, build_cancel(1));
    chain.commit_timed(1, 10, Operation::CancelAll { market: Some(1), from_order_id: 5 });
    chain.commit_timed(1, 10, Operation::CancelAll { market: Some(MarketId::MAX), from_order_id: 0 });
    chain.commit_timed(2, 10, delegate(build_cancel(2)));
    let cases = [
        (1, 9, build_ioc(0, 1).into(), true),
        (1, 10, build_ioc(0, 1).into(), false),
        (1, 9, build_ioc(1, 1).into(), false),
        (1, 9, build_ioc(1, 5).into(), true),
        (1, 9, build_ioc(0, 5).into(), false),
        (1, 9, build_ioc(0, 2).into(), false),
        (2, 9, delegate(build_ioc(0, 2)), true),
        (2, 9, delegate(build_ioc(0, 1)), false),
        (2, 9, build_ioc(0, 2).into(), false),
    ];
    for (index, (account, valid_from, payload, is_voided)) in cases.into_iter().enumerate() {
        let receipt = chain.commit_timed(account, valid_from, payload);
        assert_eq!(receipt.get_failure_reason(), is_voided.then_some(OrderVoided), "case {index}");
    }
}

#[test]
fn voided_replacement_cancels_its_old_order_but_not_a_later_one_with_that_id() {
    let replace = |new_order_id, price| build_replacement(1, new_order_id, price);
    assert_eq!(execute_reordered(&[build_bid(1), replace(2, 2), build_cancel(2)], &[0, 2, 1]), [0; 0]);
    assert_eq!(execute_reordered(&[build_bid(1), replace(1, 2), replace(1, 3)], &[0, 2, 1]), [1]);
    assert_eq!(
        execute_reordered(&[build_bid(1), replace(2, 2), CANCEL_ALL, build_bid(1)], &[0, 2, 3, 1]),
        [1]
    );
}

#[test]
fn aborted_batch_voids_with_all_of_its_items_and_a_voided_order_aborts_its_batch() {
    let mut chain = build_chain();
    let cancels = build_batch(BatchMode::AllOrNothing, &[1, 2].map(build_cancel));
    assert_eq!(
        chain.commit_timed(1, 10, cancels),
        Receipt::BatchAborted { item_index: 0, reason: OrderNotFound }
    );
    let bids = [3, 2, 1].map(build_bid);
    let receipt = chain.commit_timed(1, 9, build_batch(BatchMode::AllOrNothing, &bids));
    assert_eq!(receipt, Receipt::BatchAborted { item_index: 1, reason: OrderVoided });
    chain.commit_timed(1, 9, build_batch(BatchMode::PerItem, &bids));
    assert_eq!(chain.list_order_ids(1), [3]);
    chain.commit_timed(1, 11, build_batch(BatchMode::PerItem, &[CANCEL_ALL, build_bid(1)]));
    assert_eq!(chain.list_order_ids(1), [1]);
}

#[test]
fn long_log_is_exact_within_the_limit_on_page_reads() {
    let mut chain = build_chain();
    commit_cancel_batches(&mut chain, 1200);
    assert_eq!(chain.commit_timed(1, 0, build_bid(0)), OrderVoided.into());
    let orders = [(0, 200_000), (0, 200_001), (1200, 0)];
    let block =
        chain.build_timed_block(orders.map(|(valid_from, order_id)| (1, valid_from, build_bid(order_id))));
    let reasons = Vec::from_iter(chain.commit_block(&block).iter().map(Receipt::get_failure_reason));
    assert_eq!(reasons, [None, Some(CancelLogLimit), None]);
}

#[test]
fn log_expires_with_the_validity_window_at_bounded_work_per_block() {
    const SIGNER_COUNT: u64 = 1000;
    let mut chain = Chain::new(0, (0..=SIGNER_COUNT).map(|account| (account, 0, 1)));
    let count_pages =
        |chain: &Chain| chain.state.get_entry_count() as u64 - count_state_entries(&chain.state).unwrap();
    let commit_empty_blocks = |chain: &mut Chain| {
        [(); 6].map(|()| {
            chain.commit_block(&chain.build_raw_block(Vec::new()));
            count_pages(chain)
        })
    };
    chain.commit_block(&chain.build_timed_block((1..=SIGNER_COUNT).map(|account| (account, 1, CANCEL_ALL))));
    commit_cancel_batches(&mut chain, 1);
    let page_count = SIGNER_COUNT + 100 / CANCEL_LOG_PAGE_LENGTH as u64;

    chain.time = Timestamp(0) + MAX_VALIDITY_WINDOW;
    assert_eq!(commit_empty_blocks(&mut chain), [page_count; 6]);
    chain.time = Timestamp(1) + MAX_VALIDITY_WINDOW;
    let page_counts = commit_empty_blocks(&mut chain);
    assert!(page_counts[0] >= SIGNER_COUNT - 256 && page_counts[5] == 0, "{page_counts:?}");
}
