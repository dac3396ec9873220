//! Builds the exceptions that `python/jonquil/errors.py` defines.

use jonquil_client::{ClientError, ErrorKind, Outcome, SigningError, VerificationError};
use jonquil_types::TransactionId;
use pyo3::prelude::*;

use crate::conversion::{PythonResult, ToPython, build_value_error};

const MODULE_NAME: &str = "jonquil.errors";

/// Converts to a `Confirmation`, or raises a `SubmissionError`. The text explains an expiry.
pub struct Submitted(pub TransactionId, pub Outcome, pub Option<&'static str>);

/// Converts to a `Confirmation` or to a `SubmissionError`, without raising it.
pub struct Returned(pub Submitted);

/// Converts to its value, after an `OutdatedStateWarning` if `is_outdated`.
pub struct ReadResult<T> {
    pub value: T,
    pub is_outdated: bool,
}

fn build_exception<'py>(py: Python<'py>, class_name: &str, message: &str) -> PythonResult<'py> {
    py.import(MODULE_NAME)?.getattr(class_name)?.call1((message,))
}

fn to_error(exception: PythonResult<'_>) -> PyErr {
    exception.map_or_else(|error| error, PyErr::from_value)
}

pub fn build_closed_error(py: Python<'_>) -> PyErr {
    to_error(build_exception(py, "ClientClosedError", "the client or the stream is closed"))
}

pub fn convert_error(py: Python<'_>, error: &ClientError) -> PyErr {
    to_error(error.to_python(py))
}

pub fn convert_signing_error(py: Python<'_>, error: &SigningError) -> PyErr {
    match error {
        SigningError::UnverifiedClock(_) => {
            to_error(build_exception(py, "UnverifiedClockError", &error.to_string()))
        }
        _ => build_value_error(error),
    }
}

impl<T: ToPython> ToPython for Result<T, SigningError> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.as_ref().map_err(|error| convert_signing_error(py, error))?.to_python(py)
    }
}

impl ToPython for ClientError {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        let message = self.to_string();
        let (class_name, endpoint) = match self {
            Self::InvalidEndpoint { .. }
            | Self::InvalidOption { .. }
            | Self::NoEndpoints
            | Self::ForeignCheckpoint
            | Self::UnknownMarket { .. } => {
                return Err(build_value_error(message));
            }
            Self::ExpiryTimeout | Self::ChangeTimeout => {
                return build_exception(py, "ExpiryTimeoutError", &message);
            }
            Self::OutdatedCheckpoint { .. } => {
                return build_exception(py, "OutdatedCheckpointError", &message);
            }
            Self::OutsideWindow | Self::InvalidSignature => {
                return build_exception(py, "VerificationError", &message);
            }
            Self::Unreachable { endpoint, .. } => ("UnreachableError", endpoint),
            Self::QueueFull { endpoint } => ("QueueFullError", endpoint),
            Self::NoResponse { endpoint, .. } => ("NoResponseError", endpoint),
            Self::Verification { endpoint, error: VerificationError::ConflictingCertificates(_) } => {
                ("ConflictingCertificatesError", endpoint)
            }
            Self::Verification { endpoint, .. } => ("VerificationError", endpoint),
            Self::Rpc { endpoint, error } | Self::ConnectionRefused { endpoint, error } => {
                let name = match error.kind {
                    ErrorKind::Unknown { .. } => "Unknown".to_owned(),
                    kind => format!("{kind:?}"),
                };
                let retry = error.kind.get_retry_hint().to_python(py)?;
                let retry_after = error.retry_after.map(|delay| delay.as_secs_f64());
                let arguments = (message, endpoint, name, error.kind.get_code(), retry, retry_after);
                return py.import(MODULE_NAME)?.call_method1("_build_rpc_error", arguments);
            }
        };
        let exception = build_exception(py, class_name, &message)?;
        exception.setattr("endpoint", endpoint)?;
        Ok(exception)
    }
}

impl<T: ToPython> ToPython for Result<T, ClientError> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.as_ref().map_err(|error| convert_error(py, error))?.to_python(py)
    }
}

pub fn warn_outdated_state(py: Python<'_>) -> PyResult<()> {
    py.import(MODULE_NAME)?.call_method0("_warn_outdated_state").map(drop)
}

impl<T: ToPython> ToPython for ReadResult<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        if self.is_outdated {
            warn_outdated_state(py)?;
        }
        self.value.to_python(py)
    }
}

/// Keeps the kind of an I/O error, which selects the subclass of `OSError`.
pub fn convert_file_error(error: &anyhow::Error) -> PyErr {
    let message = format!("{error:#}");
    match error.downcast_ref::<std::io::Error>() {
        Some(cause) => std::io::Error::new(cause.kind(), message).into(),
        None => build_value_error(message),
    }
}

impl<T: ToPython> ToPython for anyhow::Result<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        let convert_cause = |error: &anyhow::Error| match error.downcast_ref::<ClientError>() {
            Some(cause) => convert_error(py, cause),
            None => convert_file_error(error),
        };
        self.as_ref().map_err(convert_cause)?.to_python(py)
    }
}

impl Submitted {
    fn convert_outcome<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        let Self(id, outcome, advice) = self;
        let (class_name, summary, cause) = match outcome {
            Outcome::Confirmed(confirmation) => return confirmation.to_python(py),
            Outcome::Expired => ("TransactionExpiredError", "expired and can never execute", None),
            Outcome::Refused(cause) => ("TransactionRefusedError", "was refused", Some(cause)),
            Outcome::Unknown(cause) => ("OutcomeUnknownError", "may or may not have executed", Some(cause)),
        };
        let detail = cause.map(ToString::to_string).or(advice.map(String::from));
        let detail = detail.map(|detail| format!(": {detail}")).unwrap_or_default();
        let exception = build_exception(py, class_name, &format!("transaction {id} {summary}{detail}"))?;
        exception.setattr("transaction_id", id.to_python(py)?)?;
        if let Some(cause) = cause {
            exception.call_method1("_set_cause", (cause.to_python(py)?,))?;
        }
        Ok(exception)
    }
}

impl ToPython for Submitted {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        let converted = self.convert_outcome(py);
        if matches!(self.1, Outcome::Confirmed(_)) { converted } else { Err(to_error(converted)) }
    }
}

impl ToPython for Returned {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.0.convert_outcome(py)
    }
}
