//! The nonce that a vote export must answer to count toward the rebuild of this home's vote log.
//!
//! An export that has the nonce was made after the last signature of this home: every signature follows a write of
//! the vote log, and that write first revokes the nonce. The nonce depends on the identity of its file, so a backup
//! does not restore it. See `journal/vote-export-nonce.md`.

use jonquil_types::{Hash, hash_value};

use crate::disk::Disk;
use crate::error::{IoContext, StorageResult, discard_damage};
use crate::frame::{FileFormat, FrameReader, FrameWriter, remove_file};

const PATH: &str = "votes.nonce";
const FORMAT: FileFormat = FileFormat { magic: *b"JQVN", version: 1 };

/// Returns `None` unless a nonce was created after the last write of the vote log.
pub fn read_export_nonce(disk: &dyn Disk) -> StorageResult<Option<Hash>> {
    let secret = discard_damage(FrameReader::read_file(disk, PATH, FORMAT))?;
    secret.map(|secret| derive_nonce(disk, secret)).transpose()
}

/// Replaces any earlier nonce, since the key may have signed in a copy of this home meanwhile.
pub fn create_export_nonce(disk: &dyn Disk) -> StorageResult<Hash> {
    revoke_export_nonce(disk)?;
    let secret = disk.generate_secret();
    FrameWriter::replace_file(disk, PATH, FORMAT, &secret)?;
    derive_nonce(disk, secret)
}

fn derive_nonce(disk: &dyn Disk, secret: u64) -> StorageResult<Hash> {
    let identity = disk.get_identity(PATH).add_context("inspect", PATH)?;
    Ok(hash_value("export nonce", &(secret, identity)))
}

/// Durably removes the nonce, also from every backup that has a hard link to its file.
pub(crate) fn revoke_export_nonce(disk: &dyn Disk) -> StorageResult<()> {
    if !disk.list_files("").add_context("list the directory of", PATH)?.iter().any(|name| name == PATH) {
        return Ok(());
    }
    // On a file system, `create_file` truncates the existing inode.
    disk.create_file(PATH).and_then(|file| file.sync_data()).add_context("truncate", PATH)?;
    remove_file(disk, PATH)?;
    disk.sync_directory("").add_context("sync the directory of", PATH)
}
