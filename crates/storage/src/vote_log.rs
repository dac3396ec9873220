//! The vote log: one frame per fsync, each with one [`SigningState`], so only the last frame can tear.
//! Frames overwrite padding. See `journal/storage-vote-log.md`.

mod migration;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Height, Lock, PublicKey, SigningState, ValidatorHistory};

use self::migration::{FrameV1, FrameV2};
use crate::disk::{Disk, FileIdentity};
use crate::error::{IoContext, StorageError, StorageResult};
use crate::export_nonce::revoke_export_nonce;
use crate::frame::{FileFormat, FrameReader, FrameWriter, HEADER_BYTES};
use crate::vote_marker::VoteMarker;

pub const VOTE_LOG_PATH: &str = "votes.log";
const FORMAT: FileFormat = FileFormat { magic: *b"JQVL", version: 3 };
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
    /// The key of the last frame.
    public_key: Option<PublicKey>,
    is_damaged: bool,
}

impl VoteLogContent {
    /// Returns the state that a node starts from. That of a copy keeps its votes and its lock.
    pub fn into_signing_state(self) -> Option<SigningState> {
        match self {
            Self::Missing | Self::Damaged => None,
            Self::Copied(mut state) => {
                state.record_copy();
                Some(state)
            }
            Self::Intact(state) => Some(state),
        }
    }
}

