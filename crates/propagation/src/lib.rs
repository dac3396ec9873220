//! Block propagation: a proposer announces a block, and each validator rebuilds it from its mempool
//! and repairs what is missing. `docs/propagation.md` describes the protocol.
//!
//! [`Propagator`] is deterministic and free of I/O. Its caller verifies the proposal of a message and
//! admits it before passing on the message; content that was neither admitted nor required is ignored.
//! A bad copy of any part of a block discredits that copy, never the block ID.

mod announcement;
mod assembly;
mod config;
mod environment;
mod erasure;
mod interface;
mod message;
mod propagator;
mod proposal;
mod pull;
mod reconstruction;
mod schedule;
mod serving;
mod store;

pub use announcement::{Announcement, ShortId, ShortIdScheme};
pub use config::PropagationConfig;
pub use erasure::{ErasureCode, ShardSet};
pub use interface::{Context, PropagationAction};
pub use message::{
    BlockKey, EncodedFragment, FragmentReply, FragmentRequest, PropagationMessage, Shard, ShardBundle,
};
pub use propagator::Propagator;
pub use proposal::EncodedAnnouncement;
pub use schedule::ESCALATION_DELAY;
