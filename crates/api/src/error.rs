//! Errors with a stable code, a name and a retry hint.

use std::fmt::Display;
use std::io::Write;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An error is copied for each transaction of a call, and its message can quote a whole answer.
const MAX_MESSAGE_BYTES: usize = 4096;

/// The variant is the name. Neither that nor the JSON-RPC error code may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[non_exhaustive]
pub enum ErrorKind {
    ChainStalled,
    NodeBehind,
    MempoolFull,
    RateLimited,
    HistoryPruned,
    InvalidTransaction,
    SlowSubscriber,
    PredecessorMissing,
    InvalidParams,
    InternalError,
    /// An error of a later release, whose name is in the message. It does not show that a transaction was refused.
    Unknown {
        code: i32,
        retry: RetryHint,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum RetryHint {
    /// The request is at fault. A transaction with a contested nonce or a future window may still execute.
    Never,
    /// Waiting does not help on this node.
    OtherNode,
    /// Another node may succeed now, and this node later. A hint of a later release is decoded as this.
    #[serde(other)]
    Later,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(into = "ErrorObject", from = "ErrorObject")]
#[error("{kind:?}: {}", message.escape_debug())]
pub struct RpcError {
    pub kind: ErrorKind,
    pub message: String,
    /// When a limit of the client admits the request again.
    pub retry_after: Option<Duration>,
}

/// The `data` member of a JSON-RPC error object.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ErrorData {
    name: ErrorName,
    retry: RetryHint,
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
enum ErrorName {
    Known(ErrorKind),
    Unknown(String),
}

/// An error inside a result has the same shape as the error of a call.
#[derive(Serialize, Deserialize)]
struct ErrorObject {
    code: i32,
    message: String,
    data: ErrorData,
}

/// Formats a text that a node controls, up to `MAX_MESSAGE_BYTES`.
pub fn format_truncated(text: impl Display) -> String {
    let mut buffer = [0; MAX_MESSAGE_BYTES];
    let mut remainder = &mut buffer[..];
    _ = write!(remainder, "{text}");
    let length = MAX_MESSAGE_BYTES - remainder.len();
    String::from_utf8_lossy(&buffer[..length]).into_owned()
}

impl ErrorKind {
    pub fn get_code(self) -> i32 {
        match self {
            Self::ChainStalled => 1001,
            Self::NodeBehind => 1002,
            Self::MempoolFull => 1003,
            Self::RateLimited => 1004,
            Self::HistoryPruned => 1005,
            Self::InvalidTransaction => 1006,
            Self::SlowSubscriber => 1007,
            Self::PredecessorMissing => 1008,
            Self::InvalidParams => -32602,
            Self::InternalError => -32603,
            Self::Unknown { code, .. } => code,
        }
    }

    pub fn get_retry_hint(self) -> RetryHint {
        match self {
            Self::InvalidTransaction | Self::InvalidParams => RetryHint::Never,
            Self::HistoryPruned | Self::InternalError => RetryHint::OtherNode,
            Self::ChainStalled
            | Self::NodeBehind
            | Self::MempoolFull
            | Self::RateLimited
            | Self::SlowSubscriber
            | Self::PredecessorMissing => RetryHint::Later,
            Self::Unknown { retry, .. } => retry,
        }
    }

    pub fn with_message(self, message: impl ToString) -> RpcError {
        RpcError { kind: self, message: message.to_string(), retry_after: None }
    }
}

impl RpcError {
    pub fn from_data(code: i32, data: ErrorData, message: &str) -> Self {
        let (kind, message) = match data.name {
            ErrorName::Known(kind) => (kind, format_truncated(message)),
            ErrorName::Unknown(name) => (
                ErrorKind::Unknown { code, retry: data.retry },
                format_truncated(format_args!("{name}: {message}")),
            ),
        };
        Self { kind, message, retry_after: data.retry_after_ms.map(Duration::from_millis) }
    }

    /// Returns the error for a committed transaction whose confirmation exceeds a limit of the call. Only it has a
    /// `retry_after` of zero, since another call gets the confirmation at once.
    pub fn for_full_response(message: impl ToString) -> Self {
        ErrorKind::RateLimited.with_message(message).with_retry_after(Duration::ZERO)
    }

    pub fn is_full_response(&self) -> bool {
        self.kind == ErrorKind::RateLimited && self.retry_after == Some(Duration::ZERO)
    }

    pub fn with_retry_after(self, delay: Duration) -> Self {
        Self { retry_after: Some(delay), ..self }
    }

    pub fn to_data(&self) -> ErrorData {
        let retry_after_ms = self.retry_after.map(|delay| delay.as_nanos().div_ceil(1_000_000) as u64);
        ErrorData { name: ErrorName::Known(self.kind), retry: self.kind.get_retry_hint(), retry_after_ms }
    }
}

impl From<RpcError> for ErrorObject {
    fn from(error: RpcError) -> Self {
        Self { code: error.kind.get_code(), data: error.to_data(), message: error.message }
    }
}

impl From<ErrorObject> for RpcError {
    fn from(object: ErrorObject) -> Self {
        Self::from_data(object.code, object.data, &object.message)
    }
}
