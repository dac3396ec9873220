//! Runs the source, the writer and the HTTP server, and reopens the writer after a failure of the database.

use std::time::Duration;

use anyhow::{Result, bail};
use jonquil_client::Client;
use jonquil_types::{Backoff, Height, Timestamp};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::source::{MAX_QUEUED_BLOCKS, fetch_blocks, follow_chain_height};
use crate::{Writer, WriterConfig, build_router};

pub(crate) const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));
/// Blocks that share a transaction share the updates of busy balances, orders and candles.
const MIN_COMMIT_INTERVAL: Duration = Duration::from_millis(100);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// The highest verified height.
    pub chain_height: Height,
    /// The height and the time of the last stored block.
    pub height: Height,
    pub time: Timestamp,
    /// The transactions that this process has stored.
    pub transaction_count: u64,
    /// The last failure of the database or the endpoints, until the next commit.
    pub error: Option<String>,
}

impl Progress {
    pub(crate) fn record_error(&mut self, error: String) {
        if self.error.is_none() {
            tracing::warn!(error, "retrying");
        }
        self.error = Some(error);
    }
}

pub struct Indexer {
    config: WriterConfig,
    client: Client,
    writer: Writer,
}

impl Indexer {
    /// Fails if the database is unreachable, belongs to another chain or a later release, or has another writer.
    pub async fn open_database(config: WriterConfig, client: Client) -> Result<Self> {
        Ok(Self { writer: Writer::open_database(config.clone()).await?, config, client })
    }

    /// Indexes, and serves the HTTP API on `listener`. It returns only an error that no retry can remedy.
    pub async fn follow_chain(self, listener: Option<TcpListener>) -> Result<()> {
        let Self { config, client, writer } = self;
        let (height, time) = writer.get_cursor();
        let progress = watch::Sender::new(Progress { height, time, ..Progress::default() });
        let mut server = JoinSet::new();
        if let Some(listener) = listener {
            tracing::info!(address = %listener.local_addr()?, "serving the HTTP API");
            let router = build_router(config.database.clone(), progress.subscribe())?;
            server.spawn(axum::serve(listener, router).into_future());
        }
        tokio::select! {
            result = write_with_retries(writer, &config, &client, &progress) => result,
            result = follow_chain_height(&client, &progress) => result,
            result = log_progress(&progress) => result,
            Some(result) = server.join_next() => Ok(result??),
        }
    }
}

async fn write_with_retries(
    writer: Writer,
    config: &WriterConfig,
    client: &Client,
    progress: &watch::Sender<Progress>,
) -> Result<()> {
    let (mut opened, mut backoff) = (Ok(writer), RETRY_BACKOFF);
    loop {
        let old_height = progress.borrow().height;
        match async { write_chain(opened?, client, progress).await }.await {
            Err(error) if error.is::<tokio_postgres::Error>() => {
                progress.send_modify(|progress| progress.record_error(format!("database: {error:#}")));
            }
            result => return result,
        }
        if progress.borrow().height > old_height {
            backoff.reset_delay();
        }
        sleep(backoff.record_failure()).await;
        opened = Writer::open_database(config.clone()).await;
    }
}

async fn write_chain(mut writer: Writer, client: &Client, progress: &watch::Sender<Progress>) -> Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_BLOCKS);
    let mut source = JoinSet::new();
    source.spawn(fetch_blocks(client.clone(), progress.clone(), writer.get_next_height(), sender));
    let mut queued = Vec::new();
    while receiver.recv_many(&mut queued, MAX_QUEUED_BLOCKS).await > 0 {
        let next_commit_time = Instant::now() + MIN_COMMIT_INTERVAL;
        let blocks = Vec::from_iter(queued.drain(..).map(|(source, _permit)| source));
        let transaction_count: usize =
            blocks.iter().map(|source| source.block.get_transactions().len()).sum();
        writer = writer.write_blocks(blocks).await?;
        progress.send_modify(|progress| {
            (progress.height, progress.time) = writer.get_cursor();
            progress.transaction_count += transaction_count as u64;
            progress.error = None;
        });
        sleep_until(next_commit_time).await;
    }
    source.join_next().await.expect("the set has a task")??;
    bail!("the source of blocks has stopped")
}

async fn log_progress(progress: &watch::Sender<Progress>) -> Result<()> {
    loop {
        let old_count = progress.borrow().transaction_count;
        sleep(LOG_INTERVAL).await;
        let Progress { chain_height, height, time, transaction_count, error } = progress.borrow().clone();
        tracing::info!(
            %height,
            %chain_height,
            lag_ms = (Timestamp::read_system_clock() - time).as_millis(),
            transactions_per_s = (transaction_count - old_count) / LOG_INTERVAL.as_secs(),
            error,
            "progress"
        );
    }
}
