//! A [`Location`] in a directory or an S3-compatible bucket.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io};

use bytes::Bytes;
use futures_util::TryStreamExt;
use jonquil_types::ChainId;
use object_store::client::HttpError;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::bucket::{Bucket, open_bucket};
use crate::bundle::MANIFEST_EXTENSION;
use crate::deadline::Deadline;
use crate::directory::{ArchiveDirectory, PinnedRoot};
use crate::location::{build_damage_error, build_unreachable_error};
use crate::secrets::{Secrets, may_contain_secret};
use crate::{Location, is_unreachable};

/// Above the largest block with its receipts.
const MAX_OBJECT_BYTES: u64 = 600 << 20;
/// The time without progress after which a read fails, if a client waits for it.
const CLIENT_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// A read of a file shows progress after each chunk of this size.
const FILE_CHUNK_BYTES: u64 = 64 << 10;
/// A third of a client's default timeout.
const SHORT_READ_TIMEOUT: Duration = Duration::from_millis(500);
const OBJECT_TIMEOUT: Duration = Duration::from_secs(30);
/// For this long after a read has timed out, one read at a time gets `SHORT_READ_TIMEOUT`. The others fail at once, so
/// that they occupy no thread.
const READ_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The same for the requests with `OBJECT_TIMEOUT`, which would hold up the archiver's work on the other locations.
const OBJECT_RETRY_DELAY: Duration = OBJECT_TIMEOUT;

/// The threads that perform the requests of a location. A hung file system keeps one for each request, so locations must
/// not share them.
pub struct LocationRuntime {
    /// `None` only during the drop.
    runtime: Option<Runtime>,
    is_cancelled: watch::Sender<bool>,
}

pub struct ObjectLocation {
    /// The address without its options, which may hold credentials.
    name: String,
    store: Box<dyn ObjectStore>,
    root: Root,
    secrets: Secrets,
    runtime: Arc<LocationRuntime>,
    last_read_failure: Mutex<Option<(Instant, String)>>,
    /// Held by the read that tests whether the outage of `last_read_failure` has ended.
    probe_lock: Mutex<()>,
}

/// Where the objects of the chain are in the store.
enum Root {
    Bucket(ObjectPath),
    Directory(Arc<ArchiveDirectory>),
}

/// The result of [`Location::pin_volume`] for a directory. Writes take the configured path, because one that has timed out
/// may continue after the descriptor's number has been reused.
struct PinnedLocation<'a> {
    location: &'a ObjectLocation,
    root: PinnedRoot,
}

impl LocationRuntime {
    pub fn new() -> io::Result<Arc<Self>> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(2).max_blocking_threads(16).thread_name("archive-io");
        let runtime = jonquil_dial::build_runtime(&mut builder)?;
        Ok(Arc::new(Self { runtime: Some(runtime), is_cancelled: watch::Sender::new(false) }))
    }

    /// Makes the open requests and all later ones fail.
    pub fn cancel_requests(&self) {
        self.is_cancelled.send_replace(true);
    }
}

impl Drop for LocationRuntime {
    /// Does not wait for a file system that hangs.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn is_transport_error(error: &(dyn std::error::Error + 'static)) -> bool {
    error.is::<HttpError>() || error.source().is_some_and(is_transport_error)
}

/// For the requests whose failure says nothing about a stored object.
fn mark_unreachable(error: io::Error) -> io::Error {
    build_unreachable_error(error.to_string())
}

async fn read_file(file: File, range: Range<u64>, deadline: &Deadline) -> io::Result<Bytes> {
    let (file, mut body) = (Arc::new(file), Vec::with_capacity((range.end - range.start) as usize));
    for offset in range.clone().step_by(FILE_CHUNK_BYTES as usize) {
        deadline.record_progress(0);
        let (file, mut chunk) = (file.clone(), vec![0; FILE_CHUNK_BYTES.min(range.end - offset) as usize]);
        let read_chunk = move || file.read_exact_at(&mut chunk, offset).map(|()| chunk);
        body.extend(tokio::task::spawn_blocking(read_chunk).await??);
    }
    Ok(body.into())
}

