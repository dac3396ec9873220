//! The CSV form of an account's history, with one row per transaction.

use std::io::Write;

use anyhow::{Context, Result};
use jonquil_client::AccountEntry;
use jonquil_client::units::Units;
use jonquil_exchange::{AssetId, MarketId, Operation, OrderId, QUOTE_ASSET, Side};
use jonquil_types::{Address, TransactionId};
use serde::Serialize;

use crate::account_entries::{describe_payload, describe_result};

/// The fields of [`HistoryRow`], so that an empty history has a header too.
pub const COLUMN_NAMES: [&str; 22] = [
    "time",
    "height",
    "index",
    "id",
    "signer",
    "operation",
    "result",
    "to",
    "asset",
    "symbol",
    "amount",
    "market",
    "order_id",
    "side",
    "price",
    "quantity",
    "fee",
    "deposit",
    "refund",
    "memo",
    "memo_hex",
    "description",
];

const DATE_NAMES: &str = "january february march april may june july august september october november december \
                          monday tuesday wednesday thursday friday saturday sunday";
/// They follow the number of a day or a time.
const DATE_SUFFIXES: [&str; 8] = ["st", "nd", "rd", "th", "a", "am", "p", "pm"];

/// Amounts are exact decimals in display units. A field that the operation lacks is empty.
#[derive(Default, Serialize)]
struct HistoryRow<'a> {
    time: String,
    height: u64,
    index: u32,
    id: Option<TransactionId>,
    signer: Option<Address>,
    operation: &'static str,
    result: String,
    to: Option<Address>,
    asset: Option<AssetId>,
    symbol: &'a str,
    amount: String,
    market: Option<MarketId>,
    order_id: Option<OrderId>,
    side: Option<Side>,
    price: String,
    quantity: String,
    fee: Option<String>,
    deposit: Option<String>,
    refund: Option<String>,
    memo: String,
    memo_hex: String,
    description: String,
}

/// Returns whether `text` is a Boolean, or a date that starts with the name of a month or a weekday, in English.
fn is_boolean_or_date(text: &str) -> bool {
    let text = text.trim_end().to_lowercase();
    let is_name = |word: &str| word.len() >= 3 && DATE_NAMES.split(' ').any(|name| name.starts_with(word));
    let mut words = text.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
    let is_date = text.contains(|letter: char| letter.is_ascii_digit())
        && words.next().is_some_and(is_name)
        && words.all(|word| is_name(word) || DATE_SUFFIXES.contains(&word));
    is_date || text == "true" || text == "false"
}

/// Anyone can send a memo, and a spreadsheet may take a cell for a formula or a value unless it starts with an
/// apostrophe. Control characters and semicolons are escaped, because it may also start a cell after one of those.
fn format_memo_cell(memo: &[u8]) -> String {
    let text = String::from_utf8_lossy(memo);
    let is_convertible =
        text.starts_with(|letter: char| !letter.is_alphabetic()) || is_boolean_or_date(&text);
    let mut cell = String::from(if is_convertible { "'" } else { "" });
    for letter in text.chars() {
        match letter {
            ';' => cell.extend(letter.escape_unicode()),
            _ if letter.is_control() => cell.extend(letter.escape_debug()),
            _ => cell.push(letter),
        }
    }
    cell
}

/// Returns the `op` of the JSON form.
fn get_operation_name(operation: &Operation) -> &'static str {
    match operation {
        Operation::Transfer { .. } => "transfer",
        Operation::Mint { .. } => "mint",
        Operation::Burn { .. } => "burn",
        Operation::Place { .. } => "place",
        Operation::Replace { .. } => "replace",
        Operation::Reduce { .. } => "reduce",
        Operation::Cancel { .. } => "cancel",
        Operation::CancelAll { .. } => "cancel_all",
        Operation::ScheduleCancel { .. } => "schedule_cancel",
        Operation::Batch { .. } => "batch",
        Operation::GrantKey { .. } => "grant_key",
        Operation::RevokeKey { .. } => "revoke_key",
        Operation::GrantAllowance { .. } => "grant_allowance",
        Operation::RevokeAllowance { .. } => "revoke_allowance",
    }
}

