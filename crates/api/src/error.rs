//! Errors with a stable code, a name and a retry hint.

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
}

/// The `data` member of a JSON-RPC error object.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ErrorData {
    pub name: ErrorKind,
    pub retry: RetryHint,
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
            Self::ChainStalled | Self::NodeBehind | Self::MempoolFull | Self::RateLimited => RetryHint::Later,
        }
    }

    pub fn to_data(self) -> ErrorData {
        ErrorData { name: self, retry: self.get_retry_hint() }
    }

    pub fn with_message(self, message: impl ToString) -> RpcError {
        RpcError { kind: self, message: message.to_string() }
    }
}

impl From<RpcError> for ErrorObject {
    fn from(RpcError { kind, message }: RpcError) -> Self {
        Self { code: kind.get_code(), message, data: kind.to_data() }
    }
}

impl From<ErrorObject> for RpcError {
    fn from(object: ErrorObject) -> Self {
        Self { kind: object.data.name, message: object.message }
    }
}
