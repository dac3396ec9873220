//! Why a call or a submission failed.

use jonquil_api::{ErrorKind, RpcError};
use jonquil_exchange::MarketId;
use jonquil_types::Height;

use crate::VerificationError;

/// After a failover, the error is the most informative one among the nodes that were tried.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("invalid endpoint {endpoint:?}: {reason}")]
    InvalidEndpoint { endpoint: String, reason: String },
    /// `name` is a field of `ClientConfig`.
    #[error("invalid {name}: {reason}")]
    InvalidOption { name: &'static str, reason: String },
    #[error("at least one endpoint is required")]
    NoEndpoints,
    /// The request was not sent.
    #[error("cannot connect to {endpoint}: {reason}")]
    Unreachable { endpoint: String, reason: String },
    /// The node answered the handshake with HTTP 429, so `error` is `RateLimited`. The request was not sent.
    #[error("{endpoint} refused the connection with HTTP status 429: {error}")]
    ConnectionRefused { endpoint: String, error: RpcError },
    /// The request was not sent.
    #[error("too many requests are waiting to be sent to {endpoint}")]
    QueueFull { endpoint: String },
    /// The node may have received the request.
    #[error("no valid response from {endpoint}: {}", reason.escape_debug())]
    NoResponse { endpoint: String, reason: String },
    #[error("{endpoint} answered {error}")]
    Rpc { endpoint: String, error: RpcError },
    #[error("the answer of {endpoint} failed verification: {error}")]
    Verification { endpoint: String, error: VerificationError },
    /// Verified against the certified parameters of the chain.
    #[error("market {market} does not exist: expected a market below {market_count} that is listed")]
    UnknownMarket { market: MarketId, market_count: u16 },
    #[error("neither inclusion nor expiry could be verified within expiry_timeout")]
    ExpiryTimeout,
    #[error("the change was not committed within change_timeout; it may still be")]
    ChangeTimeout,
    #[error(
        "the newest block that an endpoint proves, at height {height}, is outdated, so its validator set may have been \
         replaced: the chain has stalled, no endpoint is current, or the clock is ahead"
    )]
    OutdatedCheckpoint { height: Height },
    #[error("the trusted checkpoint belongs to another chain than the genesis file")]
    ForeignCheckpoint,
    #[error("a confirmation is outside the validity window of its transaction, so its signers are faulty")]
    OutsideWindow,
    /// The absence of such bytes from this chain does not show that the original payment has expired.
    #[error(
        "the signature is invalid on the chain of the genesis file: the bytes are damaged or of another chain"
    )]
    InvalidSignature,
}

impl ClientError {
    /// Returns the error that a node answered with, if any.
    pub fn get_rpc_error(&self) -> Option<&RpcError> {
        match self {
            Self::Rpc { error, .. } | Self::ConnectionRefused { error, .. } => Some(error),
            _ => None,
        }
    }

    /// Whether no connection was opened. Such an error says nothing about the request.
    pub(crate) fn is_connection_failure(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::ConnectionRefused { .. })
    }

    /// Whether two blocks are certified at one height, which failover must not hide.
    pub(crate) fn is_fork(&self) -> bool {
        matches!(self, Self::Verification { error: VerificationError::ConflictingCertificates(_), .. })
    }

    /// Returns `self` or `earlier`, whichever says more about the request; `earlier` on a tie.
    pub(crate) fn select_informative(self, earlier: Option<Self>) -> Self {
        let get_rank = |error: &Self| match error {
            Self::Unreachable { .. } | Self::QueueFull { .. } => 0,
            Self::NoResponse { .. } | Self::ConnectionRefused { .. } => 1,
            Self::Verification { .. } => 2,
            Self::Rpc { error, .. }
                if matches!(error.kind, ErrorKind::NodeBehind | ErrorKind::ChainStalled) =>
            {
                3
            }
            _ => 4,
        };
        earlier.filter(|earlier| get_rank(earlier) >= get_rank(&self)).unwrap_or(self)
    }
}
