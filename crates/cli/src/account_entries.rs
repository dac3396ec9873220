//! The JSON and text forms of the entries of an account, for `watch account` and `query history`.

use jonquil_client::units::Units;
use jonquil_client::{AccountEntry, AccountOrderEnd, Confirmation};
use jonquil_exchange::{Charges, FormerId, Payload, QUOTE_ASSET, Receipt, decode_payload};
use jonquil_types::{Address, Header, Transaction};
use serde_json::{Value, json};

use crate::operation_text::{format_memo, format_operation};

/// Returns `None` if the operation, and every item of a batch, was carried out in full.
fn describe_shortfall(receipt: &Receipt) -> Option<String> {
    match receipt {
        Receipt::Batch { results } => {
            let describe_item =
                |(index, result)| Some(format!("item {index}: {}", describe_shortfall(result)?));
            let items = Vec::from_iter(results.iter().enumerate().filter_map(describe_item));
            let complete_count = results.len() - items.len();
            (!items.is_empty()).then(|| {
                format!("{complete_count} of {} items complete; {}", results.len(), items.join("; "))
            })
        }
        Receipt::Truncated { .. } => Some("truncated: the remainder was dropped".into()),
        Receipt::CancelledAll { next_order_id: Some(order_id), .. } => {
            Some(format!("incomplete: the orders from ID {order_id} on were not cancelled"))
        }
        _ => receipt.get_failure_reason().map(|reason| format!("failure: {reason}")),
    }
}

pub fn describe_result(receipt: &Receipt) -> String {
    describe_shortfall(receipt).unwrap_or_else(|| "success".into())
}

pub fn describe_payload(units: &Units, signer: Address, payload: Option<&Payload>) -> String {
    payload.map_or("malformed payload".into(), |payload| format_operation(units, signer, &payload.operation))
}

/// Omits each amount that is 0.
fn format_charges(units: &Units, Charges { fee, deposit, refund }: Charges) -> String {
    let amounts = [("fee", fee.into()), ("deposit", deposit), ("refund", refund)];
    amounts
        .iter()
        .filter(|(_, amount)| *amount > 0)
        .map(|(name, amount)| {
            format!("  {name} {}", units.get_asset_unit(QUOTE_ASSET).format_amount(*amount))
        })
        .collect()
}

pub fn format_order_end(units: &Units, AccountOrderEnd { market, end, .. }: &AccountOrderEnd) -> String {
    let quantity = units.get_quantity_unit(*market).format_amount(end.remaining_quantity);
    format!("market {market}  order {}  {}  unfilled {quantity}", end.order_id, end.reason)
}

fn format_entry(
    units: &Units,
    AccountEntry { confirmation, transaction, payload, receipt, charges, .. }: &AccountEntry,
) -> String {
    let signer = transaction.get_signer();
    let (operation, result) = (describe_payload(units, signer, payload.as_ref()), describe_result(receipt));
    let memo = payload.as_ref().map(|payload| &payload.memo).filter(|memo| !memo.is_empty());
    let memo = memo.map(|memo| format!("  memo {}", format_memo(memo))).unwrap_or_default();
    let charges = charges.map_or_else(|| "  fee unknown".into(), |it| format_charges(units, it));
    let sponsor = payload.as_ref().and_then(|payload| payload.sponsor);
    let sponsor = sponsor.map(|sponsor| format!("  signer {signer}  sponsor {sponsor}")).unwrap_or_default();
    format!("{}  {operation}  {result}{charges}{sponsor}{memo}", confirmation.transaction_id)
}

pub fn build_transaction_json(
    confirmation: &Confirmation,
    transaction: &Transaction,
    payload: Option<&Payload>,
    receipt: &Receipt,
    charges: Option<Charges>,
) -> Value {
    let Header { height, time, .. } = confirmation.header.header;
    let mut value = json!({"id": confirmation.transaction_id, "height": height, "index": confirmation.index,
        "time": time, "timeText": time.to_rfc3339(), "signer": transaction.get_signer(), "payload": payload,
        "memoText": payload.and_then(|payload| str::from_utf8(&payload.memo).ok()), "receipt": receipt});
    if let (Value::Object(members), Value::Object(charges)) = (&mut value, json!(charges)) {
        members.extend(charges);
    }
    add_former_ids(value, transaction)
}

pub fn list_former_ids(transaction: &Transaction) -> Vec<FormerId> {
    decode_payload(transaction.get_payload()).map(|payload| payload.former_ids).unwrap_or_default()
}

/// Adds the former IDs of `transaction`, if it has any, to the `payload` of `value`.
pub fn add_former_ids(mut value: Value, transaction: &Transaction) -> Value {
    let former_ids = list_former_ids(transaction);
    if !former_ids.is_empty() {
        value["payload"]["formerIds"] = json!(former_ids);
    }
    value
}

/// Returns the JSON members, and one line for each of `entries`.
pub fn format_entries(units: &Units, entries: &[AccountEntry]) -> (Value, Vec<String>) {
    let build_value = |it: &AccountEntry| {
        build_transaction_json(
            &it.confirmation,
            &it.transaction,
            it.payload.as_ref(),
            &it.receipt,
            it.charges,
        )
    };
    (
        json!({"entries": Vec::from_iter(entries.iter().map(build_value))}),
        entries.iter().map(|entry| format_entry(units, entry)).collect(),
    )
}

#[cfg(test)]
mod tests {
    use jonquil_exchange::FailureReason;

    use super::*;

    #[test]
    fn failed_and_incomplete_results_are_no_success() {
        let (reason, success) = (FailureReason::OrderNotFound, Receipt::EMPTY_SUCCESS);
        let results = vec![
            success.clone(),
            Receipt::Failure { reason },
            Receipt::Truncated { fills: Vec::new(), self_trade_order_ids: Vec::new() },
            Receipt::CancelledAll { order_count: 1, next_order_id: Some(7) },
        ];
        let expected = format!(
            "1 of 4 items complete; item 1: failure: {reason}; item 2: truncated: the remainder was dropped; \
             item 3: incomplete: the orders from ID 7 on were not cancelled"
        );
        assert_eq!(describe_shortfall(&Receipt::Batch { results }), Some(expected));
        assert_eq!(describe_shortfall(&Receipt::Batch { results: vec![success] }), None);
    }
}
