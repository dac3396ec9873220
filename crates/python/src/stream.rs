//! A subscription. A task of its own receives the updates, so a wait that is cancelled suspends and loses nothing.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_api::locks::Mutex;
use jonquil_client::{BookStream, BookUpdate, ClientError, Stream, Verified};
use jonquil_exchange::OrderBook;
use pyo3::prelude::*;
use tokio::sync::watch;
use tokio::task::AbortHandle;

use crate::call::Call;
use crate::conversion::{PythonResult, ToPython};
use crate::errors::{build_closed_error, convert_error};
use crate::executor::Executor;

/// The task pauses while this many updates are waiting for the caller.
const MAX_QUEUED_UPDATES: usize = 64;

type Update = Result<Box<dyn ToPython + Send + Sync>, ClientError>;

/// An update of a [`BookStream`], and the book after it.
pub struct BookState(pub Verified<BookUpdate>, pub OrderBook);

#[pyclass(frozen, generic, module = "jonquil._native")]
pub struct NativeStream {
    queue: watch::Sender<UpdateQueue>,
    task: AbortHandle,
    executor: Arc<Executor>,
}

#[derive(Default)]
struct UpdateQueue {
    updates: VecDeque<Update>,
    /// Set when a caller waits for an update, and cleared by an error.
    is_requested: bool,
    is_closed: bool,
}

/// Closes the queue when the task ends for any reason, so that no waiter hangs.
struct QueueWriter(watch::Sender<UpdateQueue>);

/// A [`NativeStream`] that is not yet a Python object.
pub struct OpenedStream(Mutex<Option<NativeStream>>);

/// A stream of the client library whose updates convert to Python objects.
pub trait UpdateSource: Send + 'static {
    fn receive_boxed_update(&mut self) -> impl Future<Output = Update> + Send;
}

/// A [`BookStream`] whose updates come with the best `depth` levels of each side.
pub struct BookSource {
    pub stream: BookStream,
    pub depth: u32,
}

impl<T: Send + Sync + 'static> UpdateSource for Stream<T>
where
    Verified<T>: ToPython,
{
    async fn receive_boxed_update(&mut self) -> Update {
        Ok(Box::new(self.receive_update().await?))
    }
}

impl UpdateSource for BookSource {
    async fn receive_boxed_update(&mut self) -> Update {
        let update = self.stream.receive_update().await?;
        Ok(Box::new(BookState(update, self.stream.get_book(self.depth))))
    }
}

impl QueueWriter {
    async fn receive_updates(self, mut source: impl UpdateSource) {
        let mut changes = self.0.subscribe();
        while changes
            .wait_for(|queue| queue.is_requested && queue.updates.len() < MAX_QUEUED_UPDATES)
            .await
            .is_ok()
        {
            let update = source.receive_boxed_update().await;
            self.0.send_modify(|queue| {
                queue.is_requested = update.is_ok();
                queue.updates.push_back(update);
            });
        }
    }
}

impl Drop for QueueWriter {
    fn drop(&mut self) {
        self.0.send_modify(|queue| *queue = UpdateQueue { is_closed: true, ..UpdateQueue::default() });
    }
}

pub async fn open_stream<S: UpdateSource>(
    executor: Arc<Executor>,
    subscription: impl Future<Output = Result<S, ClientError>>,
) -> Result<OpenedStream, ClientError> {
    let (source, queue) = (subscription.await?, watch::Sender::default());
    let task = tokio::spawn(QueueWriter(queue.clone()).receive_updates(source)).abort_handle();
    Ok(OpenedStream(Mutex::new(Some(NativeStream { queue, task, executor }))))
}

impl ToPython for OpenedStream {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.0.lock().take().into_pyobject(py)
    }
}

#[pymethods]
impl NativeStream {
    /// The call completes when there is an update to take, or the stream is closed.
    fn wait_for_update(&self, py: Python<'_>) -> PyResult<Call> {
        self.executor.start_call(py, || {
            self.queue.send_modify(|queue| queue.is_requested |= queue.updates.is_empty());
            let mut changes = self.queue.subscribe();
            // Another caller may take an error, which ends the request.
            let is_ready =
                |queue: &UpdateQueue| !queue.updates.is_empty() || !queue.is_requested || queue.is_closed;
            async move { drop(changes.wait_for(is_ready).await) }
        })
    }

    /// Reading this attribute removes the update. It is no method, because the interpreter runs signal handlers
    /// after each call, and their exception would discard the result.
    #[getter(taken_update)]
    fn take_update<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        self.executor.check_usability(py)?;
        let (mut next_update, mut is_closed) = (None, false);
        self.queue
            .send_modify(|queue| (next_update, is_closed) = (queue.updates.pop_front(), queue.is_closed));
        match next_update {
            _ if is_closed => Err(build_closed_error(py)),
            None => Ok(None),
            Some(Err(error)) => Err(convert_error(py, &error)),
            // The conversion runs Python code, in which a signal handler may raise.
            Some(Ok(update)) => (update.to_python(py).map(Some))
                .inspect_err(|_| self.queue.send_modify(|queue| queue.updates.push_front(Ok(update)))),
        }
    }

    fn close(&self) {
        // In a forked process, the task and the locks belong to the parent.
        if !self.executor.is_forked() {
            self.queue.send_modify(|queue| queue.is_closed = true);
            self.task.abort();
        }
    }
}

impl Drop for NativeStream {
    fn drop(&mut self) {
        self.close();
    }
}
