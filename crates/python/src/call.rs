//! A task of the client that a Python thread blocks on, or that an event loop awaits.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Condvar};
use std::time::{Duration, Instant};

use jonquil_api::locks::Mutex;
use pyo3::exceptions::PyTimeoutError;
use pyo3::prelude::*;
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;

use crate::conversion::{ToPython, convert_seconds};
use crate::errors::build_closed_error;
use crate::process_local::ProcessLocal;

/// The longest delay of Ctrl-C, because only a thread that holds the GIL can run a signal handler.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[pyclass(frozen, generic, module = "jonquil._native")]
pub struct Call {
    slot: Arc<Slot>,
    task: ProcessLocal<AbortHandle>,
}

#[derive(Default)]
struct Slot {
    state: Mutex<SlotState>,
    completion: Condvar,
}

#[derive(Default)]
struct SlotState {
    is_complete: bool,
    /// Stays `None` if the task is dropped before it finishes.
    result: Option<Box<dyn ToPython + Send>>,
    listener: Option<(Arc<TokenQueue>, u64)>,
}

/// Completes the slot when the task ends for any reason, so that no waiter hangs.
struct CompletionGuard(Arc<Slot>);

/// Wakes one event loop, once for any number of completed calls.
#[pyclass(frozen, module = "jonquil._native")]
pub struct CompletionQueue(Arc<TokenQueue>);

/// `reader` holds one byte exactly while `tokens` is not empty. There is one token for each awaited call.
struct TokenQueue {
    tokens: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl Call {
    /// The call raises `ClientClosedError` if `future` returns `None`.
    pub fn spawn_task<T: ToPython + Send + 'static>(
        runtime: &Runtime,
        future: impl Future<Output = Option<T>> + Send + 'static,
    ) -> Self {
        let slot = Arc::<Slot>::default();
        let guard = CompletionGuard(slot.clone());
        let task = runtime.spawn(async move {
            if let Some(result) = future.await {
                guard.0.state.lock().result = Some(Box::new(result));
            }
            drop(guard);
        });
        Self { slot, task: ProcessLocal::new(task.abort_handle()) }
    }

    fn wait_until_complete(&self, py: Python<'_>, timeout: Duration) -> PyResult<()> {
        let (slot, started_at) = (&*self.slot, Instant::now());
        while !slot.state.lock().is_complete {
            let Some(remaining) = timeout.checked_sub(started_at.elapsed()) else {
                return Err(PyTimeoutError::new_err(format!("no result within the timeout of {timeout:?}")));
            };
            let interval = remaining.min(SIGNAL_CHECK_INTERVAL);
            py.detach(|| {
                drop(
                    slot.completion
                        .wait_timeout_while(slot.state.lock(), interval, |state| !state.is_complete),
                );
            });
            py.check_signals()?;
        }
        Ok(())
    }
}

#[pymethods]
impl Call {
    /// Block without the GIL. A timeout or a signal handler's exception cancels the task.
    #[pyo3(signature = (timeout=None))]
    fn wait_for_result<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Bound<'py, PyAny>> {
        let timeout = timeout.map_or(Ok(Duration::MAX), |seconds| convert_seconds("timeout", seconds));
        timeout
            .and_then(|timeout| self.wait_until_complete(py, timeout))
            .inspect_err(|_| self.cancel_task())?;
        let result = self.slot.state.lock().result.take();
        result.ok_or_else(|| build_closed_error(py))?.to_python(py)
    }

    /// Put `token` into `queue` when the result is ready.
    fn register_listener(&self, queue: &CompletionQueue, token: u64) {
        let mut state = self.slot.state.lock();
        if state.is_complete {
            queue.0.push_token(token);
        } else {
            state.listener = Some((queue.0.clone(), token));
        }
    }

    fn cancel_task(&self) {
        if let Some(task) = self.task.get_local() {
            task.abort();
        }
    }
}

impl Drop for CompletionGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_complete = true;
        let listener = state.listener.take();
        drop(state);
        self.0.completion.notify_all();
        if let Some((queue, token)) = listener {
            queue.push_token(token);
        }
    }
}

impl TokenQueue {
    fn push_token(&self, token: u64) {
        let mut tokens = self.tokens.lock();
        if tokens.is_empty() {
            // The socket is empty and both of its ends are open, so the write neither blocks nor fails.
            let _ = (&self.writer).write_all(&[0]);
        }
        tokens.push(token);
    }
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self(Arc::new(TokenQueue { tokens: Mutex::default(), reader, writer })))
    }

    /// Return a descriptor that is readable while there are tokens.
    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    fn take_tokens(&self) -> PyResult<Vec<u64>> {
        let mut tokens = self.0.tokens.lock();
        if !tokens.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut *tokens))
    }
}
