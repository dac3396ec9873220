//! Deletes indexes from the index directory, which may be a mount point or a link to a directory with other files.

use std::path::Path;
use std::{fs, io};

/// Follows the chain ID in the name of an index that has accounts.
pub const ACCOUNTS_SUFFIX: &str = "-accounts";
/// Release 0.1.0 wrote a `fjall` database, whose file `version` starts with this.
const DATABASE_MAGIC: &[u8] = b"FJL";

fn is_number(text: &str) -> bool {
    text.parse::<u64>().is_ok()
}

/// Whether `file_name` is that of an index of the same chain as the index `name`, in any format version.
fn is_store(file_name: &str, name: &str) -> bool {
    let parts = file_name.strip_prefix('v').and_then(|rest| rest.split_once('-'));
    parts.is_some_and(|(version, rest)| {
        is_number(version) && rest.trim_end_matches(ACCOUNTS_SUFFIX) == name.trim_end_matches(ACCOUNTS_SUFFIX)
    })
}

fn is_database_part(file_name: &str) -> bool {
    ["keyspaces", "lock"].contains(&file_name) || file_name.strip_suffix(".jnl").is_some_and(is_number)
}

/// Deletes every index of the chain of the index `name`, except `kept_name`.
pub fn remove_indexes(directory: &Path, name: &str, kept_name: Option<&str>) -> io::Result<()> {
    if !directory.is_dir() {
        return remove_path(directory);
    }
    let version_path = directory.join("version");
    let has_database = fs::read(&version_path).is_ok_and(|bytes| bytes.starts_with(DATABASE_MAGIC));
    for entry in fs::read_dir(directory)? {
        let Ok(file_name) = entry?.file_name().into_string() else { continue };
        let is_index = is_store(&file_name, name) || has_database && is_database_part(&file_name);
        if is_index && kept_name != Some(&file_name) {
            remove_path(&directory.join(file_name))?;
        }
    }
    // It goes last, so that an interrupted deletion is repeated.
    if has_database { remove_path(&version_path) } else { Ok(()) }
}

/// Removes the file or the directory at `path`, if there is one.
pub fn remove_path(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
