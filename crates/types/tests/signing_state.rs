//! What a commit removes from the signing state.

use jonquil_types::testing::build_lock;
use jonquil_types::*;

fn build_id(number: u8) -> BlockId {
    BlockId([number; 32])
}

fn build_vote(height: u64, block: u8) -> Vote {
    Vote { height: Height(height), round: Round(0), ballot: Ballot::Prevote(Some(build_id(block))) }
}

/// Returns a state with a vote, a proposal and a lock for each height, block and undecided parent of `locks`.
fn build_state(locks: &[(u64, u8, Option<u8>)]) -> SigningState {
    let (mut state, signer, signature) = (SigningState::default(), ValidatorIndex(0), Signature([0; 64]));
    for &(height, block, parent) in locks {
        let (vote, undecided_parent_id) = (build_vote(height, block), parent.map(build_id));
        replace_vote(&mut state.votes, SignedVote { vote, signer, signature });
        let proposal = Proposal {
            height: vote.height,
            round: vote.round,
            parent_id: undecided_parent_id.unwrap_or_default(),
            block_id: build_id(block),
            valid_round: None,
            announcement: Default::default(),
        };
        state.proposals.push(SignedProposal { proposal, signer, signature });
        state.set_lock(Lock {
            undecided_parent_id,
            ..build_lock(Certificate { vote, signatures: Vec::new() })
        });
    }
    state
}

#[test]
fn commit_of_the_locked_block_forgets_only_its_height() {
    let locks = [(1, 10, None), (2, 20, Some(10)), (3, 30, Some(20))];
    let mut state = build_state(&locks);
    state.record_commit(Height(1), build_id(10));
    assert_eq!(state, SigningState { committed_height: Height(1), ..build_state(&locks[1..]) });
}

#[test]
fn commit_of_another_block_ends_the_descendant_locks_and_keeps_their_votes() {
    let locks = [(1, 10, None), (2, 20, Some(10)), (3, 30, Some(20))];
    let mut state = build_state(&locks);
    state.record_commit(Height(1), build_id(11));
    assert_eq!(
        state,
        SigningState { committed_height: Height(1), locks: Vec::new(), ..build_state(&locks[1..]) }
    );
}

#[test]
fn lock_with_an_unknown_ancestor_ends_only_when_its_parent_loses() {
    for (parent, is_locked) in [(21, true), (22, false)] {
        let mut state = build_state(&[(2, 20, Some(10)), (3, 31, Some(21))]);
        state.record_commit(Height(1), build_id(11));
        assert_eq!(Vec::from_iter(state.locks.iter().map(Lock::get_height)), [Height(3)]);
        state.record_commit(Height(2), build_id(parent));
        assert_eq!(state.get_lock(Height(3)).is_some(), is_locked);
    }
}

#[test]
fn commit_from_an_older_block_log_changes_nothing() {
    let expected = SigningState { committed_height: Height(5), ..build_state(&[(6, 60, None)]) };
    let mut state = expected.clone();
    state.record_commit(Height(2), build_id(20));
    assert_eq!(state, expected);
}

#[test]
fn round_bound_covers_only_round_0_of_a_later_epoch() {
    let bound = ProposalRoundBound { last_height: Height(20), epoch: Epoch(1), last_round: Round(900) };
    for (epoch, height, round, expected) in
        [(1, 20, 900, true), (1, 20, 901, false), (1, 21, 0, false), (2, 20, 0, true), (2, 20, 1, false)]
    {
        assert_eq!(bound.covers_position(Epoch(epoch), Height(height), Round(round)), expected);
    }
}
