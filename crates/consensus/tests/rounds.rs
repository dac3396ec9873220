//! Transcripts of validator 0 among four. The machine verifies no signature, so these are blank.

use std::time::Duration;

use jonquil_consensus::{BlockStatus, FIRST_PLAIN_ROUND, Input, Output, RoundMachine, Step};
use jonquil_types::testing::{build_genesis, build_lock};
use jonquil_types::{
    Ballot, BlockId, Certificate, Decision, Hash, Height, Round, Signature, SignedVote, SigningState,
    ValidatorIndex, Vote,
};

const FIRST: BlockId = BlockId([1; 32]);
const SECOND: BlockId = BlockId([2; 32]);
const RESULT: Hash = Hash([9; 32]);
const NIL_PREVOTE: Ballot = Ballot::Prevote(None);
const NIL_PRECOMMIT: Ballot = Ballot::Precommit(None);

fn build_prevote(block_id: BlockId) -> Ballot {
    Ballot::Prevote(Some(block_id))
}

fn build_precommit(block_id: BlockId) -> Ballot {
    Ballot::Precommit(Some(Decision { block_id, result_hash: RESULT }))
}

fn build_vote(signer: u16, round: u32, ballot: Ballot) -> SignedVote {
    let vote = Vote { height: Height(1), round: Round(round), ballot };
    SignedVote { vote, signer: ValidatorIndex(signer), signature: Signature([0; 64]) }
}

fn build_certificate(round: u32, ballot: Ballot) -> Certificate {
    let signatures = (1..4).map(|signer| (ValidatorIndex(signer), Signature([0; 64]))).collect();
    Certificate { vote: build_vote(0, round, ballot).vote, signatures }
}

fn start_machine(state: &SigningState) -> RoundMachine {
    let validators = build_genesis(0, 4, Duration::ZERO, Hash::default()).validators;
    let mut machine = RoundMachine::new(Height(1), &validators);
    machine.resume_voting(Round(0), state);
    machine.handle_input(Input::Start);
    machine
}

fn add_votes(machine: &mut RoundMachine, signers: &[u16], round: u32, ballot: Ballot) -> Vec<Output> {
    signers
        .iter()
        .flat_map(|signer| machine.handle_input(Input::Vote(build_vote(*signer, round, ballot))))
        .collect()
}

fn propose_block(
    machine: &mut RoundMachine,
    round: u32,
    block_id: BlockId,
    valid_round: Option<u32>,
) -> Vec<Output> {
    let status = BlockStatus::Valid { fresh_round: Some(Round(round)), result_hash: Some(RESULT) };
    machine.handle_input(Input::Block(block_id, status));
    machine.handle_input(Input::Proposal {
        round: Round(round),
        block_id,
        valid_round: valid_round.map(Round),
    })
}

fn collect_ballots(outputs: Vec<Output>) -> Vec<Ballot> {
    let get_ballot =
        |output| if let Output::CastVote { vote, .. } = output { Some(vote.ballot) } else { None };
    outputs.into_iter().filter_map(get_ballot).collect()
}

fn lock_first_block() -> RoundMachine {
    let mut machine = start_machine(&SigningState::default());
    assert_eq!(collect_ballots(propose_block(&mut machine, 0, FIRST, None)), [build_prevote(FIRST)]);
    let outputs = add_votes(&mut machine, &[0, 1, 2], 0, build_prevote(FIRST));
    assert_eq!(collect_ballots(outputs), [build_precommit(FIRST)]);
    machine
}

#[test]
fn decides_only_on_a_quorum_with_one_result() {
    let mut machine = lock_first_block();
    let other_result = Ballot::Precommit(Some(Decision { block_id: FIRST, result_hash: Hash::default() }));
    add_votes(&mut machine, &[0, 1], 0, build_precommit(FIRST));
    add_votes(&mut machine, &[2], 0, other_result);
    assert_eq!(machine.get_commit_certificate(), None);
    add_votes(&mut machine, &[3], 0, build_precommit(FIRST));
    let signers: Vec<_> = machine.get_commit_certificate().unwrap().iter_signers().map(|it| it.0).collect();
    assert_eq!(signers, [0, 1, 3]);
}

#[test]
fn lock_yields_only_to_a_later_prevote_quorum() {
    let mut machine = lock_first_block();
    add_votes(&mut machine, &[1, 2], 1, NIL_PREVOTE);
    assert_eq!(collect_ballots(propose_block(&mut machine, 1, SECOND, None)), [NIL_PREVOTE]);
    add_votes(&mut machine, &[1, 2], 3, NIL_PREVOTE);
    assert_eq!(collect_ballots(propose_block(&mut machine, 3, SECOND, Some(2))), []);
    let outputs = machine.handle_input(Input::Certificate(build_certificate(2, build_prevote(SECOND))));
    assert_eq!(collect_ballots(outputs), [build_prevote(SECOND)]);
}

