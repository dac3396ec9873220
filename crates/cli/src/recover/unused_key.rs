//! Checks an operator's statement that a key has never voted in the current epoch, against all evidence at hand.
//!
//! Until an epoch has had a quorum of prevotes, its validators can have signed only in round 0, which a rebuilt log skips.
//! A false statement is therefore harmful only if a quorum has voted and no exporter has seen that.

use anyhow::{Result, ensure};
use jonquil_storage::VoteLogContent;
use jonquil_types::{Ballot, Height, PublicKey, SigningState, ValidatorHistory};

use super::vote_export::VerifiedExport;

/// Whether a validator with `state` and blocks up to `block_height` has seen a quorum vote at `first_height` or above.
fn shows_quorum(state: &SigningState, block_height: Height, first_height: Height) -> bool {
    let precommits = state.votes.iter().filter(|signed| matches!(signed.vote.ballot, Ballot::Precommit(_)));
    let heights =
        precommits.map(|signed| signed.vote.height).chain(state.locks.iter().map(|it| it.get_height()));
    heights.chain([state.committed_height, block_height]).any(|height| height >= first_height)
}

/// `content` and `block_height` are of the home of `public_key`.
pub fn check_unused_key(
    public_key: PublicKey,
    content: &VoteLogContent,
    block_height: Height,
    exports: &[VerifiedExport],
    history: &ValidatorHistory,
) -> Result<()> {
    let committee = history.get_latest();
    let (epoch, first_height, validators) = (committee.epoch, committee.first_height, &committee.validators);
    let previous = history.get_committees().iter().nth_back(1);
    let was_member = |key| previous.is_some_and(|it| it.validators.find_index(key).is_some());
    ensure!(
        validators.find_index(public_key).is_some() && !was_member(public_key),
        "--unused-key needs a key that joined the set in epoch {epoch}, the latest of the exports"
    );
    ensure!(
        exports.iter().any(|it| validators.find_index(it.public_key).is_some())
            || !validators.as_slice().iter().any(|it| was_member(it.public_key)),
        "--unused-key needs the export of a validator of epoch {epoch}"
    );
    let state = content.clone().into_signing_state().unwrap_or_default();
    ensure!(
        !matches!(content, VoteLogContent::Damaged)
            && state.votes.iter().all(|signed| signed.vote.height < first_height)
            && !shows_quorum(&state, block_height, first_height),
        "this home has a damaged vote log, or a vote or block of epoch {epoch}, so its key may have voted"
    );
    for VerifiedExport { public_key, state, block_height, .. } in exports {
        ensure!(
            !shows_quorum(state, *block_height, first_height),
            "the export of {public_key} shows that a quorum has voted in epoch {epoch}, so this key may have voted"
        );
    }
    Ok(())
}
