//! The signing guard and the start-up handshake, through the public interface of the engine.

mod node;
mod participation;
mod pending_change;
mod read_probes;
mod rules_versions;
mod stalls;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jonquil_engine::{ChallengeAnswer, Event, Message, VoteRequest};
use jonquil_types::testing::derive_validator_key;
use jonquil_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::node::{Disk, HEIGHT_WINDOW, Node, OWN_INDEX, PEERS};

/// Longer than the timeouts of the first rounds, and than the delay before a node counts itself.
const LONG_DELAY: Duration = Duration::from_secs(3);
/// The heights above the certified one that a validator skips after a rollback.
const BOUND: u64 = 2 * HEIGHT_WINDOW;

fn build_prevote(height: u64, round: u32, block_id: Option<BlockId>) -> Vote {
    Vote { height: Height(height), round: Round(round), ballot: Ballot::Prevote(block_id) }
}

fn sign_own_vote(node: &Node, vote: Vote) -> SignedVote {
    vote.sign_as(OWN_INDEX, &derive_validator_key(0, OWN_INDEX), node.get_chain_id())
}

fn finish_handshake(node: &mut Node, certified_height: u64) {
    node.deliver_answers(&PEERS, node.build_answer(certified_height));
}

fn is_recovering(node: &Node) -> bool {
    node.engine.get_phase() == NodePhase::Recovering
}

fn get_bounds(node: &Node) -> Option<(u64, u64)> {
    node.disk.signing_state.as_ref().map(|state| (state.vote_bound.0, state.proposal_bound.0))
}

/// Lets the node vote at each height up to `last_height`, and returns the heights at which it did.
fn list_vote_heights(node: &mut Node, last_height: u64) -> Vec<u64> {
    node.sent_votes.clear();
    for committed_height in node.engine.get_status().height.0..last_height {
        node.sync_chain(committed_height);
        node.advance_time(LONG_DELAY);
    }
    node.sent_votes.iter().map(|vote| vote.height.0).collect::<BTreeSet<_>>().into_iter().collect()
}

fn apply_random_step(node: &mut Node, random: &mut ChaCha8Rng) {
    let status = node.engine.get_status();
    let (height, round) = (status.height + 1, status.round + random.random_range(0..2));
    let own_block_id = node.sent_proposals.iter().rfind(|it| it.height == height).map(|it| it.block_id);
    for kind in [VoteKind::Prevote, VoteKind::Precommit] {
        // The answers pass the assertions of `record_message` too.
        let request = VoteRequest { height, round: status.round, kind, signer_bits: vec![1 << OWN_INDEX.0] };
        node.deliver_message(PEERS[kind as usize], Message::VoteRequest(request));
    }
    match random.random_range(0..16) {
        0..3 => {
            node.restart_process();
            finish_handshake(node, 0);
        }
        3..5 => node.is_vote_log_paused = random.random_bool(0.3),
        5..7 => node.is_block_log_paused = random.random_bool(0.3),
        7..11 => {
            let block_id = own_block_id.filter(|_| random.random_bool(0.7));
            node.deliver_certificate(Vote { height, round, ballot: Ballot::Prevote(block_id) });
        }
        11 if !node.is_block_log_paused || status.height.0 < 3 => node.sync_chain(height.0),
        _ => node.advance_time(Duration::from_millis(random.random_range(50..500))),
    }
}

#[test]
fn power_losses_never_cause_two_signatures_for_one_position() {
    let (mut vote_count, mut proposal_count, mut lock_count) = (0, 0, 0);
    for seed in 0..100 {
        let (mut node, mut random) =
            (Node::start_validator(Disk::for_new_key()), ChaCha8Rng::seed_from_u64(seed));
        finish_handshake(&mut node, 0);
        (0..80).for_each(|_| apply_random_step(&mut node, &mut random));
        let mut votes = BTreeMap::new();
        for vote in &node.sent_votes {
            assert_eq!(*votes.entry(vote.get_position()).or_insert(vote), vote, "seed {seed}");
        }
        let identities: BTreeSet<_> =
            node.sent_proposals.iter().map(|it| (it.height, it.round, it.parent_id)).collect();
        assert_eq!(identities.len(), node.sent_proposals.len(), "seed {seed}");
        vote_count += votes.len();
        proposal_count += identities.len();
        lock_count += votes.values().filter(|vote| matches!(vote.ballot, Ballot::Precommit(Some(_)))).count();
    }
    assert!(
        vote_count > 1000 && proposal_count > 100 && lock_count > 50,
        "{vote_count}, {proposal_count}, {lock_count}"
    );
}