async fn read_body(response: GetResult, deadline: &Deadline) -> object_store::Result<Bytes> {
    let byte_count = response.range.end - response.range.start;
    let mut chunks = match response.payload {
        GetResultPayload::Stream(chunks) => chunks,
        GetResultPayload::File(file, path) => {
            return read_file(file, response.range, deadline).await.map_err(|error| {
                object_store::Error::Generic {
                    store: "directory",
                    source: format!("cannot read {}: {error}", path.display()).into(),
                }
            });
        }
    };
    let mut body = Vec::with_capacity(byte_count.min(MAX_OBJECT_BYTES) as usize);
    deadline.record_progress(0);
    while let Some(chunk) = chunks.try_next().await? {
        deadline.record_progress(0);
        body.extend_from_slice(&chunk);
    }
    Ok(body.into())
}

impl ObjectLocation {
    /// `address` is a directory, which is relative to `base_directory`, or `s3://BUCKET/PREFIX?OPTION=VALUE`. Performs no request.
    pub fn new(
        address: &str,
        base_directory: &Path,
        chain_id: ChainId,
        runtime: Arc<LocationRuntime>,
    ) -> io::Result<Self> {
        let name = address.split_once('?').map_or(address, |(name, _)| name).to_owned();
        if may_contain_secret(&name) {
            let message = "an archive's address has a port or credentials before its options; expected \
                s3://BUCKET/PREFIX?endpoint=URL&access_key_id=KEY&secret_access_key=SECRET";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let (store, root, secrets): (Box<dyn ObjectStore>, _, _) = if address.contains("://") {
            let Bucket { store, prefix, secrets } = open_bucket(address).map_err(|error| {
                io::Error::new(io::ErrorKind::InvalidInput, format!("archive {name}: {error}"))
            })?;
            (Box::new(store), Root::Bucket(prefix.join(chain_id.to_string())), secrets)
        } else {
            let directory = ArchiveDirectory::new(base_directory.join(address), chain_id.to_string())?;
            (
                Box::new(LocalFileSystem::new().with_fsync(true)),
                Root::Directory(directory.into()),
                Secrets::default(),
            )
        };
        Ok(Self {
            name,
            store,
            root,
            secrets,
            runtime,
            last_read_failure: Mutex::default(),
            probe_lock: Mutex::default(),
        })
    }

    async fn resolve_path(&self, pinned_root: Option<&Path>, path: &str) -> io::Result<ObjectPath> {
        let root = match (&self.root, pinned_root) {
            (Root::Bucket(prefix), _) => prefix.clone(),
            (_, Some(root)) => ObjectPath::from_absolute_path(root).map_err(io::Error::other)?,
            (Root::Directory(directory), None) => {
                let directory = directory.clone();
                let root = tokio::task::spawn_blocking(move || directory.resolve_root()).await??;
                ObjectPath::from_absolute_path(root).map_err(io::Error::other)?
            }
        };
        Ok(path.split('/').fold(root, ObjectPath::join))
    }

    fn build_unreachable_error(&self, reason: impl fmt::Display) -> io::Error {
        build_unreachable_error(format!("cannot reach the archive {self}: {reason}"))
    }

    /// `request` takes the store's path for `path`.
    fn run_request<T>(
        &self,
        pinned_root: Option<&Path>,
        path: &str,
        deadline: &Deadline,
        request: impl AsyncFnOnce(&ObjectPath) -> object_store::Result<T>,
    ) -> io::Result<T> {
        let request = async {
            let path = self
                .resolve_path(pinned_root, path)
                .await
                .map_err(|error| self.build_unreachable_error(error))?;
            request(&path).await.map_err(|error| match error {
                object_store::Error::NotFound { path, .. } => {
                    io::Error::new(io::ErrorKind::NotFound, format!("the archive {self} lacks {path}"))
                }
                error if is_transport_error(&error) => {
                    self.build_unreachable_error(self.secrets.describe_error(error))
                }
                error => io::Error::new(
                    match self.root {
                        Root::Bucket(_) => io::ErrorKind::ResourceBusy,
                        Root::Directory(_) => io::ErrorKind::Other,
                    },
                    format!("the archive {self} failed: {}", self.secrets.describe_error(error)),
                ),
            })
        };
        self.wait_for_request(deadline, request)
    }

    /// Runs a read or a listing with `timeout`, or as a probe if one has timed out within `retry_delay`.
    fn run_query<T>(
        &self,
        timeout: Duration,
        retry_delay: Duration,
        query: impl FnOnce(&Deadline) -> io::Result<T>,
    ) -> io::Result<T> {
        let recent_failure = self.last_read_failure.lock().clone().filter(|it| it.0.elapsed() < retry_delay);
        let lock_probe =
            |(_, message)| self.probe_lock.try_lock().ok_or_else(|| build_unreachable_error(message));
        let probe_guard = recent_failure.map(lock_probe).transpose()?;
        let deadline = Deadline::new(if probe_guard.is_some() { SHORT_READ_TIMEOUT } else { timeout });
        let result = query(&deadline);
        match &result {
            Err(error) if is_unreachable(error) => {
                if deadline.has_expired() && deadline.timeout > SHORT_READ_TIMEOUT {
                    *self.last_read_failure.lock() = Some((Instant::now(), error.to_string()));
                }
            }
            _ => *self.last_read_failure.lock() = None,
        }
        result
    }

    fn fetch_object(
        &self,
        pinned_root: Option<&Path>,
        path: &str,
        range: Option<Range<u64>>,
        deadline: &Deadline,
    ) -> io::Result<Bytes> {
        let result = self.run_request(pinned_root, path, deadline, async |path| {
            let end_offset = range.as_ref().map_or(0, |range| range.end);
            match self.store.get_opts(path, GetOptions::new().with_range(range)).await {
                Ok(response) if response.meta.size > MAX_OBJECT_BYTES => Ok(None),
                Ok(response) => read_body(response, deadline).await.map(Some),
                // The error for a range beyond a truncated object has no kind of its own.
                Err(object_store::Error::Generic { .. })
                    if end_offset > 0 && self.store.head(path).await?.size < end_offset =>
                {
                    Ok(None)
                }
                Err(error) => Err(error),
            }
        });
        result?.ok_or_else(|| {
            build_damage_error(format!("{path} in {self} is truncated, or exceeds {MAX_OBJECT_BYTES} bytes"))
        })
    }

    fn read_object_in(
        &self,
        pinned_root: Option<&Path>,
        path: &str,
        range: Option<Range<u64>>,
    ) -> io::Result<Bytes> {
        let is_for_client = range.is_some() || path.ends_with(MANIFEST_EXTENSION);
        let (timeout, retry_delay) = match is_for_client {
            true => (CLIENT_READ_TIMEOUT, READ_RETRY_DELAY),
            false => (OBJECT_TIMEOUT, OBJECT_RETRY_DELAY),
        };
        self.run_query(timeout, retry_delay, |deadline| self.fetch_object(pinned_root, path, range, deadline))
    }

    fn read_with_short_timeout_in(
        &self,
        pinned_root: Option<&Path>,
        path: &str,
        range: Option<Range<u64>>,
    ) -> io::Result<Bytes> {
        self.run_query(SHORT_READ_TIMEOUT, READ_RETRY_DELAY, |deadline| {
            self.fetch_object(pinned_root, path, range, deadline)
        })
    }

    fn list_names_in(&self, pinned_root: Option<&Path>, directory: &str) -> io::Result<Vec<String>> {
        let list_directory = |deadline: &Deadline| {
            self.run_request(pinned_root, directory, deadline, async |path| {
                self.store.list_with_delimiter(Some(path)).await
            })
        };
        let listing =
            self.run_query(OBJECT_TIMEOUT, OBJECT_RETRY_DELAY, list_directory).map_err(mark_unreachable)?;
        let paths =
            listing.common_prefixes.iter().chain(listing.objects.iter().map(|object| &object.location));
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    fn wait_for_request<T>(
        &self,
        deadline: &Deadline,
        request: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let mut is_cancelled = self.runtime.is_cancelled.subscribe();
        self.runtime.runtime.as_ref().expect("the runtime is not dropped").handle().block_on(async {
            tokio::select! {
                biased;
                _ = is_cancelled.wait_for(|is_cancelled| *is_cancelled) => Err(self.build_unreachable_error("the node is stopping")),
                result = request => result,
                () = deadline.wait_for_expiry() => Err(self.build_unreachable_error(format!("no progress within {:?}", deadline.timeout))),
            }
        })
    }
}

impl fmt::Display for ObjectLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

impl Location for ObjectLocation {
    fn write_object(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        let deadline = Deadline::new(OBJECT_TIMEOUT);
        deadline.record_progress(bytes.len() as u64);
        self.run_request(None, path, &deadline, async |path| self.store.put(path, bytes.into()).await)
            .map(drop)
            .map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => self.build_unreachable_error("the bucket does not exist"),
                _ => mark_unreachable(error),
            })
    }

