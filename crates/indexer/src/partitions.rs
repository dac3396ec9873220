//! Partitions by block time. They keep the indexes that receive rows small, and retention drops them whole.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use jonquil_types::Timestamp;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Transaction};

use crate::values::{convert_to_system_time, convert_to_timestamp};

/// A reader locks the first before it takes its snapshot, because a snapshot does not preserve a dropped table.
const PARTITIONED_TABLES: [&str; 5] = ["blocks", "transactions", "trades", "ended_orders", "balance_changes"];

/// Adds the partitions from the end of the newest ones to `end_time`. Attaching a table waits for no reader.
pub async fn add_partitions(transaction: &Transaction<'_>, end_time: Timestamp) -> Result<()> {
    let newest = "SELECT coalesce(max(number) + 1, 0), coalesce(max(end_time), 'epoch') FROM partitions";
    let row = transaction.query_one(newest, &[]).await?;
    let number: i64 = row.get(0);
    let [start, end] = [convert_to_timestamp(row.get(1)), end_time].map(Timestamp::to_rfc3339);
    let create_partition = |table| {
        format!(
            "CREATE TABLE {table}_{number} (LIKE {table});
            ALTER TABLE {table} ATTACH PARTITION {table}_{number} FOR VALUES FROM ('{start}') TO ('{end}');"
        )
    };
    let record = format!("INSERT INTO partitions VALUES ({number}, '{end}')");
    Ok(transaction.batch_execute(&(PARTITIONED_TABLES.map(create_partition).concat() + &record)).await?)
}

/// Returns the first multiple of `interval` after `time`.
pub fn compute_partition_end(time: Timestamp, interval: Duration) -> Timestamp {
    Timestamp(time.0 - time.0 % interval.as_micros() as u64) + interval
}

/// Drops the oldest partitions if they end by `limit`. Returns whether it has: a long query that uses them prevents it.
pub async fn drop_oldest_partitions(client: &mut Client, limit: Timestamp) -> Result<bool> {
    let oldest = "SELECT number, end_time FROM partitions WHERE end_time <= $1 ORDER BY number LIMIT 1";
    let Some(row) = client.query_opt(oldest, &[&convert_to_system_time(limit)]).await? else {
        return Ok(false);
    };
    let (number, end) =
        (row.get::<_, i64>(0), convert_to_timestamp(row.get::<_, SystemTime>(1)).to_rfc3339());
    let partitions = PARTITIONED_TABLES.map(|table| format!("{table}_{number}")).join(", ");
    // The statements of one call are one transaction.
    let statements = format!(
        "SET LOCAL lock_timeout = '200ms'; LOCK TABLE ONLY blocks; DROP TABLE {partitions};
        DELETE FROM partitions WHERE number = {number}; UPDATE chain SET retained_from = '{end}'"
    );
    match client.batch_execute(&statements).await {
        Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
            tracing::warn!("retention is delayed, because a query is using partition {number}");
            Ok(false)
        }
        result => Ok(result.map(|()| true)?),
    }
}
