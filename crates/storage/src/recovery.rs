//! Makes durable what an earlier process wrote but may not have acknowledged.
//!
//! After a failed fsync, Linux marks the pages clean. They stay readable, and the next fsync succeeds without
//! writing them. A start cannot know whether that happened, so it writes again whatever it relies on.

use crate::disk::Disk;
use crate::error::{IoContext, StorageError, StorageResult, discard_damage};
use crate::frame::{FileFormat, FrameReader, FrameWriter, prepare_directory};
use crate::{chain_marker, change_proofs, evidence};

/// Unlike a temporary file, one with this suffix is complete.
const RELINK_SUFFIX: &str = ".relink";

/// Makes the chain marker, the change proofs and the evidence durable, with their names.
pub fn rewrite_small_files(disk: &dyn Disk) -> StorageResult<()> {
    rewrite_file(disk, chain_marker::PATH, chain_marker::FORMAT)?;
    rewrite_file(disk, change_proofs::PATH, change_proofs::FORMAT)?;
    rewrite_file(disk, evidence::PATH, evidence::FORMAT)
}

/// Atomically and durably replaces `path` with its frames up to the first invalid one, at the same offsets.
/// Does nothing if the file is missing or its header is damaged.
pub(crate) fn rewrite_file(disk: &dyn Disk, path: &str, format: FileFormat) -> StorageResult<()> {
    let Some(reader) = discard_damage(FrameReader::open_file(disk, path, format))? else { return Ok(()) };
    let format = FileFormat { version: reader.get_version(), ..format };
    let mut writer = FrameWriter::create_temporary(disk, path, format)?;
    loop {
        match reader.read_payload(writer.get_size()) {
            Ok(payload) => writer.append_payload(&payload)?,
            Err(StorageError::Damaged { .. }) => return writer.publish_file(disk),
            Err(error) => return Err(error),
        };
    }
}

/// Returns the names in `directory` that end in `extension`, and makes them durable by renaming each file
/// away and back. It is for files that are too large to copy, and that were fsynced before they got a name.
pub(crate) fn relink_files(disk: &dyn Disk, directory: &str, extension: &str) -> StorageResult<Vec<String>> {
    let mut names = Vec::new();
    for stored_name in prepare_directory(disk, directory)? {
        let name = stored_name.strip_suffix(RELINK_SUFFIX).unwrap_or(&stored_name);
        if !name.ends_with(extension) {
            continue;
        }
        let path = format!("{directory}/{name}");
        let interim_path = format!("{path}{RELINK_SUFFIX}");
        if name == stored_name {
            disk.rename_file(&path, &interim_path).add_context("rename", &path)?;
        }
        disk.rename_file(&interim_path, &path).add_context("rename", &interim_path)?;
        names.push(name.to_owned());
    }
    disk.sync_directory(directory).add_context("sync", directory)?;
    Ok(names)
}
