//! What the RPC server, a follower's forwarder and a validator's admission share: who has submitted a transaction, the
//! queue in which clients compete, and the answers.

mod fair_queue;
mod outcome;
mod post_dated_shares;

pub use fair_queue::{ClientId, FairQueue, NextItem};
pub use outcome::{AdmissionError, Inserted, Refusal};
pub use post_dated_shares::PostDatedShares;

/// The client of a call, and the time that the call has waited.
#[derive(Clone, Debug, Default)]
pub struct Submitter {
    pub client: ClientId,
    /// Replaces `client` for each transaction that a follower has forwarded. The list may be empty.
    pub forwarded_clients: Vec<ClientId>,
    /// How long the call has waited in this node. It counts toward the wait for credit.
    pub wait_time: std::time::Duration,
}
