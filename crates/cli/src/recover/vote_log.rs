//! Adopts a moved vote log, or rebuilds a lost one from the logs that remain. `journal/lost-vote-logs.md`
//! has the argument for the rebuild.
//!
//! The exporters intersect every quorum. So at each height above their commits no certificate exists above their
//! newest round, and their highest lock is for the block that may have committed. If such a block changes the
//! validators, the exporters must also intersect every quorum of the next set.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jonquil_api::Encoded;
use jonquil_node::{KEY_FILE_NAME, find_vote_log_key, read_key_file};
use jonquil_storage::{BlockLog, DEFAULT_SEGMENT_BYTES, VoteLog, VoteLogContent};
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{
    Ballot, Block, ChainId, ChangeProof, Committee, Height, Lock, ProposalRoundBound, PublicKey, Round,
    SignatureCheck, SigningKey, SigningState, Timestamp, ValidatorChange, ValidatorHistory, Vote,
    encode_value, read_json_file,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::StoppedNode;
use crate::output::print_output;

/// Limits the exports that are left from an earlier stall, if no other exporter has a later block.
const MAX_EXPORT_AGE: Duration = Duration::from_hours(24);
/// An export with a time further ahead would pass for newer than the blocks that followed it.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct VoteExport {
    chain_id: ChainId,
    public_key: PublicKey,
    signing_state: Encoded<SigningState>,
    validator_changes: Encoded<Vec<ChangeProof>>,
    /// The change in the block of the lowest lock. No other locked block can have one.
    locked_change: Option<ValidatorChange>,
    /// The exporter cannot tell whether that block has a change, as after a rebuild that adopted the lock.
    lacks_locked_block: bool,
    exported_at: Timestamp,
    last_block_time: Option<Timestamp>,
}

#[derive(Clone)]
struct VerifiedExport {
    public_key: PublicKey,
    state: SigningState,
    locked_change: Option<ValidatorChange>,
    lacks_locked_block: bool,
}

/// The log of another key counts as missing.
fn open_own_log(home: &Path, node: &StoppedNode) -> Result<(VoteLog, VoteLogContent, SigningKey)> {
    let key = read_key_file(&home.join(KEY_FILE_NAME))?;
    let ((mut log, content), history) =
        (VoteLog::read_log(node.disk.clone())?, node.change_proofs.get_history());
    log.identify_key(&content, &history);
    if let VoteLogContent::Copied(state) | VoteLogContent::Intact(state) = &content
        && let Some(owner) = find_vote_log_key(home, state, &history)
        && owner != key.get_public_key()
    {
        eprintln!("warning: the vote log belongs to the key {owner}, not to {KEY_FILE_NAME}");
        return Ok((log, VoteLogContent::Missing, key));
    }
    Ok((log, content, key))
}

/// Returns the state if it accounts for the newest vote of its key.
fn get_complete_state(content: VoteLogContent) -> Option<SigningState> {
    let VoteLogContent::Intact(state) = content else { return None };
    let has_passed_bound = state.vote_bound == Height(0) || state.committed_height >= state.vote_bound;
    (!state.is_rolled_back && has_passed_bound).then_some(state)
}

/// Returns the block of the lowest lock, and whether it is missing although its height is uncommitted.
fn read_locked_block(log: &BlockLog, state: &SigningState) -> Result<(Option<Arc<Block>>, bool)> {
    let Some(lock) = state.locks.first() else { return Ok((None, false)) };
    let block_id = lock.decision.block_id;
    // The proof of a committed change is missing from a damaged `validators.dat`, so its block is read too.
    if let Some(committed) = log.get_reader().read_block(lock.get_height())? {
        return Ok((Some(committed.block).filter(|block| block.get_id() == block_id), false));
    }
    let block = log.read_undecided_block(block_id)?;
    let is_missing = block.is_none() && log.get_reader().get_last_height() < Some(lock.get_height());
    Ok((block, is_missing))
}

/// Returns `None` without a readable last block, and if its time is ahead of `now`.
fn read_last_block_time(log: &BlockLog, now: Timestamp) -> Option<Timestamp> {
    let blocks = log.get_reader();
    let last_commit = blocks.read_commit(blocks.find_stored_height(Height(u64::MAX))).ok()??;
    Some(last_commit.header.time).filter(|time| *time <= now)
}