impl VoteLog {
    /// Creates the log of a key that has never signed. Fails if a log exists.
    pub fn create_for_new_key(disk: &dyn Disk, public_key: PublicKey) -> StorageResult<()> {
        let state = SigningState { public_key: Some(public_key), ..SigningState::default() };
        disk.create_directory("").add_context("create the directory of", VOTE_LOG_PATH)?;
        match disk.open_file(VOTE_LOG_PATH) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                FrameWriter::replace_file(disk, VOTE_LOG_PATH, FORMAT, &Frame { state, ..Frame::default() })
                    .map(drop)
            }
            result => {
                result.and(Err(io::ErrorKind::AlreadyExists.into())).add_context("create", VOTE_LOG_PATH)
            }
        }
    }

    /// Reads the log. An intact state is durable on return. A missing, damaged or copied log stays so until
    /// the first append, so a crash before the rollback bounds are known cannot hide the loss.
    pub fn open_log(disk: Arc<dyn Disk>) -> StorageResult<(Self, VoteLogContent)> {
        let (mut log, content) = Self::read_log(disk)?;
        // Rewriting drops a torn tail, and persists a frame that so far was only in the page cache.
        if let VoteLogContent::Intact(state) = &content {
            log.append_state(state)?;
        }
        Ok((log, content))
    }

    /// Like `open_log`, but writes no file until the first append, so the state may not be durable. A write retires
    /// the marker, also in every directory that has a hard link to it.
    pub fn read_log(disk: Arc<dyn Disk>) -> StorageResult<(Self, VoteLogContent)> {
        let mut log = Self {
            disk,
            writer: None,
            marker: None,
            sequence: 0,
            locks: Vec::new(),
            public_key: None,
            is_damaged: false,
        };
        let content = match read_last_frame(&*log.disk) {
            Ok((reference, state)) => log.check_marker(reference, state)?,
            Err(error) if error.is_missing_file() => VoteLogContent::Missing,
            Err(error @ StorageError::Damaged { .. }) => {
                tracing::warn!("{error}");
                log.is_damaged = true;
                VoteLogContent::Damaged
            }
            Err(error) => return Err(error),
        };
        Ok((log, content))
    }

    /// Makes the state of `read_log` durable by an atomic copy of the file, which unlike an append keeps the marker.
    /// An fsync would not write what an earlier, failed one covered.
    pub fn persist_file(&mut self) -> StorageResult<()> {
        self.writer = None;
        FrameReader::open_file(&*self.disk, VOTE_LOG_PATH, FORMAT)?.copy_file(&*self.disk, VOTE_LOG_PATH)
    }

    /// If the log names no key, takes the signer of `content` for it, so that a state of another key saves a copy.
    pub fn identify_key(&mut self, content: &VoteLogContent, history: &ValidatorHistory) {
        if let VoteLogContent::Copied(state) | VoteLogContent::Intact(state) = content {
            self.public_key = self.public_key.or_else(|| state.find_signer(history));
        }
    }

    /// Finds the marker that the last frame refers to, and classifies the state of that frame.
    fn check_marker(
        &mut self,
        reference: MarkerReference,
        mut state: SigningState,
    ) -> StorageResult<VoteLogContent> {
        let MarkerReference { identity, sequence } = reference;
        let markers = VoteMarker::list_markers(&*self.disk)?;
        let is_own = |marker: &&VoteMarker| identity.is_some_and(|own| marker.identity.is_same_file(own));
        (self.marker, self.public_key) = (markers.iter().find(is_own).copied(), state.public_key);
        self.sequence = markers.iter().map(|marker| marker.sequence).fold(sequence, u64::max);
        let is_copied = identity.is_some() && self.marker.is_none();
        let is_behind = self.sequence > sequence || self.marker.is_some_and(|marker| marker.is_retired);
        if is_behind {
            tracing::warn!(
                "{VOTE_LOG_PATH} is rolled back: its marker shows a frame after its last, {sequence}"
            );
            state.is_rolled_back = true;
        }
        // An adoption vouches only for the last copy. An earlier one may have been a backup.
        if is_behind || is_copied {
            state.bounds_before_copy = None;
        }
        Ok(if is_copied && !state.is_rolled_back {
            VoteLogContent::Copied(state)
        } else {
            VoteLogContent::Intact(state)
        })
    }

    /// Copies a log that the next frame does not continue, so that its locks are not destroyed.
    fn save_replaced_log(&self) -> StorageResult<()> {
        let save_file = || {
            let file = self.disk.open_file(VOTE_LOG_PATH)?;
            let mut bytes = vec![0; file.get_size()? as usize];
            file.read_bytes(0, &mut bytes)?;
            let path = format!("replaced-votes-{:08x}.log", crc32fast::hash(&bytes));
            let mut copy = self.disk.create_file(&path)?;
            copy.append_bytes(&bytes)?;
            copy.sync_data()?;
            self.disk.sync_directory("")
        };
        save_file().add_context("save a copy of", VOTE_LOG_PATH)
    }

    /// Returns once `state` is durable.
    pub fn append_state(&mut self, state: &SigningState) -> StorageResult<()> {
        let has_other_key = self.public_key.zip(state.public_key).is_some_and(|(old, new)| old != new);
        if self.is_damaged || has_other_key {
            self.save_replaced_log()?;
            (self.is_damaged, self.writer) = (false, None);
        }
        self.public_key = state.public_key;
        let writer = self.writer.take().filter(|writer| writer.get_size() < ROTATION_BYTES);
        let is_new_file = writer.is_none();
        if is_new_file {
            let markers = VoteMarker::list_markers(&*self.disk)?;
            revoke_export_nonce(&*self.disk)?;
            self.sequence = markers.iter().map(|marker| marker.sequence).fold(self.sequence, u64::max);
            // A crash has left a marker of sequence 0 with the name that a new one needs, so that is kept.
            self.marker.take_if(|marker| marker.sequence > 0 || marker.is_retired);
        }
        let marker = self.marker.map_or_else(|| VoteMarker::create_marker(&*self.disk), Ok)?;
        let marker = self.marker.insert(marker);
        self.sequence = self.sequence.saturating_add(1);
        let reference = MarkerReference { identity: Some(marker.identity), sequence: self.sequence };
        let writer = match writer {
            Some(mut writer) => {
                writer.overwrite_padding(&Frame::new(reference, state.clone(), &self.locks))?;
                writer.sync_data()?;
                writer
            }
            None => {
                let mut writer = FrameWriter::create_temporary(&*self.disk, VOTE_LOG_PATH, FORMAT)?;
                writer.append_value(&Frame::new(reference, state.clone(), &[]))?;
                writer.append_padding()?;
                writer.publish_file(&*self.disk)?;
                writer
            }
        };
        self.writer = Some(writer);
        self.locks.clone_from(&state.locks);
        marker.set_sequence(&*self.disk, self.sequence)?;
        // Until now the other markers were the only record of a rollback.
        if is_new_file { marker.retire_other_markers(&*self.disk) } else { Ok(()) }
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
    let read_frame = |offset| match reader.get_version() {
        1 => reader.read_value::<FrameV1>(offset).map(Frame::from),
        2 => reader.read_value::<FrameV2>(offset).map(Frame::from),
        _ => reader.read_value(offset),
    };
    let mut frame = read_frame(HEADER_BYTES)?;
    for offset in offsets.into_iter().skip(1) {
        let previous = std::mem::replace(&mut frame, read_frame(offset)?);
        frame.restore_locks(previous.state.locks);
    }
    Ok((frame.reference, frame.state))
}
