//! The text form of an operation and a memo.

use jonquil_client::units::Units;
use jonquil_exchange::{MarketId, Operation, QUOTE_ASSET};
use jonquil_types::Address;

pub fn format_terms(units: &Units, market: MarketId, price: u64, quantity: u64) -> String {
    let quantity = units.get_quantity_unit(market).format_amount(quantity);
    format!("{quantity} at {}", units.get_price_unit(market).format_amount(price))
}

/// Quoted and escaped, so that a memo can neither forge a line nor control the terminal.
pub fn format_memo(memo: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(memo))
}

/// Returns one line with every field of `operation`.
pub fn format_operation(units: &Units, signer: Address, operation: &Operation) -> String {
    match *operation {
        Operation::Transfer { to, asset, amount } => {
            format!("transfer {} from {signer} to {to}", units.describe_amount(asset, amount))
        }
        Operation::Mint { to, asset, amount } => {
            format!("mint {} to {to}", units.describe_amount(asset, amount))
        }
        Operation::Burn { asset, amount } => format!("burn {}", units.describe_amount(asset, amount)),
        Operation::Place { market, order_id, side, price, quantity, time_in_force } => format!(
            "place order {order_id} in market {market}: {side} {} {time_in_force}",
            format_terms(units, market, price, quantity)
        ),
        Operation::Replace { market, order_id, new_order_id, price, quantity, post_only } => format!(
            "replace order {order_id} in market {market}{}: {}{}",
            if new_order_id == order_id { String::new() } else { format!(" with order {new_order_id}") },
            format_terms(units, market, price, quantity),
            if post_only { " post_only" } else { "" }
        ),
        Operation::Reduce { market, order_id, quantity } => format!(
            "reduce order {order_id} in market {market} to {}",
            units.get_quantity_unit(market).format_amount(quantity)
        ),
        Operation::Cancel { market, order_id } => format!("cancel order {order_id} in market {market}"),
        Operation::CancelAll { market, from_order_id } => format!(
            "cancel all orders{} in {}",
            if from_order_id > 0 { format!(" from ID {from_order_id} on") } else { String::new() },
            market.map_or("all markets".to_owned(), |market| format!("market {market}"))
        ),
        Operation::ScheduleCancel { deadline: Some(deadline) } => {
            format!("schedule a cancel of all orders at {}", deadline.to_rfc3339())
        }
        Operation::ScheduleCancel { deadline: None } => "clear the scheduled cancel".to_owned(),
        Operation::Batch { mode, ref items } => {
            let items = Vec::from_iter(items.iter().map(|item| format_operation(units, signer, item)));
            format!("batch {mode} [{}]", items.join("; "))
        }
        Operation::GrantKey { key } => format!("grant the trade key {key}"),
        Operation::RevokeKey { key } => format!("revoke the trade key {key}"),
        Operation::GrantAllowance { account, limit } => {
            format!("grant an allowance of {} to {account}", units.describe_amount(QUOTE_ASSET, limit))
        }
        Operation::RevokeAllowance { account } => format!("revoke the allowance of {account}"),
    }
}
