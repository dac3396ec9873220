//! Makes the LSM tree library safe to use on damaged files.
//!
//! The library verifies each block of a table. It does not verify its list of tables, from which it takes
//! allocation sizes, and it panics on some malformed content.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::{fs, io};

use lsm_tree::{AbstractTree, AnyTree, Config, SequenceNumberCounter};
use rustix::io::Errno;

thread_local! {
    static IS_PANIC_CAUGHT: Cell<bool> = const { Cell::new(false) };
}

pub type StoreResult<T> = Result<T, StoreError>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Library(#[from] lsm_tree::Error),
    #[error("the list of tables does not match its checksum")]
    ManifestMismatch,
    #[error("the storage library panicked")]
    Panic,
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Library(error.into())
    }
}

impl StoreError {
    /// Whether a resource is exhausted, which says nothing about the files and which a rebuild would not cure.
    pub fn is_transient(&self) -> bool {
        let Self::Library(lsm_tree::Error::Io(error)) = self else { return false };
        [Errno::NOSPC, Errno::DQUOT, Errno::MFILE, Errno::NFILE, Errno::NOMEM].into_iter().any(|code| {
            // `tempfile` wraps the error of the system call, and keeps only its kind.
            Errno::from_io_error(error).map_or(error.kind() == code.kind(), |actual| actual == code)
        })
    }
}

/// Whether the index catches a panic of this thread, so that a panic hook must not end the process.
pub fn is_panic_caught() -> bool {
    IS_PANIC_CAUGHT.get()
}

/// Every call of the library goes through this function. After a panic the tree is only dropped and deleted.
pub fn catch_panic<T>(call: impl FnOnce() -> StoreResult<T>) -> StoreResult<T> {
    let was_caught = IS_PANIC_CAUGHT.replace(true);
    let result = catch_unwind(AssertUnwindSafe(call));
    IS_PANIC_CAUGHT.set(was_caught);
    result.unwrap_or(Err(StoreError::Panic))
}

/// Opens or creates the tree in `directory`.
pub fn open_tree(directory: &Path, configure: impl FnOnce(Config) -> Config) -> StoreResult<AnyTree> {
    catch_panic(|| {
        verify_manifest(directory)?;
        let sequence = SequenceNumberCounter::default();
        let tree = configure(Config::new(directory, sequence.clone(), Default::default())).open()?;
        sequence.set(tree.get_highest_seqno().unwrap_or(0) + 1);
        Ok(tree)
    })
}

/// The file `current` has the number of the manifest and its checksum. A new tree has no directory.
fn verify_manifest(directory: &Path) -> StoreResult<()> {
    let pointer = match fs::read(directory.join("current")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !directory.exists() => return Ok(()),
        result => result?,
    };
    let (number, checksum, _checksum_type): (u64, u128, u8) = borsh::from_slice(&pointer)?;
    let manifest = fs::read(directory.join(format!("v{number}")))?;
    if xxhash_rust::xxh3::xxh3_128(&manifest) == checksum {
        Ok(())
    } else {
        Err(StoreError::ManifestMismatch)
    }
}

/// Removes the file or the directory at `path`, if there is one.
pub fn remove_path(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
