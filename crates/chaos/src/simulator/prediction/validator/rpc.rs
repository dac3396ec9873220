//! The threads of the RPC server: calls, the notifications of each commit, and the transaction index.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_mempool::{AdmissionError, Inserted};
use jonquil_node::queues::{Input, Lane};
use jonquil_rpc::{Admission, Refusal};
use jonquil_types::Height;
use jonquil_types::testing::REGION_NAMES;
use tokio::sync::oneshot;

use super::{Step, Validator};
use crate::simulator::prediction::environment::Environment;
use crate::simulator::prediction::ledger::ExecutedBlock;
use crate::simulator::prediction::packet::{Calls, Packet, Payload, RequestId, Response, TransactionIndex};

/// Typical sizes in JSON, with the proofs.
const RESULT_BYTES: usize = 100;
const CONFIRMATION_BYTES: usize = 300;
const READ_BYTES: usize = 2500;
/// In `RpcServer::subscriptions`, marks a transaction that this validator has committed.
const COMMITTED_FLAG: u8 = 1 << REGION_NAMES.len();

/// The admitted transactions of a call, which wait for the engine's verdicts.
struct PendingCall {
    client: usize,
    id: RequestId,
    /// `None` stands for the next verdict of the engine.
    results: Vec<Option<Result<Inserted, Refusal>>>,
    reply: oneshot::Receiver<Admission>,
}

#[derive(Default)]
pub(super) struct RpcServer {
    pub calls: VecDeque<(usize, Calls)>,
    pub committed_blocks: VecDeque<Arc<ExecutedBlock>>,
    pending_calls: VecDeque<PendingCall>,
    /// For each transaction of the load, one bit per client that has sent it here.
    subscriptions: Vec<u8>,
    /// The last height whose notifications are sent.
    height: Height,
    unindexed_count: usize,
}

impl Validator {
    fn send_response(&mut self, client: usize, response: Response) {
        let byte_count = match &response {
            Response::Admission(_, results) => results.len() * RESULT_BYTES,
            Response::Confirmations(_, transactions) => transactions.len() * CONFIRMATION_BYTES,
            Response::Answers(_, ids) => ids.len() * READ_BYTES,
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
        let (client, Calls { submissions, queries }) = self.rpc.calls.pop_front()?;
        let transaction_count: usize = submissions.iter().map(|(_, indexes)| indexes.len()).sum();
        self.usage.submitted_txs += transaction_count as u64;
        let cost = costs.rpc_message
            + transaction_count as f64 * costs.rpc_transaction
            + queries.len() as f64 * costs.rpc_read;
        Some(Step::new(cost, move |validator, environment| {
            for (id, indexes) in submissions {
                validator.submit_transactions(client, id, &indexes, environment);
            }
            validator.send_response(client, Response::Answers(validator.rpc.height, queries));
        }))
    }

    fn submit_transactions(
        &mut self,
        client: usize,
        id: RequestId,
        indexes: &[TransactionIndex],
        environment: &Environment,
    ) {
        self.rpc.subscriptions.resize(environment.transactions.len(), 0);
        let (mut results, mut committed, mut admitted) = (Vec::new(), Vec::new(), Vec::new());
        for &index in indexes {
            let subscription = &mut self.rpc.subscriptions[index];
            if *subscription == COMMITTED_FLAG {
                committed.push(index);
                results.push(Some(Ok(Inserted::AlreadyPending)));
                continue;
            }
            results.push(None);
            *subscription |= 1 << client;
            admitted.push(environment.transactions[index].clone().into_inner());
        }
        self.send_response(client, Response::Confirmations(self.rpc.height, committed));
        if admitted.is_empty() {
            return self
                .send_response(client, Response::Admission(id, results.into_iter().flatten().collect()));
        }
        let (sender, reply) = oneshot::channel();
        self.inbox
            .push_inputs([(Lane::Admission, Input::Submission { transactions: admitted, reply: sender })]);
        self.rpc.pending_calls.push_back(PendingCall { client, id, results, reply });
    }

    /// Returns the answer to the oldest pending call, once the engine has decided.
    fn take_admission(&mut self) -> Option<(usize, Response)> {
        let mut calls = self.rpc.pending_calls.iter_mut().enumerate();
        let (index, admission) =
            calls.find_map(|(index, call)| Some((index, call.reply.try_recv().ok()?)))?;
        let PendingCall { client, id, results, .. } = self.rpc.pending_calls.remove(index)?;
        let mut verdicts = admission.results.into_iter();
        let mut take_verdict = || match verdicts.next().unwrap_or(Err(Refusal::Overloaded)) {
            // The transaction committed after its subscription, so a notification confirms it.
            Err(refusal) if refusal == AdmissionError::NonceUsed.into() => Ok(Inserted::AlreadyPending),
            verdict => verdict,
        };
        let results = results.into_iter().map(|result| result.unwrap_or_else(&mut take_verdict));
        Some((client, Response::Admission(id, results.collect())))
    }

    pub(super) fn notify_clients(&mut self, environment: &Environment) -> Option<Step> {
        let (block, costs) = (self.rpc.committed_blocks.pop_front()?, &environment.costs);
        self.rpc.subscriptions.resize(environment.transactions.len(), 0);
        self.rpc.height = block.height;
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
                    validator.send_response(client, Response::Confirmations(block.height, transactions));
                }
            },
        ))
    }

    pub(super) fn index_block(&mut self, environment: &Environment) -> Option<Step> {
        let count = std::mem::take(&mut self.rpc.unindexed_count);
        (count > 0).then(|| Step::new(count as f64 * environment.costs.indexed_transaction, |_, _| {}))
    }
}
