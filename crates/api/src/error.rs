//! Errors with a stable code, a name and a retry hint.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The discriminant is the JSON-RPC error code, and the variant is the name. Neither may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(i32)]
pub enum ErrorKind {
    ChainStalled = 1001,
    NodeBehind = 1002,
    MempoolFull = 1003,
    RateLimited = 1004,
    HistoryPruned = 1005,
    InvalidTransaction = 1006,
    SlowSubscriber = 1007,
    PredecessorMissing = 1008,
    InvalidParams = -32602,
    InternalError = -32603,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum RetryHint {
    /// The request is at fault. A transaction with a contested nonce or a future window may still execute.
    Never,
    /// Waiting does not help on this node.
    OtherNode,
    /// Another node may succeed now, and this node later.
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
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ErrorData {
    pub name: ErrorKind,
    pub retry: RetryHint,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

/// An error inside a result has the same shape as the error of a call.
#[derive(Serialize, Deserialize)]
struct ErrorObject {
    code: i32,
    message: String,
    data: ErrorData,
}

impl ErrorKind {
    pub fn get_code(self) -> i32 {
        self as i32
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
        }
    }

    pub fn with_message(self, message: impl ToString) -> RpcError {
        RpcError { kind: self, message: message.to_string(), retry_after: None }
    }
}

impl RpcError {
    pub fn from_data(data: ErrorData, message: String) -> Self {
        Self { kind: data.name, message, retry_after: data.retry_after_ms.map(Duration::from_millis) }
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
        ErrorData { name: self.kind, retry: self.kind.get_retry_hint(), retry_after_ms }
    }
}

impl From<RpcError> for ErrorObject {
    fn from(error: RpcError) -> Self {
        Self { code: error.kind.get_code(), data: error.to_data(), message: error.message }
    }
}

impl From<ErrorObject> for RpcError {
    fn from(object: ErrorObject) -> Self {
        Self::from_data(object.data, object.message)
    }
}
