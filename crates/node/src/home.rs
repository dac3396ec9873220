//! The home directory of a node: `config.toml`, `genesis.json`, `validator.key` and `data/`.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use jonquil_engine::BootState;
use jonquil_storage::{Disk, FileSystemDisk, VoteLog};
use jonquil_types::{Genesis, PublicKey, SigningKey, SigningState, ValidatorHistory, ValidatorRecord};
use rustix::process::{Resource, getrlimit};
use tempfile::NamedTempFile;

use crate::{NodeConfig, read_key_file, write_key_file};

pub const CONFIG_FILE_NAME: &str = "config.toml";
pub const GENESIS_FILE_NAME: &str = "genesis.json";
pub const KEY_FILE_NAME: &str = "validator.key";
pub const RECORD_FILE_NAME: &str = "validator.json";
pub const DATA_DIRECTORY_NAME: &str = "data";

/// A loaded home directory.
#[derive(Clone, Debug)]
pub struct Home<Key = SigningKey> {
    pub directory: PathBuf,
    pub config: NodeConfig,
    pub genesis: Genesis,
    pub key: Key,
}

/// The home of a follower, or that of a validator whose key is not needed.
pub type KeylessHome = Home<()>;

impl<Key> Home<Key> {
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join(DATA_DIRECTORY_NAME)
    }

    pub fn get_genesis_state_path(&self) -> PathBuf {
        self.directory.join(&self.config.genesis_state_file)
    }
}

impl Home {
    /// Names the key of the vote log in `boot_state`. The engine treats the log of another key as lost.
    pub(crate) fn identify_vote_log_key(&self, boot_state: &mut BootState) {
        let Some(state) = &mut boot_state.signing_state else { return };
        state.public_key = find_vote_log_key(&self.directory, state, &boot_state.history);
        if let Some(owner) = state.public_key.filter(|owner| *owner != self.key.get_public_key()) {
            tracing::warn!(
                "the vote log belongs to the key {owner}, not to {KEY_FILE_NAME}, so this node starts as after a \
                 lost disk"
            );
        }
    }
}

/// [`create_identity`] and [`write_config`].
pub fn create_home(directory: &Path, config: &NodeConfig, new_key: &SigningKey) -> Result<()> {
    create_identity(directory, new_key)?;
    write_config(directory, config)
}

/// Writes the key file and an empty vote log. Fails if `directory` already has a key.
///
/// `new_key` must never have signed on the chain: an empty vote log states exactly that. To import a
/// key that has signed, copy its file instead; the node then starts as after a lost disk.
pub fn create_identity(directory: &Path, new_key: &SigningKey) -> Result<()> {
    create_directory(directory)?;
    write_key_file(&directory.join(KEY_FILE_NAME), new_key)?;
    let disk = FileSystemDisk::new(directory.join(DATA_DIRECTORY_NAME));
    Ok(VoteLog::create_for_new_key(&disk, new_key.get_public_key())?)
}

/// Returns the key that the vote log of the home `directory` belongs to, if that can be known. A log of version 1 or
/// 2 names none, so its signatures show it or, if it is unused, the record that `init` wrote together with it.
pub fn find_vote_log_key(
    directory: &Path,
    state: &SigningState,
    history: &ValidatorHistory,
) -> Option<PublicKey> {
    state.public_key.or_else(|| {
        if *state == SigningState::default() {
            ValidatorRecord::read_file(&directory.join(RECORD_FILE_NAME)).ok().map(|record| record.public_key)
        } else {
            state.find_signer(history)
        }
    })
}

/// Durably creates `directory` unless it exists.
pub fn create_directory(directory: &Path) -> Result<()> {
    FileSystemDisk::new(directory)
        .create_directory("")
        .with_context(|| format!("cannot create the directory {}", directory.display()))
}

/// Writes `config.toml` in a new or existing directory. `config.follower` must be set.
pub fn create_follower_home(directory: &Path, config: &NodeConfig) -> Result<()> {
    create_directory(directory)?;
    write_config(directory, config)
}

