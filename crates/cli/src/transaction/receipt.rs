//! The text form of a receipt.

use jonquil_client::units::Units;
use jonquil_exchange::{Fill, FillFees, MarketId, Operation, OrderId, Receipt, Side};

use crate::output::{build_row, format_table};

/// Returns whole lines. A receipt names no market, so display units need its `operation`.
pub fn format_receipt(receipt: &Receipt, units: &Units, operation: Option<&Operation>) -> String {
    use Operation::{Batch, Burn, Mint, Place, Reduce, Replace, Transfer};
    let (market, items) = match operation {
        Some(&(Transfer { asset, amount, .. } | Mint { asset, amount, .. } | Burn { asset, amount }))
            if *receipt == Receipt::EMPTY_SUCCESS && !units.get_asset_unit(asset).symbol.is_empty() =>
        {
            return format!("success\namount: {}\n", units.describe_amount(asset, amount));
        }
        Some(&(Place { market, .. } | Replace { market, .. } | Reduce { market, .. })) => {
            (Some(market), &[][..])
        }
        Some(Batch { items, .. }) => (None, &items[..]),
        _ => (None, &[][..]),
    };
    let format_matches =
        |fills, self_trade_order_ids| format_matches(units, market, fills, self_trade_order_ids);
    match receipt {
        Receipt::Success { fills, self_trade_order_ids, resting_quantity: 0 } => {
            format!("success\n{}", format_matches(fills, self_trade_order_ids))
        }
        Receipt::Success { fills, self_trade_order_ids, resting_quantity } => format!(
            "success\nresting quantity: {}\n{}",
            market.map(|it| units.get_quantity_unit(it)).unwrap_or_default().format_amount(*resting_quantity),
            format_matches(fills, self_trade_order_ids)
        ),
        Receipt::Failure { reason } => format!("failure: {reason}\n"),
        Receipt::Truncated { fills, self_trade_order_ids } => format!(
            "truncated at the block's limit on matches; the remainder was dropped\n{}",
            format_matches(fills, self_trade_order_ids)
        ),
        Receipt::CancelledAll { order_count, next_order_id: None } => {
            format!("cancelled orders: {order_count}\n")
        }
        Receipt::CancelledAll { order_count, next_order_id: Some(order_id) } => {
            format!("cancelled orders: {order_count}\nto continue: --from-order-id {order_id}\n")
        }
        Receipt::Batch { results } => {
            let format_item = |(index, result): (usize, _)| {
                format!("item {index}: {}", format_receipt(result, units, items.get(index)))
            };
            results.iter().enumerate().map(format_item).collect()
        }
        Receipt::BatchAborted { item_index, reason } => format!("aborted at item {item_index}: {reason}\n"),
        Receipt::KeyGranted { grant_id } => format!("success\ngrant ID: {grant_id}\n"),
    }
}

/// Omits each amount that is 0.
pub fn format_fill_fees(units: &Units, market: Option<MarketId>, maker_side: Side, fees: FillFees) -> String {
    let amounts = [
        ("taker fee", maker_side, fees.taker_fee),
        ("maker fee", maker_side.get_opposite(), fees.maker_fee),
        ("maker rebate", maker_side, fees.maker_rebate),
    ];
    let format_amount = |(name, side, amount): (&str, Side, u64)| match market {
        Some(market) => format!("{name} {}", units.describe_amount(side.get_paid_asset(market), amount)),
        None => format!("{name} {amount}"),
    };
    Vec::from_iter(amounts.into_iter().filter(|(.., amount)| *amount > 0).map(format_amount)).join(", ")
}

fn format_matches(
    units: &Units,
    market: Option<MarketId>,
    fills: &[Fill],
    self_trade_order_ids: &[OrderId],
) -> String {
    let mut text = String::new();
    if !self_trade_order_ids.is_empty() {
        text += &format!("cancelled to prevent a self-trade: {self_trade_order_ids:?}\n");
    }
    if !fills.is_empty() {
        let (price_unit, quantity_unit) =
            market.map(|it| (units.get_price_unit(it), units.get_quantity_unit(it))).unwrap_or_default();
        let rows = fills.iter().map(|fill| {
            let (price, quantity) =
                (price_unit.format_amount(fill.price), quantity_unit.format_amount(fill.quantity));
            let fees = format_fill_fees(units, market, fill.maker_side, fill.fees);
            build_row![price, quantity, fill.maker, fill.maker_order_id, fees]
        });
        let has_fees = fills.iter().any(|fill| fill.fees != FillFees::default());
        text += &format_table(
            ["price", "quantity", "maker", "maker order", if has_fees { "fees" } else { "" }],
            rows,
        );
    }
    text
}
