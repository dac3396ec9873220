//! The vote log: one frame per fsync, each with one [`SigningState`], so only the last frame can tear.
//! Frames overwrite padding. See `journal/storage-vote-log.md`.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Certificate, Decision, Epoch, Height, Lock, SignedProposal, SignedVote, SigningState};

use crate::disk::{Disk, FileIdentity};
use crate::error::{IoContext, StorageError, StorageResult};
use crate::frame::{FileFormat, FrameReader, FrameWriter, HEADER_BYTES};
use crate::vote_marker::VoteMarker;

pub const VOTE_LOG_PATH: &str = "votes.log";
const FORMAT: FileFormat = FileFormat { magic: *b"JQVL", version: 2 };
/// Small enough that freeing the replaced file takes no noticeable time.
const ROTATION_BYTES: u64 = 768 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "one value exists, at start-up")]
pub enum VoteLogContent {
    /// The disk was lost, or the key was imported.
    Missing,
    /// A frame that was fsynced is unreadable.
    Damaged,
    /// The log was written in another directory, where its key may have signed more. Appending this state
    /// adopts the log.
    Copied(SigningState),
    /// `SigningState::is_rolled_back` is set if the log is known to be old.
    Intact(SigningState),
}

/// Precedes the state in each frame. A log that no node has opened, or one of version 1, has the default.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct MarkerReference {
    identity: Option<FileIdentity>,
    sequence: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Frame {
    reference: MarkerReference,
    /// The heights of the locks that the previous frame's state has too. Their certificates are most of a state.
    kept_lock_heights: Vec<Height>,
    /// Has only the other locks.
    state: SigningState,
}

impl Frame {
    fn new(reference: MarkerReference, mut state: SigningState, previous_locks: &[Lock]) -> Self {
        let kept_locks = state.locks.extract_if(.., |lock| previous_locks.contains(lock));
        Self { reference, kept_lock_heights: kept_locks.map(|lock| lock.get_height()).collect(), state }
    }

    fn restore_locks(&mut self, previous_locks: Vec<Lock>) {
        let is_kept = |lock: &Lock| self.kept_lock_heights.contains(&lock.get_height());
        previous_locks.into_iter().filter(is_kept).for_each(|lock| self.state.set_lock(lock));
    }
}

/// A frame of version 1, whose writer voted at a height only after durably committing its parent.
#[derive(BorshDeserialize)]
struct SigningStateV1 {
    votes: Vec<SignedVote>,
    proposals: Vec<SignedProposal>,
    lock: Option<Certificate>,
    locked_decision: Option<Decision>,
    is_rolled_back: bool,
    vote_bound: Height,
    proposal_bound: Height,
    bound_epoch: Epoch,
}

impl From<SigningStateV1> for SigningState {
    fn from(old: SigningStateV1) -> Self {
        let SigningStateV1 {
            votes,
            proposals,
            lock,
            locked_decision,
            is_rolled_back,
            vote_bound,
            proposal_bound,
            bound_epoch,
        } = old;
        let committed_height = votes.last().map_or(Height(0), |signed| signed.vote.height - 1);
        let lock = lock.zip(locked_decision).map(|(certificate, decision)| Lock {
            certificate,
            decision,
            undecided_parent_id: None,
        });
        Self {
            committed_height,
            votes,
            proposals,
            locks: Vec::from_iter(lock),
            is_rolled_back,
            vote_bound,
            proposal_bound,
            bound_epoch,
        }
    }
}

pub struct VoteLog {
    disk: Arc<dyn Disk>,
    /// `None` until the first append, and after a failed one.
    writer: Option<FrameWriter>,
    /// `None` until the first append, unless the log belongs to an existing marker.
    marker: Option<VoteMarker>,
    /// The sequence number of the last frame.
    sequence: u64,
    /// The locks of the last state that `writer` wrote.
    locks: Vec<Lock>,
}

impl VoteLogContent {
    /// Returns the state that a node starts from. That of a copy keeps its votes and its lock.
    pub fn into_signing_state(self) -> Option<SigningState> {
        match self {
            Self::Missing | Self::Damaged => None,
            Self::Copied(state) => Some(SigningState { is_rolled_back: true, ..state }),
            Self::Intact(state) => Some(state),
        }
    }
}

