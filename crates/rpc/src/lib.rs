//! The JSON-RPC server of a node, over HTTP and WebSocket on one port.
//!
//! The node implements [`Backend`] and reports each commit to the [`Feed`]. Nothing in this crate
//! blocks the thread that reports, and every answer comes from committed state.

mod backend;
mod connection;
mod feed;
pub mod index;
mod limits;
mod process;
mod reads;
mod receipts;
mod routes;
mod server;
mod service;
mod submission;
mod tracker;

pub use backend::*;
pub use feed::Feed;
pub use server::{RpcConfig, RpcServer, StartError};
