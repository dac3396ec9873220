use jonquil_model::rounds::Weakening::*;
use jonquil_model::rounds::{Execution, ONE_BLOCK, ONE_RESULT, RoundsModel};
use jonquil_model::{check_model, find_counterexample};

use crate::{assert_found, assert_holds};

fn check_rounds(round_count: u8) {
    for execution in [Execution::OneDivergentValidator, Execution::Nondeterministic] {
        assert_holds(check_model(RoundsModel { round_count, execution, weakening: None }));
    }
}

#[test]
fn rounds_certify_one_block_and_one_result() {
    check_rounds(4);
}

#[test]
#[ignore = "takes minutes"]
fn rounds_hold_with_larger_limits() {
    check_rounds(8);
}

#[test]
fn weakened_rounds_have_counterexamples() {
    for (weakening, execution, property) in [
        (NoLock, Execution::OneDivergentValidator, ONE_BLOCK),
        (StaleCertificateUnlocks, Execution::OneDivergentValidator, ONE_BLOCK),
        (HiddenRollback, Execution::Nondeterministic, ONE_BLOCK),
        (TallyIgnoresResult, Execution::OneDivergentValidator, ONE_RESULT),
        (LockOmitsResult, Execution::Nondeterministic, ONE_RESULT),
        (SplitResultUnlocks, Execution::Nondeterministic, ONE_RESULT),
    ] {
        let model = RoundsModel { round_count: 3, execution, weakening: Some(weakening) };
        assert_found(weakening, find_counterexample(model, property));
    }
}
