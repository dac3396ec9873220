//! Detects that the interpreter has discarded an update before the caller received it.
//!
//! CPython runs pending signal handlers after a built-in such as `next` has returned, and before the next instruction
//! stores the result. Their exception then frees the result. No check inside the call can exclude that, but it is
//! observable: the object is freed while an exception leaves the very instruction that requested it.

use pyo3::intern;
use pyo3::prelude::*;

/// An instruction of a running function.
#[derive(PartialEq, Eq)]
struct CallSite {
    /// A reference would form a cycle with the locals of the frame.
    frame_address: usize,
    instruction_offset: i64,
}

/// Owned by one update, and so dropped with it.
#[pyclass(frozen, module = "jonquil._native")]
struct DeliveryGuard {
    call_site: CallSite,
    restore_update: Box<dyn Fn() + Send + Sync>,
}

impl CallSite {
    /// Returns the innermost instruction outside the module of the running function.
    fn find_caller(py: Python<'_>) -> PyResult<Option<Self>> {
        let mut frame = py.import(intern!(py, "sys"))?.call_method0(intern!(py, "_getframe"))?;
        let globals = frame.getattr(intern!(py, "f_globals"))?;
        while frame.getattr(intern!(py, "f_globals"))?.is(&globals) {
            frame = frame.getattr(intern!(py, "f_back"))?;
            if frame.is_none() {
                return Ok(None);
            }
        }
        let instruction_offset = frame.getattr(intern!(py, "f_lasti"))?.extract()?;
        Ok(Some(Self { frame_address: frame.as_ptr().addr(), instruction_offset }))
    }

    /// Returns the instruction that `error` is leaving.
    fn from_error(py: Python<'_>, error: &PyErr) -> Option<Self> {
        let traceback = error.traceback(py)?;
        Some(Self {
            frame_address: traceback.getattr(intern!(py, "tb_frame")).ok()?.as_ptr().addr(),
            instruction_offset: traceback.getattr(intern!(py, "tb_lasti")).ok()?.extract().ok()?,
        })
    }
}

/// Calls `restore_update` if an exception frees `update` in the instruction that is waiting for it. `update` must have
/// the slot `_delivery_guard`.
pub fn guard_delivery(
    update: &Bound<'_, PyAny>,
    restore_update: impl Fn() + Send + Sync + 'static,
) -> PyResult<()> {
    let py = update.py();
    let Some(call_site) = CallSite::find_caller(py)? else { return Ok(()) };
    let guard = DeliveryGuard { call_site, restore_update: Box::new(restore_update) };
    // The classes of the updates are frozen.
    let slot = update.get_type().getattr(intern!(py, "_delivery_guard"))?;
    slot.call_method1(intern!(py, "__set__"), (update, guard)).map(drop)
}

impl Drop for DeliveryGuard {
    fn drop(&mut self) {
        Python::attach(|py| {
            let Some(error) = PyErr::take(py) else { return };
            if CallSite::from_error(py, &error).as_ref() == Some(&self.call_site) {
                (self.restore_update)();
            }
            error.restore(py);
        });
    }
}
