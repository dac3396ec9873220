//! An order keeps its ID, so a final cancel removes exactly that order.

mod support;

use jonquil_exchange::*;
use jonquil_types::{RulesVersion, Timestamp};
use support::{
    Chain, build_batch, build_cancel, build_order, build_replacement, build_timed_transaction, get_address,
};

fn build_chain() -> Chain {
    let mut chain = Chain::new(0, [(1, 0, 1000)]);
    chain.commit_operations([1, 2].map(|order_id| (1, build_order(order_id, Side::Buy, 1, 1))));
    chain
}

#[test]
fn final_cancel_removes_only_its_order_whichever_replacements_execute_in_any_order() {
    let [valid, invalid] = [2, 0].map(|price| Operation::build_replacement(0, 1, price, 1));
    let aborted = build_batch(BatchMode::AllOrNothing, &[build_cancel(2), valid.clone(), invalid.clone()]);
    let signed = [valid.clone(), invalid, aborted, valid, build_cancel(1)];
    let (mut sequences, mut checked_count) = (vec![Vec::new()], 0);
    while let Some(sequence) = sequences.pop() {
        let unused_indexes = (0..signed.len()).filter(|index| !sequence.contains(index));
        sequences.extend(unused_indexes.map(|index| [sequence.as_slice(), &[index]].concat()));
        let mut chain = build_chain();
        for &index in &sequence {
            chain.commit_timed(1, 1 + index as u64, signed[index].clone());
        }
        if sequence.contains(&4) {
            assert_eq!(chain.list_order_ids(1), [2], "execution order {sequence:?}");
        } else {
            assert_eq!(chain.list_order_ids(1), [1, 2], "execution order {sequence:?}");
        }
        checked_count += 1;
    }
    assert_eq!(checked_count, 326);
}

#[test]
fn order_outlasts_a_replacement_that_executes_after_a_later_failed_one() {
    for (rules_version, new_order_id, expected_ids) in
        [(RulesVersion::V5, 1, &[2][..]), (RulesVersion::V6, 1, &[1, 2]), (RulesVersion::V6, 3, &[1, 2])]
    {
        let mut chain = build_chain();
        chain.rules_version = rules_version;
        assert_eq!(
            chain.commit_timed(1, 2, build_replacement(1, new_order_id, 0)),
            FailureReason::ZeroAmount.into()
        );
        let receipt = chain.commit_timed(1, 1, build_replacement(1, 1, 2));
        assert_eq!(chain.list_order_ids(1), expected_ids, "the earlier replacement has removed order 1");
        assert_eq!(receipt == FailureReason::OrderVoided.into(), rules_version == RulesVersion::V6);
        chain.commit_timed(1, 3, build_cancel(new_order_id));
        assert_eq!(chain.list_order_ids(1), [2]);
    }
}

#[test]
fn order_outlasts_the_failed_replacements_of_any_number_of_signers() {
    let mut chain = build_chain();
    for grant_id in 1..=MAX_TRADE_KEYS.into() {
        chain.commit_operations([(1, Operation::GrantKey { key: get_address(1 + grant_id) })]);
        let delegation = Some(Delegation { account: get_address(1), grant_id });
        let payload = Payload { delegation, ..Operation::build_replacement(0, 1, 0, 1).into() };
        assert_eq!(chain.commit_timed(1 + grant_id, 1, payload), FailureReason::ZeroAmount.into());
    }
    chain.settings = Some(vec![Setting::MaxStateEntries(1)]);
    for valid_from in [1, 2] {
        chain.commit_timed(1, valid_from, Operation::build_replacement(0, 1, 0, 1));
    }
    assert_eq!(chain.list_order_ids(1), [1, 2]);
}

#[test]
fn new_order_id_costs_the_fee_and_has_no_other_effect() {
    let renaming = build_replacement(1, 3, 2);
    let batches = [BatchMode::PerItem, BatchMode::AllOrNothing]
        .map(|mode| build_batch(mode, &[build_cancel(2), build_cancel(4), renaming.clone()]));
    for operation in batches.into_iter().chain([renaming, build_replacement(1, 3, 0)]) {
        let payload = Payload::from(operation.clone()).to_bytes();
        assert_eq!(
            check_payload(&payload),
            Err(PayloadError::OrderIdChanged { order_id: 1, new_order_id: 3 })
        );
        assert_eq!(decode_payload(&payload).unwrap().operation, operation);
        let mut chain = build_chain();
        chain.commit_settings(&[Setting::Fee(7)]);
        assert_eq!(chain.commit_timed(1, 10, operation), FailureReason::OrderIdChanged.into());
        assert_eq!((chain.get_charges(0).unwrap().fee, chain.list_order_ids(1)), (7, vec![1, 2]));
        assert_eq!(chain.commit_timed(1, 11, build_cancel(3)), FailureReason::OrderNotFound.into());
        for unvoided in [build_replacement(1, 1, 2), build_order(4, Side::Buy, 1, 1)] {
            assert_eq!(chain.commit_timed(1, 9, unvoided).get_failure_reason(), None);
        }
    }
}

#[test]
fn delayed_replacement_does_not_reprice_a_later_order_with_its_id() {
    for (rules_version, expected_price) in [(RulesVersion::V6, 9), (RulesVersion::V7, 5)] {
        let mut chain = Chain::new(0, [(1, 0, 1000), (2, 1, 1)]);
        chain.rules_version = rules_version;
        chain.commit_timed(1, 1, build_order(1, Side::Buy, 4, 1));
        assert_eq!(chain.commit_timed(2, 1, build_order(1, Side::Sell, 4, 1)).get_fills().len(), 1);
        chain.commit_timed(1, 3, build_order(1, Side::Buy, 5, 1));
        let reason = chain.commit_timed(1, 2, build_replacement(1, 1, 9)).get_failure_reason();
        assert_eq!(reason, (rules_version == RulesVersion::V7).then_some(FailureReason::OrderVoided));
        let query = OpenOrdersQuery { address: get_address(1), after_order_id: None, limit: 1 };
        assert_eq!(chain.run_query(query).orders[0].price, expected_price);
    }
}

#[test]
fn order_with_an_alias_of_rules_version_6_is_cancelled_by_either_id() {
    let cancel_all = Operation::CancelAll { market: None, from_order_id: 3 };
    for cancel in [build_cancel(1), build_cancel(3), cancel_all] {
        let mut chain = build_chain().with_renamings();
        assert_eq!(chain.commit_timed(1, 1, build_replacement(1, 3, 0)), FailureReason::ZeroAmount.into());
        chain.rules_version = RulesVersion::V7;
        assert_eq!(chain.commit_timed(1, 2, cancel).get_failure_reason(), None);
        assert_eq!(chain.list_order_ids(1), [2]);
    }
}

#[test]
fn earlier_library_cancels_the_order_of_its_refused_renaming_by_a_former_id() {
    let mut chain = build_chain();
    assert_eq!(chain.commit_timed(1, 1, build_replacement(1, 3, 2)), FailureReason::OrderIdChanged.into());
    let mut payload = Payload::from(build_cancel(3)).to_bytes();
    append_former_ids(
        &mut payload,
        &[FormerId { item_index: 0, market: 0, order_id: 1, signed_before: Timestamp(1) }],
    );
    let block = chain.build_raw_block(vec![build_timed_transaction(1, 2, &payload)]);
    assert_eq!(
        (chain.commit_block(&block), chain.list_order_ids(1)),
        (vec![Receipt::EMPTY_SUCCESS], vec![2])
    );
}