#[test]
fn later_prevote_quorum_for_another_block_releases_the_lock() {
    let new_block = BlockId([3; 32]);
    let cases = [(Some(SECOND), build_prevote(new_block)), (Some(FIRST), NIL_PREVOTE), (None, NIL_PREVOTE)];
    for (quorum_block, expected) in cases {
        let mut machine = lock_first_block();
        add_votes(&mut machine, &[1, 2], 2, NIL_PREVOTE);
        machine.handle_input(Input::Certificate(build_certificate(1, Ballot::Prevote(quorum_block))));
        assert_eq!(collect_ballots(propose_block(&mut machine, 2, new_block, None)), [expected]);
    }
}

#[test]
fn lock_survives_a_restart() {
    let votes = vec![build_vote(0, 2, build_prevote(FIRST)), build_vote(0, 2, build_precommit(FIRST))];
    let locks = vec![build_lock(build_certificate(2, build_prevote(FIRST)))];
    let mut machine = start_machine(&SigningState { votes, locks, ..SigningState::default() });
    assert_eq!((machine.get_round(), machine.get_step()), (Round(2), Step::Precommit));
    add_votes(&mut machine, &[1, 2], 3, NIL_PREVOTE);
    machine.handle_input(Input::Certificate(build_certificate(1, build_prevote(SECOND))));
    assert_eq!(collect_ballots(propose_block(&mut machine, 3, SECOND, Some(1))), [NIL_PREVOTE]);
}

#[test]
fn precommit_waits_for_execution_past_the_prevote_timeout() {
    let mut machine = start_machine(&SigningState::default());
    let build_status = |result_hash| BlockStatus::Valid { fresh_round: Some(Round(0)), result_hash };
    machine.handle_input(Input::Block(FIRST, build_status(None)));
    assert_eq!(
        collect_ballots(add_votes(&mut machine, &[1, 2, 3], 0, build_prevote(FIRST))),
        [build_prevote(FIRST)]
    );
    assert_eq!(collect_ballots(machine.handle_input(Input::Timeout(Step::Prevote, Round(0)))), []);
    let outputs = machine.handle_input(Input::Block(FIRST, build_status(Some(RESULT))));
    assert_eq!(collect_ballots(outputs), [build_precommit(FIRST)]);
}

#[test]
fn invalid_or_untimely_proposal_gets_a_nil_prevote() {
    for status in [BlockStatus::Invalid, BlockStatus::Valid { fresh_round: None, result_hash: None }] {
        let mut machine = start_machine(&SigningState::default());
        machine.handle_input(Input::Proposal { round: Round(0), block_id: FIRST, valid_round: None });
        assert_eq!(collect_ballots(machine.handle_input(Input::Block(FIRST, status))), [NIL_PREVOTE]);
    }
}

#[test]
fn only_nil_prevotes_of_an_early_round_skip_the_precommit_timeout() {
    let plain_round = FIRST_PLAIN_ROUND.0;
    for (round, ballot, expected_round) in
        [(0, NIL_PREVOTE, 1), (0, NIL_PRECOMMIT, 0), (plain_round, NIL_PREVOTE, plain_round)]
    {
        let mut machine = start_machine(&SigningState::default());
        add_votes(&mut machine, &[1, 2, 3], round, ballot);
        assert_eq!(machine.get_round(), Round(expected_round), "{ballot:?} in round {round}");
    }
}

#[test]
fn vote_of_a_later_round_counts_toward_the_timeouts() {
    let mut machine = start_machine(&SigningState::default());
    add_votes(&mut machine, &[0, 1], 0, NIL_PRECOMMIT);
    let outputs = add_votes(&mut machine, &[2], u32::MAX, NIL_PREVOTE);
    assert_eq!(outputs, [Output::ScheduleTimeout(Step::Precommit, Round(0))]);
    assert_eq!(machine.get_round(), Round(0));
}

#[test]
fn equivocation_is_reported_and_counted_once() {
    let mut machine = start_machine(&SigningState::default());
    add_votes(&mut machine, &[1], 0, build_precommit(SECOND));
    let outputs = add_votes(&mut machine, &[1, 2, 3], 0, build_precommit(FIRST));
    assert!(matches!(outputs[0], Output::Equivocation(evidence) if evidence.second.signer.0 == 1));
    assert_eq!(machine.get_commit_certificate(), None);
}
