//! The JSON-RPC server of a node, over HTTP and WebSocket on one port.
//!
//! The node implements [`Backend`] and reports each commit to the [`Feed`]. Nothing in this crate
//! blocks the thread that reports, and everything but the receipts that are marked unproven comes from committed state.

mod backend;
mod barrier;
mod block_proofs;
mod blocks;
mod call_group;
mod call_queue;
mod connection;
mod descriptors;
mod dispatch;
mod events;
mod feed;
mod history;
mod idle_streams;
pub mod index;
mod limits;
mod memory;
mod message;
mod notifications;
mod outbox;
mod overload;
mod process;
mod quota;
mod read_pool;
mod receipts;
mod request;
mod routes;
mod server;
mod service;
mod shares;
#[cfg(feature = "simulation")]
pub mod simulation;
mod state;
mod stream_lag;
mod streams;
mod submission;
mod telemetry;
mod tip;
mod topics;
mod transport;
mod validator_activity;
mod validators;
mod windowed_json;

pub use backend::*;
pub use blocks::begin_archive_read;
pub use call_queue::{CallQueue, QueuedCall, SUBMISSION_OVERHEAD_BYTES};
pub use descriptors::DescriptorBudget;
pub use feed::Feed;
pub use jonquil_submission::Inserted;
pub use overload::build_runtime;
pub use process::enable_background_priority;
pub use quota::RpcLimits;
pub use routes::list_method_names;
pub use server::{RpcConfig, RpcServer, StartError};
pub use submission::RefusalMeaning;
