use jonquil_model::proposals::Weakening::*;
use jonquil_model::proposals::{NO_SECOND_PROPOSAL, ProposalModel};
use jonquil_model::{check_model, find_counterexample};

use crate::{assert_found, assert_holds};

#[test]
fn no_round_is_proposed_twice_after_a_restored_or_lost_disk() {
    assert_holds(check_model(ProposalModel { height_window: 2, max_disk_fault_count: 1, weakening: None }));
}

#[test]
#[ignore = "takes a minute"]
fn no_round_is_proposed_twice_after_two_disk_faults() {
    assert_holds(check_model(ProposalModel { height_window: 1, max_disk_fault_count: 2, weakening: None }));
}

#[test]
fn low_bound_and_answer_with_one_proposal_allow_a_second_proposal() {
    for weakening in [LowProposalBound, AnswerWithOneProposal] {
        let model = ProposalModel { height_window: 2, max_disk_fault_count: 1, weakening: Some(weakening) };
        assert_found(weakening, find_counterexample(model, NO_SECOND_PROPOSAL));
    }
}
