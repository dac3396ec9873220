//! The threads of the RPC server: calls, the notifications of each commit, and the transaction index.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_engine::SubmissionError;
use jonquil_mempool::{AdmissionError, Inserted};
use jonquil_rpc::{Admission, Refusal};
use jonquil_types::NodePhase;
use jonquil_types::testing::REGION_NAMES;
use tokio::sync::oneshot;
use tokio::sync::oneshot::error::TryRecvError;

use super::{Step, Validator};
use crate::simulator::prediction::environment::Environment;
use crate::simulator::prediction::ledger::ExecutedBlock;
use crate::simulator::prediction::packet::{Call, Packet, Payload, Response, TransactionIndex};

/// Typical sizes in JSON, with the proofs.
const RESULT_BYTES: usize = 100;
const CONFIRMATION_BYTES: usize = 300;
const READ_BYTES: usize = 2500;
/// In `RpcServer::subscriptions`, marks a transaction that this validator has committed.
const COMMITTED_FLAG: u8 = 1 << REGION_NAMES.len();

/// The admitted transactions of a call, which wait for the engine's verdicts.
struct PendingCall {
    client: usize,
    /// `Ok` stands for the next verdict of the engine.
    results: Vec<(TransactionIndex, Result<Inserted, Refusal>)>,
    reply: oneshot::Receiver<Admission>,
}

#[derive(Default)]
pub(super) struct RpcServer {
    pub calls: VecDeque<(usize, Call)>,
    pub committed_blocks: VecDeque<Arc<ExecutedBlock>>,
    pending_calls: VecDeque<PendingCall>,
    /// For each transaction of the load, one bit per client that has sent it here.
    subscriptions: Vec<u8>,
    unindexed_count: usize,
}

impl Validator {
    fn send_response(&mut self, client: usize, response: Response) {
        let byte_count = match &response {
            Response::Admission(results) => results.len() * RESULT_BYTES,
            Response::Confirmations(transactions) => transactions.len() * CONFIRMATION_BYTES,
            Response::Reads(reads) => reads.len() * READ_BYTES,
            Response::Status { .. } => READ_BYTES,
        };
        if byte_count > 0 {
            self.network.send_packet(Packet {
                from: self.index,
                to: client,
                byte_count,
                payload: Payload::Response(response),
            });
        }
    }

    pub(super) fn serve_clients(&mut self, environment: &Environment) -> Option<Step> {
        let costs = &environment.costs;
        if let Some((client, response)) = self.take_admission() {
            return Some(Step::new(costs.rpc_message, move |validator, _| {
                validator.send_response(client, response)
            }));
        }
        let (client, call) = self.rpc.calls.pop_front()?;
        let cost = costs.rpc_message
            + call.transactions.len() as f64 * costs.rpc_transaction
            + call.reads.len() as f64 * costs.rpc_read;
        Some(Step::new(cost, move |validator, environment| {
            validator.submit_transactions(client, call.transactions, environment);
            validator.send_response(client, Response::Reads(call.reads));
            if call.has_status_probe {
                let is_active = validator.engine.get_phase() == NodePhase::Active;
                validator.send_response(client, Response::Status { is_active });
            }
        }))
    }

    fn submit_transactions(
        &mut self,
        client: usize,
        mut indexes: Vec<TransactionIndex>,
        environment: &Environment,
    ) {
        self.usage.submitted_txs += indexes.len() as u64;
        let subscriptions = &mut self.rpc.subscriptions;
        subscriptions.resize(environment.transactions.len(), 0);
        let committed = indexes.extract_if(.., |index| subscriptions[*index] & COMMITTED_FLAG != 0).collect();
        self.send_response(client, Response::Confirmations(committed));
        let get_transaction = |index: &usize| environment.transactions[*index].clone().into_inner();
        let (verdicts, refusal) = match self.engine.get_phase() {
            NodePhase::Active => {
                let transactions: Vec<_> = indexes.iter().map(get_transaction).collect();
                (
                    self.verification.screen_transactions(&transactions, self.now, environment),
                    Refusal::Overloaded,
                )
            }
            NodePhase::Syncing => (vec![false; indexes.len()], SubmissionError::NodeBehind.into()),
            _ => (vec![false; indexes.len()], SubmissionError::ChainStalled.into()),
        };
        let verdicts =
            verdicts.into_iter().map(|is_admitted| is_admitted.then_some(Inserted::New).ok_or(refusal));
        let results: Vec<_> = indexes.into_iter().zip(verdicts).collect();
        let admitted = results.iter().filter(|(_, result)| result.is_ok()).map(|(index, _)| index);
        admitted.clone().for_each(|index| self.rpc.subscriptions[*index] |= 1 << client);
        let transactions: Vec<_> = admitted.map(get_transaction).collect();
        if transactions.is_empty() {
            return self.send_response(client, Response::Admission(results));
        }
        let (sender, reply) = oneshot::channel();
        self.verification.admission.queue_submission(transactions, sender, environment.to_instant(self.now));
        self.rpc.pending_calls.push_back(PendingCall { client, results, reply });
    }

    /// Returns the answer to the oldest pending call, once the engine has decided.
    fn take_admission(&mut self) -> Option<(usize, Response)> {
        let mut verdicts = match self.rpc.pending_calls.front_mut()?.reply.try_recv() {
            Ok(admission) => admission.results.into_iter(),
            Err(TryRecvError::Closed) => Vec::new().into_iter(),
            Err(TryRecvError::Empty) => return None,
        };
        let PendingCall { client, mut results, .. } = self.rpc.pending_calls.pop_front()?;
        for (_, result) in results.iter_mut().filter(|(_, result)| result.is_ok()) {
            *result = match verdicts.next().unwrap_or(Err(Refusal::Overloaded)) {
                // The transaction committed after its subscription, so a notification confirms it.
                Err(refusal) if refusal == AdmissionError::NonceUsed.into() => Ok(Inserted::AlreadyPending),
                verdict => verdict,
            };
        }
        Some((client, Response::Admission(results)))
    }

    pub(super) fn notify_clients(&mut self, environment: &Environment) -> Option<Step> {
        let (block, costs) = (self.rpc.committed_blocks.pop_front()?, &environment.costs);
        self.rpc.subscriptions.resize(environment.transactions.len(), 0);
        let mut notifications = REGION_NAMES.map(|_| Vec::new());
        for &index in &block.transactions {
            let clients = std::mem::replace(&mut self.rpc.subscriptions[index], COMMITTED_FLAG);
            let subscribed =
                notifications.iter_mut().enumerate().filter(|(client, _)| clients >> client & 1 != 0);
            subscribed.for_each(|(_, transactions)| transactions.push(index));
        }
        let notified_count: usize = notifications.iter().map(Vec::len).sum();
        Some(Step::new(
            costs.rpc_message + notified_count as f64 * costs.notified_transaction,
            move |validator, _| {
                validator.rpc.unindexed_count += block.transactions.len();
                for (client, transactions) in notifications.into_iter().enumerate() {
                    validator.send_response(client, Response::Confirmations(transactions));
                }
            },
        ))
    }

    pub(super) fn index_block(&mut self, environment: &Environment) -> Option<Step> {
        let count = std::mem::take(&mut self.rpc.unindexed_count);
        (count > 0).then(|| Step::new(count as f64 * environment.costs.indexed_transaction, |_, _| {}))
    }
}
