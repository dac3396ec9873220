//! The file system operations of an archive in a directory that `object_store` lacks. All of them block.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Component, Path, PathBuf};
use std::sync::Once;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

pub(crate) struct ArchiveDirectory {
    /// The configured path, which is absolute. It must exist.
    path: PathBuf,
    /// The name of the chain's subdirectory.
    chain_name: String,
    legacy_warning: Once,
}

/// The directory of the chain's objects in one volume, wherever that is mounted later.
pub(crate) struct PinnedRoot {
    /// Resolves through `_descriptor`.
    pub path: PathBuf,
    /// The result of [`ArchiveDirectory::resolve_root`], for error messages.
    pub original_path: PathBuf,
    _descriptor: OwnedFd,
}

/// Resolves each `..` of `path` without following symbolic links.
fn normalize_lexically(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for component in path.components() {
        match component {
            Component::ParentDir => _ = normalized.pop(),
            component => normalized.push(component),
        }
    }
    normalized
}

impl ArchiveDirectory {
    pub fn new(path: PathBuf, chain_name: String) -> io::Result<Self> {
        Ok(Self { path: std::path::absolute(path)?, chain_name, legacy_warning: Once::new() })
    }

    /// Returns the directory of the chain's objects, whose parent exists. A path is resolved for each request, because its
    /// volume may be mounted later.
    pub fn resolve_root(&self) -> io::Result<PathBuf> {
        let root = self.path.canonicalize()?.join(&self.chain_name);
        if self.path.components().any(|it| it == Component::ParentDir) && !root.exists() {
            // Earlier versions wrote here, which differs from `root` if a symbolic link precedes `..`.
            let legacy_root = normalize_lexically(&self.path).join(&self.chain_name);
            if legacy_root.exists() && !root.exists() {
                self.legacy_warning.call_once(|| {
                    tracing::warn!(
                        "using the archive's objects in {}; move that directory to {} while the node is stopped",
                        legacy_root.display(),
                        root.display()
                    )
                });
                return Ok(legacy_root);
            }
        }
        Ok(root)
    }

    /// Opens the directory of the chain's objects, or its parent if it does not exist. Returns `None` without `/proc`.
    pub fn pin_root(&self) -> io::Result<Option<PinnedRoot>> {
        let (original_path, flags) =
            (self.resolve_root()?, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC);
        let open_directory = |path: &Path| rustix::fs::open(path, flags, Mode::empty());
        let (descriptor, relative_path) = match open_directory(&original_path) {
            Err(Errno::NOENT) => {
                (open_directory(&original_path.with_file_name("."))?, Some(&self.chain_name))
            }
            result => (result?, None),
        };
        let mut path = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
        if !path.is_symlink() {
            return Ok(None);
        }
        path.extend(relative_path);
        Ok(Some(PinnedRoot { path, original_path, _descriptor: descriptor }))
    }

    /// Fsyncs the file at `path`, and each directory from its parent up to the archive's.
    pub fn sync_file(&self, path: &str) -> io::Result<()> {
        let (file_path, depth) = (self.resolve_root()?.join(path), path.split('/').count());
        file_path.ancestors().take(depth + 2).try_for_each(|path| File::open(path)?.sync_all())
    }
}
