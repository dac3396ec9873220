//! An empty file that reveals a copied or restored vote log. `journal/vote-log-copies.md` has the options.
//!
//! The log records the marker's identity, which no copy of the marker has. The marker's name is the sequence
//! number of the log's last fsynced frame, which overwriting the log does not change. The name is fsynced before
//! that frame is acknowledged, so after a crash it may be behind the log, but it is never ahead.
//!
//! Each file of the log has its own marker. A backup of hard links keeps a replaced log together with its marker,
//! so that marker is retired by a write, which all its links show.

use crate::disk::{Disk, FileIdentity};
use crate::error::{IoContext, StorageResult};
use crate::frame::{prepare_directory, remove_file};

pub const VOTE_MARKER_DIRECTORY: &str = "votes.marker";

#[derive(Clone, Copy)]
pub(crate) struct VoteMarker {
    pub identity: FileIdentity,
    pub sequence: u64,
    pub is_retired: bool,
}

fn format_path(sequence: u64) -> String {
    format!("{VOTE_MARKER_DIRECTORY}/{sequence}")
}

fn sync_markers(disk: &dyn Disk) -> StorageResult<()> {
    disk.sync_directory(VOTE_MARKER_DIRECTORY).add_context("sync", VOTE_MARKER_DIRECTORY)
}

impl VoteMarker {
    fn read_marker(disk: &dyn Disk, sequence: u64) -> StorageResult<Self> {
        let path = format_path(sequence);
        let inspect_file = || {
            let is_retired = disk.open_file(&path)?.get_size()? > 0;
            Ok(Self { identity: disk.get_identity(&path)?, sequence, is_retired })
        };
        inspect_file().add_context("inspect", &path)
    }

    /// A restore into an existing directory leaves several markers.
    pub fn list_markers(disk: &dyn Disk) -> StorageResult<Vec<Self>> {
        let names = prepare_directory(disk, VOTE_MARKER_DIRECTORY)?;
        let sequences = names.iter().filter_map(|name| name.parse().ok());
        sequences.map(|sequence| Self::read_marker(disk, sequence)).collect()
    }

    /// Durably creates a marker of sequence 0, which is ahead of no log. Markers of other sequences remain.
    pub fn create_marker(disk: &dyn Disk) -> StorageResult<Self> {
        let path = format_path(0);
        remove_file(disk, &path)?;
        disk.create_file(&path).and_then(|file| file.sync_data()).add_context("create", &path)?;
        sync_markers(disk)?;
        Self::read_marker(disk, 0)
    }

    /// Durably renames the marker. The frame of `sequence` must be durable.
    pub fn set_sequence(&mut self, disk: &dyn Disk, sequence: u64) -> StorageResult<()> {
        let path = format_path(self.sequence);
        disk.rename_file(&path, &format_path(sequence)).add_context("rename", &path)?;
        self.sequence = sequence;
        sync_markers(disk)
    }

    /// This marker must be durably ahead of the others.
    pub fn retire_other_markers(&self, disk: &dyn Disk) -> StorageResult<()> {
        for other in Self::list_markers(disk)?.into_iter().filter(|other| other.sequence != self.sequence) {
            let path = format_path(other.sequence);
            // On a file system, `create_file` truncates the existing inode.
            let write_byte =
                || disk.create_file(&path).and_then(|mut file| file.append_bytes(&[1]).and(file.sync_data()));
            if !other.identity.is_same_file(self.identity) {
                write_byte().add_context("write", &path)?;
            }
            remove_file(disk, &path)?;
        }
        Ok(())
    }
}
