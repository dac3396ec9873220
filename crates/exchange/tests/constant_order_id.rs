//! Replacements that keep their order ID need no alias: a final cancel removes exactly that order.

mod support;

use jonquil_exchange::*;
use jonquil_types::RulesVersion;
use support::{Chain, build_batch, build_cancel, build_order, build_replacement, get_address};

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
