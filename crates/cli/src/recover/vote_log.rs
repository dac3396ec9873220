//! Opens the vote log of a stopped validator, and adopts a moved one.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use jonquil_node::{DATA_DIRECTORY_NAME, KEY_FILE_NAME, find_vote_log_key, read_key_file};
use jonquil_storage::{FileSystemDisk, VoteLog, VoteLogContent};
use jonquil_types::{Height, PublicKey, SigningKey, SigningState};
use serde_json::json;

use super::StoppedNode;
use crate::output::print_output;

const MAX_READ_COUNT: usize = 200;

/// The log of another key counts as missing.
pub fn open_own_log(home: &Path, node: &StoppedNode) -> Result<(VoteLog, VoteLogContent, SigningKey)> {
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
pub fn get_complete_state(content: VoteLogContent) -> Option<SigningState> {
    let VoteLogContent::Intact(state) = content else { return None };
    let has_passed_bound = state.vote_bound == Height(0) || state.committed_height >= state.vote_bound;
    (!state.is_rolled_back && has_passed_bound).then_some(state)
}

/// Whether `home` has a vote log of `public_key` that needs no recovery. It changes no file, so the node may run.
pub fn has_complete_log(home: &Path, public_key: PublicKey) -> bool {
    let disk = Arc::new(FileSystemDisk::new(home.join(DATA_DIRECTORY_NAME)));
    // A vote during a read can make a complete log appear rolled back, but never the reverse.
    let state = (0..MAX_READ_COUNT).find_map(|_| get_complete_state(VoteLog::read_log(disk.clone()).ok()?.1));
    // A log of version 1 or 2 names no key.
    state.is_some_and(|state| state.public_key.is_none_or(|owner| owner == public_key))
}

/// Like [`open_own_log`], but fails if the log needs no rebuild.
pub fn open_lost_log(home: &Path, node: &StoppedNode) -> Result<(VoteLog, VoteLogContent, SigningKey)> {
    let (log, content, key) = open_own_log(home, node)?;
    ensure!(get_complete_state(content.clone()).is_none(), "this vote log is intact, and is left unchanged");
    Ok((log, content, key))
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
