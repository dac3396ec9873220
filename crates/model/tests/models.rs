//! Checks each model exhaustively, and checks that each weakened variant has a counterexample.

use std::fmt::Debug;

use jonquil_model::early_proposals::{self, EarlyProposalsModel};
use jonquil_model::recovery::{self, RecoveryModel};
use jonquil_model::rounds::{self, Execution, RoundsModel};
use jonquil_model::{Failure, check_model};

fn assert_holds<Action: Debug>(model: impl Debug, verdict: Result<usize, Failure<Action>>) {
    match verdict {
        Ok(state_count) => println!("{model:?}: {state_count} states"),
        Err(failure) => panic!("{model:?}: {failure:#?}"),
    }
}

fn assert_violates<Action: Debug>(
    model: impl Debug,
    verdict: Result<usize, Failure<Action>>,
    expected: &str,
) {
    match verdict {
        Err(Failure::Counterexample { property, actions }) if property == expected => {
            println!("{model:?} violates {property:?} in {} steps: {actions:?}", actions.len())
        }
        other => panic!("{model:?}: expected a counterexample to {expected:?}, found {other:?}"),
    }
}

fn build_recovery_model(
    max_vote_height: u8,
    max_proposal_height: u8,
    max_disk_fault_count: u8,
) -> RecoveryModel {
    RecoveryModel { max_vote_height, max_proposal_height, max_disk_fault_count, weakening: None }
}

fn check_rounds(round_count: u8) {
    for execution in [Execution::OneDivergentValidator, Execution::Nondeterministic] {
        let model = RoundsModel { round_count, execution, weakening: None };
        assert_holds(model, check_model(model));
    }
}

#[test]
fn rounds_certify_one_block_and_one_result() {
    check_rounds(4);
}

#[test]
fn weakened_rounds_have_counterexamples() {
    use rounds::Weakening::*;
    for (weakening, execution, property) in [
        (NoLock, Execution::OneDivergentValidator, rounds::ONE_BLOCK),
        (StaleCertificateUnlocks, Execution::OneDivergentValidator, rounds::ONE_BLOCK),
        (HiddenRollback, Execution::Nondeterministic, rounds::ONE_BLOCK),
        (TallyIgnoresResult, Execution::OneDivergentValidator, rounds::ONE_RESULT),
        (LockOmitsResult, Execution::Nondeterministic, rounds::ONE_RESULT),
    ] {
        let model = RoundsModel { round_count: 3, execution, weakening: Some(weakening) };
        assert_violates(model, check_model(model), property);
    }
}

#[test]
fn early_proposals_extend_only_the_decided_parent() {
    for (is_proposer_faulty, max_restart_count) in [(false, 3), (true, 0)] {
        let model = EarlyProposalsModel { is_proposer_faulty, max_restart_count, weakening: None };
        assert_holds(model, check_model(model));
    }
}

#[test]
fn weakened_early_proposals_have_counterexamples() {
    use early_proposals::Weakening::*;
    for (weakening, property) in [
        (NoParentInIdentity, early_proposals::ROUND_SUCCEEDS),
        (PrevoteBeforeParentCommits, early_proposals::PREVOTES_EXTEND_CHAIN),
        (ProposalsAreNotLogged, early_proposals::ONE_PROPOSAL_PER_PARENT),
    ] {
        let model = EarlyProposalsModel {
            is_proposer_faulty: false,
            max_restart_count: 1,
            weakening: Some(weakening),
        };
        assert_violates(model, check_model(model), property);
    }
}

#[test]
fn recovery_bounds_cover_forgotten_votes() {
    let model = build_recovery_model(4, 0, 2);
    assert_holds(model, check_model(model));
}

#[test]
fn recovery_bounds_cover_forgotten_proposals() {
    let model = build_recovery_model(3, 4, 1);
    assert_holds(model, check_model(model));
}

#[test]
#[ignore = "takes minutes"]
fn rounds_hold_with_larger_limits() {
    check_rounds(8);
}

#[test]
#[ignore = "takes minutes"]
fn recovery_holds_with_more_disk_faults() {
    let model = build_recovery_model(4, 0, 3);
    assert_holds(model, check_model(model));
}

#[test]
#[ignore = "takes minutes"]
fn recovery_holds_with_proposals_and_two_disk_faults() {
    let model = build_recovery_model(3, 4, 2);
    assert_holds(model, check_model(model));
}

#[test]
#[ignore = "takes minutes"]
fn recovery_holds_with_more_heights() {
    let model = build_recovery_model(6, 0, 2);
    assert_holds(model, check_model(model));
}

#[test]
fn weakened_recovery_has_counterexamples() {
    use recovery::Weakening::*;
    use recovery::{NO_SECOND_SIGNATURE, NO_STRANDED_VALIDATOR};
    for (weakening, model, property) in [
        (LowVoteBound, build_recovery_model(2, 0, 1), NO_SECOND_SIGNATURE),
        (LowProposalBound, build_recovery_model(1, 3, 1), NO_SECOND_SIGNATURE),
        (VoteBeforeCommitIsDurable, build_recovery_model(2, 0, 0), NO_STRANDED_VALIDATOR),
        (TornTailIsDamage, build_recovery_model(1, 0, 0), NO_STRANDED_VALIDATOR),
        (HiddenRollbackIsNoFault, build_recovery_model(1, 0, 1), NO_SECOND_SIGNATURE),
        (BoundedValidatorIsNoFault, build_recovery_model(1, 0, 1), NO_STRANDED_VALIDATOR),
        (SelfCountAfterRollback, build_recovery_model(3, 0, 1), NO_SECOND_SIGNATURE),
        (AnswerAfterDataLoss, build_recovery_model(3, 0, 2), NO_SECOND_SIGNATURE),
        (BoundsFromLateReveal, build_recovery_model(4, 0, 1), NO_SECOND_SIGNATURE),
    ] {
        let model = RecoveryModel { weakening: Some(weakening), ..model };
        assert_violates(model, check_model(model), property);
    }
}
