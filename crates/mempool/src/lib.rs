//! Pending transactions: the pool with its selection and replay protection.
//!
//! It is deterministic and free of I/O. `docs/gossip.md` describes its behaviour.

mod pool;

pub use jonquil_submission::{AdmissionError, Inserted};
pub use pool::{
    Availability, BlockValidityError, Charge, CheckedBlock, FeeJob, FeeReport, FundingList,
    MAX_PREFIX_CANDIDATES, Mempool, MempoolConfig, PREFETCH_COUNT, ProposalDraft, ReplaySet,
    SelectionRequest, SortKey,
};
