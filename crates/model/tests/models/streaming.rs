use jonquil_model::streaming::Weakening::{self, *};
use jonquil_model::streaming::{
    BlockId, BlockSpec, NO_OLD_EPOCH_VOTE, NO_SECOND_VOTE, ONE_CHAIN, ONE_RESULT, PROGRESS, Parameters,
    StreamingModel,
};
use jonquil_model::{check_model, find_counterexample};

use crate::{assert_found, assert_holds};

pub const fn build_block(parent: Option<BlockId>, round_offset: u8) -> BlockSpec {
    BlockSpec { parent, round_offset, has_change: false, section: None }
}

pub const fn build_change(parent: Option<BlockId>, round_offset: u8) -> BlockSpec {
    BlockSpec { parent, round_offset, has_change: true, section: None }
}

/// A block of the first round of the first height.
const FIRST: BlockSpec = build_block(None, 0);
/// A block of the second round of the first height.
const REPLACEMENT: BlockSpec = build_block(None, 1);
/// A child of block 0, in the round that it inherits.
const CHILD: BlockSpec = build_block(Some(0), 0);

const CONFLICTING_CHILDREN: &[BlockSpec] = &[FIRST, CHILD, CHILD];
const REPLACED_PARENT: &[BlockSpec] = &[FIRST, REPLACEMENT, CHILD];
/// With three rounds, block 0 can still commit after the child of block 1 has votes in a higher round.
const REPLACED_BRANCH: &[BlockSpec] = &[FIRST, REPLACEMENT, CHILD, build_block(Some(1), 0)];
const THREE_HEIGHTS: &[BlockSpec] = &[FIRST, REPLACEMENT, CHILD, build_block(Some(2), 0)];
const CHANGE_REPLACES_BRANCH: &[BlockSpec] = &[FIRST, build_change(None, 1), CHILD, build_block(Some(1), 0)];
const CHANGE_IN_BRANCH: &[BlockSpec] =
    &[FIRST, build_change(Some(0), 0), build_block(Some(1), 0), build_block(Some(1), 0)];
const TWO_FULL_BRANCHES: &[BlockSpec] =
    &[FIRST, REPLACEMENT, CHILD, build_block(Some(1), 0), build_block(Some(2), 0), build_block(Some(3), 0)];
/// Each of two heights has two blocks of its first round and one of its second. Every parent has a child.
const CONFLICTS_AT_BOTH_HEIGHTS: &[BlockSpec] = &[
    FIRST,
    FIRST,
    REPLACEMENT,
    CHILD,
    CHILD,
    build_block(Some(0), 1),
    build_block(Some(1), 0),
    build_block(Some(2), 0),
];

pub fn build_parameters(blocks: &'static [BlockSpec], round_count: u8) -> Parameters {
    Parameters {
        blocks,
        round_count,
        is_ordered_by_round: false,
        height_window: 2,
        result_count: 1,
        allows_lock_adoption: false,
        sections: None,
        weakening: None,
    }
}

pub fn check_rules(parameters: Parameters) {
    assert_holds(check_model(StreamingModel::new(parameters)));
}

fn assert_violates(weakening: Weakening, parameters: Parameters, property: &'static str) {
    let model = StreamingModel::new(Parameters { weakening: Some(weakening), ..parameters });
    assert_found(weakening, find_counterexample(model, property));
}

#[test]
fn rules_hold_with_a_replaced_branch() {
    check_rules(build_parameters(REPLACED_BRANCH, 3));
}

#[test]
fn rules_hold_for_four_rounds() {
    check_rules(Parameters { is_ordered_by_round: true, ..build_parameters(REPLACED_PARENT, 4) });
}

#[test]
fn rules_hold_for_three_heights() {
    for height_window in [2, 3] {
        check_rules(Parameters { height_window, ..build_parameters(THREE_HEIGHTS, 2) });
    }
}

#[test]
fn rules_hold_across_epochs() {
    check_rules(build_parameters(CHANGE_REPLACES_BRANCH, 2));
    check_rules(build_parameters(CHANGE_IN_BRANCH, 2));
}

