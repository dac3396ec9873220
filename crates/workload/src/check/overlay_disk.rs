//! Lets the storage code open a data directory without changing it. Opening a log rewrites its tail.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::Result;
use jonquil_storage::{DirectoryLock, Disk, DiskFile, FileIdentity, FileSystemDisk};
use tempfile::TempDir;

/// Reads `original`, and writes to a temporary directory.
pub struct OverlayDisk {
    original: FileSystemDisk,
    changes: FileSystemDisk,
    /// The files of `original` that were removed or replaced.
    hidden_paths: Mutex<BTreeSet<String>>,
    original_root: PathBuf,
    directory: TempDir,
    _lock: DirectoryLock,
}

fn ignore_missing_file<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl OverlayDisk {
    /// Fails for a running node, and keeps a node from starting.
    pub fn open_directory(root: &Path) -> Result<Self> {
        let lock = DirectoryLock::lock_shared(root)?;
        let directory = TempDir::with_prefix("jonquil-check-")?;
        Ok(Self {
            original: FileSystemDisk::new(root),
            changes: FileSystemDisk::new(directory.path()),
            hidden_paths: Mutex::default(),
            original_root: std::path::absolute(root)?,
            directory,
            _lock: lock,
        })
    }

    fn hide_original(&self, path: &str) {
        self.hidden_paths.lock().expect("no holder panics").insert(path.to_owned());
    }

    fn is_hidden(&self, path: &str) -> bool {
        self.hidden_paths.lock().expect("no holder panics").contains(path)
    }

    fn select_disk(&self, path: &str) -> &FileSystemDisk {
        if self.is_hidden(path) { &self.changes } else { &self.original }
    }
}

impl Disk for OverlayDisk {
    fn create_directory(&self, directory: &str) -> io::Result<()> {
        self.changes.create_directory(directory)
    }

    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        self.hide_original(path);
        self.changes.create_file(path)
    }

    fn open_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        self.select_disk(path).open_file(path)
    }

    fn get_identity(&self, path: &str) -> io::Result<FileIdentity> {
        self.select_disk(path).get_identity(path)
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut names = ignore_missing_file(self.original.list_files(directory))?.unwrap_or_default();
        names.retain(|name| !self.is_hidden(&Path::new(directory).join(name).to_string_lossy()));
        names.extend(self.changes.list_files(directory)?);
        names.sort();
        Ok(names)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        if !self.is_hidden(from) {
            std::os::unix::fs::symlink(self.original_root.join(from), self.directory.path().join(from))?;
            self.hide_original(from);
        }
        self.changes.rename_file(from, to).inspect(|()| self.hide_original(to))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.hide_original(path);
        ignore_missing_file(self.changes.remove_file(path)).map(drop)
    }

    fn sync_directory(&self, _directory: &str) -> io::Result<()> {
        Ok(())
    }
}
