//! The vote log: one frame per fsync, each a whole [`SigningState`], so only the last frame can tear.

use std::io;
use std::sync::Arc;

use jonquil_types::SigningState;

use crate::disk::Disk;
use crate::error::{IoContext, StorageError, StorageResult};
use crate::frame::{FileFormat, FrameReader, FrameWriter, HEADER_BYTES};

pub const VOTE_LOG_PATH: &str = "votes.log";
const FORMAT: FileFormat = FileFormat { magic: *b"JQVL", version: 1 };
/// Small enough that freeing the replaced file takes no noticeable time.
const ROTATION_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "one value exists, at start-up")]
pub enum VoteLogContent {
    /// The disk was lost, or the key was imported.
    Missing,
    /// A frame that was fsynced is unreadable.
    Damaged,
    Intact(SigningState),
}

pub struct VoteLog {
    disk: Arc<dyn Disk>,
    /// `None` until the first append to a missing or damaged log.
    writer: Option<FrameWriter>,
}

impl VoteLog {
    /// Creates the log of a key that has never signed. Fails if a log exists.
    pub fn create_for_new_key(disk: &dyn Disk) -> StorageResult<()> {
        disk.create_directory("").add_context("create the directory of", VOTE_LOG_PATH)?;
        match disk.open_file(VOTE_LOG_PATH) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                FrameWriter::replace_file(disk, VOTE_LOG_PATH, FORMAT, &SigningState::default()).map(drop)
            }
            result => {
                result.and(Err(io::ErrorKind::AlreadyExists.into())).add_context("create", VOTE_LOG_PATH)
            }
        }
    }

    /// Reads the log. An intact state is durable on return. A missing or damaged log stays so until the
    /// first append, so a crash before the rollback bounds are known cannot hide the loss.
    pub fn open_log(disk: Arc<dyn Disk>) -> StorageResult<(Self, VoteLogContent)> {
        let content = match read_last_state(&*disk) {
            Ok(state) => VoteLogContent::Intact(state),
            Err(error) if error.is_missing_file() => VoteLogContent::Missing,
            Err(error @ StorageError::Damaged { .. }) => {
                tracing::warn!("{error}");
                VoteLogContent::Damaged
            }
            Err(error) => return Err(error),
        };
        let mut log = Self { disk, writer: None };
        // Rewriting drops a torn tail, and persists a frame that so far was only in the page cache.
        if let VoteLogContent::Intact(state) = &content {
            log.append_state(state)?;
        }
        Ok((log, content))
    }

    /// Returns once `state` is durable.
    pub fn append_state(&mut self, state: &SigningState) -> StorageResult<()> {
        let writer = match self.writer.take() {
            Some(mut writer) if writer.get_size() < ROTATION_BYTES => {
                writer.append_value(state)?;
                writer.sync_data()?;
                writer
            }
            _ => FrameWriter::replace_file(&*self.disk, VOTE_LOG_PATH, FORMAT, state)?,
        };
        self.writer = Some(writer);
        Ok(())
    }
}

fn read_last_state(disk: &dyn Disk) -> StorageResult<SigningState> {
    let reader = FrameReader::open_file(disk, VOTE_LOG_PATH, FORMAT)?;
    let mut last_offset = HEADER_BYTES;
    let end_offset = reader.scan_frames(|offset, _| {
        last_offset = offset;
        Ok(())
    })?;
    if reader.has_later_frame(end_offset)? {
        return Err(reader
            .build_damage_error(format!("the frame at offset {end_offset} is invalid and not the last")));
    }
    // The first frame is created atomically and cannot tear, so a log without a valid frame fails here.
    reader.read_value(last_offset)
}
