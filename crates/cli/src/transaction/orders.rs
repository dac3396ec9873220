//! Converts the markets, prices and quantities of orders and batch files to integers.

use std::path::Path;

use anyhow::{Context, Result};
use jonquil_client::units::{Amount, Units};
use jonquil_exchange::{MarketId, Operation};
use jonquil_types::strip_byte_order_mark;
use serde_json::{Map, Value};

pub type BatchItem = Map<String, Value>;

/// Returns the market, the price and the quantity, with 0 for an absent one.
///
/// With a symbol in any argument, an integer is refused: `--market BTC --price 65000` never means 0.065 USDC.
pub fn convert_terms(
    units: &Units,
    market_name: &str,
    price: Option<&Amount>,
    quantity: Option<&Amount>,
) -> Result<(MarketId, u64, u64)> {
    let has_symbol = price.into_iter().chain(quantity).any(|amount| amount.get_symbol().is_some());
    if has_symbol || market_name.parse::<MarketId>().is_err() {
        price.map(Amount::require_symbol).transpose().context("price")?;
        quantity.map(Amount::require_symbol).transpose().context("quantity")?;
    }
    let market = units.find_market(market_name)?;
    Ok((
        market,
        price.map_or(Ok(0), |price| units.convert_price(market, price)).context("price")?,
        quantity.map_or(Ok(0), |quantity| units.convert_quantity(market, quantity)).context("quantity")?,
    ))
}

pub fn read_items(path: &Path) -> Result<Vec<BatchItem>> {
    let text =
        if path == "-" { std::io::read_to_string(std::io::stdin())? } else { std::fs::read_to_string(path)? };
    Ok(serde_json::from_str(strip_byte_order_mark(&text))?)
}

/// A replacement without `newOrderId` keeps its `orderId`.
fn convert_item(units: &Units, mut item: BatchItem) -> Result<Operation> {
    if item.get("op").is_some_and(|name| name == "replace")
        && let Some(order_id) = item.get("orderId").cloned()
    {
        item.entry("newOrderId").or_insert(order_id);
    }
    if let Some(name) = item.get("market").filter(|name| !name.is_null()) {
        let name = name.as_str().map_or_else(|| name.to_string(), String::from);
        let parse_amount = |key: &'static str| {
            item.get(key).cloned().map(serde_json::from_value::<Amount>).transpose().context(key)
        };
        let (price, quantity) = (parse_amount("price")?, parse_amount("quantity")?);
        let (market, price, quantity) = convert_terms(units, &name, price.as_ref(), quantity.as_ref())?;
        item["market"] = market.into();
        for (key, value) in [("price", price), ("quantity", quantity)] {
            item.entry(key).and_modify(|entry| *entry = value.to_string().into());
        }
    }
    Ok(serde_json::from_value(item.into())?)
}

pub fn convert_items(units: &Units, items: &[BatchItem]) -> Result<Vec<Operation>> {
    let convert_indexed = |(index, item)| {
        convert_item(units, item).with_context(|| format!("the item at index {index} is invalid"))
    };
    items.iter().cloned().enumerate().map(convert_indexed).collect()
}