impl<'a> HistoryRow<'a> {
    fn new(
        units: &'a Units,
        AccountEntry { confirmation, transaction, payload, receipt, charges, .. }: &AccountEntry,
    ) -> Self {
        let (header, quote) = (&confirmation.header.header, units.get_asset_unit(QUOTE_ASSET));
        let mut row = Self {
            time: header.time.to_rfc3339(),
            height: header.height.0,
            index: confirmation.index,
            id: Some(confirmation.transaction_id),
            signer: Some(transaction.get_signer()),
            result: describe_result(receipt),
            fee: charges.map(|it| quote.format_number(it.fee)),
            deposit: charges.map(|it| quote.format_number(it.deposit)),
            refund: charges.map(|it| quote.format_number(it.refund)),
            description: describe_payload(units, transaction.get_signer(), payload.as_ref()),
            ..Self::default()
        };
        if let Some(payload) = payload {
            (row.memo, row.memo_hex) = (format_memo_cell(&payload.memo), hex::encode(&payload.memo));
            row.set_operation(units, &payload.operation);
        }
        row
    }

    fn set_operation(&mut self, units: &'a Units, operation: &Operation) {
        use Operation::{Burn, Cancel, Mint, Place, Reduce, Replace, Transfer};
        (self.operation, self.market) = (get_operation_name(operation), operation.get_market());
        if let Transfer { to, .. } | Mint { to, .. } = *operation {
            self.to = Some(to);
        }
        if let Transfer { asset, amount, .. } | Mint { asset, amount, .. } | Burn { asset, amount } =
            *operation
        {
            let unit = units.get_asset_unit(asset);
            (self.asset, self.symbol, self.amount) = (Some(asset), unit.symbol, unit.format_number(amount));
        }
        if let Place { order_id, .. }
        | Replace { order_id, .. }
        | Reduce { order_id, .. }
        | Cancel { order_id, .. } = *operation
        {
            self.order_id = Some(order_id);
        }
        if let Place { side, .. } = *operation {
            self.side = Some(side);
        }
        if let Place { market, price, .. } | Replace { market, price, .. } = *operation {
            self.price = units.get_price_unit(market).format_number(price);
        }
        if let Place { market, quantity, .. }
        | Replace { market, quantity, .. }
        | Reduce { market, quantity, .. } = *operation
        {
            self.quantity = units.get_quantity_unit(market).format_number(quantity);
        }
    }
}

pub fn print_rows(units: &Units, entries: &[AccountEntry]) -> Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    entries.iter().try_for_each(|entry| writer.serialize(HistoryRow::new(units, entry)))?;
    std::io::stdout().write_all(&writer.into_inner()?).context("cannot write to standard output")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memo_that_starts_with_a_letter_gets_an_apostrophe_only_if_it_is_a_boolean_or_a_date() {
        for memo in
            ["TRUE", "false ", "May 5", "SEPT2", "dec-27", "Jan 5 2027 3:00 PM", "Monday, March 1st, 2027"]
        {
            assert_eq!(format_memo_cell(memo.as_bytes()), format!("'{memo}"));
        }
        for memo in ["", "invoice-42", "May", "May rent 2027", "true 1", "A1", "ma 5"] {
            assert_eq!(format_memo_cell(memo.as_bytes()), memo);
        }
    }

    /// Known issue: only English names are recognized.
    #[test]
    #[should_panic(expected = "has no apostrophe")]
    fn memo_that_is_a_boolean_or_a_date_in_another_language_gets_an_apostrophe() {
        for memo in ["WAHR", "Mai 5"] {
            assert_eq!(format_memo_cell(memo.as_bytes()), format!("'{memo}"), "{memo} has no apostrophe");
        }
    }

    #[test]
    fn header_names_the_fields_of_a_row() {
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.serialize(HistoryRow::default()).unwrap();
        let text = String::from_utf8(writer.into_inner().unwrap()).unwrap();
        assert_eq!(text.lines().next().unwrap(), COLUMN_NAMES.join(","));
    }
}
