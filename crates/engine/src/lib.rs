//! One validator's protocol, free of I/O: consensus, gossip, propagation, speculation, sync and recovery.
//!
//! A driver passes [`Event`]s and the time to the [`Engine`], and performs the [`Action`]s that it
//! returns. The node and the simulator are such drivers. A [`Follower`] composes the same pipeline and sync
//! without voting.

mod backfill;
mod block_budget;
mod chain;
mod clock_filter;
mod complaints;
mod config;
mod consensus;
mod context;
mod decaying_sum;
mod engine;
mod follower;
mod frame_kind;
mod future_messages;
mod ingress;
mod interface;
mod link_delays;
mod message;
mod metrics;
mod peer_table;
mod peers;
mod pipeline;
mod quarantine;
mod schedule_window;
mod signer;
mod slot_grid;
mod speeds;
mod sync;
mod verifier;
mod vote_relay;

pub use backfill::{
    Backfill, BackfillAction, BackfillContext, FULL_PAGE_BLOCKS, FULL_PAGE_BYTES, MAX_UNPROVEN_PAGE_BYTES,
    PAGE_PART_BYTES,
};
pub use config::*;
pub use consensus::read_probes::{ReadClaim, ReadQuorum, compute_probe_interval};
pub use engine::{Engine, compute_max_active_lag, compute_stall_timeout};
pub use follower::{Follower, FollowerEvent};
pub use frame_kind::FrameKind;
pub use ingress::{GossipFilter, IngressCommands, IngressReport, IngressStatus, IngressWorker};
pub use interface::*;
pub use jonquil_submission::{Refusal, Submitter};
pub use message::*;
pub use peer_table::{MeshPeer, PeerTable};
pub use quarantine::Misbehavior;
pub use sync::MAX_PENDING_SYNC_REQUESTS;
pub use verifier::*;
pub use vote_relay::combines_votes;