impl VoteLog {
    /// Creates the log of a key that has never signed. Fails if a log exists.
    pub fn create_for_new_key(disk: &dyn Disk) -> StorageResult<()> {
        disk.create_directory("").add_context("create the directory of", VOTE_LOG_PATH)?;
        match disk.open_file(VOTE_LOG_PATH) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                FrameWriter::replace_file(disk, VOTE_LOG_PATH, FORMAT, &Frame::default()).map(drop)
            }
            result => {
                result.and(Err(io::ErrorKind::AlreadyExists.into())).add_context("create", VOTE_LOG_PATH)
            }
        }
    }

    /// Reads the log. An intact state is durable on return. A missing, damaged or copied log stays so until
    /// the first append, so a crash before the rollback bounds are known cannot hide the loss.
    pub fn open_log(disk: Arc<dyn Disk>) -> StorageResult<(Self, VoteLogContent)> {
        let mut log = Self { disk, writer: None, marker: None, sequence: 0, locks: Vec::new() };
        let content = match read_last_frame(&*log.disk) {
            Ok((reference, state)) => log.check_marker(reference, state)?,
            Err(error) if error.is_missing_file() => VoteLogContent::Missing,
            Err(error @ StorageError::Damaged { .. }) => {
                tracing::warn!("{error}");
                VoteLogContent::Damaged
            }
            Err(error) => return Err(error),
        };
        // Rewriting drops a torn tail, and persists a frame that so far was only in the page cache.
        if let VoteLogContent::Intact(state) = &content {
            log.append_state(state)?;
        }
        Ok((log, content))
    }

    /// Finds the marker that the last frame refers to, and classifies the state of that frame.
    fn check_marker(
        &mut self,
        reference: MarkerReference,
        mut state: SigningState,
    ) -> StorageResult<VoteLogContent> {
        let MarkerReference { identity, sequence } = reference;
        let markers = VoteMarker::list_markers(&*self.disk)?;
        self.marker =
            identity.and_then(|own| markers.iter().copied().find(|it| it.identity.is_same_file(own)));
        let newest_marker = self.marker.or(markers.into_iter().max_by_key(|marker| marker.sequence));
        self.sequence = newest_marker.map_or(sequence, |marker| marker.sequence.max(sequence));
        if self.sequence > sequence {
            tracing::warn!(
                "{VOTE_LOG_PATH} is rolled back: it ends at frame {sequence} of {}",
                self.sequence
            );
            state.is_rolled_back = true;
        }
        let is_copied = identity.is_some() && self.marker.is_none();
        Ok(if is_copied && !state.is_rolled_back {
            VoteLogContent::Copied(state)
        } else {
            VoteLogContent::Intact(state)
        })
    }

    /// Returns once `state` is durable.
    pub fn append_state(&mut self, state: &SigningState) -> StorageResult<()> {
        let marker = self.marker.map_or_else(|| VoteMarker::create_marker(&*self.disk), Ok)?;
        let marker = self.marker.insert(marker);
        self.sequence = self.sequence.saturating_add(1);
        let reference = MarkerReference { identity: Some(marker.identity), sequence: self.sequence };
        let writer = match self.writer.take() {
            Some(mut writer) if writer.get_size() < ROTATION_BYTES => {
                writer.overwrite_padding(&Frame::new(reference, state.clone(), &self.locks))?;
                writer.sync_data()?;
                writer
            }
            _ => {
                let mut writer = FrameWriter::create_temporary(&*self.disk, VOTE_LOG_PATH, FORMAT)?;
                writer.append_value(&Frame::new(reference, state.clone(), &[]))?;
                writer.append_padding()?;
                writer.publish_file(&*self.disk)?;
                writer
            }
        };
        self.writer = Some(writer);
        self.locks.clone_from(&state.locks);
        marker.set_sequence(&*self.disk, self.sequence)
    }
}

fn read_last_frame(disk: &dyn Disk) -> StorageResult<(MarkerReference, SigningState)> {
    let reader = FrameReader::open_file(disk, VOTE_LOG_PATH, FORMAT)?;
    let mut offsets = Vec::new();
    let end_offset = reader.scan_frames(|offset, _| {
        offsets.push(offset);
        Ok(())
    })?;
    if reader.has_later_frame(end_offset)? {
        return Err(reader
            .build_damage_error(format!("the frame at offset {end_offset} is invalid and not the last")));
    }
    // The first frame is created atomically and cannot tear, so a log without a valid frame fails here.
    if reader.get_version() == 1 {
        let state: SigningStateV1 = reader.read_value(offsets.pop().unwrap_or(HEADER_BYTES))?;
        return Ok((MarkerReference::default(), state.into()));
    }
    let mut frame: Frame = reader.read_value(HEADER_BYTES)?;
    for offset in offsets.into_iter().skip(1) {
        let previous = std::mem::replace(&mut frame, reader.read_value(offset)?);
        frame.restore_locks(previous.state.locks);
    }
    Ok((frame.reference, frame.state))
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::{build_genesis, certify_empty_block, certify_vote};
    use jonquil_types::{Ballot, Vote};

    use super::*;
    use crate::SimulatedDisk;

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
        });
        // The second start reads the rewritten log.
        for seed in 0..2 {
            assert_eq!(VoteLog::open_log(disk.to_shared()).unwrap().1, expected);
            disk.lose_power(seed);
        }
    }
}
