//! Both ends of the feed through which non-voting nodes follow the chain. See `docs/followers.md`.
//!
//! ```text
//! execution ─► Publisher ─► FeedServer ══ TCP ══ Upstreams ─► Follower ─► execution ─► Publisher ─► …
//!   mempool or Forwarder ◄─ FeedServer ══ TCP ══ Upstreams ◄─ Forwarder ◄─ RPC, FeedServer
//! ```
//!
//! Neither end trusts the other, so the connection needs no identity. `jonquil_engine::Follower` is the protocol.

mod config;
mod feed;
mod forwarding;
mod read_barrier;
mod upstream;
pub mod wire;

pub use config::{FeedConfig, FollowerConfig};
pub use feed::{FeedServer, Publisher};
pub use forwarding::{Forwarder, SubmissionQueue};
pub use read_barrier::{ReadBarrier, ReadProbe, ReadProof};
#[cfg(feature = "simulation")]
pub use upstream::testing::TestSession;
pub use upstream::{Upstreams, check_trusted_checkpoint};
