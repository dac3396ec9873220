//! The file operations that storage needs, and their implementation on the real file system.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::DirectoryLock;
use crate::error::{IoContext, StorageResult};

const PAGE_BYTES: usize = 4096;

/// What distinguishes a file from its copies. It survives a rename, a change of owner, a remount and a reboot,
/// which rules out the change time and the device number.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct FileIdentity {
    pub(crate) inode_number: u64,
    /// Nanoseconds since the Unix epoch, if the file system reports it. ext4 reuses an inode number at once.
    pub(crate) birth_time_nanos: Option<u64>,
}

impl FileIdentity {
    /// A kernel upgrade can make a file system report birth times, so a missing one matches any.
    pub(crate) fn is_same_file(self, other: Self) -> bool {
        self.inode_number == other.inode_number
            && self.birth_time_nanos.zip(other.birth_time_nanos).is_none_or(|(own, other)| own == other)
    }
}

/// A directory tree. Paths are relative and separated by `/`; the root directory is `""`.
/// Creating, renaming and removing a file are durable only after `sync_directory`.
pub trait Disk: Send + Sync {
    /// Durably creates `directory` unless it exists.
    fn create_directory(&self, directory: &str) -> io::Result<()>;
    /// Creates an empty file for appending, replacing any file at `path`.
    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Opens a file for reading. The handle stays valid after the file is renamed or removed.
    fn open_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>>;
    fn get_identity(&self, path: &str) -> io::Result<FileIdentity>;
    /// Returns the names of the files and directories in `directory`, in ascending order.
    fn list_files(&self, directory: &str) -> io::Result<Vec<String>>;
    /// Atomically replaces `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove_file(&self, path: &str) -> io::Result<()>;
    /// Does nothing if `directory` has files.
    fn remove_empty_directory(&self, _directory: &str) {}
    fn sync_directory(&self, directory: &str) -> io::Result<()>;
    /// Returns an unpredictable number for a new file. A simulation derives it from its state, to stay reproducible.
    fn generate_secret(&self) -> u64 {
        rand::random()
    }
}

/// An open file. Written bytes are durable only after `sync_data`.
pub trait DiskFile: Send + Sync {
    fn get_size(&self) -> io::Result<u64>;
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()>;
    /// Like `append_bytes`, for bytes that small overwrites will replace.
    fn append_padding(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.append_bytes(bytes)
    }
    /// Replaces durable bytes, and does not change the file's size.
    fn overwrite_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync_data(&self) -> io::Result<()>;
    /// A hint that the durable bytes will not be read soon.
    fn evict_cached_pages(&self) {}
    /// A hint that a read of this handle is not followed by one of the next bytes.
    fn disable_read_ahead(&self) {}
}

pub(crate) fn get_parent_directory(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(directory, _)| directory)
}

/// A directory of the real file system.
#[derive(Debug)]
pub struct FileSystemDisk {
    root: PathBuf,
    _lock: DirectoryLock,
}

impl FileSystemDisk {
    /// Uses the existing directory `root` without locking it.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        // The empty path, which is the parent of a bare file name, cannot be opened for fsync.
        Self { root: Path::new(".").join(root.into()), _lock: DirectoryLock::default() }
    }

    /// Creates `root` unless it exists, and locks it against other processes until the value is dropped.
    pub fn open_exclusive(root: impl Into<PathBuf>) -> StorageResult<Self> {
        let root = root.into();
        let display_path = root.display().to_string();
        let mut disk = Self::new(root);
        disk.create_directory("").add_context("create", &display_path)?;
        disk._lock = DirectoryLock::lock_exclusive(&disk.root).add_context("lock", &display_path)?;
        Ok(disk)
    }
}

impl Disk for FileSystemDisk {
    fn create_directory(&self, directory: &str) -> io::Result<()> {
        let path = self.root.join(directory);
        let is_new = !path.is_dir();
        fs::create_dir_all(&path)?;
        match File::open(path.join("..")) {
            // An existing directory is synced in case this user's last attempt created it. Under such a parent,
            // another user did.
            Err(error) if !is_new && error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
            parent => parent?.sync_all(),
        }
    }

    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(File::create(self.root.join(path))?))
    }

    fn open_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(File::open(self.root.join(path))?))
    }

    fn get_identity(&self, path: &str) -> io::Result<FileIdentity> {
        let metadata = fs::metadata(self.root.join(path))?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let birth_time_nanos = birth_time.map(|time| time.as_nanos() as u64);
        Ok(FileIdentity { inode_number: metadata.ino(), birth_time_nanos })
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.root.join(directory))? {
            names.extend(entry?.file_name().into_string().ok());
        }
        names.sort();
        Ok(names)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(path))
    }

    fn remove_empty_directory(&self, directory: &str) {
        let _ = fs::remove_dir(self.root.join(directory));
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        File::open(self.root.join(directory))?.sync_all()
    }
}

impl DiskFile for File {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)
    }

    /// Linux sizes a folio of the page cache by the write that creates it, and an overwrite dirties the whole folio.
    fn append_padding(&mut self, bytes: &[u8]) -> io::Result<()> {
        bytes.chunks(PAGE_BYTES).try_for_each(|page| self.write_all(page))
    }

    fn overwrite_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }

    #[cfg(target_os = "linux")]
    fn evict_cached_pages(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn disable_read_ahead(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::Random);
    }
}