#[test]
fn a_vote_waits_for_the_previous_commit_and_for_the_vote_log() {
    let mut node = Node::start_validator(Disk::for_new_key());
    finish_handshake(&mut node, 0);
    (node.is_block_log_paused, node.is_vote_log_paused) = (true, false);
    node.sync_chain(1);
    assert_eq!(list_vote_heights(&mut node, 2), [0; 0]);
    (node.is_block_log_paused, node.is_vote_log_paused) = (false, true);
    assert_eq!(list_vote_heights(&mut node, 2), [0; 0]);
    node.is_vote_log_paused = false;
    assert_eq!(list_vote_heights(&mut node, 2), [2]);
}

/// Peers reject a batch with the votes of more than one window of heights.
#[test]
fn votes_whose_heights_commit_during_the_fsync_are_not_retransmitted() {
    let mut node = Node::start_validator(Disk::for_new_key());
    finish_handshake(&mut node, 0);
    node.is_vote_log_paused = true;
    assert_eq!(list_vote_heights(&mut node, 3), [0; 0]);
    node.is_vote_log_paused = false;
    assert_eq!(list_vote_heights(&mut node, 3), [1, 2, 3]);
    node.sent_votes.clear();
    node.handle_event(Event::PeerConnected(PEERS[0]));
    assert_eq!(BTreeSet::from_iter(node.sent_votes.iter().map(|vote| vote.height.0)), [3].into());
}

#[test]
fn an_intact_log_counts_itself_after_a_delay() {
    let mut node = Node::start_validator(Disk::for_new_key());
    node.deliver_answers(&PEERS[..1], node.build_answer(0));
    assert_eq!(list_vote_heights(&mut node, 1), [0; 0]);
    node.restart_process();
    node.deliver_answers(&PEERS[..2], node.build_answer(0));
    assert!(is_recovering(&node));
    assert_eq!(list_vote_heights(&mut node, 1), [1]);
}

#[test]
fn a_missing_log_needs_fresh_answers_from_a_quorum_of_others() {
    let mut node = Node::start_validator(Disk::default());
    let stale_answer = node.build_answer(0);
    node.restart_process();
    node.deliver_answers(&PEERS, stale_answer);
    node.deliver_answers(&[PEERS[0], PEERS[1], PEERS[1]], node.build_answer(0));
    node.advance_time(LONG_DELAY);
    assert_eq!((is_recovering(&node), get_bounds(&node)), (true, None));
    node.deliver_answers(&PEERS[2..], node.build_answer(0));
    assert_eq!((is_recovering(&node), get_bounds(&node)), (false, Some((BOUND, BOUND))));
}

#[test]
fn nothing_is_signed_up_to_the_bounds_even_after_another_restart() {
    for (certified_height, vote_heights, proposal_heights) in
        [(12 - BOUND, vec![13, 14], vec![13]), (13 - BOUND, vec![14], vec![])]
    {
        let mut node = Node::start_validator(Disk::default());
        finish_handshake(&mut node, certified_height);
        node.restart_process();
        finish_handshake(&mut node, certified_height);
        assert_eq!(list_vote_heights(&mut node, 14), vote_heights);
        assert_eq!(node.sent_proposals.iter().map(|it| it.height.0).collect::<Vec<u64>>(), proposal_heights);
    }
}

#[test]
fn a_revealed_vote_or_proposal_sets_the_bounds() {
    let mut earlier = Node::start_validator(Disk::for_new_key());
    finish_handshake(&mut earlier, 0);
    earlier.advance_time(LONG_DELAY);
    let state = earlier.disk.signing_state.clone().unwrap();
    for (votes, proposals) in [(&state.votes[..1], &[][..]), (&[], &state.proposals[..1])] {
        for (disk, expected_bounds) in [(Disk::for_new_key(), (BOUND, BOUND)), (earlier.disk.clone(), (0, 0))]
        {
            let mut node = Node::start_validator(disk);
            node.deliver_answers(
                &PEERS,
                ChallengeAnswer {
                    votes: votes.to_vec(),
                    proposals: proposals.to_vec(),
                    ..node.build_answer(0)
                },
            );
            assert_eq!(get_bounds(&node), Some(expected_bounds));
        }
    }
}

#[test]
fn a_rollback_that_is_revealed_in_the_handshake_survives_a_restart() {
    let mut node = Node::start_validator(Disk::for_new_key());
    let votes = vec![sign_own_vote(&node, build_prevote(1, 0, None))];
    node.deliver_answers(&PEERS[..1], ChallengeAnswer { votes, ..node.build_answer(0) });
    node.restart_process();
    finish_handshake(&mut node, 0);
    assert_eq!(list_vote_heights(&mut node, BOUND + 1), [BOUND + 1]);
}

