//! Pending transactions: the pool with its selection and replay protection, and the fair queue before it.
//!
//! It is deterministic and free of I/O. `docs/gossip.md` describes its behaviour.

mod fair_queue;
mod pool;
mod post_dated_shares;

pub use fair_queue::{ClientId, FairQueue, NextItem};
pub use pool::{
    AdmissionError, Availability, BlockValidityError, Charge, CheckedBlock, FeeJob, FeeReport, FundingList,
    Inserted, MAX_PREFIX_CANDIDATES, Mempool, MempoolConfig, PREFETCH_COUNT, ProposalDraft, ReplaySet,
    SelectionRequest, SortKey,
};
pub use post_dated_shares::PostDatedShares;
