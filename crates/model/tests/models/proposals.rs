use jonquil_model::proposals::Weakening::*;
use jonquil_model::proposals::{NO_SECOND_PROPOSAL, ProposalModel};
use jonquil_model::{check_model, find_counterexample};

use crate::{assert_found, assert_holds};

#[test]
fn no_round_is_proposed_twice_after_a_restored_or_lost_disk() {
    for (height_window, max_disk_fault_count) in [(1, 2), (2, 1)] {
        assert_holds(check_model(ProposalModel { height_window, max_disk_fault_count, weakening: None }));
    }
}

#[test]
fn low_bound_and_answer_with_one_proposal_allow_a_second_proposal() {
    for weakening in [LowProposalBound, AnswerWithOneProposal] {
        let model = ProposalModel { height_window: 2, max_disk_fault_count: 1, weakening: Some(weakening) };
        assert_found(weakening, find_counterexample(model, NO_SECOND_PROPOSAL));
    }
}
