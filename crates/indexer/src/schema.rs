//! Connections of the writer, its lock, and the migrations.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, NoTls, Transaction};

/// Schema version `n` is the result of the first `n`. Never edit one that was released.
const MIGRATIONS: &[&str] = &[include_str!("../migrations/001_tables.sql")];
/// "jonquil" in ASCII.
const WRITER_LOCK_KEY: i64 = 0x6a_6f6e_7175_696c;

/// Every query has an index that fits it. Statistics of the newest partition are always stale, so the planner must not
/// prefer a scan or a sort on account of them.
pub const PLANNER_SETTINGS: &str =
    "SET jit = off; SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_sort = off;";

/// The server ends the session of a killed writer within a second, and that of a lost host within a minute.
const SESSION_SETTINGS: &str = "SET client_connection_check_interval = '1s'; SET tcp_keepalives_idle = 30;
    SET tcp_keepalives_interval = 10; SET tcp_keepalives_count = 3; SET tcp_user_timeout = 60000;
    SET client_min_messages = warning;";

/// By default, a connection to a lost host would wait for hours.
pub fn add_timeouts(mut config: Config) -> Config {
    config.connect_timeout(Duration::from_secs(10)).tcp_user_timeout(Duration::from_secs(60));
    config.keepalives_idle(Duration::from_secs(30)).keepalives_interval(Duration::from_secs(10));
    config
}

/// Returns a connection that holds the database's writer lock until it closes.
pub async fn connect_writer(config: &Config) -> Result<Client> {
    let (client, connection) =
        add_timeouts(config.clone()).connect(NoTls).await.context("cannot connect to the database")?;
    // Each call of `client` reports the end of the connection.
    tokio::spawn(connection);
    client.batch_execute(&[PLANNER_SETTINGS, SESSION_SETTINGS].concat()).await?;
    let lock = format!("SET LOCAL lock_timeout = '5s'; SELECT pg_advisory_lock({WRITER_LOCK_KEY})");
    match client.batch_execute(&lock).await {
        Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
            Err(error).context("another indexer is writing to this database")
        }
        result => Ok(result.map(|()| client)?),
    }
}

/// Brings the schema to the latest version.
pub async fn apply_migrations(transaction: &Transaction<'_>) -> Result<()> {
    transaction
        .batch_execute(
            "CREATE TABLE IF NOT EXISTS indexer_migrations (
                version integer PRIMARY KEY, applied_at timestamptz NOT NULL DEFAULT now())",
        )
        .await?;
    let row = transaction.query_one("SELECT coalesce(max(version), 0) FROM indexer_migrations", &[]).await?;
    let (found_version, latest_version) = (row.get::<_, i32>(0), MIGRATIONS.len() as i32);
    ensure!(
        found_version <= latest_version,
        "the database has schema version {found_version}, and this release supports up to {latest_version}"
    );
    for (version, sql) in (1..).zip(MIGRATIONS).skip(found_version as usize) {
        transaction.batch_execute(sql).await.with_context(|| format!("migration {version} failed"))?;
        transaction.execute("INSERT INTO indexer_migrations VALUES ($1::integer)", &[&version]).await?;
    }
    Ok(())
}
