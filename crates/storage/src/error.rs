//! Errors, which separate damage (recoverable from peers) from failures that stop the node.

use std::io;

use jonquil_types::ChainId;

/// `EIO`, which a read returns for an unreadable sector.
pub(crate) const MEDIA_ERROR_CODE: i32 = 5;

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
    #[error("the data directory belongs to chain {stored}, but the genesis file describes chain {expected}")]
    WrongChain { stored: ChainId, expected: ChainId },
}

impl StorageError {
    /// Whether the file does not exist.
    pub fn is_missing_file(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }
}

/// Converts a missing or damaged file to `None`, logging the damage. Other errors, such as an unknown
/// format version or a denied permission, remain errors so that intact data is never discarded.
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

pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &str) -> StorageResult<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &str) -> StorageResult<T> {
        self.map_err(|cause| StorageError::Io { operation, path: path.to_owned(), cause })
    }
}
