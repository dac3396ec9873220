//! The transactions of one account, and their pages.

use jonquil_exchange::{
    Charges, FormerId, LinkedReceipt, ListHeads, Payload, Position, Receipt, decode_payload,
};
use jonquil_types::{Address, Height, Timestamp, Transaction};
use serde::{Deserialize, Serialize};

use crate::{Base64, ConfirmationBatch, ProvenTopic, StateResult};

/// Transactions of one account in one block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccountBatch {
    pub confirmations: ConfirmationBatch,
    /// One for each confirmation. Its hash is the confirmed ID, which proves the payload and the memo.
    pub transactions: Vec<Base64>,
    /// The topics with the charges of the transactions that the account has sent.
    #[serde(default)]
    pub charges: Vec<ProvenTopic>,
    /// The same decoded, for callers that trust the node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Vec<DecodedTransaction>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecodedTransaction {
    /// The time of the including block.
    pub time: Timestamp,
    /// The same in RFC 3339.
    #[serde(rename = "timeText")]
    pub time_text: String,
    #[serde(flatten)]
    pub content: TransactionContent,
    pub receipt: Receipt,
}

/// What a committed transaction does and costs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TransactionContent {
    pub signer: Address,
    /// The sponsor if it has paid, or else the account for which the signer acts.
    pub payer: Address,
    /// `None` for a skip, and if it is malformed, as the receipt then says.
    pub payload: Option<Payload>,
    /// Those that follow the memo of the payload.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_ids: Vec<FormerId>,
    /// `None` unless the memo is UTF-8.
    pub memo_text: Option<String>,
    /// What the payer, or in a history that account, has paid. `None` before rules version 5.
    #[serde(flatten)]
    pub charges: Option<Charges>,
}

/// The result of `getAccountHistory`, and with event batches that of `getOrderHistory`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HistoryResult<B = AccountBatch> {
    /// The committed height of the node.
    pub height: Height,
    /// Proves where a page without a cursor starts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heads: Option<StateResult<ListHeads>>,
    /// The first entry above the range, if the head is above it. Its link proves where the page starts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub successor: Option<B>,
    /// The batches are in descending order of height.
    pub batches: Vec<B>,
    /// The link of the oldest entry, for callers that trust the node. `None` at the end of the history or of the range.
    pub next_cursor: Option<Position>,
}

impl TransactionContent {
    pub fn new(transaction: &Transaction, receipt: &LinkedReceipt, charges: Option<Charges>) -> Self {
        let payload = Payload::from_bytes(transaction.get_payload()).ok();
        let memo_text =
            payload.as_ref().and_then(|payload| str::from_utf8(&payload.memo).ok()).map(String::from);
        Self {
            signer: transaction.get_signer(),
            payer: receipt.get_payer(transaction),
            payload,
            former_ids: decode_payload(transaction.get_payload()).map(|it| it.former_ids).unwrap_or_default(),
            memo_text,
            charges,
        }
    }
}

impl DecodedTransaction {
    pub fn new(
        transaction: &Transaction,
        receipt: LinkedReceipt,
        charges: Option<Charges>,
        time: Timestamp,
    ) -> Self {
        let content = TransactionContent::new(transaction, &receipt, charges);
        Self { time, time_text: time.to_rfc3339(), content, receipt: receipt.receipt }
    }
}