pub fn adopt_vote_log(home: &Path, is_json: bool) -> Result<()> {
    let (mut log, content, key) = open_own_log(home, &StoppedNode::open_home(home)?)?;
    let mut state = content.into_signing_state();
    state.iter_mut().for_each(SigningState::adopt_copy);
    let Some(state) = state.filter(|state| !state.is_rolled_back) else {
        bail!(
            "this vote log is missing, damaged or known to be old; start the node to recover from its peers"
        )
    };
    log.append_state(&SigningState { public_key: Some(key.get_public_key()), ..state.clone() })?;
    let height = state.votes.last().map_or(state.committed_height, |signed| signed.vote.height);
    let vote_bound = Some(state.vote_bound).filter(|bound| *bound > state.committed_height);
    let mut text = format!("adopted the vote log, whose last vote is at height {height}");
    if let Some(bound) = vote_bound {
        text +=
            &format!("; because of an earlier rollback, the validator signs nothing up to height {bound}");
    }
    print_output(is_json, &json!({"lastVoteHeight": height, "voteBound": vote_bound}), text)
}

pub fn export_votes(home: &Path) -> Result<()> {
    let node = StoppedNode::open_home(home)?;
    let ((mut log, content, key), history) = (open_own_log(home, &node)?, node.change_proofs.get_history());
    let mut state = get_complete_state(content)
        .context("this vote log was lost or rolled back; rebuild it with `recover vote-log`")?;
    // No signature may leave before it is durable.
    log.persist_file()?;
    state.remove_ended_locks(&history);
    let block_log = BlockLog::open_log(node.disk, DEFAULT_SEGMENT_BYTES)?;
    let (locked_block, lacks_locked_block) = read_locked_block(&block_log, &state)?;
    let exported_at = Timestamp::read_system_clock();
    let export = VoteExport {
        chain_id: node.genesis.compute_chain_id(),
        public_key: key.get_public_key(),
        signing_state: Encoded::from_value(&state),
        validator_changes: Encoded::from_value(
            &history.get_proofs().iter().map(|proof| ChangeProof::clone(proof)).collect(),
        ),
        locked_change: locked_block
            .as_ref()
            .and_then(|block| block.get_metadata().validator_change.as_ref())
            .map(|signed| signed.change.clone()),
        lacks_locked_block,
        exported_at,
        last_block_time: read_last_block_time(&block_log, exported_at),
    };
    print_output(true, &export, "")
}

fn add_validator_changes(export: &VoteExport, history: &mut ValidatorHistory) -> Result<()> {
    ensure!(export.chain_id == history.get_latest().chain_id, "it belongs to the chain {}", export.chain_id);
    let proofs = export.validator_changes.decode_value()?;
    Ok(proofs.iter().try_for_each(|proof| history.add_proof(proof).map(drop))?)
}

/// Verifies every signature that matters, and drops those that an epoch made above its last height, on a branch
/// that lost against the change. `history` must have the changes of all exports.
fn verify_export(export: &VoteExport, history: &ValidatorHistory) -> Result<VerifiedExport> {
    let mut state = export.signing_state.decode_value()?;
    let first_lock = state.locks.first().cloned();
    state.remove_ended_locks(history);
    state.locks.iter().try_for_each(|lock| history.verify_certificate(&lock.certificate))?;
    let is_own = |check: Option<SignatureCheck>| {
        check.is_some_and(|check| check.public_key == export.public_key && check.is_valid())
    };
    state.votes.retain(|signed| {
        !history.iter_ended_committees(signed.vote.height).any(|it| is_own(signed.build_signature_check(it)))
    });
    state.proposals.retain(|signed| {
        !history
            .iter_ended_committees(signed.proposal.height)
            .any(|it| is_own(signed.build_signature_check(it)))
    });
    for signed in &state.votes {
        let check = history.get_committee(signed.vote.height).and_then(|it| signed.build_signature_check(it));
        ensure!(
            is_own(check),
            "the vote at height {} is not signed by {}",
            signed.vote.height,
            export.public_key
        );
    }
    let has_first_lock = state.locks.first() == first_lock.as_ref();
    Ok(VerifiedExport {
        public_key: export.public_key,
        state,
        locked_change: export.locked_change.clone().filter(|_| has_first_lock),
        lacks_locked_block: export.lacks_locked_block && has_first_lock,
    })
}

