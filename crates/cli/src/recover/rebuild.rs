//! Rebuilds a lost vote log from the exports of the logs that remain. `journal/lost-vote-logs.md` has the argument.
//!
//! The exporters intersect every quorum. So at each height above their commits no certificate exists above their
//! newest round, and their highest lock is for the block that may have committed. If such a block changes the
//! validators, the exporters must also intersect every quorum of the next set.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jonquil_storage::{BlockLog, DEFAULT_SEGMENT_BYTES, read_export_nonce};
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{
    Ballot, Committee, Decision, Height, Lock, ProposalRoundBound, Round, SigningKey, SigningState,
    ValidatorHistory, Vote,
};
use serde_json::json;

use super::StoppedNode;
use super::unused_key::check_unused_key;
use super::vote_export::{VerifiedExport, read_exports};
use super::vote_log::open_lost_log;
use crate::output::print_output;

fn check_coverage(exports: &[VerifiedExport], committee: &Committee) -> Result<()> {
    let Committee { epoch, validators, .. } = committee;
    let exporters: BTreeSet<_> =
        exports.iter().filter_map(|it| validators.find_index(it.public_key)).collect();
    let (found, required) = (exporters.len(), validators.get_count() - validators.get_quorum() + 1);
    ensure!(
        found >= required,
        "a safe position needs the exports of {required} validators of epoch {epoch}, found {found}"
    );
    Ok(())
}

/// If the exporters have signed two results for one block, either result may have a certificate.
fn check_equal_results(exports: &[VerifiedExport], committed_height: Height) -> Result<()> {
    let mut first_signers = BTreeMap::new();
    for VerifiedExport { public_key, state, .. } in exports {
        for lock in state.locks.iter().filter(|lock| lock.get_height() > committed_height) {
            let Decision { block_id, result_hash } = lock.decision;
            let (first_key, first_hash) = *first_signers.entry(block_id).or_insert((public_key, result_hash));
            ensure!(
                first_hash == result_hash,
                "the exports have two results for block {block_id}: {first_key} has signed {first_hash}, and \
                 {public_key} has signed {result_hash}; only validators with the right result may export"
            );
        }
    }
    Ok(())
}

/// Takes each lock of `other` above the bound of `state`, unless `state` has one of a later round.
fn adopt_locks(state: &mut SigningState, other: &SigningState) {
    for lock in &other.locks {
        let is_higher = |old: &Lock| old.certificate.vote.round < lock.certificate.vote.round;
        if lock.get_height() > state.vote_bound && state.get_lock(lock.get_height()).is_none_or(is_higher) {
            state.set_lock(lock.clone());
        }
    }
}

/// Returns the highest round of `committee` that an exporter may have signed in, at any height. A height inherits
/// the round of its parent.
fn find_last_round(exports: &[VerifiedExport], committee: &Committee) -> Round {
    let list_positions = |VerifiedExport { state, .. }: &VerifiedExport| {
        let votes = state.votes.iter().map(|signed| (signed.vote.height, signed.vote.round));
        let proposals = state.proposals.iter().map(|signed| (signed.proposal.height, signed.proposal.round));
        let bound = state.proposal_round_bound.filter(|bound| bound.epoch == committee.epoch);
        Vec::from_iter(votes.chain(proposals).chain(bound.map(|bound| (bound.last_height, bound.last_round))))
    };
    let positions = exports.iter().flat_map(list_positions);
    positions
        .filter(|(height, _)| *height >= committee.first_height)
        .map(|(_, round)| round)
        .max()
        .unwrap_or_default()
}

/// Returns the state, and the first vote that it holds.
fn derive_state(
    exports: &[VerifiedExport],
    history: &ValidatorHistory,
    key: &SigningKey,
) -> Result<(SigningState, Vote)> {
    let committed_height =
        exports.iter().map(|export| export.state.committed_height).max().unwrap_or_default();
    let committee =
        history.get_committee(committed_height + 1).context("the validator history has no such height")?;
    for later in history.get_committees().iter().filter(|later| later.epoch >= committee.epoch) {
        check_coverage(exports, later)?;
    }
    build_state(exports, committee, committed_height, key)
}