    fn sync_object(&self, path: &str) -> io::Result<()> {
        let Root::Directory(directory) = &self.root else { return Ok(()) };
        let (directory, file_path) = (directory.clone(), path.to_owned());
        self.wait_for_request(&Deadline::new(OBJECT_TIMEOUT), async {
            let result = tokio::task::spawn_blocking(move || directory.sync_file(&file_path)).await?;
            result.map_err(|error| self.build_unreachable_error(format!("cannot sync {path}: {error}")))
        })
    }

    fn read_object(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.read_object_in(None, path, range)
    }

    fn read_with_short_timeout(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.read_with_short_timeout_in(None, path, range)
    }

    fn list_names(&self, directory: &str) -> io::Result<Vec<String>> {
        self.list_names_in(None, directory)
    }

    fn pin_volume(&self) -> io::Result<Option<Box<dyn Location + '_>>> {
        let Root::Directory(directory) = &self.root else { return Ok(None) };
        let directory = directory.clone();
        let request = async {
            let result = tokio::task::spawn_blocking(move || directory.pin_root()).await?;
            result.map_err(|error| self.build_unreachable_error(error))
        };
        let root = self.run_query(OBJECT_TIMEOUT, OBJECT_RETRY_DELAY, |deadline| {
            self.wait_for_request(deadline, request)
        })?;
        Ok(root.map(|root| Box::new(PinnedLocation { location: self, root }) as _))
    }
}

