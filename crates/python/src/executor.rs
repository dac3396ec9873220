//! The Tokio runtime of one client.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use jonquil_api::locks::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::call::Call;
use crate::conversion::ToPython;
use crate::errors::build_closed_error;

/// This many threads are enough for several times the rate at which one interpreter can sign and collect.
const WORKER_THREAD_COUNT: usize = 2;

pub struct Executor {
    /// `None` once it is shut down.
    runtime: Mutex<Option<Runtime>>,
    /// A task that outlives part of the runtime sees I/O errors that no node caused. This discards them.
    is_closed: Arc<AtomicBool>,
    process_id: u32,
}

impl Executor {
    pub fn new() -> PyResult<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(WORKER_THREAD_COUNT).thread_name("jonquil").enable_all().build()?;
        Ok(Self {
            runtime: Mutex::new(Some(runtime)),
            is_closed: Arc::default(),
            process_id: std::process::id(),
        })
    }

    /// `build_future` runs on the calling thread, so what it queues is queued in call order.
    pub fn start_call<T: ToPython + Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        py: Python<'_>,
        build_future: impl FnOnce() -> F,
    ) -> PyResult<Call> {
        self.check_usability(py)?;
        let call = self.runtime.lock().as_ref().map(|runtime| {
            let _context = runtime.enter();
            let (future, is_closed) = (build_future(), self.is_closed.clone());
            Call::spawn_task(runtime, async move {
                Some(future.await).filter(|_| !is_closed.load(Ordering::SeqCst))
            })
        });
        call.ok_or_else(|| build_closed_error(py))
    }

    /// Drops all tasks, which closes the connections and fails the calls in progress.
    pub fn shut_down(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
        match self.runtime.lock().take() {
            // The threads and the sockets belong to the parent process.
            Some(runtime) if self.is_forked() => std::mem::forget(runtime),
            Some(runtime) => runtime.shutdown_background(),
            None => {}
        }
    }

    /// Fails in a forked process, and after `shut_down`.
    pub fn check_usability(&self, py: Python<'_>) -> PyResult<()> {
        if self.is_forked() {
            return Err(PyRuntimeError::new_err(
                "a client does not survive fork(); create one in each process",
            ));
        }
        if self.is_closed.load(Ordering::SeqCst) { Err(build_closed_error(py)) } else { Ok(()) }
    }

    pub fn is_forked(&self) -> bool {
        self.process_id != std::process::id()
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.shut_down();
    }
}
