//! Conversions between Rust values and the built-in types of Python.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use jonquil_client::{RetryHint, ValidatorState};
use jonquil_exchange::{BatchMode, FailureReason, MarketStatus, OrderEndReason, Position, Side, TimeInForce};
use jonquil_types::{Address, BlockId, ChainId, Epoch, Hash, Height, NodePhase, Timestamp, TransactionId};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyOverflowError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString, PyTuple};

pub type PythonResult<'py> = PyResult<Bound<'py, PyAny>>;

/// Unlike `IntoPyObject`, it can be implemented for the types of other crates, and boxed.
pub trait ToPython {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py>;
}

pub trait FromPython: Sized {
    fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self>;
}

/// Converts to `bytes`, where a slice converts to a tuple.
pub struct Bytes<'a>(pub &'a [u8]);

pub fn build_value_error(error: impl Display) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// Converts `object`, with `name` in the message of a failure.
pub fn convert_argument<T: FromPython>(name: &str, object: &Bound<'_, PyAny>) -> PyResult<T> {
    T::from_python(object).map_err(|error| {
        let py = object.py();
        let message = format!("{name}: {}", error.value(py));
        if error.is_instance_of::<PyTypeError>(py) {
            PyTypeError::new_err(message)
        } else if error.is_instance_of::<PyValueError>(py) {
            PyValueError::new_err(message)
        } else {
            error
        }
    })
}

pub fn convert_seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    // A year, so that adding a duration to a clock reading cannot overflow.
    const MAX_SECONDS: f64 = 365.0 * 86_400.0;
    if !(0.0..=MAX_SECONDS).contains(&seconds) {
        return Err(build_value_error(format!(
            "{name}: expected 0 to {MAX_SECONDS} seconds, found {seconds}"
        )));
    }
    Ok(Duration::from_secs_f64(seconds))
}

/// Text is encoded as UTF-8.
pub fn convert_memo<'a>(memo: &'a Bound<'_, PyAny>) -> PyResult<&'a [u8]> {
    match (memo.cast::<PyString>(), memo.cast::<PyBytes>()) {
        (Ok(text), _) => Ok(text.to_str()?.as_bytes()),
        (_, Ok(bytes)) => Ok(bytes.as_bytes()),
        _ => Err(PyTypeError::new_err(format!("memo: expected bytes or str, found {}", memo.get_type()))),
    }
}

macro_rules! convert_integers {
    ($($name:ty),*) => {$(
        impl ToPython for $name {
            fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
                self.into_bound_py_any(py)
            }
        }

        impl FromPython for $name {
            fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
                object.extract().map_err(|error: PyErr| match error.is_instance_of::<PyOverflowError>(object.py()) {
                    true => build_value_error(format!("expected {} to {}, found {object}", Self::MIN, Self::MAX)),
                    false => error,
                })
            }
        }
    )*};
}

/// These are `str` in Python, with the text of their JSON form.
macro_rules! convert_as_text {
    ($($name:ty),*) => {$(
        impl ToPython for $name {
            fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
                serde_json::to_value(self).map_err(build_value_error)?.as_str().into_bound_py_any(py)
            }
        }

        impl FromPython for $name {
            fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
                serde_json::from_value(object.extract::<String>()?.into()).map_err(build_value_error)
            }
        }
    )*};
}

/// Implements `ToPython` for `$name` through another value that has a Python form.
macro_rules! convert_through {
    ($($name:ty: |$value:ident| $inner:expr),* $(,)?) => {$(
        impl ToPython for $name {
            fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
                let $value = self;
                $inner.into_bound_py_any(py)
            }
        }
    )*};
}

convert_integers!(i32, u8, u16, u32, u64, usize);
convert_as_text!(Address, BlockId, ChainId, Hash, TransactionId);
convert_as_text!(BatchMode, FailureReason, NodePhase, Side, TimeInForce);
convert_as_text!(MarketStatus, OrderEndReason, Position, RetryHint, ValidatorState);
convert_through!(
    bool: |value| value,
    Epoch: |value| value.0,
    u128: |value| value,
    &str: |value| value,
    String: |value| value,
    Bytes<'_>: |value| value.0,
    Height: |value| value.0,
    Timestamp: |value| value.0,
);

impl ToPython for () {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        Ok(py.None().into_bound(py))
    }
}

impl FromPython for Timestamp {
    fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        u64::from_python(object).map(Self)
    }
}

impl FromPython for bool {
    fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        object.extract()
    }
}

impl<T: ToPython> ToPython for Option<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.as_ref().map_or_else(|| ().to_python(py), |value| value.to_python(py))
    }
}

impl<T: FromPython> FromPython for Option<T> {
    fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        (!object.is_none()).then(|| T::from_python(object)).transpose()
    }
}

impl<T: ToPython> ToPython for Vec<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        let items: PyResult<Vec<_>> = self.iter().map(|item| item.to_python(py)).collect();
        Ok(PyTuple::new(py, items?)?.into_any())
    }
}

impl<T: ToPython> ToPython for Arc<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        T::to_python(self, py)
    }
}

impl FromPython for f64 {
    fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        object.extract()
    }
}
