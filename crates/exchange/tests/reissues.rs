//! Cancels that repeat an earlier one.

mod support;

use jonquil_exchange::FailureReason::*;
use jonquil_exchange::*;
use jonquil_types::{RulesVersion, Timestamp};
use support::{Chain, build_batch, build_cancel, build_order, build_replacement, get_address};

const ORIGINALS: [Operation; 3] = [
    Operation::Cancel { market: 0, order_id: 1 },
    Operation::CancelAll { market: None, from_order_id: 0 },
    Operation::CancelAll { market: Some(0), from_order_id: 1 },
];
/// The account, and its trade key.
const SIGNERS: [u64; 2] = [1, 2];

fn build_chain() -> Chain {
    let mut chain = Chain::new(1, [(0, 0, 0), (1, 0, 1000)]);
    chain.commit_timed(1, 0, Operation::GrantKey { key: get_address(2) });
    chain
}

fn commit_as(chain: &mut Chain, signer: u64, valid_from: u64, operation: Operation) -> Receipt {
    let delegation = (signer == 2).then(|| Delegation { account: get_address(1), grant_id: 1 });
    chain.commit_timed(signer, valid_from, Payload { delegation, ..operation.into() })
}

fn build_bid(order_id: u64) -> Operation {
    build_order(order_id, Side::Buy, 1, 1)
}

/// Each original has the `valid_from` 10.
fn build_reissue(original: &Operation) -> Operation {
    original.build_reissue(Timestamp(10)).unwrap()
}

#[test]
fn reissue_removes_only_orders_that_were_signed_before_its_original() {
    for original in &ORIGINALS {
        for (signer, valid_from, expected_ids) in
            [(1, 9, vec![]), (2, 9, vec![]), (1, 11, vec![1]), (2, 11, vec![1])]
        {
            let mut chain = build_chain();
            commit_as(&mut chain, signer, valid_from, build_bid(1));
            chain.commit_timed(1, 20, build_reissue(original));
            assert_eq!(chain.list_order_ids(1), expected_ids, "{original:?}, signer {signer}");
        }
    }
}

#[test]
fn reissue_of_an_executed_cancel_removes_nothing_whatever_the_clock_of_another_key() {
    for original in &ORIGINALS {
        for (signer, valid_from, later_cancel_count) in [(1, 11, 1), (2, 11, 1), (2, 9, 1), (2, 9, 100)] {
            let mut chain = build_chain();
            chain.commit_timed(1, 10, original.clone());
            let later_cancels = Vec::from_iter((2..2 + later_cancel_count).map(build_cancel));
            chain.commit_timed(1, 12, build_batch(BatchMode::PerItem, &later_cancels));
            commit_as(&mut chain, signer, valid_from, build_bid(1));
            chain.commit_timed(1, 20, build_reissue(original));
            assert_eq!(chain.list_order_ids(1), [1], "{original:?}, signer {signer} at {valid_from}");
        }
    }
}

#[test]
fn reissue_voids_the_same_orders_as_its_original() {
    for (original, signer) in ORIGINALS.iter().flat_map(|original| SIGNERS.map(|signer| (original, signer))) {
        let mut chain = build_chain();
        commit_as(&mut chain, signer, 20, build_reissue(original));
        let reasons =
            [9, 11].map(|time| commit_as(&mut chain, signer, time, build_bid(1)).get_failure_reason());
        assert_eq!(reasons, [Some(OrderVoided), None], "{original:?}");
    }
}

#[test]
fn original_valid_from_counts_only_up_to_that_of_the_reissue() {
    let mut chain = build_chain();
    chain.commit_timed(1, 21, build_bid(1));
    chain.commit_timed(1, 20, ORIGINALS[1].build_reissue(Timestamp(u64::MAX)).unwrap());
    chain.commit_timed(1, 22, build_bid(2));
    assert_eq!(chain.list_order_ids(1), [1, 2]);
}

#[test]
fn reissue_follows_only_the_aliases_of_earlier_replacements() {
    for (valid_from, expected_ids) in [(9, vec![]), (11, vec![5])] {
        let mut chain = build_chain();
        chain.commit_timed(1, 1, build_bid(5));
        chain.commit_timed(1, valid_from, build_replacement(5, 1, 0));
        chain.commit_timed(1, 20, build_reissue(&ORIGINALS[0]));
        assert_eq!(chain.list_order_ids(1), expected_ids);
    }
}

#[test]
fn reissue_needs_no_free_balance_only_if_it_removes_an_order() {
    for original in &ORIGINALS {
        for (valid_from, expected_ids) in [(9, vec![0]), (11, vec![0, 1])] {
            let mut chain = Chain::new(1, [(0, 0, 0), (1, 0, 4)]);
            chain.commit_timed(1, 12, build_bid(0));
            chain.commit_timed(1, valid_from, build_bid(1));
            let block = chain.build_timed_block([(1, 20, build_reissue(original))]);
            assert_eq!(chain.find_omitted(&block), [valid_from == 11], "{original:?}");
            chain.commit_block(&block);
            assert_eq!(chain.list_order_ids(1), expected_ids, "{original:?}");
        }
    }
}

#[test]
fn rules_version_5_cannot_decode_a_reissue() {
    let reissue = build_reissue(&ORIGINALS[0]);
    for operation in [build_batch(BatchMode::PerItem, &vec![reissue.clone(); 101]), reissue] {
        let mut chain = build_chain();
        chain.rules_version = RulesVersion::V5;
        assert_eq!(chain.commit_timed(1, 20, operation).get_failure_reason(), Some(MalformedPayload));
    }
}