/// Otherwise an operator could still adopt a copy that a peer has shown to be old.
#[test]
fn a_revealed_rollback_is_logged_although_the_start_assumed_one() {
    let mut node = Node::start_validator(Disk::default());
    let votes = vec![sign_own_vote(&node, build_prevote(1, 0, None))];
    node.deliver_answers(&PEERS[..1], ChallengeAnswer { votes, ..node.build_answer(0) });
    assert!(node.disk.signing_state.is_some_and(|state| state.is_rolled_back));
}

#[test]
fn the_log_of_another_key_is_lost() {
    let mut disk = Disk::default();
    let public_key = Some(derive_validator_key(0, PEERS[0]).get_public_key());
    disk.signing_state = Some(SigningState { public_key, ..SigningState::default() });
    let mut node = Node::start_validator(disk);
    node.deliver_answers(&PEERS[..2], node.build_answer(0));
    assert_eq!(list_vote_heights(&mut node, 1), [0; 0]);
    node.deliver_answers(&PEERS[2..], node.build_answer(0));
    assert_eq!(list_vote_heights(&mut node, BOUND + 1), [BOUND + 1]);
    let own_key = derive_validator_key(0, OWN_INDEX).get_public_key();
    assert_eq!(node.disk.signing_state.unwrap().public_key, Some(own_key));
}

#[test]
fn an_adoption_lifts_only_the_bounds_that_a_copy_alone_caused() {
    for (earlier_bound, is_revealed, expected_height) in [(0, false, 1), (3, false, 4), (0, true, BOUND + 1)]
    {
        let (mut disk, bound) = (Disk::default(), Height(earlier_bound));
        let state = SigningState { vote_bound: bound, proposal_bound: bound, ..SigningState::default() };
        disk.signing_state.insert(state).record_copy();
        let mut node = Node::start_validator(disk);
        let votes = Vec::from_iter(is_revealed.then(|| sign_own_vote(&node, build_prevote(1, 0, None))));
        node.deliver_answers(&PEERS, ChallengeAnswer { votes, ..node.build_answer(0) });
        assert_eq!(get_bounds(&node), Some((BOUND, BOUND)));
        node.disk.signing_state.as_mut().unwrap().adopt_copy();
        node.restart_process();
        finish_handshake(&mut node, 0);
        assert_eq!(list_vote_heights(&mut node, expected_height), [expected_height]);
    }
}

/// Otherwise a restored backup that is then moved looks like a single copy, which an operator may adopt.
#[test]
fn a_start_on_a_copy_logs_that_before_any_answer() {
    let mut node = Node::start_validator(Disk::for_new_key());
    node.disk.signing_state.as_mut().unwrap().record_copy();
    node.restart_process();
    // Only a write by the engine adds the key.
    let state = node.disk.signing_state.unwrap();
    assert!(state.public_key.is_some() && state.is_rolled_back && state.bounds_before_copy.is_some());
}

/// The validator is the proposer of rounds 0 and 4 of height 1.
#[test]
fn a_rebuilt_log_proposes_only_above_its_round_bound() {
    for (last_height, last_round, expected_rounds) in [(1, 3, vec![4]), (1, 4, vec![]), (0, 4, vec![0, 4])] {
        let bound = ProposalRoundBound {
            last_height: Height(last_height),
            epoch: Epoch(0),
            last_round: Round(last_round),
        };
        let mut disk = Disk::default();
        disk.signing_state =
            Some(SigningState { proposal_round_bound: Some(bound), ..SigningState::default() });
        let mut node = Node::start_validator(disk);
        finish_handshake(&mut node, 0);
        node.advance_time(LONG_DELAY);
        for round in 1..=4 {
            node.deliver_certificate(build_prevote(1, round, None));
            node.advance_time(LONG_DELAY);
        }
        assert_eq!(Vec::from_iter(node.sent_proposals.iter().map(|it| it.round.0)), expected_rounds);
    }
}

/// The model's counterexample to `BoundsFromLateReveal`: the forgotten votes reach two windows above height 2.
#[test]
fn an_unrecorded_own_vote_stops_signing_until_a_quorum_of_others_has_answered() {
    let mut node = Node::start_validator(Disk::for_new_key());
    node.deliver_answers(&PEERS[..2], node.build_answer(0));
    assert_eq!(list_vote_heights(&mut node, 1), [1]);
    node.deliver_message(PEERS[0], Message::Votes(vec![sign_own_vote(&node, build_prevote(1, 1, None))]));
    assert_eq!(node.engine.get_status().counters["rollbacks_detected"], 1);
    node.sync_chain(1);
    assert_eq!(list_vote_heights(&mut node, 2), [0; 0]);

    node.restart_process();
    node.deliver_answers(&PEERS[..2], node.build_answer(0));
    node.advance_time(LONG_DELAY);
    assert!(is_recovering(&node));
    node.deliver_answers(&PEERS[2..], node.build_answer(2));
    assert_eq!(list_vote_heights(&mut node, BOUND + 3), [BOUND + 3]);
}

