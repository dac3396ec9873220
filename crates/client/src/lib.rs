//! The verifying client. It trusts the genesis file and no node.
//!
//! [`verification`] checks certificates and proofs without I/O. [`Client`] adds connections,
//! failover and resubmission.

mod backoff;
mod book;
mod client;
mod config;
mod connection;
mod drop_record;
mod endpoint;
mod error;
mod expiry;
mod history;
mod links;
mod markets;
mod reads;
mod recency;
mod resend_timer;
mod retry_budget;
mod send_window;
mod signing;
mod stream;
mod submission;
mod topics;
mod validators;
pub mod verification;

pub use book::{BookStream, BookUpdate};
pub use client::Client;
pub use config::ClientConfig;
pub use error::ClientError;
pub use history::{AccountEntry, HistoryPage};
pub use jonquil_api::{BlockDetail, BlockResult, ErrorKind, NodeStatus, RetryHint, RpcError};
pub use signing::{SigningError, TransactionSigner, build_default_window};
pub use stream::Stream;
pub use submission::Outcome;
pub use topics::AccountFill;
pub use verification::{
    Confirmation, TransactionLookup, VerificationError, Verified, VerifiedBlock, VerifiedHeader, Verifier,
};
