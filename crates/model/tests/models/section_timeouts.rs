use jonquil_model::section_timeouts::Weakening::{self, *};
use jonquil_model::section_timeouts::{
    NO_FALSE_PROOF, NO_STALE_BLOCK, NO_UNEXPLAINED_FAILURE, SectionTimeoutsModel,
};
use jonquil_model::{check_model, find_counterexample};

use crate::{assert_found, assert_holds};

fn assert_violates(weakening: Weakening, is_tip_recent: bool, property: &'static str) {
    let model = SectionTimeoutsModel { is_tip_recent, weakening: Some(weakening) };
    assert_found(weakening, find_counterexample(model, property));
}

#[test]
fn rules_hold_before_and_after_a_stall() {
    for is_tip_recent in [true, false] {
        assert_holds(check_model(SectionTimeoutsModel { is_tip_recent, weakening: None }));
    }
}

#[test]
fn bound_on_the_time_of_the_section_alone_fails_a_round_without_a_proof() {
    assert_violates(BoundIgnoresTipTime, true, NO_UNEXPLAINED_FAILURE);
}

#[test]
fn time_without_a_lower_bound_backdates_a_block_after_a_stall() {
    assert_violates(TimeHasNoLowerBound, false, NO_STALE_BLOCK);
}

#[test]
fn rejected_section_without_a_timeout_fails_a_round_without_a_proof() {
    assert_violates(RejectedSectionGetsNoTimeout, true, NO_UNEXPLAINED_FAILURE);
}

#[test]
fn binding_timeout_fails_a_round_without_a_proof() {
    assert_violates(TimeoutBinds, true, NO_UNEXPLAINED_FAILURE);
}

#[test]
fn timeout_after_a_prevote_gives_a_proof_against_a_punctual_proposer() {
    assert_violates(PrevoterJoinsTimeouts, true, NO_FALSE_PROOF);
}
