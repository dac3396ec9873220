use jonquil_model::recovery::Weakening::{self, *};
use jonquil_model::recovery::{NO_SECOND_SIGNATURE, NO_STRANDED_VALIDATOR, RecoveryModel};
use jonquil_model::{check_model, find_counterexample};

use crate::{assert_found, assert_holds};

fn build_model(height_window: u8, max_vote_height: u8, max_disk_fault_count: u8) -> RecoveryModel {
    RecoveryModel { height_window, max_vote_height, max_disk_fault_count, weakening: None }
}

fn assert_violates(weakening: Weakening, model: RecoveryModel, property: &'static str) {
    assert_found(
        weakening,
        find_counterexample(RecoveryModel { weakening: Some(weakening), ..model }, property),
    );
}

#[test]
fn bound_holds_with_two_disk_faults() {
    assert_holds(check_model(build_model(1, 4, 2)));
}

#[test]
fn bound_holds_with_a_window_of_two() {
    assert_holds(check_model(build_model(2, 6, 1)));
}

#[test]
fn bound_holds_with_a_window_of_three() {
    assert_holds(check_model(build_model(3, 7, 1)));
}

#[test]
#[ignore = "takes minutes"]
fn bound_holds_with_a_window_of_two_and_two_disk_faults() {
    assert_holds(check_model(build_model(2, 6, 2)));
}

#[test]
#[ignore = "takes minutes"]
fn bound_holds_with_three_disk_faults() {
    assert_holds(check_model(build_model(1, 4, 3)));
}

#[test]
fn bound_below_two_windows_allows_a_second_vote() {
    assert_violates(LowVoteBound, build_model(2, 4, 1), NO_SECOND_SIGNATURE);
}

#[test]
fn bound_from_the_lowest_answer_allows_a_second_vote() {
    assert_violates(BoundFromLowestAnswer, build_model(2, 5, 1), NO_SECOND_SIGNATURE);
}

#[test]
fn weakened_handshakes_have_counterexamples() {
    for (weakening, model, property) in [
        (VoteBeforeCommitIsDurable, build_model(2, 3, 0), NO_STRANDED_VALIDATOR),
        (TornTailIsDamage, build_model(2, 1, 0), NO_STRANDED_VALIDATOR),
        (HiddenRollbackIsNoFault, build_model(2, 1, 1), NO_SECOND_SIGNATURE),
        (BoundedValidatorIsNoFault, build_model(2, 1, 1), NO_STRANDED_VALIDATOR),
        (SelfCountAfterRollback, build_model(2, 5, 1), NO_SECOND_SIGNATURE),
        (AnswerAfterDataLoss, build_model(1, 3, 2), NO_SECOND_SIGNATURE),
        (BoundsFromLateReveal, build_model(2, 6, 1), NO_SECOND_SIGNATURE),
    ] {
        assert_violates(weakening, model, property);
    }
}
