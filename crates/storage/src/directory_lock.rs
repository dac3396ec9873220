//! Keeps other processes from a data directory while one changes it.
//!
//! A writer locks the file `lock` and the directory itself. A copy of hard links shares the file, which keeps a second
//! writer from the other shared files. A reader locks only the directory, so such a backup and its node do not block each other.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

const LOCK_FILE_NAME: &str = "lock";

/// Lasts until it is dropped.
#[derive(Debug, Default)]
pub struct DirectoryLock(Vec<File>);

impl DirectoryLock {
    pub(crate) fn lock_exclusive(root: &Path) -> io::Result<Self> {
        let mut lock = Self::default();
        lock.add_file(File::open(root)?, File::try_lock)?;
        let file =
            File::options().write(true).create(true).truncate(false).open(root.join(LOCK_FILE_NAME))?;
        // The size needs no free space. It tells a reader that the writer also locks its directory.
        lock.add_file(file, File::try_lock)?.set_len(1)?;
        Ok(lock)
    }

    /// Fails while a writer uses `root`, and keeps one from starting. Changes no file.
    pub fn lock_shared(root: &Path) -> io::Result<Self> {
        let mut lock = Self::default();
        lock.add_file(File::open(root)?, File::try_lock_shared)?;
        match File::open(root.join(LOCK_FILE_NAME)) {
            // A node of an earlier version empties the file, and locks nothing else.
            Ok(file) if file.metadata()?.len() == 0 => _ = lock.add_file(file, File::try_lock_shared)?,
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        Ok(lock)
    }

    fn add_file(&mut self, file: File, try_lock: fn(&File) -> Result<(), TryLockError>) -> io::Result<&File> {
        try_lock(&file).map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another process is using this data directory"),
            TryLockError::Error(error) => error,
        })?;
        self.0.push(file);
        Ok(&self.0[self.0.len() - 1])
    }
}

impl Drop for DirectoryLock {
    /// Closing a file would not release its lock while a forked child has a duplicate of its descriptor.
    fn drop(&mut self) {
        self.0.iter().for_each(|file| _ = file.unlock());
    }
}
