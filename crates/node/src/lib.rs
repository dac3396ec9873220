//! Runs the engine and its workers on threads, with the peer network and the RPC server.
//!
//! ```text
//! net-consensus, net-bulk ── decode, verify votes ──┐           ┌─► net-consensus, net-bulk
//! rpc ──────────────────────────────────────────────┼─► engine ─┼─► verify-{submit,mempool,block}, fees
//! results of the workers ───────────────────────────┘           └─► vote-log, block-log, execution, serving
//! ```
//!
//! This crate holds no protocol logic: only threads, bounded queues and the files of a home directory.

mod archiving;
mod backend;
mod block_verifier;
mod config;
mod cpu_quota;
mod engine_thread;
mod execution;
mod feed;
mod follower;
mod follower_thread;
mod frame_counters;
mod heap;
mod home;
mod inbound;
mod inbox;
mod logging;
mod memory_check;
mod memory_limit;
mod mesh;
mod monitoring;
mod node;
mod pool_thread;
mod process;
mod proof_exchange;
mod protocol;
mod published_status;
mod request_queue;
mod threads;
mod validator;
mod watchdog;
mod workers;

/// The parts of a validator's threads that need no I/O. The simulator drives them on virtual time.
pub mod queues {
    pub use crate::block_verifier::REPAIR_BATCH_SIGNATURES;
    pub use crate::engine_thread::STATUS_INTERVAL;
    pub use crate::execution::MAX_EXECUTION_HELPERS;
    pub use crate::inbox::{Input, Lane, Lanes};
}

pub use archiving::ArchiveService;
pub use config::*;
pub use follower::load_trusted_checkpoint;
pub use home::*;
pub use jonquil_follower::{FeedConfig, FollowerConfig};
pub use jonquil_types::key_file::*;
pub use jonquil_types::{write_json_file, write_text_file};
pub use logging::{LogGuard, initialize_logging};
pub use node::Node;
pub use process::*;
pub use protocol::{Protocol, ResponseFilter};
