//! Stores rows with binary `COPY`. The values of each row are in the order of its table's columns.

use std::pin::Pin;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use futures_util::TryStreamExt;
use jonquil_types::{Address, PublicKey};
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::{Client, Row, Transaction};

use crate::SourceBlock;
use crate::orders::{Order, OrderChanges, OrderKey, OrderRow};
use crate::rows::{BalanceChange, TradeRow, TransactionRow};
use crate::values::{Numeric, convert_to_system_time, convert_to_timestamp};

async fn begin_copy(transaction: &Transaction<'_>, table: &str) -> Result<Pin<Box<BinaryCopyInWriter>>> {
    let statement = transaction.prepare(&format!("SELECT * FROM {table} WHERE time = 'infinity'")).await?;
    let types = Vec::from_iter(statement.columns().iter().map(|column| column.type_().clone()));
    let sink = transaction.copy_in(&format!("COPY {table} FROM STDIN BINARY")).await?;
    Ok(Box::pin(BinaryCopyInWriter::new(sink, &types)))
}

/// Copies one row with the `$value`s for each `$pattern` in `$rows`.
macro_rules! copy_rows {
    ($transaction:expr, $table:expr, $pattern:pat in $rows:expr, [$($value:expr),* $(,)?]) => {{
        let mut writer = begin_copy($transaction, $table).await?;
        for $pattern in $rows {
            writer.as_mut().write(&[$(&$value),*]).await?;
        }
        writer.as_mut().finish().await?;
        Ok(())
    }};
}

pub async fn copy_blocks(transaction: &Transaction<'_>, blocks: &[SourceBlock]) -> Result<()> {
    copy_rows!(transaction, "blocks", SourceBlock { block, state_root, .. } in blocks, [
        convert_to_system_time(block.get_header().time),
        (block.get_height().0 as i64),
        block.get_id().0.as_slice(),
        i32::from(block.get_header().proposer.0),
        i32::from(block.get_rules_version().0),
        (block.get_transactions().len() as i32),
        state_root.0.as_slice(),
    ])
}

pub async fn copy_transactions(transaction: &Transaction<'_>, rows: &[TransactionRow<'_>]) -> Result<()> {
    copy_rows!(transaction, "transactions", row in rows, [
        convert_to_system_time(row.origin.time),
        (row.origin.height.0 as i64),
        row.origin.transaction_index.map(u32::cast_signed),
        row.transaction.get_id().0.as_slice(),
        row.transaction.get_signer().0.as_slice(),
        row.account.0.as_slice(),
        row.payer.0.as_slice(),
        row.operation,
        row.failure_reason.map(String::from),
        Numeric::from(row.charges.fee),
        Numeric(row.charges.deposit.try_into()?),
        Numeric(row.charges.refund.try_into()?),
        row.memo,
    ])
}

pub async fn copy_trades(transaction: &Transaction<'_>, rows: &[TradeRow]) -> Result<()> {
    copy_rows!(transaction, "trades", TradeRow { origin, id, transaction_id, taker, fill, quote_amount } in rows, [
        convert_to_system_time(origin.time),
        id,
        (origin.height.0 as i64),
        origin.transaction_index.map(u32::cast_signed),
        i32::from(taker.market),
        transaction_id.0.as_slice(),
        fill.maker_side.get_opposite().to_string(),
        Numeric::from(fill.price),
        Numeric::from(fill.quantity),
        Numeric(*quote_amount),
        taker.account.0.as_slice(),
        Numeric::from(taker.order_id),
        fill.maker.0.as_slice(),
        Numeric::from(fill.maker_order_id),
        Numeric::from(fill.fees.taker_fee),
        Numeric::from(fill.fees.maker_fee),
        Numeric::from(fill.fees.maker_rebate),
    ])
}

async fn copy_orders(transaction: &Transaction<'_>, table: &str, rows: &[OrderRow]) -> Result<()> {
    copy_rows!(transaction, table, OrderRow { key, order, end_reason } in rows, [
        convert_to_system_time(order.changed_at),
        order.id,
        convert_to_system_time(order.placed_at),
        i32::from(key.market),
        key.account.0.as_slice(),
        Numeric::from(key.order_id),
        order.side.to_string(),
        order.time_in_force.to_string(),
        Numeric::from(order.price),
        Numeric(order.filled_quantity),
        Numeric(order.filled_quote_amount),
        Numeric::from(order.remaining_quantity),
        end_reason.map_or("open".into(), |reason| reason.to_string()),
    ])
}

