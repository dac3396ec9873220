//! A node without consensus, signature checks or execution. It applies the session rule, and confirms what it accepts
//! with real receipt proofs and certificates. It serves no reads.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures_util::{SinkExt, StreamExt};
use hashbrown::HashMap;
use jonquil_api::{
    Base64, ConfirmationBatch, ConfirmedTransaction, Encoded, ErrorKind, NodeStatus, ReceiptsCommitment,
    SendTransactionsParameters, SubmissionResult, TransactionResult, TransactionStatus, methods,
};
use jonquil_exchange::{LinkedReceipt, Receipt};
use jonquil_types::testing::{build_genesis, sign_certificate};
use jonquil_types::{
    Ballot, Block, BlockPosition, CertifiedHeader, ChainId, Decision, ExecutionResult, Genesis, Hash, Height,
    NodePhase, NonceKey, Receipts, Round, Timestamp, Transaction, ValidatorIndex, Vote,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::Message;

const BLOCK_INTERVAL: Duration = Duration::from_millis(80);
const PART_LENGTH: usize = 256;
/// A connection to a real node has only a part of each block, which makes its proofs longer. Each notification
/// therefore covers one transaction in this many.
const PART_STRIDE: usize = 8;

/// Returns the error for a transaction from an address, or `None` to accept it.
pub type AdmissionPolicy = Box<dyn Fn(IpAddr, &Transaction) -> Option<ErrorKind> + Send + Sync>;

pub struct StubNode {
    pub genesis: Genesis,
    pub admission_policy: AdmissionPolicy,
    /// Is applied to each notification before it is sent.
    pub alter_notification: Box<dyn Fn(&mut ConfirmationBatch) + Send + Sync>,
    seed: u64,
    chain_id: ChainId,
    last_height: AtomicU64,
}

/// Each connection has its own sessions and blocks, so a new one knows no earlier transaction.
#[derive(Default)]
struct Pool {
    floors: HashMap<NonceKey, Timestamp>,
    transactions: Vec<Transaction>,
}

#[derive(Deserialize)]
struct Call<'a> {
    id: u64,
    method: &'a str,
    params: Option<&'a RawValue>,
}

