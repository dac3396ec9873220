//! Makes durable what an earlier process wrote but may not have acknowledged.
//!
//! After a failed fsync, Linux marks the pages clean. They stay readable, and the next fsync succeeds without
//! writing them. A start cannot know whether that happened, so it writes again whatever it relies on.

use crate::disk::Disk;
use crate::error::{IoContext, StorageResult, discard_damage};
use crate::frame::{FileFormat, FrameReader, HEADER_BYTES, prepare_directory};
use crate::{chain_marker, change_proofs, evidence};

/// Unlike a temporary file, one with this suffix is complete.
const RELINK_SUFFIX: &str = ".relink";

/// Makes the chain marker, the change proofs and the evidence durable, with their names.
pub fn rewrite_small_files(disk: &dyn Disk) -> StorageResult<()> {
    rewrite_small_file(disk, chain_marker::PATH, chain_marker::FORMAT)?;
    rewrite_small_file(disk, change_proofs::PATH, change_proofs::FORMAT)?;
    rewrite_small_file(disk, evidence::PATH, evidence::FORMAT)
}

/// A damaged file counts as empty, so the next write replaces it. A copy keeps its intact parts.
fn rewrite_small_file(disk: &dyn Disk, path: &str, format: FileFormat) -> StorageResult<()> {
    let Some(reader) = discard_damage(FrameReader::open_frames(disk, path, format))? else { return Ok(()) };
    let payload = FrameReader::open_file(disk, path, format).and_then(|file| file.read_payload(HEADER_BYTES));
    if discard_damage(payload)?.is_none() {
        // With the checksum in the name, each start repeats one copy and replaces no other.
        let checksum = crc32fast::hash(&reader.read_range(0, reader.get_size())?);
        reader.copy_file(disk, &format!("{path}.{checksum:08x}.damaged"))?;
    }
    reader.copy_file(disk, path)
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
