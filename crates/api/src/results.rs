//! Results and notifications.

use std::sync::Arc;

use jonquil_exchange::Receipt;
use jonquil_state::RangeProof;
use jonquil_types::{
    Block, BlockId, CertifiedHeader, ChainId, EngineStatus, Evidence, ExecutionResult, Hash, Header, Height,
    Receipts, Round, Timestamp, TransactionId, ValidatorIndex,
};
use serde::{Deserialize, Serialize};

use crate::{Base64, DecodedTransaction, Encoded, ProvenTopic, RpcError, TransactionContent};

/// Absent if the request listed the height in `knownHeights`, or if the connection has `certificatesOnce`.
pub type OptionalHeader = Option<Encoded<CertifiedHeader>>;

/// The receipts of some transactions of one block, with one Merkle proof for all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ConfirmationBatch {
    pub height: Height,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certified_header: OptionalHeader,
    /// Set if the block is only executed. Its receipts count once a certified header of `height` has this commitment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unproven: Option<ReceiptsCommitment>,
    /// The transactions are in ascending order of index. The list is empty in a notification that only
    /// delivers `certified_header`.
    pub transactions: Vec<ConfirmedTransaction>,
    pub proof: Encoded<Vec<Hash>>,
}

/// What a proof of receipts is verified against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ReceiptsCommitment {
    pub receipts_root: Hash,
    pub transaction_count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmedTransaction {
    pub index: u32,
    pub id: TransactionId,
    pub receipt: Base64,
    /// `receipt` decoded, for callers that trust the node. A verifying client never reads it.
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Box<Receipt>>,
}

/// One transaction of a block, decoded.
#[derive(Clone, Debug, Serialize)]
pub struct TransactionOutcome {
    pub id: TransactionId,
    pub outcome: Receipt,
    #[serde(flatten)]
    pub content: TransactionContent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum TransactionStatus {
    Unknown,
    Pending,
    Confirmed,
    Expired,
}

/// The result of `sendTransaction`. Only `confirmed` has a proof.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransactionResult {
    pub id: TransactionId,
    pub status: TransactionStatus,
    /// The height of the including block, or else the height up to which no block includes the transaction.
    pub height: Height,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub confirmation: Option<ConfirmationBatch>,
    /// Answers a submission: the node already held the transaction, so an earlier send has spread.
    #[serde(default, rename = "wasPending", skip_serializing_if = "std::ops::Not::not")]
    pub was_pending: bool,
}

/// The result of `getTransaction`. Only a confirmed transaction has the optional members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupResult {
    #[serde(flatten)]
    pub result: TransactionResult,
    /// Its hash is the confirmed ID, which proves the signer and the payload.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction: Option<Base64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub charges: Option<ProvenTopic>,
    /// The same decoded, for callers that trust the node.
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub value: Option<Box<DecodedTransaction>>,
}

/// The result of `sendTransactionAndWait`.
#[derive(Clone, Debug, Serialize)]
pub struct SendAndWaitResult {
    pub id: TransactionId,
    pub status: TransactionStatus,
    /// As in [`TransactionResult`].
    pub height: Height,
    /// The decoded receipt of a confirmed transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Box<Receipt>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub confirmation: Option<ConfirmationBatch>,
}

impl SendAndWaitResult {
    pub fn new(TransactionResult { id, status, height, confirmation, .. }: TransactionResult) -> Self {
        let outcome = confirmation.as_ref().and_then(|batch| batch.transactions.first()?.outcome.clone());
        Self { id, status, height, outcome, confirmation }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum SubmissionResult {
    Result(TransactionResult),
    Error(RpcError),
}

/// The result of a state query. `value` is for callers that trust the node; a verifying client
/// decodes it from `proof`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StateResult<T> {
    pub height: Height,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<T>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certified_header: OptionalHeader,
    /// One proof for each key range of the query.
    pub proof: Encoded<Vec<RangeProof>>,
}

/// The result of `getBlock`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BlockResult {
    pub height: Height,
    pub block_id: BlockId,
    pub time: Timestamp,
    pub proposer: ValidatorIndex,
    pub transaction_count: u32,
    pub state_root: Hash,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certified_header: OptionalHeader,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_ids: Option<Vec<TransactionId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub contents: Option<Encoded<(Arc<Block>, Receipts)>>,
    /// `contents` decoded, for callers that trust the node.
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub outcomes: Option<Vec<TransactionOutcome>>,
}

/// The result of `getStatus`. None of it is certified.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NodeStatus {
    #[serde(flatten)]
    pub engine: EngineStatus,
    pub chain_id: ChainId,
    /// `None` for a node that is not a validator.
    pub validator_index: Option<ValidatorIndex>,
    pub region: String,
    /// The lowest height from which the node has every block with its receipts.
    pub earliest_height: Height,
    /// The wall clock of the node when it answered.
    pub time: Timestamp,
    pub started_at: Timestamp,
    /// User and system time of the process.
    pub cpu_seconds: f64,
    pub peak_rss_bytes: u64,
    /// Open RPC connections.
    pub connection_count: u64,
}

/// One element of the result of `getEvidence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct EvidenceResult {
    /// The signer's index in `epoch`. In another epoch it may be that of another validator.
    pub validator: ValidatorIndex,
    /// `None`, like `public_key`, while the node lacks the proof that began the epoch.
    pub epoch: Option<jonquil_types::Epoch>,
    pub public_key: Option<jonquil_types::PublicKey>,
    pub height: Height,
    pub round: Round,
    pub votes: Encoded<Evidence>,
}

impl ReceiptsCommitment {
    pub fn new(header: &Header, result: &ExecutionResult) -> Self {
        Self { receipts_root: result.receipts_root, transaction_count: header.transaction_count }
    }
}

impl BlockResult {
    /// Returns the result for `certified` with no optional member.
    pub fn from_header(CertifiedHeader { header, result, .. }: &CertifiedHeader) -> Self {
        Self {
            height: header.height,
            block_id: header.compute_id(),
            time: header.time,
            proposer: header.proposer,
            transaction_count: header.transaction_count,
            state_root: result.state_root,
            certified_header: None,
            transaction_ids: None,
            contents: None,
            outcomes: None,
        }
    }
}