#[test]
fn rules_hold_with_nondeterministic_execution() {
    check_rules(Parameters { result_count: 2, ..build_parameters(&[FIRST, CHILD], 2) });
}

#[test]
fn rules_hold_with_adopted_locks() {
    check_rules(Parameters { allows_lock_adoption: true, ..build_parameters(REPLACED_PARENT, 2) });
}

#[test]
fn rules_hold_with_conflicts_at_both_heights() {
    check_rules(build_parameters(CONFLICTS_AT_BOTH_HEIGHTS, 2));
}

#[test]
#[ignore = "takes minutes"]
fn rules_hold_for_four_unordered_rounds() {
    check_rules(build_parameters(REPLACED_PARENT, 4));
}

#[test]
#[ignore = "takes minutes"]
fn rules_hold_for_three_heights_and_three_rounds() {
    check_rules(Parameters {
        is_ordered_by_round: true,
        height_window: 3,
        ..build_parameters(TWO_FULL_BRANCHES, 3)
    });
}

#[test]
fn precommit_after_a_prevote_for_the_parent_forks() {
    assert_violates(ParentIsOnlyPrevoted, build_parameters(REPLACED_PARENT, 2), ONE_CHAIN);
}

#[test]
fn precommit_after_a_parent_precommit_of_another_round_forks() {
    assert_violates(
        ParentIsPrecommittedInAnyRound,
        Parameters { is_ordered_by_round: true, ..build_parameters(REPLACED_PARENT, 4) },
        ONE_CHAIN,
    );
}

#[test]
fn precommit_after_an_adopted_parent_lock_forks() {
    let parameters = Parameters { allows_lock_adoption: true, ..build_parameters(REPLACED_PARENT, 2) };
    assert_violates(AdoptedLockCountsAsPrecommit, parameters, ONE_CHAIN);
}

#[test]
fn forgetting_descendants_at_a_round_change_certifies_two_children() {
    assert_violates(RoundChangeForgetsDescendants, build_parameters(CONFLICTING_CHILDREN, 2), ONE_CHAIN);
}

#[test]
fn voting_from_round_zero_under_a_new_parent_equivocates() {
    assert_violates(RoundsRestartAtZero, build_parameters(REPLACED_BRANCH, 2), NO_SECOND_VOTE);
}

#[test]
fn keeping_an_orphaned_lock_stalls() {
    assert_violates(OrphanedLockIsKept, build_parameters(REPLACED_PARENT, 2), PROGRESS);
}

#[test]
fn certificate_that_decides_its_parent_stalls() {
    assert_violates(CertificateDecidesParent, build_parameters(&[FIRST, CHILD], 1), PROGRESS);
}

#[test]
fn early_precommit_of_a_change_stalls() {
    assert_violates(ChangeIsPrecommittedEarly, build_parameters(CHANGE_IN_BRANCH, 1), PROGRESS);
}

#[test]
fn vote_above_an_undecided_change_forks() {
    assert_violates(VoteAboveUndecidedChange, build_parameters(CHANGE_IN_BRANCH, 1), ONE_CHAIN);
}

#[test]
fn keeping_votes_at_a_change_mixes_epochs() {
    assert_violates(OldEpochVotesAreKept, build_parameters(CHANGE_REPLACES_BRANCH, 2), NO_OLD_EPOCH_VOTE);
}

#[test]
fn handshake_answer_with_one_vote_forks() {
    assert_violates(AnswerHoldsOneVote, build_parameters(REPLACED_PARENT, 2), ONE_CHAIN);
}

#[test]
fn vote_log_with_one_height_forks() {
    assert_violates(LogHoldsOneHeight, build_parameters(REPLACED_PARENT, 2), ONE_CHAIN);
}

#[test]
fn early_lock_without_its_result_certifies_two_results() {
    let parameters = Parameters { result_count: 2, ..build_parameters(&[FIRST, CHILD], 2) };
    assert_violates(EarlyLockOmitsResult, parameters, ONE_RESULT);
}
