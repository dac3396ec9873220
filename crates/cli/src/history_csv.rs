//! The CSV form of an account's history, with one row per transaction.

use std::io::Write;

use anyhow::{Context, Result};
use jonquil_client::AccountEntry;
use jonquil_client::csv_cells::format_memo_cell;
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
    "memo_cell",
    "memo_hex",
    "description",
];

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
    memo_cell: String,
    memo_hex: String,
    description: String,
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
            (row.memo_cell, row.memo_hex) = (format_memo_cell(&payload.memo), hex::encode(&payload.memo));
            row.set_operation(units, &payload.operation);
        }
        row
    }

    fn set_operation(&mut self, units: &'a Units, operation: &Operation) {
        use Operation::{Burn, Cancel, Mint, Place, Reduce, Replace, Transfer};
        (self.operation, self.market) = (operation.get_name(), operation.get_market());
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
    fn header_names_the_fields_of_a_row() {
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.serialize(HistoryRow::default()).unwrap();
        let text = String::from_utf8(writer.into_inner().unwrap()).unwrap();
        assert_eq!(text.lines().next().unwrap(), COLUMN_NAMES.join(","));
    }
}
