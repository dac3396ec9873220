//! What travels between the machines. A transaction of the load is named by its nonce, which is its index.

use std::sync::Arc;

use jonquil_engine::Event;
use jonquil_mempool::Inserted;
use jonquil_rpc::Refusal;
use jonquil_types::{Channel, MonotonicTime};
use jonquil_workload::report::RequestKey;

pub(super) type TransactionIndex = usize;

/// One message, verified once for all of its recipients.
pub(super) struct Frame {
    pub event: Event,
    pub byte_count: usize,
}

/// One socket write of a client.
#[derive(Default)]
pub(super) struct Call {
    pub transactions: Vec<TransactionIndex>,
    pub reads: Vec<RequestKey>,
    pub has_status_probe: bool,
}

pub(super) enum Response {
    Admission(Vec<(TransactionIndex, Result<Inserted, Refusal>)>),
    Confirmations(Vec<TransactionIndex>),
    Reads(Vec<RequestKey>),
    Status { is_active: bool },
}

pub(super) enum Payload {
    Frames(Channel, Vec<Arc<Frame>>),
    /// Ends the session between two validators.
    Reset,
    Call(Call),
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
