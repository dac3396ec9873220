//! What travels between the machines. A transaction of the load is named by its nonce, which is its index.

use std::sync::Arc;

use jonquil_engine::Event;
use jonquil_mempool::Inserted;
use jonquil_rpc::Refusal;
use jonquil_types::{BlockId, Channel, Height, MonotonicTime};

pub(super) type TransactionIndex = usize;
/// The JSON-RPC ID of a call, which is unique for its client.
pub(super) type RequestId = u64;

/// One message, verified once for all of its recipients.
pub(super) struct Frame {
    pub event: Event,
    pub byte_count: usize,
}

/// One socket write of a client.
#[derive(Default)]
pub(super) struct Calls {
    pub submissions: Vec<(RequestId, Vec<TransactionIndex>)>,
    /// Reads and probes, whose answers matter only for their height.
    pub queries: Vec<RequestId>,
    /// Whether one of `queries` is `watchCertificates`.
    pub has_watch: bool,
}

pub(super) enum Response {
    /// One result for each transaction of the call.
    Admission(RequestId, Vec<Result<Inserted, Refusal>>),
    Confirmations(Height, Vec<TransactionIndex>),
    UnprovenReceipts(BlockId, Vec<TransactionIndex>),
    Certificate(Height, BlockId),
    Answers(Height, Vec<RequestId>),
}

pub(super) enum Payload {
    Frames(Channel, Vec<Arc<Frame>>),
    /// Ends the session between two validators.
    Reset,
    /// Reopens a session.
    Connect,
    Calls(Calls),
    Response(Response),
}

/// One socket write. `from` of a call and `to` of a response are client indexes, and the others validator indexes.
pub(super) struct Packet {
    pub from: usize,
    pub to: usize,
    pub byte_count: usize,
    pub payload: Payload,
}

/// The packets that a machine has sent, with their arrival times.
pub(super) type Outbox = Vec<(MonotonicTime, Packet)>;