/// [`derive_state`] above `committed_height`, for `exports` that account for all that `key` may have signed there.
fn build_state(
    exports: &[VerifiedExport],
    committee: &Committee,
    committed_height: Height,
    key: &SigningKey,
) -> Result<(SigningState, Vote)> {
    check_equal_results(exports, committed_height)?;
    let (first_height, votes) = (committed_height + 1, exports.iter().flat_map(|export| &export.state.votes));
    let last_height = votes.clone().map(|signed| signed.vote.height).fold(first_height, Height::max);
    // The signer refuses every position of a height before its newest vote there.
    let build_vote = |height| {
        let rounds =
            votes.clone().filter(|signed| signed.vote.height == height).map(|signed| signed.vote.round);
        Vote { height, round: rounds.max().unwrap_or_default() + 1, ballot: Ballot::Prevote(None) }
    };
    let own_index = committee.validators.find_index(key.get_public_key());
    let sign_vote = |height| Some(build_vote(Height(height)).sign_as(own_index?, key, committee.epoch_id));
    let mut state = SigningState {
        votes: (first_height.0..=last_height.0).filter_map(sign_vote).collect(),
        committed_height,
        vote_bound: committed_height,
        proposal_bound: committed_height,
        proposal_round_bound: Some(ProposalRoundBound {
            last_height: last_height + MAX_HEIGHT_WINDOW,
            epoch: committee.epoch,
            // A validator enters a round only after a quorum, and so an exporter, has voted in the previous one.
            last_round: find_last_round(exports, committee) + 1,
        }),
        public_key: Some(key.get_public_key()),
        // The exports cover this set and all later ones, so the end of the epoch needs no new bounds.
        bound_epoch: committee.epoch,
        ..SigningState::default()
    };
    exports.iter().for_each(|export| adopt_locks(&mut state, &export.state));
    if let Some(lock) = state.get_lock(first_height) {
        let has_block = |export: &VerifiedExport| {
            let index = export.state.locks.iter().position(|own| own.decision == lock.decision);
            index.is_some_and(|index| index > 0 || !export.lacks_locked_block)
        };
        let block_id = lock.decision.block_id;
        ensure!(
            exports.iter().any(has_block),
            "no exporter stores the locked block {block_id}, which may change the validators"
        );
    }
    // A block may have committed without any exporter, and the next set may then have committed others.
    for (lock, change) in
        exports.iter().filter_map(|it| it.state.locks.first().zip(it.locked_change.as_ref()))
    {
        if state.get_lock(lock.get_height()).is_some_and(|adopted| adopted.decision == lock.decision) {
            check_coverage(exports, &change.build_next_committee(committee, lock.get_height())?)?;
        }
    }
    Ok((state, build_vote(first_height)))
}

