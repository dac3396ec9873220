//! Checks an operator's statement that a key has never voted in the current epoch, against all evidence at hand.
//!
//! Until an epoch has had a quorum of prevotes, its validators can have signed only in round 0, which a rebuilt log skips.
//! A false statement is therefore harmful only if a quorum has voted and no exporter has seen that.

use anyhow::{Result, ensure};
use jonquil_storage::VoteLogContent;
use jonquil_types::{Ballot, Committee, Height, PublicKey, Round, SigningState, ValidatorHistory, Vote};

use super::vote_export::VerifiedExport;

/// Whether a validator with `state` and blocks up to `block_height` has seen a quorum of `committee` vote.
fn shows_quorum(state: &SigningState, block_height: Height, committee: &Committee) -> bool {
    // Only a rebuild leaves round 0 without a quorum.
    let bound = state.proposal_round_bound.filter(|bound| bound.epoch == committee.epoch);
    let last_round = bound.map_or(Round(0), |bound| bound.last_round);
    let needs_quorum = |vote: &Vote| matches!(vote.ballot, Ballot::Precommit(_)) || vote.round > last_round;
    let votes = state.votes.iter().map(|signed| signed.vote).filter(needs_quorum);
    let heights = votes.map(|vote| vote.height).chain(state.locks.iter().map(|it| it.get_height()));
    heights.chain([state.committed_height, block_height]).any(|height| height >= committee.first_height)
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
            && !shows_quorum(&state, block_height, committee),
        "this home has a damaged vote log, or a vote or block of epoch {epoch}, so its key may have voted"
    );
    for VerifiedExport { public_key, state, block_height, .. } in exports {
        ensure!(
            !shows_quorum(state, *block_height, committee),
            "the export of {public_key} shows that a quorum has voted in epoch {epoch}, so this key may have voted"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_types::testing::{build_genesis, derive_validator_key};
    use jonquil_types::{Epoch, Hash, ProposalRoundBound, ValidatorIndex};

    use super::*;

    #[test]
    fn prevote_above_round_0_refutes_the_statement_unless_a_rebuild_signed_it() {
        let history = ValidatorHistory::from_genesis(&build_genesis(0, 4, Duration::ZERO, Hash::default()));
        let [exporter_key, own_key] = [0, 1].map(|index| derive_validator_key(0, ValidatorIndex(index)));
        // The bound is the epoch and the last round of a rebuild of the exporter's log.
        for (round, bound, expected) in [
            (0, None, true),
            (1, None, false),
            (1, Some((0, 1)), true),
            (2, Some((0, 1)), false),
            (1, Some((1, 1)), false),
        ] {
            let vote = Vote { height: Height(1), round: Round(round), ballot: Ballot::Prevote(None) };
            let state = SigningState {
                votes: vec![vote.sign_as(ValidatorIndex(0), &exporter_key, history.get_latest().epoch_id)],
                proposal_round_bound: bound.map(|(epoch, last_round)| ProposalRoundBound {
                    last_height: Height(1),
                    epoch: Epoch(epoch),
                    last_round: Round(last_round),
                }),
                ..SigningState::default()
            };
            let exports = [VerifiedExport {
                public_key: exporter_key.get_public_key(),
                state,
                locked_change: None,
                lacks_locked_block: false,
                block_height: Height(0),
            }];
            let result = check_unused_key(
                own_key.get_public_key(),
                &VoteLogContent::Missing,
                Height(0),
                &exports,
                &history,
            );
            assert_eq!(result.is_ok(), expected, "round {round}, bound {bound:?}");
        }
    }
}
