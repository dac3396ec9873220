//! Pending transactions: the pool with its selection and replay protection, and the gossip that fills it.
//!
//! Both components are deterministic and free of I/O. `docs/gossip.md` describes their behaviour.

mod gossip;
mod pool;

pub use gossip::{Batch, BatchNumber, Gossip, GossipAction, GossipConfig, GossipMessage};
pub use pool::{
    AdmissionError, BlockValidityError, Inserted, MAX_PREFIX_CANDIDATES, Mempool, MempoolConfig, MissReport,
    SelectionRequest,
};
