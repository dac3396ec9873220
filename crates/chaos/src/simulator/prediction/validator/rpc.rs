//! The threads of the RPC server: calls, the notifications of each commit, and the transaction index.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use jonquil_api::WATCH_DURATION;
use jonquil_mempool::{AdmissionError, Inserted};
use jonquil_node::queues::{Input, Lane};
use jonquil_rpc::{Admission, CallArrival, Refusal};
use jonquil_types::{BlockId, Height, MonotonicTime};
use tokio::sync::oneshot;

use super::{Step, Validator};
use crate::simulator::prediction::environment::{Environment, MAX_REGION_COUNT};
use crate::simulator::prediction::ledger::ExecutedBlock;
use crate::simulator::prediction::packet::{Calls, Packet, Payload, RequestId, Response, TransactionIndex};

/// Typical sizes in JSON, with the proofs.
const RESULT_BYTES: usize = 100;
const CONFIRMATION_BYTES: usize = 300;
const CERTIFICATE_BYTES: usize = 9000;
const READ_BYTES: usize = 2500;
/// In `RpcServer::subscriptions`, marks a transaction that this validator has committed.
const COMMITTED_FLAG: u8 = 1 << MAX_REGION_COUNT;

/// The admitted transactions of a call, which wait for the engine's verdicts.
struct PendingCall {
    client: usize,
    id: RequestId,
    /// `None` stands for the next verdict of the engine.
    results: Vec<Option<Result<Inserted, Refusal>>>,
    reply: oneshot::Receiver<Admission>,
}

/// The transactions of one block that each client has sent to this validator.
type ClientTransactions = [Vec<TransactionIndex>; MAX_REGION_COUNT];

/// An executed block whose unproven receipts are sent.
struct Execution {
    height: Height,
    receipts: ClientTransactions,
    is_certified: bool,
}

#[derive(Default)]
pub(super) struct RpcServer {
    pub calls: VecDeque<(usize, Calls)>,
    pub committed_blocks: VecDeque<Arc<ExecutedBlock>>,
    pub executed_blocks: VecDeque<Arc<ExecutedBlock>>,
    pub decided_ids: VecDeque<BlockId>,
    executions: BTreeMap<BlockId, Execution>,
    /// The end of each client's `watchCertificates`.
    watch_ends: [MonotonicTime; MAX_REGION_COUNT],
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
            Response::Certificate(..) => CERTIFICATE_BYTES,
            Response::Confirmations(_, transactions) | Response::UnprovenReceipts(_, transactions) => {
                transactions.len() * CONFIRMATION_BYTES
            }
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
        if let Some(id) = self.rpc.decided_ids.pop_front() {
            return Some(Step::new(costs.rpc_message, move |validator, _| validator.send_certificate(id)));
        }
        if let Some((client, response)) = self.take_admission() {
            return Some(Step::new(costs.rpc_message, move |validator, _| {
                validator.send_response(client, response)
            }));
        }
        let (client, Calls { submissions, queries, has_watch }) = self.rpc.calls.pop_front()?;
        if has_watch {
            self.rpc.watch_ends[client] = self.now + WATCH_DURATION;
        }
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
        let arrival = CallArrival {
            client: jonquil_submission::ClientId::from_address_hash(client as u32),
            ..CallArrival::default()
        };
        self.inbox.push_inputs([(
            Lane::Submission,
            Input::Submission(jonquil_rpc::QueuedCall::new(
                jonquil_rpc::SubmissionSource::Client,
                arrival,
                admitted,
                sender,
            )),
        )]);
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

    fn send_certificate(&mut self, id: BlockId) {
        let Some(execution) = self.rpc.executions.get_mut(&id).filter(|it| !it.is_certified) else { return };
        execution.is_certified = true;
        let (height, is_holder) = (execution.height, execution.receipts.each_ref().map(|it| !it.is_empty()));
        for (client, is_holder) in is_holder.into_iter().enumerate() {
            if is_holder || self.now < self.rpc.watch_ends[client] {
                self.send_response(client, Response::Certificate(height, id));
            }
        }
    }

    /// Leaves out the receipts that are already sent.
    fn list_receipts(&mut self, block: &ExecutedBlock, environment: &Environment) -> ClientTransactions {
        self.rpc.subscriptions.resize(environment.transactions.len(), 0);
        std::array::from_fn(|client| {
            let mut sent =
                self.rpc.executions.get(&block.id).into_iter().flat_map(|it| &it.receipts[client]).peekable();
            let is_due = |index: &TransactionIndex| {
                self.rpc.subscriptions[*index] >> client & 1 != 0 && sent.next_if_eq(&index).is_none()
            };
            block.transactions.iter().copied().filter(is_due).collect()
        })
    }

    pub(super) fn notify_clients(&mut self, environment: &Environment) -> Option<Step> {
        let is_commit = self.rpc.executed_blocks.is_empty();
        let block = self.rpc.executed_blocks.pop_front().or_else(|| self.rpc.committed_blocks.pop_front())?;
        let (receipts, costs) = (self.list_receipts(&block, environment), &environment.costs);
        if is_commit {
            block.transactions.iter().for_each(|index| self.rpc.subscriptions[*index] = COMMITTED_FLAG);
        }
        let cost = costs.rpc_message
            + receipts.iter().map(Vec::len).sum::<usize>() as f64 * costs.notified_transaction;
        Some(Step::new(cost, move |validator, _| {
            let ExecutedBlock { height, id, .. } = *block;
            let execution = Execution { height, receipts: Default::default(), is_certified: false };
            let execution = validator.rpc.executions.entry(id).or_insert(execution);
            if is_commit {
                validator.send_certificate(id);
                validator.rpc.executions.retain(|_, execution| execution.height > height);
                validator.rpc.height = height;
                validator.rpc.unindexed_count += block.transactions.len();
            } else {
                execution.receipts.clone_from(&receipts);
            }
            for (client, indexes) in receipts.into_iter().enumerate() {
                let response = if is_commit {
                    Response::Confirmations(height, indexes)
                } else {
                    Response::UnprovenReceipts(id, indexes)
                };
                validator.send_response(client, response);
            }
        }))
    }

    pub(super) fn index_block(&mut self, environment: &Environment) -> Option<Step> {
        let count = std::mem::take(&mut self.rpc.unindexed_count);
        (count > 0).then(|| Step::new(count as f64 * environment.costs.indexed_transaction, |_, _| {}))
    }
}
