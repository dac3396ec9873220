//! Pending transactions, in three components that different threads can own. All are deterministic and free of I/O.
//!
//! | Component | Contract | Owner |
//! |---|---|---|
//! | [`ReplayValidator`] | A block and its undecided ancestors in, a verdict out. It is a rule of consensus | The block pipeline |
//! | [`TransactionStore`] | Short ID to transaction. It is only a hint, and any thread may read it | Any reader |
//! | [`Mempool`] | Insertion, selection and removal. It writes the store, and applies commits to the replay set | The ingress |
//!
//! `docs/gossip.md` describes their behaviour.

mod containers;
mod payload_rules;
mod pool;
mod replay;
mod single_writer;
mod store;

pub use jonquil_submission::{AdmissionError, Inserted};
pub use payload_rules::{Charge, PayloadRules};
pub use pool::{
    Availability, FeeJob, FeeReport, FundingList, Mempool, MempoolConfig, SelectionRequest, SortKey,
};
pub use replay::{BlockValidityError, CheckedBlock, ReplaySet, ReplayValidator};
pub use store::{MAX_PREFIX_CANDIDATES, StoreIndex, StoreWriter, TransactionStore};

/// Transactions whose cache misses overlap. Their cache lines must fit in the first-level cache.
pub const PREFETCH_COUNT: usize = 32;