#[test]
fn replayed_own_votes_and_those_below_the_bound_do_not_stop_signing() {
    let mut node = Node::start_validator(Disk::default());
    finish_handshake(&mut node, 0);
    assert_eq!(list_vote_heights(&mut node, BOUND + 2), [BOUND + 1, BOUND + 2]);
    for vote in [node.sent_votes.clone(), vec![build_prevote(BOUND, 7, None)]].concat() {
        node.deliver_message(PEERS[0], Message::Votes(vec![sign_own_vote(&node, vote)]));
    }
    node.sync_chain(BOUND + 2);
    assert_eq!(list_vote_heights(&mut node, BOUND + 3), [BOUND + 3]);
}

/// The model's counterexample to `AnswerAfterDataLoss`.
#[test]
fn a_node_that_lost_data_answers_no_challenge_until_it_has_caught_up() {
    let mut node = Node::start_validator(Disk::default());
    assert!(!node.request_answer());
    finish_handshake(&mut node, 1);
    assert!(!node.request_answer());
    node.sync_chain(HEIGHT_WINDOW);
    assert!(!node.request_answer());
    node.sync_chain(HEIGHT_WINDOW + 1);
    assert!(node.request_answer());

    assert_eq!(list_vote_heights(&mut node, BOUND + 2), [BOUND + 2]);
    node.restart_process();
    assert!(node.request_answer(), "a node with an intact disk answers during its own handshake");
    node.disk.blocks.truncate(HEIGHT_WINDOW as usize + 1);
    node.restart_process();
    assert!(!node.request_answer());
    finish_handshake(&mut node, HEIGHT_WINDOW + 2);
    assert!(node.request_answer());
}

/// The model's counterexample to `LockOmitsResult`.
#[test]
fn the_locked_block_is_never_precommitted_with_another_result() {
    for (state_root, expected_rounds) in [(Hash::default(), vec![0, 2]), (Hash([1; 32]), vec![0])] {
        let mut node = Node::start_validator(Disk::for_new_key());
        finish_handshake(&mut node, 0);
        node.advance_time(LONG_DELAY);
        let block_id = Some(node.sent_proposals[0].block_id);
        node.deliver_certificate(build_prevote(1, 0, block_id));
        node.deliver_certificate(build_prevote(1, 1, None));

        node.result.state_root = state_root;
        node.restart_process();
        finish_handshake(&mut node, 0);
        node.deliver_certificate(build_prevote(1, 2, block_id));
        let precommits =
            node.sent_votes.iter().filter(|vote| matches!(vote.ballot, Ballot::Precommit(Some(_))));
        assert_eq!(
            Vec::from_iter(precommits.map(|vote| vote.round.0).collect::<BTreeSet<_>>()),
            expected_rounds
        );
    }
}

#[test]
fn an_answer_after_a_restart_has_the_stored_votes_of_the_challenger() {
    let mut node = Node::start_validator(Disk::for_new_key());
    node.deliver_answers(&PEERS, node.build_answer(0));
    node.sync_chain(3);
    node.restart_process();
    assert!(node.request_answer());
    let votes = node.sent_answers[0].votes.iter().map(|signed| (signed.signer, signed.vote.height.0));
    assert_eq!(Vec::from_iter(votes), [1, 2, 3].map(|height| (PEERS[0], height)));
}

#[test]
fn a_proposal_at_a_later_height_does_not_hide_an_earlier_one_in_the_answer() {
    let mut node = Node::start_validator(Disk::for_new_key());
    let sign_proposal = |(height, round)| {
        let (parent_id, block_id, announcement) = Default::default();
        let proposal = Proposal {
            height: Height(height),
            round: Round(round),
            parent_id,
            block_id,
            valid_round: None,
            announcement,
        };
        proposal.sign_as(PEERS[0], &derive_validator_key(0, PEERS[0]), node.get_chain_id())
    };
    let proposals = [(1, 0), (2, 0), (HEIGHT_WINDOW + 1, 0), (2, 1)].map(sign_proposal);
    node.deliver_answers(
        &PEERS[1..2],
        ChallengeAnswer { proposals: proposals.into(), ..node.build_answer(0) },
    );
    assert!(node.request_answer());
    assert_eq!(node.sent_answers[0].proposals, proposals[2..]);
}
