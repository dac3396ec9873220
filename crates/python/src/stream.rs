//! A subscription. A task of its own receives the updates, so a wait that is cancelled suspends and loses nothing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use jonquil_api::locks::Mutex;
use jonquil_client::{BookStream, BookUpdate, ClientError, Stream, Verified};
use jonquil_exchange::OrderBook;
use jonquil_types::Timestamp;
use pyo3::prelude::*;
use tokio::sync::watch;
use tokio::task::AbortHandle;

use crate::call::Call;
use crate::conversion::{PythonResult, ToPython};
use crate::delivery::guard_delivery;
use crate::errors::{ReadResult, build_closed_error, convert_error, warn_outdated_state};
use crate::executor::Executor;
use crate::process_local::ProcessLocal;

/// The task pauses while this many updates are waiting for the caller.
const MAX_QUEUED_UPDATES: usize = 64;

type UpdateValue = Box<dyn ToPython + Send + Sync>;
type Update = Result<UpdateValue, ClientError>;

/// An update of a [`BookStream`], and the book after it.
pub struct BookState(pub Verified<BookUpdate>, pub OrderBook);

#[pyclass(frozen, generic, module = "jonquil._native")]
pub struct NativeStream {
    queue: ProcessLocal<watch::Sender<UpdateQueue>>,
    task: ProcessLocal<AbortHandle>,
    executor: Arc<Executor>,
}

#[derive(Default)]
struct UpdateQueue {
    updates: VecDeque<Update>,
    /// How often a caller has asked for an update.
    take_count: u64,
    /// The result of the latest of those calls, which the interpreter may yet discard.
    last_update: Option<UpdateValue>,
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
    /// Returns the time after which the last update is outdated, or `None` if it is requested history.
    fn get_outdated_time(&self) -> Option<Timestamp>;
}

/// An update of the latest state, which can become outdated in the queue. It warns at most once,
/// so that a stream continues after a warning that was raised as an exception.
struct LiveUpdate {
    value: UpdateValue,
    outdated_time: Timestamp,
    has_warned: AtomicBool,
}

impl ToPython for LiveUpdate {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        if Timestamp::read_system_clock() > self.outdated_time
            && !self.has_warned.swap(true, Ordering::Relaxed)
        {
            warn_outdated_state(py)?;
        }
        self.value.to_python(py)
    }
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

    fn get_outdated_time(&self) -> Option<Timestamp> {
        Stream::get_outdated_time(self)
    }
}

impl UpdateSource for BookSource {
    async fn receive_boxed_update(&mut self) -> Update {
        let update = self.stream.receive_update().await?;
        Ok(Box::new(BookState(update, self.stream.get_book(self.depth))))
    }

    fn get_outdated_time(&self) -> Option<Timestamp> {
        Some(self.stream.get_outdated_time())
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
            let update = source.receive_boxed_update().await.map(|value| match source.get_outdated_time() {
                Some(outdated_time) => {
                    Box::new(LiveUpdate { value, outdated_time, has_warned: false.into() })
                }
                None => value,
            });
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
) -> Result<ReadResult<OpenedStream>, ClientError> {
    let (source, queue) = (subscription.await?, watch::Sender::default());
    let is_outdated = source.get_outdated_time().is_some_and(|time| Timestamp::read_system_clock() > time);
    let task = tokio::spawn(QueueWriter(queue.clone()).receive_updates(source)).abort_handle();
    let (queue, task) = (ProcessLocal::new(queue), ProcessLocal::new(task));
    Ok(ReadResult {
        value: OpenedStream(Mutex::new(Some(NativeStream { queue, task, executor }))),
        is_outdated,
    })
}

impl ToPython for OpenedStream {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.0.lock().take().into_pyobject(py)
    }
}

impl UpdateQueue {
    /// Does nothing if a caller has asked for an update since `take_count`.
    fn restore_update(&mut self, take_count: u64) {
        if let Some(update) = self.last_update.take_if(|_| self.take_count == take_count) {
            self.updates.push_front(Ok(update));
        }
    }
}

impl NativeStream {
    /// `prepare_update` takes the converted update and its `take_count`.
    fn convert_next_update<'py>(
        &self,
        py: Python<'py>,
        prepare_update: impl FnOnce(&Bound<'py, PyAny>, u64) -> PyResult<()>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        self.executor.check_usability(py)?;
        let (mut next_update, mut is_closed, mut take_count) = (None, false, 0);
        self.queue.send_modify(|queue| {
            queue.take_count += 1;
            (next_update, is_closed, take_count) =
                (queue.updates.pop_front(), queue.is_closed, queue.take_count);
        });
        let update = match next_update {
            _ if is_closed => return Err(build_closed_error(py)),
            None => return Ok(None),
            Some(update) => update.map_err(|error| convert_error(py, &error))?,
        };
        // The conversion runs Python code, in which a signal handler may raise.
        let result = update.to_python(py).and_then(|it| prepare_update(&it, take_count).map(|()| Some(it)));
        self.queue.send_modify(|queue| match result {
            Ok(_) => queue.last_update = (queue.take_count == take_count).then_some(update),
            Err(_) => queue.updates.push_front(Ok(update)),
        });
        result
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
        self.convert_next_update(py, |_, _| Ok(()))
    }

    /// `taken_update` for a blocking call. The update returns to the stream if the caller never receives it.
    #[getter(guarded_update)]
    fn take_guarded_update<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        self.convert_next_update(py, |update, take_count| {
            let queue = ProcessLocal::new(self.queue.clone());
            guard_delivery(update, move || {
                if let Some(queue) = queue.get_local() {
                    queue.send_modify(|queue| queue.restore_update(take_count));
                }
            })
        })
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