/// Writes or replaces `config.toml` in `directory`.
pub fn write_config(directory: &Path, config: &NodeConfig) -> Result<()> {
    replace_file(&directory.join(CONFIG_FILE_NAME), &toml::to_string_pretty(config)?)
}

/// Writes or replaces `genesis.json` in `directory`.
pub fn write_genesis(directory: &Path, genesis: &Genesis) -> Result<()> {
    replace_json_file(&directory.join(GENESIS_FILE_NAME), genesis)
}

/// [`create_home`] and [`write_genesis`]. The caller writes the file that `genesis_state_file` names.
pub fn write_home(
    directory: &Path,
    config: &NodeConfig,
    genesis: &Genesis,
    new_key: &SigningKey,
) -> Result<()> {
    create_home(directory, config, new_key)?;
    write_genesis(directory, genesis)
}

/// Reads `config.toml` in `directory`.
pub fn load_config(directory: &Path) -> Result<NodeConfig> {
    let path = directory.join(CONFIG_FILE_NAME);
    let describe_file = || format!("config file {}", path.display());
    NodeConfig::from_toml(&fs::read_to_string(&path).with_context(describe_file)?).with_context(describe_file)
}

pub fn load_home(directory: &Path) -> Result<Home> {
    let Home { directory, config, genesis, key: () } = load_keyless_home(directory)?;
    Ok(Home { key: read_key_file(&directory.join(KEY_FILE_NAME))?, directory, config, genesis })
}

/// Reads all but the key.
pub fn load_keyless_home(directory: &Path) -> Result<KeylessHome> {
    Ok(Home {
        directory: directory.to_owned(),
        config: load_config(directory)?,
        genesis: Genesis::read_file(&directory.join(GENESIS_FILE_NAME))?,
        key: (),
    })
}

