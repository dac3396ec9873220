//! The verifying client. It trusts the genesis file and no node.
//!
//! [`verification`] checks certificates and proofs, [`session`] orders a signer's transactions, and [`routing`] decides
//! on failover and resends, all without I/O. [`Client`] adds the connections.

mod ancestry;
mod block_proofs;
mod book;
pub mod changes;
mod client;
mod clock;
mod config;
mod confirmations;
mod connection;
mod connector;
pub mod csv_cells;
mod details;
mod driver;
mod endpoint;
mod endpoint_address;
mod error;
mod expiry;
mod failover;
mod history;
mod id_lists;
mod linking;
mod links;
mod markets;
mod message_receiver;
mod method_pauses;
mod notification_queue;
mod order_status;
mod page_sources;
pub mod proposals;
mod read_window;
mod reads;
mod recency;
pub mod record_checks;
mod retry_budget;
pub mod routing;
pub mod session;
pub mod set_proposals;
mod setting_text;
mod signing;
mod small_map;
mod stream;
mod submission;
mod topics;
pub mod units;
mod unsent;
mod validators;
pub mod verification;

pub use ancestry::UnlinkedBlock;
pub use book::{BookStream, BookUpdate};
pub use client::Client;
pub use clock::{
    ClockPoll, DEFAULT_LIFETIME, PassedBarrier, SigningClock, build_default_window, build_next_window,
};
pub use config::ClientConfig;
pub use details::TransactionDetails;
pub use endpoint_address::EndpointAddress;
pub use error::ClientError;
pub use history::{AccountEntry, HistoryPage, HistoryRange};
pub use jonquil_api::{
    ActivityReport, BlockDetail, BlockResult, ErrorKind, NodeStatus, RetryHint, RpcError, ValidatorActivity,
    ValidatorState,
};
pub use order_status::*;
pub use session::registry::adopt_transaction;
pub use signing::{SessionSigner, SigningError, TransactionSigner};
pub use stream::Stream;
pub use submission::{Delivery, FOREIGN_PREDECESSOR_ADVICE, Outcome, SubmissionTrace};
pub use topics::AccountFill;
pub use unsent::record_signing;
pub use verification::{
    Confirmation, TransactionLookup, VerificationError, Verified, VerifiedBlock, VerifiedHeader, Verifier,
};
