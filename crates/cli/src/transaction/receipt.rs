//! The text form of a receipt.

use jonquil_exchange::{Fill, OrderId, Receipt};

use crate::output::{build_row, format_table};

/// Returns whole lines.
pub fn format_receipt(receipt: &Receipt) -> String {
    match receipt {
        Receipt::Success { fills, self_trade_order_ids, resting_quantity: 0 } => {
            format!("success\n{}", format_matches(fills, self_trade_order_ids))
        }
        Receipt::Success { fills, self_trade_order_ids, resting_quantity } => {
            format!(
                "success\nresting quantity: {resting_quantity}\n{}",
                format_matches(fills, self_trade_order_ids)
            )
        }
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
            let format_item = |(index, result)| format!("item {index}: {}", format_receipt(result));
            results.iter().enumerate().map(format_item).collect()
        }
        Receipt::BatchAborted { item_index, reason } => format!("aborted at item {item_index}: {reason}\n"),
        Receipt::KeyGranted { grant_id } => format!("success\ngrant ID: {grant_id}\n"),
    }
}

fn format_matches(fills: &[Fill], self_trade_order_ids: &[OrderId]) -> String {
    let mut text = String::new();
    if !self_trade_order_ids.is_empty() {
        text += &format!("cancelled to prevent a self-trade: {self_trade_order_ids:?}\n");
    }
    if !fills.is_empty() {
        let rows =
            fills.iter().map(|fill| build_row![fill.price, fill.quantity, fill.maker, fill.maker_order_id]);
        text += &format_table(["price", "quantity", "maker", "maker order"], rows);
    }
    text
}