pub fn rebuild_vote_log(
    home: &Path,
    export_paths: &[PathBuf],
    is_unused_key: bool,
    is_json: bool,
) -> Result<()> {
    let node = StoppedNode::open_home(home)?;
    let (mut log, content, key) = open_lost_log(home, &node)?;
    let nonce = read_export_nonce(&*node.disk)?.context(
        "this home has no open request; run `recover request-votes`, and have the exports made for that request",
    )?;
    let mut history = Arc::unwrap_or_clone(node.change_proofs.get_history());
    let exports = read_exports(export_paths, nonce, &mut history)?;
    let is_own = |export: &VerifiedExport| export.public_key == key.get_public_key();
    ensure!(
        !exports.iter().any(is_own),
        "an export has the key of this validator, so another home holds its vote log"
    );
    let (mut state, Vote { height, round, .. }) = match derive_state(&exports, &history, &key) {
        Err(_) if is_unused_key => {
            let block_height =
                BlockLog::open_log(node.disk.clone(), DEFAULT_SEGMENT_BYTES)?.get_reader().get_last_height();
            check_unused_key(
                key.get_public_key(),
                &content,
                block_height.unwrap_or_default(),
                &exports,
                &history,
            )?;
            build_state(&exports, history.get_latest(), history.get_decided_height(), &key)?
        }
        result => result?,
    };
    let mut own_state = content.into_signing_state().unwrap_or_default();
    own_state.locks.retain(|lock| history.verify_certificate(&lock.certificate).is_ok());
    adopt_locks(&mut state, &own_state);
    // Without the proofs the node admits only the peers of an earlier set, which may all be gone.
    node.change_proofs.insert_proofs(history.get_proofs().iter().map(Arc::as_ref))?;
    log.append_state(&state)?;
    let locked_id = state.get_lock(height).map(|lock| lock.decision.block_id);
    let lock_text = locked_id.map_or("with no lock".into(), |block_id| format!("locked on block {block_id}"));
    let text = format!("the validator resumes at height {height}, round {round}, {lock_text}");
    print_output(is_json, &json!({"height": height, "round": round, "lockedBlockId": locked_id}), text)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_types::testing::{
        build_added_validator, build_genesis, certify_empty_block, derive_validator_key, sign_certificate,
    };
    use jonquil_types::{BlockId, Hash, ValidatorChange, ValidatorIndex};

    use super::*;

    #[test]
    fn rebuilt_log_adopts_the_highest_lock_and_passes_every_round() {
        let genesis = build_genesis(0, 7, Duration::ZERO, Hash::default());
        let (history, chain_id) = (ValidatorHistory::from_genesis(&genesis), genesis.compute_chain_id());
        let get_key = |index| derive_validator_key(0, ValidatorIndex(index));
        let build_export = |index: u16, height, vote_round, lock_round| {
            let ballot = Ballot::Prevote(Some(BlockId([index as u8; 32])));
            let build_vote = |round| Vote { height: Height(height), round: Round(round), ballot };
            let state = SigningState {
                votes: vec![build_vote(vote_round).sign_as(ValidatorIndex(index), &get_key(index), chain_id)],
                committed_height: Height(height) - 1,
                locks: vec![Lock {
                    certificate: sign_certificate(
                        0,
                        chain_id,
                        build_vote(lock_round),
                        (0..5).map(ValidatorIndex),
                    ),
                    decision: Decision { block_id: BlockId([index as u8; 32]), result_hash: Hash::default() },
                    undecided_parent_id: None,
                }],
                ..SigningState::default()
            };
            VerifiedExport {
                public_key: get_key(index).get_public_key(),
                state,
                locked_change: None,
                lacks_locked_block: false,
                block_height: Height(0),
            }
        };
        let exports = [build_export(0, 9, 4, 1), build_export(1, 9, 2, 2), build_export(2, 8, 7, 7)];
        let (state, vote) = derive_state(&exports, &history, &get_key(6)).unwrap();
        assert_eq!((vote.height, vote.round, state.vote_bound), (Height(9), Round(5), Height(8)));
        assert_eq!((&state.locks, state.votes[0].vote), (&exports[1].state.locks, vote));
        for (height, lock_round, expected_round) in [(9, 3, 3), (9, 1, 2), (8, 7, 2)] {
            let mut state = state.clone();
            adopt_locks(&mut state, &build_export(6, height, lock_round, lock_round).state);
            assert_eq!(
                Vec::from_iter(state.locks.iter().map(|lock| lock.certificate.vote.round)),
                [Round(expected_round)]
            );
        }

        let mut split = exports.clone();
        split[0].state.locks[0].decision =
            Decision { result_hash: Hash([1; 32]), ..split[1].state.locks[0].decision };
        let error = derive_state(&split, &history, &get_key(6)).unwrap_err();
        assert!(error.to_string().contains("two results for block"), "{error}");

        let repeated = [exports[0].clone(), exports[1].clone(), exports[1].clone()];
        let error = derive_state(&repeated, &history, &get_key(6)).unwrap_err();
        assert!(error.to_string().contains("exports of 3 validators of epoch 0, found 2"), "{error}");
    }

    #[test]
    fn rebuilt_bounds_belong_to_the_epoch_of_the_exports() {
        let mut history =
            ValidatorHistory::from_genesis(&build_genesis(0, 4, Duration::ZERO, Hash::default()));
        let change = ValidatorChange::new(
            history.get_latest(),
            Vec::new(),
            vec![build_added_validator(0, 4, "a:1".into())],
        );
        history.add_block(&certify_empty_block(0, history.get_latest(), Height(5), Some(change))).unwrap();
        let get_key = |index| derive_validator_key(0, ValidatorIndex(index));
        let exports = [0, 1].map(|index| {
            let vote = Vote { height: Height(9), round: Round(0), ballot: Ballot::Prevote(None) };
            let votes =
                vec![vote.sign_as(ValidatorIndex(index), &get_key(index), history.get_latest().epoch_id)];
            let state = SigningState { committed_height: Height(8), votes, ..SigningState::default() };
            VerifiedExport {
                public_key: get_key(index).get_public_key(),
                state,
                locked_change: None,
                lacks_locked_block: false,
                block_height: Height(0),
            }
        });
        let (state, _) = derive_state(&exports, &history, &get_key(4)).unwrap();
        assert_eq!((state.bound_epoch, state.vote_bound), (history.get_epoch(), Height(8)));
    }
}
