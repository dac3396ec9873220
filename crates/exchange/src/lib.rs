//! Payments and price-time order books on the authenticated state. See `docs/exchange.md`.
//!
//! Every operation runs all of its checks before its first write, so a transaction applies whole or
//! fails whole without a rollback, and a failure costs a constant number of reads.

mod book;
mod events;
mod execution;
mod genesis;
mod ledger;
mod payload;
mod prefetch;
mod query;
mod receipt;
mod schema;

pub use events::*;
pub use execution::{Exchange, execute_transaction};
pub use genesis::*;
pub use payload::*;
pub use query::*;
pub use receipt::*;

/// Bytes that do not decode as the named kind of value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed exchange {0}")]
pub struct DecodeError(&'static str);
