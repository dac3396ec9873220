//! The one writer of a database. Each run of blocks is one transaction, which also moves the cursor.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jonquil_exchange::{ChainParameters, ChainParametersQuery, Query, iter_balances};
use jonquil_state::State;
use jonquil_types::{BlockId, Genesis, Height, RulesVersion, Timestamp};
use tokio::time::Instant;
use tokio_postgres::{Client, Config, Transaction};

use crate::candles::update_candles;
use crate::orders::OrderTracker;
use crate::partitions::{add_partitions, compute_partition_end, drop_oldest_partitions};
use crate::replay::{needs_replay, replay_block};
use crate::rows::{BalanceChange, Origin, Rows};
use crate::values::{convert_to_system_time, convert_to_timestamp};
use crate::{SourceBlock, schema, tables};

/// The genesis balances that are stored with one statement.
const GENESIS_CHUNK_LENGTH: usize = 65_536;
const MIN_PARTITION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PARTITION_INTERVAL: Duration = Duration::from_secs(366 * 86_400);
/// The pause after a check that has dropped nothing, because each can wait for a long query.
const RETENTION_CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct WriterConfig {
    pub database: Config,
    pub genesis: Genesis,
    /// Returns the verified state of height 0. It is called for an empty database, and for blocks before rules version 5.
    pub read_genesis_state: Arc<dyn Fn() -> Result<State> + Send + Sync>,
    /// The block time that each new partition spans.
    pub partition_interval: Duration,
    /// The block time for which rows are kept at least. `None` keeps all.
    pub retention: Option<Duration>,
}

pub struct Writer {
    config: WriterConfig,
    client: Client,
    height: Height,
    block_id: BlockId,
    time: Timestamp,
    trade_count: i64,
    change_count: i64,
    partition_end: Timestamp,
    parameters: ChainParameters,
    orders: OrderTracker,
    /// Set until the first block of rules version 5. Its blocks then start at height 1, whatever the cursor.
    is_replaying: bool,
    replay_state: Option<State>,
    next_retention_check: Instant,
}

impl WriterConfig {
    async fn load_genesis_state(&self) -> Result<State> {
        let read_state = self.read_genesis_state.clone();
        tokio::task::spawn_blocking(move || read_state()).await?
    }
}

async fn store_genesis(transaction: &Transaction<'_>, config: &WriterConfig) -> Result<()> {
    let state = config.load_genesis_state().await?;
    tracing::info!(entry_count = state.get_entry_count(), "storing the genesis state");
    add_partitions(transaction, Timestamp(1)).await?;
    let (mut balances, mut change_count) = (iter_balances(&state), 0);
    loop {
        let mut changes = Vec::new();
        for balance in balances.by_ref().take(GENESIS_CHUNK_LENGTH) {
            let (account, asset, amount) = balance?;
            changes.push(BalanceChange::new(
                Origin::default(),
                "genesis",
                account,
                asset,
                amount.try_into()?,
            ));
        }
        if changes.is_empty() {
            break;
        }
        tables::store_balance_changes(transaction, &changes, change_count).await?;
        change_count += changes.len() as i64;
    }
    let parameters =
        ChainParametersQuery { genesis_interval: config.genesis.block_interval }.read_state(&state)?;
    transaction
        .execute(
            "INSERT INTO chain (chain_id, block_id, change_count, parameters) VALUES ($1, $1, $2, $3::text::jsonb)",
            &[&config.genesis.compute_chain_id().0.as_slice(), &change_count, &serde_json::to_string(&parameters)?],
        )
        .await?;
    Ok(())
}

impl Writer {
    /// Takes the writer lock, migrates the schema, and reads the cursor. An empty database gets the genesis.
    pub async fn open_database(config: WriterConfig) -> Result<Self> {
        ensure!(
            (MIN_PARTITION_INTERVAL..=MAX_PARTITION_INTERVAL).contains(&config.partition_interval),
            "expected a partition interval from 1s to 366d, found {:?}",
            config.partition_interval
        );
        let mut client = schema::connect_writer(&config.database).await?;
        let transaction = client.transaction().await?;
        schema::apply_migrations(&transaction).await?;
        if transaction.query_opt("SELECT FROM chain", &[]).await?.is_none() {
            store_genesis(&transaction, &config).await?;
        }
        let query = "SELECT *, parameters::text AS json, (SELECT max(end_time) FROM partitions) AS end_time FROM chain";
        let row = transaction.query_one(query, &[]).await?;
        let (found_id, chain_id) = (row.get::<_, &[u8]>("chain_id"), config.genesis.compute_chain_id());
        ensure!(
            found_id == chain_id.0,
            "the database belongs to chain {}, and the genesis file to chain {chain_id}",
            hex::encode(found_id)
        );
        transaction.commit().await?;
        Ok(Self {
            height: Height(row.get::<_, i64>("height").try_into()?),
            block_id: BlockId(row.get::<_, &[u8]>("block_id").try_into()?),
            time: convert_to_timestamp(row.get("time")),
            trade_count: row.get("trade_count"),
            change_count: row.get("change_count"),
            partition_end: convert_to_timestamp(row.get("end_time")),
            parameters: serde_json::from_str(row.get("json"))?,
            orders: OrderTracker::new(tables::load_open_orders(&client).await?, row.get("order_count")),
            is_replaying: needs_replay(RulesVersion(row.get::<_, i32>("rules_version").try_into()?)),
            replay_state: None,
            next_retention_check: Instant::now(),
            config,
            client,
        })
    }

