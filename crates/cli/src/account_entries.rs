//! The JSON and text forms of the entries of an account, for `watch account` and `query history`.

use jonquil_client::AccountEntry;
use jonquil_exchange::Operation;
use serde_json::{Value, json};

fn format_entry(AccountEntry { confirmation, transaction, payload, receipt, .. }: &AccountEntry) -> String {
    let signer = transaction.get_signer();
    let operation = match payload.as_ref().map(|payload| &payload.operation) {
        Some(Operation::Transfer { to, asset, amount }) => {
            format!("transfer {amount} of asset {asset} from {signer} to {to}")
        }
        Some(Operation::Mint { to, asset, amount }) => format!("mint {amount} of asset {asset} to {to}"),
        operation => json!(operation).to_string(),
    };
    let result = receipt.get_failure_reason().map_or("success".into(), |reason| format!("failure: {reason}"));
    let memo = payload.as_ref().map(|payload| &payload.memo).filter(|memo| !memo.is_empty());
    // Quoted and escaped, so that a memo can neither forge a line nor control the terminal.
    let memo = memo.map(|memo| format!("  memo {:?}", String::from_utf8_lossy(memo))).unwrap_or_default();
    format!("{}  {operation}  {result}{memo}", confirmation.transaction_id)
}

/// Returns the JSON members, and one line for each of `entries`.
pub fn format_entries(entries: &[AccountEntry]) -> (Value, Vec<String>) {
    let build_value = |AccountEntry { confirmation, transaction, payload, receipt, .. }: &AccountEntry| {
        json!({"id": confirmation.transaction_id, "height": confirmation.get_height(), "index": confirmation.index,
            "time": confirmation.header.header.time, "timeText": confirmation.header.header.time.to_rfc3339(),
            "signer": transaction.get_signer(), "payload": payload,
            "memoText": payload.as_ref().and_then(|payload| str::from_utf8(&payload.memo).ok()), "receipt": receipt})
    };
    (
        json!({"entries": Vec::from_iter(entries.iter().map(build_value))}),
        entries.iter().map(format_entry).collect(),
    )
}
