use jonquil_model::complaints::{ComplaintsModel, NO_SKIPPED_VALIDATOR};
use jonquil_model::{check_model, find_counterexample};

use crate::{assert_found, assert_holds};

/// Builds four regions of 25 validators, in runs of 12 and 13. Two adjacent regions hold the 33 faulty ones.
fn build_model(threshold: u8) -> ComplaintsModel {
    let turns = [12, 13].into_iter().flat_map(|length| (0..4).flat_map(move |region| vec![region; length]));
    ComplaintsModel { turns: turns.collect(), faulty_counts: vec![21, 12, 0, 0], threshold }
}

#[test]
fn threshold_above_the_run_length_skips_no_honest_validator() {
    assert_holds(check_model(build_model(13 + 15)));
}

#[test]
fn threshold_of_a_shuffled_rotation_skips_an_honest_validator() {
    assert_found("threshold 16", find_counterexample(build_model(16), NO_SKIPPED_VALIDATOR));
}

#[test]
fn threshold_above_twice_the_faulty_count_suffices_in_any_order() {
    assert_holds(check_model(ComplaintsModel { turns: vec![0; 16], faulty_counts: vec![5], threshold: 11 }));
}
