//! Payments and price-time order books on the authenticated state. See `docs/exchange.md`.
//!
//! Every operation runs all of its checks before its first write, so it applies whole or fails whole,
//! and a failure costs a constant number of reads. Only an all-or-nothing batch needs a rollback.

mod aliases;
mod batch;
mod book;
mod budget;
mod cancel_all;
mod cancel_floor;
mod cancel_log;
mod charges;
mod closing;
mod cost;
mod deadlines;
mod deposits;
mod events;
mod execution;
mod failure_reason;
mod fee;
mod fill_or_kill;
mod fills;
mod former_ids;
mod funding;
mod genesis;
mod history;
mod ledger;
mod links;
mod markets;
mod order_ends;
mod order_index;
mod parameters;
mod payload;
mod prefetch;
mod query;
mod receipt;
mod schema;
mod settings;
mod sponsors;
mod state_limits;
mod step_fees;
mod supply;
mod tables;
mod trade_keys;
mod unpaid_removal;

pub use aliases::{MAX_ALIASED_ORDERS, MAX_ORDER_ALIASES};
pub use batch::MAX_BATCH_ITEMS;
pub use budget::*;
pub use cancel_log::*;
pub use charges::*;
pub use closing::*;
pub use cost::*;
pub use deadlines::*;
pub use deposits::*;
pub use events::*;
pub use execution::Exchange;
pub use failure_reason::FailureReason;
pub use fills::*;
pub use former_ids::*;
pub use genesis::*;
pub use history::*;
pub use links::*;
pub use markets::*;
pub use order_ends::*;
pub use order_index::MAX_UNINDEXED_ORDERS;
pub use parameters::*;
pub use payload::*;
pub use query::*;
pub use receipt::*;
pub use settings::*;
pub use sponsors::*;
pub use state_limits::*;
pub use step_fees::compute_default_step_fee;
pub use trade_keys::*;

/// Bytes that do not decode as the named kind of value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed exchange {0}")]
pub struct DecodeError(&'static str);
