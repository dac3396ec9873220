//! A [`Disk`] that measures the fsyncs of the files that it creates, and reports each slow fsync to its thread.

use std::cell::OnceCell;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_storage::{Disk, DiskFile, FileIdentity};
use prometheus_client::metrics::histogram::Histogram;

use super::metrics::HistogramFamily;

/// The first part of a path, which is also the label value.
const FILE_KINDS: [&str; 3] = ["votes", "blocks", "checkpoints"];
/// A report would wake the engine thread, which a vote on a fast disk must not wait for.
const MIN_REPORTED_FSYNC_DURATION: Duration = Duration::from_millis(100);

thread_local! {
    static SLOW_FSYNC_HANDLER: OnceCell<Box<dyn Fn()>> = const { OnceCell::new() };
}

pub(super) struct TimedDisk {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) fsync_seconds: HistogramFamily,
}

struct TimedFile {
    file: Box<dyn DiskFile>,
    fsync_seconds: Histogram,
}

/// `handler` runs after each slow fsync of the calling thread, and so shows progress inside a write.
pub(crate) fn set_slow_fsync_handler(handler: impl Fn() + 'static) {
    SLOW_FSYNC_HANDLER.with(|cell| _ = cell.set(Box::new(handler)));
}

/// Returns the duration of `sync`.
fn run_fsync(sync: impl FnOnce() -> io::Result<()>) -> io::Result<Duration> {
    let started_at = Instant::now();
    sync()?;
    let duration = started_at.elapsed();
    if duration >= MIN_REPORTED_FSYNC_DURATION {
        SLOW_FSYNC_HANDLER.with(|cell| cell.get().map(|handler| handler()));
    }
    Ok(duration)
}

impl Disk for TimedDisk {
    fn create_directory(&self, directory: &str) -> io::Result<()> {
        self.disk.create_directory(directory)
    }

    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        let kind = FILE_KINDS.into_iter().find(|kind| path.starts_with(kind)).unwrap_or("other");
        let fsync_seconds = self.fsync_seconds.get_or_create_owned(&[("file", kind)]);
        Ok(Box::new(TimedFile { file: self.disk.create_file(path)?, fsync_seconds }))
    }

    fn open_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        self.disk.open_file(path)
    }

    fn get_identity(&self, path: &str) -> io::Result<FileIdentity> {
        self.disk.get_identity(path)
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        self.disk.list_files(directory)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename_file(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn remove_empty_directory(&self, directory: &str) {
        self.disk.remove_empty_directory(directory)
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        run_fsync(|| self.disk.sync_directory(directory)).map(drop)
    }
}

impl DiskFile for TimedFile {
    fn get_size(&self) -> io::Result<u64> {
        self.file.get_size()
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_bytes(offset, buffer)
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.append_bytes(bytes)
    }

    fn append_padding(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.append_padding(bytes)
    }

    fn overwrite_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.overwrite_bytes(offset, bytes)
    }

    fn evict_cached_pages(&self) {
        self.file.evict_cached_pages();
    }

    fn sync_data(&self) -> io::Result<()> {
        run_fsync(|| self.file.sync_data()).map(|duration| self.fsync_seconds.observe(duration.as_secs_f64()))
    }
}
