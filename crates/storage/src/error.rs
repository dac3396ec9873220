//! Errors, which separate damage (recoverable from peers) from failures that stop the node.

use std::io;

use jonquil_types::ChainId;

/// `ENOMEM`, `ENFILE` and `EMFILE`, which concern the process and not the file that it reads.
const EXHAUSTION_ERROR_CODES: [i32; 3] = [12, 23, 24];
/// A file is unreadable once this many attempts of one operation have failed.
const MAX_READ_ATTEMPTS: usize = 3;

pub type StorageResult<T> = Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: String, cause: io::Error },
    #[error(
        "{path} has format version {version}, but this build supports versions up to {supported_version}"
    )]
    UnsupportedVersion { path: String, version: u32, supported_version: u32 },
    #[error("{path} is damaged: {reason}")]
    Damaged { path: String, reason: String },
    /// The content is unknown and may be intact, so the file must be neither replaced nor deleted.
    #[error("cannot {operation} {path} in {MAX_READ_ATTEMPTS} attempts: {cause}")]
    Unreadable { operation: &'static str, path: String, cause: io::Error },
    #[error("the data directory belongs to chain {stored}, but the genesis file describes chain {expected}")]
    WrongChain { stored: ChainId, expected: ChainId },
}

impl StorageError {
    /// Whether the file does not exist.
    pub fn is_missing_file(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    /// Whether the file is damaged or unreadable, so that another copy is needed.
    pub fn is_file_fault(&self) -> bool {
        matches!(self, Self::Damaged { .. } | Self::Unreadable { .. })
    }
}

/// Converts a missing or damaged file to `None`, logging the damage. Other errors, such as an unknown
/// format version or a failed read, remain errors so that intact data is never discarded.
pub fn discard_damage<T>(result: StorageResult<T>) -> StorageResult<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.is_missing_file() => Ok(None),
        Err(error @ StorageError::Damaged { .. }) => {
            tracing::warn!("{error}");
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Like `discard_damage`, but also converts an unreadable file. The caller must delete and replace nothing
/// because of a `None`.
pub fn skip_file_fault<T>(result: StorageResult<T>) -> StorageResult<Option<T>> {
    match result {
        Err(error @ StorageError::Unreadable { .. }) => {
            tracing::warn!("{error}");
            Ok(None)
        }
        result => discard_damage(result),
    }
}

/// Calls `read` until it succeeds, at most `MAX_READ_ATTEMPTS` times.
pub(crate) fn retry_read<T>(
    operation: &'static str,
    path: &str,
    mut read: impl FnMut() -> io::Result<T>,
) -> StorageResult<T> {
    let concerns_file = |cause: &io::Error| {
        cause.kind() != io::ErrorKind::NotFound
            && cause.raw_os_error().is_some_and(|code| !EXHAUSTION_ERROR_CODES.contains(&code))
    };
    let mut attempt_count = 1;
    loop {
        match read() {
            Err(cause) if concerns_file(&cause) && attempt_count < MAX_READ_ATTEMPTS => attempt_count += 1,
            Err(cause) if concerns_file(&cause) => {
                return Err(StorageError::Unreadable { operation, path: path.to_owned(), cause });
            }
            result => return result.add_context(operation, path),
        }
    }
}

pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &str) -> StorageResult<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &str) -> StorageResult<T> {
        self.map_err(|cause| StorageError::Io { operation, path: path.to_owned(), cause })
    }
}
