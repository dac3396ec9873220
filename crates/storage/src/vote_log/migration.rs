//! The frames of earlier versions of the vote log. None of them names its key.

use borsh::BorshDeserialize;
use jonquil_types::{Certificate, Decision, Epoch, Height, Lock, SignedProposal, SignedVote, SigningState};

use super::{Frame, MarkerReference};

/// Its writer voted at a height only after durably committing the parent.
#[derive(BorshDeserialize)]
pub(super) struct FrameV1 {
    votes: Vec<SignedVote>,
    proposals: Vec<SignedProposal>,
    lock: Option<Certificate>,
    locked_decision: Option<Decision>,
    rollback: RollbackFields,
}

#[derive(BorshDeserialize)]
pub(super) struct FrameV2 {
    reference: MarkerReference,
    kept_lock_heights: Vec<Height>,
    committed_height: Height,
    votes: Vec<SignedVote>,
    proposals: Vec<SignedProposal>,
    locks: Vec<Lock>,
    rollback: RollbackFields,
}

#[derive(BorshDeserialize)]
struct RollbackFields {
    is_rolled_back: bool,
    vote_bound: Height,
    proposal_bound: Height,
    bound_epoch: Epoch,
}

impl From<RollbackFields> for SigningState {
    fn from(
        RollbackFields { is_rolled_back, vote_bound, proposal_bound, bound_epoch }: RollbackFields,
    ) -> Self {
        Self { is_rolled_back, vote_bound, proposal_bound, bound_epoch, ..Self::default() }
    }
}

impl From<FrameV1> for Frame {
    fn from(FrameV1 { votes, proposals, lock, locked_decision, rollback }: FrameV1) -> Self {
        let committed_height = votes.last().map_or(Height(0), |signed| signed.vote.height - 1);
        let build_lock = |(certificate, decision)| Lock { certificate, decision, undecided_parent_id: None };
        let locks = Vec::from_iter(lock.zip(locked_decision).map(build_lock));
        Self {
            state: SigningState { committed_height, votes, proposals, locks, ..rollback.into() },
            ..Self::default()
        }
    }
}

impl From<FrameV2> for Frame {
    fn from(old: FrameV2) -> Self {
        let FrameV2 { committed_height, votes, proposals, locks, .. } = old;
        Self {
            reference: old.reference,
            kept_lock_heights: old.kept_lock_heights,
            state: SigningState { committed_height, votes, proposals, locks, ..old.rollback.into() },
        }
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::{build_genesis, build_lock, certify_empty_block, certify_vote};
    use jonquil_types::{Ballot, Vote};

    use super::*;
    use crate::SimulatedDisk;
    use crate::frame::{FileFormat, FrameWriter};
    use crate::vote_log::{FORMAT, VOTE_LOG_PATH, VoteLog, VoteLogContent};
    use crate::vote_marker::VoteMarker;

    #[test]
    fn log_of_version_1_keeps_its_votes_lock_and_bounds() {
        let committee = build_genesis(0, 4, Default::default(), Default::default()).to_committee();
        let commit = certify_empty_block(0, &committee, Height(7), None).certificate;
        let decision = commit.get_decision().unwrap();
        let certificate = certify_vote(
            0,
            &committee,
            Vote { ballot: Ballot::Prevote(Some(decision.block_id)), ..commit.vote },
        );
        let votes = Vec::from([&certificate, &commit].map(|quorum| quorum.iter_votes().next().unwrap()));
        let (proposals, vote_bound, proposal_bound, bound_epoch) =
            (Vec::new(), Height(4), Height(5), Epoch(1));
        let frame = (
            &votes,
            &proposals,
            Some(&certificate),
            Some(decision),
            false,
            vote_bound,
            proposal_bound,
            bound_epoch,
        );
        let disk = SimulatedDisk::new();
        FrameWriter::replace_file(&disk, VOTE_LOG_PATH, FileFormat { version: 1, ..FORMAT }, &frame).unwrap();

        let locks = vec![Lock { certificate, decision, undecided_parent_id: None }];
        let expected = VoteLogContent::Intact(SigningState {
            committed_height: Height(6),
            votes,
            proposals,
            locks,
            is_rolled_back: false,
            vote_bound,
            proposal_bound,
            bound_epoch,
            ..SigningState::default()
        });
        // The second start reads the rewritten log.
        for seed in 0..2 {
            assert_eq!(VoteLog::open_log(disk.to_shared()).unwrap().1, expected);
            disk.lose_power(seed);
        }
    }

    #[test]
    fn log_of_version_2_keeps_its_state_and_its_marker() {
        let committee = build_genesis(0, 4, Default::default(), Default::default()).to_committee();
        let commits =
            [7, 8].map(|height| certify_empty_block(0, &committee, Height(height), None).certificate);
        let state = SigningState {
            committed_height: Height(6),
            votes: commits.iter().map(|commit| commit.iter_votes().next().unwrap()).collect(),
            locks: commits.map(build_lock).into(),
            vote_bound: Height(4),
            proposal_bound: Height(5),
            bound_epoch: Epoch(1),
            ..SigningState::default()
        };
        let disk = SimulatedDisk::new();
        let mut marker = VoteMarker::create_marker(&disk).unwrap();
        let build_frame = |sequence: u64, kept_lock_heights: Vec<Height>, lock: &Lock| {
            let signatures = (state.committed_height, &state.votes, &state.proposals, vec![lock.clone()]);
            let bounds = (false, state.vote_bound, state.proposal_bound, state.bound_epoch);
            (Some(marker.identity), sequence, kept_lock_heights, signatures, bounds)
        };
        let frames =
            [build_frame(1, vec![], &state.locks[0]), build_frame(2, vec![Height(7)], &state.locks[1])];
        let format = FileFormat { version: 2, ..FORMAT };
        let mut writer = FrameWriter::replace_file(&disk, VOTE_LOG_PATH, format, &frames[0]).unwrap();
        writer.append_value(&frames[1]).and(writer.sync_data()).unwrap();
        marker.set_sequence(&disk, 2).unwrap();

        let read_content = |disk: &SimulatedDisk| VoteLog::open_log(disk.to_shared()).unwrap().1;
        assert_eq!(read_content(&disk.copy_files()), VoteLogContent::Copied(state.clone()));
        let old_disk = disk.take_snapshot();
        marker.set_sequence(&old_disk, 3).unwrap();
        let old_state = SigningState { is_rolled_back: true, ..state.clone() };
        assert_eq!(read_content(&old_disk), VoteLogContent::Intact(old_state));
        // The second start reads the rewritten log.
        for seed in 0..2 {
            assert_eq!(read_content(&disk), VoteLogContent::Intact(state.clone()));
            disk.lose_power(seed);
        }
    }
}
