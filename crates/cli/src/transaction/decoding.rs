//! The fields of a transaction, for `tx decode`, `query transaction` and `query block --full`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use jonquil_client::TransactionDetails;
use jonquil_client::units::Units;
use jonquil_exchange::{Charges, FormerId, Payload, QUOTE_ASSET};
use jonquil_types::{Genesis, Transaction, ValidityWindow, verify_transactions};
use serde_json::{Value, json};

use super::receipt::format_receipt;
use crate::account_entries::build_transaction_json;
use crate::account_entries::{add_former_ids, list_former_ids};
use crate::files::read_json_file;
use crate::operation_text::{format_memo, format_operation};
use crate::output::{build_row, print_output};

#[derive(Debug, Args)]
pub struct DecodeArguments {
    /// The output of --sign-only; - is standard input
    #[arg(value_name = "BASE64")]
    transaction: String,
    /// Verify that the signature is valid on this chain
    #[arg(long, value_name = "FILE", env = "JONQUIL_GENESIS")]
    genesis: Option<PathBuf>,
    /// The output of `query parameters --json`, for amounts in display units
    #[arg(long, value_name = "FILE")]
    parameters: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// `text` is base64, which may be wrapped into lines, or `-` for standard input.
pub fn parse_transaction(text: &str) -> Result<Transaction> {
    let text = if text == "-" { &std::io::read_to_string(std::io::stdin())? } else { text };
    let bytes = BASE64_STANDARD.decode(String::from_iter(text.split_whitespace()));
    Ok(Transaction::from_bytes(&bytes.context("the transaction is not base64")?)?)
}

/// Returns the name and the text of each field that the signature covers.
fn list_signed_fields(units: &Units, transaction: &Transaction) -> Vec<[String; 2]> {
    let (signer, window) = (transaction.get_signer(), transaction.get_window());
    let mut rows = vec![build_row!["signer", signer]];
    match Payload::from_bytes(transaction.get_payload()) {
        Ok(Payload { sponsor, delegation, operation, memo }) => {
            rows.extend(
                delegation
                    .map(|it| build_row!["trades for", format!("{} with grant {}", it.account, it.grant_id)]),
            );
            rows.extend(sponsor.map(|sponsor| build_row!["sponsor", sponsor]));
            rows.push(build_row!["operation", format_operation(units, signer, &operation)]);
            rows.extend((!memo.is_empty()).then(|| build_row!["memo", format_memo(&memo)]));
            for FormerId { item_index, market, order_id, signed_before } in list_former_ids(transaction) {
                let time = signed_before.to_rfc3339();
                let text = format!(
                    "item {item_index} also names order {order_id} in market {market}, if signed before {time}"
                );
                rows.push(build_row!["former id", text]);
            }
        }
        Err(_) if transaction.is_skip() => rows.push(build_row!["operation", "skip, which has no effect"]),
        Err(error) => rows.push(build_row!["operation", error]),
    }
    rows.push(build_row!["valid from", window.valid_from.to_rfc3339()]);
    rows.push(build_row!["expires at", window.expires_at.to_rfc3339()]);
    rows.push(match transaction.get_session_position() {
        Some(position) => build_row!["session", position.session_id],
        None => build_row!["nonce", transaction.get_nonce()],
    });
    rows.extend(transaction.get_after().map(|after| build_row!["after", after.to_rfc3339()]));
    rows
}

fn format_fields(rows: &[[String; 2]]) -> String {
    rows.iter().map(|[name, text]| format!("{name:12}{text}\n")).collect()
}

pub fn decode_transaction(arguments: &DecodeArguments) -> Result<()> {
    let transaction = parse_transaction(&arguments.transaction)?;
    let parameters = arguments.parameters.as_deref().map(read_json_file).transpose()?;
    let chain_id =
        arguments.genesis.as_deref().map(Genesis::read_file).transpose()?.map(|it| it.compute_chain_id());
    let is_valid =
        chain_id.map(|chain_id| verify_transactions(chain_id, vec![transaction.clone()])[0].is_ok());
    let signature_text = match chain_id.zip(is_valid) {
        None => "not verified; pass --genesis".to_owned(),
        Some((chain_id, true)) => format!("valid on chain {chain_id}"),
        Some((chain_id, false)) => format!("invalid on chain {chain_id}"),
    };
    let mut rows = vec![build_row!["id", transaction.get_id()]];
    rows.extend(list_signed_fields(&parameters.as_ref().map(Units::new).unwrap_or_default(), &transaction));
    rows.push(build_row!["signature", signature_text]);
    let (ValidityWindow { valid_from, expires_at }, position) =
        (transaction.get_window(), transaction.get_session_position());
    let payload =
        (!transaction.is_skip()).then(|| Payload::from_bytes(transaction.get_payload())).transpose();
    let decoded = payload.as_ref().ok().and_then(Option::as_ref);
    let value = json!({"id": transaction.get_id(), "signer": transaction.get_signer(), "payload": decoded,
        "memoText": decoded.and_then(|payload| str::from_utf8(&payload.memo).ok()),
        "validFrom": valid_from, "expiresAt": expires_at,
        "nonce": position.is_none().then(|| transaction.get_nonce().to_string()),
        "sessionId": position.map(|it| it.session_id.to_string()), "after": transaction.get_after(),
        "signatureValid": is_valid});
    print_output(arguments.json, &add_former_ids(value, &transaction), format_fields(&rows))?;
    ensure!(is_valid != Some(false), "the signature is {signature_text}");
    Ok(payload.map(drop)?)
}

pub fn build_details_json(
    TransactionDetails { confirmation, transaction, payload, receipt, payer, charges, .. }: &TransactionDetails,
) -> Value {
    let mut value = build_transaction_json(confirmation, transaction, payload.as_ref(), receipt, *charges);
    (value["payer"], value["validFrom"]) = (json!(payer), json!(transaction.get_window().valid_from));
    value
}

/// Returns whole lines.
pub fn format_details(
    units: &Units,
    TransactionDetails { confirmation, transaction, payload, receipt, payer, charges, .. }: &TransactionDetails,
) -> String {
    let mut rows = vec![build_row!["time", confirmation.header.header.time.to_rfc3339()]];
    rows.extend(list_signed_fields(units, transaction));
    rows.push(build_row!["payer", payer]);
    let unit = units.get_asset_unit(QUOTE_ASSET);
    rows.push(build_row!["fee", charges.map_or("unknown".to_owned(), |it| unit.format_amount(it.fee))]);
    let Charges { deposit, refund, .. } = charges.unwrap_or_default();
    let amounts = [("deposit", deposit), ("refund", refund)].into_iter().filter(|(_, amount)| *amount > 0);
    rows.extend(amounts.map(|(name, amount)| build_row![name, unit.format_amount(amount)]));
    let result = format_receipt(receipt, units, payload.as_ref().map(|payload| &payload.operation));
    let (id, height) = (confirmation.transaction_id, confirmation.get_height());
    format!("confirmed {id} at height {height}\n{result}{}", format_fields(&rows))
}