    /// Returns the height and the time of the last stored block.
    pub fn get_cursor(&self) -> (Height, Timestamp) {
        (self.height, self.time)
    }

    /// Returns the height of the first block that the next [`Self::write_blocks`] takes.
    pub fn get_next_height(&self) -> Height {
        let replayed_height = self.replay_state.as_ref().map_or(Height(0), State::get_height);
        (if self.is_replaying { replayed_height } else { self.height }) + 1
    }

    /// Stores the consecutive `blocks`. It consumes the writer, because after an error or a cancellation only the
    /// database knows the cursor.
    pub async fn write_blocks(mut self, mut blocks: Vec<SourceBlock>) -> Result<Self> {
        for source in &mut blocks {
            self.is_replaying &=
                source.block.get_height() <= self.height || needs_replay(source.block.get_rules_version());
            if !self.is_replaying {
                self.replay_state = None;
                break;
            }
            let state = match &mut self.replay_state {
                Some(state) => state,
                empty => empty.insert(self.config.load_genesis_state().await?),
            };
            replay_block(state, source)?;
        }
        blocks.retain(|source| source.block.get_height() > self.height);
        if !blocks.is_empty() {
            self.commit_blocks(&blocks).await?;
        }
        if let Some(retention) = self.config.retention.filter(|_| Instant::now() >= self.next_retention_check)
            && !drop_oldest_partitions(&mut self.client, self.time - retention).await?
        {
            self.next_retention_check = Instant::now() + RETENTION_CHECK_INTERVAL;
        }
        Ok(self)
    }

    async fn commit_blocks(&mut self, blocks: &[SourceBlock]) -> Result<()> {
        let (transaction, old_height) = (self.client.transaction().await?, self.height);
        if let Some(parameters) = blocks.iter().rev().find_map(|source| source.parameters.as_ref()) {
            self.parameters = parameters.clone();
            let json = serde_json::to_string(parameters)?;
            transaction.execute("UPDATE chain SET parameters = $1::text::jsonb", &[&json]).await?;
        }
        let (mut rows, mut rules_version) =
            (Rows::new(&mut self.orders, &self.parameters, self.trade_count), 0);
        for source @ SourceBlock { block, .. } in blocks {
            let header = block.get_header();
            ensure!(
                header.parent_id == self.block_id,
                "block {} has the parent {}, but the database has {} at height {}; if the chain was recreated, use a \
                 new database",
                header.height,
                header.parent_id,
                self.block_id,
                self.height
            );
            ensure!(
                block.get_rules_version() <= RulesVersion::LATEST,
                "block {} has rules version {}, and this release supports up to {}",
                header.height,
                block.get_rules_version().0,
                RulesVersion::LATEST.0
            );
            if header.time >= self.partition_end {
                self.partition_end = compute_partition_end(header.time, self.config.partition_interval);
                add_partitions(&transaction, self.partition_end).await?;
            }
            rows.add_block(source).with_context(|| format!("cannot index height {}", header.height))?;
            (self.height, self.block_id, self.time) = (header.height, block.get_id(), header.time);
            rules_version = i32::from(block.get_rules_version().0);
        }
        tables::copy_blocks(&transaction, blocks).await?;
        if !rows.transactions.is_empty() {
            tables::copy_transactions(&transaction, &rows.transactions).await?;
        }
        if !rows.trades.is_empty() {
            tables::copy_trades(&transaction, &rows.trades).await?;
            update_candles(&transaction, &rows.trades).await?;
        }
        if !rows.changes.is_empty() {
            tables::store_balance_changes(&transaction, &rows.changes, self.change_count).await?;
        }
        (self.trade_count, self.change_count) =
            (rows.trade_count, self.change_count + rows.changes.len() as i64);
        tables::store_orders(&transaction, &self.orders.take_changes()).await?;
        let row_count = transaction
            .execute(
                "UPDATE chain SET height = $1, block_id = $2, time = $3, rules_version = $4, trade_count = $5,
                    order_count = $6, change_count = $7 WHERE height = $8",
                &[
                    &(self.height.0 as i64),
                    &self.block_id.0.as_slice(),
                    &convert_to_system_time(self.time),
                    &rules_version,
                    &self.trade_count,
                    &self.orders.get_order_count(),
                    &self.change_count,
                    &(old_height.0 as i64),
                ],
            )
            .await?;
        ensure!(row_count == 1, "another program has moved the cursor from height {old_height}");
        Ok(transaction.commit().await?)
    }
}
