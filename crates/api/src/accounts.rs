//! The transactions of one account: which they are, and how they are paged.

use std::fmt;
use std::str::FromStr;

use jonquil_exchange::{FailureReason, Operation, Payload, PayloadView, Receipt, decode_payload};
use jonquil_types::{Address, Height, Transaction};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{Base64, ConfirmationBatch};

/// A position in the chain, written `HEIGHT:INDEX`. It is valid on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, SerializeDisplay, DeserializeFromStr)]
pub struct HistoryCursor {
    pub height: Height,
    pub index: u32,
}

/// Transactions of one account in one block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccountBatch {
    pub confirmations: ConfirmationBatch,
    /// One for each confirmation. Its hash is the confirmed ID, which proves the payload and the memo.
    pub transactions: Vec<Base64>,
    /// The same decoded, for callers that trust the node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Vec<DecodedTransaction>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecodedTransaction {
    pub signer: Address,
    /// `None` if it is malformed, as the receipt then says.
    pub payload: Option<Payload>,
    pub receipt: Receipt,
}

/// The result of `getAccountHistory`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HistoryResult {
    /// The committed height of the node.
    pub height: Height,
    /// The node has no history below this height.
    pub earliest_height: Height,
    /// In descending order of height.
    pub batches: Vec<AccountBatch>,
    /// `None` if the page reaches `earliest_height`.
    pub next_cursor: Option<HistoryCursor>,
}

impl DecodedTransaction {
    pub fn new(transaction: &Transaction, receipt: Receipt) -> Self {
        let payload = Payload::from_bytes(transaction.get_payload()).ok();
        Self { signer: transaction.get_signer(), payload, receipt }
    }
}

/// Returns the recipient of a transfer, or the account that a trade key claims to act for.
fn get_second_account(payload: &PayloadView<'_>) -> Option<Address> {
    match payload.operation {
        Operation::Transfer { to, .. } => Some(to),
        _ => payload.delegation.map(|delegation| delegation.account),
    }
}

/// Returns the accounts that `transaction` names, the signer first. It reads no receipt.
pub fn iter_named_accounts(transaction: &Transaction) -> impl Iterator<Item = Address> + use<> {
    let payload = decode_payload(transaction.get_payload()).ok();
    std::iter::once(transaction.get_signer()).chain(payload.as_ref().and_then(get_second_account))
}

/// Whether `transaction` belongs to the history of `address`. A failed transfer is left out of its
/// recipient's, where it could pass for a payment, and an unauthorized key's out of the account's that it names.
pub fn involves_account(transaction: &Transaction, receipt_bytes: &[u8], address: Address) -> bool {
    let involves_second_account = |payload: PayloadView<'_>| {
        get_second_account(&payload) == Some(address)
            && Receipt::from_bytes(receipt_bytes).is_ok_and(|receipt| {
                let reason = receipt.get_failure_reason();
                reason.is_none_or(|reason| {
                    payload.delegation.is_some() && reason != FailureReason::UnauthorizedKey
                })
            })
    };
    transaction.get_signer() == address
        || decode_payload(transaction.get_payload()).is_ok_and(involves_second_account)
}

impl fmt::Display for HistoryCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.height, self.index)
    }
}

impl FromStr for HistoryCursor {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_parts = |(height, index): (&str, &str)| {
            Some(Self { height: Height(height.parse().ok()?), index: index.parse().ok()? })
        };
        let cursor = text.trim().split_once(':').and_then(parse_parts);
        cursor.ok_or_else(|| format!("expected a cursor of the form HEIGHT:INDEX, found {text:?}"))
    }
}
