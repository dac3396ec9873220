//! Sends a certificate by itself: to the connections that hold unproven receipts of its block, and to those that
//! have called `watchCertificates`.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use jonquil_api::{ConfirmationBatch, Encoded, WATCH_DURATION};
use jonquil_types::{BlockId, Certificate, CertifiedHeader, ExecutionResult, Header, Height};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ExecutedBlock;
use crate::connection::Connection;
use crate::limits::MAX_UNCOMMITTED_EXECUTIONS;
use crate::tip::ChainTip;

/// Identifies one [`ExecutedBlock`] of the feed.
pub type ExecutionNumber = NonZeroU64;

pub struct CertificateSender {
    tip: Arc<ChainTip>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    executions: BTreeMap<(Height, BlockId), Execution>,
    /// By the address of the connection, with the time at which its watch ends.
    watchers: HashMap<usize, (Weak<Connection>, Instant)>,
}

struct Execution {
    number: ExecutionNumber,
    header: Header,
    result: ExecutionResult,
    /// The connections that hold unproven receipts, or `None` once the certificate is on its way.
    holders: Option<Vec<Weak<Connection>>>,
}

/// A certificate with the connections that are to get it.
#[must_use]
pub struct CertificateDelivery {
    certified: CertifiedHeader,
    connections: Vec<Weak<Connection>>,
}

impl State {
    /// Returns `holders` and the watchers, each once, or `None` if there is no connection.
    fn add_watchers(&mut self, mut holders: Vec<Weak<Connection>>) -> Option<Vec<Weak<Connection>>> {
        self.remove_ended_watches();
        holders.retain(|holder| !self.watchers.contains_key(&holder.as_ptr().addr()));
        holders.extend(self.watchers.values().map(|(connection, _)| connection.clone()));
        (!holders.is_empty()).then_some(holders)
    }

    fn remove_ended_watches(&mut self) {
        let now = Instant::now();
        self.watchers.retain(|_, (connection, ends_at)| now < *ends_at && connection.strong_count() > 0);
    }
}

impl CertificateSender {
    pub fn new(tip: Arc<ChainTip>) -> Self {
        Self { tip, state: Mutex::default() }
    }

    pub fn renew_watch(&self, connection: &Arc<Connection>) {
        let (mut state, connection) = (self.state.lock(), Arc::downgrade(connection));
        // No commit removes them while the chain is stalled.
        if state.watchers.len() == state.watchers.capacity() {
            state.remove_ended_watches();
        }
        state.watchers.insert(connection.as_ptr().addr(), (connection, Instant::now() + WATCH_DURATION));
    }

    /// Call it after the unproven receipts of `executed` are queued for `holders`.
    pub fn record_execution(
        &self,
        executed: &ExecutedBlock,
        number: ExecutionNumber,
        holders: Vec<Weak<Connection>>,
    ) {
        let (header, result) = (executed.block.get_header().clone(), executed.output.result);
        let (key, executions) = ((header.height, executed.block.get_id()), &mut self.state.lock().executions);
        executions.insert(key, Execution { number, header, result, holders: Some(holders) });
        if executions.len() > MAX_UNCOMMITTED_EXECUTIONS {
            executions.pop_first();
        }
    }

    /// Takes the certificate of a block that is not yet applied. If its execution is not recorded, the certificate
    /// waits for the commit, so that it does not overtake the receipts.
    pub fn record_decision(
        &self,
        key: (Height, BlockId),
        certificate: &Certificate,
    ) -> Option<CertificateDelivery> {
        let mut state = self.state.lock();
        let holders = state.executions.get_mut(&key)?.holders.take()?;
        let connections = state.add_watchers(holders)?;
        self.tip.set_confirmed_height(key.0);
        let Execution { header, result, .. } = &state.executions[&key];
        let certified =
            CertifiedHeader { header: header.clone(), result: *result, certificate: certificate.clone() };
        Some(CertificateDelivery { certified, connections })
    }

    /// Sends `certified` unless [`Self::record_decision`] has, and returns the number of its execution.
    pub fn record_commit(
        &self,
        block_id: BlockId,
        certified: CertifiedHeader,
        serves_watchers: bool,
    ) -> Option<ExecutionNumber> {
        let (height, mut state) = (certified.header.height, self.state.lock());
        let execution = state.executions.remove(&(height, block_id));
        state.executions.retain(|key, _| key.0 > height);
        let (number, holders) =
            execution.map_or((None, Some(Vec::new())), |it| (Some(it.number), it.holders));
        let connections =
            if serves_watchers { holders.and_then(|holders| state.add_watchers(holders)) } else { holders };
        drop(state);
        if let Some(connections) = connections {
            CertificateDelivery { certified, connections }.send_notifications();
        }
        number
    }
}

impl CertificateDelivery {
    pub fn send_notifications(self) {
        let batch = ConfirmationBatch {
            height: self.certified.header.height,
            certified_header: Some(Encoded::from_value(&self.certified)),
            unproven: None,
            transactions: Vec::new(),
            proof: Encoded::from_value(&Vec::new()),
        };
        // Indexed by whether the header is detached.
        let mut encodings = [None, None];
        for connection in self.connections.iter().filter_map(Weak::upgrade) {
            let mut batch = batch.clone();
            let header = connection.detach_header(&mut batch);
            let json = encodings[usize::from(header.is_some())]
                .get_or_insert_with(|| connection.encode_json(&batch));
            connection.send_confirmations(|message| {
                message.push_header(header);
                json.clone().map(|json| message.push_json(json))
            });
        }
    }
}
