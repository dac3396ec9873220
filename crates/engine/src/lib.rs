//! One validator's protocol, free of I/O: consensus, gossip, propagation, speculation, sync and recovery.

mod config;
mod interface;
mod message;
mod verifier;

pub use config::*;
pub use interface::*;
pub use message::*;
pub use verifier::*;
