//! One copy of the archive.

use std::ops::Range;
use std::{fmt, io};

use bytes::Bytes;

/// The objects of one chain. Paths are separated by `/`. A missing object is `ErrorKind::NotFound`, and a failure that
/// says nothing about the object is `ErrorKind::NotConnected`. Any other error of a read may concern only its object.
/// `ErrorKind::ResourceBusy` is an error response of a server, and `ErrorKind::Other` a read error of a file. After
/// either, the object may still be intact.
pub trait Location: fmt::Display + Send + Sync {
    /// The object appears atomically, and is then durable.
    fn write_object(&self, path: &str, bytes: Bytes) -> io::Result<()>;
    /// Makes an existing object durable. It can be readable after a failed or interrupted write, or an operator's copy.
    fn sync_object(&self, path: &str) -> io::Result<()>;
    /// Without `range`, reads the whole object.
    fn read_object(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes>;
    /// As [`Self::read_object`], with a short timeout, because another location may have the object.
    fn read_with_short_timeout(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.read_object(path, range)
    }
    /// Returns the names of the objects and the directories in `directory`, which need not exist.
    fn list_names(&self, directory: &str) -> io::Result<Vec<String>>;
    /// Returns this location with all reads and listings bound to the volume that is mounted now, so that no unmount
    /// separates an identity check from the requests that rely on it. Returns `None` if it has no such volume.
    fn pin_volume(&self) -> io::Result<Option<Box<dyn Location + '_>>> {
        Ok(None)
    }
}

pub fn is_unreachable(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotConnected
}

/// Whether the location has answered without showing that the object is missing or damaged.
pub(crate) fn is_refused(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ResourceBusy || is_unreadable(error)
}

/// Unlike an error response of a server, it is often permanent.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::Other
}

pub(crate) fn build_damage_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

pub(crate) fn build_unreachable_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::NotConnected, message)
}
