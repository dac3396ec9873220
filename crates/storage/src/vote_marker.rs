//! An empty file that reveals a copied or restored vote log. `journal/vote-log-copies.md` has the options.
//!
//! The log records the marker's identity, which no copy of the marker has. The marker's name is the sequence
//! number of the log's last fsynced frame, which overwriting the log does not change. The name is not fsynced:
//! after a power loss it may be behind the log, but it is never ahead.

use crate::disk::{Disk, FileIdentity};
use crate::error::{IoContext, StorageResult};
use crate::frame::{prepare_directory, remove_file};

pub const VOTE_MARKER_DIRECTORY: &str = "votes.marker";

#[derive(Clone, Copy)]
pub(crate) struct VoteMarker {
    pub identity: FileIdentity,
    pub sequence: u64,
}

fn format_path(sequence: u64) -> String {
    format!("{VOTE_MARKER_DIRECTORY}/{sequence}")
}

impl VoteMarker {
    /// A restore into an existing directory leaves several markers.
    pub fn list_markers(disk: &dyn Disk) -> StorageResult<Vec<Self>> {
        let read_marker = |sequence| {
            let path = format_path(sequence);
            Ok(Self { identity: disk.get_identity(&path).add_context("inspect", &path)?, sequence })
        };
        let names = prepare_directory(disk, VOTE_MARKER_DIRECTORY)?;
        names.iter().filter_map(|name| name.parse().ok()).map(read_marker).collect()
    }

    /// Durably replaces all markers with a new one of sequence 0.
    pub fn create_marker(disk: &dyn Disk) -> StorageResult<Self> {
        Self::list_markers(disk)?.iter().try_for_each(|old| remove_file(disk, &format_path(old.sequence)))?;
        let path = format_path(0);
        let create_file = || {
            disk.create_file(&path)?.sync_data()?;
            disk.sync_directory(VOTE_MARKER_DIRECTORY)?;
            disk.get_identity(&path)
        };
        Ok(Self { identity: create_file().add_context("create", &path)?, sequence: 0 })
    }

    /// The frame of `sequence` must be durable.
    pub fn set_sequence(&mut self, disk: &dyn Disk, sequence: u64) -> StorageResult<()> {
        let path = format_path(self.sequence);
        disk.rename_file(&path, &format_path(sequence)).add_context("rename", &path)?;
        self.sequence = sequence;
        Ok(())
    }
}