pub async fn store_orders(transaction: &Transaction<'_>, changes: &OrderChanges) -> Result<()> {
    transaction.execute("DELETE FROM open_orders WHERE id = ANY ($1)", &[&changes.obsolete_ids]).await?;
    copy_orders(transaction, "open_orders", &changes.open_rows).await?;
    copy_orders(transaction, "ended_orders", &changes.ended_rows).await
}

pub fn read_address(row: &Row, column: &str) -> Result<Address> {
    Ok(PublicKey(row.get::<_, &[u8]>(column).try_into()?))
}

pub async fn load_open_orders(client: &Client) -> Result<HashMap<OrderKey, Order>> {
    let decode_order = async |row: Row| {
        let get_amount = |column| row.get::<_, Numeric>(column).0;
        let key = OrderKey {
            account: read_address(&row, "account")?,
            market: row.get::<_, i32>("market").try_into()?,
            order_id: get_amount("order_id").try_into()?,
        };
        let order = Order {
            id: row.get("id"),
            placed_at: convert_to_timestamp(row.get("placed_at")),
            changed_at: convert_to_timestamp(row.get("time")),
            side: row.get::<_, &str>("side").parse()?,
            time_in_force: row.get::<_, &str>("time_in_force").parse()?,
            price: get_amount("price").try_into()?,
            filled_quantity: get_amount("filled_quantity"),
            filled_quote_amount: get_amount("filled_quote_amount"),
            remaining_quantity: get_amount("remaining_quantity").try_into()?,
        };
        Ok((key, order))
    };
    let rows = client.query_raw("SELECT * FROM open_orders", [0; 0]).await?;
    rows.map_err(anyhow::Error::from).and_then(decode_order).try_collect().await
}

/// Adds `changes` to `balances`, and returns the balance after each.
async fn update_balances(transaction: &Transaction<'_>, changes: &[BalanceChange]) -> Result<Vec<Numeric>> {
    let mut totals = HashMap::<_, i128>::default();
    changes.iter().for_each(|it| *totals.entry((it.account, i32::from(it.asset))).or_default() += it.amount);
    let mut sums = Vec::from_iter(totals.iter().map(|(key, sum)| (*key, *sum)));
    sums.sort_unstable();
    let rows = transaction
        .query(
            "INSERT INTO balances AS old SELECT * FROM unnest($1::bytea[], $2::integer[], $3::numeric[])
            ON CONFLICT (account, asset) DO UPDATE SET balance = old.balance + excluded.balance RETURNING *",
            &[
                &Vec::from_iter(sums.iter().map(|((account, _), _)| account.0.as_slice())),
                &Vec::from_iter(sums.iter().map(|((_, asset), _)| *asset)),
                &Vec::from_iter(sums.iter().map(|(_, sum)| Numeric(*sum))),
            ],
        )
        .await?;
    for row in rows {
        // From here on, `totals` has the balance before the next change.
        let total = totals.get_mut(&(read_address(&row, "account")?, row.get("asset")));
        let total = total.context("the database returned another balance")?;
        *total = row.get::<_, Numeric>("balance").0 - *total;
    }
    let apply_change = |&BalanceChange { origin, account, asset, amount, .. }| {
        let balance = totals.entry((account, asset.into())).or_default();
        *balance += amount;
        ensure!(*balance >= 0, "{account} has {balance} of asset {asset} at height {}", origin.height);
        Ok(Numeric(*balance))
    };
    changes.iter().map(apply_change).collect()
}

/// `change_count` is the number of earlier changes.
pub async fn store_balance_changes(
    transaction: &Transaction<'_>,
    changes: &[BalanceChange],
    change_count: i64,
) -> Result<()> {
    let balances = update_balances(transaction, changes).await?;
    let mut rows = Vec::from_iter((change_count + 1..).zip(changes).zip(balances));
    // In the order of the indexes, whose pages then stay cached, and so that a statement reads few pages of the table.
    rows.sort_by_key(|((_, row), _)| (row.account, row.asset));
    copy_rows!(transaction, "balance_changes", ((id, row), balance) in rows, [
        convert_to_system_time(row.origin.time),
        id,
        (row.origin.height.0 as i64),
        row.origin.transaction_index.map(u32::cast_signed),
        i32::from(row.asset),
        row.account.0.as_slice(),
        row.kind,
        Numeric(row.amount),
        Numeric(row.trading_fee),
        balance,
        row.counterparty.as_ref().map(|it| it.0.as_slice()),
        row.trade_id,
    ])
}