/// An exporter that has voted again may hold the only lock of a committed block, which its export lacks.
fn check_recency(
    export: &VoteExport,
    last_block_time: Option<Timestamp>,
    own_block_time: Option<Timestamp>,
) -> Result<()> {
    let advice = "stop every validator and export it again, or omit it if that vote log is lost";
    ensure!(
        Some(export.exported_at) >= last_block_time,
        "it predates the last block of another export; {advice}"
    );
    ensure!(Some(export.exported_at) >= own_block_time, "it predates the last block of this home; {advice}");
    let now = Timestamp::read_system_clock();
    let (age, skew) = (now - export.exported_at, export.exported_at - now);
    ensure!(
        skew <= MAX_CLOCK_SKEW,
        "its exportedAt is {} s ahead of the system clock; correct the wrong clock, and export it again",
        skew.as_secs()
    );
    ensure!(age <= MAX_EXPORT_AGE, "it is {} hours old; {advice}", age.as_secs() / 3600);
    Ok(())
}

/// Adds the validator changes of all exports to `history`. No result depends on the order of `paths`.
fn read_exports(
    paths: &[PathBuf],
    own_block_time: Option<Timestamp>,
    history: &mut ValidatorHistory,
) -> Result<Vec<VerifiedExport>> {
    let describe_file = |path: &Path| format!("export {}", path.display());
    let read_file = |path: &PathBuf| read_json_file(path).with_context(|| describe_file(path));
    let exports = paths.iter().map(read_file).collect::<Result<Vec<VoteExport>>>()?;
    let mut exports = Vec::from_iter(exports.iter().zip(paths));
    // Two certificates of one vote can have different signers, and the first is taken.
    exports.sort_by_cached_key(|(export, _)| {
        (export.public_key, export.signing_state.decode_value().ok().map(|state| encode_value(&state)))
    });
    let last_block_time = exports.iter().filter_map(|(export, _)| export.last_block_time).max();
    for (export, path) in &exports {
        check_recency(export, last_block_time, own_block_time).with_context(|| describe_file(path))?;
        add_validator_changes(export, history).with_context(|| describe_file(path))?;
    }
    exports
        .iter()
        .map(|(export, path)| verify_export(export, history).with_context(|| describe_file(path)))
        .collect()
}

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
    let (first_height, votes) = (committed_height + 1, exports.iter().flat_map(|export| &export.state.votes));
    let last_height = votes.clone().map(|signed| signed.vote.height).fold(first_height, Height::max);
    let committee =
        history.get_committee(first_height).context("the validator history has no such height")?;
    for later in history.get_committees().iter().filter(|later| later.epoch >= committee.epoch) {
        check_coverage(exports, later)?;
    }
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

pub fn rebuild_vote_log(home: &Path, export_paths: &[PathBuf], is_json: bool) -> Result<()> {
    let node = StoppedNode::open_home(home)?;
    let (mut log, content, key) = open_own_log(home, &node)?;
    if get_complete_state(content.clone()).is_some() {
        bail!("this vote log is intact, and is left unchanged");
    }
    let mut history = Arc::unwrap_or_clone(node.change_proofs.get_history());
    // The fault that destroyed the vote log may have damaged the block log too.
    let block_log = BlockLog::open_log(node.disk.clone(), DEFAULT_SEGMENT_BYTES).ok();
    let own_block_time = block_log.and_then(|log| read_last_block_time(&log, Timestamp::read_system_clock()));
    let exports = read_exports(export_paths, own_block_time, &mut history)?;
    let is_own = |export: &VerifiedExport| export.public_key == key.get_public_key();
    ensure!(!exports.iter().any(is_own), "an export of this validator predates the loss of its log");
    let (mut state, Vote { height, round, .. }) = derive_state(&exports, &history, &key)?;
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
    use jonquil_types::testing::{
        build_added_validator, build_genesis, certify_empty_block, derive_validator_key, sign_certificate,
    };
    use jonquil_types::{BlockId, Decision, Hash, ValidatorIndex};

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
            }
        });
        let (state, _) = derive_state(&exports, &history, &get_key(4)).unwrap();
        assert_eq!((state.bound_epoch, state.vote_bound), (history.get_epoch(), Height(8)));
    }
}