fn encode_response(id: u64, member: &str, value: impl Serialize) -> Result<Message> {
    Ok(format!(r#"{{"jsonrpc":"2.0","id":{id},"{member}":{}}}"#, serde_json::to_string(&value)?).into())
}

impl StubNode {
    pub fn new(seed: u64) -> Self {
        let genesis = build_genesis(seed, 4, BLOCK_INTERVAL, Hash::default());
        Self {
            admission_policy: Box::new(|_, _| None),
            alter_notification: Box::new(|_| ()),
            seed,
            chain_id: genesis.compute_chain_id(),
            last_height: 0.into(),
            genesis,
        }
    }

    pub async fn serve_listener(self, listener: TcpListener) -> Result<()> {
        let node = Arc::new(self);
        loop {
            tokio::spawn(node.clone().serve_connection(listener.accept().await?));
        }
    }

    async fn serve_connection(self: Arc<Self>, (stream, address): (TcpStream, SocketAddr)) -> Result<()> {
        stream.set_nodelay(true)?;
        let (mut socket, mut pool) = (tokio_tungstenite::accept_async(stream).await?, Pool::default());
        let mut block_timer = tokio::time::interval(BLOCK_INTERVAL);
        loop {
            tokio::select! {
                message = socket.next() => {
                    let Some(Message::Text(text)) = message.transpose()? else { return Ok(()) };
                    socket.send(self.answer_call(serde_json::from_str(&text)?, address.ip(), &mut pool)?).await?;
                }
                _ = block_timer.tick(), if !pool.transactions.is_empty() => {
                    for mut batch in self.certify_block(std::mem::take(&mut pool.transactions)) {
                        (self.alter_notification)(&mut batch);
                        let params = format!(r#"{{"subscription":1,"result":{}}}"#, serde_json::to_string(&batch)?);
                        let text = format!(r#"{{"jsonrpc":"2.0","method":"confirmations","params":{params}}}"#);
                        socket.send(text.into()).await?;
                    }
                }
            }
        }
    }

    fn answer_call(
        &self,
        Call { id, method, params }: Call<'_>,
        address: IpAddr,
        pool: &mut Pool,
    ) -> Result<Message> {
        match (method, params) {
            (methods::GET_STATUS, _) => {
                let mut status = NodeStatus { chain_id: self.chain_id, ..NodeStatus::default() };
                status.engine.phase = NodePhase::Active;
                encode_response(id, "result", status)
            }
            (methods::SEND_TRANSACTIONS, Some(params)) => {
                let mut results = Vec::new();
                for encoded in serde_json::from_str::<SendTransactionsParameters>(params.get())?.transactions
                {
                    results.push(self.admit_transaction(
                        Transaction::from_bytes(&encoded.decode_bytes()?)?,
                        address,
                        pool,
                    ));
                }
                encode_response(id, "result", results)
            }
            _ if method == methods::CONFIRMATIONS.subscribe => encode_response(id, "result", 1),
            _ => encode_response(
                id,
                "error",
                ErrorKind::InternalError.with_message("the stub serves no reads"),
            ),
        }
    }

    fn admit_transaction(
        &self,
        transaction: Transaction,
        address: IpAddr,
        pool: &mut Pool,
    ) -> SubmissionResult {
        let (id, floor) = (transaction.get_id(), pool.floors.entry(transaction.get_nonce_key()).or_default());
        let valid_from = transaction.get_window().valid_from;
        let refusal = if transaction.get_session_position().and_then(|position| position.after) > Some(*floor)
        {
            Some(ErrorKind::PredecessorMissing)
        } else if valid_from <= *floor {
            Some(ErrorKind::InvalidTransaction)
        } else {
            (self.admission_policy)(address, &transaction)
        };
        if let Some(kind) = refusal {
            return SubmissionResult::Error(kind.with_message("refused by the stub"));
        }
        *floor = valid_from;
        pool.transactions.push(transaction);
        let status = TransactionStatus::Pending;
        SubmissionResult::Result(TransactionResult {
            id,
            status,
            height: Height(0),
            confirmation: None,
            was_pending: false,
        })
    }

    /// Returns the early receipts of a new block, and then its certificate.
    fn certify_block(&self, transactions: Vec<Transaction>) -> Vec<ConfirmationBatch> {
        let (height, count) =
            (Height(self.last_height.fetch_add(1, Ordering::Relaxed) + 1), transactions.len());
        let position = BlockPosition { height, time: Timestamp::read_system_clock(), ..Default::default() };
        let (block, mut receipts) =
            (Block::new(position, Default::default(), transactions), Receipts::default());
        let receipt =
            Receipt::Success { fills: Vec::new(), self_trade_order_ids: Vec::new(), resting_quantity: 0 };
        let receipt = LinkedReceipt { receipt, sender_link: None, recipient_link: None, sponsor_link: None };
        (0..count).for_each(|_| receipts.push_receipt(&receipt));
        let (tree, header) = (receipts.build_tree(&block), block.get_header().clone());
        let result = ExecutionResult { receipts_root: tree.get_root(), ..Default::default() };
        let receipt = Base64::from_bytes(&jonquil_types::encode_value(&receipt));
        let build_item = |&index: &usize| {
            let id = block.get_transactions()[index].get_id();
            ConfirmedTransaction { index: index as u32, id, receipt: receipt.clone(), outcome: None }
        };
        let build_part = |indexes: &[usize]| ConfirmationBatch {
            height,
            certified_header: None,
            unproven: Some(ReceiptsCommitment::new(&header, &result)),
            transactions: indexes.iter().map(build_item).collect(),
            proof: Encoded::from_value(&tree.build_proof(indexes).unwrap_or_default()),
        };
        let mut batches = Vec::new();
        for first_index in 0..PART_STRIDE {
            batches.extend(
                Vec::from_iter((first_index..count).step_by(PART_STRIDE)).chunks(PART_LENGTH).map(build_part),
            );
        }
        let decision = Decision { block_id: block.get_id(), result_hash: result.compute_hash() };
        let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
        let certificate = sign_certificate(self.seed, self.chain_id, vote, (0..3).map(ValidatorIndex));
        let certified_header =
            Some(Encoded::from_value(&CertifiedHeader { header: header.clone(), result, certificate }));
        batches.push(ConfirmationBatch { certified_header, unproven: None, ..build_part(&[]) });
        batches
    }
}