pub fn replace_json_file(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    replace_file(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

/// `path` must be absolute.
fn create_temporary_file(path: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(path.with_file_name("."))
}

/// As [`replace_file`], but fails if `path` exists. A failure leaves no file.
pub fn create_file(path: &Path, text: &str) -> Result<()> {
    let write_file = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let (mut file, temporary_path) = create_temporary_file(&path)?.into_parts();
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        temporary_path.persist_noclobber(&path)?;
        File::open(path.with_file_name("."))
            .and_then(|directory| directory.sync_all())
            .inspect_err(|_| _ = fs::remove_file(&path))
    };
    write_file().with_context(|| format!("cannot create {}", path.display()))
}

/// Returns whether a new file at `path` would have the group and the ACL of the existing one, and with `checks_owner` its
/// owner.
fn is_access_kept_by_rename(path: &Path, checks_owner: bool) -> io::Result<bool> {
    const ACL_NAME: &str = "system.posix_acl_access";
    let (metadata, new_file) =
        (fs::metadata(path)?, tempfile::tempfile_in(path.canonicalize()?.with_file_name("."))?);
    Ok(rustix::fs::getxattr(path, ACL_NAME, &mut [0_u8; 0][..]).is_err()
        && rustix::fs::fgetxattr(&new_file, ACL_NAME, &mut [0_u8; 0][..]).is_err()
        && fchown(&new_file, checks_owner.then(|| metadata.uid()), Some(metadata.gid())).is_ok())
}

/// Returns whether every reader of the existing file could read a new one of the same mode that this user owns.
fn is_read_access_kept_by_rename(path: &Path) -> io::Result<bool> {
    let metadata = fs::metadata(path)?;
    // Root reads any file, and this user gets the permissions of the owner.
    let is_owner_replaceable = metadata.uid() == 0 && metadata.mode() & 0o400 != 0;
    Ok(metadata.mode() & 0o444 == 0o444 || is_owner_replaceable && is_access_kept_by_rename(path, false)?)
}

/// Replaces the JSON or TOML of an existing file in place. It first writes the old text again, padded with spaces to the
/// length of `text`, so that a full disk or a size limit fails a write that changes no value. Any failure writes the old
/// text back. A write-only file only gets the padding.
pub fn overwrite_file(path: &Path, text: &str) -> Result<()> {
    let write_file = || -> io::Result<()> {
        let file = File::options().write(true).open(path)?;
        let write_bytes = |offset: u64, bytes: &[u8]| {
            file.write_all_at(bytes, offset)?;
            file.set_len(offset + bytes.len() as u64)?;
            file.sync_all()
        };
        let (offset, old_bytes) = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                // The limit would also stop a write within the old length, which nothing could undo.
                if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < text.len() as u64) {
                    return Err(io::ErrorKind::FileTooLarge.into());
                }
                (file.metadata()?.len(), Vec::new())
            }
            result => (0, result?),
        };
        let mut padded_bytes = old_bytes.clone();
        padded_bytes.resize(old_bytes.len().max(text.len().saturating_sub(offset as usize)), b' ');
        write_bytes(offset, &padded_bytes)
            .and_then(|()| write_bytes(0, text.as_bytes()))
            .inspect_err(|_| _ = write_bytes(offset, &old_bytes))
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Atomically and durably writes a file that a start reads. An existing file keeps its mode, and a symbolic link its
/// target. If a new file could not have the same owner, group and ACL, it calls [`overwrite_file`], unless this user may not
/// write the file and no reader would lose its access.
pub fn replace_file(path: &Path, text: &str) -> Result<()> {
    if path.is_file() && !is_access_kept_by_rename(path, true).unwrap_or(false) {
        let keeps_readers = is_read_access_kept_by_rename(path).unwrap_or(false);
        if !keeps_readers || File::options().write(true).open(path).is_ok() {
            return overwrite_file(path, text);
        }
    }
    let write_file = || -> io::Result<()> {
        let old_metadata = path.try_exists()?.then(|| fs::metadata(path)).transpose()?;
        let path = if old_metadata.is_some() { fs::canonicalize(path)? } else { std::path::absolute(path)? };
        let (mut file, temporary_path) = create_temporary_file(&path)?.into_parts();
        if let Some(metadata) = old_metadata {
            file.set_permissions(metadata.permissions())?;
            // Only root may set the owner, but any member may set the group.
            for (owner, group) in [(None, Some(metadata.gid())), (Some(metadata.uid()), None)] {
                fchown(&file, owner, group).or_else(|error| match error.kind() {
                    io::ErrorKind::PermissionDenied => Ok(()),
                    _ => Err(error),
                })?;
            }
        }
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        temporary_path.persist(&path)?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_keeps_the_acl() {
        let directory = tempfile::tempdir().unwrap();
        let (path, name) = (directory.path().join("config.toml"), "system.posix_acl_access");
        fs::write(&path, "key = 100").unwrap();
        // Each entry has a tag, permissions and an ID. The second is that of `setfacl -m u:USER:r`.
        let user_id = fs::metadata(&path).unwrap().uid();
        let entries: [(u16, u16, u32); 5] =
            [(1, 6, !0), (2, 4, user_id), (4, 0, !0), (16, 4, !0), (32, 0, !0)];
        let acl = jonquil_types::encode_value(&(2_u32, entries));
        match rustix::fs::setxattr(&path, name, &acl, rustix::fs::XattrFlags::empty()) {
            Err(rustix::io::Errno::NOTSUP) => {
                return eprintln!("skipped: {} supports no ACL", path.display());
            }
            result => result.unwrap(),
        }
        for text in ["key = 1", "key = 10000"] {
            replace_file(&path, text).unwrap();
            let mut stored_acl = vec![0; acl.len()];
            rustix::fs::getxattr(&path, name, &mut stored_acl[..]).unwrap();
            assert_eq!((fs::read_to_string(&path).unwrap().as_str(), &stored_acl), (text, &acl));
        }
    }

    #[test]
    fn replacement_changes_no_other_file() {
        let directory = tempfile::tempdir().unwrap();
        let (path, other_path) = (directory.path().join("a"), directory.path().join("a.tmp"));
        fs::write(&other_path, "other").unwrap();
        replace_file(&path, "text").unwrap();
        assert_eq!([&path, &other_path].map(|path| fs::read_to_string(path).unwrap()), ["text", "other"]);
        assert_eq!(fs::metadata(path).unwrap().mode(), fs::metadata(other_path).unwrap().mode());
    }
}