impl PinnedLocation<'_> {
    /// Passes the pinned root to `request`, and names the original one in its error.
    fn run_request<T>(&self, request: impl FnOnce(Option<&Path>) -> io::Result<T>) -> io::Result<T> {
        request(Some(&self.root.path)).map_err(|error| {
            let [path, original_path] =
                [&self.root.path, &self.root.original_path].map(|it| it.to_string_lossy());
            io::Error::new(error.kind(), error.to_string().replace(&*path, &original_path))
        })
    }
}

impl fmt::Display for PinnedLocation<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.location.fmt(formatter)
    }
}

impl Location for PinnedLocation<'_> {
    fn write_object(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.location.write_object(path, bytes)
    }

    fn sync_object(&self, path: &str) -> io::Result<()> {
        self.location.sync_object(path)
    }

    fn read_object(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.run_request(|root| self.location.read_object_in(root, path, range))
    }

    fn read_with_short_timeout(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.run_request(|root| self.location.read_with_short_timeout_in(root, path, range))
    }

    fn list_names(&self, directory: &str) -> io::Result<Vec<String>> {
        self.run_request(|root| self.location.list_names_in(root, directory))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn size_of_a_file_does_not_extend_the_timeout_of_a_hung_read() {
        let (directory, content) =
            (tempfile::tempdir().unwrap(), Vec::from_iter((0..4_000_000).map(|it| (it % 251) as u8)));
        std::fs::write(directory.path().join("object"), &content).unwrap();
        let store = LocalFileSystem::new_with_prefix(directory.path()).unwrap();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.max_blocking_threads(1).enable_time().build().unwrap().block_on(async {
            let options = GetOptions::new().with_range(Some(5..3_999_999));
            let response = store.get_opts(&"object".into(), options).await.unwrap();
            // The read hangs while this occupies the only blocking thread.
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || receiver.recv());
            let deadline = Deadline::new(Duration::ZERO);
            let mut read = Box::pin(read_body(response, &deadline));
            assert!((&mut read).now_or_never().is_none() && deadline.has_expired());
            drop(sender);
            assert!(read.await.unwrap() == content[5..3_999_999]);
        });
    }
}
