//! A subscription. Waiting and taking are separate steps, so a wait that is cancelled loses no update.

use std::sync::Arc;

use futures_util::stream::{AbortHandle, BoxStream, StreamExt, abortable, unfold};
use jonquil_client::{BookStream, BookUpdate, ClientError, Stream, Verified};
use jonquil_exchange::OrderBook;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::call::Call;
use crate::conversion::{PythonResult, ToPython};
use crate::errors::build_closed_error;
use crate::executor::Executor;

type Update = Box<dyn ToPython + Send>;

/// An update of a [`BookStream`], and the book after it.
pub struct BookState(pub Verified<BookUpdate>, pub OrderBook);

#[pyclass(frozen, generic, module = "jonquil._native")]
pub struct NativeStream {
    /// `None` once it is closed.
    source: Mutex<Option<Arc<Source>>>,
    abort_handle: AbortHandle,
    executor: Arc<Executor>,
}

struct Source {
    updates: tokio::sync::Mutex<BoxStream<'static, Update>>,
    next_update: Mutex<Option<Update>>,
}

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

impl<T: Send + 'static> UpdateSource for Stream<T>
where
    Verified<T>: ToPython,
{
    async fn receive_boxed_update(&mut self) -> Update {
        Box::new(self.receive_update().await)
    }
}

impl UpdateSource for BookSource {
    async fn receive_boxed_update(&mut self) -> Update {
        let result = self.stream.receive_update().await;
        Box::new(result.map(|update| BookState(update, self.stream.get_book(self.depth))))
    }
}

pub async fn open_stream<S: UpdateSource>(
    executor: Arc<Executor>,
    subscription: impl Future<Output = Result<S, ClientError>>,
) -> Result<OpenedStream, ClientError> {
    let receive_update = |mut source: S| async move { Some((source.receive_boxed_update().await, source)) };
    let (updates, abort_handle) = abortable(unfold(subscription.await?, receive_update));
    let source = Source { updates: updates.boxed().into(), next_update: Mutex::default() };
    let stream = NativeStream { source: Mutex::new(Some(Arc::new(source))), abort_handle, executor };
    Ok(OpenedStream(Mutex::new(Some(stream))))
}

impl ToPython for OpenedStream {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.0.lock().take().into_pyobject(py)
    }
}

impl NativeStream {
    fn get_source(&self, py: Python<'_>) -> PyResult<Arc<Source>> {
        let source = self.source.lock().clone();
        source.ok_or_else(|| build_closed_error(py))
    }
}

#[pymethods]
impl NativeStream {
    /// The call completes when there is an update to take, or the stream is closed.
    fn wait_for_update(&self, py: Python<'_>) -> PyResult<Call> {
        let source = self.get_source(py)?;
        self.executor.start_call(py, async move || {
            let mut updates = source.updates.lock().await;
            if source.next_update.lock().is_none() {
                let update = updates.next().await;
                *source.next_update.lock() = update;
            }
        })
    }

    fn take_update<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let update = self.get_source(py)?.next_update.lock().take();
        update.map(|update| update.to_python(py)).transpose()
    }

    fn close(&self) {
        self.source.lock().take();
        self.abort_handle.abort();
    }
}
